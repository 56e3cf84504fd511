//! Refuses a write that exceeds a quota before it is buffered.
//!
//! The shard checks each commit too, but then only a later call can report the failure.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shinglefs_protocol::file::{GetExtents, MAX_FILE_SIZE_BYTES};
use shinglefs_protocol::quota::RefreshUsage;
use shinglefs_protocol::segment::count_unmapped_bytes;
use shinglefs_protocol::{FileError, Result};
use tokio::time::Instant;

use crate::WritePosition;
use crate::open_inodes::OpenInode;

/// Other files spend the same quota. So a file without buffered writes renews an older credit.
const MAX_CREDIT_AGE: Duration = Duration::from_secs(1);
/// Bounds the wait for a poll of the credit, so that writes are still buffered during an outage.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

impl OpenInode {
    pub(crate) fn has_quota(&self) -> bool {
        self.quota_credit_bytes.load(Relaxed) < u64::MAX / 2
    }

    /// Whether the credit has been neither renewed nor polled for [`MAX_CREDIT_AGE`], and the shard answers.
    pub(crate) fn is_quota_poll_due(&self) -> bool {
        let credit_time = *self.quota_credit_time.lock();
        credit_time.max(*self.quota_poll_time.lock()).elapsed() > MAX_CREDIT_AGE
            && (self.client.state.sessions).is_connected_since(self.id.shard(), Instant::now())
    }

    /// Limits the credit to what the quotas now leave. Unlike a renewal, it needs no flush.
    pub(crate) async fn lower_quota_credit(&self) {
        let request = GetExtents {
            inode: self.id,
            offset: MAX_FILE_SIZE_BYTES,
        };
        let call = (self.client.cluster()).call_shard_with_timeout(&request, POLL_TIMEOUT);
        if let Some(allowed_bytes) = call.await.ok().and_then(|page| page.allowed_bytes) {
            self.quota_credit_bytes.fetch_min(allowed_bytes, Relaxed);
        }
        *self.quota_poll_time.lock() = Instant::now();
    }

    /// Returns whether the credit covered `length_bytes`.
    pub(crate) fn take_quota_credit(&self, length_bytes: u64) -> bool {
        if self.quota_credit_time.lock().elapsed() > MAX_CREDIT_AGE
            && self.has_quota()
            && self.buffer.get_pending().is_none()
        {
            return false;
        }
        let subtract = |credit_bytes: u64| credit_bytes.checked_sub(length_bytes);
        self.quota_credit_bytes
            .fetch_update(Relaxed, Relaxed, subtract)
            .is_ok()
    }

    /// Returns the credit that remains after `range` is written, or `None` if that exceeds a quota.
    async fn fetch_quota_credit(&self, range: Range<u64>) -> Result<Option<u64>> {
        let (inode, mut offset, mut added_bytes) = (self.id, range.start, range.end - range.start);
        loop {
            let page = (self
                .client
                .cluster()
                .call_shard(&GetExtents { inode, offset }))
            .await?;
            added_bytes -=
                range.end - offset - count_unmapped_bytes(page.extents, offset..range.end);
            let credit_bytes = (page.allowed_bytes.unwrap_or(u64::MAX)).checked_sub(added_bytes);
            if credit_bytes.is_some() || page.end_offset >= range.end {
                return Ok(credit_bytes);
            }
            offset = page.end_offset;
        }
    }

    /// Asks the shard once the credit is spent. Bytes that replace others need no quota.
    pub(crate) async fn check_quotas(
        &self,
        position: WritePosition,
        length_bytes: u64,
    ) -> Result<()> {
        if self.take_quota_credit(length_bytes) {
            return Ok(());
        }
        self.buffer.flush().await?;
        let (inode, offset) = (
            self.id,
            position.get_offset().unwrap_or(MAX_FILE_SIZE_BYTES),
        );
        let range = offset..offset + length_bytes;
        let mut credit_bytes = self.fetch_quota_credit(range.clone()).await?;
        if credit_bytes.is_none() {
            (self.client.cluster().call_shard(&RefreshUsage { inode })).await?;
            credit_bytes = self.fetch_quota_credit(range).await?;
        }
        self.quota_credit_bytes
            .store(credit_bytes.unwrap_or(0), Relaxed);
        *self.quota_credit_time.lock() = Instant::now();
        Ok(credit_bytes.map(drop).ok_or(FileError::QuotaExceeded)?)
    }
}
