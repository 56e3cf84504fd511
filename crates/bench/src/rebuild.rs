//! `bench rebuild`: the time to restore redundancy after drives fail, and how evenly the repair
//! work is spread (T7).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use shinglefs_protocol::MAX_DATA_COLUMN_COUNT;

use crate::admin::{ClusterStatus, DriveFault, DriveStatus};
use crate::background::{Background, run_with_background};
use crate::checkpoint_store::CheckpointStore;
use crate::harness::Harness;
use crate::parallel::StopFlag;
use crate::report::{Report, format_bytes, format_verdict};
use crate::rounds::count_reserved_checkpoints;
use crate::settings::{DEPLOYMENT_DRIVE_COUNT, Profile, Settings, SetupArguments, parse_seconds};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const DETECTION_TIMEOUT: Duration = Duration::from_secs(15);
const WINDOW_SECONDS: f64 = 10.0;
const DEPLOYMENT_DRIVE_BYTES: f64 = 17e12;
const MIN_PARTICIPATION: f64 = 0.8;
const MAX_NODE_TRAFFIC_RATIO: f64 = 2.0;
/// The share of any 10 s that a drive may spend on repair that is not urgent.
const REPAIR_BUDGET: f64 = 0.6;

#[derive(Debug, clap::Args)]
pub struct RebuildArguments {
    /// Number of nodes on which drives fail
    #[arg(long = "failed-nodes", value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    failed_node_count: u8,
    /// Fail all data drives of each such node, instead of one
    #[arg(long)]
    whole_node: bool,
    /// The data drive that fails on each such node. Choose another one when reusing a directory
    #[arg(
        long = "drive",
        value_name = "INDEX",
        default_value_t = 0,
        conflicts_with = "whole_node"
    )]
    drive_index: usize,
    /// Also save a checkpoint every this many seconds, from before the failure
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    checkpoint_interval: Option<Duration>,
    /// Fail if the rebuild takes longer
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "1800")]
    timeout: Duration,
    #[command(flatten)]
    setup: SetupArguments,
}

struct Sample {
    /// Since the first drive failed.
    seconds: f64,
    status: ClusterStatus,
}

impl Sample {
    /// The drives of the other nodes, by node and by position within the node.
    fn get_peer_drives(&self, failed_node_count: usize) -> BTreeMap<(usize, usize), &DriveStatus> {
        let mut drive_counts = BTreeMap::new();
        (self.status.drives.iter())
            .filter(|drive| drive.node >= failed_node_count)
            .map(|drive| {
                (
                    (
                        drive.node,
                        *drive_counts
                            .entry(drive.node)
                            .and_modify(|count| *count += 1)
                            .or_insert(0),
                    ),
                    drive,
                )
            })
            .collect()
    }
}

#[derive(Debug, PartialEq, Serialize)]
struct RebuildSummary {
    rebuild_seconds: f64,
    /// Until no segment missed two columns. `None` if no sample showed such a segment.
    reprotect_seconds: Option<f64>,
    rebuilt_bytes: u64,
    /// The fraction of the other nodes' drives that did repair I/O.
    participation: f64,
    /// The largest fraction of any 10 s that one drive spent on repair, after re-protection.
    max_drive_time_share: f64,
    /// The repair bytes that the busiest node sent and received, divided by the mean.
    max_node_traffic_ratio: f64,
}

/// A node sends each byte that it reads, and receives k bytes for each one that it writes.
fn compute_traffic_bytes(drive: &DriveStatus) -> u64 {
    drive.repair_bytes + (MAX_DATA_COLUMN_COUNT as u64 - 1) * drive.repair_written_bytes
}

fn summarize_samples(samples: &[Sample], failed_node_count: usize) -> RebuildSummary {
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    let drives: Vec<_> = samples
        .iter()
        .map(|sample| sample.get_peer_drives(failed_node_count))
        .collect();
    let mut node_bytes: BTreeMap<usize, u64> = BTreeMap::new();
    let mut active_count = 0;
    for (key, drive) in &drives[samples.len() - 1] {
        let bytes = compute_traffic_bytes(drive)
            .saturating_sub(drives[0].get(key).copied().map_or(0, compute_traffic_bytes));
        *node_bytes.entry(drive.node).or_default() += bytes;
        active_count += usize::from(bytes > 0);
    }
    let mean_node_bytes = node_bytes.values().sum::<u64>() as f64 / node_bytes.len() as f64;

    let last_unprotected = samples
        .iter()
        .rposition(|sample| sample.status.unprotected_segment_count.unwrap_or(0) > 0);
    // Urgent repair has no budget.
    let first_budgeted = last_unprotected.map_or(0, |index| index + 1);
    let mut max_drive_time_share: f64 = 0.0;
    for (start, sample) in samples.iter().enumerate().skip(first_budgeted) {
        let end = samples
            .partition_point(|later| later.seconds < sample.seconds + WINDOW_SECONDS)
            .min(samples.len() - 1);
        let window_seconds = (samples[end].seconds - sample.seconds).max(WINDOW_SECONDS);
        for (key, drive) in &drives[end] {
            let busy_seconds = drives[start].get(key).map_or(0.0, |earlier| {
                drive.repair_busy_seconds - earlier.repair_busy_seconds
            });
            max_drive_time_share = max_drive_time_share.max(busy_seconds / window_seconds);
        }
    }

    RebuildSummary {
        rebuild_seconds: last.seconds,
        reprotect_seconds: last_unprotected
            .and_then(|index| samples.get(index + 1))
            .map(|sample| sample.seconds),
        rebuilt_bytes: last
            .status
            .repair_bytes_written
            .saturating_sub(first.status.repair_bytes_written),
        participation: active_count as f64 / drives[samples.len() - 1].len() as f64,
        max_drive_time_share,
        max_node_traffic_ratio: node_bytes
            .values()
            .max()
            .map_or(0.0, |&bytes| bytes as f64 / mean_node_bytes),
    }
}

