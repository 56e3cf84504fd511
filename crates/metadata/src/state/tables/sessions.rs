//! Sessions, and the recorded results that make each request take effect at most once (I11).

use std::ops::Range;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::session::{
    MAX_PENDING_MUTATION_COUNT, MAX_RETAINED_MUTATION_COUNT, RequestId,
};
use shinglefs_protocol::{Error, InodeId, Result, SessionId, ShardId, codec};

use super::row_sizes::{RESPONSE_BYTES, TABLE_ROW_BYTES};
use crate::state::rules::RulesVersion;

const MAX_SESSION_COUNT: usize = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    mount_id: u64,
    completed_below: u64,
    /// The ascending sequence numbers that stay valid below `completed_below`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    retained_sequences: Option<Vec<u64>>,
}

impl Session {
    fn is_retained(&self, sequence: u64) -> bool {
        (self.retained_sequences.as_ref()).is_some_and(|list| list.binary_search(&sequence).is_ok())
    }
}

/// The recorded result of a session's request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestResult {
    /// The encoded response.
    pub response: Result<Bytes, Box<Error>>,
    /// The handle sequence and inode of a file that the request created and opened.
    pub handle: Option<(u64, InodeId)>,
}

impl RequestResult {
    pub fn new(response: &impl Serialize) -> Self {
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

#[derive(Clone, Default)]
pub struct SessionTable {
    last_sequence: u64,
    sessions: OrdMap<SessionId, Session>,
    /// The seconds for which each silent session has been idle, as a leader last committed them.
    idle_times: OrdMap<SessionId, u64>,
    results: OrdMap<(SessionId, u64), RequestResult>,
    /// Derived: the encoded length of the responses in `results`.
    response_bytes: u64,
}

pub struct SessionRows {
    pub sessions: OrdMap<SessionId, Session>,
    pub idle_times: OrdMap<SessionId, u64>,
    pub results: OrdMap<(SessionId, u64), RequestResult>,
}

impl SessionTable {
    pub fn estimate_memory_bytes(&self, rules_version: RulesVersion) -> u64 {
        let response_bytes = if rules_version >= RulesVersion::V3 {
            self.results.len() as u64 * RESPONSE_BYTES
        } else {
            self.response_bytes
        };
        self.results.len() as u64 * TABLE_ROW_BYTES + response_bytes
    }

    pub fn count_sessions(&self) -> usize {
        self.sessions.len()
    }

    pub fn has_session(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&session)
    }

    /// That of the latest session id, or 0.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn set_last_sequence(&mut self, sequence: u64) {
        self.last_sequence = sequence;
    }

    pub fn create_session(&mut self, shard: ShardId, mount_id: u64) -> Result<SessionId> {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            let reason = format!("{shard} has its limit of {MAX_SESSION_COUNT} sessions");
            return Err(Error::Unavailable { reason });
        }
        self.last_sequence += 1;
        let id = SessionId(InodeId::new(shard, self.last_sequence).0);
        self.insert_session(
            id,
            Session {
                mount_id,
                completed_below: 0,
                retained_sequences: None,
            },
        );
        Ok(id)
    }

    pub fn insert_session(&mut self, id: SessionId, session: Session) {
        self.sessions.insert(id, session);
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
        self.idle_times.remove(&session);
        self.drop_results(session, 0..u64::MAX);
    }

    pub fn replace_idle_times(&mut self, times: Vec<(SessionId, u64)>) {
        self.idle_times = times.into_iter().collect();
    }

    pub fn insert_idle_time(&mut self, session: SessionId, seconds: u64) {
        self.idle_times.insert(session, seconds);
    }

    /// Records the result of the validated request `id`, and drops those that its session has received.
    pub fn record_result(&mut self, id: RequestId, result: RequestResult) {
        let session = (self.sessions.get_mut(&id.session)).expect("the session was validated");
        let completed = session.completed_below..id.completed_below;
        session.completed_below = session.completed_below.max(id.completed_below);
        self.drop_results(id.session, completed);
        self.insert_result((id.session, id.sequence), result);
    }

    /// See [`shinglefs_protocol::session::RetainRequests`].
    pub fn retain_requests(&mut self, id: SessionId, mut sequences: Vec<u64>) -> Result<()> {
        if sequences.len() > MAX_RETAINED_MUTATION_COUNT || !sequences.is_sorted() {
            let reason = format!(
                "{} sequences are unsorted, or more than {MAX_RETAINED_MUTATION_COUNT}",
                sequences.len()
            );
            return Err(Error::InvalidRequest { reason });
        }
        let session = (self.sessions.get_mut(&id)).expect("the session was validated");
        let completed_below = session.completed_below;
        sequences.retain(|&sequence| sequence >= completed_below || session.is_retained(sequence));
        session.retained_sequences = (!sequences.is_empty()).then_some(sequences);
        self.drop_results(id, 0..completed_below);
        Ok(())
    }

    pub fn clear_results(&mut self) {
        self.results.clear();
    }

    pub fn into_rows(self) -> SessionRows {
        SessionRows {
            sessions: self.sessions,
            idle_times: self.idle_times,
            results: self.results,
        }
    }

    pub fn list_sessions(&self) -> Vec<SessionId> {
        self.sessions.keys().copied().collect()
    }

    /// Lists the handles of created files whose replies their sessions may not have received.
    pub fn list_recorded_handles(&self) -> Vec<(SessionId, (u64, InodeId))> {
        let results = self.results.iter();
        results
            .filter_map(|((session, _), result)| Some((*session, result.handle?)))
            .collect()
    }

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

    /// Drops the results of `sequences` that are not retained.
    fn drop_results(&mut self, id: SessionId, mut sequences: Range<u64>) {
        let session = self.sessions.get(&id);
        while let Some((&key, result)) = self.results.get_next(&(id, sequences.start))
            && key < (id, sequences.end)
        {
            sequences.start = key.1 + 1;
            if !session.is_some_and(|session| session.is_retained(key.1)) {
                self.response_bytes -= result.estimate_heap_bytes();
                self.results.remove(&key);
            }
        }
    }

    pub fn insert_result(&mut self, key: (SessionId, u64), result: RequestResult) {
        self.response_bytes += result.estimate_heap_bytes();
        self.results.insert(key, result);
    }

    /// Returns the recorded result of `id`, or `None` if the request may still be executed.
    pub fn find_result(&self, id: RequestId) -> Result<Option<RequestResult>> {
        let session = self.get_session(id.session)?;
        let completed_below = session.completed_below.max(id.completed_below);
        let end_sequence = completed_below.saturating_add(MAX_PENDING_MUTATION_COUNT + 1);
        if !(completed_below..end_sequence).contains(&id.sequence)
            && !session.is_retained(id.sequence)
        {
            let reason = format!(
                "request {} of {} is outside the window {completed_below}..{end_sequence}",
                id.sequence, id.session
            );
            return Err(Error::InvalidRequest { reason });
        }
        Ok(self.results.get(&(id.session, id.sequence)).cloned())
    }
}
