//! Reads and writes erasure-coded segments, for mounts and for maintenance workers alike.
//!
//! Invariants:
//! - A write returns only after all columns of its stripes are durable (I3).
//! - A granted stripe is appended at once and with one content, or is reported as failed (I6).
//! - A read returns only bytes that passed their writer's hash (I9).

mod admission;
mod append;
mod burst;
mod copied_blocks;
mod drive_caller;
mod drive_delays;
mod grants;
mod hedge_budget;
mod link_window;
mod neighbors;
mod reader;
mod stripe_read;
mod suspects;
mod writer;
mod written;

pub use admission::AdmissionSuspension;
pub use grants::Reservation;
pub use neighbors::NeighborReader;
pub use reader::SegmentReader;
pub use shinglefs_session::{WaitGuard, WaitLog};
pub use stripe_read::StripeRead;
pub use writer::{SegmentWriter, SendPermit};
pub use written::WrittenPiece;
