//! Maps and unmaps the ranges of files.

use std::collections::BTreeMap;
use std::ops::Range;

use shinglefs_protocol::loss::MarkExtentsLost;
use shinglefs_protocol::maintenance::{ExtentMove, RelocateExtents};
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::{Error, InodeId, Result, SegmentId, SessionId, ShardId};

use super::{ExtentTable, TotalsChange};
use crate::state::rules::RulesVersion;
use crate::state::tables::extent_location::{ExtentLocation, ExtentOrigin, get_range_end};
use crate::state::tables::inode::MANY_EXTENTS_COUNT;
use crate::state::tables::inodes::InodeTable;
use crate::state::tables::lease_holders::LeaseHolders;
use crate::state::tables::segments::SegmentTable;

/// From this many consecutive extents on, they are removed page by page.
const MIN_BULK_REMOVAL_COUNT: usize = 16;
/// An overwrite removes this many extents at once even without a budget, because a discard clips as many.
const MAX_UNBUDGETED_REMOVAL_COUNT: usize = 2;

/// Changes the extents, and the tables that must stay in step with them.
pub struct ExtentEditor<'a> {
    pub table: &'a mut ExtentTable,
    pub inodes: &'a mut InodeTable,
    pub segments: &'a mut SegmentTable,
    pub lease_holders: &'a LeaseHolders,
    pub rules_version: RulesVersion,
    /// How many more extents the current command may remove.
    pub removal_budget: &'a mut usize,
}

