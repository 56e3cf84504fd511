//! Bounds on what the kernel has cached of one regular file. It does no I/O.

use std::ops::Range;
use std::time::{Duration, Instant};

use shinglefs_client::{Fingerprint, RecordStore};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, MAX_FILE_SIZE_BYTES};

use crate::cache::end_readers::EndReaders;
use crate::cache::pages::round_to_pages;
use crate::cache::stable_size::StableSize;
use crate::context::callers::Caller;
use crate::requests::expected::ExpectedRequests;
use crate::takeover::file_record::{FileRecord, InheritedSizes, RecordedFile};

/// An `ftruncate` can wait for the inode's lock after its query of the file's capabilities.
const MAX_TRUNCATION_DELAY: Duration = Duration::from_secs(60);

/// How a handle can use the kernel's pages.
#[derive(Clone, Copy)]
pub struct HandleMode {
    /// Whether `read` and `write` use them.
    pub is_cached: bool,
    /// Whether it allows a writable shared mapping.
    pub is_mappable: bool,
}

#[derive(Clone, Copy)]
pub struct Invalidation {
    pub offset: u64,
    /// `None` if it includes the last cached page.
    pub length_bytes: Option<u64>,
    fill_count: u64,
}

/// A reply whose size the kernel applies unconditionally.
#[derive(Clone, Copy, PartialEq)]
pub struct SizeReply {
    pub size_bytes: u64,
    /// A write only raises the size.
    pub is_write: bool,
    pub time: Instant,
}

#[derive(Default)]
struct Lowering {
    /// The attributes that the file has had since the lowering began.
    target: Option<Attributes>,
    /// The largest size that the kernel has been told since then.
    max_size_bytes: u64,
}

#[derive(Default)]
pub struct CacheState {
    /// A version that every cached page includes.
    pub fingerprint: Option<Fingerprint>,
    handle_count: u32,
    cached_handle_count: u32,
    mappable_handle_count: u32,
    /// Whether a mappable handle has filled or written back a page.
    pub may_be_mapped: bool,
    /// Whether the kernel may cache the name by which the mount has reached the file.
    pub has_loopback_name: bool,
    /// Whether pages may precede the first mappable handle, so that the client cannot merge them.
    pub has_pages_without_base: bool,
    /// No page is cached from this offset on.
    cached_end_offset: u64,
    fill_count: u64,
    /// No cached page has padding below this offset.
    padding_offset: u64,
    /// No cached page has padding from this offset on.
    padding_end_offset: u64,
    /// When the latest fill of a padded page through a cached handle ended.
    pub padding_time: Option<Instant>,
    /// The thread of all such fills since `padding_time` was last cleared, if there is only one.
    padding_thread: Option<Caller>,
    /// The known thread of the latest such fill.
    pub latest_padding_reader: Option<Caller>,
    /// It lasts until the last cached handle is released.
    pub(super) end_readers: Option<Box<EndReaders>>,
    pub stable_size: StableSize,
    /// It rises with each append, once that is buffered.
    pub append_count: u64,
    /// No append that has not arrived yet starts below this offset, whatever raises have followed.
    min_append_offset: u64,
    /// The kernel's size is at least this.
    min_size_bytes: u64,
    /// The kernel's size is at most this, also after it has applied all replies.
    max_size_bytes: u64,
    /// When that bound last rose.
    growth_time: Option<Instant>,
    /// The latest distinct sizes that the kernel was told, newest first.
    reported_sizes: [u64; 4],
    /// The size that the kernel has set after the latest extending write.
    pub written_size_bytes: u64,
    /// The data version of the latest known truncation, or a later one.
    size_version: u64,
    /// The size at that version, up to which an older one is still valid.
    versioned_size_bytes: u64,
    /// The highest data version that the kernel was told.
    newest_version: u64,
    /// Cleared once its caller is known to have released the inode's lock.
    pub unapplied_reply: Option<SizeReply>,
    lowering: Option<Box<Lowering>>,
    /// The size that the latest lowering has set, until a raise, write or truncation follows it.
    lowered_size_bytes: Option<u64>,
    /// When the latest truncation on this mount was committed.
    truncation_time: Option<Instant>,
    /// Whether this mount has begun a truncation to a size above 0, or an `fallocate`. During those, newer
    /// kernels limit the size in a `stat` to their own.
    pub has_been_extended: bool,
    /// Whether the latest change was an unknown caller's empty `SETATTR` of a setuid or setgid file. The
    /// kernel sends one before a caller without `CAP_FSETID` changes such a file.
    pub is_privilege_removal_announced: bool,
    /// The directory of an `O_TMPFILE` that may receive a name there.
    link_directory: Option<InodeId>,
    /// Of the unanswered writes.
    pub pending_end_offsets: Vec<u64>,
    /// Of a write that may be an append although the kernel's size may be higher when it is executed: one that
    /// was refused before the raise, or that a drain has held back.
    suspected_offset: Option<u64>,
    /// The `GETATTR` requests of the calls that have looked the file up while it is writable.
    pub expected_path_queries: ExpectedRequests,
    /// The truncations that the kernel's queries of the file's capabilities have announced.
    expected_truncations: ExpectedRequests,
    /// Whether the kernel may remember the answer to such a query.
    may_skip_capability_query: bool,
    /// From the first writable handle until the last of any kind.
    record: Option<Box<FileRecord>>,
}

