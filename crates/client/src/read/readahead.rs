//! Detects sequential reads of one inode and sizes their prefetch windows.
//!
//! The state belongs to the inode, because the kernel's page cache spreads the reads of one stream
//! over all handles. Those reads also arrive slightly out of order.
//!
//! Invariant: the prefetched bytes that are unread cost less than half the drive time of exact reads,
//! plus one advance for each handle of a file that looks as if it is being loaded.

use std::collections::VecDeque;
use std::ops::Range;

use shinglefs_protocol::MAX_DATA_COLUMN_COUNT;

use super::backoff::FileUse;

/// Enough for all processes of a host in one file.
const MAX_RUN_COUNT: usize = 64;
/// A read continues a run if it starts within this many read lengths of the run's end.
const REORDER_READ_COUNT: u64 = 4;
/// The window as a multiple of the run's length. A run from offset 0 probably reads the whole file.
const WHOLE_FILE_GROWTH_FACTOR: u64 = 16;
const RANGE_GROWTH_FACTOR: u64 = 4;
/// With this many sequential runs, a loader probably reads all records of the file, in another order.
const MIN_SHUFFLED_RUN_COUNT: usize = 3;
/// With this many ascending runs, it visits each record's header first. Random reads rarely do that.
const MIN_ASCENDING_RUN_COUNT: usize = 8;
/// The seeks that take as long as the transfer of a cell.
const SEEKS_PER_CELL: u64 = 4;
pub const MAX_WINDOW_CELL_COUNT: u64 = 8 * MAX_DATA_COLUMN_COUNT as u64;

/// The unread bytes that each byte of exact cost pays for. With their seeks they cost about half of it.
const WASTE_FRACTION: f64 = 0.35;

/// What the first read says about the application.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Intent {
    /// It starts at offset 0, as streams and the loaders of tensors do.
    #[default]
    Load,
    /// It starts elsewhere, and reads one slice for each handle, or else samples.
    Slice,
    /// It starts with a footer, as the readers of Parquet do, or its user's earlier files were wasteful.
    Select,
}

/// A sequence of nearly adjacent reads.
#[derive(Default)]
struct Run {
    start: u64,
    end: u64,
    read_bytes: u64,
    max_read_bytes: u64,
    prefetched_end: u64,
}

impl Run {
    fn is_sequential(&self, cell_bytes: u64) -> bool {
        self.length_bytes() > (cell_bytes / SEEKS_PER_CELL).max(2 * self.max_read_bytes)
    }

    /// Counts neither skipped nor repeated bytes.
    fn length_bytes(&self) -> u64 {
        self.read_bytes.min(self.end - self.start)
    }
}

#[derive(Default)]
pub struct Readahead {
    /// Most recently continued first.
    runs: VecDeque<Run>,
    intent: Intent,
    /// The user of the first read.
    pub uid: Option<u32>,
    read_bytes: u64,
    /// The runs so far, each of which needs a seek.
    seek_count: u64,
    has_fetched_whole_file: bool,
    /// The size of the file that was fetched whole, until a sequential read misses the cache.
    pub claimed_size_bytes: Option<u64>,
    /// The probable length of the first run, unless that may be a load of the whole file.
    pub expected_run_bytes: u64,
}

impl Readahead {
    /// Call it before the first `read` is recorded.
    pub fn classify_file(&mut self, read: &Range<u64>, size_bytes: u64, is_backing_off: bool) {
        let length_bytes = read.end - read.start;
        self.intent = match read.start {
            _ if is_backing_off => Intent::Select,
            start if start <= length_bytes => Intent::Load,
            _ if read.end + REORDER_READ_COUNT * length_bytes >= size_bytes => Intent::Select,
            _ => Intent::Slice,
        };
    }

    /// Returns the drive time of exact reads, as the bytes that a drive transfers in it.
    fn compute_exact_cost(&self, cell_bytes: u64) -> u64 {
        self.read_bytes + (self.read_bytes + self.seek_count * cell_bytes) / SEEKS_PER_CELL
    }

    fn compute_earned_bytes(&self, cell_bytes: u64) -> u64 {
        (WASTE_FRACTION * self.compute_exact_cost(cell_bytes) as f64) as u64
    }

    /// Returns how many prefetched bytes may be unread.
    pub fn get_max_unread_bytes(&self, cell_bytes: u64, handle_count: usize) -> u64 {
        let sequential_runs = self.runs.iter().filter(|run| run.is_sequential(cell_bytes));
        let advance_bytes = match self.intent {
            Intent::Slice if sequential_runs.count() > handle_count => 0,
            Intent::Load | Intent::Slice => {
                handle_count as u64 * (MAX_WINDOW_CELL_COUNT + 1) * cell_bytes
            }
            Intent::Select => self.expected_run_bytes,
        };
        advance_bytes + self.compute_earned_bytes(cell_bytes)
    }

