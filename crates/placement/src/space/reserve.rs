//! Decides whether mounts may borrow the zones that are reserved for repair.

use std::time::Duration;

use shinglefs_protocol::MAX_COLUMN_COUNT;
use shinglefs_protocol::cluster::ClusterUsage;
use tokio::time::Instant;

/// Repair is starved if it has had work, and completed no column, for this long.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether the garbage suffices to refill the reserve after a further segment was taken from it.
pub(super) fn can_refill_reserve(usage: &ClusterUsage) -> bool {
    let missing_count: u32 = (usage.nodes.values())
        .map(|node| (node.reserved_zone_count).saturating_sub(node.empty_zone_count))
        .sum();
    let returning_count = usage.sum_shards(|shard| {
        let report = &shard.maintenance;
        report.refillable_zone_count + report.pending_reset_count * MAX_COLUMN_COUNT as u64
    });
    returning_count >= u64::from(missing_count) + MAX_COLUMN_COUNT as u64
}

pub(super) struct RepairTimer {
    repair_bytes_written: u64,
    progress_time: Instant,
}

impl RepairTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            repair_bytes_written: 0,
            progress_time: now,
        }
    }

    /// Returns whether repair has been starved since it last had no work.
    pub fn update_starvation(&mut self, usage: &ClusterUsage, now: Instant) -> bool {
        let written_bytes = usage.sum_shards(|shard| shard.repair_bytes_written);
        let has_progressed =
            std::mem::replace(&mut self.repair_bytes_written, written_bytes) != written_bytes;
        if usage.sum_shards(|shard| shard.maintenance.pending_repair_bytes) == 0
            || has_progressed && now < self.progress_time + STARVATION_TIMEOUT
        {
            self.progress_time = now;
        }
        now >= self.progress_time + STARVATION_TIMEOUT
    }
}
