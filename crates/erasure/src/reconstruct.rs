//! Rebuilds the blocks of one column from the other columns.
//!
//! Sources are not verified before a decode. The writer's hash in the result decides, and other
//! column subsets are tried if it fails. This also corrects a parity block that is wrong but has a
//! valid outer CRC. Parity is computed only from data blocks that passed their hashes.

use bytes::Bytes;
use shinglefs_protocol::{
    BLOCK_SIZE_BYTES, Error, MAX_COLUMN_COUNT, MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result,
    SegmentId,
};

use crate::block::{Block, BlockAddress, verify_block, verify_hash, write_outer_trailer};
use crate::code::Code;

/// The available blocks with one block index.
struct Codeword<'a> {
    code: &'static Code,
    segment: SegmentId,
    block: u32,
    data_column_count: u8,
    blocks: &'a [Option<&'a [u8]>],
}

impl Codeword<'_> {
    fn get_address(&self, column: usize) -> BlockAddress {
        BlockAddress {
            segment: self.segment,
            column: column as u8,
            block: self.block,
        }
    }

    /// Returns the verified block of a data column, decoded into `scratch` if necessary.
    fn get_data_block<'a>(&'a self, column: usize, scratch: &'a mut Block) -> Result<&'a Block> {
        let is_correct = |block: &Block| verify_hash(self.get_address(column), block);
        match self.blocks[column].and_then(<[u8]>::first_chunk) {
            Some(block) if is_correct(block) => Ok(block),
            _ if self
                .code
                .decode_block(self.blocks, column, scratch, is_correct) =>
            {
                Ok(scratch)
            }
            _ => Err(self.create_undecodable_error()),
        }
    }

    fn create_undecodable_error(&self) -> Error {
        let is_valid = |&column: &usize| {
            self.blocks[column].is_some_and(|block| {
                verify_block(self.get_address(column), self.data_column_count, block)
            })
        };
        let valid_count = (0..self.blocks.len()).filter(is_valid).count() as u8;
        Error::Undecodable {
            segment: self.segment,
            block: self.block,
            // No k columns decoded, so any further parity block is wrong despite its CRC.
            valid_count: valid_count.min(self.data_column_count - 1),
            required_count: self.data_column_count,
        }
    }
}

/// Rebuilds blocks `first_block..first_block + block_count` of `target_column`, trailers included.
///
/// `columns` has k+2 entries. Each is `None` or holds that column's blocks from `first_block` on,
/// and may be short or partly corrupt: a bad block is an erasure of its own codeword only.
pub fn reconstruct_column(
    segment: SegmentId,
    first_block: u32,
    block_count: u32,
    data_column_count: u8,
    columns: &[Option<Bytes>],
    target_column: u8,
) -> Result<Bytes> {
    let data_block_count = usize::from(data_column_count);
    let target = usize::from(target_column);
    let code = Code::get(data_column_count)
        .filter(|_| columns.len() == data_block_count + PARITY_COLUMN_COUNT)
        .filter(|_| target < columns.len() && first_block.checked_add(block_count).is_some())
        .ok_or_else(|| Error::InvalidRequest {
            reason: format!(
                "cannot reconstruct {segment}: data_column_count={data_column_count}, \
                 column_count={}, target_column={target_column}, first_block={first_block}, \
                 block_count={block_count}",
                columns.len()
            ),
        })?;

    let longest_column_bytes = columns.iter().flatten().map(Bytes::len).max().unwrap_or(0);
    let length_bytes = block_count as usize * BLOCK_SIZE_BYTES;
    let mut output = Vec::with_capacity(length_bytes.min(longest_column_bytes));
    let mut scratch = vec![[0; BLOCK_SIZE_BYTES]; data_block_count];
    let mut parity = [[0; BLOCK_SIZE_BYTES]; PARITY_COLUMN_COUNT];
    for block in first_block..first_block + block_count {
        let range = output.len()..output.len() + BLOCK_SIZE_BYTES;
        let mut blocks = [None; MAX_COLUMN_COUNT];
        for (block, column) in blocks.iter_mut().zip(columns) {
            *block = column.as_ref().and_then(|bytes| bytes.get(range.clone()));
        }
        let blocks = &blocks[..columns.len()];
        let codeword = Codeword {
            code,
            segment,
            block,
            data_column_count,
            blocks,
        };
        if target < data_block_count {
            output.extend_from_slice(codeword.get_data_block(target, &mut scratch[0])?);
        } else {
            let mut data: [&[u8]; MAX_DATA_COLUMN_COUNT] = Default::default();
            for (column, scratch) in scratch.iter_mut().enumerate() {
                data[column] = codeword.get_data_block(column, scratch)?;
            }
            code.compute_parity(&data[..data_block_count], &mut parity);
            output.extend_from_slice(&parity[target - data_block_count]);
        }
        let rebuilt_block = output.last_chunk_mut().expect("a block was appended");
        write_outer_trailer(codeword.get_address(target), rebuilt_block);
    }
    Ok(output.into())
}
