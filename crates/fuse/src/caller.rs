//! Observes the threads that send requests, through `/proc`.
//!
//! `FUSE_INTERRUPT` cannot tell that one is being killed: the kernel sends it for every signal,
//! sends none for a fatal signal that follows a handled one, and sends none for the flush of an
//! exiting process.

use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use procfs::FromRead;
use procfs::process::{Stat, StatFlags};
use rustix::thread::{Pid, capabilities};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const GRACE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// In units of 10 ms. User and system time are each rounded down, so this proves more than 10 ms.
const GRACE_CPU_TICK_COUNT: u64 = 3;
const MAX_CONCURRENT_THREAD_COUNT: usize = 32;
const SIGKILL_MASK: u64 = 1 << 8;
const EXIT_SIGNAL_MASK: i32 = 0x7f;

/// Never completes for a `thread_id` of 0, which the kernel sends if there is no visible caller.
pub async fn wait_until_killed(thread_id: u32) {
    if thread_id == 0 {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if (read_status(thread_id).await).is_some_and(|status| is_killed(&status)) {
            return;
        }
    }
}

/// A thread that was runnable, and so may have been inside a short stretch of kernel code.
pub struct RunnableThread {
    thread_id: u32,
    cpu_tick_count: u64,
}

impl RunnableThread {
    /// Returns `None` if the thread is asleep or has exited.
    pub async fn observe(thread_id: u32) -> Option<Self> {
        let status = run_unless_asleep(thread_id, read_status(thread_id)).await??;
        (status.state == 'R').then_some(Self {
            thread_id,
            cpu_tick_count: count_cpu_ticks(&status),
        })
    }

    /// Whether the thread has left that stretch, provided that the stretch never sleeps.
    pub async fn has_progressed(&self) -> bool {
        (Self::observe(self.thread_id).await).is_none_or(|thread| {
            thread.cpu_tick_count >= self.cpu_tick_count + GRACE_CPU_TICK_COUNT
        })
    }
}

/// Waits until each thread has exited, is asleep, or has used CPU time.
pub async fn wait_for_grace_period(thread_ids: Vec<u32>) {
    let wait_for_thread = |thread_id| async move {
        let thread = RunnableThread::observe(thread_id).await;
        while let Some(thread) = &thread
            && !thread.has_progressed().await
        {
            tokio::time::sleep(GRACE_POLL_INTERVAL).await;
        }
    };
    let waits = futures::stream::iter(thread_ids);
    (waits.for_each_concurrent(MAX_CONCURRENT_THREAD_COUNT, wait_for_thread)).await;
}

/// Returns `None` if `read` is slow and the thread is its process's only one and is asleep.
///
/// Most `/proc` files wait for a lock that `execve` holds while it closes descriptors, and that
/// close can wait for the request that reads the file. `status` needs no lock.
pub async fn run_unless_asleep<T>(thread_id: u32, read: impl Future<Output = T>) -> Option<T> {
    let wait_until_asleep = async {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let status = tokio::fs::read(format!("/proc/{thread_id}/status")).await;
            let status = String::from_utf8_lossy(status.as_deref().unwrap_or_default());
            if status.contains("\nThreads:\t1\n") && !status.contains("\nState:\tR") {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        value = read => Some(value),
        () = wait_until_asleep => None,
    }
}

/// Whether the thread is visible and has no effective capability.
pub fn is_unprivileged(thread_id: u32) -> bool {
    let sets = Pid::from_raw(thread_id as i32).and_then(|id| capabilities(Some(id)).ok());
    sets.is_some_and(|sets| sets.effective.is_empty())
}

pub fn has_exited(thread_id: u32) -> bool {
    !Path::new(&format!("/proc/{thread_id}")).exists()
}

/// Returns `None` if the thread has exited.
async fn read_status(thread_id: u32) -> Option<Stat> {
    let stat = tokio::fs::read(format!("/proc/{thread_id}/task/{thread_id}/stat")).await;
    Stat::from_read(&stat.ok()?[..]).ok()
}

fn count_cpu_ticks(status: &Stat) -> u64 {
    status.utime + status.stime
}

/// The kernel turns a fatal signal into a pending `SIGKILL`, and later into the exit code.
fn is_killed(status: &Stat) -> bool {
    let is_exiting = status.flags & StatFlags::PF_EXITING.bits() != 0;
    let has_exit_signal = status
        .exit_code
        .is_some_and(|code| code & EXIT_SIGNAL_MASK != 0);
    status.signal & SIGKILL_MASK != 0 || is_exiting && has_exit_signal
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn running_process_is_not_killed() {
        let status = Stat::from_file("/proc/thread-self/stat").unwrap();
        assert!(status.state == 'R' && !is_killed(&status));
    }

    #[tokio::test]
    async fn grace_period_ends_after_runnable_thread_has_used_cpu_time() {
        let mut sleeping = Command::new("sleep").arg("60").spawn().unwrap();
        let mut running = Command::new("sha256sum").arg("/dev/zero").spawn().unwrap();
        let get_tick_count = async || count_cpu_ticks(&read_status(running.id()).await.unwrap());
        // A process can sleep while it starts.
        while get_tick_count().await < 2 {}
        let first_tick_count = get_tick_count().await;
        wait_for_grace_period(vec![sleeping.id(), running.id(), u32::MAX]).await;
        let tick_count = get_tick_count().await - first_tick_count;
        for child in [&mut sleeping, &mut running] {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        assert!(tick_count >= GRACE_CPU_TICK_COUNT);
    }

    #[tokio::test]
    async fn wait_ends_after_child_receives_fatal_signal() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        child.kill().unwrap();
        let wait = tokio::time::timeout(Duration::from_secs(30), wait_until_killed(child.id()));
        assert!(wait.await.is_ok());
        child.wait().unwrap();
    }
}
