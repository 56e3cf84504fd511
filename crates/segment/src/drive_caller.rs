//! Sends reads to drives, and feeds their outcomes into the estimates of the drives' delays.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::drive::{GetDriveSpeed, ReadBlocks};
use shinglefs_protocol::segment::SegmentLayout;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, DriveId, Error, NodeId, Result, ShardId};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::LinkDirection;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::drive_delays::{Delay, DriveDelays, PendingRead};
use crate::link_window::LinkWindow;

/// Long enough for a deep drive queue. The cluster map and hedging react to failures sooner.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// For a drive that is believed to be unavailable, and is tried only as a last resort.
const UNAVAILABLE_DRIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time of the largest transfer. A node answers a probe from memory, in far less.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The appends within this time after a failover belong to a burst that it has delayed.
const NODE_CHECK_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct DriveCaller {
    pub(crate) cluster: ClusterClient,
    pub(crate) delays: Mutex<DriveDelays>,
    pub(crate) uplink: Arc<LinkWindow>,
    downlink: Arc<LinkWindow>,
}

impl DriveCaller {
    pub(crate) fn new(cluster: ClusterClient) -> Self {
        Self {
            uplink: LinkWindow::new(cluster.rpc().clone(), LinkDirection::Outgoing),
            downlink: LinkWindow::new(cluster.rpc().clone(), LinkDirection::Incoming),
            cluster,
            delays: Mutex::default(),
        }
    }

    /// Either direction delays reads and appends alike, because they share their connections.
    pub(crate) fn is_link_saturated(&self) -> bool {
        self.uplink.is_saturated() || self.downlink.is_saturated()
    }

    pub(crate) fn estimate_delay(&self, drive: DriveId) -> Delay {
        let (map, usage) = (self.cluster.get_map(), self.cluster.get_usage());
        let is_link_saturated = self.is_link_saturated();
        (self.delays.lock()).estimate_delay(&map, &usage, drive, is_link_saturated)
    }

    fn find_node(&self, drive: DriveId) -> Option<NodeId> {
        Some(self.cluster.get_map().drives.get(&drive)?.node)
    }

    /// Makes one attempt, which ends early when the cluster map declares the drive unreadable.
    pub(crate) async fn read_blocks(&self, request: &ReadBlocks, column: u8) -> Result<Bytes> {
        let length_bytes = request.block_count as usize * BLOCK_SIZE_BYTES;
        // Its drop locks `delays`, so it is declared before the guard below.
        let _pending_read = PendingRead::new(&self.delays, request.location.drive, length_bytes);
        let permit = (self.downlink.admit_transfer(length_bytes, length_bytes)).await;
        let (drive, start_time) = (request.location.drive, Instant::now());
        let deadline = start_time + request.slack;
        let call = |timeout| self.call_drive_or_copy(request, column, timeout);
        let has_timed_out = self.delays.lock().has_timed_out(drive);
        let is_available = self.estimate_delay(drive) != Delay::Unavailable;
        let result = tokio::select! {
            biased;
            result = call(if is_available { REQUEST_TIMEOUT } else { UNAVAILABLE_DRIVE_TIMEOUT }) => result,
            error = self.wait_until_unreadable(drive), if is_available || has_timed_out => Err(error),
            never = self.probe_drive(drive, deadline), if is_available => match never {},
        };
        tracing::trace!(?request, elapsed = ?start_time.elapsed(), is_ok = result.is_ok(), "read blocks");
        let (node, mut delays) = (self.find_node(drive), self.delays.lock());
        match (&result, node) {
            (Ok(_), Some(node)) => {
                permit.record_completion();
                delays.record_reply(node);
                delays.record_read(drive, start_time.elapsed(), request.slack);
            }
            (Err(Error::Unreachable { .. } | Error::Timeout { .. }), Some(node)) => {
                delays.record_silence(node, start_time, Delay::Unavailable);
            }
            _ => {}
        }
        result
    }

    pub(crate) fn record_reply(&self, drive: DriveId) {
        if let Some(node) = self.find_node(drive) {
            self.delays.lock().record_reply(node);
        }
    }

    /// Finds out why a request is late. Its latency alone does not tell a fault from a long queue.
    pub(crate) async fn probe_drive(&self, drive: DriveId, deadline: Instant) -> Infallible {
        sleep_until(deadline + PROBE_INTERVAL).await;
        loop {
            if let (Delay::Queued(_), Some(node)) =
                (self.estimate_delay(drive), self.find_node(drive))
            {
                // Boxed, so that the common path's future stays small.
                Box::pin(self.send_probe(node, drive)).await;
            }
            sleep(PROBE_INTERVAL.max(deadline.elapsed() / 4)).await;
        }
    }

    /// Probes each node of `layout` once after a failover of `shard`. Each stripe on a second faulty node
    /// is written twice, and a late append would start its probe only after a batch of writes.
    pub(crate) fn check_nodes_after_failover(self: &Arc<Self>, shard: ShardId, layout: &SegmentLayout) {
        if knob("CHECK", 1.0) == 0.0 { return; }
        let recovery_time = self.cluster.get_recovery_time(shard);
        if recovery_time.is_none_or(|time| time.elapsed() >= NODE_CHECK_PERIOD) {
            return;
        }
        for drive in layout.list_drives() {
            if let Some(node) = self.find_node(drive)
                && (self.delays.lock()).start_node_check(node, NODE_CHECK_PERIOD)
            {
                let drives = self.clone();
                tokio::spawn(async move { drives.send_probe(node, drive).await });
            }
        }
    }

    async fn send_probe(&self, node: NodeId, drive: DriveId) {
        let (request, start_time) = (GetDriveSpeed { drive }, Instant::now());
        let call = self
            .cluster
            .call_drive(drive, &request, Vec::new(), REQUEST_TIMEOUT);
        let result = timeout(PROBE_INTERVAL, call).await;
        let threshold = self.cluster.get_usage().slow_seconds_per_byte;
        let mut delays = self.delays.lock();
        match result {
            Ok(Ok((seconds_per_byte, _))) => {
                delays.record_reply(node);
                if threshold.is_some_and(|threshold| seconds_per_byte > threshold) {
                    delays.record_slow_probe(node, drive);
                }
            }
            // The read gets the same error.
            Ok(Err(_)) => {}
            Err(_) => delays.record_silence(node, start_time, Delay::Slow),
        }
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

pub(crate) fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }
