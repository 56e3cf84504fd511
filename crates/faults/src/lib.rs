//! A fault test on real processes and mounts; `docs/internals/fault-test.md` describes it.
//!
//! The workload records a history, the checker judges it, and the driver injects faults. Only the
//! driver knows that the filesystem is shinglefs, and it uses the command line.

pub mod breakpoint;
pub mod check;
pub mod content;
mod driver;
pub mod history;
pub mod release;
pub mod workload;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::history::History;
use crate::workload::{ClientOptions, WorkloadOptions};

#[derive(Debug, clap::Subcommand)]
pub enum FaultTestCommand {
    /// Run fault scenarios, each on a local cluster of its own
    Run(driver::RunOptions),
    /// Create the workload's files; once per filesystem
    Prepare(WorkloadOptions),
    /// Run the workload on this host's mounts and record its history
    Workload {
        #[command(flatten)]
        options: WorkloadOptions,
        /// Stop after this many seconds
        #[arg(long, default_value_t = 60)]
        duration_seconds: u64,
        /// Stop as soon as this file exists
        #[arg(long)]
        stop_file: Option<PathBuf>,
    },
    /// Read every path that the collected histories name, and add the results to them
    ReadBack(ClientOptions),
    /// Check histories against the promises
    Check {
        /// A directory of history files; may be repeated
        #[arg(long = "history", required = true)]
        histories: Vec<PathBuf>,
        /// The largest difference between the clocks of any two recording hosts
        #[arg(long, default_value_t = 0)]
        clock_skew_ms: u32,
    },
    /// Run one scenario inside the namespaces that `run` has created
    #[command(hide = true)]
    Scenario(driver::ScenarioOptions),
}

fn check_directories(directories: &[PathBuf], clock_skew_ms: u32) -> Result<check::Report> {
    let history = History::load(directories, i64::from(clock_skew_ms) * 1000)?;
    let report = check::check_history(&history);
    ensure!(report.violations.is_empty(), "{report}");
    Ok(report)
}

/// Runs `shinglefs fault-test COMMAND`. The driver starts further copies of the current executable.
pub fn run_fault_test(command: FaultTestCommand) -> Result<()> {
    match command {
        FaultTestCommand::Run(options) => driver::run_scenarios(&options),
        FaultTestCommand::Scenario(options) => driver::run_scenario(&options),
        FaultTestCommand::Prepare(options) => workload::prepare_files(&options),
        FaultTestCommand::Workload {
            options,
            duration_seconds,
            stop_file,
        } => {
            let start_time = Instant::now();
            workload::run_workload(&options, || {
                start_time.elapsed() >= Duration::from_secs(duration_seconds)
                    || stop_file.as_ref().is_some_and(|path| path.exists())
            })
        }
        FaultTestCommand::ReadBack(options) => workload::read_back_files(&options),
        FaultTestCommand::Check {
            histories,
            clock_skew_ms,
        } => {
            println!("{}", check_directories(&histories, clock_skew_ms)?);
            Ok(())
        }
    }
}
