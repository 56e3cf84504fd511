//! Repeats the write-backs that were refused, whose stores the write buffer has kept.

use std::sync::Arc;

use futures::future::BoxFuture;
use shinglefs_protocol::Result;

use crate::open_inodes::OpenInode;
use crate::write::{FileBuffer, MmapWriteOwner};
use crate::{File, WritePosition};

impl File {
    /// Commits the stores that the kernel has written back, if any are uncommitted.
    pub async fn flush_stores(&self) -> Result<()> {
        match self.inode.buffer.has_stores() {
            true => self.inode.flush().await,
            false => Ok(()),
        }
    }
}

impl OpenInode {
    /// Flushes `buffer` together with the refused stores. Fails if one is refused again.
    pub(crate) async fn flush_with_stores(self: &Arc<Self>, buffer: &FileBuffer) -> Result<()> {
        let refusal_count = self
            .buffer
            .access_refused_stores(|stores| stores.refusal_count());
        let check_refusals =
            || (self.buffer).access_refused_stores(|stores| stores.check_refusals(refusal_count));
        let retry_stores = async {
            let list_parts = || self.buffer.list_refused_parts(self.get_max_part_count());
            while let Some(parts) = list_parts() {
                let (start, end) = (parts[0].range.start, parts[parts.len() - 1].range.end);
                let _charge = self
                    .admit_write(WritePosition::At(start), end - start)
                    .await?;
                self.buffer.retry_stores(parts).await?;
                self.start_merge_task();
                check_refusals()?;
            }
            Ok(())
        };
        let retry_result = Box::pin(retry_stores).await;
        buffer.flush().await.and(retry_result)?;
        check_refusals()
    }
}

impl MmapWriteOwner for OpenInode {
    fn retry_mmap_writes(self: Arc<Self>, buffer: &FileBuffer) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.flush_with_stores(buffer).await })
    }
}
