//! Polls the peers of a replica: after a restart for the lost-state rule, and after a long silence
//! to learn whether the replica has been removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::{Address, GroupId, Result};
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep, sleep_until};

use crate::generation_check::GenerationCheck;
use crate::lost_state::{Floor, Freshness, PollResult, compute_floor};
use crate::messages::{PollReplica, PollReply, ReplicaReport};
use crate::replica::Replica;
use crate::store::{Generation, StoreError, Tombstone};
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
    let request = PollReplica {
        group,
        sender,
        new_generation: None,
    };
    Ok(rpc.call(address, &request, timeout).await?.report)
}

/// The membership of the best log seen so far. The replica's own may be as old as its drive.
#[derive(Default)]
struct BestMembership {
    last_log_id: Option<LogId>,
    membership: Membership,
    /// The voters in the cluster maps of the nodes that answered the last round.
    voter_addresses: BTreeSet<Address>,
    /// The highest in any answer, if the group is the cluster map.
    min_term: u64,
}

/// The answers of one round. `None` stands for a node that did not answer.
struct Round {
    peers: Vec<(Member, Option<PollReply>)>,
    witnesses: Vec<Option<PollReply>>,
    /// The silent witnesses that are retired seeds, and that no peer names as voters.
    retired_count: usize,
    /// Whether the answers name voters that the round did not ask.
    is_outdated: bool,
}

impl BestMembership {
    fn merge_membership(&mut self, last_log_id: Option<LogId>, stored: &StoredMembership) {
        if last_log_id > self.last_log_id {
            self.last_log_id = last_log_id;
            self.membership = stored.membership().clone();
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

    /// Polls the other voters, and the witnesses: the further nodes that the directory or a peer names.
    async fn poll_nodes(
        &mut self,
        replica: &Replica,
        extra_witness: Option<Address>,
        new_generation: Option<Generation>,
    ) -> Result<Round, StoreError> {
        let context = &replica.context;
        let peers = self.list_peers(replica)?;
        let voter_sets = self.membership.get_joint_config().clone();
        let mut witnesses = std::mem::take(&mut self.voter_addresses);
        let mut addresses = {
            let directory = context.directory.lock();
            witnesses.extend(directory.list_witness_addresses(replica.group));
            Vec::from_iter(peers.iter().map(|peer| directory.resolve_address(peer)))
        };
        witnesses.extend(extra_witness);
        witnesses.retain(|address| *address != context.address && !addresses.contains(address));
        addresses.extend(witnesses);

        let timeout = context.config.get_response_timeout();
        let deadline = Instant::now() + timeout;
        let request = &PollReplica {
            group: replica.group,
            sender: replica.member.replica,
            new_generation,
        };
        let polls = addresses.iter().map(|address| async move {
            let reply = context.rpc.call(address, request, timeout).await;
            // The answers of a round are at most `timeout` apart, even if this process is paused.
            reply.ok().filter(|_| Instant::now() <= deadline)
        });
        let mut replies = join_all(polls).await;
        for reply in replies.iter().flatten() {
            self.voter_addresses.extend(reply.voter_addresses.clone());
            if replica.group == GroupId::ClusterMap {
                self.min_term = self.min_term.max(reply.min_map_term);
            }
            if let Some(report) = &reply.report {
                self.merge_membership(report.last_log_id, &report.membership);
            }
            // The tombstones of other replicas may be from before a restore of the group.
            for tombstone in (peers.iter()).filter_map(|peer| reply.tombstones.get(&peer.replica)) {
                self.merge_membership(tombstone.last_log_id, &tombstone.membership);
            }
        }
        for (index, peer) in peers.iter().enumerate() {
            let is_from_peer = |reply: &&PollReply| reply.node == peer.node;
            if replies[index].as_ref().filter(is_from_peer).is_none()
                && let Some(reply) = replies.iter().flatten().find(is_from_peer)
            {
                (context.directory.lock()).record_address(peer.node, reply.address.clone());
            }
        }
        let witnesses = replies.split_off(peers.len());
        let retired_count = {
            let directory = context.directory.lock();
            let own_voter_addresses = directory.list_voter_addresses(replica.group);
            let is_retired = |address| {
                replica.group == GroupId::ClusterMap
                    && directory.retired_seeds.contains(address)
                    && !own_voter_addresses.contains(address)
                    && !self.voter_addresses.contains(address)
            };
            std::iter::zip(&addresses[peers.len()..], &witnesses)
                .filter(|(address, reply)| reply.is_none() && is_retired(address))
                .count()
        };
        let peers = peers.into_iter().zip(replies).map(|(peer, reply)| {
            // Another node at the peer's address knows nothing about the peer's drive.
            let reply = reply.filter(|reply| reply.node == peer.node);
            (peer, reply)
        });
        Ok(Round {
            peers: peers.collect(),
            witnesses,
            retired_count,
            is_outdated: voter_sets != *self.membership.get_joint_config()
                || (self.voter_addresses.iter())
                    .any(|address| *address != context.address && !addresses.contains(address)),
        })
    }
}

pub(crate) struct Recovery<'a> {
    replica: &'a Replica,
    best: BestMembership,
    generations: GenerationCheck,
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
            generations: GenerationCheck::default(),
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
        replica.is_blocked.store(false, Ordering::Relaxed);
        let store = &replica.context.store;
        store.mark_as_current(replica.member.replica).await?;
        *replica.floor.lock() = None;
        Ok(())
    }

