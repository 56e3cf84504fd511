//! Opens and ends sessions, and applies each of their requests at most once (I11).

use shinglefs_protocol::segment::SegmentState;
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{InodeId, Result, SessionId};

use super::ShardState;
use super::command::{Applied, Change};
use super::context::{Context, Refusal};
use super::tables::lease_holders::HolderChanges;
use super::tables::segments::exclusive_leases::describe_lease;
use super::tables::sessions::RequestResult;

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
            let mut sessions = self.sessions.list_sessions();
            sessions.retain(|id| {
                self.sessions
                    .get_mount_id(*id)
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
        let rows = self.lease_holders.list_rows();
        let removed = Vec::from_iter(rows.filter(|(_, holder)| ended.contains(holder)));
        let added = Vec::new();
        self.lease_holders.change_holders(
            &self.inodes,
            &self.sessions,
            HolderChanges { added, removed },
        );
        self.locks.transfer_locks(&ended, session);
        self.end_sessions(&ended);
        Ok(Applied::SessionsReplaced { session, ended })
    }

    pub(super) fn open_session(
        &mut self,
        context: Context,
        mount_id: u64,
        hash_seed: u64,
    ) -> Result<SessionId> {
        let is_first = self.sessions.last_sequence() == 0;
        let session = self.sessions.create_session(self.shard, mount_id)?;
        // The root directory exists before any command could supply a seed or a time.
        if is_first
            && self
                .directories
                .seed_empty_directory(InodeId::ROOT, hash_seed)
        {
            let root = self.touch_inode(InodeId::ROOT, context.time);
            root.access_time_ns = context.time.to_nanoseconds();
            root.modification_time_ns = root.access_time_ns;
        }
        Ok(session)
    }

    /// Drops the sessions' results, releases their locks and seals their segments (I6).
    pub(super) fn end_sessions(&mut self, sessions: &[SessionId]) {
        self.lease_holders
            .expire_holders(&self.inodes, &self.sessions, sessions);
        for &session in sessions {
            self.sessions.remove_session(session);
        }
        self.locks.release_abandoned_locks(&self.sessions);
        self.segments
            .seal_abandoned_segments(|holder| self.sessions.has_session(holder));
    }

    pub(super) fn apply_request(
        &mut self,
        context: Context,
        id: RequestId,
        change: Change,
    ) -> Result<RequestResult, Refusal> {
        if let Some(result) = self.sessions.find_result(id)? {
            return Ok(result);
        }
        self.legacy_history
            .set_sender(self.sessions.get_mount_id(id.session)?);
        let result = match self.apply_change(context, id.session, change) {
            Err(Refusal::Failed(error)) => RequestResult {
                response: Err(Box::new(error)),
                handle: None,
            },
            result => result?,
        };
        self.sessions.record_result(id, result.clone());
        Ok(result)
    }

    fn apply_change(
        &mut self,
        context: Context,
        session: SessionId,
        change: Change,
    ) -> Result<RequestResult, Refusal> {
        if change
            .find_blocking_scope()
            .is_some_and(|scope| self.intents.is_blocked(scope, u64::MAX))
        {
            return Err(Refusal::Blocked);
        }
        Ok(match change {
            Change::Namespace(change) => self.change_namespace(context, &change)?,
            Change::SetAttributes {
                request,
                is_lease_expired,
            } => RequestResult::new(&self.set_attributes(context, &request, is_lease_expired)?),
            Change::ChangeRange(request) => {
                RequestResult::new(&self.change_range(context, &request)?)
            }
            Change::CloneRange(request) => {
                RequestResult::new(&self.clone_range(context, &request)?)
            }
            Change::CommitWrites(request) => {
                if context.is_usage_unconfirmed && self.may_exceed_quota(&request.updates) {
                    return Err(Refusal::UnconfirmedUsage);
                }
                RequestResult::new(&self.commit_writes(context, session, &request)?)
            }
            Change::SetXattr(request) => RequestResult::new(&self.set_xattr(context, request)?),
            Change::SetLock(request) => RequestResult::new(&self.locks.set_lock(
                &self.inodes,
                context,
                session,
                request,
            )?),
            Change::RelocateExtents(mut request) => {
                if request.skips_shared_bytes == Some(true) {
                    (request.moves).retain(|extent_move| !self.is_shared(&extent_move.source));
                }
                let remapped_bytes = self.edit_extents().relocate_extents(session, &request)?;
                let time_ns = context.time.to_nanoseconds().max(0) as u64;
                for extent_move in &request.moves {
                    let segment = extent_move.source.stripe.segment;
                    if self.trash.pins.is_pinned(segment) && self.segments.has_segment(segment) {
                        self.trash.pins.record_move(segment, time_ns);
                        self.segments.mark_emptied(segment);
                    }
                }
                RequestResult::new(&remapped_bytes)
            }
            Change::CreateSegment {
                layout,
                stream,
                column_block_count,
            } => RequestResult::new(&describe_lease(self.segments.create_segment(
                self.shard,
                context,
                SegmentState::Leased(session),
                layout,
                stream,
                column_block_count,
            )?)),
            Change::ResumeSegment(lease) => {
                RequestResult::new(&self.segments.resume_segment(session, lease)?)
            }
            Change::ReleaseSegment(request) => {
                self.segments.release_segment(session, &request);
                RequestResult::new(&())
            }
            Change::ChangeSeals(request) => {
                RequestResult::new(&self.inodes.change_seals(&self.intents, &request)?)
            }
            Change::RetainRequests(request) => {
                RequestResult::new(&self.sessions.retain_requests(session, request.sequences)?)
            }
            Change::Fail(error) => return Err(error.into()),
        })
    }
}
