//! An operator's changes, and the checks that keep every stripe and group within its tolerance.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_placement::RackRule;
use shinglefs_protocol::cluster::{
    AdminAction, ChangeCluster, ChangeEffect, ClusterMap, ClusterStatus, MetadataDriveFault,
    NodeInfo, NodeLiveness, NodeMode,
};
use shinglefs_protocol::maintenance::FindDependentSegment;
use shinglefs_protocol::share::{MAX_USER_SHARE_COUNT, MAX_WEIGHT};
use shinglefs_protocol::{
    DriveId, Error, GroupId, MAX_SHARD_COUNT, NodeId, PARITY_COLUMN_COUNT, Result,
};
use shinglefs_replication::VOTER_COUNT;
use shinglefs_routing::ClusterClient;
use tokio::time::{Instant, sleep, timeout};

use super::availability::check_availability;
use super::balance::is_active;
use super::{Monitor, commit_changes};
use crate::bootstrap::check_replica_limits;
use crate::context::Context;
use crate::messages::create_refusal;
use crate::state::{MapChange, MapState};

/// The nodes that keep a copy of each group's state, in at least one zone each.
const METADATA_COPY_COUNT: u64 = 3;
const SHARD_QUERY_TIMEOUT: Duration = Duration::from_secs(4);
/// A change is refused if the reports that its checks need take longer.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn change_cluster(
    context: Arc<Context>,
    request: ChangeCluster,
) -> Result<ChangeEffect> {
    let _guard = context.admin_lock.lock().await;
    let group = context.groups.get(GroupId::ClusterMap)?;
    group.confirm_leadership().await?;
    let state = group.read(MapState::clone);
    let mut next_state = state.clone();
    let change = MapChange::Administer(request.action.clone());
    next_state.apply_change(change.clone());
    let deadline = Instant::now() + REPORT_TIMEOUT;
    let effect = loop {
        let result = context.with_monitor(|monitor, now| {
            monitor.set_map(state.map.clone(), now);
            Ok(monitor.check_action(&request.action, &next_state, now))
        })?;
        match result {
            Err(Error::Unavailable { reason }) if Instant::now() >= deadline => {
                return Err(create_refusal(reason));
            }
            Err(Error::Unavailable { .. }) => sleep(REPORT_POLL_INTERVAL).await,
            result => break result?,
        }
    };
    for &drive in state.map.drives.keys() {
        if !next_state.map.drives.contains_key(&drive) {
            check_drive_is_unused(&context.client, &state.map, drive).await?;
        }
    }
    if !request.is_dry_run {
        let removed_nodes =
            (state.map.nodes.iter()).filter(|(node, _)| !next_state.map.nodes.contains_key(node));
        let retirements =
            removed_nodes.map(|(_, info)| MapChange::RetireAddress(info.address.clone()));
        let changes = retirements.chain([change]).collect();
        commit_changes(&context, &group, changes).await?;
    }
    Ok(effect)
}

async fn check_drive_is_unused(
    client: &ClusterClient,
    map: &ClusterMap,
    drive: DriveId,
) -> Result<()> {
    let checks = map.list_shards().map(|shard| async move {
        let request = FindDependentSegment { shard, drive };
        let dependency = timeout(SHARD_QUERY_TIMEOUT, client.call_shard(&request))
            .await
            .map_err(|_| {
                create_refusal(format!("{shard} did not say whether it uses {drive}"))
            })??;
        dependency.map_or(Ok(()), |dependency| {
            Err(create_refusal(format!("{drive} {dependency}")))
        })
    });
    try_join_all(checks).await.map(drop)
}

