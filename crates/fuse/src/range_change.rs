//! A write or hole punch in progress, and how its range relates to the kernel's size. It does no I/O.

use std::ops::Range;

use shinglefs_protocol::InodeId;

use crate::kernel_files::KernelFiles;

/// Counts a range as active, until it is dropped.
pub struct RangeChange {
    files: KernelFiles,
    pub inode: InodeId,
    pub range: Range<u64>,
    /// The result of [`WriteHistory::is_unseen`] at the start.
    pub is_unseen: bool,
    /// Whether an earlier write-back, which does not omit the range, may be in progress.
    pub may_follow_write_back: bool,
}

impl KernelFiles {
    pub fn begin_change(&self, inode: InodeId, handle: u64, range: Range<u64>) -> RangeChange {
        let flags = self.access_file(inode, |file| {
            // The write may commit before a truncation whose own ranges are already removed.
            let is_truncating = file.truncation_count > 0;
            file.access_history(|history| {
                let is_unseen = !is_truncating && history.is_unseen(handle, &range);
                history.active_ranges.push(range.clone());
                (is_unseen, history.has_write_backs)
            })
        });
        let (is_unseen, may_follow_write_back) = flags.flatten().unwrap_or_default();
        RangeChange {
            files: self.clone(),
            inode,
            range,
            is_unseen,
            may_follow_write_back,
        }
    }
}

impl RangeChange {
    pub fn is_at_likely_size(&self) -> bool {
        self.files
            .access_file(self.inode, |file| file.is_likely_size(self.range.start))
            == Some(true)
    }

    /// Whether a change at a lower offset is in progress.
    pub fn has_predecessor(&self) -> bool {
        let is_lower = |range: &Range<u64>| range.start < self.range.start;
        self.files.access_history(self.inode, |history| {
            history.active_ranges.iter().any(is_lower)
        }) == Some(true)
    }

    /// Whether the kernel's size is certainly above the range's start, if it once was `size_bytes`.
    pub fn is_below_kernel_size(&self, size_bytes: u64) -> bool {
        let offset = self.range.start;
        let is_below = self.files.access_history(self.inode, |history| {
            !history.has_truncation
                && (offset < size_bytes || history.is_own(&(offset..offset + 1)))
        });
        is_below == Some(true)
    }
}

impl Drop for RangeChange {
    fn drop(&mut self) {
        self.files.access_history(self.inode, |history| {
            let index = history
                .active_ranges
                .iter()
                .position(|range| *range == self.range);
            index.map(|index| history.active_ranges.swap_remove(index))
        });
    }
}
