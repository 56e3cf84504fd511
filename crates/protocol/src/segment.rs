//! Segments, extents, and the leases under which extents are committed.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::drive::{AllocationClass, ColumnLocation};
use crate::file::Timestamp;
use crate::{
    BLOCK_PAYLOAD_BYTES, DriveId, LeaseEpoch, PARITY_COLUMN_COUNT, SegmentId, SessionId,
    define_queries,
};

/// The expected lifetime of a file's data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lifetime {
    Short,
    #[default]
    Long,
}

/// The `Stream::Survivor` generation of long-lived data.
pub const OLDEST_GENERATION: u8 = 3;

/// A class of data that shares segments with no other class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    /// Small flushes, coded 1+2 until the cleaner converts them.
    Staging,
    /// Small files, several to a stripe.
    Packed(Lifetime),
    /// Large files, written in bursts to several segments at once.
    Bulk(Lifetime),
    /// Data that the cleaner copied, by generation. Generation 0 is the youngest.
    Survivor(u8),
}

impl Stream {
    pub fn allocation_class(self) -> AllocationClass {
        match self {
            Self::Survivor(_) => AllocationClass::Clean,
            _ => AllocationClass::Foreground,
        }
    }
}

/// Where a segment's columns are: the data columns, then P, then Q.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentLayout {
    pub id: SegmentId,
    pub columns: Vec<ColumnLocation>,
}

impl SegmentLayout {
    /// Returns the drives of all columns but `column`.
    pub fn list_sibling_drives(&self, column: u8) -> Vec<DriveId> {
        let drives = (0..).zip(self.list_drives());
        Vec::from_iter(drives.filter_map(|(index, drive)| (index != column).then_some(drive)))
    }

    pub fn list_drives(&self) -> impl Iterator<Item = DriveId> {
        self.columns.iter().map(|column| column.drive)
    }

    /// Returns the drives of the data columns that hold the bytes of `extent`.
    pub fn list_extent_drives(&self, extent: Extent) -> impl Iterator<Item = DriveId> {
        let (offset, cell_bytes) = (extent.stripe_offset, extent.stripe.cell_payload_bytes());
        let end_column = (offset + extent.length_bytes).div_ceil(cell_bytes);
        (self.list_drives().take(end_column as usize)).skip((offset / cell_bytes) as usize)
    }

    pub fn data_column_count(&self) -> u8 {
        (self.columns.len() - PARITY_COLUMN_COUNT) as u8
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentState {
    /// Only 8881a29 creates this state. The segment is sealed when the session ends.
    Leased(SessionId),
    /// Only 8881a29 creates this state. The next leader seals the segment.
    Pooled,
    Sealed,
    /// Open. The shard's leader grants its stripes to any session.
    Shared,
}

/// A row of a shard's segment table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub layout: SegmentLayout,
    pub stream: Stream,
    pub state: SegmentState,
    pub epoch: LeaseEpoch,
    /// Blocks per column that all columns have flushed.
    pub committed_block_count: u32,
    /// File bytes that extents refer to.
    pub live_bytes: u64,
    /// Bit `i` is set if column `i` is known to be missing, short or partly corrupt.
    pub damaged_columns: u16,
    pub creation_time: Timestamp,
    /// The shard's `user_bytes_written` at the latest commit to this segment: a logical clock
    /// that measures age independently of the write rate.
    pub write_clock_bytes: u64,
    /// The blocks that a rebuild or a copy could not decode.
    #[serde(default)]
    pub loss: Option<Box<crate::loss::SegmentLoss>>,
}

impl Segment {
    /// Whether it exists only for the trash.
    pub fn is_retained(&self) -> bool {
        self.state == SegmentState::Sealed && self.live_bytes == 0
    }
}

/// The position of one stripe in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeAddress {
    pub segment: SegmentId,
    pub first_block: u32,
    pub cell_block_count: u32,
}

impl StripeAddress {
    pub fn end_block(&self) -> u32 {
        self.first_block + self.cell_block_count
    }

    pub fn cell_payload_bytes(&self) -> u32 {
        self.cell_block_count * BLOCK_PAYLOAD_BYTES as u32
    }
}

