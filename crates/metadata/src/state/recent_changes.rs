//! The byte ranges of the latest changes of file data.
//!
//! Invariant: no command's effect depends on them. Each replica has its own, with its own clock's times.
//! Of those before its snapshot, it has only the changes of files with a write-back.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, Vector};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::data_changes::{APPEND_RANGE, DataChange, DataChangeKind, ListDataChanges};
use shinglefs_protocol::file::{
    CommitWrites, FileUpdate, MAX_FILE_SIZE_BYTES, Precondition, StoredRange,
};
use shinglefs_protocol::session::TermTime;
use shinglefs_protocol::{InodeId, SessionId};
use tokio::time::Instant;

use super::{RulesVersion, ShardState};

/// The limit on the changes and their ranges together. They take about 5 MiB.
const MAX_ITEM_COUNT: usize = 64 * 1024;
/// A forgotten change fails each write that it may follow. So changes below this age have a higher limit.
const MIN_RETENTION: Duration = Duration::from_secs(5);
const MAX_BURST_ITEM_COUNT: usize = 8 * MAX_ITEM_COUNT;
/// This many older truncations are kept too. They are rare, and each rewrite of a file begins with one.
const MAX_OLD_TRUNCATION_COUNT: usize = 16 * 1024;
/// A snapshot omits a change with more items, which could take its chunk above 1 MiB.
const MAX_ROW_ITEM_COUNT: usize = 4 * 1024;
/// A snapshot keeps one item, of under 64 bytes, for this much of the shard's estimated memory.
/// The estimate of a snapshot's size omits the items, so they must stay a small part of it.
const MEMORY_BYTES_PER_SNAPSHOT_ITEM: u64 = 2048;
/// The same limit for a small shard.
pub(super) const MIN_SNAPSHOT_ITEM_COUNT: usize = 1024;
/// Each truncation overlaps this range, also one above the committed size.
const SIZE_RANGE: Range<u64> = MAX_FILE_SIZE_BYTES - 1..MAX_FILE_SIZE_BYTES;

/// The inode and the resulting data version.
pub(super) type ChangeKey = (InodeId, u64);

#[derive(Serialize, Deserialize)]
pub(super) struct RecentChange {
    mount_id: u64,
    kind: DataChangeKind,
    ranges: Box<[Range<u64>]>,
    stored_ranges: Box<[StoredRange]>,
    /// When this replica applied or restored it.
    #[serde(skip, default = "Instant::now")]
    time: Instant,
    proposal_time: Option<TermTime>,
    min_write_time: Option<TermTime>,
    /// Its command has rules before [`RulesVersion::V6`], whose snapshots have no changes.
    #[serde(skip)]
    is_legacy: bool,
}

impl RecentChange {
    fn count_items(&self) -> usize {
        1 + self.ranges.len() + self.stored_ranges.len()
    }

    fn list_ranges(&self) -> impl Iterator<Item = (Range<u64>, DataChangeKind)> {
        let stores = self.stored_ranges.iter().map(|stored| {
            let max_gap_bytes = stored.max_gap_bytes;
            (
                stored.range.clone(),
                DataChangeKind::Stores { max_gap_bytes },
            )
        });
        (self.ranges.iter().map(|range| (range.clone(), self.kind))).chain(stores)
    }
}

#[derive(Clone)]
pub(super) struct RecentChanges {
    /// The sender of the command that is being applied.
    pub(super) mount_id: u64,
    /// That of the same command.
    proposal_time: Option<TermTime>,
    changes: OrdMap<ChangeKey, Arc<RecentChange>>,
    /// The keys of the truncations that have left `keys`, oldest first.
    old_truncation_keys: Vector<ChangeKey>,
    /// The other keys of `changes`, oldest first.
    keys: Vector<ChangeKey>,
    item_count: usize,
    /// No later change is missing.
    start_time: Instant,
    /// The same, on a leader's clock.
    start_term_time: Option<TermTime>,
}

impl Default for RecentChanges {
    fn default() -> Self {
        Self {
            mount_id: 0,
            proposal_time: None,
            changes: OrdMap::new(),
            old_truncation_keys: Vector::new(),
            keys: Vector::new(),
            item_count: 0,
            start_time: Instant::now(),
            start_term_time: None,
        }
    }
}

impl RecentChanges {
    pub(super) fn begin_command(&mut self, term_time: Option<TermTime>) {
        self.proposal_time = term_time;
        self.start_term_time = self.start_term_time.or(term_time);
    }

