//! The writes that the kernel copies into its pages before it sends them.
//!
//! It unlocks each complete page in between. So the page can be stored to and written back, with newer
//! bytes than the request has, or be dropped and filled again, with older ones.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::RequestId;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_client::{ChangeKind, CopiedWrite, PAGE_BYTES};

use crate::cache::last_page::find_zeroable_range;
use crate::cache::pages::round_to_pages;
use crate::cache::size::{POLL_INTERVAL, SIZE_CHANGE_TIMEOUT};
use crate::context::callers::Caller;
use crate::context::own_threads::OwnThread;
use crate::convert::RequestResult;
use crate::requests::open_file::OpenFile;

/// A write-back by invalidation can wait for an incomplete last page, whose lock its writer holds.
const WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(5);

/// A cached write that has begun as a change in the client.
pub struct CachedWrite<'a> {
    pub(super) open: &'a Arc<OpenFile>,
    pub(super) range: Range<u64>,
    /// The part that a write-back can zero; see `last_page`.
    pub zeroable_range: Option<Range<u64>>,
    thread: Option<Caller>,
    refilled_range: Mutex<Option<Range<u64>>>,
    /// Set until the write is buffered or has failed.
    copied_write: Mutex<Option<CopiedWrite>>,
}

impl<'a> CachedWrite<'a> {
    pub fn new(open: &'a Arc<OpenFile>, range: Range<u64>, thread: Option<Caller>) -> Self {
        open.cache.state.lock().add_pages(range.end);
        let refilled_range = open.cache.racing_requests.find_refilled_range(&range);
        Self {
            open,
            copied_write: Mutex::new(Some(open.file.begin_copied_write(range.clone()))),
            zeroable_range: find_zeroable_range(&open.cache, &range),
            range,
            thread,
            refilled_range: Mutex::new(refilled_range),
        }
    }

    /// Call it if the change begins again, after a wait in which the pages may have been filled.
    pub fn find_refills(&self) {
        self.open.cache.state.lock().add_pages(self.range.end);
        *self.refilled_range.lock() = self
            .open
            .cache
            .racing_requests
            .find_refilled_range(&self.range);
    }

    pub(super) fn get_indexes(&self, range: &Range<u64>) -> Range<usize> {
        (range.start - self.range.start) as usize..(range.end - self.range.start) as usize
    }

    /// Returns the bytes to write for the `data` of the request `id`.
    pub fn prepare_data(&self, id: RequestId, mut data: Bytes) -> Bytes {
        let requests = &self.open.cache.racing_requests;
        for range in requests.list_newer_ranges(id, &self.range) {
            let mut newer_data = Vec::from(data);
            (self.open.file).read_bases(range.start, &mut newer_data[self.get_indexes(&range)]);
            data = newer_data.into();
        }
        data
    }

    /// Records those bytes as the base of their pages, once they are buffered.
    pub fn record_bases(&self, data: &[u8], is_append: bool) {
        if let Some(write) = self.copied_write.lock().take() {
            write.discard_deferred_stores();
        }
        let Range { start, end } = self.range;
        let refilled_range = self.refilled_range.lock().clone().unwrap_or(end..end);
        for range in [start..refilled_range.start, refilled_range.end..end] {
            (self.open.file).record_cached_write(range.start, &data[self.get_indexes(&range)]);
        }
        // An append commits at a higher offset if another mount has extended the file.
        let padding_range = (is_append.then_some(start..end)).or(self.zeroable_range.clone());
        if let Some(range) = padding_range {
            let cache = &self.open.cache;
            cache.client.mark_padding(cache.inode, range);
        }
        self.open.retire_page_bases();
    }

