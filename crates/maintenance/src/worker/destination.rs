//! Reserves the space of a copy before it starts (I13).

use std::time::Duration;

use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::segment::{OLDEST_GENERATION, SegmentLayout, Stream};
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result, ShardId,
};
use shinglefs_segment::{Reservation, SegmentWriter};
use tokio::time::{Instant, sleep};

use crate::policy::cleaning::compute_utilization;
use crate::policy::layout::add_max_padding;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The task then fails, so that an emptier victim gets its turn.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Prefers `generation`. If no segment can be opened for that, the tails of the others are the reserve.
pub(super) async fn reserve_destination(
    cluster: &ClusterClient,
    writer: &SegmentWriter,
    shard: ShardId,
    generation: u8,
    live_bytes: usize,
    victim: Option<&SegmentLayout>,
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
                Err(_) if start_time.elapsed() < RESERVATION_TIMEOUT => {}
                result => return result,
            }
        }
        sleep(cluster.environment().add_jitter(RETRY_INTERVAL)).await;
    }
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
