//! Predicts which bytes will outlive most new data, so that the cleaner copies them only once.
//!
//! Data is long-lived if it is old, or if the data that it replaced was. The clock is the bytes
//! written to the shard. On that clock the mean lifetime of data equals the shard's live bytes
//! (Little's law), so the threshold needs no setting. `journal/cleaning-policy.md` has the gains.

use shinglefs_protocol::InodeId;
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, Stream};

use super::ShardState;
use super::inode::LONG_LIVED_BIT;

impl ShardState {
    /// Whether `segment` is older than half the mean lifetime, or has received only such data.
    fn is_old_segment(&self, segment: &Segment) -> bool {
        let age_bytes = self.counters.user_bytes_written - segment.write_clock_bytes;
        segment.stream == Stream::Survivor(OLDEST_GENERATION)
            || age_bytes > self.live_bytes_by_width.iter().sum::<u64>() / 2
    }

    /// Whether the bytes of `inode` in `segment` are long-lived.
    pub(super) fn is_long_lived(&self, inode: InodeId, segment: &Segment) -> bool {
        self.is_old_segment(segment)
            || (self.get_inode(inode)).is_ok_and(|file| file.mode & LONG_LIVED_BIT != 0)
    }

    /// Records in `successor` whether the data of `replaced`, which is about to die, is old.
    ///
    /// Does nothing if `replaced` has no data, or if either inode is on another shard.
    pub(super) fn record_replacement(&mut self, replaced: InodeId, successor: InodeId) {
        let Some(extent) = self
            .list_extents(replaced, 0..u64::MAX)
            .find(|extent| !extent.is_lost())
        else {
            return;
        };
        let is_old = self.is_old_segment(&self.segments[&extent.stripe.segment]);
        if let Some(file) = self.inodes.get_mut(&successor) {
            file.mode = file.mode & !LONG_LIVED_BIT | if is_old { LONG_LIVED_BIT } else { 0 };
        }
    }
}
