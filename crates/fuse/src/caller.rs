//! Detects that the thread that waits for a request is being killed.
//!
//! `FUSE_INTERRUPT` cannot tell: the kernel sends it for every signal, sends none for a fatal
//! signal that follows a handled one, and sends none for the flush of an exiting process.

use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const SIGKILL_MASK: u64 = 1 << 8;
const PF_EXITING: u64 = 0x4;
const EXIT_SIGNAL_MASK: u64 = 0x7f;

/// Never completes for a `thread_id` of 0, which the kernel sends if there is no visible caller.
pub async fn wait_until_killed(thread_id: u32) {
    if thread_id == 0 {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // Reading this file can wait for a lock that the caller holds during `execve`.
        let path = format!("/proc/{thread_id}/task/{thread_id}/stat");
        if let Ok(stat) = tokio::fs::read(path).await
            && is_killed(&String::from_utf8_lossy(&stat)) == Some(true)
        {
            return;
        }
    }
}

/// The kernel turns a fatal signal into a pending `SIGKILL`, and later into the exit code.
fn is_killed(stat: &str) -> Option<bool> {
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    // Field numbers are those of proc_pid_stat(5); number 3 follows the command name.
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let is_exiting = parse_field(9)? & PF_EXITING != 0;
    let has_pending_kill = parse_field(31)? & SIGKILL_MASK != 0;
    Some(has_pending_kill || is_exiting && parse_field(52)? & EXIT_SIGNAL_MASK != 0)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn running_process_is_not_killed() {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        assert_eq!(is_killed(&stat), Some(false));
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
