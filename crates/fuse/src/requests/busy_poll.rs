//! Keeps one FUSE thread awake for a caller that sends its requests in series.
//!
//! Waking a thread on an idle CPU takes longer than most cached requests; see `journal/small-operations.md`.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The caller wakes and sends its next request within this time.
const POLL_DURATION: Duration = Duration::from_micros(150);
/// Several callers interleave their requests, and keep the CPUs awake by themselves.
const MIN_SERIAL_REQUEST_COUNT: u32 = 16;

#[derive(Default)]
pub struct BusyPoller {
    last_thread_id: AtomicU32,
    serial_request_count: AtomicU32,
    polling_lock: Mutex<()>,
}

impl BusyPoller {
    /// Returns whether the latest requests all came from `thread_id`.
    fn record_request(&self, thread_id: u32) -> bool {
        if self.last_thread_id.swap(thread_id, Relaxed) != thread_id {
            self.end_series();
        }
        self.serial_request_count.fetch_add(1, Relaxed) >= MIN_SERIAL_REQUEST_COUNT
    }

    /// Call it for a request that takes far longer than a wake-up.
    pub fn end_series(&self) {
        self.serial_request_count.store(0, Relaxed);
    }

    /// Call it on a FUSE thread that has just handled a request of `thread_id`.
    pub fn wait_for_next_request(&self, device: BorrowedFd, thread_id: u32) {
        if self.record_request(thread_id)
            && let Some(_guard) = self.polling_lock.try_lock()
        {
            let (start_time, mut descriptors) =
                (Instant::now(), [PollFd::new(&device, PollFlags::IN)]);
            while poll(&mut descriptors, Some(&Timespec::default())) == Ok(0) {
                if start_time.elapsed() >= POLL_DURATION {
                    return self.end_series();
                }
                std::thread::yield_now();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_uninterrupted_series_is_polled_for() {
        let poller = BusyPoller::default();
        assert!(!(0..100).any(|index| poller.record_request(7 + index / 10 % 2)));
        let polled_count = (0..100).filter(|_| poller.record_request(9)).count();
        assert_eq!(polled_count as u32, 100 - MIN_SERIAL_REQUEST_COUNT);
        poller.end_series();
        assert!(!poller.record_request(9));
    }
}
