//! The layout and the two checksums of one block.
//!
//! The inner hash is coded with the payload and is non-linear, so it verifies a decode. The outer
//! CRC is not coded, so a drive can verify a parity block without the other columns.

use std::ops::Range;

use bytes::Bytes;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, Error, FORMAT_VERSION, SegmentId};
use twox_hash::XxHash3_64;

pub(crate) type Block = [u8; BLOCK_SIZE_BYTES];

/// The payload and its hash. The outer trailer follows.
pub(crate) const CODED_BYTES: usize = BLOCK_PAYLOAD_BYTES + size_of::<u64>();
const CRC_OFFSET: usize = BLOCK_SIZE_BYTES - size_of::<u32>();
/// The format version and two reserved bytes.
const VERSION_FIELD: [u8; CRC_OFFSET - CODED_BYTES] = (FORMAT_VERSION as u32).to_le_bytes();

/// The start of a placeholder, which is otherwise zero and has the complement of its hash.
const PLACEHOLDER_MAGIC: &[u8; 8] = b"SHGLLOST";

/// The identity of a block. Both checksums depend on it, so a misdirected block is detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockAddress {
    pub segment: SegmentId,
    pub column: u8,
    pub block: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{} column {} block {} is truncated or fails its hash",
    address.segment, address.column, address.block
)]
pub struct CorruptBlock {
    pub address: BlockAddress,
}

impl BlockAddress {
    fn compute_seed(self) -> u64 {
        let mut identity = [0; 13];
        identity[..8].copy_from_slice(&self.segment.0.to_le_bytes());
        identity[8..12].copy_from_slice(&self.block.to_le_bytes());
        identity[12] = self.column;
        XxHash3_64::oneshot(&identity)
    }
}

fn compute_hash(address: BlockAddress, block: &Block) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(address.compute_seed(), &block[..BLOCK_PAYLOAD_BYTES])
        .to_le_bytes()
}

fn compute_crc(address: BlockAddress, block: &Block) -> [u8; 4] {
    (crc_fast::crc32_iscsi(&block[..CRC_OFFSET]) ^ address.compute_seed() as u32).to_le_bytes()
}

pub(crate) fn write_hash(address: BlockAddress, block: &mut Block) {
    let hash = compute_hash(address, block);
    block[BLOCK_PAYLOAD_BYTES..CODED_BYTES].copy_from_slice(&hash);
}

pub(crate) fn verify_hash(address: BlockAddress, block: &Block) -> bool {
    block[BLOCK_PAYLOAD_BYTES..CODED_BYTES] == compute_hash(address, block)
}

pub(crate) fn write_outer_trailer(address: BlockAddress, block: &mut Block) {
    block[CODED_BYTES..CRC_OFFSET].copy_from_slice(&VERSION_FIELD);
    let crc = compute_crc(address, block);
    block[CRC_OFFSET..].copy_from_slice(&crc);
}

/// Sets the format version and the outer CRC of each of `blocks`, which start at `first`.
pub fn add_outer_trailers(first: BlockAddress, mut blocks: Vec<u8>) -> Bytes {
    for (block, bytes) in (first.block..).zip(blocks.as_chunks_mut().0) {
        write_outer_trailer(BlockAddress { block, ..first }, bytes);
    }
    blocks.into()
}

fn verify_outer_trailer(address: BlockAddress, block: &Block) -> bool {
    block[CODED_BYTES..CRC_OFFSET] == VERSION_FIELD
        && block[CRC_OFFSET..] == compute_crc(address, block)
}

/// Returns the index of the first of `blocks`, which start at `first`, that fails its outer CRC.
pub fn find_crc_failure(first: BlockAddress, blocks: &[u8]) -> Option<u32> {
    let mut blocks = (first.block..).zip(blocks.as_chunks().0);
    let failure = blocks
        .find(|&(block, bytes)| !verify_outer_trailer(BlockAddress { block, ..first }, bytes));
    failure.map(|(block, _)| block)
}

/// Checks the length, format version and outer CRC of `block`, and on a data column its hash.
/// A placeholder fails.
pub fn verify_block(address: BlockAddress, data_column_count: u8, block: &[u8]) -> bool {
    <&Block>::try_from(block).is_ok_and(|block| {
        verify_outer_trailer(address, block)
            && match address.column < data_column_count {
                true => verify_hash(address, block),
                false => !is_placeholder(address, block),
            }
    })
}

