//! Finds the drives that should receive columns from fuller nodes.
//!
//! Writers avoid slow nodes, so empty zones collect there. Moving a sealed column to such a node
//! frees a zone elsewhere, needs no reserve, and delays no writer however long it takes (I13).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterUsage, MoveDestination, ShardReport};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{DriveId, ShardId};

use super::SpaceTracker;
use crate::capacity::count_segments;

/// A drive receives columns while its fill is this far below the mean.
const MAX_FILL_DEFICIT: f64 = 0.15;
/// How long one shard moves columns to a drive: several moves at the repair budget.
const TURN_DURATION: Duration = Duration::from_secs(10);

/// Also returns `ClusterUsage::underfilled_drives`. `elapsed` is the time since any fixed instant.
pub(super) fn list_move_destinations(
    space: &SpaceTracker,
    usage: &ClusterUsage,
    elapsed: Duration,
) -> (Vec<MoveDestination>, BTreeSet<DriveId>) {
    let empty_counts = BTreeMap::from_iter(
        (usage.nodes.iter()).map(|(&node, space)| (node, u64::from(space.empty_zone_count))),
    );
    let zone_counts = usage.nodes.values().map(|node| u64::from(node.zone_count));
    let mean_empty_fraction =
        empty_counts.values().sum::<u64>() as f64 / zone_counts.sum::<u64>() as f64;
    let (width, rack_limit) = (
        space.nodes.get_min_width(0),
        space.nodes.rack_rule.get_limit(),
    );
    // A segment takes one zone of a node, so those beyond this are stranded.
    let max_usable_count = count_segments(&space.map, &empty_counts, width, rack_limit) + 1;
    let has_deficit = usage.writable_segment_count < usage.target_writable_segment_count;
    let turn = elapsed.as_secs() / TURN_DURATION.as_secs();
    let (mut destinations, mut underfilled_drives) = (Vec::new(), BTreeSet::new());
    for (node, node_space) in &usage.nodes {
        let is_stranded = has_deficit
            && usage.count_available_zones(*node, AllocationClass::Repair) > 0
            && u64::from(node_space.empty_zone_count) > max_usable_count;
        let stranded_fraction = max_usable_count as f64 / f64::from(node_space.zone_count);
        for &drive in &space.nodes.drives[node] {
            let report = &space.reports[&drive];
            let is_destination = |empty_zone_count: u32| {
                let empty_fraction = f64::from(empty_zone_count) / f64::from(report.zone_count);
                let is_underfilled = empty_fraction > mean_empty_fraction + MAX_FILL_DEFICIT
                    && !usage.slow_drives.contains(&drive);
                is_underfilled || is_stranded && empty_fraction > stranded_fraction
            };
            if is_destination(report.empty_zone_count + 1) {
                underfilled_drives.insert(drive);
            }
            if is_destination(report.empty_zone_count)
                && let Some(shard) = choose_shard(&usage.shards, drive, turn)
            {
                destinations.push(MoveDestination {
                    drive,
                    shard,
                    empty_fraction: (report.empty_zone_count - 1) as f32 / report.zone_count as f32,
                });
            }
        }
    }
    (destinations, underfilled_drives)
}

/// Gives the shards turns in proportion to their sealed segments, by Fibonacci hashing.
fn choose_shard(shards: &[ShardReport], drive: DriveId, turn: u64) -> Option<ShardId> {
    let count_sealed =
        |shard: &ShardReport| shard.segment_count.saturating_sub(shard.open_segment_count);
    let hash = drive
        .0
        .wrapping_add(turn)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let index = ((hash >> 32) * shards.iter().map(count_sealed).sum::<u64>()) >> 32;
    let mut end_index = 0;
    let contains_index = |shard: &&ShardReport| {
        end_index += count_sealed(shard);
        index < end_index
    };
    shards.iter().find(contains_index).map(|shard| shard.shard)
}
