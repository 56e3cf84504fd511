//! A set of byte ranges for each inode.

use std::ops::Range;

use imbl::OrdMap;
use shinglefs_protocol::InodeId;

/// The end of each range, by its inode and start. Ranges do not overlap, and can outlive their inode.
#[derive(Clone, Default)]
pub struct InodeRanges(OrdMap<(InodeId, u64), u64>);

impl InodeRanges {
    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    pub fn find_first_range(&self) -> Option<(InodeId, Range<u64>)> {
        let ((inode, start), end) = *self.0.get_min()?;
        Some((inode, start..end))
    }

    /// Returns the range that contains `offset`.
    pub fn find_range(&self, inode: InodeId, offset: u64) -> Option<Range<u64>> {
        self.find_last_overlap(inode, &(offset..offset + 1))
    }

    fn find_last_overlap(&self, inode: InodeId, range: &Range<u64>) -> Option<Range<u64>> {
        let (&(owner, start), &end) = self.0.get_prev(&(inode, range.clone().last()?))?;
        (owner == inode && end > range.start).then_some(start..end)
    }

    pub fn list_ranges(&self, inode: InodeId) -> impl Iterator<Item = Range<u64>> {
        (self.0.range((inode, 0)..=(inode, u64::MAX))).map(|(key, &end)| key.1..end)
    }

    /// Returns the parts of `range` that are not in the set.
    pub fn list_gaps(&self, inode: InodeId, mut range: Range<u64>) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        while let Some(overlap) = self.find_last_overlap(inode, &range) {
            gaps.push(overlap.end..range.end);
            range.end = overlap.start;
        }
        gaps.push(range);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub fn insert_range(&mut self, inode: InodeId, range: Range<u64>) {
        self.remove_range(inode, range.clone());
        self.0.insert((inode, range.start), range.end);
    }

    pub fn remove_range(&mut self, inode: InodeId, range: Range<u64>) {
        while let Some(overlap) = self.find_last_overlap(inode, &range) {
            self.0.remove(&(inode, overlap.start));
            for remainder in [overlap.start..range.start, range.end..overlap.end] {
                if !remainder.is_empty() {
                    self.0.insert((inode, remainder.start), remainder.end);
                }
            }
        }
    }

    pub fn into_ranges(self) -> impl Iterator<Item = (InodeId, Range<u64>)> {
        (self.0.into_iter()).map(|((inode, start), end)| (inode, start..end))
    }
}
