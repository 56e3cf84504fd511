//! Aborts the FUSE connection when the mount's process is killed.
//!
//! A notification waits uninterruptibly for a page that has a request in progress. If the threads
//! that would answer are killed, the notifying thread keeps `/dev/fuse` open, and it and all callers
//! would wait forever. Only another process can end that.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Signal, set_parent_process_death_signal};

/// It ignores the signals that ask the mount to shut down, which takes time.
const SCRIPT: &str = "trap '' HUP INT TERM; trap 'echo 1; exit' USR1; read line";

/// Starts a process that writes to `abort_file` when the calling thread ends. It exits without that
/// once its standard input is closed.
pub fn start_watchdog(abort_file: File) -> io::Result<Child> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", SCRIPT, "shinglefs-watchdog"]);
    command
        .stdin(Stdio::piped())
        .stdout(abort_file)
        .stderr(Stdio::null());
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    command.spawn()
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn watchdog_aborts_when_its_thread_ends_although_the_process_remains() {
        let (reader, writer) = io::pipe().unwrap();
        let thread = std::thread::spawn(|| {
            let child = start_watchdog(OwnedFd::from(writer).into()).unwrap();
            let process = procfs::process::Process::new(child.id() as i32).unwrap();
            while process.status().unwrap().sigcgt & 1 << (libc::SIGUSR1 - 1) == 0
                || process.stat().unwrap().state != 'S'
            {
                std::thread::yield_now();
            }
            child
        });
        let mut child = thread.join().unwrap();
        assert_eq!(io::read_to_string(reader).unwrap(), "1\n");
        child.wait().unwrap();
    }
}
