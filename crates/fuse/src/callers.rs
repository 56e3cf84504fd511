//! What `/proc` says about the thread that has sent a request.
//!
//! A thread outside the mount's pid namespace is unknown.

use std::fs;
use std::sync::LazyLock;

use fuser::Request;
use procfs::FromRead;
use procfs::process::Status;

/// Whether `/proc` has the ids of this process's pid namespace, as requests do.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    let status = Status::from_file("/proc/self/status");
    status.is_ok_and(|status| status.nspid.is_none_or(|ids| ids.len() == 1))
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    thread_id: u32,
}

impl Caller {
    pub fn from_request(request: &Request) -> Option<Self> {
        Self::from_thread_id(request.pid())
    }

    pub fn from_thread_id(thread_id: u32) -> Option<Self> {
        (thread_id != 0 && *IS_PROC_USABLE).then_some(Self { thread_id })
    }

    /// Unlike most files of a thread, this one needs no lock that `execve` holds.
    pub fn read_status(self) -> Option<Status> {
        let bytes = fs::read(format!("/proc/{}/status", self.thread_id)).ok()?;
        // The name of a thread need not be UTF-8.
        Status::from_read(String::from_utf8_lossy(&bytes).as_bytes()).ok()
    }
}
