//! The ranges of a file that the kernel has cached as holes. It does no I/O.
//!
//! Write-back sends whole pages. Omitting the parts of a hole that are still zero lets several mounts
//! fill adjacent ranges of a new file through mappings.

use bytes::Bytes;
use rangemap::RangeSet;

/// Above this count, the shorter half of the ranges is forgotten.
const MAX_RANGE_COUNT: usize = 4096;

#[derive(Default)]
pub struct CachedHoles(RangeSet<u64>);

impl CachedHoles {
    /// Records bytes that enter the kernel's cache. A read returns each hole in buffers of its own.
    pub fn record_fill(&mut self, mut offset: u64, buffers: &[Bytes]) {
        for buffer in buffers.iter().filter(|buffer| !buffer.is_empty()) {
            let range = offset..offset + buffer.len() as u64;
            offset = range.end;
            match shinglefs_client::is_hole(buffer) {
                true => self.0.insert(range),
                false => self.0.remove(range),
            }
        }
        self.limit_range_count();
    }

    /// Records a write-back, and returns the zeros at both ends of each hole in it. The zeros between
    /// stores are written, because every gap would cost an extent.
    pub fn record_write_back(&mut self, offset: u64, data: &[u8]) -> RangeSet<u64> {
        let request = RangeSet::from_iter(std::iter::once(offset..offset + data.len() as u64));
        let holes = Vec::from_iter(self.0.intersection(&request));
        let mut unchanged_ranges = RangeSet::from_iter(holes.iter().cloned());
        for hole in holes {
            let bytes = &data[(hole.start - offset) as usize..(hole.end - offset) as usize];
            let is_stored = |byte: &u8| *byte != 0;
            let first_index = bytes.iter().position(is_stored);
            if let Some((first, last)) = first_index.zip(bytes.iter().rposition(is_stored)) {
                let stored_range = hole.start + first as u64..hole.start + last as u64 + 1;
                unchanged_ranges.remove(stored_range.clone());
                self.0.remove(stored_range);
            }
        }
        self.limit_range_count();
        unchanged_ranges
    }

    fn limit_range_count(&mut self) {
        if self.0.len() > MAX_RANGE_COUNT {
            let mut ranges = Vec::from_iter(std::mem::take(&mut self.0));
            ranges.sort_by_key(|range| range.end - range.start);
            self.0
                .extend(ranges.drain(ranges.len() - MAX_RANGE_COUNT / 2..));
        }
    }
}
