//! Keeps the kernel from zeroing a file's bytes in a page that a program can store to.
//!
//! The kernel zeroes cached pages in place and without a request, always from a size that it has read
//! earlier. A write-back reads it under the page's lock. An extending write, truncation or `fallocate`
//! reads it under the inode's lock, and then waits for the page. Such zeros look like stores.
//!
//! Invariants, for a file with a mappable handle:
//! - The size rises only while the inode's lock is held, by the mount or by the caller of a request.
//! - A fill with data above the kernel's size raises that size before its reply.
//! - Where either is impossible, the fill marks its bytes as padding in the client, whose write-backs
//!   commit no zeros there. That page is dropped before or soon after a program can rely on them.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::range_lease::intersect_ranges;
use shinglefs_protocol::session::SESSION_TIMEOUT;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::{PageCache, round_to_pages};
use crate::cache::racing_requests::LOCKED_PAGE_TIMEOUT;
use crate::cache::size::{
    InodeLock, POLL_INTERVAL, PREEMPTION_DELAY, REPLY_TIMEOUT, SIZE_CHANGE_TIMEOUT,
};
use crate::context::callers::SLEEP_TIMEOUT;
use crate::convert::RequestResult;
use crate::kernel::loopback::HeldInodeLock;

/// Ends an unforeseen cycle of waits. The holder of the inode's lock can wait for a dead mount's lease.
const MAX_LOCK_WAIT: Duration = SESSION_TIMEOUT.saturating_mul(2);

/// A range that a call in progress may still zero, also in pages that are filled now.
#[derive(Clone)]
struct Zeroing {
    range: Range<u64>,
    /// The file had no bytes in `range` at this version, or the call removes them.
    data_version: u64,
    /// Whether it usually ends without waiting for a fill.
    is_awaitable: bool,
    end: CancellationToken,
}

#[derive(Default)]
pub struct PendingZeroings(parking_lot::Mutex<Vec<Zeroing>>);

impl PendingZeroings {
    /// Drop the result once the call can zero no further page.
    pub fn add_zeroing(
        &self, range: Range<u64>, data_version: u64, is_awaitable: bool,
    ) -> DropGuard {
        let (mut zeroings, end) = (self.0.lock(), CancellationToken::new());
        zeroings.retain(|zeroing| !zeroing.end.is_cancelled());
        zeroings.push(Zeroing {
            range,
            data_version,
            is_awaitable,
            end: end.clone(),
        });
        end.drop_guard()
    }

    pub fn list_start_offsets(&self) -> Vec<u64> {
        Vec::from_iter((self.list_zeroings().iter()).map(|zeroing| zeroing.range.start))
    }

    fn list_zeroings(&self) -> Vec<Zeroing> {
        let mut zeroings = self.0.lock();
        zeroings.retain(|zeroing| !zeroing.end.is_cancelled());
        zeroings.clone()
    }
}

/// Lets the mount raise the kernel's size until it is dropped.
pub struct Growth {
    cache: Arc<PageCache>,
    /// The admitted size to restore unless [`Self::finish_growth`] is called.
    old_size_bytes: Option<u64>,
    /// Set if the inode's lock is not held, so that a write may be zeroing from the old size.
    unlocked_range: Option<(Range<u64>, DropGuard)>,
    /// The newest version that the kernel was told before.
    data_version: u64,
    _lock: Option<HeldInodeLock>,
    /// What the rest of the request can assume.
    pub inode_lock: InodeLock,
}

impl Growth {
    pub fn finish_growth(mut self) {
        self.old_size_bytes = None;
    }
}

impl Drop for Growth {
    fn drop(&mut self) {
        if let Some(size_bytes) = self.old_size_bytes {
            let mut state = self.cache.state.lock();
            state.stable_size.limit_size(size_bytes);
            state.update_record();
        }
        if let Some((range, _)) = &self.unlocked_range {
            self.cache
                .expect_zeroing_after(range.clone(), self.data_version);
        }
    }
}

/// Returns the end of the last byte other than zero that `buffers`, which start at `offset`, have in `range`.
fn find_data_end(buffers: &[Bytes], offset: u64, range: &Range<u64>) -> Option<u64> {
    let mut end_offset = offset + buffers.iter().map(Bytes::len).sum::<usize>() as u64;
    buffers.iter().rev().find_map(|buffer| {
        let start_offset = end_offset - buffer.len() as u64;
        let [start, end] = [range.start, range.end.max(range.start)]
            .map(|offset| (offset.clamp(start_offset, end_offset) - start_offset) as usize);
        end_offset = start_offset;
        let index = buffer[start..end].iter().rposition(|byte| *byte != 0)?;
        Some(start_offset + (start + index) as u64 + 1)
    })
}

