//! Lock requests. Taking a lock brings the kernel's size and pages of the file up to date.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType, ReplyEmpty, ReplyLock, Request};
use shinglefs_protocol::file::{Attributes, FileLock, LockMode};
use shinglefs_protocol::{Error, FileError};
use tokio_util::sync::CancellationToken;

use crate::convert::{RequestResult, to_lock_mode, to_lock_type};
use crate::dispatch::MountState;
use crate::files::OpenFile;
use crate::page_cache::Caller;
use crate::replies::send_empty;

/// How long a non-blocking lock request waits. The kernel reports the last close of a file only
/// after `close` has returned, so the closed file's lock may still be on its way out.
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

impl MountState {
    pub fn set_lock(
        self: &Arc<Self>, request: &Request, handle: FileHandle, lock: FileLock, is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let (request_id, caller) = (request.request_id(), Caller::new(request.pid()));
        let operation = move |state: Arc<Self>, open: Arc<OpenFile>| async move {
            if lock.mode != LockMode::Exclusive && open.file.is_lock_holder(&lock) {
                state
                    .collect_stores(open.file.get_cached_attributes().inode)
                    .await?;
            }
            if is_blocking {
                let wait = LockWait::register(&state, request_id);
                match open.file.set_lock(lock, wait.interrupt.cancelled()).await {
                    Err(Error::File(FileError::LockConflict)) => return Err(Errno::EINTR.into()),
                    result => result?,
                }
            } else if !lock.is_flock && open.file.is_lock_holder(&lock) {
                // The conflicting owner may be waiting for this one's range, as SQLite's writers do.
                open.file
                    .set_lock_unqueued(lock, std::future::ready(()))
                    .await?;
            } else {
                let grace_period = async { tokio::time::sleep(LOCK_RELEASE_GRACE_PERIOD).await };
                open.file.set_lock_unqueued(lock, grace_period).await?;
            }
            if lock.mode != LockMode::Unlocked {
                let attributes = open.file.get_cached_attributes();
                state.invalidate_stale_pages(attributes).await?;
                state.raise_size_if_due(caller, attributes).await?;
                state
                    .kernel_files
                    .record_known_size(attributes.inode, handle.0);
            }
            Ok(())
        };
        self.dispatch_file(request.pid(), handle, reply, operation, send_empty);
    }

    async fn invalidate_stale_pages(&self, attributes: Attributes) -> RequestResult<()> {
        if !self.is_page_cache_current(attributes.inode, attributes.data_version) {
            self.invalidate_pages(attributes.inode, 0).await?;
            self.kernel_files.access_file(attributes.inode, |file| {
                file.page_version = Some(attributes.data_version);
            });
        }
        Ok(())
    }
}

/// An entry of [`MountState::lock_waits`], which is removed on drop.
struct LockWait<'a> {
    state: &'a MountState,
    request_id: fuser::RequestId,
    interrupt: CancellationToken,
}

impl<'a> LockWait<'a> {
    fn register(state: &'a MountState, request_id: fuser::RequestId) -> Self {
        let interrupt = CancellationToken::new();
        state
            .lock_waits
            .lock()
            .insert(request_id, interrupt.clone());
        Self {
            state,
            request_id,
            interrupt,
        }
    }
}

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        self.state.lock_waits.lock().remove(&self.request_id);
    }
}
