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
use rangemap::{RangeMap, RangeSet};
use shinglefs_client::{ChangeKind, PAGE_BYTES};
use shinglefs_protocol::range_lease::intersect_ranges;

use crate::cache::pages::{PageCache, round_to_pages};
use crate::cache::size::{POLL_INTERVAL, SIZE_CHANGE_TIMEOUT};
use crate::context::callers::Caller;
use crate::context::own_threads::OwnThread;
use crate::convert::RequestResult;
use crate::kernel::loopback::LoopbackFile;
use crate::requests::open_file::OpenFile;
use crate::requests::pending::PendingRequests;

/// After this many requests without a write, the mount takes the inode's lock to forget them.
const MAX_REQUEST_COUNT: usize = 1024;
/// A writer holds the lock of its last page until the reply if that page is incomplete, and so unreadable.
pub const LOCKED_PAGE_TIMEOUT: Duration = Duration::from_millis(200);
/// A write-back by invalidation can wait for that page too.
const WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(5);

/// The requests on one file that may have overtaken a cached write. They are forgotten only under the inode's
/// lock, because a write that the kernel has copied may not have arrived yet.
#[derive(Default)]
pub struct RacingRequests {
    state: Mutex<State>,
    /// Of the fills, write-backs and cached writes in progress, for which an invalidation may wait.
    pub locked_ranges: PendingRequests<Range<u64>>,
}

#[derive(Default)]
struct State {
    /// The id of each byte's latest write-back. Those of one page do not overlap in time.
    write_backs: RangeMap<u64, u64>,
    /// The same for the pages without a refill, which so have the bytes of the write in progress.
    current_write_backs: RangeMap<u64, u64>,
    /// The pages whose fill has followed an invalidation, each with `invalidation_count` at that time.
    refills: RangeMap<u64, u64>,
    /// The number of write-backs and refills since the maps were cleared.
    request_count: usize,
    is_clearing: bool,
    invalidation_count: u64,
    finished_invalidation_count: u64,
    /// The number of invalidations that had finished before the latest write.
    earlier_invalidation_count: u64,
}

/// Returns the parts of `range` in the `requests` that the kernel has sent after the write `id`.
fn list_later_ranges(
    requests: &RangeMap<u64, u64>, id: RequestId, range: &Range<u64>,
) -> Vec<Range<u64>> {
    (requests.overlapping(range))
        .filter(|(_, other_id)| **other_id > id.0)
        .filter_map(|(other, _)| intersect_ranges(other, range))
        .collect()
}

impl State {
    /// Forgets the pages of `range` that were filled before the invalidation `number`.
    fn remove_refills(&mut self, range: &Range<u64>, number: u64) {
        let Some(pages) = round_to_pages(range) else {
            return;
        };
        let dropped_ranges = (self.refills.overlapping(&pages))
            .filter(|(_, count)| **count < number)
            .filter_map(|(refill, _)| intersect_ranges(refill, &pages));
        for range in Vec::from_iter(dropped_ranges) {
            self.refills.remove(range);
        }
    }
}

impl PageCache {
    /// Call it before the write-back begins in the client.
    pub fn record_write_back(self: &Arc<Self>, id: RequestId, range: Range<u64>) {
        self.racing_requests.record_write_back(id, range);
        self.limit_racing_requests();
    }

    /// Call it before the fill begins in the client.
    pub fn record_fill(self: &Arc<Self>, range: Range<u64>) {
        // The handle of a write is open until its reply.
        if self.client.is_writable(self.inode) {
            self.racing_requests.record_fill(range);
            self.limit_racing_requests();
        }
    }

    fn limit_racing_requests(self: &Arc<Self>) {
        let state = &mut *self.racing_requests.state.lock();
        if state.request_count >= MAX_REQUEST_COUNT && !state.is_clearing {
            (state.request_count, state.is_clearing) = (0, true);
            let cache = self.clone();
            tokio::spawn(async move {
                if let Some(file) = LoopbackFile::find(&cache).await
                    && let Some(_lock) = file.lock_inode().await
                {
                    cache.racing_requests.record_reply();
                }
                cache.racing_requests.state.lock().is_clearing = false;
            });
        }
    }
}

impl RacingRequests {
    fn record_write_back(&self, id: RequestId, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let state = &mut *self.state.lock();
        for gap in state.refills.gaps(&range) {
            state.current_write_backs.insert(gap, id.0);
        }
        state.write_backs.insert(range, id.0);
        state.request_count += 1;
    }

    fn record_fill(&self, range: Range<u64>) {
        let state = &mut *self.state.lock();
        if state.invalidation_count > state.earlier_invalidation_count
            && let Some(pages) = round_to_pages(&range)
        {
            state.refills.insert(pages, state.invalidation_count);
            state.request_count += 1;
        }
    }

    /// Drop the result once the kernel has dropped the pages of `range`.
    pub fn record_invalidation(self: &Arc<Self>, range: Range<u64>) -> impl Drop + use<> {
        let mut state = self.state.lock();
        state.invalidation_count += 1;
        let number = state.invalidation_count;
        scopeguard::guard(self.clone(), move |requests| {
            let mut state = requests.state.lock();
            state.finished_invalidation_count += 1;
            state.remove_refills(&range, number);
        })
    }

    /// Returns the parts of `range` that the kernel has written back after it sent the write `id`.
    fn list_written_ranges(&self, id: RequestId, range: &Range<u64>) -> Vec<Range<u64>> {
        list_later_ranges(&self.state.lock().write_backs, id, range)
    }

    /// Returns those of them that had the bytes of that write, or later stores.
    fn list_newer_ranges(&self, id: RequestId, range: &Range<u64>) -> Vec<Range<u64>> {
        list_later_ranges(&self.state.lock().current_write_backs, id, range)
    }

    /// Returns the part of `range` whose pages may have been filled after the write was copied.
    fn find_refilled_range(&self, range: &Range<u64>) -> Option<Range<u64>> {
        (self.state.lock().refills.overlapping(range))
            .filter_map(|(refill, _)| intersect_ranges(refill, range))
            .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
    }

    /// Call it before the reply to a request that holds the inode's lock. The kernel copies the next write later.
    pub fn record_reply(&self) {
        let mut state = self.state.lock();
        state.earlier_invalidation_count = state.finished_invalidation_count;
        state.refills.clear();
        state.write_backs.clear();
        state.current_write_backs.clear();
        state.request_count = 0;
    }
}

/// A cached write that has begun as a change in the client.
pub struct CachedWrite<'a> {
    open: &'a Arc<OpenFile>,
    range: Range<u64>,
    thread: Option<Caller>,
    refilled_range: Mutex<Option<Range<u64>>>,
}

impl<'a> CachedWrite<'a> {
    pub fn new(open: &'a Arc<OpenFile>, range: Range<u64>, thread: Option<Caller>) -> Self {
        open.cache.state.lock().add_pages(range.end);
        let refilled_range = open.cache.racing_requests.find_refilled_range(&range);
        Self {
            open,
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

    fn get_indexes(&self, range: &Range<u64>) -> Range<usize> {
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
        let Range { start, end } = self.range;
        let refilled_range = self.refilled_range.lock().clone().unwrap_or(end..end);
        for range in [start..refilled_range.start, refilled_range.end..end] {
            (self.open.file).record_cached_write(range.start, &data[self.get_indexes(&range)]);
        }
        if is_append {
            // It commits at a higher offset if another mount has extended the file.
            let cache = &self.open.cache;
            cache.client.mark_padding(cache.inode, self.range.clone());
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
        let (file, cache, range) = (&self.open.file, self.open.cache.clone(), self.range.clone());
        let write_back = tokio::spawn(async move { cache.collect_stores(range).await });
        let _ = tokio::time::timeout(WRITE_BACK_TIMEOUT, write_back).await;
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

    /// Call it if the write has failed, whose bytes newer kernels leave in their pages.
    pub async fn undo_copy(&self) {
        self.drop_unlocked_pages(self.range.clone()).await;
    }

    /// The writer keeps its last page locked until the reply if that page is unreadable, which the request
    /// does not show. So this also returns once the invalidation sleeps for a page that no other request has.
    async fn drop_unlocked_pages(&self, range: Range<u64>) {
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
        let start_time = Instant::now();
        while (tokio::time::timeout(POLL_INTERVAL, &mut invalidation).await).is_err() {
            // The barrier delivers a write-back or a fill that the kernel has queued.
            if start_time.elapsed() > SIZE_CHANGE_TIMEOUT
                || is_blocked() && cache.kernel.wait_for_requests().await.is_ok() && is_blocked()
            {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fill_between_invalidation_and_next_write_may_lack_that_write() {
        let requests = Arc::<RacingRequests>::default();
        let find_range = || requests.find_refilled_range(&(5..9));
        requests.record_fill(0..100);
        let invalidation = requests.record_invalidation(0..u64::MAX);
        assert_eq!(find_range(), None);
        requests.record_reply();
        requests.record_fill(0..100);
        drop(invalidation);
        assert_eq!(find_range(), Some(5..9));
        drop(requests.record_invalidation(50..u64::MAX));
        assert_eq!(find_range(), None);
        requests.record_reply();
        requests.record_fill(0..100);
        assert_eq!(find_range(), None);
    }

    #[test]
    fn requests_for_other_pages_displace_no_record() {
        let requests = Arc::<RacingRequests>::default();
        let page_bytes = rustix::param::page_size() as u64;
        let get_page = |index: u64| 2 * index * page_bytes..(2 * index + 1) * page_bytes;
        requests.record_write_back(RequestId(6), get_page(0));
        drop(requests.record_invalidation(0..u64::MAX));
        for index in 0..2 * MAX_REQUEST_COUNT as u64 {
            requests.record_fill(get_page(index));
            requests.record_write_back(RequestId(8 + index), get_page(2 + index));
        }
        let actual = (
            requests.list_newer_ranges(RequestId(4), &get_page(0)),
            requests.find_refilled_range(&get_page(1)),
        );
        assert_eq!(actual, (vec![get_page(0)], Some(get_page(1))));
    }

    #[test]
    fn only_later_write_back_replaces_bytes_of_write() {
        let requests = RacingRequests::default();
        for (id, range) in [(2, 0..10), (6, 10..20), (8, 20..30)] {
            requests.record_write_back(RequestId(id), range);
        }
        let actual = requests.list_newer_ranges(RequestId(4), &(5..25));
        assert_eq!(actual, [10..20, 20..25]);
    }

    #[test]
    fn write_back_of_refilled_page_replaces_no_bytes_of_write() {
        let requests = Arc::<RacingRequests>::default();
        let page_bytes = rustix::param::page_size() as u64;
        let range = 0..3 * page_bytes;
        drop(requests.record_invalidation(range.clone()));
        requests.record_fill(page_bytes..2 * page_bytes);
        requests.record_write_back(RequestId(6), range.clone());
        drop(requests.record_invalidation(range.clone()));
        let actual = requests.list_newer_ranges(RequestId(4), &range);
        assert_eq!(actual, [0..page_bytes, 2 * page_bytes..range.end]);
    }
}
