//! Computes from the answers of other nodes when a majority last confirmed this node's record. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::{ClusterMap, NodeLiveness, NodeMode};
use shinglefs_protocol::{Address, NodeId};
use shinglefs_replication::{MemberList, VOTER_COUNT};
use tokio::time::Instant;

/// One witness may be the holder of a revoked certificate.
const MIN_WITNESS_COUNT: usize = 2;

/// Omits lost and draining nodes, whose absence is no new failure, unless fewer than five would remain.
pub(super) fn list_members(map: &ClusterMap) -> MemberList {
    let mut nodes = Vec::from_iter(map.nodes.iter().map(|(&node, info)| {
        let is_draining = info.mode == NodeMode::Draining;
        let is_omitted = is_draining || info.liveness == NodeLiveness::Lost;
        (is_omitted, is_draining, node, &info.address)
    }));
    nodes.sort();
    let count = nodes.partition_point(|&(is_omitted, ..)| !is_omitted);
    let nodes = nodes.into_iter().take(count.max(VOTER_COUNT));
    MemberList {
        map_version: map.version,
        addresses: (nodes.map(|(.., node, address)| (node, address.clone()))).collect(),
    }
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub node: NodeId,
    /// When the request was sent.
    pub time: Instant,
    /// When a majority last answered that node itself.
    pub majority_time: Option<Instant>,
    /// Whether the server's certificate names `node`.
    pub is_certified: bool,
}

pub(super) struct Quorum {
    own_node: NodeId,
    seeds: BTreeSet<Address>,
    /// The operator has declared that these never return. One that answers counts again.
    destroyed_addresses: BTreeSet<Address>,
    answers: BTreeMap<Address, Answer>,
    /// When each member last proved its id at an address that no record names.
    move_times: BTreeMap<NodeId, Instant>,
}

/// The latest answer of each node that counts towards a majority.
pub(super) struct Tally {
    /// At least five, so that a majority exceeds the tolerated failures.
    pub member_count: usize,
    is_own_node_counted: bool,
    answers: Vec<Answer>,
}

impl Quorum {
    pub fn new(own_node: NodeId, seeds: &[Address], destroyed_addresses: &[Address]) -> Self {
        Self {
            own_node,
            seeds: seeds.iter().cloned().collect(),
            destroyed_addresses: destroyed_addresses.iter().cloned().collect(),
            answers: BTreeMap::new(),
            move_times: BTreeMap::new(),
        }
    }

    pub fn record_answer(&mut self, address: Address, answer: Answer) {
        self.destroyed_addresses.remove(&address);
        self.answers.insert(address, answer);
    }

    /// Records `answer` from an address that only its own requests have named. Returns whether the
    /// answers since `start_time`, of this kind or counted, are a majority of `members`. Until then its
    /// record must be ignored, because its certificate may be revoked.
    pub fn admit_moved_node(
        &mut self,
        answer: Answer,
        members: &MemberList,
        start_time: Option<Instant>,
    ) -> bool {
        let counted_nodes = self.list_counted_members(members);
        if !answer.is_certified || !counted_nodes.contains(&answer.node) {
            return false;
        }
        self.move_times.insert(answer.node, answer.time);
        let tally = self.count_answers(members);
        let times = (tally
            .answers
            .iter()
            .map(|answer| (answer.node, answer.time)))
        .chain(self.move_times.clone());
        let nodes = times.filter_map(|(node, time)| (Some(time) >= start_time).then_some(node));
        let nodes = BTreeSet::from_iter(nodes.chain([self.own_node]));
        nodes.intersection(&counted_nodes).count() > tally.member_count / 2
    }

    pub fn get_answer_time(&self, address: &Address) -> Option<Instant> {
        Some(self.answers.get(address)?.time)
    }

    pub fn list_counted_members(&self, members: &MemberList) -> BTreeSet<NodeId> {
        (members.addresses.iter())
            .filter(|(_, address)| !self.destroyed_addresses.contains(*address))
            .map(|(&node, _)| node)
            .collect()
    }

    /// Without `members`, as before `create`, every node counts, and the seeds give their number.
    pub fn count_answers(&self, members: &MemberList) -> Tally {
        let (nodes, is_blank) = (
            self.list_counted_members(members),
            members.addresses.is_empty(),
        );
        let mut answers = BTreeMap::<NodeId, Answer>::new();
        for (address, &answer) in &self.answers {
            // Otherwise one holder of a revoked certificate could answer for a majority.
            let is_member = nodes.contains(&answer.node)
                && (members.addresses[&answer.node] == *address
                    || self.seeds.contains(address)
                    || answer.is_certified);
            if (is_blank || is_member) && answer.node != self.own_node {
                let latest = answers.entry(answer.node).or_insert(answer);
                *latest = std::cmp::max_by_key(*latest, answer, |answer| answer.time);
            }
        }
        let member_count = match is_blank {
            true => self.seeds.difference(&self.destroyed_addresses).count(),
            false => nodes.len(),
        };
        Tally {
            member_count: member_count.max(VOTER_COUNT),
            is_own_node_counted: is_blank || nodes.contains(&self.own_node),
            answers: answers.into_values().collect(),
        }
    }
}

/// Returns the latest time that `count` of `times` have reached.
fn find_common_time(times: impl Iterator<Item = Instant>, count: usize) -> Option<Instant> {
    let mut times = Vec::from_iter(times);
    let index = times.len().checked_sub(count)?;
    Some(*times.select_nth_unstable(index).1)
}

impl Tally {
    /// Returns the time since which a majority has answered this node.
    pub fn get_majority_time(&self) -> Option<Instant> {
        let majority_count = self.member_count / 2 + 1;
        find_common_time(
            self.answers.iter().map(|answer| answer.time),
            majority_count - usize::from(self.is_own_node_counted),
        )
    }

