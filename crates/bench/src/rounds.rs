//! What `bench checkpoint` and `bench restore` share: rounds of each shape on one prepared cluster,
//! beside the background load and under faults.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::background::{Background, run_with_background};
use crate::breakdown::Breakdown;
use crate::checkpoint_store::{CheckpointStore, StartHook, count_retained};
use crate::dataset::Dataset;
use crate::fault::{FaultArguments, NodeFault, run_with_faults};
use crate::harness::Harness;
use crate::hosts::HostArguments;
use crate::parallel::Progress;
use crate::report::{Report, compute_median};
use crate::settings::{Profile, Settings, SetupArguments, parse_seconds};
use crate::shape::{Shape, Workload};
use crate::upgrade::run_with_upgrades;
use crate::validity::{IntervalSample, IntervalSampler, add_cleaner_row, list_violations};

/// The length of a recorded run.
pub const DEFAULT_CHECKPOINT_COUNT: usize = 20;
/// A random shape should end within twice its roofline plus this.
const RANDOM_SLACK_SECONDS: f64 = 0.2;

#[derive(Debug, clap::Args)]
pub struct RoundArguments {
    /// Shapes of the checkpoint. Each gets all rounds, in turn, on the same cluster
    #[arg(long = "shape", value_name = "SHAPES", value_delimiter = ',')]
    #[arg(default_value = "standard")]
    shapes: Vec<Shape>,
    /// Save only this share of each shape's bytes, for a model with too few writable segments
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    size_percent: u8,
    /// Seed of the first round's random shape and faults; each further round adds 1 [default: random]
    #[arg(long, value_name = "NUMBER")]
    seed: Option<u32>,
    /// Time between rounds [default: 20 with HDD timing, else 2]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    interval: Option<Duration>,
    /// Repeat a rolling upgrade of all nodes and mounts during the rounds
    #[arg(long = "upgrade", conflicts_with_all = ["kinds", "round_trip_ms", "existing_mounts"])]
    is_upgraded: bool,
    #[command(flatten)]
    faults: FaultArguments,
    #[command(flatten)]
    setup: SetupArguments,
    #[command(flatten)]
    hosts: HostArguments,
}

/// The number of checkpoints in the fill level. It is the same for all runs of up to 20
/// checkpoints and for the other benchmarks, so that they can reuse one aged directory.
pub fn count_reserved_checkpoints(checkpoint_count: usize) -> usize {
    count_retained(checkpoint_count.max(DEFAULT_CHECKPOINT_COUNT))
}

pub trait RoundTimes: Serialize {
    /// The name and the end of each step, in seconds since the barrier. The last ends the round.
    fn list_steps(&self) -> Vec<(&'static str, f64)>;

    fn get_job_seconds(&self) -> &[f64];

    fn get_breakdown(&self) -> &Breakdown;

    fn get_total_seconds(&self) -> f64 {
        self.list_steps().last().expect("a round has steps").1
    }
}

/// The work of one round.
pub trait Operation {
    type Times: RoundTimes;
    const NAME: &'static str;
    /// Bytes on drives and links per byte of a file.
    const TRANSFER_FACTOR: f64;

    /// Runs a quarter of the interval before the barrier.
    fn prepare_round(&self, _store: &mut CheckpointStore, _shape: Shape) -> Result<()> {
        Ok(())
    }

    /// Returns the existing directory of the round's first job.
    fn prepare_directory(&self, store: &CheckpointStore) -> Result<std::path::PathBuf>;

    /// Measures and verifies.
    fn run_round(&self, store: &mut CheckpointStore, on_start: StartHook) -> Result<Self::Times>;
}

#[derive(Serialize)]
struct RoundRecord<T> {
    #[serde(flatten)]
    times: T,
    seed: u64,
    size_bytes: u64,
    roofline_seconds: Option<f64>,
    /// The first of `faults`.
    fault: Option<NodeFault>,
    faults: Vec<NodeFault>,
    #[serde(flatten)]
    sample: Option<IntervalSample>,
}

fn format_steps(steps: impl Iterator<Item = (&'static str, f64)>) -> String {
    let texts: Vec<_> = steps
        .map(|(name, seconds)| format!("{name} at {seconds:.3}"))
        .collect();
    texts.join(", ")
}

impl<T: RoundTimes> fmt::Display for RoundRecord<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = format_steps(self.times.list_steps().into_iter());
        write!(
            formatter,
            "{:.3} s ({steps})",
            self.times.get_total_seconds()
        )?;
        if let seconds @ [_, _, ..] = self.times.get_job_seconds() {
            write!(formatter, ", jobs {seconds:.3?}")?;
        }
        (self.faults.iter()).try_for_each(|fault| write!(formatter, ", fault {fault}"))?;
        write!(formatter, "; {}", self.times.get_breakdown().slowest_rank)
    }
}