impl CacheState {
    pub fn new(size_bytes: u64, data_version: u64) -> Self {
        Self {
            padding_offset: size_bytes,
            stable_size: StableSize::new(size_bytes),
            min_size_bytes: size_bytes,
            max_size_bytes: size_bytes,
            reported_sizes: [size_bytes; 4],
            size_version: data_version,
            ..Self::default()
        }
    }

    pub fn add_handle(&mut self, mode: HandleMode) {
        self.has_pages_without_base |= mode.is_mappable && !self.is_mappable() && self.has_pages();
        if self.handle_count == 0 {
            self.record_inode_lock();
        }
        self.handle_count += 1;
        self.cached_handle_count += u32::from(mode.is_cached);
        self.mappable_handle_count += u32::from(mode.is_mappable);
    }

    pub fn remove_handle(&mut self, mode: HandleMode) {
        self.handle_count -= 1;
        self.cached_handle_count -= u32::from(mode.is_cached);
        self.mappable_handle_count -= u32::from(mode.is_mappable);
        self.may_be_mapped &= self.is_mappable();
        self.end_readers.take_if(|_| self.cached_handle_count == 0);
        self.record.take_if(|_| self.handle_count == 0);
    }

    fn describe_file(&self, inode: InodeId) -> RecordedFile {
        let told_bytes = (self.get_size_bounds().0)
            .max(self.get_inherited_sizes().stable_bytes)
            .max(self.written_size_bytes)
            .max(self.get_confirmed_size());
        let stable_bytes = told_bytes.min(self.stable_size.get_admitted_size());
        RecordedFile {
            inode,
            stable_size_bytes: if self.is_mappable() { stable_bytes } else { 0 },
            reported_sizes: self.reported_sizes,
            suspected_offset: self.suspected_offset,
            link_directory: self.link_directory,
        }
    }

    /// Call it before the reply that opens a writable handle.
    pub fn add_record(&mut self, store: &RecordStore, inode: InodeId) {
        if self.record.is_none() {
            self.record = Some(Box::new(FileRecord::new(store, self.describe_file(inode))));
        }
        self.update_record();
    }

    /// Call it after a change of `stable_size` from outside.
    pub fn update_record(&mut self) {
        let (min_bytes, max_bytes) = self.get_size_bounds();
        let value = (self.record.as_ref()).map(|record| self.describe_file(record.value.inode));
        if let Some((record, value)) = self.record.as_mut().zip(value) {
            record.set_values(value, [self.written_size_bytes, min_bytes, max_bytes]);
        }
    }

    /// Continues a predecessor's record, after [`Self::add_handle`] and a report of the file's `size_bytes`.
    pub fn adopt_record(
        &mut self, store: &RecordStore, (value, counters): (RecordedFile, [u64; 3]),
        size_bytes: u64,
    ) {
        let [written_size_bytes, min_bytes, max_bytes] = counters;
        // Release 7321e86e omits an inherited lower bound from its stable size.
        let stable_bytes = (value.stable_size_bytes).max(min_bytes * u64::from(self.is_mappable()));
        let record = (self.record).get_or_insert_with(|| Box::new(FileRecord::new(store, value)));
        record.inherited_sizes = InheritedSizes {
            min_bytes: min_bytes.min(size_bytes),
            stable_bytes: stable_bytes.min(size_bytes),
        };
        self.stable_size.admit_size(stable_bytes.min(size_bytes));
        // Each reply that raises this bound follows its record.
        self.max_size_bytes = max_bytes.max(size_bytes);
        (self.reported_sizes, self.written_size_bytes) = (value.reported_sizes, written_size_bytes);
        (self.suspected_offset, self.link_directory) =
            (value.suspected_offset, value.link_directory);
        self.update_record();
    }

