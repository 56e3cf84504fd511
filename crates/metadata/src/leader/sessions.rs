//! Opens, renews, closes and expires sessions, and lists what they hold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::activity::{Holder, ListHolders, MAX_HOLDER_COUNT};
use shinglefs_protocol::session::{CloseSession, KeepAlive, OpenSession};
use shinglefs_protocol::{Error, Result, SessionId};

use super::ShardLeader;
use crate::state::{Action, Applied};

impl ShardLeader {
    pub(crate) async fn open_session(self: Arc<Self>, request: OpenSession) -> Result<SessionId> {
        if self
            .cluster
            .get_map()
            .evicted_mounts
            .contains(&request.mount_id)
        {
            let reason = format!("mount {:016x} has been evicted", request.mount_id);
            return Err(Error::InvalidRequest { reason });
        }
        let hash_seed = self.environment.generate_u64();
        match self
            .propose(Action::OpenSession {
                mount_id: request.mount_id,
                hash_seed,
            })
            .await?
        {
            Ok(Applied::SessionOpened(session)) => Ok(session),
            response => unreachable!("opening a session yielded {response:?}"),
        }
    }

    pub(crate) async fn close_session(self: Arc<Self>, request: CloseSession) -> Result<()> {
        self.commit_action(Action::EndSessions(vec![request.session]))
            .await
    }

    pub(crate) async fn renew_session(self: Arc<Self>, request: KeepAlive) -> Result<u64> {
        self.confirm_leadership().await?;
        self.read_settled(|soft, state| {
            state.get_mount_id(request.session)?;
            soft.handles.renew_session(&request, self.term)?;
            Ok(self.term)
        })
    }

    pub(crate) async fn list_holders(self: Arc<Self>, request: ListHolders) -> Result<Vec<Holder>> {
        self.confirm_leadership().await?;
        self.read_settled(|soft, state| {
            let is_listed = |inode: &_| match &request.inode {
                Some(selected) => selected == inode,
                None => state.orphans().contains(inode),
            };
            let handles = soft
                .handles
                .list_handles()
                .filter(|(inode, _)| is_listed(inode));
            let locks = state.list_held_locks(request.inode);
            let holders = (locks.map(|(inode, (session, lock))| (inode, session, Some(lock))))
                .chain(handles.map(|(inode, session)| (inode, session, None)))
                .filter_map(|(inode, session, lock)| {
                    Some(Holder {
                        mount_id: state.get_mount_id(session).ok()?,
                        attributes: state.get_attributes(inode).ok()?,
                        lock,
                    })
                });
            Ok(holders.take(MAX_HOLDER_COUNT).collect())
        })
    }

    /// Ends the sessions whose idle time, increased by `elapsed`, exceeds the timeout, and those of
    /// evicted mounts.
    pub(super) async fn expire_sessions(&self, elapsed: Duration) -> Result<()> {
        let evicted_mounts = BTreeSet::from_iter(self.cluster.get_map().evicted_mounts.clone());
        let expired = self.read_settled(|soft, state| {
            let mut sessions = state.list_sessions();
            let expired = soft.handles.age_sessions(&sessions, elapsed);
            sessions.retain(|&session| {
                expired.binary_search(&session).is_ok()
                    || (state.get_mount_id(session)).is_ok_and(|id| evicted_mounts.contains(&id))
            });
            Ok(sessions)
        })?;
        if expired.is_empty() {
            return Ok(());
        }
        tracing::warn!(shard = %self.shard, sessions = ?expired, "sessions expired");
        self.commit_action(Action::EndSessions(expired)).await
    }
}
