//! Moves a mount's locks from the sessions of its earlier workers to that of the present one.

use shinglefs_protocol::Result;

use super::{Applied, Context, HolderChanges, ShardState};

impl ShardState {
    /// See [`shinglefs_protocol::session::ReplaceSessions`].
    pub(super) fn replace_sessions(
        &mut self,
        context: Context,
        mount_id: u64,
        predecessor_ids: &[u64],
        hash_seed: u64,
    ) -> Result<Applied> {
        let list_sessions = |mount_ids: &[u64]| {
            let mut sessions = self.list_sessions();
            sessions.retain(|id| {
                self.get_mount_id(*id)
                    .is_ok_and(|id| mount_ids.contains(&id))
            });
            sessions
        };
        let (own_sessions, mut ended) =
            (list_sessions(&[mount_id]), list_sessions(predecessor_ids));
        let session = match own_sessions.last() {
            Some(session) => *session,
            None => self.open_session(context, mount_id, hash_seed)?,
        };
        ended.retain(|other| *other != session);
        // Unlike an expired session, these have no writes that their mount could still commit.
        let rows = self.lease_holders().list_rows();
        let removed = Vec::from_iter(rows.filter(|(_, holder)| ended.contains(holder)));
        let added = Vec::new();
        self.change_lease_holders(HolderChanges { added, removed });
        self.transfer_locks(&ended, session);
        self.end_sessions(&ended);
        Ok(Applied::SessionsReplaced { session, ended })
    }
}
