//! A `SetLock` request, which the shard may execute also after its caller has given up.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use shinglefs_protocol::Result;
use shinglefs_protocol::file::FileLock;
use tokio::sync::OwnedMutexGuard;

use crate::open_inodes::OpenInode;

/// Unless [`LockRequest::keep_lock`] ends it, whatever it has taken is released again.
#[must_use]
pub struct LockRequest {
    inode: Arc<OpenInode>,
    result: Shared<BoxFuture<'static, Result<()>>>,
    /// The requests that undo it, each with the handle that had set its range.
    undo_requests: Vec<(FileLock, u64)>,
    /// The inode's next request waits until the outcome is final.
    order: Arc<OwnedMutexGuard<()>>,
}

impl LockRequest {
    /// Sets `lock` through the handle `file_id`.
    pub(super) async fn send(
        inode: &Arc<OpenInode>,
        order: &Arc<OwnedMutexGuard<()>>,
        lock: FileLock,
        file_id: u64,
    ) -> Result<Self> {
        let undo_requests = inode.locks.held.lock().list_undo_requests(&lock);
        let request = Self {
            inode: inode.clone(),
            result: inode.clone().send_lock(lock, file_id).boxed().shared(),
            undo_requests,
            order: order.clone(),
        };
        request.result.clone().await?;
        Ok(request)
    }

    pub fn keep_lock(mut self) {
        self.undo_requests.clear();
    }
}

impl Drop for LockRequest {
    fn drop(&mut self) {
        let is_final = |result: &Result<()>| result.is_err() || self.undo_requests.is_empty();
        // Without a runtime, the session and its locks end too.
        if !self.result.peek().is_some_and(is_final)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (inode, result, order) =
                (self.inode.clone(), self.result.clone(), self.order.clone());
            let undo_requests = std::mem::take(&mut self.undo_requests);
            runtime.spawn(async move {
                let (_order, is_granted) = (order, result.await.is_ok());
                for (lock, file_id) in undo_requests.into_iter().filter(|_| is_granted) {
                    if let Err(error) = inode.clone().send_lock(lock, file_id).await {
                        tracing::warn!(inode = %inode.id, ?lock, %error, "cannot undo a cancelled lock request");
                    }
                }
            });
        }
    }
}
