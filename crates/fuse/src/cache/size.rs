//! Keeps the kernel's size of one regular file equal to the client's.
//!
//! The kernel pads a short fill with zeros, which any larger size turns into data. A smaller size makes
//! it discard the pages beyond, with their stores. It ignores the size in a reply to `GETATTR` or
//! `LOOKUP` that overlaps another change of the inode, and applies every other reply, whenever its
//! caller next runs.
//!
//! Invariants:
//! - Before a reply has a larger size, the padded page is dropped and the size is raised.
//! - Before a reply that the kernel applies without the inode's lock has a smaller size, the size is lowered.
//! - Before a fill is short, the size is lowered to at most its end.
//! - None of these happens while an earlier reply or notification could still undo it.
//! - A lowering of a mapped file does not exceed an earlier one that is still truncating the pages.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use shinglefs_protocol::file::Attributes;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::cache::end_readers::SharedScans;
use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::{PageCache, WHOLE_FILE};
use crate::cache::racing_requests::LOCKED_PAGE_TIMEOUT;
use crate::cache::state::SizeReply;
use crate::cache::zeroing::{Growth, PendingZeroings};
use crate::context::callers::Caller;
use crate::context::own_threads::OwnThread;
use crate::convert::{RequestError, RequestResult};
use crate::kernel::notify::run_kernel_call;
use crate::requests::pending::PendingRequests;

/// A preempted thread continues after a few scheduler ticks.
pub const PREEMPTION_DELAY: Duration = Duration::from_millis(15);
/// A reader takes its page within this time after the fill, also on an overloaded host.
pub const MAX_WAKE_UP_DELAY: Duration = Duration::from_secs(1);
/// Bounds each wait for another change of the size. That call has usually made its change by then, and
/// waits for a lock that the kernel holds for the waiting request.
pub const SIZE_CHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait of a request without the inode's lock for a reply that could discard stores.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// A request can be on its way to the mount during fewer polls.
const DEADLOCK_POLL_COUNT: u32 = 5;
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Whether the kernel holds the inode's lock for the caller of a request.
#[derive(Clone, Copy)]
pub enum InodeLock {
    NotHeld,
    /// A `GETATTR` without a handle comes from `stat`, or from a permission check, rarely under that lock.
    RarelyHeld(Option<Caller>),
    MayBeHeld,
    /// A `GETATTR` with a handle comes from `SEEK_END` or from a read.
    HeldIfSeeking(Caller),
    /// By that caller or by the mount.
    Held,
}

/// The mount's own changes of the size that are in progress.
pub struct SizeChanges {
    raises: TaskTracker,
    /// Each lasts until the kernel has truncated its pages.
    lowerings: TaskTracker,
    /// The threads that are in the kernel for one of those.
    threads: PendingRequests<Option<OwnThread>>,
    /// The caller of the latest truncation.
    pub truncating_thread: parking_lot::Mutex<Option<Caller>>,
    /// The fills that wait for a lowering, with their pages locked.
    pub waiting_fills: TaskTracker,
    pub zeroings: PendingZeroings,
    /// Held from the query of a lowering's target until the kernel has that size.
    lowering_lock: tokio::sync::Mutex<()>,
    pub(super) reader_scans: SharedScans,
}

impl Default for SizeChanges {
    fn default() -> Self {
        let (raises, lowerings) = (TaskTracker::new(), TaskTracker::new());
        // A closed tracker still accepts tasks, and its `wait` ends when it has none.
        raises.close();
        lowerings.close();
        Self {
            raises,
            lowerings,
            threads: PendingRequests::default(),
            truncating_thread: Default::default(),
            waiting_fills: TaskTracker::new(),
            zeroings: PendingZeroings::default(),
            lowering_lock: Default::default(),
            reader_scans: SharedScans::default(),
        }
    }
}

impl SizeChanges {
    /// Whether a call in progress may zero or truncate pages from a size that it has read.
    pub fn has_zeroing(&self) -> bool {
        !self.lowerings.is_empty() || !self.zeroings.list_start_offsets().is_empty()
    }

    pub fn add_current_thread(&self) -> impl Drop {
        self.threads.add_request(OwnThread::find_current())
    }
}

async fn wait_for_changes(changes: &TaskTracker) {
    if !changes.is_empty() {
        let _ = timeout(SIZE_CHANGE_TIMEOUT, changes.wait()).await;
    }
}

async fn wait_for_deadlock<F: Future<Output = bool>>(is_blocked: impl Fn() -> F) {
    let mut poll_count = 0;
    while poll_count < DEADLOCK_POLL_COUNT {
        sleep(PREEMPTION_DELAY).await;
        poll_count = if is_blocked().await {
            poll_count + 1
        } else {
            0
        };
    }
}

