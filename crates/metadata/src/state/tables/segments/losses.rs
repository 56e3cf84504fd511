//! Accounts for the file bytes that cannot be decoded.
//!
//! Invariant: `SegmentCounters::lost_bytes` is the length of all lost extents plus the `live_bytes` of every
//! segment's loss.

use std::sync::Arc;

use shinglefs_protocol::clone::remove_shared_bytes;
use shinglefs_protocol::loss::{ColumnLoss, RecordLostBlocks};
use shinglefs_protocol::segment::{Extent, Segment};
use shinglefs_protocol::{InodeId, SegmentId};

use super::SegmentTable;

fn count_lost_bytes(segment: &Segment, extent: Extent) -> u64 {
    let parts = segment.list_lost_parts(extent);
    parts.map(|part| u64::from(part.length_bytes)).sum()
}

impl SegmentTable {
    /// Counts a reference to the bytes of `extent` if `sign` is 1, or its end if -1.
    pub fn account_extent(&mut self, extent: Extent, sign: i32) {
        if !self.shared_ranges.has_segment(extent.stripe.segment) {
            return self.account_bytes(extent, sign.into());
        }
        for part in self.shared_ranges.change_references(&extent, sign) {
            self.account_bytes(part, sign.into());
        }
    }

    /// Adds the bytes of `extent` to the live and lost bytes if `sign` is 1, or subtracts them if -1.
    fn account_bytes(&mut self, extent: Extent, sign: i64) {
        let (id, mut change_bytes) = (extent.stripe.segment, sign * i64::from(extent.length_bytes));
        if !extent.is_lost() {
            self.adjust_live_bytes(id, change_bytes);
            if self.segments[&id].loss.is_none() {
                return;
            }
            let segment = Arc::make_mut(&mut self.segments[&id]);
            change_bytes = sign * count_lost_bytes(segment, extent) as i64;
            let loss = segment.loss.get_or_insert_default();
            loss.live_bytes = loss.live_bytes.strict_add_signed(change_bytes);
        }
        self.counters.lost_bytes = self.counters.lost_bytes.strict_add_signed(change_bytes);
    }

    /// Replaces the loss of a column of the existing segment `id`, to which `extents` refer.
    pub fn set_column_loss(
        &mut self,
        id: SegmentId,
        column: u8,
        column_loss: ColumnLoss,
        extents: impl Iterator<Item = (InodeId, Extent)>,
    ) {
        let mut segment = Segment::clone(&self.segments[&id]);
        let mut loss = segment.loss.take().unwrap_or_default();
        self.counters.lost_bytes -= loss.live_bytes;
        loss.columns.insert(column, column_loss);
        loss.columns.retain(|_, loss| !loss.blocks.is_empty());
        if !loss.columns.is_empty() {
            segment.loss = Some(loss);
            let mut extents = Vec::from_iter(extents);
            if self.shared_ranges.has_segment(id) {
                remove_shared_bytes(&mut extents, |(_, extent)| extent);
            }
            let lengths = (extents.iter()).map(|(_, extent)| count_lost_bytes(&segment, *extent));
            let lost_bytes = lengths.sum();
            segment.loss.get_or_insert_default().live_bytes = lost_bytes;
            self.counters.lost_bytes += lost_bytes;
        }
        self.segments.insert(id, Arc::new(segment));
    }

    /// Returns the column's loss after `request`, or `None` if `request` has no effect.
    pub fn compute_merged_loss(&self, request: &RecordLostBlocks) -> Option<ColumnLoss> {
        let segment = (self.segments.get(&request.expected_layout.id)).filter(|segment| {
            segment.layout == request.expected_layout
                && request.column < segment.layout.data_column_count()
        })?;
        let old_loss = (segment.list_losses()).find(|(column, _)| **column == request.column);
        let old_loss = old_loss.map(|(_, loss)| loss.clone()).unwrap_or_default();
        let mut loss = old_loss.clone();
        loss.merge_loss(request.loss.clone());
        (loss != old_loss).then_some(loss)
    }

    pub fn record_lost_blocks(
        &mut self,
        request: &RecordLostBlocks,
        extents: impl Iterator<Item = (InodeId, Extent)>,
    ) {
        if let Some(loss) = self.compute_merged_loss(request) {
            self.set_column_loss(request.expected_layout.id, request.column, loss, extents);
        }
    }
}
