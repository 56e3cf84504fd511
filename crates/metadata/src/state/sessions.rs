//! Sessions, and the recorded results that make each request take effect at most once (I11).

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::{SetAttributes, SetLock, SetXattr};
use shinglefs_protocol::segment::SegmentState;
use shinglefs_protocol::session::{MAX_PENDING_MUTATION_COUNT, RequestId};
use shinglefs_protocol::{Error, InodeId, Result, SessionId, codec};

use super::exclusive_leases::describe_lease;
use super::{Change, Context, ReadScope, Refusal, RequestResult, ShardState};

const MAX_SESSION_COUNT: usize = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    mount_id: u64,
    completed_below: u64,
}

impl RequestResult {
    pub(super) fn new(response: &impl Serialize) -> Self {
        let response = Ok(Bytes::from(codec::encode(response).into_boxed_slice()));
        Self {
            response,
            handle: None,
        }
    }

    fn estimate_heap_bytes(&self) -> u64 {
        self.response.as_ref().map_or(0, |bytes| bytes.len() as u64)
    }
}

impl ShardState {
    pub fn get_mount_id(&self, session: SessionId) -> Result<u64> {
        Ok(self.get_session(session)?.mount_id)
    }

    pub fn idle_times(&self) -> &OrdMap<SessionId, u64> {
        &self.idle_times
    }

    fn get_session(&self, session: SessionId) -> Result<&Session> {
        self.sessions
            .get(&session)
            .ok_or(Error::SessionExpired { session })
    }

    pub(super) fn open_session(
        &mut self,
        context: Context,
        mount_id: u64,
        hash_seed: u64,
    ) -> Result<SessionId> {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            let reason = format!(
                "{} has its limit of {MAX_SESSION_COUNT} sessions",
                self.shard
            );
            return Err(Error::Unavailable { reason });
        }
        // The root directory exists before any command could supply a seed or a time.
        if self.counters.last_session_sequence == 0
            && let Some(root) = self.get_directory_mut(InodeId::ROOT)
            && root.entry_count == 0
        {
            root.hash_seed = hash_seed;
            let root = self.touch_inode(InodeId::ROOT, context.time);
            root.access_time_ns = context.time.to_nanoseconds();
            root.modification_time_ns = root.access_time_ns;
        }
        self.counters.last_session_sequence += 1;
        let session = SessionId(InodeId::new(self.shard, self.counters.last_session_sequence).0);
        self.sessions.insert(
            session,
            Session {
                mount_id,
                completed_below: 0,
            },
        );
        Ok(session)
    }

    /// Drops the sessions' results, releases their locks and seals their segments (I6).
    pub(super) fn end_sessions(&mut self, sessions: &[SessionId]) {
        self.expire_lease_holders(sessions);
        for &session in sessions {
            self.sessions.remove(&session);
            self.idle_times.remove(&session);
            self.drop_results(session, u64::MAX);
        }
        self.release_abandoned_locks();
        for segment in self.open_segments.clone() {
            if let SegmentState::Leased(holder) = self.segments[&segment].state
                && !self.sessions.contains_key(&holder)
            {
                self.seal_segment(segment);
            }
        }
    }

    fn drop_results(&mut self, session: SessionId, end_sequence: u64) {
        while let Some((&key, result)) = self.results.get_next(&(session, 0))
            && key < (session, end_sequence)
        {
            self.response_bytes -= result.estimate_heap_bytes();
            self.results.remove(&key);
        }
    }

    pub(super) fn insert_result(&mut self, key: (SessionId, u64), result: RequestResult) {
        self.response_bytes += result.estimate_heap_bytes();
        self.results.insert(key, result);
    }

    /// Returns the recorded result of `id`, or `None` if the request may still be executed.
    pub fn find_result(&self, id: RequestId) -> Result<Option<RequestResult>> {
        let completed_below = self
            .get_session(id.session)?
            .completed_below
            .max(id.completed_below);
        let end_sequence = completed_below.saturating_add(MAX_PENDING_MUTATION_COUNT + 1);
        if !(completed_below..end_sequence).contains(&id.sequence) {
            let reason = format!(
                "request {} of {} is outside the window {completed_below}..{end_sequence}",
                id.sequence, id.session
            );
            return Err(Error::InvalidRequest { reason });
        }
        Ok(self.results.get(&(id.session, id.sequence)).cloned())
    }

    pub(super) fn apply_request(
        &mut self,
        context: Context,
        id: RequestId,
        change: Change,
    ) -> Result<RequestResult, Refusal> {
        if let Some(result) = self.find_result(id)? {
            return Ok(result);
        }
        self.recent_changes.mount_id = self.get_mount_id(id.session)?;
        let result = match self.apply_change(context, id.session, change) {
            Err(Refusal::Failed(error)) => RequestResult {
                response: Err(Box::new(error)),
                handle: None,
            },
            result => result?,
        };
        let session = self
            .sessions
            .get_mut(&id.session)
            .expect("the session was validated");
        session.completed_below = session.completed_below.max(id.completed_below);
        self.drop_results(id.session, id.completed_below);
        self.insert_result((id.session, id.sequence), result.clone());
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
            .is_some_and(|scope| self.is_blocked(scope, u64::MAX))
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
            Change::SetLock(request) => {
                RequestResult::new(&self.set_lock(context, session, request)?)
            }
            Change::RelocateExtents(request) => {
                let remapped_bytes = self.relocate_extents(session, &request)?;
                let time_ns = context.time.to_nanoseconds().max(0) as u64;
                for extent_move in &request.moves {
                    let segment = extent_move.source.stripe.segment;
                    if self.trash.pins.is_pinned(segment) && self.segments.contains_key(&segment) {
                        self.trash.pins.record_move(segment, time_ns);
                        self.emptied_segments.push(segment);
                    }
                }
                RequestResult::new(&remapped_bytes)
            }
            Change::CreateSegment {
                layout,
                stream,
                column_block_count,
            } => RequestResult::new(&describe_lease(self.create_segment(
                context,
                SegmentState::Leased(session),
                layout,
                stream,
                column_block_count,
            )?)),
            Change::ResumeSegment(lease) => {
                RequestResult::new(&self.resume_segment(session, lease)?)
            }
            Change::ReleaseSegment(request) => {
                self.release_segment(session, &request);
                RequestResult::new(&())
            }
            Change::ChangeSeals(request) => RequestResult::new(&self.change_seals(&request)?),
            Change::Fail(error) => return Err(error.into()),
        })
    }
}

impl Change {
    /// Returns the state on which a change of one inode must wait for intents.
    pub(crate) fn find_blocking_scope(&self) -> Option<ReadScope<'static>> {
        match self {
            Self::SetAttributes {
                request: SetAttributes { inode, .. },
                ..
            }
            | Self::SetXattr(SetXattr { inode, .. })
            | Self::SetLock(SetLock { inode, .. }) => Some(ReadScope::Inode(*inode)),
            _ => None,
        }
    }
}
