//! Fetches the revocations that a node missed while it was down, without a cluster map.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use shinglefs_cluster::ClusterConfig;
use shinglefs_protocol::{Address, Error, NodeId, Result, define_requests};
use shinglefs_replication::{ReplicaHost, VOTER_COUNT};
use shinglefs_rpc::{Router, RpcClient};
use tokio::time::{Instant, sleep};

/// With the node itself, these exceed the tolerated failures, so one of them has each revocation.
const MIN_PEER_COUNT: usize = VOTER_COUNT / 2;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ListRevocations;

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
    is_complete: AtomicBool,
}

/// Retries until the node at `address` answers.
async fn fetch_list(rpc: &RpcClient, address: Address) -> RevocationList {
    let start_time = Instant::now();
    loop {
        match rpc.call(&address, &ListRevocations, CALL_TIMEOUT).await {
            Ok(list) => return list,
            Err(_) => {
                sleep((start_time.elapsed() / 32).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await
            }
        }
    }
}

impl RevocationFetcher {
    pub fn new(config: ClusterConfig, host: Arc<ReplicaHost>) -> Arc<Self> {
        Arc::new(Self {
            config,
            host,
            is_complete: AtomicBool::new(false),
        })
    }

    /// The routes that are registered so far then fail until the node has the revocations.
    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        let fetcher = self.clone();
        router.add_precondition(move || fetcher.check_completion());
        let fetcher = self.clone();
        router.add(move |ListRevocations| {
            std::future::ready(Ok(RevocationList {
                node: fetcher.config.node,
                serials: fetcher.host.get_revoked_serials(),
                peer_addresses: fetcher.list_peer_addresses(),
            }))
        });
    }

    pub fn mark_as_complete(&self) {
        self.is_complete.store(true, Ordering::Release);
    }

    fn check_completion(&self) -> Result<()> {
        match self.is_complete.load(Ordering::Acquire) {
            true => Ok(()),
            false => Err(Error::NodeStarting {
                node: self.config.node,
            }),
        }
    }

    fn list_peer_addresses(&self) -> BTreeSet<Address> {
        let voters = (self.host.list_summaries().into_iter())
            .flat_map(|summary| summary.voter_sets.concat());
        (voters.map(|voter| voter.address))
            .chain(self.config.seeds.clone())
            .collect()
    }

    /// Asks every node that this one or an answer names. Calls `apply_revocations` after each answer.
    pub async fn fetch_from_peers(&self, rpc: &RpcClient, apply_revocations: impl Fn()) {
        let mut asked_addresses = BTreeSet::from([self.config.address.clone()]);
        let mut answering_nodes = BTreeSet::from([self.config.node]);
        let (mut addresses, mut calls) = (self.list_peer_addresses(), FuturesUnordered::new());
        loop {
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            calls.extend(
                addresses
                    .into_iter()
                    .map(|address| fetch_list(rpc, address)),
            );
            let Some(list) = calls.next().await else {
                return;
            };
            self.host.add_revoked_serials(&list.serials);
            apply_revocations();
            answering_nodes.insert(list.node);
            if answering_nodes.len() > MIN_PEER_COUNT {
                self.mark_as_complete();
            }
            addresses = list.peer_addresses;
        }
    }
}
