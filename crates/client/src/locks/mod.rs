//! Advisory locks, which the inode's shard holds for this mount's session.
//!
//! Invariants:
//! - Buffered writes are committed before a lock is released or downgraded, and the reply that
//!   grants a lock carries the data version. So data passes from each holder to the next.
//! - The release of an exclusive lock fails while a file lacks writes that its holders have made.
//! - A request that fails or is cancelled leaves its owner no lock that it did not have.
//! - I/O waits while the session that holds a lock is in doubt. Once that session has ended, I/O
//!   fails until the inode's last handle is closed.

mod exclusive_locks;
mod lock_set;
pub(crate) mod records;
mod requests;
pub(crate) mod state;

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shinglefs_protocol::file::{
    AnnounceClose, FileLock, FindLockConflict, LockMode, LockWait, SetLock,
};
use shinglefs_protocol::session::Mutation;
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use exclusive_locks::ExclusiveLock;
pub use lock_set::LockSet;
pub use requests::LockRequest;

use crate::locks::exclusive_locks::LockSession;
use crate::locks::state::{HeldLocks, Holder, OwnerKey};
use crate::open_inodes::OpenInode;
use crate::{Client, File, LockRequirement};

/// How long a cancelled request still tries to take a lock that is free.
const CANCELLED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The shard ends an announced close by itself, so an outage delays its withdrawal only for this long.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Releases nothing, because no caller has this owner. Its reply shows that a session is alive.
const PROBE_LOCK: FileLock = create_full_unlock((true, u64::MAX));

const fn create_full_unlock((is_flock, owner): OwnerKey) -> FileLock {
    FileLock::for_whole_file(is_flock, owner, LockMode::Unlocked)
}

fn create_range_request(key: OwnerKey, mode: LockMode, range: RangeInclusive<u64>) -> FileLock {
    let (first_offset, last_offset) = range.into_inner();
    FileLock {
        mode,
        first_offset,
        last_offset,
        ..create_full_unlock(key)
    }
}

impl HeldLocks {
    /// Applies a request that the shard has accepted.
    fn apply_lock(&mut self, lock: &FileLock, file_id: u64, session: SessionId) {
        let key = (lock.is_flock, lock.owner);
        let ranges = self.holders.entry(key).or_default();
        let range = lock.first_offset..=lock.last_offset;
        match lock.mode {
            LockMode::Unlocked => ranges.remove(range),
            LockMode::Shared | LockMode::Exclusive => ranges.insert(range, (lock.mode, file_id)),
        }
        if ranges.is_empty() {
            self.holders.remove(&key);
        }
        self.session = (!self.holders.is_empty()).then_some(session);
    }

    /// Call it after [`Self::apply_lock`], with the same arguments.
    fn update_exclusive_locks(
        &mut self,
        lock: &FileLock,
        file_id: u64,
        create_lock: impl FnOnce() -> Arc<ExclusiveLock>,
    ) {
        let key = (lock.is_flock, lock.owner);
        if lock.mode == LockMode::Exclusive {
            (self.exclusive_locks.entry((key, file_id))).or_insert_with(create_lock);
            return;
        }
        let mut ranges = self.holders.get(&key).into_iter().flat_map(Holder::iter);
        let owner_keys = (key, 0)..=(key, u64::MAX);
        if self
            .exclusive_locks
            .range(owner_keys.clone())
            .next()
            .is_some()
            && ranges.all(|(_, (mode, _))| *mode != LockMode::Exclusive)
        {
            for (_, lock) in self.exclusive_locks.extract_if(owner_keys, |_, _| true) {
                lock.record_release();
            }
        }
    }

