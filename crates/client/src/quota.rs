//! Refuses a write that exceeds a quota before it is buffered.
//!
//! The shard checks each commit too, but then only a later call can report the failure.

use std::sync::atomic::Ordering::Relaxed;

use shinglefs_protocol::file::{GetExtents, MAX_FILE_SIZE_BYTES};
use shinglefs_protocol::segment::count_unmapped_bytes;
use shinglefs_protocol::{FileError, Result};

use crate::WritePosition;
use crate::open_inodes::OpenInode;

impl OpenInode {
    /// Returns whether the credit covered `length_bytes`.
    pub(crate) fn take_quota_credit(&self, length_bytes: u64) -> bool {
        let subtract = |credit_bytes: u64| credit_bytes.checked_sub(length_bytes);
        self.quota_credit_bytes
            .fetch_update(Relaxed, Relaxed, subtract)
            .is_ok()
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
        let page = self
            .client
            .cluster()
            .call_shard(&GetExtents { inode, offset })
            .await?;
        let added_bytes = count_unmapped_bytes(page.extents, offset..offset + length_bytes);
        let credit_bytes = page
            .allowed_bytes
            .unwrap_or(u64::MAX)
            .checked_sub(added_bytes);
        self.quota_credit_bytes
            .store(credit_bytes.unwrap_or(0), Relaxed);
        Ok(credit_bytes.map(drop).ok_or(FileError::QuotaExceeded)?)
    }
}