    pub(super) fn insert_row(&mut self, key: ChangeKey, change: Arc<RecentChange>) {
        self.item_count += change.count_items();
        self.changes.insert(key, change);
        self.keys.push_back(key);
    }

    fn remove_oldest_changes(&mut self) {
        while self.item_count > MAX_ITEM_COUNT
            && let Some(key) = self.keys.front().copied()
        {
            let mut removed_key = Some(key);
            if let Some(oldest) = self.changes.get(&key) {
                if self.item_count <= MAX_BURST_ITEM_COUNT && oldest.time.elapsed() < MIN_RETENTION
                {
                    break;
                }
                self.item_count -= oldest.count_items();
                self.start_time = self.start_time.max(oldest.time);
                // A restored change can precede others that the snapshot has omitted.
                self.start_term_time =
                    std::cmp::max_by_key(self.start_term_time, oldest.proposal_time, |time| {
                        time.map(|time| (time.term, time.elapsed))
                    });
                if oldest.kind == DataChangeKind::Truncation {
                    let keys = &mut self.old_truncation_keys;
                    keys.push_back(key);
                    removed_key = (keys.len() > MAX_OLD_TRUNCATION_COUNT).then(|| keys.remove(0));
                }
            }
            if let Some(key) = removed_key {
                self.changes.remove(&key);
            }
            self.keys.pop_front();
        }
    }
}

/// Returns the ranges to which the [`Precondition::RangesUnchanged`] of `update` applies.
pub(crate) fn collect_checked_ranges(update: &FileUpdate) -> RangeSet<u64> {
    match update.preconditions[..] {
        [Precondition::RangesUnchanged(_)] if update.is_append => RangeSet::from([APPEND_RANGE]),
        [Precondition::RangesUnchanged(_)] => {
            let mut ranges = collect_ranges(update, 0);
            ranges.extend((update.min_size_bytes > 0).then_some(SIZE_RANGE));
            ranges
        }
        _ => RangeSet::new(),
    }
}

pub(crate) fn collect_ranges(update: &FileUpdate, base_offset: u64) -> RangeSet<u64> {
    let ranges = update.extents.iter().map(|extent| {
        let offset = extent.file_offset.saturating_add(base_offset);
        offset..offset.saturating_add(extent.length_bytes.into())
    });
    ranges.filter(|range| !range.is_empty()).collect()
}

impl ShardState {
    /// Records the change that has led to the present data version of `inode`.
    pub(super) fn record_data_change(
        &mut self,
        inode: InodeId,
        kind: DataChangeKind,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) {
        self.record_change_with_stores(inode, kind, ranges, &[], None);
    }

    fn record_change_with_stores(
        &mut self,
        inode: InodeId,
        kind: DataChangeKind,
        ranges: impl IntoIterator<Item = Range<u64>>,
        stored_ranges: &[StoredRange],
        min_write_time: Option<TermTime>,
    ) {
        let Ok(file) = self.get_inode(inode) else {
            return;
        };
        let (key, recent) = ((inode, file.data_version), &mut self.recent_changes);
        let change = RecentChange {
            mount_id: recent.mount_id,
            kind,
            ranges: ranges.into_iter().collect(),
            stored_ranges: (stored_ranges
                .iter()
                .filter(|stored| !stored.range.is_empty()))
            .cloned()
            .collect(),
            time: Instant::now(),
            proposal_time: recent.proposal_time,
            min_write_time,
            is_legacy: self.rules_version < RulesVersion::V6,
        };
        recent.insert_row(key, Arc::new(change));
        recent.remove_oldest_changes();
    }

    /// Does the same for an `update` whose offsets are relative to `base_offset`.
    pub(super) fn record_update(&mut self, update: &FileUpdate, base_offset: u64) {
        let kind = match update.preconditions[..] {
            [] | [Precondition::RangesUnchanged(_)] => {
                DataChangeKind::Write(update.change_time.unwrap_or(update.modification_time))
            }
            _ => DataChangeKind::MappedPages,
        };
        let ranges = collect_ranges(update, base_offset);
        self.record_change_with_stores(
            update.inode,
            kind,
            ranges,
            &update.stored_ranges,
            update.min_write_time,
        );
    }

