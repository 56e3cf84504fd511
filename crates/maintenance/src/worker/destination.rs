//! Reserves the space of a copy before it starts (I13).

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage};
use shinglefs_protocol::drive::{AllocationClass, IoClass};
use shinglefs_protocol::segment::{OLDEST_GENERATION, SegmentLayout, Stream};
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result, ShardId,
};
use shinglefs_routing::ClusterClient;
use shinglefs_segment::{Reservation, SegmentWriter};
use tokio::time::{Instant, sleep};

use crate::policy::cleaning::compute_utilization;
use crate::policy::layout::add_max_padding;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The task then fails, so that an emptier victim gets its turn.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);
/// The same once a cleaning task's victim lacks the nodes for a yield. It exceeds the age of the usage.
const YIELD_TIMEOUT: Duration = Duration::from_secs(1);

/// Prefers `generation`. If no segment can be opened for that, the tails of the others are the reserve.
pub(super) async fn reserve_destination(
    cluster: &ClusterClient,
    writer: &SegmentWriter,
    shard: ShardId,
    generation: u8,
    live_bytes: usize,
    victim: Option<&SegmentLayout>,
    class: IoClass,
) -> Result<Reservation> {
    let length_bytes = add_max_padding(live_bytes);
    let other_generations = (0..=OLDEST_GENERATION)
        .rev()
        .filter(|other| *other != generation);
    let generations = Vec::from_iter(std::iter::once(generation).chain(other_generations));
    let start_time = Instant::now();
    let min_column_count = victim
        .and_then(|victim| find_min_width(cluster, victim, length_bytes))
        .unwrap_or(MAX_COLUMN_COUNT);
    let is_retryable = || {
        let has_yield = victim
            .filter(|_| class == IoClass::Clean)
            .is_none_or(|victim| {
                can_reach_width(
                    &cluster.get_map(),
                    &cluster.get_usage(),
                    victim,
                    min_column_count,
                )
            });
        start_time.elapsed()
            < if has_yield {
                RESERVATION_TIMEOUT
            } else {
                YIELD_TIMEOUT
            }
    };
    loop {
        for &generation in &generations {
            let stream = Stream::Survivor(generation);
            match writer
                .reserve_space(
                    shard,
                    stream,
                    length_bytes,
                    min_column_count,
                    start_time.elapsed(),
                    Vec::from_iter(victim.into_iter().flat_map(SegmentLayout::list_drives)),
                )
                .await
            {
                Err(_) if is_retryable() => {}
                result => return result,
            }
        }
        sleep(cluster.environment().add_jitter(RETRY_INTERVAL)).await;
    }
}

/// Whether the nodes of `victim`, and those with a zone outside the cleaner's reserve, make `width`.
/// If not, only the copies of wider victims free such a zone, and this task must not delay them.
fn can_reach_width(
    map: &ClusterMap,
    usage: &ClusterUsage,
    victim: &SegmentLayout,
    width: usize,
) -> bool {
    let victim_nodes = Vec::from_iter(
        victim
            .list_drives()
            .filter_map(|drive| Some(map.drives.get(&drive)?.node)),
    );
    let nodes = usage.nodes.keys().filter(|&&node| {
        victim_nodes.contains(&node)
            || usage.count_available_zones(node, AllocationClass::Repair) > 0
    });
    nodes.count() >= width.min(usage.nodes.len())
}

/// Returns the fewest columns at which the copy, with its last row padded, takes less than it frees.
fn find_min_width(
    cluster: &ClusterClient,
    victim: &SegmentLayout,
    length_bytes: usize,
) -> Option<usize> {
    let map = cluster.get_map();
    let freed_count = victim
        .list_drives()
        .filter(|&drive| map.get_drive_health(drive).is_readable())
        .count();
    let column_bytes = map.parameters.column_payload_bytes();
    (MIN_COLUMN_COUNT..MAX_COLUMN_COUNT).find(|&width| {
        let row_bytes = (width - PARITY_COLUMN_COUNT) * BLOCK_PAYLOAD_BYTES;
        let padded_bytes = length_bytes.next_multiple_of(row_bytes) as u64;
        compute_utilization(padded_bytes, freed_count, width, column_bytes) < 1.0
    })
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::NodeSpace;

    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment};

    #[test]
    fn narrow_victim_reaches_a_greater_width_only_with_zones_outside_the_reserve() {
        let (map, victim) = (create_map(7), create_segment(1, 6, 1.0).layout);
        for (empty_zone_count, width, expected) in [(1, 6, true), (1, 7, false), (2, 7, true)] {
            let space = NodeSpace {
                empty_zone_count,
                reserved_zone_count: 2,
                ..NodeSpace::default()
            };
            let usage = ClusterUsage {
                nodes: map.nodes.keys().map(|&node| (node, space)).collect(),
                ..ClusterUsage::default()
            };
            assert_eq!(can_reach_width(&map, &usage, &victim, width), expected);
        }
    }
}