/// The parameters that all shapes of a run have in common.
struct Series<'a, O> {
    operation: &'a O,
    harness: &'a Harness,
    dataset: Option<&'a Dataset>,
    round_count: usize,
    interval: Duration,
    first_seed: u64,
    size_percent: u8,
    faults: &'a FaultArguments,
    faulty_rounds: Vec<usize>,
    is_upgraded: bool,
}

pub fn run_shapes<O: Operation>(
    operation: &O,
    round_count: usize,
    arguments: &RoundArguments,
) -> Result<Report> {
    let (setup, shapes) = (&arguments.setup, &arguments.shapes);
    let mut settings =
        Settings::new(setup, Profile::ModelSmall)?.divide_between_hosts(&arguments.hosts)?;
    let faulty_rounds = (arguments.faults).list_faulty_rounds(round_count, setup, &settings)?;
    let seed = u64::from(arguments.seed.unwrap_or_else(rand::random));
    let mut extra_bytes = 0;
    for &shape in shapes {
        settings.reserve_saver_mounts(shape.get_mount_factor());
        let sizes_bytes = (seed..seed + round_count as u64).map(|seed| {
            Workload::new(shape, &settings, seed)
                .reduce_sizes(arguments.size_percent)
                .size_bytes()
        });
        extra_bytes = sizes_bytes.fold(extra_bytes, u64::max);
    }
    let mut retained_count = count_reserved_checkpoints(round_count);
    if settings.fill == 0.0 {
        retained_count = count_retained(round_count);
        extra_bytes += retained_count as u64 * settings.checkpoint_size_bytes();
    }
    let harness = Harness::start(setup, settings, extra_bytes)?;
    let options = format!("{round_count} {}s of {shapes:?}", O::NAME);
    let (first_options, first_seed) = harness
        .hosts
        .gather_values((options.clone(), seed))?
        .remove(0);
    ensure!(
        options == first_options,
        "host 0 runs {first_options}, but this host {options}"
    );
    let (dataset, mut store) = harness.prepare_data(retained_count)?;
    arguments.faults.set_round_trip(&harness)?;
    let series = Series {
        operation,
        harness: &harness,
        dataset: dataset.as_ref(),
        round_count,
        interval: (arguments.interval).unwrap_or(harness.settings.get_default_interval()),
        first_seed,
        size_percent: arguments.size_percent,
        faults: &arguments.faults,
        faulty_rounds,
        is_upgraded: arguments.is_upgraded,
    };
    let mut report = harness.create_report(O::NAME);
    report.add_row(
        "rounds",
        format!("every {:?}, from seed {first_seed}", series.interval),
    );
    report.add_field("interval_seconds", series.interval.as_secs_f64());
    let results = (shapes.iter()).map(|&shape| series.measure_shape(&mut store, shape));
    let (sections, summaries): (Vec<Report>, Vec<String>) = results.collect::<Result<_>>()?;
    report.add_sections("shapes", sections);
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    for summary in summaries {
        report.add_row("summary", summary);
    }
    Ok(report)
}

