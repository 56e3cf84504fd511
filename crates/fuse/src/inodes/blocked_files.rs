//! Lets `rename` and `unlink` pass a change of their file that waits for another mount.
//!
//! The kernel holds an inode's lock during a write, truncation or `fallocate`. A removal waits for that lock
//! while it holds its directory's. An alias has a lock of its own, so the lookup of a removal returns one.

use std::time::{Duration, Instant};

use fuser::INodeNo;
use shinglefs_protocol::InodeId;

use crate::cache::pages::PageCache;
use crate::context::callers::Caller;
use crate::kernel::node_calls::{LOCK_TIMEOUT, NodeCalls};

/// A shorter change is awaited, because an alias detaches the file's descriptors from its name.
const MIN_BLOCKED_DURATION: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

impl PageCache {
    /// Call it in a request that holds the inode's lock and may wait for another mount. Drop the result at the reply.
    pub fn begin_locked_change(&self) -> impl Drop {
        self.locked_changes.add_request(Instant::now())
    }

    fn find_longest_change(&self) -> Option<Duration> {
        Some(self.locked_changes.list_values().iter().min()?.elapsed())
    }
}

/// Returns `None` unless `/proc` shows a removal or a common other call. A 32-bit process has other numbers.
async fn is_removing(thread_id: u32) -> Option<bool> {
    let thread = Caller::from_thread_id(thread_id)?;
    let call = thread.read_system_call(LOCK_TIMEOUT).await?;
    let is_removal = call.is_rename() || call.is_unlink();
    (is_removal || call.is_query() || call.number == libc::SYS_openat).then_some(is_removal)
}

/// Whether the thread that has found `inode` in `parent` may go on to move or remove it, and would then wait for
/// a blocked change. An unknown call counts if it holds the lock of `parent`, unless its lookup `is_retry`.
pub async fn is_removal_blocked(
    calls: &NodeCalls, thread_id: u32, (parent, inode): (INodeNo, InodeId), is_retry: bool,
) -> bool {
    let cache = calls.nodes.find_cache(inode);
    let Some(cache) = cache.filter(|cache| cache.find_longest_change().is_some()) else {
        return false;
    };
    let is_blocked =
        || (cache.find_longest_change()).map(|duration| duration >= MIN_BLOCKED_DURATION);
    match Box::pin(is_removing(thread_id)).await {
        Some(true) => {
            let start_time = Instant::now();
            while is_blocked() == Some(false) && start_time.elapsed() < MIN_BLOCKED_DURATION {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            is_blocked().is_some()
        }
        Some(false) => false,
        None => {
            !is_retry
                && is_blocked() == Some(true)
                && Box::pin(calls.is_locked(parent, LOCK_TIMEOUT)).await == Some(true)
        }
    }
}
