//! Delays a leader's application of an entry until it is confirmed (see `quorum`), and requests the
//! commit marks for that.
//!
//! Only a leader answers, and only from its applied state once that includes an entry of its own
//! term. So no caller learns of an entry that is not confirmed, and followers need not wait.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use shinglefs_protocol::Result;
use tokio::time::{Instant, sleep, sleep_until};

use super::CommitMark;
use super::apply_gate::GateState;
use super::confirmer::{Confirmer, MARK_DELAY, Replication, Target};
use super::delegates::Delegates;
use crate::messages::SaveCommitMark;
use crate::network::PeerConnection;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::Raft;
use crate::types::{LogId, StoredMembership};

impl Replica {
    pub async fn save_commit_mark(&self, SaveCommitMark(mark): SaveCommitMark) -> Result<LogId> {
        if let Some(marks) = &self.context.config.commit_marks {
            marks.save_mark(self.member.replica, mark).await;
        }
        Ok(mark.log_id)
    }

    pub fn release_commit_mark(&self, released: Option<LogId>) {
        if let Some(marks) = &self.context.config.commit_marks {
            marks.release_mark(self.member.replica, released);
        }
    }

    /// Returns whether `target` has stored `mark`.
    async fn request_commit_mark(
        self: &Arc<Self>,
        membership: &StoredMembership,
        target: Target,
        mark: CommitMark,
    ) -> bool {
        let request = SaveCommitMark(mark);
        match target {
            Target::Delegate(node) => self.save_delegated_mark(node, mark.log_id).await.is_ok(),
            Target::Voter(voter) if voter == self.member.replica => {
                self.save_commit_mark(request).await.is_ok()
            }
            Target::Voter(voter) => {
                let connection = PeerConnection {
                    replica: self.clone(),
                    target: (membership.get_node(&voter).cloned()).expect("a voter is a member"),
                };
                connection.call_with_term_timeout(request).await.is_ok()
            }
        }
    }

    /// Advances the replica's [`ApplyGate`] until Raft stops.
    pub async fn confirm_entries(self: &Arc<Self>, raft: &Raft) -> Result<()> {
        let (mut receiver, mut state) = (raft.metrics(), GateState::default());
        let (mut confirmer, mut requests) = (Confirmer::default(), FuturesUnordered::new());
        let mut confirmer_term = 0;
        loop {
            let mut wake_time = None;
            {
                let metrics = receiver.borrow_watched();
                let term = metrics.current_term;
                let may_lead =
                    matches!(metrics.state, ServerState::Leader | ServerState::Candidate);
                state.ended_term = term.saturating_sub(may_lead.into());
                if std::mem::replace(&mut confirmer_term, term) != term {
                    confirmer = Confirmer::default();
                    requests.clear();
                }
                if let Some(matched) = &metrics.replication
                    && let Some(committed) = metrics.local_committed
                    && committed.leader_id.term == term
                {
                    let membership = &metrics.membership_config;
                    let replication = Replication {
                        voter_sets: membership.get_joint_config(),
                        matched,
                        committed,
                    };
                    confirmer.is_majority_bare = replication.voter_sets.iter().any(|voters| {
                        let silent_peers = &self.contacts.lock().silent_peers;
                        voters.difference(silent_peers).count() <= voters.len() / 2 + 1
                    });
                    let marks = confirmer.advance_state(&replication, Instant::now(), |failed| {
                        let members = membership.nodes().map(|(_, member)| member.node);
                        Delegates::choose_nodes(&self.context.candidates.lock(), members, failed)
                    });
                    for (target, mark) in marks {
                        let membership = membership.clone();
                        requests.push(async move {
                            let is_saved =
                                self.request_commit_mark(&membership, target, mark).await;
                            if !is_saved {
                                sleep(MARK_DELAY).await;
                            }
                            (target, mark, is_saved)
                        });
                    }
                    state.confirmed = state.confirmed.max(confirmer.confirmed);
                    state.released = state.released.max(confirmer.released);
                    wake_time = confirmer.wake_time;
                    (self.commit_history).record_positions(committed, state.confirmed);
                }
            }
            (self.apply_gate.0).send_if_modified(|known| std::mem::replace(known, state) != state);
            self.release_commit_mark(state.released);
            tokio::select! {
                biased;
                Some((target, mark, is_saved)) = requests.next() => {
                    confirmer.record_result(target, mark, is_saved);
                }
                result = receiver.changed() => result.map_err(convert_raft_error)?,
                () = async { sleep_until(wake_time.unwrap_or_else(Instant::now)).await }, if wake_time.is_some() => {}
            }
        }
    }
}
