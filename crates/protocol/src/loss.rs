//! The record of bytes that cannot be decoded.
//!
//! A rebuild stores placeholders for them and lists those in [`Segment::loss`]. The cleaner lists them
//! there too, and remaps them to [`SegmentId::for_lost_bytes`] once no zone could restore them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::drive::ColumnLocation;
use crate::segment::{Extent, Segment, SegmentLayout, SegmentState};
use crate::{
    AllocationId, BLOCK_PAYLOAD_BYTES, DriveId, InodeId, SegmentId, ShardId, ZoneId, define_queries,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnLoss {
    /// Sorted and disjoint.
    pub blocks: Vec<Range<u32>>,
    /// The zones, each with its column, that may still restore `blocks`: their drives were absent,
    /// or returned an error or invalid bytes. They are not reset while they are listed, even if their
    /// columns have been replaced.
    pub absent_zones: BTreeSet<(u8, ColumnLocation)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentLoss {
    pub columns: BTreeMap<u8, ColumnLoss>,
    /// File bytes in the lost blocks.
    pub live_bytes: u64,
}

/// Appends `range` to sorted `ranges`, and merges it with the last if they are adjacent.
pub fn append_range<T: PartialEq>(ranges: &mut Vec<Range<T>>, range: Range<T>) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

pub fn count_blocks(ranges: &[Range<u32>]) -> usize {
    ranges.iter().map(Range::len).sum()
}

impl ColumnLoss {
    /// Adds a loss at higher block indexes.
    pub fn append_loss(&mut self, next: Self) {
        for blocks in next.blocks {
            append_range(&mut self.blocks, blocks);
        }
        self.absent_zones.extend(next.absent_zones);
    }

    /// Adds a loss at any block indexes.
    pub fn merge_loss(&mut self, other: Self) {
        self.blocks.extend(other.blocks);
        self.blocks.retain(|blocks| !blocks.is_empty());
        self.blocks.sort_by_key(|blocks| blocks.start);
        self.blocks.dedup_by(|next, previous| {
            let is_contiguous = next.start <= previous.end;
            if is_contiguous {
                previous.end = previous.end.max(next.end);
            }
            is_contiguous
        });
        self.absent_zones.extend(other.absent_zones);
    }

    /// Returns the parts of `extent` that are lost, in file order, if this is the loss of `column`.
    pub fn clip_extent(&self, column: u8, extent: Extent) -> impl Iterator<Item = Extent> {
        let stripe = extent.stripe;
        let get_file_offset = move |block: u32| {
            let row = block.clamp(stripe.first_block, stripe.end_block()) - stripe.first_block;
            let stripe_offset = u64::from(column) * u64::from(stripe.cell_payload_bytes())
                + u64::from(row) * BLOCK_PAYLOAD_BYTES as u64;
            extent.file_offset + stripe_offset.saturating_sub(extent.stripe_offset.into())
        };
        let first_index = (self.blocks).partition_point(|blocks| blocks.end <= stripe.first_block);
        self.blocks[first_index..]
            .iter()
            .take_while(move |blocks| blocks.start < stripe.end_block())
            .filter_map(move |blocks| {
                extent.clip_to_range(get_file_offset(blocks.start)..get_file_offset(blocks.end))
            })
    }
}

impl Segment {
    pub fn list_losses(&self) -> impl Iterator<Item = (&u8, &ColumnLoss)> {
        self.loss.iter().flat_map(|loss| &loss.columns)
    }

    /// Returns the loss of `column` once a zone with `placeholders` has replaced its present one, which
    /// is kept if it `may_restore` them.
    pub fn compute_adopted_loss(
        &self,
        column: u8,
        placeholders: Vec<Range<u32>>,
        may_restore: bool,
    ) -> ColumnLoss {
        let source = may_restore.then(|| (column, self.layout.columns[usize::from(column)]));
        ColumnLoss {
            blocks: placeholders,
            absent_zones: self.list_absent_zones().chain(source).collect(),
        }
    }

    /// Returns the parts of `extent` that lie in lost blocks, in file order.
    pub fn list_lost_parts(&self, extent: Extent) -> impl Iterator<Item = Extent> {
        (self.list_losses()).flat_map(move |(&column, loss)| loss.clip_extent(column, extent))
    }

    /// See [`ColumnLoss::absent_zones`]. A zone may occur more than once.
    pub fn list_absent_zones(&self) -> impl Iterator<Item = (u8, ColumnLocation)> {
        (self.list_losses()).flat_map(|(_, loss)| loss.absent_zones.iter().copied())
    }

    /// Whether no live byte can be decoded, so that a copy cannot free the segment.
    pub fn is_uncopyable(&self) -> bool {
        self.state == SegmentState::Sealed
            && self.live_bytes == self.loss.as_ref().map_or(0, |loss| loss.live_bytes)
    }

    /// Counts the columns that are damaged, or whose drives `is_absent` accepts.
    pub fn count_erasures(&self, is_absent: impl Fn(DriveId) -> bool) -> usize {
        ((0..).zip(self.layout.list_drives()))
            .filter(|&(column, drive)| self.is_column_damaged(column) || is_absent(drive))
            .count()
    }

    /// Whether `location` holds a column, or may restore lost blocks.
    pub fn is_zone_needed(&self, location: ColumnLocation) -> bool {
        self.layout.columns.contains(&location)
            || self.list_absent_zones().any(|(_, zone)| zone == location)
    }
}

impl SegmentId {
    /// The segment of extents whose bytes are lost for good. It has no row and no zones.
    pub fn for_lost_bytes(shard: ShardId) -> Self {
        Self(AllocationId::new(shard, 0, 0).0)
    }
}

impl Extent {
    pub fn is_lost(&self) -> bool {
        self.stripe.segment == SegmentId::for_lost_bytes(self.stripe.segment.shard())
    }
}

/// Remaps to [`SegmentId::for_lost_bytes`] each byte that still maps as `extents` say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkExtentsLost {
    pub shard: ShardId,
    pub extents: Vec<(InodeId, Extent)>,
}

/// Adds `loss` to that of `column`. Has no effect unless the segment still has `expected_layout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLostBlocks {
    pub expected_layout: SegmentLayout,
    pub column: u8,
    pub loss: ColumnLoss,
}

