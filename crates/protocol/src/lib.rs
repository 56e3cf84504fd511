//! Identifiers, messages and errors that cross a process boundary or are stored on a drive.
//!
//! This crate does no I/O. `docs/internals/format.md` has the rules that keep stored records readable.

pub mod acl;
pub mod activity;
pub mod batch;
pub mod clone;
pub mod cluster;
pub mod cluster_update;
pub mod codec;
pub mod credit;
pub mod drive;
mod error;
pub mod file;
pub mod grant;
mod ids;
pub mod lease;
pub mod lookups;
pub mod loss;
pub mod maintenance;
pub mod quota;
pub mod range_lease;
mod request;
pub mod seal;
pub mod segment;
pub mod session;
pub mod share;
pub mod trash;
pub mod version;
pub mod worker;

pub use error::{Error, FileError, Result};
pub use ids::*;
pub use request::{Request, Role, TrafficClass};

/// Version of every on-drive header and record.
pub const FORMAT_VERSION: u16 = 1;

/// Size of a block on a drive, trailer included.
pub const BLOCK_SIZE_BYTES: usize = 4096;
/// File bytes in one block.
pub const BLOCK_PAYLOAD_BYTES: usize = 4080;
pub const MAX_DATA_COLUMN_COUNT: usize = 8;
pub const PARITY_COLUMN_COUNT: usize = 2;
pub const MAX_COLUMN_COUNT: usize = MAX_DATA_COLUMN_COUNT + PARITY_COLUMN_COUNT;
pub const MIN_COLUMN_COUNT: usize = 1 + PARITY_COLUMN_COUNT;

pub mod lab {
    use std::{collections::BTreeMap, sync::Mutex};
    pub static STATS: Mutex<BTreeMap<String, f64>> = Mutex::new(BTreeMap::new());
    static KNOBS: Mutex<BTreeMap<&'static str, Option<f64>>> = Mutex::new(BTreeMap::new());
    pub fn add(name: &str, value: f64) { *STATS.lock().unwrap().entry(name.to_owned()).or_default() += value; }
    pub fn knob(name: &'static str, default: f64) -> f64 {
        KNOBS.lock().unwrap().entry(name).or_insert_with(|| std::env::var(name).ok().map(|v| v.parse().unwrap())).unwrap_or(default)
    }
}
