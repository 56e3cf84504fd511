//! `drain`, `remove`, `set-shards` and `wait-healthy`.

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use shinglefs_maintenance::list_columns;
use shinglefs_node::admin::ListDataDrives;
use shinglefs_protocol::cluster::{
    AdminAction, ClusterStatus, Health, NodeInfo, NodeLiveness, NodeMode, Problem, ProblemKind,
};
use shinglefs_protocol::maintenance::{DriveDependency, FindDependentSegment};
use shinglefs_protocol::{DriveId, NodeId};
use shinglefs_recovery::{DRIVE_SCAN_TIMEOUT, HandOverCopies, replace_all_copies};
use shinglefs_routing::ClusterClient;
use tokio::time::timeout;

use super::{
    DRY_RUN_NOTICE, change_cluster, fetch_status, find_unreported_problem, query_shard,
    wait_for_completion,
};
use crate::admin::{AdminArguments, CALL_TIMEOUT, Connector, call_node};
use crate::config::{Period, parse_hex_id};
use crate::process::print_line;
use crate::status::get_pending_repair_bytes;

const DETECTION_TIMEOUT: Period = Period(std::time::Duration::from_secs(30));

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TargetArguments {
    /// The node's id
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// The drive's id, as `list-drives` prints it
    #[arg(long, value_name = "ID", value_parser = parse_drive_id)]
    drive: Option<DriveId>,
}

fn parse_drive_id(text: &str) -> Result<DriveId> {
    parse_hex_id(text)
        .map(DriveId)
        .map_err(|error| anyhow!("{error}; `shinglefs list-drives` prints the ids"))
}

#[derive(Clone, Copy)]
enum Target {
    Node(NodeId),
    Drive(DriveId),
}

impl std::fmt::Display for Target {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node(node) => node.fmt(formatter),
            Self::Drive(drive) => drive.fmt(formatter),
        }
    }
}

impl TargetArguments {
    fn get_target(&self) -> Target {
        let node = self.node.map(|id| Target::Node(NodeId(id)));
        (node.or(self.drive.map(Target::Drive))).expect("clap requires --node or --drive")
    }
}

#[derive(clap::Args)]
pub(super) struct ChangeArguments {
    #[command(flatten)]
    pub admin: AdminArguments,
    /// Make all checks, but change nothing
    #[arg(long = "dry-run")]
    pub is_dry_run: bool,
}

pub(super) fn get_node(status: &ClusterStatus, node: NodeId) -> Result<&NodeInfo> {
    (status.map.nodes.get(&node)).with_context(|| format!("the cluster has no {node}"))
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    change: ChangeArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// Wait until nothing remains on it
    #[arg(long = "wait", conflicts_with = "is_dry_run")]
    is_waiting: bool,
    /// End the drain, so that it gets new data again
    #[arg(long = "cancel", conflicts_with = "is_waiting")]
    is_cancelled: bool,
}

pub async fn run_drain(arguments: DrainArguments) -> Result<()> {
    let cluster = arguments.change.admin.connect().await?;
    let (target, is_dry_run) = (arguments.target.get_target(), arguments.change.is_dry_run);
    let action = match (target, arguments.is_cancelled) {
        (Target::Drive(drive), is_cancelled) => AdminAction::SetDriveDraining(drive, !is_cancelled),
        (Target::Node(node), false) => AdminAction::SetNodeMode(node, NodeMode::Draining),
        (Target::Node(node), true) => {
            let mode = get_node(&fetch_status(&cluster).await?, node)?.mode;
            ensure!(
                mode != NodeMode::Maintenance,
                "{node} is in maintenance, not draining"
            );
            AdminAction::SetNodeMode(node, NodeMode::Active)
        }
    };
    // The count precedes the change, because the rebuild starts at once.
    let columns = match arguments.is_cancelled {
        true => None,
        false => describe_unreported_columns(&cluster, target).await?,
    };
    let effect = change_cluster(&cluster, action, is_dry_run).await?;
    if !arguments.is_cancelled {
        let columns = columns
            .unwrap_or_else(|| describe_columns(effect.moved_column_count, effect.moved_bytes));
        print_line(format!(
            "Draining {target} moves {columns} and {} voters, and leaves {} available.",
            effect.moved_groups.len(),
            ByteSize(effect.available_bytes)
        ))?;
    }
    if is_dry_run {
        print_line(DRY_RUN_NOTICE)
    } else if arguments.is_cancelled {
        print_line(format!("{target} is not draining."))
    } else if arguments.is_waiting {
        wait_for_completion(None, async || describe_remainder(&cluster, target).await).await?;
        wait_for_copies(&cluster, target).await?;
        replace_copies(&cluster, target).await?;
        print_line(format!("{target} is drained."))
    } else {
        print_line(
            "The drain has started. The same command with --wait returns when it is complete.",
        )
    }
}

