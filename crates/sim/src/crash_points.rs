//! The events at which a `CrashTrigger` halts a node.
//!
//! A type name is the arrival of that request. The others are trace messages of the production code.

pub use shinglefs_maintenance::CLEANING_STEPS;

/// The steps of a directory rename across shards, in order.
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

/// Other namespace changes, commits, sealing, and the steps of rebuild and snapshot transfer.
pub const OTHER_STEPS: &[&str] = &[
    "CreateLink",
    "RemoveEntry",
    "CommitWrites",
    "SealSegment",
    "FinishZone",
    "AllocateColumn",
    "RebuildColumn",
    "ReplaceColumn",
    "SnapshotStep",
];
