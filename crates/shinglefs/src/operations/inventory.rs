//! `list-nodes` and `list-drives`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::future::join_all;
use shinglefs_node::admin::ListDataDrives;
use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::NodeLiveness;

use super::{fetch_status, format_table};
use crate::admin::{AdminArguments, call_node};
use crate::config::format_hex_id;
use crate::process::print_line;
use crate::status::format_variant;

pub async fn run_list_nodes(arguments: AdminArguments) -> Result<()> {
    let status = fetch_status(&arguments.connect().await?).await?;
    let map = &status.map;
    let rows = map.nodes.iter().map(|(&node, info)| {
        let is_on_node = |drive| {
            map.drives
                .get(&drive)
                .is_some_and(|info| info.node == node && !info.is_failed)
        };
        let reports = || {
            status
                .drives
                .iter()
                .filter(|report| is_on_node(report.drive))
        };
        let zone_count: u32 = reports().map(|report| report.zone_count).sum();
        let empty_count: u32 = reports().map(|report| report.empty_zone_count).sum();
        let groups = || status.groups.iter();
        [
            node.0.to_string(),
            info.address.to_string(),
            info.rack
                .as_deref()
                .unwrap_or("-")
                .escape_debug()
                .to_string(),
            format_variant(info.liveness),
            format_variant(info.mode),
            reports().count().to_string(),
            format!("{}/{zone_count}", zone_count.saturating_sub(empty_count)),
            groups()
                .filter(|group| group.voters.contains(&node))
                .count()
                .to_string(),
            groups()
                .filter(|group| group.leader == Some(node))
                .count()
                .to_string(),
        ]
    });
    let titles = [
        "NODE",
        "ADDRESS",
        "RACK",
        "STATE",
        "MODE",
        "DRIVES",
        "USED_ZONES",
        "VOTERS",
        "LEADERS",
    ];
    print_line(format_table(titles, rows))
}

#[derive(clap::Args)]
pub struct ListDrivesArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// List only the drives of this node
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
}

pub async fn run_list_drives(arguments: ListDrivesArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let status = fetch_status(&cluster).await?;
    let (map, selected_node) = (&status.map, arguments.node.map(NodeId));
    if let Some(node) = selected_node {
        ensure!(map.nodes.contains_key(&node), "the cluster has no {node}");
    }
    let nodes = (map.nodes.iter())
        .filter(|&(node, _)| selected_node.is_none_or(|selected| selected == *node));
    let listings = nodes.map(async |(&node, info)| match info.liveness {
        NodeLiveness::Up => (node, call_node(&cluster, node, &ListDataDrives).await),
        _ => (node, Ok(Vec::new())),
    });
    let mut rows = Vec::new();
    for (node, listing) in join_all(listings).await {
        let descriptions = listing.unwrap_or_else(|error| {
            eprintln!("warning: the paths are unknown for {error:#}");
            Vec::new()
        });
        let mut paths = BTreeMap::new();
        for description in descriptions {
            let path = description.name.escape_debug().to_string();
            match description.drive {
                Ok(drive) => drop(paths.insert(drive, path)),
                Err(reason) => eprintln!("warning: {node} runs without {path}: {reason}"),
            }
        }
        let first_index = rows.len();
        for (&drive, info) in map.drives.iter().filter(|(_, info)| info.node == node) {
            let (health, report) = (
                map.get_drive_health(drive),
                status.drives.iter().find(|report| report.drive == drive),
            );
            let used_zones = report.filter(|_| health.is_readable()).map(|report| {
                format!(
                    "{}/{}",
                    report.zone_count.saturating_sub(report.empty_zone_count),
                    report.zone_count
                )
            });
            rows.push([
                node.0.to_string(),
                format_hex_id(drive.0),
                if info.is_failed {
                    "failed".to_owned()
                } else {
                    format_variant(health)
                },
                used_zones.unwrap_or("-".to_owned()),
                paths.remove(&drive).unwrap_or("-".to_owned()),
            ]);
        }
        rows[first_index..].sort_by(|[.., left], [.., right]| left.cmp(right));
    }
    print_line(format_table(
        ["NODE", "DRIVE", "STATE", "USED_ZONES", "PATH"],
        rows,
    ))
}
