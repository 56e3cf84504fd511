//! Decides how long a writer waits for the cleaner before it gets `NoSpace`.

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterUsage, RETURNING_SPACE_TIMEOUT};
use tokio::time::Instant;

/// Writers get `NoSpace` after nothing has been writable or reclaimable for this long.
const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(5);
/// If mounts have committed nothing for this long, the cleaner has no yield. It exceeds the session
/// timeout, after which a crashed worker's reservations end.
const CLEANER_STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// With less of the capacity available, the cleaner copies dozens of segments to free one.
const NEARLY_FULL_AVAILABLE_FRACTION: f64 = 0.015;
const NEARLY_FULL_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct ExhaustionTimer {
    /// When a segment was last writable, or mounts last committed or deleted data.
    progress_time: Instant,
    user_bytes_written: u64,
    live_bytes: u64,
    moved_bytes: u64,
    /// When something was last writable or reclaimable, or a move freed a zone.
    reclaimable_time: Instant,
}

impl ExhaustionTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            progress_time: now,
            user_bytes_written: 0,
            live_bytes: 0,
            moved_bytes: 0,
            reclaimable_time: now,
        }
    }

    /// Returns [`ClusterUsage::space_timeout`]. `is_complete` says that every shard's report is recent.
    pub fn update_timeout(
        &mut self,
        usage: &ClusterUsage,
        is_complete: bool,
        has_faulty_node: bool,
        now: Instant,
    ) -> Option<Duration> {
        let may_be_writable = !is_complete || usage.writable_segment_count > 0;
        let has_deleted =
            std::mem::replace(&mut self.live_bytes, usage.live_bytes) > usage.live_bytes;
        let written_bytes = usage.sum_shards(|shard| shard.user_bytes_written);
        if std::mem::replace(&mut self.user_bytes_written, written_bytes) != written_bytes
            || has_deleted
            || may_be_writable
        {
            self.progress_time = now;
        }
        let is_reclaimable = now < self.progress_time + CLEANER_STALL_TIMEOUT
            && usage.shards.iter().any(|shard| {
                shard.maintenance.reclaimable_zone_count > 0
                    && shard.maintenance.best_victim_score > 0.0
            });
        let moved_bytes = usage.sum_shards(|shard| shard.repair_bytes_written);
        let has_moved = std::mem::replace(&mut self.moved_bytes, moved_bytes) != moved_bytes
            && !usage.move_destinations.is_empty();
        if may_be_writable || is_reclaimable || has_moved {
            self.reclaimable_time = now;
        }
        let available_fraction = usage.available_bytes() as f64 / usage.capacity_bytes as f64;
        let timeout = match has_faulty_node || usage.is_space_returning || available_fraction > 0.1
        {
            true => RETURNING_SPACE_TIMEOUT,
            false => EXHAUSTION_TIMEOUT,
        };
        if now >= self.reclaimable_time + timeout {
            return Some(Duration::ZERO);
        }
        (!has_faulty_node && available_fraction < NEARLY_FULL_AVAILABLE_FRACTION)
            .then_some(NEARLY_FULL_TIMEOUT.max(usage.get_full_timeout()))
    }
}