impl PageCache {
    /// Call it before the size in `attributes` is recorded or raised. It takes the inode's lock if that
    /// size is new.
    pub async fn begin_growth(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant, mut inode_lock: InodeLock,
    ) -> Growth {
        let needs_lock = {
            let state = self.state.lock();
            // A raise would drop the page that a truncation has yet to zero, and so cause a fill of it.
            let is_extending = || {
                matches!(inode_lock, InodeLock::NotHeld | InodeLock::RarelyHeld(_))
                    && (self.size_changes.zeroings.list_zeroings().iter()).any(|zeroing| {
                        zeroing.is_awaitable && zeroing.range.start < attributes.size_bytes
                    })
            };
            state.is_mappable()
                && (state.find_growth(attributes, request_time).is_some() || is_extending())
        };
        let mut lock = None;
        if needs_lock {
            (lock, inode_lock) = Box::pin(self.lock_inode(inode_lock)).await;
        }
        let mut state = self.state.lock();
        let range = state.find_growth(attributes, request_time);
        if let Some(range) = &range {
            state.stable_size.admit_size(range.end);
        }
        let is_safe = !state.is_mappable() || matches!(inode_lock, InodeLock::Held);
        let data_version = state.get_newest_version();
        let add_zeroing = |range: Range<u64>| {
            let zeroings = &self.size_changes.zeroings;
            (
                range.clone(),
                zeroings.add_zeroing(range, data_version, false),
            )
        };
        Growth {
            cache: self.clone(),
            old_size_bytes: range.as_ref().map(|range| range.start),
            unlocked_range: range.filter(|_| !is_safe).map(add_zeroing),
            data_version,
            _lock: lock,
            inode_lock,
        }
    }

    /// Returns the lock if the mount has had to take it, and the new value of `inode_lock`. It gives up if
    /// the holder may be the caller of the present request, or can zero no bytes of another mount.
    pub async fn lock_inode(
        self: &Arc<Self>, inode_lock: InodeLock,
    ) -> (Option<HeldInodeLock>, InodeLock) {
        let min_duration = match inode_lock {
            InodeLock::Held => return (None, inode_lock),
            InodeLock::HeldIfSeeking(thread) => {
                match thread.read_system_call(SLEEP_TIMEOUT).await {
                    Some(call) if call.number == libc::SYS_lseek => return (None, InodeLock::Held),
                    Some(_) => LOCKED_PAGE_TIMEOUT,
                    None => PREEMPTION_DELAY,
                }
            }
            InodeLock::MayBeHeld => PREEMPTION_DELAY,
            InodeLock::NotHeld | InodeLock::RarelyHeld(_) => LOCKED_PAGE_TIMEOUT,
        };
        let expiry = async {
            self.wait_until_idle(min_duration).await;
            let wait = self.wait_beside_other_holder(inode_lock, min_duration);
            if timeout(MAX_LOCK_WAIT, wait).await.is_err() {
                tracing::warn!("cannot take the kernel's lock of {}", self.inode);
            }
        };
        let lock = tokio::select! {
            biased;
            lock = async { LoopbackFile::find(self).await?.lock_inode().await } => lock,
            () = expiry => None,
        };
        if lock.is_none() {
            return (None, inode_lock);
        }
        self.state.lock().unapplied_reply = None;
        (lock, InodeLock::Held)
    }

    /// Is pending while the inode's lock has a holder that may be about to zero another mount's bytes.
    async fn wait_beside_other_holder(&self, inode_lock: InodeLock, min_duration: Duration) {
        let data_version = self.state.lock().get_newest_version();
        if !(self.client.has_remote_change(self.inode, data_version)).await {
            return;
        }
        let has_other_holder = match inode_lock {
            InodeLock::NotHeld => true,
            InodeLock::RarelyHeld(Some(thread)) | InodeLock::HeldIfSeeking(thread) => {
                (thread.read_system_call(SLEEP_TIMEOUT).await).is_some_and(|call| call.is_query())
            }
            _ => false,
        };
        if has_other_holder {
            return std::future::pending().await;
        }
        // The only sign of another holder is then a request for the page that it would wait for.
        let is_last_page_locked = || {
            let offset = self.state.lock().stable_size.get_admitted_size();
            let page = round_to_pages(&(offset..offset + 1)).expect("the range has one byte");
            (self.racing_requests.locked_ranges.list_values().iter())
                .any(|range| intersect_ranges(range, &page).is_some())
        };
        if is_last_page_locked() {
            while is_last_page_locked() {
                sleep(POLL_INTERVAL).await;
            }
            self.wait_until_idle(min_duration).await;
        }
    }

    /// Waits for `min_duration` without a request for which a holder of the inode's lock may be waiting.
    async fn wait_until_idle(&self, min_duration: Duration) {
        let (start_time, mut busy_time) = (Instant::now(), Instant::now());
        while busy_time.elapsed() < min_duration && start_time.elapsed() < SIZE_CHANGE_TIMEOUT {
            sleep(POLL_INTERVAL).await;
            if !self.racing_requests.locked_ranges.list_values().is_empty() {
                busy_time = Instant::now();
            }
        }
    }

