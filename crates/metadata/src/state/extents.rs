//! The extent maps of all files.
//!
//! Invariants: a file's extents do not overlap. Only `insert_extent`, `remove_extent` and `remove_extents`
//! change them, and all keep the segment index, live bytes and a `TotalsChange` for the inode in step (I5).
//! An extent is wholly inside or outside a discarded range. One inside counts only for its segment.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::segment::{Extent, StripeAddress};
use shinglefs_protocol::{InodeId, SegmentId};

use super::inode::MANY_EXTENTS_COUNT;
use super::packed_items::Row;
use super::{RulesVersion, ShardState};

/// From this many consecutive extents on, they are removed page by page.
const MIN_BULK_REMOVAL_COUNT: usize = 16;

/// The commit that has mapped an extent's bytes. Relocation keeps it, and no command's result depends on it.
///
/// Rules before [`RulesVersion::V5`] store the default, which precedes every buffered write.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ExtentOrigin {
    /// No commit after this version of the file has mapped one of the bytes.
    pub data_version: u64,
    /// Whether all bytes are writes of that version's commit. Mapped pages can repeat older bytes.
    pub is_exact: bool,
}

impl ExtentOrigin {
    fn merge_origin(self, other: Self) -> Self {
        Self {
            data_version: self.data_version.max(other.data_version),
            is_exact: self.is_exact && self == other,
        }
    }
}

/// An [`Extent`] without its file offset, which is in the map's key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExtentLocation {
    pub length_bytes: u32,
    pub stripe: StripeAddress,
    pub stripe_offset: u32,
    #[serde(default)]
    pub origin: ExtentOrigin,
}

impl From<Extent> for ExtentLocation {
    fn from(extent: Extent) -> Self {
        Self {
            length_bytes: extent.length_bytes,
            stripe: extent.stripe,
            stripe_offset: extent.stripe_offset,
            origin: ExtentOrigin::default(),
        }
    }
}

impl ExtentLocation {
    pub fn to_extent(self, file_offset: u64) -> Extent {
        let Self {
            length_bytes,
            stripe,
            stripe_offset,
            ..
        } = self;
        Extent {
            file_offset,
            length_bytes,
            stripe,
            stripe_offset,
        }
    }
}

/// The index of `length_bytes` in the columns of an extent.
const LENGTH_COLUMN: usize = 2;

impl Row<9> for ((InodeId, u64), ExtentLocation) {
    fn to_columns(&self) -> [u64; 9] {
        let ((inode, file_offset), location) = *self;
        let stripe = location.stripe;
        [
            inode.0,
            file_offset,
            location.length_bytes.into(),
            stripe.segment.0,
            stripe.first_block.into(),
            stripe.cell_block_count.into(),
            location.stripe_offset.into(),
            location.origin.data_version,
            location.origin.is_exact.into(),
        ]
    }

    fn from_columns(columns: [u64; 9]) -> Self {
        let [
            inode,
            file_offset,
            length_bytes,
            segment,
            first_block,
            cell_block_count,
            stripe_offset,
            data_version,
            is_exact,
        ] = columns;
        let location = ExtentLocation {
            length_bytes: length_bytes as u32,
            stripe: StripeAddress {
                segment: SegmentId(segment),
                first_block: first_block as u32,
                cell_block_count: cell_block_count as u32,
            },
            stripe_offset: stripe_offset as u32,
            origin: ExtentOrigin {
                data_version,
                is_exact: is_exact != 0,
            },
        };
        ((InodeId(inode), file_offset), location)
    }
}

/// A row of the segment index.
impl Row<3> for ((SegmentId, InodeId, u64), ()) {
    fn to_columns(&self) -> [u64; 3] {
        let ((segment, inode, file_offset), ()) = *self;
        [segment.0, inode.0, file_offset]
    }

    fn from_columns([segment, inode, file_offset]: [u64; 3]) -> Self {
        ((SegmentId(segment), InodeId(inode), file_offset), ())
    }
}

/// The pending change of a file's `allocated_bytes` and `extent_count`.
#[derive(Default, PartialEq)]
struct TotalsChange {
    allocated_bytes: i64,
    extent_count: i32,
}

impl ShardState {
    /// Returns the last extent of `inode` that starts at or before `offset`.
    fn find_previous_extent(&self, inode: InodeId, offset: u64) -> Option<Extent> {
        let ((owner, file_offset), location) = self.extents.get_previous(&(inode, offset))?;
        (owner == inode).then(|| location.to_extent(file_offset))
    }

    /// Iterates over the whole extents of `inode` that overlap `range`.
    pub(super) fn list_extents(
        &self,
        inode: InodeId,
        range: Range<u64>,
    ) -> impl Iterator<Item = Extent> {
        let mut extents = self.list_stored_extents(inode, range.clone());
        std::iter::from_fn(move || {
            loop {
                let extent = extents.next()?;
                match self.discarded_ranges.find_range(inode, extent.file_offset) {
                    None => return Some(extent),
                    Some(discarded) if discarded.end >= range.end => return None,
                    Some(discarded) => {
                        extents = self.list_stored_extents(inode, discarded.end..range.end)
                    }
                }
            }
        })
    }

