//! Summarizes the cluster's space, and paces or refuses writers as it runs out.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, ShardReport};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{Error, FileError, MAX_COLUMN_COUNT, MAX_DATA_COLUMN_COUNT, Result};
use tokio::time::Instant;

use super::grants::WriterKind;
use super::queue::QueuePosition;
use super::space::{Capacity, count_segments};
use super::{MIN_COLUMN_COUNT, Placer, create_wait_error};

const COLUMN_COUNT_HALF_LIFE: Duration = Duration::from_secs(10);
/// Pacing would spread the remaining writable segments over this time.
const PACING_HORIZON: Duration = Duration::from_millis(500);
/// From the space that is held for a burst, other streams get their
/// [`super::light_share::LightShare`], or else one segment in this time. Those that are not overdue
/// never get more than that one.
const HELD_GRANT_INTERVAL: Duration = Duration::from_secs(2);
/// Writers get `NoSpace` after nothing has been writable or reclaimable for this long.
pub(super) const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same while a tenth of the capacity is available, which open segments hold until they seal,
/// or while a node is absent, whose empty zones return with it.
const EARLY_EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(60);
/// A cleaner that makes no segment writable for this long has lost its reserve or its yield. It
/// exceeds the session timeout, after which a crashed worker's destinations are freed.
const CLEANER_STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// Below this, a copy that opens two destinations could take the last of the cleaner's reserve.
const LOW_RESERVE_SEGMENT_COUNT: u64 = 3;
/// With less of the capacity available, the cleaner copies dozens of segments to free one.
const NEARLY_FULL_AVAILABLE_FRACTION: f64 = 0.015;
/// On such a cluster, a writer gets `NoSpace` once it has been refused for this long.
const NEARLY_FULL_TIMEOUT: Duration = Duration::from_secs(20);

impl Placer {
    /// Takes over the summary of an earlier map leader, and with it the size of recent bursts.
    pub(crate) fn restore_usage(&mut self, usage: Arc<ClusterUsage>, now: Instant) {
        self.bursts
            .record_burst(usage.target_writable_segment_count * 2 / 3, now);
        self.usage = usage;
    }

    pub(crate) fn get_usage(&self) -> Arc<ClusterUsage> {
        self.usage.clone()
    }

    /// Returns the capacity that `map`, which may be hypothetical, gives with the known reserves.
    pub(crate) fn compute_capacity(&self, map: &ClusterMap) -> Capacity {
        Capacity::from_map(map, |id| {
            let report =
                (self.find_drive_index(id)).and_then(|index| self.drives[index].report.as_ref());
            report.map_or(0, |report| report.reserved_zone_count)
        })
    }

    /// Recomputes the summary and everything else that changes with time. Call it periodically.
    ///
    /// `is_complete` says that every shard's report is recent.
    pub fn update_usage(
        &mut self,
        shards: Vec<ShardReport>,
        is_complete: bool,
        now: Instant,
    ) -> Arc<ClusterUsage> {
        self.mark_slow_drives();
        self.queue.expire_entries(now);
        let decay = 0.5f32.powf((now - self.usage_time).div_duration_f32(COLUMN_COUNT_HALF_LIFE));
        for drive in &mut self.drives {
            drive.column_count *= decay;
        }
        let capacity = self.compute_capacity(&self.map);
        self.bursts.advance_time(now, capacity.segment_count);
        let writable_segment_count = self.count_writable_segments();
        let mut usage = ClusterUsage {
            capacity_bytes: capacity.total_bytes(),
            reserved_bytes: capacity.reserved_bytes,
            writable_segment_count,
            target_writable_segment_count: 0,
            is_reserve_low: writable_segment_count == 0
                && self.count_available_segments(AllocationClass::Clean)
                    < LOW_RESERVE_SEGMENT_COUNT,
            shards,
            slow_drives: self.list_slow_drives(),
        };
        usage.target_writable_segment_count = capacity.compute_target(
            usage.live_bytes(),
            self.bursts
                .get_largest_burst()
                .max(self.count_disjoint_segments()),
        );
        (self.light_share).record_level(
            self.usage.writable_segment_count,
            usage.writable_segment_count,
        );
        if !is_complete || usage.writable_segment_count > 0 {
            self.progress_time = now;
        }
        let is_reclaimable = !self.is_cleaner_stalled(now)
            && usage.shards.iter().any(|shard| {
                shard.maintenance.reclaimable_zone_count > 0
                    && shard.maintenance.best_victim_score > 0.0
            });
        let is_exhausted = is_complete && usage.writable_segment_count == 0 && !is_reclaimable;
        self.exhaustion_start_time =
            is_exhausted.then(|| self.exhaustion_start_time.unwrap_or(now));
        self.usage = Arc::new(usage);
        self.usage_time = now;
        self.get_usage()
    }

    pub(super) fn is_exhausted_for(&self, duration: Duration, now: Instant) -> bool {
        self.exhaustion_start_time
            .is_some_and(|time| now >= time + duration)
    }

