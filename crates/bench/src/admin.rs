//! Runs the administrative commands of a `shinglefs` binary and parses their output.

use std::fmt;
use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A node that is down because its host is busy returns within this time.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(30);

/// The fields of `shinglefs status --json` that benchmarks and tests use.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct ClusterStatus {
    /// `healthy`, `degraded` or `unavailable`.
    pub health: String,
    pub degraded_segment_count: Option<u64>,
    /// Segments that miss two columns.
    pub unprotected_segment_count: Option<u64>,
    pub rejected_write_count: u64,
    pub max_open_zone_count: u64,
    pub user_bytes_written: u64,
    pub cleaner_bytes_written: u64,
    pub repair_bytes_written: u64,
    pub raw_capacity_bytes: u64,
    pub live_bytes: u64,
    pub live_raw_bytes: u64,
    pub empty_zone_count: u64,
    pub shards: Vec<ShardStatus>,
    pub drives: Vec<DriveStatus>,
    pub cluster_map: GroupStatus,
}

impl ClusterStatus {
    /// Live data with its parity, as a fraction of the raw capacity.
    pub fn get_fill(&self) -> f64 {
        self.live_raw_bytes as f64 / self.raw_capacity_bytes.max(1) as f64
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct GroupStatus {
    pub leader: Option<usize>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ShardStatus {
    pub shard: u16,
    pub leader: Option<usize>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct DriveStatus {
    pub node: usize,
    pub read_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub busy_seconds: f64,
    pub repair_busy_seconds: f64,
    pub repair_bytes: u64,
    pub repair_written_bytes: u64,
}

/// A fault of an emulated drive.
#[derive(Clone, Copy, Debug)]
pub enum DriveFault {
    Dead,
    Slow { factor: u32 },
    Clear,
}

impl fmt::Display for DriveFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dead => formatter.write_str("dead"),
            Self::Slow { factor } => write!(formatter, "slow:{factor}"),
            Self::Clear => formatter.write_str("clear"),
        }
    }
}

/// A `shinglefs` binary and the administrator's configuration file of one cluster.
#[derive(Clone, Debug)]
pub struct Admin {
    pub binary: PathBuf,
    pub config: PathBuf,
}

impl Admin {
    /// Runs `shinglefs SUBCOMMAND --config CONFIG ARGUMENTS` and returns its stdout.
    pub fn run_subcommand(&self, subcommand: &str, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.binary);
        run_command(
            command
                .args(subcommand.split(' '))
                .arg("--config")
                .arg(&self.config)
                .args(arguments),
        )
    }

    pub fn get_status(&self) -> Result<ClusterStatus> {
        let output = self.run_subcommand("status", &["--json"])?;
        serde_json::from_str(&output)
            .with_context(|| format!("`status --json` printed {output:.600}"))
    }

    /// Polls the status, also through errors, until `condition` holds.
    pub fn wait_for_status(
        &self,
        timeout: Duration,
        mut condition: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            match self.get_status() {
                Ok(status) if condition(&status) => return Ok(status),
                _ if Instant::now() < deadline => std::thread::sleep(STATUS_POLL_INTERVAL),
                Ok(status) => bail!(
                    "the cluster did not reach the expected state within {timeout:?}: \
                     health={}, degraded_segment_count={:?}",
                    status.health,
                    status.degraded_segment_count
                ),
                Err(error) => return Err(error),
            }
        }
    }

    pub fn run_fsck(&self) -> Result<String> {
        self.run_subcommand("fsck", &[])
    }

    /// Switches the timing model on or off on the nodes that are up, and returns their number of
    /// drives. It repeats that until the number is at least `min_drive_count`.
    pub fn set_drive_timing(&self, is_enabled: bool, min_drive_count: usize) -> Result<usize> {
        let state = if is_enabled { "on" } else { "off" };
        let switch_drives = || {
            let output = self.run_subcommand("drive-model", &[state])?;
            let count = (output.split_whitespace().find_map(|word| word.parse().ok())).unwrap_or(0);
            ensure!(
                count >= min_drive_count,
                "`drive-model {state}` switched {count} drives, expected {min_drive_count}"
            );
            Ok(count)
        };
        let deadline = Instant::now() + SWITCH_TIMEOUT;
        loop {
            match switch_drives() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(STATUS_POLL_INTERVAL),
                result => return result,
            }
        }
    }

    pub fn set_drive_fault(
        &self,
        node: usize,
        drive: impl ToString,
        fault: DriveFault,
    ) -> Result<()> {
        let (node, drive, fault) = (node.to_string(), drive.to_string(), fault.to_string());
        (self.run_subcommand("drive-fault", &["--node", &node, "--drive", &drive, &fault]))
            .map(drop)
    }
}

/// Runs `command` in its own process group, so that Ctrl-C cannot interrupt it halfway.
///
/// Output goes to files: a background process that inherited a pipe would keep it open.
pub(crate) fn run_command(command: &mut Command) -> Result<String> {
    let mut files = [tempfile::tempfile()?, tempfile::tempfile()?];
    let status = command
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(files[0].try_clone()?)
        .stderr(files[1].try_clone()?)
        .status()
        .with_context(|| format!("cannot run {command:?}"))?;
    let mut outputs = [String::new(), String::new()];
    for (file, output) in files.iter_mut().zip(&mut outputs) {
        file.rewind()?;
        file.read_to_string(output)?;
    }
    let [stdout, stderr] = outputs;
    ensure!(
        status.success(),
        "{command:?} failed ({status}): {}{}",
        stdout,
        stderr.trim_end()
    );
    Ok(stdout)
}
