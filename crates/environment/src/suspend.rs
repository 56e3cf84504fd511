//! Detects that the host was suspended. The monotonic clock stops during a suspend, so a lease that
//! began before one may have expired on its grantor, whatever its local age.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// A smaller increase of the suspend clock is the error of reading two clocks in sequence.
const MIN_SUSPEND_DURATION: Duration = Duration::from_millis(10);

pub(crate) struct SuspendDetector {
    suspend_clock: Box<dyn Fn() -> Duration + Send + Sync>,
    /// The value of `suspend_clock` at the last detection, and the time of that detection.
    last_detection: Mutex<(Duration, Option<Instant>)>,
}

impl SuspendDetector {
    pub fn new(suspend_clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self {
            last_detection: Mutex::new((suspend_clock(), None)),
            suspend_clock: Box::new(suspend_clock),
        }
    }

    pub fn get_resume_time(&self) -> Option<Instant> {
        let suspend_duration = (self.suspend_clock)();
        let mut detection = self.last_detection.lock();
        if suspend_duration >= detection.0 + MIN_SUSPEND_DURATION {
            *detection = (suspend_duration, Some(Instant::now()));
        }
        detection.1
    }
}

/// Returns how long the host has been suspended since its boot.
pub(crate) fn read_system_suspend_clock() -> Duration {
    // In this order, a preemption between the two reads lowers the result, and so is no suspend.
    let [boot_time, monotonic_time] = [ClockId::Boottime, ClockId::Monotonic]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
    boot_time.saturating_sub(monotonic_time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspend_is_detected_once_and_read_error_is_ignored() {
        let samples_ms = Mutex::new([500, 501, 300, 500, 900, 899, 901].into_iter());
        let detector =
            SuspendDetector::new(move || Duration::from_millis(samples_ms.lock().next().unwrap()));
        assert!((0..3).all(|_| detector.get_resume_time().is_none()));
        let resume_time = detector.get_resume_time().unwrap();
        assert!((0..2).all(|_| detector.get_resume_time() == Some(resume_time)));
    }
}
