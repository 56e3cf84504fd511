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

    /// Appends one block to `cell` for each of the `trailers`.
    fn interleave_trailers(mut self, trailers: Bytes, cell: &mut Vec<Bytes>) {
        for start in (0..trailers.len()).step_by(TRAILER_BYTES) {
            self.advance(BLOCK_PAYLOAD_BYTES, |piece, range| {
                cell.push(piece.slice(range))
            });
            cell.push(trailers.slice(start..start + TRAILER_BYTES));
        }
    }
}

/// Encodes a stripe in steps of about a millisecond, between which an async caller can yield.
pub struct StripeEncoder<'a> {
    segment: SegmentId,
    code: &'static Code,
    remaining_blocks: Range<u32>,
    /// One for each data cell.
    cursors: Vec<PieceCursor<'a>>,
    cells: Vec<Vec<Bytes>>,
}

impl<'a> StripeEncoder<'a> {
    /// Prepares the k+2 cells, of `cell_block_count` blocks each, that store the concatenated `pieces`.
    /// The bytes are laid out contiguously, cell 0 first, and padded with zeros.
    ///
    /// # Panics
    /// If `data_column_count` is outside `1..=8` or the pieces exceed the payload of the data cells.
    pub fn new(
        segment: SegmentId,
        first_block: u32,
        cell_block_count: u32,
        data_column_count: u8,
        pieces: &'a [Bytes],
    ) -> Self {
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
        let mut cursors = Vec::with_capacity(data_cell_count);
        for _ in 0..data_cell_count {
            cursors.push(next_cursor);
            next_cursor.advance(cell_payload_bytes, |_, _| {});
        }
        Self {
            segment,
            code,
            remaining_blocks: first_block..first_block + cell_block_count,
            cursors,
            cells: vec![Vec::new(); data_cell_count + PARITY_COLUMN_COUNT],
        }
    }

    /// Encodes the blocks of one parity buffer. Returns whether any remain.
    pub fn encode_step(&mut self) -> bool {
        let block_count = self
            .remaining_blocks
            .len()
            .min(PARITY_BUFFER_BYTES / BLOCK_SIZE_BYTES);
        let first_block = self.remaining_blocks.start;
        let end_block = first_block + block_count as u32;
        let (cell_starts, data_cell_count) = (self.cursors.clone(), self.cursors.len());
        let create_trailers = |_| Vec::with_capacity(block_count * TRAILER_BYTES);
        let mut trailers: Vec<Vec<u8>> = (0..data_cell_count).map(create_trailers).collect();
        let mut parity_buffers: [Vec<u8>; PARITY_COLUMN_COUNT] =
            std::array::from_fn(|_| Vec::with_capacity(block_count * BLOCK_SIZE_BYTES));
        let mut parity = [[0; BLOCK_SIZE_BYTES]; PARITY_COLUMN_COUNT];
        let tile_block_count = block_count.min(TILE_BLOCK_COUNT as usize);
        let mut tile_bytes =
            Vec::with_capacity(data_cell_count * tile_block_count * BLOCK_SIZE_BYTES);
        let get_address = |column: usize, block| BlockAddress {
            segment: self.segment,
            column: column as u8,
            block,
        };

        for tile_start in (first_block..end_block).step_by(TILE_BLOCK_COUNT as usize) {
            let tile = tile_start..end_block.min(tile_start.saturating_add(TILE_BLOCK_COUNT));
            tile_bytes.clear();
            for (column, (trailers, cursor)) in
                trailers.iter_mut().zip(&mut self.cursors).enumerate()
            {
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
                self.code
                    .compute_parity(&data[..data_cell_count], &mut parity);
                for (column, (buffer, block)) in
                    (data_cell_count..).zip(parity_buffers.iter_mut().zip(&mut parity))
                {
                    write_outer_trailer(get_address(column, index), block);
                    buffer.extend_from_slice(block);
                }
            }
        }

        let (data_cells, parity_cells) = self.cells.split_at_mut(data_cell_count);
        for ((cell, start), trailers) in data_cells.iter_mut().zip(cell_starts).zip(trailers) {
            start.interleave_trailers(trailers.into(), cell);
        }
        for (cell, buffer) in parity_cells.iter_mut().zip(parity_buffers) {
            cell.push(buffer.into());
        }
        self.remaining_blocks.start = end_block;
        !self.remaining_blocks.is_empty()
    }

    /// Encodes the remaining blocks. Each cell is the concatenation of its buffers.
    pub fn into_cells(mut self) -> Vec<Vec<Bytes>> {
        while !self.remaining_blocks.is_empty() {
            self.encode_step();
        }
        self.cells
    }
}

/// Runs a [`StripeEncoder`] to completion.
pub fn encode_stripe(
    segment: SegmentId,
    first_block: u32,
    cell_block_count: u32,
    data_column_count: u8,
    pieces: &[Bytes],
) -> Vec<Vec<Bytes>> {
    StripeEncoder::new(
        segment,
        first_block,
        cell_block_count,
        data_column_count,
        pieces,
    )
    .into_cells()
}
