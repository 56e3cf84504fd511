//! One handle of a regular file, and the requests that read or commit through it.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, LockOwner, OpenFlags, RequestId};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use shinglefs_client::{Access, Client, ErrorReport, File, Record, SeekTarget};
use shinglefs_protocol::file::Attributes;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::{PageCache, WHOLE_FILE};
use crate::cache::size::{InodeLock, SIZE_CHANGE_TIMEOUT};
use crate::cache::state::HandleMode;
use crate::context::callers::{Caller, SLEEP_TIMEOUT};
use crate::context::write_calls::{WholeAppends, WriteCall};
use crate::convert::{RequestResult, has_flag};
use crate::mount::capabilities::KernelFeatures;
use crate::requests::accounting::UnflushedWrites;
use crate::requests::dispatch::poll_or_spawn;
use crate::requests::write::append_order::AppendOrder;

/// A thread that has closed the last descriptor of a handle releases it within this time.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(250);

pub struct OpenFile {
    pub file: File,
    pub cache: Arc<PageCache>,
    pub mode: HandleMode,
    pub flags: OpenFlags,
    /// With the id of the request that has opened the handle. It is removed before the reply to the release.
    pub record: Mutex<Option<(RequestId, Record)>>,
    pub append_order: AppendOrder,
    pub unflushed_writes: UnflushedWrites,
    pub fills: TaskTracker,
    /// The announced closes, and the release.
    close_count: AtomicU64,
    pub whole_appends: WholeAppends,
    pub opener: OnceLock<Caller>,
    /// It outlasts the thread.
    pub opener_process_id: OnceLock<i32>,
    pub open_time: Instant,
    /// Whether its `CREATE` has had `O_TRUNC`. An `OPEN` lacks that flag, and precedes a `SETATTR`.
    pub is_opened_for_rewrite: bool,
    /// Whether the open or any write has had `O_DIRECT`, or a write that bypasses the cache has failed.
    pub may_undo_write: AtomicBool,
    /// The data version at the handle's open, or at its latest lock or correction of the kernel's size.
    pub known_version: AtomicU64,
}

impl OpenFile {
    pub fn new(file: File, cache: Arc<PageCache>, mode: HandleMode, flags: OpenFlags) -> Self {
        cache.state.lock().add_handle(mode);
        if mode.is_mappable {
            file.set_page_invalidator(Arc::<PageCache>::downgrade(&cache));
        }
        Self {
            known_version: file.get_cached_attributes().data_version.into(),
            file,
            cache,
            mode,
            flags,
            record: Mutex::default(),
            append_order: AppendOrder::default(),
            unflushed_writes: UnflushedWrites::default(),
            fills: TaskTracker::new(),
            close_count: AtomicU64::new(0),
            whole_appends: WholeAppends::default(),
            opener: OnceLock::new(),
            opener_process_id: OnceLock::new(),
            open_time: Instant::now(),
            is_opened_for_rewrite: has_flag(flags, OFlags::TRUNC),
            may_undo_write: has_flag(flags, OFlags::DIRECT).into(),
        }
    }

    /// Brings the kernel's pages and size up to the version that an open or a lock has returned (P3).
    pub async fn revalidate_cache(&self) -> RequestResult<()> {
        let (request_time, attributes) = (Instant::now(), self.file.get_cached_attributes());
        let old_version = (self.known_version).swap(attributes.data_version, Ordering::Relaxed);
        self.update_record();
        self.cache.revalidate_pages(&self.file).await?;
        // The kernel copies an append through a cached handle into the pages at its own size.
        if self.mode.is_cached
            && self.file.access() == Access::ReadWrite
            && attributes.size_bytes < self.cache.state.lock().get_max_size()
            && !self
                .file
                .is_local_change(old_version, attributes.data_version)
                .await
        {
            self.cache.truncate_pages().await?;
        }
        self.cache
            .raise_size(&attributes, request_time, InodeLock::NotHeld)
            .await
    }

    pub async fn read_directly(
        &self, range: Range<u64>, features: KernelFeatures, thread: Option<Caller>,
    ) -> RequestResult<Vec<Bytes>> {
        let _request = self.cache.kernel.direct_reads.add_request(thread);
        // Such a kernel does not write the range back for a handle that bypasses its pages.
        if !features.is_direct_handle_mappable && !self.mode.is_cached {
            self.cache.collect_stores(range.clone()).await?;
        }
        let length_bytes = (range.end - range.start) as usize;
        let buffers = self.file.read(range.start, length_bytes).await?;
        if self.cache.may_have_stores() {
            self.file.wait_for_dropped_pages(&range).await;
        }
        Ok(buffers)
    }

