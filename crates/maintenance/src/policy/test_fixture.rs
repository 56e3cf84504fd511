//! A cluster map and segments for the policy tests. Node `i` has the single drive `i`.

use shinglefs_protocol::cluster::{ClusterMap, DriveInfo, NodeInfo, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::{Lifetime, Segment, SegmentLayout, SegmentState, Stream};
use shinglefs_protocol::{AllocationId, DriveId, LeaseEpoch, NodeId, SegmentId, ZoneId};

pub fn create_map(node_count: u32) -> ClusterMap {
    let mut map = ClusterMap::default();
    map.parameters.zone_size_bytes = 1 << 20;
    for node in (0..node_count).map(NodeId) {
        let info = NodeInfo {
            address: node.to_string().into(),
            rack: None,
            liveness: NodeLiveness::Up,
            mode: NodeMode::Active,
        };
        map.nodes.insert(node, info);
        let info = DriveInfo {
            node,
            zone_count: 100,
            is_failed: false,
            is_draining: false,
            unverified_start_id: None,
        };
        map.drives.insert(DriveId(node.0.into()), info);
    }
    map
}

pub fn set_liveness(map: &mut ClusterMap, nodes: &[u32], liveness: NodeLiveness) {
    for &node in nodes {
        map.nodes.get_mut(&NodeId(node)).unwrap().liveness = liveness;
    }
}

/// Returns a full, sealed segment on the first `column_count` drives.
pub fn create_segment(id: u64, column_count: u64, live_fraction: f64) -> Segment {
    let parameters = create_map(0).parameters;
    let create_location = |drive| ColumnLocation {
        drive: DriveId(drive),
        zone: ZoneId(id as u32),
        allocation: AllocationId(id),
    };
    let capacity_bytes = (column_count - 2) * parameters.column_payload_bytes();
    Segment {
        layout: SegmentLayout {
            id: SegmentId(id),
            columns: (0..column_count).map(create_location).collect(),
        },
        stream: Stream::Packed(Lifetime::Long),
        state: SegmentState::Sealed,
        epoch: LeaseEpoch(1),
        committed_block_count: parameters.column_block_count(),
        live_bytes: (capacity_bytes as f64 * live_fraction) as u64,
        damaged_columns: 0,
        loss: None,
        creation_time: Timestamp::default(),
        write_clock_bytes: 0,
    }
}
