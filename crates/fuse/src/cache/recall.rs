//! Drops the pages whose lease another mount's change has recalled.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use shinglefs_client::PageInvalidator;
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use tokio::time::{sleep, timeout};

use crate::cache::pages::PageCache;

/// An invalidation of one unlocked page usually ends within this time, which saves a loopback call.
const UNLOCKED_PAGE_DELAY: Duration = Duration::from_millis(20);
/// Without a loopback, the write-back is an invalidation too, and so waits for a locked page.
const WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(5);

impl PageInvalidator for PageCache {
    fn drop_pages(
        self: Arc<Self>, range: Range<u64>, may_be_locked: bool,
    ) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let Some(mut invalidation) = self.state.lock().begin_invalidation(range.clone()) else {
                return;
            };
            // The client knows only that no page of `range` is locked by a request that waits for a lease.
            invalidation.length_bytes =
                (range.end <= MAX_FILE_SIZE_BYTES).then(|| range.end - range.start);
            let invalidation = tokio::spawn({
                let (cache, range) = (self.clone(), range.clone());
                async move { cache.run_invalidation(invalidation, range, || ()).await }
            });
            // A write-back waits only for dirty pages, and a page that a write keeps locked is clean.
            let write_back = async {
                sleep(UNLOCKED_PAGE_DELAY).await;
                let (cache, range) = (self.clone(), range.clone());
                let task = tokio::spawn(async move { cache.collect_stores(range).await });
                timeout(WRITE_BACK_TIMEOUT, task).await
            };
            tokio::select! {
                biased;
                result = invalidation => if !matches!(result, Ok(Ok(()))) {
                    tracing::warn!(?result, ?range, "cannot drop recalled pages of {}", self.inode);
                },
                _ = write_back, if may_be_locked => {}
            }
        })
    }
}
