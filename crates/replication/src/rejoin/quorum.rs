//! When a committed entry may be acknowledged.
//!
//! Invariant: an entry is *confirmed* once one voter more than a majority holds it, or a majority
//! holds it and has a commit mark for it. Either way, a silent voter and two old metadata drives
//! leave a trace of it.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{LogId, ReplicaId};

/// The last entry that each voter holds, or has marked.
pub(super) type Progress = BTreeMap<ReplicaId, Option<LogId>>;

/// Returns the last entry that `count` of `voters` have reached.
fn find_reached_entry(
    voters: &BTreeSet<ReplicaId>,
    progress: &Progress,
    count: usize,
) -> Option<LogId> {
    let log_ids = || voters.iter().filter_map(|voter| *progress.get(voter)?);
    (log_ids().filter(|&log_id| log_ids().filter(|&other| other >= log_id).count() >= count)).max()
}

/// Returns the last entry that is confirmed in each of `voter_sets`. `marked` never exceeds `matched`.
pub(super) fn find_confirmed_entry(
    voter_sets: &[BTreeSet<ReplicaId>],
    matched: &Progress,
    marked: &Progress,
) -> Option<LogId> {
    let entries = voter_sets.iter().map(|voters| {
        let majority_count = voters.len() / 2 + 1;
        // After a power cut, a group of up to three voters waits for all of them in any case.
        let holder_count = majority_count + usize::from(voters.len() > 3);
        find_reached_entry(voters, matched, holder_count).max(find_reached_entry(
            voters,
            marked,
            majority_count,
        ))
    });
    entries.min().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::create_log_id;

    fn create_progress(indexes: &[u64]) -> Progress {
        Progress::from_iter((0..).zip(indexes.iter().map(|&index| Some(create_log_id(1, index)))))
    }

    #[test]
    fn confirmation_needs_four_holders_or_three_marks_in_each_voter_set() {
        let voter_sets = [BTreeSet::from_iter(0..5), BTreeSet::from_iter(1..6)];
        let matched = create_progress(&[9, 8, 7, 4, 2, 1]);
        let find_index = |set_count: usize, marked: &[u64]| {
            find_confirmed_entry(&voter_sets[..set_count], &matched, &create_progress(marked))
                .map(|log_id| log_id.index)
        };
        assert_eq!(find_index(1, &[]), Some(4));
        assert_eq!(find_index(1, &[7, 7]), Some(4));
        assert_eq!(find_index(1, &[7, 7, 6]), Some(6));
        assert_eq!(find_index(2, &[7, 7, 6]), Some(2));
        assert_eq!(find_index(2, &[7, 7, 6, 4]), Some(4));
    }
}
