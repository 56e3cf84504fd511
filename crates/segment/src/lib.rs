//! Reads and writes erasure-coded segments, for mounts and for maintenance workers alike.
//!
//! Invariants:
//! - A write returns only after all columns of its stripes are durable (I3).
//! - A segment with a failed append takes no further stripe, and is sealed (I6).
//! - A read returns only bytes that passed their writer's hash (I9).

mod decode_policy;
mod drive_caller;
mod drive_outages;
mod hedge_budget;
mod open_segment;
mod reader;
mod source_latency;
mod stream_writer;
mod writer;
mod written;

pub use reader::SegmentReader;
pub use writer::{SegmentWriter, WriterConfig};
pub use written::WrittenPiece;
