//! Compares the shards' usage counters with the sums over the namespace.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::quota::{Amount, ListInodeTrees, QuotaKey, QuotaReport, list_trees};
use shinglefs_protocol::{InodeId, Result, ShardId, TreeId};
use shinglefs_routing::ClusterClient;

use super::{Namespace, Suspect};
use crate::query::collect_pages;

/// The trees that contain each entry of each inode, outermost first.
type EntryTrees = BTreeMap<InodeId, Vec<Vec<QuotaKey>>>;

pub(super) fn list_entry_trees(namespace: &Namespace, report: &QuotaReport) -> EntryTrees {
    let quotas = report.quotas.iter().filter(|(_, quota)| !quota.is_removed);
    let tops = BTreeMap::from_iter(quotas.map(|(key, quota)| (quota.directory, *key)));
    let mut trees = EntryTrees::new();
    let mut add_entry = |parent, inode| {
        let mut keys = trees
            .get(&parent)
            .map_or(Vec::new(), |entries| entries[0].clone());
        keys.extend(tops.get(&inode));
        trees.entry(inode).or_default().push(keys);
    };
    if !tops.is_empty() {
        add_entry(InodeId::ROOT, InodeId::ROOT);
        namespace.walk_entries(|_, parent, entry| add_entry(parent, entry.target.inode));
    }
    trees
}

pub(super) async fn fetch_inode_trees(
    cluster: &ClusterClient,
    shard: ShardId,
) -> Result<Vec<(InodeId, TreeId)>> {
    let create_request = |last: Option<&(InodeId, TreeId)>| ListInodeTrees {
        shard,
        after: last.copied().unwrap_or_default().0,
    };
    collect_pages(cluster, usize::MAX, create_request).await
}

pub async fn check_usage(cluster: &ClusterClient, namespace: &Namespace) -> Result<Vec<Suspect>> {
    let report = crate::fetch_quota_report(cluster).await?;
    let mut trees = list_entry_trees(namespace, &report);
    for shard in cluster.get_map().list_shards() {
        for (inode, tree) in fetch_inode_trees(cluster, shard).await? {
            // A file stays in the tree of a removed link until its shard has found its other links.
            let is_directory = (namespace.inodes.get(&inode))
                .is_some_and(|attributes| attributes.kind == FileKind::Directory);
            let entries = trees.entry(inode).or_default();
            if entries
                .iter()
                .all(|keys| !is_directory && keys.last() < Some(&QuotaKey::Tree(tree)))
            {
                entries.push(list_trees(tree, |key| report.quotas.get(key).copied()).collect());
            }
        }
    }
    Ok(find_usage_suspects(namespace, &trees, &report))
}

/// An unlinked file, and one with links in several trees, may or may not count.
fn find_usage_suspects(
    namespace: &Namespace,
    trees: &EntryTrees,
    report: &QuotaReport,
) -> Vec<Suspect> {
    let mut bounds = BTreeMap::from_iter(report.usage.keys().map(|key| (*key, Default::default())));
    for (inode, attributes) in &namespace.inodes {
        let (entries, user) = (
            trees.get(inode).map_or(&[][..], Vec::as_slice),
            QuotaKey::User(attributes.uid),
        );
        let charge = Amount::for_inode(attributes.allocated_bytes);
        for key in BTreeSet::from_iter(entries.iter().flatten().chain([&user])) {
            let (min, max, change_time): &mut (Amount, Amount, _) = bounds.entry(*key).or_default();
            *change_time = Some(attributes.change_time).max(*change_time);
            *max = *max + charge;
            if attributes.link_count > 0
                && (*key == user || entries.iter().all(|keys| keys.contains(key)))
            {
                *min = *min + charge;
            }
        }
    }
    Vec::from_iter(
        bounds
            .into_iter()
            .filter_map(|(key, (min, max, change_time))| {
                let actual = report.usage.get(&key).copied().unwrap_or_default();
                let is_checked = matches!(key, QuotaKey::User(_))
                    || !report.is_scanning
                        && report
                            .quotas
                            .get(&key)
                            .is_some_and(|quota| !quota.is_removed);
                (is_checked && (min - actual) + (actual - max) != Amount::default()).then(|| {
                    Suspect {
                        message: format!(
                            "{key:?} has the usage {actual:?}, expected {min:?} to {max:?}"
                        ),
                        change_time,
                    }
                })
            }),
    )
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::quota::Quota;

    use super::*;
    use crate::fsck::namespace::tests::create_namespace;

    #[test]
    fn check_reports_usage_outside_the_bounds() {
        let (namespace, tree) = (create_namespace(), QuotaKey::Tree(TreeId(1)));
        for (tree_count, user_count, expected) in
            [(1, 3, 0), (2, 4, 0), (0, 3, 1), (3, 5, 2), (1, 2, 1)]
        {
            let usage = [(tree, tree_count), (QuotaKey::User(0), user_count)];
            let report = QuotaReport {
                quotas: [(
                    tree,
                    Quota {
                        directory: InodeId(2),
                        ..Quota::default()
                    },
                )]
                .into(),
                usage: usage
                    .map(|(key, inode_count)| {
                        (
                            key,
                            Amount {
                                bytes: 0,
                                inode_count,
                            },
                        )
                    })
                    .into(),
                ..QuotaReport::default()
            };
            let suspects =
                find_usage_suspects(&namespace, &list_entry_trees(&namespace, &report), &report);
            assert_eq!(suspects.len(), expected, "{suspects:?}");
        }
    }
}
