//! What the production code has written to, flushed on and reset on the data drives.
//!
//! No injected fault changes it, so the audit can tell a defect from damage.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ClusterId, DriveId, ZoneId};
use shinglefs_storage::ZoneHeader;
use shinglefs_zone::Emulator;
use shinglefs_zone::record::decode_record;

pub struct WrittenColumn {
    pub header: ZoneHeader,
    pub node_index: usize,
    pub drive_index: usize,
    pub emulator: Emulator,
    /// The blocks after the zone header. A reset discards them.
    pub blocks: Vec<u8>,
    pub flushed_block_count: u32,
    /// The [`Observer::generate_id`](super::observer::Observer::generate_id) of the first reset.
    pub reset_id: Option<u64>,
}

#[derive(Default)]
pub struct WriteHistory {
    pub columns: BTreeMap<ColumnLocation, WrittenColumn>,
    /// Whether [`WrittenColumn::blocks`] stays empty.
    pub are_blocks_discarded: bool,
    /// The indexes of the nodes on whose metadata drive a fault has hit the second label.
    pub damaged_label_nodes: BTreeSet<usize>,
}

impl WriteHistory {
    pub(super) fn append_blocks(&mut self, location: ColumnLocation, data: &[u8]) {
        if self.are_blocks_discarded {
            return;
        }
        let written = self
            .columns
            .get_mut(&location)
            .expect("the header was written");
        written.blocks.extend_from_slice(data);
    }
}

/// Returns `None` unless `data` starts with the header of a data zone.
pub fn decode_zone_header(data: &Bytes) -> Option<(ColumnLocation, ZoneHeader)> {
    let (_, drive, zone, header): (ClusterId, DriveId, ZoneId, ZoneHeader) =
        decode_record(b"SHGLZONE", &data[..BLOCK_SIZE_BYTES]).ok()?;
    let allocation = header.allocation;
    Some((
        ColumnLocation {
            drive,
            zone,
            allocation,
        },
        header,
    ))
}
