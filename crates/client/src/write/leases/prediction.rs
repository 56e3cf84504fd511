//! Predicts the next writes through one handle, so that one grant covers them. It does no I/O.

use std::ops::Range;

/// A prediction is this many times as long as the run of writes that it continues.
const GROWTH_FACTOR: u64 = 8;
const MAX_SEQUENTIAL_BYTES: u64 = 256 << 20;
const MAX_STRIDE_COUNT: u64 = 1024;

#[derive(Default)]
pub(crate) struct WritePattern {
    last_range: Range<u64>,
    /// The distance between the starts of the last two writes, or 0 if they are adjacent.
    stride_bytes: u64,
    /// Of the writes that have continued the pattern.
    run_count: u64,
    run_bytes: u64,
}

impl WritePattern {
    pub fn record_write(&mut self, range: &Range<u64>) {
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

    /// Returns the ranges that are expected after the last write.
    pub fn predict_ranges(&self) -> Vec<Range<u64>> {
        let Range { start, end } = self.last_range;
        if self.stride_bytes == 0 {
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
    use super::*;

    fn predict_after(offsets: &[u64]) -> Vec<(u64, u64)> {
        let mut pattern = WritePattern::default();
        for offset in offsets {
            pattern.record_write(&(*offset..offset + 10));
        }
        let ranges = pattern.predict_ranges().into_iter();
        ranges.map(|range| (range.start, range.end)).collect()
    }

    #[test]
    fn only_sequential_and_strided_writes_are_predicted() {
        assert_eq!(predict_after(&[0]), []);
        assert_eq!(predict_after(&[500, 100, 900]), []);
        assert_eq!(predict_after(&[0, 10, 20]), [(30, 190)]);
        assert_eq!(
            predict_after(&[50, 150, 250])[..2],
            [(350, 360), (450, 460)]
        );
    }
}