impl PageCache {
    /// Prepares the kernel for a reply with `attributes`, which were requested at `request_time`.
    pub async fn prepare_report(
        self: &Arc<Self>, attributes: &mut Attributes, request_time: Instant, inode_lock: InodeLock,
    ) -> RequestResult<()> {
        let growth = (self.begin_growth(attributes, request_time, inode_lock)).await;
        let is_shortened = {
            let mut state = self.state.lock();
            state.record_report(attributes.size_bytes, attributes.data_version, request_time);
            if state.may_have_stores() {
                // An upper bound: archivers skip the data of a file that reports no blocks.
                attributes.allocated_bytes = attributes.size_bytes;
            }
            state.is_shortened(attributes.size_bytes, request_time)
        };
        // The caller would truncate the pages at an unknown time, when the file may have grown again.
        if is_shortened && self.state.lock().may_use_pages() {
            self.truncate_pages().await?;
        } else if is_shortened {
            Box::pin(self.truncate_unused_pages()).await?;
        }
        self.raise_admitted_size(attributes, request_time, growth)
            .await
    }

    /// Gives the kernel the size that the file has with the appends of this mount. None is in progress meanwhile.
    pub async fn synchronize_size(self: &Arc<Self>) -> RequestResult<()> {
        let is_mappable = self.state.lock().is_mappable();
        let (_lock, inode_lock) = match is_mappable {
            true => self.lock_inode(InodeLock::NotHeld).await,
            false => (None, InodeLock::NotHeld),
        };
        let request_time = Instant::now();
        let attributes = self.client.get_attributes(self.inode).await?;
        self.raise_size(&attributes, request_time, inode_lock).await
    }

    /// Call it before [`Self::prepare_report`] for a reply that the kernel applies unconditionally.
    /// No raise then exceeds the size in `attributes` until the kernel has applied it.
    pub async fn reserve_size(&self, attributes: &mut Attributes) -> RequestResult<()> {
        let is_newest = self.state.lock().record_unconditional_reply(attributes);
        if !is_newest {
            *attributes = self.client.get_attributes(self.inode).await?;
            self.state.lock().record_unconditional_reply(attributes);
        }
        Ok(())
    }

    /// Lets cached reads reach the size in `attributes`.
    pub async fn raise_size(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant, inode_lock: InodeLock,
    ) -> RequestResult<()> {
        let growth = (self.begin_growth(attributes, request_time, inode_lock)).await;
        self.raise_admitted_size(attributes, request_time, growth)
            .await
    }

    async fn raise_admitted_size(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant, growth: Growth,
    ) -> RequestResult<()> {
        let Attributes {
            size_bytes,
            data_version,
            ..
        } = *attributes;
        let padding_offset = self
            .state
            .lock()
            .begin_raise(size_bytes, data_version, request_time);
        let Some(padding_offset) = padding_offset else {
            growth.finish_growth();
            return Ok(());
        };
        // After it has extended the size, a caller discards the pages of the new range.
        let (max_size_bytes, reply_timeout) = match growth.inode_lock {
            InodeLock::NotHeld | InodeLock::RarelyHeld(_) => (size_bytes, REPLY_TIMEOUT),
            _ => (size_bytes - 1, PREEMPTION_DELAY),
        };
        let is_conflicting =
            |reply: &SizeReply| !reply.is_write && reply.size_bytes <= max_size_bytes;
        if !matches!(growth.inode_lock, InodeLock::Held) && self.state.lock().may_use_pages() {
            self.wait_for_reply(reply_timeout, is_conflicting).await;
            // That reply may have fetched a newer size meanwhile. Every later one has at least this size.
            let is_smaller = |reply: &SizeReply| !reply.is_write && reply.size_bytes < size_bytes;
            self.wait_for_reply(reply_timeout, is_smaller).await;
        }
        self.drop_padding(padding_offset..size_bytes).await?;
        // After this raise, a truncation in progress would find its size unchanged, and keep the padded page.
        for offset in self.size_changes.zeroings.list_start_offsets() {
            if offset < padding_offset {
                self.drop_pages(offset..offset + 1).await?;
            }
        }
        self.wait_for_readers(size_bytes, None).await;
        self.send_raise(attributes, request_time).await?;
        growth.finish_growth();
        Ok(())
    }

