//! Orders the waiters for locks by arrival. The order is soft state, which a new leader rebuilds
//! from the repeated queries, so it affects only fairness and never exclusion.
//!
//! Invariant: a waiter is delayed only by an earlier one that conflicts with no held lock. That one
//! takes its lock or expires, so the queue adds no deadlock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::file::{FileLock, FindLockConflict, LockWait, SetLock};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{InodeId, Result};
use tokio::time::Instant;

use super::ShardLeader;
use crate::state::{Change, HeldLock, RequestResult, ShardState, is_conflicting};

const LOCK_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a waiter keeps its position after a reply, to take the lock or to ask again.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// For each inode. Further waiters wait for the queued ones, in no order.
const MAX_WAITER_COUNT: usize = 4096;

struct Waiter {
    request: HeldLock,
    expiry: Instant,
}

#[derive(Default)]
pub(super) struct LockQueues {
    waiters: BTreeMap<InodeId, Vec<Waiter>>,
    next_purge_time: Option<Instant>,
}

impl LockQueues {
    /// Keeps the position of `request` for `timeout`, and queues it last if it has none.
    fn renew_waiter(&mut self, inode: InodeId, request: HeldLock, timeout: Duration) {
        let now = Instant::now();
        if self.next_purge_time.is_none_or(|time| time <= now) {
            self.next_purge_time = Some(now + CLAIM_TIMEOUT);
            self.waiters.retain(|_, waiters| {
                waiters.retain(|waiter| waiter.expiry > now);
                !waiters.is_empty()
            });
        }
        let (waiters, expiry) = (self.waiters.entry(inode).or_default(), now + timeout);
        if let Some(waiter) = waiters.iter_mut().find(|waiter| waiter.request == request) {
            waiter.expiry = expiry;
        } else if waiters.len() < MAX_WAITER_COUNT {
            waiters.push(Waiter { request, expiry });
        }
    }

    fn remove_waiter(&mut self, inode: InodeId, request: HeldLock) {
        if let Some(waiters) = self.waiters.get_mut(&inode) {
            waiters.retain(|waiter| waiter.request != request);
        }
    }

    /// Returns the lock of an earlier waiter that can be granted now and conflicts with `request`.
    fn find_predecessor(
        &self,
        state: &ShardState,
        inode: InodeId,
        request: HeldLock,
    ) -> Option<FileLock> {
        let (now, waiters) = (Instant::now(), self.waiters.get(&inode)?.iter());
        let mut predecessors = waiters.take_while(|waiter| waiter.request != request);
        predecessors.find_map(|waiter| {
            let (session, lock) = waiter.request;
            let is_grantable = waiter.expiry > now
                && is_conflicting(&waiter.request, &request)
                && state.find_lock_conflict(session, inode, lock).is_none();
            is_grantable.then_some(lock)
        })
    }
}

impl ShardLeader {
    pub(crate) async fn find_lock_conflict(
        self: Arc<Self>,
        request: FindLockConflict,
    ) -> Result<Option<FileLock>> {
        let (inode, waiter) = (request.inode, (request.session, request.lock));
        let is_queued = request.wait == LockWait::Queued;
        let renew_waiter = |timeout| {
            if is_queued {
                (self.lock_queues.lock()).renew_waiter(inode, waiter, timeout);
            }
        };
        let find_conflict = |state: &ShardState| {
            let conflict = state.find_lock_conflict(request.session, inode, request.lock);
            conflict.or_else(|| {
                let queues = is_queued.then(|| self.lock_queues.lock())?;
                queues.find_predecessor(state, inode, waiter)
            })
        };
        renew_waiter(LOCK_WAIT_TIMEOUT + CLAIM_TIMEOUT);
        if request.wait != LockWait::None {
            let release = self.wait_until(&self.lock_changed, |state| {
                find_conflict(state).is_none().then_some(())
            });
            let _ = tokio::time::timeout(LOCK_WAIT_TIMEOUT, release).await;
        }
        self.confirm_leadership().await?;
        renew_waiter(CLAIM_TIMEOUT);
        Ok(self.group.read(find_conflict))
    }

    /// A waiter that is refused, because an unqueued request came first, keeps its position.
    pub(crate) async fn set_lock(
        self: Arc<Self>,
        id: RequestId,
        request: SetLock,
    ) -> Result<RequestResult> {
        let (inode, waiter) = (request.inode, (id.session, request.lock));
        let change = Change::SetLock(request);
        let result = self.clone().commit_change(id, change).await?;
        if result.response.is_ok() {
            self.lock_queues.lock().remove_waiter(inode, waiter);
        }
        Ok(result)
    }
}
