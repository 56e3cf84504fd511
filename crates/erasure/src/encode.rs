//! Builds the cells of one stripe.
//!
//! The stripe is built a few codewords at a time, so each block is copied, hashed, coded and
//! checksummed while it is in the CPU cache, and each output byte is written to memory once.

use bytes::Bytes;
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, SegmentId,
};

use crate::block::{Block, BlockAddress, write_hash, write_outer_trailer};
use crate::code::Code;

/// Consecutive blocks that are built in one cell before the next cell. Longer runs help the
/// hardware prefetcher; a tile of all columns must fit the L2 cache (`journal/block-format.md`).
const TILE_BLOCK_COUNT: u32 = 8;

/// A read position in the concatenation of `pieces`.
#[derive(Clone, Copy)]
struct PieceCursor<'a> {
    current: &'a [u8],
    pieces: &'a [Bytes],
}

impl PieceCursor<'_> {
    /// Passes the next `length_bytes` bytes, or as many as remain, to `consume`.
    fn advance(&mut self, mut length_bytes: usize, mut consume: impl FnMut(&[u8])) {
        loop {
            let (head, tail) = self.current.split_at(length_bytes.min(self.current.len()));
            consume(head);
            self.current = tail;
            length_bytes -= head.len();
            match self.pieces.split_first() {
                Some((next, rest)) if length_bytes > 0 => {
                    (self.current, self.pieces) = (next, rest)
                }
                _ => return,
            }
        }
    }
}

/// Returns the k+2 cells, of `cell_block_count` blocks each, that store the concatenated `pieces`.
///
/// The bytes are laid out contiguously, cell 0 first, and padded with zeros.
///
/// # Panics
/// If `data_column_count` is outside `1..=8` or the pieces exceed the payload of the data cells.
pub fn encode_stripe(
    segment: SegmentId,
    first_block: u32,
    cell_block_count: u32,
    data_column_count: u8,
    pieces: &[Bytes],
) -> Vec<Bytes> {
    let code = Code::get(data_column_count)
        .unwrap_or_else(|| panic!("data_column_count={data_column_count} is outside 1..=8"));
    let data_cell_count = usize::from(data_column_count);
    let cell_payload_bytes = cell_block_count as usize * BLOCK_PAYLOAD_BYTES;
    let length_bytes: usize = pieces.iter().map(Bytes::len).sum();
    assert!(
        length_bytes <= data_cell_count * cell_payload_bytes,
        "{segment}: length_bytes={length_bytes} exceeds {data_cell_count} cells of {cell_payload_bytes} bytes"
    );

    let mut next_cursor = PieceCursor {
        current: &[],
        pieces,
    };
    let mut cursors = Vec::with_capacity(data_cell_count);
    for _ in 0..data_cell_count {
        cursors.push(next_cursor);
        next_cursor.advance(cell_payload_bytes, |_| {});
    }
    let mut cells: Vec<Vec<u8>> = (0..data_cell_count + PARITY_COLUMN_COUNT)
        .map(|_| Vec::with_capacity(cell_block_count as usize * BLOCK_SIZE_BYTES))
        .collect();
    let (data_cells, parity_cells) = cells.split_at_mut(data_cell_count);
    let mut parity = [[0; BLOCK_SIZE_BYTES]; PARITY_COLUMN_COUNT];

    let end_block = first_block + cell_block_count;
    for tile_start in (first_block..end_block).step_by(TILE_BLOCK_COUNT as usize) {
        let tile = tile_start..end_block.min(tile_start.saturating_add(TILE_BLOCK_COUNT));
        let get_address = |column: usize, block| BlockAddress {
            segment,
            column: column as u8,
            block,
        };
        for (column, (cell, cursor)) in data_cells.iter_mut().zip(&mut cursors).enumerate() {
            for index in tile.clone() {
                let block_end = cell.len() + BLOCK_SIZE_BYTES;
                cursor.advance(BLOCK_PAYLOAD_BYTES, |bytes| cell.extend_from_slice(bytes));
                cell.resize(block_end, 0);
                let block: &mut Block = cell.last_chunk_mut().expect("a block was appended");
                write_hash(get_address(column, index), block);
                write_outer_trailer(get_address(column, index), block);
            }
        }
        for index in tile {
            let offset = (index - first_block) as usize * BLOCK_SIZE_BYTES;
            let mut data: [&[u8]; MAX_DATA_COLUMN_COUNT] = Default::default();
            for (block, cell) in data.iter_mut().zip(data_cells.iter()) {
                *block = &cell[offset..offset + BLOCK_SIZE_BYTES];
            }
            code.compute_parity(&data[..data_cell_count], &mut parity);
            for (column, (cell, block)) in
                (data_cell_count..).zip(parity_cells.iter_mut().zip(&mut parity))
            {
                write_outer_trailer(get_address(column, index), block);
                cell.extend_from_slice(block);
            }
        }
    }
    cells.into_iter().map(Bytes::from).collect()
}
