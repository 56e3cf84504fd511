//! A cluster of separate processes on this host, managed through `shinglefs local`.
//!
//! Invariants:
//! - The cluster is stopped when its handle is dropped, and on SIGINT, SIGTERM and SIGHUP.
//! - A directory is deleted only if it was absent or empty at the start, and only after
//!   `local down` has unmounted everything in it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, OnceLock, Weak};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use shinglefs_zone::TimingModel;

use crate::admin::{Admin, run_command};
use crate::report::format_variant;

const ADMIN_CONFIG_NAME: &str = "admin.toml";
const INTERRUPTED_EXIT_CODE: i32 = 130;

/// The clusters that the signal handler stops.
static CLUSTERS: Mutex<Vec<Weak<Processes>>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DriveModel {
    /// Commands take as long as the backing file needs
    #[default]
    None,
    /// 200 MB/s, 12 ms per seek and 4 ms per flush; links of 12.5 GB/s
    Hdd,
    /// Like hdd, but 260 MB/s in the first zone, 130 MB/s in the last, and 8.3 ms per flush
    Smr,
}

impl DriveModel {
    pub fn get_timing_model(self, scale: u32) -> Option<TimingModel> {
        match self {
            Self::None => None,
            Self::Hdd => Some(TimingModel::for_hard_disk(scale)),
            Self::Smr => Some(TimingModel::for_shingled_disk(scale)),
        }
    }
}

/// The options of `shinglefs local up`. Sizes are actual sizes, after scaling.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterOptions {
    pub node_count: usize,
    pub drives_per_node: usize,
    pub zones_per_drive: u64,
    pub zone_size_bytes: u64,
    pub metadata_drive_size_bytes: u64,
    pub shard_count: usize,
    pub mount_count: usize,
    pub drive_model: DriveModel,
    pub scale: u64,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 12,
            drives_per_node: 2,
            zones_per_drive: 128,
            zone_size_bytes: 16 << 20,
            metadata_drive_size_bytes: 512 << 20,
            shard_count: 4,
            mount_count: 2,
            drive_model: DriveModel::None,
            scale: 1,
        }
    }
}

impl ClusterOptions {
    pub fn has_timing_model(&self) -> bool {
        self.drive_model != DriveModel::None
    }

    pub fn drive_count(&self) -> usize {
        self.node_count * self.drives_per_node
    }

    pub fn drive_size_bytes(&self) -> u64 {
        self.zones_per_drive * self.zone_size_bytes
    }

    pub fn raw_capacity_bytes(&self) -> u64 {
        self.drive_count() as u64 * self.drive_size_bytes()
    }

    fn to_arguments(&self) -> [String; 9] {
        [
            format!("--nodes={}", self.node_count),
            format!("--drives-per-node={}", self.drives_per_node),
            format!("--drive-size={}KiB", self.drive_size_bytes() >> 10),
            format!("--zone-size={}KiB", self.zone_size_bytes >> 10),
            format!(
                "--metadata-drive-size={}KiB",
                self.metadata_drive_size_bytes >> 10
            ),
            format!("--shards={}", self.shard_count),
            format!("--mounts={}", self.mount_count),
            format!("--drive-model={}", format_variant(self.drive_model)),
            format!("--scale={}", self.scale),
        ]
    }
}

/// The state that the handle shares with the signal handler.
struct Processes {
    binary: PathBuf,
    directory: PathBuf,
    /// Locked during each `local` command, so that a stop never overlaps a start.
    state: Mutex<ProcessState>,
}

struct ProcessState {
    is_stopped: bool,
    deletes_directory: bool,
    paused_pids: Vec<Pid>,
}

impl Processes {
    fn run_local(&self, action: &str, arguments: &[String]) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command
            .args(["local", action, "--dir"])
            .arg(&self.directory)
            .args(arguments);
        run_command(&mut command).map(drop)
    }

    fn stop(&self) -> Result<()> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_stopped, true) {
            return Ok(());
        }
        for pid in state.paused_pids.drain(..) {
            // The process may have exited, and `local down` handles that case.
            let _ = kill_process(pid, Signal::CONT);
        }
        if LocalCluster::exists(&self.directory) {
            self.run_local("down", &[])?;
        }
        if state.deletes_directory {
            fs::remove_dir_all(&self.directory)
                .with_context(|| format!("cannot delete {}", self.directory.display()))?;
        }
        Ok(())
    }

    fn stop_and_print_error(&self) {
        if let Err(error) = self.stop() {
            eprintln!(
                "cannot clean up the cluster in {}: {error:#}",
                self.directory.display()
            );
        }
    }
}

fn install_signal_handler() -> Result<()> {
    static RESULT: OnceLock<Result<(), ctrlc::Error>> = OnceLock::new();
    let handle_signal = || {
        eprintln!("\ninterrupted; stopping the cluster");
        let clusters = CLUSTERS.lock();
        for processes in clusters.iter().filter_map(Weak::upgrade) {
            processes.stop_and_print_error();
        }
        std::process::exit(INTERRUPTED_EXIT_CODE);
    };
    (RESULT
        .get_or_init(|| ctrlc::set_handler(handle_signal))
        .as_ref()
        .copied())
    .map_err(|error| anyhow!("cannot install the signal handler: {error}"))
}

