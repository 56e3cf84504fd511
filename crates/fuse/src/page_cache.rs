//! Raises the kernel's size of an open file, and invalidates pages.
//!
//! The kernel cannot do the first safely. It pads the last cached page with zeros, and a read takes
//! its page before it loads the size, so a larger size turns the padding into data. It also ignores
//! the size in a reply that overlaps any other change of the inode, so a read can end early.
//!
//! Therefore, before any reply reports a larger size, the mount
//! 1. invalidates the pages, after which no read can take a padded one,
//! 2. waits for a grace period, after which no read that took one has yet to load the size,
//! 3. stores the new last byte, which raises the size unconditionally.
//!
//! `splice` takes a cached page without any request, so the grace period covers every thread whose
//! process has a descriptor of the file.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, INodeNo};
use rustc_hash::FxBuildHasher;
use shinglefs_client::Access;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::caller::wait_for_grace_period;
use crate::convert::{MIN_PAGE_BYTES, RequestResult};
use crate::dispatch::MountState;
use crate::kernel_files::KernelFile;

const SIZE_LOCK_COUNT: usize = 1024;

/// Serializes the changes of each file's size in the kernel. Inodes share the locks.
pub struct SizeLocks([Arc<Mutex<()>>; SIZE_LOCK_COUNT]);

impl Default for SizeLocks {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::default()))
    }
}

impl SizeLocks {
    pub async fn lock_inode(&self, inode: InodeId) -> OwnedMutexGuard<()> {
        let index = FxBuildHasher.hash_one(inode) as usize % SIZE_LOCK_COUNT;
        self.0[index].clone().lock_owned().await
    }
}

/// The thread that waits for a request, and when the request arrived.
#[derive(Clone, Copy)]
pub struct Caller {
    pub thread_id: u32,
    pub request_time: Instant,
}

impl Caller {
    pub fn new(thread_id: u32) -> Self {
        Self {
            thread_id,
            request_time: Instant::now(),
        }
    }
}

/// Attributes whose size cannot become out of date in the kernel until this is dropped.
pub struct PinnedAttributes {
    pub attributes: Attributes,
    _guard: Option<OwnedMutexGuard<()>>,
}

impl From<Attributes> for PinnedAttributes {
    fn from(attributes: Attributes) -> Self {
        Self {
            attributes,
            _guard: None,
        }
    }
}

impl MountState {
    /// Returns `attributes` as the reply to a `LOOKUP` or a `GETATTR` may report them, once the
    /// kernel has their size.
    pub async fn prepare_size_report(
        &self, caller: Caller, mut attributes: Attributes,
    ) -> RequestResult<Attributes> {
        if self.observe_size(caller, &mut attributes) {
            let _guard = self.size_locks.lock_inode(attributes.inode).await;
            self.raise_size(caller, &mut attributes).await?;
        }
        Ok(attributes)
    }

    /// Raises the kernel's size if `attributes`, which lack the buffered writes, have a larger one.
    pub async fn raise_size_if_due(
        &self, caller: Caller, attributes: Attributes,
    ) -> RequestResult<()> {
        let is_raise_due = |file: &mut KernelFile| file.is_raise_due(attributes.size_bytes);
        if self
            .kernel_files
            .access_file(attributes.inode, is_raise_due)
            == Some(true)
        {
            self.prepare_size_report(caller, attributes).await?;
        }
        Ok(())
    }

    /// Does what [`Self::prepare_size_report`] does for `SETATTR`, `LINK` and `CREATE`. The kernel applies their size even if it is
    /// out of date, so a later raise waits for the reply, and for the caller to apply it.
    pub async fn pin_size_report(
        &self, caller: Caller, mut attributes: Attributes,
    ) -> RequestResult<PinnedAttributes> {
        let guard = self.size_locks.lock_inode(attributes.inode).await;
        self.raise_size(caller, &mut attributes).await?;
        self.kernel_files
            .access_file(attributes.inode, |file| file.pin_size(caller.thread_id));
        Ok(PinnedAttributes {
            attributes,
            _guard: Some(guard),
        })
    }