fn describe_columns(column_count: u64, max_bytes: u64) -> String {
    format!("{column_count} columns (at most {})", ByteSize(max_bytes))
}

/// Counts the columns of `target` in the shards, unless the map leader has a report of each of its
/// drives. A shard that does not answer makes the count unknown, but does not prevent the drain.
async fn describe_unreported_columns(
    cluster: &ClusterClient,
    target: Target,
) -> Result<Option<String>> {
    let status = fetch_status(cluster).await?;
    let map = &status.map;
    let drives = Vec::from_iter(map.drives.keys().copied().filter(|id| match target {
        Target::Drive(drive) => *id == drive,
        Target::Node(node) => map.drives[id].node == node,
    }));
    let has_report = |drive: &DriveId| status.drives.iter().any(|report| report.drive == *drive);
    if drives.iter().all(has_report) {
        return Ok(None);
    }
    let counts = map.list_shards().map(async |shard| {
        let mut column_count = 0;
        for &drive in &drives {
            column_count += list_columns(cluster, shard, drive).await?.len() as u64;
        }
        anyhow::Ok(column_count)
    });
    let Ok(Ok(counts)) = timeout(CALL_TIMEOUT, try_join_all(counts)).await else {
        return Ok(Some("an unknown number of columns".to_owned()));
    };
    let column_count: u64 = counts.iter().sum();
    let max_bytes = column_count * map.parameters.zone_size_bytes;
    Ok(Some(describe_columns(column_count, max_bytes)))
}

/// Waits until other drives have the metadata copies of `target`, if its node is up.
async fn wait_for_copies(cluster: &ClusterClient, target: Target) -> Result<()> {
    let map = fetch_status(cluster).await?.map;
    let info = match target {
        Target::Drive(drive) => map.find_drive_node(drive).map(|(_, info)| info),
        Target::Node(node) => map.nodes.get(&node),
    };
    if let Some(info) = info.filter(|info| info.liveness == NodeLiveness::Up) {
        let result = cluster
            .rpc()
            .call(&info.address, &HandOverCopies, DRIVE_SCAN_TIMEOUT)
            .await;
        result.context("cannot move the metadata copies; run this command again")?;
    }
    Ok(())
}

/// Replaces the metadata copies, which may refer to the columns that a drain has moved off `target`.
async fn replace_copies(cluster: &ClusterClient, target: Target) -> Result<()> {
    // The client's own map may still show a node that has just stopped as up.
    let map = fetch_status(cluster).await?.map;
    let full_drives = replace_all_copies(cluster, &map).await.with_context(|| {
        format!("cannot replace the metadata copies, which need {target}; run this command again")
    })?;
    for drive in full_drives {
        eprintln!(
            "warning: {drive} is full, so only other nodes have the new metadata copies; free some space and run `shinglefs metadata copy`"
        );
    }
    Ok(())
}

/// Returns `None` if `target` holds no column and no voter.
async fn describe_remainder(cluster: &ClusterClient, target: Target) -> Result<Option<String>> {
    let status = fetch_status(cluster).await?;
    let map = &status.map;
    let (drives, voter_count, is_draining): (Vec<_>, _, _) = match target {
        Target::Drive(drive) => (
            vec![drive],
            0,
            map.drives.get(&drive).is_none_or(|info| info.is_draining),
        ),
        Target::Node(node) => {
            let drives = map.drives.iter().filter(|(_, info)| info.node == node);
            let groups = status
                .groups
                .iter()
                .filter(|group| group.voters.contains(&node));
            let is_draining = get_node(&status, node)?.mode == NodeMode::Draining;
            (
                drives.map(|(&drive, _)| drive).collect(),
                groups.count(),
                is_draining,
            )
        }
    };
    ensure!(is_draining, "the drain of {target} was cancelled");
    match find_dependency(cluster, &status, &drives).await? {
        // An outdated shard may still place a column on `drives`.
        None if voter_count == 0 && status.outdated_shards.is_empty() => return Ok(None),
        Some(dependency @ DriveDependency::LastColumn(_)) => {
            return Ok(Some(format!("{target} {dependency}")));
        }
        _ => {}
    }
    let pending_size = ByteSize(get_pending_repair_bytes(&status));
    Ok(Some(format!(
        "{pending_size} of repair pending; {target} has {voter_count} voters"
    )))
}

