//! `status`: the map leader's view of the cluster, as text or JSON.
//!
//! A cluster that does not answer is a status, `unavailable`, and not a failure of the command.

pub mod json;
mod text;

use std::time::{Duration, Instant};

use anyhow::Result;
use shinglefs_protocol::activity::OTHER_UID;
use shinglefs_protocol::cluster::{ClusterStatus, Health, Problem, ProblemKind};
use shinglefs_protocol::drive::DriveReport;

use crate::admin::{AdminArguments, Connector};
use crate::config::Period;
use crate::process::print_line;

const RATE_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print all counters as JSON
    #[arg(long)]
    json: bool,
    /// How long to wait before reporting the cluster as unavailable
    #[arg(long, value_name = "DURATION", default_value = "4s")]
    timeout: Period,
}

pub async fn run_status(arguments: StatusArguments) -> Result<()> {
    let connector = arguments.admin.create_connector()?;
    let result = connector.fetch_status(arguments.timeout.0).await;
    print_line(match (result, arguments.json) {
        (Ok(status), true) => format!("{:#}", json::encode_status(&status)),
        (Err(error), true) => format!("{:#}", json::encode_failure(&error)),
        (Ok(status), false) => {
            let rate = measure_repair_rate(&connector, &status, arguments.timeout.0).await;
            text::format_status(&status, rate)
        }
        (Err(error), false) => text::format_failure(&error),
    })
}

/// Describes a cluster map that does not answer.
fn describe_failure(error: &anyhow::Error) -> Problem {
    Problem {
        health: Health::Unavailable,
        kind: ProblemKind::Group,
        description: format!("{error:#}"),
        action: "Start the stopped nodes, and check their logs and the network. The cluster map \
                 needs a majority of all nodes and three of its five voters, four after a power cut. If they will not \
                 return, run `shinglefs metadata recover --destroyed HOST:PORT,...`."
            .to_owned(),
    }
}

/// Returns the lowercase name of an enum's variant.
pub fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

pub fn format_uid(uid: u32) -> String {
    match uid {
        OTHER_UID => "other".to_owned(),
        _ => uid.to_string(),
    }
}

/// Returns for how many seconds back every deletion can be undone, or `None` if the trash is empty.
fn find_trash_reach_seconds(status: &ClusterStatus) -> Option<u64> {
    let reports = status.usage.shards.iter().map(|shard| shard.trash);
    let oldest_time_ns = reports
        .clone()
        .filter_map(|report| report.oldest_time_ns)
        .min()?;
    let time_ns = reports
        .map(|report| report.horizon_ns)
        .fold(oldest_time_ns, u64::max);
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(time_ns);
    Some(time.elapsed().unwrap_or_default().as_secs())
}

pub fn get_pending_repair_bytes(status: &ClusterStatus) -> u64 {
    status
        .usage
        .sum_shards(|shard| shard.maintenance.pending_repair_bytes)
}

fn get_repair_bytes_written(status: &ClusterStatus) -> u64 {
    status.usage.sum_shards(|shard| shard.repair_bytes_written)
}

/// Sums `field` over the drives that can be read.
fn sum_readable_drives(status: &ClusterStatus, field: fn(&DriveReport) -> u32) -> u64 {
    let is_readable =
        |report: &&DriveReport| status.map.get_drive_health(report.drive).is_readable();
    status
        .drives
        .iter()
        .filter(is_readable)
        .map(|report| u64::from(field(report)))
        .sum()
}

/// Returns bytes per second, or `None` if no repair is pending or none completes meanwhile.
async fn measure_repair_rate(
    connector: &Connector,
    first: &ClusterStatus,
    timeout: Duration,
) -> Option<f64> {
    if get_pending_repair_bytes(first) == 0 {
        return None;
    }
    let start_time = Instant::now();
    tokio::time::sleep(RATE_SAMPLE_INTERVAL).await;
    let second = connector.fetch_status(timeout).await.ok()?;
    let repaired_bytes =
        get_repair_bytes_written(&second).saturating_sub(get_repair_bytes_written(first));
    (repaired_bytes > 0).then(|| repaired_bytes as f64 / start_time.elapsed().as_secs_f64())
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::ShardId;
    use shinglefs_protocol::cluster::{ClusterMap, ShardInfo};

    use super::*;

    #[test]
    fn counts_of_leaderless_shard_are_unknown_and_not_zero() {
        let map = ClusterMap {
            shards: vec![ShardInfo { voters: Vec::new() }],
            ..ClusterMap::default()
        };
        let mut status = ClusterStatus {
            map: map.into(),
            ..ClusterStatus::default()
        };
        assert_eq!(json::encode_status(&status)["degraded_segment_count"], 0);
        assert!(text::format_status(&status, None).contains("Repair    nothing pending"));
        status.unknown_shards.push(ShardId(0));
        let value = json::encode_status(&status);
        assert!(value.get("degraded_segment_count").unwrap().is_null());
        assert!(text::format_status(&status, None).contains("Repair    unknown"));
    }
}
