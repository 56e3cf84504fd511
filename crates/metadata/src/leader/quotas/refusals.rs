//! Confirms `QuotaExceeded` and `CrossesQuotaTrees` with all shards before a client receives them.
//!
//! A shard's own state lags behind the usage on the others, and behind the scan of a new tree.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::quota::{QuotaKey, RefreshUsage};
use shinglefs_protocol::{Error, InodeId, Result, ShardId, TreeId, define_queries};
use tokio::time::{Instant, sleep, timeout};

use super::{EXCHANGE_INTERVAL, QuotaService};
use crate::state::{Action, Operation, QuotaAction, ShardState};

/// The longest that a refusal waits for the deletion of closed files. The caller then repeats its wait for a
/// link search, which reads all entries and can take minutes.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// A mutation holds a slot of its session's window for this long while a shard has no leader.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);

/// Makes `shard` exchange its quotas and usage now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUsage {
    shard: ShardId,
}

/// Waits until `shard` knows of each close that has returned, of its files without a link that count toward
/// `keys`. The kernel reports a close to its mount only afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOrphans {
    shard: ShardId,
    keys: BTreeSet<QuotaKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanReport {
    /// `None` while the shard is scanning.
    started_scan_count: Option<u64>,
    releases: PendingReleases,
}

/// The quotas whose reported usage may fall without a further call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct PendingReleases {
    /// They count a file that may have no link in their tree.
    searched_keys: BTreeSet<QuotaKey>,
    /// They count a file without a link.
    orphan_keys: BTreeSet<QuotaKey>,
    /// They count such a file that no running mount has open.
    closed_keys: BTreeSet<QuotaKey>,
}

/// See [`QuotaAction::AdoptUnnamedFile`]. It first waits for a link search, which may change the tree of `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptUnnamedFile {
    tree: TreeId,
    inode: InodeId,
}

define_queries! {
    679: CheckOrphans => (), Node, |request| request.shard;
    668: ReportUsage => ScanReport, Node, |request| request.shard;
    669: AdoptUnnamedFile => (), Node, |request| request.inode.shard();
}

#[derive(Default)]
pub struct PollState {
    request_count: AtomicU64,
    /// The `request_count` at the start of the last poll, and its result.
    last_poll: tokio::sync::Mutex<Option<(u64, Result<Option<u64>>)>>,
    /// Those of all shards in the last poll.
    releases: Mutex<PendingReleases>,
    /// The id of the last tree whose scan this leader has seen complete.
    last_scanned_tree: AtomicU64,
}

impl QuotaService {
    fn collect_pending_releases(&self) -> PendingReleases {
        let state = self.context.group.read(ShardState::clone);
        let closed_orphans = Vec::from_iter(
            self.context
                .soft_state
                .lock()
                .handles
                .list_unused_orphans(state.orphans()),
        );
        let collect_keys = |inodes: Vec<InodeId>| {
            (inodes
                .into_iter()
                .filter(|inode| state.inodes.is_charged(*inode)))
            .flat_map(|inode| state.inodes.list_quota_keys(inode))
            .collect()
        };
        PendingReleases {
            searched_keys: state.tree_scans.list_searched_keys(&state.inodes.usage),
            orphan_keys: collect_keys(state.orphans().iter().copied().collect()),
            closed_keys: collect_keys(closed_orphans),
        }
    }

    pub async fn report_usage(self: Arc<Self>, _: ReportUsage) -> Result<ScanReport> {
        self.context.synchronize_shard().await?;
        let releases = self.collect_pending_releases();
        self.exchange_quotas().await?;
        Ok(self.context.group.read(|state| ScanReport {
            started_scan_count: (!state.is_scanning())
                .then(|| state.tree_scans.started_scan_count()),
            releases,
        }))
    }

    pub async fn check_orphans(self: Arc<Self>, request: CheckOrphans) -> Result<()> {
        let state = self.context.group.read(ShardState::clone);
        let is_counted = |inode: &InodeId| {
            state.inodes.is_charged(*inode)
                && (state.inodes.list_quota_keys(*inode)).any(|key| request.keys.contains(&key))
        };
        let orphans = BTreeSet::from_iter(state.orphans().iter().copied().filter(is_counted));
        if !orphans.is_empty() {
            self.range_leases.check_handles(&orphans).await;
        }
        Ok(())
    }

    /// Commits the current usage of all shards, and returns the sum of their `started_scan_count`.
    ///
    /// Concurrent callers share a poll. It waits for intents, so the caller must hold none.
    pub(super) async fn poll_shards(&self) -> Result<Option<u64>> {
        let request_index = self.poll_state.request_count.fetch_add(1, SeqCst);
        let mut last_poll = self.poll_state.last_poll.lock().await;
        if let Some((request_count, result)) = &*last_poll
            && request_index < *request_count
        {
            return result.clone();
        }
        let request_count = self.poll_state.request_count.load(SeqCst);
        let poll = async {
            loop {
                let calls =
                    (self.context.cluster.get_map().list_shards()).map(|shard| async move {
                        self.context.call_shard(&ReportUsage { shard }).await
                    });
                let reports = try_join_all(calls).await?;
                if self.exchange_quotas().await? {
                    let mut releases = PendingReleases::default();
                    for report in &reports {
                        releases
                            .searched_keys
                            .extend(&report.releases.searched_keys);
                        releases.orphan_keys.extend(&report.releases.orphan_keys);
                        releases.closed_keys.extend(&report.releases.closed_keys);
                    }
                    *self.poll_state.releases.lock() = releases;
                    return Ok(reports.iter().map(|report| report.started_scan_count).sum());
                }
                sleep(EXCHANGE_INTERVAL).await;
            }
        };
        last_poll.insert((request_count, poll.await)).1.clone()
    }

