//! Polls the peers of a replica: after a restart for the lost-state rule, and after a long silence
//! to learn whether the replica has been removed.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::{Address, Error, GroupId, Result};
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep, sleep_until};

use crate::lost_state::{Floor, PollResult, compute_floor};
use crate::messages::{PollReplica, ReplicaReport};
use crate::replica::Replica;
use crate::store::StoreError;
use crate::types::{
    LogId, Member, Membership, NULL_REPLICA, Raft, ReplicaId, StoredMembership, Vote,
};

pub(crate) async fn poll_replica(
    rpc: &RpcClient,
    address: &Address,
    group: GroupId,
    sender: ReplicaId,
    timeout: Duration,
) -> Result<Option<ReplicaReport>> {
    rpc.call(address, &PollReplica { group, sender }, timeout)
        .await
}

/// The membership of the best log seen so far. The replica's own may be as old as its drive.
#[derive(Default)]
struct BestMembership {
    last_log_id: Option<LogId>,
    membership: Membership,
}

impl BestMembership {
    fn merge_membership(&mut self, last_log_id: Option<LogId>, stored: &StoredMembership) {
        if last_log_id > self.last_log_id {
            *self = Self {
                last_log_id,
                membership: stored.membership().clone(),
            };
        }
    }

    /// Includes the replica's own log, and returns the other voters.
    fn list_peers(&mut self, replica: &Replica) -> Result<Vec<Member>, StoreError> {
        let stored = replica
            .context
            .store
            .read_log(replica.member.replica, |log| log.get_membership())?;
        self.merge_membership(replica.log.get_last_log_id()?, &stored);
        if self.last_log_id.is_none() {
            self.membership = replica.membership_hint.borrow().clone();
        }
        let peers = self
            .membership
            .voter_ids()
            .filter(|&voter| voter != replica.member.replica);
        Ok(peers
            .filter_map(|peer| self.membership.get_node(&peer).cloned())
            .collect())
    }

    async fn poll_addresses(
        &mut self,
        replica: &Replica,
        addresses: Vec<Address>,
    ) -> Vec<Result<Option<ReplicaReport>>> {
        let context = &replica.context;
        let timeout = context.config.get_response_timeout();
        let deadline = Instant::now() + timeout;
        let polls = addresses.iter().map(|address| async move {
            let report = poll_replica(
                &context.rpc,
                address,
                replica.group,
                replica.member.replica,
                timeout,
            )
            .await?;
            // The answers of a round are at most `timeout` apart, even if this process is paused.
            if Instant::now() > deadline {
                return Err(Error::Timeout {
                    address: address.clone(),
                    timeout_ms: timeout.as_millis() as u64,
                });
            }
            Ok(report)
        });
        let results = join_all(polls).await;
        for report in results.iter().flatten().flatten() {
            self.merge_membership(report.last_log_id, &report.membership);
        }
        results
    }
}

pub(crate) struct Recovery<'a> {
    replica: &'a Replica,
    best: BestMembership,
    start_time: Instant,
    /// When each peer last answered. A round replaces only the entries of the peers that answer in it.
    response_times: BTreeMap<ReplicaId, Instant>,
    /// The incarnation in each peer's last answer, or `None` if its node did not have the replica.
    incarnations: BTreeMap<ReplicaId, Option<u64>>,
}

