//! What the kernel may have cached of each regular file that it holds. It does no I/O.
//!
//! Invariants, while a file has a handle:
//! - No cached page has zero padding below `size_bytes`. The kernel's size is at least that, once
//!   `extending_thread_id` has run.
//! - Every thread that is about to apply a size, or has read to the end of the cache, is in
//!   `thread_ids`.
//! - A thread can hold a padded page only if `padding_count` is positive.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use crate::caller::has_exited;
use crate::write_history::WriteHistory;

/// From this count on, exited threads are removed before the list of a file's threads grows.
const MIN_PRUNED_THREAD_COUNT: usize = 64;

pub struct KernelFile {
    pub lookup_count: u64,
    /// `None` once the file has been seen in two directories.
    pub parent: Option<InodeId>,
    handle_count: u32,
    cached_handle_count: u32,
    size_bytes: u64,
    /// The kernel may still have this size, if it exceeds `size_bytes`.
    stale_size_bytes: u64,
    /// Whether the pages are invalidated, and the size is about to rise.
    pub is_in_grace_period: bool,
    /// Counts the finished appends.
    pub append_count: u64,
    /// `size_bytes` before the latest report that raised it.
    previous_size_bytes: u64,
    /// The kernel's end offset of the latest append, and its time.
    last_append: Option<(u64, Instant)>,
    /// When the latest write on this mount ended.
    write_time: Option<Instant>,
    /// It exists while the file has a handle.
    history: Option<Box<WriteHistory>>,
    /// The data version at which `size_bytes` was last reported.
    size_version: u64,
    /// When a truncation, or a write at an explicit offset, on this mount last changed `size_bytes`.
    pub resize_time: Option<Instant>,
    /// The truncations in progress on this mount.
    pub truncation_count: u32,
    /// The events since the last grace period that let a thread take a padded page.
    pub padding_count: u64,
    /// Whether a page or a stored byte may have entered the cache since the file had no handle.
    pub has_cached_bytes: bool,
    /// Whether a reply since the last grace period had a size that the kernel applies unchecked.
    pub has_pinned_size: bool,
    pub thread_ids: Vec<u32>,
    /// A writer that may not have raised the kernel's size to `size_bytes` yet.
    pub extending_thread_id: Option<u32>,
    pub may_have_pages: bool,
    /// A data version that none of the cached pages precede.
    pub page_version: Option<u64>,
}

impl KernelFile {
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns an upper bound of the kernel's size.
    pub fn get_max_size_bytes(&self) -> u64 {
        self.size_bytes.max(self.stale_size_bytes)
    }

    pub fn add_possible_size(&mut self, size_bytes: u64) {
        self.stale_size_bytes = self.get_max_size_bytes().max(size_bytes);
    }

    /// Records that the kernel's size is at most `size_bytes`, unless a write may raise it again.
    pub fn try_limit_size(&mut self, size_bytes: u64) -> bool {
        let is_stable = self.size_bytes <= size_bytes && !self.is_in_grace_period;
        if is_stable {
            self.stale_size_bytes = size_bytes;
            self.add_padded_page();
        }
        is_stable
    }

    pub fn has_handle(&self) -> bool {
        self.handle_count > 0
    }

    /// Whether the mount must invalidate the pages that a write changes or extends.
    pub fn is_invalidation_due(&self) -> bool {
        self.cached_handle_count > 0 || self.has_cached_bytes
    }

    pub fn add_padded_page(&mut self) {
        self.padding_count += 1;
        self.has_cached_bytes = true;
    }

    pub fn add_parent(&mut self, parent: InodeId) {
        self.parent.take_if(|known_parent| *known_parent != parent);
    }

    /// Whether the mount must raise the kernel's size to `size_bytes` itself.
    pub fn is_raise_due(&self, size_bytes: u64) -> bool {
        self.has_handle() && size_bytes > self.size_bytes
    }

    /// Records that the thread will apply a size, even if that is out of date by then.
    pub fn pin_size(&mut self, thread_id: u32) {
        self.add_thread(thread_id);
        self.has_pinned_size = true;
    }

