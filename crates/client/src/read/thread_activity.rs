//! What each application thread has read of all files, and how long it has waited for that.
//!
//! A thread that reads many files in turn leaves long gaps in each, which are no pauses (K551).

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

tokio::task_local! {
    static READING_THREAD: Option<Arc<Mutex<ThreadActivity>>>;
}

#[derive(Default)]
struct ThreadActivity {
    read_bytes: u64,
    /// The kernel's readahead gives a thread several at once.
    pending_read_count: usize,
    /// The time with a pending read, before `wait_start_time`.
    wait_duration: Duration,
    wait_start_time: Option<Instant>,
}

/// Counts a pending read while it exists.
struct PendingRead(Arc<Mutex<ThreadActivity>>);

impl PendingRead {
    fn new(thread: Arc<Mutex<ThreadActivity>>) -> Self {
        let mut activity = thread.lock();
        activity.pending_read_count += 1;
        activity.wait_start_time.get_or_insert_with(Instant::now);
        drop(activity);
        Self(thread)
    }
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        activity.pending_read_count -= 1;
        if activity.pending_read_count == 0
            && let Some(time) = activity.wait_start_time.take()
        {
            activity.wait_duration += time.elapsed();
        }
    }
}

/// The totals of a thread at one time.
pub struct ThreadSample {
    thread: Arc<Mutex<ThreadActivity>>,
    read_bytes: u64,
    wait_duration: Duration,
}

impl ThreadSample {
    /// Adds `length_bytes` to the current thread's reads. Returns `None` if that thread is unknown.
    pub fn record_bytes(length_bytes: u64, now: Instant) -> Option<Self> {
        let thread = READING_THREAD.try_get().ok()??;
        let mut activity = thread.lock();
        activity.read_bytes += length_bytes;
        let current_wait = (activity.wait_start_time).map_or(Duration::ZERO, |time| now - time);
        let (read_bytes, wait_duration) =
            (activity.read_bytes, activity.wait_duration + current_wait);
        drop(activity);
        Some(Self {
            thread,
            read_bytes,
            wait_duration,
        })
    }

    /// Returns the bytes and the wait since `earlier`, or `None` if that is of another thread.
    pub fn subtract_sample(&self, earlier: &Self) -> Option<(u64, Duration)> {
        Arc::ptr_eq(&self.thread, &earlier.thread).then(|| {
            (
                self.read_bytes.saturating_sub(earlier.read_bytes),
                self.wait_duration.saturating_sub(earlier.wait_duration),
            )
        })
    }
}

/// By thread id. A thread is known while it has a pending read, or is a stream's latest reader.
#[derive(Default)]
pub struct ReadingThreads(Mutex<HashMap<u32, Weak<Mutex<ThreadActivity>>>>);

impl ReadingThreads {
    /// Runs `read` for the thread `thread_id`, which is 0 if it is unknown.
    pub async fn run_read<F: Future>(&self, thread_id: u32, read: F) -> F::Output {
        let thread = (thread_id != 0).then(|| self.get_thread(thread_id));
        let _read = thread.clone().map(PendingRead::new);
        READING_THREAD.scope(thread, read).await
    }

    fn get_thread(&self, thread_id: u32) -> Arc<Mutex<ThreadActivity>> {
        let mut threads = self.0.lock();
        threads
            .get(&thread_id)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                if threads.len() == threads.capacity() {
                    threads.retain(|_, thread| thread.strong_count() > 0);
                }
                let thread = Arc::default();
                threads.insert(thread_id, Arc::downgrade(&thread));
                thread
            })
    }
}
