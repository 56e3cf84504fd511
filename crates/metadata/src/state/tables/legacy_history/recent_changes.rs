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
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{FileUpdate, Precondition, StoredRange, Timestamp};
use shinglefs_protocol::session::TermTime;
use tokio::time::Instant;

use super::LegacyHistory;
use crate::state::rules::RulesVersion;
use crate::state::tables::inodes::InodeTable;

/// The limit on the changes and their ranges together. They take about 5 MiB.
const MAX_ITEM_COUNT: usize = 64 * 1024;
/// An evicted change fails each write that it may follow. So changes below this age have a higher limit.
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
pub(crate) const MIN_SNAPSHOT_ITEM_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum DataChangeKind {
    Write(Timestamp),
    Truncation,
    /// A truncation above the committed size.
    Extension,
    MappedPages,
    Hole,
    Unknown {
        may_be_removal: bool,
    },
    Stores {
        max_gap_bytes: u64,
    },
}

/// The inode and the resulting data version.
pub(crate) type ChangeKey = (InodeId, u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct RecentChange {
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
}

#[derive(Clone, Default)]
pub(crate) struct RecentChanges {
    /// The sender of the command that is being applied.
    pub(crate) mount_id: u64,
    /// That of the same command.
    pub(crate) proposal_time: Option<TermTime>,
    changes: OrdMap<ChangeKey, Arc<RecentChange>>,
    /// The keys of the truncations that have left `keys`, oldest first.
    old_truncation_keys: Vector<ChangeKey>,
    /// The other keys of `changes`, oldest first.
    keys: Vector<ChangeKey>,
    item_count: usize,
}

impl RecentChanges {
    pub(crate) fn insert_row(&mut self, key: ChangeKey, change: Arc<RecentChange>) {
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

fn collect_ranges(update: &FileUpdate, base_offset: u64) -> RangeSet<u64> {
    let ranges = update.extents.iter().map(|extent| {
        let offset = extent.file_offset.saturating_add(base_offset);
        offset..offset.saturating_add(extent.length_bytes.into())
    });
    ranges.filter(|range| !range.is_empty()).collect()
}

impl LegacyHistory {
    /// Records the change that has led to the present data version of `inode`.
    pub(crate) fn record_data_change(
        &mut self,
        inodes: &InodeTable,
        inode: InodeId,
        kind: DataChangeKind,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) {
        self.record_change(inodes, inode, kind, ranges, &[], None);
    }

    fn record_change(
        &mut self,
        inodes: &InodeTable,
        inode: InodeId,
        kind: DataChangeKind,
        ranges: impl IntoIterator<Item = Range<u64>>,
        stored_ranges: &[StoredRange],
        min_write_time: Option<TermTime>,
    ) {
        let is_recorded = self.rules_version < RulesVersion::V7;
        let Some(file) = inodes.get_inode(inode).ok().filter(|_| is_recorded) else {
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
    pub(crate) fn record_update(
        &mut self,
        inodes: &InodeTable,
        update: &FileUpdate,
        base_offset: u64,
    ) {
        if self.rules_version >= RulesVersion::V7 {
            return;
        }
        let kind = match update.preconditions[..] {
            [] | [Precondition::RangesUnchanged(_)] => {
                DataChangeKind::Write(update.change_time.unwrap_or(update.modification_time))
            }
            _ => DataChangeKind::MappedPages,
        };
        let ranges = collect_ranges(update, base_offset);
        self.record_change(
            inodes,
            update.inode,
            kind,
            ranges,
            &update.stored_ranges,
            update.min_write_time,
        );
    }

    /// Returns the changes that a snapshot keeps, oldest first: those of existing files with a write-back.
    /// Its extents cover whole pages, so they show neither the stores nor the earlier writes there.
    pub(crate) fn list_snapshot_changes(
        &self,
        inodes: &InodeTable,
        memory_bytes: u64,
    ) -> Vec<(ChangeKey, Arc<RecentChange>)> {
        let recent = &self.recent_changes;
        let mut files: BTreeSet<_> = (recent.changes.iter())
            .filter(|(_, change)| change.kind == DataChangeKind::MappedPages && !change.is_legacy)
            .map(|(&(inode, _), _)| inode)
            .collect();
        files.retain(|&inode| inodes.get_inode(inode).is_ok());
        let max_item_count = ((memory_bytes / MEMORY_BYTES_PER_SNAPSHOT_ITEM) as usize)
            .clamp(MIN_SNAPSHOT_ITEM_COUNT, MAX_ITEM_COUNT);
        let mut item_count = 0;
        let mut rows: Vec<_> = (recent.keys.iter().rev())
            .filter(|(inode, _)| files.contains(inode))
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
}
