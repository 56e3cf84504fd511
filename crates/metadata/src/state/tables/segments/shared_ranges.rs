//! Counts the extents that refer to each stored byte that has been shared.
//!
//! Invariants:
//! - A byte without a count has at most one extent. Only a clone or a relocation of a counted byte can add
//!   a second, and both start the count first.
//! - A count lasts until its segment is freed, also at zero, because the trash can bring extents back.
//! - Adjacent rows differ, so the rows are a function of the counts.

use std::ops::Range;

use imbl::OrdMap;
use shinglefs_protocol::SegmentId;
use shinglefs_protocol::segment::Extent;

/// The estimated memory of one row, and of the smallest map of a segment.
const ROW_BYTES: u64 = 32;
const SEGMENT_BYTES: u64 = 512;

/// `None` for bytes that have never been shared.
type ReferenceCount = Option<u32>;
/// Each row applies from its address to that of the next.
type Counts = OrdMap<u64, ReferenceCount>;
pub type SharedRow = (SegmentId, u64, ReferenceCount);

#[derive(Clone, Default)]
pub struct SharedRanges {
    segments: OrdMap<SegmentId, Counts>,
    /// Derived.
    row_count: usize,
}

fn get_count(counts: &Counts, address: u64) -> ReferenceCount {
    counts.get_prev(&address).and_then(|row| *row.1)
}

/// Splits `addresses`, which is not empty, where its count changes.
fn list_parts(counts: &Counts, addresses: Range<u64>) -> Vec<(Range<u64>, ReferenceCount)> {
    let (mut parts, mut start) = (Vec::new(), addresses.start);
    let mut count = get_count(counts, start);
    for (&end, &next_count) in counts.range(start + 1..addresses.end) {
        parts.push((start..end, count));
        (start, count) = (end, next_count);
    }
    parts.push((start..addresses.end, count));
    parts
}

impl SharedRanges {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn has_segment(&self, segment: SegmentId) -> bool {
        self.segments.contains_key(&segment)
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.row_count as u64 * ROW_BYTES + self.segments.len() as u64 * SEGMENT_BYTES
    }

    /// Returns the number of the bytes of `extent` whose count is at least `min_count`.
    pub fn count_bytes(&self, extent: &Extent, min_count: u32) -> u64 {
        let counts = self.segments.get(&extent.stripe.segment);
        (counts.into_iter())
            .flat_map(|counts| list_parts(counts, extent.get_addresses()))
            .filter(|(_, count)| *count >= Some(min_count))
            .map(|(addresses, _)| addresses.end - addresses.start)
            .sum()
    }

    /// Returns the parts of `extent` that another extent also refers to.
    pub fn list_shared_parts(&self, extent: Extent) -> impl Iterator<Item = Extent> {
        (self.segments.get(&extent.stripe.segment).into_iter())
            .flat_map(move |counts| list_parts(counts, extent.get_addresses()))
            .filter(|(_, count)| *count >= Some(2))
            .filter_map(move |(addresses, _)| extent.clip_to_addresses(addresses))
    }

    /// Returns the parts of `extent` with their earlier counts.
    fn change_counts(
        &mut self,
        extent: &Extent,
        change: impl Fn(ReferenceCount) -> ReferenceCount,
    ) -> Vec<(Range<u64>, ReferenceCount)> {
        let counts = self.segments.entry(extent.stripe.segment).or_default();
        let (addresses, old_row_count) = (extent.get_addresses(), counts.len());
        let parts = list_parts(counts, addresses.clone());
        let new_rows = (parts.iter()).map(|(part, count)| (part.start, change(*count)));
        let last_row = (addresses.end, get_count(counts, addresses.end));
        let mut previous = (addresses.start.checked_sub(1)).and_then(|end| get_count(counts, end));
        for (address, count) in new_rows.chain([last_row]) {
            match std::mem::replace(&mut previous, count) == count {
                true => counts.remove(&address),
                false => counts.insert(address, count),
            };
        }
        self.row_count = self.row_count + counts.len() - old_row_count;
        parts
    }

    /// Gives `initial_count` to those bytes of `extent` that have no count. Lost bytes take no space.
    pub fn start_counts(&mut self, extent: &Extent, initial_count: u32) {
        if !extent.is_lost() {
            self.change_counts(extent, |count| count.or(Some(initial_count)));
        }
    }

    /// Adds a reference if `sign` is 1, or removes one if -1. Returns the parts of `extent` that thereby
    /// become live or dead.
    pub fn change_references(&mut self, extent: &Extent, sign: i32) -> Vec<Extent> {
        let parts = self.change_counts(extent, |count| Some(count?.strict_add_signed(sign)));
        let is_changed = |count: ReferenceCount| count.is_none_or(|old| old == u32::from(sign < 0));
        (parts.into_iter().filter(|(_, count)| is_changed(*count)))
            .filter_map(|(addresses, _)| extent.clip_to_addresses(addresses))
            .collect()
    }

    pub fn remove_segment(&mut self, segment: SegmentId) {
        self.row_count -= (self.segments.remove(&segment)).map_or(0, |counts| counts.len());
    }

    pub fn restore_row(&mut self, (segment, address, count): SharedRow) {
        let counts = self.segments.entry(segment).or_default();
        self.row_count += usize::from(counts.insert(address, count).is_none());
    }

    pub fn into_rows(self) -> impl Iterator<Item = SharedRow> {
        self.segments.into_iter().flat_map(|(segment, counts)| {
            (counts.into_iter()).map(move |(address, count)| (segment, address, count))
        })
    }
}
