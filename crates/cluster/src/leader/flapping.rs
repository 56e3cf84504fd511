//! Recognizes a node whose heartbeats stop and resume repeatedly.

use std::time::Duration;

use tokio::time::Instant;

/// A series of outages ends when the node has been up for this long.
const RECOVERY_DURATION: Duration = Duration::from_secs(8);
/// Shorter outages, in total, cost less than decoding the node's columns.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default)]
pub(super) struct OutageSeries {
    pub outage_count: u32,
    outage_duration: Duration,
    end_time: Option<Instant>,
}

impl OutageSeries {
    /// Counts `duration` of an outage, which has just begun if `is_new`.
    pub fn record_outage(&mut self, duration: Duration, is_new: bool, now: Instant) {
        if self.end_time < Some(now) {
            *self = Self::default();
        }
        self.outage_count += u32::from(is_new);
        self.outage_duration += duration;
        self.end_time = Some(now + RECOVERY_DURATION);
    }

    pub fn is_flapping(&self, now: Instant) -> bool {
        self.outage_count > 1
            && self.outage_duration >= MIN_OUTAGE_DURATION
            && Some(now) < self.end_time
    }
}
