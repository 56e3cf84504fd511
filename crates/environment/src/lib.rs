//! The wall clock and the random number generator of one process.
//!
//! Production code takes both from an [`Environment`] and takes monotonic time from `tokio::time`,
//! so a seeded simulation replays exactly.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type WallClock = dyn Fn() -> SystemTime + Send + Sync;

/// A shared handle to a wall clock and a random number generator.
#[derive(Clone)]
pub struct Environment {
    wall_clock: Arc<WallClock>,
    generator: Arc<Mutex<ChaCha8Rng>>,
}

impl Environment {
    pub fn new(seed: u64, wall_clock: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self {
            wall_clock: Arc::new(wall_clock),
            generator: Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))),
        }
    }

    /// Uses the operating system's clock and entropy.
    pub fn from_system() -> Self {
        Self::new(rand::random(), SystemTime::now)
    }

    /// Uses `seed`, and a wall clock that starts at a fixed date and follows tokio's clock.
    pub fn from_seed(seed: u64) -> Self {
        const START_TIME: Duration = Duration::from_secs(1_800_000_000);
        let start_instant = tokio::time::Instant::now();
        Self::new(seed, move || {
            UNIX_EPOCH + START_TIME + start_instant.elapsed()
        })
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
