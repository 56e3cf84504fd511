//! The last resort for Raft groups that have lost most of their metadata drives.
//!
//! Every node runs a [`RecoveryService`], which keeps periodic copies of other nodes' groups on its
//! data drives. The administrator's process exports groups to files, and restores a lost group from
//! its most recent replica, copy or file. docs/operations/metadata-recovery.md has the procedure.

mod acceptance;
mod archive;
mod column_locator;
mod copy_replacement;
mod copy_schedule;
mod copy_store;
mod copy_writer;
mod export;
mod messages;
mod plan;
mod restore;
mod retry;
mod service;
mod survey;
mod transfer_table;

pub use acceptance::{check_accepted_loss, clear_displayed_plans, record_displayed_plans};
pub use archive::ArchiveHeader;
pub use copy_replacement::replace_all_copies;
pub use copy_schedule::DEFAULT_COPY_PERIOD;
pub use export::export_metadata;
pub use messages::{DRIVE_SCAN_TIMEOUT, HandOverCopies, RefreshCopies, ScrubCopies};
pub use plan::{GroupPlan, RecoveryOptions, Source, plan_recovery};
pub use restore::restore_groups;
pub use service::RecoveryService;
pub use survey::Survey;

fn create_refusal(reason: String) -> shinglefs_protocol::Error {
    shinglefs_protocol::Error::InvalidRequest { reason }
}