    /// Returns the time since which a majority has answered this node, or each of two witnesses.
    pub fn get_confirmation_time(&self) -> Option<Instant> {
        let times = (self.answers.iter()).filter_map(|answer| answer.majority_time);
        find_common_time(times, MIN_WITNESS_COUNT).max(self.get_majority_time())
    }

    pub fn count_reached_nodes(&self, is_recent: impl Fn(Instant) -> bool) -> usize {
        let answers = self.answers.iter().filter(|answer| is_recent(answer.time));
        answers.count() + usize::from(self.is_own_node_counted)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shinglefs_protocol::cluster::NodeInfo;

    use super::*;

    fn get_address(index: u32) -> Address {
        format!("node-{index}:1").into()
    }

    fn create_members(count: u32) -> MemberList {
        MemberList {
            map_version: 1,
            addresses: ((0..count).map(|index| (NodeId(index), get_address(index)))).collect(),
        }
    }

    fn record_answers(quorum: &mut Quorum, indexes: impl IntoIterator<Item = u32>, time: Instant) {
        for index in indexes {
            let answer = Answer {
                node: NodeId(index),
                time,
                majority_time: None,
                is_certified: false,
            };
            quorum.record_answer(get_address(index), answer);
        }
    }

    #[test]
    fn confirmation_needs_more_than_half_of_the_members_and_has_their_earliest_time() {
        let (members, time) = (create_members(10), Instant::now());
        let mut quorum = Quorum::new(NodeId(0), &[get_address(1)], &[]);
        record_answers(&mut quorum, [0, 1, 2, 3, 4, 10, 11], time);
        assert_eq!(quorum.count_answers(&members).get_confirmation_time(), None);
        record_answers(&mut quorum, 2..=5, time + Duration::from_secs(1));
        let tally = quorum.count_answers(&members);
        assert_eq!(tally.get_confirmation_time(), Some(time));
    }

    #[test]
    fn member_counts_only_at_its_own_address_or_at_a_seed() {
        let (members, time) = (create_members(5), Instant::now());
        for (seeds, expected) in [(vec![], None), (vec![get_address(7)], Some(time))] {
            let mut quorum = Quorum::new(NodeId(0), &seeds, &[]);
            record_answers(&mut quorum, [1], time);
            let answer = Answer {
                node: NodeId(2),
                time,
                majority_time: None,
                is_certified: false,
            };
            quorum.record_answer(get_address(7), answer);
            assert_eq!(quorum.count_answers(&members).get_majority_time(), expected);
        }
    }

    #[test]
    fn moved_members_are_admitted_only_with_their_own_certificates_and_as_a_majority() {
        let (members, time) = (create_members(10), Instant::now());
        let mut quorum = Quorum::new(NodeId(0), &[], &[]);
        record_answers(&mut quorum, [1, 2], time);
        let mut admit_node = |index, is_certified, start_time| {
            let answer = Answer {
                node: NodeId(index),
                time,
                majority_time: None,
                is_certified,
            };
            quorum.admit_moved_node(answer, &members, Some(start_time))
        };
        assert!((3..10).all(|index| !admit_node(index, false, time)));
        assert!(
            [2, 3, 3, 4, 10]
                .iter()
                .all(|&index| !admit_node(index, true, time))
        );
        assert!(!admit_node(5, true, time + Duration::from_secs(1)));
        assert!(admit_node(5, true, time));
    }

    #[test]
    fn two_witnesses_confirm_a_node_without_making_it_a_witness() {
        let (members, time) = (create_members(10), Instant::now());
        let mut quorum = Quorum::new(NodeId(9), &[], &[]);
        for (index, expected) in [(0, None), (1, Some(time))] {
            let answer = Answer {
                node: NodeId(index),
                time: time + Duration::from_secs(2),
                majority_time: Some(time + Duration::from_secs(index.into())),
                is_certified: false,
            };
            quorum.record_answer(get_address(index), answer);
            let tally = quorum.count_answers(&members);
            assert_eq!(tally.get_confirmation_time(), expected);
            assert_eq!(tally.get_majority_time(), None);
        }
    }

    #[test]
    fn destroyed_node_does_not_count_until_it_answers() {
        let (members, time) = (create_members(10), Instant::now());
        let destroyed_addresses = Vec::from_iter((3..10).map(get_address));
        let mut quorum = Quorum::new(NodeId(0), &[], &destroyed_addresses);
        record_answers(&mut quorum, [1], time);
        assert_eq!(quorum.count_answers(&members).get_majority_time(), None);
        record_answers(&mut quorum, [2], time);
        assert!(quorum.count_answers(&members).get_majority_time().is_some());
        record_answers(&mut quorum, 3..10, time);
        assert_eq!(quorum.count_answers(&members).member_count, 10);
    }

    #[test]
    fn members_omit_lost_and_draining_nodes_down_to_five() {
        for (node_count, expected) in [(9, vec![3, 4, 5, 6, 7, 8]), (7, vec![2, 3, 4, 5, 6])] {
            let create_node = |index| NodeInfo {
                address: get_address(index),
                rack: None,
                liveness: match index {
                    2 => NodeLiveness::Lost,
                    3 => NodeLiveness::Down,
                    _ => NodeLiveness::Up,
                },
                mode: match index {
                    0 | 1 => NodeMode::Draining,
                    _ => NodeMode::Active,
                },
            };
            let map = ClusterMap {
                nodes: ((0..node_count).map(|index| (NodeId(index), create_node(index)))).collect(),
                ..ClusterMap::default()
            };
            let nodes = list_members(&map).addresses.into_keys();
            assert_eq!(Vec::from_iter(nodes.map(|node| node.0)), expected);
        }
    }
}
