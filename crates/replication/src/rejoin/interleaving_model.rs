//! An exhaustive check of [`Poll::compute_min_state`] in a model of a five-voter group.
//!
//! The model has two terms. Each leader appends one entry, so a log is a set of terms. An RPC is one
//! step, but a round of polling is not. Node 0 returns with an old drive, and node 1 is the second
//! failure. Time appears only through the term timeout's guarantees (see `contacts`).
//!
//! Each entry frees zones. Their reset is irreversible, so it must be safe even if the entry is not.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, Model, Property};

use super::freshness::Freshness;
use super::rules::{Evidence, MinState, Poll, PollResult, WitnessResult};
use crate::types::{LogId, create_log_id};

const NODE_COUNT: usize = 5;
const QUORUM_SIZE: u32 = 3;
const MAX_TERM: u8 = 2;
const MAX_CAMPAIGN_COUNT: u8 = 2;
const SAFETY: &str = "each term has one leader, which has every entry that an earlier term commits";
const RESET_SAFETY: &str = "each leader has every earlier entry whose freed zones were reset";

#[derive(Clone, Copy, Debug, PartialEq)]
enum SecondFailure {
    Silent,
    BlankDrive,
    OldDrive,
    /// Nodes 1 and 2 boot late.
    LateBoot,
}

/// The part of the rule that a run leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    WholeRule,
    TermAdoption,
    LogFloor,
    LeaderSilence,
    TermTimeout,
    SecondRound,
    /// The old drive is trusted, so the group does not wait for the late nodes.
    BootWait,
    /// The same, and zones are reset as soon as their entry commits.
    BootWaitAndResetDelay,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    /// The fields are bit sets of nodes.
    Candidate {
        votes: u8,
    },
    Leader {
        votes: u8,
        acknowledgements: u8,
    },
    Restarted(Option<Round>),
    Blank,
}

/// The answers of a round so far, merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    answered_nodes: u8,
    term: u8,
    log: u8,
    has_confirmed_leader: bool,
    has_leader_contact: bool,
    has_term_timeout_elapsed: bool,
    had_peer_failed: bool,
    /// Whether the other failing node answered after a restart during this round.
    has_peer_restarted: bool,
    /// The nodes that a leader had reached when the round began.
    contacted_nodes: u8,
}

/// A node enters a term only by voting or by following, so it votes only in a higher term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    /// Bit `t` is the entry of term `t`.
    log: u8,
    role: Role,
    min_state: MinState,
    has_failed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODE_COUNT],
    campaign_count: u8,
    committed_terms: u8,
    reset_terms: u8,
    /// The log of each term's leader, or zero.
    leader_logs: [u8; MAX_TERM as usize + 1],
    has_two_leaders_in_term: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote(usize, usize),
    Replicate(usize, usize),
    TimeOut(usize),
    Fail(usize),
    BeginRound(usize),
    Poll(usize, usize),
    EndRound(usize),
}

fn get_last_log_id(log: u8) -> Option<LogId> {
    Some(create_log_id(log.checked_ilog2()?.into(), 0))
}

/// An old drive leaves no evidence here, as if all drives of its node were old.
fn create_evidence(is_current: bool) -> Evidence {
    Evidence {
        freshness: match is_current {
            true => Freshness::Current,
            false => Freshness::Unknown,
        },
        ..Evidence::default()
    }
}

impl State {
    /// Whether each leader has the entries of those `terms` that precede its own.
    fn are_entries_kept(&self, terms: u8) -> bool {
        let mut leader_logs = self.leader_logs.iter().enumerate();
        leader_logs.all(|(term, &log)| log == 0 || terms & !log & ((1 << term) - 1) == 0)
    }
}

impl Node {
    fn is_running(&self) -> bool {
        !matches!(self.role, Role::Restarted(_) | Role::Blank)
    }
}

struct GroupModel {
    second_failure: SecondFailure,
    omission: Option<Omission>,
}

impl GroupModel {
    fn includes_rule(&self, part: Omission) -> bool {
        self.omission != Some(part)
    }

