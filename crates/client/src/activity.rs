//! Collects a mount's calls and write bursts, and reports them to the map leader.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::activity::{
    MountActivity, MountIdentity, Operation, OperationTable, ReportActivity, WriteBurst,
};
use shinglefs_protocol::version::BinaryVersion;
use shinglefs_protocol::{InodeId, Result};
use shinglefs_routing::{BurstTable, ClusterClient};
use shinglefs_segment::WaitLog;
use tokio::time::{Instant, sleep};

use crate::rate_limiter::RateLimiter;

/// Above the time of a whole checkpoint beside two failed nodes.
const SLOW_FLUSH_DURATION: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// An `fsync` or `close` that has followed writes.
pub struct CompletedFlush {
    pub inode: InodeId,
    pub uid: u32,
    pub directory: InodeId,
    pub directory_path: String,
    pub size_bytes: u64,
    pub first_write_time: Instant,
    pub start_time: Instant,
}

pub struct ActivityRecorder {
    cluster: ClusterClient,
    waits: WaitLog,
    pub(crate) rate_limiter: RateLimiter,
    interval: Mutex<Interval>,
}

/// What has not been reported yet.
struct Interval {
    start_time: Instant,
    operations: OperationTable,
    bursts: BurstTable,
}

impl Interval {
    fn start() -> Self {
        Self {
            start_time: Instant::now(),
            operations: OperationTable::default(),
            bursts: BurstTable::new(0),
        }
    }
}

impl ActivityRecorder {
    pub(crate) fn new(cluster: ClusterClient, waits: WaitLog) -> Self {
        let interval = Mutex::new(Interval::start());
        Self {
            cluster,
            waits,
            rate_limiter: RateLimiter::default(),
            interval,
        }
    }

    pub fn record_call(
        &self,
        uid: u32,
        operation: Operation,
        duration: Duration,
        transferred_bytes: u64,
    ) {
        let operations = &mut self.interval.lock().operations;
        operations
            .get_series(uid, operation)
            .record_call(duration, transferred_bytes);
    }

    /// Logs `flush` if it was slow.
    pub fn record_flush(&self, flush: CompletedFlush) {
        let find_wait = |time| self.waits.find_longest_wait(flush.inode.shard(), time);
        if flush.start_time.elapsed() >= SLOW_FLUSH_DURATION {
            tracing::warn!(
                duration = ?flush.start_time.elapsed(),
                longest_wait = find_wait(flush.start_time).map(|wait| wait.describe_in(&self.cluster.get_map())),
                wait_seconds = Vec::from_iter(self.waits.sum_waits(flush.start_time).list_descriptions()).join(", "),
                directory = flush.directory_path,
                inode = flush.inode.0,
                uid = flush.uid,
                size_bytes = flush.size_bytes,
                "slow fsync or close"
            );
        }
        let burst = WriteBurst {
            directory: flush.directory,
            path: flush.directory_path,
            size_bytes: flush.size_bytes,
            duration: flush.first_write_time.elapsed(),
            age: Duration::ZERO,
            longest_wait: find_wait(flush.first_write_time),
            wait_times: self.waits.sum_waits(flush.first_write_time),
        };
        self.interval.lock().bursts.add_burst(burst, Instant::now());
    }

    pub fn waits(&self) -> &WaitLog {
        &self.waits
    }

    pub async fn send_reports(&self, identity: &MountIdentity) -> Infallible {
        let send_reports = async {
            loop {
                let delay = self.send_report(identity, false).await;
                sleep(delay.unwrap_or(RETRY_DELAY)).await;
            }
        };
        tokio::select! {
            biased;
            never = self.waits.record_stalls() => never,
            never = send_reports => never,
        }
    }

    /// Returns the time until the next report.
    pub async fn send_report(&self, identity: &MountIdentity, is_final: bool) -> Result<Duration> {
        let interval = std::mem::replace(&mut *self.interval.lock(), Interval::start());
        let report = ReportActivity {
            activity: MountActivity {
                identity: identity.clone(),
                binary: BinaryVersion::get_own(),
                interval: interval.start_time.elapsed(),
                operations: interval.operations,
                pending_wait: self.waits.find_pending_wait(),
            },
            bursts: interval
                .bursts
                .list_bursts(Instant::now(), |burst| burst.size_bytes),
            is_final,
        };
        let reply = self.cluster.call_map_leader(&report).await?;
        self.rate_limiter.set_limits(reply.limits);
        Ok(reply.interval)
    }
}
