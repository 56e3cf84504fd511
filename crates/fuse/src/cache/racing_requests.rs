//! The write-backs and fills of a file that may have overtaken a cached write; see `cached_writes`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::RequestId;
use parking_lot::Mutex;
use rangemap::RangeMap;
use shinglefs_protocol::range_lease::intersect_ranges;

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::{PageCache, round_to_pages};
use crate::requests::pending::PendingRequests;

/// After this many requests without a write, the mount takes the inode's lock to forget them.
const MAX_REQUEST_COUNT: usize = 1024;
/// A writer holds the lock of its last page until the reply if that page is incomplete, and so unreadable.
pub const LOCKED_PAGE_TIMEOUT: Duration = Duration::from_millis(200);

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
    /// The id of the latest write-back for which a write has been refused.
    reported_write_back_id: u64,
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
    pub(super) fn list_written_ranges(&self, id: RequestId, range: &Range<u64>) -> Vec<Range<u64>> {
        list_later_ranges(&self.state.lock().write_backs, id, range)
    }

    /// Returns those of them that had the bytes of that write, or later stores.
    pub(super) fn list_newer_ranges(&self, id: RequestId, range: &Range<u64>) -> Vec<Range<u64>> {
        list_later_ranges(&self.state.lock().current_write_backs, id, range)
    }

    /// Returns the id of the latest write-back in `range` that may follow the kernel's copy of the present write.
    pub(super) fn find_write_back(&self, range: &Range<u64>) -> Option<u64> {
        let state = self.state.lock();
        let ids = state.write_backs.overlapping(range).map(|(_, id)| *id);
        ids.max().filter(|id| *id > state.reported_write_back_id)
    }

    /// Call it if a write is refused for that write-back, which then precedes the next one.
    pub(super) fn report_write_back(&self, id: u64) {
        self.state.lock().reported_write_back_id = id;
    }

    /// Returns the part of `range` whose pages may have been filled after the write was copied.
    pub(super) fn find_refilled_range(&self, range: &Range<u64>) -> Option<Range<u64>> {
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
