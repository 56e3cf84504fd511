//! Spreads the voters and the leaders of the Raft groups over the nodes. It does no I/O.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::{ClusterMap, GroupReport, NodeLiveness, NodeMode};
use shinglefs_protocol::{Error, GroupId, NodeId, Result};
use shinglefs_replication::VOTER_COUNT;

pub fn list_groups(map: &ClusterMap) -> impl Iterator<Item = GroupId> + use<> {
    std::iter::once(GroupId::ClusterMap).chain(map.list_shards().map(GroupId::Shard))
}

/// Has an entry for every node of `map`.
pub(crate) fn count_replicas(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut counts: BTreeMap<NodeId, usize> = map.nodes.keys().map(|&node| (node, 0)).collect();
    for &voter in list_groups(map).flat_map(|group| map.get_voters(group)) {
        *counts.entry(voter).or_default() += 1;
    }
    counts
}

pub(super) fn is_active(map: &ClusterMap, node: NodeId) -> bool {
    (map.nodes.get(&node))
        .is_some_and(|node| node.liveness == NodeLiveness::Up && node.mode == NodeMode::Active)
}

struct PlannedNode {
    rack: Option<String>,
    replica_count: usize,
    leader_count: usize,
}

/// Chooses the voters of new groups.
pub struct VoterPlanner {
    nodes: BTreeMap<NodeId, PlannedNode>,
}

impl VoterPlanner {
    pub fn new(racks: impl Iterator<Item = (NodeId, Option<String>)>) -> Self {
        let create_node = |rack| PlannedNode {
            rack,
            replica_count: 0,
            leader_count: 0,
        };
        Self {
            nodes: racks
                .map(|(node, rack)| (node, create_node(rack)))
                .collect(),
        }
    }

    pub fn record_group(&mut self, voters: &[NodeId], leader: Option<NodeId>) {
        for voter in voters {
            if let Some(node) = self.nodes.get_mut(voter) {
                node.replica_count += 1;
                node.leader_count += usize::from(leader == Some(*voter));
            }
        }
    }

    /// Returns the voters of one more group, its first leader first.
    pub fn choose_voters(&mut self) -> Result<Vec<NodeId>> {
        self.complete_voters(Vec::new(), VOTER_COUNT)
    }

    /// Like [`Self::choose_voters`], but starts with those of `voters` that can host one, and needs
    /// only `min_count` nodes.
    pub fn complete_voters(
        &mut self,
        mut voters: Vec<NodeId>,
        min_count: usize,
    ) -> Result<Vec<NodeId>> {
        voters.retain(|voter| self.nodes.contains_key(voter));
        voters.truncate(VOTER_COUNT);
        while voters.len() < self.nodes.len().clamp(min_count, VOTER_COUNT) {
            let count_rack_voters = |node: &PlannedNode| {
                let racks = voters
                    .iter()
                    .filter_map(|voter| self.nodes[voter].rack.as_ref());
                racks
                    .filter(|&rack| Some(rack) == node.rack.as_ref())
                    .count()
            };
            let (&voter, _) = (self.nodes.iter())
                .filter(|(id, _)| !voters.contains(id))
                .min_by_key(|(_, node)| {
                    let leader_count = if voters.is_empty() {
                        node.leader_count
                    } else {
                        0
                    };
                    // Two voters in a rack are within the group's tolerance.
                    let rack_count = count_rack_voters(node);
                    (
                        leader_count,
                        rack_count.max(1),
                        node.replica_count,
                        rack_count,
                    )
                })
                .ok_or_else(|| Error::Unavailable {
                    reason: format!(
                        "{} nodes can host a voter, but {min_count} are required",
                        self.nodes.len()
                    ),
                })?;
            voters.push(voter);
        }
        self.record_group(&voters, Some(voters[0]));
        Ok(voters)
    }
}

/// Moves the leadership of `group` from `source` to `destination`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LeaderTransfer {
    pub group: GroupId,
    pub source: NodeId,
    pub destination: NodeId,
}

/// Returns a transfer away from a node that is not active, or else, if `is_balancing_allowed`, the
/// transfer that reduces the largest imbalance.
pub(super) fn choose_leader_transfer(
    map: &ClusterMap,
    groups: &[GroupReport],
    is_balancing_allowed: bool,
) -> Option<LeaderTransfer> {
    let mut leader_counts = BTreeMap::<NodeId, usize>::new();
    for leader in groups.iter().filter_map(|group| group.leader) {
        *leader_counts.entry(leader).or_default() += 1;
    }
    let count_led_groups = |node: NodeId| leader_counts.get(&node).copied().unwrap_or(0);
    let transfers = groups.iter().filter_map(|report| {
        let source = report.leader?;
        let destination = (report.voters.iter().copied())
            .filter(|&voter| is_active(map, voter))
            .min_by_key(|&voter| count_led_groups(voter))?;
        let destination_count = count_led_groups(destination);
        let gain = count_led_groups(source).saturating_sub(destination_count);
        // A gain of 1 helps only by freeing capacity on `source` for a group of a busier leader.
        let is_capacity_needed = || {
            groups.iter().any(|other| {
                other.group != GroupId::ClusterMap
                    && other.voters.contains(&source)
                    && other.leader.map_or(0, count_led_groups) >= destination_count + 2
            })
        };
        let transfer = LeaderTransfer {
            group: report.group,
            source,
            destination,
        };
        if !is_active(map, source) {
            return Some((usize::MAX, transfer));
        }
        let is_useful = gain >= 2 || (gain == 1 && is_capacity_needed());
        (is_balancing_allowed && report.group != GroupId::ClusterMap && is_useful)
            .then_some((gain, transfer))
    });
    transfers
        .max_by_key(|(gain, _)| *gain)
        .map(|(_, transfer)| transfer)
}

