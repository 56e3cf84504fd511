//! The wall clock, the suspend clock and the random number generator of one process, and its
//! estimates of delays.
//!
//! Production code takes them from an [`Environment`] and takes monotonic time from `tokio::time`,
//! so a seeded simulation replays exactly.

mod delay;
mod suspend;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

pub use delay::{DelayEstimator, MovingMean};
use suspend::{SuspendDetector, read_system_suspend_clock};

type WallClock = dyn Fn() -> SystemTime + Send + Sync;

/// A shared handle to the clocks and the random number generator.
#[derive(Clone)]
pub struct Environment {
    wall_clock: Arc<WallClock>,
    suspend_detector: Option<Arc<SuspendDetector>>,
    generator: Arc<Mutex<ChaCha8Rng>>,
}

impl Environment {
    pub fn new(seed: u64, wall_clock: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self {
            wall_clock: Arc::new(wall_clock),
            suspend_detector: None,
            generator: Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))),
        }
    }

    /// Uses the operating system's clocks and entropy.
    pub fn from_system() -> Self {
        Self::new(rand::random(), SystemTime::now).with_suspend_clock(read_system_suspend_clock)
    }

    /// Uses `seed`, and a wall clock that starts at a fixed date and follows tokio's clock.
    pub fn from_seed(seed: u64) -> Self {
        const START_TIME: Duration = Duration::from_secs(1_800_000_000);
        let start_instant = Instant::now();
        Self::new(seed, move || {
            UNIX_EPOCH + START_TIME + start_instant.elapsed()
        })
    }

    /// `suspend_clock` returns the total time for which the host has been suspended.
    pub fn with_suspend_clock(
        self,
        suspend_clock: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> Self {
        Self {
            suspend_detector: Some(Arc::new(SuspendDetector::new(suspend_clock))),
            ..self
        }
    }

    /// Returns when this process noticed the end of its host's latest suspend.
    pub fn get_resume_time(&self) -> Option<Instant> {
        self.suspend_detector.as_ref()?.get_resume_time()
    }

    /// Whether less than `duration` has certainly passed since `start_time`. A suspend ends every lease.
    pub fn is_lease_valid(&self, start_time: Instant, duration: Duration) -> bool {
        start_time.elapsed() < duration && self.get_resume_time() < Some(start_time)
    }

    /// Returns the wall time. It can step backwards, so no safety rule may depend on it.
    pub fn get_wall_time(&self) -> SystemTime {
        (self.wall_clock)()
    }

    pub fn generate_u64(&self) -> u64 {
        self.generator.lock().random()
    }

    /// Returns an independent generator that is seeded from this environment.
    pub fn create_generator(&self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut *self.generator.lock())
    }

    /// Returns `duration` multiplied by a uniform factor between 0.5 and 1.5.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.generator.lock().random_range(0.5..1.5))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_seeds_generate_equal_values() {
        let generate = |seed| Environment::from_seed(seed).generate_u64();
        assert_eq!(generate(7), generate(7));
        assert_ne!(generate(7), generate(8));
    }
}