impl<O: Operation> Series<'_, O> {
    fn create_workload(&self, shape: Shape, seed: u64) -> Workload {
        Workload::new(shape, &self.harness.settings, seed).reduce_sizes(self.size_percent)
    }

    /// Returns the shape's part of the report, and its summary in one line.
    fn measure_shape(&self, store: &mut CheckpointStore, shape: Shape) -> Result<(Report, String)> {
        let (harness, settings) = (self.harness, &self.harness.settings);
        let mut report = Report::with_title(String::new(), false);
        let description = match shape {
            Shape::Random => shape.to_string(),
            _ => format!("{shape}: {}", self.create_workload(shape, 0)),
        };
        report.add_row("shape", description);
        report.add_field("shape", shape);
        let mut run_rounds = || {
            run_with_background(harness, self.dataset, &mut report, |background| {
                self.run_rounds(store, shape, background)
            })
        };
        let (records, background) = if self.is_upgraded {
            let (output, [cluster_seconds, mount_seconds]) =
                run_with_upgrades(harness.require_cluster()?, run_rounds)?;
            let text = format!(
                "of the cluster in {cluster_seconds:.0?} s; {} more of mounts, the longest in {:.3} s",
                mount_seconds.len(),
                mount_seconds.iter().copied().fold(0.0, f64::max)
            );
            report.add_row("upgrades", text);
            report.add_field("cluster_upgrade_seconds", cluster_seconds);
            report.add_field("mount_upgrade_seconds", mount_seconds);
            output
        } else {
            run_rounds()?
        };
        let mut summary = format!("{shape}: {}", add_times::<O>(&mut report, shape, &records));

        let samples: Option<Vec<_>> = records.iter().map(|record| record.sample).collect();
        if let Some(samples) = samples {
            add_cleaner_row(&mut report, &samples);
            let mut violations = list_violations(settings.age, &samples, background);
            let required_count = shape.get_mount_factor() * settings.rank_mount_count;
            let mount_counts = harness.hosts.gather_values(harness.mounts.savers.len())?;
            let mount_count = mount_counts[settings.hosts.get_rank_hosts()]
                .iter()
                .copied()
                .fold(usize::MAX, usize::min);
            if mount_count < required_count {
                violations.push(format!("ranks on {mount_count} of {required_count} mounts"));
            }
            if harness.get_rates().is_none() && settings.cluster.scale > 1 {
                violations.push("scaled load without drive timing".to_owned());
            }
            summary += &match violations.as_slice() {
                [] => "; valid".to_owned(),
                _ => format!("; NOT VALID: {}", violations.join(", ")),
            };
            report.add_field("is_valid_aged_run", violations.is_empty());
            report.add_field("violations", violations);
        }
        report.add_field(&format!("{}s", O::NAME), records);
        report.add_field("summary", &summary);
        eprintln!("summary {summary}");
        Ok((report, summary))
    }

    fn run_rounds(
        &self,
        store: &mut CheckpointStore,
        shape: Shape,
        background: &Background,
    ) -> Result<Vec<RoundRecord<O::Times>>> {
        let (harness, count) = (self.harness, self.round_count);
        let seeds = self.first_seed..self.first_seed + count as u64;
        let create_workload = |seed| self.create_workload(shape, seed);
        let total_bytes = seeds.clone().map(|seed| create_workload(seed).size_bytes());
        let progress = Progress::new(&shape.to_string(), total_bytes.sum());
        let mut sampler = IntervalSampler::start(harness)?;
        let mut records: Vec<RoundRecord<O::Times>> = Vec::new();
        for (number, seed) in (1..).zip(seeds) {
            let workload = create_workload(seed);
            let interval_start = Instant::now();
            store.set_workload(workload.clone());
            self.operation.prepare_round(store, shape)?;
            // The background load starts, or catches up after the preparation.
            background.sleep_until(Instant::now() + self.interval / 4)?;
            let mut faults = Vec::new();
            let times = if self.faulty_rounds.contains(&number) && harness.hosts.is_first_host() {
                let directory = self.operation.prepare_directory(store)?;
                faults = self.faults.draw_faults(harness, &directory, seed)?;
                let earlier_seconds = records
                    .iter()
                    .map(|record| record.times.get_total_seconds());
                let delay = Duration::from_secs_f64(earlier_seconds.fold(f64::MAX, f64::min) / 3.0);
                run_with_faults(harness, &faults, delay, |on_start| {
                    self.run_recorded_round(store, background, on_start)
                })?
            } else {
                self.run_recorded_round(store, background, &|_| Ok(()))?
            };
            let mut record = RoundRecord {
                times,
                seed,
                size_bytes: workload.size_bytes(),
                roofline_seconds: harness.get_rates().map(|rates| {
                    let factor = O::TRANSFER_FACTOR;
                    workload.compute_roofline_seconds(rates.cluster / factor, rates.link / factor)
                }),
                fault: faults.first().copied(),
                faults,
                sample: None,
            };
            let mut line = format!("{} {number}/{count}: {record}", O::NAME);
            if shape == Shape::Random {
                line += &format!("; seed {seed}: {workload}");
                line.extend(
                    record
                        .roofline_seconds
                        .map(|seconds| format!("; roofline {seconds:.3} s")),
                );
            }
            progress.print_line(&line);
            store.apply_retention()?;
            background.sleep_until(interval_start + self.interval)?;
            record.sample = sampler.finish_interval()?;
            progress.add_bytes(record.size_bytes);
            records.push(record);
        }
        Ok(records)
    }

    /// Runs one round, and records its timed part as an event of `background`.
    fn run_recorded_round(
        &self,
        store: &mut CheckpointStore,
        background: &Background,
        on_start: StartHook,
    ) -> Result<O::Times> {
        let barrier_time = std::cell::Cell::new(Instant::now());
        let times = self.operation.run_round(store, &|start| {
            barrier_time.set(start);
            on_start(start)
        })?;
        background.record_event(O::NAME, barrier_time.get(), times.get_total_seconds());
        Ok(times)
    }
}

