//! The rows of the extent tables, and the limit of their offsets.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use shinglefs_protocol::segment::{Extent, StripeAddress};
use shinglefs_protocol::{FileError, InodeId, SegmentId};

use super::packed_items::Row;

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
    pub fn merge_origin(self, other: Self) -> Self {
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
pub const LENGTH_COLUMN: usize = 2;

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

pub fn get_range_end(offset: u64, length_bytes: u64) -> Result<u64, FileError> {
    offset
        .checked_add(length_bytes)
        .filter(|end| *end <= MAX_FILE_SIZE_BYTES)
        .ok_or(FileError::FileTooLarge)
}
