//! Widens short reads that lie near each other, as those of the files of one directory do.

use std::collections::VecDeque;
use std::ops::Range;

use shinglefs_protocol::ZoneId;

/// About a fifth of a second of a busy drive's seeks.
const HISTORY_LENGTH: usize = 16;

/// The zones and window indexes of the latest short reads that missed the cache.
#[derive(Default)]
pub(crate) struct RecentMisses(VecDeque<(ZoneId, u64)>);

impl RecentMisses {
    /// Records a miss, and returns whether a recent one was in the same window or the next.
    pub fn record_miss(&mut self, zone: ZoneId, window_index: u64) -> bool {
        let has_neighbor = (self.0.iter())
            .any(|&(other, index)| other == zone && index.abs_diff(window_index) <= 1);
        self.0.truncate(HISTORY_LENGTH - 1);
        self.0.push_front((zone, window_index));
        has_neighbor
    }
}

/// Splits `range` at the multiples of `piece_bytes` from `origin`.
pub(crate) fn split_range(
    range: Range<u64>,
    origin: u64,
    piece_bytes: u64,
) -> impl Iterator<Item = Range<u64>> {
    ((origin..range.end).step_by(piece_bytes as usize))
        .map(move |start| start.max(range.start)..range.end.min(start + piece_bytes))
}
