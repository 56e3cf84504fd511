//! The ranges that `fallocate` has reserved, and that no write has filled yet.
//!
//! Invariants: no extent overlaps a reserved hole. An inode's `allocated_bytes` includes those holes, so
//! they count toward its quotas. Extents cover each reserved overwrite, which takes space but no quota.

use std::ops::Range;

use imbl::OrdMap;
use shinglefs_protocol::InodeId;

use super::inode_ranges::InodeRanges;

#[derive(Clone, Default)]
pub struct Reservations {
    ranges: InodeRanges,
    /// Derived: the sum of their lengths, for each inode that has any and in all.
    inode_bytes: OrdMap<InodeId, u64>,
    total_bytes: u64,
}

impl Reservations {
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn get_inode_bytes(&self, inode: InodeId) -> u64 {
        self.inode_bytes.get(&inode).copied().unwrap_or(0)
    }

    pub fn count_rows(&self) -> usize {
        self.ranges.count_ranges()
    }

    pub fn list_ranges(&self, inode: InodeId) -> impl Iterator<Item = Range<u64>> {
        self.ranges.list_ranges(inode)
    }

    /// Returns the reserved bytes of `inode` in `range`.
    pub fn count_bytes(&self, inode: InodeId, range: Range<u64>) -> u64 {
        let gaps = self.ranges.list_gaps(inode, range.clone());
        let gap_bytes: u64 = gaps.iter().map(|gap| gap.end - gap.start).sum();
        range.end - range.start - gap_bytes
    }

    /// Returns the parts of `range` that are not reserved.
    pub fn list_gaps(&self, inode: InodeId, range: Range<u64>) -> Vec<Range<u64>> {
        self.ranges.list_gaps(inode, range)
    }

    /// Returns the bytes that were not reserved before.
    pub fn insert_range(&mut self, inode: InodeId, range: Range<u64>) -> u64 {
        let added_bytes = range.end - range.start - self.count_bytes(inode, range.clone());
        // A log that grows by `fallocate` keeps one row.
        let previous = (range.start.checked_sub(1))
            .and_then(|offset| self.ranges.find_range(inode, offset))
            .unwrap_or(range.clone());
        (self.ranges).insert_range(inode, previous.start..range.end);
        self.change_totals(inode, 0, added_bytes);
        added_bytes
    }

    /// Returns the bytes that were reserved.
    pub fn remove_range(&mut self, inode: InodeId, range: Range<u64>) -> u64 {
        if !self.inode_bytes.contains_key(&inode) {
            return 0;
        }
        let removed_bytes = self.count_bytes(inode, range.clone());
        self.ranges.remove_range(inode, range);
        self.change_totals(inode, removed_bytes, 0);
        removed_bytes
    }

    fn change_totals(&mut self, inode: InodeId, removed_bytes: u64, added_bytes: u64) {
        self.total_bytes = self.total_bytes + added_bytes - removed_bytes;
        match self.get_inode_bytes(inode) + added_bytes - removed_bytes {
            0 => self.inode_bytes.remove(&inode),
            bytes => self.inode_bytes.insert(inode, bytes),
        };
    }

    pub fn restore_row(&mut self, inode: InodeId, range: Range<u64>) {
        self.change_totals(inode, 0, range.end - range.start);
        self.ranges.insert_range(inode, range);
    }

    pub fn into_rows(self) -> impl Iterator<Item = (InodeId, Range<u64>)> {
        self.ranges.into_ranges()
    }
}
