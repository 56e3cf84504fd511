//! Tells a burst from a writer that never pauses.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Longer than any gap between the full stripes of a writer that has a backlog.
const PAUSE_DURATION: Duration = Duration::from_millis(500);

/// The writes of one user to one stream since their last pause.
#[derive(Clone, Copy)]
pub(crate) struct Burst {
    pub(crate) start_time: Instant,
    pub(crate) length_bytes: u64,
    pending_count: usize,
    end_time: Instant,
}

#[derive(Clone, Default)]
pub(crate) struct BurstMeter(Arc<Mutex<Option<Burst>>>);

/// The burst continues while this exists.
pub(crate) struct BurstGuard {
    meter: BurstMeter,
    pause_duration: Duration,
}

impl BurstMeter {
    /// Returns the burst before this write. A write below `stripe_bytes` prolongs it by less.
    pub(crate) fn start_write(
        &self,
        length_bytes: usize,
        stripe_bytes: usize,
    ) -> (Burst, BurstGuard) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.take_if(|burst| burst.pending_count == 0 && burst.end_time < now);
        let burst = state.get_or_insert(Burst {
            start_time: now,
            length_bytes: 0,
            pending_count: 0,
            end_time: now,
        });
        let previous = *burst;
        burst.length_bytes += length_bytes as u64;
        burst.pending_count += 1;
        let fraction = length_bytes.min(stripe_bytes) as f64 / stripe_bytes as f64;
        let guard = BurstGuard {
            meter: self.clone(),
            pause_duration: PAUSE_DURATION.mul_f64(fraction),
        };
        (previous, guard)
    }

    /// Returns the burst so far. A wait for admission is no pause, so the guard counts as a full stripe.
    pub(crate) fn start_wait(&self) -> (Burst, BurstGuard) {
        let (burst, mut guard) = self.start_write(0, 1);
        guard.pause_duration = PAUSE_DURATION;
        (burst, guard)
    }
}

impl Drop for BurstGuard {
    fn drop(&mut self) {
        if let Some(burst) = &mut *self.meter.0.lock() {
            burst.pending_count -= 1;
            burst.end_time = burst.end_time.max(Instant::now() + self.pause_duration);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_ends_after_pause_without_pending_write() {
        let meter = BurstMeter::default();
        let (_, guard) = meter.start_write(100, 100);
        sleep(10 * PAUSE_DURATION).await;
        assert_eq!(meter.start_write(100, 100).0.length_bytes, 100);
        drop(guard);
        sleep(PAUSE_DURATION).await;
        assert_eq!(meter.start_write(10, 100).0.length_bytes, 200);
        sleep(PAUSE_DURATION / 2).await;
        assert_eq!(meter.start_write(100, 100).0.length_bytes, 0);
    }
}
