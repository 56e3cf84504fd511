//! Waits until the mount has seen every request that the kernel has queued.
//!
//! Before Linux 6.16 a page counts as written once its request is queued, so neither `munmap` nor an
//! invalidation waits for that request. The queue is in order, but several threads read it. So the
//! barrier sends markers through it until each thread has received one. A marker is a `getxattr` on
//! the mount point, which takes no lock in the kernel and needs no RPC.

use std::io;
use std::sync::Arc;
use std::thread::ThreadId;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::mount::point::MountPoint;

pub const MARKER_NAME: &str = "system.shinglefs.marker";

pub struct RequestBarrier {
    mount_point: Arc<MountPoint>,
    thread_count: usize,
    /// The sequence number of the latest marker of each FUSE thread.
    sequences: Mutex<FxHashMap<ThreadId, u64>>,
}

fn get_last_sequence(sequences: &FxHashMap<ThreadId, u64>) -> u64 {
    sequences.values().copied().max().unwrap_or(0)
}

impl RequestBarrier {
    pub fn new(mount_point: Arc<MountPoint>, thread_count: usize) -> Self {
        Self {
            mount_point,
            thread_count,
            sequences: Mutex::default(),
        }
    }

    pub fn record_marker(&self) {
        let mut sequences = self.sequences.lock();
        let sequence = get_last_sequence(&sequences) + 1;
        sequences.insert(std::thread::current().id(), sequence);
    }

    /// Blocks the calling thread. Fails if the filesystem has no mount point.
    pub fn wait_for_requests(&self) -> io::Result<()> {
        let first_sequence = self.send_marker()?;
        let count_passed_threads = || {
            self.sequences
                .lock()
                .values()
                .filter(|sequence| **sequence > first_sequence)
                .count()
        };
        while count_passed_threads() < self.thread_count {
            self.send_marker()?;
        }
        Ok(())
    }

    /// Returns the latest sequence number.
    fn send_marker(&self) -> io::Result<u64> {
        let old_sequence = get_last_sequence(&self.sequences.lock());
        let result = (self.mount_point.open_root())
            .map(|root| rustix::fs::getxattr(&root.path, MARKER_NAME, &mut [0_u8; 0]));
        let sequence = get_last_sequence(&self.sequences.lock());
        if sequence == old_sequence {
            tracing::error!(
                ?result,
                "cannot wait for mapped pages: the filesystem has no mount point"
            );
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(sequence)
    }
}