    /// Bounds the memory of the client's page bases, because the kernel reports no eviction.
    pub fn retire_page_bases(self: &Arc<Self>) {
        if self.file.begin_base_retirement() {
            let open = self.clone();
            tokio::spawn(async move {
                // If pages remain without a base, their merge fails and reports that.
                let _ = open.cache.drop_pages(WHOLE_FILE).await;
                open.file.finish_base_retirement();
            });
        }
    }

    /// Reads into the kernel's page cache.
    pub async fn fill_pages(
        self: &Arc<Self>, range: Range<u64>, thread: Option<Caller>,
    ) -> RequestResult<Vec<Bytes>> {
        self.cache.record_fill(range.clone());
        let _request = self
            .cache
            .racing_requests
            .locked_ranges
            .add_request(range.clone());
        self.cache.state.lock().may_be_mapped |= self.mode.is_mappable;
        let _fill = self.fills.token();
        self.cache.state.lock().record_absent_pages(&range);
        // An open that makes the file mappable after this drops the pages.
        self.cache.state.lock().add_pages(range.end);
        let (request_time, is_last) = (Instant::now(), self.cache.is_last_fill(&range));
        if is_last {
            // It updates the cached attributes. Cached bytes stay readable while their shard is down.
            let query = self.cache.client.get_attributes(self.cache.inode);
            let _ = timeout(SIZE_CHANGE_TIMEOUT, Box::pin(query)).await;
        }
        let mut lease = None;
        if self.cache.state.lock().is_mappable() {
            lease = Some(self.file.lease_pages(range.clone()).await);
        }
        if is_last {
            let attributes = self.file.get_cached_attributes();
            Box::pin((self.cache).raise_size_for_fill(&range, attributes, request_time)).await;
        }
        let buffers = self.read_pages(range.clone(), thread).await?;
        drop(lease);
        self.cache.protect_fill(&range, &buffers).await;
        Ok(buffers)
    }

    /// A short result ends at or above the kernel's size, if that can be lowered.
    async fn read_pages(
        self: &Arc<Self>, range: Range<u64>, thread: Option<Caller>,
    ) -> RequestResult<Vec<Bytes>> {
        let mut may_lower_size = true;
        loop {
            let size_bytes = self.cache.state.lock().add_pages(range.end);
            let get_max_size = || self.cache.state.lock().get_max_size();
            let buffers = self.file.fill_pages(range.clone(), get_max_size).await?;
            self.retire_page_bases();
            let end_offset = range.start + buffers.iter().map(Bytes::len).sum::<usize>() as u64;
            if end_offset == range.end {
                return Ok(buffers);
            }
            let is_padding_hidden = {
                let mut state = self.cache.state.lock();
                if self.mode.is_cached {
                    state.record_padding_reader(thread);
                }
                state.record_short_fill(end_offset)
            };
            if is_padding_hidden {
                return Ok(buffers);
            }
            // After a failed readahead, the kernel requests the page that it needs by itself.
            let is_beyond_end = end_offset == range.start
                && range.start > self.file.get_cached_attributes().size_bytes;
            if range.end - range.start > rustix::param::page_size() as u64
                && (is_beyond_end || !may_lower_size)
            {
                return Err(Errno::ENODATA.into());
            }
            // The kernel takes its size from the short fill, unless another change overlaps it.
            if !may_lower_size {
                return Ok(buffers);
            }
            // Otherwise the file has grown during the fill.
            if end_offset < size_bytes {
                may_lower_size = self.cache.lower_size_for_fill().await?;
            }
        }
    }

    pub async fn seek_file(&self, offset: u64, target: SeekTarget) -> RequestResult<u64> {
        self.cache.collect_stores(offset..u64::MAX).await?;
        self.file.flush_stores().await?;
        Ok(self.file.seek(offset, target).await?)
    }

    /// After a direct write has failed, the kernel truncates the file to its own size, which may lack
    /// other mounts' changes. That request is the same as for `ftruncate`, and its result is ignored.
    /// But only `ftruncate` `is_announced` by a query of the capabilities.
    ///
    /// Returns the attributes if the truncation must be answered without being performed.
    pub async fn check_truncation(
        self: &Arc<Self>, client: &Client, thread: Option<Caller>, size_bytes: u64,
        is_announced: bool,
    ) -> RequestResult<Option<Attributes>> {
        let is_ambiguous = (self.may_undo_write.load(Ordering::Relaxed)
            || !self.mode.is_cached && !is_announced)
            && self.cache.state.lock().may_have_size(size_bytes);
        if let Some(thread) = thread
            && let Some(call) = thread.read_system_call(SLEEP_TIMEOUT).await
        {
            if call.number == libc::SYS_ftruncate || thread.is_dumping_core() {
                return Ok(None);
            } else if matches!(call.number, libc::SYS_io_submit | libc::SYS_io_uring_enter)
                || WriteCall::new(call).is_some()
            {
                return Err(Errno::ECANCELED.into());
            }
        }
        if !is_ambiguous {
            return Ok(None);
        }
        let request_time = Instant::now();
        let attributes = client.get_attributes(self.cache.inode).await?;
        if attributes.size_bytes == size_bytes {
            self.cache.record_truncation(&attributes).await;
            Ok(Some(attributes))
        } else if !self.has_remote_change(attributes.data_version).await {
            Ok(None)
        } else {
            self.correct_kernel_size(&attributes, request_time).await?;
            Err(Errno::ESTALE.into())
        }
    }

