//! Lets the writers that have waited behind a flush share the next one.
//!
//! An extending write, `fsync` and `close` each hold the inode's lock. Its release only wakes the next
//! waiter, so the thread that has just written takes it again for its `fsync`. Ranks that write one file then
//! write and flush in turn. But once a real-time thread has queued, the kernel hands the lock to the first waiter.
//! So the mount queues one during each write of such a convoy; see `journal/shared-file.md`.
//!
//! It changes only the order of concurrent calls, and does nothing without permission to use `SCHED_FIFO`.

use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::PageCache;
use crate::cache::size::PREEMPTION_DELAY;
use crate::context::own_threads::OwnThread;
use crate::kernel::notify::run_kernel_call;

/// The handoffs after a flush can delay writes by this fraction of its duration.
const BUDGET_DIVISOR: u32 = 4;
/// A shorter flush saves less than the handoffs of a host's ranks take.
const MIN_FLUSH_DURATION: Duration = Duration::from_millis(8);
const POLL_INTERVAL: Duration = Duration::from_micros(50);

static IS_REAL_TIME_PERMITTED: LazyLock<bool> =
    LazyLock::new(|| matches!(std::thread::spawn(become_real_time).join(), Ok(true)));

/// Returns whether the calling thread now has the lowest real-time priority.
fn become_real_time() -> bool {
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads `parameters`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) == 0 }
}

struct Flush {
    handle_id: u64,
    time: Range<Instant>,
}

/// Detects the convoys of one file. It does no I/O.
#[derive(Default)]
struct Convoy {
    /// The latest slow flush, until a write follows it.
    flush: Option<Box<Flush>>,
    budget: Duration,
}

impl Convoy {
    fn record_flush(&mut self, handle_id: u64, time: Range<Instant>) {
        if time.end - time.start >= MIN_FLUSH_DURATION {
            self.flush = Some(Box::new(Flush { handle_id, time }));
        }
    }

    /// Returns how long a handoff may delay this write. A convoy begins when a write through another handle
    /// follows a flush at once.
    fn record_write(&mut self, handle_id: u64, now: Instant) -> Duration {
        if let Some(flush) = self.flush.take() {
            let has_waited =
                flush.handle_id != handle_id && now < flush.time.end + PREEMPTION_DELAY;
            self.budget =
                (flush.time.end - flush.time.start) * u32::from(has_waited) / BUDGET_DIVISOR;
        }
        self.budget
    }
}

#[derive(Default)]
pub struct LockHandoffs(Mutex<Convoy>);

impl LockHandoffs {
    /// Call it before the reply to an `FSYNC` or `FLUSH` that has arrived at `start_time`.
    pub fn record_flush(&self, handle_id: u64, start_time: Instant) {
        (self.0.lock()).record_flush(handle_id, start_time..Instant::now());
    }
}

impl PageCache {
    /// Call it when a direct write arrives, and await the result before its reply.
    pub fn begin_handoff(self: &Arc<Self>, handle_id: u64) -> Option<BoxFuture<'static, ()>> {
        let budget = self
            .lock_handoffs
            .0
            .lock()
            .record_write(handle_id, Instant::now());
        if budget.is_zero() || !*IS_REAL_TIME_PERMITTED {
            return None;
        }
        let (cache, thread) = (self.clone(), Arc::new(OnceLock::new()));
        let waiter = tokio::spawn({
            let (cache, thread) = (cache.clone(), thread.clone());
            let prepare_thread = move || {
                become_real_time();
                thread.get_or_init(OwnThread::find_current);
            };
            async move {
                if let Some(file) = LoopbackFile::find(&cache).await {
                    file.wait_for_inode_lock_with_hook(prepare_thread).await;
                }
            }
        });
        let wait_for_waiter = move || {
            let wait_time = Instant::now();
            let is_queued = || {
                (thread.get())
                    .is_some_and(|thread| thread.is_none_or(OwnThread::is_waiting_for_lock))
            };
            while !is_queued() && !waiter.is_finished() && wait_time.elapsed() < budget {
                std::thread::sleep(POLL_INTERVAL);
            }
            let budget = &mut cache.lock_handoffs.0.lock().budget;
            *budget = budget.saturating_sub(wait_time.elapsed().max(POLL_INTERVAL));
            Ok(())
        };
        Some(Box::pin(run_kernel_call(wait_for_waiter).map(drop)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_prompt_write_of_other_handle_after_slow_flush_begins_convoy() {
        let start_time = Instant::now();
        let get_budget_ms = |(flush_ms, handle_id, pause_ms)| {
            let (mut convoy, end_time) = (
                Convoy::default(),
                start_time + Duration::from_millis(flush_ms),
            );
            convoy.record_flush(1, start_time..end_time);
            // The `close` after an `fsync`.
            convoy.record_flush(1, end_time..end_time);
            (convoy.record_write(handle_id, end_time + Duration::from_millis(pause_ms))).as_millis()
        };
        let actual = [(100, 2, 1), (100, 1, 1), (100, 2, 50), (4, 2, 1)].map(get_budget_ms);
        assert_eq!(actual, [25, 0, 0, 0]);
    }
}
