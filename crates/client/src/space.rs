//! Free space, from the map leader's usage summary.

use std::time::Duration;

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::{FileError, Result};
use tokio::time::{Instant, sleep};

use crate::Client;

/// The interval of the shards' reports.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The summary reflects a deletion within this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);

/// Sizes are file bytes, without parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpaceStatistics {
    pub capacity_bytes: u64,
    /// `available_bytes` and the reserve.
    pub free_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
}

impl Client {
    pub async fn get_space_statistics(&self) -> SpaceStatistics {
        let usage = self.cluster().fetch_usage().await;
        SpaceStatistics {
            capacity_bytes: usage.capacity_bytes,
            free_bytes: usage.capacity_bytes.saturating_sub(usage.live_bytes),
            available_bytes: usage.available_bytes(),
            inode_count: usage.inode_count,
        }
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