/// Asks the shards, because a written zone may also be an orphan or offline.
async fn find_dependency(
    cluster: &ClusterClient,
    status: &ClusterStatus,
    drives: &[DriveId],
) -> Result<Option<DriveDependency>> {
    for shard in status.map.list_shards() {
        for &drive in drives {
            let dependency = query_shard(cluster, &FindDependentSegment { shard, drive }).await?;
            if dependency.is_some() {
                return Ok(dependency);
            }
        }
    }
    Ok(None)
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    #[command(flatten)]
    change: ChangeArguments,
    #[command(flatten)]
    target: TargetArguments,
}

pub async fn run_remove(arguments: RemoveArguments) -> Result<()> {
    let cluster = arguments.change.admin.connect().await?;
    let (target, map) = (
        arguments.target.get_target(),
        fetch_status(&cluster).await?.map,
    );
    let (action, is_known) = match target {
        Target::Node(node) => (AdminAction::RemoveNode(node), map.nodes.contains_key(&node)),
        Target::Drive(drive) => (
            AdminAction::RemoveDrive(drive),
            map.drives.contains_key(&drive),
        ),
    };
    ensure!(is_known, "the cluster has no {target}");
    if let Target::Node(node) = target {
        // The map shows a node that was stopped a moment ago as up.
        wait_for_completion(Some(DETECTION_TIMEOUT), async || {
            let is_up =
                get_node(&fetch_status(&cluster).await?, node)?.liveness == NodeLiveness::Up;
            let is_undetected = is_up && call_node(&cluster, node, &ListDataDrives).await.is_err();
            Ok(
                is_undetected
                    .then(|| format!("{node} does not answer, but the map shows it as up")),
            )
        })
        .await?;
    }
    let is_drained = match target {
        Target::Node(node) => map.nodes[&node].mode == NodeMode::Draining,
        Target::Drive(drive) => map.is_drive_draining(drive),
    };
    if is_drained && !arguments.change.is_dry_run {
        // The dry run fails unless all columns have moved.
        change_cluster(&cluster, action.clone(), true).await?;
        replace_copies(&cluster, target).await?;
    }
    change_cluster(&cluster, action, arguments.change.is_dry_run).await?;
    if arguments.change.is_dry_run {
        return print_line(DRY_RUN_NOTICE);
    }
    print_line(format!("Removed {target}."))
}

#[derive(clap::Args)]
pub struct SetShardsArguments {
    #[command(flatten)]
    change: ChangeArguments,
    /// The new total; it cannot decrease
    #[arg(value_name = "COUNT")]
    shard_count: u16,
}

pub async fn run_set_shards(arguments: SetShardsArguments) -> Result<()> {
    let (cluster, shard_count) = (
        arguments.change.admin.connect().await?,
        arguments.shard_count,
    );
    let action = AdminAction::SetShardCount(shard_count);
    change_cluster(&cluster, action, arguments.change.is_dry_run).await?;
    if arguments.change.is_dry_run {
        return print_line(DRY_RUN_NOTICE);
    }
    wait_for_completion(None, async || {
        let created_count = fetch_status(&cluster).await?.map.shards.len();
        let is_pending = created_count < shard_count.into();
        Ok(is_pending.then(|| format!("{created_count} of {shard_count} shards exist")))
    })
    .await?;
    print_line(format!("The cluster has {shard_count} shards."))
}

#[derive(clap::Args)]
pub struct WaitHealthyArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Fail after this long [default: no limit]
    #[arg(long, value_name = "DURATION")]
    timeout: Option<Period>,
    /// Wait only for the redundancy, and not for free space
    #[arg(long = "ignore-space")]
    is_space_ignored: bool,
}

pub async fn run_wait_healthy(arguments: WaitHealthyArguments) -> Result<()> {
    let connector = arguments.admin.create_connector()?;
    wait_until_healthy(&connector, arguments.timeout, arguments.is_space_ignored).await?;
    if arguments.is_space_ignored {
        return print_line("The cluster has its full redundancy.");
    }
    print_line("The cluster is healthy.")
}

pub async fn wait_until_healthy(
    connector: &Connector,
    limit: Option<Period>,
    is_space_ignored: bool,
) -> Result<()> {
    let is_awaited = |problem: &Problem| match problem.health {
        Health::Healthy => false,
        Health::Degraded => !(is_space_ignored && problem.kind == ProblemKind::Space),
        Health::Unavailable => true,
    };
    let find_problem = async || -> Result<Option<String>> {
        let status = connector.fetch_status(CALL_TIMEOUT).await?;
        if let Some(problem) = status.problems.iter().find(|problem| is_awaited(problem)) {
            return Ok(Some(problem.description.clone()));
        }
        find_unreported_problem(&connector.connect(CALL_TIMEOUT).await?, &status).await
    };
    wait_for_completion(limit, async || {
        Ok((find_problem().await).unwrap_or_else(|error| Some(format!("{error:#}"))))
    })
    .await
}
