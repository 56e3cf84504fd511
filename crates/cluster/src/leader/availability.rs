//! Checks that an operator's change leaves the nodes that confirmations and writes need.

use std::collections::BTreeSet;

use shinglefs_protocol::cluster::{
    AdminAction, ClusterMap, DriveHealth, NodeInfo, NodeLiveness, NodeMode,
};
use shinglefs_protocol::{MIN_COLUMN_COUNT, Result};
use shinglefs_replication::VOTER_COUNT;

use super::balance::is_active;
use crate::messages::create_refusal;

/// Whether the node counts towards the majority that confirms each node.
fn is_member(info: &NodeInfo) -> bool {
    info.liveness != NodeLiveness::Lost && info.mode != NodeMode::Draining
}

fn count_majority(map: &ClusterMap) -> usize {
    let members = map.nodes.values().filter(|info| is_member(info));
    members.count().max(VOTER_COUNT) / 2 + 1
}

fn count_active_nodes(map: &ClusterMap) -> usize {
    (map.nodes.keys().filter(|&&node| is_active(map, node))).count()
}

fn count_writable_nodes(map: &ClusterMap) -> usize {
    let drives = map
        .list_drives()
        .filter(|(_, info, health)| *health == DriveHealth::Healthy && is_active(map, info.node));
    BTreeSet::from_iter(drives.map(|(_, info, _)| info.node)).len()
}

/// Refuses `action` if it takes a node out of service that the cluster needs once all nodes in
/// maintenance have stopped. `next_map` is the map after `action`.
pub(super) fn check_availability(
    action: &AdminAction,
    map: &ClusterMap,
    next_map: &ClusterMap,
) -> Result<()> {
    if !matches!(
        action,
        AdminAction::SetNodeMode(..) | AdminAction::SetDriveDraining(..)
    ) {
        return Ok(());
    }
    let (active_count, majority_count) = (count_active_nodes(next_map), count_majority(next_map));
    if active_count < majority_count.min(count_active_nodes(map)) {
        return Err(create_refusal(format!(
            "only {active_count} nodes would be up and not in maintenance, but the cluster needs a majority of {majority_count}"
        )));
    }
    let writable_count = count_writable_nodes(next_map);
    if writable_count < MIN_COLUMN_COUNT.min(count_writable_nodes(map)) {
        return Err(create_refusal(format!(
            "only {writable_count} nodes would have a writable drive, but writes need {MIN_COLUMN_COUNT}"
        )));
    }
    Ok(())
}

/// Returns a rack without which the other nodes are no majority.
pub(super) fn find_indispensable_rack(map: &ClusterMap) -> Option<&String> {
    let list_members = || map.nodes.values().filter(|info| is_member(info));
    let majority_count = count_majority(map);
    let racks = BTreeSet::from_iter(list_members().filter_map(|info| info.rack.as_ref()));
    racks.into_iter().find(|&rack| {
        let others = list_members().filter(|info| info.rack.as_ref() != Some(rack));
        others.count() < majority_count
    })
}
