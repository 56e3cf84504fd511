//! Advisory locks, which the inode's shard holds for this mount's session.
//!
//! Invariants:
//! - Buffered writes are committed before a lock is released or downgraded, and the reply that
//!   grants a lock carries the data version. So data passes from each holder to the next.
//! - An owner is recorded before its request is sent, so closing the file also releases a lock
//!   whose request was cancelled.
//! - I/O waits while the session that holds a lock is in doubt. Once that session has ended, I/O
//!   fails until the inode's last handle is closed.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use shinglefs_protocol::file::{FileLock, FindLockConflict, LockMode, LockWait, SetLock};
use shinglefs_protocol::session::Mutation;
use shinglefs_protocol::{Error, FileError, Result, SessionId};

use crate::File;
use crate::open_inodes::OpenInode;

/// `is_flock` and `owner` of a [`FileLock`].
type OwnerKey = (bool, u64);

/// Releases nothing, because no caller has this owner. Its reply shows that a session is alive.
const PROBE_LOCK: FileLock = create_full_unlock((true, u64::MAX));

const fn create_full_unlock((is_flock, owner): OwnerKey) -> FileLock {
    FileLock::for_whole_file(is_flock, owner, LockMode::Unlocked)
}

#[derive(Default)]
struct Holder {
    /// The handle through which the owner last asked for a lock.
    file_id: u64,
    /// Adjacent ranges are merged, so the shard's limit on an inode's locks also bounds this set.
    ranges: RangeInclusiveSet<u64>,
}

#[derive(Default)]
struct HeldLocks {
    holders: BTreeMap<OwnerKey, Holder>,
    /// The session that holds the ranges of `holders`, if there are any.
    session: Option<SessionId>,
}

#[derive(Default)]
pub(crate) struct LockState {
    held: Mutex<HeldLocks>,
    /// Held across each `SetLock` request, so that `held` changes in the shard's order.
    request_order: tokio::sync::Mutex<()>,
}

impl HeldLocks {
    /// Applies a request that the shard has accepted.
    fn apply_lock(&mut self, lock: &FileLock, session: SessionId) {
        let key = (lock.is_flock, lock.owner);
        let ranges = &mut self.holders.entry(key).or_default().ranges;
        let range = lock.first_offset..=lock.last_offset;
        match lock.mode {
            LockMode::Unlocked => ranges.remove(range),
            LockMode::Shared | LockMode::Exclusive => ranges.insert(range),
        }
        if ranges.is_empty() {
            self.holders.remove(&key);
        }
        let has_range = self
            .holders
            .values()
            .any(|holder| !holder.ranges.is_empty());
        self.session = has_range.then_some(session);
    }
}

impl OpenInode {
    /// Returns the session that holds this inode's locks, if it may have expired.
    pub(crate) fn find_unconfirmed_session(&self) -> Option<SessionId> {
        let session = self.locks.held.lock().session?;
        let sessions = &self.client.state.sessions;
        (!sessions.is_current(self.id.shard(), session)).then_some(session)
    }

    /// Changes the inode. While a lock is held, only the session that holds it can do so.
    pub(crate) async fn mutate_data<M: Mutation>(&self, mutation: M) -> Result<M::Response> {
        let (sessions, session) = (&self.client.state.sessions, self.locks.held.lock().session);
        match session {
            Some(session) => sessions.mutate_in(session, mutation).await,
            None => sessions.mutate(mutation).await,
        }
    }

    /// If a lock on this inode has been lost, drops its buffered writes and fails with
    /// `SessionExpired`.
    pub(crate) async fn confirm_locks(&self) -> Result<()> {
        let Some(session) = self.find_unconfirmed_session() else {
            return Ok(());
        };
        let request = SetLock {
            inode: self.id,
            lock: PROBE_LOCK,
        };
        let result = Box::pin(self.client.state.sessions.mutate_in(session, request)).await;
        // Buffered writes would outlive the last handle, and commit under a later lock.
        result
            .map(drop)
            .inspect_err(|error| self.buffer.discard_writes(error.clone()))
    }

