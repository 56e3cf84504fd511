//! The drive service: it owns a data drive's empty zones, its open-zone budget and its queue.
//!
//! Invariants:
//! - The allocation id, the epoch and the offset of an append are checked before the device sees
//!   it, so no retried, late or misdirected request becomes a non-sequential write (I7, P4).
//! - An append is accepted only if its blocks pass their CRCs, and acknowledged only after a flush.
//! - A zone is reset only on request, and only if it is bound to the request's allocation (I8).
//! - A restart or a drive failure finishes every partly written zone, so none is resumed (I6).
//! - The queues and the read cache are bounded (I12).

mod append;
mod cache;
mod demand;
mod drive;
mod drive_choice;
mod header;
mod health;
mod hot_blocks;
mod load;
mod mark_zones;
mod neighbors;
mod read_order;
mod scheduler;
mod service;
mod state;
mod time_budget;
mod user_shares;
mod worker;
mod zones;

pub use cache::ReadCache;
pub use drive::{DriveConfig, DriveService};
pub use header::ZoneHeader;
pub use hot_blocks::register_copy_route;
pub use mark_zones::{COMMIT_MARK_SEGMENT, LoadedMarks, MarkZones};
pub use service::StorageService;
pub use state::DriveFindings;
pub use zones::{ZoneState, ZoneSummary};

pub(crate) fn knob(name: &str) -> f64 { std::env::var(name).map_or(0.0, |v| v.parse().unwrap()) }
