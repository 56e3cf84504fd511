//! Estimates the delay of a peer, a link or a drive from samples. It does no I/O and reads no clock.

use std::time::Duration;

/// Longer than the longest pause that a leader survives, so that no single pause is sustained.
const SUSTAINED_DURATION: Duration = Duration::from_secs(1);
/// Prompt samples offset slow ones at this fraction of their duration.
const RECOVERY_DIVISOR: u32 = 4;
/// Covers many bursts of contention, so that chance does not make one of several equal nodes seem better.
const HISTORY_DURATION: Duration = Duration::from_secs(120);
/// A delay recurs if it has been recent for more than this fraction of [`HISTORY_DURATION`].
/// One fault must last for over 20 s to reach it.
const MAX_DELAYED_FRACTION: f64 = 0.2;

/// An exponential moving average of durations.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MovingMean(Duration);

impl MovingMean {
    pub fn new(mean: Duration) -> Self {
        Self(mean)
    }

    /// `weight` is the share of `sample` in the new mean, from 0 to 1.
    pub fn add_sample(&mut self, sample: Duration, weight: f64) {
        self.0 = sample.mul_f64(weight) + self.0.mul_f64(1.0 - weight);
    }

    /// Counts `sample` for the time that has `elapsed` since the previous one.
    pub fn add_timed_sample(&mut self, sample: Duration, elapsed: Duration, horizon: Duration) {
        self.add_sample(sample, elapsed.div_duration_f64(elapsed + horizon));
    }

    pub fn get_mean(&self) -> Duration {
        self.0
    }
}

/// Tells whether samples above a threshold are recent, sustained or recurrent, and how long they are.
///
/// Each getter returns the mean of those samples, or zero if its condition does not hold.
#[derive(Clone, Copy, Debug)]
pub struct DelayEstimator {
    threshold: Duration,
    slow_delay: Option<MovingMean>,
    /// The time in slow samples, less a part of that in the others.
    slow_duration: Duration,
    /// The part of [`HISTORY_DURATION`] in which `slow_duration` was not zero.
    delayed_duration: MovingMean,
}

impl DelayEstimator {
    pub fn new(threshold: Duration) -> Self {
        Self {
            threshold,
            slow_delay: None,
            slow_duration: Duration::ZERO,
            delayed_duration: MovingMean::default(),
        }
    }

    /// `elapsed` is the time since the previous sample.
    pub fn add_sample(&mut self, delay: Duration, elapsed: Duration) {
        if delay > self.threshold {
            self.slow_duration = (self.slow_duration + elapsed).min(SUSTAINED_DURATION * 5 / 4);
            let mean = self.slow_delay.get_or_insert(MovingMean::new(delay));
            mean.add_timed_sample(delay, elapsed, SUSTAINED_DURATION / 2);
        } else {
            self.slow_duration = (self.slow_duration).saturating_sub(elapsed / RECOVERY_DIVISOR);
        }
        let sample = HISTORY_DURATION * u32::from(!self.slow_duration.is_zero());
        (self.delayed_duration).add_timed_sample(sample, elapsed, HISTORY_DURATION);
    }

    pub fn get_recent_delay(&self) -> Duration {
        self.get_delay_if(!self.slow_duration.is_zero())
    }

    pub fn get_sustained_delay(&self) -> Duration {
        self.get_delay_if(self.slow_duration >= SUSTAINED_DURATION)
    }

    /// The latest samples may be prompt, but the delay is likely to return.
    pub fn get_recurrent_delay(&self) -> Duration {
        let max_duration = HISTORY_DURATION.mul_f64(MAX_DELAYED_FRACTION);
        self.get_delay_if(self.delayed_duration.get_mean() > max_duration)
    }

    fn get_delay_if(&self, condition: bool) -> Duration {
        (self.slow_delay.filter(|_| condition)).map_or(Duration::ZERO, |mean| mean.get_mean())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THRESHOLD: Duration = Duration::from_millis(50);
    const DELAY: Duration = Duration::from_millis(80);

    /// Adds a sample every 100 ms for `duration_ms`. Returns the recent, sustained and recurrent delay.
    fn add_samples(estimator: &mut DelayEstimator, delay: Duration, duration_ms: u64) -> [u128; 3] {
        for _ in 0..duration_ms / 100 {
            estimator.add_sample(delay, Duration::from_millis(100));
        }
        let delays = [
            estimator.get_recent_delay(),
            estimator.get_sustained_delay(),
            estimator.get_recurrent_delay(),
        ];
        delays.map(|delay| (delay + Duration::from_micros(500)).as_millis())
    }

    #[test]
    fn one_fault_is_sustained_but_not_recurrent() {
        let mut estimator = DelayEstimator::new(THRESHOLD);
        assert_eq!(add_samples(&mut estimator, DELAY, 900), [80, 0, 0]);
        assert_eq!(add_samples(&mut estimator, DELAY, 15_000), [80, 80, 0]);
        assert_eq!(add_samples(&mut estimator, THRESHOLD, 2000), [80, 0, 0]);
        assert_eq!(add_samples(&mut estimator, THRESHOLD, 3000), [0, 0, 0]);
    }

    #[test]
    fn bursts_are_recurrent_until_they_have_stopped_for_minutes() {
        let mut estimator = DelayEstimator::new(THRESHOLD);
        for _ in 0..20 {
            add_samples(&mut estimator, DELAY, 1000);
            add_samples(&mut estimator, Duration::ZERO, 9000);
        }
        assert_eq!(add_samples(&mut estimator, Duration::ZERO, 0), [0, 0, 80]);
        assert_eq!(add_samples(&mut estimator, Duration::ZERO, 120_000), [0; 3]);
    }
}
