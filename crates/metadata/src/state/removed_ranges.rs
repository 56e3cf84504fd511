//! The ranges of a shard's latest truncations and holes, which leave no extents.
//!
//! Invariants:
//! - No command's result depends on them. Unlike the recent changes, they are part of a snapshot.
//! - The removals of a file form a list that starts in its inode. A missing one may cover the whole file.

use std::ops::Range;

use imbl::OrdMap;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::InodeId;

use super::{RulesVersion, ShardState};

/// They take about 10 MiB.
pub(super) const MAX_REMOVAL_COUNT: usize = 64 * 1024;
/// Stands for this data version and all later ones.
const SATURATED_VERSION: u32 = u32::MAX;
/// That of a truncation to 0. It includes the range that stands for appends.
const FILE_RANGE: Range<u64> = 0..u64::MAX;

/// The inode and the resulting data version.
pub(super) type RemovalKey = (InodeId, u32);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RemovedRange {
    /// Orders the removals of a shard.
    sequence: u64,
    /// The data version of the file's preceding removal, or 0.
    previous_version: u32,
    range: Range<u64>,
}

#[derive(Clone, Default)]
pub(super) struct RemovedRanges {
    rows: OrdMap<RemovalKey, RemovedRange>,
    /// Derived: the keys of `rows` by sequence.
    keys: OrdMap<u64, RemovalKey>,
}

impl RemovedRanges {
    pub(super) fn count_rows(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn into_rows(self) -> impl Iterator<Item = (RemovalKey, RemovedRange)> + Send {
        self.rows.into_iter()
    }

    pub(super) fn insert_row(&mut self, key: RemovalKey, row: RemovedRange) {
        self.keys.insert(row.sequence, key);
        self.rows.insert(key, row);
        if self.keys.len() > MAX_REMOVAL_COUNT
            && let Some(&(sequence, key)) = self.keys.get_min()
        {
            self.keys.remove(&sequence);
            self.rows.remove(&key);
        }
    }

    pub(super) fn remove_inode(&mut self, inode: InodeId) {
        while let Some((&key, row)) = self.rows.get_next(&(inode, 0))
            && key.0 == inode
        {
            self.keys.remove(&row.sequence);
            self.rows.remove(&key);
        }
    }
}

impl ShardState {
    /// Records that a truncation or a hole has led to the present data version of the regular file `inode`.
    pub(super) fn record_removal(&mut self, inode: InodeId, range: Range<u64>) {
        if self.rules_version < RulesVersion::V5 {
            return;
        }
        let file = (self.inodes.get_mut(&inode)).expect("the inode was validated");
        let version = u32::try_from(file.data_version).unwrap_or(SATURATED_VERSION);
        let previous_version = std::mem::replace(&mut file.device_number, version);
        let table = &mut self.removed_ranges;
        if range == FILE_RANGE || version == SATURATED_VERSION {
            table.remove_inode(inode);
        } else if self.rules_version >= RulesVersion::V6 {
            let row = RemovedRange {
                sequence: table.keys.get_max().map_or(0, |(sequence, _)| sequence + 1),
                previous_version,
                range,
            };
            table.insert_row((inode, version), row);
        }
    }

    /// Returns the bytes that the changes of `inode` after `base_version`, up to `max_version`, may have removed.
    ///
    /// Rules before [`RulesVersion::V5`] have recorded none, but no mount keeps a buffered write across an upgrade.
    pub(super) fn collect_removed_ranges(
        &self,
        inode: InodeId,
        base_version: u64,
        max_version: u64,
    ) -> RangeSet<u64> {
        let mut ranges = RangeSet::new();
        let mut version = (self.get_regular_file(inode)).map_or(0, |file| file.device_number);
        while version == SATURATED_VERSION || u64::from(version) > base_version {
            let Some(row) = self.removed_ranges.rows.get(&(inode, version)) else {
                return RangeSet::from([FILE_RANGE]);
            };
            if u64::from(version) <= max_version && !row.range.is_empty() {
                ranges.insert(row.range.clone());
            }
            version = row.previous_version;
        }
        ranges
    }
}