    /// Also lists the discarded extents.
    fn list_stored_extents(
        &self,
        inode: InodeId,
        range: Range<u64>,
    ) -> impl Iterator<Item = Extent> {
        let start = self
            .find_previous_extent(inode, range.start)
            .filter(|extent| extent.end_offset() > range.start)
            .map_or(range.start, |extent| extent.file_offset);
        self.extents
            .iter_from((inode, start))
            .take_while(move |(key, _)| *key < (inode, range.end))
            .map(|((_, file_offset), location)| location.to_extent(file_offset))
    }

    /// `extent` must be a whole stored extent of `inode`.
    pub(super) fn get_origin(&self, inode: InodeId, extent: &Extent) -> ExtentOrigin {
        let row = self.extents.get_previous(&(inode, extent.file_offset));
        row.expect("the extent is stored").1.origin
    }

    fn insert_extent(
        &mut self,
        inode: InodeId,
        extent: Extent,
        origin: ExtentOrigin,
        totals: &mut TotalsChange,
    ) {
        let Extent {
            file_offset,
            length_bytes,
            stripe,
            ..
        } = extent;
        let mut location = ExtentLocation::from(extent);
        if self.rules_version >= RulesVersion::V5 {
            location.origin = origin;
        }
        self.extents.insert((inode, file_offset), location);
        self.segment_index
            .insert((stripe.segment, inode, file_offset), ());
        self.account_extent(extent, 1);
        totals.allocated_bytes += i64::from(length_bytes);
        totals.extent_count += 1;
    }

