//! Dates this mount's writes by the wall clock that a shard knows. It does no I/O.

use std::time::{Duration, SystemTime};

use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::session::MIN_CLOCK_SKEW;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct ReportedClock {
    /// The wall time of the last acknowledged keep-alive, and when it was read.
    pub(crate) reading: Option<(SystemTime, Instant)>,
    /// The monotonic clock has stopped before this time.
    pub(crate) resume_time: Option<Instant>,
}

impl ReportedClock {
    /// Returns `wall_time`, which was read at `time`, without any step between that and the keep-alive.
    pub fn convert_time(&self, wall_time: Timestamp, time: Instant) -> Timestamp {
        let is_step = |expected: &Timestamp| {
            let step_ns = expected
                .to_nanoseconds()
                .abs_diff(wall_time.to_nanoseconds());
            Duration::from_nanos(step_ns) >= MIN_CLOCK_SKEW
        };
        (self.reading)
            .filter(|(_, report_time)| Some(time.min(*report_time)) > self.resume_time)
            .and_then(|(reported, report_time)| {
                (reported + time.saturating_duration_since(report_time))
                    .checked_sub(report_time.saturating_duration_since(time))
            })
            .map(Timestamp::from)
            .filter(is_step)
            .unwrap_or(wall_time)
    }
}
