//! A process's cached map and usage, and the long poll that keeps a mount's copy current.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, NodeLiveness};
use shinglefs_protocol::cluster_update::{
    ClusterUpdate, MapUpdate, TableVersion, UsageUpdate, WatchCluster,
};
use shinglefs_protocol::{Address, Error};
use shinglefs_rpc::{RpcClient, VersionPolicy};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::map_history::MapHistory;

/// How long a node holds a [`WatchCluster`] request while its map and slow drives are unchanged.
pub const WATCH_HOLD_TIME: Duration = Duration::from_secs(2);
const WATCH_TIMEOUT: Duration = WATCH_HOLD_TIME.saturating_add(Duration::from_secs(1));
/// The delay between the first requests to successive seeds.
const SEED_STAGGER: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The map's version never decreases. Version 0 means that no map has arrived.
#[derive(Default)]
pub struct View {
    pub map: watch::Sender<Arc<ClusterMap>>,
    /// Notifies only when `slow_drives` changes.
    pub usage: watch::Sender<Arc<ClusterUsage>>,
    /// Of `usage`, and locked while that is replaced.
    table_version: Mutex<TableVersion>,
    map_history: Mutex<MapHistory>,
    /// Gets the active version of each map.
    version_policy: VersionPolicy,
}

impl View {
    pub fn new(rpc: &RpcClient) -> Self {
        Self {
            version_policy: rpc.version_policy().clone(),
            ..Self::default()
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn create_map_update(&self, known_version: u64) -> Option<MapUpdate> {
        let map = self.get_map();
        self.map_history.lock().create_update(map, known_version)
    }

    pub fn get_table_version(&self) -> TableVersion {
        *self.table_version.lock()
    }

    pub fn update_usage(&self, update: UsageUpdate) {
        let mut version = self.table_version.lock();
        let mut new_usage = update.summary;
        if let Some(tables) = update.tables {
            // The replies to heartbeats and to fetches overtake each other.
            if tables.version < *version {
                return;
            }
            let new_usage = Arc::make_mut(&mut new_usage);
            if tables.version.term == version.term {
                let usage = self.usage.borrow();
                new_usage.nodes.clone_from(&usage.nodes);
                new_usage.shards.clone_from(&usage.shards);
                (new_usage.move_destinations).clone_from(&usage.move_destinations);
                (new_usage.underfilled_drives).clone_from(&usage.underfilled_drives);
            }
            *version = tables.version;
            tables.apply_to(new_usage);
        } else if version.term > 0 {
            // Its request preceded the first tables, whose unchanged rows are never sent again.
            return;
        }
        self.usage.send_if_modified(|usage| {
            std::mem::replace(usage, new_usage).slow_drives != usage.slow_drives
        });
    }

    pub fn apply_update(&self, update: ClusterUpdate) {
        if let Some(usage) = update.usage {
            self.update_usage(usage);
        }
        let mut new_map = self.get_map();
        match update.map {
            None => return,
            Some(MapUpdate::Whole(map)) => new_map = map,
            Some(MapUpdate::Differences(differences)) => {
                for difference in differences {
                    if difference.base_version == new_map.version {
                        new_map = Arc::new(difference.apply_to(&new_map));
                        self.map_history.lock().add_difference(difference);
                    }
                }
            }
        }
        (self.version_policy).raise_active_version(new_map.active_protocol_version);
        self.map.send_if_modified(|map| {
            let is_newer = new_map.version > map.version;
            if is_newer {
                *map = new_map;
            }
            is_newer
        });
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
pub async fn poll_updates(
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
        let live_nodes = map
            .nodes
            .values()
            .filter(|node| node.liveness == NodeLiveness::Up);
        let live_addresses = BTreeSet::from_iter(live_nodes.map(|node| &node.address));
        addresses.sort_by_key(|address| !live_addresses.contains(address));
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
