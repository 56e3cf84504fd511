//! Decides when a read of a healthy drive is worth a decode, which costs k reads. It does no I/O.
//!
//! A hedge decodes beside a late read. A bypass decodes instead of a read that would be late.
//! Unless the sources are nearly idle, each has a budget, so that neither can feed an overload.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::DriveId;
use shinglefs_protocol::segment::SegmentLayout;
use tokio::time::Instant;

use crate::hedge_budget::HedgeBudget;
use crate::source_latency::SourceLatencies;

/// How long after its deadline a read waits for one column before it also asks others.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A decode costs k reads. In a saturated cluster many reads exceed `HEDGE_DELAY`, and this share
/// then takes 2% of the drives' time.
const EARLY_HEDGES_PER_READ: f64 = 0.0025;
/// A read that waits this long is probably on a stalled drive, and has a larger budget.
const LATE_HEDGE_DELAY: Duration = Duration::from_millis(1500);
const LATE_HEDGES_PER_READ: f64 = 0.02;
const MAX_HEDGE_BURST: f64 = 8.0;
/// A read is decoded at once if its drive's recent latency exceeds this, and is
/// `BYPASS_LATENCY_FACTOR` times that of k other columns. Unlike a hedge, that relieves the drive.
const MIN_BYPASS_LATENCY: Duration = Duration::from_millis(800);
const BYPASS_LATENCY_FACTOR: u32 = 2;
const BYPASSES_PER_READ: f64 = 0.02;
const MAX_BYPASS_BURST: f64 = 2.0;
/// A decode needs no budget if its sources answer this many times faster than the drive. Its own
/// load ends that condition.
const UNBUDGETED_LATENCY_FACTOR: u32 = 16;

pub(crate) struct DecodePolicy {
    pub(crate) latencies: SourceLatencies,
    early_hedge_budget: HedgeBudget,
    late_hedge_budget: HedgeBudget,
    bypass_budget: HedgeBudget,
    /// When each drive last returned blocks.
    reply_times: Mutex<BTreeMap<DriveId, Instant>>,
}

impl DecodePolicy {
    pub(crate) fn new() -> Self {
        Self {
            latencies: SourceLatencies::default(),
            early_hedge_budget: HedgeBudget::new(EARLY_HEDGES_PER_READ, MAX_HEDGE_BURST),
            late_hedge_budget: HedgeBudget::new(LATE_HEDGES_PER_READ, MAX_HEDGE_BURST),
            bypass_budget: HedgeBudget::new(BYPASSES_PER_READ, MAX_BYPASS_BURST),
            reply_times: Mutex::default(),
        }
    }

    /// Counts a direct read, which fills the budgets.
    pub(crate) fn record_request(&self) {
        self.early_hedge_budget.record_request();
        self.late_hedge_budget.record_request();
        self.bypass_budget.record_request();
    }

    pub(crate) fn record_reply(&self, drive: DriveId) {
        self.reply_times.lock().insert(drive, Instant::now());
    }

    /// Returns the recent latency of the slowest among the k fastest sources other than `drive`.
    pub(crate) fn estimate_decode_latency(
        &self,
        layout: &SegmentLayout,
        drive: DriveId,
        is_usable: impl Fn(DriveId) -> bool,
    ) -> Duration {
        let mut latencies: Vec<_> = (layout.list_drives())
            .filter(|&source| source != drive && is_usable(source))
            .map(|source| self.latencies.estimate_latency(source))
            .collect();
        latencies.sort();
        let index = usize::from(layout.data_column_count()) - 1;
        latencies.get(index).copied().unwrap_or(Duration::MAX)
    }

    /// The budgets' delays restart with each reply from the drive. A drive that answers is only
    /// busy, and a hedge would add k reads without removing one from its queue.
    pub(crate) fn try_hedge_read(
        &self,
        drive: DriveId,
        deadline: Instant,
        decode_latency: Duration,
    ) -> bool {
        let reply_time = self.reply_times.lock().get(&drive).copied();
        let lateness = deadline.elapsed();
        let silence = deadline.max(reply_time.unwrap_or(deadline)).elapsed();
        lateness >= LATE_HEDGE_DELAY && decode_latency < lateness / UNBUDGETED_LATENCY_FACTOR
            || silence >= LATE_HEDGE_DELAY && self.late_hedge_budget.try_take_token()
            || silence >= HEDGE_DELAY && self.early_hedge_budget.try_take_token()
    }

