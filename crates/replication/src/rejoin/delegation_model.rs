//! An exhaustive check of [`Poll`] with marks on three delegates, and up to three faults among them
//! and the five voters.
//!
//! One entry is acknowledged, and then all nodes stop. A delegation is a voter's mark of the previous
//! entry that names the delegates. `power_cut_model` covers terms and the other kinds of fault.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::NodeId;

use super::delegates::{Delegates, MARK_COPY_COUNT};
use super::freshness::Freshness;
use super::quorum::{Progress, find_confirmed_entry};
use super::rules::{Poll, PollResult, WitnessResult};
use super::{CommitMark, Evidence};
use crate::types::{LogId, VOTER_COUNT, create_log_id};

const DELEGATE_NODES: [NodeId; 3] = [NodeId(5), NodeId(6), NodeId(7)];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Fault {
    /// The two restarts without a fault.
    ProcessRestart,
    Reboot,
    Silent,
    BlankDrive,
    OldDrive,
    OldNode,
}

/// What a node has stored before the faults. A delegate has `Nothing` or a `MarkedEntry`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stored {
    Nothing,
    Entry,
    MarkedEntry,
    EntryAndDelegation,
}

type Node = (Stored, Fault);

#[derive(Clone, Copy, Default)]
struct Variant {
    /// No delegate is asked.
    ignores_delegates: bool,
    /// Each replica trusts a reboot, and asks the delegates even if no mark names them.
    trusts_reboots: bool,
    /// Three voters confirm an entry only together with two delegates.
    requires_delegates: bool,
}

fn get_log_id(has_entry: bool) -> LogId {
    create_log_id(1, u64::from(has_entry))
}

fn get_last_log_id((stored, fault): Node) -> Option<LogId> {
    Some(get_log_id(
        stored != Stored::Nothing && fault <= Fault::Silent,
    ))
}

/// Nodes of one role are interchangeable, so their order is ignored.
fn list_multisets(nodes: &[Node], length: usize) -> Vec<Vec<Node>> {
    if length == 0 {
        return vec![Vec::new()];
    }
    Vec::from_iter((0..nodes.len()).flat_map(|index| {
        let tails = list_multisets(&nodes[index..], length - 1).into_iter();
        let sets = tails.map(move |tail| [&[nodes[index]], &tail[..]].concat());
        sets.filter(|set| count_faults(set) <= 3)
    }))
}

fn list_states(contents: &[Stored], faults: &[Fault], node_count: usize) -> Vec<Vec<Node>> {
    let nodes =
        (contents.iter()).flat_map(|&stored| faults.iter().map(move |&fault| (stored, fault)));
    list_multisets(&Vec::from_iter(nodes), node_count)
}

fn count_faults(nodes: &[Node]) -> usize {
    nodes
        .iter()
        .filter(|(_, fault)| *fault > Fault::Reboot)
        .count()
}

fn has_no_old_node(voters: &[Node]) -> bool {
    voters.iter().all(|(_, fault)| *fault != Fault::OldNode)
}

/// As in `power_cut_model`, three faults may include one old node if another is a silent voter.
fn is_within_promise(voters: &[Node]) -> bool {
    let count_nodes = |expected| voters.iter().filter(|node| node.1 == expected).count();
    count_faults(voters) <= 2 || count_nodes(Fault::OldNode) <= count_nodes(Fault::Silent).min(1)
}

impl Variant {
    fn is_acknowledged(self, voters: &[Node], delegates: &[Node]) -> bool {
        let marks = delegates
            .iter()
            .filter(|(stored, _)| *stored != Stored::Nothing);
        let is_delegated = marks.count() >= MARK_COPY_COUNT;
        let list_progress = |has_entry: &dyn Fn(Stored) -> bool| {
            let log_ids = voters
                .iter()
                .map(|node| Some(get_log_id(has_entry(node.0))));
            Progress::from_iter((0..).zip(log_ids))
        };
        let matched = list_progress(&|stored| stored != Stored::Nothing);
        let marked = list_progress(&|stored| match stored {
            Stored::MarkedEntry => is_delegated || !self.requires_delegates,
            Stored::EntryAndDelegation => is_delegated,
            Stored::Nothing | Stored::Entry => false,
        });
        let voter_sets = [BTreeSet::from_iter(0..VOTER_COUNT as u64)];
        find_confirmed_entry(&voter_sets, &matched, &marked) == Some(get_log_id(true))
    }