    fn get_inherited_sizes(&self) -> InheritedSizes {
        (self.record.as_ref()).map_or_else(InheritedSizes::default, |record| record.inherited_sizes)
    }

    /// Returns a lower and an upper bound of the kernel's size, once it has applied all replies.
    pub fn get_size_bounds(&self) -> (u64, u64) {
        let min_bytes = self.get_inherited_sizes().min_bytes;
        (self.padding_offset.max(min_bytes), self.max_size_bytes)
    }

    pub fn get_link_directory(&self) -> Option<InodeId> {
        self.link_directory
    }

    pub fn set_link_directory(&mut self, directory: Option<InodeId>) {
        self.link_directory = directory;
        self.update_record();
    }

    pub fn get_suspected_offset(&self) -> Option<u64> {
        self.suspected_offset
    }

    pub fn set_suspected_offset(&mut self, offset: Option<u64>) {
        self.suspected_offset = offset;
        self.update_record();
    }

    /// Returns whether the loopback name must be removed, because no handle is left.
    pub fn take_loopback_name(&mut self) -> bool {
        self.handle_count == 0 && std::mem::take(&mut self.has_loopback_name)
    }

    pub fn has_pages(&self) -> bool {
        self.cached_end_offset > 0
    }

    pub fn is_mappable(&self) -> bool {
        self.mappable_handle_count > 0
    }

    pub fn may_have_stores(&self) -> bool {
        self.is_mappable() && self.has_pages()
    }

    /// Records that pages up to `end_offset` enter the cache. Returns the size that they must reach.
    pub fn add_pages(&mut self, end_offset: u64) -> u64 {
        let end_offset = end_offset.next_multiple_of(rustix::param::page_size() as u64);
        self.cached_end_offset = self.cached_end_offset.max(end_offset);
        self.fill_count += 1;
        self.max_size_bytes
    }

    pub fn get_min_size(&self) -> u64 {
        self.min_size_bytes
    }

    /// Returns a size that the kernel has already, and below which it zeroes no page.
    pub fn get_confirmed_size(&self) -> u64 {
        let size_bytes = self.stable_size.get_confirmed_size();
        (size_bytes.max(self.min_size_bytes)).min(self.stable_size.get_admitted_size())
    }

    /// Returns the range by which the size in `attributes` exceeds the admitted one.
    pub fn find_growth(
        &self, attributes: &Attributes, request_time: Instant,
    ) -> Option<Range<u64>> {
        let range = self.stable_size.get_admitted_size()..attributes.size_bytes;
        let is_outdated = self.is_outdated(range.end, attributes.data_version, request_time);
        (!range.is_empty() && !is_outdated).then_some(range)
    }

    pub fn get_newest_version(&self) -> u64 {
        self.newest_version
    }

    pub fn has_padded_page(&self) -> bool {
        self.padding_offset < self.padding_end_offset
    }

    pub fn get_max_size(&self) -> u64 {
        self.max_size_bytes
    }

    /// Records that a page is cached without the file's bytes in `range`, or may lose them.
    pub fn record_padding(&mut self, range: Range<u64>) {
        self.limit_size(range.start);
        self.padding_end_offset = self.padding_end_offset.max(range.end);
    }

    /// Records that the kernel has no readable page in `range`, which starts at a page boundary.
    pub fn record_absent_pages(&mut self, range: &Range<u64>) {
        if range.start <= self.padding_offset && self.padding_end_offset <= range.end {
            self.padding_end_offset = 0;
        }
    }

    /// Returns whether the padding after `end_offset` is beyond the kernel's size.
    pub fn record_short_fill(&mut self, end_offset: u64) -> bool {
        let page_end_offset = end_offset.next_multiple_of(rustix::param::page_size() as u64);
        self.record_padding(end_offset..page_end_offset);
        end_offset >= self.max_size_bytes
    }

