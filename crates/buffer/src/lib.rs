//! Memory operations on bulk data, whose cost is that of cache misses (`journal/host-cost.md`).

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

/// Starts to load `data` into the cache. Hardware prefetchers stop at each 4 KiB boundary.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_bytes(data: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        const CACHE_LINE_BYTES: usize = 64;
        for line in data.chunks(CACHE_LINE_BYTES) {
            // SAFETY: every x86-64 CPU has SSE, and a prefetch has no visible effect.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) }
        }
    }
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
