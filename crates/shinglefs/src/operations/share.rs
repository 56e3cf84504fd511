//! `share set`, `share remove` and `share list`, and the shares that `top` shows.

use std::num::{NonZeroU16, NonZeroU64};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures::future::join_all;
use shinglefs_protocol::cluster::{AdminAction, NodeLiveness};
use shinglefs_protocol::share::{DriveShares, GetDriveShares, UserShare};
use shinglefs_routing::ClusterClient;

use super::{change_cluster, format_table};
use crate::admin::AdminArguments;
use crate::config::Size;
use crate::process::print_line;
use crate::status::format_uid;

/// A node that takes longer is left out of the shares.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A user with less than this fraction of the drives' time, and the default share, is not listed.
const MIN_LISTED_FRACTION: f64 = 1e-5;

#[derive(clap::Subcommand)]
pub enum ShareCommand {
    /// Set a user's weight or limits; the others keep their values
    #[command(group = clap::ArgGroup::new("values").required(true).multiple(true))]
    Set {
        #[command(flatten)]
        admin: AdminArguments,
        /// A numeric user id
        #[arg(long, value_name = "UID")]
        user: u32,
        /// The user's part of busy drives and shards, from 1 to 10000. Every user starts with 100
        #[arg(long, group = "values")]
        weight: Option<NonZeroU16>,
        /// The most bytes that the user reads and writes in a second on all mounts, such as 10GB, or `none`
        #[arg(long, group = "values", value_name = "SIZE", value_parser = parse_bandwidth)]
        bandwidth: Option<Limit>,
        /// The most reads and writes in a second on all mounts, or `none`
        #[arg(long, group = "values", value_name = "COUNT", value_parser = parse_iops)]
        iops: Option<Limit>,
    },
    /// Give a user the default weight and no limit
    Remove {
        #[command(flatten)]
        admin: AdminArguments,
        /// A numeric user id
        #[arg(long, value_name = "UID")]
        user: u32,
    },
    /// Show the users' weights, limits and recent drive time
    List(AdminArguments),
}

#[derive(Clone, Copy)]
pub struct Limit(Option<NonZeroU64>);

fn parse_limit(text: &str, parse_value: impl Fn(&str) -> Result<u64>) -> Result<Limit> {
    if text == "none" {
        return Ok(Limit(None));
    }
    let value =
        NonZeroU64::new(parse_value(text)?).context("expected a positive value or `none`")?;
    Ok(Limit(Some(value)))
}

fn parse_bandwidth(text: &str) -> Result<Limit> {
    parse_limit(text, |text| Ok(text.parse::<Size>()?.0))
}

fn parse_iops(text: &str) -> Result<Limit> {
    parse_limit(text, |text| Ok(text.parse()?))
}

/// Lists at most `row_count` users, by their part of the time of all data drives.
pub(super) async fn format_shares(cluster: &ClusterClient, row_count: usize) -> String {
    let map = cluster.get_map();
    let nodes = (map.nodes.values()).filter(|node| node.liveness == NodeLiveness::Up);
    let calls = nodes.map(|node| {
        cluster
            .rpc()
            .call(&node.address, &GetDriveShares, QUERY_TIMEOUT)
    });
    let mut total = DriveShares::default();
    for shares in join_all(calls).await.into_iter().flatten() {
        total.add_shares(shares);
    }
    let (mut counts, drive_count) = (total.busy_drive_counts, total.drive_count.max(1) as f64);
    counts.retain(|_, count| *count >= MIN_LISTED_FRACTION * drive_count);
    for &uid in map.user_shares.keys() {
        counts.entry(uid).or_default();
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by(|(_, left), (_, right)| right.total_cmp(left));
    let rows = counts.into_iter().take(row_count).map(|(uid, count)| {
        let UserShare { weight, limit } = map.get_user_share(uid);
        [
            format_uid(uid),
            format!("{:.1}%", 100.0 * count / drive_count),
            weight.to_string(),
            (limit.bytes_per_second)
                .map_or("-".to_owned(), |rate| format!("{}/s", ByteSize(rate.get()))),
            (limit.calls_per_second).map_or("-".to_owned(), |rate| rate.to_string()),
        ]
    });
    format_table(
        [
            "SHARE_OF_UID",
            "DRIVE_TIME",
            "WEIGHT",
            "MAX_BANDWIDTH",
            "MAX_IOPS",
        ],
        rows,
    )
}

pub async fn run_share(command: ShareCommand) -> Result<()> {
    let (cluster, user, share) = match command {
        ShareCommand::List(admin) => {
            let cluster = admin.connect().await?;
            return print_line(format_shares(&cluster, usize::MAX).await);
        }
        ShareCommand::Remove { admin, user } => {
            (admin.connect().await?, user, UserShare::default())
        }
        ShareCommand::Set {
            admin,
            user,
            weight,
            bandwidth,
            iops,
        } => {
            let cluster = admin.connect().await?;
            // The map of the connection may precede the previous command's change.
            let mut share = super::fetch_status(&cluster)
                .await?
                .map
                .get_user_share(user);
            let limit = &mut share.limit;
            share.weight = weight.unwrap_or(share.weight);
            limit.bytes_per_second = bandwidth.map_or(limit.bytes_per_second, |Limit(rate)| rate);
            limit.calls_per_second = iops.map_or(limit.calls_per_second, |Limit(rate)| rate);
            (cluster, user, share)
        }
    };
    change_cluster(&cluster, AdminAction::SetUserShare(user, share), false).await?;
    print_line(format!("Changed the share of user {user}."))
}
