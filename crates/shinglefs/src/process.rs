//! Process-wide set-up: allocator, limits, logs, panics, signals and the async runtime.

use std::convert::Infallible;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

use crate::memory_limit::read_memory_limit_bytes;

/// Starts the last message of a process that fails.
pub const ERROR_PREFIX: &str = "error: ";
/// A command prints the warnings about its result, but not those of the requests that it retries.
const COMMAND_LOG_LEVELS: &str =
    "error,shinglefs::=warn,shinglefs_import=warn,shinglefs_recovery=warn,shinglefs_tree=warn";
/// The memory of a mount besides its buffers.
const OVERHEAD_BYTES: u64 = 64 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Returns the RAM, or the limit of this process's control group if that is lower.
pub fn get_host_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let total_bytes = system.totalram * u64::from(system.mem_unit);
    total_bytes.min(read_memory_limit_bytes().unwrap_or(u64::MAX))
}

/// Returns freed memory to the kernel whenever the resident set grows beyond `buffer_bytes`, and
/// periodically. Reads and writes allocate different sizes, so one cannot reuse all that the other
/// has freed. The allocator itself returns memory only while it is in use.
pub async fn limit_free_memory(buffer_bytes: usize) -> procfs::ProcResult<Infallible> {
    let process = procfs::process::Process::myself()?;
    // It fails while all file descriptors are in use.
    let read_resident_bytes = || Some(process.statm().ok()?.resident * procfs::page_size());
    let purge = || {
        // By default only whole huge pages are returned.
        mimalloc::option_set(mi_option_arena_purge_min_size, 64); // KiB
        mimalloc::collect(true);
    };
    purge_on_growth(
        buffer_bytes as u64 + OVERHEAD_BYTES,
        read_resident_bytes,
        purge,
    )
    .await
}

async fn purge_on_growth(
    limit_bytes: u64,
    read_resident_bytes: impl Fn() -> Option<u64>,
    mut purge: impl FnMut(),
) -> ! {
    const CHECK_INTERVAL: Duration = Duration::from_millis(50);
    /// A burst of writes allocates several MiB per millisecond.
    const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(5);
    const MIN_BUSY_BYTES: u64 = 512 << 20;
    const MIN_GROWTH_BYTES: u64 = 32 << 20;
    /// As long as the allocator keeps free memory in a busy process.
    const PURGE_INTERVAL: Duration = Duration::from_secs(32);
    /// Growth of less than `MIN_GROWTH_BYTES` keeps a process above `limit_bytes` for this long.
    const EXCESS_PURGE_INTERVAL: Duration = Duration::from_secs(2);
    let (mut lowest_bytes, mut interval) = (0, CHECK_INTERVAL);
    let mut purge_time = tokio::time::Instant::now();
    loop {
        tokio::time::sleep(interval).await;
        let Some(resident_bytes) = read_resident_bytes() else {
            continue;
        };
        lowest_bytes = resident_bytes.min(lowest_bytes);
        let purge_interval = match resident_bytes > limit_bytes {
            true => EXCESS_PURGE_INTERVAL,
            false => PURGE_INTERVAL,
        };
        if resident_bytes > limit_bytes.max(lowest_bytes + MIN_GROWTH_BYTES)
            || resident_bytes > 2 * OVERHEAD_BYTES && purge_time.elapsed() >= purge_interval
        {
            purge();
            purge_time = tokio::time::Instant::now();
            lowest_bytes = read_resident_bytes().unwrap_or(resident_bytes);
        }
        interval = match resident_bytes {
            MIN_BUSY_BYTES.. => BUSY_CHECK_INTERVAL,
            _ => CHECK_INTERVAL,
        };
    }
}

