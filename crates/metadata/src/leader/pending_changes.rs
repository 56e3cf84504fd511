//! The changes of file data that are being proposed.
//!
//! Invariant: while an update is checked against the applied changes and then proposed, no other mount's
//! change of its ranges is in flight.
//!
//! A refused update keeps its position in the queue as a reservation. So its mount can order it among
//! the other changes and repeat it, before a further change makes it conflict again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{FileUpdate, MAX_FILE_SIZE_BYTES};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::state::{Action, Change, ShardState, collect_checked_ranges, collect_ranges};

/// Exceeds a query for changes and the next commit. A mount that drops its writes sends no such commit.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Waiting,
    Proposed,
    Reserved,
}

#[derive(Default)]
struct FileChange {
    mount_id: u64,
    /// The id of its command, or the position of the reservation that the command has replaced.
    position: u64,
    phase: Phase,
    changed_ranges: RangeSet<u64>,
    /// The change is refused if another mount has changed these.
    checked_ranges: RangeSet<u64>,
    /// Whether it sets an explicit modification time.
    is_time_set: bool,
    /// Whether its modification time yields to such a one.
    is_time_checked: bool,
}

impl FileChange {
    fn add_range(&mut self, range: Range<u64>) {
        self.changed_ranges
            .extend((!range.is_empty()).then_some(range));
    }

    fn add_update(&mut self, update: &FileUpdate) {
        self.checked_ranges.extend(collect_checked_ranges(update));
        self.is_time_set |= !update.is_time_implicit;
        self.is_time_checked |= update.is_time_implicit;
        match update.is_append {
            true => self.add_range(0..MAX_FILE_SIZE_BYTES),
            false => self.changed_ranges.extend(collect_ranges(update, 0)),
        }
    }

    fn depends_on(&self, other: &Self) -> bool {
        self.mount_id != other.mount_id
            && (self.is_time_checked && other.is_time_set
                || (self.checked_ranges.iter()).any(|range| other.changed_ranges.overlaps(range)))
    }
}

#[derive(Default)]
struct State {
    /// By inode and the id of the command.
    changes: BTreeMap<(InodeId, u64), FileChange>,
    /// The deadlines and keys of the reservations, oldest first. Some may have been replaced.
    reservations: VecDeque<(Instant, (InodeId, u64))>,
    last_id: u64,
}

impl State {
    fn remove_expired_reservations(&mut self) {
        while let Some(&(deadline, key)) = self.reservations.front()
            && deadline <= Instant::now()
        {
            self.reservations.pop_front();
            self.changes.remove(&key);
        }
    }

    /// Removes the reservations of `mount_id` for `inode`. Returns their first position.
    fn take_reservations(&mut self, inode: InodeId, mount_id: u64) -> Option<u64> {
        let is_own = |_: &_, change: &mut FileChange| {
            change.phase == Phase::Reserved && change.mount_id == mount_id
        };
        let keys = (inode, 0)..=(inode, u64::MAX);
        let reservations = self.changes.extract_if(keys, is_own);
        reservations.map(|(_, change)| change.position).min()
    }

    /// A proposed change waits for none, and all others are totally ordered. So no waits form a cycle.
    fn has_conflict(&self, inode: InodeId, id: u64) -> bool {
        let change = &self.changes[&(inode, id)];
        (self.changes.range((inode, 0)..=(inode, u64::MAX))).any(|(&(_, other_id), other)| {
            (other.phase == Phase::Proposed || (other.position, other_id) < (change.position, id))
                && (change.depends_on(other) || other.depends_on(change))
        })
    }
}

#[derive(Default)]
pub(super) struct PendingChanges {
    /// Nothing else is locked while this is.
    state: Mutex<State>,
    change_ended: Notify,
}

/// Drop it once its command has been applied or has failed.
pub(super) struct PendingChange<'a> {
    table: &'a PendingChanges,
    id: u64,
    inodes: Vec<InodeId>,
    /// Those of `inodes` whose updates have been refused. Their checked ranges stay reserved.
    pub(super) refused_inodes: Vec<InodeId>,
}

fn list_file_changes(action: &Action, state: &ShardState) -> BTreeMap<InodeId, FileChange> {
    let mut changes = BTreeMap::<InodeId, FileChange>::new();
    let Action::Mutate(id, change) = action else {
        return changes;
    };
    match change {
        Change::CommitWrites(request) => {
            for update in &request.updates {
                changes.entry(update.inode).or_default().add_update(update);
            }
        }
        Change::SetAttributes { request, .. } => {
            if request.modification_time.is_some() {
                changes.entry(request.inode).or_default().is_time_set = true;
            }
            if let Some(size_bytes) = request.size_bytes {
                (changes.entry(request.inode).or_default()).add_range(size_bytes..u64::MAX);
            }
        }
        Change::ChangeRange(request) if request.is_hole_punched => {
            let range = request.offset..request.offset.saturating_add(request.length_bytes);
            changes.entry(request.inode).or_default().add_range(range);
        }
        _ => {}
    }
    for change in changes.values_mut() {
        change.mount_id = state.get_mount_id(id.session).unwrap_or_default();
    }
    changes
}

