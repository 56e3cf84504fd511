//! The threads whose cached reads may have reached the end of one file.
//!
//! A read takes its page and then loads the size, and can be preempted in between, but does not sleep there.
//! One that can reach the padding of the last page first sends a `GETATTR`, which names its thread.
//!
//! Invariant: between the drop of a padded page and a raise of the size, each such thread has slept or run.

use std::time::{Duration, Instant};

use futures::future::join_all;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, timeout};

use crate::cache::pages::PageCache;
use crate::cache::size::{MAX_WAKE_UP_DELAY, POLL_INTERVAL, REPLY_TIMEOUT};
use crate::context::callers::Caller;

/// A read loads the size within this much CPU time after it has taken its page.
const MAX_LOAD_DURATION: Duration = Duration::from_millis(1);
/// A smaller set is not searched for threads that have ended.
const MIN_PRUNED_COUNT: usize = 64;

/// The time of each thread's latest `GETATTR`.
#[derive(Clone, Default)]
pub struct EndReaders(FxHashMap<Caller, Instant>);

impl EndReaders {
    pub fn add_thread(&mut self, thread: Caller) {
        let is_new = self.0.insert(thread, Instant::now()).is_none();
        if is_new && self.0.len() >= MIN_PRUNED_COUNT && self.0.len().is_power_of_two() {
            self.0.retain(|thread, _| !thread.has_exited());
        }
    }
}

/// Waits until `thread` has slept or run. Returns whether its read from `request_time` has also ended.
async fn wait_for_progress(thread: Caller, request_time: Instant) -> bool {
    if thread.is_idle() {
        return true;
    }
    let (mut first_sample, mut base_duration) = (None, None);
    loop {
        let Some(status) = thread.read_status() else {
            return true;
        };
        if !status.state.starts_with('R') {
            return request_time.elapsed() > MAX_WAKE_UP_DELAY && !thread.is_waiting_for_page();
        }
        let Some(duration) = thread.read_cpu_time() else {
            return true;
        };
        let sleep_count = status.voluntary_ctxt_switches;
        let (first_count, first_duration) = *first_sample.get_or_insert((sleep_count, duration));
        if sleep_count != first_count {
            return false;
        }
        // The first increase can include time from before the first sample.
        if duration > first_duration
            && duration >= *base_duration.get_or_insert(duration) + MAX_LOAD_DURATION
        {
            return true;
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl PageCache {
    /// Waits for all but the `calling_thread`, if `size_bytes` would turn any padding into data. Concurrent calls
    /// share one scan, which a starved thread delays by at most [`REPLY_TIMEOUT`].
    pub(super) async fn wait_for_end_readers(
        &self, size_bytes: u64, calling_thread: Option<Caller>,
    ) {
        let call_time = Instant::now();
        let mut last_scan_time = self.size_changes.reader_scan_time.lock().await;
        if last_scan_time.is_some_and(|time| time > call_time) {
            return;
        }
        let scan_time = Instant::now();
        let Some(readers) = self.state.lock().find_end_readers(size_bytes).cloned() else {
            return;
        };
        let waits = readers.0.into_iter().map(|(thread, time)| async move {
            if Some(thread) != calling_thread
                && timeout(REPLY_TIMEOUT, wait_for_progress(thread, time)).await != Ok(false)
                && let Some(readers) = &mut self.state.lock().end_readers
                && readers.0.get(&thread) == Some(&time)
            {
                readers.0.remove(&thread);
            }
        });
        join_all(waits).await;
        *last_scan_time = Some(scan_time);
    }
}
