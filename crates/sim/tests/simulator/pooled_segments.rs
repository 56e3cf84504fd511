//! The unwritten tail of a pooled segment across an outage of one of its nodes.

use std::time::Duration;

use shinglefs_protocol::segment::SegmentState;
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{list_column_nodes, list_live_segments, verify_files, write_files};

/// Both files go to the packed stream.
const LENGTHS: [usize; 2] = [20_000, 20_001];
const SHORT_OUTAGE: Duration = Duration::from_secs(8);

/// Returns a cluster whose first file is in a pooled segment, and a node of that segment.
fn start_with_pooled_segment(seed: u64) -> (Cluster, usize) {
    let mut cluster = Cluster::start(seed, ClusterOptions::default());
    write_files(&mut cluster, &LENGTHS[..1]);
    cluster.run_for(Duration::from_secs(2));
    let node_index = list_column_nodes(&mut cluster)[0];
    (cluster, node_index)
}

/// Writes the second file, and returns the number of segments that hold the two.
fn count_segments_after_write(cluster: &mut Cluster) -> usize {
    write_files(cluster, &LENGTHS[1..]);
    verify_files(cluster, &LENGTHS);
    list_live_segments(cluster).len()
}

#[test]
fn pooled_segment_is_continued_after_short_pauses() {
    let (mut cluster, node_index) = start_with_pooled_segment(1);
    for _ in 0..3 {
        cluster.set_paused(node_index, true);
        cluster.run_for(SHORT_OUTAGE);
        cluster.set_paused(node_index, false);
        cluster.run_for(Duration::from_secs(3));
    }
    // Writers avoid the node while it counts as flapping.
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(count_segments_after_write(&mut cluster), 1);
}

#[test]
fn pooled_segment_is_resumed_in_a_new_zone_after_a_power_loss() {
    let (mut cluster, node_index) = start_with_pooled_segment(2);
    let old_location = list_live_segments(&mut cluster)[0].layout.columns[0];
    cluster.cut_power(node_index);
    cluster.run_for(SHORT_OUTAGE);
    cluster.start_node(node_index);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(count_segments_after_write(&mut cluster), 1);
    assert_ne!(
        list_live_segments(&mut cluster)[0].layout.columns[0],
        old_location
    );
}

#[test]
fn pooled_segment_is_sealed_during_a_long_outage() {
    let (mut cluster, node_index) = start_with_pooled_segment(3);
    cluster.cut_power(node_index);
    cluster.run_for(Duration::from_secs(25));
    assert_eq!(
        list_live_segments(&mut cluster)[0].state,
        SegmentState::Sealed
    );
}