impl Monitor {
    /// `next_state` is the state after `action`.
    fn check_action(
        &mut self,
        action: &AdminAction,
        next_state: &MapState,
        now: Instant,
    ) -> Result<ChangeEffect> {
        let status = self.get_status(now)?;
        let (map, next_map) = (&*status.map, &*next_state.map);
        let usable_bytes = self.space.compute_usable_bytes(next_map);
        let mut effect = ChangeEffect {
            available_bytes: usable_bytes.saturating_sub(status.usage.get_used_bytes()),
            ..ChangeEffect::default()
        };
        let list_groups_with_voter = |node: NodeId| -> Vec<GroupId> {
            let groups = status
                .groups
                .iter()
                .filter(|report| report.voters.contains(&node));
            groups.map(|report| report.group).collect()
        };
        match *action {
            AdminAction::SetShardCount(count) => {
                let min_count = usize::from(next_state.target_shard_count);
                if !(min_count..=MAX_SHARD_COUNT).contains(&usize::from(count)) {
                    return Err(create_refusal(format!(
                        "the shard count is {count}, but it cannot decrease from {min_count} or exceed {MAX_SHARD_COUNT}"
                    )));
                }
                // A node that has not reported yet is taken to have the smallest drive.
                let records = self.nodes.values();
                let min_limit = records.filter_map(|record| record.max_replica_count).min();
                let limits = (map.nodes.iter())
                    .filter(|(_, info)| info.mode != NodeMode::Draining)
                    .filter_map(|(node, _)| self.nodes.get(node)?.max_replica_count.or(min_limit));
                check_replica_limits(count, &Vec::from_iter(limits))?;
                let added_count = usize::from(count).saturating_sub(map.shards.len()) as u64;
                let copy_bytes =
                    added_count * METADATA_COPY_COUNT * map.parameters.column_payload_bytes();
                let available_bytes = status.usage.available_bytes();
                if copy_bytes > available_bytes
                    && status.usage.sum_shards(|shard| shard.fallocated_bytes) > 0
                {
                    return Err(create_refusal(format!(
                        "the metadata copies of {added_count} new shards need {copy_bytes} bytes, but only {available_bytes} bytes are not live or reserved by `fallocate`"
                    )));
                }
            }
            AdminAction::SetNodeMode(node, mode) => {
                let info = get_node(map, node)?;
                if mode == NodeMode::Maintenance && info.liveness == NodeLiveness::Up {
                    check_stripe_tolerance(&status, node)?;
                    check_quorums(&status, node)?;
                    check_redundancy_is_known(&status)?;
                }
                if mode == NodeMode::Draining {
                    let active_count = next_map
                        .nodes
                        .keys()
                        .filter(|&&node| is_active(next_map, node))
                        .count();
                    if active_count < VOTER_COUNT {
                        return Err(create_refusal(format!(
                            "draining {node} leaves {active_count} active nodes, but each group needs {VOTER_COUNT} voters"
                        )));
                    }
                    effect.moved_groups = list_groups_with_voter(node);
                    let group_count = status.groups.len();
                    let capacity: usize = (next_map.nodes.iter())
                        .filter(|(_, info)| info.mode != NodeMode::Draining)
                        .filter(|(_, info)| info.liveness != NodeLiveness::Lost)
                        .filter(|(node, _)| {
                            (self.nodes.get(node)).is_none_or(|record| {
                                !matches!(
                                    record.metadata_drive_fault,
                                    Some(
                                        MetadataDriveFault::Failed { .. }
                                            | MetadataDriveFault::Hung { .. }
                                    )
                                )
                            })
                        })
                        .map(|(node, _)| {
                            self.nodes
                                .get(node)
                                .and_then(|record| record.max_replica_count)
                        })
                        .map(|limit| limit.map_or(group_count, |limit| group_count.min(limit)))
                        .sum();
                    // The drain of a node that is down also starts the rebuild of its data.
                    if info.liveness == NodeLiveness::Up
                        && !effect.moved_groups.is_empty()
                        && capacity < group_count * VOTER_COUNT
                    {
                        return Err(create_refusal(format!(
                            "draining {node} leaves metadata drives for {capacity} replicas, but the groups need {}",
                            group_count * VOTER_COUNT
                        )));
                    }
                    effect.moved_column_count =
                        count_drained_columns(&status, usable_bytes, |drive| {
                            map.drives[&drive].node == node
                        })?;
                }
            }
            AdminAction::SetDriveDraining(drive, is_draining) => {
                if !map.drives.contains_key(&drive) {
                    return Err(create_refusal(format!("{drive} is not in the cluster map")));
                }
                if is_draining {
                    effect.moved_column_count =
                        count_drained_columns(&status, usable_bytes, |id| id == drive)?;
                }
            }
            AdminAction::RemoveNode(node) => {
                if map
                    .nodes
                    .get(&node)
                    .is_some_and(|info| info.liveness == NodeLiveness::Up)
                {
                    return Err(create_refusal(format!(
                        "{node} is up; drain it, stop it, and then remove it"
                    )));
                }
                if let Some(group) = list_groups_with_voter(node).first() {
                    return Err(create_refusal(format!(
                        "{node} is a voter of the {group}; wait until it is replaced"
                    )));
                }
            }
            AdminAction::RemoveDrive(drive) => {
                if let Some(info) = map.drives.get(&drive)
                    && (!info.is_failed
                        || self
                            .nodes
                            .get(&info.node)
                            .is_some_and(|record| record.drives.contains_key(&drive)))
                {
                    return Err(create_refusal(format!(
                        "{} still has {drive}; drain it, detach it, and then remove it",
                        info.node
                    )));
                }
            }
            AdminAction::SetUserShare(_, share) => {
                if share.weight.get() > MAX_WEIGHT {
                    return Err(create_refusal(format!(
                        "the weight is {}, expected at most {MAX_WEIGHT}",
                        share.weight
                    )));
                }
                if next_map.user_shares.len() > MAX_USER_SHARE_COUNT {
                    return Err(create_refusal(format!(
                        "{MAX_USER_SHARE_COUNT} users have a share, which is the most; remove one"
                    )));
                }
            }
            AdminAction::RevokeCertificate(_) | AdminAction::EvictMount(_) => {}
        }
        check_availability(action, map, next_map)?;
        effect.moved_bytes = effect.moved_column_count * map.parameters.zone_size_bytes;
        Ok(effect)
    }
}

fn get_node(map: &ClusterMap, node: NodeId) -> Result<&NodeInfo> {
    (map.nodes.get(&node))
        .ok_or_else(|| create_refusal(format!("{node} is not in the cluster map")))
}

