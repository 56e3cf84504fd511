//! The events at which a `CrashTrigger` halts a node.
//!
//! A type name is the arrival of that request. The others are trace messages of the production code.

pub use shinglefs_maintenance::CLEANING_STEPS;
pub use shinglefs_metadata::TRANSACTION_STEPS;

/// Other namespace changes, commits, sealing, resets, and the steps of rebuild and snapshot transfer.
pub const OTHER_STEPS: &[&str] = &[
    "CreateLink",
    "RemoveEntry",
    "CommitWrites",
    "SealSegment",
    "FinishZone",
    "ResetZone",
    "AllocateColumn",
    "RebuildColumn",
    "ReplaceColumn",
    "SnapshotStep",
];