/// Fails the drives and samples the status until a rebuild has run and no segment is degraded.
fn sample_rebuild(
    harness: &Harness,
    background: &Background,
    drives: &[(usize, usize)],
    timeout: Duration,
) -> Result<Vec<Sample>> {
    let admin = harness.require_admin()?;
    background.sleep_until(Instant::now() + harness.settings.get_default_interval() / 2)?;
    let status =
        admin.wait_for_status(timeout, |status| status.degraded_segment_count == Some(0))?;
    let initial_repair_bytes = status.repair_bytes_written;
    let mut samples = vec![Sample {
        seconds: 0.0,
        status,
    }];
    let start = Instant::now();
    for &(node, drive) in drives {
        admin.set_drive_fault(node, drive, DriveFault::Dead)?;
    }
    let (mut next_line_time, mut has_started) = (start, false);
    loop {
        background.sleep_until(Instant::now() + SAMPLE_INTERVAL)?;
        let status = admin.get_status()?;
        let Some(degraded_count) = status.degraded_segment_count else {
            ensure!(
                start.elapsed() < timeout,
                "a shard has no leader after {timeout:?}"
            );
            continue;
        };
        // Without drive timing a rebuild can fit between two samples. Rebalancing also adds repair
        // bytes, so they count only after the failure must have been detected.
        has_started |= degraded_count > 0
            || (status.repair_bytes_written > initial_repair_bytes
                && start.elapsed() > DETECTION_TIMEOUT);
        samples.push(Sample {
            seconds: start.elapsed().as_secs_f64(),
            status,
        });
        if has_started && degraded_count == 0 {
            background.record_event("rebuild", start, start.elapsed().as_secs_f64());
            return Ok(samples);
        }
        ensure!(
            start.elapsed() < timeout,
            "the rebuild did not finish within {timeout:?}: degraded_segment_count={degraded_count}, has_started={has_started}"
        );
        if Instant::now() >= next_line_time {
            eprintln!(
                "rebuild: {degraded_count} degraded segments after {:.0?}",
                start.elapsed()
            );
            next_line_time += Duration::from_secs(5);
        }
    }
}

/// Saves checkpoints until `stop` is set, and returns their times in seconds.
fn save_checkpoints(
    store: &mut CheckpointStore,
    background: &Background,
    interval: Duration,
    stop: &StopFlag,
) -> Result<Vec<f64>> {
    let (mut due_time, mut times) = (Instant::now() + interval / 4, Vec::new());
    while stop.sleep_until(due_time) {
        let start = Instant::now();
        let seconds = store.save_checkpoint(&|_| Ok(()))?.rename_seconds;
        background.record_event("checkpoint", start, seconds);
        times.push(seconds);
        store.apply_retention()?;
        due_time += interval;
    }
    Ok(times)
}