/// Returns what a rebuilt column stores for a block that cannot be decoded. It passes the outer
/// CRC, but neither it nor a block that is decoded from it passes a hash.
pub fn create_placeholder(address: BlockAddress) -> [u8; BLOCK_SIZE_BYTES] {
    let mut block = [0; BLOCK_SIZE_BYTES];
    block[..PLACEHOLDER_MAGIC.len()].copy_from_slice(PLACEHOLDER_MAGIC);
    let wrong_hash = compute_hash(address, &block).map(|byte| !byte);
    block[BLOCK_PAYLOAD_BYTES..CODED_BYTES].copy_from_slice(&wrong_hash);
    write_outer_trailer(address, &mut block);
    block
}

pub fn is_placeholder(address: BlockAddress, block: &[u8]) -> bool {
    block.starts_with(PLACEHOLDER_MAGIC) && block == create_placeholder(address)
}

/// Fails if one of `blocks`, which start at `first`, has another format version and a valid outer
/// CRC. Such a block is not corrupt, and must be neither interpreted nor rebuilt.
pub fn check_block_versions(first: BlockAddress, blocks: &[u8]) -> Result<(), Error> {
    for (index, block) in (0..).zip(blocks.as_chunks::<BLOCK_SIZE_BYTES>().0) {
        let version = u16::from_le_bytes([block[CODED_BYTES], block[CODED_BYTES + 1]]);
        let address = BlockAddress {
            block: first.block.wrapping_add(index),
            ..first
        };
        if version != FORMAT_VERSION && block[CRC_OFFSET..] == compute_crc(address, block) {
            let reason = format!(
                "{} column {} block {}: the format version is {version}, expected {FORMAT_VERSION}",
                address.segment, address.column, address.block
            );
            return Err(Error::InvalidRequest { reason });
        }
    }
    Ok(())
}

/// Verifies the block that holds the start of `payload`, and removes that block's part from the
/// range. Returns where that part is in `blocks`.
fn take_verified_part(
    first: BlockAddress,
    blocks: &[u8],
    payload: &mut Range<usize>,
) -> Result<Range<usize>, CorruptBlock> {
    let (index, offset) = (
        payload.start / BLOCK_PAYLOAD_BYTES,
        payload.start % BLOCK_PAYLOAD_BYTES,
    );
    let address = BlockAddress {
        block: first.block.wrapping_add(index as u32),
        ..first
    };
    let block = blocks.as_chunks().0.get(index);
    if !block.is_some_and(|block| verify_hash(address, block)) {
        return Err(CorruptBlock { address });
    }
    let length_bytes = payload.len().min(BLOCK_PAYLOAD_BYTES - offset);
    payload.start += length_bytes;
    let start = index * BLOCK_SIZE_BYTES + offset;
    Ok(start..start + length_bytes)
}

/// Appends payload bytes `skip_bytes..skip_bytes + length_bytes` of `blocks` to `output`.
///
/// `blocks` are consecutive blocks of a data column, starting at `first`. Only the blocks that the
/// range touches are verified. The error names the first of them that is corrupt or beyond the end
/// of `blocks`; `output` is then unchanged.
pub fn extract_payload(
    first: BlockAddress,
    blocks: &[u8],
    skip_bytes: usize,
    length_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<(), CorruptBlock> {
    let original_length = output.len();
    output.reserve(length_bytes.min(blocks.len()));
    let mut payload = skip_bytes..skip_bytes + length_bytes;
    while !payload.is_empty() {
        let part = take_verified_part(first, blocks, &mut payload)
            .inspect_err(|_| output.truncate(original_length))?;
        output.extend_from_slice(&blocks[part]);
    }
    Ok(())
}

/// Returns what [`extract_payload`] appends, in the memory of `blocks` unless that is shared.
pub fn convert_to_payload(
    first: BlockAddress,
    blocks: Bytes,
    skip_bytes: usize,
    length_bytes: usize,
) -> Result<Bytes, CorruptBlock> {
    let mut buffer = Vec::from(blocks);
    let mut payload = skip_bytes..skip_bytes + length_bytes;
    while !payload.is_empty() {
        let target = payload.start - skip_bytes;
        let part = take_verified_part(first, &buffer, &mut payload)?;
        buffer.copy_within(part, target);
    }
    buffer.truncate(length_bytes);
    Ok(buffer.into())
}
