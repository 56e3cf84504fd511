//! Whether one round of answers covers every vote and entry that a replica may have lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shinglefs_protocol::NodeId;

use super::delegates::MARK_COPY_COUNT;
use super::freshness::Freshness;
use super::{CommitMark, MarkCoverage};
use crate::types::{LogId, ReplicaId};

/// What a node knows about its replica, apart from the replica's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub freshness: Freshness,
    pub commit_mark: Option<CommitMark>,
    pub mark_coverage: MarkCoverage,
}

impl Evidence {
    /// Whether the replica may have lost an entry, and its commit mark too.
    fn is_suspect(self) -> bool {
        match self.freshness {
            Freshness::Current => false,
            Freshness::Unknown => self.mark_coverage != MarkCoverage::Complete,
            Freshness::Old => true,
        }
    }
}

/// A peer's result in one round of polling.
///
/// An answer counts only if the same process gave it in the previous round too. Then every other
/// answer of this round is newer than any loss of state on that peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum PollResult {
    Known {
        evidence: Evidence,
        term: u64,
        last_log_id: Option<LogId>,
        is_confirmed_leader: bool,
        is_leader_silent: bool,
    },
    /// The node does not have the replica.
    Lost,
    /// The peer has been silent for longer than the term timeout.
    Silent,
    Pending,
}

/// The result of the witnesses: the nodes that may have replaced a lost voter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WitnessResult {
    Answered,
    Pending,
    /// `active_count` excludes the nodes that were removed, lost or draining.
    Silent {
        active_count: usize,
    },
}

/// The least term and log that the replica must assume it had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct MinState {
    /// The replica adopts this term and casts no new vote in it.
    pub term: u64,
    pub last_log_id: Option<(u64, u64)>,
}

impl MinState {
    /// Whether a candidate with this log may receive the replica's vote, its own included.
    pub fn permits_candidate(&self, last_log_id: Option<LogId>) -> bool {
        convert_log_id(last_log_id) >= self.last_log_id
    }
}

fn convert_log_id(log_id: Option<LogId>) -> Option<(u64, u64)> {
    log_id.map(|log_id| (log_id.leader_id.term, log_id.index))
}

/// One round of polling, as `replica` saw it.
pub(super) struct Poll<'a> {
    pub replica: ReplicaId,
    pub evidence: Evidence,
    pub last_log_id: Option<LogId>,
    /// Two sets during a membership change.
    pub voter_sets: &'a [BTreeSet<ReplicaId>],
    /// Has every voter but `replica`.
    pub results: BTreeMap<ReplicaId, PollResult>,
    pub witnesses: WitnessResult,
    /// The marks of the delegates that answered after the voters.
    pub delegated_marks: &'a BTreeMap<NodeId, Option<LogId>>,
}

