//! Keeps the kernel's pages of one regular file coherent with the client.
//!
//! A direct read pins the pages of its buffer. If those belong to a mapping, dropping them loses the
//! bytes of that read. So pages are dropped only if their content is outdated.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use fuser::INodeNo;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_client::{Client, File};
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::{Error, InodeId};
use tokio::task::JoinHandle;

use crate::cache::lock_handoff::LockHandoffs;
use crate::cache::loopback_file::LoopbackFile;
use crate::cache::open_record::OpenRecord;
use crate::cache::racing_requests::RacingRequests;
use crate::cache::size::SizeChanges;
use crate::cache::state::{CacheState, Invalidation};
use crate::cache::write_leases::Openers;
use crate::context::callers::Caller;
use crate::convert::RequestResult;
use crate::kernel::notify::{Kernel, run_kernel_call};

pub use shinglefs_protocol::range_lease::WHOLE_FILE;

/// Returns the pages that `range` overlaps, if any.
pub fn round_to_pages(range: &Range<u64>) -> Option<Range<u64>> {
    let page_bytes = rustix::param::page_size() as u64;
    let end = range.end.checked_next_multiple_of(page_bytes);
    (!range.is_empty()).then(|| range.start - range.start % page_bytes..end.unwrap_or(u64::MAX))
}

pub struct PageCache {
    pub inode: InodeId,
    pub state: Mutex<CacheState>,
    pub client: Client,
    pub kernel: Arc<Kernel>,
    pub size_changes: LazyLock<Box<SizeChanges>>,
    pub racing_requests: LazyLock<Arc<RacingRequests>>,
    pub openers: Openers,
    pub lock_handoffs: LockHandoffs,
    pub open_record: OpenRecord,
    /// Whether a truncation or `fallocate` has had an unknown outcome, for which the kernel drops no pages.
    has_abandoned_change: AtomicBool,
    /// An open or a lock must not return while another still drops the outdated pages.
    revalidation_lock: tokio::sync::Mutex<()>,
}

pub struct ChangeGuard<'a> {
    cache: &'a Arc<PageCache>,
    removed_range: Range<u64>,
}

impl ChangeGuard<'_> {
    /// Any error in `result` but a refusal leaves the outcome unknown, so the change counts as abandoned.
    pub fn finish_change<T>(self, result: &Result<T, Error>) {
        if matches!(result, Ok(_) | Err(Error::File(_))) {
            std::mem::forget(self);
        }
    }
}

impl Drop for ChangeGuard<'_> {
    fn drop(&mut self) {
        let (cache, range) = (self.cache.clone(), self.removed_range.clone());
        cache.has_abandoned_change.store(true, Ordering::Relaxed);
        if !range.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            cache.client.invalidate_extents(cache.inode);
            runtime.spawn(async move {
                // The change may have been committed already, or may follow the next fill.
                cache.start_invalidation(range.clone());
                cache.client.wait_for_abandoned_changes(cache.inode).await;
                cache.drop_pages(range).await
            });
        }
    }
}

impl PageCache {
    pub fn new(client: Client, kernel: Arc<Kernel>, attributes: &Attributes) -> Self {
        Self {
            inode: attributes.inode,
            state: Mutex::new(CacheState::new(
                attributes.size_bytes,
                attributes.data_version,
            )),
            client,
            kernel,
            size_changes: LazyLock::default(),
            racing_requests: LazyLock::default(),
            openers: Openers::default(),
            lock_handoffs: LockHandoffs::default(),
            open_record: OpenRecord::default(),
            has_abandoned_change: AtomicBool::new(false),
            revalidation_lock: Default::default(),
        }
    }

    /// Drops the pages that may lack a change of which `file` knows, as an open or a lock must.
    pub async fn revalidate_pages(&self, file: &File) -> RequestResult<()> {
        let _lock = self.revalidation_lock.lock().await;
        if self.state.lock().has_pages_without_base {
            self.drop_pages(WHOLE_FILE).await?;
            self.state.lock().has_pages_without_base = false;
        }
        let data_version = file.get_cached_attributes().data_version;
        let old = self.state.lock().fingerprint;
        if old.is_none_or(|old| old.data_version < data_version) {
            let mut new = file.get_fingerprint();
            let has_pages = self.state.lock().has_pages();
            let is_current = match old.filter(|_| self.may_have_stores()) {
                Some(old) => {
                    file.is_local_change(old.data_version, new.data_version)
                        .await
                }
                None => !has_pages,
            };
            if !is_current {
                let unchanged_bytes;
                (unchanged_bytes, new) = file.compare_fingerprint(old.unwrap_or_default()).await?;
                let changed_ranges = match old.filter(|_| self.may_have_stores()) {
                    Some(old) => self.list_changed_pages(file, old.data_version).await?,
                    None => vec![WHOLE_FILE],
                };
                for range in changed_ranges {
                    self.drop_pages(range.start.max(unchanged_bytes)..range.end)
                        .await?;
                }
            }
            self.state.lock().fingerprint = Some(new);
        }
        file.raise_page_version(data_version);
        Ok(())
    }