    /// Whether another mount has changed the file between the handle's known version and `data_version`.
    pub async fn has_remote_change(&self, data_version: u64) -> bool {
        let known_version = self.known_version.load(Ordering::Relaxed);
        !self.file.is_local_change(known_version, data_version).await
    }

    pub fn raise_known_version(&self, data_version: u64) {
        (self.known_version).fetch_max(data_version, Ordering::Relaxed);
        self.update_record();
    }

    /// Makes a repetition of a refused truncation unambiguous. Until the reply, the kernel accepts no
    /// lower size and writes back no page.
    async fn correct_kernel_size(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant,
    ) -> RequestResult<()> {
        if self.cache.may_have_stores() {
            return Ok(());
        }
        self.cache
            .raise_size(attributes, request_time, InodeLock::MayBeHeld)
            .await?;
        let (open, data_version) = (self.clone(), attributes.data_version);
        let is_lower = attributes.size_bytes < self.cache.state.lock().get_max_size();
        poll_or_spawn(async move {
            if !is_lower || matches!(open.cache.lower_size().await, Ok(true)) {
                open.raise_known_version(data_version);
            }
        });
        Ok(())
    }

    /// Every close sends a `FLUSH`, the only request that names the owner of its `fcntl` locks.
    pub async fn flush_descriptor(self: &Arc<Self>, owner: LockOwner) -> RequestResult<()> {
        let flush_result = match self.file.access() {
            Access::ReadWrite => self.file.flush().await,
            Access::ReadOnly => self
                .file
                .confirm_locks()
                .await
                .and(self.file.flush_stores().await),
        };
        if flush_result.is_err() {
            self.file.record_error_report(ErrorReport::Close);
        }
        let result = flush_result.and(self.file.release_owner_locks(owner.0).await);
        if self.file.has_locks() {
            self.announce_close().await;
        }
        Ok(result?)
    }

    /// Makes conflicting requests wait for the `RELEASE` that follows if this `close` is the last one.
    async fn announce_close(self: &Arc<Self>) {
        let close_count = self.close_count.fetch_add(1, Ordering::Relaxed) + 1;
        self.file.announce_close(true).await;
        let (open, fills) = (Arc::downgrade(self), self.fills.clone());
        tokio::spawn(async move {
            // The kernel sends it only after the handle's readahead has ended.
            fills.close();
            fills.wait().await;
            tokio::time::sleep(RELEASE_TIMEOUT).await;
            if let Some(open) = open.upgrade()
                && open.close_count.load(Ordering::Relaxed) == close_count
            {
                open.file.announce_close(false).await;
            }
        });
    }

    /// Fails if a writer would take `size_bytes` for the end of bytes that have been dropped.
    pub fn check_size(&self, size_bytes: u64) -> RequestResult<()> {
        match self.file.access() {
            Access::ReadWrite => Ok(self.file.check_read(&(size_bytes..u64::MAX))?),
            Access::ReadOnly => Ok(()),
        }
    }

    pub async fn close_file(&self) {
        let inode = self.cache.inode;
        let is_announced = self.close_count.fetch_add(1, Ordering::Relaxed) > 0;
        if self.file.has_locks() {
            // `close` and `munmap` have written the pages back. The locks must end also after a
            // failure, which has been logged.
            let _ = self.cache.wait_for_write_backs().await;
        }
        if let Err(error) = self.file.close().await {
            tracing::warn!(%error, "the last close of {inode} failed");
            // The cached pages may hold bytes that were never committed.
            self.cache.state.lock().fingerprint = None;
        }
        if is_announced {
            self.file.announce_close(false).await;
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(thread) = self.opener.get().filter(|_| self.mode.is_mappable) {
            self.cache.openers.remove_thread(*thread);
        }
        self.cache.open_record.close_handle(self.file.id());
        let mut state = self.cache.state.lock();
        state.remove_handle(self.mode);
        if state.take_loopback_name()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(LoopbackFile::remove_name(self.cache.clone()));
        }
    }
}
