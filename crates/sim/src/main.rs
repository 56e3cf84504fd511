//! Runs a range of seeds in parallel, replays one, or times the main job.
//!
//! Each seed of a range runs in a child process, because a release build aborts on a panic.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use clap::Parser;
use futures::{StreamExt, stream};
use shinglefs_sim::main_job::{FaultOptions, MainJobOptions, ReadPattern, run_main_job, run_read_benchmark};
use shinglefs_sim::{Outcome, run_liveness_seed, run_seed};
use tokio::process::Command;
use tracing::Level;

/// The real time after which a seed counts as a busy loop.
const SEED_TIMEOUT: Duration = Duration::from_secs(300);

/// Simulates a shinglefs cluster under faults, and checks its promises.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Option<Benchmark>,
    /// Runs the seeds from A up to but excluding B, and prints the failures and the coverage.
    #[arg(long, value_name = "A..B", value_parser = parse_range, required_unless_present = "seed")]
    seeds: Option<Range<u64>>,
    /// The number of seeds that run at once [default: the number of cores].
    #[arg(long, conflicts_with = "seed")]
    jobs: Option<NonZero<usize>>,
    /// Stops at the first seed that fails.
    #[arg(long, conflicts_with = "seed")]
    fail_fast: bool,
    /// Replays one seed, and prints its outcome as JSON.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Prints the log of all simulated processes: error, warn, info, debug or trace.
    #[arg(long, value_name = "LEVEL", conflicts_with = "seeds")]
    log: Option<Level>,
    /// Checks instead that no call fails or stalls while nodes are slow or flap.
    #[arg(long)]
    liveness: bool,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Times checkpoints in virtual time, beside readers and churn, and under faults.
    MainJob {
        #[command(flatten)]
        options: MainJobOptions,
        #[command(flatten)]
        faults: FaultOptions,
    },
    /// Times unpaced reads on the main job's cluster, with no other load.
    Reads {
        pattern: ReadPattern,
        #[command(flatten)]
        options: MainJobOptions,
    },
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    let range = text
        .split_once("..")
        .and_then(parse)
        .filter(|range| !range.is_empty());
    range.ok_or_else(|| format!("{text:?} is not a non-empty range such as 0..100"))
}

/// The error is the child's first panic message.
async fn run_child(seed: u64, is_liveness: bool) -> Result<Outcome, String> {
    let program = std::env::current_exe().map_err(|error| error.to_string())?;
    let mut command = Command::new(program);
    command
        .args(["--seed", &seed.to_string()])
        .args(is_liveness.then_some("--liveness"))
        .env("RUST_BACKTRACE", "0")
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let output = tokio::time::timeout(SEED_TIMEOUT, command.output())
        .await
        .map_err(|_| format!("still running after {SEED_TIMEOUT:?}"))?
        .map_err(|error| format!("cannot start the child process: {error}"))?;
    serde_json::from_slice(&output.stdout).map_err(|_| {
        let stderr = String::from_utf8_lossy(&output.stderr);
        let lines = stderr
            .trim()
            .lines()
            .take_while(|line| !line.starts_with("note: "));
        format!(
            "{} ({})",
            lines.collect::<Vec<_>>().join(" "),
            output.status
        )
    })
}

#[tokio::main(flavor = "current_thread")]
async fn run_range(seeds: Range<u64>, job_count: usize, arguments: &Arguments) -> ExitCode {
    let mut results = stream::iter(seeds)
        .map(async |seed| (seed, run_child(seed, arguments.liveness).await))
        .buffer_unordered(job_count);
    let (mut passed_count, mut failed_seeds, mut simulated_ms) = (0, Vec::new(), 0);
    let mut coverage = BTreeMap::<String, (u64, u64)>::new();
    while let Some((seed, result)) = results.next().await {
        match result {
            Ok(outcome) => {
                passed_count += 1;
                simulated_ms += outcome.simulated_ms;
                for (name, count) in outcome.event_counts {
                    let (event_count, seed_count) = coverage.entry(name).or_default();
                    *event_count += count;
                    *seed_count += 1;
                }
            }
            Err(message) => {
                println!("seed {seed} FAILED: {message}");
                failed_seeds.push(seed);
                if arguments.fail_fast {
                    return ExitCode::FAILURE;
                }
            }
        }
    }
    println!("{:>12} {:>7}  event", "count", "seeds");
    for (name, (event_count, seed_count)) in coverage {
        println!("{event_count:>12} {seed_count:>7}  {name}");
    }
    failed_seeds.sort_unstable();
    println!(
        "{passed_count} seeds passed in {} simulated seconds; failed: {failed_seeds:?}",
        simulated_ms / 1000
    );
    if failed_seeds.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(benchmark) = arguments.benchmark {
        match benchmark {
            Benchmark::MainJob { options, faults } => run_main_job(options, &faults),
            Benchmark::Reads { pattern, options } => run_read_benchmark(options, pattern),
        }
        return ExitCode::SUCCESS;
    }
    if let Some(seeds) = arguments.seeds.clone() {
        let job_count = arguments.jobs.or(std::thread::available_parallelism().ok());
        return run_range(seeds, job_count.map_or(1, NonZero::get), &arguments);
    }
    let run_simulation = if arguments.liveness {
        run_liveness_seed
    } else {
        run_seed
    };
    let outcome = run_simulation(
        arguments.seed.expect("clap requires --seed or --seeds"),
        arguments.log,
    );
    println!(
        "{}",
        serde_json::to_string(&outcome).expect("an outcome is JSON")
    );
    ExitCode::SUCCESS
}