    /// Records that `thread` may be about to read from a padded page.
    pub fn record_padding_reader(&mut self, thread: Option<Caller>) {
        let is_only_reader = self.padding_time.is_none() || self.padding_thread == thread;
        self.padding_thread = thread.filter(|_| is_only_reader);
        self.padding_time = Some(Instant::now());
        self.latest_padding_reader = thread.or(self.latest_padding_reader);
    }

    /// Returns when a cached read of another thread than `thread` last received padding, if `size_bytes`
    /// would turn any into data.
    pub fn find_padding_time(&self, size_bytes: u64, thread: Option<Caller>) -> Option<Instant> {
        let has_other_reader = thread.is_none() || thread != self.padding_thread;
        self.padding_time
            .filter(|_| has_other_reader && size_bytes > self.padding_offset)
    }

    /// Call it before the reply to the `GETATTR` with which `thread` begins a cached read.
    pub fn record_end_reader(&mut self, thread: Caller) {
        self.end_readers.get_or_insert_default().add_thread(thread);
    }

    /// Returns those threads, if `size_bytes` would turn any padding into data.
    pub(super) fn find_end_readers(&self, size_bytes: u64) -> Option<&EndReaders> {
        let readers = self.end_readers.as_deref();
        readers.filter(|_| size_bytes > self.padding_offset)
    }

    /// Records that the kernel may set its size to `size_bytes`.
    pub fn record_size(&mut self, size_bytes: u64) {
        self.limit_size(size_bytes);
        self.raise_max_size(size_bytes);
    }

    fn raise_max_size(&mut self, size_bytes: u64) {
        if size_bytes > self.max_size_bytes {
            (self.max_size_bytes, self.growth_time) = (size_bytes, Some(Instant::now()));
        }
        if let Some(lowering) = &mut self.lowering {
            lowering.max_size_bytes = lowering.max_size_bytes.max(size_bytes);
        }
        self.update_record();
    }

    pub fn may_use_pages(&self) -> bool {
        self.handle_count > 0 && self.has_pages()
            || self.cached_handle_count > 0
            || self.is_mappable()
    }

    /// Whether a reply with `size_bytes`, to a request from `request_time`, may reveal another mount's
    /// truncation. That includes a file without handles, whose next opener could overtake the reply's caller.
    pub fn is_shortened(&self, size_bytes: u64, request_time: Instant) -> bool {
        let is_set = |reply: SizeReply| !reply.is_write && reply.size_bytes == size_bytes;
        size_bytes < self.max_size_bytes
            && self.growth_time < Some(request_time)
            // After a replacement of the worker, each file of the kernel has the unknown size.
            && (self.may_use_pages()
                || self.has_pages()
                || self.max_size_bytes < MAX_FILE_SIZE_BYTES)
            && !self.unapplied_reply.is_some_and(is_set)
    }

    /// Returns `false` if the kernel may have been told a later size than that in `attributes`.
    pub fn record_unconditional_reply(&mut self, attributes: &Attributes) -> bool {
        self.record_size(attributes.size_bytes);
        self.record_reply(attributes.size_bytes, false);
        attributes.data_version >= self.newest_version
    }

    fn record_reply(&mut self, size_bytes: u64, is_write: bool) {
        self.unapplied_reply = Some(SizeReply {
            size_bytes,
            is_write,
            time: Instant::now(),
        });
    }

    /// Returns the bound on the kernel's size. Call it before the query of the target.
    pub fn begin_lowering(&mut self) -> u64 {
        self.lowering = Some(Box::default());
        self.max_size_bytes
    }

    /// No raise to an earlier size begins after this.
    ///
    /// While the previous lowering `is_truncating` the pages, it can zero the bytes above its size in a
    /// later fill. They must stay beyond the kernel's size, or a write-back commits the zeros as stores.
    pub fn set_lowering_target(
        &mut self, target: Attributes, request_time: Instant, is_truncating: bool,
    ) {
        let limit_bytes = (self.lowered_size_bytes)
            .filter(|_| is_truncating && self.may_have_stores())
            .unwrap_or(u64::MAX);
        let reported_bytes = self.lowering.get_or_insert_default().max_size_bytes;
        self.record_report(target.size_bytes, target.data_version, request_time);
        self.raise_size_version(target.size_bytes, target.data_version);
        self.lowering = Some(Box::new(Lowering {
            target: Some(target),
            max_size_bytes: reported_bytes.max(target.size_bytes.min(limit_bytes)),
        }));
    }

