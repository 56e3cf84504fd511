//! Keeps one FUSE thread awake for a caller that sends its requests in series.
//!
//! Waking a thread on an idle CPU takes longer than most cached requests; see `journal/small-operations.md`.
//! On a busy host, the kernel switches between the caller and a FUSE thread on one CPU, which a poll only delays.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The caller wakes and sends its next request within this time.
const POLL_DURATION: Duration = Duration::from_micros(150);
/// Several callers interleave their requests, and keep the CPUs awake by themselves.
const MIN_SERIAL_REQUEST_COUNT: u32 = 16;
/// The requests without a poll after one during which another thread has needed the CPU.
const BACKOFF_REQUEST_COUNT: u32 = 256;

#[derive(Default)]
pub struct BusyPoller {
    last_thread_id: AtomicU32,
    /// The number of further requests of that thread before the next poll.
    remaining_request_count: AtomicU32,
    polling_lock: Mutex<()>,
}

/// Returns how often the calling thread has left its CPU without sleeping.
fn count_preemptions() -> libc::c_long {
    // SAFETY: zeros are a valid `rusage`, and the call writes only to it.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nivcsw
    }
}

impl BusyPoller {
    /// Returns whether a poll should follow a request of `thread_id`.
    fn record_request(&self, thread_id: u32) -> bool {
        if self.last_thread_id.swap(thread_id, Relaxed) != thread_id {
            self.end_series();
        }
        let decrement = |count: u32| count.checked_sub(1);
        (self
            .remaining_request_count
            .fetch_update(Relaxed, Relaxed, decrement))
        .is_err()
    }

    /// Call it for a request that takes far longer than a wake-up.
    pub fn end_series(&self) {
        self.suspend_polling(MIN_SERIAL_REQUEST_COUNT);
    }

    fn suspend_polling(&self, request_count: u32) {
        self.remaining_request_count
            .fetch_max(request_count, Relaxed);
    }

    /// Call it on a FUSE thread that has just handled a request of `thread_id`.
    pub fn wait_for_next_request(&self, device: BorrowedFd, thread_id: u32) {
        if self.record_request(thread_id)
            && let Some(_guard) = self.polling_lock.try_lock()
        {
            let preemption_count = count_preemptions();
            let (start_time, mut descriptors) =
                (Instant::now(), [PollFd::new(&device, PollFlags::IN)]);
            while start_time.elapsed() < POLL_DURATION
                && poll(&mut descriptors, Some(&Timespec::default())) == Ok(0)
            {
                std::thread::yield_now();
            }
            if count_preemptions() != preemption_count {
                self.suspend_polling(BACKOFF_REQUEST_COUNT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::sync::atomic::AtomicBool;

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

    #[test]
    fn polling_is_suspended_if_another_thread_needs_the_cpu() {
        let mut cpus = rustix::thread::CpuSet::new();
        cpus.set(rustix::thread::sched_getcpu());
        rustix::thread::sched_setaffinity(None, &cpus).unwrap();
        let (poller, (device, _writer)) = (BusyPoller::default(), std::io::pipe().unwrap());
        let is_suspended = |_| {
            poller.wait_for_next_request(device.as_fd(), 7);
            poller.remaining_request_count.load(Relaxed) == BACKOFF_REQUEST_COUNT
        };
        let has_ended = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !has_ended.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            let is_detected = (0..10_000).any(is_suspended);
            has_ended.store(true, Relaxed);
            assert!(is_detected);
        });
        assert!(!(0..BACKOFF_REQUEST_COUNT).any(|_| poller.record_request(7)));
        assert!(poller.record_request(7));
    }
}
