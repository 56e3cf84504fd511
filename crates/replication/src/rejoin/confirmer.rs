//! The state machine that confirms a leader's entries in one term. It takes the voters' progress and
//! the results of its requests, and returns further requests for commit marks.
//!
//! Invariants:
//! - A delegate's mark counts only for the voters whose own marks name that delegate.
//! - Such a mark of a voter is replaced only by one at or after every entry that was confirmed
//!   through it, and is released only after the delegation has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_protocol::NodeId;
use tokio::time::Instant;

use super::commit_marks::CommitMark;
use super::delegates::{Delegates, MARK_COPY_COUNT};
use super::quorum::{Progress, find_confirmed_entry};
use crate::types::{LogId, ReplicaId};

/// How long a committed entry waits for one more voter before the voters write marks instead. A mark
/// costs a data drive a seek and a flush, and a voter that writes a snapshot is about 30 ms late.
pub(super) const MARK_DELAY: Duration = Duration::from_millis(50);
/// Delegates take about this long. Longer waits for a voter add up to [`MARK_DELAY`].
const DELEGATE_DELAY: Duration = Duration::from_millis(10);
/// A delegation ends this long after it last confirmed an entry that needed it.
const DELEGATION_RETENTION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Voter(ReplicaId),
    Delegate(NodeId),
}

struct Delegation {
    delegates: Delegates,
    /// Marks up to this entry were requested earlier, so they cannot name the delegates.
    previous_mark: Option<LogId>,
    /// The voters whose marks name the delegates.
    informed_voters: BTreeSet<ReplicaId>,
    marks: BTreeMap<NodeId, LogId>,
    use_time: Instant,
}

impl Delegation {
    fn find_marked_entry(&self) -> Option<LogId> {
        let mut marks = Vec::from_iter(self.marks.values().copied());
        marks.sort_unstable();
        marks.into_iter().nth_back(MARK_COPY_COUNT - 1)
    }
}

/// The leader's view of its group.
pub(super) struct Replication<'a> {
    /// Two sets during a membership change.
    pub voter_sets: &'a [BTreeSet<ReplicaId>],
    pub matched: &'a Progress,
    /// An entry of the leader's term.
    pub committed: LogId,
}

#[derive(Default)]
pub(super) struct Confirmer {
    pub confirmed: Option<LogId>,
    /// No mark up to this entry is needed any longer.
    pub released: Option<LogId>,
    /// When [`Self::advance_state`] is due without further input.
    pub wake_time: Option<Instant>,
    /// Whether the voters beyond a majority have not answered since before the election.
    pub is_majority_bare: bool,
    /// The last entry that each voter has marked.
    marked: Progress,
    last_requested_mark: Option<LogId>,
    busy_targets: BTreeSet<Target>,
    /// The nodes whose last request as a delegate has failed.
    failed_nodes: BTreeSet<NodeId>,
    /// The oldest commit that is not confirmed, and since when.
    awaited_commit: Option<(LogId, Instant)>,
    /// The recent waits for confirmations, beyond [`DELEGATE_DELAY`] each.
    excess_wait: Duration,
    delegation: Option<Delegation>,
}

impl Confirmer {
    pub fn record_result(&mut self, target: Target, mark: CommitMark, is_saved: bool) {
        self.busy_targets.remove(&target);
        let delegation = (self.delegation.as_mut()).filter(|delegation| {
            delegation.delegates == mark.delegates && Some(mark.log_id) > delegation.previous_mark
        });
        match (target, is_saved) {
            (Target::Voter(_), false) => {}
            (Target::Voter(voter), true) => {
                let known = self.marked.entry(voter).or_default();
                *known = Some(mark.log_id).max(*known);
                if let Some(delegation) = delegation {
                    delegation.informed_voters.insert(voter);
                }
            }
            (Target::Delegate(node), false) => drop(self.failed_nodes.insert(node)),
            (Target::Delegate(node), true) => {
                self.failed_nodes.remove(&node);
                if let Some(delegation) = (self.delegation.as_mut())
                    .filter(|delegation| delegation.delegates == mark.delegates)
                {
                    delegation.marks.insert(node, mark.log_id);
                }
            }
        }
    }

    /// Returns the last entry that each voter or its delegates have marked.
    fn list_marks(&self, matched: &Progress) -> Progress {
        let mut marks = self.marked.clone();
        if let Some(delegation) = &self.delegation {
            let delegated = delegation.find_marked_entry();
            for voter in &delegation.informed_voters {
                let mark = marks.entry(*voter).or_default();
                *mark = (*mark).max(delegated.min(matched.get(voter).copied().flatten()));
            }
        }
        marks
    }