    pub fn add_thread(&mut self, thread_id: u32) {
        let thread_ids = &mut self.thread_ids;
        if thread_ids.contains(&thread_id) {
            return;
        }
        if thread_ids.len() == thread_ids.capacity() && thread_ids.len() >= MIN_PRUNED_THREAD_COUNT
        {
            thread_ids.retain(|thread_id| !has_exited(*thread_id));
            thread_ids.reserve(thread_ids.len());
        }
        thread_ids.push(thread_id);
    }

    /// Whether a request that started at `request_time` may have missed a change of the size.
    pub fn is_report_outdated(&self, attributes: &Attributes, request_time: Instant) -> bool {
        attributes.data_version < self.size_version
            || self.truncation_count > 0
            || self.resize_time.is_some_and(|time| time >= request_time)
    }

    /// Records a truncation by another mount, and returns the size to report. A request that
    /// started at `request_time` can return a smaller size that is only out of date.
    pub fn observe_size(&mut self, attributes: &Attributes, request_time: Instant) -> u64 {
        let is_outdated = self.is_report_outdated(attributes, request_time);
        if attributes.size_bytes < self.size_bytes && !is_outdated {
            // After a concurrent append the kernel keeps its size, also if the file was truncated.
            if self
                .last_append
                .is_some_and(|(_, time)| time >= request_time)
            {
                return attributes.size_bytes;
            }
            self.size_version = attributes.data_version;
            self.set_truncated_size(attributes.size_bytes);
            // The reply may lack a concurrent write, whose range must stay in the history.
            let is_complete = self.write_time < Some(request_time);
            self.access_history(|history| match is_complete {
                true => history.record_truncation(attributes.size_bytes),
                false => history.has_truncation = true,
            });
        }
        attributes.size_bytes.max(self.size_bytes)
    }

    /// Does what [`Self::observe_size`] does for a size that no concurrent append explains.
    pub fn observe_truncation(&mut self, attributes: &Attributes, request_time: Instant) {
        self.last_append = None;
        self.observe_size(attributes, request_time);
    }

    /// Returns the offset from which a write of `range` must retire pages, if it must.
    pub fn begin_extension(&mut self, range: &Range<u64>, is_append: bool) -> Option<u64> {
        let append_offset = is_append.then_some(range.start);
        // No fill has padded a page below a size that the kernel may have.
        let kernel_size = append_offset.filter(|offset| *offset <= self.get_max_size_bytes());
        self.add_possible_size(append_offset.unwrap_or(0));
        (self.is_raise_due(range.end) && (self.padding_count > 0 || self.has_pinned_size))
            .then(|| kernel_size.unwrap_or(0).max(self.size_bytes))
    }

    pub fn set_reported_size(&mut self, attributes: &Attributes) {
        self.previous_size_bytes = self.size_bytes;
        self.size_bytes = attributes.size_bytes;
        self.size_version = attributes.data_version;
    }

    /// Records the size that the kernel sets after a truncation on this mount.
    pub fn truncate_local_size(&mut self, size_bytes: u64) {
        let added_range = self.size_bytes..size_bytes;
        self.access_history(|history| history.add_own_range(added_range));
        self.resize_time = Some(Instant::now());
        self.set_truncated_size(size_bytes);
    }

    fn set_truncated_size(&mut self, size_bytes: u64) {
        self.add_possible_size(size_bytes);
        (self.size_bytes, self.previous_size_bytes) = (size_bytes, size_bytes);
        self.last_append = None;
        if self.may_have_pages && size_bytes > 0 {
            self.add_padded_page();
        }
    }

    /// Records that the kernel raises its size to the end of `range` after a write. After an append,
    /// the file is smaller than that if another mount has truncated it.
    pub fn extend_local_size(&mut self, mut range: Range<u64>, is_append: bool) {
        if is_append {
            self.size_bytes = self.size_bytes.max(range.end);
            self.last_append = Some((range.end, Instant::now()));
            self.append_count += 1;
            range.start = 0;
        } else if range.end > self.size_bytes {
            (self.size_bytes, self.resize_time) = (range.end, Some(Instant::now()));
        }
        self.write_time = Some(Instant::now());
        self.access_history(|history| history.add_own_range(range));
    }

