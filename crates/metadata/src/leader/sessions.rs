//! Opens, renews, closes and expires sessions, and lists what they hold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::activity::{Holder, ListHolders, MAX_HOLDER_COUNT};
use shinglefs_protocol::session::{
    CloseSession, KeepAlive, OpenSession, Renewal, ReplaceSessions, ReplacedSessions,
    WORKER_MOUNT_ID,
};
use shinglefs_protocol::{Error, Result, SessionId};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::context::LeaderContext;
use super::credits::CreditService;
use super::range_leases::RangeLeases;
use crate::state::{Action, Applied, HolderChanges, Refusal};

/// Exceeds the interval of a mount's keep-alives.
const MAX_RENEWAL_AGE: Duration = Duration::from_secs(5);

pub struct SessionService {
    context: Arc<LeaderContext>,
    credits: Arc<CreditService>,
    range_leases: Arc<RangeLeases>,
    /// The last keep-alive of any mount. Nothing else is locked while this or the next field is.
    renewal_time: Mutex<Option<Instant>>,
    /// Those of the cluster map at the latest check for expired sessions.
    evicted_mounts: Mutex<BTreeSet<u64>>,
    /// Orders the commits of [`Action::RecordIdleTimes`]. `true` if the last one failed or was cancelled.
    idle_time_mutex: tokio::sync::Mutex<bool>,
}

impl SessionService {
    pub fn new(
        context: Arc<LeaderContext>,
        credits: Arc<CreditService>,
        range_leases: Arc<RangeLeases>,
    ) -> Self {
        Self {
            renewal_time: Mutex::default(),
            evicted_mounts: Mutex::default(),
            idle_time_mutex: tokio::sync::Mutex::default(),
            context,
            credits,
            range_leases,
        }
    }

    fn refuse_evicted_mount(&self, mount_id: u64) -> Result<()> {
        if self.context.is_evicted(mount_id) {
            let reason = format!("mount {mount_id:016x} has been evicted");
            return Err(Error::InvalidRequest { reason });
        }
        Ok(())
    }

    pub async fn open_session(self: Arc<Self>, request: OpenSession) -> Result<SessionId> {
        self.refuse_evicted_mount(request.mount_id)?;
        let hash_seed = self.context.environment.generate_u64();
        match self
            .context
            .commit_uncharged(Action::OpenSession {
                mount_id: request.mount_id,
                hash_seed,
            })
            .await?
        {
            Ok(Applied::SessionOpened(session)) => {
                if let Some(balances) = request.expired_balances {
                    self.credits.add_expired_credit(session, &balances);
                }
                Ok(session)
            }
            response => unreachable!("opening a session yielded {response:?}"),
        }
    }

