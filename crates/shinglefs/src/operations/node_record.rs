//! Makes a revocation or a restore binding for the nodes that do not answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_node::{CONFIRMATION_LEASE, SaveNodeRecord};
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_routing::ClusterClient;
use tokio::time::{Instant, sleep_until};

use crate::admin::call_node;

/// As for Raft's read lease, clock rates may differ by 12%.
const CLOCK_RATE_MARGIN: f64 = 1.125;

/// Returns once no node serves without the revocations and the restores of `map`: all have stored
/// them, or a majority has, and the confirmations of the others have expired.
pub(super) async fn publish_node_record(
    cluster: &ClusterClient,
    map: Arc<ClusterMap>,
) -> Result<()> {
    let request = &SaveNodeRecord(map.clone());
    let save_record = async |&node| (node, call_node(cluster, node, request).await);
    let mut calls = FuturesUnordered::from_iter(map.nodes.keys().map(save_record));
    let (mut storing_nodes, mut expiry_time) = (BTreeSet::new(), None);
    while let Some((node, result)) = calls.next().await {
        match result {
            Ok(members) => {
                storing_nodes.insert(node);
                if 2 * members.intersection(&storing_nodes).count() > members.len() {
                    let duration = CONFIRMATION_LEASE.mul_f64(CLOCK_RATE_MARGIN);
                    expiry_time.get_or_insert(Instant::now() + duration);
                }
            }
            Err(error) => eprintln!("warning: no confirmation from {error:#}"),
        }
    }
    let (stored_count, node_count) = (storing_nodes.len(), map.nodes.len());
    match expiry_time {
        _ if stored_count == node_count => {}
        Some(time) => sleep_until(time).await,
        None => bail!(
            "only {stored_count} of {node_count} nodes have stored the change; repeat the command once most nodes run"
        ),
    }
    Ok(())
}
