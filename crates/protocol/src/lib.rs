//! Identifiers, messages and errors that cross a process boundary or are stored on a drive.
//!
//! This crate does no I/O. `docs/format.md` has the rules that keep stored records readable.

pub mod cluster;
pub mod codec;
pub mod drive;
mod error;
pub mod file;
mod ids;
pub mod maintenance;
mod request;
pub mod segment;
pub mod session;
pub mod worker;

pub use error::{Error, FileError, Result};
pub use ids::*;
pub use request::{Request, Role, TrafficClass};

/// Version of every on-drive header and record.
pub const FORMAT_VERSION: u16 = 1;
/// Version of the RPC framing and messages.
pub const PROTOCOL_VERSION: u16 = 1;

/// Size of a block on a drive, trailer included.
pub const BLOCK_SIZE_BYTES: usize = 4096;
/// File bytes in one block.
pub const BLOCK_PAYLOAD_BYTES: usize = 4080;
pub const MAX_DATA_COLUMN_COUNT: usize = 8;
pub const PARITY_COLUMN_COUNT: usize = 2;

/// Reads a tuning value from the file `$KNOBS`, for measurement only.
pub fn knob(name: &str, default: u64) -> u64 {
    use std::time::Instant;
    static CACHE: std::sync::Mutex<Option<(Instant, String)>> = std::sync::Mutex::new(None);
    let mut cache = CACHE.lock().unwrap();
    if cache
        .as_ref()
        .is_none_or(|entry| entry.0.elapsed().as_secs() >= 1)
    {
        let text = std::env::var("KNOBS")
            .ok()
            .and_then(|path| std::fs::read_to_string(path).ok());
        *cache = Some((Instant::now(), text.unwrap_or_default()));
    }
    let mut values = cache.as_ref().unwrap().1.split_whitespace();
    let value = values.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    value.unwrap_or(default)
}
