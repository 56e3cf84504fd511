//! How a copy reads its sources and arranges them in its destination stripes.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use shinglefs_protocol::maintenance::LiveExtent;
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, InodeId, MAX_DATA_COLUMN_COUNT, SegmentId};

const PAYLOAD_BYTES: u32 = BLOCK_PAYLOAD_BYTES as u32;
/// A cell is padded by at most one part in this many, which is below the least yield of a victim.
pub const PADDING_DIVISOR: usize = 256;
/// How far the packer looks ahead for a file that fills the end of a cell.
const LOOKAHEAD_COUNT: usize = 64;

/// An extent that lies within one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub inode: InodeId,
    pub extent: Extent,
}

impl Fragment {
    fn get_column(&self) -> u8 {
        (self.extent.stripe_offset / self.extent.stripe.cell_payload_bytes()) as u8
    }

    /// Returns the offset of the first byte in the payload of the whole column.
    pub fn get_column_offset(&self) -> u64 {
        let stripe = self.extent.stripe;
        u64::from(stripe.first_block) * u64::from(PAYLOAD_BYTES)
            + u64::from(self.extent.stripe_offset % stripe.cell_payload_bytes())
    }

    fn get_blocks(&self) -> Range<u32> {
        let (start, length) = (
            self.get_column_offset(),
            u64::from(self.extent.length_bytes),
        );
        let block_bytes = u64::from(PAYLOAD_BYTES);
        (start / block_bytes) as u32..(start + length).div_ceil(block_bytes) as u32
    }
}

/// One sequential read.
#[derive(Debug, PartialEq, Eq)]
pub struct ColumnRun {
    pub segment: SegmentId,
    pub column: u8,
    pub blocks: Range<u32>,
    pub fragments: Vec<Fragment>,
}

/// Covers `extents` with reads, ordered so that consecutive ones go to different drives.
///
/// A read skips over garbage of up to half a cell, which costs about as much as a seek.
pub fn plan_reads(extents: &[(InodeId, Extent)], max_cell_block_count: u32) -> Vec<ColumnRun> {
    let mut fragments = Vec::new();
    for &(inode, extent) in extents {
        let mut remainder = Some(extent);
        while let Some(extent) = remainder {
            let cell_bytes = extent.stripe.cell_payload_bytes();
            let cell_end =
                extent.file_offset + u64::from(cell_bytes - extent.stripe_offset % cell_bytes);
            fragments.extend(
                extent
                    .clip_to_range(0..cell_end)
                    .map(|extent| Fragment { inode, extent }),
            );
            remainder = extent.clip_to_range(cell_end..u64::MAX);
        }
    }
    fragments.sort_by_key(|fragment| {
        (
            fragment.extent.stripe.segment,
            fragment.get_column(),
            fragment.get_column_offset(),
        )
    });
    let mut runs: Vec<ColumnRun> = Vec::new();
    for fragment in fragments {
        let (segment, column) = (fragment.extent.stripe.segment, fragment.get_column());
        let blocks = fragment.get_blocks();
        match runs.last_mut() {
            Some(run)
                if (run.segment, run.column) == (segment, column)
                    && blocks.start <= run.blocks.end + max_cell_block_count / 2
                    && blocks.end - run.blocks.start <= 2 * max_cell_block_count =>
            {
                run.blocks.end = run.blocks.end.max(blocks.end);
                run.fragments.push(fragment);
            }
            _ => runs.push(ColumnRun {
                segment,
                column,
                blocks,
                fragments: vec![fragment],
            }),
        }
    }
    runs.sort_by_key(|run| (run.segment, run.blocks.start, run.column));
    runs
}

/// Returns the most bytes that a [`StripePacker`] makes of `length_bytes`.
pub fn add_max_padding(length_bytes: usize) -> usize {
    length_bytes + length_bytes / (PADDING_DIVISOR - 1)
}

/// Removes and returns the extents that are worth a copy of their own, to the oldest generation.
///
/// The padding of that copy stays for as long as its data. So, unless all extents are long-lived,
/// the copy is at least a stripe, and omits an extent that would start a mostly empty row.
pub fn take_long_lived_extents(
    extents: &mut Vec<LiveExtent>,
    max_cell_bytes: usize,
) -> Vec<LiveExtent> {
    if extents.iter().all(|live| live.is_long_lived) {
        return std::mem::take(extents);
    }
    let get_length = |live: &LiveExtent| live.extent.length_bytes as usize;
    let long_lived = || extents.iter().filter(|live| live.is_long_lived);
    let length_bytes: usize = long_lived().map(get_length).sum();
    if length_bytes < MAX_DATA_COLUMN_COUNT * max_cell_bytes {
        return Vec::new();
    }
    let row_bytes = MAX_DATA_COLUMN_COUNT * BLOCK_PAYLOAD_BYTES;
    let excess_bytes = add_max_padding(length_bytes) % row_bytes;
    let omitted = long_lived()
        .filter(|live| (excess_bytes..row_bytes).contains(&get_length(live)))
        .min_by_key(|live| get_length(live))
        .copied();
    extents
        .extract_if(.., |live| live.is_long_lived && Some(*live) != omitted)
        .collect()
}