    pub fn get_lowering_target(&self) -> Option<Attributes> {
        let lowering = self.lowering.as_ref()?;
        Some(Attributes {
            size_bytes: lowering.max_size_bytes,
            ..lowering.target?
        })
    }

    /// Returns whether a kernel with `size_bytes`, which ignores all older replies, has reached the target.
    pub fn confirm_lowering(&mut self, size_bytes: u64) -> bool {
        let target = self.get_lowering_target();
        let target = target.filter(|target| size_bytes <= target.size_bytes);
        if let Some(target) = target {
            self.max_size_bytes = target.size_bytes;
            self.lowered_size_bytes = Some(target.size_bytes);
            self.limit_padding(target.size_bytes);
        }
        target.is_some()
    }

    pub fn end_lowering(&mut self) {
        self.lowering = None;
    }

    /// Records that the file has been seen to end at `size_bytes`.
    fn limit_size(&mut self, size_bytes: u64) {
        self.padding_offset = self.padding_offset.min(size_bytes);
        self.min_size_bytes = self.min_size_bytes.min(size_bytes);
        self.min_append_offset = self.min_append_offset.min(size_bytes);
        if let Some(record) = &mut self.record {
            let sizes = &mut record.inherited_sizes;
            sizes.min_bytes = sizes.min_bytes.min(size_bytes);
            sizes.stable_bytes = sizes.stable_bytes.min(size_bytes);
        }
        self.update_record();
    }

    /// Records that the kernel drops the pages that start at or after `offset`.
    fn limit_padding(&mut self, offset: u64) {
        let page_end_offset = offset.next_multiple_of(rustix::param::page_size() as u64);
        self.padding_end_offset = self.padding_end_offset.min(page_end_offset);
    }

    /// Returns `None` if no page of `range` is cached.
    pub fn begin_invalidation(&self, range: Range<u64>) -> Option<Invalidation> {
        (range.start < range.end.min(self.cached_end_offset)).then(|| Invalidation {
            offset: range.start,
            length_bytes: (range.end.saturating_add(rustix::param::page_size() as u64)
                <= self.cached_end_offset)
                .then(|| range.end - range.start),
            fill_count: self.fill_count,
        })
    }

    pub fn finish_invalidation(&mut self, invalidation: Invalidation) {
        let Invalidation {
            offset,
            length_bytes,
            fill_count,
        } = invalidation;
        let end_offset = length_bytes.map_or(u64::MAX, |length_bytes| offset + length_bytes);
        let pages = round_to_pages(&(offset..end_offset));
        let Some(pages) = pages.filter(|_| fill_count == self.fill_count) else {
            return;
        };
        self.record_absent_pages(&pages);
        if length_bytes.is_none() {
            self.cached_end_offset = self.cached_end_offset.min(pages.start);
            self.limit_padding(pages.start);
        }
    }

    /// Whether the size in a reply to a request from `request_time` may precede a truncation.
    pub fn is_outdated(&self, size_bytes: u64, data_version: u64, request_time: Instant) -> bool {
        data_version < self.size_version && size_bytes > self.versioned_size_bytes
            || self.is_truncated_since(request_time)
    }

    /// Whether this mount has truncated the file since `time`.
    pub fn is_truncated_since(&self, time: Instant) -> bool {
        self.truncation_time >= Some(time)
    }

    /// Call it when a `WRITE` or `FALLOCATE` arrives, whose caller has taken the inode's lock.
    pub fn record_change_request(&mut self, is_direct_write: bool) {
        self.unapplied_reply = None;
        self.is_privilege_removal_announced = false;
        self.may_skip_capability_query |= !is_direct_write;
    }

    pub fn record_capability_query(&mut self) {
        self.expected_truncations.add_request(MAX_TRUNCATION_DELAY);
    }

    /// Returns whether a `SETATTR` that has just arrived may be an `ftruncate`, which follows such a query.
    pub fn take_truncation(&mut self) -> bool {
        self.expected_truncations.take_request() || self.may_skip_capability_query
    }

    fn raise_size_version(&mut self, size_bytes: u64, data_version: u64) {
        if data_version >= self.size_version {
            (self.size_version, self.versioned_size_bytes) = (data_version, size_bytes);
        }
    }

