//! A node's check that others can reach it.
//!
//! Heartbeats and a leader's Raft messages are small, and use the node's own connections. They
//! continue if its port is blocked or drops large packets, although it then serves no caller.
//!
//! Invariant: only peers that answer count against a node, and only if they outnumber those that
//! call back. So neither an overload nor the faults of two other nodes or links make a node
//! unreachable, and a neighbor behind the same fault does not make it reachable.

use std::collections::{BTreeSet, VecDeque};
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
/// Two of them may have failed, or share this node's fault.
const PEER_COUNT: usize = 5;
const MAJORITY_COUNT: usize = PEER_COUNT / 2 + 1;
/// The fault may be that of a single peer.
const MIN_FAILED_CALLBACK_COUNT: usize = 2;
/// A single round may have begun in a pause or a partition.
const MIN_FAILED_ROUND_COUNT: u32 = 2;

/// Never returns.
pub(crate) async fn monitor_reachability(context: Arc<Context>) {
    // A majority that has called back is asked in turn, so that a healthy node needs one call a round.
    let (mut trusted_peers, mut failed_round_count) = (VecDeque::new(), 0_u32);
    loop {
        let interval = sleep(CHECK_INTERVAL);
        if let Some(peer) = trusted_peers.pop_front() {
            match request_callbacks(&context, vec![peer]).await.0.pop() {
                Some(peer) => trusted_peers.push_back(peer),
                None => trusted_peers.clear(),
            }
        } else {
            let (peers, failure_count) = request_callbacks(&context, choose_peers(&context)).await;
            if failure_count >= MIN_FAILED_CALLBACK_COUNT.max(peers.len() + 1) {
                failed_round_count += 1;
            } else if !peers.is_empty() {
                failed_round_count = 0;
            }
            if peers.len() == MAJORITY_COUNT {
                trusted_peers = peers.into();
            }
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

/// Returns up to [`MAJORITY_COUNT`] of `peers` that call back, and the number of those that answer but cannot.
async fn request_callbacks(context: &Context, peers: Vec<Address>) -> (Vec<Address>, usize) {
    let (rpc, own_address) = (context.client.rpc(), &context.config.address);
    let check = |peer| async move { (rpc.check_inbound_path(&peer, own_address).await, peer) };
    let mut checks = FuturesUnordered::from_iter(peers.into_iter().map(check));
    let (mut successful_peers, mut failure_count) = (Vec::new(), 0);
    while successful_peers.len() < MAJORITY_COUNT
        && let Some((is_reachable, peer)) = checks.next().await
    {
        match is_reachable {
            Some(true) => successful_peers.push(peer),
            Some(false) => failure_count += 1,
            None => {}
        }
    }
    (successful_peers, failure_count)
}

/// Prefers nodes that are up, and then the followers of this node. It has connections to those, and
/// a handshake may need large packets. The peers are spread over the racks, whose nodes share faults.
fn choose_peers(context: &Context) -> Vec<Address> {
    let (map, own_node) = (context.client.get_map(), context.config.node);
    let followers: BTreeSet<NodeId> = (context.host.list_statuses().into_iter())
        .filter(|status| status.leader == Some(own_node))
        .flat_map(|status| status.voters)
        .collect();
    let mut nodes = Vec::from_iter(map.nodes.iter().filter(|(node, _)| **node != own_node));
    nodes.shuffle(&mut context.client.environment().create_generator());
    let mut used_racks = Vec::from_iter(map.nodes.get(&own_node).map(|info| &info.rack));
    let peers = std::iter::from_fn(|| {
        let index = (0..nodes.len()).min_by_key(|&index| {
            let (node, info) = nodes[index];
            let rack_count = used_racks
                .iter()
                .filter(|&&rack| *rack == info.rack)
                .count();
            (
                info.liveness != NodeLiveness::Up,
                !followers.contains(node),
                rack_count,
            )
        })?;
        let (_, info) = nodes.swap_remove(index);
        used_racks.push(&info.rack);
        Some(info.address.clone())
    });
    peers.take(PEER_COUNT).collect()
}
