//! Assigns every inode to the quota tree of one of its entries, after a recovery has moved entries.

use std::collections::BTreeSet;

use shinglefs_protocol::quota::{CorrectTrees, QuotaKey, QuotaReport, TreeCorrection, list_trees};
use shinglefs_protocol::{Error, InodeId, Result, TreeId};
use shinglefs_routing::ClusterClient;

use super::Namespace;
use super::quotas::{fetch_inode_trees, list_entry_trees};
use crate::fetch_quota_report;
use crate::query::query_shard;
use crate::quotas::rescan_trees;

const MAX_LISTING_COUNT: usize = 16;
const MAX_BATCH_LENGTH: usize = 4096;

/// `entries` has the trees around each entry of `inode`, outermost first.
fn find_correction(
    report: &QuotaReport,
    (inode, stored_tree): (InodeId, TreeId),
    entries: &[Vec<QuotaKey>],
) -> Option<TreeCorrection> {
    let find_quota = |key: &QuotaKey| report.quotas.get(key).copied();
    let own_quota = find_quota(&QuotaKey::Tree(stored_tree))
        .filter(|quota| quota.directory == inode && !quota.is_removed);
    let expected_tree = own_quota.map_or(stored_tree, |quota| quota.parent);
    let stored_key = list_trees(expected_tree, find_quota)
        .find(|key| find_quota(key).is_none_or(|quota| !quota.is_removed));
    let entry_keys = BTreeSet::from_iter(
        (entries.iter()).map(|keys| keys.iter().nth_back(own_quota.is_some().into()).copied()),
    );
    let is_newer_tree = stored_key.is_some_and(|key| find_quota(&key).is_none());
    let tree = match entry_keys.last()? {
        Some(QuotaKey::Tree(tree)) => *tree,
        _ => TreeId::NONE,
    };
    (!is_newer_tree && !entry_keys.contains(&stored_key)).then_some(TreeCorrection {
        inode,
        expected_tree,
        tree,
    })
}

/// Returns the number of inodes that were in a wrong tree.
async fn correct_trees(cluster: &ClusterClient) -> Result<usize> {
    // A rename may cross the boundary of a tree before that exists, so the report precedes the listing.
    let report = fetch_quota_report(cluster).await?;
    if report.quotas.is_empty() {
        return Ok(0);
    }
    let trees = list_entry_trees(&Namespace::load(cluster).await?, &report);
    let mut correction_count = 0;
    for shard in cluster.get_map().list_shards() {
        let rows = fetch_inode_trees(cluster, shard).await?.into_iter();
        let corrections = Vec::from_iter(
            rows.filter_map(|row| find_correction(&report, row, trees.get(&row.0)?)),
        );
        correction_count += corrections.len();
        for batch in corrections.chunks(MAX_BATCH_LENGTH) {
            let corrections = batch.to_vec();
            query_shard(cluster, CorrectTrees { shard, corrections }).await?;
        }
    }
    Ok(correction_count)
}

/// Repeats until nothing is wrong, because a concurrent creation can inherit a wrong tree.
pub(super) async fn repair_trees(cluster: &ClusterClient) -> Result<()> {
    for _ in 0..MAX_LISTING_COUNT {
        rescan_trees(cluster).await?;
        if correct_trees(cluster).await? == 0 {
            return Ok(());
        }
    }
    Err(Error::Unavailable {
        reason: format!("inodes are still in wrong quota trees after {MAX_LISTING_COUNT} listings"),
    })
}
