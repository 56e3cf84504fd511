//! An exhaustive check of [`Rejoin`] and [`find_confirmed_entry`] with up to three faults.
//!
//! The leader of term 2 replicates one entry, and then all five voters stop. Each returns with one of
//! the [`Fault`]s, and those that start elect a leader. A poll is one step here; `interleaving_model`
//! covers polls that overlap with elections.

use std::collections::BTreeSet;
use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::freshness::{Freshness, Generation};
use super::quorum::{Progress, find_confirmed_entry};
use super::state::{Answer, Decision, Rejoin, Round};
use super::{CommitMark, Evidence, MarkCoverage, MinState};
use crate::ReplicationConfig;
use crate::messages::ReplicaReport;
use crate::types::{LogId, create_log_id};

const NODE_COUNT: usize = 5;
const ENTRY_TERM: u64 = 2;
const DURABILITY: &str = "the next leader has the acknowledged entry";
const TERM_SAFETY: &str = "the next leader does not reuse the term of a silent voter's entry";
const LIVENESS: &str = "with two faults, of which one is not an absent voter, every replica starts";
const ELECTION: &str = "with one fault, the other nodes elect a leader";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fault {
    /// The two restarts without a fault.
    ProcessRestart,
    Reboot,
    /// The node answers from memory, but takes no part in Raft.
    Stalled,
    Silent,
    BlankDrive,
    OldDrive,
    /// An old drive with the log mark that its former host has kept.
    FormerHost,
    UnreadableDataDrives,
    OldDriveAndUnreadableDataDrives,
    /// All drives of the node are old.
    OldNode,
}

impl Fault {
    const ALL: [Self; 10] = [
        Self::ProcessRestart,
        Self::Reboot,
        Self::Stalled,
        Self::Silent,
        Self::BlankDrive,
        Self::OldDrive,
        Self::FormerHost,
        Self::UnreadableDataDrives,
        Self::OldDriveAndUnreadableDataDrives,
        Self::OldNode,
    ];

    fn erases_all_evidence(self) -> bool {
        matches!(self, Self::OldNode | Self::OldDriveAndUnreadableDataDrives)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// `None` until the node has stopped.
    fault: Option<Fault>,
    term: u64,
    has_entry: bool,
    has_mark: bool,
    /// `Some` once it has rejoined.
    min_state: Option<MinState>,
}

impl Node {
    fn can_start(&self) -> bool {
        !matches!(
            self.fault,
            Some(Fault::Stalled | Fault::Silent | Fault::BlankDrive)
        )
    }

    fn get_last_log_id(&self) -> Option<LogId> {
        let term = if self.has_entry { ENTRY_TERM } else { 1 };
        Some(create_log_id(term, term))
    }

    fn get_evidence(&self) -> Evidence {
        use Fault::*;
        let is_readable = !matches!(
            self.fault,
            Some(UnreadableDataDrives | OldDriveAndUnreadableDataDrives)
        );
        Evidence {
            freshness: match self.fault {
                Some(ProcessRestart | FormerHost) => Freshness::Current,
                _ => Freshness::Unknown,
            },
            commit_mark: (self.has_mark && is_readable).then(|| CommitMark {
                log_id: create_log_id(ENTRY_TERM, ENTRY_TERM),
                delegates: Default::default(),
            }),
            mark_coverage: match is_readable {
                true => MarkCoverage::Complete,
                false => MarkCoverage::Partial,
            },
        }
    }

    fn create_answer(&self, sender_generation: Option<Generation>) -> Answer {
        match self.fault {
            Some(Fault::Silent) => Answer::Silent,
            Some(Fault::BlankDrive) => Answer::Lost,
            _ => Answer::Report(Box::new(ReplicaReport {
                evidence: self.get_evidence(),
                term: self.term,
                last_log_id: self.get_last_log_id(),
                is_leader_silent: true,
                sender_generation: sender_generation.unwrap_or_default(),
                is_generation_stored: true,
                ..ReplicaReport::default()
            })),
        }
    }
}

/// The nodes are interchangeable, and are kept sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODE_COUNT],
    is_acknowledged: bool,
    /// The node that has won the next election.
    leader: Option<Node>,
    is_start_refused: bool,
    /// Recorded only for [`ELECTION`].
    has_copy_failed: bool,
}

impl State {
    /// Omits runs that others include. A stalled node equals one that starts late, except for
    /// [`ELECTION`].
    fn is_relevant(&self) -> bool {
        let has_stalled_node = self.count_faults(|fault| fault == Fault::Stalled) > 0;
        self.count_faults(|_| true) <= if has_stalled_node { 1 } else { 3 }
    }

