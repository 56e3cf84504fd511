//! Commits a write before it returns if a later refusal could leave half of an in-place update.
//!
//! A database overwrites pages and then extends its file. It rolls back only if that `write` fails.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use shinglefs_protocol::Result;

use crate::{File, WritePosition};

/// Other writers can use up a lower quota credit while a write is buffered.
const MIN_QUOTA_CREDIT_BYTES: u64 = 1 << 30;
/// The same for this fraction of the cluster's capacity.
const MIN_SPACE_DIVISOR: u64 = 100;

impl File {
    /// Records an overwrite. Returns the range of the write if it needs [`Self::write_through`].
    pub(crate) fn classify_write(
        &self,
        position: WritePosition,
        length_bytes: usize,
    ) -> Option<Range<u64>> {
        let (inode, offset) = (&self.inode, position.get_offset()?);
        let attributes = self.get_cached_attributes();
        let is_overwrite =
            offset < attributes.size_bytes && attributes.allocated_bytes >= attributes.size_bytes;
        if !(inode.has_overwrites.fetch_or(is_overwrite, Relaxed) || is_overwrite) {
            return None;
        }
        let range = offset..offset + length_bytes as u64;
        let may_need_quota = !is_overwrite || range.end > attributes.size_bytes;
        let usage = inode.client.cluster().get_usage();
        (may_need_quota && inode.quota_credit_bytes.load(Relaxed) < MIN_QUOTA_CREDIT_BYTES
            || usage.available_bytes() < usage.capacity_bytes / MIN_SPACE_DIVISOR)
            .then_some(range)
    }

    /// Runs and commits the `write` of `range`. If that commit is refused, the mount does not keep its bytes.
    pub(crate) async fn write_through(
        &self,
        range: Range<u64>,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let buffer = &self.inode.buffer;
        buffer.flush().await?;
        let result = async {
            write.await?;
            buffer.flush().await
        }
        .await;
        if result.is_err() {
            let _removal = buffer.begin_removal();
            buffer.wait_for_commits().await;
            buffer.discard_refused_range(&range);
        }
        result
    }
}