    fn remove_extent(&mut self, inode: InodeId, extent: Extent, totals: &mut TotalsChange) {
        let segment = extent.stripe.segment;
        self.extents.remove(&(inode, extent.file_offset));
        self.segment_index
            .remove(&(segment, inode, extent.file_offset));
        self.account_extent(extent, -1);
        totals.allocated_bytes -= i64::from(extent.length_bytes);
        totals.extent_count -= 1;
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

    /// `extents` must be consecutive, and not empty.
    fn remove_extents(&mut self, inode: InodeId, extents: &[Extent], totals: &mut TotalsChange) {
        let (start, end) = (
            extents[0].file_offset,
            extents[extents.len() - 1].end_offset(),
        );
        self.subtract_extents(inode, start..end, totals);
        self.extents.remove_range((inode, start)..(inode, end));
        let mut segment_bytes = BTreeMap::<_, i64>::new();
        for extent in extents {
            *segment_bytes.entry(extent.stripe.segment).or_default() +=
                i64::from(extent.length_bytes);
        }
        // The segments with lost or shared bytes remain, because their counts depend on each extent's position.
        segment_bytes.retain(|&segment, bytes| {
            (self.segment_index).remove_range((segment, inode, start)..(segment, inode, end));
            let is_uniform = (self.segments.get(&segment))
                .is_some_and(|found| found.loss.is_none())
                && !self.shared_ranges.has_segment(segment);
            if is_uniform {
                self.adjust_live_bytes(segment, -*bytes);
            }
            !is_uniform
        });
        for extent in extents {
            if segment_bytes.contains_key(&extent.stripe.segment) {
                self.account_extent(*extent, -1);
            }
        }
    }

    /// A relocation changes no total, and so copies no inode page that a snapshot shares.
    fn update_totals(&mut self, inode: InodeId, totals: TotalsChange) {
        if totals == TotalsChange::default() {
            return;
        }
        let file = self.change_charged_fields(inode, |file| {
            file.allocated_bytes = (file.allocated_bytes).strict_add_signed(totals.allocated_bytes);
            file.extent_count = file.extent_count.strict_add_signed(totals.extent_count);
        });
        let had_many_extents =
            file.extent_count.strict_sub_signed(totals.extent_count) >= MANY_EXTENTS_COUNT;
        match (had_many_extents, file.extent_count >= MANY_EXTENTS_COUNT) {
            (false, true) => _ = self.many_extent_inodes.insert(inode),
            (true, false) => _ = self.many_extent_inodes.remove(&inode),
            _ => {}
        }
    }

    fn clip_extents(&mut self, inode: InodeId, range: Range<u64>) -> TotalsChange {
        let mut totals = TotalsChange::default();
        let mut overlapping: Vec<_> = self.list_stored_extents(inode, range.clone()).collect();
        // The pages of a snapshot differ from those after single removals.
        if overlapping.len() >= MIN_BULK_REMOVAL_COUNT && self.rules_version >= RulesVersion::V4 {
            let inner_indexes = 1..overlapping.len() - 1;
            self.remove_extents(inode, &overlapping[inner_indexes.clone()], &mut totals);
            overlapping.drain(inner_indexes);
        }
        for extent in overlapping {
            let totals = match self.discarded_ranges.find_range(inode, extent.file_offset) {
                Some(_) => &mut TotalsChange::default(),
                None => &mut totals,
            };
            let origin = self.get_origin(inode, &extent);
            self.remove_extent(inode, extent, totals);
            let remainders = [
                extent.clip_to_range(0..range.start),
                extent.clip_to_range(range.end..u64::MAX),
            ];
            for remainder in remainders.into_iter().flatten() {
                self.insert_extent(inode, remainder, origin, totals);
            }
        }
        totals
    }

    /// Turns `range` into a hole.
    pub(super) fn unmap_range(&mut self, inode: InodeId, range: Range<u64>) {
        let extents = self.list_stored_extents(inode, range.clone());
        let count = extents.take(self.removal_budget.saturating_add(1)).count();
        if count > self.removal_budget {
            return self.discard_range(inode, range);
        }
        self.removal_budget -= count;
        let totals = self.clip_extents(inode, range);
        self.update_totals(inode, totals);
    }

    /// Hides the extents of `range`. It reads their lengths only if the file keeps others.
    fn discard_range(&mut self, inode: InodeId, range: Range<u64>) {
        for offset in [range.start, range.end - 1] {
            let totals = self.clip_extents(inode, offset..offset + 1);
            self.update_totals(inode, totals);
        }
        let file = self.get_inode(inode).expect("the inode was validated");
        let mut totals = TotalsChange::default();
        if range.start == 0 && range.end >= file.size_bytes {
            let reserved_bytes = self.reservations.get_inode_bytes(inode);
            totals.allocated_bytes -= (file.allocated_bytes - reserved_bytes) as i64;
            totals.extent_count -= file.extent_count as i32;
        } else {
            self.subtract_extents(inode, range.clone(), &mut totals);
        }
        self.update_totals(inode, totals);
        self.discarded_ranges.insert_range(inode, range);
    }

    pub fn has_discarded_extents(&self) -> bool {
        self.discarded_ranges.find_first_range().is_some()
    }

    /// Spends the rest of the command's `removal_budget`.
    pub(super) fn remove_discarded_extents(&mut self) {
        while self.removal_budget > 0
            && let Some((inode, range)) = self.discarded_ranges.find_first_range()
        {
            let extents = self.list_stored_extents(inode, range.clone());
            let extents = Vec::from_iter(extents.take(self.removal_budget));
            if extents.len() < self.removal_budget {
                self.discarded_ranges.remove_range(inode, range);
            }
            self.removal_budget -= extents.len().max(1);
            for extent in extents {
                self.remove_extent(inode, extent, &mut TotalsChange::default());
            }
        }
    }

    /// Remaps the bytes that still map as `source` says, and returns their number.
    pub(super) fn remap_extent(
        &mut self,
        inode: InodeId,
        source: &Extent,
        destination: &Extent,
    ) -> u64 {
        let mut remapped_bytes = 0;
        let source_range = source.file_offset..source.end_offset();
        let copies: Vec<_> = self
            .list_extents(inode, source_range.clone())
            .filter_map(|current| {
                let overlap = current.clip_to_range(source_range.clone())?;
                let range = overlap.file_offset..overlap.end_offset();
                let is_unchanged = source.clip_to_range(range.clone())? == overlap;
                let copy = destination.clip_to_range(range).filter(|_| is_unchanged)?;
                Some((overlap, copy, self.get_origin(inode, &current)))
            })
            .collect();
        for (original, copy, origin) in copies {
            if self.shared_ranges.count_bytes(&original, 0) > 0 {
                self.shared_ranges.start_counts(&copy, 0);
            }
            self.map_extent_with_origin(inode, copy, origin);
            remapped_bytes += u64::from(copy.length_bytes);
        }
        remapped_bytes
    }

    /// Maps the range of a validated `extent`, replacing what it overlaps.
    pub(super) fn map_extent(&mut self, inode: InodeId, extent: Extent) {
        let origin = ExtentOrigin {
            data_version: self.get_inode(inode).map_or(0, |file| file.data_version),
            is_exact: false,
        };
        self.map_extent_with_origin(inode, extent, origin);
    }

    /// Does the same for bytes whose `origin` is known.
    pub(super) fn map_extent_with_origin(
        &mut self,
        inode: InodeId,
        mut extent: Extent,
        mut origin: ExtentOrigin,
    ) {
        let range = extent.file_offset..extent.end_offset();
        self.release_reservation(inode, range.clone());
        let mut totals = self.clip_extents(inode, range.clone());
        self.discarded_ranges.remove_range(inode, range);
        if let Some(previous) = self.find_previous_extent(inode, extent.file_offset)
            && let Some(merged) = previous.merge_adjacent(&extent)
            && self
                .discarded_ranges
                .find_range(inode, previous.file_offset)
                .is_none()
            && let previous_origin = self.get_origin(inode, &previous)
            && !self.lease_holders.has_expiry_between(
                inode,
                previous_origin.data_version,
                origin.data_version,
            )
        {
            origin = origin.merge_origin(previous_origin);
            self.remove_extent(inode, previous, &mut totals);
            extent = merged;
        }
        self.insert_extent(inode, extent, origin, &mut totals);
        self.update_totals(inode, totals);
    }
}
