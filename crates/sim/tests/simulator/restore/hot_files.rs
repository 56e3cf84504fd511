//! Many mounts read one cold file, on links that are slow enough for a few mounts to saturate them.

use shinglefs_sim::{Cluster, ClusterOptions};

use super::{
    RANK_BYTES, SCALE, choose_followers, count_read_bytes, create_options, save_files, verify_slice,
};
use crate::fixture::{list_column_nodes, measure_duration};

const READER_COUNT: usize = 96;
const LINK_BYTES_PER_SECOND: f64 = 12.5e9 / 8.0 / SCALE as f64;
/// The time in which the eight nodes of the file would send it to all readers.
const ORIGIN_SECONDS: f64 = (READER_COUNT * RANK_BYTES) as f64 / (8.0 * LINK_BYTES_PER_SECOND);

fn start_cluster_with_file() -> Cluster {
    let options = ClusterOptions {
        node_count: 32,
        data_drives_per_node: 1,
        client_count: READER_COUNT,
        link_bytes_per_second: Some(LINK_BYTES_PER_SECOND),
        ..create_options()
    };
    let mut cluster = Cluster::start(1, options);
    save_files(&mut cluster, 0..1, RANK_BYTES);
    cluster
}

/// Returns the seconds until all readers have verified the file.
fn read_on_all_mounts(cluster: &mut Cluster) -> f64 {
    let duration = measure_duration(cluster, |cluster| {
        let start_reader = |mount| {
            cluster.spawn_on_client(mount, async |client| {
                verify_slice(&client, (0, 0..RANK_BYTES)).await
            })
        };
        for task in Vec::from_iter((0..READER_COUNT).map(start_reader)) {
            cluster.wait_for_task("a reader", task);
        }
    });
    println!("{duration:?}, against {ORIGIN_SECONDS:.2} s on eight links");
    duration.as_secs_f64()
}

#[test]
fn hot_file_is_read_once_from_the_drives_and_sent_by_other_nodes() {
    let mut cluster = start_cluster_with_file();
    let initial_bytes = count_read_bytes(&cluster);
    assert!(read_on_all_mounts(&mut cluster) < 0.8 * ORIGIN_SECONDS);
    let read_bytes = (count_read_bytes(&cluster) - initial_bytes) as usize;
    assert!(read_bytes < RANK_BYTES * 3 / 2, "read_bytes={read_bytes}");
}

#[test]
fn silent_node_of_a_copy_delays_a_hot_file_little() {
    let mut cluster = start_cluster_with_file();
    let column_nodes = list_column_nodes(&mut cluster);
    let node = choose_followers(&mut cluster)
        .into_iter()
        .chain(0..)
        .find(|node| !column_nodes.contains(node));
    cluster.set_paused(node.unwrap(), true);
    assert!(read_on_all_mounts(&mut cluster) < ORIGIN_SECONDS);
}
