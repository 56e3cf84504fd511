//! The conditions under which the promises permit an error, and the last time at which each held.
//!
//! A condition excuses only an operation that began before it ended. Times are the observer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::{Error, FileError, PARITY_COLUMN_COUNT, SegmentId};
use tokio::time::sleep;

use super::locked_file::LockedFile;
use super::{Application, Model};

/// The age of the usage summary on which a client or a shard may act.
const USAGE_DELAY_MS: u64 = 2000;
const USAGE_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Conditions {
    pub is_stopping: bool,
    pub has_full_ballast: bool,
    /// Since when the cluster has been repaired and without faults.
    pub repair_time_ms: Option<u64>,
    /// Until when each client host may use a session that has expired.
    pub expiry_end_times_ms: BTreeMap<usize, u64>,
    /// The nodes that have failed together beyond the fault tolerance.
    pub outage_nodes: BTreeSet<usize>,
    pub outage_end_ms: u64,
    /// Until when the live bytes left less than a tenth of the capacity or the largest write.
    full_end_ms: u64,
    /// Until when the cleaner needed zones, to which the trash yields.
    pub(super) scarcity_end_ms: u64,
}

impl Conditions {
    /// Returns the event that counts `error`, and whether it is permitted.
    fn classify_error(
        &self,
        host_index: usize,
        start_ms: u64,
        error: &Error,
        list_segment_nodes: impl Fn(SegmentId) -> BTreeSet<usize>,
    ) -> (&'static str, bool) {
        match error {
            // An unlinked file ends with the session that held it open.
            Error::SessionExpired { .. } | Error::File(FileError::StaleInode) => (
                "application error: session expired",
                self.may_have_expired(host_index, start_ms),
            ),
            Error::File(FileError::NoSpace) => {
                ("application error: no space", self.may_lack_space(start_ms))
            }
            Error::Undecodable { segment, .. } => {
                let lost_count = (&list_segment_nodes(*segment) & &self.outage_nodes).len();
                (
                    "application error: undecodable",
                    start_ms < self.outage_end_ms && lost_count > PARITY_COLUMN_COUNT,
                )
            }
            _ => ("", false),
        }
    }

    pub(super) fn may_lack_space(&self, start_ms: u64) -> bool {
        start_ms < self.outage_end_ms.max(self.full_end_ms)
    }

    pub(super) fn may_have_expired(&self, host_index: usize, start_ms: u64) -> bool {
        (self.expiry_end_times_ms.get(&host_index)).is_some_and(|end_ms| start_ms < *end_ms)
    }
}

impl Model {
    fn record_usage(&self, usage: &ClusterUsage) {
        // A new map leader has no drive reports yet.
        if usage.capacity_bytes == 0 {
            return;
        }
        let end_ms = self.observer.get_time_ms() + USAGE_DELAY_MS;
        let mut conditions = self.conditions.lock();
        let min_bytes = (usage.capacity_bytes / 10).max(self.profile.get_max_write_bytes());
        // `statfs` shows no space whenever writers get `NoSpace`, so it would excuse a stalled cleaner.
        if usage.available_bytes() < min_bytes {
            conditions.full_end_ms = end_ms;
        }
        if usage.writable_segment_count <= usage.target_writable_segment_count {
            conditions.scarcity_end_ms = end_ms;
        }
    }

    /// Runs in the administrator's process until it is dropped.
    pub async fn watch_usage(self: Arc<Self>) {
        loop {
            self.record_usage(&*self.auditor.cluster.fetch_usage().await);
            sleep(USAGE_POLL_INTERVAL).await;
        }
    }
}

impl Application {
    /// A lock ends with its session, and another host may then change the bytes of the buffered writes.
    pub(super) fn is_lost_lock_conflict(&self, start_ms: u64, error: &Error) -> bool {
        let has_conflict = |file: &LockedFile| file.has_conflict(self.host_index, start_ms);
        let is_permitted = *error == FileError::WriteConflict.into()
            && (self.model.conditions.lock()).may_have_expired(self.host_index, start_ms)
            && self.model.locked_files.iter().any(has_conflict);
        if is_permitted {
            (self.model.observer).count_event("application error: write conflict");
        }
        is_permitted
    }

    /// Panics unless the conditions permit `error` in an operation that began at `start_ms`.
    pub(super) async fn check_error(&self, operation: &str, start_ms: u64, error: &Error) {
        let (model, usage) = (&self.model, self.client.cluster().get_usage());
        if *error == FileError::NoSpace.into() {
            model.record_usage(&usage);
            model.record_usage(&*self.client.cluster().fetch_usage().await);
        }
        let list_nodes = |segment| model.auditor.list_segment_nodes(segment);
        let (event, is_permitted) =
            (model.conditions.lock()).classify_error(self.host_index, start_ms, error, list_nodes);
        assert!(
            is_permitted,
            "{operation} failed within the fault tolerance: {error} (host {}, from {start_ms} to {} ms, \
             available_bytes={}, capacity_bytes={})",
            self.host_index,
            self.get_time_ms(),
            usage.available_bytes(),
            usage.capacity_bytes
        );
        model.observer.count_event(event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_is_permitted_only_during_its_cause() {
        let conditions = Conditions {
            expiry_end_times_ms: [(1, 100)].into(),
            outage_nodes: [0, 1, 2].into(),
            outage_end_ms: 200,
            full_end_ms: 300,
            ..Conditions::default()
        };
        let create_read_error = |id| Error::Undecodable {
            segment: SegmentId(id),
            block: 0,
            valid_count: 7,
            required_count: 8,
        };
        let list_nodes = |segment: SegmentId| (segment.0 as usize..).take(10).collect();
        for (host_index, start_ms, error, expected) in [
            (1, 99, FileError::StaleInode.into(), true),
            (1, 100, FileError::StaleInode.into(), false),
            (2, 99, FileError::StaleInode.into(), false),
            (1, 199, create_read_error(0), true),
            (1, 200, create_read_error(0), false),
            (1, 199, create_read_error(1), false),
            (1, 299, FileError::NoSpace.into(), true),
            (1, 300, FileError::NoSpace.into(), false),
            (1, 0, FileError::CrossesQuotaTrees.into(), false),
            (
                1,
                0,
                Error::Unavailable {
                    reason: String::new(),
                },
                false,
            ),
        ] {
            let (_, actual) = conditions.classify_error(host_index, start_ms, &error, list_nodes);
            assert_eq!(
                actual, expected,
                "host {host_index} at {start_ms} ms: {error}"
            );
        }
    }
}