impl Poll<'_> {
    pub fn has_confirmed_leader(&self) -> bool {
        (self.results.values()).any(|result| {
            matches!(result, PollResult::Known { is_confirmed_leader, .. } if *is_confirmed_leader)
        })
    }

    pub fn has_result(&self, expected: PollResult) -> bool {
        self.results.values().any(|result| *result == expected)
    }

    /// Returns `None` for a voter whose answer does not count.
    fn find_evidence(&self, voter: ReplicaId) -> Option<Evidence> {
        match self.results.get(&voter) {
            _ if voter == self.replica => Some(self.evidence),
            Some(PollResult::Known { evidence, .. }) => Some(*evidence),
            _ => None,
        }
    }

    /// Whether no silent node can hold the only record of what a majority of `voters` has acknowledged.
    fn is_voter_set_covered(&self, voters: &BTreeSet<ReplicaId>, are_leaders_silent: bool) -> bool {
        let has_result =
            |expected| (voters.iter()).any(|voter| self.results.get(voter) == Some(&expected));
        let witnesses = match has_result(PollResult::Lost) {
            true => self.witnesses,
            false => WitnessResult::Answered,
        };
        // A node whose drives are all old leaves no evidence. Beside silent voters, one such node is
        // assumed. Witnesses hide a majority with it only if they are two.
        let min_old_count = match witnesses {
            WitnessResult::Pending => return false,
            _ if has_result(PollResult::Pending) => return false,
            _ if has_result(PollResult::Silent) => 1,
            WitnessResult::Silent { active_count } => usize::from(active_count >= 2),
            WitnessResult::Answered => return true,
        };
        let answers = Vec::from_iter(voters.iter().filter_map(|&voter| self.find_evidence(voter)));
        let suspect_count = answers.iter().filter(|answer| answer.is_suspect()).count();
        let is_any_unproven = (answers.iter()).any(|answer| answer.freshness != Freshness::Current);
        let old_count = suspect_count.max(min_old_count * usize::from(is_any_unproven));
        // A silent peer may be a leader that still counts a lost acknowledgement.
        are_leaders_silent && voters.len() - answers.len() + old_count <= voters.len() / 2
    }

    /// Whether the best log, which ends at `last_log_id`, has every entry that a mark can name.
    fn has_marked_entries(
        &self,
        last_log_id: Option<(u64, u64)>,
        has_term_timeout_elapsed: bool,
    ) -> bool {
        let voters = self.results.keys().chain([&self.replica]);
        let answers = Vec::from_iter(voters.map(|&voter| self.find_evidence(voter)));
        // Unless a voter is absent, only three old drives can have lost an entry.
        let are_delegates_optional = has_term_timeout_elapsed && !answers.contains(&None);
        let is_in_log = |log_id| convert_log_id(log_id) <= last_log_id;
        let mut marks = answers
            .iter()
            .filter_map(|answer| answer.as_ref()?.commit_mark);
        marks.all(|CommitMark { log_id, delegates }| {
            let (answered, silent): (Vec<_>, Vec<_>) = (delegates.list_nodes())
                .map(|node| self.delegated_marks.get(&node))
                .partition(Option::is_some);
            // A leader has every committed entry of the earlier terms, and all that it has confirmed.
            let is_superseded = self.has_confirmed_leader()
                || last_log_id.is_some_and(|(term, _)| term > log_id.leader_id.term);
            is_in_log(Some(log_id))
                && (is_superseded
                    || (silent.len() < MARK_COPY_COUNT || are_delegates_optional)
                        && answered.into_iter().flatten().copied().all(is_in_log))
        })
    }

    /// Returns the minimum state, or `None` if the replica must poll again.
    ///
    /// `has_term_timeout_elapsed` tells whether the round began at least a term timeout after the restart.
    pub fn compute_min_state(&self, has_term_timeout_elapsed: bool) -> Option<MinState> {
        let (mut min_state, mut are_leaders_silent) = (MinState::default(), true);
        for result in self.results.values() {
            if let PollResult::Known {
                term,
                last_log_id,
                is_leader_silent,
                ..
            } = *result
            {
                min_state.term = min_state.term.max(term);
                min_state.last_log_id = min_state.last_log_id.max(convert_log_id(last_log_id));
                are_leaders_silent &= is_leader_silent;
            }
        }
        let last_log_id = min_state.last_log_id.max(convert_log_id(self.last_log_id));
        let has_majority = !self.voter_sets.is_empty()
            && self.voter_sets.iter().all(|voters| {
                let answers = voters.iter().filter_map(|&voter| self.find_evidence(voter));
                answers.count() > voters.len() / 2
            });
        let is_poll_complete = has_majority
            && (self.voter_sets.iter())
                .all(|voters| self.is_voter_set_covered(voters, are_leaders_silent));
        // A current replica has lost nothing, and polls only as a precaution.
        let is_poll_optional = has_majority && self.evidence.freshness == Freshness::Current;
        // A silent peer may be a candidate that counts a lost vote until its term times out.
        let is_sufficient =
            (self.has_confirmed_leader() || is_poll_optional) && has_term_timeout_elapsed;
        (self.has_marked_entries(last_log_id, has_term_timeout_elapsed)
            && (is_poll_complete || is_sufficient))
            .then_some(min_state)
    }
}
