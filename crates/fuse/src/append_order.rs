//! Orders the requests of one asynchronous append.
//!
//! The kernel sends all of them at once, and the FUSE threads take them in any order. The first one
//! starts at the kernel's size, and each later one at the end of its predecessor.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;

use crate::page_cache::PageCache;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// After this many polls without a predecessor, the offset is taken for the kernel's size.
const MAX_POLL_COUNT: usize = 500;

/// The offsets of a handle's appends that have arrived and are not buffered yet.
#[derive(Default)]
pub struct AppendOrder(Mutex<BTreeSet<u64>>);

impl AppendOrder {
    /// Whether the append at `offset` may be buffered now.
    pub fn is_next(&self, cache: &PageCache, offset: u64) -> bool {
        !self.has_predecessor(offset) && !cache.state.lock().may_exceed_size(offset)
    }

    /// Waits for the predecessors of the append at `offset`. Its successors wait until the result is dropped.
    pub async fn wait_for_predecessors(&self, cache: &PageCache, offset: u64) -> impl Drop {
        self.0.lock().insert(offset);
        let guard = scopeguard::guard((), move |()| _ = self.0.lock().remove(&offset));
        let mut poll_count = 0;
        while !self.is_next(cache, offset) && poll_count < MAX_POLL_COUNT {
            tokio::time::sleep(POLL_INTERVAL).await;
            poll_count += usize::from(!self.has_predecessor(offset));
        }
        guard
    }

    fn has_predecessor(&self, offset: u64) -> bool {
        self.0.lock().first().is_some_and(|first| *first < offset)
    }
}