    /// Polls the shards before a refusal, until neither a link search nor a closed orphan can free a quota that
    /// `may_refuse`. Fails with `QuotaUnconfirmed` if a search outlasts the wait.
    async fn wait_for_releases(&self, may_refuse: impl Fn(&QuotaKey) -> bool) -> Result<()> {
        let (mut start_time, mut are_orphans_checked) = (Instant::now(), false);
        loop {
            let wait_duration = start_time.elapsed();
            self.poll_shards().await?;
            let releases = self.poll_state.releases.lock().clone();
            let is_pending = |keys: &BTreeSet<QuotaKey>| keys.iter().any(&may_refuse);
            if is_pending(&releases.searched_keys) {
                if wait_duration >= RELEASE_TIMEOUT {
                    return Err(Error::QuotaUnconfirmed);
                }
            } else if is_pending(&releases.orphan_keys) && !are_orphans_checked {
                let keys =
                    BTreeSet::from_iter(releases.orphan_keys.into_iter().filter(&may_refuse));
                let calls = self.context.cluster.get_map().list_shards().map(|shard| {
                    let keys = keys.clone();
                    async move { self.context.call_shard(&CheckOrphans { shard, keys }).await }
                });
                try_join_all(calls).await?;
                (start_time, are_orphans_checked) = (Instant::now(), true);
                continue;
            } else if !is_pending(&releases.closed_keys) || wait_duration >= RELEASE_TIMEOUT {
                return Ok(());
            }
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// Precedes the refusal of a creation or link.
    pub(super) async fn confirm_usage(&self) -> Result<()> {
        let has_no_inodes = |key: &QuotaKey| {
            let headroom = self.context.get_quota_table().find_headroom(*key);
            headroom.is_some_and(|headroom| headroom.inode_count == 0)
        };
        self.confirm_usage_of(has_no_inodes).await
    }

    /// Precedes a refusal by one of the quotas that `may_refuse`.
    pub(super) async fn confirm_usage_of(
        &self,
        may_refuse: impl Fn(&QuotaKey) -> bool,
    ) -> Result<()> {
        match timeout(CONFIRMATION_TIMEOUT, self.wait_for_releases(may_refuse)).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(Error::QuotaUnconfirmed),
        }
    }

    pub async fn refresh_usage(self: Arc<Self>, request: RefreshUsage) -> Result<()> {
        let keys = (self.context.group)
            .read(|state| Vec::from_iter(state.inodes.list_quota_keys(request.inode)));
        self.wait_for_releases(|key| keys.contains(key)).await
    }

    pub async fn adopt_unnamed_file(self: Arc<Self>, request: AdoptUnnamedFile) -> Result<()> {
        while (self.context.group).read(|state| state.tree_scans.has_link_search(request.inode)) {
            sleep(EXCHANGE_INTERVAL).await;
        }
        let action = QuotaAction::AdoptUnnamedFile(request.tree, request.inode);
        self.propose(Action::Quota(action)).await.map(drop)
    }

    /// Prepares the retry of an `operation` that has crossed the boundary of a tree after
    /// `last_scanned_tree`. Returns the new value of that, which is the same while a scan runs.
    pub async fn confirm_trees(
        &self,
        operation: &Operation,
        last_scanned_tree: TreeId,
    ) -> Result<TreeId> {
        let known_tree = &self.poll_state.last_scanned_tree;
        if known_tree.load(SeqCst) <= last_scanned_tree.0 {
            let tree_count = self
                .context
                .get_quota_table()
                .quotas()
                .range(..QuotaKey::User(0))
                .count();
            // A scan passes from shard to shard, so one poll can miss it.
            let scan_count = self.poll_shards().await?;
            if scan_count.is_none() || self.poll_shards().await? != scan_count {
                return Ok(last_scanned_tree);
            }
            known_tree.fetch_max(tree_count as u64, SeqCst);
        }
        let last_scanned_tree = TreeId(known_tree.load(SeqCst));
        if let Operation::Link(request) = operation {
            let tree = self
                .context
                .group
                .read(|state| state.inodes.usage.get_tree(request.parent));
            self.context
                .call_shard(&AdoptUnnamedFile {
                    tree,
                    inode: request.inode,
                })
                .await?;
        }
        Ok(last_scanned_tree)
    }

    pub(super) async fn confirm_account_usage(&self, account: Account) -> Result<()> {
        let keys = Vec::from_iter(self.context.get_quota_table().list_account_keys(account));
        self.confirm_usage_of(|key| keys.contains(key)).await
    }
}
