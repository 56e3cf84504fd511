//! Opens, renews, closes and expires sessions.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::session::{CloseSession, KeepAlive, OpenSession};
use shinglefs_protocol::{Result, SessionId};

use super::ShardLeader;
use crate::state::{Action, Applied};

impl ShardLeader {
    pub(crate) async fn open_session(self: Arc<Self>, request: OpenSession) -> Result<SessionId> {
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

    /// Ends the sessions whose idle time, increased by `elapsed`, exceeds the timeout.
    pub(super) async fn expire_sessions(&self, elapsed: Duration) -> Result<()> {
        let expired = self.read_settled(|soft, state| {
            Ok(soft.handles.age_sessions(&state.list_sessions(), elapsed))
        })?;
        if expired.is_empty() {
            return Ok(());
        }
        tracing::warn!(shard = %self.shard, sessions = ?expired, "sessions expired");
        self.commit_action(Action::EndSessions(expired)).await
    }
}