    /// The caller holds `request_order`.
    async fn send_lock(&self, lock: FileLock) -> Result<()> {
        let sessions = &self.client.state.sessions;
        let held_session = self.locks.held.lock().session;
        loop {
            let session = match held_session {
                Some(session) => session,
                None => sessions.wait_for_session(self.id.shard()).await,
            };
            let request = SetLock {
                inode: self.id,
                lock,
            };
            match sessions.mutate_in(session, request).await {
                Err(Error::SessionExpired { .. }) if held_session.is_none() => {}
                Err(error) => return Err(error),
                Ok(attributes) => {
                    if let Some(attributes) = attributes {
                        self.extent_cache.lock().observe_attributes(attributes);
                    }
                    let mut held = self.locks.held.lock();
                    held.apply_lock(&lock, session);
                    self.buffer.require_session(held.session);
                    return Ok(());
                }
            }
        }
    }

    /// The caller holds `request_order`. The lock is released even if the flush fails.
    async fn unlock(&self, lock: FileLock) -> Result<()> {
        let key = (lock.is_flock, lock.owner);
        if !self.locks.held.lock().holders.contains_key(&key) {
            return Ok(());
        }
        let flush_result = self.confirm_locks().await.and(self.buffer.flush().await);
        flush_result.and(self.send_lock(lock).await)
    }

    async fn unlock_owner(&self, key: OwnerKey) -> Result<()> {
        self.unlock(create_full_unlock(key)).await
    }
}

impl File {
    /// Takes, changes or releases a lock. Waits for conflicting locks, and for earlier waiters,
    /// until `cancellation` completes, and then fails with `LockConflict` without having taken it.
    pub async fn set_lock(
        &self,
        lock: FileLock,
        cancellation: impl Future<Output = ()>,
    ) -> Result<()> {
        self.change_lock(lock, LockWait::Queued, cancellation).await
    }

    /// Does what [`File::set_lock`] does, but neither joins the queue of waiters nor waits for it.
    pub async fn set_lock_unqueued(
        &self,
        lock: FileLock,
        cancellation: impl Future<Output = ()>,
    ) -> Result<()> {
        self.change_lock(lock, LockWait::Unqueued, cancellation)
            .await
    }

    async fn change_lock(
        &self,
        lock: FileLock,
        wait: LockWait,
        cancellation: impl Future<Output = ()>,
    ) -> Result<()> {
        if lock.mode == LockMode::Unlocked {
            let _order = self.inode.locks.request_order.lock().await;
            let flush_result = match self.is_lock_holder(&lock) {
                true => self.flush().await,
                false => Ok(()),
            };
            // The next holder must not work without the stores, which a later flush would still commit.
            let has_refused_stores = !self
                .inode
                .buffer
                .access_refused_stores(|stores| stores.is_empty());
            if flush_result.is_err() && has_refused_stores {
                return flush_result;
            }
            return flush_result.and(self.inode.unlock(lock).await);
        }
        // A failed `flock` conversion must give up its lock before it waits.
        let is_queue_skipped = wait != LockWait::Queued || self.is_lock_holder(&lock);
        if is_queue_skipped && self.try_lock(lock).await? {
            return Ok(());
        }
        let mut cancellation = pin!(cancellation);
        loop {
            let wait_for_release = async {
                while self.query_conflict(lock, wait).await?.is_some() {}
                Ok::<_, Error>(())
            };
            let is_cancelled = tokio::select! {
                biased;
                () = &mut cancellation => true,
                result = wait_for_release => result.map(|()| false)?,
            };
            // A signal does not fail a request for a lock that is free.
            if !(is_cancelled && is_queue_skipped) && self.try_lock(lock).await? {
                return Ok(());
            } else if is_cancelled {
                return Err(FileError::LockConflict.into());
            }
        }
    }

    /// Returns a lock of another owner that conflicts with `lock`.
    pub async fn find_lock_conflict(&self, lock: FileLock) -> Result<Option<FileLock>> {
        self.query_conflict(lock, LockWait::None).await
    }

    /// Whether the owner of `lock` holds a lock of that type on the inode.
    pub fn is_lock_holder(&self, lock: &FileLock) -> bool {
        let held = self.inode.locks.held.lock();
        let holder = held.holders.get(&(lock.is_flock, lock.owner));
        holder.is_some_and(|holder| !holder.ranges.is_empty())
    }