pub struct LocalCluster {
    processes: Arc<Processes>,
    options: ClusterOptions,
    admin: Admin,
}

impl LocalCluster {
    /// Whether `directory` holds a cluster, running or not.
    pub fn exists(directory: &Path) -> bool {
        directory.join(ADMIN_CONFIG_NAME).exists()
    }

    /// Starts a cluster in `directory`, which must be absent, empty or an existing cluster.
    pub fn start(binary: &Path, directory: &Path, options: ClusterOptions) -> Result<Self> {
        install_signal_handler()?;
        let directory = fs::create_dir_all(directory)
            .and_then(|()| directory.canonicalize())
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let is_new = fs::read_dir(&directory)?.next().is_none();
        ensure!(
            is_new || Self::exists(&directory),
            "{} is not empty and contains no {ADMIN_CONFIG_NAME}",
            directory.display()
        );
        let admin = Admin {
            binary: binary.to_owned(),
            config: directory.join(ADMIN_CONFIG_NAME),
        };
        let state = ProcessState {
            is_stopped: false,
            deletes_directory: is_new,
            paused_pids: Vec::new(),
        };
        let processes = Arc::new(Processes {
            binary: binary.to_owned(),
            directory,
            state: Mutex::new(state),
        });
        let mut clusters = CLUSTERS.lock();
        clusters.retain(|processes| processes.strong_count() > 0);
        clusters.push(Arc::downgrade(&processes));
        drop(clusters);
        let cluster = Self {
            processes,
            options,
            admin,
        };
        cluster.start_missing_processes()?;
        Ok(cluster)
    }

    /// Runs `local up`: restarts killed nodes and mounts, and replaces deleted drive files.
    pub fn start_missing_processes(&self) -> Result<()> {
        self.run_unless_stopped("up", &self.options.to_arguments())
    }

    /// Runs `local upgrade`: moves each node and mount to the file that is now at the binary's path.
    pub fn upgrade_processes(&self) -> Result<()> {
        self.run_unless_stopped("upgrade", &[])
    }

    fn run_unless_stopped(&self, action: &str, arguments: &[String]) -> Result<()> {
        let state = self.processes.state.lock();
        ensure!(!state.is_stopped, "the cluster was interrupted");
        self.processes.run_local(action, arguments)
    }

    pub fn upgrade_mount(&self, mount: usize) -> Result<()> {
        let mut command = Command::new(&self.processes.binary);
        run_command(
            command
                .args(["upgrade", "mount"])
                .arg(self.mount_path(mount)),
        )
        .map(drop)
    }

    /// Keeps the drives and logs when the cluster stops.
    pub fn keep_directory(&self) {
        self.processes.state.lock().deletes_directory = false;
    }

    /// Does the same as dropping the handle, but returns the error.
    pub fn stop(self) -> Result<()> {
        self.processes.stop()
    }

    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    pub fn options(&self) -> &ClusterOptions {
        &self.options
    }

    pub fn directory(&self) -> &Path {
        &self.processes.directory
    }

    pub fn mount_path(&self, mount: usize) -> PathBuf {
        self.directory().join(format!("mnt/{mount}"))
    }

    pub fn list_mount_paths(&self) -> Vec<PathBuf> {
        (0..self.options.mount_count)
            .map(|mount| self.mount_path(mount))
            .collect()
    }

    /// The directory of `data-J.drive` and `metadata.drive`.
    pub fn get_node_directory(&self, node: usize) -> PathBuf {
        self.directory().join(format!("nodes/{node}"))
    }

    pub fn kill_node(&self, node: usize) -> Result<()> {
        self.send_signal(&format!("node-{node}"), Signal::KILL)
    }

    pub fn pause_node(&self, node: usize) -> Result<()> {
        self.send_signal(&format!("node-{node}"), Signal::STOP)
    }

    pub fn resume_node(&self, node: usize) -> Result<()> {
        self.send_signal(&format!("node-{node}"), Signal::CONT)
    }

    pub fn kill_mount(&self, mount: usize) -> Result<()> {
        self.send_signal(&format!("mount-{mount}"), Signal::KILL)
    }

    pub fn kill_worker(&self, mount: usize) -> Result<()> {
        self.send_signal(&format!("mount-{mount}-worker"), Signal::KILL)
    }

    pub fn pause_mount(&self, mount: usize) -> Result<()> {
        self.send_signal(&format!("mount-{mount}-worker"), Signal::STOP)
    }

    pub fn resume_mount(&self, mount: usize) -> Result<()> {
        self.send_signal(&format!("mount-{mount}-worker"), Signal::CONT)
    }

    fn send_signal(&self, process_name: &str, signal: Signal) -> Result<()> {
        let path = self.directory().join(format!("pids/{process_name}.pid"));
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let pid = (text
            .trim()
            .parse()
            .ok()
            .filter(|&pid| pid > 1)
            .and_then(Pid::from_raw))
        .with_context(|| format!("{} contains {text:?}, expected a pid", path.display()))?;
        kill_process(pid, signal)
            .with_context(|| format!("cannot send {signal:?} to {process_name} ({pid:?})"))?;
        let paused_pids = &mut self.processes.state.lock().paused_pids;
        paused_pids.retain(|&paused_pid| paused_pid != pid);
        if signal == Signal::STOP {
            paused_pids.push(pid);
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.processes.stop_and_print_error();
    }
}
