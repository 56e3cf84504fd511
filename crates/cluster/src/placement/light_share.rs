//! Limits light writers to half of the zones that the cleaner frees.
//!
//! It applies while space is held for a burst. Without it, enough overdue writers would take all of
//! that space; with a fixed rate instead, they would wait for minutes behind bulk writers and repair.

use shinglefs_protocol::MAX_COLUMN_COUNT;

use super::grants::WriterKind;

/// A light writer's segment counts when it is granted, and again when the writable segments fall.
const SEGMENT_COST: i64 = 2 * MAX_COLUMN_COUNT as i64;
/// Enough to replace the open segments that a failure seals on a small cluster.
const MAX_BALANCE: i64 = 16 * SEGMENT_COST;

/// The zones that were freed, less twice those that light writers took.
pub(super) struct LightShare(i64);

impl Default for LightShare {
    fn default() -> Self {
        Self(MAX_BALANCE)
    }
}

impl LightShare {
    /// Records a change in the number of writable segments.
    pub fn record_level(&mut self, previous_count: u64, segment_count: u64) {
        self.add_zones((segment_count as i64 - previous_count as i64) * MAX_COLUMN_COUNT as i64);
    }

    /// Records a grant to a mount, or to repair, which counts as `WriterKind::Bulk`.
    pub fn record_grant(&mut self, kind: WriterKind, zone_count: usize) {
        self.add_zones(match kind {
            WriterKind::Bulk => zone_count as i64,
            WriterKind::Light => -(zone_count as i64),
        });
    }

    pub fn count_segments(&self) -> u64 {
        (self.0 / SEGMENT_COST).max(0) as u64
    }

    /// The balance can be negative, so that the noise of the drives' reports adds nothing.
    fn add_zones(&mut self, zone_count: i64) {
        self.0 = (self.0 + zone_count).clamp(-MAX_BALANCE, MAX_BALANCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_writers_get_half_of_the_freed_segments_with_or_without_bulk_writers() {
        for has_bulk_writers in [false, true] {
            let (mut share, mut level, mut light_count) = (LightShare(0), 0, 0);
            for _ in 0..100 {
                let mut next_level = level + 2;
                if share.count_segments() > 0 {
                    share.record_grant(WriterKind::Light, MAX_COLUMN_COUNT);
                    (next_level, light_count) = (next_level - 1, light_count + 1);
                }
                while has_bulk_writers && next_level > 0 {
                    share.record_grant(WriterKind::Bulk, MAX_COLUMN_COUNT);
                    next_level -= 1;
                }
                share.record_level(level, next_level);
                level = next_level;
            }
            assert_eq!(light_count, 99);
            assert_eq!(level, if has_bulk_writers { 0 } else { 101 });
        }
    }
}
