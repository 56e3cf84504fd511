//! Remembers the drives for which a read has waited until its timeout.
//!
//! One `read` call makes several attempts in sequence: a prefetch, a direct read, and the kernel's
//! repetitions of both. Only the first of them waits for these drives.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::DriveId;
use tokio::time::Instant;

/// After this long without a failed read, the next one waits again. It exceeds one attempt.
const RECORD_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DriveOutages {
    /// When a read that needed each drive last failed.
    failure_times: Mutex<BTreeMap<DriveId, Instant>>,
}

impl DriveOutages {
    pub(crate) fn record_timeout(&self, drives: &[DriveId]) {
        let entries = drives.iter().map(|&drive| (drive, Instant::now()));
        self.failure_times.lock().extend(entries);
    }

    pub(crate) fn record_reply(&self, drive: DriveId) {
        self.failure_times.lock().remove(&drive);
    }

    pub(crate) fn has_timed_out(&self, drive: DriveId) -> bool {
        (self.failure_times.lock().get(&drive)).is_some_and(|time| time.elapsed() < RECORD_LIFETIME)
    }
}
