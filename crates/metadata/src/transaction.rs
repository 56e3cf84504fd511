//! The primitive steps of namespace operations, and the messages of their two-phase commit.
//!
//! The coordinator is the shard that received the client's request. It prepares the other shards,
//! and then applies its own steps, the decision and the client's result in one log entry. A
//! transaction with no recorded decision is aborted once it can no longer get one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use shinglefs_protocol::TransactionId;
use shinglefs_protocol::clone::CopySource;
use shinglefs_protocol::file::{Attributes, EntryTarget, FileKind, Timestamp};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::trash::RestoreOptions;
use shinglefs_protocol::{InodeId, SessionId, ShardId, TreeId, define_queries};

/// An inode to create, after inheritance from its parent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewInode {
    pub shard: ShardId,
    pub parent: InodeId,
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub device_number: u32,
    pub symlink_target: Bytes,
    pub lifetime: Lifetime,
    pub lifetime_xattr: Option<Bytes>,
    pub hash_seed: u64,
    pub time: Timestamp,
    #[serde(default)]
    pub tree: TreeId,
    /// See `NamespaceChange::writer`.
    #[serde(default)]
    pub writer: Option<SessionId>,
    /// The default ACL of `parent`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited_acl: Option<Bytes>,
}

/// A change to one shard, with its precondition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Requires that `parent` is a linked directory in which `name` names `expected`.
    SetEntry {
        parent: InodeId,
        name: Bytes,
        expected: Option<EntryTarget>,
        target: Option<EntryTarget>,
    },
    CreateInode(NewInode),
    /// Requires a linked inode that is not a directory.
    AddLink(InodeId),
    /// Requires that a directory is empty.
    DropLink {
        inode: InodeId,
        parent: InodeId,
    },
    /// Updates the change time, and a directory's parent if `new_parent` is set.
    MoveInode {
        inode: InodeId,
        new_parent: Option<InodeId>,
        /// That of the directories, whose scan could otherwise miss the moved entry.
        #[serde(default)]
        tree: TreeId,
    },
    /// Takes the cluster-wide lock on directory parents. While it is held, the coordinator checks
    /// for each `(directory, new_parent)` that `directory` is not an ancestor of `new_parent`.
    LockTopology(Vec<(InodeId, InodeId)>),
    /// Requires that a directory has entries, and changes nothing.
    RequireNonEmpty(InodeId),
    /// Adds the entry that a `SetEntry` removes to the trash.
    TrashEntry {
        parent: InodeId,
        name: Bytes,
        target: EntryTarget,
    },
    /// Adds a link in a directory of `tree`. Requires that the inode still has all its bytes.
    RestoreLink {
        inode: InodeId,
        tree: TreeId,
    },
    /// Links a new file that shares the extents of a source. An intent creates it at once, as an orphan.
    CloneInode(NewInode, Box<CopySource>),
    /// Precedes the `RestoreLink` of the inode, from protocol version 10 on.
    AdjustRestore(InodeId, RestoreOptions),
}

impl Step {
    /// Returns the inode that this step creates.
    pub fn find_new_inode(&self) -> Option<&NewInode> {
        match self {
            Self::CreateInode(new_inode) | Self::CloneInode(new_inode, _) => Some(new_inode),
            _ => None,
        }
    }

    pub fn shard(&self) -> ShardId {
        match self {
            Self::SetEntry { parent: inode, .. }
            | Self::TrashEntry { parent: inode, .. }
            | Self::RestoreLink { inode, .. }
            | Self::AdjustRestore(inode, _)
            | Self::AddLink(inode)
            | Self::RequireNonEmpty(inode)
            | Self::DropLink { inode, .. }
            | Self::MoveInode { inode, .. } => inode.shard(),
            Self::CreateInode(new_inode) | Self::CloneInode(new_inode, _) => new_inode.shard,
            Self::LockTopology(_) => ShardId::ROOT,
        }
    }
}

/// What a directory lease covers: the entry `name` of `directory`, or else the directory itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseKey {
    pub directory: InodeId,
    pub name: Option<Bytes>,
}

/// A participant's promise to apply its steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// Unique on the participant, and the sequence number of an inode that the steps create. The
    /// decision names it, so a late duplicate of a prepare, which gets a new one, is aborted.
    pub intent_sequence: u64,
    /// The attributes that `Step::AddLink` results in.
    pub linked_attributes: Option<Attributes>,
    /// Whether the steps remove a directory whose contents were short-lived.
    pub is_young_directory_removed: bool,
    /// Of the directories that the steps change, and of the inode that they link.
    #[serde(default)]
    pub trees: Vec<TreeId>,
}

/// Replicates an intent. Returns `None`, without waiting, on a conflict with another intent or if
/// an expected entry has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareTransaction {
    pub shard: ShardId,
    pub transaction: TransactionId,
    /// The requesting mount, which has dropped the leases that its request implies.
    pub mount_id: u64,
    pub steps: Vec<Step>,
}

/// Applies the intent if it has `committed_sequence`, and otherwise discards it. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishTransaction {
    pub shard: ShardId,
    pub transaction: TransactionId,
    pub committed_sequence: Option<u64>,
}

/// Returns the `committed_sequence` for `participant`. Fails with `Unavailable` while undecided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDecision {
    pub transaction: TransactionId,
    pub participant: ShardId,
}

/// Reads an entry for a coordinator's plan, without a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEntry {
    pub parent: InodeId,
    pub name: Bytes,
}

/// Returns the nearest ancestor of `directory` that is the root, is on another shard or is
/// `stop_at`, or else a distant one. Waits for directory moves other than those of `transaction`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAncestor {
    pub transaction: TransactionId,
    pub directory: InodeId,
    pub stop_at: InodeId,
}

define_queries! {
    700: PrepareTransaction => Option<Vote>, Node, |request| request.shard;
    701: FinishTransaction => (), Node, |request| request.shard;
    702: GetDecision => Option<u64>, Node, |request| request.transaction.coordinator;
    703: ReadEntry => Option<EntryTarget>, Node, |request| request.parent.shard();
    704: FindAncestor => InodeId, Node, |request| request.directory.shard();
}
