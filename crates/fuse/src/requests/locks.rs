//! Lock requests. Taking a lock brings the kernel's size and pages of the file up to date.

use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType, ReplyLock};
use futures::FutureExt;
use shinglefs_client::{File, LockRequest};
use shinglefs_protocol::file::{FileLock, LockMode, LockWait};
use shinglefs_protocol::{Error, FileError};

use crate::cache::pages::WHOLE_FILE;
use crate::convert::{RequestResult, to_lock_mode, to_lock_type};
use crate::requests::files::FileHandles;
use crate::requests::open_file::OpenFile;

/// How long a non-blocking lock request waits. The kernel reports the release of a file only
/// after its last `munmap` has returned, which unlike `close` cannot announce that.
const LOCK_RELEASE_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// `OFFSET_MAX`, which stands for the end of the file in a lock range.
const MAX_LOCK_OFFSET: u64 = i64::MAX as u64;

pub fn create_range_lock(
    owner: LockOwner, first_offset: u64, last_offset: u64, lock_type: LockType, pid: u32,
) -> FileLock {
    FileLock {
        is_flock: false,
        owner: owner.0,
        pid,
        mode: to_lock_mode(lock_type),
        first_offset,
        last_offset,
    }
}

/// The kernel derives its owner from an address, which a new file can reuse before the release of
/// the old one has been processed. Handles are never reused.
pub fn create_flock(handle: FileHandle, lock_type: LockType, pid: u32) -> FileLock {
    FileLock {
        is_flock: true,
        ..create_range_lock(LockOwner(handle.0), 0, MAX_LOCK_OFFSET, lock_type, pid)
    }
}

pub fn send_conflict(reply: ReplyLock, conflict: Option<FileLock>) {
    match conflict {
        Some(lock) => reply.locked(
            lock.first_offset,
            lock.last_offset.min(MAX_LOCK_OFFSET),
            to_lock_type(lock.mode),
            lock.pid,
        ),
        None => reply.locked(0, 0, LockType::Unlock, 0),
    }
}

/// A blocking request has an `interrupt`, which completes when its caller receives a signal.
pub async fn set_lock(
    files: &FileHandles, open: &OpenFile, lock: FileLock, interrupt: Option<impl Future>,
) -> RequestResult<()> {
    let (file, is_holder) = (&open.file, open.file.is_lock_holder(&lock));
    if lock.mode != LockMode::Exclusive && is_holder {
        open.cache.collect_stores(WHOLE_FILE).await?;
        open.cache.wait_for_suspended_write_backs().await?;
    }
    let get_append_count = || open.cache.state.lock().append_count;
    let (append_count, had_buffered_appends) = (get_append_count(), file.has_buffered_appends());
    let is_connection = interrupt.is_none() && files.is_wal_connection(open, &lock);
    let request = match interrupt {
        Some(interrupt) => match file
            .change_lock(lock, LockWait::Queued, interrupt.map(drop))
            .await
        {
            Err(Error::File(FileError::LockConflict)) => return Err(Errno::EINTR.into()),
            result => result?,
        },
        // The conflicting owner may be waiting for this one's range, as SQLite's writers do.
        None => try_lock(file, lock, lock.is_flock || !is_holder).await?,
    };
    if let Some(mut request) = request {
        if is_connection {
            request = Box::pin(files.admit_wal_connection(open, lock, request)).await?;
        }
        open.revalidate_cache().await?;
        // The size in the lock's reply may lack an append that was uncommitted at any time since the request.
        if had_buffered_appends || file.has_buffered_appends() || get_append_count() != append_count
        {
            Box::pin(open.cache.synchronize_size()).await?;
        }
        request.keep_lock();
    }
    Ok(())
}

/// Fails for no lock of a file that was closed before the call.
async fn try_lock(
    file: &File, lock: FileLock, has_grace_period: bool,
) -> Result<Option<LockRequest>, Error> {
    let change_lock = |has_grace_period| {
        file.change_lock(lock, LockWait::Unqueued, async move {
            if has_grace_period {
                tokio::time::sleep(LOCK_RELEASE_GRACE_PERIOD).await;
            }
        })
    };
    match change_lock(has_grace_period).await {
        Err(Error::File(FileError::LockConflict))
            if file.find_lock_conflict(lock).await?.is_none() =>
        {
            Box::pin(change_lock(false)).await
        }
        result => result,
    }
}