/// Source bytes, or padding if `source` is `None`.
#[derive(Clone, Debug)]
pub struct Piece {
    pub source: Option<Fragment>,
    pub data: Bytes,
}

/// Pieces that are consecutive in one file.
#[derive(Default)]
struct FileRun {
    pieces: VecDeque<(Fragment, Bytes)>,
    length_bytes: usize,
}

/// Arranges files in stripes, nearly in order, so that a small file rarely spans two cells.
#[derive(Default)]
pub struct StripePacker {
    runs: VecDeque<FileRun>,
    pending_bytes: usize,
}

impl StripePacker {
    pub fn push_fragment(&mut self, fragment: Fragment, data: Bytes) {
        let previous = self.runs.back().and_then(|run| run.pieces.back());
        let is_continuation = previous.is_some_and(|(previous, _)| {
            previous.inode == fragment.inode
                && previous.extent.end_offset() == fragment.extent.file_offset
        });
        if !is_continuation {
            self.runs.push_back(FileRun::default());
        }
        let run = self.runs.back_mut().expect("a run exists");
        run.length_bytes += data.len();
        self.pending_bytes += data.len();
        run.pieces.push_back((fragment, data));
    }

    /// Returns the next stripe. A stripe below full height is formed only if `is_final`.
    pub fn pop_stripe(
        &mut self,
        data_column_count: usize,
        max_cell_bytes: usize,
        is_final: bool,
    ) -> Option<Vec<Piece>> {
        if self.runs.is_empty()
            || (!is_final && self.pending_bytes < data_column_count * max_cell_bytes)
        {
            return None;
        }
        let cell_bytes = add_max_padding(self.pending_bytes)
            .div_ceil(data_column_count)
            .next_multiple_of(BLOCK_PAYLOAD_BYTES)
            .min(max_cell_bytes);
        let mut pieces = Vec::new();
        for _ in 0..data_column_count {
            self.fill_cell(cell_bytes, &mut pieces);
        }
        Some(pieces)
    }

    fn fill_cell(&mut self, cell_bytes: usize, pieces: &mut Vec<Piece>) {
        let mut gap_bytes = cell_bytes;
        while gap_bytes > 0 && !self.runs.is_empty() {
            let Some(index) = self.select_run(gap_bytes, cell_bytes) else {
                return pieces.push(Piece {
                    source: None,
                    data: vec![0; gap_bytes].into(),
                });
            };
            gap_bytes -= self.take_bytes(index, gap_bytes, pieces);
        }
    }

    /// Returns the index of the run that goes next, whole or in part; `None` for padding.
    fn select_run(&self, gap_bytes: usize, cell_bytes: usize) -> Option<usize> {
        let lengths = || {
            self.runs
                .iter()
                .take(LOOKAHEAD_COUNT)
                .map(|run| run.length_bytes)
                .zip(0..)
        };
        let first_bytes = self.runs[0].length_bytes;
        if first_bytes <= gap_bytes || first_bytes > cell_bytes {
            return Some(0);
        }
        if let Some((_, index)) = lengths().filter(|(length, _)| *length <= gap_bytes).max() {
            return Some(index);
        }
        if gap_bytes <= cell_bytes / PADDING_DIVISOR {
            return None;
        }
        // One more seek matters least to the longest file.
        lengths().max().map(|(_, index)| index)
    }

    /// Moves up to `max_bytes` of a run to `pieces`. Any remainder becomes the first run.
    fn take_bytes(&mut self, index: usize, max_bytes: usize, pieces: &mut Vec<Piece>) -> usize {
        let mut run = self.runs.remove(index).expect("the index was selected");
        let taken_bytes = run.length_bytes.min(max_bytes);
        let mut remaining_bytes = taken_bytes;
        while remaining_bytes > 0 {
            let (mut fragment, mut data) = run.pieces.pop_front().expect("the length is exact");
            let split_offset = fragment.extent.file_offset + remaining_bytes as u64;
            if let Some(extent) = fragment.extent.clip_to_range(split_offset..u64::MAX) {
                run.pieces.push_front((
                    Fragment { extent, ..fragment },
                    data.split_off(remaining_bytes),
                ));
                fragment.extent.length_bytes = remaining_bytes as u32;
            }
            remaining_bytes -= data.len();
            pieces.push(Piece {
                source: Some(fragment),
                data,
            });
        }
        self.pending_bytes -= taken_bytes;
        run.length_bytes -= taken_bytes;
        if run.length_bytes > 0 {
            self.runs.push_front(run);
        }
        taken_bytes
    }
}

