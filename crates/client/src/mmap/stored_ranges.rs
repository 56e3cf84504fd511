//! Summarizes which bytes of written-back pages have stores, so that no earlier write replaces them.

use std::ops::Range;

use shinglefs_protocol::file::StoredRange;

use crate::write::PagePart;

/// The limit for one chunk. The shard logs each range, and keeps it among its recent changes.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Default)]
struct Summary {
    ranges: Vec<StoredRange>,
    /// Ranges with at most this distance are joined.
    gap_limit_bytes: u64,
}

impl Summary {
    fn add_range(&mut self, range: Range<u64>, max_gap_bytes: u64) {
        if let Some(last) = self.ranges.last_mut()
            && let Some(gap_bytes) = range.start.checked_sub(last.range.end)
            && gap_bytes <= self.gap_limit_bytes
        {
            last.range.end = range.end;
            last.max_gap_bytes = last.max_gap_bytes.max(max_gap_bytes).max(gap_bytes);
        } else {
            self.ranges.push(StoredRange {
                range,
                max_gap_bytes,
            });
        }
    }

    /// Ignores a `range` that does not follow the earlier ones.
    fn add_stores(&mut self, range: Range<u64>) {
        if (self.ranges.last()).is_none_or(|last| last.range.end <= range.start) {
            self.add_range(range, 0);
        }
        while self.ranges.len() > MAX_RANGE_COUNT {
            self.gap_limit_bytes = 2 * self.gap_limit_bytes + 1;
            for stored in std::mem::take(&mut self.ranges) {
                self.add_range(stored.range, stored.max_gap_bytes);
            }
        }
    }
}

/// Omits the parts whose base is unknown.
pub(crate) fn list_stored_ranges(parts: &[PagePart]) -> Vec<StoredRange> {
    let mut summary = Summary::default();
    for part in parts {
        let base = part.base.as_ref().and_then(|base| base.read_page());
        let Some((base, content)) = base.zip(part.content.read_page()) else {
            continue;
        };
        let (mut indexes, offset) = (part.get_indexes(), part.get_page_offset());
        while let Some(start) = indexes.find(|&index| base[index] != content[index]) {
            let end = (indexes.find(|&index| base[index] == content[index])).unwrap_or(indexes.end);
            summary.add_stores(offset + start as u64..offset + end as u64);
        }
    }
    summary.ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nearest_ranges_are_joined_above_limit() {
        let mut summary = Summary::default();
        (0..100).for_each(|index| summary.add_stores(8 * index..8 * index + 2));
        summary.add_stores(2000..2003);
        let expected = [(0..794, 6), (2000..2003, 0)].map(|(range, max_gap_bytes)| StoredRange {
            range,
            max_gap_bytes,
        });
        assert_eq!(summary.ranges, expected);
    }
}
