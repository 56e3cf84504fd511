//! Replaces the copies on all nodes at once, after a drain has made the stored ones outdated.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use shinglefs_cluster::list_groups;
use shinglefs_protocol::cluster::{ClusterMap, NodeInfo, NodeLiveness};
use shinglefs_protocol::{DriveId, Error, GroupId, Result};
use shinglefs_routing::ClusterClient;

use crate::archive::ArchiveHeader;
use crate::messages::{DRIVE_SCAN_TIMEOUT, RefreshCopies, ScanDataDrives};

fn list_up_nodes(map: &ClusterMap) -> impl Iterator<Item = &NodeInfo> {
    (map.nodes.values()).filter(|info| info.liveness == NodeLiveness::Up)
}

async fn list_latest_copies(
    cluster: &ClusterClient,
    map: &ClusterMap,
) -> Result<BTreeMap<GroupId, ArchiveHeader>> {
    let scans = list_up_nodes(map)
        .map(|node| (cluster.rpc()).call(&node.address, &ScanDataDrives, DRIVE_SCAN_TIMEOUT));
    let scans = try_join_all(scans).await?;
    let mut headers = Vec::from_iter(scans.into_iter().flat_map(|scan| scan.copies));
    headers.sort();
    Ok(BTreeMap::from_iter(
        headers.into_iter().map(|header| (header.group, header)),
    ))
}

/// Returns the drives that had no zone for a new copy. Their nodes keep the previous one and retry
/// periodically. It fails unless each group has a new copy on some node, which a recovery prefers.
pub async fn replace_all_copies(cluster: &ClusterClient, map: &ClusterMap) -> Result<Vec<DriveId>> {
    let previous_copies = list_latest_copies(cluster, map).await;
    let calls = list_up_nodes(map)
        .map(|node| (cluster.rpc()).call(&node.address, &RefreshCopies, DRIVE_SCAN_TIMEOUT));
    let mut full_drives = Vec::new();
    for result in join_all(calls).await {
        match result {
            Err(Error::NoEmptyZone { drive }) => full_drives.push(drive),
            result => result?,
        }
    }
    if let Some(&drive) = full_drives.first() {
        let (previous_copies, copies) = (previous_copies?, list_latest_copies(cluster, map).await?);
        if list_groups(map).any(|group| copies.get(&group) <= previous_copies.get(&group)) {
            return Err(Error::NoEmptyZone { drive });
        }
    }
    Ok(full_drives)
}
