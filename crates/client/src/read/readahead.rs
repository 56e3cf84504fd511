//! Detects sequential reads of one inode and sizes their prefetch windows.
//!
//! The state belongs to the inode, because the kernel's page cache spreads the reads of one stream
//! over all handles. Those reads also arrive slightly out of order.

use std::collections::VecDeque;
use std::ops::Range;

use shinglefs_protocol::MAX_DATA_COLUMN_COUNT;

const MAX_RUN_COUNT: usize = 8;
/// A read continues a run if it starts within this many read lengths of the run's end.
const REORDER_READ_COUNT: u64 = 4;
/// The window as a multiple of the run's length. A run from offset 0 probably reads the whole file.
const WHOLE_FILE_GROWTH_FACTOR: u64 = 16;
const RANGE_GROWTH_FACTOR: u64 = 4;
/// A larger window is granted only to a reader that has had to wait.
const UNSTALLED_CELL_COUNT: u64 = 4;
const MAX_CELL_COUNT: u64 = 8 * MAX_DATA_COLUMN_COUNT as u64;

/// A sequence of nearly adjacent reads.
#[derive(Default)]
struct Run {
    start: u64,
    end: u64,
    max_read_bytes: u64,
    window_bytes: u64,
    prefetched_end: u64,
    has_stalled: bool,
}

impl Run {
    /// Returns the range to prefetch next, or `None` if the run is too short to be sequential.
    fn update_window(&mut self, cell_bytes: u64, max_window_bytes: u64) -> Option<Range<u64>> {
        let run_bytes = self.end - self.start;
        let growth_factor = if self.start == 0 {
            WHOLE_FILE_GROWTH_FACTOR
        } else if run_bytes > (cell_bytes / 2).max(2 * self.max_read_bytes) {
            RANGE_GROWTH_FACTOR
        } else {
            self.prefetched_end = self.end;
            0
        };
        let cell_count = if std::mem::take(&mut self.has_stalled) {
            MAX_CELL_COUNT
        } else {
            UNSTALLED_CELL_COUNT
        };
        let justified_bytes = (run_bytes * growth_factor).min(cell_count * cell_bytes);
        self.window_bytes = self.window_bytes.max(justified_bytes).min(max_window_bytes);
        (growth_factor > 0).then_some(self.prefetched_end..self.end + self.window_bytes)
    }
}

#[derive(Default)]
pub struct Readahead {
    /// Most recently continued first.
    runs: VecDeque<Run>,
    has_fetched_whole_file: bool,
}

impl Readahead {
    /// Returns `true` once, if the file fits in one cell.
    pub fn claim_whole_file(&mut self, size_bytes: u64, cell_bytes: u64) -> bool {
        size_bytes <= cell_bytes && !std::mem::replace(&mut self.has_fetched_whole_file, true)
    }

    /// Records `read`. If it is sequential, returns the range to prefetch next, which may be empty.
    pub fn record_read(
        &mut self,
        read: Range<u64>,
        cell_bytes: u64,
        max_window_bytes: u64,
    ) -> Option<Range<u64>> {
        let length_bytes = read.end - read.start;
        let index = self.runs.iter().position(|run| {
            read.start.abs_diff(run.end)
                <= REORDER_READ_COUNT * run.max_read_bytes.max(length_bytes)
        });
        let mut run = index
            .and_then(|index| self.runs.remove(index))
            .unwrap_or_else(|| {
                let is_near_start = self.runs.is_empty() && read.start <= length_bytes;
                let start = if is_near_start { 0 } else { read.start };
                Run {
                    start,
                    prefetched_end: start,
                    ..Run::default()
                }
            });
        run.end = run.end.max(read.end);
        run.max_read_bytes = run.max_read_bytes.max(length_bytes);
        let range = run.update_window(cell_bytes, max_window_bytes);
        self.runs.truncate(MAX_RUN_COUNT - 1);
        self.runs.push_front(run);
        range
    }

    /// Like [`Self::record_read`], for a recorded `read` that still waits. Returns `None` unless
    /// it belongs to the latest run.
    pub fn extend_run(
        &mut self,
        read: Range<u64>,
        cell_bytes: u64,
        max_window_bytes: u64,
    ) -> Option<Range<u64>> {
        let run =
            (self.runs.front_mut()).filter(|run| (run.start..run.end).contains(&read.start))?;
        run.has_stalled = true;
        run.update_window(cell_bytes, max_window_bytes)
    }

    /// Records, for the latest read, where prefetching stopped and whether the read has to wait.
    pub fn record_progress(&mut self, prefetched_end: u64, has_stalled: bool) {
        if let Some(run) = self.runs.front_mut() {
            run.prefetched_end = prefetched_end;
            run.has_stalled = has_stalled;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const CELL_BYTES: u64 = 8 * MIB;

    /// Reads 1 MiB at each index, and returns the last prefetch range in MiB.
    fn read_all(indexes: impl IntoIterator<Item = u64>, has_stalled: bool) -> Option<Range<u64>> {
        let mut readahead = Readahead::default();
        let mut last_range = None;
        for index in indexes {
            last_range =
                readahead.record_read(index * MIB..(index + 1) * MIB, CELL_BYTES, 256 * MIB);
            if let Some(range) = &last_range {
                readahead.record_progress(range.end, has_stalled);
            }
        }
        last_range.map(|range| range.start / MIB..range.end / MIB)
    }

    #[test]
    fn window_reaches_budget_after_two_cells_if_reader_stalls() {
        assert_eq!(read_all(0..16, true).unwrap().end, 16 + 256);
    }

    #[test]
    fn window_stays_small_if_reader_never_stalls() {
        assert_eq!(read_all(0..100, false), Some(131..132));
    }

    #[test]
    fn window_grows_while_its_read_waits() {
        let mut readahead = Readahead::default();
        let read = 0..8 * MIB;
        assert_eq!(
            readahead.record_read(read.clone(), CELL_BYTES, 256 * MIB),
            Some(0..40 * MIB)
        );
        readahead.record_progress(40 * MIB, true);
        assert_eq!(
            readahead.extend_run(read, CELL_BYTES, 100 * MIB),
            Some(40 * MIB..108 * MIB)
        );
        assert_eq!(
            readahead.extend_run(900 * MIB..901 * MIB, CELL_BYTES, 100 * MIB),
            None
        );
    }

    #[test]
    fn reordered_reads_form_one_run_from_offset_zero() {
        assert_eq!(read_all([1], true).unwrap().start, 0);
        assert_eq!(read_all([1, 0, 3, 2], true).unwrap().end, 4 + 64);
    }

    #[test]
    fn random_read_is_not_prefetched_after_sequential_reads() {
        assert_eq!(read_all((0..16).chain([900]), true), None);
        assert_eq!(read_all([500, 501, 300, 301], true), None);
    }

    #[test]
    fn interleaved_runs_are_each_detected() {
        let indexes = (0..8).flat_map(|index| [500 + index, 900 + index]);
        assert_eq!(read_all(indexes, true).unwrap().end, 908 + 32);
    }
}
