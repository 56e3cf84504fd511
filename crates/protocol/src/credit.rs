//! Credit: the bytes that a mount may accept from `write` before it asks a shard again. See `docs/internals/metadata.md`.
//!
//! No commit is checked against a quota or the free space. Both sides keep cumulative counters and merge
//! them by maximum, so a message may be lost, repeated or late, and a new leader learns them from one report.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{InodeId, SessionId, TreeId, define_queries};

/// The files of one shard that have the same quotas, and therefore share credit. The default has no quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account {
    /// The innermost quota tree.
    pub tree: TreeId,
    /// The owner, if it has a quota.
    pub uid: Option<u32>,
}

/// Changes whenever a quota or the account of a file may have changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccountVersion {
    pub term: u64,
    pub change_count: u64,
}

/// The counters of one mount for one account. They only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub granted_bytes: u64,
    /// The credit that was returned, or whose writes have left the mount's buffer.
    pub released_bytes: u64,
}

impl Balance {
    /// Returns an upper bound of what the mount may still add to the committed usage.
    pub fn get_outstanding_bytes(self) -> u64 {
        self.granted_bytes.saturating_sub(self.released_bytes)
    }
}

/// The part of a keep-alive that reports a mount's credit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CreditReport {
    pub balances: Vec<(Account, Balance)>,
    /// The mount has no unspent credit, and no account of a file, from before this version.
    pub version: AccountVersion,
}

/// The answer to a [`CreditReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CreditUpdate {
    pub version: AccountVersion,
    /// The `granted_bytes` of the accounts for which the report lacks a grant.
    pub grants: Vec<(Account, u64)>,
    /// Whether the mount must return its unspent credit.
    pub is_recalled: bool,
}

/// The account of a file, and the mount's credit in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credit {
    pub version: AccountVersion,
    pub account: Account,
    pub granted_bytes: u64,
}

/// Asks for the credit for one write or reservation. Fails with `NoSpace` or `QuotaExceeded` if the
/// committed usage leaves too little. The second is final only after a `RefreshUsage`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcquireCredit {
    pub session: SessionId,
    pub inode: InodeId,
    /// `None` for an append. One into a reserved range adds the mount's buffered appends to `length_bytes`.
    pub offset: Option<u64>,
    pub length_bytes: u64,
    /// Whether it is for `fallocate`, which needs no space for written bytes unless a clone shares them.
    pub is_reservation: bool,
    pub balances: Vec<(Account, Balance)>,
    /// How long earlier requests for these bytes have waited.
    pub wait_duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    /// The write takes `charged_bytes` of `credit`. Its other bytes have their space already.
    Granted { credit: Credit, charged_bytes: u64 },
    /// The bytes may fit once other credit has returned, or the cleaner has freed a segment. Ask again.
    Pending,
}

define_queries! {
    688: AcquireCredit => Admission, Client, |request| request.inode.shard();
}
