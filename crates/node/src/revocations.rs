//! Fetches the revocations that a node missed while it was down, without a cluster map.
//!
//! Invariant: `credentials revoke` succeeds only once most nodes have stored the serial, so any half of
//! the nodes includes one of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use shinglefs_cluster::{ClusterConfig, ClusterService};
use shinglefs_protocol::{Address, Error, NodeId, Result, define_requests};
use shinglefs_replication::{ReplicaHost, VOTER_COUNT};
use shinglefs_rpc::{Router, RpcClient};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Exceeds the tolerated failures. A higher count would stop a group whose majority runs.
const MIN_NODE_COUNT: usize = VOTER_COUNT / 2 + 1;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long the answers of other nodes admit a recovery's requests.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct ListRevocations {
    sender_address: Address,
}

#[derive(Serialize, Deserialize)]
struct RevocationList {
    node: NodeId,
    serials: BTreeSet<u64>,
    peer_addresses: BTreeSet<Address>,
}

define_requests! {
    810: ListRevocations => RevocationList, Node, Control;
}

pub(crate) struct RevocationFetcher {
    config: ClusterConfig,
    host: Arc<ReplicaHost>,
    /// The nodes whose revocations this one has, itself included. A cluster map counts as all.
    node_count: AtomicUsize,
    /// The nodes that have asked this one. With fewer than three seeds, nothing else names them.
    sender_addresses: watch::Sender<BTreeSet<Address>>,
    /// The start of the last successful fetch in [`Self::confirm_revocations`]. Locked during a fetch.
    confirmation_time: tokio::sync::Mutex<Option<Instant>>,
}

impl RevocationFetcher {
    pub fn new(config: ClusterConfig, host: Arc<ReplicaHost>) -> Arc<Self> {
        Arc::new(Self {
            config,
            host,
            node_count: AtomicUsize::new(1),
            sender_addresses: watch::Sender::default(),
            confirmation_time: tokio::sync::Mutex::default(),
        })
    }

    fn get_admin_node_count(&self) -> usize {
        MIN_NODE_COUNT.max(BTreeSet::from_iter(&self.config.seeds).len().div_ceil(2))
    }