    fn count_faults(&self, is_counted: impl Fn(Fault) -> bool) -> usize {
        let faults = self.nodes.iter().filter_map(|node| node.fault);
        faults
            .filter(|&fault| fault > Fault::Reboot && is_counted(fault))
            .count()
    }

    /// Whether a trace of the entry must remain on a drive that answers, or on a voter that is awaited.
    fn is_within_promise(&self) -> bool {
        self.count_faults(|_| true) <= 2
            || match self.count_faults(Fault::erases_all_evidence) {
                0 => true,
                1 => self.count_faults(|fault| fault == Fault::Silent) > 0,
                _ => false,
            }
    }

    /// Whether the node at `index` could get three votes.
    fn can_win(&self, index: usize) -> bool {
        let candidate = self.nodes[index];
        let log_id = candidate.get_last_log_id();
        let grants_vote = |voter: &&Node| {
            (voter.min_state).is_some_and(|min_state| min_state.permits_candidate(log_id))
                && voter.term <= candidate.term
                && voter.get_last_log_id() <= log_id
        };
        grants_vote(&&candidate) && self.nodes.iter().filter(grants_vote).count() >= 3
    }

    fn run_rejoin(&self, index: usize) -> Decision {
        let (node, config) = (self.nodes[index], ReplicationConfig::default());
        let mut rejoin = Rejoin::new(index as u64, 1, Generation::default(), &config);
        // No decision may depend on how long a voter has been silent beyond the term timeout.
        let decisions = [0, 10, 1 << 30].map(Duration::from_secs).map(|time| {
            let generation = rejoin.begin_round(node.get_evidence().freshness);
            let peers = (0..)
                .zip(&self.nodes)
                .filter(|(peer, _)| *peer != index as u64);
            rejoin.handle_round(&Round {
                start_time: time,
                end_time: time,
                evidence: node.get_evidence(),
                marked_generation: None,
                last_log_id: node.get_last_log_id(),
                voter_sets: vec![BTreeSet::from_iter(0..NODE_COUNT as u64)],
                answers: peers
                    .map(|(id, peer)| (id, peer.create_answer(generation)))
                    .collect(),
                delegated_marks: Default::default(),
                silent_witness_count: 0,
                retired_witness_count: 0,
                is_outdated: false,
                is_map_pending: false,
            })
        });
        assert_eq!(decisions[1], decisions[2], "{self:?}");
        decisions[2]
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Replicate(usize),
    Mark(usize),
    Acknowledge,
    Stop(usize, Fault),
    /// With `true`, the copy of the best log fails.
    Rejoin(usize, bool),
    Campaign(usize),
}

/// The part of the protocol that a run leaves out, in addition to the copy of the best log.
#[derive(Clone, Copy, PartialEq)]
enum Omission {
    Confirmation,
    CommitMarks,
    TermSkip,
    LogCopy,
    /// The promise covers any three faults.
    Limit,
}

struct PowerCutModel(Option<Omission>);

impl Model for PowerCutModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |vote_count| State {
            nodes: std::array::from_fn(|index| Node {
                term: if index < vote_count { ENTRY_TERM } else { 1 },
                has_entry: index == 0,
                ..Node::default()
            }),
            ..State::default()
        };
        Vec::from_iter((3..=NODE_COUNT).map(create_state))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let running_count = state
            .nodes
            .iter()
            .filter(|node| node.fault.is_none())
            .count();
        for index in (0..NODE_COUNT).filter(|_| state.leader.is_none()) {
            if running_count == NODE_COUNT {
                actions.extend([
                    Action::Replicate(index),
                    Action::Mark(index),
                    Action::Acknowledge,
                ]);
            } else if running_count == 0 && !state.nodes[..index].contains(&state.nodes[index]) {
                actions.extend([Action::Rejoin(index, false), Action::Campaign(index)]);
                if self.0.is_none() && !state.nodes[index].has_entry {
                    actions.push(Action::Rejoin(index, true));
                }
            }
        }
        if running_count > 0 {
            actions.extend(Fault::ALL.map(|fault| Action::Stop(0, fault)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let holder_count = state.nodes.iter().filter(|node| node.has_entry).count();
        match action {
            Action::Replicate(index) => {
                (state.nodes[index].term, state.nodes[index].has_entry) = (ENTRY_TERM, true);
            }
            Action::Mark(index) => {
                (state.nodes[index].has_entry && holder_count >= 3).then_some(())?;
                state.nodes[index].has_mark = true;
            }
            Action::Acknowledge => {
                let matched =
                    Progress::from_iter((0..).zip(state.nodes.map(|node| node.get_last_log_id())));
                let marks = state
                    .nodes
                    .map(|node| Some(node.get_evidence().commit_mark?.log_id));
                let marked = match self.0 {
                    Some(Omission::Confirmation) => matched.clone(),
                    _ => Progress::from_iter((0..).zip(marks)),
                };
                let voters = BTreeSet::from_iter(0..NODE_COUNT as u64);
                let confirmed = find_confirmed_entry(&[voters], &matched, &marked)?;
                state.is_acknowledged = confirmed.leader_id.term == ENTRY_TERM;
            }
            Action::Stop(index, fault) => {
                let node = &mut state.nodes[index];
                node.fault = Some(fault);
                if fault > Fault::Silent && fault != Fault::UnreadableDataDrives {
                    (node.term, node.has_entry) = (1, false);
                }
                node.has_mark &= fault != Fault::OldNode && self.0 != Some(Omission::CommitMarks);
                if matches!(fault, Fault::Silent | Fault::BlankDrive) {
                    // No answer has these, so equivalent states are merged.
                    (node.term, node.has_mark) = (1, false);
                }
                state.is_relevant().then_some(())?;
            }
            Action::Rejoin(index, has_copy_failed) => {
                let node = state.nodes[index];
                (node.can_start() && node.min_state.is_none()).then_some(())?;
                match state.run_rejoin(index) {
                    Decision::Start(mut min_state) => {
                        if self.0 == Some(Omission::TermSkip) && min_state.term > ENTRY_TERM {
                            min_state.term = 1;
                        }
                        state.nodes[index].term = node.term.max(min_state.term);
                        state.nodes[index].min_state = Some(min_state);
                        if !min_state.permits_candidate(node.get_last_log_id()) && self.0.is_none()
                        {
                            state.nodes[index].has_entry |= !has_copy_failed;
                            state.has_copy_failed |=
                                has_copy_failed && state.count_faults(|_| true) <= 1;
                        }
                    }
                    _ => state.is_start_refused = true,
                }
            }
            Action::Campaign(index) => {
                let candidate = state.nodes[index];
                state.can_win(index).then_some(())?;
                let term = candidate.term + 1;
                state.leader = Some(Node { term, ..candidate });
            }
        }
        state.nodes.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABILITY, |model: &Self, state: &State| {
                !state.is_acknowledged
                    || state.leader.is_none_or(|leader| leader.has_entry)
                    || !state.is_within_promise() && model.0 != Some(Omission::Limit)
            }),
            Property::always(TERM_SAFETY, |_, state: &State| {
                let is_hidden = |node: &Node| node.has_entry && node.fault == Some(Fault::Silent);
                state.leader.is_none_or(|leader| leader.term > ENTRY_TERM)
                    || !state.nodes.iter().any(is_hidden)
                    // Only the generations, which the model omits, contradict a log mark.
                    || state.count_faults(|fault| fault == Fault::FormerHost) > 0
            }),
            Property::always(LIVENESS, |_, state: &State| {
                let count_faults = |expected| state.count_faults(|fault| fault == expected);
                !state.is_start_refused
                    || state.count_faults(|_| true) > 2
                    || count_faults(Fault::Silent) > 0
                        && count_faults(Fault::Silent) + count_faults(Fault::BlankDrive) == 2
            }),
            Property::always(ELECTION, |model: &Self, state: &State| {
                let is_waiting = |node: &Node| node.can_start() && node.min_state.is_none();
                state.nodes.iter().any(is_waiting)
                    || state.count_faults(|_| true) > 1
                    || state.has_copy_failed
                    || !matches!(model.0, None | Some(Omission::LogCopy))
                    || (0..NODE_COUNT).any(|index| state.can_win(index))
            }),
            Property::sometimes("a leader follows two old drives", |_, state: &State| {
                state.is_acknowledged
                    && state.leader.is_some()
                    && state.count_faults(|fault| fault == Fault::OldDrive) == 2
                    && state.count_faults(|fault| fault == Fault::Silent) == 1
            }),
        ]
    }
}

fn check_model(omission: Option<Omission>) -> impl Checker<PowerCutModel> {
    let checker = PowerCutModel(omission).checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn rejoin_is_safe_with_three_faults_and_live_with_two() {
    check_model(None).assert_properties();
}

#[test]
fn omitting_any_part_of_the_protocol_is_unsafe() {
    for (omission, property) in [
        (Omission::Confirmation, DURABILITY),
        (Omission::CommitMarks, DURABILITY),
        (Omission::Limit, DURABILITY),
        (Omission::TermSkip, TERM_SAFETY),
        (Omission::LogCopy, ELECTION),
    ] {
        check_model(Some(omission)).assert_any_discovery(property);
    }
}
