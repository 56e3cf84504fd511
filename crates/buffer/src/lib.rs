//! Buffers that pass between a socket and a drive without a copy.

use bytes::{Buf, BufMut, BytesMut};

/// Satisfies `O_DIRECT` on every supported drive.
const ALIGNMENT_BYTES: usize = 4096;

pub fn is_aligned(data: &[u8]) -> bool {
    data.as_ptr().addr().is_multiple_of(ALIGNMENT_BYTES)
        && data.len().is_multiple_of(ALIGNMENT_BYTES)
}

/// Returns an empty buffer at an aligned address. Nothing zeroes its capacity, and the allocator
/// keeps freed memory mapped, so it costs as little as a pooled buffer.
pub fn allocate_aligned(capacity_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity_bytes + ALIGNMENT_BYTES);
    buffer.put_bytes(0, buffer.as_ptr().align_offset(ALIGNMENT_BYTES));
    buffer.advance(buffer.len());
    buffer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligned_buffer_stays_aligned_when_filled() {
        for block_count in [1, 2, 3, 256, 2048] {
            let mut buffer = allocate_aligned(block_count * ALIGNMENT_BYTES);
            buffer.put_bytes(7, block_count * ALIGNMENT_BYTES);
            let data = buffer.freeze();
            assert_eq!(data.len(), block_count * ALIGNMENT_BYTES);
            assert!(is_aligned(&data) && !is_aligned(&data[1..]) && !is_aligned(&data[..1]));
        }
    }
}
