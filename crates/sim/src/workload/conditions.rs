//! The conditions under which the promises permit an error, and the last time at which each held.
//!
//! A condition excuses only an operation that began before it ended. Times are the observer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::{Error, FileError, PARITY_COLUMN_COUNT};
use tokio::time::sleep;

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
    /// Until when `statfs` showed less than a tenth of the capacity or the largest write, or no segment was writable.
    full_end_ms: u64,
    /// Until when the cleaner needed zones, to which the trash yields.
    pub(super) scarcity_end_ms: u64,
}

impl Conditions {
    pub(super) fn may_lack_space(&self, start_ms: u64) -> bool {
        start_ms < self.outage_end_ms.max(self.full_end_ms)
    }

    pub(super) fn may_have_expired(&self, host_index: usize, start_ms: u64) -> bool {
        (self.expiry_end_times_ms.get(&host_index)).is_some_and(|end_ms| start_ms < *end_ms)
    }
}

impl Model {
    fn record_usage(&self, usage: &ClusterUsage) {
        let end_ms = self.observer.get_time_ms() + USAGE_DELAY_MS;
        let mut conditions = self.conditions.lock();
        let min_bytes = (usage.capacity_bytes / 10).max(self.profile.get_max_write_bytes());
        if usage.available_bytes() < min_bytes || usage.space_timeout.is_some() {
            conditions.full_end_ms = end_ms;
        }
        if usage.capacity_bytes > 0
            && usage.writable_segment_count <= usage.target_writable_segment_count
        {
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
    /// Panics unless the conditions permit `error` in an operation that began at `start_ms`.
    pub(super) fn check_error(&self, operation: &str, start_ms: u64, error: &Error) {
        let (model, usage) = (&self.model, self.client.cluster().get_usage());
        let conditions = model.conditions.lock();
        let has_outage = start_ms < conditions.outage_end_ms;
        let (event, is_permitted) = match error {
            // An unlinked file ends with the session that held it open.
            Error::SessionExpired { .. } | Error::File(FileError::StaleInode) => (
                "application error: session expired",
                conditions.may_have_expired(self.host_index, start_ms),
            ),
            Error::File(FileError::NoSpace) => (
                "application error: no space",
                conditions.may_lack_space(start_ms),
            ),
            Error::Undecodable { segment, .. } => {
                let nodes = model.auditor.list_segment_nodes(*segment);
                let lost_count = nodes.intersection(&conditions.outage_nodes).count();
                (
                    "application error: undecodable",
                    has_outage && lost_count > PARITY_COLUMN_COUNT,
                )
            }
            _ => ("", false),
        };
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
