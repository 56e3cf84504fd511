//! Finds out whether a process has a write lease (`F_SETLEASE`), which the mount's own `open` would break.
//!
//! Such a lease excludes every other open file description, so any descriptor of the file shows it.

use std::path::PathBuf;

use parking_lot::Mutex;
use procfs::{FromBufRead, LockKind, LockType, Locks};

use crate::cache::pages::PageCache;
use crate::context::callers::Caller;
use crate::context::host::read_lock_table;

/// Bounds the search for a lease in one process.
const MAX_DESCRIPTOR_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct Opener {
    thread: Caller,
    /// Where the latest search has found the file.
    descriptor: Option<u32>,
}

/// The known threads that have opened a file's mappable handles.
#[derive(Default)]
pub struct Openers(Mutex<Vec<Opener>>);

impl Openers {
    pub fn add_thread(&self, thread: Caller) {
        self.0.lock().push(Opener {
            thread,
            descriptor: None,
        });
    }

    pub fn remove_thread(&self, thread: Caller) {
        let mut openers = self.0.lock();
        if let Some(index) = openers.iter().position(|opener| opener.thread == thread) {
            openers.swap_remove(index);
        }
    }
}

impl PageCache {
    /// Blocks the calling thread. It misses the lease of a process outside the mount's pid namespace.
    pub fn has_write_lease(&self) -> bool {
        let openers = self.openers.0.lock().clone();
        // The host's table takes tens of milliseconds to read.
        let read_host_table = || openers.first().and_then(|_| read_lock_table());
        let table = openers
            .iter()
            .find_map(|opener| self.read_locks(*opener))
            .or_else(read_host_table);
        let table = table.unwrap_or_default();
        let locks = table
            .lines()
            .filter_map(|line| Locks::from_buf_read(line.as_bytes()).ok());
        locks.flat_map(|locks| locks.0).any(|lock| {
            matches!((&lock.lock_type, lock.kind), (LockType::Other(name), LockKind::Write) if name == "LEASE")
                && self.has_identity((lock.devmaj, lock.devmin), lock.inode)
        })
    }

    /// Searches the latest reader of the last page, and the openers. Blocks the calling thread.
    pub fn find_descriptor_link(&self) -> Option<PathBuf> {
        let reader = self.state.lock().latest_padding_reader;
        let reader = reader.map(|thread| Opener {
            thread,
            descriptor: None,
        });
        let openers = self.openers.0.lock().clone();
        reader.into_iter().chain(openers).find_map(|opener| {
            let descriptor = self.find_descriptor(opener, usize::MAX)?;
            Some(opener.thread.get_descriptor_link(descriptor))
        })
    }

    /// Returns `None` unless `opener` has a descriptor of the file.
    fn read_locks(&self, opener: Opener) -> Option<String> {
        (opener.thread).read_locks(self.find_descriptor(opener, MAX_DESCRIPTOR_COUNT)?)
    }

    /// Searches the first `max_count` descriptors of `thread`.
    fn find_descriptor(
        &self, Opener { thread, descriptor }: Opener, max_count: usize,
    ) -> Option<u32> {
        let is_match = |descriptor: &u32| self.has_descriptor(thread, *descriptor);
        let descriptor = (descriptor.filter(is_match)).or_else(|| {
            thread
                .list_descriptors()
                .ok()?
                .into_iter()
                .take(max_count)
                .find(is_match)
        })?;
        for opener in (self.openers.0.lock().iter_mut()).filter(|opener| opener.thread == thread) {
            opener.descriptor = Some(descriptor);
        }
        Some(descriptor)
    }
}