/// Returns the written zones of the drained drives, if the used bytes fit into `usable_bytes`.
fn count_drained_columns(
    status: &ClusterStatus,
    usable_bytes: u64,
    is_drained: impl Fn(DriveId) -> bool,
) -> Result<u64> {
    let used_bytes = status.usage.get_used_bytes();
    if used_bytes >= usable_bytes {
        return Err(create_refusal(format!(
            "the remaining drives can hold {usable_bytes} bytes, but {used_bytes} bytes are live or reserved by `fallocate`"
        )));
    }
    let reports = status
        .drives
        .iter()
        .filter(|report| is_drained(report.drive));
    Ok(reports
        .map(|report| u64::from(report.zone_count.saturating_sub(report.empty_zone_count)))
        .sum())
}

/// Whether a node is running but may be stopped at any moment.
fn is_stoppable(info: &NodeInfo) -> bool {
    info.liveness == NodeLiveness::Up && info.mode == NodeMode::Maintenance
}

/// Returns the most columns of one segment that the nodes in maintenance other than `node` can have,
/// if `node` has one too.
fn count_stoppable_columns(status: &ClusterStatus, node: NodeId) -> usize {
    let (map, usage) = (&status.map, &status.usage);
    let others = (map.nodes.iter()).filter(|(other, info)| **other != node && is_stoppable(info));
    let rack = &map.nodes[&node].rack;
    let is_one_rack = rack.is_some() && others.clone().all(|(_, info)| info.rack == *rack);
    let is_rack_limit_kept =
        usage.sum_shards(|shard| shard.maintenance.rack_violation_segment_count) == 0;
    match RackRule::new(map).get_limit() {
        Some(limit) if is_one_rack && is_rack_limit_kept => others.count().min(limit - 1),
        _ => others.count(),
    }
}

/// Checks that every stripe stays readable if `node` and all nodes in maintenance stop.
fn check_stripe_tolerance(status: &ClusterStatus, node: NodeId) -> Result<()> {
    let usage = &status.usage;
    let reported_count = if usage.sum_shards(|shard| {
        shard.maintenance.unprotected_segment_count + shard.maintenance.unreadable_segment_count
    }) > 0
    {
        PARITY_COLUMN_COUNT
    } else {
        usize::from(status.degraded_segment_count > 0)
    };
    let down_count = (status.map.nodes.values())
        .filter(|info| info.liveness == NodeLiveness::Down)
        .count();
    // The shards count only the faults that the map shows.
    let mut faulty_nodes =
        status.list_nodes_by_report(|report| report.is_failed || report.stall_seconds > 0);
    let is_uncounted = |other: &NodeId| *other != node && !is_stoppable(&status.map.nodes[other]);
    faulty_nodes.retain(is_uncounted);
    let missing_count = reported_count.max(down_count) + faulty_nodes.len();
    let stoppable_count = count_stoppable_columns(status, node);
    let mut unverified_nodes = status.list_unverified_nodes();
    unverified_nodes.retain(|other| is_uncounted(other) && !faulty_nodes.contains(other));
    let unverified_count = unverified_nodes.len();
    if missing_count + stoppable_count + unverified_count < PARITY_COLUMN_COUNT {
        return Ok(());
    }
    if missing_count + stoppable_count < PARITY_COLUMN_COUNT {
        let reason = format!(
            "{unverified_count} nodes are still checking their drives; run `shinglefs wait-healthy`"
        );
        return Err(Error::Unavailable { reason });
    }
    Err(create_refusal(format!(
        "stopping {node} could make stripes unreadable: they lack up to {missing_count} columns, \
         {stoppable_count} more nodes are in maintenance, and the code tolerates {PARITY_COLUMN_COUNT} losses"
    )))
}

fn check_redundancy_is_known(status: &ClusterStatus) -> Result<()> {
    status.outdated_shards.first().map_or(Ok(()), |shard| {
        let reason = format!("the redundancy of the data in {shard} is not known");
        Err(Error::Unavailable { reason })
    })
}

/// Checks that every group keeps a majority if `node` and all nodes in maintenance stop.
fn check_quorums(status: &ClusterStatus, node: NodeId) -> Result<()> {
    for report in status
        .groups
        .iter()
        .filter(|report| report.voters.contains(&node))
    {
        let stopped_count = (report.voters.iter())
            .filter(|&&voter| {
                voter == node || status.map.nodes.get(&voter).is_some_and(is_stoppable)
            })
            .filter(|&&voter| !status.is_voter_faulty(report, voter))
            .count();
        // The group's report may precede the failure of a drive.
        let usable_voters =
            (report.voters.iter()).filter(|&&voter| !status.is_voter_faulty(report, voter));
        let healthy_count = report.healthy_voter_count.min(usable_voters.count());
        let remaining_count = healthy_count.saturating_sub(stopped_count);
        if remaining_count <= report.voters.len() / 2 {
            return Err(create_refusal(format!(
                "stopping {node} could leave the {} with {remaining_count} of its {} voters",
                report.group,
                report.voters.len()
            )));
        }
    }
    Ok(())
}
