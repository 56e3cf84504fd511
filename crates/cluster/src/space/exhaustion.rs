//! Decides how long a writer waits for the cleaner before it gets `NoSpace`.

use std::mem::replace;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterUsage, RETURNING_SPACE_TIMEOUT};
use tokio::time::Instant;

/// Writers get `NoSpace` after nothing has been writable or reclaimable for this long.
pub(super) const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(5);
/// If mounts have committed nothing for this long, the cleaner has no yield. It exceeds the session
/// timeout, after which a crashed worker's reservations end.
const CLEANER_STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// With less of the capacity available, the cleaner copies dozens of segments to free one.
const NEARLY_FULL_AVAILABLE_FRACTION: f64 = 0.015;
const NEARLY_FULL_TIMEOUT: Duration = Duration::from_secs(20);
/// No report shows a writer between the timeout of its request and the repetition.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(2);

pub(super) struct ExhaustionTimer {
    /// When a segment was last writable, or mounts last committed or deleted data.
    progress_time: Instant,
    user_bytes_written: u64,
    live_bytes: u64,
    moved_bytes: u64,
    /// When something was last writable or reclaimable, or a move freed a zone.
    reclaimable_time: Instant,
    copied_bytes: u64,
    /// Until when a writer counts as waiting.
    wait_end_time: Instant,
    /// Since when writers have waited, and the bytes that mounts have committed or deleted since then.
    /// It restarts at one segment of those, because a few rows in a tail end no wait.
    starvation: (Instant, u64),
}

impl ExhaustionTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            progress_time: now,
            user_bytes_written: 0,
            live_bytes: 0,
            moved_bytes: 0,
            reclaimable_time: now,
            copied_bytes: 0,
            wait_end_time: now,
            starvation: (now, 0),
        }
    }

    /// Returns [`ClusterUsage::space_timeout`]. `is_complete` says that every shard's report is recent.
    pub fn update_timeout(
        &mut self,
        usage: &ClusterUsage,
        is_complete: bool,
        has_faulty_node: bool,
        segment_bytes: u64,
        now: Instant,
    ) -> Option<Duration> {
        let may_be_writable = !is_complete || usage.writable_segment_count > 0;
        let deleted_bytes =
            replace(&mut self.live_bytes, usage.live_bytes).saturating_sub(usage.live_bytes);
        let written_bytes = usage.sum_shards(|shard| shard.user_bytes_written);
        let changed_bytes = deleted_bytes
            + replace(&mut self.user_bytes_written, written_bytes).abs_diff(written_bytes);
        let copied_bytes = usage.sum_shards(|shard| shard.cleaner_bytes_written);
        let has_copied = replace(&mut self.copied_bytes, copied_bytes) != copied_bytes;
        if usage.shards.iter().any(|shard| {
            shard.allocation.waiting_request_count > 0 || shard.allocation.has_refused_writes
        }) {
            self.wait_end_time = now + MAX_REQUEST_GAP;
        }
        let has_waiting_writer = now < self.wait_end_time;
        // Without writers, repair may take every zone that the cleaner frees.
        if changed_bytes > 0 || may_be_writable || has_copied && !has_waiting_writer {
            self.progress_time = now;
        }
        self.starvation.1 += changed_bytes;
        if self.starvation.1 >= segment_bytes || may_be_writable || !has_waiting_writer {
            self.starvation = (now, 0);
        }
        let is_reclaimable = now < self.progress_time + CLEANER_STALL_TIMEOUT
            && usage.shards.iter().any(|shard| {
                shard.maintenance.reclaimable_zone_count > 0
                    && shard.maintenance.best_victim_score > 0.0
            });
        let moved_bytes = usage.sum_shards(|shard| shard.repair_bytes_written);
        let has_moved = replace(&mut self.moved_bytes, moved_bytes) != moved_bytes
            && !usage.move_destinations.is_empty();
        if may_be_writable || is_reclaimable || has_moved {
            self.reclaimable_time = now;
        }
        let available_fraction = usage.available_bytes() as f64 / usage.capacity_bytes as f64;
        let timeout = match has_faulty_node
            || usage.is_space_returning
            || usage.has_ample_available_space()
        {
            true => RETURNING_SPACE_TIMEOUT,
            false => EXHAUSTION_TIMEOUT,
        };
        if now >= self.reclaimable_time + timeout {
            return Some(Duration::ZERO);
        }
        // Beside a faulty node the cleaner is slow, so a little progress is no worse than none.
        let stall_timeout = CLEANER_STALL_TIMEOUT * u32::from(has_faulty_node);
        if now >= self.starvation.0 + stall_timeout + RETURNING_SPACE_TIMEOUT {
            return Some(EXHAUSTION_TIMEOUT);
        }
        (!has_faulty_node && available_fraction < NEARLY_FULL_AVAILABLE_FRACTION)
            .then_some(NEARLY_FULL_TIMEOUT.max(usage.get_full_timeout()))
    }
}