impl<'a> Recovery<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self {
            replica,
            best: BestMembership::default(),
            start_time: Instant::now(),
            response_times: BTreeMap::new(),
            incarnations: BTreeMap::new(),
        }
    }

    /// Polls until the rule is satisfied, and stores the adopted term. Raft must not run before,
    /// because it would acknowledge a leader that a lost vote has deposed.
    pub async fn adopt_term(&mut self) -> Result<(), StoreError> {
        let Replica {
            context, member, ..
        } = self.replica;
        let floor = loop {
            if let Some(floor) = self.poll_peers().await? {
                break floor;
            }
            if self.best.membership.voter_ids().next().is_none() {
                let mut hint = self.replica.membership_hint.subscribe();
                drop(
                    hint.wait_for(|membership| membership.voter_ids().next().is_some())
                        .await,
                );
            }
            sleep(context.config.get_heartbeat_interval()).await;
        };
        *self.replica.floor.lock() = Some(floor);
        let vote = context
            .store
            .read_log(member.replica, |log| log.get_header().vote)?;
        let is_term_lost = floor.term > vote.map_or(0, |vote| vote.leader_id.term);
        if is_term_lost {
            context
                .store
                .save_vote(member.replica, Vote::new(floor.term, NULL_REPLICA))
                .await?;
        }
        // openraft renews a leader's lease only from that leader's committed vote, which may be lost.
        if is_term_lost || vote.is_some_and(|vote| !vote.committed) {
            sleep_until(self.start_time + context.config.leader_lease).await;
        }
        Ok(())
    }

    /// Waits until the log reaches the floor. Polling continues, because the peer that set the
    /// floor can fail before it replicates its uncommitted entries.
    pub async fn wait_for_catch_up(&mut self) -> Result<(), StoreError> {
        let replica = self.replica;
        while !replica.permits_candidate(replica.log.get_last_log_id()?) {
            sleep(replica.context.config.get_heartbeat_interval()).await;
            if !replica.permits_candidate(replica.log.get_last_log_id()?)
                && replica.contacts.lock().leader_contact_time.elapsed()
                    > replica.context.config.get_response_timeout()
                && let Some(floor) = self.poll_peers().await?
            {
                *replica.floor.lock() = Some(floor);
            }
        }
        *replica.floor.lock() = None;
        Ok(())
    }

    async fn poll_peers(&mut self) -> Result<Option<Floor>, StoreError> {
        let replica = self.replica;
        let config = &replica.context.config;
        let round_time = Instant::now();
        let peers = self.best.list_peers(replica)?;
        let voter_sets = self.best.membership.get_joint_config().clone();
        let results = self
            .best
            .poll_addresses(
                replica,
                peers.iter().map(|peer| peer.address.clone()).collect(),
            )
            .await;
        let mut poll_results = BTreeMap::new();
        for (peer, result) in peers.iter().zip(results) {
            poll_results.insert(
                peer.replica,
                self.convert_result(peer.replica, result, round_time),
            );
        }
        if voter_sets != *self.best.membership.get_joint_config() {
            return Ok(None);
        }
        let has_term_timeout_elapsed = round_time >= self.start_time + config.get_term_timeout();
        let floor = compute_floor(
            replica.member.replica,
            &voter_sets,
            &poll_results,
            has_term_timeout_elapsed,
        );
        let silent_peers: Vec<_> = peers
            .iter()
            .filter(|peer| poll_results[&peer.replica] == PollResult::TimedOut)
            .map(|peer| peer.node)
            .collect();
        if floor.is_some() && !silent_peers.is_empty() {
            tracing::warn!(group = %replica.group, ?silent_peers, timeout = ?config.recovery_timeout, "recovering without peers that stayed silent");
        }
        Ok(floor)
    }

    fn convert_result(
        &mut self,
        peer: ReplicaId,
        result: Result<Option<ReplicaReport>>,
        round_time: Instant,
    ) -> PollResult {
        let response_time = self.response_times.entry(peer).or_insert(round_time);
        let Ok(report) = result else {
            let has_timed_out =
                round_time >= *response_time + self.replica.context.config.recovery_timeout;
            return if has_timed_out {
                PollResult::TimedOut
            } else {
                PollResult::Pending
            };
        };
        *response_time = Instant::now();
        let report = report.filter(|report| report.replica == peer);
        let incarnation = report.as_ref().map(|report| report.incarnation);
        if self.incarnations.insert(peer, incarnation) != Some(incarnation) {
            return PollResult::Pending;
        }
        match report {
            Some(ReplicaReport {
                term,
                last_log_id,
                is_confirmed_leader,
                is_leader_silent,
                ..
            }) => PollResult::Known {
                term,
                last_log_id,
                is_confirmed_leader,
                is_leader_silent,
            },

            None => PollResult::Lost,
        }
    }
}

/// Returns once a confirmed leader reports that the replica is not a member of its group.
pub(crate) async fn wait_for_removal(replica: &Replica) -> Result<(), StoreError> {
    let context = &replica.context;
    let timeout = context.config.get_leader_silence_timeout();
    let is_isolated =
        || replica.is_leader_silent() && !replica.get_raft().as_ref().is_ok_and(Raft::is_leader);
    let mut best = BestMembership::default();
    loop {
        sleep(timeout).await;
        if !is_isolated() {
            continue;
        }
        let mut addresses: Vec<_> = best
            .list_peers(replica)?
            .into_iter()
            .map(|peer| peer.address)
            .collect();
        // Every peer that the replica knows may have been replaced too.
        addresses.extend(context.choose_candidate_address());
        let results = best.poll_addresses(replica, addresses).await;
        if results
            .iter()
            .flatten()
            .flatten()
            .any(|report| report.is_sender_removed)
            && is_isolated()
        {
            return Ok(());
        }
    }
}
