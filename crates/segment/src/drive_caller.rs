//! Sends requests to drives, and remembers which drives did not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::{DriveId, Error, NodeId, Request, Result};
use tokio::time::Instant;

/// Long enough for a deep drive queue. The cluster map and hedging react to failures sooner.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// For a drive that is believed to be unavailable, and is tried only as a last resort.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the time that the failure detector needs to confirm a refused connection.
const MIN_SUSPICION_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct DriveCaller {
    pub(crate) cluster: ClusterClient,
    /// The end of each suspicion.
    suspected_nodes: Mutex<BTreeMap<NodeId, Instant>>,
}

impl DriveCaller {
    pub(crate) fn new(cluster: ClusterClient) -> Self {
        Self {
            cluster,
            suspected_nodes: Mutex::default(),
        }
    }

    pub(crate) fn find_node(&self, drive: DriveId) -> Option<NodeId> {
        self.cluster
            .get_map()
            .drives
            .get(&drive)
            .map(|drive| drive.node)
    }

    /// A drive that the cached map lacks is newer than the map, and counts as available.
    pub(crate) fn is_available(&self, drive: DriveId) -> bool {
        let map = self.cluster.get_map();
        map.drives.get(&drive).is_none_or(|info| {
            map.get_drive_health(drive).is_readable()
                && self
                    .suspected_nodes
                    .lock()
                    .get(&info.node)
                    .is_none_or(|end| *end <= Instant::now())
        })
    }

    pub(crate) fn is_slow(&self, drive: DriveId) -> bool {
        self.cluster.get_usage().slow_drives.contains(&drive)
    }

    /// Suspects the node of `drive`. The duration grows with `wait_duration`, which bounds the
    /// fraction of time spent waiting.
    fn suspect_node(&self, drive: DriveId, wait_duration: Duration) {
        let end_time =
            Instant::now() + MIN_SUSPICION_DURATION + 2 * wait_duration.min(REQUEST_TIMEOUT);
        let entry = self.find_node(drive).map(|node| (node, end_time));
        self.suspected_nodes.lock().extend(entry);
    }

    /// Makes one attempt, which ends early when the cluster map declares `drive` unreadable.
    pub(crate) async fn call<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        payload: Vec<Bytes>,
    ) -> Result<Bytes> {
        let start_time = Instant::now();
        let result = if self.is_available(drive) {
            tokio::select! {
                biased;
                result = self.cluster.call_drive(drive, request, payload, REQUEST_TIMEOUT) => result,
                error = self.wait_until_unreadable(drive) => Err(error),
            }
        } else {
            self.cluster
                .call_drive(drive, request, payload, PROBE_TIMEOUT)
                .await
        };
        if matches!(
            result,
            Err(Error::Unreachable { .. } | Error::Timeout { .. })
        ) {
            self.suspect_node(drive, start_time.elapsed());
        }
        result.map(|(_, payload)| payload)
    }

    async fn wait_until_unreadable(&self, drive: DriveId) -> Error {
        let mut receiver = self.cluster.watch_map();
        let wait = receiver.wait_for(|map| {
            map.drives.contains_key(&drive) && !map.get_drive_health(drive).is_readable()
        });
        wait.await.expect("the cluster client holds the sender");
        Error::Unavailable {
            reason: format!("the cluster map lists {drive} as unreadable"),
        }
    }
}
