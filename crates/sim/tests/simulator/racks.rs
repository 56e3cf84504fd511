//! The capacity of unequal racks, and repair after the failure of a rack or above the rack limit.

use std::time::Duration;

use shinglefs_node::NodeOptions;
use shinglefs_protocol::BLOCK_PAYLOAD_BYTES;
use shinglefs_protocol::cluster::{ClusterStatus, Health};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{
    fill_cluster, get_seed, list_live_segments, verify_files, wait_for_status, write_files,
};

fn assign_rack(options: &mut NodeOptions) {
    options.cluster.rack = Some((options.cluster.node.0 % 5).to_string());
}

fn assert_rack_limit(cluster: &mut Cluster) {
    for segment in list_live_segments(cluster) {
        let mut column_counts = [0; 5];
        for &location in &segment.layout.columns {
            column_counts[cluster.get_auditor().get_node_index(location) % 5] += 1;
        }
        assert!(column_counts.iter().all(|&count| count <= 2), "{segment:?}");
    }
}

/// Node `i` is in rack `i % 5`.
fn start_small_cluster(node_count: usize, adjust_node_options: fn(&mut NodeOptions)) -> Cluster {
    let mut options = ClusterOptions {
        node_count,
        shard_count: 1,
        lost_timeout: Duration::from_secs(4),
        adjust_node_options,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_count = 48;
    options.data_geometry.zone_size_bytes = 128 << 10;
    Cluster::start(get_seed(), options)
}

/// Writes `percentage` of the capacity, and returns the lengths of the files.
fn write_percentage(cluster: &mut Cluster, percentage: u64) -> Vec<usize> {
    const FILE_BYTES: usize = 128 * BLOCK_PAYLOAD_BYTES;
    let status = wait_for_status(cluster, |status| status.usage.capacity_bytes > 0);
    let file_count = (status.usage.capacity_bytes * percentage / 100) as usize / FILE_BYTES;
    let lengths = Vec::from_iter((0..file_count).map(|index| FILE_BYTES - index));
    write_files(cluster, &lengths);
    lengths
}

/// Fills the cluster, and asserts that most of the reported capacity is usable within the rack limit.
fn assert_capacity_is_usable(cluster: &mut Cluster, mut lengths: Vec<usize>) {
    wait_for_status(cluster, |status| status.health == Health::Healthy);
    lengths.extend(fill_cluster(cluster));
    let usage = cluster.run_on_admin(async |auditor| auditor.get_status().await.usage);
    let fill = usage.live_bytes as f64 / usage.capacity_bytes as f64;
    assert!(fill > 0.85, "fill={fill}");
    assert_rack_limit(cluster);
    verify_files(cluster, &lengths);
}

#[test]
fn capacity_of_unequal_racks_is_usable_within_rack_limit() {
    assert_capacity_is_usable(&mut start_small_cluster(14, assign_rack), Vec::new());
}

#[test]
fn lost_node_of_a_full_rack_narrows_segments_instead_of_exceeding_rack_limit() {
    let mut cluster = start_small_cluster(15, assign_rack);
    let lengths = write_percentage(&mut cluster, 72);
    cluster.cut_power(14);
    cluster.run_for(Duration::from_secs(10));
    wait_for_status(
        &mut cluster,
        |status| matches!(&status.problems[..], [problem] if problem.description.ends_with("is lost")),
    );
    assert_rack_limit(&mut cluster);
    verify_files(&mut cluster, &lengths);
}

#[test]
fn segments_that_no_move_brings_within_rack_limit_are_narrowed() {
    let mut cluster = start_small_cluster(14, |_| {});
    let lengths = write_percentage(&mut cluster, 75);
    cluster.options.adjust_node_options = assign_rack;
    (0..14).for_each(|node| cluster.kill_process(node));
    (0..14).for_each(|node| cluster.start_node(node));
    assert_capacity_is_usable(&mut cluster, lengths);
}

#[test]
fn rack_outage_starts_no_repair_before_its_nodes_are_lost() {
    const FILE_BYTES: usize = 5_000_000;
    let options = ClusterOptions {
        node_count: 15,
        lost_timeout: Duration::from_secs(40),
        adjust_node_options: assign_rack,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    [0, 5, 10]
        .into_iter()
        .for_each(|node| cluster.cut_power(node));
    for is_repair_expected in [false, true] {
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(
            cluster.observer.get_event_count("AllocateColumn") > 0,
            is_repair_expected
        );
        verify_files(&mut cluster, &[FILE_BYTES]);
    }
}

#[test]
fn segments_above_rack_limit_are_reported_until_their_columns_have_moved() {
    const FILE_BYTES: usize = 30_000_000;
    let options = ClusterOptions {
        node_count: 15,
        repair_bytes_per_second: Some(200_000),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    cluster.options.adjust_node_options = assign_rack;
    (0..15).for_each(|node| cluster.kill_process(node));
    (0..15).for_each(|node| cluster.start_node(node));
    let has_only_rack_problem = |status: &ClusterStatus| matches!(&status.problems[..], [problem] if problem.description.contains("in one rack"));
    assert_eq!(
        wait_for_status(&mut cluster, has_only_rack_problem).health,
        Health::Degraded
    );
    let report = cluster.run_on_admin(|auditor| auditor.check_filesystem());
    assert!(report.errors[0].contains("more than 2 columns in one rack"));

    wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
    assert_rack_limit(&mut cluster);
    assert!(
        cluster
            .run_on_admin(|auditor| auditor.check_filesystem())
            .is_clean()
    );
    verify_files(&mut cluster, &[FILE_BYTES]);
}
