//! What the production code has written to, flushed on and reset on the data drives.
//!
//! No injected fault changes it, so the audit can tell a defect from damage.

use std::collections::BTreeMap;

use bytes::Bytes;
use shinglefs_erasure::{BlockAddress, verify_block};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ClusterId, DriveId, SegmentId, ZoneId};
use shinglefs_storage::ZoneHeader;
use shinglefs_zone::Emulator;
use shinglefs_zone::record::decode_record;

pub struct WrittenColumn {
    pub header: ZoneHeader,
    pub node_index: usize,
    pub emulator: Emulator,
    /// The blocks after the zone header. A reset discards them.
    pub blocks: Vec<u8>,
    pub flushed_block_count: u32,
    /// The [`Observer::generate_id`](super::observer::Observer::generate_id) of the first reset.
    pub reset_id: Option<u64>,
}

/// The original bytes, and the indexes of the flipped bits.
type DamagedBlock = (Vec<u8>, Vec<u32>);

#[derive(Default)]
pub struct WriteHistory {
    pub columns: BTreeMap<ColumnLocation, WrittenColumn>,
    /// The original of each parity block that a fault changed under a valid CRC, by segment, column
    /// and block. Only scrub can detect that damage, so a move of the column copies it.
    original_parity: BTreeMap<(SegmentId, u8, u32), DamagedBlock>,
}

impl WriteHistory {
    /// Keeps damage under the CRC of `block` out of the history of later copies, unless the block
    /// has a hash that a copy must verify.
    pub(super) fn record_damage_under_crc(
        &mut self,
        location: ColumnLocation,
        block: u32,
        bit: u32,
    ) {
        let written = &self.columns[&location];
        let (segment, column) = (written.header.segment, written.header.column);
        let address = BlockAddress {
            segment,
            column,
            block,
        };
        if let Some(bytes) = written.blocks.chunks(BLOCK_SIZE_BYTES).nth(block as usize)
            && !verify_block(address, u8::MAX, bytes)
        {
            let entry = self.original_parity.entry((segment, column, block));
            entry.or_insert((bytes.to_vec(), Vec::new())).1.push(bit);
        }
    }

    pub(super) fn append_blocks(&mut self, location: ColumnLocation, data: &[u8]) {
        let written = self
            .columns
            .get_mut(&location)
            .expect("the header was written");
        for bytes in data.chunks(BLOCK_SIZE_BYTES) {
            let block = (written.blocks.len() / BLOCK_SIZE_BYTES) as u32;
            let key = (written.header.segment, written.header.column, block);
            let original = self.original_parity.get(&key).filter(|(original, bits)| {
                let is_flipped = |bit: &u32| {
                    (original[*bit as usize / 8] ^ bytes[*bit as usize / 8]) >> (bit % 8) & 1 == 1
                };
                (0..8 * BLOCK_SIZE_BYTES as u32 - u32::BITS)
                    .filter(is_flipped)
                    .all(|bit| bits.contains(&bit))
            });
            written
                .blocks
                .extend_from_slice(original.map_or(bytes, |(original, _)| original));
        }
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