    /// Returns the marks to request. `choose_delegates` is given the nodes to avoid.
    pub fn advance_state(
        &mut self,
        replication: &Replication,
        now: Instant,
        choose_delegates: impl Fn(&BTreeSet<NodeId>) -> Delegates,
    ) -> Vec<(Target, CommitMark)> {
        let Replication {
            voter_sets,
            matched,
            committed,
        } = *replication;
        let replicated = find_confirmed_entry(voter_sets, matched, &Progress::new());
        let marks = self.list_marks(matched);
        let confirmed = find_confirmed_entry(voter_sets, matched, &marks).max(self.confirmed);
        let is_advanced = std::mem::replace(&mut self.confirmed, confirmed) < confirmed;
        if let Some(delegation) = &mut self.delegation
            && is_advanced
            && confirmed > replicated
        {
            delegation.use_time = now;
        }
        if let Some((_, time)) = (self.awaited_commit).take_if(|(id, _)| Some(*id) <= confirmed) {
            self.excess_wait = (self.excess_wait + (now - time))
                .saturating_sub(DELEGATE_DELAY)
                .min(MARK_DELAY);
        }
        let is_replicated = replicated >= confirmed;
        let get_end_time = |delegation: &Delegation| delegation.use_time + DELEGATION_RETENTION;
        (self.delegation).take_if(|delegation| is_replicated && now >= get_end_time(delegation));
        self.wake_time = (self.delegation.as_ref().map(get_end_time)).filter(|_| is_replicated);
        // An earlier term's delegates may have confirmed any entry of that term.
        if self.delegation.is_none()
            && replicated.is_some_and(|id| id.leader_id.term == committed.leader_id.term)
        {
            self.released = self.released.max(replicated.min(Some(committed)));
        }
        if Some(committed) <= confirmed {
            return Vec::new();
        }

        let (_, wait_start) = *self.awaited_commit.get_or_insert((committed, now));
        let delay = match &self.delegation {
            Some(delegation) => MARK_DELAY * u32::from(!delegation.informed_voters.is_empty()),
            // No voter is awaited while the last confirmation has needed marks, or if none is expected.
            None if confirmed > replicated || self.is_majority_bare => Duration::ZERO,
            None if self.excess_wait.is_zero()
                || choose_delegates(&self.failed_nodes).is_empty() =>
            {
                MARK_DELAY
            }
            None => MARK_DELAY - self.excess_wait,
        };
        self.wake_time = Some(wait_start + delay).filter(|&time| now < time);
        let mut requests = Vec::new();
        if self.wake_time.is_none() {
            self.renew_delegation(now, choose_delegates);
            requests = self.list_voter_requests(replication);
        }
        requests.extend(self.list_delegate_requests(committed));
        requests.retain(|(target, _)| self.busy_targets.insert(*target));
        let voter_requests = (requests.iter()).filter(|(to, _)| matches!(to, Target::Voter(_)));
        let last_mark = voter_requests.map(|(_, mark)| mark.log_id).max();
        self.last_requested_mark = self.last_requested_mark.max(last_mark);
        requests
    }

    /// Starts a delegation unless the current one has enough working delegates, or the best ones.
    fn renew_delegation(
        &mut self,
        now: Instant,
        choose_delegates: impl Fn(&BTreeSet<NodeId>) -> Delegates,
    ) {
        let count_working_nodes = |delegates: Delegates| {
            let nodes = delegates.list_nodes();
            let working_nodes = nodes.filter(|node| !self.failed_nodes.contains(node));
            working_nodes.count().min(MARK_COPY_COUNT)
        };
        let current = self.delegation.as_ref();
        let working_count = current.map(|current| count_working_nodes(current.delegates));
        if working_count == Some(MARK_COPY_COUNT) {
            return;
        }
        let delegates = choose_delegates(&self.failed_nodes);
        if !delegates.is_empty() && Some(count_working_nodes(delegates)) > working_count {
            self.delegation = Some(Delegation {
                delegates,
                previous_mark: self.last_requested_mark,
                informed_voters: BTreeSet::new(),
                marks: BTreeMap::new(),
                use_time: now,
            });
        }
    }

    fn list_voter_requests(&self, replication: &Replication) -> Vec<(Target, CommitMark)> {
        let marks = self.list_marks(replication.matched);
        let voters = BTreeSet::from_iter(replication.voter_sets.iter().flatten());
        Vec::from_iter(voters.into_iter().filter_map(|voter| {
            let log_id = (*replication.matched.get(voter)?)?.min(replication.committed);
            let delegates = (self.delegation.as_ref())
                .filter(|delegation| Some(log_id) > delegation.previous_mark)
                .map_or_else(Delegates::default, |delegation| delegation.delegates);
            let is_needed = Some(log_id) > self.confirmed.max(marks.get(voter).copied().flatten())
                && log_id.leader_id.term == replication.committed.leader_id.term;
            is_needed.then_some((Target::Voter(*voter), CommitMark { log_id, delegates }))
        }))
    }

    fn list_delegate_requests(&self, log_id: LogId) -> Vec<(Target, CommitMark)> {
        let Some(Delegation {
            delegates, marks, ..
        }) = &self.delegation
        else {
            return Vec::new();
        };
        let (delegates, nodes) = (*delegates, delegates.list_nodes());
        let nodes = nodes.filter(|node| marks.get(node) < Some(&log_id));
        Vec::from_iter(nodes.map(|node| (Target::Delegate(node), CommitMark { log_id, delegates })))
    }
}
