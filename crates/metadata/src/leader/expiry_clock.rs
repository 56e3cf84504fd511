//! The time up to which the trash has expired. A forward step of the wall clock does not advance it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

/// A smaller change of the wall clock against the monotonic clock is drift.
const MIN_STEP: Duration = Duration::from_secs(1);
/// A new leader expires nothing for this fraction of the retention, in case its clock is still wrong.
const INITIAL_DELAY_DIVISOR: u32 = 24;

#[derive(Default)]
pub struct ExpiryClock {
    start_time: Option<Instant>,
    /// The last reading of both clocks that was accepted.
    reference: Option<(Instant, SystemTime)>,
}

impl ExpiryClock {
    /// A forward step is accepted after `retention`, when all earlier items have expired anyway.
    pub fn compute_expiry_ns(
        &mut self,
        now: Instant,
        wall_time: SystemTime,
        retention: Duration,
    ) -> u64 {
        let (reference_time, reference_wall_time) = self.reference.unwrap_or((now, wall_time));
        let mut accepted_time = reference_wall_time + (now - reference_time);
        if wall_time < accepted_time + MIN_STEP || now - reference_time >= retention {
            (self.reference, accepted_time) = (Some((now, wall_time)), wall_time);
        }
        if now - *self.start_time.get_or_insert(now) < retention / INITIAL_DELAY_DIVISOR {
            return 0;
        }
        // The next whole second, so that expiry takes at most one log entry a second.
        let seconds = accepted_time
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs()
            + 1;
        seconds
            .saturating_sub(retention.as_secs())
            .saturating_mul(1_000_000_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forward_step_expires_nothing_early() {
        let (mut clock, start_time) = (ExpiryClock::default(), Instant::now());
        // A wrong clock at the start, a brief step, and a lasting one. All values are hours.
        for (elapsed, wall_time, expected) in [
            (0, 500, 0),
            (1, 101, 77),
            (2, 500, 78),
            (3, 103, 79),
            (4, 204, 80),
            (26, 226, 102),
            (27, 227, 203),
        ] {
            let [elapsed, wall_time, expected] =
                [elapsed, wall_time, expected].map(Duration::from_hours);
            let actual = clock.compute_expiry_ns(
                start_time + elapsed,
                UNIX_EPOCH + wall_time,
                Duration::from_hours(24),
            );
            assert_eq!(
                Duration::from_nanos(actual).saturating_sub(Duration::from_secs(1)),
                expected,
                "elapsed={elapsed:?}"
            );
        }
    }
}