    /// A leader whose term has not timed out has reached a quorum recently. A node reports that
    /// contact for one round longer than the term timeout.
    fn get_contacted_nodes(&self, state: &State) -> u8 {
        let is_relevant = matches!(
            self.second_failure,
            SecondFailure::Silent | SecondFailure::LateBoot
        ) && self.includes_rule(Omission::LeaderSilence);
        state
            .nodes
            .iter()
            .enumerate()
            .fold(0, |nodes, (index, node)| match node.role {
                Role::Leader { votes, .. } if is_relevant => nodes | votes & !(1 << index),
                _ => nodes,
            })
    }

    fn request_vote(&self, state: &mut State, index: usize, voter_index: usize) -> Option<()> {
        let (candidate, voter) = (state.nodes[index], state.nodes[voter_index]);
        let Role::Candidate { votes } = candidate.role else {
            return None;
        };
        let last_log_id = get_last_log_id(candidate.log);
        (voter.is_running()
            && voter.term < candidate.term
            && last_log_id >= get_last_log_id(voter.log)
            && voter.min_state.permits_candidate(last_log_id))
        .then_some(())?;
        state.nodes[voter_index] = Node {
            term: candidate.term,
            role: Role::Follower,
            ..voter
        };
        let votes = votes | 1 << voter_index;
        state.nodes[index].role = Role::Candidate { votes };
        if votes.count_ones() == QUORUM_SIZE {
            let log = candidate.log | 1 << candidate.term;
            state.nodes[index] = Node {
                log,
                role: Role::Leader {
                    votes,
                    acknowledgements: 1 << index,
                },
                ..candidate
            };
            state.has_two_leaders_in_term |=
                std::mem::replace(&mut state.leader_logs[usize::from(candidate.term)], log) != 0;
        }
        Some(())
    }

    fn replicate_log(&self, state: &mut State, index: usize, follower_index: usize) -> Option<()> {
        let (leader, follower) = (state.nodes[index], state.nodes[follower_index]);
        let Role::Leader {
            votes,
            acknowledgements,
        } = leader.role
        else {
            return None;
        };
        (follower.is_running() && follower.term <= leader.term).then_some(())?;
        state.nodes[follower_index] = Node {
            term: leader.term,
            log: leader.log,
            role: Role::Follower,
            ..follower
        };
        let acknowledgements = acknowledgements | 1 << follower_index;
        state.nodes[index].role = Role::Leader {
            votes,
            acknowledgements,
        };
        if acknowledgements.count_ones() >= QUORUM_SIZE {
            state.committed_terms |= 1 << leader.term;
            let mut live_voters = state.nodes.iter().filter(|node| node.is_running());
            if self.second_failure == SecondFailure::LateBoot
                && (live_voters.all(|node| node.log == leader.log)
                    || !self.includes_rule(Omission::BootWaitAndResetDelay))
            {
                state.reset_terms |= 1 << leader.term;
            }
            // A committed leader's sets no longer matter, so equivalent states are merged.
            state.nodes[index].role = Role::Leader {
                votes: u8::MAX,
                acknowledgements: u8::MAX,
            };
        }
        Some(())
    }

    fn poll(&self, state: &mut State, index: usize, peer_index: usize) -> Option<()> {
        let Role::Restarted(Some(mut round)) = state.nodes[index].role else {
            return None;
        };
        let peer = state.nodes[peer_index];
        // The nodes without a fault are interchangeable, so they answer in order.
        let first_healthy_index = 2 + usize::from(self.second_failure == SecondFailure::LateBoot);
        let is_next =
            peer_index <= first_healthy_index || round.answered_nodes & 1 << (peer_index - 1) != 0;
        (is_next && round.answered_nodes & 1 << peer_index == 0 && peer.role != Role::Blank)
            .then_some(())?;
        round.answered_nodes |= 1 << peer_index;
        round.term = round.term.max(peer.term);
        round.log = round.log.max(peer.log);
        let follower_count = state
            .nodes
            .iter()
            .filter(|node| node.is_running() && (node.term, node.log) == (peer.term, peer.log))
            .count();
        round.has_confirmed_leader |=
            matches!(peer.role, Role::Leader { .. }) && follower_count as u32 >= QUORUM_SIZE;
        round.has_leader_contact |=
            (round.contacted_nodes | self.get_contacted_nodes(state)) & 1 << peer_index != 0;
        round.contacted_nodes &= !round.answered_nodes;
        round.has_peer_restarted |= peer_index <= 1
            && peer.has_failed
            && !round.had_peer_failed
            && self.includes_rule(Omission::SecondRound);
        state.nodes[index].role = Role::Restarted(Some(round));
        Some(())
    }

