//! Limits on the bytes and inodes of a directory tree or a user. See `docs/internals/metadata.md`.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::{InodeId, ShardId, TreeId, define_queries};

/// The most quotas in effect.
pub const MAX_QUOTA_COUNT: usize = 16_384;
/// No quota limits a file of this owner, who has the copies of a recovery until they are complete.
/// It is `(uid_t) -1`, which no process can have or pass to `chown`.
pub const QUOTA_EXEMPT_UID: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuotaKey {
    Tree(TreeId),
    User(u32),
}

/// A usage or a limit. The arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// As `Attributes::allocated_bytes`.
    pub bytes: u64,
    pub inode_count: u64,
}

impl Amount {
    pub const UNLIMITED: Self = Self {
        bytes: u64::MAX,
        inode_count: u64::MAX,
    };

    pub fn for_inode(bytes: u64) -> Self {
        Self {
            bytes,
            inode_count: 1,
        }
    }

    pub fn for_bytes(bytes: u64) -> Self {
        Self {
            bytes,
            inode_count: 0,
        }
    }

    /// Calls `compute` for each field, with the function that reads that field.
    pub fn from_fields(compute: impl Fn(fn(Self) -> u64) -> u64) -> Self {
        Self {
            bytes: compute(|amount| amount.bytes),
            inode_count: compute(|amount| amount.inode_count),
        }
    }

    pub fn min_fields(self, other: Self) -> Self {
        self.combine_fields(other, u64::min)
    }

    /// Whether either field is above that of `limit`.
    pub fn exceeds_limit(self, limit: Self) -> bool {
        self - limit != Self::default()
    }

    pub fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            inode_count: combine(self.inode_count, other.inode_count),
        }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_add)
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_sub)
    }
}

/// Every shard has a copy. The copies converge, because [`Quota::merge_copy`] is a join.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub limit: Amount,
    /// Counts the changes of `limit`.
    pub version: u64,
    /// The top of a tree.
    pub directory: InodeId,
    /// The tree that contains `directory`.
    pub parent: TreeId,
    /// The inodes of a removed tree belong to `parent`.
    pub is_removed: bool,
    /// Counts the corrections of `parent`, which otherwise only rises.
    #[serde(default)]
    pub parent_version: u64,
}

impl Quota {
    pub fn merge_copy(self, other: Self) -> Self {
        let (parent_version, parent) =
            (self.parent_version, self.parent).max((other.parent_version, other.parent));
        Self {
            parent,
            parent_version,
            is_removed: self.is_removed || other.is_removed,
            ..if other.version > self.version {
                other
            } else {
                self
            }
        }
    }

    /// A tree without limits is still counted.
    pub fn is_in_effect(&self, key: QuotaKey) -> bool {
        match key {
            QuotaKey::Tree(_) => !self.is_removed,
            QuotaKey::User(_) => self.limit != Amount::UNLIMITED,
        }
    }
}

/// Lists `tree` and the trees that contain it, innermost first.
pub fn list_trees(
    tree: TreeId,
    find_quota: impl Fn(&QuotaKey) -> Option<Quota>,
) -> impl Iterator<Item = QuotaKey> {
    std::iter::successors(Some(tree), move |tree| {
        Some(find_quota(&QuotaKey::Tree(*tree))?.parent)
    })
    .take_while(|tree| *tree != TreeId::NONE)
    // The copies of a shard that was restored to an earlier state could form a cycle.
    .take(MAX_QUOTA_COUNT)
    .map(QuotaKey::Tree)
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum QuotaSubject {
    Directory(InodeId),
    User(u32),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum QuotaChange {
    /// `None` keeps a limit, and `u64::MAX` lifts it.
    Set {
        bytes: Option<u64>,
        inode_count: Option<u64>,
    },
    Remove,
}

/// Idempotent. It takes effect on each shard with that shard's next exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeQuota {
    pub subject: QuotaSubject,
    pub change: QuotaChange,
}

/// Makes a shard exchange its quotas and usage with the root's shard now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SynchronizeQuotas {
    pub shard: ShardId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuotaReport {
    pub quotas: BTreeMap<QuotaKey, Quota>,
    /// Also of the users without a quota. That of a tree includes the trees inside it.
    pub usage: BTreeMap<QuotaKey, Amount>,
    /// Whether the inodes of a new tree are still being counted.
    pub is_scanning: bool,
    /// The directories whose scan has ever started.
    pub started_scan_count: u64,
}

/// Returns the limit and the usage of each tree that contains `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTreeQuotas {
    pub inode: InodeId,
}

/// Lists the inodes that are in a tree, by id. An empty page is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListInodeTrees {
    pub shard: ShardId,
    pub after: InodeId,
}

/// Makes the shard of `inode` learn every change of its quotas' usage that was complete before this request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefreshUsage {
    pub inode: InodeId,
}

/// Makes `shard` assign the entries of all its directories to their trees again, in the background.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RescanTrees {
    pub shard: ShardId,
}

/// Moves `inode` from `expected_tree` to `tree`. For the top of a tree, both are the `parent` of its quota.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeCorrection {
    pub inode: InodeId,
    pub expected_tree: TreeId,
    pub tree: TreeId,
}

/// Skips an inode that is not in its `expected_tree`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorrectTrees {
    pub shard: ShardId,
    pub corrections: Vec<TreeCorrection>,
}

// Methods 663, 664, 668, 669, 686 and 687 are private to the metadata crate.
define_queries! {
    660: ChangeQuota => (), Admin, |_request| ShardId::ROOT;
    661: SynchronizeQuotas => QuotaReport, Admin, |request| request.shard;
    662: GetTreeQuotas => Vec<(Amount, Amount)>, Client, |request| request.inode.shard();
    665: ListInodeTrees => Vec<(InodeId, TreeId)>, Admin, |request| request.shard;
    666: RefreshUsage => (), Client, |request| request.inode.shard();
    667: RescanTrees => (), Admin, |request| request.shard;
    685: CorrectTrees => (), Admin, |request| request.shard;
}
