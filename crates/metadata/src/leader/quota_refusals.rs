//! Confirms `QuotaExceeded` and `CrossesQuotaTrees` with all shards before a client receives them.
//!
//! A shard's own state lags behind the usage on the others, and behind the scan of a new tree.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::quota::{QuotaKey, RefreshUsage};
use shinglefs_protocol::{Error, InodeId, Result, ShardId, TreeId, define_queries};
use tokio::time::{Instant, sleep, timeout};

use super::ShardLeader;
use super::quotas::EXCHANGE_INTERVAL;
use crate::state::{Action, Operation, QuotaAction};

/// The longest that a refusal waits for usage to be released. A link search reads all entries, which can take minutes.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// A mutation holds a slot of its session's window for this long while a shard has no leader.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);

/// Makes `shard` exchange its quotas and usage now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUsage {
    shard: ShardId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanReport {
    /// `None` while the shard is scanning.
    started_scan_count: Option<u64>,
    /// Whether the reported usage may count a file for a tree in which it has no link.
    has_link_searches: bool,
    /// The quotas whose reported usage may count a closed orphan.
    orphan_keys: BTreeSet<QuotaKey>,
}

/// See [`QuotaAction::AdoptUnnamedFile`]. It first waits for a link search, which may change the tree of `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptUnnamedFile {
    tree: TreeId,
    inode: InodeId,
}

define_queries! {
    668: ReportUsage => ScanReport, Node, |request| request.shard;
    669: AdoptUnnamedFile => (), Node, |request| request.inode.shard();
}

#[derive(Default)]
pub struct PollState {
    request_count: AtomicU64,
    /// The `request_count` at the start of the last poll, and its result.
    last_poll: tokio::sync::Mutex<Option<(u64, Result<Option<u64>>)>>,
    /// Whether a shard had a link search in the last poll.
    has_link_searches: AtomicBool,
    /// Those of all shards in the last poll.
    orphan_keys: Mutex<BTreeSet<QuotaKey>>,
    /// The id of the last tree whose scan this leader has seen complete.
    last_scanned_tree: AtomicU64,
}

impl ShardLeader {
    fn collect_orphan_keys(&self) -> BTreeSet<QuotaKey> {
        let soft = self.soft_state.lock();
        self.group.read(|state| {
            (soft.handles.list_unused_orphans(state.orphans()))
                .filter(|inode| state.is_charged(*inode))
                .flat_map(|inode| state.list_quota_keys(inode))
                .collect()
        })
    }

    pub(crate) async fn report_usage(self: Arc<Self>, _: ReportUsage) -> Result<ScanReport> {
        self.synchronize_shard().await?;
        let has_link_searches = (self.group).read(|state| !state.list_link_searches(1).is_empty());
        let orphan_keys = self.collect_orphan_keys();
        self.exchange_quotas().await?;
        Ok(self.group.read(|state| ScanReport {
            started_scan_count: (!state.is_scanning()).then(|| state.started_scan_count()),
            has_link_searches,
            orphan_keys,
        }))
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
                let calls = (self.cluster.get_map().list_shards())
                    .map(|shard| async move { self.call_shard(&ReportUsage { shard }).await });
                let reports = try_join_all(calls).await?;
                if self.exchange_quotas().await? {
                    let has_searches = reports.iter().any(|report| report.has_link_searches);
                    (self.poll_state.has_link_searches).store(has_searches, SeqCst);
                    let orphan_keys = reports.iter().flat_map(|report| &report.orphan_keys);
                    *self.poll_state.orphan_keys.lock() = orphan_keys.copied().collect();
                    return Ok(reports.iter().map(|report| report.started_scan_count).sum());
                }
                sleep(EXCHANGE_INTERVAL).await;
            }
        };
        last_poll.insert((request_count, poll.await)).1.clone()
    }

    /// Polls the shards before a refusal, until no link search can still free quota, and no closed orphan
    /// counts toward a quota that `may_refuse`.
    async fn wait_for_releases(&self, may_refuse: impl Fn(&QuotaKey) -> bool) -> Result<()> {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        loop {
            self.poll_shards().await?;
            let is_release_pending = self.poll_state.has_link_searches.load(SeqCst)
                || self.poll_state.orphan_keys.lock().iter().any(&may_refuse);
            if !is_release_pending || Instant::now() >= deadline {
                return Ok(());
            }
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// Precedes the refusal of a creation or link.
    pub(super) async fn confirm_usage(&self) -> Result<()> {
        let has_no_inodes = |key: &QuotaKey| {
            let headroom = self.get_quota_table().find_headroom(*key);
            headroom.is_some_and(|headroom| headroom.inode_count == 0)
        };
        match timeout(CONFIRMATION_TIMEOUT, self.wait_for_releases(has_no_inodes)).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(Error::QuotaUnconfirmed),
        }
    }

    pub(crate) async fn refresh_usage(self: Arc<Self>, request: RefreshUsage) -> Result<()> {
        let keys = (self.group).read(|state| Vec::from_iter(state.list_quota_keys(request.inode)));
        self.wait_for_releases(|key| keys.contains(key)).await
    }

    pub(crate) async fn adopt_unnamed_file(
        self: Arc<Self>,
        request: AdoptUnnamedFile,
    ) -> Result<()> {
        while (self.group).read(|state| state.has_link_search(request.inode)) {
            sleep(EXCHANGE_INTERVAL).await;
        }
        let action = QuotaAction::AdoptUnnamedFile(request.tree, request.inode);
        self.commit_action(Action::Quota(action)).await
    }

    /// Prepares the retry of an `operation` that has crossed the boundary of a tree after
    /// `last_scanned_tree`. Returns the new value of that, which is the same while a scan runs.
    pub(super) async fn confirm_trees(
        &self,
        operation: &Operation,
        last_scanned_tree: TreeId,
    ) -> Result<TreeId> {
        let known_tree = &self.poll_state.last_scanned_tree;
        if known_tree.load(SeqCst) <= last_scanned_tree.0 {
            let tree_count = self
                .get_quota_table()
                .quotas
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
            let tree = self.group.read(|state| state.get_tree(request.parent));
            self.call_shard(&AdoptUnnamedFile {
                tree,
                inode: request.inode,
            })
            .await?;
        }
        Ok(last_scanned_tree)
    }
}