    /// Notifies the kernel of a size whose raise has begun, unless a truncation has followed it.
    pub(super) async fn send_raise(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant,
    ) -> RequestResult<()> {
        let (size_bytes, data_version) = (attributes.size_bytes, attributes.data_version);
        let (cache, token) = (self.clone(), self.size_changes.raises.token());
        run_kernel_call(move || {
            let (_token, node) = (token, INodeNo(cache.inode.0));
            let _thread = cache.size_changes.add_current_thread();
            let is_outdated =
                cache
                    .state
                    .lock()
                    .is_outdated(size_bytes, data_version, request_time);
            if !is_outdated && cache.kernel.raise_size(node, size_bytes)? {
                let mut state = cache.state.lock();
                state.finish_raise(size_bytes, data_version, request_time);
            }
            Ok(())
        })
        .await
    }

    /// Raises the size to the admitted `size_bytes`, unless a truncation has lowered that. No padded page
    /// may be cached. After its reply, an extension then finds no range to zero.
    pub async fn prepare_extension(self: &Arc<Self>, size_bytes: u64) -> RequestResult<()> {
        let is_mappable = self.state.lock().is_mappable();
        if !is_mappable || size_bytes <= self.state.lock().get_min_size() {
            return Ok(());
        }
        let (cache, token) = (self.clone(), self.size_changes.raises.token());
        run_kernel_call(move || {
            let (_token, _thread) = (token, cache.size_changes.add_current_thread());
            let admitted_bytes = cache.state.lock().stable_size.get_admitted_size();
            if size_bytes <= admitted_bytes {
                (cache.kernel).raise_size(INodeNo(cache.inode.0), size_bytes)?;
            }
            Ok(())
        })
        .await
    }

    /// Does what [`Self::lower_size`] does, and waits until the kernel has truncated its pages.
    pub async fn truncate_pages(self: &Arc<Self>) -> RequestResult<()> {
        self.lower_size().await?;
        wait_for_changes(&self.size_changes.lowerings).await;
        Ok(())
    }

    /// Does the same for a file that may have no handle, and so can be deleted meanwhile.
    async fn truncate_unused_pages(self: &Arc<Self>) -> RequestResult<()> {
        // An open waits only briefly for a lowering, whose duration grows with its pages.
        self.drop_pages(WHOLE_FILE).await?;
        let result = self.truncate_pages().await;
        if self.state.lock().take_loopback_name() {
            tokio::spawn(LoopbackFile::remove_name(self.clone()));
        }
        match result {
            Err(RequestError(Errno::ESTALE)) => Ok(()),
            result => result,
        }
    }

    /// Lowers the kernel's size to the file's present one. Returns `false` if the mount cannot reach
    /// the file, or a call in progress keeps the kernel from accepting a size.
    pub async fn lower_size(self: &Arc<Self>) -> RequestResult<bool> {
        let _lock = self.size_changes.lowering_lock.lock().await;
        let (request_time, max_size_bytes) = (Instant::now(), self.state.lock().begin_lowering());
        let _lowering = scopeguard::guard((), |()| self.state.lock().end_lowering());
        let target = self.client.get_attributes(self.inode).await?;
        if target.size_bytes >= max_size_bytes {
            return Ok(true);
        }
        let is_truncating = !self.size_changes.lowerings.is_empty();
        (self.state.lock()).set_lowering_target(target, request_time, is_truncating);
        let Some(file) = LoopbackFile::find(self).await else {
            return Ok(false);
        };
        self.wait_for_reply(SIZE_CHANGE_TIMEOUT, |reply| {
            reply.size_bytes > target.size_bytes
        })
        .await;
        self.wait_for_unblocked_changes(&self.size_changes.raises)
            .await;
        self.drop_truncated_page(target.size_bytes).await;
        let lowering = self.send_lowering_target(&file, &target);
        let result = timeout(3 * SIZE_CHANGE_TIMEOUT, lowering).await;
        let is_lowered = matches!(result, Ok(Ok(())));
        if !is_lowered {
            tracing::warn!(?result, "cannot lower the kernel's size of {}", self.inode);
        }
        Ok(is_lowered)
    }

    /// Does the same for a fill. After its reply, a truncation accepts no size while it waits for that page.
    pub async fn lower_size_for_fill(self: &Arc<Self>) -> RequestResult<bool> {
        let _wait = self.size_changes.waiting_fills.token();
        let is_truncation_blocked = || async {
            let thread = *self.size_changes.truncating_thread.lock();
            let Some(thread) = thread
                .filter(|thread| self.has_only_waiting_fills() && thread.is_waiting_for_page())
            else {
                return false;
            };
            let call = thread.read_system_call(POLL_INTERVAL).await;
            call.is_some_and(|call| matches!(call.number, libc::SYS_truncate | libc::SYS_ftruncate))
        };
        tokio::select! {
            biased;
            result = self.lower_size() => result,
            () = wait_for_deadlock(is_truncation_blocked) => Ok(false),
        }
    }

