//! Shared bytes under cleaning, crashes, quotas, the trash and recoveries.

use std::time::Duration;

use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::clone::MAX_CLONED_EXTENT_COUNT;
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{FileError, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::crash_points::CLEANING_STEPS;
use shinglefs_sim::files::{
    Path, clone_file, create_directory_on, create_path, describe_inode, generate_content,
    read_file, remove_path,
};
use shinglefs_sim::{Cluster, ClusterOptions, set_tree_quota};

use crate::fixture::{get_path, list_live_segments, write_files};
use crate::metadata_drives::{ROOT_GROUP, list_voters};
use crate::metadata_recovery::{destroy_metadata_drives, export_groups, recover_group};
use crate::step_crashes::{crash_at_event, wait_until_freed};
use crate::trash::{remove_file, restore_name};

const FILE_BYTES: usize = 5001;

fn start_cluster(seed: u64, shard_count: u16) -> Cluster {
    let options = ClusterOptions {
        node_count: 5,
        shard_count,
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

pub fn create_clone(cluster: &mut Cluster, length_bytes: usize, path: &Path) -> Result<()> {
    let path = path.clone();
    cluster.run_on_client(0, async move |client| {
        clone_file(&client, &get_path(length_bytes), &path).await
    })
}

fn verify_clones(cluster: &mut Cluster, paths: &[Path], content: &[u8], live_bytes: usize) {
    for path in paths {
        let path = path.clone();
        let actual = cluster.run_on_client(1, async move |client| read_file(&client, &path).await);
        assert!(actual.unwrap() == content, "a clone has wrong bytes");
    }
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(report.is_clean(), "{report:?}");
    assert_eq!(report.live_bytes as usize, live_bytes);
}

fn create_content() -> Vec<u8> {
    generate_content(FILE_BYTES as u64, FILE_BYTES)
}

#[test]
fn bytes_stay_shared_after_a_crash_at_each_step_of_cleaning() {
    for (seed, &step) in (0..).zip(CLEANING_STEPS) {
        let mut cluster = start_cluster(seed, 1);
        write_files(&mut cluster, &[FILE_BYTES]);
        let paths = ["first", "second"].map(|name| create_path(InodeId::ROOT, name));
        for path in &paths {
            create_clone(&mut cluster, FILE_BYTES, path).unwrap();
        }
        cluster.run_for(Duration::from_secs(3));
        let victim = list_live_segments(&mut cluster).remove(0);
        assert_eq!(victim.stream, Stream::Staging);
        crash_at_event(&mut cluster, step);
        wait_until_freed(&mut cluster, victim.layout.id);
        verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
    }
}

#[test]
fn clone_during_a_copy_moves_with_its_source() {
    let (mut cluster, step) = (start_cluster(1, 1), "copy window read");
    write_files(&mut cluster, &[FILE_BYTES]);
    let (victim, observer) = (list_live_segments(&mut cluster), cluster.observer.clone());
    observer.watch_event(step);
    cluster.wait_until(step, || observer.find_event_source().is_some());
    let source = observer.find_event_source().unwrap();
    let worker = (cluster.hosts.iter()).position(|host| host.name == source);
    let drives = cluster.hosts[worker.unwrap()].drives.clone();
    let stall = shinglefs_zone::Fault::Stall { duration_ms: 1000 };
    drives[1].inject_fault(stall);
    let paths = [create_path(InodeId::ROOT, "late")];
    create_clone(&mut cluster, FILE_BYTES, &paths[0]).unwrap();
    assert_eq!(observer.get_event_count("RelocateExtents"), 0);
    wait_until_freed(&mut cluster, victim[0].layout.id);
    verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
}

#[test]
fn restored_clones_share_their_bytes_again() {
    let mut cluster = start_cluster(2, 1);
    write_files(&mut cluster, &[FILE_BYTES]);
    let paths = [create_path(InodeId::ROOT, "clone"), get_path(FILE_BYTES)];
    create_clone(&mut cluster, FILE_BYTES, &paths[0]).unwrap();
    let path = paths[0].clone();
    (cluster.run_on_client(0, async move |client| {
        remove_path(&client, &path, false).await
    }))
    .unwrap();
    remove_file(&mut cluster, FILE_BYTES);
    verify_clones(&mut cluster, &[], &[], 0);
    assert_eq!(restore_name(&mut cluster, None).unwrap().restored_count, 2);
    verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
}

/// The export refers to the segment from which the cleaner has moved the bytes since.
#[test]
fn recovery_from_an_export_keeps_bytes_shared() {
    let (mut cluster, directory) = (
        Cluster::start(5, ClusterOptions::default()),
        tempfile::tempdir().unwrap(),
    );
    write_files(&mut cluster, &[FILE_BYTES]);
    let paths = [create_path(InodeId::ROOT, "clone")];
    create_clone(&mut cluster, FILE_BYTES, &paths[0]).unwrap();
    let (options, observer) = (
        export_groups(&mut cluster, &directory),
        cluster.observer.clone(),
    );
    cluster.wait_until("a copy", || observer.get_event_count("RelocateExtents") > 0);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    destroy_metadata_drives(&mut cluster, &voters);
    recover_group(&mut cluster, ROOT_GROUP, options);
    verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
    remove_file(&mut cluster, FILE_BYTES);
    cluster.run_for(Duration::from_secs(60));
    verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
}

/// The directory is on the shard of the source, and then on another.
#[test]
fn concurrent_clones_fill_a_quota_exactly() {
    for shard in 0..2 {
        let mut cluster = start_cluster(3, 2);
        write_files(&mut cluster, &[FILE_BYTES]);
        let limit = Amount {
            bytes: 5 * FILE_BYTES as u64,
            inode_count: 100,
        };
        let directory = cluster.run_on_client(0, async move |client| {
            create_directory_on(&client, &create_path(InodeId::ROOT, "team"), shard).await
        });
        let set_quota = async move |auditor: Auditor| {
            (set_tree_quota(&auditor.cluster, directory, limit).await).unwrap()
        };
        cluster.run_on_admin(set_quota);
        let results = cluster.run_on_client(0, async move |client| {
            let create_clone = async |index| {
                let path = create_path(directory, index);
                (clone_file(&client, &get_path(FILE_BYTES), &path).await).map(|()| path)
            };
            futures::future::join_all((0..12).map(create_clone)).await
        });
        let refusal = Err(FileError::QuotaExceeded.into());
        assert_eq!(
            results.iter().filter(|result| **result == refusal).count(),
            7
        );
        let paths = Vec::from_iter(results.into_iter().flatten());
        assert_eq!(cluster.run_on_admin(set_quota).bytes, limit.bytes);
        verify_clones(&mut cluster, &paths, &create_content(), FILE_BYTES);
    }
}

/// One command cannot clone it, and its defragmentation would end the sharing.
#[test]
fn file_with_many_extents_is_cloned_and_stays_shared() {
    let (mut cluster, extent_count) = (start_cluster(4, 2), MAX_CLONED_EXTENT_COUNT + 100);
    let content = generate_content(1, 16 * extent_count);
    let source_content = content.clone();
    let path = cluster.run_on_client(0, async move |client| {
        let source = create_path(InodeId::ROOT, "source");
        let directory = create_directory_on(&client, &create_path(InodeId::ROOT, "copy"), 1).await;
        write_fragmented_files(&client, std::slice::from_ref(&source), &source_content).await;
        let path = create_path(directory, "clone");
        clone_file(&client, &source, &path).await.unwrap();
        path
    });
    assert!(cluster.observer.get_event_count("CloneRange") >= 2);
    cluster.run_for(Duration::from_secs(60));
    verify_clones(&mut cluster, &[path], &content, content.len());
}

/// Writes the even pieces of 16 bytes of each of `paths`, and then the odd ones.
async fn write_fragmented_files(client: &Client, paths: &[Path], content: &[u8]) {
    let write_file = async |path| {
        let creation = client.create_file(describe_inode(path), Access::ReadWrite);
        let file = creation.await.unwrap();
        for parity in 0..2 {
            for (index, data) in content.chunks(16).enumerate().skip(parity).step_by(2) {
                let position = WritePosition::At(16 * index as u64);
                file.write(position, data).await.unwrap();
            }
            file.flush().await.unwrap();
        }
        file.close().await.unwrap();
    };
    futures::future::join_all(paths.iter().map(write_file)).await;
}

#[test]
fn files_that_are_cloned_while_queued_for_defragmentation_stay_shared() {
    const FILE_COUNT: usize = 20;
    let (mut cluster, content) = (start_cluster(5, 1), generate_content(1, 16 * 200));
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| create_path(InodeId::ROOT, index)));
    let (observer, file_bytes) = (cluster.observer.clone(), content.len());
    cluster.run_on_client(0, async move |client| {
        write_fragmented_files(&client, &paths, &content).await;
        while observer.get_event_count("DefragmentFile") == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let clones = paths.iter().enumerate().map(async |(index, source)| {
            let path = create_path(InodeId::ROOT, FILE_COUNT + index);
            clone_file(&client, source, &path).await.unwrap();
        });
        futures::future::join_all(clones).await;
    });
    cluster.run_for(Duration::from_secs(20));
    let live_bytes = cluster.run_on_admin(Auditor::check_filesystem).live_bytes as usize;
    assert_eq!(live_bytes, FILE_COUNT * file_bytes);
}