    /// Records a size that includes the buffered writes, and so may reveal another mount's truncation.
    pub fn record_report(&mut self, size_bytes: u64, data_version: u64, request_time: Instant) {
        if size_bytes < self.reported_sizes[0]
            && !self.is_outdated(size_bytes, data_version, request_time)
        {
            self.raise_size_version(size_bytes, data_version);
        }
        if !self.is_outdated(size_bytes, data_version, request_time) {
            self.stable_size.record_report(size_bytes, request_time);
        }
        self.limit_size(size_bytes);
        self.add_reported_size(size_bytes, data_version);
    }

    /// Returns the offset from which pages may be padded, if the kernel's size must be raised.
    pub fn begin_raise(
        &mut self, size_bytes: u64, data_version: u64, request_time: Instant,
    ) -> Option<u64> {
        let sufficient_bytes =
            if self.has_pages() || self.cached_handle_count > 0 || self.has_been_extended {
                self.min_size_bytes
            } else if self.handle_count > 0 {
                // Only appends and `SEEK_END` use the size. The inode's lock orders them after local writes.
                self.padding_offset
            } else {
                u64::MAX
            };
        (size_bytes > sufficient_bytes && !self.is_outdated(size_bytes, data_version, request_time))
            .then(|| {
                self.add_reported_size(size_bytes, data_version);
                self.padding_offset
            })
    }

    pub fn finish_raise(&mut self, size_bytes: u64, data_version: u64, request_time: Instant) {
        self.raise_max_size(size_bytes);
        self.lowered_size_bytes = None;
        if !self.is_outdated(size_bytes, data_version, request_time) {
            self.padding_offset = self.padding_offset.max(size_bytes);
            let reply = self.unapplied_reply.filter(|reply| !reply.is_write);
            let reply_bytes = reply.map_or(u64::MAX, |reply| reply.size_bytes);
            self.min_size_bytes = self.min_size_bytes.max(size_bytes.min(reply_bytes));
            self.update_record();
        }
    }

    /// The kernel itself drops the pages after a truncation on this mount.
    pub fn record_truncation(&mut self, size_bytes: u64, data_version: u64) {
        if size_bytes != self.max_size_bytes {
            self.padding_end_offset = 0;
        }
        self.record_size(size_bytes);
        self.stable_size.limit_size(size_bytes);
        self.stable_size.admit_size(size_bytes);
        (self.padding_offset, self.written_size_bytes) = (size_bytes, size_bytes);
        self.reported_sizes = [size_bytes; 4];
        self.lowered_size_bytes = None;
        self.record_inode_lock();
        self.raise_size_version(size_bytes, data_version);
        self.truncation_time = Some(Instant::now());
        if size_bytes == 0 && self.handle_count == 0 {
            self.cached_end_offset = 0;
        }
        self.update_record();
    }

    /// Returns the bytes that a write of `range` changes, or turns from padding into data.
    pub fn get_affected_range(&self, range: &Range<u64>) -> Range<u64> {
        range.start.min(self.get_size_bounds().0)..range.end
    }

    /// Returns the padding that a cached write at `offset` turns into data. The caller must drop its pages.
    pub fn take_exposed_padding(&mut self, offset: u64) -> Option<Range<u64>> {
        let range = self.get_size_bounds().0..self.padding_end_offset.min(offset);
        let pages = round_to_pages(&range)?;
        if pages.end >= self.padding_end_offset {
            self.padding_end_offset = 0;
        }
        Some(range)
    }

    /// Records that the kernel raises its size to `end_offset` after a write.
    pub fn record_write_end(&mut self, end_offset: u64, is_append: bool) {
        self.raise_max_size(end_offset);
        self.stable_size.admit_size(end_offset);
        self.append_count += u64::from(is_append);
        if is_append || end_offset > self.get_size_bounds().0.min(self.written_size_bytes) {
            self.written_size_bytes = end_offset;
        }
        self.update_record();
    }

    /// Does the same once the pages of [`Self::get_affected_range`] are dropped.
    pub fn finish_write(&mut self, end_offset: u64, is_append: bool) {
        self.record_write_end(end_offset, is_append);
        self.record_reply(end_offset, true);
        self.lowered_size_bytes = None;
        self.min_append_offset = self.min_append_offset.max(end_offset);
        self.padding_offset = self.padding_offset.max(end_offset);
        self.update_record();
    }

