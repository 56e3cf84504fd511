//! How the space of deleted data returns.

use std::time::Duration;

use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::{FileError, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{
    create_path, describe_inode, open_path, read_file, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{list_live_segments, measure_duration};
use crate::metadata_drives::{ROOT_GROUP, list_voters};

const FILE_BYTES: usize = 1 << 20;

async fn write_numbered_file(client: &Client, index: usize) -> Result<()> {
    write_file(
        client,
        &create_path(InodeId::ROOT, index),
        &vec![1; FILE_BYTES],
    )
    .await
}

/// Returns a cluster that has refused a write, and the number of its complete files.
fn start_full_cluster(seed: u64) -> (Cluster, usize) {
    let mut options = ClusterOptions {
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 64 << 10;
    let mut cluster = Cluster::start(seed, options);
    let file_count = cluster.run_on_client(0, async |client| {
        let mut index = 0;
        while write_numbered_file(&client, index).await.is_ok() {
            index += 1;
        }
        index
    });
    cluster.run_for(Duration::from_secs(1));
    (cluster, file_count)
}

async fn replace_files(client: Client, file_count: usize) -> Result<()> {
    for index in 0..file_count {
        remove_path(&client, &create_path(InodeId::ROOT, index), false).await?;
    }
    for index in 0..file_count / 2 {
        write_numbered_file(&client, index).await?;
    }
    Ok(())
}

/// The second client keeps the files open for as long as it runs.
fn hold_files(cluster: &mut Cluster, file_count: usize) {
    cluster.run_on_client(1, async move |client| {
        for index in 0..file_count {
            let file = open_path(&client, &create_path(InodeId::ROOT, index)).await;
            std::mem::forget(file.unwrap().unwrap());
        }
    });
    cluster.run_for(Duration::from_secs(1));
}

#[test]
fn write_that_follows_a_deletion_gets_its_space() {
    let (mut cluster, file_count) = start_full_cluster(1);
    assert_eq!(
        cluster.run_on_client(0, |client| replace_files(client, file_count)),
        Ok(())
    );
}

#[test]
fn writer_waits_for_the_deleted_files_of_a_dead_mount() {
    for has_failover in [false, true] {
        let (mut cluster, file_count) = start_full_cluster(2);
        hold_files(&mut cluster, file_count);
        cluster.cut_power(cluster.options.node_count + 1);
        if has_failover {
            let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
            cluster.start_node(leader);
        }
        cluster.run_for(Duration::from_secs(6));
        assert_eq!(
            cluster.run_on_client(0, |client| replace_files(client, file_count)),
            Ok(())
        );
    }
}

#[test]
fn writer_does_not_wait_for_deleted_files_that_are_in_use() {
    let (mut cluster, file_count) = start_full_cluster(3);
    hold_files(&mut cluster, file_count);
    let duration = measure_duration(&mut cluster, |cluster| {
        let result = cluster.run_on_client(0, |client| replace_files(client, file_count));
        assert_eq!(result, Err(FileError::NoSpace.into()));
    });
    assert!(duration < Duration::from_secs(5), "{duration:?}");
}

#[test]
fn truncation_of_many_extents_is_atomic_and_a_new_leader_frees_them() {
    let options = ClusterOptions {
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(4, options);
    let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
    let get_path = || create_path(InodeId::ROOT, "sparse");
    let file = cluster.run_on_client(0, async move |client| {
        let file = client
            .create_file(describe_inode(&get_path()), Access::ReadWrite)
            .await
            .unwrap();
        for index in 0..10_000 {
            file.write(WritePosition::At(4 * index), b"ab")
                .await
                .unwrap();
        }
        file.flush().await.unwrap();
        let truncation = SetAttributes {
            inode: file.get_cached_attributes().inode,
            size_bytes: Some(5),
            ..SetAttributes::default()
        };
        assert_eq!(
            client
                .set_attributes(truncation)
                .await
                .unwrap()
                .allocated_bytes,
            3
        );
        file
    });
    cluster.start_node(leader);
    let content = cluster.run_on_client(0, async move |client| {
        file.write(WritePosition::At(9), b"c").await.unwrap();
        file.close().await.unwrap();
        read_file(&client, &get_path()).await.unwrap()
    });
    assert_eq!(content, b"ab\0\0a\0\0\0\0c");
    cluster.run_for(Duration::from_secs(1));
    let segments = list_live_segments(&mut cluster);
    assert_eq!(
        segments
            .iter()
            .map(|segment| segment.live_bytes)
            .sum::<u64>(),
        4
    );
    assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
}
