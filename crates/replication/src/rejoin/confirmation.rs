//! Delays a leader's application of an entry until it is confirmed (see `quorum`), and requests the
//! commit marks for that.
//!
//! Only a leader answers, and only from its applied state once that includes an entry of its own
//! term. So no caller learns of an entry that is not confirmed, and followers need not wait.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use shinglefs_protocol::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::quorum::{Progress, find_confirmed_entry};
use crate::messages::SaveCommitMark;
use crate::network::PeerConnection;
use crate::replica::{Replica, convert_raft_error};
use crate::store::RaftLog;
use crate::types::{LogId, Member, Raft, ReplicaId, create_log_id};

/// How long a committed entry waits for one more voter before marks are written instead. A mark
/// costs a data drive a seek and a flush, and a voter that writes a snapshot is about 30 ms late.
const MARK_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default, PartialEq)]
struct GateState {
    confirmed: Option<LogId>,
    /// The last entry that is confirmed without marks.
    replicated: Option<LogId>,
    /// The replica will confirm no further entry of this term or an earlier one.
    ended_term: u64,
}

#[derive(Default)]
pub(crate) struct ApplyGate(watch::Sender<GateState>);

impl ApplyGate {
    /// Waits until the committed entry `log_id` of `log` may be applied. Returns the last entry that
    /// may be applied with it, and whether these may be acknowledged.
    pub async fn wait_for_entry(&self, log: &RaftLog, log_id: LogId) -> (LogId, bool) {
        let term = log_id.leader_id.term;
        let vote = (log.store).read_log(log.replica, |log| log.get_header().vote);
        let is_own_term = vote.ok().flatten().is_some_and(|vote| {
            (vote.leader_id.term, vote.leader_id.voted_for) == (term, log.replica)
        });
        let mut receiver = self.0.subscribe();
        let state = receiver.wait_for(|state| {
            !is_own_term || state.confirmed >= Some(log_id) || state.ended_term >= term
        });
        match state.await.expect("`self` holds the sender").confirmed {
            Some(confirmed) if confirmed >= log_id => (confirmed, true),
            _ => (create_log_id(term, u64::MAX), false),
        }
    }

    pub fn get_replicated_entry(&self) -> Option<LogId> {
        self.0.borrow().replicated
    }

    /// Releases the entries that wait when Raft stops.
    pub fn end_all_terms(&self) {
        self.0.send_modify(|state| state.ended_term = u64::MAX);
    }
}

impl Replica {
    pub async fn save_commit_mark(
        &self,
        SaveCommitMark { log_id }: SaveCommitMark,
    ) -> Result<LogId> {
        if let Some(marks) = &self.context.config.commit_marks {
            marks.save_mark(self.member.replica, log_id).await;
        }
        Ok(log_id)
    }

    pub fn release_commit_mark(&self, replicated: Option<LogId>) {
        if let Some(marks) = &self.context.config.commit_marks {
            marks.release_mark(self.member.replica, replicated);
        }
    }

    /// Returns the id of `voter`, and `log_id` if that voter has stored a mark for it.
    async fn request_commit_mark(
        self: Arc<Self>,
        voter: Member,
        log_id: LogId,
    ) -> (ReplicaId, Option<LogId>) {
        let (id, request) = (voter.replica, SaveCommitMark { log_id });
        let connection = PeerConnection {
            replica: self.clone(),
            target: voter,
        };
        let result = match connection.is_local() {
            true => self.save_commit_mark(request).await,
            false => connection.call_with_term_timeout(request).await,
        };
        if result.is_err() {
            sleep(MARK_DELAY).await;
        }
        (id, result.ok())
    }

    /// Advances the replica's [`ApplyGate`] until Raft stops.
    pub async fn confirm_entries(self: &Arc<Self>, raft: &Raft) -> Result<()> {
        let (mut receiver, mut state) = (raft.metrics(), GateState::default());
        let (mut marked, mut requests) = (Progress::new(), FuturesUnordered::new());
        let mut requested_voters = BTreeSet::new();
        // The oldest commit that is not confirmed, and when marks are requested for it.
        let mut awaited_commit: Option<(LogId, Instant)> = None;
        loop {
            let mut wake_time = None;
            {
                let metrics = receiver.borrow_watched();
                let term = metrics.current_term;
                let may_lead =
                    matches!(metrics.state, ServerState::Leader | ServerState::Candidate);
                state.ended_term = term.saturating_sub(may_lead.into());
                if let Some(matched) = &metrics.replication
                    && let Some(committed) = metrics.local_committed
                    && committed.leader_id.term == term
                {
                    let membership = metrics.membership_config.membership();
                    let voter_sets = membership.get_joint_config();
                    let replicated = find_confirmed_entry(voter_sets, matched, &Progress::new());
                    state.replicated = state.replicated.max(replicated.min(Some(committed)));
                    let confirmed = find_confirmed_entry(voter_sets, matched, &marked);
                    state.confirmed = state.confirmed.max(confirmed);
                    awaited_commit.take_if(|(log_id, _)| Some(*log_id) <= state.confirmed);
                    if Some(committed) > state.confirmed {
                        // No voter is awaited while the last confirmation has needed marks.
                        let delay = MARK_DELAY * u32::from(confirmed == replicated);
                        let now = Instant::now();
                        let (_, mark_time) =
                            *awaited_commit.get_or_insert((committed, now + delay));
                        wake_time = Some(mark_time).filter(|&time| now < time);
                        for voter in membership.voter_ids().filter(|_| wake_time.is_none()) {
                            let held = matched.get(&voter).copied().flatten().min(Some(committed));
                            if held > state.confirmed.max(marked.get(&voter).copied().flatten())
                                && let (Some(log_id), Some(member)) =
                                    (held, membership.get_node(&voter))
                                && requested_voters.insert(voter)
                            {
                                requests
                                    .push(self.clone().request_commit_mark(member.clone(), log_id));
                            }
                        }
                    }
                } else {
                    marked.clear();
                    awaited_commit = None;
                }
            }
            (self.apply_gate.0).send_if_modified(|known| std::mem::replace(known, state) != state);
            self.release_commit_mark(state.replicated);
            tokio::select! {
                biased;
                Some((voter, log_id)) = requests.next() => {
                    requested_voters.remove(&voter);
                    let known = marked.entry(voter).or_default();
                    *known = log_id.max(*known);
                }
                result = receiver.changed() => result.map_err(convert_raft_error)?,
                () = async { sleep_until(wake_time.unwrap_or_else(Instant::now)).await }, if wake_time.is_some() => {}
            }
        }
    }
}
