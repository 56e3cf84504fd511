//! Orders the waiters for locks by arrival. The order is soft state, which is committed periodically
//! for the next leader. It affects only fairness and never exclusion.
//!
//! Invariant: a waiter is delayed only by an earlier one that conflicts with no held lock. That one
//! takes its lock or expires, so the queue adds no deadlock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::file::{AnnounceClose, FileLock, FindLockConflict, LockWait, SetLock};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{InodeId, Result};
use tokio::time::Instant;

use super::announced_closes::AnnouncedCloses;
use super::context::LeaderContext;
use super::mutations::MutationService;
use crate::state::{Action, Change, HeldLock, RequestResult, ShardState, is_conflicting};

const LOCK_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a waiter delays later ones after a reply, to take the lock or to ask again.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// The same from the start of a term, since the waiter must first find the new leader.
const INHERITED_CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// A waiter that asks again within this long after its expiry returns to its position.
const POSITION_TIMEOUT: Duration = Duration::from_secs(10);
const RECORDING_INTERVAL: Duration = Duration::from_millis(100);
/// For each inode. Further waiters wait for the queued ones, in no order.
const MAX_WAITER_COUNT: usize = 4096;

struct Waiter {
    request: HeldLock,
    expiry: Instant,
    /// Only such a waiter is committed, so an uncontended lock costs no further log entry.
    has_conflicted: bool,
}

struct LockQueues {
    waiters: BTreeMap<InodeId, Vec<Waiter>>,
}

impl LockQueues {
    fn new(state: &ShardState) -> Self {
        let expiry = Instant::now() + INHERITED_CLAIM_TIMEOUT;
        let create_waiter = |&request| Waiter {
            request,
            expiry,
            has_conflicted: true,
        };
        let waiters = (state.locks.lock_queues().iter())
            .map(|(inode, requests)| (*inode, requests.iter().map(create_waiter).collect()));
        Self {
            waiters: waiters.collect(),
        }
    }

    /// Forgets the abandoned positions, and returns the queues that differ from those of `state`.
    fn list_changed_queues(&mut self, state: &ShardState) -> Vec<(InodeId, Vec<HeldLock>)> {
        let (now, mut changes) = (Instant::now(), Vec::new());
        let mut change_length = 0;
        self.waiters.retain(|inode, waiters| {
            waiters.retain(|waiter| waiter.expiry + POSITION_TIMEOUT > now);
            let conflicted = waiters.iter().filter(|waiter| waiter.has_conflicted);
            let requests = Vec::from_iter(conflicted.map(|waiter| waiter.request));
            let recorded = state
                .locks
                .lock_queues()
                .get(inode)
                .map_or(&[][..], |queue| queue);
            if requests != recorded && change_length < MAX_WAITER_COUNT {
                change_length += 1 + requests.len();
                changes.push((*inode, requests));
            }
            !waiters.is_empty() || !recorded.is_empty()
        });
        changes
    }

    /// Keeps the position of `request` for `timeout`, and queues it last if it has none.
    fn renew_waiter(&mut self, inode: InodeId, request: HeldLock, timeout: Duration) {
        let now = Instant::now();
        let (waiters, expiry) = (self.waiters.entry(inode).or_default(), now + timeout);
        if let Some(waiter) = waiters.iter_mut().find(|waiter| waiter.request == request) {
            waiter.expiry = expiry;
        } else if waiters.len() < MAX_WAITER_COUNT {
            waiters.push(Waiter {
                request,
                expiry,
                has_conflicted: false,
            });
        }
    }

    fn record_conflict(&mut self, inode: InodeId, request: HeldLock) {
        for waiter in self.waiters.get_mut(&inode).into_iter().flatten() {
            waiter.has_conflicted |= waiter.request == request;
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
                && state.sessions.get_mount_id(session).is_ok()
                && is_conflicting(&waiter.request, &request)
                && state
                    .locks
                    .find_lock_conflict(session, inode, lock)
                    .is_none();
            is_grantable.then_some(lock)
        })
    }
}

pub struct LockService {
    context: Arc<LeaderContext>,
    mutations: Arc<MutationService>,
    /// Nothing else is locked while this is.
    lock_queues: Mutex<LockQueues>,
    announced_closes: AnnouncedCloses,
}

impl LockService {
    pub fn new(context: Arc<LeaderContext>, mutations: Arc<MutationService>) -> Self {
        Self {
            lock_queues: Mutex::new(context.group.read(LockQueues::new)),
            announced_closes: AnnouncedCloses::default(),
            context,
            mutations,
        }
    }

    pub async fn run_lock_queue_recording(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RECORDING_INTERVAL).await;
            let queues = (self.context.group)
                .read(|state| self.lock_queues.lock().list_changed_queues(state));
            if !queues.is_empty()
                && let Err(error) = self
                    .context
                    .commit_action(Action::RecordLockQueues(queues))
                    .await
            {
                tracing::debug!(shard = %self.context.shard, %error, "recording the lock queues failed");
            }
        }
    }

    pub async fn find_lock_conflict(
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
            let conflict = state
                .locks
                .find_lock_conflict(request.session, inode, request.lock);
            conflict.or_else(|| {
                let queues = is_queued.then(|| self.lock_queues.lock())?;
                queues.find_predecessor(state, inode, waiter)
            })
        };
        renew_waiter(LOCK_WAIT_TIMEOUT + CLAIM_TIMEOUT);
        if is_queued && self.context.group.read(find_conflict).is_some() {
            self.lock_queues.lock().record_conflict(inode, waiter);
        }
        if request.wait != LockWait::None {
            let release = self
                .context
                .wait_until(&self.context.lock_changed, |state| {
                    find_conflict(state).is_none().then_some(())
                });
            let _ = tokio::time::timeout(LOCK_WAIT_TIMEOUT, release).await;
        } else {
            self.announced_closes
                .wait_for_closes(&self.context.group, &request)
                .await;
        }
        self.context.confirm_leadership().await?;
        renew_waiter(CLAIM_TIMEOUT);
        Ok(self.context.group.read(find_conflict))
    }

    /// A waiter that is refused, because an unqueued request came first, keeps its position.
    pub async fn set_lock(
        self: Arc<Self>,
        id: RequestId,
        request: SetLock,
    ) -> Result<RequestResult> {
        let (inode, waiter) = (request.inode, (id.session, request.lock));
        let change = Change::SetLock(request);
        let result = self.mutations.clone().commit_change(id, change).await?;
        if result.response.is_ok() {
            self.lock_queues.lock().remove_waiter(inode, waiter);
        }
        Ok(result)
    }

    pub async fn announce_close(self: Arc<Self>, request: AnnounceClose) -> Result<()> {
        self.announced_closes.record_announcement(request);
        // A deposed leader must send the caller to its successor.
        self.context.confirm_leadership().await
    }
}
