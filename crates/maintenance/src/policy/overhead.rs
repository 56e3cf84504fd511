//! Measures the capacity that a shard occupies beyond its live bytes, however long the cleaner runs.
//!
//! The measure ignores faults, so that a slow drive or an absent node never reduces the available bytes.

use shinglefs_placement::tails::compute_narrow_width;
use shinglefs_protocol::PARITY_COLUMN_COUNT;
use shinglefs_protocol::segment::{Segment, SegmentState};

use super::topology::Topology;

/// Sizes are the file bytes that the zones would hold in full-width segments.
#[derive(Default)]
pub struct Overhead {
    /// The garbage and padding of the segments that the cleaner never copies.
    permanent_bytes: u64,
    /// The live bytes of the other segments, which the cleaner can pack.
    packable_live_bytes: u64,
    /// The unwritten part of those segments.
    unwritten_bytes: u64,
}

fn get_segment_bytes(topology: &Topology) -> u64 {
    let data_column_count = topology.get_full_width() - PARITY_COLUMN_COUNT;
    data_column_count as u64 * topology.parameters.column_payload_bytes()
}

impl Overhead {
    /// `is_pinned` says that no copy can free `segment`.
    pub fn add_segment(&mut self, segment: &Segment, is_pinned: bool, topology: &Topology) {
        if segment.is_retained() {
            return;
        }
        let size_bytes = get_segment_bytes(topology) * segment.layout.columns.len() as u64
            / topology.get_full_width() as u64;
        let has_yield = topology.has_yield(segment.live_bytes as f64 / size_bytes as f64);
        if is_pinned || segment.state == SegmentState::Sealed && !has_yield {
            self.permanent_bytes += size_bytes.saturating_sub(segment.live_bytes);
        } else if segment.live_bytes > 0 {
            self.packable_live_bytes += segment.live_bytes;
            let block_count = topology.parameters.column_block_count();
            let unwritten_count = block_count.saturating_sub(segment.committed_block_count);
            self.unwritten_bytes +=
                size_bytes * u64::from(unwritten_count) / u64::from(block_count);
        }
    }

    /// A segment belongs to one shard (I5), so packed bytes leave a tail that only this shard's writers
    /// can fill. What the narrowest segment leaves of it is unreclaimable unless `has_writer`. Garbage does
    /// not count as part of it, so that a deletion raises the available bytes.
    pub fn compute_unreclaimable_bytes(&self, has_writer: bool, topology: &Topology) -> u64 {
        let (segment_bytes, width) = (get_segment_bytes(topology), topology.get_full_width());
        let remainder_bytes = self.packable_live_bytes % segment_bytes;
        let narrow_width = compute_narrow_width(remainder_bytes, &topology.parameters).min(width);
        let tail_bytes = (segment_bytes * narrow_width as u64 / width as u64 - remainder_bytes)
            .min(self.unwritten_bytes)
            * u64::from(remainder_bytes > 0);
        self.permanent_bytes + tail_bytes * u64::from(!has_writer)
    }
}
