//! Recognizes a node whose heartbeats stop repeatedly, or that keeps reporting a delay.

use std::time::Duration;

use shinglefs_protocol::cluster::DelayCause;
use tokio::time::Instant;

/// A series of outages ends when the node has been up for this long, after the second in which it
/// still reports the last one.
const RECOVERY_DURATION: Duration = Duration::from_secs(7);
/// Shorter outages, in total, cost less than decoding the node's columns.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default)]
pub(super) struct OutageSeries {
    outage_count: u32,
    outage_duration: Duration,
    pub end_time: Option<Instant>,
    cause: Option<DelayCause>,
}

impl OutageSeries {
    /// Counts `duration` of an outage, which has just begun if `is_new`.
    pub fn record_outage(
        &mut self,
        cause: DelayCause,
        duration: Duration,
        is_new: bool,
        now: Instant,
    ) {
        if self.end_time < Some(now) {
            *self = Self::default();
        }
        self.cause = Some(cause);
        self.outage_count += u32::from(is_new);
        self.outage_duration += duration;
        self.end_time = Some(now + RECOVERY_DURATION);
    }

    /// Returns the latest cause, if the series is long enough to count and has not ended.
    pub fn find_cause(&self, now: Instant) -> Option<DelayCause> {
        let is_long = self.outage_count > 1 && self.outage_duration >= MIN_OUTAGE_DURATION;
        self.cause.filter(|_| is_long && Some(now) < self.end_time)
    }
}