impl ExtentEditor<'_> {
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
        if self.rules_version >= RulesVersion::V8 {
            self.free_discarded_offset(inode, file_offset);
        }
        let mut location = ExtentLocation::from(extent);
        if self.rules_version >= RulesVersion::V5 {
            location.origin = origin;
        }
        self.table.extents.insert((inode, file_offset), location);
        self.table
            .segment_index
            .insert((stripe.segment, inode, file_offset), ());
        self.segments.account_extent(extent, 1);
        totals.allocated_bytes += i64::from(length_bytes);
        totals.extent_count += 1;
    }

    /// Lets a live extent start at `offset`, above the dead extents of a discarded range.
    fn free_discarded_offset(&mut self, inode: InodeId, offset: u64) {
        if self
            .table
            .discarded_ranges
            .find_range(inode, offset)
            .is_some()
        {
            let dead_extent = self
                .table
                .list_starting_extents(inode, offset..offset + 1)
                .next();
            if let Some(extent) = dead_extent {
                self.remove_extent(inode, extent, &mut TotalsChange::default());
            }
            (self.table.discarded_ranges).remove_range(inode, offset..offset + 1);
        }
    }

    /// Returns up to `max_count` of the extents that [`Self::clip_extents`] removes.
    fn list_clipped_extents(
        &self,
        inode: InodeId,
        range: Range<u64>,
        max_count: usize,
    ) -> Vec<Extent> {
        match self.rules_version >= RulesVersion::V8 {
            true => Vec::from_iter(self.table.list_extents(inode, range).take(max_count)),
            false => Vec::from_iter(self.table.list_stored_extents(inode, range).take(max_count)),
        }
    }

    /// Whether [`Self::remove_extents`] can remove the result of [`Self::list_clipped_extents`].
    fn allows_bulk_removal(&self, inode: InodeId, range: Range<u64>) -> bool {
        match self.rules_version >= RulesVersion::V8 {
            true => self.table.discarded_ranges.list_gaps(inode, range.clone()) == [range],
            // The pages of a snapshot differ from those after single removals.
            false => self.rules_version >= RulesVersion::V4,
        }
    }

    fn remove_extent(&mut self, inode: InodeId, extent: Extent, totals: &mut TotalsChange) {
        let segment = extent.stripe.segment;
        self.table.extents.remove(&(inode, extent.file_offset));
        self.table
            .segment_index
            .remove(&(segment, inode, extent.file_offset));
        self.segments.account_extent(extent, -1);
        totals.allocated_bytes -= i64::from(extent.length_bytes);
        totals.extent_count -= 1;
    }

    /// `extents` must be consecutive, and not empty.
    fn remove_extents(&mut self, inode: InodeId, extents: &[Extent], totals: &mut TotalsChange) {
        let (start, end) = (
            extents[0].file_offset,
            extents[extents.len() - 1].end_offset(),
        );
        self.table.subtract_extents(inode, start..end, totals);
        self.table
            .extents
            .remove_range((inode, start)..(inode, end));
        let mut segment_bytes = BTreeMap::<_, i64>::new();
        for extent in extents {
            *segment_bytes.entry(extent.stripe.segment).or_default() +=
                i64::from(extent.length_bytes);
        }
        // The segments with lost or shared bytes remain, because their counts depend on each extent's position.
        segment_bytes.retain(|&segment, bytes| {
            (self.table.segment_index).remove_range((segment, inode, start)..(segment, inode, end));
            let is_uniform = (self.segments.rows().get(&segment))
                .is_some_and(|found| found.loss.is_none())
                && !self.segments.shared_ranges.has_segment(segment);
            if is_uniform {
                self.segments.adjust_live_bytes(segment, -*bytes);
            }
            !is_uniform
        });
        for extent in extents {
            if segment_bytes.contains_key(&extent.stripe.segment) {
                self.segments.account_extent(*extent, -1);
            }
        }
    }

    /// A relocation changes no total, and so copies no inode page that a snapshot shares.
    fn update_totals(&mut self, inode: InodeId, totals: TotalsChange) {
        if totals == TotalsChange::default() {
            return;
        }
        let file = self.inodes.change_charged_fields(inode, |file| {
            file.allocated_bytes = (file.allocated_bytes).strict_add_signed(totals.allocated_bytes);
            file.extent_count = file.extent_count.strict_add_signed(totals.extent_count);
        });
        let had_many_extents =
            file.extent_count.strict_sub_signed(totals.extent_count) >= MANY_EXTENTS_COUNT;
        match (had_many_extents, file.extent_count >= MANY_EXTENTS_COUNT) {
            (false, true) => _ = self.table.many_extent_inodes.insert(inode),
            (true, false) => _ = self.table.many_extent_inodes.remove(&inode),
            _ => {}
        }
    }

    fn clip_extents(&mut self, inode: InodeId, range: Range<u64>) -> TotalsChange {
        let overlapping = self.list_clipped_extents(inode, range.clone(), usize::MAX);
        self.clip_listed_extents(inode, range, overlapping)
    }

    /// `overlapping` is the whole result of [`Self::list_clipped_extents`].
    fn clip_listed_extents(
        &mut self,
        inode: InodeId,
        range: Range<u64>,
        mut overlapping: Vec<Extent>,
    ) -> TotalsChange {
        let mut totals = TotalsChange::default();
        if overlapping.len() >= MIN_BULK_REMOVAL_COUNT
            && self.allows_bulk_removal(inode, range.clone())
        {
            let inner_indexes = 1..overlapping.len() - 1;
            self.remove_extents(inode, &overlapping[inner_indexes.clone()], &mut totals);
            overlapping.drain(inner_indexes);
        }
        for extent in overlapping {
            let totals = match self
                .table
                .discarded_ranges
                .find_range(inode, extent.file_offset)
            {
                Some(_) => &mut TotalsChange::default(),
                None => &mut totals,
            };
            let origin = self.table.get_origin(inode, &extent);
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
    pub fn unmap_range(&mut self, inode: InodeId, range: Range<u64>) {
        (self.table.overwrite_reservations).remove_range(inode, range.clone());
        let max_count = self.removal_budget.saturating_add(1);
        let count = self
            .list_clipped_extents(inode, range.clone(), max_count)
            .len();
        if count > *self.removal_budget {
            return self.discard_range(inode, range, true);
        }
        *self.removal_budget -= count;
        let totals = self.clip_extents(inode, range);
        self.update_totals(inode, totals);
    }

    /// Prepares `range` for a new extent. From rules `V8` on, it discards what exceeds the budget (K24).
    fn clip_replaced_extents(&mut self, inode: InodeId, range: Range<u64>) -> TotalsChange {
        if self.rules_version < RulesVersion::V8 {
            let totals = self.clip_extents(inode, range.clone());
            self.table.discarded_ranges.remove_range(inode, range);
            return totals;
        }
        let max_count = MAX_UNBUDGETED_REMOVAL_COUNT.max(*self.removal_budget);
        let extents = self.list_clipped_extents(inode, range.clone(), max_count.saturating_add(1));
        if extents.len() > max_count {
            // The size lacks the earlier extents of this commit, so it does not show that none remains.
            self.discard_range(inode, range, false);
            return TotalsChange::default();
        }
        *self.removal_budget -= extents.len().saturating_sub(MAX_UNBUDGETED_REMOVAL_COUNT);
        self.clip_listed_extents(inode, range, extents)
    }

    /// Hides the extents of `range`. It reads their lengths only if the file keeps others.
    fn discard_range(&mut self, inode: InodeId, range: Range<u64>, is_size_current: bool) {
        for offset in [range.start, range.end - 1] {
            let totals = self.clip_extents(inode, offset..offset + 1);
            self.update_totals(inode, totals);
        }
        let file = self
            .inodes
            .get_inode(inode)
            .expect("the inode was validated");
        let mut totals = TotalsChange::default();
        if is_size_current && range.start == 0 && range.end >= file.size_bytes {
            let reserved_bytes = self.table.reservations.get_inode_bytes(inode);
            totals.allocated_bytes -= (file.allocated_bytes - reserved_bytes) as i64;
            totals.extent_count -= file.extent_count as i32;
        } else {
            self.table
                .subtract_extents(inode, range.clone(), &mut totals);
        }
        self.update_totals(inode, totals);
        self.table.discarded_ranges.insert_range(inode, range);
    }

    /// Spends the rest of the command's `removal_budget`.
    pub fn remove_discarded_extents(&mut self) {
        while *self.removal_budget > 0
            && let Some((inode, range)) = self.table.discarded_ranges.find_first_range()
        {
            let extents = self.table.list_starting_extents(inode, range.clone());
            let extents = Vec::from_iter(extents.take(*self.removal_budget));
            if extents.len() < *self.removal_budget {
                self.table.discarded_ranges.remove_range(inode, range);
            }
            *self.removal_budget -= extents.len().max(1);
            for extent in extents {
                self.remove_extent(inode, extent, &mut TotalsChange::default());
            }
        }
    }

    /// Remaps the bytes that still map as `source` says, and returns their number.
    pub fn remap_extent(&mut self, inode: InodeId, source: &Extent, destination: &Extent) -> u64 {
        let mut remapped_bytes = 0;
        let source_range = source.file_offset..source.end_offset();
        let copies: Vec<_> = self
            .table
            .list_extents(inode, source_range.clone())
            .filter_map(|current| {
                let overlap = current.clip_to_range(source_range.clone())?;
                let range = overlap.file_offset..overlap.end_offset();
                let is_unchanged = source.clip_to_range(range.clone())? == overlap;
                let copy = destination.clip_to_range(range).filter(|_| is_unchanged)?;
                Some((overlap, copy, self.table.get_origin(inode, &current)))
            })
            .collect();
        for (original, copy, origin) in copies {
            if self.segments.shared_ranges.count_bytes(&original, 0) > 0 {
                self.segments.shared_ranges.start_counts(&copy, 0);
            }
            self.replace_extents(inode, copy, origin);
            remapped_bytes += u64::from(copy.length_bytes);
        }
        remapped_bytes
    }

    /// Maps the range of a validated `extent`, replacing what it overlaps.
    pub fn map_extent(&mut self, inode: InodeId, extent: Extent) {
        let origin = ExtentOrigin {
            data_version: self
                .inodes
                .get_inode(inode)
                .map_or(0, |file| file.data_version),
            is_exact: false,
        };
        self.map_extent_with_origin(inode, extent, origin);
    }

    /// Does the same for bytes whose `origin` is known.
    pub fn map_extent_with_origin(&mut self, inode: InodeId, extent: Extent, origin: ExtentOrigin) {
        let range = extent.file_offset..extent.end_offset();
        self.release_reservation(inode, range.clone());
        (self.table.overwrite_reservations).remove_range(inode, range);
        self.replace_extents(inode, extent, origin);
    }

    /// It uses up no reservation, because a relocation is no write.
    fn replace_extents(&mut self, inode: InodeId, mut extent: Extent, mut origin: ExtentOrigin) {
        let range = extent.file_offset..extent.end_offset();
        let mut totals = self.clip_replaced_extents(inode, range);
        if let Some(previous) = self.table.find_previous_extent(inode, extent.file_offset)
            && let Some(merged) = previous.merge_adjacent(&extent)
            && self
                .table
                .discarded_ranges
                .find_range(inode, previous.file_offset)
                .is_none()
            && let previous_origin = self.table.get_origin(inode, &previous)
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

    /// Reserves the holes and the shared bytes in `range` of a validated `inode`.
    pub fn reserve_range(&mut self, inode: InodeId, range: Range<u64>) {
        let (mut holes, mut shared_parts, mut start) = (Vec::new(), Vec::new(), range.start);
        for extent in self.table.list_extents(inode, range.clone()) {
            if self.rules_version >= RulesVersion::V8
                && let Some(part) = extent.clip_to_range(range.clone())
            {
                shared_parts.extend(self.segments.shared_ranges.list_shared_parts(part));
            }
            holes.extend((start < extent.file_offset).then_some(start..extent.file_offset));
            start = extent.end_offset();
        }
        holes.extend((start < range.end).then_some(start..range.end));
        for part in shared_parts {
            (self.table.overwrite_reservations)
                .insert_range(inode, part.file_offset..part.end_offset());
        }
        let added_bytes: u64 = (holes.into_iter())
            .map(|hole| self.table.reservations.insert_range(inode, hole))
            .sum();
        self.inodes.charge_unlinked_file(inode);
        self.inodes
            .change_charged_fields(inode, |file| file.allocated_bytes += added_bytes);
    }

    /// Call it before `range` is written, and when it is truncated or punched.
    pub fn release_reservation(&mut self, inode: InodeId, range: Range<u64>) {
        let removed_bytes = self.table.reservations.remove_range(inode, range);
        if removed_bytes > 0 {
            self.inodes
                .change_charged_fields(inode, |file| file.allocated_bytes -= removed_bytes);
        }
    }

    /// Maps holes of `inode` to the bytes of live `extents`, as one write that ends at `end_offset`.
    pub fn share_extents(&mut self, inode: InodeId, extents: Vec<Extent>, end_offset: u64) {
        let file = (self.inodes.find_inode_mut(inode)).expect("the inode was validated");
        file.size_bytes = file.size_bytes.max(end_offset);
        file.data_version += 1;
        let origin = ExtentOrigin {
            data_version: file.data_version,
            is_exact: true,
        };
        for extent in extents {
            self.segments.shared_ranges.start_counts(&extent, 1);
            self.map_extent_with_origin(inode, extent, origin);
        }
    }

    pub fn relocate_extents(
        &mut self,
        session: SessionId,
        request: &RelocateExtents,
    ) -> Result<u64> {
        for ExtentMove {
            source,
            destination,
            ..
        } in &request.moves
        {
            if (source.file_offset, source.length_bytes)
                != (destination.file_offset, destination.length_bytes)
                || get_range_end(source.file_offset, source.length_bytes.into()).is_err()
                || source
                    .stripe_offset
                    .checked_add(source.length_bytes)
                    .is_none()
            {
                let reason = format!("{source:?} cannot be relocated to {destination:?}");
                return Err(Error::InvalidRequest { reason });
            }
        }
        let destinations = request
            .moves
            .iter()
            .map(|extent_move| &extent_move.destination);
        self.segments
            .validate_extents(session, &request.leases, destinations.clone())?;
        let mut remapped_bytes = 0;
        for ExtentMove {
            inode,
            source,
            destination,
        } in &request.moves
        {
            self.segments.count_cleaner_write(destination);
            remapped_bytes += self.remap_extent(*inode, source, destination);
        }
        self.segments.commit_stripes(destinations);
        Ok(remapped_bytes)
    }

    pub fn mark_extents_lost(&mut self, shard: ShardId, request: &MarkExtentsLost) {
        for &(inode, source) in &request.extents {
            let is_valid = (source.file_offset.checked_add(source.length_bytes.into())).is_some()
                && (source.stripe_offset.checked_add(source.length_bytes)).is_some();
            if is_valid {
                let mut destination = source;
                destination.stripe.segment = SegmentId::for_lost_bytes(shard);
                self.remap_extent(inode, &source, &destination);
            }
        }
    }
}