    fn end_round(&self, state: &mut State, index: usize) -> Option<()> {
        let node = state.nodes[index];
        let Role::Restarted(Some(round)) = node.role else {
            return None;
        };
        let get_result = |peer: usize| match self.second_failure {
            _ if peer <= 1 && round.has_peer_restarted => PollResult::Pending,
            _ if round.answered_nodes & 1 << peer != 0 => PollResult::Known {
                evidence: create_evidence(!state.nodes[peer].has_failed),
                term: round.term.into(),
                last_log_id: get_last_log_id(round.log),
                is_confirmed_leader: round.has_confirmed_leader,
                is_leader_silent: !round.has_leader_contact,
            },
            SecondFailure::LateBoot if peer <= 2 && round.has_term_timeout_elapsed => {
                PollResult::Silent
            }
            _ if peer != 1 => PollResult::Pending,
            SecondFailure::Silent if round.has_term_timeout_elapsed => PollResult::Silent,
            SecondFailure::BlankDrive if round.had_peer_failed => PollResult::Lost,
            SecondFailure::BlankDrive
                if state.nodes[1].role == Role::Blank
                    && !self.includes_rule(Omission::SecondRound) =>
            {
                PollResult::Lost
            }
            _ => PollResult::Pending,
        };
        let poll_results: BTreeMap<_, _> = (0..NODE_COUNT)
            .filter(|&peer| peer != index)
            .map(|peer| (peer as u64, get_result(peer)))
            .collect();
        let voters = BTreeSet::from_iter(0..NODE_COUNT as u64);
        let poll = Poll {
            delegated_marks: &Default::default(),
            replica: index as u64,
            evidence: create_evidence(matches!(
                self.omission,
                Some(Omission::BootWait | Omission::BootWaitAndResetDelay)
            )),
            last_log_id: get_last_log_id(node.log),
            voter_sets: &[voters],
            results: poll_results,
            witnesses: WitnessResult::Answered,
        };
        let min_state = poll.compute_min_state(round.has_term_timeout_elapsed)?;
        state.nodes[index] = Node {
            term: if self.includes_rule(Omission::TermAdoption) {
                min_state.term as u8
            } else {
                node.term
            },
            min_state: if self.includes_rule(Omission::LogFloor) {
                MinState {
                    term: 0,
                    ..min_state
                }
            } else {
                MinState::default()
            },
            role: Role::Follower,
            ..node
        };
        Some(())
    }
}

