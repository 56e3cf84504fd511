//! Polls the peers of a replica: after a restart, and after a long silence to learn whether the
//! replica has been removed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::{Address, GroupId, Result};
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep};

use super::freshness::Generation;
use crate::messages::{PollReplica, PollReply, ReplicaReport};
use crate::replica::Replica;
use crate::state_machine::Raft;
use crate::store::{StoreError, Tombstone};
use crate::types::{LogId, Member, Membership, ReplicaId, StoredMembership};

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

/// Follows the membership of the best log seen so far. The replica's own may be as old as its drive.
#[derive(Default)]
pub(super) struct Poller {
    last_log_id: Option<LogId>,
    pub membership: Membership,
    /// The voters in the cluster maps of the nodes that answered the last round.
    voter_addresses: BTreeSet<Address>,
    /// The highest in any answer, if the group is the cluster map.
    min_term: u64,
}

/// The answers of one round. `None` stands for a node that did not answer.
pub(super) struct Replies {
    pub peers: Vec<(Member, Option<PollReply>)>,
    pub witnesses: Vec<Option<PollReply>>,
    /// The silent witnesses that are retired, and that no peer names as voters.
    pub retired_count: usize,
    /// Whether the answers name voters that the round did not ask.
    pub is_outdated: bool,
}

impl Poller {
    /// Returns the highest term in which the group is known to have had a leader or a restore.
    pub fn get_min_term(&self) -> u64 {
        (self.last_log_id.map_or(0, |log_id| log_id.leader_id.term)).max(self.min_term)
    }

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
    pub async fn poll_nodes(
        &mut self,
        replica: &Replica,
        extra_witness: Option<Address>,
        new_generation: Option<Generation>,
    ) -> Result<Replies, StoreError> {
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
            let retired_addresses = context.list_retired_addresses();
            let directory = context.directory.lock();
            let own_voter_addresses = directory.list_voter_addresses(replica.group);
            let is_retired = |address| {
                replica.group == GroupId::ClusterMap
                    && retired_addresses.contains(address)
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
        Ok(Replies {
            peers: peers.collect(),
            witnesses,
            retired_count,
            is_outdated: voter_sets != *self.membership.get_joint_config()
                || (self.voter_addresses.iter())
                    .any(|address| *address != context.address && !addresses.contains(address)),
        })
    }
}

/// Returns once a confirmed leader reports that the replica is not a member of its group. Any confirmed
/// leader suffices for a replica that belongs to another node.
pub(crate) async fn wait_for_removal(replica: &Replica) -> Result<(), StoreError> {
    let context = &replica.context;
    let timeout = context.config.get_leader_silence_timeout();
    let is_isolated =
        || replica.is_leader_silent() && !replica.get_raft().as_ref().is_ok_and(Raft::is_leader);
    let mut poller = Poller::default();
    loop {
        sleep(timeout).await;
        if !is_isolated() {
            continue;
        }
        // Every peer that the replica knows may have been replaced too.
        let round = poller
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
