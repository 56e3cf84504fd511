//! The changes of file data that are being proposed.
//!
//! Invariant: while an update is checked against the applied changes and then proposed, no other mount's
//! change of its ranges is in flight.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{FileUpdate, MAX_FILE_SIZE_BYTES};
use tokio::sync::Notify;

use crate::state::{Action, Change, ShardState, collect_checked_ranges, collect_ranges};

#[derive(Default)]
struct FileChange {
    mount_id: u64,
    changed_ranges: RangeSet<u64>,
    /// The change is refused if another mount has changed these.
    checked_ranges: RangeSet<u64>,
}

impl FileChange {
    fn add_range(&mut self, range: Range<u64>) {
        self.changed_ranges
            .extend((!range.is_empty()).then_some(range));
    }

    fn add_update(&mut self, update: &FileUpdate) {
        self.checked_ranges.extend(collect_checked_ranges(update));
        match update.is_append {
            true => self.add_range(0..MAX_FILE_SIZE_BYTES),
            false => self.changed_ranges.extend(collect_ranges(update, 0)),
        }
    }

    fn depends_on(&self, other: &Self) -> bool {
        self.mount_id != other.mount_id
            && (self.checked_ranges.iter()).any(|range| other.changed_ranges.overlaps(range))
    }
}

#[derive(Default)]
struct State {
    /// By inode and order of arrival.
    changes: BTreeMap<(InodeId, u64), FileChange>,
    last_id: u64,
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
        let changes = list_file_changes(action, state);
        let mut state = self.state.lock();
        state.last_id += 1;
        let (table, id, inodes) = (self, state.last_id, changes.keys().copied().collect());
        (state.changes).extend(
            changes
                .into_iter()
                .map(|(inode, change)| ((inode, id), change)),
        );
        PendingChange { table, id, inodes }
    }
}

impl PendingChange<'_> {
    /// Waits for each earlier change that this one depends on, or that depends on this one.
    pub(super) async fn wait_for_conflicts(&self) {
        loop {
            let change_ended = self.table.change_ended.notified();
            if !self.inodes.iter().any(|inode| self.has_conflict(*inode)) {
                return;
            }
            change_ended.await;
        }
    }

    fn has_conflict(&self, inode: InodeId) -> bool {
        let changes = &self.table.state.lock().changes;
        let change = &changes[&(inode, self.id)];
        (changes.range((inode, 0)..(inode, self.id)))
            .any(|(_, other)| change.depends_on(other) || other.depends_on(change))
    }
}

impl Drop for PendingChange<'_> {
    fn drop(&mut self) {
        for inode in &self.inodes {
            self.table.state.lock().changes.remove(&(*inode, self.id));
        }
        if !self.inodes.is_empty() {
            self.table.change_ended.notify_waiters();
        }
    }
}
