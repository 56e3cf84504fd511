//! `top`: the current load and latency by user, mount and operation, and the recent write bursts.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use shinglefs_protocol::activity::{
    GetActivitySummary, LATENCY_BOUNDS_SECONDS, MountActivity, Operation, OperationStatistics,
    WriteBurst,
};
use shinglefs_protocol::cluster::ClusterMap;

use super::mounts::{fetch_mounts, format_location};
use super::share::format_shares;
use super::{format_table, wait_for_leader};
use crate::admin::AdminArguments;
use crate::process::print_line;
use crate::status::{format_uid, format_variant};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct TopArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print once instead of refreshing, as when stdout is not a terminal
    #[arg(long)]
    once: bool,
    /// The most rows in each table
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    rows: usize,
}

#[derive(Default)]
struct Load {
    calls_per_second: f64,
    read_bytes_per_second: f64,
    written_bytes_per_second: f64,
    /// The mean number of calls in progress.
    concurrency: f64,
    operations: BTreeMap<Operation, OperationStatistics>,
}

impl Load {
    fn add_statistics(
        &mut self,
        operation: Operation,
        statistics: &OperationStatistics,
        interval: Duration,
    ) {
        // A mount's first report covers no time.
        let seconds = interval.max(REFRESH_INTERVAL).as_secs_f64();
        self.calls_per_second += statistics.count_calls() as f64 / seconds;
        self.concurrency += statistics.total_seconds / seconds;
        *match operation {
            Operation::Read => &mut self.read_bytes_per_second,
            _ => &mut self.written_bytes_per_second,
        } += statistics.transferred_bytes as f64 / seconds;
        self.operations
            .entry(operation)
            .or_default()
            .add_statistics(statistics);
    }

    fn describe_slowest_operation(&self) -> String {
        let get_p99 = |(&operation, statistics): (&Operation, &OperationStatistics)| {
            (
                statistics.find_p99_seconds().unwrap_or(f64::INFINITY),
                format_variant(operation),
            )
        };
        match (self.operations.iter().map(get_p99)).max_by(|left, right| left.0.total_cmp(&right.0))
        {
            Some((f64::INFINITY, name)) => {
                format!(
                    "{name} > {} s",
                    LATENCY_BOUNDS_SECONDS[LATENCY_BOUNDS_SECONDS.len() - 1]
                )
            }
            Some((seconds, name)) => format!("{name} < {} ms", seconds * 1e3),
            None => "-".to_owned(),
        }
    }
}

/// Sums the mounts' statistics by `get_key`. The rows whose calls take the most time are first.
fn format_loads(
    title: &str,
    mounts: &[MountActivity],
    row_count: usize,
    get_key: impl Fn(&MountActivity, u32, Operation) -> String,
) -> String {
    let mut loads = BTreeMap::<String, Load>::new();
    for mount in mounts {
        for (&(uid, operation), statistics) in &mount.operations.0 {
            let load = loads.entry(get_key(mount, uid, operation)).or_default();
            load.add_statistics(operation, statistics, mount.interval);
        }
    }
    let mut loads = Vec::from_iter(loads);
    loads.sort_by(|(_, left), (_, right)| right.concurrency.total_cmp(&left.concurrency));
    let rows = loads.into_iter().take(row_count).map(|(key, load)| {
        [
            key,
            format!("{:.2}", load.concurrency),
            format!("{:.0}", load.calls_per_second.ceil()),
            ByteSize(load.read_bytes_per_second as u64).to_string(),
            ByteSize(load.written_bytes_per_second as u64).to_string(),
            load.describe_slowest_operation(),
        ]
    });
    format_table(
        [title, "BUSY", "CALLS/S", "READ/S", "WRITTEN/S", "WORST_P99"],
        rows,
    )
}

fn format_waits(mounts: &[MountActivity], row_count: usize, map: &ClusterMap) -> Option<String> {
    let find_wait =
        |mount: &MountActivity| Some((mount.pending_wait?, format_location(&mount.identity)));
    let mut waits = Vec::from_iter(mounts.iter().filter_map(find_wait));
    waits.sort();
    let rows = (waits.iter().rev().take(row_count))
        .map(|(wait, location)| [location.clone(), wait.describe_in(map)]);
    (!waits.is_empty()).then(|| format_table(["WRITING_MOUNT", "WAITING"], rows))
}

fn format_bursts(bursts: &[WriteBurst], row_count: usize, map: &ClusterMap) -> String {
    let rows = bursts.iter().take(row_count).map(|burst| {
        [
            burst.path.escape_debug().to_string(),
            format!("{} s ago", burst.age.as_secs()),
            ByteSize(burst.size_bytes).to_string(),
            format!("{:.2} s", burst.duration.as_secs_f64()),
            burst
                .longest_wait
                .map_or("-".to_owned(), |wait| wait.describe_in(map)),
            Vec::from_iter(burst.wait_times.list_descriptions()).join(", "),
        ]
    });
    format_table(
        [
            "WRITE_BURST",
            "END",
            "SIZE",
            "DURATION",
            "SLOWEST_PART",
            "LAST_FILE_WAIT_SECONDS",
        ],
        rows,
    )
}

pub async fn run_top(TopArguments { admin, once, rows }: TopArguments) -> Result<()> {
    let cluster = admin.connect().await?;
    loop {
        let summary =
            wait_for_leader("cluster map", cluster.call_map_leader(&GetActivitySummary)).await??;
        // A mount that has missed two reports is no current load.
        let is_current = |(mount, age): &(MountActivity, Duration)| {
            *age / 3 < mount.interval.max(REFRESH_INTERVAL)
        };
        let reports = fetch_mounts(&cluster)
            .await?
            .into_values()
            .filter(is_current);
        let (mounts, map) = (
            Vec::from_iter(reports.map(|(mount, _)| mount)),
            cluster.get_map(),
        );
        let mut tables = vec![
            format_loads("UID", &mounts, rows, |_, uid, _| format_uid(uid)),
            format_shares(&cluster, rows).await,
            format_loads("MOUNT", &mounts, rows, |mount, _, _| {
                format_location(&mount.identity)
            }),
            format_loads("OPERATION", &mounts, rows, |_, _, operation| {
                format_variant(operation)
            }),
            format_bursts(&summary.bursts, rows, &map),
        ];
        tables.extend(format_waits(&mounts, rows, &map));
        if once || !std::io::stdout().is_terminal() {
            return print_line(tables.join("\n\n"));
        }
        print_line(CLEAR_SCREEN.to_owned() + &tables.join("\n\n"))?;
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}