    /// Does the same for a write that the kernel has copied into its pages.
    pub fn finish_cached_write(&mut self, end_offset: u64, is_append: bool) {
        let padding_offset = self.padding_offset;
        self.finish_write(end_offset, is_append);
        // Another mount may have written where an append was copied, so the next raise drops those pages.
        if is_append {
            self.padding_offset = padding_offset;
            self.update_record();
        }
    }

    /// Whether the kernel may have `size_bytes`, or may have had it when it built a recent request.
    pub fn may_have_size(&self, size_bytes: u64) -> bool {
        self.list_possible_sizes().contains(&size_bytes)
    }

    pub fn list_possible_sizes(&self) -> [u64; 7] {
        let [first, second, third, fourth] = self.reported_sizes;
        let (min_bytes, max_bytes) = self.get_size_bounds();
        [
            self.written_size_bytes,
            max_bytes,
            min_bytes,
            first,
            second,
            third,
            fourth,
        ]
    }

    /// Whether a write at `offset` may be a part of an append.
    pub fn may_be_append(&self, offset: u64) -> bool {
        offset >= self.min_append_offset || self.may_have_size(offset)
    }

    /// Records that every later append takes the inode's lock, and reads the size, after this moment.
    pub fn record_inode_lock(&mut self) {
        self.min_append_offset = self.min_append_offset.max(self.padding_offset);
    }

    pub fn get_min_append_offset(&self) -> u64 {
        self.min_append_offset
    }

    /// Whether a write of `range` extends the kernel's size, so that its thread waits for the reply.
    pub fn is_extended_by(&self, range: &Range<u64>) -> bool {
        range.end > self.max_size_bytes
            || [self.written_size_bytes, self.padding_offset] == [range.start; 2]
    }

    /// Whether the call of an append at `offset` cannot have an unanswered request at a lower one.
    pub fn is_next_append(&self, offset: u64) -> bool {
        offset <= self.padding_offset
            && (offset == self.written_size_bytes
                || self
                    .reported_sizes
                    .iter()
                    .all(|size_bytes| *size_bytes >= offset))
    }

    fn add_reported_size(&mut self, size_bytes: u64, data_version: u64) {
        self.raise_max_size(size_bytes);
        self.newest_version = self.newest_version.max(data_version);
        let sizes = &mut self.reported_sizes;
        let index = sizes
            .iter()
            .position(|other| *other == size_bytes)
            .unwrap_or(sizes.len() - 1);
        sizes[..=index].rotate_right(1);
        sizes[0] = size_bytes;
        self.update_record();
    }
}

