//! Identifier types.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty), $format:literal $(, $convert:ident)?) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let id = *self;
                $(let id = Self(id.$convert());)?
                write!(formatter, $format, id.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

define_id!(ClusterId(u64), "cluster {:016x}");
define_id!(
    /// Set in the node's configuration.
    NodeId(u32), "node {}"
);
define_id!(
    /// Generated at random when a blank drive is labelled, so a wiped drive is a new drive.
    DriveId(u64), "drive {:016x}"
);
define_id!(
    /// Index of a zone on its drive.
    ZoneId(u32), "zone {}"
);
define_id!(ShardId(u16), "shard {}");
define_id!(
    /// The owning shard in the top 12 bits, then a sequence number that is never reused.
    InodeId(u64), "inode {:#x}", to_number
);
define_id!(
    /// Assigned by a shard and never reused on it.
    SessionId(u64), "session {:016x}"
);
define_id!(
    /// Identifies one binding of zones to a segment: 12 bits of shard, 22 bits of the issuing
    /// leader's term and 30 bits of sequence number. Never reused.
    AllocationId(u64), "allocation {:#x}"
);
define_id!(
    /// The value of the [`AllocationId`] that created the segment.
    SegmentId(u64), "segment {:#x}"
);
define_id!(
    /// Increases each time a segment gets a new writer.
    LeaseEpoch(u32), "epoch {}"
);
define_id!(
    /// A directory tree with a quota. A later tree has a higher id.
    TreeId(u64), "tree {}"
);

const SHARD_SHIFT: u32 = 52;
const TERM_SHIFT: u32 = 30;
/// After a recovery, a shard's sequence numbers and data versions continue from at least
/// `term << RESTORED_SEQUENCE_SHIFT`.
/// A term has 22 bits, and a mount uses bit 51 of an inode id.
pub const RESTORED_SEQUENCE_SHIFT: u32 = 29;
pub const MAX_SHARD_COUNT: usize = 1 << (u64::BITS - SHARD_SHIFT);

impl ShardId {
    /// The shard of the root directory.
    pub const ROOT: Self = Self(0);
}

impl TreeId {
    pub const NONE: Self = Self(0);
}

impl InodeId {
    pub const ROOT: Self = Self(1);

    /// Returns `st_ino`. Archives keep only its low 32 bits, in which the shards start as far apart as
    /// their count allows.
    pub fn to_number(self) -> u64 {
        self.0 ^ u64::from(u32::from(self.shard().0).reverse_bits())
    }

    pub fn from_number(number: u64) -> Self {
        Self(Self(number).to_number())
    }

    pub fn new(shard: ShardId, sequence: u64) -> Self {
        assert!(
            sequence < 1 << SHARD_SHIFT,
            "{shard}: inode sequence {sequence} overflows"
        );
        Self(u64::from(shard.0) << SHARD_SHIFT | sequence)
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> SHARD_SHIFT) as u16)
    }

    pub fn sequence(self) -> u64 {
        self.0 & ((1 << SHARD_SHIFT) - 1)
    }
}

impl AllocationId {
    pub fn new(shard: ShardId, term: u64, sequence: u64) -> Self {
        assert!(
            term < 1 << (SHARD_SHIFT - TERM_SHIFT) && sequence < 1 << TERM_SHIFT,
            "{shard}: term {term} or allocation sequence {sequence} overflows"
        );
        Self(u64::from(shard.0) << SHARD_SHIFT | term << TERM_SHIFT | sequence)
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> SHARD_SHIFT) as u16)
    }

    pub fn term(self) -> u64 {
        (self.0 & ((1 << SHARD_SHIFT) - 1)) >> TERM_SHIFT
    }
}

impl SegmentId {
    pub fn shard(self) -> ShardId {
        AllocationId(self.0).shard()
    }
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    ClusterMap,
    Shard(ShardId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ClusterMap => formatter.write_str("cluster map"),
            Self::Shard(shard) => shard.fmt(formatter),
        }
    }
}

/// A node's RPC endpoint as `host:port`.
pub type Address = Arc<str>;

/// Only a log entry of `term` on `coordinator` can commit the transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransactionId {
    pub coordinator: ShardId,
    pub term: u64,
    pub sequence: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allocation_id_preserves_shard_and_term() {
        let allocation = AllocationId::new(ShardId(4095), (1 << 22) - 1, 9);
        assert_eq!(
            (allocation.shard(), allocation.term()),
            (ShardId(4095), (1 << 22) - 1)
        );
        assert_eq!(SegmentId(allocation.0).shard(), ShardId(4095));
    }

    #[test]
    fn root_inode_is_on_root_shard() {
        assert_eq!(InodeId::new(ShardId::ROOT, 1), InodeId::ROOT);
    }
}
