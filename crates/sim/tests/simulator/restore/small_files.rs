//! Cold reads of small files that were written together, on timed drives.

use std::time::Duration;

use futures::future::join_all;
use shinglefs_client::{Client, ClientConfig};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, generate_content, read_file, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, TimingModel};

use crate::fixture::{list_column_nodes, measure_duration};

const SCALE: usize = 8;
const FILE_COUNT: usize = 1024;
const FILE_BYTES: usize = 3000;

/// The nodes have no cache, as if streaming readers displaced it.
fn start_cluster() -> Cluster {
    let options = ClusterOptions {
        node_count: 10,
        shard_count: 1,
        data_geometry: DeviceGeometry {
            zone_count: 32,
            zone_size_bytes: (256 << 20) / SCALE as u64,
            max_open_zone_count: 32,
        },
        data_drive_timing: Some(TimingModel::for_hard_disk(SCALE as u32)),
        max_drive_latency_ms: 0,
        max_network_latency_ms: 0,
        read_cache_bytes: Some(0),
        client: ClientConfig {
            write_buffer_bytes: (608 << 20) / SCALE,
            read_buffer_bytes: (768 << 20) / SCALE,
        },
        ..ClusterOptions::default()
    };
    Cluster::start(1, options)
}

async fn write_small_file(client: &Client, index: usize) {
    let (path, content) = (
        create_path(InodeId::ROOT, index),
        generate_content(index as u64, FILE_BYTES),
    );
    write_file(client, &path, &content).await.unwrap();
}

async fn verify_small_file(client: &Client, index: usize) {
    let content = read_file(client, &create_path(InodeId::ROOT, index))
        .await
        .unwrap();
    assert!(
        content == generate_content(index as u64, FILE_BYTES),
        "file {index}"
    );
}

fn start_cluster_with_files() -> Cluster {
    let mut cluster = start_cluster();
    cluster.run_on_client(0, async |client| {
        for indexes in Vec::from_iter(0..FILE_COUNT).chunks(32) {
            join_all(
                indexes
                    .iter()
                    .map(|&index| write_small_file(&client, index)),
            )
            .await;
        }
    });
    cluster.run_for(Duration::from_secs(10));
    cluster
}

/// Reads `count` files in a shuffled order, and returns the mean time of one.
fn read_shuffled_files(cluster: &mut Cluster, count: usize) -> Duration {
    let duration = measure_duration(cluster, |cluster| {
        cluster.run_on_client(1, async move |client| {
            for index in (0..count).map(|index| index * 389 % FILE_COUNT) {
                verify_small_file(&client, index).await;
            }
        })
    });
    duration / count as u32
}

#[test]
fn shuffled_files_share_seeks_with_their_neighbors() {
    let duration = read_shuffled_files(&mut start_cluster_with_files(), FILE_COUNT / 2);
    println!("{duration:?} for each file");
    assert!(duration < Duration::from_millis(7), "{duration:?}");
}

#[test]
fn neighbors_on_a_paused_node_are_decoded() {
    let mut cluster = start_cluster_with_files();
    let node = list_column_nodes(&mut cluster)[0];
    cluster.set_paused(node, true);
    let duration = read_shuffled_files(&mut cluster, 64);
    assert!(duration < Duration::from_millis(60), "{duration:?}");
}

#[test]
fn file_is_read_correctly_after_a_fetch_of_its_unwritten_blocks() {
    let mut cluster = start_cluster();
    for index in 0..40 {
        cluster.run_on_client(0, async move |client| {
            write_small_file(&client, index).await
        });
        cluster.run_on_client(1, async move |client| {
            verify_small_file(&client, index).await
        });
    }
}
