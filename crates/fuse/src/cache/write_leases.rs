//! Finds out whether a process has a write lease (`F_SETLEASE`), which the mount's own `open` would break.
//!
//! Such a lease excludes every other open file description, so any descriptor of the file shows it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use procfs::{FromBufRead, LockKind, LockType, Locks};

use crate::cache::pages::PageCache;
use crate::context::callers::Caller;
use crate::context::host::read_lock_table;
use crate::kernel::notify::MAX_WRITE_BACK_COUNT;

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

/// The device and inode number of a file.
type FileIdentity = ((u32, u32), u64);

/// Lists the files that have a write lease in `table`, which has the format of `/proc/locks`.
fn list_leased_files(table: &str) -> Vec<FileIdentity> {
    let locks = (table.lines()).filter_map(|line| Locks::from_buf_read(line.as_bytes()).ok());
    let leases = locks.flat_map(|locks| locks.0).filter(|lock| {
        matches!((&lock.lock_type, &lock.kind), (LockType::Other(name), LockKind::Write) if name == "LEASE")
    });
    Vec::from_iter(leases.map(|lock| ((lock.devmaj, lock.devmin), lock.inode)))
}

/// The host's table takes tens of milliseconds to read, so concurrent callers share a read that follows their calls.
fn read_leased_files() -> Arc<[FileIdentity]> {
    static LATEST_READ: Mutex<Option<(Instant, Arc<[FileIdentity]>)>> = Mutex::new(None);
    let call_time = Instant::now();
    let mut latest_read = LATEST_READ.lock();
    latest_read.take_if(|(start_time, _)| *start_time <= call_time);
    let (_, files) = latest_read.get_or_insert_with(|| {
        let start_time = Instant::now();
        (
            start_time,
            list_leased_files(&read_lock_table().unwrap_or_default()).into(),
        )
    });
    files.clone()
}

impl PageCache {
    /// Blocks the calling thread. It misses the lease of a process outside the mount's pid namespace.
    pub fn has_write_lease(&self) -> bool {
        let openers = self.openers.0.lock().clone();
        if openers.is_empty() {
            return false;
        }
        // A search for each of many files would list the same descriptors each time.
        let is_busy = self.kernel.write_back_permits.available_permits() < MAX_WRITE_BACK_COUNT / 2;
        let table =
            (openers.iter().filter(|_| !is_busy)).find_map(|opener| self.read_locks(*opener));
        let files = table.map_or_else(read_leased_files, |table| list_leased_files(&table).into());
        (files.iter()).any(|(device, number)| self.has_identity(*device, *number))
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