    /// Returns the requests, with their handles, that give up what `lock` would add.
    fn list_undo_requests(&self, lock: &FileLock) -> Vec<(FileLock, u64)> {
        let (key, range) = (
            (lock.is_flock, lock.owner),
            lock.first_offset..=lock.last_offset,
        );
        if lock.mode == LockMode::Unlocked || range.is_empty() {
            return Vec::new();
        }
        let mut old_ranges = Holder::from([(range.clone(), (LockMode::Unlocked, 0))]);
        let holder = self.holders.get(&key).into_iter();
        for (held, state) in holder.flat_map(|ranges| ranges.overlapping(&range)) {
            old_ranges.insert(
                *held.start().max(range.start())..=*held.end().min(range.end()),
                *state,
            );
        }
        let create_request = |(range, (mode, file_id))| {
            let request = create_range_request(key, mode, range);
            (
                FileLock {
                    pid: lock.pid,
                    ..request
                },
                file_id,
            )
        };
        (old_ranges.into_iter())
            .filter(|(_, (mode, _))| ![LockMode::Exclusive, lock.mode].contains(mode))
            .map(create_request)
            .collect()
    }

    /// Returns the requests that release the ranges of the handle `file_id`. One covers all that no range of
    /// the same owner through another handle separates.
    fn list_handle_unlocks(&self, file_id: u64) -> Vec<FileLock> {
        let list_unlocks = |(key, ranges): (&OwnerKey, &Holder)| {
            let ranges = Vec::from_iter(ranges.iter());
            let runs = ranges.split(|(_, state)| state.1 != file_id);
            Vec::from_iter(runs.filter_map(|run| {
                let range = *run.first()?.0.start()..=*run.last()?.0.end();
                Some(create_range_request(*key, LockMode::Unlocked, range))
            }))
        };
        self.holders.iter().flat_map(list_unlocks).collect()
    }
}

impl Client {
    /// Call it after a [`LockSet`] has grown, so that a successor knows which lock reports a lost write.
    pub fn record_required_locks(&self) {
        self.state.pipeline.record_required_locks();
    }

    /// See [`shinglefs_session::Sessions::wait_for_fences`].
    pub async fn wait_for_fences(&self) {
        self.state.sessions.wait_for_fences().await;
    }

    /// Makes the next read of `inode` fetch its extents, which a change with an unknown outcome may have replaced.
    pub fn invalidate_extents(&self, inode: InodeId) {
        if let Some(inode) = self.find_open_inode(inode) {
            inode.extent_cache.lock().clear_pages();
        }
    }

    /// Waits for a mutation that changes nothing, and follows the abandoned changes of `inode` in the
    /// shard's log. Reads then include those that have been committed.
    pub async fn wait_for_abandoned_changes(&self, inode: InodeId) {
        let request = SetLock {
            inode,
            lock: PROBE_LOCK,
        };
        // A session that has expired commits no further change either.
        let _ = self.state.sessions.mutate(request).await;
        if let Ok(attributes) = self.leases().fetch_attributes(inode).await {
            self.observe_attributes(attributes, None);
        }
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
        self.wait_for_adoption().await;
        let (sessions, session) = (&self.client.state.sessions, self.locks.held.lock().session);
        match session {
            Some(session) => sessions.mutate_in(session, mutation).await,
            None => sessions.mutate(mutation).await,
        }
    }

