//! The state machine of a rejoining replica. It takes rounds of answers and returns decisions.
//!
//! Invariant: a replica that starts without a matching log mark takes part in Raft only once each
//! majority of its voters includes a peer that has stored its new generation. A log mark that a
//! former host has kept is then contradicted by any such majority. Until every voter has stored the
//! generation, the node's data drives hold it too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_protocol::NodeId;

use super::MarkCoverage;
use super::freshness::{Freshness, Generation};
use super::rules::{Evidence, MinState, Poll, PollResult, WitnessResult};
use crate::ReplicationConfig;
use crate::messages::ReplicaReport;
use crate::types::{LogId, ReplicaId};

/// A silent voter may have won terms with votes that two old drives have lost. Nothing was committed
/// in them, so they follow the last term of the best log, and this many are not used again.
pub(super) const SKIPPED_TERM_COUNT: u64 = 16;

#[derive(Clone)]
pub(super) enum Answer {
    Silent,
    /// The node does not have the replica.
    Lost,
    Report(Box<ReplicaReport>),
}

/// The input of [`Rejoin::handle_round`]. Times count from the start of the replica.
pub(super) struct Round {
    pub start_time: Duration,
    pub end_time: Duration,
    pub evidence: Evidence,
    /// The replica's generation on the node's data drives.
    pub marked_generation: Option<Generation>,
    pub last_log_id: Option<LogId>,
    /// Those of the best log. Two sets during a membership change.
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    /// Has every voter but the replica itself.
    pub answers: BTreeMap<ReplicaId, Answer>,
    /// The marks of the delegates that answered after the voters.
    pub delegated_marks: BTreeMap<NodeId, Option<LogId>>,
    pub silent_witness_count: usize,
    /// The silent witnesses that were removed, lost or draining.
    pub retired_witness_count: usize,
    /// Whether the answers name voters that were not asked, or a restore of the group.
    pub is_outdated: bool,
    /// Whether the cluster map, which lists the group's present voters, has not arrived.
    pub is_map_pending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Decision {
    PollAgain,
    /// No further round helps until another node answers, or an operator recovers the group.
    Blocked,
    /// The replica may take part in Raft under this minimum state.
    Start(MinState),
}

pub(super) struct Rejoin {
    replica: ReplicaId,
    incarnation: u64,
    term_timeout: Duration,
    silence_timeout: Duration,
    /// The generation that the replica's drive had at this start.
    initial_generation: Generation,
    /// The highest generation of the replica in any answer.
    reported_generation: Generation,
    /// The generation of this start, if the replica is not current.
    new_generation: Option<Generation>,
    /// The peers that have stored `new_generation`, or that no longer exist.
    informed_peers: BTreeSet<ReplicaId>,
    has_later_generation: bool,
    /// When each peer last answered, or was first polled.
    response_times: BTreeMap<ReplicaId, Duration>,
    /// The incarnation in each peer's last answer, or `None` if its node did not have the replica.
    incarnations: BTreeMap<ReplicaId, Option<u64>>,
}

impl Rejoin {
    pub fn new(
        replica: ReplicaId,
        incarnation: u64,
        initial_generation: Generation,
        config: &ReplicationConfig,
    ) -> Self {
        Self {
            replica,
            incarnation,
            term_timeout: config.get_term_timeout(),
            silence_timeout: config.get_leader_silence_timeout(),
            initial_generation,
            reported_generation: Generation::default(),
            new_generation: None,
            informed_peers: BTreeSet::new(),
            has_later_generation: false,
            response_times: BTreeMap::new(),
            incarnations: BTreeMap::new(),
        }
    }

    /// Returns the generation that the peers must store in the next round. It must be durable on the
    /// replica's own drive before.
    pub fn begin_round(&mut self, freshness: Freshness) -> Option<Generation> {
        if freshness != Freshness::Current && self.new_generation < Some(self.reported_generation) {
            self.new_generation = Some(Generation {
                counter: self
                    .initial_generation
                    .max(self.reported_generation)
                    .counter
                    + 1,
                incarnation: self.incarnation,
            });
            self.informed_peers.clear();
        }
        self.new_generation
    }

    /// Returns the generation that the node's data drives must hold before the replica starts.
    pub fn find_unshared_generation(&self, round: &Round) -> Option<Generation> {
        let is_shared = (round.answers.iter()).all(|(peer, answer)| {
            self.informed_peers.contains(peer) || !matches!(answer, Answer::Silent)
        });
        self.new_generation.filter(|_| !is_shared)
    }

