//! Threads, cancellation, pacing and progress bars.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct StopFlag(AtomicBool);

impl StopFlag {
    pub fn set(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Returns false if the flag is set before `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> bool {
        while !self.is_set() {
            match deadline.checked_duration_since(Instant::now()) {
                Some(remaining) => thread::sleep(remaining.min(STOP_POLL_INTERVAL)),
                None => return true,
            }
        }
        false
    }
}

/// An open-loop schedule: a caller that falls behind does not wait until it has caught up.
pub struct Pacer {
    start: Instant,
    bytes_per_second: f64,
    reserved_bytes: AtomicU64,
}

impl Pacer {
    pub fn new(start: Instant, bytes_per_second: f64) -> Self {
        Self {
            start,
            bytes_per_second,
            reserved_bytes: AtomicU64::new(0),
        }
    }

    /// Returns the time at which a transfer of `length_bytes` is due to start.
    pub fn reserve_bytes(&self, length_bytes: u64) -> Instant {
        let earlier_bytes = self.reserved_bytes.fetch_add(length_bytes, Relaxed);
        self.start + Duration::from_secs_f64(earlier_bytes as f64 / self.bytes_per_second)
    }
}

/// Runs `work(thread_index)` on `thread_count` threads. A thread that fails sets `stop`.
pub fn run_threads<T: Send>(
    thread_count: usize,
    stop: &StopFlag,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = |index| work(index).inspect_err(|_| stop.set());
    thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| scope.spawn(move || work(index)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a worker panicked"))
            .collect()
    })
}

/// Runs `work(thread_index, item_index)` once for each item, until the first error.
pub fn for_each_index(
    item_count: usize,
    thread_count: usize,
    work: impl Fn(usize, usize) -> Result<()> + Sync,
) -> Result<()> {
    let (next_index, stop) = (AtomicUsize::new(0), StopFlag::default());
    let run_worker = |thread_index| {
        loop {
            let index = next_index.fetch_add(1, Relaxed);
            if index >= item_count || stop.is_set() {
                return Ok(());
            }
            work(thread_index, index)?;
        }
    };
    run_threads(thread_count.min(item_count), &stop, run_worker).map(drop)
}

/// Shows the progress of one phase on stderr. Without a terminal, prints a line every 10 s.
pub struct Progress {
    bar: ProgressBar,
    printed_line_count: AtomicU64,
}

impl Progress {
    pub fn new(phase: &str, total_bytes: u64) -> Self {
        let template =
            "{prefix:>20} {wide_bar} {decimal_bytes}/{decimal_total_bytes} {elapsed}, {eta} left";
        let bar = ProgressBar::new(total_bytes)
            .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
            .with_prefix(phase.to_owned())
            .with_finish(ProgressFinish::AndClear);
        Self {
            bar,
            printed_line_count: AtomicU64::new(0),
        }
    }

    pub fn add_bytes(&self, length_bytes: u64) {
        self.bar.inc(length_bytes);
        let elapsed_seconds = self.bar.elapsed().as_secs();
        let due_line_count = elapsed_seconds / 10;
        if self.bar.is_hidden()
            && self.printed_line_count.fetch_max(due_line_count, Relaxed) < due_line_count
        {
            let percent = 100 * self.bar.position() / self.bar.length().unwrap_or(0).max(1);
            eprintln!(
                "{}: {percent}% after {elapsed_seconds} s",
                self.bar.prefix()
            );
        }
    }

    pub fn print_line(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }
}