/// Asks `leader` to replace the voters on `node` in all groups that it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Eviction {
    pub leader: NodeId,
    pub node: NodeId,
}

/// Returns an eviction from a rack with over two voters of a group. Each group that it affects has a
/// spare node in a rack with at most one other voter, whose replica limit admits all those groups.
fn choose_rack_eviction(
    map: &ClusterMap,
    groups: &[GroupReport],
    can_add_replicas: impl Fn(NodeId, usize) -> bool,
) -> Option<Eviction> {
    let get_rack = |node: NodeId| map.nodes.get(&node)?.rack.as_ref();
    let is_rack_full = |report: &GroupReport, node: NodeId, evicted_node: NodeId| {
        let rack_voters = (report.voters.iter())
            .filter(|&&voter| voter != evicted_node && get_rack(voter) == get_rack(node));
        get_rack(node).is_some() && rack_voters.count() >= 2
    };
    let has_spare_node = |report: &GroupReport, evicted_node: NodeId, moved_count: usize| {
        map.nodes.keys().any(|&node| {
            is_active(map, node)
                && can_add_replicas(node, moved_count)
                && !report.voters.contains(&node)
                && !is_rack_full(report, node, evicted_node)
        })
    };
    groups.iter().find_map(|report| {
        let leader = report.leader?;
        let node = report.voters.iter().copied().find(|&node| {
            if node == leader || !is_rack_full(report, node, node) {
                return false;
            }
            let mut moved_groups = (groups.iter())
                .filter(|other| other.leader == Some(leader) && other.voters.contains(&node));
            let moved_count = moved_groups.clone().count();
            moved_groups.all(|other| has_spare_node(other, node, moved_count))
        })?;
        Some(Eviction { leader, node })
    })
}

/// Returns [`choose_rack_eviction`], or else an eviction from the node with the most replicas that
/// strictly improves the balance.
///
/// The result depends only on the membership, so it stays the same until it has been carried out.
pub(super) fn choose_eviction(
    map: &ClusterMap,
    groups: &[GroupReport],
    find_replica_limit: impl Fn(NodeId) -> Option<usize>,
) -> Option<Eviction> {
    let replica_counts = count_replicas(map);
    // A node at its limit refuses a replica, so the same eviction would repeat without end.
    let can_add_replicas = |node: NodeId, added_count: usize| {
        find_replica_limit(node).is_some_and(|limit| replica_counts[&node] + added_count <= limit)
    };
    if let Some(eviction) = choose_rack_eviction(map, groups, can_add_replicas) {
        return Some(eviction);
    }
    let mut spare_nodes: Vec<NodeId> = (map.nodes.keys().copied())
        .filter(|&node| is_active(map, node))
        .collect();
    spare_nodes.sort_by_key(|node| replica_counts[node]);
    let get_rack = |node: &NodeId| map.nodes.get(node)?.rack.as_ref();
    let mut moves = BTreeMap::<(NodeId, NodeId), Vec<Option<NodeId>>>::new();
    for report in groups {
        let leader = report.leader?;
        // Replication picks the spare node with the fewest replicas, if its rack permits that.
        let spare_node = spare_nodes
            .iter()
            .find(|node| !report.voters.contains(node));
        for node in report.voters.iter().filter(|&&voter| voter != leader) {
            let destination = spare_node.filter(|spare_node| {
                let rack_voters = report
                    .voters
                    .iter()
                    .filter(|&voter| voter != node && get_rack(voter) == get_rack(spare_node));
                get_rack(spare_node).is_none()
                    || get_rack(spare_node) == get_rack(node)
                    || rack_voters.count() < 2
            });
            moves
                .entry((leader, *node))
                .or_default()
                .push(destination.copied());
        }
    }
    let evictions = moves
        .into_iter()
        .filter_map(|((leader, node), destinations)| {
            let replica_count = *replica_counts.get(&node)?;
            let is_improvement = destinations.iter().all(|destination| {
                destination.is_some_and(|destination| {
                    replica_counts[&destination] + destinations.len() < replica_count
                        && can_add_replicas(destination, destinations.len())
                })
            });
            is_improvement.then_some((replica_count, Eviction { leader, node }))
        });
    evictions
        .max_by_key(|(count, _)| *count)
        .map(|(_, eviction)| eviction)
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::NodeInfo;

    use super::*;

    #[test]
    fn rack_eviction_needs_a_spare_node_below_its_replica_limit() {
        let mut map = ClusterMap {
            map_voters: (0..5).map(NodeId).collect(),
            ..ClusterMap::default()
        };
        for (node, rack) in (0..).zip(["a", "a", "a", "b", "b", "c", "a"]) {
            let info = NodeInfo {
                address: format!("storage{node}:1").into(),
                rack: Some(rack.to_owned()),
                liveness: NodeLiveness::Up,
                mode: NodeMode::Active,
            };
            map.nodes.insert(NodeId(node), info);
        }
        let groups = [GroupReport {
            group: GroupId::ClusterMap,
            term: 1,
            leader: Some(NodeId(0)),
            voters: map.map_voters.clone(),
            healthy_voter_count: VOTER_COUNT,
            divergent_voters: Vec::new(),
            stall_duration: Default::default(),
        }];
        assert!(choose_eviction(&map, &groups, |_| Some(1)).is_some());
        let find_replica_limit = |node| Some(usize::from(node != NodeId(5)));
        assert_eq!(choose_eviction(&map, &groups, find_replica_limit), None);
    }
}
