//! Removed entries and deleted inodes that can still be restored. See `docs/internals/metadata.md`.
//!
//! Times are nanoseconds since the Unix epoch, and unique within a shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::file::{Attributes, EntryTarget, Timestamp};
use crate::lease::CacheKey;
use crate::{InodeId, ShardId, define_mutations, define_queries};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrashReport {
    pub entry_count: u64,
    /// File bytes whose segments still exist.
    pub bytes: u64,
    /// Not included in `ShardReport::memory_bytes`.
    pub memory_bytes: u64,
    pub oldest_time_ns: Option<u64>,
    /// Nothing that was deleted later has been purged or has lost a segment.
    pub horizon_ns: u64,
    /// Segments for which `Segment::is_retained` holds.
    pub retained_segment_count: u64,
    /// The earliest of their last deletions.
    pub oldest_segment_time_ns: Option<u64>,
    /// Retained segments that have ever been released.
    pub released_segment_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrashEntry {
    pub parent: InodeId,
    pub time_ns: u64,
    pub name: Bytes,
    pub target: EntryTarget,
    /// The modification time of `parent` before the removal, from the rules `V8` on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent_time: Option<Timestamp>,
}

/// Lists the removed entries of one shard by parent and time. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTrash {
    pub after: (InodeId, u64),
    /// Whether the listing ends with the directory in `after`. An entry with an empty name then
    /// stands for those that have been purged, with the time of the last.
    pub is_one_directory: bool,
}

/// Returns the attributes of each of `inodes` that can be restored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeTrash {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}

/// Returns those of `inodes`, deleted or not, that have lost bytes, or a segment with over two erased columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDamagedTrash {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}

/// Puts a removed entry back under `name`. Fails with `StaleInode` if any of the inode's bytes is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreEntry {
    pub parent: InodeId,
    pub time_ns: u64,
    pub name: Bytes,
    /// From the rules `V8` on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub options: Option<RestoreOptions>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreOptions {
    /// The modification time of a directory. Later restores into it keep that time.
    pub directory_time: Option<Timestamp>,
    /// Whether a file returns without the ranges that `fallocate` had reserved.
    pub drops_reservation: bool,
}

/// Purges everything that was removed before the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeTrash {
    pub shard: ShardId,
}

/// Makes the shard keep its present segments when the cleaner empties them, for a copy of its metadata.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinSegments {
    pub shard: ShardId,
    /// Frees the segments that were emptied longer ago.
    pub retention: Option<std::time::Duration>,
}

define_queries! {
    670: ListTrash => Vec<TrashEntry>, Admin, |request| request.after.0.shard();
    671: DescribeTrash => Vec<Option<Attributes>>, Admin, |request| request.shard;
    638: ListDamagedTrash => Vec<InodeId>, Admin, |request| request.shard;
    674: PinSegments => (), Admin, |request| request.shard;
    672: PurgeTrash => (), Admin, |request| request.shard;
}

define_mutations! {
    673: RestoreEntry => (), Admin, |request| request.parent.shard(),
        CacheKey::list_for_change(request.parent, &request.name);
}
