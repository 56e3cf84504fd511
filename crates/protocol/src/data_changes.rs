//! The recent changes of a file's data, by which a mount orders its buffered writes among those of others.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::file::{Attributes, Timestamp};
use crate::session::TermTime;
use crate::{InodeId, define_queries};

/// Stands for the range of an append, which only a truncation overlaps.
pub const APPEND_RANGE: Range<u64> = u64::MAX - 1..u64::MAX;

/// Lists the changes after `data_version` that other mounts than `mount_id` may have made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDataChanges {
    pub inode: InodeId,
    pub data_version: u64,
    pub mount_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataChanges {
    pub attributes: Attributes,
    pub changes: Vec<DataChange>,
    /// An age below this is exact. Any other is a lower bound.
    pub leader_age: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataChange {
    /// The mount that has made it, or 0 if that is unknown.
    pub mount_id: u64,
    pub data_version: u64,
    pub range: Range<u64>,
    pub kind: DataChangeKind,
    pub age: Duration,
    /// The change was proposed at or before this time.
    pub proposal_time: Option<TermTime>,
    /// Each write of its commit was accepted at or after this time.
    pub min_write_time: Option<TermTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataChangeKind {
    /// It has replaced each byte of its range, which its mount accepted up to this time on the requester's wall clock.
    Write(Timestamp),
    /// Its range ends at `u64::MAX`.
    Truncation,
    /// A truncation above the committed size. Its range starts at the new size, and excludes appends.
    Extension,
    /// Each of its pages has a store, and may repeat old bytes around that.
    MappedPages,
    Hole,
    /// The shard no longer knows the changes up to this version.
    Unknown {
        /// If `false`, each of them in this range was a write or a write-back.
        may_be_removal: bool,
    },
    /// A [`crate::file::StoredRange`] inside the `MappedPages` of the same version.
    Stores {
        max_gap_bytes: u64,
    },
}

define_queries! {
    428: ListDataChanges => DataChanges, Client, |request| request.inode.shard();
}
