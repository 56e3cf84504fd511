//! No wait holds what its end needs. The sessions have windows of a few mutations.

use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{FileKind, SetAttributes};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::{InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, read_file};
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
fn creation_that_waits_for_its_quota_hides_no_later_close() {
    let mut cluster = start_cluster(6);
    let limits = [("inodes", u64::MAX, 2), ("bytes", 1000, u64::MAX)];
    let [full_directory, directory] = limits.map(|(name, bytes, inode_count)| {
        let directory = cluster.run_on_client(0, async move |client| {
            let new_inode = describe_inode(&create_path(InodeId::ROOT, name));
            client.create_directory(new_inode).await.unwrap().inode
        });
        cluster.run_on_admin(async move |auditor| {
            let limit = Amount { bytes, inode_count };
            set_tree_quota(&auditor.cluster, directory, limit)
                .await
                .unwrap()
        });
        directory
    });
    let create_unnamed_file = async |client: Client, directory| {
        let new_inode = describe_inode(&create_path(directory, ""));
        client.create_file(new_inode, Access::ReadWrite).await
    };
    let _file = cluster.run_on_client(1, move |client| create_unnamed_file(client, full_directory));
    // Its holder never confirms that file.
    cluster.run_on_client(1, async |client| {
        client.set_handle_lister(|_| Box::pin(std::future::pending()))
    });
    let creation = cluster.spawn_on_client(0, |client| create_unnamed_file(client, full_directory));
    cluster.run_for(Duration::from_secs(1));
    cluster.run_on_client(0, async move |client| {
        for _ in 0..3 {
            let file = create_unnamed_file(client.clone(), directory)
                .await
                .unwrap();
            assert_eq!(file.write(WritePosition::At(0), &[1; 1000]).await, Ok(()));
            file.close().await.unwrap();
        }
    });
    assert!(!creation.is_finished());
}
