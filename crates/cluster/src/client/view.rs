//! A process's cached map and usage, and the long poll that keeps a mount's copy current.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterUpdate, ClusterUsage, NodeLiveness, WatchCluster,
};
use shinglefs_protocol::{Address, Error};
use shinglefs_rpc::RpcClient;
use tokio::sync::watch;
use tokio::time::sleep;

/// How long a node holds a [`WatchCluster`] request while its map and slow drives are unchanged.
pub(crate) const WATCH_HOLD_TIME: Duration = Duration::from_secs(2);
const WATCH_TIMEOUT: Duration = WATCH_HOLD_TIME.saturating_add(Duration::from_secs(1));
/// The delay between the first requests to successive seeds.
const SEED_STAGGER: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The map's version never decreases. Version 0 means that no map has arrived.
#[derive(Default)]
pub(crate) struct View {
    pub map: watch::Sender<Arc<ClusterMap>>,
    /// Notifies only when `slow_drives` changes.
    pub usage: watch::Sender<Arc<ClusterUsage>>,
}

impl View {
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn set_usage(&self, new_usage: Arc<ClusterUsage>) {
        self.usage.send_if_modified(|usage| {
            std::mem::replace(usage, new_usage).slow_drives != usage.slow_drives
        });
    }

    pub fn apply_update(&self, update: ClusterUpdate) {
        if let Some(usage) = update.usage {
            self.set_usage(usage);
        }
        if let Some(new_map) = update.map {
            self.map.send_if_modified(|map| {
                let is_newer = new_map.version > map.version;
                if is_newer {
                    *map = new_map;
                }
                is_newer
            });
        }
    }

    pub async fn wait_for_shards(&self) {
        let _ = self
            .map
            .subscribe()
            .wait_for(|map| !map.shards.is_empty())
            .await;
    }

    /// Returns once a map with a version above `version` has arrived.
    pub async fn wait_for_map(&self, version: u64) {
        let _ = self
            .map
            .subscribe()
            .wait_for(|map| map.version > version)
            .await;
    }
}

/// Polls one random node for as long as that node is in contact with the map leader.
pub(crate) async fn poll_updates(
    view: Arc<View>,
    rpc: RpcClient,
    seeds: Vec<Address>,
    environment: Environment,
) {
    let mut generator = environment.create_generator();
    while view.get_map().version == 0 {
        let mut seeds = seeds.clone();
        seeds.shuffle(&mut generator);
        fetch_first_map(&view, &rpc, &seeds).await;
    }
    loop {
        let map = view.get_map();
        let mut addresses: Vec<&Address> = map.nodes.values().map(|node| &node.address).collect();
        addresses.extend(&seeds);
        addresses.sort();
        addresses.dedup();
        addresses.shuffle(&mut generator);
        addresses.sort_by_key(|&address| {
            !(map.nodes.values())
                .any(|node| node.address == *address && node.liveness == NodeLiveness::Up)
        });
        for address in addresses {
            while poll_node(&view, &rpc, address).await == Ok(true) {}
            sleep(environment.add_jitter(RETRY_DELAY)).await;
        }
    }
}

/// Asks all `seeds` with staggered starts, so that a silent seed delays nothing.
async fn fetch_first_map(view: &View, rpc: &RpcClient, seeds: &[Address]) {
    let mut polls: FuturesUnordered<_> = (0..)
        .zip(seeds)
        .map(|(index, address)| async move {
            sleep(SEED_STAGGER * index).await;
            poll_node(view, rpc, address).await
        })
        .collect();
    while let Some(result) = polls.next().await {
        if view.get_map().version > 0 {
            return;
        }
        if let Err(error) = result {
            tracing::debug!(%error, "a seed returned no cluster map");
        }
    }
    sleep(RETRY_DELAY).await;
}

/// Returns whether the node is in contact with the map leader.
async fn poll_node(view: &View, rpc: &RpcClient, address: &Address) -> Result<bool, Error> {
    let request = WatchCluster {
        known_map_version: view.get_map().version,
    };
    let update = rpc.call(address, &request, WATCH_TIMEOUT).await?;
    let is_current = update.usage.is_some();
    view.apply_update(update);
    Ok(is_current)
}