pub fn run_rebuild(arguments: &RebuildArguments) -> Result<Report> {
    let settings = Settings::new(&arguments.setup, Profile::ModelSmall)?;
    settings.require_fill()?;
    ensure!(
        arguments.setup.existing_mounts.is_empty(),
        "bench rebuild fails drives, so it needs a cluster that it starts, not --mount"
    );
    let options = settings.cluster.clone();
    let failed_node_count = usize::from(arguments.failed_node_count);
    ensure!(
        arguments.drive_index < options.drives_per_node,
        "--drive is {}, expected less than {}",
        arguments.drive_index,
        options.drives_per_node
    );
    let indexes = if arguments.whole_node {
        0..options.drives_per_node
    } else {
        arguments.drive_index..arguments.drive_index + 1
    };
    let drives: Vec<_> = (0..failed_node_count)
        .flat_map(|node| indexes.clone().map(move |drive| (node, drive)))
        .collect();
    let surviving_count = options.drive_count() - drives.len();
    let final_fill = settings.fill * options.drive_count() as f64 / surviving_count as f64;
    ensure!(
        final_fill < 1.0,
        "--fill {} does not fit on the {surviving_count} surviving drives",
        settings.fill
    );

    let harness = Harness::start(
        &arguments.setup,
        settings,
        drives.len() as u64 * options.drive_size_bytes(),
    )?;
    let (dataset, mut store) = harness.prepare_data(count_reserved_checkpoints(0))?;
    let mut report = harness.create_report("rebuild");
    let ((samples, checkpoint_times), _) =
        run_with_background(&harness, dataset.as_ref(), &mut report, |background| {
            let stop = StopFlag::default();
            std::thread::scope(|scope| {
                let saver = scope.spawn(|| match arguments.checkpoint_interval {
                    Some(interval) => save_checkpoints(&mut store, background, interval, &stop),
                    None => Ok(Vec::new()),
                });
                let samples = sample_rebuild(&harness, background, &drives, arguments.timeout);
                stop.set();
                Ok((samples?, saver.join().expect("a rank panicked")?))
            })
        })?;
    if !checkpoint_times.is_empty() {
        report.add_times(
            "checkpoint time",
            checkpoint_times,
            harness.settings.checkpoint_size_bytes(),
            None,
        );
    }
    let get_cleaner_bytes = |index: usize| samples[index].status.cleaner_bytes_written;
    let cleaner_bytes = get_cleaner_bytes(samples.len() - 1).saturating_sub(get_cleaner_bytes(0));
    report.add_row(
        "cleaner",
        format!(
            "copied {} during the rebuild",
            format_bytes(cleaner_bytes as f64)
        ),
    );
    report.add_field("cleaner_bytes", cleaner_bytes);
    let summary = summarize_samples(&samples, failed_node_count);
    let size = format_bytes(summary.rebuilt_bytes as f64);
    report.add_row(
        "rebuild time",
        format!(
            "{:.1} s for {size} of {} drives, detection included",
            summary.rebuild_seconds,
            drives.len()
        ),
    );
    if let Some(seconds) = summary.reprotect_seconds {
        report.add_row(
            "re-protect time",
            format!("{seconds:.1} s until no segment missed two columns"),
        );
    }
    let verdict = format_verdict(summary.participation >= MIN_PARTICIPATION);
    report.add_row(
        "participation",
        format!(
            "{:.0}% of the other nodes' drives; 80% {verdict}",
            100.0 * summary.participation
        ),
    );
    let verdict = format_verdict(summary.max_node_traffic_ratio <= MAX_NODE_TRAFFIC_RATIO);
    report.add_row(
        "busiest node",
        format!(
            "{:.2} times the mean repair traffic; limit of 2 {verdict}",
            summary.max_node_traffic_ratio
        ),
    );
    report.add_row(
        "busiest drive",
        format!(
            "{:.1}% of its time on repair in the worst 10 s; budget of 60% {}",
            100.0 * summary.max_drive_time_share,
            format_verdict(summary.max_drive_time_share <= REPAIR_BUDGET)
        ),
    );
    if options.has_timing_model() {
        let drive_rate = summary.rebuilt_bytes as f64 * options.scale as f64
            / summary.rebuild_seconds
            / surviving_count as f64;
        let hours = DEPLOYMENT_DRIVE_BYTES / (drive_rate * (DEPLOYMENT_DRIVE_COUNT - 1.0)) / 3600.0;
        report.add_row(
            "extrapolation",
            format!("{hours:.2} h for 17 TB among 1,840 drives and {:.1} h for a node, at the same rate per drive", 23.0 * hours * 80.0 / 79.0),
        );
        report.add_field("extrapolated_hours_per_17_tb", hours);
    }
    report.add_field("failed_drive_count", drives.len());
    report.add_field("rebuild", summary);
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_excludes_failed_node_and_earlier_repairs() {
        let create_sample = |seconds: f64, unprotected_count: u64, amounts: [u64; 6]| {
            let drives = (amounts.iter().enumerate()).map(|(index, &amount)| DriveStatus {
                node: index / 2,
                repair_bytes: amount,
                repair_busy_seconds: amount as f64,
                ..DriveStatus::default()
            });
            let status = ClusterStatus {
                unprotected_segment_count: Some(unprotected_count),
                repair_bytes_written: amounts.iter().sum(),
                drives: drives.collect(),
                ..ClusterStatus::default()
            };
            Sample { seconds, status }
        };
        let samples = [
            create_sample(0.0, 0, [0, 0, 5, 0, 0, 7]),
            create_sample(10.0, 2, [0, 9, 6, 1, 1, 7]),
            create_sample(20.0, 0, [0, 9, 9, 2, 2, 7]),
            create_sample(30.0, 0, [0, 9, 9, 4, 2, 7]),
        ];
        let expected = RebuildSummary {
            rebuild_seconds: 30.0,
            reprotect_seconds: Some(20.0),
            rebuilt_bytes: 19,
            participation: 0.75,
            max_drive_time_share: 0.2,
            max_node_traffic_ratio: 1.6,
        };
        assert_eq!(summarize_samples(&samples, 1), expected);
    }
}
