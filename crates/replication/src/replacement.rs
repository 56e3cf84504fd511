//! The leader's replacement of lost, unreachable and draining voters.
//!
//! A new replica joins as a learner and becomes a voter only after it has caught up. Each step starts
//! from the committed membership, so a new leader continues after an interrupted one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use shinglefs_protocol::{Address, Error, NodeId, Result};
use tokio::time::{Instant, sleep};

use crate::bootstrap::create_replica;
use crate::contacts::PeerHealth;
use crate::full_voters::FullVoters;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::Raft;
use crate::types::{Candidate, Member, Membership, ReplicaId, VOTER_COUNT};

/// A node that has just restarted responds shortly before it is reported as available.
const DRAIN_DELAY: Duration = Duration::from_secs(10);
/// How long a learner may be silent or full before another node is tried.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(10);

struct Replacer<'a> {
    replica: &'a Replica,
    raft: &'a Raft,
    full_voters: FullVoters<'a>,
    /// Since when each voter has been responsive on a node that is not available.
    draining_times: BTreeMap<ReplicaId, Instant>,
    /// How often each node has lost its voter or had a learner that did not catch up. Other nodes are tried first.
    failure_counts: BTreeMap<NodeId, u32>,
    /// The failed learners since one last caught up. Only these count for a drain or an eviction,
    /// which the balancer repeats unless the voter moves to the first of [`list_spare_nodes`].
    recent_failure_counts: BTreeMap<NodeId, u32>,
}

/// Runs until Raft stops.
pub(crate) async fn replace_voters(replica: &Replica, raft: &Raft) -> Result<()> {
    let mut leadership = replica.leadership.subscribe();
    loop {
        let term = *leadership
            .wait_for(Option::is_some)
            .await
            .map_err(convert_raft_error)?;
        let mut replacer = Replacer {
            replica,
            raft,
            full_voters: FullVoters::new(replica),
            draining_times: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
            recent_failure_counts: BTreeMap::new(),
        };
        let run_steps = async {
            loop {
                sleep(replica.context.config.get_response_timeout()).await;
                if let Err(error) = replacer.run_step().await {
                    tracing::warn!(group = %replica.group, %error, "cannot change the voters");
                }
            }
        };
        tokio::select! {
            biased;
            _ = leadership.wait_for(|current| *current != term) => {}
            () = run_steps => {}
        }
    }
}

/// Lists the nodes that can host a new voter, best first. The voter on `replaced_node` will leave.
fn list_spare_nodes(
    candidates: &BTreeMap<NodeId, Candidate>,
    membership: &Membership,
    replaced_node: Option<NodeId>,
) -> Vec<(NodeId, Address)> {
    let (mut members, mut spares): (Vec<_>, Vec<_>) =
        (candidates.values()).partition(|candidate| {
            membership
                .nodes()
                .any(|(_, member)| member.node == candidate.node)
        });
    members.retain(|member| member.rack.is_some() && Some(member.node) != replaced_node);
    spares.retain(|spare| spare.is_available && !spare.is_in_maintenance);
    spares.sort_by_key(|spare| {
        let rack_members = members.iter().filter(|member| member.rack == spare.rack);
        // Two voters in a rack are within the group's tolerance.
        (rack_members.count().max(1), spare.replica_count)
    });
    Vec::from_iter(
        spares
            .iter()
            .map(|spare| (spare.node, spare.address.clone())),
    )
}

/// Whether a move of the voter on `source` to `destination` relieves a rack with over two voters, or
/// evens out the replica counts. After any other move, the balancer would evict a voter again.
fn improves_balance(
    candidates: &BTreeMap<NodeId, Candidate>,
    membership: &Membership,
    source: NodeId,
    destination: NodeId,
) -> bool {
    let (source, destination) = (&candidates[&source], &candidates[&destination]);
    let is_rack_full = |candidate: &Candidate| {
        let members = (membership.nodes()).filter_map(|(_, member)| candidates.get(&member.node));
        let others =
            members.filter(|other| other.node != source.node && other.rack == candidate.rack);
        candidate.rack.is_some() && others.count() >= 2
    };
    let evens_counts = destination.replica_count + 1 < source.replica_count;
    match (is_rack_full(source), is_rack_full(destination)) {
        (true, false) => true,
        (false, true) => false,
        _ => evens_counts,
    }
}

