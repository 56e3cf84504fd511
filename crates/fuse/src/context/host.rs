//! What `/proc` says about the host and about the mount's own process. `None` means unknown.

use std::sync::LazyLock;
use std::{fs, io};

use procfs::FromRead;
use procfs::process::Status;
use rustix::thread::{CapabilitySet, capabilities};

/// Whether `/proc` has the ids of this process's pid namespace, as requests do.
pub static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    let status = Status::from_file("/proc/self/status");
    status.is_ok_and(|status| status.nspid.is_none_or(|ids| ids.len() == 1))
});

/// Returns `fs.protected_regular`, which older kernels show only to root.
pub fn read_protection_level() -> Option<u32> {
    let text = fs::read_to_string("/proc/sys/fs/protected_regular").ok()?;
    text.trim().parse().ok()
}

/// Returns the most pages that the kernel grants a FUSE request. Before Linux 6.13, that is a constant.
pub fn read_max_page_count() -> Option<usize> {
    match fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit") {
        Err(error) if error.kind() == io::ErrorKind::NotFound && *IS_PROC_USABLE => Some(256),
        result => result.ok()?.trim().parse().ok(),
    }
}

/// Returns the locks and leases of this pid namespace. It blocks for tens of milliseconds.
pub fn read_lock_table() -> Option<String> {
    fs::read_to_string("/proc/locks").ok()
}

/// Logs why a mount by root cannot inspect its callers, if it cannot.
pub fn warn_of_unknown_callers() {
    const SECTION: &str = "see \"Unknown callers\" in docs/reference/semantics.md";
    if !*IS_PROC_USABLE {
        tracing::warn!(
            "/proc is not that of this pid namespace, so all callers are unknown; {SECTION}"
        );
    } else if !capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_PTRACE))
    {
        tracing::warn!("without CAP_SYS_PTRACE, callers of other users are unknown; {SECTION}");
    }
}
