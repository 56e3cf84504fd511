//! Keeps the kernel's pages and size of one regular file coherent with the client.
//!
//! The kernel pads the last cached page with zeros, which a larger size turns into data. It ignores the
//! size in a reply that overlaps another change of the inode, and drops all pages if it accepts a new
//! one. So before a reply reports a larger size, the mount drops the padded page and raises the size.
//!
//! Invariant: nothing here waits for a process to run, only for requests that the mount answers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use parking_lot::Mutex;
use shinglefs_client::{Client, File};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;
use tokio::sync::RwLock;

use crate::cache_state::{CacheState, REPLY_DELAY};
use crate::convert::{RequestResult, run_blocking};
use crate::kernel::Kernel;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

pub struct PageCache {
    pub inode: InodeId,
    pub state: Mutex<CacheState>,
    client: Client,
    kernel: Arc<Kernel>,
    /// Shared by the notifications that raise the size.
    size_lock: RwLock<()>,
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
            size_lock: RwLock::default(),
        }
    }

    /// Prepares the kernel for a reply with `attributes`, which were requested at `request_time`.
    pub async fn prepare_report(
        self: &Arc<Self>, attributes: &mut Attributes, request_time: Instant,
    ) -> RequestResult<()> {
        {
            let mut state = self.state.lock();
            state.record_report(attributes.size_bytes, attributes.data_version, request_time);
            if state.may_have_stores() {
                // An upper bound: archivers skip the data of a file that reports no blocks.
                attributes.allocated_bytes = attributes.size_bytes;
            }
        }
        self.raise_size(attributes, request_time).await
    }

    /// Lets cached reads reach the size in `attributes`.
    pub async fn raise_size(
        self: &Arc<Self>, attributes: &Attributes, request_time: Instant,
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
            return Ok(());
        };
        self.drop_padding(padding_offset..size_bytes).await?;
        let cache = self.clone();
        run_blocking(move || {
            let _guard = cache.size_lock.blocking_read();
            let is_outdated = cache.state.lock().is_outdated(data_version, request_time);
            if !is_outdated
                && cache
                    .kernel
                    .raise_size(INodeNo(cache.inode.0), size_bytes)?
            {
                cache
                    .state
                    .lock()
                    .finish_raise(size_bytes, data_version, request_time);
            }
            Ok(())
        })
        .await
    }

    /// Call it before the reply to a truncation, which no raise to an older size may follow.
    pub async fn record_truncation(&self, attributes: &Attributes) {
        let is_mappable = {
            let mut state = self.state.lock();
            state.record_truncation(attributes.size_bytes, attributes.data_version);
            state.is_mappable()
        };
        // A raise can wait for a write-back, which the kernel suspends during a truncation.
        if !is_mappable {
            drop(self.size_lock.write().await);
        }
    }

    /// Drops the pages that may lack a change of which `file` knows, as an open or a lock must.
    pub async fn revalidate_pages(&self, file: &File) -> RequestResult<()> {
        let data_version = file.get_cached_attributes().data_version;
        let old = self.state.lock().fingerprint;
        if old.is_none_or(|old| old.data_version < data_version) {
            let mut new = file.get_fingerprint();
            let has_pages = self.state.lock().has_pages();
            // Dropping a page that a direct read has pinned as its buffer would lose that read's bytes.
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
                self.drop_pages(unchanged_bytes..u64::MAX).await?;
            }
            self.state.lock().fingerprint = Some(new);
        }
        file.raise_page_version(data_version);
        Ok(())
    }

    pub fn may_have_stores(&self) -> bool {
        self.state.lock().may_have_stores()
    }

    /// Moves the stores to the file's mappings into the write buffer.
    pub async fn collect_stores(&self, range: Range<u64>) -> RequestResult<()> {
        if self.may_have_stores() {
            self.drop_pages(range).await?;
        }
        Ok(())
    }

    /// Drops the pages of `range` before the size rises to its end. A read takes its page before it
    /// loads the size, so one that has just received the padded page gets time to finish.
    pub async fn drop_padding(&self, range: Range<u64>) -> RequestResult<()> {
        self.drop_pages(range).await?;
        let padding_time = self.state.lock().padding_time;
        if let Some(delay) = padding_time.and_then(|time| REPLY_DELAY.checked_sub(time.elapsed())) {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }

    /// Drops the pages that overlap `range`, and waits until their stores are in the write buffer.
    pub async fn drop_pages(&self, range: Range<u64>) -> RequestResult<()> {
        let Some(invalidation) = self.state.lock().begin_invalidation(range) else {
            return Ok(());
        };
        let (kernel, node) = (self.kernel.clone(), INodeNo(self.inode.0));
        let length_bytes = invalidation.length_bytes.unwrap_or(0);
        run_blocking(move || kernel.invalidate_pages(node, invalidation.offset, length_bytes))
            .await?;
        if self.may_have_stores() && !self.kernel.features.is_write_back_awaited {
            let kernel = self.kernel.clone();
            run_blocking(move || kernel.barrier.wait_for_requests()).await?;
            self.client.wait_for_write_backs(self.inode).await;
        }
        self.state.lock().finish_invalidation(invalidation);
        Ok(())
    }
}
