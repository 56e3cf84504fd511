//! The names that the kernel may be resolving again after `ESTALE`. It does no I/O.
//!
//! A file can be replaced and deleted between the `LOOKUP` and the `OPEN` of one system call. The
//! kernel then resolves the path again, but only once. So a lookup of such a name holds its file.

use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use shinglefs_protocol::session::SESSION_TIMEOUT;

use crate::directory_nodes::LocationHash;

/// If the mount stalls for longer, its session ends and holds no file.
pub const RETRY_TIMEOUT: Duration = SESSION_TIMEOUT;

/// The time of the latest `ESTALE` for the file at each location.
#[derive(Default)]
pub struct StaleRetries(RwLock<FxHashMap<LocationHash, Instant>>);

impl StaleRetries {
    pub fn expect_retry(&self, location: LocationHash) {
        let mut times = self.0.write();
        if times.len() == times.capacity() {
            times.retain(|_, time| time.elapsed() < RETRY_TIMEOUT);
            let record_count = times.len();
            times.reserve(record_count);
        }
        times.insert(location, Instant::now());
    }

    pub fn is_retry_expected(&self, location: LocationHash) -> bool {
        self.0
            .read()
            .get(&location)
            .is_some_and(|time| time.elapsed() < RETRY_TIMEOUT)
    }
}