    /// Records that the present holder of the inode's lock may zero `range`.
    pub fn expect_zeroing(self: &Arc<Self>, range: Range<u64>) {
        let data_version = self.state.lock().get_newest_version();
        self.expect_zeroing_after(range, data_version);
    }

    /// Does the same for the changes after `data_version`.
    pub fn expect_zeroing_after(self: &Arc<Self>, range: Range<u64>, data_version: u64) {
        if self.state.lock().is_mappable()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let zeroing = self
                .size_changes
                .zeroings
                .add_zeroing(range, data_version, true);
            let cache = self.clone();
            runtime.spawn(async move {
                cache.wait_for_inode_lock().await;
                drop(zeroing);
            });
        }
    }

    /// Call it last before the reply to a fill of `range` with `buffers`.
    pub async fn protect_fill(self: &Arc<Self>, range: &Range<u64>, buffers: &[Bytes]) {
        let (admitted_bytes, confirmed_bytes) = {
            let state = self.state.lock();
            if !state.is_mappable() {
                return;
            }
            let admitted_bytes = state.stable_size.get_admitted_size();
            (admitted_bytes, state.get_confirmed_size())
        };
        let find_data_end = |part: &Range<u64>| find_data_end(buffers, range.start, part);
        let mark_padding = |offset: u64| {
            let padding_range = offset.max(range.start)..range.end;
            self.client.mark_padding(self.inode, padding_range.clone());
            padding_range
        };
        // No call has returned a size that includes these bytes. The next raise drops their page.
        if find_data_end(&(admitted_bytes..range.end)).is_some() {
            let padding_range = mark_padding(admitted_bytes);
            self.state.lock().record_padding(padding_range);
        }
        if let Some(end_offset) = find_data_end(&(confirmed_bytes..admitted_bytes)) {
            let confirmation = Box::pin(self.confirm_size(end_offset));
            if !matches!(timeout(REPLY_TIMEOUT, confirmation).await, Ok(Ok(()))) {
                self.start_invalidation(mark_padding(confirmed_bytes));
            }
        }
        let mut zeroings = self.size_changes.zeroings.list_zeroings();
        zeroings.retain(|zeroing| find_data_end(&zeroing.range).is_some());
        for zeroing in zeroings {
            // This mount's own bytes in that range follow the call, or are stores that race with it.
            let is_remote = (self.client).has_remote_change(self.inode, zeroing.data_version);
            if timeout(SIZE_CHANGE_TIMEOUT, Box::pin(is_remote)).await == Ok(false) {
                continue;
            }
            // After a timeout, the call is probably waiting for this page.
            if !zeroing.is_awaitable
                || (timeout(SIZE_CHANGE_TIMEOUT, zeroing.end.cancelled()).await).is_err()
            {
                let (cache, padding_range) = (self.clone(), mark_padding(zeroing.range.start));
                tokio::spawn(async move {
                    zeroing.end.cancelled().await;
                    cache.drop_pages(padding_range).await
                });
            }
        }
    }

    /// Waits until the kernel's size is at least `end_offset`, which a fill is about to reach, or until a
    /// truncation has made that unnecessary.
    async fn confirm_size(self: &Arc<Self>, end_offset: u64) -> RequestResult<()> {
        let Some(file) = LoopbackFile::find(self).await else {
            return Ok(());
        };
        let (epoch, mut raised_bytes) = (self.state.lock().stable_size.get_epoch(), 0);
        loop {
            let size_bytes = file.get_size().await?;
            let admitted_bytes = {
                let stable_size = &mut self.state.lock().stable_size;
                stable_size.confirm_size(size_bytes, epoch);
                stable_size.get_admitted_size()
            };
            if size_bytes >= end_offset {
                return Ok(());
            } else if admitted_bytes < end_offset {
                return Err(fuser::Errno::ESTALE.into());
            } else if std::mem::replace(&mut raised_bytes, admitted_bytes) == admitted_bytes {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            // The fill has the page at the kernel's size, so no padded page is left. The notification sets
            // the size, and may then wait for that fill.
            self.wait_for_readers(admitted_bytes, None).await;
            let cache = self.clone();
            tokio::spawn(async move { cache.prepare_extension(admitted_bytes).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_end_ignores_zeros_and_bytes_outside_of_range() {
        let buffers = [&b"a\0b"[..], b"\0\0", b"c\0"].map(Bytes::from_static);
        let actual = [0..u64::MAX, 0..15, 13..15, 11..12, 16..99, 20..30]
            .map(|range| find_data_end(&buffers, 10, &range));
        assert_eq!(actual, [Some(16), Some(13), None, None, None, None]);
    }
}