    /// The routes that are registered so far then fail until as many nodes as half of the seeds have answered.
    pub fn restrict_admin_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_precondition(router, self.get_admin_node_count());
    }

    /// The routes that are registered so far then fail until two other nodes have answered.
    pub fn restrict_peer_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_precondition(router, MIN_NODE_COUNT);
    }

    fn add_precondition(self: &Arc<Self>, router: &mut Router, min_node_count: usize) {
        let (fetcher, node) = (self.clone(), self.config.node);
        router.add_precondition(move || match fetcher.has_node_count(min_node_count) {
            true => Ok(()),
            false => Err(Error::NodeStarting { node }),
        });
    }

    fn has_node_count(&self, min_node_count: usize) -> bool {
        self.node_count.load(Ordering::Acquire) >= min_node_count
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        let fetcher = self.clone();
        router.add(move |ListRevocations { sender_address }| {
            (fetcher.sender_addresses)
                .send_if_modified(|addresses| addresses.insert(sender_address));
            std::future::ready(Ok(RevocationList {
                node: fetcher.config.node,
                serials: fetcher.host.get_node_record().revoked_serials.clone(),
                peer_addresses: fetcher.list_peer_addresses(),
            }))
        });
    }

    pub fn mark_as_complete(&self) {
        self.node_count.store(usize::MAX, Ordering::Release);
    }

    fn list_peer_addresses(&self) -> BTreeSet<Address> {
        let voters = (self.host.list_summaries().into_iter())
            .flat_map(|summary| summary.voter_sets.concat());
        (voters.map(|voter| voter.address))
            .chain(self.config.seeds.clone())
            .chain(self.sender_addresses.borrow().clone())
            .collect()
    }

    /// While the map has no leader, asks the seeds in turn. This node may have missed a revocation during
    /// a pause or a partition, and a seed that has restarted may know no other running node.
    pub async fn contact_seeds(&self, cluster: &ClusterService, apply_revocations: impl Fn()) {
        let (config, rpc) = (&self.config, cluster.client().rpc());
        let request = ListRevocations {
            sender_address: config.address.clone(),
        };
        cluster.wait_for_map().await;
        let first_index = config.node.0 as usize % config.seeds.len().max(1);
        for seed in config.seeds.iter().cycle().skip(first_index) {
            sleep(MAX_RETRY_DELAY).await;
            if !cluster.is_view_current()
                && *seed != config.address
                && let Ok(list) = rpc.call(seed, &request, CALL_TIMEOUT).await
            {
                self.host
                    .update_node_record(|record| record.revoked_serials.extend(&list.serials));
                apply_revocations();
            }
        }
    }

    /// Waits until the next call to `address` is due. That node's first request shows that it has started.
    async fn wait_for_retry(&self, address: &Address, start_time: Instant) {
        let delay = (start_time.elapsed() / 32).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut senders = self.sender_addresses.subscribe();
        let is_known = senders.borrow().contains(address);
        let first_request = senders.wait_for(|senders| !is_known && senders.contains(address));
        let _ = timeout(delay, first_request).await;
    }

    /// Admits a recovery's request, which needs no map leader. This node may have missed a revocation during a
    /// pause or a partition, so it needs recent answers of that leader, or of half of the seeds or nodes.
    pub async fn confirm_revocations(
        &self,
        cluster: &ClusterService,
        apply_revocations: impl Fn(),
    ) -> Result<()> {
        if cluster.is_view_current() {
            return Ok(());
        }
        let known_serials = self.host.get_node_record().revoked_serials.clone();
        let confirmation = async {
            let mut confirmation_time = self.confirmation_time.lock().await;
            if confirmation_time.is_some_and(|time| time.elapsed() < MAX_ANSWER_AGE) {
                return;
            }
            let (client, start_time) = (cluster.client(), Instant::now());
            let map = client.get_map();
            let addresses =
                BTreeSet::from_iter(map.nodes.values().map(|node| node.address.clone()));
            let node_count = match addresses.len() {
                0 => self.get_admin_node_count(),
                count => count
                    .div_ceil(2)
                    .clamp(MIN_NODE_COUNT, self.get_admin_node_count()),
            };
            self.fetch_lists(client.rpc(), addresses, node_count, apply_revocations)
                .await;
            *confirmation_time = Some(start_time);
        };
        // A new serial may be the caller's. Any other caller can repeat its request.
        match timeout(CALL_TIMEOUT, confirmation).await {
            Ok(()) if self.host.get_node_record().revoked_serials.clone() == known_serials => {
                Ok(())
            }
            _ => Err(Error::NodeStarting {
                node: self.config.node,
            }),
        }
    }

    /// Calls `apply_revocations` after each answer. Never returns.
    pub async fn fetch_from_peers(&self, rpc: &RpcClient, apply_revocations: impl Fn()) {
        self.fetch_lists(rpc, BTreeSet::new(), usize::MAX, apply_revocations)
            .await;
    }

    /// Asks `addresses`, and every node that this one or an answer names. Returns once it has the
    /// revocations of `node_count` nodes, this one included.
    async fn fetch_lists(
        &self,
        rpc: &RpcClient,
        mut addresses: BTreeSet<Address>,
        node_count: usize,
        apply_revocations: impl Fn(),
    ) {
        let start_time = Instant::now();
        let request = &ListRevocations {
            sender_address: self.config.address.clone(),
        };
        let fetch_list = |address: Address, mut is_retry: bool| async move {
            loop {
                if std::mem::replace(&mut is_retry, true) {
                    self.wait_for_retry(&address, start_time).await;
                }
                if let Ok(list) = rpc.call(&address, request, CALL_TIMEOUT).await {
                    return (address, list);
                }
            }
        };
        let mut asked_addresses = BTreeSet::from([self.config.address.clone()]);
        let mut answering_nodes = BTreeSet::from([self.config.node]);
        let mut senders = self.sender_addresses.subscribe();
        let mut calls = FuturesUnordered::new();
        addresses.extend(self.list_peer_addresses());
        while answering_nodes.len() < node_count {
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            calls.extend((addresses.into_iter()).map(|address| fetch_list(address, false)));
            addresses = tokio::select! {
                biased;
                Some((address, list)) = calls.next() => {
                    self.host.update_node_record(|record| record.revoked_serials.extend(&list.serials));
                    apply_revocations();
                    answering_nodes.insert(list.node);
                    self.node_count.fetch_max(answering_nodes.len(), Ordering::Release);
                    // A later answer may name further nodes.
                    if answering_nodes.len() < self.get_admin_node_count() {
                        calls.push(fetch_list(address, true));
                    }
                    list.peer_addresses
                }
                _ = senders.changed() => senders.borrow_and_update().clone(),
            };
        }
    }
}