    pub async fn replace_sessions(
        self: Arc<Self>,
        request: ReplaceSessions,
    ) -> Result<ReplacedSessions> {
        let (mount_id, predecessor_ids) = (request.mount_id, request.predecessor_ids);
        (predecessor_ids.iter().chain([&mount_id]))
            .try_for_each(|id| self.refuse_evicted_mount(*id))?;
        self.context.leases.release_holders(&predecessor_ids);
        for inode in request.open_inodes {
            self.context
                .soft_state
                .lock()
                .handles
                .expect_first_open(inode);
        }
        let action = Action::ReplaceSessions {
            mount_id,
            predecessor_ids,
            hash_seed: self.context.environment.generate_u64(),
        };
        // The table must learn of the commit also if the request is cancelled.
        let (service, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.context.spawn_in_term(async move {
            let result = service
                .context
                .commit_uncharged(action)
                .await
                .and_then(|outcome| match outcome {
                    Ok(Applied::SessionsReplaced { session, ended }) => {
                        service.range_leases.end_sessions(&ended);
                        Ok(session)
                    }
                    Err(Refusal::Failed(error)) => Err(error),
                    response => unreachable!("replacing sessions yielded {response:?}"),
                });
            sender.send(result)
        });
        let session =
            (receiver.await).unwrap_or_else(|_| Err(self.context.create_not_leader_error()))?;
        let locks = self.context.group.read(|state| {
            let locks = state
                .locks
                .list_held_locks(None)
                .filter(|(_, held)| held.0 == session);
            Vec::from_iter(locks.map(|(inode, (_, lock))| (inode, lock)))
        });
        Ok(ReplacedSessions { session, locks })
    }

    pub async fn close_session(self: Arc<Self>, request: CloseSession) -> Result<()> {
        // Unlike an expired session, this one has no writes that its mount could still commit.
        let removed = self.context.group.read(|state| {
            let rows = state.lease_holders.list_rows();
            Vec::from_iter(rows.filter(|(_, session)| *session == request.session))
        });
        if !removed.is_empty() {
            let added = Vec::new();
            (self
                .context
                .commit_action(Action::ChangeLeaseHolders(HolderChanges { added, removed })))
            .await?;
        }
        self.end_sessions(vec![request.session]).await
    }

    async fn end_sessions(self: Arc<Self>, sessions: Vec<SessionId>) -> Result<()> {
        // The table must learn of the commit also if the request is cancelled.
        let (service, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.context.spawn_in_term(async move {
            let result = (service
                .context
                .commit_action(Action::EndSessions(sessions.clone())))
            .await;
            sender.send(result.map(|()| service.range_leases.end_sessions(&sessions)))
        });
        (receiver.await).unwrap_or_else(|_| Err(self.context.create_not_leader_error()))
    }

    pub async fn renew_session(self: Arc<Self>, request: KeepAlive) -> Result<Renewal> {
        self.context.confirm_leadership().await?;
        // Before the session counts as asserted.
        let credits = self
            .credits
            .answer_credit_report(request.session, &request.credits);
        let is_idle_time_recorded = self.context.read_settled(|soft, state| {
            let mount_id = state.sessions.get_mount_id(request.session)?;
            if mount_id != WORKER_MOUNT_ID {
                *self.renewal_time.lock() = Some(Instant::now());
            }
            soft.handles.renew_session(&request, self.context.term)?;
            Ok(soft.handles.is_idle_time_recorded(request.session))
        })?;
        // The reply promises a whole session timeout, also under the next leader.
        if is_idle_time_recorded {
            Box::pin(self.record_idle_times()).await?;
        }
        let time = self.context.get_term_time();
        let lease_events = (request.lease_messages)
            .map(|batch| self.range_leases.exchange_messages(batch))
            .transpose()?;
        Ok(Renewal {
            time,
            credits,
            lease_events,
        })
    }

    async fn record_idle_times(&self) -> Result<()> {
        let mut is_in_doubt = self.idle_time_mutex.lock().await;
        let idle_times = self.context.soft_state.lock().handles.prepare_idle_times();
        if *is_in_doubt
            || self
                .context
                .group
                .read(|state| *state.sessions.idle_times() != idle_times)
        {
            let rows = idle_times.clone().into_iter().collect();
            *is_in_doubt = true;
            self.context
                .commit_action(Action::RecordIdleTimes(rows))
                .await?;
            *is_in_doubt = false;
        }
        self.context
            .soft_state
            .lock()
            .handles
            .confirm_idle_times(&idle_times);
        Ok(())
    }

    pub async fn list_holders(self: Arc<Self>, request: ListHolders) -> Result<Vec<Holder>> {
        self.context.confirm_leadership().await?;
        self.context.read_settled(|soft, state| {
            let is_listed = |inode: &_| match &request.inode {
                Some(selected) => selected == inode,
                None => state.orphans().contains(inode),
            };
            let handles = soft
                .handles
                .list_handles()
                .filter(|(inode, _)| is_listed(inode));
            let locks = state.locks.list_held_locks(request.inode);
            let holders = (locks.map(|(inode, (session, lock))| (inode, session, Some(lock))))
                .chain(handles.map(|(inode, session)| (inode, session, None)))
                .filter_map(|(inode, session, lock)| {
                    Some(Holder {
                        mount_id: state.sessions.get_mount_id(session).ok()?,
                        attributes: state.inodes.get_attributes(inode).ok()?,
                        lock,
                    })
                });
            Ok(holders.take(MAX_HOLDER_COUNT).collect())
        })
    }

    /// Ends the sessions whose idle time, increased by `elapsed`, exceeds the timeout, and those of
    /// mounts that were evicted before the previous call. By then, the other shards refuse their changes.
    pub async fn expire_sessions(self: &Arc<Self>, elapsed: Duration) -> Result<()> {
        let evicted_mounts =
            BTreeSet::from_iter(self.context.cluster.get_map().evicted_mounts.clone());
        let expired = self.context.read_settled(|soft, state| {
            let evicted_mounts =
                std::mem::replace(&mut *self.evicted_mounts.lock(), evicted_mounts);
            let mut sessions = state.sessions.list_sessions();
            // An unreachable node may still have established connections.
            let can_receive_keep_alives = !self.context.group.is_unreachable()
                || self
                    .renewal_time
                    .lock()
                    .is_some_and(|time| time.elapsed() < MAX_RENEWAL_AGE);
            let elapsed = elapsed * u32::from(can_receive_keep_alives);
            let expired = soft.handles.age_sessions(&sessions, elapsed);
            sessions.retain(|&session| {
                expired.binary_search(&session).is_ok()
                    || (state.sessions.get_mount_id(session))
                        .is_ok_and(|id| evicted_mounts.contains(&id))
            });
            Ok(sessions)
        })?;
        if expired.is_empty() {
            return self.record_idle_times().await;
        }
        tracing::warn!(shard = %self.context.shard, sessions = ?expired, "sessions expired");
        self.clone().end_sessions(expired).await
    }
}
