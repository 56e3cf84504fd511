//! Decides when the last available bytes count as used up.
//!
//! `NoSpace` means that live data fills the cluster. `ClusterUsage::available_bytes` decides that, but
//! it is exact only to the partly written segments. This module covers that remainder. The speed of the
//! cleaner is no input: while a copy, a move or the end of a fault can free a segment, writers wait.

use std::mem::replace;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterUsage, ShardReport};
use tokio::time::Instant;

/// The reports of drives and shards agree with each other within this time.
const REPORT_SETTLING_DURATION: Duration = Duration::from_secs(5);

pub(super) struct ExhaustionDetector {
    moved_bytes: u64,
    /// When a segment was last writable, or could still become so.
    last_space_time: Instant,
}

/// Whether the shard's cleaner has a victim, or has freed zones that are not reset yet.
pub fn can_free_zones(shard: &ShardReport) -> bool {
    let report = &shard.maintenance;
    report.pending_reset_count > 0
        || report.reclaimable_zone_count > 0 && report.best_victim_score > 0.0
}

/// Whether more bytes are available than the partly written segments can explain.
fn exceeds_partial_segments(usage: &ClusterUsage, segment_bytes: u64) -> bool {
    let used_shard_count = usage.sum_shards(|shard| u64::from(shard.live_bytes > 0));
    usage.available_bytes() > (usage.capacity_bytes / 10).max(used_shard_count * segment_bytes)
}

impl ExhaustionDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            moved_bytes: 0,
            last_space_time: now,
        }
    }

    /// Returns [`ClusterUsage::is_exhausted`]. `is_usage_partial` says that a shard's report is outdated,
    /// or that `usage` omits the zones of an absent node or a slow drive.
    pub fn update_state(
        &mut self,
        usage: &ClusterUsage,
        is_usage_partial: bool,
        segment_bytes: u64,
        now: Instant,
    ) -> bool {
        let moved_bytes = usage.sum_shards(|shard| shard.repair_bytes_written);
        let has_moved = replace(&mut self.moved_bytes, moved_bytes) != moved_bytes
            && !usage.move_destinations.is_empty();
        if is_usage_partial
            || has_moved
            || usage.writable_segment_count > 0
            || usage.shards.iter().any(can_free_zones)
            || exceeds_partial_segments(usage, segment_bytes)
        {
            self.last_space_time = now;
        }
        now >= self.last_space_time + REPORT_SETTLING_DURATION.max(usage.get_full_timeout())
    }
}
