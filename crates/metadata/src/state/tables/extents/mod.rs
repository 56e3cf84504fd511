//! The extent maps of all files.
//!
//! Invariants: a file's live extents do not overlap. Only `insert_extent`, `remove_extent` and `remove_extents`
//! change them, and all keep the segment index, live bytes and a `TotalsChange` for the inode in step (I5).
//! An extent is dead if it starts in a discarded range, and then counts only for its segment. Before rules
//! `V8` it is wholly inside that range, and overlaps no other.

pub mod editor;

use std::ops::Range;

use imbl::OrdSet;
use shinglefs_protocol::file::FileUpdate;
use shinglefs_protocol::segment::{Extent, count_unmapped_bytes};
use shinglefs_protocol::{InodeId, SegmentId};

use super::extent_location::{ExtentLocation, ExtentOrigin, LENGTH_COLUMN};
use super::inode::MANY_EXTENTS_COUNT;
use super::inode_ranges::InodeRanges;
use super::packed_items::PackedItems;
use super::paged_map::{Page, PagedMap};
use super::reservations::Reservations;
use super::row_sizes::{EXTENT_ROW_BYTES, SEGMENT_INDEX_ROW_BYTES};

/// The pending change of a file's `allocated_bytes` and `extent_count`.
#[derive(Default, PartialEq)]
struct TotalsChange {
    allocated_bytes: i64,
    extent_count: i32,
}

#[derive(Clone, Default)]
pub struct ExtentTable {
    /// By inode and file offset.
    extents: ExtentMap,
    /// The ranges in which the extents start that are dead, but too many for one command to remove.
    discarded_ranges: InodeRanges,
    reservations: Reservations,
    /// The ranges that a clone shared at their `fallocate`. Replacing them frees nothing.
    overwrite_reservations: Reservations,
    /// Derived: the keys of `extents` by segment.
    segment_index: SegmentExtentSet,
    /// Derived: the files with many extents.
    many_extent_inodes: OrdSet<InodeId>,
}

type ExtentMap = PagedMap<(InodeId, u64), ExtentLocation, PackedItems<9>>;
type SegmentExtentSet = PagedMap<(SegmentId, InodeId, u64), (), PackedItems<3>>;

/// The tables that a snapshot stores.
pub struct ExtentRows {
    pub extents: ExtentMap,
    pub segment_index: SegmentExtentSet,
    pub discarded_ranges: InodeRanges,
    pub reservations: Reservations,
    pub overwrite_reservations: Reservations,
}

