//! Raises the kernel's size during a fill that reaches it.
//!
//! Page faults, `sendfile` and `splice` stop at the kernel's size without a `GETATTR`. So that fill is the
//! last request before they return padding, or report the end, in place of another mount's extension.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use shinglefs_protocol::file::Attributes;
use tokio::time::{sleep, timeout};

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::PageCache;
use crate::cache::racing_requests::LOCKED_PAGE_TIMEOUT;
use crate::cache::size::{InodeLock, POLL_INTERVAL, REPLY_TIMEOUT};

impl PageCache {
    /// Whether a fill of `range` has the last byte below the kernel's size.
    pub fn is_last_fill(&self, range: &Range<u64>) -> bool {
        (range.start + 1..=range.end).contains(&self.state.lock().get_max_size())
    }

    /// Call it before a fill of `range` reads its bytes. `attributes` are from after `request_time`.
    pub async fn raise_size_for_fill(
        self: &Arc<Self>, range: &Range<u64>, attributes: Attributes, request_time: Instant,
    ) {
        // The fill has locked the page at the size, so that page is not padded, and need not be dropped.
        let may_raise = || {
            self.is_last_fill(range) && !self.size_changes.has_zeroing() && {
                let state = self.state.lock();
                attributes.size_bytes > state.get_max_size() && !state.has_padded_page()
            }
        };
        if !may_raise() {
            return;
        }
        let needs_lock = {
            let state = self.state.lock();
            state.is_mappable() || state.unapplied_reply.is_some_and(|reply| !reply.is_write)
        };
        let mut lock = None;
        if needs_lock {
            // Its holder may be waiting for this fill.
            let locking = async {
                let file = LoopbackFile::find(self).await?;
                file.try_lock_inode(LOCKED_PAGE_TIMEOUT).await
            };
            lock = timeout(REPLY_TIMEOUT, locking).await.ok().flatten();
            if lock.is_none() {
                let cache = self.clone();
                tokio::spawn(async move { cache.synchronize_size().await });
                return;
            }
            self.state.lock().unapplied_reply = None;
            if !may_raise() {
                return;
            }
        }
        let (size_bytes, data_version) = (attributes.size_bytes, attributes.data_version);
        let growth = (self.begin_growth(&attributes, request_time, InodeLock::Held)).await;
        if (self
            .state
            .lock()
            .begin_raise(size_bytes, data_version, request_time))
        .is_none()
        {
            return;
        }
        self.wait_for_readers(size_bytes, None).await;
        let cache = self.clone();
        let raise = tokio::spawn(async move { cache.send_raise(&attributes, request_time).await });
        // The notification sets the size, and may then wait for a page of this fill.
        let confirmation = async {
            sleep(POLL_INTERVAL).await;
            self.wait_for_kernel_size(size_bytes).await
        };
        tokio::select! {
            biased;
            _ = raise => {}
            _ = timeout(REPLY_TIMEOUT, confirmation) => {}
        }
        growth.finish_growth();
        drop(lock);
    }
}