    /// The change counts as abandoned unless [`ChangeGuard::finish_change`] is called.
    pub fn begin_change(self: &Arc<Self>, removed_range: Range<u64>) -> ChangeGuard<'_> {
        ChangeGuard {
            cache: self,
            removed_range,
        }
    }

    /// Returns the pages that other mounts or abandoned requests may have changed after `data_version`.
    /// While the leases of `file` are intact, each truncation or hole of another mount has dropped its pages.
    async fn list_changed_pages(
        &self, file: &File, data_version: u64,
    ) -> RequestResult<Vec<Range<u64>>> {
        if self.has_abandoned_change.load(Ordering::Relaxed) || !file.has_intact_leases() {
            return Ok(vec![WHOLE_FILE]);
        }
        let ranges = file.list_remote_ranges(data_version).await?;
        Ok(Vec::from_iter(RangeSet::from_iter(
            ranges.iter().filter_map(round_to_pages),
        )))
    }

    /// Whether `descriptor` of `thread` refers to this file. It blocks.
    pub fn has_descriptor(&self, thread: Caller, descriptor: u32) -> bool {
        (thread.identify_file(descriptor))
            .is_some_and(|(device, number)| self.has_identity(device, number))
    }

    /// The kernel has the inode id as the number after a `LOOKUP`.
    pub fn has_identity(&self, device: (u32, u32), inode_number: u64) -> bool {
        device == self.kernel.loopback.mount_point.device
            && [self.inode.0, self.inode.to_number()].contains(&inode_number)
    }

    pub fn may_have_stores(&self) -> bool {
        self.state.lock().may_have_stores()
    }

    /// Moves the stores to the file's mappings into the write buffer.
    pub async fn collect_stores(self: &Arc<Self>, range: Range<u64>) -> RequestResult<()> {
        if !self.may_have_stores() {
            return Ok(());
        }
        let _permit = self.kernel.write_back_permits.acquire().await;
        let cache = self.clone();
        if self.kernel.features.is_flush_optional
            && !run_kernel_call(move || Ok(cache.has_write_lease())).await?
            && let Some(file) = LoopbackFile::find(self).await
            && file.write_back_pages(range.clone()).await.is_ok()
        {
            return self.wait_for_write_backs().await;
        }
        self.drop_pages(range).await
    }

    /// Runs [`Self::drop_pages`] for a caller that cannot wait without a limit.
    pub fn start_invalidation(
        self: &Arc<Self>, range: Range<u64>,
    ) -> JoinHandle<RequestResult<()>> {
        let cache = self.clone();
        tokio::spawn(async move { cache.drop_pages(range).await })
    }

    /// Drops the pages that overlap `range`, and waits until their stores are in the write buffer.
    pub async fn drop_pages(&self, range: Range<u64>) -> RequestResult<()> {
        self.drop_pages_with_hook(range, || ()).await
    }

    /// Does the same, and calls `hook` on the thread that then enters the kernel.
    pub async fn drop_pages_with_hook(
        &self, range: Range<u64>, hook: impl FnOnce() + Send + 'static,
    ) -> RequestResult<()> {
        let Some(invalidation) = self.state.lock().begin_invalidation(range.clone()) else {
            return Ok(());
        };
        self.run_invalidation(invalidation, range, hook).await
    }

    pub async fn run_invalidation(
        &self, invalidation: Invalidation, range: Range<u64>, hook: impl FnOnce() + Send + 'static,
    ) -> RequestResult<()> {
        let _invalidation = self.racing_requests.record_invalidation(range);
        let (kernel, node) = (self.kernel.clone(), INodeNo(self.inode.0));
        let length_bytes = invalidation.length_bytes.unwrap_or(0);
        run_kernel_call(move || {
            hook();
            kernel.invalidate_pages(node, invalidation.offset, length_bytes)
        })
        .await?;
        self.wait_for_write_backs().await?;
        self.state.lock().finish_invalidation(invalidation);
        Ok(())
    }

    /// Does the same as [`Self::wait_for_write_backs`] for a request without the inode's lock. Another
    /// thread's `fsync`, `close` or truncation holds write-backs outside the queue, until it releases that.
    pub async fn wait_for_suspended_write_backs(self: &Arc<Self>) -> RequestResult<()> {
        if self.may_have_stores()
            && !self.kernel.features.is_write_back_awaited
            && let Some(file) = LoopbackFile::find(self).await
        {
            file.wait_for_inode_lock().await;
        }
        self.wait_for_write_backs().await
    }

    /// Waits until the pages that the kernel counts as written are in the write buffer.
    pub async fn wait_for_write_backs(&self) -> RequestResult<()> {
        if self.may_have_stores() && !self.kernel.features.is_write_back_awaited {
            // The kernel sends a page's second write-back only after the reply to its first.
            for _ in 0..2 {
                self.kernel.wait_for_requests().await?;
                self.client.wait_for_write_backs(self.inode).await;
            }
        }
        Ok(())
    }
}
