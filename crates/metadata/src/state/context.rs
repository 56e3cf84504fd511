//! The inputs of a command that the tables share, and the ways in which it fails.

use shinglefs_protocol::credit::Account;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::{Error, FileError};

/// The values of the command that is being applied.
#[derive(Clone, Copy)]
pub struct Context {
    pub term: u64,
    pub time: Timestamp,
    /// At the memory cap, new names, extended attributes and directories are refused.
    pub is_at_memory_cap: bool,
    /// An eighth above the cap, so are the extents, locks and longer names of existing files, and the
    /// names of inodes on other shards.
    pub is_memory_exhausted: bool,
    pub is_usage_unconfirmed: bool,
}

impl Context {
    pub fn check_allowance(self, usage: Amount, allowance: Option<Amount>) -> Result<(), Refusal> {
        match allowance.is_some_and(|allowance| usage.exceeds_limit(allowance)) {
            false => Ok(()),
            true if self.is_usage_unconfirmed => Err(Refusal::UnconfirmedUsage),
            true => Err(FileError::QuotaExceeded.into()),
        }
    }
}

/// Why a command had no effect.
#[derive(Clone, Debug, PartialEq)]
pub enum Refusal {
    Failed(Error),
    /// An intent covers the state that the command needs.
    Blocked,
    /// The state has changed since the leader read it.
    Outdated,
    /// The command may exceed a quota, but other shards may have freed it since their last report.
    UnconfirmedUsage,
    /// The quotas have an inode left, but this shard has not been allotted it.
    NoAllotment(Account),
    /// A rename or link crosses the boundary of a tree after `last_scanned_tree`.
    UnscannedTree,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<FileError> for Refusal {
    fn from(error: FileError) -> Self {
        Self::Failed(error.into())
    }
}

/// Returns `error` unless `condition` holds.
pub fn check_condition(condition: bool, error: FileError) -> Result<(), FileError> {
    if condition { Ok(()) } else { Err(error) }
}