    /// Succeeds only if the drive has recently been much busier than the sources of a decode.
    pub(crate) fn try_bypass_drive(
        &self,
        drive: DriveId,
        estimate_decode_latency: impl Fn() -> Duration,
    ) -> bool {
        let latency = self.latencies.estimate_latency(drive);
        latency >= MIN_BYPASS_LATENCY
            && (estimate_decode_latency() < latency / UNBUDGETED_LATENCY_FACTOR
                || estimate_decode_latency() < latency / BYPASS_LATENCY_FACTOR
                    && self.bypass_budget.try_take_token())
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::drive::ColumnLocation;
    use shinglefs_protocol::{AllocationId, SegmentId, ZoneId};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_is_hedged_from_busy_sources_only_while_its_drive_is_silent() {
        let (policy, deadline) = (DecodePolicy::new(), Instant::now());
        sleep(LATE_HEDGE_DELAY).await;
        policy.record_reply(DriveId(1));
        assert!(!policy.try_hedge_read(DriveId(1), deadline, HEDGE_DELAY));
        assert!(policy.try_hedge_read(DriveId(2), deadline, HEDGE_DELAY));
        sleep(HEDGE_DELAY).await;
        assert!(policy.try_hedge_read(DriveId(1), deadline, HEDGE_DELAY));
    }

    #[tokio::test(start_paused = true)]
    async fn busy_drive_is_bypassed_within_budget_if_the_sources_are_faster() {
        let policy = DecodePolicy::new();
        let timer = policy.latencies.start_timer(DriveId(0), Duration::ZERO);
        sleep(4 * MIN_BYPASS_LATENCY).await;
        drop(timer);
        let try_bypass = |drive, decode_latency_ms| {
            policy.try_bypass_drive(DriveId(drive), || Duration::from_millis(decode_latency_ms))
        };
        assert!(!try_bypass(0, 900) && !try_bypass(1, 0));
        assert_eq!([700; 3].map(|ms| try_bypass(0, ms)), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn bypass_requires_k_faster_usable_sources() {
        let create_location = |drive| ColumnLocation {
            drive: DriveId(drive),
            zone: ZoneId(1),
            allocation: AllocationId(1),
        };
        let layout = SegmentLayout {
            id: SegmentId(1),
            columns: (0..10).map(create_location).collect(),
        };
        // Drive 0 is the target, and the first of the busy drives. k is 8.
        for (busy_count, unusable_count, expected) in [
            (2, 0, true),
            (1, 1, true),
            (3, 0, false),
            (2, 1, false),
            (1, 2, false),
        ] {
            let policy = DecodePolicy::new();
            let start_timer = |drive| policy.latencies.start_timer(DriveId(drive), Duration::ZERO);
            let timers = Vec::from_iter((0..busy_count).map(start_timer));
            sleep(4 * MIN_BYPASS_LATENCY).await;
            drop(timers);
            let is_usable = |drive: DriveId| drive.0 < 10 - unusable_count;
            let estimate_latency =
                || policy.estimate_decode_latency(&layout, DriveId(0), is_usable);
            assert_eq!(
                policy.try_bypass_drive(DriveId(0), estimate_latency),
                expected,
                "busy_count {busy_count}, unusable_count {unusable_count}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn decode_from_idle_sources_needs_no_budget() {
        let (policy, deadline) = (DecodePolicy::new(), Instant::now());
        let (drive, decode_latency) = (DriveId(0), Duration::from_millis(50));
        let timer = policy.latencies.start_timer(drive, Duration::ZERO);
        sleep(2 * LATE_HEDGE_DELAY).await;
        drop(timer);
        policy.record_reply(drive);
        assert!((0..100).all(|_| policy.try_hedge_read(drive, deadline, decode_latency)));
        assert!((0..100).all(|_| policy.try_bypass_drive(drive, || decode_latency)));
    }
}
