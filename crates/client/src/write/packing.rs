//! Arranges small files in one stripe below full height. It works on sizes alone.
//!
//! Such a stripe is padded to a whole row of blocks, and its short cells split files over drives.
//! Both costs last until the cleaner copies the segment.

use std::cmp::Reverse;

use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, MAX_DATA_COLUMN_COUNT};

const ROW_BYTES: usize = MAX_DATA_COLUMN_COUNT * BLOCK_PAYLOAD_BYTES;
/// A stripe is dense if at most one byte in this many is padding.
const PADDING_DIVISOR: usize = 128;
/// An 8+2 stripe may add one drive read per this many files below half a cell.
const FILES_PER_EXTRA_READ: usize = 6;
/// Bounds the quadratic search for files to leave out.
const MAX_DEFERRAL_CANDIDATE_COUNT: usize = 24;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct StripePlan {
    /// Indexes of the files, in stripe order.
    pub(super) file_indexes: Vec<usize>,
    /// Whether the files should go to a 1+2 segment instead.
    pub(super) is_staged: bool,
    pub(super) is_dense: bool,
}

fn compute_padding(length_bytes: usize) -> usize {
    length_bytes.next_multiple_of(ROW_BYTES) - length_bytes
}

/// Plans a stripe of the files. It omits up to two of those after the first `required_count`, if
/// that saves padding.
pub(super) fn plan_stripe(
    sizes_bytes: &[usize],
    required_count: usize,
    max_cell_bytes: usize,
) -> StripePlan {
    let omitted = select_omitted_files(sizes_bytes, required_count, max_cell_bytes);
    let (mut small, mut large): (Vec<_>, Vec<_>) = (0..sizes_bytes.len())
        .filter(|&index| !omitted.contains(&Some(index)))
        .partition(|&index| sizes_bytes[index] < max_cell_bytes / 2);
    let length_bytes: usize = small
        .iter()
        .chain(&large)
        .map(|&index| sizes_bytes[index])
        .sum();
    let cell_bytes = length_bytes.div_ceil(ROW_BYTES) * BLOCK_PAYLOAD_BYTES;
    let small_count = small.len();
    small.sort_by_key(|&index| sizes_bytes[index]);
    large.sort_by_key(|&index| Reverse(sizes_bytes[index]));

    // Each cell takes the largest small files that fit, and then a large file crosses its end.
    let (mut file_indexes, mut offset, mut extra_read_count) = (Vec::new(), 0, 0);
    while !small.is_empty() {
        let gap_bytes = cell_bytes - offset % cell_bytes;
        let index = match small.partition_point(|&index| sizes_bytes[index] <= gap_bytes) {
            0 => large.pop().unwrap_or_else(|| {
                let index = small.pop().expect("a small file remains");
                extra_read_count += (sizes_bytes[index] - gap_bytes).div_ceil(cell_bytes);
                index
            }),
            fitting_count => small.remove(fitting_count - 1),
        };
        file_indexes.push(index);
        offset += sizes_bytes[index];
    }
    file_indexes.extend(large);
    // From half a stripe on, a conversion would split nearly as many files.
    let splits_files = extra_read_count * FILES_PER_EXTRA_READ > small_count
        && length_bytes < MAX_DATA_COLUMN_COUNT / 2 * max_cell_bytes;
    StripePlan {
        file_indexes,
        is_staged: length_bytes < max_cell_bytes || splits_files,
        is_dense: compute_padding(length_bytes) * PADDING_DIVISOR <= length_bytes,
    }
}

fn select_omitted_files(
    sizes_bytes: &[usize],
    required_count: usize,
    min_length_bytes: usize,
) -> [Option<usize>; 2] {
    let total_bytes: usize = sizes_bytes.iter().sum();
    let optional = (required_count..sizes_bytes.len())
        .rev()
        .take(MAX_DEFERRAL_CANDIDATE_COUNT);
    let choices: Vec<_> = std::iter::once(None).chain(optional.map(Some)).collect();
    let pairs = (0..choices.len()).flat_map(|second| {
        let choices = &choices;
        (0..second.max(1)).map(move |first| [choices[first], choices[second]])
    });
    let rated = pairs.filter_map(|pair| {
        let omitted_bytes: usize = pair.iter().flatten().map(|&index| sizes_bytes[index]).sum();
        let length_bytes = total_bytes - omitted_bytes;
        (length_bytes >= min_length_bytes).then(|| {
            // All dense stripes rate 0, and the longest of them is chosen.
            let padding_bytes = compute_padding(length_bytes);
            let rating = (padding_bytes * PADDING_DIVISOR).saturating_sub(1) / length_bytes;
            (rating, omitted_bytes, pair)
        })
    });
    rated.min().map_or([None; 2], |(_, _, pair)| pair)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL_BYTES: usize = 32 * BLOCK_PAYLOAD_BYTES;

    #[test]
    fn plan_omits_optional_files_that_start_a_row() {
        let sizes_bytes = [3 * ROW_BYTES, 100, 2 * ROW_BYTES, 5000];
        let plan = plan_stripe(&sizes_bytes, 1, CELL_BYTES);
        assert_eq!(
            plan.file_indexes
                .iter()
                .map(|&index| sizes_bytes[index])
                .sum::<usize>(),
            5 * ROW_BYTES
        );
        assert!(plan.is_dense && !plan.is_staged);
        let plan = plan_stripe(&sizes_bytes, 4, CELL_BYTES);
        assert_eq!((plan.file_indexes.len(), plan.is_dense), (4, false));
    }

    #[test]
    fn plan_puts_cell_boundaries_into_large_files() {
        let plan = plan_stripe(&[20_000, 20_000, 70_000, 70_000], 4, CELL_BYTES);
        assert_eq!(plan.file_indexes, [1, 3, 2, 0]);
    }

    #[test]
    fn plan_stages_less_than_a_cell_and_short_stripes_that_split_files() {
        let is_staged = |sizes_bytes: &[usize]| {
            plan_stripe(sizes_bytes, sizes_bytes.len(), CELL_BYTES).is_staged
        };
        assert!(is_staged(&[CELL_BYTES - 1]) && !is_staged(&[CELL_BYTES]));
        assert!(is_staged(&[30_000; 6]));
        assert!(!is_staged(&[30_000; 20]) && !is_staged(&[2000; 80]));
    }
}
