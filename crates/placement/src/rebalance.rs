//! Which column moves to a drive that has too many empty zones.

use shinglefs_protocol::cluster::{ClusterParameters, ClusterUsage, MoveDestination};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{NodeId, SegmentId};

use crate::RackRule;

/// Returns one of `columns` on the fullest node. The move leaves that node no emptier than `destination`, so
/// it is not undone. Each item has a segment, a column index and the column's node.
///
/// It prefers live bytes, which the cleaner will copy last, but only up to three quarters of a segment. The
/// fullest segments hold data that is only read, and a drive that received nothing else would be overloaded.
pub fn select_moved_column<'a>(
    columns: impl Iterator<Item = (&'a Segment, u8, NodeId)>,
    destination: MoveDestination,
    usage: &ClusterUsage,
    rack_rule: &RackRule,
    parameters: &ClusterParameters,
) -> Option<(SegmentId, u8)> {
    let max_ranked_bytes = parameters.max_segment_payload_bytes() / 4 * 3;
    let mut candidates = Vec::new();
    for (segment, column, node) in columns {
        let drive = segment.layout.columns[usize::from(column)].drive;
        if drive != destination.drive
            && !usage.underfilled_drives.contains(&drive)
            && !usage.slow_drives.contains(&drive)
            && rack_rule.can_move_column(&segment.layout, column, destination.drive)
            && let Some(space) = usage.nodes.get(&node)
        {
            let empty_count = space.empty_zone_count - space.slow_zone_count + 1;
            let empty_fraction = empty_count as f32 / space.zone_count as f32;
            candidates.push((
                empty_fraction,
                segment.live_bytes.min(max_ranked_bytes),
                (segment.layout.id, column),
            ));
        }
    }
    let (empty_fraction, _, column) = (candidates.into_iter())
        .min_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1)))?;
    (empty_fraction <= destination.empty_fraction).then_some(column)
}
