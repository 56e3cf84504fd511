//! Predicts which bytes will outlive most new data, so that the cleaner copies them only once.
//!
//! Data is long-lived if it is old, or if the data that it replaced was. The clock is the bytes
//! written to the shard. On that clock the mean lifetime of data equals the shard's live bytes
//! (Little's law), so the threshold needs no setting. `journal/cleaning-policy.md` has the gains.

use shinglefs_protocol::InodeId;
use shinglefs_protocol::segment::Segment;

use super::extents::ExtentTable;
use super::inode::LONG_LIVED_BIT;
use super::inodes::InodeTable;
use super::segments::SegmentTable;

/// Whether the bytes of `inode` in `segment` are long-lived.
pub fn is_long_lived(
    inodes: &InodeTable,
    segments: &SegmentTable,
    inode: InodeId,
    segment: &Segment,
) -> bool {
    segments.is_old_segment(segment)
        || (inodes.get_inode(inode)).is_ok_and(|file| file.mode & LONG_LIVED_BIT != 0)
}

/// Records in `successor` whether the data of `replaced`, which is about to die, is old.
///
/// Does nothing if `replaced` has no data, or if either inode is on another shard.
pub fn record_replacement(
    inodes: &mut InodeTable,
    extents: &ExtentTable,
    segments: &SegmentTable,
    replaced: InodeId,
    successor: InodeId,
) {
    let Some(extent) = extents
        .list_extents(replaced, 0..u64::MAX)
        .find(|extent| !extent.is_lost())
    else {
        return;
    };
    let is_old = segments.is_old_segment(&segments.rows()[&extent.stripe.segment]);
    if let Some(file) = inodes.find_inode_mut(successor) {
        file.mode = file.mode & !LONG_LIVED_BIT | if is_old { LONG_LIVED_BIT } else { 0 };
    }
}
