//! Changes of a file's size by `SETATTR` and `O_TRUNC`.
//!
//! The kernel suspends write-back during such a `SETATTR`, so it cannot wait for the size lock.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use shinglefs_protocol::file::{Attributes, SetAttributes};
use shinglefs_protocol::{Error, InodeId};
use tokio::sync::OwnedMutexGuard;

use crate::convert::RequestResult;
use crate::dispatch::MountState;
use crate::files::OpenFile;

/// The lock's holder can wait for a page whose write-back the kernel has suspended for the truncation.
const TRUNCATION_LOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl MountState {
    /// Sets the size, and the other attributes of `request`.
    pub async fn truncate_file(
        &self, mut request: SetAttributes, size_bytes: u64,
    ) -> Result<Attributes, Error> {
        let (files, inode) = (&self.kernel_files, request.inode);
        let _guard = self.lock_truncation(inode).await;
        files.access_file(inode, |file| file.truncation_count += 1);
        scopeguard::defer! {
            files.access_file(inode, |file| file.truncation_count -= 1);
        }
        // A write that ends from now on may be committed after the truncation.
        files.access_history(inode, |history| history.record_truncation(size_bytes));
        request.size_bytes = Some(size_bytes);
        let attributes = self.client.set_attributes(request).await?;
        files.access_file(inode, |file| file.truncate_local_size(size_bytes));
        if size_bytes == 0 {
            self.lost_stores.lock().remove(&inode);
        }
        Ok(attributes)
    }

    /// After an asynchronous write has failed, even without a request, the kernel truncates the file
    /// to its own size, which would remove what other mounts have added. Only the caller's system
    /// call distinguishes that from `ftruncate`.
    pub async fn truncate_handle(
        &self, thread_id: u32, open: &OpenFile, mut request: SetAttributes, size_bytes: u64,
    ) -> RequestResult<Attributes> {
        let (files, inode, handle) = (&self.kernel_files, request.inode, open.file.id());
        let has_failed_write = open.has_failed_write.swap(false, Ordering::Relaxed);
        let may_be_kernel_size = files.access_history(inode, |history| {
            // Other requests of the failed call may have succeeded.
            has_failed_write && history.known_sizes.get(&handle) <= Some(&size_bytes)
                || history.is_unseen(handle, &(size_bytes..u64::MAX))
        });
        if may_be_kernel_size != Some(true)
            || self.system_calls.read_call(thread_id).await.is_some()
        {
            return Ok(self.truncate_file(request, size_bytes).await?);
        }
        request.modification_time = Some(self.client.get_time());
        let mut attributes = self.client.set_attributes(request.clone()).await?;
        if attributes.size_bytes > size_bytes {
            let removed_range = size_bytes..attributes.size_bytes;
            if files.access_history(inode, |history| history.is_own(&removed_range)) == Some(true) {
                return Ok(self.truncate_file(request, size_bytes).await?);
            }
            // The kernel keeps the smaller size.
            files.access_history(inode, |history| history.record_truncation(size_bytes));
            return Err(Errno::ESTALE.into());
        }
        let _guard = self.lock_truncation(inode).await;
        if attributes.size_bytes < size_bytes {
            if files.access_file(inode, |file| file.size_bytes()) == Some(size_bytes) {
                // This would undo another mount's truncation.
                return Err(Errno::ESTALE.into());
            }
            open.file
                .change_range(size_bytes - 1, 1, false, true)
                .await?;
            attributes.size_bytes = size_bytes;
        }
        files.access_file(inode, |file| file.truncate_local_size(size_bytes));
        Ok(attributes)
    }

    async fn lock_truncation(&self, inode: InodeId) -> Option<OwnedMutexGuard<()>> {
        let lock = self.truncation_locks.lock_inode(inode);
        tokio::time::timeout(TRUNCATION_LOCK_TIMEOUT, lock)
            .await
            .ok()
    }
}
