//! Tells a fatal signal from a handled one, which `FUSE_INTERRUPT` does not.
//!
//! `process_mrelease` needs no permission, and refuses any process that is not exiting. It frees the
//! private memory of one that is, which therefore cannot release its robust futexes
//! (`journal/fuse-contract.md`).

use std::io;
use std::os::fd::AsRawFd;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// `PID_MAX_LIMIT`.
const MAX_PROCESS_ID: i32 = 1 << 22;

#[derive(Clone, Copy)]
pub struct CallerProcess(Pid);

fn get_errno(result: libc::c_long) -> Option<Errno> {
    Errno::from_io_error(&io::Error::last_os_error()).filter(|_| result < 0)
}

impl CallerProcess {
    /// Returns `None` for a `thread_id` of 0, which stands for a caller outside the mount's pid namespace.
    ///
    /// Before Linux 6.13 no call returns a thread's process. So this tests the ids in the reverse order
    /// of their allocation, which can take a second if the process is much older than the thread.
    pub fn find_by_thread(thread_id: u32) -> Option<Self> {
        let thread_id = Pid::from_raw(thread_id.try_into().ok()?)?
            .as_raw_nonzero()
            .get();
        let has_thread = |process_id: &i32| {
            // SAFETY: the call takes no pointer, and the signal 0 is never delivered.
            let result = unsafe { libc::syscall(libc::SYS_tgkill, *process_id, thread_id, 0) };
            matches!(get_errno(result), None | Some(Errno::PERM))
        };
        let process_ids = (thread_id + 1..=MAX_PROCESS_ID).chain(1..=thread_id);
        Pid::from_raw(process_ids.rev().find(has_thread)?).map(Self)
    }

    /// Fails before Linux 5.15. It blocks while it frees memory.
    pub fn is_exiting(&self) -> io::Result<bool> {
        let descriptor = pidfd_open(self.0, PidfdFlags::empty())?;
        // SAFETY: the call takes no pointer, and `descriptor` outlives it.
        let result =
            unsafe { libc::syscall(libc::SYS_process_mrelease, descriptor.as_raw_fd(), 0) };
        match get_errno(result) {
            // Some memory is pinned, or all has already been freed.
            None | Some(Errno::AGAIN | Errno::SRCH) => Ok(true),
            Some(Errno::INVAL) => Ok(false),
            Some(errno) => Err(errno.into()),
        }
    }
}