    /// Judges a file at its close. Returns `None` if it was not read, or is too small to tell.
    pub fn judge_file(
        &self,
        size_bytes: u64,
        cell_bytes: u64,
        unread_bytes: u64,
    ) -> Option<FileUse> {
        let cost_bytes = self.compute_exact_cost(cell_bytes);
        (!self.is_unread() && size_bytes > cell_bytes / SEEKS_PER_CELL).then_some(
            match unread_bytes {
                _ if 3 * cost_bytes / 2 >= size_bytes => FileUse::Dense,
                unread_bytes if unread_bytes > cost_bytes / 2 => FileUse::Wasteful,
                _ => FileUse::Selective,
            },
        )
    }

    /// Whether the reads look like a loader's, and have cost a fair part of the whole file's drive time.
    fn is_loading(&self, size_bytes: u64, cell_bytes: u64) -> bool {
        let runs = self.runs.iter();
        let is_shuffled = runs
            .clone()
            .filter(|run| run.is_sequential(cell_bytes))
            .count()
            >= MIN_SHUFFLED_RUN_COUNT;
        let is_header_scan = runs.len() >= MIN_ASCENDING_RUN_COUNT
            && runs
                .clone()
                .take(MIN_ASCENDING_RUN_COUNT)
                .rev()
                .is_sorted_by_key(|run| run.start);
        let cost_bytes: u64 = runs
            .map(|run| run.length_bytes() + cell_bytes / SEEKS_PER_CELL)
            .sum();
        (is_shuffled || is_header_scan) && cost_bytes * WHOLE_FILE_GROWTH_FACTOR >= size_bytes
    }

    /// Returns the unread ranges once, if the file fits in one cell, or if it fits in `max_window_bytes`
    /// and is being loaded out of order. Exact reads that have cost much more justify that too.
    pub fn claim_whole_file(
        &mut self,
        size_bytes: u64,
        cell_bytes: u64,
        max_window_bytes: u64,
    ) -> Vec<Range<u64>> {
        let runs = self.runs.iter().filter(|run| run.is_sequential(cell_bytes));
        let is_justified = || match self.intent {
            // Its transfer takes less than half the time of its seek.
            _ if size_bytes <= cell_bytes / SEEKS_PER_CELL / 2 => true,
            Intent::Load | Intent::Slice if size_bytes <= cell_bytes => true,
            _ if size_bytes > max_window_bytes => false,
            Intent::Load if self.is_loading(size_bytes, cell_bytes) => true,
            // A sequential reader earns as much, and has its window.
            _ => {
                size_bytes
                    <= self
                        .compute_earned_bytes(cell_bytes)
                        .saturating_sub(self.read_bytes)
            }
        };
        if self.has_fetched_whole_file || !is_justified() {
            return Vec::new();
        }
        let mut read_ranges = Vec::from_iter(runs.map(|run| (run.start, run.end)));
        read_ranges.sort();
        (self.has_fetched_whole_file, self.claimed_size_bytes) = (true, Some(size_bytes));
        let (mut ranges, mut position) = (Vec::new(), 0);
        for (start, end) in read_ranges.into_iter().chain([(size_bytes, size_bytes)]) {
            ranges.extend((position < start).then_some(position..start));
            position = position.max(end);
        }
        ranges
    }

    /// Returns the length of the shortest run, if it is sequential and covers only a part of the file.
    pub fn find_slice_length(&self, size_bytes: u64, cell_bytes: u64) -> Option<u64> {
        let run = self.runs.iter().min_by_key(|run| run.length_bytes())?;
        (run.is_sequential(cell_bytes) && run.length_bytes() + cell_bytes < size_bytes)
            .then(|| run.length_bytes())
    }