impl Model for GroupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            let peers = (0..NODE_COUNT).filter(|&peer| peer != index);
            match node.role {
                Role::Candidate { .. } => {
                    actions.extend(peers.map(|peer| Action::Vote(index, peer)))
                }
                Role::Leader { .. } => {
                    actions.extend(peers.map(|peer| Action::Replicate(index, peer)))
                }
                // Overlapping rounds of two nodes would square the number of states.
                Role::Restarted(None)
                    if matches!(state.nodes[1 - index].role, Role::Restarted(Some(_))) => {}
                Role::Restarted(None) => actions.push(Action::BeginRound(index)),
                Role::Restarted(Some(_)) => actions.extend(
                    peers
                        .map(|peer| Action::Poll(index, peer))
                        .chain([Action::EndRound(index)]),
                ),
                Role::Follower | Role::Blank => {}
            }
            if node.is_running()
                && node.term < MAX_TERM
                && state.campaign_count < MAX_CAMPAIGN_COUNT
                && node.min_state.permits_candidate(get_last_log_id(node.log))
            {
                actions.push(Action::Campaign(index));
            }
            if index == 1 && matches!(node.role, Role::Candidate { .. } | Role::Leader { .. }) {
                actions.push(Action::TimeOut(index));
            }
            if !node.has_failed
                && (index == 0
                    || index == 1
                        && matches!(
                            self.second_failure,
                            SecondFailure::BlankDrive | SecondFailure::OldDrive
                        ))
            {
                actions.push(Action::Fail(index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(index) => {
                state.campaign_count += 1;
                state.nodes[index].term += 1;
                state.nodes[index].role = Role::Candidate { votes: 1 << index };
            }
            Action::Vote(index, voter) => self.request_vote(&mut state, index, voter)?,
            Action::Replicate(index, follower) => {
                self.replicate_log(&mut state, index, follower)?
            }
            Action::TimeOut(index) => state.nodes[index].role = Role::Follower,
            Action::Fail(index) => {
                let role = match self.second_failure {
                    SecondFailure::BlankDrive if index == 1 => Role::Blank,
                    _ if self.includes_rule(Omission::WholeRule) => Role::Restarted(None),
                    _ => Role::Follower,
                };
                state.nodes[index] = Node {
                    role,
                    has_failed: true,
                    ..Node::default()
                };
            }
            Action::BeginRound(index) => {
                let holds_lost_vote = |node: &Node| matches!(node.role, Role::Candidate { votes } if votes & 1 << index != 0);
                state.nodes[index].role = Role::Restarted(Some(Round {
                    has_term_timeout_elapsed: !state.nodes.iter().any(holds_lost_vote)
                        || !self.includes_rule(Omission::TermTimeout),
                    had_peer_failed: state.nodes[1 - index].has_failed,
                    contacted_nodes: self.get_contacted_nodes(&state),
                    ..Round::default()
                }));
            }
            Action::Poll(index, peer) => self.poll(&mut state, index, peer)?,
            Action::EndRound(index) => self.end_round(&mut state, index)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !state.has_two_leaders_in_term && state.are_entries_kept(state.committed_terms)
            }),
            Property::always(RESET_SAFETY, |_, state: &State| {
                state.are_entries_kept(state.reset_terms)
            }),
            Property::sometimes(
                "the node with the old drive leads after an earlier commit",
                |_, state: &State| {
                    let node = state.nodes[0];
                    node.has_failed
                        && node.term == 2
                        && state.committed_terms & 2 != 0
                        && matches!(node.role, Role::Leader { .. })
                },
            ),
        ]
    }
}

fn check_model(
    second_failure: SecondFailure,
    omission: Option<Omission>,
) -> impl Checker<GroupModel> {
    let checker = GroupModel {
        second_failure,
        omission,
    }
    .checker()
    .spawn_dfs()
    .join();
    println!(
        "{second_failure:?} without {omission:?}: {} states",
        checker.unique_state_count()
    );
    checker
}

#[test]
fn rule_is_safe_with_old_drive_and_silent_peer() {
    check_model(SecondFailure::Silent, None).assert_properties();
}

#[test]
fn rule_is_safe_with_old_drive_and_blank_peer() {
    check_model(SecondFailure::BlankDrive, None).assert_properties();
}

#[test]
fn rule_is_safe_with_two_old_drives() {
    check_model(SecondFailure::OldDrive, None).assert_properties();
}

#[test]
fn rule_is_safe_with_old_drive_and_two_late_peers() {
    check_model(SecondFailure::LateBoot, None).assert_properties();
}

#[test]
fn only_a_delayed_reset_is_safe_with_old_drive_and_two_destroyed_peers() {
    let checker = check_model(SecondFailure::LateBoot, Some(Omission::BootWait));
    assert!(checker.discovery(SAFETY).is_some());
    checker.assert_no_discovery(RESET_SAFETY);
    let checker = check_model(
        SecondFailure::LateBoot,
        Some(Omission::BootWaitAndResetDelay),
    );
    assert!(checker.discovery(RESET_SAFETY).is_some());
}

#[test]
fn omitting_any_part_of_rule_is_unsafe() {
    for (second_failure, omission) in [
        (SecondFailure::Silent, Omission::WholeRule),
        (SecondFailure::Silent, Omission::TermAdoption),
        (SecondFailure::Silent, Omission::LogFloor),
        (SecondFailure::Silent, Omission::LeaderSilence),
        (SecondFailure::Silent, Omission::TermTimeout),
        (SecondFailure::BlankDrive, Omission::SecondRound),
        (SecondFailure::OldDrive, Omission::SecondRound),
    ] {
        let checker = check_model(second_failure, Some(omission));
        assert!(
            checker.discovery(SAFETY).is_some(),
            "no counterexample without {omission:?}"
        );
    }
}