    /// Returns the changes that a snapshot keeps, oldest first: those of existing files with a write-back.
    /// Its extents cover whole pages, so they show neither the stores nor the earlier writes there.
    pub(super) fn list_snapshot_changes(&self) -> Vec<(ChangeKey, Arc<RecentChange>)> {
        let recent = &self.recent_changes;
        let mut inodes: BTreeSet<_> = (recent.changes.iter())
            .filter(|(_, change)| change.kind == DataChangeKind::MappedPages && !change.is_legacy)
            .map(|(&(inode, _), _)| inode)
            .collect();
        inodes.retain(|&inode| self.get_inode(inode).is_ok());
        let max_item_count = ((self.estimate_memory_bytes() / MEMORY_BYTES_PER_SNAPSHOT_ITEM)
            as usize)
            .clamp(MIN_SNAPSHOT_ITEM_COUNT, MAX_ITEM_COUNT);
        let mut item_count = 0;
        let mut rows: Vec<_> = (recent.keys.iter().rev())
            .filter(|(inode, _)| inodes.contains(inode))
            .filter_map(|key| Some((*key, recent.changes.get(key)?.clone())))
            .filter(|(_, change)| change.count_items() <= MAX_ROW_ITEM_COUNT.min(max_item_count))
            .take_while(|(_, change)| {
                item_count += change.count_items();
                item_count <= max_item_count
            })
            .collect();
        rows.reverse();
        rows
    }

    pub fn list_data_changes(&self, request: &ListDataChanges) -> Vec<DataChange> {
        let (inode, recent) = (request.inode, &self.recent_changes);
        let data_version = self.get_inode(inode).map_or(0, |file| file.data_version);
        if data_version <= request.data_version {
            return Vec::new();
        }
        let (mut changes, mut missing_version, now) = (Vec::new(), data_version, Instant::now());
        let keys = (inode, request.data_version + 1)..=(inode, data_version);
        for (&(_, data_version), change) in recent.changes.range(keys).rev() {
            missing_version -= u64::from(data_version == missing_version);
            if change.mount_id != request.mount_id {
                changes.extend(change.list_ranges().map(|(range, kind)| DataChange {
                    mount_id: change.mount_id,
                    data_version,
                    range,
                    kind,
                    age: now - change.time,
                    proposal_time: change.proposal_time,
                    min_write_time: change.min_write_time,
                }));
            }
        }
        if missing_version > request.data_version {
            let create_change = |range, may_be_removal| DataChange {
                mount_id: 0,
                data_version: missing_version,
                range,
                kind: DataChangeKind::Unknown { may_be_removal },
                age: now - recent.start_time,
                proposal_time: recent.start_term_time,
                min_write_time: None,
            };
            let (mut removed, truncation_time) =
                self.collect_removed_ranges(inode, request.data_version, missing_version);
            // Any other range also stands for the forgotten writes there, which may be later.
            if truncation_time.is_some() {
                removed.remove(APPEND_RANGE);
                changes.push(DataChange {
                    proposal_time: truncation_time,
                    ..create_change(APPEND_RANGE, true)
                });
            }
            changes.extend((removed.iter()).map(|range| create_change(range.clone(), true)));
            let kept = removed.gaps(&(0..MAX_FILE_SIZE_BYTES));
            changes.extend(kept.map(|range| create_change(range, false)));
        }
        changes
    }

    /// Replaces each [`Precondition::RangesUnchanged`] that may not hold by one that fails on every replica.
    /// Returns the inodes of those updates.
    pub fn check_changed_ranges(
        &self,
        session: SessionId,
        request: &mut CommitWrites,
    ) -> Vec<InodeId> {
        let mut refused_inodes = Vec::new();
        let mount_id = self.get_mount_id(session).unwrap_or_default();
        for update in &mut request.updates {
            let local_versions = std::mem::take(&mut update.local_versions);
            let [Precondition::RangesUnchanged(data_version)] = update.preconditions[..] else {
                continue;
            };
            let changes = self.list_data_changes(&ListDataChanges {
                inode: update.inode,
                data_version,
                mount_id,
            });
            if changes.is_empty() {
                continue;
            }
            let ranges = collect_checked_ranges(update);
            let is_local = |version| local_versions.iter().any(|range| range.contains(&version));
            let has_later_data = |range: &Range<u64>| {
                self.list_extents(update.inode, range.clone())
                    .any(|extent| {
                        let origin = self.get_origin(update.inode, &extent);
                        origin.data_version > data_version
                            && !(origin.is_exact && is_local(origin.data_version))
                    })
            };
            let is_conflicting = |change: &DataChange| match change.kind {
                // A forgotten write has left its extents.
                DataChangeKind::Unknown {
                    may_be_removal: false,
                } => ranges.overlapping(&change.range).any(has_later_data),
                _ => ranges.overlaps(&change.range),
            };
            if changes.iter().any(is_conflicting) {
                update.preconditions = vec![Precondition::DataVersion(data_version)];
                refused_inodes.push(update.inode);
            }
        }
        refused_inodes
    }
}
