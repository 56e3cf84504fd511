//! A token bucket of drive time.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct TimeBudget {
    /// Drive time earned per unit of wall time.
    rate: f64,
    /// The wall time in which an empty bucket fills.
    fill_time: Duration,
    /// When the drive time that was used is paid off.
    full_time: Instant,
}

impl TimeBudget {
    /// Returns a full bucket.
    pub fn new(rate: f64, fill_time: Duration, now: Instant) -> Self {
        Self {
            rate,
            fill_time,
            full_time: now,
        }
    }

    pub fn get_ready_time(&self) -> Instant {
        self.full_time - self.fill_time
    }

    pub fn is_available(&self, now: Instant) -> bool {
        self.full_time <= now + self.fill_time
    }

    /// Makes the bucket earn nothing for `duration` from `start`.
    pub fn pause_refill(&mut self, start: Instant, duration: Duration) {
        if self.full_time > start {
            self.full_time += duration;
        }
    }

    pub fn charge_time(&mut self, start: Instant, drive_time: Duration) {
        // Time that is used while the bucket is empty leaves no more debt than one batch.
        self.full_time =
            self.full_time.clamp(start, start + self.fill_time) + drive_time.div_f64(self.rate);
    }
}
