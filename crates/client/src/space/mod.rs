//! Free space and quotas: what `statfs` shows, and the credit for writes.

mod credit;

use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::quota::{Amount, GetTreeQuotas};

use crate::Client;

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
            free_bytes: usage.capacity_bytes.saturating_sub(usage.get_used_bytes()),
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
}
