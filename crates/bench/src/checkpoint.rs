//! `bench checkpoint`: the main job (T1), optionally with a node fault (T2).

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::background::run_with_background;
use crate::checkpoint_store::{CheckpointStore, SaveTimes, count_retained};
use crate::fault::{FaultKind, NodeFault, find_metadata_leader};
use crate::harness::Harness;
use crate::hosts::HostArguments;
use crate::parallel::Progress;
use crate::report::{Report, format_bytes};
use crate::settings::{
    AGED_FILL, DEFAULT_AGE, Profile, RAW_BYTES_PER_BYTE, Settings, SetupArguments, parse_seconds,
};

/// The length of a recorded run.
const DEFAULT_CHECKPOINT_COUNT: usize = 20;

#[derive(Debug, clap::Args)]
pub struct CheckpointArguments {
    /// Number of checkpoints
    #[arg(long = "checkpoints", value_name = "COUNT", default_value_t = NonZeroUsize::new(DEFAULT_CHECKPOINT_COUNT).unwrap())]
    checkpoint_count: NonZeroUsize,
    /// Time between checkpoints [default: 20 with HDD timing, else 2]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    interval: Option<Duration>,
    /// Inject this fault into one node during a checkpoint, and clear it after the verification
    #[arg(long)]
    fault: Option<FaultKind>,
    /// Checkpoints that get the fault, counted from 1 [default: the middle one]
    #[arg(
        long,
        value_name = "NUMBERS",
        value_delimiter = ',',
        requires = "fault"
    )]
    fault_checkpoints: Vec<usize>,
    /// Node that gets the fault [default: a random node]
    #[arg(long, value_name = "INDEX", requires = "fault")]
    fault_node: Option<usize>,
    /// Give the fault to the metadata leader of the checkpoint's directory
    #[arg(long, requires = "fault", conflicts_with = "fault_node")]
    fault_leader: bool,
    #[command(flatten)]
    setup: SetupArguments,
    #[command(flatten)]
    hosts: HostArguments,
}

#[derive(Serialize)]
struct CheckpointRecord {
    #[serde(flatten)]
    times: SaveTimes,
    fault: Option<NodeFault>,
    /// Copied during this checkpoint's interval.
    cleaner_bytes: Option<u64>,
}

/// The number of checkpoints in the fill level. It is the same for all runs of up to 20
/// checkpoints and for the other benchmarks, so that they can reuse one aged directory.
pub fn count_reserved_checkpoints(checkpoint_count: usize) -> usize {
    count_retained(checkpoint_count.max(DEFAULT_CHECKPOINT_COUNT))
}

/// File bytes that a run of `checkpoint_count` checkpoints stores beyond the fill level.
pub fn estimate_extra_bytes(settings: &Settings, checkpoint_count: usize) -> u64 {
    let retained_count = if settings.fill > 0.0 {
        0
    } else {
        count_retained(checkpoint_count)
    };
    (retained_count as u64 + 1) * settings.checkpoint_size_bytes()
}

impl CheckpointArguments {
    /// Returns the numbers of the checkpoints that get the fault.
    fn validate_fault(&self, settings: &Settings) -> Result<Vec<usize>> {
        let Some(kind) = self.fault else {
            return Ok(Vec::new());
        };
        let (count, node_count) = (self.checkpoint_count.get(), settings.cluster.node_count);
        let numbers = match self.fault_checkpoints.as_slice() {
            [] => vec![count / 2 + 1],
            numbers => numbers.to_vec(),
        };
        ensure!(
            numbers.iter().all(|number| (2..=count).contains(number)),
            "--fault-checkpoints is {numbers:?}, expected numbers from 2 to --checkpoints ({count}): \
             the fault is timed from an earlier checkpoint"
        );
        let node = self.fault_node.unwrap_or(0);
        ensure!(
            node < node_count,
            "--fault-node is {node}, expected an index below {node_count}"
        );
        ensure!(
            self.setup.existing_mounts.is_empty(),
            "--fault needs a cluster that the benchmark starts, not --mount"
        );
        ensure!(
            kind != FaultKind::Slow || settings.cluster.has_timing_model,
            "--fault slow needs a profile with HDD timing"
        );
        Ok(numbers)
    }

    /// Saves and verifies a checkpoint, with the fault injected `delay` after the barrier.
    fn save_with_fault(
        &self,
        harness: &Harness,
        store: &mut CheckpointStore,
        kind: FaultKind,
        delay: Duration,
    ) -> Result<(SaveTimes, NodeFault)> {
        let cluster = harness.require_cluster()?;
        let node = match self.fault_node {
            Some(node) => node,
            None if self.fault_leader => {
                find_metadata_leader(cluster, &store.create_next_directory()?)?
            }
            None => rand::random_range(0..cluster.options().node_count),
        };
        let fault = NodeFault { kind, node };
        let times = if kind == FaultKind::Slow {
            // One command per drive takes too long to fit into a checkpoint.
            fault.inject_fault(cluster)?;
            store.save_checkpoint(|_| Ok(()))?
        } else {
            store.save_checkpoint(|start| {
                std::thread::sleep(delay.saturating_sub(start.elapsed()));
                fault.inject_fault(cluster)
            })?
        };
        store.verify_latest()?;
        fault.clear_fault(cluster)?;
        Ok((times, fault))
    }
}