    /// Records that a write raises the kernel's size to the end of `range`. Returns `false`, and does
    /// nothing, if the mount must invalidate pages first.
    pub fn try_extend_size(&self, inode: InodeId, range: Range<u64>, is_append: bool) -> bool {
        let is_invalidation_due = self.kernel_files.access_file(inode, |file| {
            if !file.is_invalidation_due() {
                file.extend_local_size(range, is_append);
            }
            file.is_invalidation_due()
        });
        is_invalidation_due != Some(true)
    }

    /// Call it once reads return the new bytes of `range`, and keep the result until the reply to
    /// the `WRITE` or `FALLOCATE` is sent, after which the thread `thread_id` raises the size.
    pub async fn prepare_local_change(
        &self, thread_id: u32, inode: InodeId, range: Range<u64>, is_append: bool,
    ) -> RequestResult<Option<OwnedMutexGuard<()>>> {
        if self.try_extend_size(inode, range.clone(), is_append) {
            return Ok(None);
        }
        let guard = self.size_locks.lock_inode(inode).await;
        // Older kernels drop the overwritten pages before the request or not at all, so a cached
        // read could keep the old bytes after the write has returned.
        self.invalidate_range(inode, range.start, range.end - range.start)
            .await?;
        let begin_extension = |file: &mut KernelFile| file.begin_extension(&range, is_append);
        let try_finish_extension = |file: &mut KernelFile| {
            // A fill has relied on a smaller size meanwhile, which this append undoes.
            if is_append && range.start > file.get_max_size_bytes() {
                return false;
            }
            if file.is_raise_due(range.end) {
                file.extending_thread_id = Some(thread_id);
            }
            file.extend_local_size(range.clone(), is_append);
            true
        };
        loop {
            if let Some(Some(offset)) = self.kernel_files.access_file(inode, begin_extension) {
                self.retire_pages(inode, offset).await?;
            }
            if self.kernel_files.access_file(inode, try_finish_extension) != Some(false) {
                return Ok(Some(guard));
            }
        }
    }

    /// Corrects an outdated size in `attributes`, and returns whether the kernel may have a smaller one.
    fn observe_size(&self, caller: Caller, attributes: &mut Attributes) -> bool {
        let is_behind = self.kernel_files.access_file(attributes.inode, |file| {
            // The mount may lack the permission to list the descriptors of this thread.
            if file.is_invalidation_due() {
                file.add_thread(caller.thread_id);
            }
            attributes.size_bytes = file.observe_size(attributes, caller.request_time);
            file.extending_thread_id
                .take_if(|thread_id| *thread_id == caller.thread_id);
            if !file.has_handle() {
                file.add_possible_size(attributes.size_bytes);
            }
            file.extending_thread_id.is_some() || file.is_raise_due(attributes.size_bytes)
        });
        is_behind == Some(true)
    }

