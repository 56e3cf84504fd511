//! Sealed inodes, which refuse every change; see `journal/sealed-trees.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::file::Attributes;
use crate::lease::CacheKey;
use crate::{InodeId, ShardId, define_mutations};

/// In [`Attributes::mode`]. A stored struct can have only one omittable field, and that one has its.
pub const SEALED_BIT: u16 = 1 << 15;
/// The most inodes in one [`ChangeSeals`].
pub const MAX_SEAL_COUNT: usize = 1024;
/// Setting it on a directory to a [`SealBatch`] applies that. No shard stores it.
pub const SEAL_XATTR: &str = "system.shinglefs.seal";

impl Attributes {
    pub fn is_sealed(&self) -> bool {
        self.mode & SEALED_BIT != 0
    }

    /// Returns the permission, setuid, setgid and sticky bits.
    pub fn get_mode_bits(&self) -> u16 {
        self.mode & !SEALED_BIT
    }
}

/// While it is the same, no sealed inode of a shard has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealEpoch {
    pub term: u64,
    pub change_count: u64,
}

/// A local process's request to its mount. With `XATTR_REPLACE`, an unseal gives `EMLINK` if another directory
/// still seals one of the entries.
#[derive(Debug, Serialize, Deserialize)]
pub struct SealBatch {
    /// A program that copies attributes therefore cannot apply the batch to another directory.
    pub directory: InodeId,
    /// Entries that are no directories. Without any, the batch applies to `directory` itself.
    pub names: Vec<Bytes>,
    pub is_sealed: bool,
}

/// Adds or removes the seals that `directory` has on itself or on its entries. An inode is sealed while it
/// has any seal. The change is atomic and idempotent, and follows the writes that any mount has accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSeals {
    pub shard: ShardId,
    pub directory: InodeId,
    /// Each has the owner that the sender has checked. With another, the change fails with `PreconditionFailed`.
    pub inodes: Vec<(InodeId, u32)>,
    pub is_sealed: bool,
}

define_mutations! {
    455: ChangeSeals => (), Client, |request| request.shard,
        request.inodes.iter().map(|(inode, _)| CacheKey::for_inode(*inode)).collect();
}
