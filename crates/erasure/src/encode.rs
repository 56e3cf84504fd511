//! Builds the cells of one stripe.
//!
//! A data cell refers to the caller's buffers, so only parity and trailers take new memory. They
//! are computed on a copy of a few codewords at a time, which stays in the CPU cache.

use std::ops::Range;

use bytes::Bytes;
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, SegmentId,
};

use crate::block::{BlockAddress, write_hash, write_outer_trailer};
use crate::code::Code;

/// Consecutive blocks that are built in one cell before the next cell. Longer runs help the
/// hardware prefetcher; a tile of all columns must fit the L2 cache (`journal/block-format.md`).
const TILE_BLOCK_COUNT: u32 = 8;

/// Parity buffers are as large as those of writes, so that the heap does not fragment.
const PARITY_BUFFER_BYTES: usize = 1 << 20;
const TRAILER_BYTES: usize = BLOCK_SIZE_BYTES - BLOCK_PAYLOAD_BYTES;

static PADDING: Bytes = Bytes::from_static(&[0; BLOCK_PAYLOAD_BYTES]);

/// A read position in the concatenation of `pieces` and unlimited padding.
#[derive(Clone, Copy)]
struct PieceCursor<'a> {
    pieces: &'a [Bytes],
    offset: usize,
}

impl PieceCursor<'_> {
    /// Passes the next `length_bytes` bytes to `consume`, as non-empty ranges of buffers.
    fn advance(&mut self, mut length_bytes: usize, mut consume: impl FnMut(&Bytes, Range<usize>)) {
        while length_bytes > 0 {
            let piece = self.pieces.first().unwrap_or(&PADDING);
            let range = self.offset..piece.len().min(self.offset + length_bytes);
            length_bytes -= range.len();
            self.offset = range.end;
            if self.offset == piece.len() || self.pieces.is_empty() {
                self.pieces.split_off_first();
                self.offset = 0;
            }
            if !range.is_empty() {
                consume(piece, range);
            }
        }
    }

    /// Returns a cell that has one block for each of the `trailers`.
    fn interleave_trailers(mut self, trailers: Bytes) -> Vec<Bytes> {
        let mut cell = Vec::with_capacity(2 * trailers.len() / TRAILER_BYTES + 16);
        for start in (0..trailers.len()).step_by(TRAILER_BYTES) {
            self.advance(BLOCK_PAYLOAD_BYTES, |piece, range| {
                cell.push(piece.slice(range))
            });
            cell.push(trailers.slice(start..start + TRAILER_BYTES));
        }
        cell
    }
}

/// Returns the k+2 cells, of `cell_block_count` blocks each, that store the concatenated `pieces`.
///
/// The bytes are laid out contiguously, cell 0 first, and padded with zeros. Each cell is the
/// concatenation of its buffers.
///
/// # Panics
/// If `data_column_count` is outside `1..=8` or the pieces exceed the payload of the data cells.
pub fn encode_stripe(
    segment: SegmentId,
    first_block: u32,
    cell_block_count: u32,
    data_column_count: u8,
    pieces: &[Bytes],
) -> Vec<Vec<Bytes>> {
    let code = Code::get(data_column_count)
        .unwrap_or_else(|| panic!("data_column_count={data_column_count} is outside 1..=8"));
    let data_cell_count = usize::from(data_column_count);
    let cell_payload_bytes = cell_block_count as usize * BLOCK_PAYLOAD_BYTES;
    let length_bytes: usize = pieces.iter().map(Bytes::len).sum();
    assert!(
        length_bytes <= data_cell_count * cell_payload_bytes,
        "{segment}: length_bytes={length_bytes} exceeds {data_cell_count} cells of {cell_payload_bytes} bytes"
    );

    let mut next_cursor = PieceCursor { pieces, offset: 0 };
    let mut cell_starts = Vec::with_capacity(data_cell_count);
    for _ in 0..data_cell_count {
        cell_starts.push(next_cursor);
        next_cursor.advance(cell_payload_bytes, |_, _| {});
    }
    let mut cursors = cell_starts.clone();
    let cell_bytes = cell_block_count as usize * BLOCK_SIZE_BYTES;
    let create_trailers = |_| Vec::with_capacity(cell_block_count as usize * TRAILER_BYTES);
    let mut trailers: Vec<Vec<u8>> = (0..data_cell_count).map(create_trailers).collect();
    let mut parity_cells: [Vec<Vec<u8>>; PARITY_COLUMN_COUNT] = std::array::from_fn(|_| {
        let starts = (0..cell_bytes).step_by(PARITY_BUFFER_BYTES);
        starts
            .map(|start| Vec::with_capacity(PARITY_BUFFER_BYTES.min(cell_bytes - start)))
            .collect()
    });
    let mut parity = [[0; BLOCK_SIZE_BYTES]; PARITY_COLUMN_COUNT];
    let tile_block_count = TILE_BLOCK_COUNT.min(cell_block_count) as usize;
    let mut tile_bytes = Vec::with_capacity(data_cell_count * tile_block_count * BLOCK_SIZE_BYTES);

    let end_block = first_block + cell_block_count;
    for tile_start in (first_block..end_block).step_by(TILE_BLOCK_COUNT as usize) {
        let tile = tile_start..end_block.min(tile_start.saturating_add(TILE_BLOCK_COUNT));
        let get_address = |column: usize, block| BlockAddress {
            segment,
            column: column as u8,
            block,
        };
        tile_bytes.clear();
        for (column, (trailers, cursor)) in trailers.iter_mut().zip(&mut cursors).enumerate() {
            for index in tile.clone() {
                cursor.advance(BLOCK_PAYLOAD_BYTES, |piece, range| {
                    tile_bytes.extend_from_slice(&piece[range]);
                });
                tile_bytes.extend_from_slice(&[0; TRAILER_BYTES]);
                let block = tile_bytes.last_chunk_mut().expect("a block was appended");
                write_hash(get_address(column, index), block);
                write_outer_trailer(get_address(column, index), block);
                trailers.extend_from_slice(&block[BLOCK_PAYLOAD_BYTES..]);
            }
        }
        let (blocks, _) = tile_bytes.as_chunks::<BLOCK_SIZE_BYTES>();
        for (row, index) in tile.clone().enumerate() {
            let mut data: [&[u8]; MAX_DATA_COLUMN_COUNT] = Default::default();
            for (block, column_blocks) in data.iter_mut().zip(blocks.chunks(tile.len())) {
                *block = &column_blocks[row];
            }
            code.compute_parity(&data[..data_cell_count], &mut parity);
            let buffer_index =
                (index - first_block) as usize * BLOCK_SIZE_BYTES / PARITY_BUFFER_BYTES;
            for (column, (cell, block)) in
                (data_cell_count..).zip(parity_cells.iter_mut().zip(&mut parity))
            {
                write_outer_trailer(get_address(column, index), block);
                cell[buffer_index].extend_from_slice(block);
            }
        }
    }
    std::iter::zip(cell_starts, trailers)
        .map(|(cursor, trailers)| cursor.interleave_trailers(trailers.into()))
        .chain(parity_cells.map(|cell| cell.into_iter().map(Bytes::from).collect()))
        .collect()
}