impl ExtentTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        let reservation_count =
            self.reservations.count_rows() + self.overwrite_reservations.count_rows();
        (self.extents.len() + reservation_count) as u64 * EXTENT_ROW_BYTES
            + self.segment_index.len() as u64 * SEGMENT_INDEX_ROW_BYTES
    }

    /// Includes the discarded ones.
    pub fn count_extents(&self) -> usize {
        self.extents.len()
    }

    pub fn reservations(&self) -> &Reservations {
        &self.reservations
    }

    pub fn overwrite_reservations(&self) -> &Reservations {
        &self.overwrite_reservations
    }

    /// Returns the bytes of `range` whose next write has its space, in holes and in extents.
    pub fn count_reserved_bytes(&self, inode: InodeId, range: Range<u64>) -> u64 {
        self.reservations.count_bytes(inode, range.clone())
            + self.overwrite_reservations.count_bytes(inode, range)
    }

    pub fn many_extent_inodes(&self) -> &OrdSet<InodeId> {
        &self.many_extent_inodes
    }

    /// Returns the last extent of `inode` that starts at or before `offset`.
    fn find_previous_extent(&self, inode: InodeId, offset: u64) -> Option<Extent> {
        let ((owner, file_offset), location) = self.extents.get_previous(&(inode, offset))?;
        (owner == inode).then(|| location.to_extent(file_offset))
    }

    /// Returns the live extent of `inode` that starts before `offset` and contains it.
    fn find_crossing_extent(&self, inode: InodeId, offset: u64) -> Option<Extent> {
        let mut end_offset = offset;
        loop {
            let extent = self.find_previous_extent(inode, end_offset.checked_sub(1)?)?;
            match self.discarded_ranges.find_range(inode, extent.file_offset) {
                Some(discarded) => end_offset = discarded.start,
                None => return (extent.end_offset() > offset).then_some(extent),
            }
        }
    }

    /// Iterates over the whole extents of `inode` that overlap `range`.
    pub fn list_extents(&self, inode: InodeId, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let first_extent = (self.find_crossing_extent(inode, range.start))
            .filter(|extent| extent.file_offset < range.end);
        let mut extents = self.list_starting_extents(inode, range.clone());
        first_extent.into_iter().chain(std::iter::from_fn(move || {
            loop {
                let extent = extents.next()?;
                match self.discarded_ranges.find_range(inode, extent.file_offset) {
                    None => return Some(extent),
                    Some(discarded) if discarded.end >= range.end => return None,
                    Some(discarded) => {
                        extents = self.list_starting_extents(inode, discarded.end..range.end)
                    }
                }
            }
        }))
    }

    /// Lists the live and the dead extents that start in `range`.
    fn list_starting_extents(
        &self,
        inode: InodeId,
        range: Range<u64>,
    ) -> impl Iterator<Item = Extent> + use<'_> {
        self.extents
            .iter_from((inode, range.start))
            .take_while(move |(key, _)| *key < (inode, range.end))
            .map(|((_, file_offset), location)| location.to_extent(file_offset))
    }

    /// Like [`Self::list_extents`], with the dead ones. Only for the rules before `V8`.
    fn list_stored_extents(
        &self,
        inode: InodeId,
        range: Range<u64>,
    ) -> impl Iterator<Item = Extent> {
        let start = self
            .find_previous_extent(inode, range.start)
            .filter(|extent| extent.end_offset() > range.start)
            .map_or(range.start, |extent| extent.file_offset);
        self.list_starting_extents(inode, start..range.end)
    }

    /// `extent` must be a whole stored extent of `inode`.
    pub fn get_origin(&self, inode: InodeId, extent: &Extent) -> ExtentOrigin {
        let row = self.extents.get_previous(&(inode, extent.file_offset));
        row.expect("the extent is stored").1.origin
    }

    /// Subtracts the extents that start in `range` and are not discarded.
    fn subtract_extents(&self, inode: InodeId, range: Range<u64>, totals: &mut TotalsChange) {
        for gap in self.discarded_ranges.list_gaps(inode, range) {
            for (page, indexes) in
                (self.extents).list_page_ranges((inode, gap.start)..(inode, gap.end))
            {
                totals.extent_count -= indexes.len() as i32;
                totals.allocated_bytes -= page.sum_column(LENGTH_COLUMN, indexes) as i64;
            }
        }
    }

    pub fn has_discarded_extents(&self) -> bool {
        self.discarded_ranges.find_first_range().is_some()
    }

    /// Iterates over the extents that refer to `segment`, by inode and file offset.
    pub fn list_segment_extents(
        &self,
        segment: SegmentId,
        after: Option<(InodeId, u64)>,
    ) -> impl Iterator<Item = (InodeId, Extent)> {
        let (inode, offset) = after.unwrap_or_default();
        self.segment_index
            .iter_from((segment, inode, offset))
            .take_while(move |((owner, ..), ())| *owner == segment)
            .map(|((_, inode, offset), ())| (inode, offset))
            .filter(move |key| Some(*key) != after)
            .map(|(inode, offset)| {
                let item = self.extents.get_previous(&(inode, offset));
                (inode, item.expect("the index is exact").1.to_extent(offset))
            })
    }

    /// Returns the bytes of `range` that are neither written nor reserved.
    pub fn count_hole_bytes(&self, inode: InodeId, range: Range<u64>) -> u64 {
        let extents = self.list_extents(inode, range.clone());
        count_unmapped_bytes(extents, range.clone()) - self.reservations.count_bytes(inode, range)
    }

    pub fn is_overwrite(&self, update: &FileUpdate) -> bool {
        update.extents.iter().any(|extent| {
            let range = extent.file_offset
                ..extent
                    .file_offset
                    .saturating_add(extent.length_bytes.into());
            self.list_extents(update.inode, range).next().is_some()
        })
    }

    pub fn into_rows(self) -> ExtentRows {
        ExtentRows {
            extents: self.extents,
            segment_index: self.segment_index,
            discarded_ranges: self.discarded_ranges,
            reservations: self.reservations,
            overwrite_reservations: self.overwrite_reservations,
        }
    }

    /// Returns whether the page is valid, as does the next method.
    pub fn restore_page(&mut self, page: Page<(InodeId, u64), ExtentLocation>) -> bool {
        self.extents.append_page(page)
    }

    pub fn restore_index_page(&mut self, page: Page<(SegmentId, InodeId, u64), ()>) -> bool {
        self.segment_index.append_page(page)
    }

    pub fn restore_discarded_range(&mut self, inode: InodeId, range: Range<u64>) {
        self.discarded_ranges.insert_range(inode, range);
    }

    pub fn restore_reservation(&mut self, inode: InodeId, range: Range<u64>) {
        self.reservations.restore_row(inode, range);
    }

    pub fn restore_overwrite_reservation(&mut self, inode: InodeId, range: Range<u64>) {
        self.overwrite_reservations.restore_row(inode, range);
    }

    pub fn restore_extent_count(&mut self, inode: InodeId, extent_count: u32) {
        if extent_count >= MANY_EXTENTS_COUNT {
            self.many_extent_inodes.insert(inode);
        }
    }
}