    async fn poll_peers(&mut self) -> Result<Option<Floor>, StoreError> {
        let replica = self.replica;
        let config = &replica.context.config;
        let new_generation = self.generations.prepare_round(replica).await?;
        let round_time = Instant::now();
        let is_map_pending = replica
            .context
            .directory
            .lock()
            .is_map_pending(replica.group);
        let round = self.best.poll_nodes(replica, None, new_generation).await?;
        let voter_sets = self.best.membership.get_joint_config();
        let (freshness, is_generation_stored) =
            (self.generations).evaluate_round(replica, voter_sets, &round.peers)?;
        let (mut poll_results, mut silent_peers) = (BTreeMap::new(), Vec::new());
        for (peer, reply) in round.peers {
            silent_peers.extend(reply.is_none().then_some(peer.node));
            let result = self.convert_reply(peer.replica, reply, round_time);
            poll_results.insert(peer.replica, result);
        }
        if let silent_count @ 1.. = round
            .witnesses
            .iter()
            .filter(|reply| reply.is_none())
            .count()
        {
            let result = self.convert_silence(round_time - self.start_time);
            // Retired nodes stay among the seeds, so they block only if they may hide a later group.
            let silent_count = silent_count - round.retired_count;
            let may_hide_group = silent_count > crate::VOTER_COUNT / 2
                || 2 * silent_count
                    > poll_results.len() + round.witnesses.len() - round.retired_count;
            if result != PollResult::TimedOut || may_hide_group {
                poll_results.insert(NULL_REPLICA, result);
            }
        }
        // A replica from before a restore would pass the restored term on to its former peers.
        let log_term = (self.best.last_log_id).map_or(0, |log_id| log_id.leader_id.term);
        if round.is_outdated || replica.is_superseded(log_term.max(self.best.min_term)) {
            return Ok(None);
        }
        let id = replica.member.replica;
        let voter_sets = self.best.membership.get_joint_config();
        let has_term_timeout_elapsed = round_time >= self.start_time + config.get_term_timeout();
        let floor = compute_floor(
            id,
            freshness,
            voter_sets,
            &poll_results,
            has_term_timeout_elapsed,
        );
        for result in poll_results.values_mut() {
            if *result == PollResult::Silent {
                *result = PollResult::TimedOut;
            }
        }
        let is_blocked = !poll_results
            .values()
            .any(|result| *result == PollResult::Pending)
            && !voter_sets.is_empty()
            && compute_floor(id, freshness, voter_sets, &poll_results, true).is_none();
        if !replica.is_blocked.swap(is_blocked, Ordering::Relaxed) && is_blocked {
            tracing::warn!(group = %replica.group, ?silent_peers, "waiting for voters that may hold the only copy of a change; start them, or run `shinglefs metadata recover`");
        }
        // Without the map, former voters cannot tell that the group has moved on without them.
        let is_membership_verified = !is_map_pending
            || freshness == Freshness::Current
            || poll_results.values().any(|result| {
                matches!(
                    result,
                    PollResult::Known {
                        is_confirmed_leader: true,
                        ..
                    }
                )
            });
        Ok(floor.filter(|_| is_membership_verified && is_generation_stored))
    }

    fn convert_silence(&self, duration: Duration) -> PollResult {
        let config = &self.replica.context.config;
        if duration >= config.recovery_timeout {
            PollResult::TimedOut
        } else if duration >= config.get_leader_silence_timeout() {
            PollResult::Silent
        } else {
            PollResult::Pending
        }
    }

    fn convert_reply(
        &mut self,
        peer: ReplicaId,
        reply: Option<PollReply>,
        round_time: Instant,
    ) -> PollResult {
        let response_time = self.response_times.entry(peer).or_insert(round_time);
        let Some(PollReply { report, .. }) = reply else {
            let duration = round_time - *response_time;
            return self.convert_silence(duration);
        };
        *response_time = Instant::now();
        let report = report.filter(|report| report.replica == peer);
        let incarnation = report.as_ref().map(|report| report.incarnation);
        if self.incarnations.insert(peer, incarnation) != Some(incarnation) {
            return PollResult::Pending;
        }
        match report {
            Some(ReplicaReport {
                freshness,
                term,
                last_log_id,
                is_confirmed_leader,
                is_leader_silent,
                ..
            }) => PollResult::Known {
                freshness,
                term,
                last_log_id,
                is_confirmed_leader,
                is_leader_silent,
            },

            None => PollResult::Lost,
        }
    }
}

/// Returns once a confirmed leader reports that the replica is not a member of its group. Any confirmed
/// leader suffices for a replica that belongs to another node.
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
        // Every peer that the replica knows may have been replaced too.
        let round = best
            .poll_nodes(replica, context.choose_candidate_address(), None)
            .await?;
        let replies = round
            .peers
            .into_iter()
            .map(|(_, reply)| reply)
            .chain(round.witnesses);
        let has_other_owner = replica.find_other_owner().is_some();
        if let Some(report) = replies.filter_map(|reply| reply?.report).find(|report| {
            report.is_sender_removed || has_other_owner && report.is_confirmed_leader
        }) && is_isolated()
        {
            // The former voters of a shard find its later membership in the cluster map.
            if report.is_sender_removed && replica.group == GroupId::ClusterMap {
                let tombstone = Tombstone {
                    last_log_id: report.last_log_id,
                    membership: report.membership,
                };
                (context.store)
                    .save_tombstone(replica.member.replica, tombstone)
                    .await?;
            }
            return Ok(());
        }
    }
}
