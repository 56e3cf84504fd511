//! The lost-state rule (I10), without I/O.
//!
//! After a reboot, a replica cannot know whether its drive is an old copy. It polls its peers, and this
//! module decides when their answers cover every vote and entry that it may have lost.
//! docs/replication.md gives the reasoning.

#[cfg(test)]
mod model_check;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::types::{LogId, ReplicaId};

/// Whether a replica has every vote and entry that it has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Freshness {
    /// The log mark proves it, or the replica has caught up.
    Current,
    Unknown,
    /// Its log ended before the log mark, or a peer knows a later generation of it.
    Old,
}

/// A peer's result in one round of polling.
///
/// An answer counts only if the same process gave it in the previous round too. Then every other
/// answer of this round is newer than any loss of state on that peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PollResult {
    Known {
        freshness: Freshness,
        term: u64,
        last_log_id: Option<LogId>,
        is_confirmed_leader: bool,
        is_leader_silent: bool,
    },
    /// The node does not have the replica.
    Lost,
    /// The peer has been silent for longer than the term timeout.
    Silent,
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

/// Whether no silent node can hold the only record of what a majority of `voters` has acknowledged.
fn is_voter_set_covered(
    voters: &BTreeSet<ReplicaId>,
    answers: &BTreeMap<ReplicaId, Freshness>,
    poll_results: &BTreeMap<ReplicaId, PollResult>,
    are_leaders_silent: bool,
) -> bool {
    let has_lost_voter =
        (voters.iter()).any(|voter| poll_results.get(voter) == Some(&PollResult::Lost));
    // A lost voter may have been replaced by one on a witness.
    let has_result = |expected| {
        (poll_results.iter())
            .any(|(peer, result)| *result == expected && (has_lost_voter || voters.contains(peer)))
    };
    // Of the two tolerated failures, a node that has timed out is one. A node that boots late is none.
    let max_old_count = if has_result(PollResult::Pending) {
        return false;
    } else if has_result(PollResult::Silent) {
        2
    } else if has_result(PollResult::TimedOut) {
        1
    } else {
        return true;
    };
    let count_voters = |freshness| {
        (voters
            .iter()
            .filter(|voter| answers.get(voter) == freshness))
        .count()
    };
    let known_old_count = count_voters(Some(&Freshness::Old));
    let old_count = (known_old_count + count_voters(Some(&Freshness::Unknown)))
        .min(known_old_count.max(max_old_count));
    // A silent peer may be a leader that still counts a lost acknowledgement.
    are_leaders_silent && count_voters(None) + old_count <= voters.len() / 2
}

/// Returns the floor, or `None` if the replica must poll again.
///
/// `voter_sets` has two sets during a membership change. `poll_results` has every voter but `replica`.
/// Any other key in it stands for witnesses that do not answer: nodes that may have become voters since.
/// `has_term_timeout_elapsed` tells whether the round began at least a term timeout after the restart.
pub(crate) fn compute_floor(
    replica: ReplicaId,
    own_freshness: Freshness,
    voter_sets: &[BTreeSet<ReplicaId>],
    poll_results: &BTreeMap<ReplicaId, PollResult>,
    has_term_timeout_elapsed: bool,
) -> Option<Floor> {
    let mut floor = Floor::default();
    let (mut has_confirmed_leader, mut are_leaders_silent) = (false, true);
    let mut answers = BTreeMap::from([(replica, own_freshness)]);
    for (&peer, result) in poll_results {
        if let PollResult::Known {
            freshness,
            term,
            last_log_id,
            is_confirmed_leader,
            is_leader_silent,
        } = *result
        {
            answers.insert(peer, freshness);
            floor.term = floor.term.max(term);
            floor.last_log_id = floor.last_log_id.max(convert_log_id(last_log_id));
            has_confirmed_leader |= is_confirmed_leader;
            are_leaders_silent &= is_leader_silent;
        }
    }
    let has_majority = !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| {
            let known_voters = voters.iter().filter(|voter| answers.contains_key(voter));
            known_voters.count() > voters.len() / 2
        });
    let is_poll_complete = has_majority
        && (voter_sets.iter())
            .all(|voters| is_voter_set_covered(voters, &answers, poll_results, are_leaders_silent));
    // A current replica has lost nothing, and polls only as a precaution.
    let is_poll_optional = has_majority && own_freshness == Freshness::Current;
    // A silent peer may be a candidate that counts a lost vote until its term times out.
    let is_sufficient = (has_confirmed_leader || is_poll_optional) && has_term_timeout_elapsed;
    (is_poll_complete || is_sufficient).then_some(floor)
}
