//! No wait holds what its end needs. The sessions have windows of a few mutations.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{FileKind, SetAttributes};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, find_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions, set_tree_quota};

use crate::fixture::measure_duration;
use crate::metadata_drives::{ROOT_GROUP, list_voters};

const WINDOW_SIZE: usize = 8;

fn start_cluster(seed: u64) -> Cluster {
    let options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        window_size: WINDOW_SIZE as u64,
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

/// Returns files with a buffered write each, which are named `client_index-index`.
fn buffer_writes(cluster: &mut Cluster, client_index: usize, file_count: usize) -> Vec<File> {
    cluster.run_on_client(client_index, async move |client| {
        let mut files = Vec::new();
        for index in 0..file_count {
            let path = create_path(InodeId::ROOT, format!("{client_index}-{index}"));
            let file = client.create_file(describe_inode(&path), Access::ReadWrite);
            files.push(file.await.unwrap());
        }
        for file in &files {
            file.write(WritePosition::At(0), b"buffered").await.unwrap();
        }
        files
    })
}

fn list_inodes(files: &[File]) -> Vec<InodeId> {
    Vec::from_iter(files.iter().map(|file| file.get_cached_attributes().inode))
}

async fn truncate_files(client: Client, inodes: Vec<InodeId>) -> Result<()> {
    let truncations = inodes.into_iter().map(|inode| {
        client.set_attributes(SetAttributes {
            inode,
            size_bytes: Some(3),
            ..SetAttributes::default()
        })
    });
    try_join_all(truncations).await.map(drop)
}

/// Each creation would fail if it were executed twice.
async fn create_files(client: Client) -> Result<()> {
    for index in 0..4 * WINDOW_SIZE {
        let path = create_path(InodeId::ROOT, format!("new-{}-{index}", client.mount_id()));
        client
            .create_node(describe_inode(&path), FileKind::Regular, 0)
            .await?;
    }
    Ok(())
}

#[test]
fn crossed_truncations_end_although_they_fill_both_windows() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        let files = [0, 1].map(|index| buffer_writes(&mut cluster, index, 2 * WINDOW_SIZE));
        let tasks = [0, 1].map(|index| {
            let inodes = list_inodes(&files[1 - index]);
            cluster.spawn_on_client(index, |client| truncate_files(client, inodes))
        });
        if seed % 2 == 1 {
            let leader_index = list_voters(&mut cluster, ROOT_GROUP)[0];
            cluster.kill_process(leader_index);
        }
        let duration = measure_duration(&mut cluster, |cluster| {
            for task in tasks {
                assert_eq!(cluster.wait_for_task("the truncations", task), Ok(()));
            }
        });
        assert!(
            duration < Duration::from_secs(10),
            "seed={seed}: {duration:?}"
        );
        cluster.run_on_client(0, async |client| {
            let content = read_file(&client, &create_path(InodeId::ROOT, "1-0")).await;
            assert_eq!(content.unwrap(), b"buf");
        });
    }
}

#[test]
fn truncations_of_files_of_isolated_mount_delay_no_other_call() {
    for truncation_count in [1, 2 * WINDOW_SIZE] {
        let mut cluster = start_cluster(5);
        let files = buffer_writes(&mut cluster, 1, truncation_count);
        let host_index = cluster.options.node_count + 1;
        cluster
            .network
            .isolate_host(&cluster.hosts[host_index].name);
        let inodes = list_inodes(&files);
        let task = cluster.spawn_on_client(0, |client| truncate_files(client, inodes));
        let duration = measure_duration(&mut cluster, |cluster| {
            assert_eq!(cluster.run_on_client(0, create_files), Ok(()));
        });
        assert!(
            duration < Duration::from_secs(5) && !task.is_finished(),
            "{duration:?}"
        );
        let leader_index = list_voters(&mut cluster, ROOT_GROUP)[0];
        cluster.kill_process(leader_index);
        assert_eq!(cluster.wait_for_task("the truncations", task), Ok(()));
    }
}

#[test]
fn creation_at_inode_quota_learns_of_closes_of_later_files() {
    let mut cluster = start_cluster(6);
    let directory = cluster.run_on_client(0, async |client| {
        let path = create_path(InodeId::ROOT, "team");
        client
            .create_directory(describe_inode(&path))
            .await
            .unwrap();
        find_inode(&client, &path).await.unwrap().unwrap()
    });
    cluster.run_on_admin(async move |auditor| {
        let limit = Amount {
            inode_count: 5,
            ..Amount::UNLIMITED
        };
        set_tree_quota(&auditor.cluster, directory, limit)
            .await
            .unwrap()
    });
    let results = cluster.run_on_client(0, async move |client| {
        client.set_handle_lister(|_| Box::pin(async { Vec::new() }));
        let reopen_files = async |_| {
            for _ in 0..6 {
                let (start_time, path) = (tokio::time::Instant::now(), create_path(directory, ""));
                let file = client
                    .create_file(describe_inode(&path), Access::ReadWrite)
                    .await?;
                assert!(start_time.elapsed() < Duration::from_secs(4));
                file.close().await?;
            }
            Ok::<_, Error>(())
        };
        join_all((0..4).map(reopen_files)).await
    });
    for result in results {
        assert!(
            matches!(result, Ok(()) | Err(Error::File(FileError::QuotaExceeded))),
            "{result:?}"
        );
    }
}