pub fn initialize_process(log_format: LogFormat, is_server: bool) -> Result<()> {
    // Freed stripe buffers stay mapped for four times the delay, so reuse takes no page faults.
    mimalloc::option_set(mi_option_purge_delay, 8_000); // milliseconds
    mimalloc::option_set(mi_option_arena_purge_immediate_size, 256 << 10); // KiB

    let mut file_limit = getrlimit(Resource::Nofile);
    file_limit.current = file_limit.maximum;
    setrlimit(Resource::Nofile, file_limit).context("cannot raise the open-file limit")?;

    // A task that panicked may have left shared state inconsistent. A crash is always safe.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));

    let level = if is_server {
        "info"
    } else {
        COMMAND_LOG_LEVELS
    };
    let overrides = std::env::var(EnvFilter::DEFAULT_ENV).unwrap_or_default();
    let filter = EnvFilter::builder()
        .parse(format!("{level},openraft=off,fuser=error,{overrides}"))
        .with_context(|| format!("RUST_LOG={overrides:?} is invalid"))?;
    let logger = tracing_subscriber::fmt::layer()
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed write to stderr, on stderr, would panic when the log's disk is full.
        .log_internal_errors(false)
        .with_writer(io::stderr);
    let logger = match log_format {
        LogFormat::Text => logger.boxed(),
        LogFormat::Json => logger.json().boxed(),
    };
    tracing_subscriber::registry()
        .with(logger.with_filter(filter))
        .with(shinglefs_faults::breakpoint::create_layer())
        .init();
    Ok(())
}

/// Reports `result`, and exits without running the destructors of C libraries. That of AWS-LC frees
/// its random generator, and the process aborts if an abandoned task then starts a TLS handshake.
pub fn exit_process(result: Result<()>, failure_code: i32) -> ! {
    let _ = io::stdout().flush();
    if let Err(error) = &result {
        let _ = writeln!(io::stderr(), "{ERROR_PREFIX}{error:#}");
    }
    exit_with_code(result.map_or(failure_code, |()| libc::EXIT_SUCCESS))
}

/// Does the same without a report.
pub fn exit_with_code(code: i32) -> ! {
    // SAFETY: the call has no precondition.
    unsafe { libc::_exit(code) }
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs an administrative command.
pub fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_workers(2, command)
}

/// Runs `command`, and abandons the tasks and blocking calls that outlive it.
pub fn run_on_workers(
    worker_count: usize,
    command: impl Future<Output = Result<()>>,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .enable_all()
        .build()
        .context("cannot start the async runtime")?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}

/// Installs the handlers now, and returns a future that completes on SIGTERM, SIGINT or SIGHUP.
pub fn watch_termination() -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

/// Polls `condition`, and returns whether it held within `timeout`.
pub async fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}

/// Prints a line to stdout. A reader that has closed the pipe is no error.
pub fn print_line(text: impl std::fmt::Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to stdout"),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn purges_bound_the_growth_of_freed_memory() {
        // 800 MiB are live, and 1 MiB is freed each millisecond.
        let purge_time = Cell::new(Instant::now());
        let get_resident_mib = || 800 + purge_time.get().elapsed().as_millis() as u64;
        let mut peaks_mib = Vec::new();
        let purge = || {
            peaks_mib.push(get_resident_mib());
            purge_time.set(Instant::now());
        };
        let task = purge_on_growth(800 << 20, || Some(get_resident_mib() << 20), purge);
        let Err(_) = tokio::time::timeout(Duration::from_millis(200), task).await;
        assert_eq!(peaks_mib, [850, 835, 835, 835, 835]);
    }

    #[tokio::test(start_paused = true)]
    async fn process_slightly_above_its_limit_returns_freed_memory_soon() {
        let (start_time, is_purged) = (Instant::now(), Cell::new(false));
        let get_resident_mib = || match start_time.elapsed().as_secs() {
            1.. if !is_purged.get() => 130,
            _ => 120,
        };
        let task = purge_on_growth(
            128 << 20,
            || Some(get_resident_mib() << 20),
            || is_purged.set(true),
        );
        let Err(_) = tokio::time::timeout(Duration::from_secs(3), task).await;
        assert_eq!(get_resident_mib(), 120);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_process_below_its_limit_returns_freed_memory_once() {
        let purge_count = Cell::new(0);
        let read_resident_bytes = || {
            Some(if purge_count.get() == 0 {
                700 << 20
            } else {
                70 << 20
            })
        };
        let task = purge_on_growth(800 << 20, read_resident_bytes, || {
            purge_count.update(|count| count + 1)
        });
        let Err(_) = tokio::time::timeout(Duration::from_secs(120), task).await;
        assert_eq!(purge_count.get(), 1);
    }
}
