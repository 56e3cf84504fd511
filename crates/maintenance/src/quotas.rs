//! Sets quotas, and sums their usage over the shards. Needs admin credentials.

use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_protocol::Result;
use shinglefs_protocol::quota::{
    ChangeQuota, QuotaChange, QuotaReport, RescanTrees, SynchronizeQuotas,
};
use shinglefs_routing::ClusterClient;

use crate::query::query_shard;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Asks each shard once. Afterwards all of them enforce the quotas that were set before.
pub async fn fetch_quota_report(cluster: &ClusterClient) -> Result<QuotaReport> {
    let calls = (cluster.get_map().list_shards())
        .map(|shard| query_shard(cluster, SynchronizeQuotas { shard }));
    let mut sum = QuotaReport::default();
    for report in try_join_all(calls).await? {
        for (key, copy) in report.quotas {
            let quota = sum.quotas.entry(key).or_default();
            *quota = quota.merge_copy(copy);
        }
        for (key, usage) in report.usage {
            let total = sum.usage.entry(key).or_default();
            *total = *total + usage;
        }
        sum.is_scanning |= report.is_scanning;
        sum.started_scan_count += report.started_scan_count;
    }
    Ok(sum)
}

/// A scan passes from shard to shard, so one report can miss it. Two with equal counts cannot.
async fn wait_for_scans(cluster: &ClusterClient) -> Result<()> {
    let mut idle_count = None;
    loop {
        let report = fetch_quota_report(cluster).await?;
        if idle_count == Some(report.started_scan_count) {
            return Ok(());
        }
        idle_count = (!report.is_scanning).then_some(report.started_scan_count);
        if report.is_scanning {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Assigns every inode to its tree again, after a recovered shard has lost assignments.
pub(crate) async fn rescan_trees(cluster: &ClusterClient) -> Result<()> {
    for shard in cluster.get_map().list_shards() {
        query_shard(cluster, RescanTrees { shard }).await?;
    }
    wait_for_scans(cluster).await
}

/// Returns once the usage is exact. If it is interrupted, the shards complete the change.
pub async fn change_quota(cluster: &ClusterClient, request: ChangeQuota) -> Result<QuotaReport> {
    // A scan does not enter a newer tree, whose inodes it would therefore miss after a removal.
    if matches!(request.change, QuotaChange::Remove) {
        wait_for_scans(cluster).await?;
    }
    query_shard(cluster, request).await?;
    wait_for_scans(cluster).await?;
    // All shards have reported their final usage, and now receive the sums.
    fetch_quota_report(cluster).await
}
