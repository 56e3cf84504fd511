//! `local up`, `local upgrade` and `local down`: a cluster of background processes in one directory.
//!
//! Invariants:
//! - One command at a time works on a directory, under a lock on it.
//! - A `local up` that fails or is interrupted stops the processes that it has started.
//! - Files are deleted only while the `incomplete` marker exists. It is removed before the first
//!   mount starts, so such a cluster holds no data.
//! - Only a new directory creates a cluster. Blank nodes in an existing one never do.

mod cluster;
mod daemon;
mod memory;
mod settings;
mod upgrade;

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};

use crate::admin::load_admin_config;
use crate::config::{
    ClusterDefinition, ConfigFile, NodeConfig, Period, create_directory, save_config,
};
use crate::create::create_cluster;
use crate::init::{ADMIN_CONFIG_NAME, OUTPUT_NAMES, get_node_config_path, write_cluster_files};
use crate::mount_point::check_fuse_device;
use crate::process::{print_line, watch_termination};
use cluster::{LocalProcesses, wait_for_recovery};
pub use daemon::Daemon;
use settings::LocalFlags;

const FLAGS_NAME: &str = "local.toml";
const INCOMPLETE_MARKER_NAME: &str = "incomplete";

#[derive(clap::Subcommand)]
pub enum LocalCommand {
    /// Create a cluster, or start whatever is not running in an existing one
    Up {
        /// Directory of the drives, mounts, logs and configuration
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        flags: LocalFlags,
    },
    /// Move the nodes and then the mounts to this binary in turn, while programs keep running
    Upgrade {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// How long to wait for each step
        #[arg(long, value_name = "DURATION", default_value = "10m")]
        timeout: Period,
    },
    /// Unmount and stop everything, and keep the data
    Down {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

pub async fn run_local(command: LocalCommand) -> Result<()> {
    match command {
        LocalCommand::Up { directory, flags } => run_up(&directory, flags).await,
        LocalCommand::Upgrade { directory, timeout } => {
            let (directory, _lock) = lock_existing_cluster(&directory)?;
            let flags = LocalFlags::load(&directory.join(FLAGS_NAME))?;
            upgrade::upgrade_cluster(&directory, &flags, timeout).await
        }
        LocalCommand::Down { directory } => {
            let (directory, _lock) = lock_existing_cluster(&directory)?;
            stop_all_processes(&directory).await
        }
    }
}

fn lock_existing_cluster(directory: &Path) -> Result<(PathBuf, File)> {
    ensure!(
        directory.join(FLAGS_NAME).exists(),
        "{} contains no local cluster",
        directory.display()
    );
    lock_directory(directory)
}

/// Returns the canonical path and the lock.
fn lock_directory(directory: &Path) -> Result<(PathBuf, File)> {
    let lock = || {
        let file = File::open(directory)?;
        file.lock()?;
        anyhow::Ok((directory.canonicalize()?, file))
    };
    lock().with_context(|| format!("cannot lock {}", directory.display()))
}

async fn stop_all_processes(directory: &Path) -> Result<()> {
    let flags = LocalFlags::load(&directory.join(FLAGS_NAME))?;
    LocalProcesses::new(directory, &flags)
        .stop_daemons(|_| true)
        .await
}

fn has_cluster(directory: &Path) -> bool {
    directory.join(FLAGS_NAME).exists() && !directory.join(INCOMPLETE_MARKER_NAME).exists()
}

async fn run_up(directory: &Path, flags: LocalFlags) -> Result<()> {
    if !has_cluster(directory) {
        // Invalid flags leave no directory behind.
        check_prerequisites(&flags)?;
        flags.clone().define_cluster()?;
        create_directory(directory)?;
    }
    let (directory, _lock) = lock_directory(directory)?;
    let (flags_path, is_new) = (directory.join(FLAGS_NAME), !has_cluster(&directory));
    let flags = if is_new {
        let mut flags = flags;
        let definition = flags.define_cluster()?;
        initialize_directory(&directory, &flags, &definition).await?;
        flags
    } else {
        let stored_flags = LocalFlags::load(&flags_path)?;
        flags.check_against(&stored_flags)?;
        check_prerequisites(&stored_flags)?;
        stored_flags
    };

    let mut processes = LocalProcesses::new(&directory, &flags);
    let termination = watch_termination()?;
    let result = tokio::select! {
        result = start_cluster(&directory, &mut processes, is_new) => result,
        () = termination => Err(anyhow!("interrupted")),
    };
    if result.is_err() {
        if let Err(error) = processes.stop_daemons(Daemon::was_started).await {
            eprintln!("warning: {error:#}");
        }
        return result;
    }
    let (node_count, mount_count, path) =
        (flags.node_count(), flags.mount_count(), directory.display());
    let status_address = NodeConfig::load(&get_node_config_path(&directory, 0))?
        .node
        .get_status_address()
        .to_owned();
    print_line(format!(
        "{node_count} nodes and {mount_count} mounts are running.\n\
         Mounts: {path}/mnt/*\n\
         Status: shinglefs status --config {path}/{ADMIN_CONFIG_NAME}\n\
         Page:   http://{status_address}/\n\
         Stop:   shinglefs local down --dir {path}"
    ))
}

fn check_prerequisites(flags: &LocalFlags) -> Result<()> {
    if flags.mount_count() > 0 {
        check_fuse_device()?;
    }
    Ok(())
}

/// Writes the files of a new cluster, after discarding those of a failed creation.
async fn initialize_directory(
    directory: &Path,
    flags: &LocalFlags,
    definition: &ClusterDefinition,
) -> Result<()> {
    let flags_path = directory.join(FLAGS_NAME);
    let is_retry = flags_path.exists();
    if is_retry {
        stop_all_processes(directory).await?;
    }
    for name in OUTPUT_NAMES.into_iter().chain(["nodes"]) {
        let path = directory.join(name);
        if !path.exists() {
            continue;
        }
        ensure!(
            is_retry,
            "{} contains {name}, but no {FLAGS_NAME}; use a new --dir",
            directory.display()
        );
        let result = if path.is_dir() {
            fs::remove_dir_all(&path)
        } else {
            fs::remove_file(&path)
        };
        result.with_context(|| format!("cannot delete {}", path.display()))?;
    }
    File::create(directory.join(INCOMPLETE_MARKER_NAME))
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    save_config(&flags_path, flags)?;
    write_cluster_files(definition, directory).map(drop)
}

async fn start_cluster(
    directory: &Path,
    processes: &mut LocalProcesses,
    is_new: bool,
) -> Result<()> {
    let (connector, creation) = load_admin_config(&directory.join(ADMIN_CONFIG_NAME))?;
    let started_nodes = processes.start_nodes().await?;
    if is_new {
        processes
            .supervise_operation(create_cluster(&connector, &creation))
            .await?;
        fs::remove_file(directory.join(INCOMPLETE_MARKER_NAME))?;
        File::open(directory)?.sync_all()?;
    } else if !started_nodes.is_empty() {
        processes
            .supervise_operation(wait_for_recovery(&connector, &started_nodes))
            .await?;
    }
    processes.start_mounts().await
}