    pub fn is_unread(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn record_read(&mut self, read: Range<u64>) {
        let length_bytes = read.end - read.start;
        let index = self.runs.iter().position(|run| {
            read.start.abs_diff(run.end)
                <= REORDER_READ_COUNT * run.max_read_bytes.max(length_bytes)
        });
        self.read_bytes += length_bytes;
        self.seek_count += u64::from(index.is_none());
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
        (run.start, run.end) = (run.start.min(read.start), run.end.max(read.end));
        run.read_bytes += length_bytes;
        run.max_read_bytes = run.max_read_bytes.max(length_bytes);
        self.runs.truncate(MAX_RUN_COUNT - 1);
        self.runs.push_front(run);
    }

    /// If the recorded `read` is sequential, passes the rest of its window to `prefetch`, which
    /// returns the offset at which it stopped. That range may be empty.
    pub fn fill_window(
        &mut self,
        read: &Range<u64>,
        cell_bytes: u64,
        max_window_bytes: u64,
        prefetch: impl FnOnce(Range<u64>) -> u64,
    ) {
        let Some(index) = self
            .runs
            .iter()
            .position(|run| (run.start..run.end).contains(&read.start))
        else {
            return;
        };
        let run = &self.runs[index];
        let expected_end = run.start + self.expected_run_bytes;
        let is_expected = self.runs.len() == 1 && run.end <= expected_end;
        let window_bytes = if run.start == 0 && !(is_expected && self.intent == Intent::Select) {
            run.length_bytes() * (WHOLE_FILE_GROWTH_FACTOR + super::knob("KG") as u64)
        } else if is_expected {
            expected_end - run.end
        } else if run.is_sequential(cell_bytes) {
            run.length_bytes() * RANGE_GROWTH_FACTOR
        } else {
            self.runs[index].prefetched_end = run.end;
            return;
        };
        // The kernel has cached what a later run has read.
        let end = (self.runs.iter())
            .filter(|other| other.start >= run.end && other.is_sequential(cell_bytes))
            .map(|other| other.start)
            .fold(run.end + max_window_bytes.min(window_bytes), u64::min);
        self.claimed_size_bytes
            .take_if(|_| run.is_sequential(cell_bytes));
        // What was not prefetched of `read` is read directly.
        self.runs[index].prefetched_end = prefetch(run.prefetched_end..end).max(read.end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const CELL_BYTES: u64 = 8 * MIB;

    /// Reads 1 MiB at each index, and returns the last prefetch range in MiB.
    fn read_all(
        readahead: &mut Readahead,
        indexes: impl IntoIterator<Item = u64>,
    ) -> Option<Range<u64>> {
        let mut last_range = None;
        for index in indexes {
            let read = index * MIB..(index + 1) * MIB;
            last_range = None;
            readahead.record_read(read.clone());
            readahead.fill_window(&read, CELL_BYTES, 256 * MIB, |range| {
                last_range.insert(range).end
            });
        }
        last_range.map(|range| range.start / MIB..range.end / MIB)
    }

    fn find_window(indexes: impl IntoIterator<Item = u64>) -> Option<Range<u64>> {
        read_all(&mut Readahead::default(), indexes)
    }

    #[test]
    fn window_reaches_budget_after_two_cells() {
        assert_eq!(find_window(0..16).unwrap().end, 16 + 256);
    }

    #[test]
    fn reordered_reads_form_one_run_from_offset_zero() {
        assert_eq!(find_window([1]).unwrap().start, 0);
        assert_eq!(find_window([1, 0, 3, 2]).unwrap().end, 4 + 64);
    }

    #[test]
    fn random_read_is_not_prefetched_after_sequential_reads() {
        assert_eq!(find_window((0..16).chain([900])), None);
        assert_eq!(find_window([500, 501, 300, 304]), None);
    }

    #[test]
    fn interleaved_runs_are_each_detected_and_end_at_their_successor() {
        let list_indexes = |other| (0..8).flat_map(move |index| [other + index, 900 + index]);
        assert_eq!(find_window(list_indexes(500)).unwrap().end, 908 + 32);
        assert_eq!(find_window(list_indexes(920)).unwrap().end, 920);
    }

    #[test]
    fn slice_of_one_file_predicts_that_of_the_next() {
        let mut readahead = Readahead::default();
        read_all(&mut readahead, 0..50);
        assert_eq!(readahead.find_slice_length(50 * MIB, CELL_BYTES), None);
        let mut readahead = Readahead {
            expected_run_bytes: readahead.find_slice_length(200 * MIB, CELL_BYTES).unwrap(),
            ..Readahead::default()
        };
        let actual = [50..51, 51..100, 100..101].map(|indexes| read_all(&mut readahead, indexes));
        assert_eq!(actual, [50..100, 100..100, 100..305].map(Some));
    }

    #[test]
    fn header_scan_claims_the_file_and_random_reads_do_not() {
        for (step, expected) in [(10, true), (70, false)] {
            let mut readahead = Readahead::default();
            read_all(&mut readahead, (1..12).map(|index| index * step % 400));
            assert_eq!(readahead.is_loading(400 * MIB, CELL_BYTES), expected);
        }
    }

    #[test]
    fn shuffled_load_claims_the_unread_ranges_once() {
        let mut readahead = Readahead::default();
        read_all(&mut readahead, (80..90).chain(20..30).chain(50..60));
        let mut claim_ranges =
            |size_mib| readahead.claim_whole_file(size_mib * MIB, CELL_BYTES, 999 * MIB);
        assert_eq!(claim_ranges(600), []);
        let expected = [0..20, 30..50, 60..80].map(|range| range.start * MIB..range.end * MIB);
        assert_eq!(claim_ranges(90), expected);
        assert_eq!(claim_ranges(90), []);
    }
}
