//! Decides when a read of a healthy drive is worth a decode, which costs k reads. It does no I/O.
//!
//! A hedge decodes beside a late read. A bypass decodes instead of a read that would be late.
//! Each has a budget, so that neither can feed an overload.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::DriveId;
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

    /// The delays restart with each reply from `drive`. A drive that answers is only busy, and a
    /// hedge would add k reads without removing one from its queue.
    pub(crate) fn try_take_hedge_token(&self, drive: DriveId, deadline: Instant) -> bool {
        let reply_time = self.reply_times.lock().get(&drive).copied();
        let lateness = deadline.max(reply_time.unwrap_or(deadline)).elapsed();
        lateness >= LATE_HEDGE_DELAY && self.late_hedge_budget.try_take_token()
            || lateness >= HEDGE_DELAY && self.early_hedge_budget.try_take_token()
    }

    /// Succeeds only if `drive` has recently been much busier than `required_count` of `sources`.
    pub(crate) fn try_take_bypass_token(
        &self,
        drive: DriveId,
        sources: impl Iterator<Item = DriveId>,
        required_count: u8,
    ) -> bool {
        let latency = self.latencies.estimate_latency(drive);
        let is_faster = |&source: &DriveId| {
            self.latencies.estimate_latency(source) * BYPASS_LATENCY_FACTOR < latency
        };
        latency >= MIN_BYPASS_LATENCY
            && sources.filter(is_faster).count() >= required_count.into()
            && self.bypass_budget.try_take_token()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_is_hedged_only_while_its_drive_is_silent() {
        let (policy, deadline) = (DecodePolicy::new(), Instant::now());
        sleep(LATE_HEDGE_DELAY).await;
        policy.record_reply(DriveId(1));
        assert!(!policy.try_take_hedge_token(DriveId(1), deadline));
        assert!(policy.try_take_hedge_token(DriveId(2), deadline));
        sleep(HEDGE_DELAY).await;
        assert!(policy.try_take_hedge_token(DriveId(1), deadline));
    }

    #[tokio::test(start_paused = true)]
    async fn busy_drive_is_bypassed_within_budget_if_enough_sources_are_faster() {
        let policy = DecodePolicy::new();
        let timers =
            [0, 1].map(|drive| policy.latencies.start_timer(DriveId(drive), Duration::ZERO));
        sleep(4 * MIN_BYPASS_LATENCY).await;
        drop(timers);
        let try_bypass = |drive, required_count| {
            policy.try_take_bypass_token(DriveId(drive), (0..10).map(DriveId), required_count)
        };
        assert!(!try_bypass(0, 9) && !try_bypass(2, 8));
        assert_eq!(
            [try_bypass(0, 8), try_bypass(1, 8), try_bypass(0, 8)],
            [true, true, false]
        );
    }
}
