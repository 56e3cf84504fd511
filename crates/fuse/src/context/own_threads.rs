//! Where the mount's own threads sleep in the kernel.
//!
//! Unlike a caller, such a thread is also known in the `/proc` of an outer pid namespace.

use std::fs;

pub(super) const PAGE_WAIT_WORDS: [&str; 2] = ["folio", "page"];
/// The waits of a thread between its file operations. No read of a regular file sleeps there.
pub(super) const IDLE_WAIT_WORDS: [&str; 9] = [
    "nanosleep",
    "futex",
    "poll_schedule",
    "do_select",
    "do_sys_poll",
    "ep_poll",
    "do_epoll",
    "pipe_read",
    "sigtimedwait",
];
const LOCK_WAIT_WORDS: [&str; 2] = ["rwsem", "removexattr"];

/// Whether the name of the kernel's function in which the thread `/proc/{proc_id}` sleeps has one of `words`.
pub(super) fn is_waiting_in<const N: usize>(proc_id: u32, words: [&str; N]) -> bool {
    let function = fs::read_to_string(format!("/proc/{proc_id}/wchan"));
    function.is_ok_and(|name| words.iter().any(|word| name.contains(word)))
}

#[derive(Clone, Copy, PartialEq)]
pub struct OwnThread {
    /// Its id in the pid namespace of `/proc`.
    proc_id: u32,
}

impl OwnThread {
    /// Returns `None` if `/proc` does not have this process.
    pub fn find_current() -> Option<Self> {
        let path = fs::read_link("/proc/thread-self").ok()?;
        let proc_id = path.file_name()?.to_str()?.parse().ok()?;
        Some(Self { proc_id })
    }

    /// Whether the thread sleeps until a page is unlocked or written back.
    pub fn is_waiting_for_page(self) -> bool {
        is_waiting_in(self.proc_id, PAGE_WAIT_WORDS)
    }

    /// Whether the thread sleeps until its `removexattr` gets the inode's lock.
    pub fn is_waiting_for_lock(self) -> bool {
        is_waiting_in(self.proc_id, LOCK_WAIT_WORDS)
    }
}