/// A byte range of a file, mapped to a byte range of one stripe's concatenated data cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub file_offset: u64,
    pub length_bytes: u32,
    pub stripe: StripeAddress,
    pub stripe_offset: u32,
}

impl Extent {
    pub fn end_offset(&self) -> u64 {
        self.file_offset + u64::from(self.length_bytes)
    }

    /// Returns the part of this extent that lies inside `file_range`.
    pub fn clip_to_range(&self, file_range: Range<u64>) -> Option<Self> {
        let start = self.file_offset.max(file_range.start);
        let end = self.end_offset().min(file_range.end);
        (start < end).then(|| Self {
            file_offset: start,
            length_bytes: (end - start) as u32,
            stripe: self.stripe,
            stripe_offset: self.stripe_offset + (start - self.file_offset) as u32,
        })
    }

    /// Returns the union with `next` if `next` continues this extent in the file and the stripe.
    pub fn merge_adjacent(&self, next: &Self) -> Option<Self> {
        (self.stripe == next.stripe
            && self.end_offset() == next.file_offset
            && self.stripe_offset + self.length_bytes == next.stripe_offset)
            .then(|| Self {
                length_bytes: self.length_bytes + next.length_bytes,
                ..*self
            })
    }
}

/// Merges each extent into its predecessor, if it continues that.
pub fn merge_adjacent_extents(extents: &mut Vec<Extent>) {
    extents.dedup_by(|next, previous| {
        (previous.merge_adjacent(next))
            .map(|merged| *previous = merged)
            .is_some()
    });
}

/// Counts the bytes of `file_range` that none of the disjoint `extents` maps.
pub fn count_unmapped_bytes(
    extents: impl IntoIterator<Item = Extent>,
    file_range: Range<u64>,
) -> u64 {
    let overlaps =
        (extents.into_iter()).filter_map(|extent| extent.clip_to_range(file_range.clone()));
    file_range.end
        - file_range.start
        - overlaps
            .map(|extent| u64::from(extent.length_bytes))
            .sum::<u64>()
}

/// Identifies the bytes to which the sorted `extents` map `file_range`, however they are split.
/// Stored commands contain the result, so it is part of the format.
pub fn hash_extents(extents: impl IntoIterator<Item = Extent>, file_range: &Range<u64>) -> u64 {
    let clip_extent = |extent: Extent| extent.clip_to_range(file_range.clone());
    let mut extents = Vec::from_iter(extents.into_iter().filter_map(clip_extent));
    merge_adjacent_extents(&mut extents);
    twox_hash::XxHash3_64::oneshot(&crate::codec::encode(&extents))
}

/// A writer's claim to commit stripes of a segment. A commit lists one for each segment that its
/// extents refer to.
///
/// If a segment is sealed, or the commit comes from another session, the whole commit fails with
/// `Error::LeaseLost`. Otherwise each segment's committed length rises to cover the commit's stripes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentLease {
    pub segment: SegmentId,
    pub epoch: LeaseEpoch,
    /// The session to which the stripes were granted. `None` in the commands of 8881a29.
    #[serde(default)]
    pub session: Option<SessionId>,
}

/// Fails with `Error::UnknownSegment` if the segment was freed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSegment {
    pub segment: SegmentId,
}

define_queries! {
    502: GetSegment => Segment, Client, |request| request.segment.shard();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_restores_extent_after_clip() {
        let stripe = StripeAddress {
            segment: SegmentId(1),
            first_block: 4,
            cell_block_count: 2,
        };
        let extent = Extent {
            file_offset: 100,
            length_bytes: 50,
            stripe,
            stripe_offset: 7,
        };
        let head = extent.clip_to_range(0..120).unwrap();
        let tail = extent.clip_to_range(120..999).unwrap();
        assert_eq!((tail.stripe_offset, tail.length_bytes), (27, 30));
        assert_eq!(head.merge_adjacent(&tail), Some(extent));
        assert_eq!(tail.merge_adjacent(&head), None);
        assert_eq!(extent.clip_to_range(150..160), None);
    }
}
