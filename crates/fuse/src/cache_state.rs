//! Bounds on what the kernel has cached of one regular file. It does no I/O.

use std::ops::Range;
use std::time::{Duration, Instant};

use shinglefs_client::Fingerprint;

/// A thread applies a reply when it next runs, which on a busy CPU is after a few scheduler ticks.
pub const REPLY_DELAY: Duration = Duration::from_millis(15);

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

#[derive(Default)]
pub struct CacheState {
    /// A version that every cached page includes.
    pub fingerprint: Option<Fingerprint>,
    handle_count: u32,
    cached_handle_count: u32,
    mappable_handle_count: u32,
    /// No page is cached from this offset on.
    cached_end_offset: u64,
    fill_count: u64,
    /// No cached page has padding below this offset.
    padding_offset: u64,
    /// When the latest fill of a padded page through a cached handle ended.
    pub padding_time: Option<Instant>,
    /// The kernel's size is at least this.
    min_size_bytes: u64,
    /// The latest distinct sizes that the kernel was told, newest first.
    reported_sizes: [u64; 4],
    /// The size that the kernel has set after the latest extending write.
    pub written_size_bytes: u64,
    /// The data version of the latest known truncation, or a later one.
    size_version: u64,
    /// When the latest append on this mount was buffered or answered.
    append_time: Option<Instant>,
    /// The truncations in progress on this mount.
    pub truncation_count: u32,
    /// When the latest one was committed.
    truncation_time: Option<Instant>,
}

impl CacheState {
    pub fn new(size_bytes: u64, data_version: u64) -> Self {
        Self {
            padding_offset: size_bytes,
            min_size_bytes: size_bytes,
            reported_sizes: [size_bytes; 4],
            size_version: data_version,
            ..Self::default()
        }
    }

    pub fn add_handle(&mut self, mode: HandleMode) {
        self.handle_count += 1;
        self.cached_handle_count += u32::from(mode.is_cached);
        self.mappable_handle_count += u32::from(mode.is_mappable);
    }

    pub fn remove_handle(&mut self, mode: HandleMode) {
        self.handle_count -= 1;
        self.cached_handle_count -= u32::from(mode.is_cached);
        self.mappable_handle_count -= u32::from(mode.is_mappable);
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
        self.padding_offset
            .max(self.reported_sizes[0])
            .max(self.written_size_bytes)
    }

    /// Records that the file has been seen to end at `size_bytes`.
    pub fn limit_size(&mut self, size_bytes: u64) {
        self.padding_offset = self.padding_offset.min(size_bytes);
        self.min_size_bytes = self.min_size_bytes.min(size_bytes);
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
        if length_bytes.is_none() && fill_count == self.fill_count {
            let page_offset = offset - offset % rustix::param::page_size() as u64;
            self.cached_end_offset = self.cached_end_offset.min(page_offset);
        }
    }

    /// Whether the size in a reply to a request from `request_time` may precede a truncation.
    pub fn is_outdated(&self, data_version: u64, request_time: Instant) -> bool {
        data_version < self.size_version || self.truncation_time >= Some(request_time)
    }

    /// Records a size that includes the buffered writes, and so may reveal another mount's truncation.
    pub fn record_report(&mut self, size_bytes: u64, data_version: u64, request_time: Instant) {
        if size_bytes < self.reported_sizes[0] && !self.is_outdated(data_version, request_time) {
            self.size_version = data_version;
        }
        self.limit_size(size_bytes);
        self.add_reported_size(size_bytes);
    }

    /// Returns the offset from which pages may be padded, if the kernel's size must be raised.
    pub fn begin_raise(
        &mut self, size_bytes: u64, data_version: u64, request_time: Instant,
    ) -> Option<u64> {
        let sufficient_bytes = if self.has_pages() || self.cached_handle_count > 0 {
            self.min_size_bytes
        } else if self.handle_count > 0 {
            // Only appends and `SEEK_END` use the size. The inode's lock orders them after local writes.
            self.padding_offset
        } else {
            u64::MAX
        };
        (size_bytes > sufficient_bytes && !self.is_outdated(data_version, request_time)).then(
            || {
                self.add_reported_size(size_bytes);
                self.padding_offset
            },
        )
    }

    pub fn finish_raise(&mut self, size_bytes: u64, data_version: u64, request_time: Instant) {
        if !self.is_outdated(data_version, request_time) {
            self.padding_offset = self.padding_offset.max(size_bytes);
            self.min_size_bytes = self.min_size_bytes.max(size_bytes);
        }
    }

    /// The kernel itself drops the pages after a truncation on this mount.
    pub fn record_truncation(&mut self, size_bytes: u64, data_version: u64) {
        self.limit_size(size_bytes);
        (self.padding_offset, self.written_size_bytes) = (size_bytes, size_bytes);
        self.reported_sizes = [size_bytes; 4];
        self.size_version = self.size_version.max(data_version);
        self.truncation_time = Some(Instant::now());
        if size_bytes == 0 && self.handle_count == 0 {
            self.cached_end_offset = 0;
        }
    }

    /// Whether the kernel may not have applied a truncation on this mount yet.
    pub fn is_truncating(&self) -> bool {
        self.truncation_count > 0
            || self
                .truncation_time
                .is_some_and(|time| time.elapsed() < REPLY_DELAY)
    }

    /// Whether the kernel may have applied an append after `time`.
    pub fn has_append_after(&self, time: Instant) -> bool {
        self.append_time
            .is_some_and(|append_time| append_time + REPLY_DELAY > time)
    }

    /// Returns the bytes that a write of `range` changes, or turns from padding into data.
    pub fn get_affected_range(&self, range: &Range<u64>) -> Range<u64> {
        range.start.min(self.padding_offset)..range.end
    }

    /// Records that the kernel raises its size to `end_offset` after a write.
    pub fn record_write_end(&mut self, end_offset: u64, is_append: bool) {
        if is_append {
            self.append_time = Some(Instant::now());
        }
        if is_append || end_offset > self.padding_offset.min(self.written_size_bytes) {
            self.written_size_bytes = end_offset;
        }
    }

    /// Does the same once the pages of [`Self::get_affected_range`] are dropped.
    pub fn finish_write(&mut self, end_offset: u64, is_append: bool) {
        self.record_write_end(end_offset, is_append);
        self.padding_offset = self.padding_offset.max(end_offset);
    }

    /// Whether an append at `offset` starts above every size that the kernel is likely to have.
    pub fn may_exceed_size(&self, offset: u64) -> bool {
        offset != self.written_size_bytes
            && !self.reported_sizes.contains(&offset)
            && self
                .reported_sizes
                .iter()
                .any(|size_bytes| *size_bytes < offset)
    }

    fn add_reported_size(&mut self, size_bytes: u64) {
        let sizes = &mut self.reported_sizes;
        let index = sizes
            .iter()
            .position(|other| *other == size_bytes)
            .unwrap_or(sizes.len() - 1);
        sizes[..=index].rotate_right(1);
        sizes[0] = size_bytes;
    }
}

#[cfg(test)]
mod tests {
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
    fn size_from_before_truncation_is_not_raised() {
        let (mut state, early_time) = (create_cached_file(), Instant::now());
        state.record_report(10, 7, early_time);
        assert_eq!(state.begin_raise(SIZE_BYTES, 6, early_time), None);
        assert_eq!(state.begin_raise(20, 8, early_time), Some(10));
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
