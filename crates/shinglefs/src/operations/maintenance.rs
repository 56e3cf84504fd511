//! `maintenance`: prepares a node or a rack for a restart, and returns it to service.

use anyhow::{Result, ensure};
use shinglefs_node::admin::{ListDataDrives, ListUnverifiedDrives};
use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::{AdminAction, NodeLiveness, NodeMode};
use shinglefs_routing::ClusterClient;

use super::topology::{ChangeArguments, get_node};
use super::{DRY_RUN_NOTICE, Switch, change_cluster, fetch_status, wait_for_completion};
use crate::admin::call_node;
use crate::config::Period;
use crate::process::print_line;

#[derive(clap::Args)]
pub struct MaintenanceArguments {
    #[command(flatten)]
    change: ChangeArguments,
    /// `on` returns when the nodes may be stopped, `off` when they have rejoined
    state: Switch,
    /// The node's id
    #[arg(long, value_name = "ID", required_unless_present = "rack")]
    node: Option<u32>,
    /// All nodes of this rack
    #[arg(long, value_name = "NAME", conflicts_with_all = ["node", "is_dry_run"])]
    rack: Option<String>,
    /// How long to wait for that
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    timeout: Period,
}

pub async fn run_maintenance(arguments: MaintenanceArguments) -> Result<()> {
    let cluster = arguments.change.admin.connect().await?;
    let status = fetch_status(&cluster).await?;
    let mut nodes = Vec::from_iter(arguments.node.map(NodeId));
    if let Some(rack) = &arguments.rack {
        let members = (status.map.nodes.iter()).filter(|(_, info)| info.rack == arguments.rack);
        nodes.extend(members.map(|(&node, _)| node));
        ensure!(!nodes.is_empty(), "the cluster has no rack {rack:?}");
    }
    for &node in &nodes {
        ensure!(
            get_node(&status, node)?.mode != NodeMode::Draining,
            "{node} is draining; `shinglefs drain --cancel --node {}` ends that",
            node.0
        );
    }
    let (mode, description) = match arguments.state {
        Switch::On => (NodeMode::Maintenance, "in maintenance, and may be stopped"),
        Switch::Off => (NodeMode::Active, "active"),
    };
    if arguments.change.is_dry_run {
        set_modes(&cluster, &nodes, mode, true).await?;
        return print_line(DRY_RUN_NOTICE);
    }
    match arguments.state {
        Switch::On => enter_maintenance(&cluster, &nodes, arguments.timeout).await?,
        Switch::Off => leave_maintenance(&cluster, &nodes, arguments.timeout).await?,
    }
    (nodes.iter()).try_for_each(|node| print_line(format!("{node} is {description}.")))
}

async fn set_modes(
    cluster: &ClusterClient,
    nodes: &[NodeId],
    mode: NodeMode,
    is_dry_run: bool,
) -> Result<()> {
    for &node in nodes {
        change_cluster(cluster, AdminAction::SetNodeMode(node, mode), is_dry_run).await?;
    }
    Ok(())
}

/// Returns when `nodes` may be stopped together. If the map leader refuses one, all keep their modes.
pub async fn enter_maintenance(
    cluster: &ClusterClient,
    nodes: &[NodeId],
    limit: Period,
) -> Result<()> {
    let (status, mut changed_nodes) = (fetch_status(cluster).await?, Vec::new());
    for &node in nodes {
        if let Err(error) = set_modes(cluster, &[node], NodeMode::Maintenance, false).await {
            set_modes(cluster, &changed_nodes, NodeMode::Active, false).await?;
            return Err(error);
        }
        if get_node(&status, node)?.mode == NodeMode::Active {
            changed_nodes.push(node);
        }
    }
    wait_for_completion(Some(limit), async || {
        let groups = fetch_status(cluster).await?.groups;
        for &node in nodes {
            let led_groups = groups.iter().filter(|group| group.leader == Some(node));
            if let led_count @ 1.. = led_groups.count() {
                return Ok(Some(format!("{node} leads {led_count} groups")));
            }
        }
        // Another node may have failed during the wait.
        let check = set_modes(cluster, nodes, NodeMode::Maintenance, true).await;
        Ok(check.err().map(|error| format!("{error:#}")))
    })
    .await
}

/// The nodes stay exempt from the grace period until they are back.
pub async fn leave_maintenance(
    cluster: &ClusterClient,
    nodes: &[NodeId],
    limit: Period,
) -> Result<()> {
    for &node in nodes {
        wait_for_completion(Some(limit), async || describe_absence(cluster, node).await).await?;
    }
    set_modes(cluster, nodes, NodeMode::Active, false).await
}

/// Returns `None` if `node` has verified its drives and has caught up in its groups.
async fn describe_absence(cluster: &ClusterClient, node: NodeId) -> Result<Option<String>> {
    // The map alone may still describe the process that was stopped a moment ago.
    let descriptions = match call_node(cluster, node, &ListDataDrives).await {
        Ok(descriptions) => descriptions,
        Err(error) => return Ok(Some(format!("{error:#}"))),
    };
    let status = fetch_status(cluster).await?;
    let is_up = |node| get_node(&status, node).is_ok_and(|info| info.liveness == NodeLiveness::Up);
    let mut drives = descriptions
        .iter()
        .flat_map(|description| &description.drive);
    if !is_up(node) || !drives.all(|drive| status.map.drives.contains_key(drive)) {
        return Ok(Some(format!("{node} has not reported to the map leader")));
    }
    let unverified_drives = match call_node(cluster, node, &ListUnverifiedDrives).await {
        Ok(drives) => drives,
        Err(error) => return Ok(Some(format!("{error:#}"))),
    };
    let is_accepted = |drive| {
        status
            .map
            .drives
            .get(drive)
            .is_some_and(|info| info.node == node)
    };
    if unverified_drives.iter().any(is_accepted)
        || status.list_unverified_nodes().contains(&node)
        || !status.outdated_shards.is_empty()
    {
        return Ok(Some(format!(
            "{node} is checking its drives against all shards"
        )));
    }
    let lagging_group = status.groups.iter().find(|group| {
        let expected_voters = (group.voters.iter()).filter(|&&voter| {
            voter == node || is_up(voter) && !status.is_voter_faulty(group, voter)
        });
        group.voters.contains(&node) && group.healthy_voter_count < expected_voters.count()
    });
    Ok(lagging_group.map(|group| {
        format!(
            "the {} has {} healthy voters",
            group.group, group.healthy_voter_count
        )
    }))
}