    /// Whether this mount holds a lock on the inode under a session that may have expired.
    pub fn has_unconfirmed_locks(&self) -> bool {
        self.inode.find_unconfirmed_session().is_some()
    }

    /// Waits while that is so, and fails if the session has expired.
    pub async fn confirm_locks(&self) -> Result<()> {
        self.inode.confirm_locks().await
    }

    /// Whether [`File::close`] would release a lock.
    pub fn has_locks(&self) -> bool {
        let held = self.inode.locks.held.lock();
        held.holders
            .values()
            .any(|holder| holder.file_id == self.id)
    }

    /// Releases all `fcntl` locks of `owner` on the inode, as closing any descriptor must.
    pub async fn release_owner_locks(&self, owner: u64) -> Result<()> {
        let locks = &self.inode.locks;
        // The requests of other owners can be slow.
        if !locks.held.lock().holders.contains_key(&(false, owner)) {
            return Ok(());
        }
        let _order = self.inode.locks.request_order.lock().await;
        self.inode.unlock_owner((false, owner)).await
    }

    pub(crate) async fn release_handle_locks(&self) -> Result<()> {
        let _order = self.inode.locks.request_order.lock().await;
        let keys: Vec<OwnerKey> = (self.inode.locks.held.lock().holders.iter())
            .filter_map(|(key, holder)| (holder.file_id == self.id).then_some(*key))
            .collect();
        let mut result = Ok(());
        for key in keys {
            result = result.and(self.inode.unlock_owner(key).await);
        }
        result
    }

    /// Returns `false` on a conflict.
    async fn try_lock(&self, lock: FileLock) -> Result<bool> {
        let inode = &self.inode;
        let _order = inode.locks.request_order.lock().await;
        if self.is_closed.load(Ordering::Relaxed) {
            return Err(FileError::InvalidArgument.into());
        }
        let key = (lock.is_flock, lock.owner);
        let is_holder = {
            let mut held = inode.locks.held.lock();
            let holder = held.holders.entry(key).or_default();
            holder.file_id = self.id;
            !holder.ranges.is_empty()
        };
        if is_holder && lock.mode == LockMode::Shared {
            self.flush().await?;
        }
        match inode.send_lock(lock).await {
            Err(Error::File(FileError::LockConflict)) => {
                // As on Linux, a conversion gives up its `flock` lock, or two upgrades deadlock.
                if is_holder && lock.is_flock {
                    inode.unlock_owner(key).await?;
                }
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    async fn query_conflict(&self, lock: FileLock, wait: LockWait) -> Result<Option<FileLock>> {
        let inode = self.inode.id;
        let create_request = |session| FindLockConflict {
            session,
            inode,
            lock,
            wait,
        };
        let client = &self.inode.client;
        client.call_in_session(inode.shard(), create_request).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: u64 = 7;

    fn create_lock(mode: LockMode, first_offset: u64, last_offset: u64) -> FileLock {
        FileLock {
            first_offset,
            last_offset,
            ..FileLock::for_whole_file(false, OWNER, mode)
        }
    }

    #[test]
    fn adjacent_ranges_are_merged() {
        let mut held = HeldLocks::default();
        for offset in (0..100).chain([u64::MAX, u64::MAX - 1]) {
            held.apply_lock(&create_lock(LockMode::Shared, offset, offset), SessionId(3));
        }
        let ranges = Vec::from_iter(held.holders[&(false, OWNER)].ranges.clone());
        assert_eq!(ranges, [0..=99, u64::MAX - 1..=u64::MAX]);
    }

    #[test]
    fn session_is_tracked_until_last_range_is_released() {
        let mut held = HeldLocks::default();
        let mut apply = |mode, first_offset, last_offset| {
            held.apply_lock(&create_lock(mode, first_offset, last_offset), SessionId(3));
            (held.session, held.holders.len())
        };
        let expected = (Some(SessionId(3)), 1);
        assert_eq!(apply(LockMode::Exclusive, 0, 99), expected);
        assert_eq!(apply(LockMode::Unlocked, 10, 19), expected);
        assert_eq!(apply(LockMode::Unlocked, 20, u64::MAX), expected);
        assert_eq!(apply(LockMode::Unlocked, 0, 9), (None, 0));
    }
}
