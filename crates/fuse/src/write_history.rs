//! What this host has seen and written of an open file. It does no I/O.
//!
//! The kernel puts its size into an append, and into the truncation after a failed asynchronous
//! write. The mount cannot know that size exactly, because the kernel applies some replies late and
//! ignores others. But it is at least a handle's known size, and not inside this host's own writes.

use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::page_bases::PageBases;

/// Above this count, the two lowest ranges are merged.
const MAX_OWN_RANGE_COUNT: usize = 256;

#[derive(Default)]
pub struct WriteHistory {
    /// By handle, the smallest size since its open or latest lock.
    pub known_sizes: FxHashMap<u64, u64>,
    /// What this host has written, or has added by a resize.
    own_ranges: RangeSet<u64>,
    /// The writes and hole punches in progress.
    pub active_ranges: Vec<Range<u64>>,
    /// The kernel applies `O_TRUNC` without the inode's lock, so its size can then be inside `own_ranges`.
    pub has_truncation: bool,
    pub has_write_backs: bool,
    /// It exists from the first open for writing on.
    pub page_bases: Option<PageBases>,
}

impl WriteHistory {
    /// Returns `false` if they exist already.
    pub fn create_page_bases(&mut self) -> bool {
        let is_new = self.page_bases.is_none();
        self.page_bases.get_or_insert_default();
        is_new
    }

    pub fn add_own_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.own_ranges.insert(range);
        }
        if self.own_ranges.len() > MAX_OWN_RANGE_COUNT {
            let starts = Vec::from_iter(self.own_ranges.iter().take(2).map(|range| range.start));
            self.own_ranges.insert(starts[0]..starts[1]);
        }
    }

    pub fn record_truncation(&mut self, size_bytes: u64) {
        self.own_ranges.remove(size_bytes..u64::MAX);
        for known_bytes in self.known_sizes.values_mut() {
            *known_bytes = size_bytes.min(*known_bytes);
        }
        self.has_truncation = true;
    }

    /// Whether any bytes in `range` were added by another mount since `handle` was opened or locked.
    pub fn is_unseen(&self, handle: u64, range: &Range<u64>) -> bool {
        let overlaps = |other: &Range<u64>| other.start < range.end && range.start < other.end;
        self.known_sizes.get(&handle) <= Some(&range.start)
            && !self.own_ranges.overlaps(range)
            && !self.active_ranges.iter().any(overlaps)
    }

    pub fn is_own(&self, range: &Range<u64>) -> bool {
        self.own_ranges.gaps(range).next().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_unseen_above_known_size_and_outside_own_writes() {
        let mut history = WriteHistory::default();
        history.known_sizes.extend([(1, 10), (2, 50)]);
        history.add_own_range(20..30);
        history.active_ranges.push(40..50);
        let list_unseen = |history: &WriteHistory, handle| {
            let is_unseen = |start: &u64| history.is_unseen(handle, &(*start..start + 10));
            Vec::from_iter((0..60).step_by(10).filter(is_unseen))
        };
        assert_eq!(list_unseen(&history, 1), [10, 30, 50]);
        assert_eq!(list_unseen(&history, 2), [50]);
        history.record_truncation(20);
        assert_eq!(list_unseen(&history, 2), [20, 30, 50]);
    }

    #[test]
    fn full_history_keeps_every_own_byte_and_the_highest_gaps() {
        let mut history = WriteHistory::default();
        (0..1000).for_each(|index| history.add_own_range(2 * index..2 * index + 1));
        assert_eq!(history.own_ranges.len(), MAX_OWN_RANGE_COUNT);
        assert!(history.is_own(&(0..1000)) && history.is_unseen(1, &(1997..1998)));
    }
}