    fn get_evidence(self, (stored, fault): Node) -> Evidence {
        let create_mark = |has_entry: bool| CommitMark {
            log_id: get_log_id(has_entry),
            delegates: match has_entry || self.ignores_delegates {
                true => Delegates::default(),
                false => Delegates::from_nodes(DELEGATE_NODES),
            },
        };
        let commit_mark = match stored {
            _ if fault == Fault::OldNode => None,
            Stored::MarkedEntry => Some(create_mark(true)),
            Stored::EntryAndDelegation => Some(create_mark(false)),
            Stored::Nothing | Stored::Entry => None,
        };
        Evidence {
            freshness: match fault == Fault::ProcessRestart || self.trusts_reboots {
                true => Freshness::Current,
                false => Freshness::Unknown,
            },
            commit_mark: commit_mark.or(self.trusts_reboots.then(|| create_mark(false))),
            ..Evidence::default()
        }
    }

    /// Counts the voters that start and would vote for a log that ends at `log_id`.
    fn count_votes(self, voters: &[Node], delegates: &[Node], log_id: LogId) -> usize {
        let answers = (DELEGATE_NODES.into_iter().zip(delegates))
            .filter(|(_, (_, fault))| *fault != Fault::Silent);
        let delegated_marks =
            BTreeMap::from_iter(answers.map(|(id, &node)| (id, get_last_log_id(node))));
        let get_result = |node: Node| match node.1 {
            Fault::Silent => PollResult::Silent,
            Fault::BlankDrive => PollResult::Lost,
            _ => PollResult::Known {
                evidence: self.get_evidence(node),
                term: 1,
                last_log_id: get_last_log_id(node),
                is_confirmed_leader: false,
                is_leader_silent: true,
            },
        };
        let grants_vote = |&(replica, &node): &(u64, &Node)| {
            let peers = (0..).zip(voters).filter(|(peer, _)| *peer != replica);
            let poll = Poll {
                replica,
                evidence: self.get_evidence(node),
                last_log_id: get_last_log_id(node),
                voter_sets: &[BTreeSet::from_iter(0..VOTER_COUNT as u64)],
                results: peers
                    .map(|(peer, &node)| (peer, get_result(node)))
                    .collect(),
                witnesses: WitnessResult::Answered,
                delegated_marks: &delegated_marks,
            };
            !matches!(node.1, Fault::Silent | Fault::BlankDrive)
                && get_last_log_id(node) <= Some(log_id)
                && (poll.compute_min_state(true))
                    .is_some_and(|min_state| min_state.permits_candidate(Some(log_id)))
        };
        (0..).zip(voters).filter(grants_vote).count()
    }

    /// Returns voters that satisfy `is_included`, and delegates, that elect a leader without the
    /// acknowledged entry.
    fn find_loss(self, is_included: fn(&[Node]) -> bool) -> Option<(Vec<Node>, Vec<Node>)> {
        use {Fault::*, Stored::*};
        let faults = [
            ProcessRestart,
            Reboot,
            Silent,
            BlankDrive,
            OldDrive,
            OldNode,
        ];
        let contents = [Nothing, Entry, MarkedEntry, EntryAndDelegation];
        let delegate_states = list_states(&[Nothing, MarkedEntry], &faults[1..4], 3);
        let mut voter_states = list_states(&contents, &faults, VOTER_COUNT);
        voter_states.retain(|voters| is_included(voters));
        voter_states.into_iter().find_map(|voters| {
            let delegates = delegate_states.iter().find(|delegates| {
                count_faults(&voters) + count_faults(delegates) <= 3
                    && self.is_acknowledged(&voters, delegates)
                    && self.count_votes(&voters, delegates, get_log_id(false)) > VOTER_COUNT / 2
            })?;
            Some((voters, delegates.clone()))
        })
    }

    fn can_start_after_reboot_beside_two_silent_voters(self) -> bool {
        use Fault::*;
        let voters = [ProcessRestart, ProcessRestart, Reboot, Silent, Silent];
        let voters = voters.map(|fault| (Stored::MarkedEntry, fault));
        let delegates = [(Stored::MarkedEntry, Reboot); 3];
        self.count_votes(&voters, &delegates, get_log_id(true)) > VOTER_COUNT / 2
    }
}

#[test]
fn delegated_marks_are_safe_with_three_faults_and_are_needed() {
    assert_eq!(Variant::default().find_loss(is_within_promise), None);
    let variant = Variant {
        ignores_delegates: true,
        ..Variant::default()
    };
    assert!(variant.find_loss(has_no_old_node).is_some());
}

#[test]
fn reboot_beside_two_silent_voters_is_safe_only_if_each_bare_majority_needs_delegates() {
    let mut variant = Variant::default();
    assert!(!variant.can_start_after_reboot_beside_two_silent_voters());
    variant.trusts_reboots = true;
    assert!(variant.can_start_after_reboot_beside_two_silent_voters());
    assert_eq!(variant.find_loss(has_no_old_node), None);
    assert!(variant.find_loss(is_within_promise).is_some());
    variant.requires_delegates = true;
    assert_eq!(variant.find_loss(|_| true), None);
}
