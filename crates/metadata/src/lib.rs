//! The metadata shards: their replicated state machine, and the service that their leaders run.
//!
//! [`state`] does no I/O. [`ShardLeader`] adds the soft state of one term: directory leases, open
//! handles, pending allocations and undecided transactions. `docs/internals/metadata.md` has the protocols.

mod leader;
mod service;
pub mod state;
pub mod transaction;

use std::time::Duration;

pub use leader::ShardLeader;
pub use service::MetadataService;

#[derive(Clone, Debug)]
pub struct MetadataConfig {
    /// The memory of one shard at which it refuses new names with `FileError::NoSpace`.
    pub shard_memory_cap_bytes: u64,
    /// The shortest timeout of a bind or a fence, neither of which waits for a drive.
    pub bind_timeout: Duration,
    /// How long the trash keeps what it has space for.
    pub trash_retention: Duration,
}

impl Default for MetadataConfig {
    fn default() -> Self {
        Self {
            shard_memory_cap_bytes: 6 << 30,
            bind_timeout: Duration::from_millis(200),
            trash_retention: Duration::from_hours(24),
        }
    }
}

/// The steps of a directory rename across shards, in order, for tests that crash a node there.
/// A type name is the arrival of that request. The others are trace messages.
pub const TRANSACTION_STEPS: &[&str] = &[
    "RenameEntry",
    "ReadEntry",
    "PrepareTransaction",
    "intent applied",
    "FindAncestor",
    "transaction prepared",
    "transaction decided",
    "FinishTransaction",
    "intent finished",
    "transaction finished",
    // Follows only a crash of the coordinator.
    "GetDecision",
];