impl Replacer<'_> {
    async fn change_membership(&self, change: ChangeMembers<ReplicaId, Member>) -> Result<()> {
        self.raft
            .change_membership(change, false)
            .await
            .map_err(convert_raft_error)?;
        Ok(())
    }

    async fn run_step(&mut self) -> Result<()> {
        let stored = self
            .raft
            .metrics()
            .borrow_watched()
            .membership_config
            .clone();
        let membership = stored.membership();
        if let [_, voters] = membership.get_joint_config().as_slice() {
            return self
                .change_membership(ChangeMembers::ReplaceAllVoters(voters.clone()))
                .await;
        }
        let learners: BTreeSet<_> = membership.non_write_voter_ids().collect();
        if !learners.is_empty() {
            return self
                .change_membership(ChangeMembers::RemoveNodes(learners))
                .await;
        }
        let candidates = self.replica.context.candidates.lock().clone();
        let moved_members: BTreeMap<_, _> = membership
            .nodes()
            .filter_map(|(&id, member)| {
                let candidate = candidates
                    .get(&member.node)
                    .filter(|candidate| candidate.address != member.address)?;
                Some((
                    id,
                    Member {
                        address: candidate.address.clone(),
                        ..member.clone()
                    },
                ))
            })
            .collect();
        if !moved_members.is_empty() {
            return self
                .change_membership(ChangeMembers::SetNodes(moved_members))
                .await;
        }

        // A new voter receives this leader's state, and would add to its count in a comparison.
        if self.replica.is_divergent() {
            return Ok(());
        }
        let mut voters: BTreeSet<_> = membership.voter_ids().collect();
        for (voter, is_lost) in self.select_voters_to_replace(membership, &candidates) {
            let mut nodes = list_spare_nodes(&candidates, membership, Some(voter.node));
            if is_lost {
                let is_preferred = candidates
                    .get(&voter.node)
                    .is_none_or(|candidate| candidate.is_available);
                nodes.insert(
                    if is_preferred { 0 } else { nodes.len() },
                    (voter.node, voter.address.clone()),
                );
            }
            let health = self.replica.contacts.lock().get_health(voter.replica);
            let is_responsive = voter.replica == self.replica.member.replica
                || health.is_responsive(self.replica.context.config.get_response_timeout());
            let is_evicted = (candidates.get(&voter.node)).is_some_and(|source| source.is_evicted);
            if is_evicted && is_responsive && !is_lost {
                nodes.retain(|(node, _)| {
                    improves_balance(&candidates, membership, voter.node, *node)
                });
            }
            let failure_counts = match !is_lost && is_responsive {
                true => &self.recent_failure_counts,
                false => &self.failure_counts,
            };
            if let Some(member) = self.create_member(&nodes, &voters, failure_counts).await {
                tracing::info!(group = %self.replica.group, from = %voter.node, to = %member.node, is_lost, "replacing a voter");
                voters.remove(&voter.replica);
                // A drain or an eviction is no failure. Its count would override the order by racks.
                if !is_lost && !is_responsive {
                    *self.failure_counts.entry(voter.node).or_default() += 1;
                }
                return self.add_voter(member, voters).await;
            }
        }
        if voters.len() < VOTER_COUNT
            && let Some(member) = self
                .create_member(
                    &list_spare_nodes(&candidates, membership, None),
                    &voters,
                    &self.failure_counts,
                )
                .await
        {
            return self.add_voter(member, voters).await;
        }
        if let Some(voter) = self.full_voters.select_full_voter(&candidates).await? {
            tracing::warn!(group = %self.replica.group, node = %voter.node, "recreating a voter whose metadata drive is full");
            voters.remove(&voter.replica);
            return self
                .change_membership(ChangeMembers::ReplaceAllVoters(voters))
                .await;
        }
        Ok(())
    }

    /// Returns the voters to replace, most urgent first, and whether each has lost its state.
    fn select_voters_to_replace(
        &mut self,
        membership: &Membership,
        candidates: &BTreeMap<NodeId, Candidate>,
    ) -> Vec<(Member, bool)> {
        let config = &self.replica.context.config;
        let previous_draining_times = std::mem::take(&mut self.draining_times);
        let (mut lost, mut unreachable, mut draining) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, member) in membership.nodes() {
            let health = if id == self.replica.member.replica {
                PeerHealth::SilentFor(Duration::ZERO)
            } else {
                self.replica.contacts.lock().get_health(id)
            };
            let candidate = candidates.get(&member.node);
            if health == PeerHealth::Lost {
                lost.push((member.clone(), true));
            } else if candidate.is_some_and(|candidate| candidate.is_in_maintenance) {
                continue;
            } else if self.replica.find_pinned_id(member).is_some() {
                // It may hold the only correct state.
                continue;
            } else if !health
                .is_responsive(config.replacement_grace.max(config.get_response_timeout()))
            {
                unreachable.push((member.clone(), false));
            } else if health.is_responsive(config.get_response_timeout())
                && candidate.is_some_and(|candidate| !candidate.is_available)
            {
                let start_time = previous_draining_times
                    .get(&id)
                    .copied()
                    .unwrap_or_else(Instant::now);
                self.draining_times.insert(id, start_time);
                if start_time.elapsed() >= DRAIN_DELAY {
                    draining.push((member.clone(), false));
                }
            }
        }
        [lost, unreachable, draining].concat()
    }

    /// Creates a replica on the first of `nodes` that accepts it.
    async fn create_member(
        &self,
        nodes: &[(NodeId, Address)],
        voters: &BTreeSet<ReplicaId>,
        failure_counts: &BTreeMap<NodeId, u32>,
    ) -> Option<Member> {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_by_key(|(node, _)| failure_counts.get(node));
        let leader_term = (*self.replica.leadership.borrow())?;
        for (node, address) in nodes {
            match create_replica(
                &self.replica.context.rpc,
                self.replica.group,
                *node,
                address,
                leader_term,
            )
            .await
            {
                // A voter's id is returned if its drive failed and works again after a restart.
                Ok(member) => {
                    return Some(member).filter(|member| !voters.contains(&member.replica));
                }
                Err(error) => {
                    tracing::debug!(group = %self.replica.group, %node, %error, "cannot create a replica")
                }
            }
        }
        None
    }

    /// Makes `member` and `voters` the group's voters, once `member` has caught up.
    async fn add_voter(&mut self, member: Member, mut voters: BTreeSet<ReplicaId>) -> Result<()> {
        let config = &self.replica.context.config;
        let (id, node) = (member.replica, member.node);
        let added = self
            .raft
            .add_learner(id, member, false)
            .await
            .map_err(convert_raft_error)?;
        self.replica.contacts.lock().record_response(id, true);
        self.replica.contacts.lock().record_drive_state(id, false);
        loop {
            let replication = self.raft.metrics().borrow_watched().replication.clone();
            if replication.and_then(|progress| *progress.get(&id)?) >= Some(added.log_id) {
                break;
            }
            if !self
                .replica
                .contacts
                .lock()
                .get_health(id)
                .is_responsive(LEARNER_TIMEOUT)
            {
                *self.failure_counts.entry(node).or_default() += 1;
                *self.recent_failure_counts.entry(node).or_default() += 1;
                return Err(Error::Unavailable {
                    reason: format!("the learner on {node} is unreachable or its drive is full"),
                });
            }
            sleep(config.get_heartbeat_interval()).await;
        }
        self.recent_failure_counts.clear();
        voters.insert(id);
        self.change_membership(ChangeMembers::ReplaceAllVoters(voters))
            .await
    }
}
