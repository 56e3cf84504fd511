//! Orders the requests of one asynchronous or direct append.
//!
//! The kernel sends all of them at once, and the FUSE threads take them in any order. The first one
//! starts at the kernel's size, and each later one at the end of its predecessor.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;

use crate::cache::pages::PageCache;
use crate::convert::RequestResult;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The time for a predecessor to arrive, on a mount that is detached and so has no barrier.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    /// Of the requests that have arrived and are not buffered yet.
    offsets: BTreeSet<u64>,
    /// The end of the latest request, if that has failed.
    failed_end_offset: Option<u64>,
}

/// The appends of one handle.
#[derive(Clone, Default)]
pub struct AppendOrder(Arc<Mutex<State>>);

/// A request whose successors wait until this is dropped.
pub struct QueuedAppend {
    order: AppendOrder,
    offset: u64,
}

impl AppendOrder {
    /// Whether the append at `offset` may be buffered now.
    pub fn is_next(&self, cache: &PageCache, offset: u64) -> bool {
        !self.has_predecessor(offset) && cache.state.lock().is_next_append(offset)
    }

    /// Call it on the FUSE thread that has received the request.
    pub fn add_request(&self, offset: u64) -> QueuedAppend {
        self.0.lock().offsets.insert(offset);
        QueuedAppend {
            order: self.clone(),
            offset,
        }
    }

    pub fn record_failure(&self, end_offset: u64) {
        self.0.lock().failed_end_offset = Some(end_offset);
    }

    pub fn has_predecessor(&self, offset: u64) -> bool {
        self.0
            .lock()
            .offsets
            .first()
            .is_some_and(|first| *first < offset)
    }
}

impl QueuedAppend {
    /// Fails if a predecessor has. The call returns the error of that one.
    pub async fn wait_for_predecessors(&self, cache: &PageCache) -> RequestResult<()> {
        let may_be_first = || cache.state.lock().may_have_size(self.offset);
        if !cache.state.lock().is_next_append(self.offset) {
            let result = cache.kernel.wait_for_requests().await;
            if result.is_err() && !may_be_first() {
                tokio::time::sleep(ARRIVAL_TIMEOUT).await;
            }
        }
        while self.order.has_predecessor(self.offset) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let failed_end_offset = self.order.0.lock().failed_end_offset.take();
        match failed_end_offset == Some(self.offset) && !may_be_first() {
            true => Err(Errno::EIO.into()),
            false => Ok(()),
        }
    }
}

impl Drop for QueuedAppend {
    fn drop(&mut self) {
        self.order.0.lock().offsets.remove(&self.offset);
    }
}

/// An unanswered write through any handle of a file.
pub struct PendingWrite {
    cache: Arc<PageCache>,
    range: Range<u64>,
}

impl PendingWrite {
    /// Call it on the FUSE thread that has received the request.
    pub fn new(cache: Arc<PageCache>, range: Range<u64>) -> Self {
        cache.state.lock().pending_end_offsets.push(range.end);
        Self { cache, range }
    }

    /// Whether this is an asynchronous overwrite whose thread has gone on to an append, with requests for
    /// up to `length_bytes` at once. That one excludes later writes, and so is the only one to end higher.
    pub async fn precedes_append(&self, length_bytes: u64) -> bool {
        let is_overtaken = || {
            let state = self.cache.state.lock();
            self.range.start < state.get_min_append_offset()
                || (state.pending_end_offsets.iter())
                    .any(|end| *end > self.range.start + length_bytes)
        };
        if !is_overtaken() {
            // Without a barrier, the requests that have arrived decide.
            let _ = self.cache.kernel.wait_for_requests().await;
        }
        is_overtaken()
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        let offsets = &mut self.cache.state.lock().pending_end_offsets;
        let index = offsets.iter().position(|end| *end == self.range.end);
        offsets.swap_remove(index.expect("each write has added its offset"));
    }
}
