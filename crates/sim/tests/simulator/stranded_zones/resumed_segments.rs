//! Open segments that continue after a restart of their nodes, so that no tail is stranded (K22).

use std::ops::Range;
use std::time::Duration;

use shinglefs_protocol::GroupId;
use shinglefs_protocol::segment::{Segment, SegmentState, Stream};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{generate_content, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{
    STRIPE_BYTES, find_drive, get_log_level, get_path, get_seed, list_column_nodes,
    list_live_segments, verify_files, write_files,
};

fn start_cluster(seed: u64) -> Cluster {
    let options = ClusterOptions {
        shard_count: 1,
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    Cluster::start(get_seed() + seed, options)
}

/// Returns the lengths of files of four stripes.
fn list_lengths(indexes: Range<usize>) -> Vec<usize> {
    Vec::from_iter(indexes.map(|index| 4 * STRIPE_BYTES - index))
}

fn list_bulk_segments(cluster: &mut Cluster) -> Vec<Segment> {
    let mut segments = list_live_segments(cluster);
    segments.retain(|segment| matches!(segment.stream, Stream::Bulk(_)));
    segments
}

fn get_shard_leader(cluster: &mut Cluster) -> usize {
    let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
    let shard = (status.groups.iter()).find(|report| report.group != GroupId::ClusterMap);
    shard.unwrap().leader.unwrap().0 as usize
}

#[test]
fn segment_takes_stripes_after_two_of_its_nodes_restart_during_a_write() {
    check_restarts_during_write(false);
}

/// No other node knows its grants, whose stripes may have reached only the closed zones (K601).
#[test]
fn segment_is_sealed_after_its_leader_restarts_with_a_column() {
    check_restarts_during_write(true);
}

fn check_restarts_during_write(is_leader_restarted: bool) {
    let faults = [Cluster::kill_process, Cluster::cut_power];
    for (seed, delay_ms) in (0..).zip([0, 3, 6, 9, 12, 200]) {
        let mut cluster = start_cluster(seed);
        write_files(&mut cluster, &list_lengths(0..2));
        // The reader then has the old layout.
        verify_files(&mut cluster, &list_lengths(0..2));
        let (old, mut nodes, leader) = (
            list_bulk_segments(&mut cluster),
            list_column_nodes(&mut cluster),
            get_shard_leader(&mut cluster),
        );
        nodes.retain(|&node| node != leader);
        let first_node = if is_leader_restarted {
            leader
        } else {
            nodes[0]
        };
        let length_bytes = list_lengths(2..3)[0];
        let write = cluster.spawn_on_client(0, async move |client| {
            let content = generate_content(length_bytes as u64, length_bytes);
            write_file(&client, &get_path(length_bytes), &content).await
        });
        cluster.run_for(Duration::from_millis(delay_ms));
        let nodes = [first_node, nodes[nodes.len() - 1]];
        (nodes.iter()).for_each(|&node| faults[seed as usize % 2](&mut cluster, node));
        cluster.run_for(Duration::from_secs(3));
        nodes.iter().for_each(|&node| cluster.start_node(node));
        assert_eq!(cluster.wait_for_task("a write", write), Ok(()));
        cluster.run_on_admin(Auditor::wait_until_repaired);
        // The segment that was opened during the outage is filled first.
        write_files(&mut cluster, &list_lengths(3..50));
        verify_files(&mut cluster, &list_lengths(0..50));

        let segments = list_bulk_segments(&mut cluster);
        let find_old = |segment: &&Segment| segment.layout.id == old[0].layout.id;
        let segment = segments.iter().find(find_old).unwrap();
        let is_full =
            segment.committed_block_count == cluster.get_parameters().column_block_count();
        // The first three files take 12 rows.
        let is_expected = match is_leader_restarted {
            true => segment.state == SegmentState::Sealed && segment.committed_block_count <= 12,
            false => {
                is_full
                    || segment.state == SegmentState::Shared && segment.committed_block_count > 12
            }
        };
        assert!(is_expected, "seed {seed}: {segment:?}");
        let report = cluster.run_on_admin(Auditor::check_filesystem);
        assert!(
            report.is_clean() && report.degraded_segment_count == 0,
            "{report:?}"
        );
    }
}

#[test]
fn segment_is_sealed_and_repaired_if_its_drive_returns_with_old_contents() {
    let mut cluster = start_cluster(0);
    write_files(&mut cluster, &list_lengths(0..2));
    let old = list_bulk_segments(&mut cluster).remove(0);
    let (location, node) = (old.layout.columns[0], list_column_nodes(&mut cluster)[0]);
    let drive = find_drive(&cluster, location);
    let snapshot = drive.take_snapshot();
    write_files(&mut cluster, &list_lengths(2..4));
    cluster.cut_power(node);
    drive.restore_snapshot(&snapshot);
    cluster.start_node(node);
    cluster.run_on_admin(Auditor::wait_until_repaired);
    let segment = list_bulk_segments(&mut cluster).remove(0);
    assert_eq!(
        (segment.layout.id, segment.state),
        (old.layout.id, SegmentState::Sealed)
    );
    assert!(cluster.observer.get_event_count("ReportDamagedColumn") > 0);
    verify_files(&mut cluster, &list_lengths(0..4));
}

#[test]
fn wrong_parity_is_repaired_when_its_segment_is_resumed() {
    let mut cluster = start_cluster(0);
    write_files(&mut cluster, &list_lengths(0..2));
    let old = list_bulk_segments(&mut cluster).remove(0).layout;
    let nodes = list_column_nodes(&mut cluster);
    for (&location, &node) in old.columns[8..].iter().zip(&nodes[8..]) {
        find_drive(&cluster, location).flip_bit_under_crc(location.zone, 2, 77);
        cluster.kill_process(node);
    }
    cluster.run_for(Duration::from_secs(3));
    (nodes[8..].iter()).for_each(|&node| cluster.start_node(node));
    cluster.run_on_admin(Auditor::wait_until_repaired);
    assert!(cluster.observer.get_event_count("resumed a segment") > 0);
    for &location in &old.columns[..2] {
        find_drive(&cluster, location).inject_fault(Fault::DeadDrive);
    }
    verify_files(&mut cluster, &list_lengths(0..2));
}