    /// If a lock on this inode has been lost, drops its buffered writes and fails with
    /// `SessionExpired`.
    pub(crate) async fn confirm_locks(&self) -> Result<()> {
        self.wait_for_adoption().await;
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

    fn list_exclusive_locks(&self, key: OwnerKey) -> Vec<Arc<ExclusiveLock>> {
        let held = self.locks.held.lock();
        let locks = held.exclusive_locks.range((key, 0)..=(key, u64::MAX));
        locks.map(|(_, lock)| lock.clone()).collect()
    }

    /// Commits what the holders of the exclusive locks of `key` have written to any file, such as a
    /// database's journal.
    async fn commit_dependent_writes(&self, key: OwnerKey) {
        let locks = self.list_exclusive_locks(key);
        if locks.is_empty() {
            return;
        }
        let ids = self.client.state.pipeline.list_dependent_files(&locks);
        let inodes = Vec::from_iter(
            ids.into_iter()
                .filter_map(|id| self.client.find_open_inode(id)),
        );
        join_all(inodes.iter().map(|inode| inode.buffer.wait_for_commits())).await;
    }

    /// The caller holds `request_order`.
    async fn send_lock(self: Arc<Self>, lock: FileLock, file_id: u64) -> Result<()> {
        if lock.mode != LockMode::Exclusive {
            self.commit_dependent_writes((lock.is_flock, lock.owner))
                .await;
            self.record_locks(Some(&lock));
        }
        let result = self.execute_lock(lock, file_id).await;
        self.record_locks(None);
        result
    }

    async fn execute_lock(&self, lock: FileLock, file_id: u64) -> Result<()> {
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
                    held.apply_lock(&lock, file_id, session);
                    held.update_exclusive_locks(&lock, file_id, || {
                        ExclusiveLock::new(
                            sessions.clone(),
                            self.id,
                            LockSession::Known(session),
                            file_id,
                        )
                    });
                    self.buffer.require_session(held.session);
                    return Ok(());
                }
            }
        }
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
        let request = self
            .change_lock(lock, LockWait::Queued, cancellation)
            .await?;
        request.into_iter().for_each(LockRequest::keep_lock);
        Ok(())
    }

    /// Does what [`File::set_lock`] does, but returns the request unless it is an unlock. Without
    /// [`LockWait::Queued`], it neither joins the queue of waiters nor waits for it, and `cancellation`
    /// ends only the wait for a conflicting lock.
    pub async fn change_lock(
        &self,
        lock: FileLock,
        wait: LockWait,
        cancellation: impl Future<Output = ()>,
    ) -> Result<Option<LockRequest>> {
        if lock.mode == LockMode::Unlocked {
            return self.release_lock(lock).await.map(|()| None);
        }
        let cancellation = cancellation.shared();
        let mut request = pin!(self.take_lock(lock, wait, cancellation.clone()));
        let result = tokio::select! {
            biased;
            result = &mut request => result,
            () = cancellation, if wait == LockWait::Queued => {
                let result = timeout(CANCELLED_REQUEST_TIMEOUT, request).await;
                result.unwrap_or(Err(FileError::LockConflict.into()))
            }
        };
        result.map(Some)
    }

    async fn take_lock(
        &self,
        lock: FileLock,
        wait: LockWait,
        cancellation: impl Future<Output = ()>,
    ) -> Result<LockRequest> {
        self.wait_for_abandoned_closes(&lock).await;
        // A failed `flock` conversion must give up its lock before it waits.
        let is_queue_skipped = wait != LockWait::Queued || self.is_lock_holder(&lock);
        if is_queue_skipped && let Some(request) = self.try_lock(lock).await? {
            return Ok(request);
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
            if !(is_cancelled && is_queue_skipped)
                && let Some(request) = self.try_lock(lock).await?
            {
                return Ok(request);
            } else if is_cancelled {
                return Err(FileError::LockConflict.into());
            }
        }
    }

    async fn release_lock(&self, lock: FileLock) -> Result<()> {
        // The requests of other owners can be slow.
        if !self.is_lock_holder(&lock) {
            return Ok(());
        }
        let order = self.wait_for_order().await;
        let flush_result = self.flush().await;
        // The next holder must not work without the refused bytes, which a later flush would still commit.
        if flush_result.is_err() {
            (self.inode.buffer).access_refused_stores(|stores| stores.check_empty())?;
        }
        flush_result.and(self.send_unlock(&order, lock).await)
    }

    /// Returns a lock of another owner that conflicts with `lock`, once the announced closes have ended.
    pub async fn find_lock_conflict(&self, lock: FileLock) -> Result<Option<FileLock>> {
        self.query_conflict(lock, LockWait::None).await
    }

    /// Whether the owner of `lock` holds a lock of that type on the inode.
    pub fn is_lock_holder(&self, lock: &FileLock) -> bool {
        let held = self.inode.locks.held.lock();
        held.holders.contains_key(&(lock.is_flock, lock.owner))
    }

    /// Returns the exclusive lock that the owner of `lock` has taken through this handle.
    pub fn find_exclusive_lock(&self, lock: &FileLock) -> Option<Arc<ExclusiveLock>> {
        let (held, key) = (self.inode.locks.held.lock(), (lock.is_flock, lock.owner));
        held.exclusive_locks.get(&(key, self.id)).cloned()
    }

    /// Until the result is dropped, the writes and stores to this file commit only if none of `locks` is lost.
    pub fn require_locks(&self, locks: Arc<LockSet>) -> LockRequirement {
        self.inode.buffer.require_locks(locks)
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
        !held.list_handle_unlocks(self.id).is_empty()
    }

    /// Tells the shard whether this handle's locks may be about to end. If so, it waits for the shard's
    /// leader, because the locks must appear free once `close` has returned.
    pub async fn announce_close(&self, is_closing: bool) {
        let (client, inode) = (&self.inode.client, self.inode.id);
        let create_request = |session| AnnounceClose {
            session,
            inode,
            file_id: self.id,
            is_closing,
        };
        let call = client.call_in_session(inode.shard(), create_request);
        match is_closing {
            true => drop(call.await),
            false => drop(timeout(WITHDRAWAL_TIMEOUT, call).await),
        }
    }

    /// Until `completion` is cancelled, `owner` takes no `fcntl` lock on the inode. So a `close` that outlives
    /// its killed caller releases no lock of a process that has since got the same owner id.
    pub fn add_abandoned_close(&self, owner: u64, completion: CancellationToken) {
        let mut closes = self.inode.locks.abandoned_closes.lock();
        closes.push((owner, completion));
        closes.retain(|(_, completion)| !completion.is_cancelled());
    }

    async fn wait_for_abandoned_closes(&self, lock: &FileLock) {
        let closes = self.inode.locks.abandoned_closes.lock().clone();
        for (owner, completion) in closes {
            if !lock.is_flock && lock.owner == owner {
                completion.cancelled().await;
            }
        }
    }

    /// Releases all `fcntl` locks of `owner` on the inode, as closing any descriptor must. It also reports the
    /// dropped writes under the handle's own lock, whose release by the last close has no caller.
    pub async fn release_owner_locks(&self, owner: u64) -> Result<()> {
        let lock = create_full_unlock((false, owner));
        if self.is_lock_holder(&lock) {
            self.send_unlock(&self.wait_for_order().await, lock).await?;
        }
        let locks = self.inode.list_exclusive_locks((true, self.id));
        let pipeline = &self.inode.client.state.pipeline;
        pipeline.check_dependent_writes(&locks, false).await
    }

    /// Runs `flush` first. Later lock requests of this mount wait for both, if the handle has locks.
    pub(crate) async fn release_handle_locks(
        &self,
        flush: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (order, mut result);
        match self.has_locks() {
            true => (order, result) = (self.wait_for_order().await, flush.await),
            false => (result, order) = (flush.await, self.wait_for_order().await),
        }
        let locks = self.inode.locks.held.lock().list_handle_unlocks(self.id);
        for lock in locks {
            let request = LockRequest::send(&self.inode, &order, lock, self.id);
            result = result.and(request.await.map(LockRequest::keep_lock));
        }
        result
    }

    async fn wait_for_order(&self) -> Arc<OwnedMutexGuard<()>> {
        Arc::new(self.inode.locks.request_order.clone().lock_owned().await)
    }

    /// The lock is released even if the flush fails.
    async fn send_unlock(&self, order: &Arc<OwnedMutexGuard<()>>, lock: FileLock) -> Result<()> {
        let flush_result = (self.inode.confirm_locks().await).and(self.inode.buffer.flush().await);
        let locks = self.inode.list_exclusive_locks((lock.is_flock, lock.owner));
        let request = LockRequest::send(&self.inode, order, lock, self.id);
        let result = flush_result.and(request.await.map(LockRequest::keep_lock));
        let pipeline = &self.inode.client.state.pipeline;
        result.and(pipeline.check_dependent_writes(&locks, true).await)
    }

    /// Returns `None` on a conflict.
    async fn try_lock(&self, lock: FileLock) -> Result<Option<LockRequest>> {
        let order = self.wait_for_order().await;
        if self.is_closed.load(Ordering::Relaxed) {
            return Err(FileError::InvalidArgument.into());
        }
        let is_holder = self.is_lock_holder(&lock);
        if is_holder && lock.mode == LockMode::Shared {
            self.flush().await?;
            let key = (lock.is_flock, lock.owner);
            self.inode.commit_dependent_writes(key).await;
            let locks = self.inode.list_exclusive_locks(key);
            let pipeline = &self.inode.client.state.pipeline;
            pipeline.check_dependent_writes(&locks, true).await?;
        }
        match LockRequest::send(&self.inode, &order, lock, self.id).await {
            Err(Error::File(FileError::LockConflict)) => {
                // As on Linux, a conversion gives up its `flock` lock, or two upgrades deadlock.
                if is_holder && lock.is_flock {
                    self.send_unlock(&order, create_full_unlock((true, lock.owner)))
                        .await?;
                }
                Ok(None)
            }
            result => result.map(Some),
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
            held.apply_lock(
                &create_lock(LockMode::Shared, offset, offset),
                1,
                SessionId(3),
            );
        }
        let ranges = Vec::from_iter(
            held.holders[&(false, OWNER)]
                .iter()
                .map(|(range, _)| range.clone()),
        );
        assert_eq!(ranges, [0..=99, u64::MAX - 1..=u64::MAX]);
    }

    #[test]
    fn owner_that_two_handles_share_is_released_and_restored_by_range() {
        let mut held = HeldLocks::default();
        held.apply_lock(&create_lock(LockMode::Exclusive, 0, 9), 1, SessionId(3));
        held.apply_lock(&create_lock(LockMode::Shared, 5, 19), 2, SessionId(3));
        assert_eq!(
            held.list_handle_unlocks(1),
            [create_lock(LockMode::Unlocked, 0, 4)]
        );
        let expected = [
            (create_lock(LockMode::Shared, 5, 19), 2),
            (create_lock(LockMode::Unlocked, 20, 29), 0),
        ];
        let list_requests = |mode| held.list_undo_requests(&create_lock(mode, 2, 29));
        assert_eq!(list_requests(LockMode::Exclusive), expected);
        assert_eq!(list_requests(LockMode::Shared), expected[1..]);
    }

    #[test]
    fn close_releases_consecutive_ranges_of_its_handle_with_one_request() {
        let mut held = HeldLocks::default();
        for index in 0..100 {
            let lock = create_lock(LockMode::Exclusive, 2 * index, 2 * index);
            held.apply_lock(&lock, 1 + u64::from(index == 50), SessionId(3));
        }
        let expected =
            [(0, 98), (102, 198)].map(|(first, last)| create_lock(LockMode::Unlocked, first, last));
        assert_eq!(held.list_handle_unlocks(1), expected);
    }

    #[test]
    fn session_is_tracked_until_last_range_is_released() {
        let mut held = HeldLocks::default();
        let mut apply = |mode, first_offset, last_offset| {
            held.apply_lock(
                &create_lock(mode, first_offset, last_offset),
                1,
                SessionId(3),
            );
            (held.session, held.holders.len())
        };
        let expected = (Some(SessionId(3)), 1);
        assert_eq!(apply(LockMode::Exclusive, 0, 99), expected);
        assert_eq!(apply(LockMode::Unlocked, 10, 19), expected);
        assert_eq!(apply(LockMode::Unlocked, 20, u64::MAX), expected);
        assert_eq!(apply(LockMode::Unlocked, 0, 9), (None, 0));
    }
}
