//! Replaces the copies on several nodes at once, after a drain has made the stored ones outdated.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use shinglefs_cluster::list_groups;
use shinglefs_protocol::cluster::{ClusterMap, NodeLiveness};
use shinglefs_protocol::{DriveId, Error, GroupId, NodeId, Result};
use shinglefs_replication::LogPosition;
use shinglefs_routing::ClusterClient;

use crate::copy_schedule::list_holders;
use crate::messages::{
    CALL_TIMEOUT, DRIVE_SCAN_TIMEOUT, InspectReplicas, RefreshCopies, ScanDataDrives,
};

fn list_up_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    (map.nodes.iter()).filter_map(|(&id, info)| (info.liveness == NodeLiveness::Up).then_some(id))
}

/// Returns the end of each group's longest log. A copy with that position has every committed change.
async fn list_log_positions(
    cluster: &ClusterClient,
    map: &ClusterMap,
) -> Result<BTreeMap<GroupId, LogPosition>> {
    let calls = list_up_nodes(map).map(|node| {
        (cluster.rpc()).call(&map.nodes[&node].address, &InspectReplicas, CALL_TIMEOUT)
    });
    let inspections = try_join_all(calls).await?;
    let replicas = inspections.iter().flat_map(|node| &node.replicas);
    let mut positions = Vec::from_iter(replicas.map(|replica| (replica.group, replica.position)));
    positions.sort();
    Ok(BTreeMap::from_iter(positions))
}

/// Returns the drive that had no zone for one of the copies of `node`.
async fn refresh_node(
    cluster: &ClusterClient,
    map: &ClusterMap,
    node: NodeId,
) -> Result<Option<DriveId>> {
    let address = &map.nodes[&node].address;
    match (cluster
        .rpc()
        .call(address, &RefreshCopies, DRIVE_SCAN_TIMEOUT))
    .await
    {
        Err(Error::NoEmptyZone { drive }) => Ok(Some(drive)),
        result => result.map(|()| None),
    }
}

/// Returns the groups in `positions` of which `node` is a holder, and has no copy at that position.
async fn list_outdated_groups(
    cluster: &ClusterClient,
    map: &ClusterMap,
    node: NodeId,
    positions: &BTreeMap<GroupId, LogPosition>,
) -> Result<Vec<GroupId>> {
    let address = &map.nodes[&node].address;
    let scan = (cluster
        .rpc()
        .call(address, &ScanDataDrives, DRIVE_SCAN_TIMEOUT))
    .await?;
    let outdated_groups = positions.iter().filter(|&(&group, &position)| {
        list_holders(map, group).contains(&node)
            && !(scan.copies.iter()).any(|copy| copy.group == group && copy.position >= position)
    });
    Ok(outdated_groups.map(|(&group, _)| group).collect())
}

/// Has `nodes`, which include the holders of `groups`, replace their copies. See [`replace_all_copies`].
pub(crate) async fn replace_copies(
    cluster: &ClusterClient,
    map: &ClusterMap,
    groups: &BTreeSet<GroupId>,
    nodes: BTreeSet<NodeId>,
) -> Result<Vec<DriveId>> {
    if groups.is_empty() {
        return Ok(Vec::new());
    }
    let positions = list_log_positions(cluster, map).await;
    let results = join_all(nodes.iter().map(|&node| refresh_node(cluster, map, node))).await;
    let mut full_nodes = BTreeMap::new();
    for (&node, result) in nodes.iter().zip(results) {
        full_nodes.extend(result?.map(|drive| (node, drive)));
    }
    if full_nodes.is_empty() {
        return Ok(Vec::new());
    }
    let positions = positions?;
    let get_position = |group| positions.get(group).copied().unwrap_or_default();
    let positions = BTreeMap::from_iter(groups.iter().map(|group| (*group, get_position(group))));

    // Full holders overwrite their copies one at a time, and the one with the most recent copy waits
    // for another. So each round can enable a further one.
    let (mut outdated_copies, mut previous_count) = (BTreeSet::new(), usize::MAX);
    loop {
        for &node in full_nodes.keys() {
            let groups = list_outdated_groups(cluster, map, node, &positions).await?;
            outdated_copies.extend(groups.into_iter().map(|group| (node, group)));
        }
        full_nodes.retain(|node, _| outdated_copies.iter().any(|copy| copy.0 == *node));
        if outdated_copies.len() >= previous_count {
            break;
        }
        previous_count = std::mem::take(&mut outdated_copies).len();
        for node in Vec::from_iter(full_nodes.keys().copied()) {
            if refresh_node(cluster, map, node).await?.is_none() {
                full_nodes.remove(&node);
            }
        }
    }
    for &(node, group) in &outdated_copies {
        let is_outdated = |holder| outdated_copies.contains(&(holder, group));
        if list_holders(map, group).into_iter().all(is_outdated) {
            let drive = full_nodes[&node];
            return Err(Error::NoEmptyZone { drive });
        }
    }
    Ok(full_nodes.into_values().collect())
}

/// Returns the drives that had no zone for a new copy. Their nodes keep the previous one and retry
/// periodically. It fails unless each group has a copy with all changes before the call, which a recovery
/// prefers.
pub async fn replace_all_copies(cluster: &ClusterClient, map: &ClusterMap) -> Result<Vec<DriveId>> {
    let (groups, nodes) = (list_groups(map).collect(), list_up_nodes(map).collect());
    replace_copies(cluster, map, &groups, nodes).await
}
