//! Requests to the maintenance worker of a node. A reply means that the task is complete.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::drive::{ColumnLocation, IoClass};
use crate::loss::ColumnLoss;
use crate::segment::{Segment, SegmentLayout};
use crate::{DriveId, InodeId, SegmentId, define_requests};

/// Copies the live extents of a sealed segment to `Stream::Survivor(generation)`, which frees it.
///
/// Long-lived extents may go to the oldest generation instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CleanSegment {
    pub layout: SegmentLayout,
    pub generation: u8,
    pub class: IoClass,
}

/// Rewrites a file's runs of short extents as long ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DefragmentFile {
    pub inode: InodeId,
}

/// Copies or reconstructs a column into a bound zone on this node, and finishes that zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildColumn {
    pub layout: SegmentLayout,
    pub column: u8,
    pub block_count: u32,
    pub destination: ColumnLocation,
    /// Whether the column is computed from the others, and not copied.
    pub is_decoded: bool,
    pub class: IoClass,
}

/// Returns whether the worker is executing the task whose request has this encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTask {
    pub encoded_request: Bytes,
}

/// What a shard expects to find in one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnReference {
    pub segment: SegmentId,
    pub column: u8,
    pub data_column_count: u8,
    pub committed_block_count: u32,
    pub location: ColumnLocation,
}

impl Segment {
    pub fn list_columns(&self) -> impl Iterator<Item = ColumnReference> {
        (0..)
            .zip(&self.layout.columns)
            .map(|(column, &location)| ColumnReference {
                segment: self.layout.id,
                column,
                data_column_count: self.layout.data_column_count(),
                committed_block_count: self.committed_block_count,
                location,
            })
    }

    pub fn is_column_damaged(&self, column: u8) -> bool {
        self.damaged_columns >> column & 1 == 1
    }
}

/// Returns, for each column, whether its zone header and its last committed block are valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectColumns {
    pub drive: DriveId,
    pub columns: Vec<ColumnReference>,
}

/// Reads a whole column, and returns the blocks that are placeholders. Returns `None` if
/// [`InspectColumns`] would reject the column, or if it has no other blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindPlaceholders(pub ColumnReference);

/// Verifies at most [`MAX_SCRUB_BLOCK_COUNT`] blocks of a column, and returns their digest under
/// `seed`. If they are damaged, it reports the column and returns `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubBlocks {
    pub reference: ColumnReference,
    pub blocks: Range<u32>,
    pub seed: u64,
    /// Whether `blocks` end a scrub of the whole column, which its drive may then skip once.
    pub is_last: bool,
}

/// Asks a node to scrub `blocks` of all columns of a segment, because a read has found invalid bytes.
/// It returns at once. Only what the nodes find themselves is marked as damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSuspectBlocks {
    /// Any drive with a column of `segment`.
    pub drive: DriveId,
    pub segment: SegmentId,
    pub blocks: Range<u32>,
}

/// 8 MiB, which a saturated drive serves to scrub within about 25 s.
pub const MAX_SCRUB_BLOCK_COUNT: u32 = 2048;

/// Starts an unpaced scrub of all drives of the node. It returns the earlier status at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartScrub;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetScrubStatus;

/// Counters restart with the node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// Random, and different after a restart. `None` before the first [`StartScrub`].
    pub process_id: Option<u64>,
    /// Zones that requested passes could not verify, on drives that worked at their start.
    pub skipped_zone_count: u64,
    /// Drives that have not finished the pass that the latest [`StartScrub`] asked for.
    pub pending_drive_count: u32,
    /// Parity columns that passed their CRCs, but did not match their data.
    pub wrong_parity_column_count: u64,
    pub verified_bytes: u64,
    pub damaged_column_count: u64,
    pub damaged_label_count: u64,
    /// Damaged logs and snapshots on the metadata drive.
    pub metadata_damage_count: u64,
}

define_requests! {
    640: CleanSegment => (), Node, Control;
    641: DefragmentFile => (), Node, Control;
    642: RebuildColumn => ColumnLoss, Node, Control;
    649: FindTask => bool, Node, Control;
    659: ScrubBlocks => Option<Bytes>, Node, Control;
    648: ReportSuspectBlocks => (), Client, Control;
    643: InspectColumns => Vec<bool>, Admin, Control;
    646: FindPlaceholders => Option<Vec<Range<u32>>>, Admin, Control;
    644: StartScrub => ScrubStatus, Admin, Control;
    645: GetScrubStatus => ScrubStatus, Admin, Control;
}
