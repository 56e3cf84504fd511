//! The commands that inspect and change a running cluster. `docs/operations/` has their procedures.
//!
//! The map leader makes all safety checks. A command that waits only observes, so interrupting it
//! leaves the change in effect, and running it again resumes the wait.

pub mod credentials;
pub mod drives;
pub mod file_info;
pub mod fsck;
pub mod inventory;
pub mod link_fault;
pub mod maintenance;
pub mod metadata;
pub mod mounts;
mod node_record;
pub mod paths;
pub mod quota;
pub mod scrub;
pub mod share;
pub mod space;
pub mod top;
pub mod topology;
pub mod trash;
pub mod upgrade;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use shinglefs_maintenance::has_unreported_degradation;
use shinglefs_protocol::cluster::{
    AdminAction, ChangeCluster, ChangeEffect, ClusterStatus, GetClusterStatus, NodeLiveness,
};
use shinglefs_protocol::session::ShardRequest;
use shinglefs_protocol::{Error, NodeId, Request};
use shinglefs_routing::ClusterClient;
use tokio::time::{Instant, sleep, timeout};

use crate::config::Period;
use crate::process::print_line;

/// Covers an election of the group that is asked.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const DRY_RUN_NOTICE: &str = "Dry run: the change is permitted, and was not made.";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

/// Warns about the nodes that it leaves out.
fn list_up_nodes(cluster: &ClusterClient) -> Vec<NodeId> {
    let mut nodes = Vec::new();
    for (&node, info) in &cluster.get_map().nodes {
        match info.liveness {
            NodeLiveness::Up => nodes.push(node),
            _ => eprintln!("warning: skipped {node}, which is down"),
        }
    }
    nodes
}

async fn wait_for_leader<T>(
    group: impl std::fmt::Display,
    call: impl Future<Output = T>,
) -> Result<T> {
    (timeout(LEADER_TIMEOUT, call).await.ok())
        .with_context(|| format!("the {group} did not answer within {LEADER_TIMEOUT:?}"))
}

async fn fetch_status(cluster: &ClusterClient) -> Result<ClusterStatus> {
    Ok(wait_for_leader("cluster map", cluster.call_map_leader(&GetClusterStatus)).await??)
}

async fn find_unreported_problem(
    cluster: &ClusterClient,
    status: &ClusterStatus,
) -> Result<Option<String>> {
    let is_degraded = has_unreported_degradation(cluster, status).await?;
    Ok(is_degraded.then(|| "the status does not count some degraded segments yet".to_owned()))
}

async fn query_shard<R: ShardRequest>(cluster: &ClusterClient, request: &R) -> Result<R::Response> {
    Ok(wait_for_leader(request.shard(), cluster.call_shard(request)).await??)
}

async fn change_cluster(
    cluster: &ClusterClient,
    action: AdminAction,
    is_dry_run: bool,
) -> Result<ChangeEffect> {
    request_change(cluster, &ChangeCluster { action, is_dry_run }).await
}

/// Calls the map leader, which may refuse.
async fn request_change<R: Request>(cluster: &ClusterClient, request: &R) -> Result<R::Response> {
    match wait_for_leader("cluster map", cluster.call_map_leader(request)).await? {
        Err(Error::InvalidRequest { reason }) => bail!("refused: {reason}"),
        result => Ok(result?),
    }
}

/// Polls `find_pending_work`, and prints what it returns, until it returns `None`.
async fn wait_for_completion(
    limit: Option<Period>,
    find_pending_work: impl AsyncFn() -> Result<Option<String>>,
) -> Result<()> {
    let start_time = Instant::now();
    let mut next_print_time = start_time + PROGRESS_INTERVAL;
    while let Some(pending_work) = find_pending_work().await? {
        if let Some(limit) = limit.filter(|limit| start_time.elapsed() >= limit.0) {
            bail!("not complete after {limit}: {pending_work}");
        }
        if Instant::now() >= next_print_time {
            next_print_time = Instant::now() + PROGRESS_INTERVAL;
            print_line(format!("Waiting: {pending_work}"))?;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Aligns the columns of `rows` below `titles`.
fn format_table<const N: usize>(
    titles: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(titles.map(String::from))
        .chain(rows)
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        let lengths = rows.iter().map(|row| row[column].chars().count());
        lengths.max().unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}
