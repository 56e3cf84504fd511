//! Repeats the write-backs that were refused, whose stores the write buffer has kept.

use std::sync::Arc;

use futures::future::BoxFuture;
use shinglefs_protocol::{Error, FileError, Result};

use crate::open_inodes::OpenInode;
use crate::write::{FileBuffer, MmapWriteOwner};
use crate::{File, PAGE_BYTES};

impl File {
    /// Whether any store that the kernel has written back is uncommitted.
    pub fn has_buffered_stores(&self) -> bool {
        self.inode.buffer.has_stores()
    }

    /// Commits the stores that the kernel has written back, if any are uncommitted.
    pub async fn flush_stores(&self) -> Result<()> {
        match self.inode.buffer.has_stores() {
            true => self.inode.flush().await,
            false => Ok(()),
        }
    }
}

impl OpenInode {
    /// Does what [`Self::flush_with_refused_stores`] does, and commits what replaces the deferred stores.
    pub(crate) async fn flush_with_stores(self: &Arc<Self>, buffer: &FileBuffer) -> Result<()> {
        // A write can take over buffered stores, and be buffered itself, during the first flush.
        let deferral_count = self.buffer.count_finished_deferrals();
        self.flush_with_refused_stores(buffer).await?;
        if self.buffer.wait_for_deferrals().await > deferral_count {
            Box::pin(self.flush_with_refused_stores(buffer)).await?;
        }
        Ok(())
    }

    /// Flushes `buffer` together with the refused stores. Fails if one is refused again.
    async fn flush_with_refused_stores(self: &Arc<Self>, buffer: &FileBuffer) -> Result<()> {
        let refusal_count = self
            .buffer
            .access_refused_stores(|stores| stores.refusal_count());
        let check_refusals =
            || (self.buffer).access_refused_stores(|stores| stores.check_refusals(refusal_count));
        let retry_stores = async {
            let (mut offset, mut result) = (0, Ok(()));
            while let Some(parts) = self
                .buffer
                .list_refused_parts(offset, self.get_max_part_count())
            {
                let is_overwrite = !parts[0].changes_only_zeros();
                if !is_overwrite || result.is_ok() {
                    self.confirm_locks().await?;
                    match self.take_store_credit(&parts).await {
                        Ok(_charge) => {
                            self.buffer.retry_stores(parts).await?;
                            self.start_merge_task();
                            check_refusals()?;
                            continue;
                        }
                        // The later pages may be reserved.
                        Err(error @ Error::File(FileError::NoSpace)) if is_overwrite => {
                            result = Err(error)
                        }
                        Err(error) => return Err(error),
                    }
                }
                offset = parts[parts.len() - 1].get_page_offset() + PAGE_BYTES as u64;
            }
            result
        };
        let retry_result = Box::pin(retry_stores).await;
        buffer.flush().await.and(retry_result)?;
        check_refusals()
    }
}

impl MmapWriteOwner for OpenInode {
    fn retry_mmap_writes(self: Arc<Self>, buffer: &FileBuffer) -> BoxFuture<'_, Result<()>> {
        // A recall must not wait for a copied write, which may wait for the other mount.
        Box::pin(async move { self.flush_with_refused_stores(buffer).await })
    }
}