    /// Call it once reads return the new bytes.
    pub async fn finish_write(&self, is_append: bool) {
        let cache = &self.open.cache;
        let Range { start, end } = self.range;
        // Another mount may have written in the gap below the write, and at the kernel's offset for an append.
        let padding_range =
            (cache.state.lock()).take_exposed_padding(if is_append { end } else { start });
        // A page with only a part of the write is unreadable, unless it was filled and so is padded.
        let page_bytes = rustix::param::page_size() as u64;
        let copied_range = start.next_multiple_of(page_bytes)..end - end % page_bytes;
        let ranges = [
            self.refilled_range.lock().clone(),
            padding_range.clone(),
            is_append.then_some(copied_range),
            self.zeroable_range.clone(),
        ];
        for range in RangeSet::from_iter(ranges.iter().flatten().filter_map(round_to_pages)) {
            self.drop_unlocked_pages(range).await;
        }
        if padding_range.is_some() {
            cache.wait_for_readers(end, self.thread).await;
        }
        cache
            .state
            .lock()
            .finish_cached_write(self.range.end, is_append);
        cache.racing_requests.record_reply();
    }

    /// Call it if `data` is refused, after the end of its change. In a dirty page, the kernel's copy may have
    /// replaced stores, and cannot be undone. So the bytes up to the last such page count as stores.
    ///
    /// Returns their number.
    pub async fn keep_dirty_prefix(&self, id: RequestId, data: &[u8]) -> RequestResult<u32> {
        self.copied_write.lock().take();
        let file = &self.open.file;
        self.collect_stores(self.range.clone()).await;
        let requests = &self.open.cache.racing_requests;
        let dirty_ranges = RangeSet::from_iter(requests.list_written_ranges(id, &self.range));
        let start = self.range.start;
        let prefix = start..dirty_ranges.last().map_or(start, |range| range.end);
        for gap in Vec::from_iter(dirty_ranges.gaps(&prefix)) {
            let offset = gap.start - gap.start % PAGE_BYTES as u64;
            let head_bytes = (gap.start - offset) as usize;
            let length_bytes = (gap.end - offset) as usize;
            let mut pages = file.read(offset, length_bytes).await?.concat();
            pages.resize(length_bytes, 0);
            // A page that the write has created has no base yet.
            file.record_cached_write(gap.start, &pages.split_off(head_bytes));
            file.read_bases(offset, &mut pages);
            pages.extend(&data[(gap.start - start) as usize..(gap.end - start) as usize]);
            let write_back = file.begin_change(ChangeKind::WriteBack, offset..gap.end);
            file.write_pages(&write_back, offset, &pages).await;
        }
        Ok((prefix.end - start) as u32)
    }

    async fn collect_stores(&self, range: Range<u64>) {
        let cache = self.open.cache.clone();
        let write_back = tokio::spawn(async move { cache.collect_stores(range).await });
        let _ = tokio::time::timeout(WRITE_BACK_TIMEOUT, write_back).await;
    }

    /// Call it if the write has failed, whose bytes newer kernels leave in their pages.
    pub async fn undo_copy(&self) {
        self.copied_write.lock().take();
        self.drop_unlocked_pages(self.range.clone()).await;
    }

    /// The writer keeps its last page locked until the reply if that page is unreadable, which the request
    /// does not show. So this also returns once the invalidation sleeps for a page that no other request has.
    pub(super) async fn drop_unlocked_pages(&self, range: Range<u64>) {
        let (cache, thread) = (&self.open.cache, Arc::new(OnceLock::new()));
        let mut invalidation = tokio::spawn({
            let (cache, thread) = (cache.clone(), thread.clone());
            let record_thread = move || _ = thread.set(OwnThread::find_current());
            async move { cache.drop_pages_with_hook(range, record_thread).await }
        });
        let is_only_request = || cache.racing_requests.locked_ranges.list_values().len() <= 1;
        let is_blocked = || {
            let thread = thread.get().copied().flatten();
            is_only_request() && thread.is_some_and(OwnThread::is_waiting_for_page)
        };
        let (mut start_time, mut zeroable_range) = (Instant::now(), self.zeroable_range.clone());
        while (tokio::time::timeout(POLL_INTERVAL, &mut invalidation).await).is_err() {
            // The barrier delivers a write-back or a fill that the kernel has queued.
            if start_time.elapsed() > SIZE_CHANGE_TIMEOUT
                || is_blocked() && cache.kernel.wait_for_requests().await.is_ok() && is_blocked()
            {
                // A write-back looks the same between its zeroing and its request.
                let Some(range) = zeroable_range.take() else {
                    return;
                };
                self.collect_stores(range).await;
                start_time = Instant::now();
            }
        }
    }
}
