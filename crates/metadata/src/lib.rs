//! The metadata shards: their replicated state machine, and the service that their leaders run.
//!
//! [`state`] does no I/O. [`ShardLeader`] adds the soft state of one term: directory leases, open
//! handles, pending allocations and undecided transactions. `docs/metadata.md` has the protocols.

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
    /// The age at which a pooled segment is sealed. It bounds the mixing of data generations.
    pub pooled_segment_max_age: Duration,
    /// The idle time after which a pooled staging segment is sealed, so that it can be converted.
    pub staging_idle_timeout: Duration,
    /// The timeout of the first attempt to bind or hand over a segment's zones. Retries double it.
    pub bind_timeout: Duration,
}

impl Default for MetadataConfig {
    fn default() -> Self {
        Self {
            shard_memory_cap_bytes: 6 << 30,
            pooled_segment_max_age: Duration::from_secs(600),
            staging_idle_timeout: Duration::from_secs(20),
            bind_timeout: Duration::from_millis(400),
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
