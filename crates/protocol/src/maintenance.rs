//! Requests that the cleaner, rebuild, reconciliation and fsck make to a shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::drive::ColumnLocation;
use crate::file::{Attributes, EntryTarget, Timestamp};
use crate::loss::ColumnLoss;
use crate::segment::{Extent, Segment, SegmentLease};
use crate::worker::ColumnReference;
use crate::{
    DriveId, InodeId, SegmentId, ShardId, TransactionId, define_mutations, define_queries,
};

/// Lists the extents that refer to a segment, by inode and file offset. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLiveExtents {
    pub segment: SegmentId,
    pub after: Option<(InodeId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtent {
    pub inode: InodeId,
    pub extent: Extent,
    /// Whether the shard expects the bytes to outlive most new data.
    pub is_long_lived: bool,
}

/// A copy of `source`. Both extents have the same file offset and length.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentMove {
    pub inode: InodeId,
    pub source: Extent,
    pub destination: Extent,
}

/// Remaps each byte that still maps as its `source` says. Returns the number of remapped bytes.
///
/// A sealed segment is freed, and its zones are reset, as soon as it has no live byte and no trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelocateExtents {
    pub shard: ShardId,
    pub leases: Vec<SegmentLease>,
    pub moves: Vec<ExtentMove>,
    /// Whether a move is skipped if several extents refer to a byte of its `source`. Since protocol
    /// version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skips_shared_bytes: Option<bool>,
}

/// Seals a leased or pooled segment at its committed length.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealSegment {
    pub segment: SegmentId,
}

/// Lists a shard's segments by id. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSegments {
    pub shard: ShardId,
    pub after: Option<SegmentId>,
}

pub const MAX_PAGE_COLUMN_COUNT: usize = 4096;

/// Lists a shard's columns on `drive` by segment id. The last page has under [`MAX_PAGE_COLUMN_COUNT`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListColumns {
    pub shard: ShardId,
    pub drive: DriveId,
    pub after: Option<SegmentId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedColumn {
    pub reference: ColumnReference,
    pub is_sealed: bool,
    pub is_damaged: bool,
    /// Of the segment, also if the column was rebuilt since.
    pub creation_seconds: i64,
}

/// Returns a segment for which a drain or a removal of `drive` must wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDependentSegment {
    pub shard: ShardId,
    pub drive: DriveId,
}

/// Why a drive is still required.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum DriveDependency {
    #[error("holds a column of {0}; wait until its columns are moved or rebuilt")]
    PendingMove(SegmentId),
    #[error(
        "holds one of the last columns of {0}, which has only deleted or undecodable bytes and no spare node; add a node, or restore or purge those files"
    )]
    LastColumn(SegmentId),
}

/// Lists a shard's inodes by id. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListInodes {
    pub shard: ShardId,
    pub after: Option<InodeId>,
}

/// Searches all entries of `parent` for a name of `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindName {
    pub parent: InodeId,
    pub inode: InodeId,
}

/// Returns those of `zones` that can never be referenced again and may be reset (I8).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOrphanZones {
    pub shard: ShardId,
    pub zones: Vec<(SegmentId, ColumnLocation)>,
}

/// Offers a complete orphan zone from before a restore of the shard, in place of a column that is missing.
/// Idempotent. Returns whether the column is now in that zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptColumn {
    pub reference: ColumnReference,
    pub placeholders: Vec<std::ops::Range<u32>>,
}

/// Seals the segment and marks the column at `location` as damaged, if it is still there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDamagedColumn {
    pub segment: SegmentId,
    pub location: ColumnLocation,
}

/// Binds a zone, under `LeaseEpoch(0)`, as the future location of a sealed segment's column.
///
/// The zone stays pending until a [`ReplaceColumn`], a change of leader or a timeout. After that it is
/// an orphan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllocateColumn {
    pub segment: SegmentId,
    pub column: u8,
    /// `None`: the map leader chooses.
    pub drive: Option<DriveId>,
}

