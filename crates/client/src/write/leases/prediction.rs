//! Predicts the next writes through one handle, so that one grant covers them. It does no I/O.

use std::ops::Range;

use rangemap::RangeSet;

/// A prediction is this many times as long as the run of writes that it continues.
const GROWTH_FACTOR: u64 = 8;
const MAX_SEQUENTIAL_BYTES: u64 = 256 << 20;
const MAX_STRIDE_COUNT: u64 = 1024;
/// Fewer random offsets often have a common divisor by chance.
const MIN_LATTICE_WRITE_COUNT: u64 = 8;
/// After this many predicted rows that were not granted, other mounts probably write the same rows.
const MAX_LATTICE_MISS_COUNT: u32 = 4;

/// Rows of equal length whose offsets differ by multiples of a stride, in any order: those of one rank, if
/// ranks take the rows of an array in turn.
#[derive(Default)]
struct Lattice {
    length_bytes: u64,
    /// The greatest common divisor of the distances.
    stride_bytes: u64,
    first_offset: u64,
    last_offset: u64,
    write_count: u64,
    /// The span of each prediction.
    predicted_ranges: RangeSet<u64>,
    miss_count: u32,
}

impl Lattice {
    fn record_write(&mut self, range: &Range<u64>) {
        let (offset, length_bytes) = (range.start, range.end - range.start);
        if length_bytes != self.length_bytes {
            *self = Self {
                length_bytes,
                first_offset: offset,
                last_offset: offset,
                ..Self::default()
            };
        }
        let mut remainder = offset.abs_diff(self.first_offset);
        while remainder > 0 {
            (self.stride_bytes, remainder) = (remainder, self.stride_bytes % remainder);
        }
        self.first_offset = self.first_offset.min(offset);
        self.last_offset = self.last_offset.max(offset);
        self.write_count += 1;
    }

    /// Returns the rows around `offset`, whose write has no lease.
    fn predict_ranges(&mut self, offset: u64) -> Vec<Range<u64>> {
        let is_miss = self.predicted_ranges.contains(&offset);
        self.miss_count = self.miss_count.saturating_add(is_miss.into());
        if self.stride_bytes <= self.length_bytes
            || self.length_bytes == 0
            || self.write_count < MIN_LATTICE_WRITE_COUNT
            || self.miss_count > MAX_LATTICE_MISS_COUNT
        {
            return Vec::new();
        }
        let row_count = MAX_STRIDE_COUNT.min(GROWTH_FACTOR * self.write_count);
        let radius_bytes = self.stride_bytes.saturating_mul(row_count / 2);
        let start = offset - radius_bytes.min(offset - self.first_offset);
        let end = offset + radius_bytes.min(self.last_offset - offset);
        self.predicted_ranges.insert(start..end + 1);
        let offsets = (start..=end).step_by(self.stride_bytes as usize);
        Vec::from_iter(offsets.map(|offset| offset..offset + self.length_bytes))
    }
}

#[derive(Default)]
pub(crate) struct WritePattern {
    lattice: Lattice,
    last_range: Range<u64>,
    /// The distance between the starts of the last two writes, or 0 if they are adjacent.
    stride_bytes: u64,
    /// Of the writes that have continued the pattern.
    run_count: u64,
    run_bytes: u64,
}

impl WritePattern {
    pub fn record_write(&mut self, range: &Range<u64>) {
        self.lattice.record_write(range);
        let last_range = std::mem::replace(&mut self.last_range, range.clone());
        let stride_bytes = match range.start == last_range.end {
            true => Some(0),
            false => (range.start.checked_sub(last_range.start)).filter(|distance| *distance > 0),
        };
        if stride_bytes == Some(self.stride_bytes) && !last_range.is_empty() {
            self.run_count += 1;
            self.run_bytes += range.end - range.start;
        } else {
            (self.stride_bytes, self.run_count, self.run_bytes) = (stride_bytes.unwrap_or(0), 0, 0);
        }
    }

    /// Returns the ranges that are expected after the last write, which has no lease.
    pub fn predict_ranges(&mut self) -> Vec<Range<u64>> {
        let Range { start, end } = self.last_range;
        if self.run_count == 0 {
            return self.lattice.predict_ranges(start);
        } else if self.stride_bytes == 0 {
            let length_bytes = MAX_SEQUENTIAL_BYTES.min(GROWTH_FACTOR * self.run_bytes);
            return Vec::from_iter((length_bytes > 0).then_some(end..end + length_bytes));
        }
        (1..=MAX_STRIDE_COUNT.min(GROWTH_FACTOR * self.run_count))
            .map(|index| start + index * self.stride_bytes..end + index * self.stride_bytes)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn predict_after(offsets: &[u64]) -> Vec<(u64, u64)> {
        let mut pattern = WritePattern::default();
        for offset in offsets {
            pattern.record_write(&(*offset..offset + 10));
        }
        let ranges = pattern.predict_ranges().into_iter();
        ranges.map(|range| (range.start, range.end)).collect()
    }

    /// Returns how many writes of the shuffled `rows` need a request, and how many other rows are predicted.
    /// The predicted rows are granted if `is_granted`.
    fn count_requests(mut rows: Vec<u64>, is_granted: bool) -> (usize, usize) {
        rows.sort_by_key(|row| twox_hash::XxHash3_64::oneshot(&row.to_le_bytes()));
        let (mut pattern, mut predicted, mut request_count) =
            (WritePattern::default(), BTreeSet::new(), 0);
        for row in &rows {
            pattern.record_write(&(row * 10..row * 10 + 10));
            if !(is_granted && predicted.contains(row)) {
                request_count += 1;
                predicted.extend(
                    pattern
                        .predict_ranges()
                        .iter()
                        .map(|range| range.start / 10),
                );
            }
        }
        (
            request_count,
            predicted.difference(&BTreeSet::from_iter(rows)).count(),
        )
    }

    #[test]
    fn interleaved_rows_in_random_order_need_few_requests() {
        let (request_count, foreign_count) =
            count_requests(Vec::from_iter((1..8192).step_by(4)), true);
        assert!(
            request_count < 64 && foreign_count == 0,
            "{request_count}, {foreign_count}"
        );
    }

    #[test]
    fn prediction_of_rows_ends_if_other_mounts_hold_them() {
        let rows = (0..65_536_u64)
            .step_by(2)
            .filter(|row| row.count_ones() % 4 == 0);
        let (_, foreign_count) = count_requests(Vec::from_iter(rows), false);
        assert!(foreign_count < 8192, "{foreign_count} of 24,576 rows");
    }

    #[test]
    fn sequential_and_strided_writes_are_predicted() {
        assert_eq!(predict_after(&[0]), []);
        assert_eq!(predict_after(&[500, 100, 900]), []);
        assert_eq!(predict_after(&[0, 10, 20]), [(30, 190)]);
        assert_eq!(
            predict_after(&[50, 150, 250])[..2],
            [(350, 360), (450, 460)]
        );
    }
}
