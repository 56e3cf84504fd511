//! `bench corpus`: unpaced reads with no other load (T4, T5).

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Zipf};
use serde::Serialize;

use crate::admin::ClusterStatus;
use crate::background::ReadRecorder;
use crate::dataset::FileSet;
use crate::harness::Harness;
use crate::parallel::{StopFlag, run_threads};
use crate::report::{Report, format_bytes};
use crate::rounds::count_reserved_checkpoints;
use crate::settings::{
    DEPLOYMENT_DRIVE_COUNT, DRIVE_SEEK_SECONDS, Profile, Settings, SetupArguments, parse_seconds,
};

/// Small files are this share of the churn tree. A set of its own would fill only a few segments,
/// and so measure only a few drives.
const SMALL_FILE_DIVISOR: usize = 8;
/// Large files are read for this fraction of `--duration` before the measurement starts.
const WARM_UP_DIVISOR: u32 = 4;
const ZIPF_EXPONENT: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Pattern {
    /// Large files, the least recently read one first
    Large,
    /// Lognormal files in shuffled order, each at most once
    Mixed,
    /// The smallest eighth of the lognormal files in shuffled order, each at most once
    Small,
    /// Lognormal files, chosen with a Zipf distribution of exponent 1
    Zipf,
}

#[derive(Debug, clap::Args)]
pub struct CorpusArguments {
    /// Access patterns to measure
    #[arg(long, value_delimiter = ',', default_value = "small,large,mixed,zipf")]
    patterns: Vec<Pattern>,
    /// Time limit of each pattern
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "20")]
    duration: Duration,
    /// Concurrent readers [default: four per drive, at most 2048]
    #[arg(long = "threads", value_name = "COUNT")]
    thread_count: Option<NonZeroUsize>,
    #[command(flatten)]
    setup: SetupArguments,
}

#[derive(Serialize)]
struct PatternRecord {
    pattern: Pattern,
    thread_count: usize,
    seconds: f64,
    bytes_per_second: f64,
    files_per_second: f64,
    p50_seconds: f64,
    p99_seconds: f64,
    /// One seek and the transfer for each file or cell, on evenly loaded drives without caches.
    roofline_bytes_per_second: Option<f64>,
    /// The time that the busiest drive spent in commands, divided by the mean of all drives.
    drive_time_imbalance: Option<f64>,
}

/// Returns `None` if no drive was busy between the two samples.
fn compute_imbalance(before: &ClusterStatus, after: &ClusterStatus) -> Option<f64> {
    let times = (before.drives.iter().zip(&after.drives))
        .map(|(before, after)| after.busy_seconds - before.busy_seconds);
    let mean_seconds = times.clone().sum::<f64>() / times.len() as f64;
    (mean_seconds > 0.0).then(|| times.fold(0.0, f64::max) / mean_seconds)
}

pub fn run_corpus(arguments: &CorpusArguments) -> Result<Report> {
    let settings = Settings::new(&arguments.setup, Profile::ModelSmall)?;
    settings.require_fill()?;
    let drive_count = settings.cluster.drive_count();
    let thread_count = arguments
        .thread_count
        .map_or((4 * drive_count).min(2048), NonZeroUsize::get);
    let harness = Harness::start(&arguments.setup, settings, 0)?;
    let (dataset, store) = harness.prepare_data(count_reserved_checkpoints(0))?;
    let dataset = dataset.expect("the fill level is positive");
    let mut report = harness.create_report("corpus");
    let mut records = Vec::new();
    for &pattern in &arguments.patterns {
        let files = match pattern {
            Pattern::Large => &dataset.corpus,
            Pattern::Small | Pattern::Mixed | Pattern::Zipf => &dataset.tree,
        };
        let record = measure_pattern(&harness, files, pattern, thread_count, arguments.duration)?;
        let label = format!("{pattern:?}").to_lowercase();
        eprintln!("read {label} files for {:.1} s", record.seconds);
        report.add_row(
            &label,
            format!(
                "{}/s, {:.0} files/s, p99 {:.3} s, {} threads",
                format_bytes(record.bytes_per_second),
                record.files_per_second,
                record.p99_seconds,
                record.thread_count
            ),
        );
        if let Some(roofline) = record.roofline_bytes_per_second {
            let factor = DEPLOYMENT_DRIVE_COUNT / drive_count as f64;
            let projection = match pattern {
                Pattern::Small => format!("{:.0} files/s", record.files_per_second * factor),
                _ => format!(
                    "{}/s",
                    format_bytes(
                        record.bytes_per_second * factor * harness.settings.cluster.scale as f64
                    )
                ),
            };
            let percent = 100.0 * record.bytes_per_second / roofline;
            report.add_row(
                "",
                format!(
                    "{percent:.0}% of the roofline; extrapolated to 1,840 drives: {projection}"
                ),
            );
        }
        if let Some(imbalance) = record.drive_time_imbalance {
            report.add_row(
                "",
                format!("the busiest drive worked {imbalance:.2} times the mean"),
            );
        }
        records.push(record);
    }
    report.add_field("patterns", records);
    harness.verify_final_state(Some(&dataset), &store, &mut report)?;
    Ok(report)
}

