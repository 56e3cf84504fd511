//! Runs scenarios in parallel, each in its own network, mount and pid namespaces.
//!
//! Invariant: no process, mount or packet filter rule outlives its scenario, because the kernel
//! destroys the namespaces when their first process exits.

mod cleaning;
mod drives;
mod full_cluster;
mod harness;
mod links;
mod network;
mod node_faults;
mod nodes;
mod outage;
mod process;
mod scenarios;
mod slow_nodes;
mod upgrades;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use self::harness::Harness;
use self::scenarios::{Scenario, list_scenarios};

#[derive(Debug, clap::Args)]
pub struct RunOptions {
    /// The scenarios to run; all by default
    names: Vec<String>,
    /// Print the names of the scenarios instead
    #[arg(long)]
    list: bool,
    /// Each running scenario needs 1 GiB here. A failed one leaves its logs and histories
    #[arg(long, default_value = "/dev/shm/shinglefs-fault-test")]
    dir: PathBuf,
    /// The number of clusters that run at once; each needs about two cores
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    /// Selects the operations, the victims and the delays
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Debug, clap::Args)]
pub struct ScenarioOptions {
    name: String,
    directory: PathBuf,
    seed: u64,
}

fn find_scenario(name: &str) -> Result<Scenario> {
    let scenario = list_scenarios().into_iter().find(|entry| entry.0 == name);
    Ok(scenario
        .with_context(|| format!("no scenario is named {name:?}; --list prints the names"))?
        .1)
}

/// Returns the last line of the scenario's log.
fn run_in_namespaces(name: &str, directory: &Path, seed: u64) -> Result<String> {
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let log_path = directory.join("driver.log");
    let log = File::create(&log_path)?;
    let is_root = rustix::process::geteuid().is_root();
    let status = Command::new("unshare")
        .args((!is_root).then_some("--map-root-user"))
        .args(["--net", "--pid", "--mount-proc", "--kill-child"])
        // The shell is pid 1, so it reaps the killed daemons.
        .args(["sh", "-c", r#"ip link set lo up && "$@"; exit $?"#, "sh"])
        .arg(std::env::current_exe()?)
        .args(["fault-test", "scenario", name])
        .arg(directory)
        .arg(seed.to_string())
        .env(crate::breakpoint::DIRECTORY_VARIABLE, directory)
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .status()
        .context("cannot run unshare")?;
    let log = fs::read_to_string(&log_path)?;
    ensure!(
        status.success(),
        "logs and histories are in {}\n{}",
        directory.display(),
        log[log.find("error: ").unwrap_or(0)..].trim_end()
    );
    fs::remove_dir_all(directory)?;
    Ok(log.lines().last().unwrap_or_default().to_owned())
}

pub fn run_scenarios(options: &RunOptions) -> Result<()> {
    let mut names = options.names.clone();
    (names.iter()).try_for_each(|name| find_scenario(name).map(drop))?;
    if names.is_empty() {
        names.extend(list_scenarios().into_iter().map(|(name, _)| name));
    }
    if options.list {
        println!("{}", names.join("\n"));
        return Ok(());
    }
    fs::create_dir_all(&options.dir)
        .with_context(|| format!("cannot create {}", options.dir.display()))?;
    let next_index = AtomicUsize::new(0);
    let failure_count = AtomicUsize::new(0);
    let run_queued_scenarios = || {
        while let Some(name) = names.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let start_time = Instant::now();
            let directory = options.dir.join(format!("{name}-{}", options.seed));
            let result = run_in_namespaces(name, &directory, options.seed);
            let seconds = start_time.elapsed().as_secs();
            match result {
                Ok(summary) => println!("ok {name} ({seconds} s): {summary}"),
                Err(error) => {
                    failure_count.fetch_add(1, Ordering::Relaxed);
                    println!("FAILED {name} ({seconds} s): {error:#}");
                }
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..options.jobs {
            scope.spawn(run_queued_scenarios);
        }
    });
    let failure_count = failure_count.into_inner();
    ensure!(
        failure_count == 0,
        "{failure_count} of {} scenarios failed with seed {}",
        names.len(),
        options.seed
    );
    Ok(())
}

pub fn run_scenario(options: &ScenarioOptions) -> Result<()> {
    let scenario = find_scenario(&options.name)?;
    let mut harness = Harness::start(options, scenario)?;
    let result = scenario
        .run_steps(&mut harness)
        .and_then(|()| harness.verify_recovery());
    if result.is_err() {
        harness.save_evidence();
    }
    // Dropping the handle would run `local down`, which the end of the namespaces makes needless.
    std::mem::forget(harness);
    result
}