pub fn run_checkpoint(arguments: &CheckpointArguments) -> Result<Report> {
    let settings = Settings::new(&arguments.setup, Profile::ModelSmall)?
        .divide_between_hosts(&arguments.hosts)?;
    let host_count = arguments.hosts.host_count;
    let fault_numbers = arguments.validate_fault(&settings)?;
    let count = arguments.checkpoint_count.get();
    let interval = arguments
        .interval
        .unwrap_or(settings.get_default_interval());
    let (size_bytes, extra_bytes) = (
        host_count as u64 * settings.checkpoint_size_bytes(),
        estimate_extra_bytes(&settings, count),
    );
    let harness = Harness::start(&arguments.setup, settings, extra_bytes)?;
    let (dataset, mut store) = harness.prepare_data(count_reserved_checkpoints(count))?;
    let mut report = harness.create_report("checkpoint");
    report.add_row(
        "load",
        format!(
            "{} ranks x {} on {} mounts, every {interval:?}",
            host_count * harness.settings.rank_count,
            format_bytes(harness.settings.rank_size_bytes as f64),
            host_count * harness.mounts.ranks.len()
        ),
    );

    let get_cleaner_bytes = || {
        let status = (harness.hosts.is_first_host().then(|| harness.get_status())).transpose()?;
        let cleaner_bytes = status.flatten().map(|status| status.cleaner_bytes_written);
        anyhow::Ok(harness.hosts.gather_values(cleaner_bytes)?[0])
    };
    let records = run_with_background(&harness, dataset.as_ref(), &mut report, |background| {
        let progress = Progress::new("checkpoints", count as u64 * size_bytes);
        let mut records: Vec<CheckpointRecord> = Vec::new();
        let mut previous_cleaner_bytes = get_cleaner_bytes()?;
        for number in 1..=count {
            // A quarter of the interval precedes the barrier, so the first checkpoint meets the load.
            let interval_start = Instant::now();
            background.sleep_until(interval_start + interval / 4)?;
            let (times, fault) = match arguments.fault.filter(|_| fault_numbers.contains(&number)) {
                Some(kind) => {
                    let best_seconds = records
                        .iter()
                        .map(|record| record.times.rename_seconds)
                        .fold(f64::MAX, f64::min);
                    let delay = Duration::from_secs_f64(best_seconds / 3.0);
                    let (times, fault) =
                        arguments.save_with_fault(&harness, &mut store, kind, delay)?;
                    (times, Some(fault))
                }
                None => {
                    let times = store.save_checkpoint(|_| Ok(()))?;
                    background.record_event("checkpoint", times.rename_seconds);
                    store.verify_latest()?;
                    (times, None)
                }
            };
            progress.print_line(&format!(
                "checkpoint {number}/{count}: {}",
                describe_checkpoint(&times, fault)
            ));
            store.apply_retention()?;
            background.sleep_until(interval_start + interval)?;
            let total_cleaner_bytes = get_cleaner_bytes()?;
            let cleaner_bytes = total_cleaner_bytes
                .zip(previous_cleaner_bytes)
                .map(|(total, previous)| total.saturating_sub(previous));
            previous_cleaner_bytes = total_cleaner_bytes;
            records.push(CheckpointRecord {
                times,
                fault,
                cleaner_bytes,
            });
            progress.add_bytes(size_bytes);
        }
        Ok(records)
    })?;

    let roofline_seconds = harness
        .get_drive_bytes_per_second()
        .map(|rate| size_bytes as f64 * RAW_BYTES_PER_BYTE / rate);
    let seconds = records
        .iter()
        .map(|record| record.times.rename_seconds)
        .collect();
    report.add_times("checkpoint time", seconds, size_bytes, roofline_seconds);
    for record in records.iter().filter(|record| record.fault.is_some()) {
        report.add_row(
            "with fault",
            describe_checkpoint(&record.times, record.fault),
        );
    }
    add_validity(&mut report, &harness.settings, &records);
    report.add_field("interval_seconds", interval.as_secs_f64());
    report.add_field("checkpoints", records);
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    Ok(report)
}

fn describe_checkpoint(times: &SaveTimes, fault: Option<NodeFault>) -> String {
    let fault = fault.map_or(String::new(), |fault| {
        format!(", fault {:?} on node {}", fault.kind, fault.node)
    });
    format!(
        "{:.3} s (created at {:.3}, written at {:.3}, synced at {:.3}){fault}",
        times.rename_seconds, times.create_seconds, times.write_seconds, times.fsync_seconds
    )
}

/// A run counts as aged only if the cluster was filled and churned as for the main job, and the
/// cleaner copied live data in three quarters of its intervals.
fn add_validity(report: &mut Report, settings: &Settings, records: &[CheckpointRecord]) {
    let Some(cleaner_bytes) = records
        .iter()
        .map(|record| record.cleaner_bytes)
        .collect::<Option<Vec<u64>>>()
    else {
        return;
    };
    let active_count = cleaner_bytes.iter().filter(|&&bytes| bytes > 0).count();
    let is_valid = settings.fill >= AGED_FILL
        && settings.age >= DEFAULT_AGE
        && 4 * active_count >= 3 * records.len();
    report.add_row(
        "cleaner",
        format!(
            "copied {} in {active_count} of {} intervals; {} as an aged run",
            format_bytes(cleaner_bytes.iter().sum::<u64>() as f64),
            records.len(),
            if is_valid { "valid" } else { "NOT VALID" }
        ),
    );
    report.add_field("cleaner_active_interval_count", active_count);
    report.add_field("is_valid_aged_run", is_valid);
}