/// Measures until `duration` ends or a thread finds no unread file, so all threads are busy
/// throughout. Reads that complete later are verified, but not counted.
fn measure_pattern(
    harness: &Harness,
    files: &FileSet,
    pattern: Pattern,
    thread_count: usize,
    duration: Duration,
) -> Result<PatternRecord> {
    let roots: Vec<_> = harness
        .mounts
        .ranks
        .iter()
        .chain(&harness.mounts.readers)
        .collect();
    let mut order = Vec::from_iter(0..files.count_files());
    if pattern == Pattern::Small {
        order.sort_by_key(|&index| files.size_bytes(index));
        order.truncate(order.len().div_ceil(SMALL_FILE_DIVISOR));
    }
    let thread_count = thread_count.min(order.len().div_ceil(2));
    order.shuffle(&mut rand::rng());
    let zipf = Zipf::new(order.len() as f64, ZIPF_EXPONENT)?;
    let idle_files = Mutex::new(VecDeque::from(order.clone()));
    let choose_file = || match pattern {
        Pattern::Zipf => Some(order[zipf.sample(&mut rand::rng()) as usize - 1]),
        _ => idle_files.lock().pop_front(),
    };

    let initial_status = harness.get_status()?;
    // Prefetched bytes count only once they are read. So the measurement of large files starts,
    // as it ends, with full prefetch buffers.
    let is_cyclic = pattern == Pattern::Large;
    let start = Instant::now()
        + if is_cyclic {
            duration / WARM_UP_DIVISOR
        } else {
            Duration::ZERO
        };
    let (end, stop) = (OnceLock::new(), StopFlag::default());
    let recorder = Mutex::new(ReadRecorder::new(start));
    let read_size_bytes = harness.settings.read_size_bytes;
    let file_counts = run_threads(thread_count, &stop, |thread| {
        let mut buffer = vec![0; read_size_bytes];
        let mut file_count = 0u64;
        'files: while let Some(index) = choose_file() {
            let mut read_start = Instant::now();
            let mut file = files.open_file(roots[thread % roots.len()], index)?;
            while file.remaining_bytes() > 0 {
                let length_bytes = file.read_chunk(&mut buffer)?;
                let read_end = Instant::now();
                if stop.is_set() || read_end - start > duration {
                    break 'files;
                }
                if read_end >= start {
                    let mut recorder = recorder.lock();
                    recorder.record_read(read_start, read_end, length_bytes);
                }
                read_start = read_end;
            }
            file_count += u64::from(read_start >= start);
            if is_cyclic {
                idle_files.lock().push_back(index);
            }
        }
        stop.set();
        end.get_or_init(Instant::now);
        Ok(file_count)
    })?;

    let seconds = (*end.wait() - start).as_secs_f64();
    let recorder = recorder.into_inner();
    let request_count: u64 = (order.iter())
        .map(|&index| files.size_bytes(index).div_ceil(read_size_bytes as u64))
        .sum();
    let seek_seconds =
        request_count as f64 * DRIVE_SEEK_SECONDS / harness.settings.cluster.drive_count() as f64;
    let total_bytes = order
        .iter()
        .map(|&index| files.size_bytes(index))
        .sum::<u64>() as f64;
    let statuses = initial_status.zip(harness.get_status()?);
    Ok(PatternRecord {
        pattern,
        thread_count,
        seconds,
        bytes_per_second: recorder.total_bytes() as f64 / seconds,
        files_per_second: file_counts.iter().sum::<u64>() as f64 / seconds,
        p50_seconds: recorder.get_latency_seconds(0.5),
        p99_seconds: recorder.get_latency_seconds(0.99),
        roofline_bytes_per_second: harness
            .get_rates()
            .map(|rates| rates.cluster)
            .map(|rate| total_bytes / (seek_seconds + total_bytes / rate)),
        drive_time_imbalance: statuses
            .and_then(|(before, after)| compute_imbalance(&before, &after)),
    })
}
