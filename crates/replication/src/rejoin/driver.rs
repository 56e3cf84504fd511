//! Performs the I/O of [`Rejoin`] for one restarted replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::poll::Poller;
use super::rules::{Evidence, MinState};
use super::state::{Answer, Decision, Rejoin, Round};
use crate::replica::Replica;
use crate::store::StoreError;
use crate::types::{Member, NULL_REPLICA, Vote};

impl Replica {
    pub fn get_evidence(&self) -> Evidence {
        let (marks, id) = (&self.context.config.commit_marks, self.member.replica);
        let (commit_mark, mark_coverage) =
            (marks.as_ref().map(|marks| marks.get_mark(id))).unwrap_or_default();
        Evidence {
            freshness: self.context.store.get_freshness(id),
            commit_mark,
            mark_coverage,
        }
    }
}

impl Replica {
    /// Passes a generation that only the data drives and some voters hold to the other voters, and
    /// then releases it. Runs until the store fails.
    pub async fn share_marked_generation(&self) -> shinglefs_protocol::Result<()> {
        let (config, id) = (&self.context.config, self.member.replica);
        let Some(marks) = &config.commit_marks else {
            return Ok(());
        };
        loop {
            sleep(config.get_leader_silence_timeout()).await;
            let Some(generation) = marks.get_generation(id) else {
                continue;
            };
            let replies = Poller::default()
                .poll_nodes(self, None, Some(generation))
                .await?;
            if replies.peers.iter().all(|(_, reply)| {
                let report = reply.as_ref().and_then(|reply| reply.report.as_ref());
                report.is_some_and(|report| {
                    report.is_generation_stored && report.sender_generation >= generation
                })
            }) {
                marks.release_generation(id, generation);
            }
        }
    }
}

pub(crate) struct RejoinDriver<'a> {
    replica: &'a Arc<Replica>,
    state: Rejoin,
    poller: Poller,
    start_time: Instant,
    /// The peers with the best log in the last round, unless that had a confirmed leader.
    log_sources: Vec<Member>,
}

impl<'a> RejoinDriver<'a> {
    pub fn new(replica: &'a Arc<Replica>) -> Result<Self, StoreError> {
        let (context, id) = (&replica.context, replica.member.replica);
        let (generation, _) = context.store.get_generation(id, id)?;
        Ok(Self {
            replica,
            state: Rejoin::new(id, replica.incarnation, generation, &context.config),
            poller: Poller::default(),
            start_time: Instant::now(),
            log_sources: Vec::new(),
        })
    }

    /// Polls until the replica may start, and stores the adopted term. Raft must not run before,
    /// because it would acknowledge a leader that a lost vote has deposed.
    pub async fn adopt_term(&mut self) -> Result<(), StoreError> {
        let Replica {
            context, member, ..
        } = &**self.replica;
        let min_state = loop {
            if let Some(min_state) = self.run_round().await? {
                break min_state;
            }
            if self.poller.membership.voter_ids().next().is_none() {
                let mut hint = self.replica.membership_hint.subscribe();
                drop(
                    hint.wait_for(|membership| membership.voter_ids().next().is_some())
                        .await,
                );
            }
            sleep(context.config.get_heartbeat_interval()).await;
        };
        *self.replica.min_state.lock() = Some(min_state);
        let vote = context
            .store
            .read_log(member.replica, |log| log.get_header().vote)?;
        let is_term_lost = min_state.term > vote.map_or(0, |vote| vote.leader_id.term);
        if is_term_lost {
            context
                .store
                .save_vote(member.replica, Vote::new(min_state.term, NULL_REPLICA))
                .await?;
        }
        if context.directory.lock().get_known_protocol_version() >= PROTOCOL_VERSION_10 {
            for peer in std::mem::take(&mut self.log_sources) {
                if let Err(error) = self.replica.copy_entries(peer, min_state.term).await {
                    tracing::debug!(group = %self.replica.group, %error, "cannot copy the entries of a peer");
                }
            }
        }
        // openraft renews a leader's lease only from that leader's committed vote, which may be lost.
        if is_term_lost || vote.is_some_and(|vote| !vote.committed) {
            sleep_until(self.start_time + context.config.leader_lease).await;
        }
        Ok(())
    }