    fn record_known_generation(&mut self, generation: Option<Generation>) {
        if let Some(known) = generation.filter(|known| known.incarnation != self.incarnation) {
            self.has_later_generation |= known > self.initial_generation;
            self.reported_generation = self.reported_generation.max(known);
        }
    }

    /// Whether a peer or a data drive knows a start of the replica that its drive does not.
    pub fn has_later_generation(&self) -> bool {
        self.has_later_generation
    }

    pub fn handle_round(&mut self, round: &Round) -> Decision {
        let mut results = BTreeMap::new();
        for (&peer, answer) in &round.answers {
            self.record_generations(peer, answer);
            results.insert(peer, self.convert_answer(peer, answer, round));
        }
        self.record_known_generation(round.marked_generation);
        let mut evidence = round.evidence;
        if self.has_later_generation {
            evidence.freshness = Freshness::Old;
        }
        if round.is_outdated || evidence.mark_coverage == MarkCoverage::Loading {
            return Decision::PollAgain;
        }
        let poll = Poll {
            replica: self.replica,
            evidence,
            last_log_id: round.last_log_id,
            voter_sets: &round.voter_sets,
            results,
            delegated_marks: &round.delegated_marks,
            witnesses: match round.silent_witness_count {
                0 => WitnessResult::Answered,
                _ if round.start_time < self.silence_timeout => WitnessResult::Pending,
                count => WitnessResult::Silent {
                    active_count: count - round.retired_witness_count,
                },
            },
        };
        let Some(mut min_state) = poll.compute_min_state(round.start_time >= self.term_timeout)
        else {
            let is_blocked = !poll.has_result(PollResult::Pending)
                && poll.witnesses != WitnessResult::Pending
                && !round.voter_sets.is_empty()
                && poll.compute_min_state(true).is_none();
            return match is_blocked {
                true => Decision::Blocked,
                false => Decision::PollAgain,
            };
        };
        if evidence.freshness == Freshness::Current {
            return Decision::Start(min_state);
        }
        // Without the map, former voters cannot tell that the group has moved on without them.
        if round.is_map_pending && !poll.has_confirmed_leader()
            || !self.is_generation_stored(&round.voter_sets)
        {
            return Decision::PollAgain;
        }
        if poll.has_result(PollResult::Silent) && !poll.has_confirmed_leader() {
            let own_term = round.last_log_id.map_or(0, |log_id| log_id.leader_id.term);
            let log_term = own_term.max(min_state.last_log_id.map_or(0, |(term, _)| term));
            min_state.term = min_state.term.max(log_term + SKIPPED_TERM_COUNT);
        }
        Decision::Start(min_state)
    }

    fn record_generations(&mut self, peer: ReplicaId, answer: &Answer) {
        let is_informed = match answer {
            Answer::Silent => false,
            Answer::Lost => true,
            Answer::Report(report) => {
                self.reported_generation = self.reported_generation.max(report.sender_generation);
                self.record_known_generation(report.generations.get(&self.replica).copied());
                report.is_generation_stored && Some(report.sender_generation) == self.new_generation
            }
        };
        self.informed_peers.extend(is_informed.then_some(peer));
    }

    fn is_generation_stored(&self, voter_sets: &[BTreeSet<ReplicaId>]) -> bool {
        voter_sets.iter().all(|voters| {
            let mut uninformed = voters.difference(&self.informed_peers);
            uninformed.clone().count() <= voters.len() / 2
                || uninformed.all(|voter| *voter == self.replica)
        })
    }

    fn convert_answer(&mut self, peer: ReplicaId, answer: &Answer, round: &Round) -> PollResult {
        let response_time = self.response_times.entry(peer).or_insert(round.start_time);
        let report = match answer {
            Answer::Silent if round.start_time >= *response_time + self.silence_timeout => {
                return PollResult::Silent;
            }
            Answer::Silent => return PollResult::Pending,
            Answer::Lost => None,
            Answer::Report(report) => Some(report),
        };
        *response_time = round.end_time;
        let incarnation = report.map(|report| report.incarnation);
        if self.incarnations.insert(peer, incarnation) != Some(incarnation) {
            return PollResult::Pending;
        }
        match report {
            None => PollResult::Lost,
            Some(report) if report.evidence.mark_coverage == MarkCoverage::Loading => {
                PollResult::Pending
            }
            Some(report) => PollResult::Known {
                evidence: report.evidence,
                term: report.term,
                last_log_id: report.last_log_id,
                is_confirmed_leader: report.is_confirmed_leader,
                is_leader_silent: report.is_leader_silent,
            },
        }
    }
}