impl PendingChanges {
    pub(super) fn add_action(&self, action: &Action, state: &ShardState) -> PendingChange<'_> {
        self.add_changes(list_file_changes(action, state))
    }

    fn add_changes(&self, changes: BTreeMap<InodeId, FileChange>) -> PendingChange<'_> {
        let mut state = self.state.lock();
        state.remove_expired_reservations();
        state.last_id += 1;
        let (id, inodes) = (state.last_id, changes.keys().copied().collect());
        let reserved_position = (changes.iter())
            .filter_map(|(inode, change)| state.take_reservations(*inode, change.mount_id))
            .min();
        for (inode, mut change) in changes {
            change.position = reserved_position.unwrap_or(id);
            state.changes.insert((inode, id), change);
        }
        PendingChange {
            table: self,
            id,
            inodes,
            refused_inodes: Vec::new(),
        }
    }
}

impl PendingChange<'_> {
    /// Waits for each earlier change that this one depends on, or that depends on this one.
    pub(super) async fn wait_for_conflicts(&self) {
        loop {
            let change_ended = self.table.change_ended.notified();
            if self.try_begin_proposal() {
                return;
            }
            let deadline = (self.table.state.lock().reservations.front()).map(|(time, _)| *time);
            match deadline {
                // An elapsed timeout is the expiry of a reservation, not a failure.
                Some(deadline) => _ = timeout_at(deadline, change_ended).await,
                None => change_ended.await,
            }
        }
    }

    fn try_begin_proposal(&self) -> bool {
        let mut state = self.table.state.lock();
        state.remove_expired_reservations();
        if (self.inodes.iter()).any(|inode| state.has_conflict(*inode, self.id)) {
            return false;
        }
        for inode in &self.inodes {
            (state.changes.entry((*inode, self.id)))
                .and_modify(|change| change.phase = Phase::Proposed);
        }
        true
    }
}

impl Drop for PendingChange<'_> {
    fn drop(&mut self) {
        let mut state = self.table.state.lock();
        for inode in &self.inodes {
            let key = (*inode, self.id);
            if let Some(mut change) = state.changes.remove(&key)
                && self.refused_inodes.contains(inode)
            {
                change.phase = Phase::Reserved;
                change.changed_ranges.clear();
                (change.is_time_set, change.is_time_checked) = (false, false);
                state.changes.insert(key, change);
                (state.reservations).push_back((Instant::now() + RESERVATION_TIMEOUT, key));
            }
        }
        drop(state);
        if !self.inodes.is_empty() {
            self.table.change_ended.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a commit that overwrites the first byte of each of `inodes`.
    fn add_commit<'a>(
        table: &'a PendingChanges,
        mount_id: u64,
        inodes: &[u64],
    ) -> PendingChange<'a> {
        let create_change = |&inode| {
            let ranges = RangeSet::from([Range { start: 0, end: 1 }]);
            let change = FileChange {
                mount_id,
                changed_ranges: ranges.clone(),
                checked_ranges: ranges,
                ..FileChange::default()
            };
            (InodeId(inode), change)
        };
        table.add_changes(inodes.iter().map(create_change).collect())
    }

    fn refuse_commit(table: &PendingChanges, mount_id: u64, inode: u64) {
        let mut commit = add_commit(table, mount_id, &[inode]);
        assert!(commit.try_begin_proposal());
        commit.refused_inodes.push(InodeId(inode));
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_commit_precedes_waiting_changes_but_not_proposed_ones() {
        let table = PendingChanges::default();
        refuse_commit(&table, 1, 7);
        let (waiting, proposed) = (add_commit(&table, 2, &[7]), add_commit(&table, 3, &[8]));
        assert!(!waiting.try_begin_proposal() && proposed.try_begin_proposal());
        let repeated = add_commit(&table, 1, &[7, 8]);
        assert!(!repeated.try_begin_proposal());
        drop(proposed);
        assert!(!waiting.try_begin_proposal() && repeated.try_begin_proposal());
        drop(repeated);
        assert!(waiting.try_begin_proposal());
    }

    #[tokio::test(start_paused = true)]
    async fn unused_reservation_expires() {
        let (table, start_time) = (PendingChanges::default(), Instant::now());
        refuse_commit(&table, 1, 7);
        add_commit(&table, 2, &[7]).wait_for_conflicts().await;
        assert_eq!(start_time.elapsed(), RESERVATION_TIMEOUT);
        assert!(table.state.lock().changes.is_empty());
    }
}
