//! A moving average over time.

use std::time::Duration;

use tokio::time::Instant;

/// A sum and the time that it covers, which both decay with a time constant of `SECONDS`.
#[derive(Default)]
pub struct RecentRate<const SECONDS: u64> {
    sum: f64,
    seconds: f64,
    update_time: Option<Instant>,
}

impl<const SECONDS: u64> RecentRate<SECONDS> {
    pub fn add_sample(&mut self, value: f64, now: Instant) {
        let interval = (self.update_time.replace(now)).map_or(Duration::ZERO, |time| now - time);
        let decay = (-interval.as_secs_f64() / SECONDS as f64).exp();
        self.sum = self.sum * decay + value;
        self.seconds = self.seconds * decay + interval.as_secs_f64();
    }

    /// Returns the sum per second, or `None` if no time has passed since the first sample.
    pub fn get_rate(&self) -> Option<f64> {
        let seconds = self.seconds + self.update_time?.elapsed().as_secs_f64();
        (seconds > 0.0).then(|| self.sum / seconds)
    }
}
