//! What the range leases of a file must know about its buffered chunks.

use rangemap::RangeSet;
use shinglefs_protocol::range_lease::LeaseMode;

use super::FileState;

impl FileState {
    /// Returns the ranges of the buffered writes, and whether an append is buffered.
    pub(crate) fn list_buffered_ranges(&self) -> (RangeSet<u64>, bool) {
        let writes =
            (self.list_ranges()).filter(|(range, stores)| stores.is_none() && !range.is_empty());
        (
            writes.map(|(range, _)| range).collect(),
            self.appended_bytes > 0,
        )
    }

    /// Returns the sequence number of the last chunk that needs a lease of `mode` on a part of `ranges`.
    pub(crate) fn find_last_chunk(&self, mode: LeaseMode, ranges: &RangeSet<u64>) -> Option<u64> {
        let chunks = (self.first_sequence..).zip(self.list_ranges());
        let dependent_chunks = chunks.filter(|(_, (range, stores))| match mode {
            LeaseMode::Append | LeaseMode::Record => range.is_empty(),
            _ => {
                stores.is_some() == (mode == LeaseMode::Map)
                    && !range.is_empty()
                    && ranges.overlaps(range)
            }
        });
        dependent_chunks.last().map(|(sequence, _)| sequence)
    }

    /// Makes the buffered writes keep a modification time that another mount has set after them.
    pub(crate) fn supersede_times(&mut self) {
        self.close_tail();
        self.superseded_sequence = self.first_sequence + self.chunks.len() as u64;
    }

    /// Whether the commit in flight has all buffered writes.
    pub(crate) fn is_committing_all(&self) -> bool {
        self.committing_count == self.chunks.len() && self.tail.is_none()
    }

    /// Whether the commit in flight may take effect twice.
    pub(crate) fn is_commit_idempotent(&self) -> bool {
        (self.chunks.front()).is_some_and(|chunk| chunk.position.get_offset().is_some())
    }
}
