//! Finds the write of an `io_submit` to which a request belongs.
//!
//! The kernel completes a write that extends the file before it submits the next one. So the thread of
//! an append stays in `io_submit`, whose control blocks have the flags and the total length.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::cache::pages::PageCache;
use crate::context::callers::SystemCall;
use crate::context::write_calls::{MAX_RECORD_BYTES, WriteCall, WriteSource, to_append_override};

const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PWRITEV: u16 = 8;
const CONTROL_BLOCK_BYTES: usize = 64;
/// The default of `fs.aio-max-nr`.
const MAX_CONTROL_BLOCK_COUNT: usize = 1 << 16;

pub struct SubmittedRequest {
    pub call: SystemCall,
    pub range: Range<u64>,
    pub data_hash: u64,
    /// Whether its descriptor has `O_APPEND`.
    pub is_append: bool,
    /// Whether `call` has certainly sent it. Otherwise an earlier one may have.
    pub is_awaited: bool,
}

pub fn hash_data(data: &[u8]) -> u64 {
    FxBuildHasher.hash_one(data)
}

impl SubmittedRequest {
    /// Blocks the calling thread. Returns `None` unless the request is known to append, or not to.
    pub fn find_write(&self, cache: &PageCache) -> Option<WriteCall> {
        let is_append = |write: &WriteCall| write.append_override.unwrap_or(self.is_append);
        let mut writes = self.list_writes()?;
        if !self.is_append && !writes.iter().any(|(write, ..)| is_append(write)) {
            return None;
        }
        let mut descriptors = FxHashMap::default();
        writes.retain(|&(_, descriptor, _)| {
            *(descriptors.entry(descriptor))
                .or_insert_with(|| cache.has_descriptor(self.call.caller, descriptor))
        });
        let positioned = (writes.iter())
            .find(|(write, _, offset)| !is_append(write) && self.is_part_of(write, *offset));
        if let Some((write, ..)) = positioned {
            return Some(*write);
        }
        let appends = Vec::from_iter(writes.iter().map(|(write, ..)| *write).filter(is_append));
        let mut candidates =
            (appends.iter()).filter(|write| self.is_part_of(write, self.range.start));
        if let Some(first) = candidates.next() {
            let read_record = |write: &WriteCall| write.read_bytes(0..MAX_RECORD_BYTES + 1);
            let is_confirmed = candidates.all(|other| {
                other.source == first.source || read_record(other) == read_record(first)
            });
            return Some(WriteCall {
                source: first.source.filter(|_| is_confirmed),
                ..*first
            });
        }
        let sizes = cache.state.lock().list_possible_sizes();
        let is_continued = |write: &&WriteCall| {
            self.is_awaited || sizes.iter().any(|offset| self.is_part_of(write, *offset))
        };
        let write = appends.iter().find(is_continued)?;
        Some(WriteCall {
            source: None,
            ..*write
        })
    }

    /// Whether `write` has the request's bytes at their position, if it starts at `offset`.
    fn is_part_of(&self, write: &WriteCall, offset: u64) -> bool {
        let Range { start, end } = self.range;
        offset <= start
            && (write.read_bytes((start - offset) as usize..(end - offset) as usize))
                .is_some_and(|data| hash_data(&data) == self.data_hash)
    }

    /// Returns each write of the call, with its descriptor and offset.
    fn list_writes(&self) -> Option<Vec<(WriteCall, u32, u64)>> {
        let (caller, [_, count, address, ..]) = (self.call.caller, self.call.arguments);
        let length_bytes = MAX_CONTROL_BLOCK_COUNT.min(count as usize) * size_of::<usize>();
        let pointers = caller.read_memory(&[[address as usize, length_bytes]])?;
        let to_buffer = |pointer: &[u8; _]| [usize::from_ne_bytes(*pointer), CONTROL_BLOCK_BYTES];
        let buffers = Vec::from_iter(pointers.as_chunks().0.iter().map(to_buffer));
        // The kernel submits the blocks before an invalid pointer.
        let read_blocks = |buffers: &[[usize; 2]]| {
            let valid_blocks = buffers
                .chunks(1)
                .map_while(|buffer| caller.read_memory(buffer));
            caller
                .read_memory(buffers)
                .unwrap_or_else(|| valid_blocks.flatten().collect())
        };
        let blocks = Vec::from_iter(
            buffers
                .chunks(libc::UIO_MAXIOV as usize)
                .flat_map(read_blocks),
        );
        Some(
            (blocks.as_chunks().0.iter())
                .filter_map(|block| self.parse_block(block))
                .collect(),
        )
    }

    /// Reads a `struct iocb` of a little-endian host.
    fn parse_block(&self, block: &[u8; CONTROL_BLOCK_BYTES]) -> Option<(WriteCall, u32, u64)> {
        let [
            _,
            key_and_flags,
            command_and_descriptor,
            address,
            count,
            offset,
        ] = std::array::from_fn(|index| u64::from_le_bytes(block.as_chunks().0[index]));
        let is_vectored = match command_and_descriptor as u16 {
            IOCB_CMD_PWRITE => false,
            IOCB_CMD_PWRITEV => true,
            _ => return None,
        };
        let write = WriteCall {
            caller: self.call.caller,
            append_override: to_append_override(key_and_flags >> 32),
            is_asynchronous: true,
            source: Some(WriteSource {
                address: address as usize,
                count: count as usize,
                is_vectored,
            }),
        };
        Some((write, (command_and_descriptor >> 32) as u32, offset))
    }
}