    /// Call it before the reply to a truncation, which no raise to an older size may follow.
    pub async fn record_truncation(self: &Arc<Self>, attributes: &Attributes) {
        let size_bytes = attributes.size_bytes;
        let (new_range, old_version, padded_zeroing) = {
            let mut state = self.state.lock();
            let new_range = state.stable_size.get_admitted_size()..size_bytes;
            let old_version = state.get_newest_version();
            let zeroing = (state.has_padded_page() && !new_range.is_empty()).then(|| {
                (self.size_changes.zeroings).add_zeroing(new_range.clone(), old_version, true)
            });
            state.record_truncation(size_bytes, attributes.data_version);
            (new_range, old_version, zeroing)
        };
        self.drop_truncated_page(size_bytes).await;
        // A dirty page cannot be dropped before the reply. The kernel drops it if that changes its size.
        if !new_range.is_empty()
            && (padded_zeroing.is_some() || !self.raise_before_reply(size_bytes).await)
        {
            self.expect_zeroing_after(new_range, old_version);
        }
        self.racing_requests.record_reply();
        self.wait_for_unblocked_changes(&self.size_changes.raises)
            .await;
        self.wait_for_unblocked_changes(&self.size_changes.lowerings)
            .await;
    }

    /// Does what [`Self::prepare_extension`] does, and returns whether the kernel has `size_bytes`. The
    /// notification sets that size, and may then wait for a page that the truncation in progress blocks.
    async fn raise_before_reply(self: &Arc<Self>, size_bytes: u64) -> bool {
        let confirmation = async {
            sleep(LOCKED_PAGE_TIMEOUT).await;
            self.wait_for_kernel_size(size_bytes).await
        };
        tokio::select! {
            biased;
            result = self.prepare_extension(size_bytes) => result.is_ok(),
            result = timeout(REPLY_TIMEOUT, confirmation) => result == Ok(Some(())),
        }
    }

    /// Waits until the kernel's size is at least `size_bytes`. Returns `None` if the mount cannot reach the file.
    pub(super) async fn wait_for_kernel_size(self: &Arc<Self>, size_bytes: u64) -> Option<()> {
        let file = LoopbackFile::find(self).await?;
        while file.get_size().await.ok()? < size_bytes {
            sleep(POLL_INTERVAL).await;
        }
        Some(())
    }

    /// Does what [`wait_for_changes`] does, for a truncation or lowering that may block `changes`.
    async fn wait_for_unblocked_changes(&self, changes: &TaskTracker) {
        tokio::select! {
            biased;
            () = wait_for_changes(changes) => {}
            () = wait_for_deadlock(|| std::future::ready(self.are_changes_blocked())) => {}
        }
    }

    /// Whether each change has set the size, and now waits for a page whose request makes no progress:
    /// a fill that waits for a lowering, or a write-back that a truncation suspends.
    fn are_changes_blocked(&self) -> bool {
        let changes = &self.size_changes;
        let threads = changes.threads.list_values();
        threads.len() == changes.raises.len() + changes.lowerings.len()
            && self.has_only_waiting_fills()
            && (threads.iter()).all(|thread| thread.is_some_and(OwnThread::is_waiting_for_page))
    }

    fn has_only_waiting_fills(&self) -> bool {
        self.racing_requests.locked_ranges.list_values().len()
            <= self.size_changes.waiting_fills.len()
    }

    /// Call it once reads return the new bytes of `range`, which a write has not copied into the pages.
    /// Older kernels drop the overwritten pages before the request or not at all.
    pub async fn drop_written_pages(
        self: &Arc<Self>, range: &Range<u64>, is_append: bool,
    ) -> RequestResult<()> {
        loop {
            let affected_range = {
                let mut state = self.state.lock();
                state.record_write_end(range.end, is_append);
                state.get_affected_range(range)
            };
            self.drop_padding(affected_range).await?;
            let _lock = self.size_changes.lowering_lock.lock().await;
            self.wait_for_readers(range.end, None).await;
            // An append restores the size with which it began. After a lowering, a page may be padded again.
            let mut state = self.state.lock();
            if state.get_max_size() >= range.end {
                state.finish_write(range.end, is_append);
                return Ok(());
            }
        }
    }