/// Adds the times of `records` to `report`, and returns their summary.
fn add_times<O: Operation>(
    report: &mut Report,
    shape: Shape,
    records: &[RoundRecord<O::Times>],
) -> String {
    let list_values = |get_value: &dyn Fn(&O::Times) -> f64| -> Vec<f64> {
        records
            .iter()
            .map(|record| get_value(&record.times))
            .collect()
    };
    let find_worst = |values: Vec<f64>| values.into_iter().fold(0.0, f64::max);
    let (count, first) = (records.len(), &records[0]);
    let seconds = list_values(&RoundTimes::get_total_seconds);
    let median_steps =
        (first.times.list_steps().into_iter().enumerate()).map(|(index, (name, _))| {
            (
                name,
                compute_median(list_values(&|times| times.list_steps()[index].1)),
            )
        });
    let mut summary = format!(
        "worst {:.3} s of {count}, median {:.3} ({})",
        find_worst(seconds.clone()),
        compute_median(seconds.clone()),
        format_steps(median_steps)
    );
    let total_bytes: u64 = records.iter().map(|record| record.size_bytes).sum();
    let roofline_seconds = first.roofline_seconds.filter(|_| shape != Shape::Random);
    let label = format!("{} time", O::NAME);
    report.add_times(
        &label,
        seconds,
        total_bytes / count as u64,
        roofline_seconds,
    );
    if shape != Shape::Random {
        let job_seconds: Vec<f64> = (0..first.times.get_job_seconds().len())
            .map(|job| find_worst(list_values(&|times| times.get_job_seconds()[job])))
            .collect();
        if job_seconds.len() > 1 {
            summary += &format!(", worst by job {job_seconds:.3?}");
        }
        summary.extend(roofline_seconds.map(|seconds| format!(", roofline {seconds:.3}")));
        report.add_field("worst_job_seconds", job_seconds);
    } else if first.roofline_seconds.is_some() {
        let is_within_limit = |record: &&RoundRecord<O::Times>| {
            (record.roofline_seconds).is_some_and(|roofline_seconds| {
                record.times.get_total_seconds() <= 2.0 * roofline_seconds + RANDOM_SLACK_SECONDS
            })
        };
        let met_count = records.iter().filter(is_within_limit).count();
        summary +=
            &format!(", {met_count} within twice their roofline plus {RANDOM_SLACK_SECONDS} s");
        report.add_field("within_limit_count", met_count);
    }
    let mut sorted_times = Vec::from_iter(records.iter().map(|record| &record.times));
    sorted_times.sort_by(|left, right| {
        left.get_total_seconds()
            .total_cmp(&right.get_total_seconds())
    });
    for (label, index) in [("median round", count / 2), ("worst round", count - 1)] {
        for line in sorted_times[index].get_breakdown().format_lines() {
            report.add_row(label, line);
        }
    }
    for record in records.iter().filter(|record| record.fault.is_some()) {
        report.add_row("with fault", record.to_string());
    }
    summary
}
