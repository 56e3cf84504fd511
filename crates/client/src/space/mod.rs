//! Free space, from the map leader's usage summary.

pub(crate) mod quota;

use std::time::Duration;

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::quota::{Amount, GetTreeQuotas};
use shinglefs_protocol::{FileError, InodeId, Result};
use tokio::time::{Instant, sleep};

use crate::Client;

/// The interval of the shards' reports.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The summary reflects a deletion within this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);
/// Covers an election, and keeps `df` working while a shard is down.
const QUOTA_TIMEOUT: Duration = Duration::from_secs(1);

/// Sizes are file bytes, without parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpaceStatistics {
    pub capacity_bytes: u64,
    /// `available_bytes` and the reserve.
    pub free_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
    /// `None` without a quota of inodes.
    pub free_inode_count: Option<u64>,
}

impl Client {
    pub async fn get_space_statistics(&self) -> SpaceStatistics {
        let usage = self.cluster().fetch_usage().await;
        SpaceStatistics {
            capacity_bytes: usage.capacity_bytes,
            free_bytes: usage.capacity_bytes.saturating_sub(usage.live_bytes),
            available_bytes: usage.get_reported_available_bytes(),
            inode_count: usage.inode_count,
            free_inode_count: None,
        }
    }

    /// Shows the tightest quotas of the trees that contain `inode` instead, if its shard answers.
    pub async fn get_tree_statistics(&self, inode: InodeId) -> SpaceStatistics {
        let request = GetTreeQuotas { inode };
        let call = self
            .cluster()
            .call_shard_with_timeout(&request, QUOTA_TIMEOUT);
        let (mut statistics, quotas) = futures::join!(self.get_space_statistics(), call);
        let quotas = quotas.unwrap_or_default();
        let find_tightest = |get_field: fn(&Amount) -> u64| {
            (quotas
                .iter()
                .map(|(limit, usage)| (get_field(&(*limit - *usage)), get_field(limit))))
            .filter(|(_, limit)| *limit < u64::MAX)
            .min()
        };
        if let Some((free_bytes, limit_bytes)) = find_tightest(|amount| amount.bytes) {
            (statistics.free_bytes, statistics.capacity_bytes) = (free_bytes, limit_bytes);
            statistics.available_bytes = free_bytes.min(statistics.available_bytes);
        }
        if let Some((free_count, limit_count)) = find_tightest(|amount| amount.inode_count) {
            (statistics.free_inode_count, statistics.inode_count) =
                (Some(free_count), limit_count - free_count);
        }
        statistics
    }

    /// Whether the cached summary has space for `length_bytes`.
    pub(crate) fn has_space(&self, length_bytes: u64) -> bool {
        can_store(&self.cluster().get_usage(), length_bytes)
    }

    /// Waits for the space of earlier deletions, and fails with `NoSpace` if `length_bytes` still do not fit.
    pub(crate) async fn check_space(&self, length_bytes: u64) -> Result<()> {
        if self.has_space(length_bytes) {
            return Ok(());
        }
        let start_time = Instant::now();
        loop {
            let usage = self.cluster().fetch_usage().await;
            if can_store(&usage, length_bytes) {
                return Ok(());
            }
            if length_bytes > usage.capacity_bytes
                || start_time.elapsed() >= usage.get_full_timeout().max(REPORT_DELAY)
            {
                return Err(FileError::NoSpace.into());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// A capacity of zero means that the map leader has no drive reports yet.
fn can_store(usage: &ClusterUsage, length_bytes: u64) -> bool {
    usage.capacity_bytes == 0 || usage.available_bytes() >= length_bytes
}
