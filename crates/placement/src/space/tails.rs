//! Decides when a shard gives up the unwritten tails of its segments, which no other shard can use (I5).
//!
//! The cleaner then copies their live bytes to the narrowest segment that holds them.

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterParameters, ClusterUsage, ShardReport};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, PARITY_COLUMN_COUNT, ShardId};

/// A writer that has waited this long is stalled. Ordinary cleaning frees a segment sooner.
const WRITER_STALL_TIMEOUT: Duration = Duration::from_secs(5);

fn is_stalled(report: &ShardReport) -> bool {
    report.allocation.longest_wait >= WRITER_STALL_TIMEOUT
}

/// Whether nothing is writable, and a writer of any shard is stalled.
pub fn has_stalled_writer(usage: &ClusterUsage) -> bool {
    usage.writable_segment_count == 0 && usage.shards.iter().any(is_stalled)
}

/// Whether the tails of `shard` back no credit, and no writer of it waits for them. One that only waits for
/// credit yields to the accepted writes of other shards.
pub fn are_tails_unclaimed(usage: &ClusterUsage, shard: ShardId) -> bool {
    let has_stalled_accepted_write =
        |report: &ShardReport| is_stalled(report) && report.get_promised_bytes() > 0;
    usage
        .shards
        .get(usize::from(shard.0))
        .is_some_and(|report| {
            match report.allocation.waiting_request_count + report.awaited_credit_bytes {
                0 => report.outstanding_credit_bytes == 0,
                _ => {
                    report.get_promised_bytes() == 0
                        && usage.shards.iter().any(has_stalled_accepted_write)
                }
            }
        })
}

/// Returns the fewest columns that hold `length_bytes` and one more row. A full segment would be sealed,
/// and its surplus parity would make it a victim again.
pub fn compute_narrow_width(length_bytes: u64, parameters: &ClusterParameters) -> usize {
    let column_bytes = parameters.column_payload_bytes() - BLOCK_PAYLOAD_BYTES as u64;
    length_bytes.div_ceil(column_bytes.max(1)).max(1) as usize + PARITY_COLUMN_COUNT
}