    /// The kernel zeroes the page at a new `size_bytes` in place, also while a read copies its old bytes.
    /// If that page is dirty or being filled, its invalidation may wait for the caller.
    async fn drop_truncated_page(self: &Arc<Self>, size_bytes: u64) {
        let is_aligned = size_bytes.is_multiple_of(rustix::param::page_size() as u64);
        if !is_aligned && size_bytes < self.state.lock().get_max_size() {
            let page_end_offset = size_bytes.next_multiple_of(rustix::param::page_size() as u64);
            (self.client).mark_padding(self.inode, size_bytes..page_end_offset);
            let mut invalidation = self.start_invalidation(size_bytes..size_bytes + 1);
            let deadline = Instant::now() + SIZE_CHANGE_TIMEOUT;
            while timeout(PREEMPTION_DELAY, &mut invalidation).await.is_err()
                && !self.may_have_stores()
                && self.size_changes.waiting_fills.is_empty()
                && Instant::now() < deadline
            {}
        }
    }

    /// Drops the pages of `range` before the size rises to its end.
    async fn drop_padding(&self, range: Range<u64>) -> RequestResult<()> {
        wait_for_changes(&self.size_changes.lowerings).await;
        self.drop_pages(range).await
    }

    /// A read takes its page before it loads the size. So before that rises to `size_bytes`, one that
    /// has just received the padded page gets time to finish, and a known one is awaited. The calling
    /// `thread` has finished its own.
    pub async fn wait_for_readers(self: &Arc<Self>, size_bytes: u64, thread: Option<Caller>) {
        let padding_time = self.state.lock().find_padding_time(size_bytes, thread);
        if padding_time.is_some_and(|time| time.elapsed() < MAX_WAKE_UP_DELAY) {
            sleep(PREEMPTION_DELAY).await;
            self.state
                .lock()
                .padding_time
                .take_if(|time| Some(*time) == padding_time);
        }
        if self.state.lock().find_end_readers(size_bytes).is_some() {
            Box::pin(self.wait_for_end_readers(size_bytes, thread)).await;
        }
    }

    /// Repeats the lowering until the kernel has its target.
    async fn send_lowering_target(
        &self, file: &LoopbackFile, target: &Attributes,
    ) -> RequestResult<()> {
        // This also caches the file's path, whose first lookup would block all others.
        let size_bytes = file.get_size().await?;
        if self.state.lock().confirm_lowering(size_bytes) {
            return Ok(());
        }
        let start_attempt = || {
            let (file, invalidation) =
                (file.clone(), self.racing_requests.record_invalidation(0..0));
            let zeroing = (self.size_changes.zeroings).add_zeroing(
                target.size_bytes..u64::MAX,
                target.data_version,
                false,
            );
            self.size_changes.lowerings.spawn(async move {
                let (_invalidation, _zeroing) = (invalidation, zeroing);
                file.lower_size().await
            })
        };
        let (mut attempt, mut interval) = (start_attempt(), POLL_INTERVAL);
        loop {
            // An attempt that succeeds waits for the fill that may be waiting here.
            let (size_bytes, has_ended) = match timeout(interval, &mut attempt).await {
                Ok(result) => (result.map_err(|_| Errno::EIO)??, true),
                Err(_) => (file.get_size().await?, false),
            };
            if self.state.lock().confirm_lowering(size_bytes) {
                return Ok(());
            } else if has_ended {
                attempt = start_attempt();
            } else {
                // A query of the size makes the kernel ignore an attempt in progress.
                interval *= 2;
            }
        }
    }

    pub async fn wait_for_inode_lock(self: &Arc<Self>) {
        if let Some(file) = LoopbackFile::find(self).await {
            file.wait_for_inode_lock().await;
        }
    }

    /// Waits until the kernel has applied the latest unconditional reply, if that `is_conflicting`.
    /// Its caller holds the inode's lock until then.
    async fn wait_for_reply(
        self: &Arc<Self>, reply_timeout: Duration, is_conflicting: impl Fn(&SizeReply) -> bool,
    ) {
        let get_reply = || self.state.lock().unapplied_reply;
        let Some(reply) = get_reply().filter(is_conflicting) else {
            return;
        };
        let (cache, deadline) = (self.clone(), Instant::now() + reply_timeout);
        let mut lock_wait = tokio::spawn(async move {
            cache.wait_for_inode_lock().await;
            (cache.state.lock().unapplied_reply).take_if(|latest| *latest == reply);
        });
        while timeout(POLL_INTERVAL, &mut lock_wait).await.is_err()
            && get_reply() == Some(reply)
            && Instant::now() < deadline
        {}
    }
}