    pub fn access_history<T>(&mut self, access: impl FnOnce(&mut WriteHistory) -> T) -> Option<T> {
        self.history.as_deref_mut().map(access)
    }

    /// Whether `offset` is one of the sizes that the kernel most likely has.
    pub fn is_likely_size(&self, offset: u64) -> bool {
        [0, self.size_bytes, self.previous_size_bytes].contains(&offset)
            || self
                .last_append
                .is_some_and(|(end_offset, _)| end_offset == offset)
    }
}

#[derive(Clone, Default)]
pub struct KernelFiles(Arc<Mutex<FxHashMap<InodeId, KernelFile>>>);

/// Counts one handle, until it is dropped.
pub struct CountedHandle {
    files: KernelFiles,
    inode: InodeId,
    id: u64,
    is_cached: bool,
}

impl KernelFiles {
    /// Returns `None` unless the kernel holds `inode` as a regular file.
    pub fn access_file<T>(
        &self, inode: InodeId, access: impl FnOnce(&mut KernelFile) -> T,
    ) -> Option<T> {
        self.0.lock().get_mut(&inode).map(access)
    }

    /// Counts a reply that gives the kernel a reference to the inode.
    pub fn add_lookup(&self, parent: InodeId, attributes: &Attributes) {
        if attributes.kind != FileKind::Regular {
            return;
        }
        let mut files = self.0.lock();
        let file = files.entry(attributes.inode).or_insert(KernelFile {
            lookup_count: 0,
            parent: Some(parent),
            handle_count: 0,
            cached_handle_count: 0,
            size_bytes: attributes.size_bytes,
            stale_size_bytes: 0,
            is_in_grace_period: false,
            append_count: 0,
            previous_size_bytes: attributes.size_bytes,
            last_append: None,
            write_time: None,
            history: None,
            size_version: attributes.data_version,
            resize_time: None,
            truncation_count: 0,
            padding_count: 0,
            has_cached_bytes: false,
            has_pinned_size: false,
            thread_ids: Vec::new(),
            extending_thread_id: None,
            may_have_pages: false,
            page_version: None,
        });
        file.lookup_count += 1;
        file.add_parent(parent);
        if !file.has_handle() {
            file.add_possible_size(attributes.size_bytes);
            file.size_bytes = file.size_bytes.min(attributes.size_bytes);
        }
    }

    pub fn forget_lookups(&self, inode: InodeId, lookup_count: u64) {
        if let Entry::Occupied(mut entry) = self.0.lock().entry(inode) {
            let file = entry.get_mut();
            file.lookup_count = file.lookup_count.saturating_sub(lookup_count);
            if file.lookup_count == 0 {
                entry.remove();
            }
        }
    }

    /// Returns `None` unless `inode` has a handle.
    pub fn access_history<T>(
        &self, inode: InodeId, access: impl FnOnce(&mut WriteHistory) -> T,
    ) -> Option<T> {
        self.access_file(inode, |file| file.access_history(access))?
    }

    /// Call it after an open or a lock of `handle` has raised the kernel's size.
    pub fn record_known_size(&self, inode: InodeId, handle: u64) {
        self.access_file(inode, |file| {
            let size_bytes = file.size_bytes;
            file.access_history(|history| history.known_sizes.insert(handle, size_bytes))
        });
    }

    /// Calls `may_cache` while no other thread can observe the counts.
    pub fn add_handle(
        &self, inode: InodeId, id: u64, may_cache: impl FnOnce() -> bool,
    ) -> CountedHandle {
        let is_cached = self.access_file(inode, |file| {
            if !file.has_handle() {
                (file.padding_count, file.has_cached_bytes) = (0, false);
                file.history = Some(Box::default());
            }
            let is_cached = may_cache();
            file.handle_count += 1;
            file.cached_handle_count += u32::from(is_cached);
            is_cached
        });
        CountedHandle {
            files: self.clone(),
            inode,
            id,
            is_cached: is_cached == Some(true),
        }
    }
}

