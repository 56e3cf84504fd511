//! Which columns can move to a drive that has too many empty zones.

use shinglefs_placement::select_moved_column;
use shinglefs_protocol::SegmentId;
use shinglefs_protocol::cluster::{ClusterUsage, MoveDestination};
use shinglefs_protocol::segment::{Segment, SegmentState};

use super::repair::ColumnFaults;
use super::topology::Topology;

/// Applies [`select_moved_column`] to the columns of intact sealed `segments` that the node of `destination` can take.
pub fn select_move<'a>(
    segments: impl Iterator<Item = &'a Segment>,
    destination: MoveDestination,
    usage: &ClusterUsage,
    topology: &Topology,
) -> Option<(SegmentId, u8)> {
    let destination_node = topology.find_node(destination.drive)?;
    let is_movable = |segment: &&Segment| {
        let faults = ColumnFaults::new(segment, topology);
        segment.state == SegmentState::Sealed && faults.is_transient() && !faults.is_unreadable()
    };
    let columns = segments.filter(is_movable).flat_map(|segment| {
        ((0..).zip(segment.layout.list_drives()))
            .filter(move |(column, _)| {
                topology.can_receive_column(destination_node, segment, *column)
            })
            .filter_map(move |(column, drive)| Some((segment, column, topology.find_node(drive)?)))
    });
    select_moved_column(
        columns,
        destination,
        usage,
        topology.get_rack_rule(),
        &topology.parameters,
    )
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{ClusterMap, NodeSpace};
    use shinglefs_protocol::{DriveId, NodeId, ShardId};

    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment};

    fn select_test_move(drive: u64, empty_fraction: f32) -> Option<(SegmentId, u8)> {
        select_move_in_map(&create_map(11), drive, empty_fraction)
    }

    /// Node 4 has 5 of 100 zones empty, and the others 20.
    fn select_move_in_map(
        map: &ClusterMap,
        drive: u64,
        empty_fraction: f32,
    ) -> Option<(SegmentId, u8)> {
        let segments = [(1, 10, 0.5), (2, 10, 0.9), (3, 4, 1.0), (4, 10, 1.0)]
            .map(|(id, width, live)| create_segment(id, width, live));
        let create_space = |node| NodeSpace {
            zone_count: 100,
            empty_zone_count: if node == 4 { 5 } else { 20 },
            ..NodeSpace::default()
        };
        let usage = ClusterUsage {
            nodes: (0..11)
                .map(|node| (NodeId(node), create_space(node)))
                .collect(),
            ..ClusterUsage::default()
        };
        let destination = MoveDestination {
            drive: DriveId(drive),
            shard: ShardId::ROOT,
            empty_fraction,
        };
        let topology = Topology::new(map, &Default::default());
        select_move(segments.iter(), destination, &usage, &topology)
    }

    #[test]
    fn move_takes_first_mostly_live_segment_from_fullest_node() {
        assert_eq!(select_test_move(10, 0.5), Some((SegmentId(2), 4)));
    }

    #[test]
    fn move_keeps_nodes_of_segment_distinct() {
        assert_eq!(select_test_move(7, 0.5), Some((SegmentId(3), 0)));
    }

    #[test]
    fn move_does_not_reverse_imbalance() {
        assert!(select_test_move(10, 0.06).is_some());
        assert_eq!(select_test_move(10, 0.05), None);
    }

    #[test]
    fn move_to_rack_at_its_limit_takes_column_of_that_rack() {
        let mut map = create_map(11);
        for (node, info) in &mut map.nodes {
            info.rack = Some((node.0 % 5).to_string());
        }
        // Nodes 0, 5 and 10 share a rack. The fullest node, 4, is in another.
        assert_eq!(select_move_in_map(&map, 10, 0.5), Some((SegmentId(2), 0)));
    }
}