    /// Whether a writer that has been refused for `refusal_duration` gets `NoSpace`, although the
    /// cleaner still frees a segment now and then. An absent node's empty zones return with it.
    pub(super) fn has_wait_timed_out(&self, refusal_duration: Duration) -> bool {
        refusal_duration >= NEARLY_FULL_TIMEOUT
            && self.absent_node_count == 0
            && (self.usage.available_bytes() as f64)
                < self.usage.capacity_bytes as f64 * NEARLY_FULL_AVAILABLE_FRACTION
    }

    pub(super) fn is_cleaner_stalled(&self, now: Instant) -> bool {
        now >= self.progress_time.max(self.last_foreground_grant_time) + CLEANER_STALL_TIMEOUT
    }

    /// Returns the segments that share no drive: as many as a burst can use at once.
    pub(super) fn count_disjoint_segments(&self) -> u64 {
        (self.drives.len() / MAX_COLUMN_COUNT) as u64
    }

    /// Whether `writable_count` segments are those of the next burst, and the cleaner can add more.
    fn is_burst_space_held(&self, writable_count: u64) -> bool {
        let target_count = self.usage.target_writable_segment_count;
        let reclaimable_zone_count = self
            .usage
            .sum_shards(|shard| shard.maintenance.reclaimable_zone_count);
        writable_count < self.count_disjoint_segments().min(target_count * 2 / 3)
            && reclaimable_zone_count >= target_count * MAX_COLUMN_COUNT as u64
    }

    /// Whether open segments, whose tails the cleaner cannot use, would fit into two thirds of the
    /// free space.
    pub(super) fn has_capacity_for_open_segment(&self) -> bool {
        let segment_bytes =
            self.map.parameters.column_payload_bytes() * MAX_DATA_COLUMN_COUNT as u64;
        let open_segment_count = self.usage.sum_shards(|shard| shard.open_segment_count);
        3 * open_segment_count * segment_bytes <= 2 * self.usage.available_bytes()
    }

    pub(super) fn count_writable_segments(&self) -> u64 {
        self.count_available_segments(AllocationClass::Foreground)
    }

    fn count_available_segments(&self, class: AllocationClass) -> u64 {
        let zone_counts: Vec<u64> = (self.nodes.iter())
            .map(|node| node.count_available_zones(&self.drives, class))
            .collect();
        count_segments(
            &zone_counts,
            self.nodes.len().clamp(MIN_COLUMN_COUNT, self.full_width),
        )
    }

    /// Whether a light writer may take a segment from the space that is held for a burst.
    fn is_held_grant_due(
        &self,
        position: QueuePosition,
        writable_count: u64,
        now: Instant,
    ) -> bool {
        let is_interval_over = |grant_time| now >= grant_time + HELD_GRANT_INTERVAL;
        let segment_count = (self.light_share.count_segments())
            .max(is_interval_over(self.last_light_grant_time).into());
        let is_within_share = position.overdue_count < segment_count;
        if position.is_overdue {
            // Zones that make no full-width segment are of no use to a burst.
            return is_within_share || writable_count == 0;
        }
        is_within_share && position.paced_count == 0 && is_interval_over(self.last_paced_grant_time)
    }

    /// Spaces foreground grants further apart as the writable segments fall below a threshold.
    /// The threshold of bulk streams is lower, because the cleaner keeps that space for bursts.
    pub(super) fn check_pace(
        &self,
        kind: WriterKind,
        position: QueuePosition,
        writable_count: u64,
        now: Instant,
    ) -> Result<()> {
        let is_bulk = kind == WriterKind::Bulk;
        let earlier_count = position.overdue_count + position.paced_count;
        if !is_bulk
            && self.is_burst_space_held(writable_count.saturating_sub(earlier_count))
            && !self.is_held_grant_due(position, writable_count, now)
        {
            return Err(create_wait_error(format!(
                "{writable_count} writable segments are held for a burst or for {earlier_count} earlier writers"
            )));
        }
        if position.is_overdue {
            return Ok(());
        }
        let divisor = if is_bulk { 8 } else { 2 };
        let threshold = self.usage.target_writable_segment_count / divisor;
        let writable_count = writable_count.max(1);
        if writable_count >= threshold {
            return Ok(());
        }
        let interval = PACING_HORIZON.mul_f64(1.0 / writable_count as f64 - 1.0 / threshold as f64);
        if now >= self.last_foreground_grant_time + interval {
            return Ok(());
        }
        Err(create_wait_error(format!(
            "{writable_count} segments are writable, so grants are paced to one per {interval:?}"
        )))
    }

    pub(super) fn create_shortage_error(
        &self,
        class: AllocationClass,
        node_count: usize,
        min_width: usize,
        now: Instant,
    ) -> Error {
        let timeout = if self.absent_node_count > 0
            || self.usage.available_bytes() > self.usage.capacity_bytes / 10
        {
            EARLY_EXHAUSTION_TIMEOUT
        } else {
            EXHAUSTION_TIMEOUT
        };
        if self.is_exhausted_for(timeout, now) && class == AllocationClass::Foreground {
            return FileError::NoSpace.into();
        }
        create_wait_error(format!(
            "{node_count} nodes have an empty zone for {class:?}, but {min_width} are required"
        ))
    }
}