    /// Waits until the log reaches the minimum state. Polling continues, because the peer that set the
    /// minimum state can fail before it replicates its uncommitted entries.
    pub async fn wait_for_catch_up(&mut self) -> Result<(), StoreError> {
        let replica = self.replica;
        while !replica.permits_candidate(replica.log.get_last_log_id()?) {
            sleep(replica.context.config.get_heartbeat_interval()).await;
            if !replica.permits_candidate(replica.log.get_last_log_id()?)
                && replica.contacts.lock().leader_contact_time.elapsed()
                    > replica.context.config.get_response_timeout()
                && let Some(min_state) = self.run_round().await?
            {
                *replica.min_state.lock() = Some(min_state);
            }
        }
        replica.is_blocked.store(false, Ordering::Relaxed);
        let store = &replica.context.store;
        store.mark_as_current(replica.member.replica).await?;
        *replica.min_state.lock() = None;
        Ok(())
    }

    async fn run_round(&mut self) -> Result<Option<MinState>, StoreError> {
        let replica = self.replica;
        let (store, id, group) = (
            &replica.context.store,
            replica.member.replica,
            replica.group,
        );
        let marks = replica.context.config.commit_marks.as_ref();
        let new_generation = self.state.begin_round(store.get_freshness(id));
        if let Some(generation) = new_generation
            && store.get_generation(id, id)?.0 != generation
        {
            store.save_generation(id, generation).await?;
        }
        let start_time = self.start_time.elapsed();
        let is_map_pending = replica.context.directory.lock().is_map_pending(group);
        let replies = self
            .poller
            .poll_nodes(replica, None, new_generation)
            .await?;
        let (end_time, evidence) = (self.start_time.elapsed(), replica.get_evidence());
        let reports =
            (replies.peers.iter()).filter_map(|(_, reply)| reply.as_ref()?.report.as_ref());
        let commit_marks = (reports.map(|report| report.evidence).chain([evidence]))
            .filter_map(|evidence| evidence.commit_mark);
        let delegates =
            BTreeSet::from_iter(commit_marks.flat_map(|mark| mark.delegates.list_nodes()));
        let mut round = Round {
            delegated_marks: replica.fetch_delegated_marks(delegates).await,
            start_time,
            end_time,
            evidence,
            marked_generation: marks.and_then(|marks| marks.get_generation(id)),
            last_log_id: replica.log.get_last_log_id()?,
            voter_sets: self.poller.membership.get_joint_config().clone(),
            answers: Default::default(),
            silent_witness_count: (replies.witnesses.iter().filter(|reply| reply.is_none()))
                .count(),
            retired_witness_count: replies.retired_count,
            // A replica from before a restore would pass the restored term on to its former peers.
            is_outdated: replies.is_outdated || replica.is_superseded(self.poller.get_min_term()),
            is_map_pending,
        };
        let (mut silent_peers, mut peer_logs) = (Vec::new(), Vec::new());
        for (peer, reply) in replies.peers {
            let answer = match reply.map(|reply| reply.report) {
                None => {
                    silent_peers.push(peer.node);
                    Answer::Silent
                }
                Some(Some(report)) if report.replica == peer.replica => {
                    store.raise_generations(id, report.generations.clone())?;
                    peer_logs.push((peer.clone(), report.last_log_id, report.is_confirmed_leader));
                    Answer::Report(Box::new(report))
                }
                Some(_) => Answer::Lost,
            };
            round.answers.insert(peer.replica, answer);
        }
        let best_log_id = (peer_logs.iter().map(|(_, log_id, _)| *log_id)).max();
        let has_leader = peer_logs.iter().any(|(.., is_leader)| *is_leader);
        peer_logs.retain(|(_, log_id, _)| Some(*log_id) == best_log_id && !has_leader);
        self.log_sources = peer_logs.into_iter().map(|(peer, ..)| peer).collect();
        let decision = self.state.handle_round(&round);
        if self.state.has_later_generation() && store.mark_as_old(id) {
            tracing::warn!(%group, "the replica has run since this metadata drive was last written");
        }
        if let (Decision::Start(_), Some(marks)) = (decision, marks)
            && let Some(generation) = self.state.find_unshared_generation(&round)
        {
            // A hung data drive must not keep a voter out. The write continues.
            let limit = replica.context.config.get_term_timeout();
            let _ = timeout(limit, marks.save_generation(id, generation)).await;
        }
        let is_blocked = decision == Decision::Blocked;
        if !replica.is_blocked.swap(is_blocked, Ordering::Relaxed) && is_blocked {
            let (
                Round {
                    evidence,
                    last_log_id,
                    delegated_marks,
                    ..
                },
                action,
            ) = (
                round,
                "start the silent voters and delegates, or run `shinglefs metadata recover`",
            );
            tracing::warn!(%group, ?silent_peers, ?evidence, ?last_log_id, ?delegated_marks, "the voters that answer may lack an acknowledged change; {action}");
        }
        Ok(match decision {
            Decision::Start(min_state) => Some(min_state),
            Decision::PollAgain | Decision::Blocked => None,
        })
    }
}