/// Swaps a column's location and clears its damage mark. Idempotent.
///
/// Returns false, and resets `destination`, unless the column is still at `source`, `destination`
/// is pending, and the segment's nodes stay distinct.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceColumn {
    pub segment: SegmentId,
    pub column: u8,
    pub source: ColumnLocation,
    pub destination: ColumnLocation,
    /// The placeholders in `destination`.
    pub loss: ColumnLoss,
}

/// Resolves disagreements between shards after one of them was restored. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairNamespace {
    pub shard: ShardId,
    pub repairs: Vec<NamespaceRepair>,
}

/// A change to one shard, which has no effect unless its expectation holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NamespaceRepair {
    /// Changes an entry, and not the links of the inodes that it names.
    SetEntry {
        parent: InodeId,
        name: Bytes,
        expected: Option<EntryTarget>,
        target: Option<EntryTarget>,
    },
    /// Sets the link count of an inode, and the parent of a directory.
    SetLinks {
        inode: InodeId,
        expected_change_time: Timestamp,
        link_count: u32,
        parent: InodeId,
    },
    /// Clears the result of [`GetLossTime`].
    FinishRecovery,
    /// Removes the seals that others than `directories` have on a file. It needs protocol version 10.
    KeepSeals {
        inode: InodeId,
        expected_change_time: Timestamp,
        directories: Vec<InodeId>,
    },
    /// Creates a directory that only root can enter, unless `name` exists. It ignores seals and the memory cap,
    /// and needs protocol version 10.
    CreateDirectory {
        parent: InodeId,
        name: Bytes,
        hash_seed: u64,
    },
}

/// Returns the time after which a restored shard has lost its changes, in nanoseconds since the epoch.
/// It is `None` for any other shard, and once the shards agree again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLossTime {
    pub shard: ShardId,
}

/// A shard keeps only so many [`LinkChange`] records, the latest.
pub const MAX_LINK_CHANGE_COUNT: usize = 131_072;

/// A transaction that removed a name of the regular file `inode` from `peer`, or raised its link count there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkChange {
    pub time_ns: i64,
    pub inode: InodeId,
    pub peer: ShardId,
    #[serde(default)]
    pub transaction: TransactionId,
}

/// Lists the last transactions with other shards in which `shard` has removed or replaced an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAppliedTransactions {
    pub shard: ShardId,
}

/// Lists the records in ascending order. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLinkChanges {
    pub shard: ShardId,
    pub after: Option<LinkChange>,
}

define_mutations! {
    600: RelocateExtents => u64, Node, |request| request.shard;
}

define_queries! {
    601: ListLiveExtents => Vec<LiveExtent>, Admin, |request| request.segment.shard();
    602: SealSegment => (), Node, |request| request.segment.shard();
    603: ListSegments => Vec<Segment>, Admin, |request| request.shard;
    609: ListColumns => Vec<ListedColumn>, Admin, |request| request.shard;
    637: FindDependentSegment => Option<DriveDependency>, Admin, |request| request.shard;
    604: ListInodes => Vec<Attributes>, Admin, |request| request.shard;
    621: FindName => Option<Bytes>, Client, |request| request.parent.shard();
    620: RepairNamespace => (), Admin, |request| request.shard;
    690: GetLossTime => Option<i64>, Admin, |request| request.shard;
    691: ListLinkChanges => Vec<LinkChange>, Admin, |request| request.shard;
    692: ListAppliedTransactions => Vec<TransactionId>, Admin, |request| request.shard;
    605: FindOrphanZones => Vec<ColumnLocation>, Node, |request| request.shard;
    629: AdoptColumn => bool, Node, |request| request.reference.segment.shard();
    606: ReportDamagedColumn => (), Node, |request| request.segment.shard();
    607: AllocateColumn => ColumnLocation, Node, |request| request.segment.shard();
    608: ReplaceColumn => bool, Node, |request| request.segment.shard();
}
