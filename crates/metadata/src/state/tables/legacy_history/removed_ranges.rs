//! The ranges of a shard's latest truncations and holes, which leave no extents.
//!
//! Invariants:
//! - No command's result depends on them. Unlike the recent changes, they are part of a snapshot.
//! - The removals of a file form a list that starts in its inode. A missing one may cover the whole file.

use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::TermTime;

use super::LegacyHistory;
use crate::state::rules::RulesVersion;
use crate::state::tables::inodes::InodeTable;

/// They take about 13 MiB.
pub(crate) const MAX_REMOVAL_COUNT: usize = 64 * 1024;
/// Stands for this data version and all later ones.
const SATURATED_VERSION: u32 = u32::MAX;
/// Stands for the version of a removal that has [`SATURATED_VERSION`] and no row.
const UNKNOWN_VERSION: u64 = u64::MAX;
/// That of a truncation to 0. It includes the range that stands for appends.
const FILE_RANGE: Range<u64> = 0..u64::MAX;

/// The inode and the resulting data version.
pub(crate) type RemovalKey = (InodeId, u64);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RemovedRange {
    /// Orders the removals of a shard.
    sequence: u64,
    /// The data version of the file's preceding removal, or 0.
    previous_version: u64,
    range: Range<u64>,
    proposal_time: Option<TermTime>,
}

#[derive(Clone, Default)]
pub(crate) struct RemovedRanges {
    rows: OrdMap<RemovalKey, RemovedRange>,
    /// Derived: the keys of `rows` by sequence.
    keys: OrdMap<u64, RemovalKey>,
}

impl RemovedRanges {
    pub(crate) fn count_rows(&self) -> usize {
        self.rows.len()
    }

    pub(crate) fn into_rows(self) -> impl Iterator<Item = (RemovalKey, RemovedRange)> + Send {
        self.rows.into_iter()
    }

    pub(crate) fn insert_row(&mut self, key: RemovalKey, row: RemovedRange) {
        self.keys.insert(row.sequence, key);
        self.rows.insert(key, row);
        if self.keys.len() > MAX_REMOVAL_COUNT
            && let Some(&(sequence, key)) = self.keys.get_min()
        {
            self.keys.remove(&sequence);
            self.rows.remove(&key);
        }
    }

    pub(crate) fn remove_inode(&mut self, inode: InodeId) {
        while let Some((&key, row)) = self.rows.get_next(&(inode, 0))
            && key.0 == inode
        {
            self.keys.remove(&row.sequence);
            self.rows.remove(&key);
        }
    }
}

impl LegacyHistory {
    /// Records that a truncation or a hole has led to the present data version of the regular file `inode`.
    pub(crate) fn record_removal(
        &mut self,
        inodes: &mut InodeTable,
        inode: InodeId,
        range: Range<u64>,
    ) {
        if !(RulesVersion::V5..RulesVersion::V7).contains(&self.rules_version) {
            return;
        }
        let previous_version = self.get_last_removal_version(inodes, inode);
        let file = (inodes.find_inode_mut(inode)).expect("the inode was validated");
        let version = file.data_version;
        file.device_number = u32::try_from(version).unwrap_or(SATURATED_VERSION);
        let table = &mut self.removed_ranges;
        let has_row = self.rules_version >= RulesVersion::V6;
        if range == FILE_RANGE || !has_row && version >= SATURATED_VERSION.into() {
            table.remove_inode(inode);
        }
        if has_row {
            let row = RemovedRange {
                sequence: table.keys.get_max().map_or(0, |(sequence, _)| sequence + 1),
                previous_version,
                range,
                proposal_time: self.explicit_times.proposal_time,
            };
            table.insert_row((inode, version), row);
        }
    }

    /// Returns the data version of the latest removal of `inode`, 0 without one, or [`UNKNOWN_VERSION`].
    fn get_last_removal_version(&self, inodes: &InodeTable, inode: InodeId) -> u64 {
        let version = (inodes.get_regular_file(inode)).map_or(0, |file| file.device_number);
        if version != SATURATED_VERSION {
            return version.into();
        }
        let keys = (inode, u64::from(version))..=(inode, u64::MAX);
        let last_row = self.removed_ranges.rows.get_prev(keys.end());
        (last_row.filter(|(key, _)| keys.contains(key))).map_or(UNKNOWN_VERSION, |(key, _)| key.1)
    }
}
