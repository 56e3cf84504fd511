//! The threads whose cached reads may have reached the end of one file.
//!
//! A read takes its page and then loads the size, and can be preempted in between, but does not sleep there.
//! One that can reach the padding of the last page first sends a `GETATTR`, which names its thread.
//!
//! Invariant: between the drop of a padded page and a raise of the size, each such thread has slept or run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};

use crate::cache::pages::PageCache;
use crate::cache::size::{MAX_WAKE_UP_DELAY, POLL_INTERVAL, REPLY_TIMEOUT};
use crate::context::callers::Caller;
use crate::requests::dispatch::poll_or_spawn;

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

/// The start of the latest complete scan. It is locked during a scan.
#[derive(Default)]
pub struct SharedScans(Arc<Mutex<Option<tokio::time::Instant>>>);

impl SharedScans {
    /// Waits up to [`REPLY_TIMEOUT`] for a scan that begins after this call: `scan`, or that of a concurrent
    /// call. A scan outlives the timeout, because later calls can share it.
    async fn wait_for_scan(&self, scan: impl Future<Output = bool> + Send + 'static) {
        let (last_scan_time, call_time) = (self.0.clone(), tokio::time::Instant::now());
        let (sender, receiver) = oneshot::channel();
        poll_or_spawn(async move {
            let mut last_scan_time = last_scan_time.lock().await;
            if last_scan_time.is_none_or(|time| time <= call_time) {
                let scan_time = tokio::time::Instant::now();
                if scan.await {
                    *last_scan_time = Some(scan_time);
                }
            }
            let _ = sender.send(());
        });
        let _ = timeout(REPLY_TIMEOUT, receiver).await;
    }
}

impl PageCache {
    /// Waits for all but the `calling_thread`, if `size_bytes` would turn any padding into data. Starved
    /// threads delay that by at most [`REPLY_TIMEOUT`].
    pub(super) async fn wait_for_end_readers(
        self: &Arc<Self>, size_bytes: u64, calling_thread: Option<Caller>,
    ) {
        let scan = self.clone().scan_end_readers(size_bytes, calling_thread);
        self.size_changes.reader_scans.wait_for_scan(scan).await;
    }

    /// Returns whether `size_bytes` has needed the scan, which then also serves each other size.
    async fn scan_end_readers(
        self: Arc<Self>, size_bytes: u64, calling_thread: Option<Caller>,
    ) -> bool {
        let Some(readers) = self.state.lock().find_end_readers(size_bytes).cloned() else {
            return false;
        };
        let state = &self.state;
        let waits = readers.0.into_iter().map(|(thread, time)| async move {
            if Some(thread) != calling_thread
                && timeout(REPLY_TIMEOUT, wait_for_progress(thread, time)).await != Ok(false)
                && let Some(readers) = &mut state.lock().end_readers
                && readers.0.get(&thread) == Some(&time)
            {
                readers.0.remove(&thread);
            }
        });
        join_all(waits).await;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds that calls after 0, 1 and 2 ms have waited, and the count of scans.
    async fn measure_waits(scan_duration: Duration) -> (Vec<u128>, usize) {
        let (scans, scan_count) = (&SharedScans::default(), &Arc::new(Mutex::new(0)));
        let durations = join_all((0..3).map(|delay_ms| async move {
            sleep(Duration::from_millis(delay_ms)).await;
            let (start_time, scan_count) = (tokio::time::Instant::now(), scan_count.clone());
            let scan = async move {
                sleep(scan_duration).await;
                *scan_count.lock().await += 1;
                true
            };
            scans.wait_for_scan(scan).await;
            start_time.elapsed().as_millis()
        }))
        .await;
        sleep(3 * scan_duration).await;
        (durations, *scan_count.lock().await)
    }

    #[tokio::test(start_paused = true)]
    async fn calls_during_a_scan_share_the_next_one() {
        let actual = measure_waits(Duration::from_millis(100)).await;
        assert_eq!(actual, (vec![100, 199, 198], 2));
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_starved_scans_delay_a_call_by_one_timeout() {
        let expected = (vec![REPLY_TIMEOUT.as_millis(); 3], 2);
        assert_eq!(measure_waits(REPLY_TIMEOUT).await, expected);
    }
}