/// Lists the [`ColumnLoss::absent_zones`] on `drive`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAbsentZones {
    pub shard: ShardId,
    pub drive: DriveId,
}

define_queries! {
    630: MarkExtentsLost => (), Node, |request| request.shard;
    631: ListAbsentZones => Vec<ZoneId>, Node, |request| request.shard;
    636: RecordLostBlocks => (), Node, |request| request.expected_layout.id.shard();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment::StripeAddress;

    #[test]
    fn clip_extent_returns_exactly_the_bytes_in_lost_blocks() {
        let stripe = StripeAddress {
            segment: SegmentId(1),
            first_block: 4,
            cell_block_count: 3,
        };
        let loss = ColumnLoss {
            blocks: vec![0..2, 3..5, 6..9, 10..11],
            ..ColumnLoss::default()
        };
        for (stripe_offset, length_bytes) in
            [(0, 36_720), (5000, 9000), (13_000, 100), (16_319, 4082)]
        {
            let extent = Extent {
                file_offset: 77,
                length_bytes,
                stripe,
                stripe_offset,
            };
            let is_lost = |file_offset: &u64| {
                let block = (file_offset - 77 + u64::from(stripe_offset)) / 4080;
                block == 3 || block == 5
            };
            let parts = loss.clip_extent(1, extent);
            let actual = parts.flat_map(|part| part.file_offset..part.end_offset());
            assert!(
                actual.eq((77..extent.end_offset()).filter(is_lost)),
                "{extent:?}"
            );
        }
    }
}
