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
use crate::{ExclusiveLock, File, WritePosition};

/// Other writers can use up a lower quota credit while a write is buffered.
const MIN_QUOTA_CREDIT_BYTES: u64 = 1 << 30;
/// The same for this fraction of the cluster's capacity.
const MIN_SPACE_DIVISOR: u64 = 100;
/// The largest page of SQLite. Longer writes are bulk data.
const MAX_DATABASE_PAGE_BYTES: usize = 64 << 10;
/// The smallest page of SQLite. A pid file is shorter.
const MIN_DATABASE_BYTES: u64 = 512;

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
        (self.is_near_limit(may_need_quota) && (has_overwrites || may_be_journal())
            // Any quota can be lowered before the commit.
            || may_need_quota && inode.has_quota() && self.is_database_write(length_bytes))
        .then_some(range)
    }

    /// Whether a write of `length_bytes` is a page, under the lock of a file that is updated in place.
    fn is_database_write(&self, length_bytes: usize) -> bool {
        let OpenInode { buffer, client, .. } = &*self.inode;
        length_bytes <= MAX_DATABASE_PAGE_BYTES
            && buffer.list_required_locks().iter().any(|lock| {
                (client.find_open_inode(lock.inode())).is_some_and(|locked| {
                    locked.has_overwrites.load(Relaxed)
                        && locked.extent_cache.lock().attributes().size_bytes >= MIN_DATABASE_BYTES
                }) && buffer.requires_file_lock(|id| id == lock.inode())
            })
    }

    fn is_near_limit(&self, may_need_quota: bool) -> bool {
        let usage = self.inode.client.cluster().get_usage();
        may_need_quota && self.inode.quota_credit_bytes.load(Relaxed) < MIN_QUOTA_CREDIT_BYTES
            || usage.available_bytes() < usage.capacity_bytes / MIN_SPACE_DIVISOR
    }

    fn is_below_size(&self, position: WritePosition) -> bool {
        (position.get_offset())
            .is_some_and(|offset| offset < self.get_cached_attributes().size_bytes)
    }

    /// Whether a write at `position` depends on [`Self::is_near_limit`], and the credit is too old for that.
    pub(crate) fn needs_quota_poll(&self, position: WritePosition) -> bool {
        let is_overwrite = |offset| is_allocated(&self.get_cached_attributes(), offset);
        self.inode.is_quota_poll_due()
            && (self.inode.has_overwrites.load(Relaxed)
                || position.get_offset().is_some_and(is_overwrite)
                || self.inode.buffer.requires_file_lock(|_| true))
    }

    /// Call it when a write at `position` has been admitted.
    pub(crate) fn record_overwrite_locks(&self, position: WritePosition) {
        if !self.is_below_size(position) {
            return;
        }
        for lock in self.inode.buffer.list_required_locks() {
            if !self.has_overwrite_under(&lock) {
                let mut locks = self.inode.overwrite_locks.lock();
                locks.retain(|other| other.strong_count() > 0);
                locks.push(Arc::downgrade(&lock));
            }
        }
    }

    fn has_overwrite_under(&self, lock: &Arc<ExclusiveLock>) -> bool {
        (self.inode.overwrite_locks.lock().iter()).any(|other| other.as_ptr() == Arc::as_ptr(lock))
    }

    /// For an overwrite near a limit, returns the other files with buffered writes under one of this file's
    /// required locks. Those precede the limit, or their file has the only lock. The first overwrite of a
    /// locked file gets them under any quota.
    ///
    /// A later overwrite under a lock may be a rollback, which an unrelated file must not fail. So it gets
    /// only the files that are locked themselves.
    pub(crate) fn list_buffered_journals(&self, position: WritePosition) -> Vec<Arc<OpenInode>> {
        let is_near_limit = self.is_near_limit(true);
        let has_own_lock = || {
            self.inode
                .buffer
                .requires_file_lock(|id| id == self.inode.id)
        };
        if !(self.is_below_size(position)
            && (is_near_limit || self.inode.has_quota() && has_own_lock()))
        {
            return Vec::new();
        }
        let locks = self.inode.buffer.list_required_locks();
        if locks.is_empty() {
            return Vec::new();
        }
        let is_first_overwrite = (locks.iter())
            .all(|lock| lock.is_released() || !self.has_overwrite_under(lock))
            && self.inode.buffer.requires_file_lock(|_| true);
        if !(is_near_limit || is_first_overwrite) {
            return Vec::new();
        }
        let mut inodes = self.inode.client.list_writable_inodes();
        inodes.retain(|other| {
            other.id != self.inode.id
                && (is_first_overwrite || locks.iter().any(|lock| lock.inode() == other.id))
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
