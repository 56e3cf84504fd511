//! The one-time creation of a cluster. Nothing else starts one, so blank nodes never do.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterParameters, GetClusterStatus, Health};
use shinglefs_protocol::version::{GetNodeVersion, VersionRange};
use shinglefs_protocol::{
    Address, BLOCK_SIZE_BYTES, Error, GroupId, MAX_SHARD_COUNT, NodeId, Result,
};
use shinglefs_replication::{VOTER_COUNT, create_replicas, initialize_group};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep, timeout};

use crate::leader::VoterPlanner;
use crate::messages::{InitializeMap, InspectNode, NodeInspection, create_refusal};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const CREATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Creates a cluster on `nodes`, which must be running, and waits until it serves requests.
///
/// Refuses if any node belongs to a cluster. After an interruption, call it again with the same
/// arguments: it either continues, or refuses because the map leader is completing the creation.
pub async fn create_cluster(
    rpc: &RpcClient,
    parameters: ClusterParameters,
    nodes: &[(NodeId, Address)],
    shard_count: u16,
) -> Result<()> {
    check_arguments(parameters, nodes, shard_count)?;
    let calls = nodes.iter().map(|(_, address)| inspect_node(rpc, address));
    let inspections = try_join_all(calls).await?;
    for ((node, address), inspection) in nodes.iter().zip(&inspections) {
        let identity = &inspection.identity;
        if inspection.is_cluster_member {
            return Err(create_refusal(format!(
                "{node} already belongs to a cluster"
            )));
        }
        if (identity.node, identity.cluster) != (*node, parameters.cluster) {
            return Err(create_refusal(format!(
                "{address} is {} of {}, expected {node} of {}",
                identity.node, identity.cluster, parameters.cluster
            )));
        }
    }
    check_versions_are_equal(rpc, nodes).await?;
    let limits = inspections.iter().map(|node| node.max_replica_count);
    check_replica_limits(shard_count, &Vec::from_iter(limits))?;
    let has_map_log = inspections.iter().any(|inspection| inspection.has_map_log);
    let identities: Vec<_> = inspections
        .into_iter()
        .map(|inspection| inspection.identity)
        .collect();
    let racks = identities
        .iter()
        .map(|identity| (identity.node, identity.rack.clone()));
    let map_voters = VoterPlanner::new(racks).choose_voters()?;
    let voters: Vec<(NodeId, Address)> = (map_voters.iter())
        .filter_map(|voter| nodes.iter().find(|(node, _)| node == voter).cloned())
        .collect();
    if !has_map_log {
        let members = create_replicas(rpc, GroupId::ClusterMap, &voters).await?;
        initialize_group(rpc, GroupId::ClusterMap, &members).await?;
    }

    // Until the first map exists, only the leader knows its own address, so every probe must reach it.
    let seeds = voters.into_iter().map(|(_, address)| address).collect();
    // The environment only varies the retry delays and the order of the seeds.
    let environment = Environment::from_seed(parameters.cluster.0);
    let client = ClusterClient::create_detached(rpc.clone(), None, seeds, environment);
    let request = InitializeMap {
        parameters,
        nodes: identities,
        map_voters,
        shard_count,
    };
    let mut pending_step = "the cluster map has no leader".to_owned();
    let complete_creation = async {
        let (is_created, is_repeated) = client.router().call(GroupId::ClusterMap, &request).await;
        if !is_created? && !is_repeated {
            return Err(create_refusal(
                "the nodes already have a cluster map".to_owned(),
            ));
        }
        loop {
            let status = client.call_map_leader(&GetClusterStatus).await?;
            let mut problems = status.problems.into_iter();
            match problems.find(|problem| problem.health != Health::Healthy) {
                Some(problem) => pending_step = problem.description,
                None if status.map.shards.len() >= usize::from(shard_count) => return Ok(()),
                None => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(CREATION_TIMEOUT, complete_creation).await;
    result.unwrap_or_else(|_| {
        Err(Error::Unavailable {
            reason: format!("the cluster is not ready after {CREATION_TIMEOUT:?}: {pending_step}"),
        })
    })
}

/// A new cluster activates the latest protocol version of its first map leader.
async fn check_versions_are_equal(rpc: &RpcClient, nodes: &[(NodeId, Address)]) -> Result<()> {
    let expected = VersionRange::get_supported();
    let checks = nodes.iter().map(async |(node, address)| {
        let version = rpc.call(address, &GetNodeVersion, CALL_TIMEOUT).await?;
        match version.binary.protocols {
            actual if actual.max == expected.max => Ok(()),
            actual => Err(create_refusal(format!(
                "{node} supports protocol version {actual}, and this process version {expected}; create a cluster with one release"
            ))),
        }
    });
    try_join_all(checks).await.map(drop)
}

/// Retries for `CALL_TIMEOUT`, because the node may be starting.
async fn inspect_node(rpc: &RpcClient, address: &Address) -> Result<NodeInspection> {
    let deadline = Instant::now() + CALL_TIMEOUT;
    loop {
        match rpc.call(address, &InspectNode, CALL_TIMEOUT).await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Fails unless an even share of the replicas is within each of the nodes' `limits`.
pub(crate) fn check_replica_limits(shard_count: u16, limits: &[usize]) -> Result<()> {
    let (node_count, limit) = (limits.len(), limits.iter().copied().min().unwrap_or(0));
    let max_shard_count = (node_count * limit / VOTER_COUNT).saturating_sub(1);
    if usize::from(shard_count) <= max_shard_count {
        return Ok(());
    }
    Err(create_refusal(format!(
        "the shard count is {shard_count}, but {node_count} nodes hold at most {max_shard_count} shards, \
         because a metadata drive has zones for only {limit} replicas"
    )))
}

fn check_arguments(
    parameters: ClusterParameters,
    nodes: &[(NodeId, Address)],
    shard_count: u16,
) -> Result<()> {
    let distinct_count = nodes
        .iter()
        .map(|(node, _)| node)
        .collect::<BTreeSet<_>>()
        .len();
    if distinct_count != nodes.len() || distinct_count < VOTER_COUNT {
        return Err(create_refusal(format!(
            "a cluster needs at least {VOTER_COUNT} nodes with distinct ids, but got {nodes:?}"
        )));
    }
    if !(1..=MAX_SHARD_COUNT).contains(&usize::from(shard_count)) {
        return Err(create_refusal(format!(
            "shard_count is {shard_count}, expected 1 to {MAX_SHARD_COUNT}"
        )));
    }
    let (zone_size_bytes, block_bytes) = (parameters.zone_size_bytes, BLOCK_SIZE_BYTES as u64);
    if zone_size_bytes < 2 * block_bytes || !zone_size_bytes.is_multiple_of(block_bytes) {
        return Err(create_refusal(format!(
            "zone_size_bytes is {zone_size_bytes}, expected at least two whole blocks of {block_bytes} bytes"
        )));
    }
    Ok(())
}
