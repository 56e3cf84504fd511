//! The lost-state rule (I10), without I/O.
//!
//! A restarted replica cannot know whether its drive is an old copy. It polls its peers, and this
//! module decides when their answers cover every vote and entry that it may have lost.
//! docs/replication.md gives the reasoning.

#[cfg(test)]
mod model_check;

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{LogId, ReplicaId};

/// A peer's result in one round of polling.
///
/// An answer counts only if the same process gave it in the previous round too. Then every other
/// answer of this round is newer than any loss of state on that peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PollResult {
    Known {
        term: u64,
        last_log_id: Option<LogId>,
        is_confirmed_leader: bool,
        is_leader_silent: bool,
    },
    /// The node does not have the replica.
    Lost,
    /// The peer has been silent for the recovery timeout.
    TimedOut,
    Pending,
}

/// The least term and log that the replica must assume it had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Floor {
    /// The replica adopts this term and casts no new vote in it.
    pub term: u64,
    pub last_log_id: Option<(u64, u64)>,
}

impl Floor {
    /// Whether a candidate with this log may receive the replica's vote, its own included.
    pub fn permits_candidate(&self, last_log_id: Option<LogId>) -> bool {
        convert_log_id(last_log_id) >= self.last_log_id
    }
}

fn convert_log_id(log_id: Option<LogId>) -> Option<(u64, u64)> {
    log_id.map(|log_id| (log_id.leader_id.term, log_id.index))
}

/// Returns the floor, or `None` if the replica must poll again.
///
/// `voter_sets` has two sets during a membership change. `poll_results` has every voter but `replica`.
/// `has_term_timeout_elapsed` tells whether the round began at least a term timeout after the restart.
pub(crate) fn compute_floor(
    replica: ReplicaId,
    voter_sets: &[BTreeSet<ReplicaId>],
    poll_results: &BTreeMap<ReplicaId, PollResult>,
    has_term_timeout_elapsed: bool,
) -> Option<Floor> {
    let mut floor = Floor::default();
    let (mut has_confirmed_leader, mut are_leaders_silent) = (false, true);
    for result in poll_results.values() {
        if let PollResult::Known {
            term,
            last_log_id,
            is_confirmed_leader,
            is_leader_silent,
        } = *result
        {
            floor.term = floor.term.max(term);
            floor.last_log_id = floor.last_log_id.max(convert_log_id(last_log_id));
            has_confirmed_leader |= is_confirmed_leader;
            are_leaders_silent &= is_leader_silent;
        }
    }
    let has_result = |expected| poll_results.values().any(|result| *result == expected);
    let has_majority = !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| {
            let is_known = |voter: &&ReplicaId| {
                **voter == replica
                    || matches!(poll_results.get(voter), Some(PollResult::Known { .. }))
            };
            voters.iter().filter(is_known).count() > voters.len() / 2
        });
    // A peer that timed out may be a leader that still counts a lost acknowledgement.
    let is_poll_complete = has_majority
        && !has_result(PollResult::Pending)
        && (are_leaders_silent || !has_result(PollResult::TimedOut));
    // A silent peer may be a candidate that counts a lost vote until its term times out.
    let is_leader_sufficient = has_confirmed_leader && has_term_timeout_elapsed;
    (is_poll_complete || is_leader_sufficient).then_some(floor)
}
