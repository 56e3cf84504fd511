//! Runs one tokio runtime per simulated process, in lockstep on the calling thread.
//!
//! Invariants:
//! - No `Instant` crosses runtimes, because each paused clock starts at a different real time.
//! - A crash drops a runtime and all of its tasks. A pause stops stepping it, and its clock jumps
//!   forward when it resumes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_rpc::Stream;
use tokio::runtime::{Builder, Handle, RngSeed, Runtime, UnhandledPanic};

use super::observer::Observer;

/// The state of a process that its network and drive handles share.
pub struct ProcessState {
    pub name: String,
    pub observer: Arc<Observer>,
    halt_time_ms: AtomicU64,
    /// Streams that a crash has dropped, by stream id. Tokio's order of dropping tasks depends on
    /// a global counter, so the streams are closed afterwards, in this order.
    pub(super) dropped_streams: Mutex<BTreeMap<u64, Box<dyn Stream>>>,
}

impl ProcessState {
    /// After `delay_ms` the process performs no I/O, and its owner crashes it.
    pub fn halt_after(&self, delay_ms: u64) {
        let time_ms = self.observer.get_time_ms() + delay_ms;
        self.halt_time_ms.fetch_min(time_ms, Ordering::Relaxed);
    }

    pub fn is_halted(&self) -> bool {
        self.halt_time_ms.load(Ordering::Relaxed) <= self.observer.get_time_ms()
    }
}

/// Dropping a process crashes it.
pub struct Process {
    pub state: Arc<ProcessState>,
    pub is_paused: bool,
    /// While idle, the process is stepped only this often, so its timers fire up to this late.
    pub max_timer_delay_ms: u64,
    runtime: Option<Runtime>,
    clock_ms: u64,
}

impl Process {
    pub fn new(name: String, seed: u64, observer: Arc<Observer>) -> Self {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .build()
            .expect("a runtime without I/O needs no resources");
        Self {
            clock_ms: observer.get_time_ms(),
            state: Arc::new(ProcessState {
                name,
                observer,
                halt_time_ms: AtomicU64::new(u64::MAX),
                dropped_streams: Mutex::default(),
            }),
            is_paused: false,
            max_timer_delay_ms: 1,
            runtime: Some(runtime),
        }
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("only drop takes the runtime")
    }

    pub fn handle(&self) -> &Handle {
        self.runtime().handle()
    }

    /// Steps the process if it has runnable tasks or its clock lags too far.
    pub fn run_step_if_due(&mut self) {
        if self.is_paused {
            return;
        }
        let metrics = self.runtime().metrics();
        if self.state.observer.get_time_ms() - self.clock_ms >= self.max_timer_delay_ms
            || metrics.global_queue_depth() + metrics.worker_local_queue_depth(0) > 0
        {
            self.run_step();
        }
    }

    /// Advances the process's clock to the simulation's, and runs its tasks until all of them wait.
    pub fn run_step(&mut self) {
        let observer = &self.state.observer;
        let lag_ms = observer.get_time_ms() - self.clock_ms;
        if lag_ms == 0 {
            return;
        }
        self.clock_ms += lag_ms;
        observer.set_current_process(Some(self.state.clone()));
        self.runtime().block_on(async {
            if lag_ms > 1 {
                tokio::time::advance(Duration::from_millis(lag_ms - 1)).await;
            }
            // Paused time advances only once no task is runnable.
            tokio::time::sleep(Duration::from_millis(1)).await;
        });
        observer.set_current_process(None);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.state.halt_after(0);
        self.runtime = None;
        self.state.dropped_streams.lock().clear();
    }
}
