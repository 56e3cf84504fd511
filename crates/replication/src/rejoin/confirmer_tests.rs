//! Checks [`Confirmer`] against voters and delegates that store its marks late, out of order or never.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::NodeId;
use tokio::time::Instant;

use super::CommitMark;
use super::confirmer::{Confirmer, Replication, Target};
use super::delegates::{Delegates, MARK_COPY_COUNT};
use super::quorum::Progress;
use crate::types::{Candidate, LogId, ReplicaId, create_log_id};

/// What the drives hold.
#[derive(Default)]
struct Drives {
    logs: Progress,
    voter_marks: BTreeMap<ReplicaId, (LogId, Delegates)>,
    delegate_marks: BTreeMap<NodeId, LogId>,
}

impl Drives {
    fn save_mark(&mut self, target: Target, CommitMark { log_id, delegates }: CommitMark) {
        match target {
            Target::Voter(voter) => {
                let mark = self.voter_marks.entry(voter).or_insert((log_id, delegates));
                *mark = (log_id, delegates).max(*mark);
            }
            Target::Delegate(node) => {
                let mark = self.delegate_marks.entry(node).or_insert(log_id);
                *mark = log_id.max(*mark);
            }
        }
    }

    /// Whether a rejoin finds `log_id` from the data drives of `voter`.
    fn has_trace(&self, voter: ReplicaId, log_id: LogId) -> bool {
        (self.voter_marks.get(&voter)).is_some_and(|(marked, delegates)| {
            let has_mark = |node: &NodeId| self.delegate_marks.get(node) >= Some(&log_id);
            *marked >= log_id
                || marked.leader_id == log_id.leader_id
                    && delegates.list_nodes().filter(has_mark).count() >= MARK_COPY_COUNT
        })
    }

    fn is_confirmed(&self, log_id: LogId) -> bool {
        let holders = (self.logs.iter()).filter(|(_, last)| **last >= Some(log_id));
        let traces = (holders.clone()).filter(|(voter, _)| self.has_trace(**voter, log_id));
        holders.count() >= 4 || traces.count() >= 3
    }
}

fn create_candidates() -> BTreeMap<NodeId, Candidate> {
    let create_candidate = |node| Candidate {
        node,
        address: "node:1".into(),
        rack: None,
        is_available: true,
        is_in_maintenance: false,
        is_draining: false,
        is_evicted: false,
        replica_count: 0,
    };
    BTreeMap::from_iter((5..10).map(|id| (NodeId(id), create_candidate(NodeId(id)))))
}

/// Returns the number of steps in which the last confirmed entry depended on delegates.
fn run_leaders(seed: u64) -> usize {
    let (mut generator, candidates) = (ChaCha8Rng::seed_from_u64(seed), create_candidates());
    let voter_sets = [BTreeSet::from_iter(0..5)];
    let (mut confirmer, mut drives) = (Confirmer::default(), Drives::default());
    let (mut now, mut last_log_id) = (Instant::now(), create_log_id(1, 0));
    let (mut requests, mut lagging_voters) = (Vec::new(), [3, 4]);
    let (mut confirmed, mut delegated_count) = (None, 0);
    for step in 0..2000 {
        let term = last_log_id.leader_id.term;
        match generator.random_range(0..200) {
            0 => {
                last_log_id = create_log_id(term + 1, last_log_id.index + 1);
                confirmer = Confirmer::default();
            }
            1..4 => lagging_voters = [(); 2].map(|()| generator.random_range(0..5)),
            4..6 => now += Duration::from_secs(6),
            6..20 => last_log_id = create_log_id(term, last_log_id.index + 1),
            20..100 => {
                let voter = generator.random_range(0..5);
                if !lagging_voters.contains(&voter) {
                    drives.logs.insert(voter, Some(last_log_id));
                }
            }
            100..160 if !requests.is_empty() => {
                let index = generator.random_range(0..requests.len());
                let (target, mark, is_awaited): (_, CommitMark, _) = requests.swap_remove(index);
                let is_saved = generator.random_ratio(3, 4);
                match is_saved {
                    true => drives.save_mark(target, mark),
                    // A request that has timed out can still arrive.
                    false => requests.push((target, mark, false)),
                }
                if is_awaited && mark.log_id.leader_id.term == term {
                    confirmer.record_result(target, mark, is_saved);
                }
            }
            _ => now += Duration::from_millis(15),
        }
        let mut log_ids = Vec::from_iter(drives.logs.values().flatten().copied());
        log_ids.sort_unstable();
        let committed = log_ids.into_iter().nth_back(2);
        if let Some(committed) = committed.filter(|id| id.leader_id == last_log_id.leader_id) {
            let replication = Replication {
                voter_sets: &voter_sets,
                matched: &drives.logs,
                committed,
            };
            let marks = confirmer.advance_state(&replication, now, |failed_nodes| {
                Delegates::choose_nodes(&candidates, [], failed_nodes)
            });
            requests.extend(marks.into_iter().map(|(target, mark)| (target, mark, true)));
        }
        (drives.voter_marks).retain(|_, (log_id, _)| Some(*log_id) > confirmer.released);
        confirmed = confirmed.max(confirmer.confirmed);
        if let Some(log_id) = confirmed {
            assert!(drives.is_confirmed(log_id), "seed={seed} step={step}");
            let delegate_marks = std::mem::take(&mut drives.delegate_marks);
            delegated_count += usize::from(!drives.is_confirmed(log_id));
            drives.delegate_marks = delegate_marks;
        }
    }
    delegated_count
}

#[test]
fn confirmed_entry_keeps_a_trace_across_changes_of_delegates_and_leaders() {
    let delegated_count: usize = (0..50).map(run_leaders).sum();
    assert!(delegated_count > 2000, "delegated_count={delegated_count}");
}
