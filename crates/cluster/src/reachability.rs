//! A node's check that others can reach it.
//!
//! Heartbeats and a leader's Raft messages are small, and use the node's own connections. They
//! continue if its port is blocked or drops large packets, although it then serves no caller.
//!
//! Invariant: only peers that answer count against a node, and one callback outweighs them all. So
//! neither an overload nor the faults of other nodes or of single links make a node unreachable.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::{Address, NodeId};
use tokio::time::sleep;

use crate::context::Context;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Two of them may have failed.
const PEER_COUNT: usize = 4;
/// The fault may be that of a single peer.
const MIN_FAILED_CALLBACK_COUNT: usize = 2;
/// A single round may have begun in a pause or a partition.
const MIN_FAILED_ROUND_COUNT: u32 = 2;

/// Never returns.
pub(crate) async fn monitor_reachability(context: Arc<Context>) {
    // The peer of the last callback is asked alone, so that a healthy node needs one connection.
    let (mut last_peer, mut failed_round_count) = (None, 0_u32);
    loop {
        let interval = sleep(CHECK_INTERVAL);
        let peers = (last_peer.take()).map_or_else(|| choose_peers(&context), |peer| vec![peer]);
        match request_callbacks(&context, peers).await {
            Ok(peer) => (last_peer, failed_round_count) = (Some(peer), 0),
            Err(MIN_FAILED_CALLBACK_COUNT..) => failed_round_count += 1,
            Err(_) => {}
        }
        let is_unreachable = failed_round_count >= MIN_FAILED_ROUND_COUNT;
        if is_unreachable != context.host.is_unreachable() {
            let address = &context.config.address;
            tracing::warn!(%address, is_unreachable, "the reachability of this node has changed");
        }
        context.host.set_unreachable(is_unreachable);
        interval.await;
    }
}

/// Returns the first of `peers` to call back, or the number of those that answer but cannot.
async fn request_callbacks(context: &Context, peers: Vec<Address>) -> Result<Address, usize> {
    let (rpc, own_address) = (context.client.rpc(), &context.config.address);
    let check = |peer| async move { (rpc.check_inbound_path(&peer, own_address).await, peer) };
    let mut checks = FuturesUnordered::from_iter(peers.into_iter().map(check));
    let mut failure_count = 0;
    while let Some((is_reachable, peer)) = checks.next().await {
        match is_reachable {
            Some(true) => return Ok(peer),
            Some(false) => failure_count += 1,
            None => {}
        }
    }
    Err(failure_count)
}

/// Prefers nodes that are up, and then the followers of this node. It has connections to those, and
/// a handshake may need large packets.
fn choose_peers(context: &Context) -> Vec<Address> {
    let (map, own_node) = (context.client.get_map(), context.config.node);
    let followers: BTreeSet<NodeId> = (context.host.list_statuses().into_iter())
        .filter(|status| status.leader == Some(own_node))
        .flat_map(|status| status.voters)
        .collect();
    let mut nodes = Vec::from_iter(map.nodes.iter().filter(|(node, _)| **node != own_node));
    nodes.shuffle(&mut context.client.environment().create_generator());
    nodes
        .sort_by_key(|(node, info)| (info.liveness != NodeLiveness::Up, !followers.contains(node)));
    (nodes.iter().take(PEER_COUNT))
        .map(|(_, info)| info.address.clone())
        .collect()
}
