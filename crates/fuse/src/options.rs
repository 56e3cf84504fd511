//! The settings of a mount.

use std::path::PathBuf;

use crate::MountRoot;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Threads that read requests from the kernel. They copy written data and send cached data.
    pub thread_count: usize,
    /// The kernel's readahead for read-only opens. Only root can raise it above 128 KiB.
    /// A page fault in a mapping reads as much, so it should take a fraction of a seek.
    pub readahead_bytes: usize,
    /// Whether `read` bypasses the page cache, which makes large reads about a quarter faster
    /// (`journal/host-cost.md`). Off, because each small read then is a request, and processes share no
    /// pages. Turn it on for a mount whose files are each read once, in calls of 128 KiB or more.
    pub is_page_cache_bypassed: bool,
    /// Whether the kernel also caches the attributes of directories and sealed files, which saves one request for
    /// each directory of a path (`journal/kernel-ttls.md`). Off, because a host or worker that stops for over 0.1 s
    /// during such a reply can then miss another mount's change of that inode for 30 ms. Turn it on for deep trees
    /// that no other host unseals, renames, removes or restricts during a job.
    pub are_attributes_cached: bool,
    /// The memory for the data of writes that wait for the write buffer.
    pub stalled_write_bytes: usize,
    /// Where such data waits above `stalled_write_bytes`, in unnamed files. So do the copies of written pages.
    pub spill_directory: PathBuf,
    /// The memory for the copies of pages that have been read of files that are open for writing. It limits
    /// how many of those the kernel caches.
    pub filled_page_bytes: usize,
    /// The memory for the inodes that the kernel caches.
    pub node_bytes: u64,
    /// Whether setuid bits and device nodes take effect. Off, because whoever controls any mount
    /// can create them; turn it on if all hosts with a mount are trusted.
    pub is_privileged_content_allowed: bool,
    pub root: MountRoot,
    pub is_read_only: bool,
    pub is_execution_denied: bool,
    /// The first field of the mount's line in `/proc/mounts`.
    pub source: String,
    /// The result of [`read_control_address`].
    pub control_address: String,
}

impl Default for MountOptions {
    fn default() -> Self {
        Self {
            thread_count: std::thread::available_parallelism()
                .map_or(2, |count| count.get().clamp(2, 8)),
            readahead_bytes: 512 << 10,
            is_page_cache_bypassed: false,
            are_attributes_cached: false,
            stalled_write_bytes: 64 << 20,
            // `/tmp` is often in memory.
            spill_directory: std::env::var_os("TMPDIR")
                .unwrap_or("/var/tmp".into())
                .into(),
            filled_page_bytes: 256 << 20,
            node_bytes: 128 << 20,
            is_privileged_content_allowed: false,
            root: MountRoot::default(),
            is_read_only: false,
            is_execution_denied: false,
            source: "shinglefs".into(),
            control_address: String::new(),
        }
    }
}
