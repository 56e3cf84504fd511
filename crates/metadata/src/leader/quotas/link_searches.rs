//! Searches all shards for the remaining links of files that may have left their quota tree.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{InodeId, Result, ShardId, TreeId, define_queries};
use tokio::time::{Instant, sleep};

use super::{EXCHANGE_INTERVAL, MAX_BATCH_LENGTH, QuotaService};
use crate::state::{LinkPage, LinkSearch, QuotaAction, ShardState, find_links};

/// The most files for which one pass reads all entries.
const MAX_SEARCH_COUNT: usize = 16_384;
/// The longest pause between two pages of a shard.
const MAX_PAGE_DELAY: std::time::Duration = EXCHANGE_INTERVAL;

/// Searches the entries from `start_key` on for the sorted `inodes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLinks {
    shard: ShardId,
    inodes: Vec<InodeId>,
    start_key: (InodeId, u64),
}

/// See [`QuotaAction::StartLinkSearch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartLinkSearch {
    pub inode: InodeId,
}

define_queries! {
    686: FindLinks => LinkPage, Node, |request| request.shard;
    687: StartLinkSearch => (), Node, |request| request.inode.shard();
}

impl QuotaService {
    pub async fn find_links(self: Arc<Self>, request: FindLinks) -> Result<LinkPage> {
        self.context.synchronize_shard().await?;
        let state = self.context.group.read(ShardState::clone);
        Ok(find_links(
            &state.directories,
            &state.inodes.usage,
            &request.inodes,
            request.start_key,
        ))
    }

    pub async fn start_link_search(self: Arc<Self>, request: StartLinkSearch) -> Result<()> {
        self.commit_quota_action(QuotaAction::StartLinkSearch(request.inode))
            .await
    }

    async fn search_shard(
        &self,
        shard: ShardId,
        searches: &[LinkSearch],
    ) -> Result<Vec<(InodeId, TreeId)>> {
        let mut request = FindLinks {
            shard,
            inodes: searches.iter().map(|search| search.inode).collect(),
            start_key: Default::default(),
        };
        let mut links = Vec::new();
        loop {
            let start_time = Instant::now();
            let page = self.context.call_shard(&request).await?;
            links.extend(page.links);
            match page.next_key {
                Some(key) => request.start_key = key,
                None => return Ok(links),
            }
            sleep(start_time.elapsed().min(MAX_PAGE_DELAY)).await;
        }
    }

    /// Discards its results if a scan may have changed the trees of directories meanwhile.
    async fn search_links(&self, mut searches: Vec<LinkSearch>) -> Result<()> {
        let started_scan_count = self
            .context
            .group
            .read(|state| state.tree_scans.started_scan_count());
        let Some(scan_count) = self.poll_shards().await? else {
            return Ok(());
        };
        let calls = (self.context.cluster.get_map().list_shards())
            .map(|shard| self.search_shard(shard, &searches));
        let links = try_join_all(calls).await?;
        for (inode, tree) in links.into_iter().flatten() {
            if let Ok(index) = searches.binary_search_by_key(&inode, |search| search.inode) {
                searches[index].trees.insert(tree);
            }
        }
        if self.poll_shards().await? == Some(scan_count) {
            for batch in searches.chunks(MAX_BATCH_LENGTH) {
                let searches = batch.to_vec();
                self.commit_quota_action(QuotaAction::FinishLinkSearches {
                    started_scan_count,
                    searches,
                })
                .await?;
            }
        }
        Ok(())
    }

    pub async fn run_link_searches(self: Arc<Self>) {
        loop {
            let searches = (self.context.group)
                .read(|state| state.tree_scans.list_link_searches(MAX_SEARCH_COUNT));
            if !searches.is_empty()
                && let Err(error) = self.search_links(searches).await
            {
                tracing::debug!(shard = %self.context.shard, %error, "link search failed");
            }
            sleep(EXCHANGE_INTERVAL).await;
        }
    }
}
