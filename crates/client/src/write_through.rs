//! Commits a write before it returns if a later refusal could leave half of an in-place update.
//!
//! A database overwrites pages and then extends its file. It rolls back only if that `write` fails, and
//! only with the part of its journal that has not been refused. Any file that is written under the lock of
//! another may be such a journal.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use shinglefs_protocol::Result;
use shinglefs_protocol::file::Attributes;

use crate::open_inodes::OpenInode;
use crate::{File, WritePosition};

/// Other writers can use up a lower quota credit while a write is buffered.
const MIN_QUOTA_CREDIT_BYTES: u64 = 1 << 30;
/// The same for this fraction of the cluster's capacity.
const MIN_SPACE_DIVISOR: u64 = 100;

/// Whether `offset` is certainly neither in a hole nor beyond the size.
fn is_allocated(attributes: &Attributes, offset: u64) -> bool {
    offset < attributes.size_bytes && attributes.allocated_bytes >= attributes.size_bytes
}

impl File {
    /// Records an overwrite. Returns the range of the write if it needs [`Self::write_through`].
    /// That of an append is empty.
    pub(crate) fn classify_write(
        &self,
        position: WritePosition,
        length_bytes: usize,
    ) -> Option<Range<u64>> {
        let inode = &self.inode;
        let may_be_journal = || inode.buffer.requires_file_lock(|id| id != inode.id);
        let Some(offset) = position.get_offset() else {
            return (self.is_near_limit(true)
                && may_be_journal()
                && !inode.buffer.has_open_append_group())
            .then_some(0..0);
        };
        let attributes = self.get_cached_attributes();
        let is_overwrite = is_allocated(&attributes, offset);
        // A database that sets its size first has holes.
        let may_overwrite = is_overwrite
            || offset < attributes.size_bytes
                && attributes.allocated_bytes > 0
                && inode.buffer.requires_file_lock(|id| id == inode.id);
        let has_overwrites = inode.has_overwrites.fetch_or(may_overwrite, Relaxed) || may_overwrite;
        let range = offset..offset + length_bytes as u64;
        let may_need_quota = !is_overwrite || range.end > attributes.size_bytes;
        (self.is_near_limit(may_need_quota) && (has_overwrites || may_be_journal()))
            .then_some(range)
    }

    fn is_near_limit(&self, may_need_quota: bool) -> bool {
        let usage = self.inode.client.cluster().get_usage();
        may_need_quota && self.inode.quota_credit_bytes.load(Relaxed) < MIN_QUOTA_CREDIT_BYTES
            || usage.available_bytes() < usage.capacity_bytes / MIN_SPACE_DIVISOR
    }

    /// Whether a write at `position` depends on [`Self::is_near_limit`], and the credit is too old for that.
    pub(crate) fn needs_quota_poll(&self, position: WritePosition) -> bool {
        let is_overwrite = |offset| is_allocated(&self.get_cached_attributes(), offset);
        self.inode.is_quota_poll_due()
            && (self.inode.has_overwrites.load(Relaxed)
                || position.get_offset().is_some_and(is_overwrite)
                || self.inode.buffer.requires_file_lock(|_| true))
    }

    /// For an overwrite near a limit, returns the other files that have one of this file's required locks,
    /// and buffered writes under it. A journal that has the only lock is not written through.
    pub(crate) fn list_buffered_journals(&self, position: WritePosition) -> Vec<Arc<OpenInode>> {
        let is_overwrite = |offset| offset < self.get_cached_attributes().size_bytes;
        if !(position.get_offset().is_some_and(is_overwrite) && self.is_near_limit(true)) {
            return Vec::new();
        }
        let locks = self.inode.buffer.list_required_locks();
        if locks.is_empty() {
            return Vec::new();
        }
        let mut inodes = self.inode.client.list_writable_inodes();
        inodes.retain(|other| {
            other.id != self.inode.id
                && locks.iter().any(|lock| lock.inode() == other.id)
                && other.buffer.has_dependent_writes(&locks)
        });
        inodes
    }

    /// Commits the files of [`Self::list_buffered_journals`]. Fails if the writes to one are refused.
    pub(crate) async fn commit_journals(&self, position: WritePosition) -> Result<()> {
        let commit_journal = |inode: Arc<OpenInode>| async move { inode.buffer.flush().await };
        let journals = self.list_buffered_journals(position);
        try_join_all(journals.into_iter().map(commit_journal))
            .await
            .map(drop)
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