/// Returns the extents whose rewrite shortens a file's extent map: those below `min_bytes` that
/// adjoin another such extent.
pub fn select_short_extents(extents: &[Extent], min_bytes: usize) -> Vec<Extent> {
    let is_short = |extent: &Extent| (extent.length_bytes as usize) < min_bytes;
    extents
        .chunk_by(|left, right| {
            is_short(left) && is_short(right) && left.end_offset() == right.file_offset
        })
        .filter(|run| run.len() > 1)
        .flatten()
        .copied()
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_protocol::segment::StripeAddress;

    use super::*;

    const CELL_BYTES: usize = 8 * BLOCK_PAYLOAD_BYTES;

    fn create_extent(first_block: u32, stripe_offset: u32, length_bytes: u32) -> Extent {
        let stripe = StripeAddress {
            segment: SegmentId(1),
            first_block,
            cell_block_count: 8,
        };
        Extent {
            file_offset: stripe_offset.into(),
            length_bytes,
            stripe,
            stripe_offset,
        }
    }

    #[test]
    fn plan_reads_merges_neighbours_and_splits_at_cells_and_gaps() {
        let extents = [
            create_extent(0, 7 * PAYLOAD_BYTES, PAYLOAD_BYTES + 1),
            create_extent(8, 2 * PAYLOAD_BYTES + 5, 10),
            create_extent(16, 0, 10),
        ];
        let runs = plan_reads(&extents.map(|extent| (InodeId(2), extent)), 8);
        let ranges: Vec<_> = runs
            .iter()
            .map(|run| (run.column, run.blocks.clone()))
            .collect();
        assert_eq!(ranges, [(1, 0..1), (0, 7..11), (0, 16..17)]);
        assert_eq!(
            runs[0].fragments[0].extent,
            create_extent(0, CELL_BYTES as u32, 1)
        );
    }

    #[test]
    fn packer_preserves_bytes_and_keeps_small_files_in_one_cell() {
        let mut generator = ChaCha8Rng::seed_from_u64(1);
        let mut packer = StripePacker::default();
        let mut files = BTreeMap::new();
        for inode in (0..500).map(InodeId) {
            let mut data = vec![0; 2f64.powf(generator.random_range(10.0..16.0)) as usize];
            generator.fill(&mut data[..]);
            let extent = create_extent(0, 0, data.len() as u32);
            packer.push_fragment(Fragment { inode, extent }, data.clone().into());
            files.insert(inode, data);
        }
        let mut copies = BTreeMap::<_, (Vec<u8>, BTreeSet<usize>)>::new();
        let mut offset = 0;
        while let Some(pieces) = packer.pop_stripe(8, CELL_BYTES, true) {
            assert_eq!(
                offset % (8 * CELL_BYTES),
                0,
                "only the last stripe is short"
            );
            for Piece { source, data } in pieces {
                if let Some(Fragment { inode, extent }) = source {
                    let (copy, cells) = copies.entry(inode).or_default();
                    assert_eq!(
                        extent,
                        create_extent(0, copy.len() as u32, data.len() as u32)
                    );
                    copy.extend_from_slice(&data);
                    cells.extend([offset / CELL_BYTES, (offset + data.len() - 1) / CELL_BYTES]);
                }
                offset += data.len();
            }
        }
        assert!(files.iter().all(|(inode, data)| copies[inode].0 == *data));
        let file_bytes: usize = files.values().map(Vec::len).sum();
        assert!(offset - file_bytes <= offset / PADDING_DIVISOR);
        copies.retain(|_, (copy, _)| copy.len() < CELL_BYTES / 2);
        let split_count = copies.values().filter(|(_, cells)| cells.len() > 1).count();
        assert!(
            split_count * 50 < copies.len(),
            "{split_count} of {}",
            copies.len()
        );
    }

    #[test]
    fn defragmentation_skips_long_and_isolated_extents() {
        let extents = [(0, 10), (10, 10), (20, 500), (520, 10), (600, 10)]
            .map(|(offset, length_bytes)| create_extent(0, offset, length_bytes));
        assert_eq!(select_short_extents(&extents, 100), extents[..2]);
    }

    #[test]
    fn long_lived_extents_are_taken_only_in_whole_rows_of_at_least_one_stripe() {
        let take_lengths = |long_lengths: &[u32], short_lengths: &[u32]| {
            let lengths = long_lengths.iter().chain(short_lengths).enumerate();
            let mut extents = Vec::from_iter(lengths.map(|(index, &length_bytes)| LiveExtent {
                inode: InodeId(index as u64),
                extent: Extent {
                    file_offset: 0,
                    length_bytes,
                    stripe: StripeAddress {
                        segment: SegmentId(1),
                        first_block: 0,
                        cell_block_count: 8,
                    },
                    stripe_offset: 0,
                },
                is_long_lived: index < long_lengths.len(),
            }));
            let taken = take_long_lived_extents(&mut extents, CELL_BYTES);
            assert_eq!(
                taken.len() + extents.len(),
                long_lengths.len() + short_lengths.len()
            );
            Vec::from_iter(taken.iter().map(|live| live.extent.length_bytes))
        };
        assert_eq!(take_lengths(&[100, 200], &[]), [100, 200]);
        assert_eq!(take_lengths(&[200_000], &[300_000]), [0; 0]);
        // Ten rows have 326,400 bytes.
        assert_eq!(
            take_lengths(&[300_000, 20_000, 9000, 1000], &[7000]),
            [300_000, 20_000, 1000]
        );
    }
}