    /// The caller holds the size lock, so a write on this mount invalidates the stored byte later.
    async fn raise_size(&self, caller: Caller, attributes: &mut Attributes) -> RequestResult<()> {
        let (files, inode) = (&self.kernel_files, attributes.inode);
        if let Some(Some(thread_id)) = files.access_file(inode, |file| file.extending_thread_id) {
            wait_for_grace_period(vec![thread_id]).await;
            files.access_file(inode, |file| file.extending_thread_id = None);
        }
        if !self.observe_size(caller, attributes) {
            return Ok(());
        }
        let last_offset = attributes.size_bytes - 1;
        let file = self.client.open_file(inode, Access::ReadOnly).await?;
        self.retire_pages(inode, 0).await?;
        // Only a stored byte at the start of a page makes that page valid, and padded.
        let is_page_created = last_offset.is_multiple_of(MIN_PAGE_BYTES as u64);
        let resize_time = files.access_file(inode, |file| {
            file.has_cached_bytes = true;
            file.may_have_pages |= is_page_created;
            file.resize_time
        });
        let last_byte = file.read(last_offset, 1).await;
        // After a resize on this mount, a mapping may already hold a newer byte.
        let _guard = self.truncation_locks.lock_inode(inode).await;
        let is_still_due = |file: &mut KernelFile| {
            file.add_possible_size(attributes.size_bytes);
            file.resize_time == resize_time.flatten() && file.is_raise_due(attributes.size_bytes)
        };
        if files.access_file(inode, is_still_due) != Some(true) {
            return Ok(());
        }
        match last_byte {
            // The file has been truncated since.
            Ok(buffers) if buffers.iter().all(|buffer| buffer.is_empty()) => return Ok(()),
            Ok(buffers) => {
                if is_page_created {
                    self.record_page_bases(
                        &file,
                        attributes,
                        last_offset..last_offset + 1,
                        &buffers,
                    );
                }
                let (node, byte) = (INodeNo(inode.0), buffers.concat());
                self.notify_kernel(move |notifier| notifier.store(node, last_offset, &byte))
                    .await?;
            }
            // An unreadable byte fails the read that needs it, and not this request.
            Err(_) => {}
        }
        files.access_file(inode, |file| {
            if file.is_raise_due(attributes.size_bytes) {
                file.set_reported_size(attributes);
            }
            file.padding_count += u64::from(is_page_created);
            file.has_cached_bytes = file.may_have_pages;
        });
        Ok(())
    }

    /// Invalidates the pages from `offset`, and waits until no thread can use their padding or apply
    /// an older size.
    async fn retire_pages(&self, inode: InodeId, offset: u64) -> RequestResult<()> {
        let files = &self.kernel_files;
        let padding_count = files
            .access_file(inode, |file| file.padding_count)
            .unwrap_or(0);
        self.invalidate_pages(inode, offset).await?;
        let thread_ids = files.access_file(inode, |file| {
            file.is_in_grace_period = true;
            file.thread_ids.clone()
        });
        scopeguard::defer! {
            files.access_file(inode, |file| file.is_in_grace_period = false);
        }
        let mut thread_ids = thread_ids.unwrap_or_default();
        if padding_count > 0 {
            thread_ids.extend(self.descriptor_holders.list_threads(inode.0).await);
        }
        wait_for_grace_period(thread_ids).await;
        files.access_file(inode, |file| {
            file.padding_count = file.padding_count.saturating_sub(padding_count);
            // The caller holds the size lock, so no size has been pinned since.
            file.has_pinned_size = false;
        });
        Ok(())
    }

    /// Makes the kernel write back and drop the file's pages from the one that holds `offset`.
    pub async fn invalidate_pages(&self, inode: InodeId, offset: u64) -> RequestResult<()> {
        if self
            .kernel_files
            .access_file(inode, |file| file.may_have_pages)
            == Some(false)
        {
            return Ok(());
        }
        self.invalidate_range(inode, offset, 0).await
    }

    /// Does the same for the pages of a range. A `length_bytes` of 0 extends it to the end.
    pub async fn invalidate_range(
        &self, inode: InodeId, offset: u64, length_bytes: u64,
    ) -> RequestResult<()> {
        let node = INodeNo(inode.0);
        self.notify_kernel(move |notifier| {
            notifier.inval_inode(node, offset as i64, length_bytes as i64)
        })
        .await
    }

    /// Uses its own thread: the kernel waits for reads and write-backs, which need the runtime.
    pub async fn notify_kernel(
        &self, notify: impl FnOnce(fuser::Notifier) -> std::io::Result<()> + Send + 'static,
    ) -> RequestResult<()> {
        let notifier = self.notifier.wait().clone();
        let result = tokio::task::spawn_blocking(move || notify(notifier)).await;
        Ok(result.map_err(|_| Errno::EIO)?.map_err(Errno::from)?)
    }
}