/// Returns the state of a file of which the kernel may have any size and any page.
pub fn create_unknown_state() -> CacheState {
    let mut state = CacheState::new(0, 0);
    state.record_size(MAX_FILE_SIZE_BYTES);
    state.add_pages(MAX_FILE_SIZE_BYTES);
    state.record_padding(0..MAX_FILE_SIZE_BYTES);
    state
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_client::InheritedRecords;
    use shinglefs_protocol::ClusterId;

    use super::*;

    const SIZE_BYTES: u64 = (1 << 20) + 100;

    fn create_cached_file() -> CacheState {
        let mut state = CacheState::new(SIZE_BYTES, 5);
        state.add_pages(SIZE_BYTES);
        state
    }

    #[test]
    fn append_invalidates_last_page_only_if_it_has_been_filled_again() {
        let mut state = create_cached_file();
        let range = state.get_affected_range(&(SIZE_BYTES..SIZE_BYTES + 5));
        let overlapped = state.begin_invalidation(range.clone()).unwrap();
        assert_eq!(overlapped.offset, SIZE_BYTES);
        state.add_pages(SIZE_BYTES);
        state.finish_invalidation(overlapped);
        state.finish_invalidation(state.begin_invalidation(range.clone()).unwrap());
        assert!(state.begin_invalidation(range).is_none() && state.has_pages());
    }

    #[test]
    fn padded_page_is_forgotten_only_if_no_fill_has_followed_its_recall() {
        let mut state = create_cached_file();
        let begin_recall = |state: &CacheState| Invalidation {
            length_bytes: Some(1),
            ..state.begin_invalidation(SIZE_BYTES..u64::MAX).unwrap()
        };
        let overlapped = begin_recall(&state);
        state.add_pages(SIZE_BYTES);
        state.record_short_fill(SIZE_BYTES);
        state.finish_invalidation(overlapped);
        assert!(state.has_padded_page());
        state.finish_invalidation(begin_recall(&state));
        assert!(!state.has_padded_page());
    }

    const INODE: InodeId = InodeId(7);

    /// The state of a worker that has a mappable handle, and its records.
    struct Worker(CacheState, std::fs::File);

    impl Worker {
        fn new(mut state: CacheState, inherited: Option<((RecordedFile, [u64; 3]), u64)>) -> Self {
            let store = RecordStore::default();
            let file = store.create_file(ClusterId(1)).unwrap();
            state.add_handle(HandleMode {
                is_cached: true,
                is_mappable: true,
            });
            state.add_record(&store, INODE);
            if let Some((record, size_bytes)) = inherited {
                state.record_report(size_bytes, 1, Instant::now());
                state.adopt_record(&store, record, size_bytes);
            }
            Self(state, file)
        }

        fn read_record(&self) -> (RecordedFile, [u64; 3]) {
            let records = InheritedRecords::read_file(&self.1).unwrap();
            records.list_values().unwrap().remove(0)
        }

        fn create_successor(record: (RecordedFile, [u64; 3]), size_bytes: u64) -> Self {
            let mut state = create_unknown_state();
            state.finish_invalidation(state.begin_invalidation(0..u64::MAX).unwrap());
            Self::new(state, Some((record, size_bytes)))
        }
    }

    #[test]
    fn restored_state_gives_the_same_record() {
        for seed in 0..200 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (mut worker, mut size_bytes) =
                (Worker::new(create_cached_file(), None), SIZE_BYTES);
            for data_version in 6..40 {
                let (state, now) = (&mut worker.0, Instant::now());
                let offset = random.random_range(1..2 * SIZE_BYTES);
                match random.random_range(0..8) {
                    0 => {
                        size_bytes = offset;
                        state.record_truncation(size_bytes, data_version);
                    }
                    1 => {
                        state.finish_cached_write(offset, offset > size_bytes && random.random());
                        size_bytes = size_bytes.max(offset);
                    }
                    // Another mount changes the size.
                    2 => {
                        size_bytes = offset;
                        state.record_report(size_bytes, data_version, now);
                        state.stable_size.admit_size(size_bytes);
                        state.finish_raise(size_bytes, data_version, now);
                    }
                    3 => drop(state.record_short_fill(size_bytes)),
                    4 => state.set_suspected_offset(random.random_bool(0.5).then_some(offset)),
                    _ => {
                        let expected = worker.read_record();
                        worker = Worker::create_successor(expected, size_bytes);
                        assert_eq!(worker.read_record(), expected, "seed {seed}");
                    }
                }
            }
        }
    }

    #[test]
    fn successor_takes_no_byte_below_the_size_for_padding() {
        let mut record = Worker::new(create_cached_file(), None).read_record();
        // The second worker of release 7321e86e records this.
        record.0.stable_size_bytes = 0;
        let Worker(mut state, _) = Worker::create_successor(record, SIZE_BYTES);
        assert_eq!(state.stable_size.get_admitted_size(), SIZE_BYTES);
        state.add_pages(SIZE_BYTES);
        assert!(state.record_short_fill(SIZE_BYTES));
        assert_eq!(state.take_exposed_padding(SIZE_BYTES), None);
        assert_eq!(
            state.take_exposed_padding(SIZE_BYTES + 1),
            Some(SIZE_BYTES..SIZE_BYTES + 1)
        );
    }

    #[test]
    fn size_from_before_truncation_is_not_raised() {
        let (mut state, early_time) = (create_cached_file(), Instant::now());
        state.record_report(10, 7, early_time);
        assert_eq!(state.begin_raise(SIZE_BYTES, 6, early_time), None);
        assert_eq!(state.begin_raise(20, 8, early_time), Some(10));
        state.record_report(5, 6, early_time);
        assert_eq!(state.begin_raise(8, 6, early_time), Some(5));
        state.record_truncation(0, 9);
        // The size of a write that was sampled from the buffer before the truncation.
        assert_eq!(state.begin_raise(30, 9, early_time), None);
    }

    #[test]
    fn size_of_answered_write_is_raised_before_its_thread_has_run() {
        let mut state = create_cached_file();
        state.finish_write(SIZE_BYTES + 5, true);
        assert_eq!(
            state.begin_raise(SIZE_BYTES + 5, 5, Instant::now()),
            Some(SIZE_BYTES + 5)
        );
    }
}
