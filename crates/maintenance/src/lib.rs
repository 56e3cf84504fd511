//! Cleaning, rebuild, reconciliation, scrub and fsck. See `docs/internals/maintenance.md`.
//!
//! A planner runs beside each shard leader and sends tasks to workers on all nodes. Each node
//! reconciles and scrubs its own drives.
//!
//! Invariants:
//! - Only sealed segments are cleaned, rebuilt or moved (I6).
//! - A copy becomes visible by one conditional commit on its shard, after it is durable.
//! - A zone is reset only on a shard's committed state, never on a timeout (I8).
//! - A segment with more than two unreadable columns is left as it is until its drives return.

mod config;
mod drive;
mod fsck;
mod health;
mod planner;
pub mod policy;
mod query;
mod quotas;
mod removals;
mod service;
mod trash;
mod worker;

pub use config::MaintenanceConfig;
pub use fsck::{CopyFile, FsckReport, ReportChange, check_filesystem, repair_namespace};
pub use health::has_unreported_degradation;
pub use query::{list_columns, list_segments};
pub use quotas::{change_quota, fetch_quota_report};
pub use removals::Omission;
pub use service::MaintenanceService;
pub use trash::{
    RestoreRequest, RestoreSummary, describe_trash, has_removed_directory, list_trash, purge_trash,
    restore_path,
};

/// The steps of cleaning a sealed victim, in order, at which fault tests interrupt a node.
///
/// A type name is the arrival of that request. The others are trace messages of the worker.
pub const CLEANING_STEPS: &[&str] = &[
    "CleanSegment",
    "ListLiveExtents",
    "ReserveSpace",
    "BindNodeZone",
    "ReadBlocks",
    "copy window read",
    "GrantStripe",
    "AppendBlocks",
    "copy window written",
    "RelocateExtents",
    "copy committed",
    "ReportGrants",
    "ResetFreedZone",
];