impl CountedHandle {
    /// Whether the handle reads through the page cache.
    pub fn is_cached(&self) -> bool {
        self.is_cached
    }

    /// Returns whether the open may keep the cached pages, of which the last can be padded. The only
    /// handle of a file drops them if it bypasses them, so that its writes need no grace period.
    pub fn try_keep_pages(&self) -> bool {
        let is_kept = self.files.access_file(self.inode, |file| {
            let is_kept = self.is_cached || file.handle_count > 1;
            if is_kept && file.may_have_pages {
                file.add_padded_page();
            }
            is_kept
        });
        is_kept == Some(true)
    }
}

impl Drop for CountedHandle {
    fn drop(&mut self) {
        self.files.access_file(self.inode, |file| {
            // The kernel can forget the inode before this handle's release has finished.
            file.handle_count = file.handle_count.saturating_sub(1);
            file.cached_handle_count = file
                .cached_handle_count
                .saturating_sub(self.is_cached.into());
            file.access_history(|history| history.known_sizes.remove(&self.id));
            if !file.has_handle() {
                (file.thread_ids, file.history) = (Vec::new(), None);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::file::Timestamp;

    use super::*;

    const INODE: InodeId = InodeId(7);

    fn create_attributes(size_bytes: u64, data_version: u64) -> Attributes {
        Attributes {
            inode: INODE,
            kind: FileKind::Regular,
            mode: 0o644,
            uid: 0,
            gid: 0,
            link_count: 1,
            device_number: 0,
            size_bytes,
            allocated_bytes: size_bytes,
            access_time: Timestamp::default(),
            modification_time: Timestamp::default(),
            change_time: Timestamp::default(),
            data_version,
        }
    }

    #[test]
    fn size_is_lowered_only_by_current_report() {
        let files = KernelFiles::default();
        files.add_lookup(InodeId::ROOT, &create_attributes(100, 5));
        let observe_size = |size_bytes, data_version, request_time| {
            let attributes = create_attributes(size_bytes, data_version);
            files.access_file(INODE, |file| file.observe_size(&attributes, request_time))
        };
        let early_time = Instant::now();
        assert_eq!(observe_size(90, 4, early_time), Some(100));
        assert_eq!(observe_size(80, 6, early_time), Some(80));
        files.access_file(INODE, |file| file.extend_local_size(80..120, true));
        assert_eq!(observe_size(10, 7, early_time), Some(10));
        files.access_file(INODE, |file| file.extend_local_size(0..200, false));
        assert_eq!(observe_size(150, 7, early_time), Some(200));
    }

    #[test]
    fn file_is_held_until_last_lookup_is_forgotten() {
        let files = KernelFiles::default();
        files.add_lookup(InodeId::ROOT, &create_attributes(100, 1));
        files.add_lookup(InodeId::ROOT, &create_attributes(200, 2));
        files.forget_lookups(INODE, 1);
        let _handle = files.add_handle(INODE, 1, || true);
        let is_raise_due = || files.access_file(INODE, |file| file.is_raise_due(200));
        assert_eq!(is_raise_due(), Some(true));
        files.forget_lookups(INODE, 1);
        assert_eq!(is_raise_due(), None);
    }

    #[test]
    fn exited_threads_are_pruned() {
        let files = KernelFiles::default();
        files.add_lookup(InodeId::ROOT, &create_attributes(0, 0));
        let thread_ids = files.access_file(INODE, |file| {
            file.add_thread(std::process::id());
            // Above `PID_MAX_LIMIT`.
            (1 << 23..(1 << 23) + 1000).for_each(|thread_id| file.add_thread(thread_id));
            file.thread_ids.clone()
        });
        let thread_ids = thread_ids.unwrap();
        assert!(thread_ids.contains(&std::process::id()));
        assert!(thread_ids.len() <= MIN_PRUNED_THREAD_COUNT);
    }
}
