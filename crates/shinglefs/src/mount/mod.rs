//! `mount`: serves one FUSE mount until it is unmounted or the process gets a signal.
//!
//! The command's own process is the supervisor. It runs the same command line again as each worker.

mod control_peer;
mod messages;
mod supervisor;
mod supervisor_link;
mod upgrade;
mod upgrade_relay;
mod worker;
mod worker_process;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shinglefs_client::{Client, ClientConfig};
use shinglefs_fuse::{MountOptions, abort_hung_connection};
use shinglefs_protocol::Role;

use crate::admin::Connector;
use crate::config::{Budgets, ConfigFile, MountConfig, Period};
use crate::credential_updates::{follow_renewals, follow_revocations};
use crate::mount_point::{check_fuse_device, is_dead_mount, is_fuse_mount};
use crate::process::{count_cores, get_host_memory_bytes, limit_free_memory, run_on_workers};
pub use upgrade::upgrade_mount;

/// It is set in a worker, whose standard input leads to its supervisor.
const WORKER_VARIABLE: &str = "SHINGLEFS_MOUNT_WORKER";
/// Names a file that the supervisor keeps the process id of its worker in.
pub const WORKER_PID_FILE_VARIABLE: &str = "SHINGLEFS_WORKER_PID_FILE";

const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);
/// Sessions and segment leases that are not released in this time expire by themselves.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
pub const MAX_SHUTDOWN_TIME: Duration = FLUSH_TIMEOUT.saturating_add(CLOSE_TIMEOUT);
pub const MAX_DEFAULT_WORKER_COUNT: usize = 16;
/// The copies of filled pages can take this fraction of the host's memory, unless `memory` is set.
const FILLED_PAGE_DIVISOR: u64 = 32;
/// It exceeds the readahead in progress, so that an eviction leaves readers time to use their pages.
const MIN_FILLED_PAGE_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct MountArguments {
    /// The mount's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/shinglefs/mount.toml")]
    config: PathBuf,
    /// How long to wait for the cluster before mounting
    #[arg(long, value_name = "DURATION", default_value = "60s")]
    timeout: Period,
    /// Comma-separated: ro, noexec, nosuid, nodev, subdir=PATH, and the options that only mount(8) interprets
    #[arg(short = 'o', value_name = "OPTIONS", default_value = "defaults")]
    flags: MountFlags,
    /// What `df` and /proc/mounts show as the source
    #[arg(long, value_name = "NAME", default_value = "shinglefs")]
    source: String,
    /// An existing directory
    mount_point: PathBuf,
}

/// The options of mount(8). They can only restrict what the configuration file permits.
#[derive(Clone, Default)]
pub struct MountFlags {
    subdirectory: PathBuf,
    is_read_only: bool,
    is_execution_denied: bool,
    is_privileged_content_denied: bool,
}

impl std::str::FromStr for MountFlags {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut flags = Self::default();
        for option in text.split(',') {
            match option {
                "ro" | "rw" => flags.is_read_only = option == "ro",
                "noexec" | "exec" => flags.is_execution_denied = option == "noexec",
                "nosuid" | "nodev" => flags.is_privileged_content_denied = true,
                "suid" | "dev" => {
                    bail!("mount option {option:?} is set by `mount_settings.allow_setuid`")
                }
                "defaults" | "auto" | "noauto" | "_netdev" | "nofail" | "noatime" | "relatime" => {}
                _ if option.starts_with("subdir=") => {
                    flags.subdirectory = option["subdir=".len()..].into();
                    ensure!(
                        !flags.subdirectory.as_os_str().is_empty(),
                        "mount option {option:?} lacks a path"
                    );
                }
                _ if option.starts_with("x-") => {}
                _ => bail!(
                    "mount option {option:?} is unknown, expected ro, rw, noexec, exec, nosuid, nodev, noatime or subdir=PATH"
                ),
            }
        }
        Ok(flags)
    }
}

pub fn run_mount(arguments: MountArguments) -> Result<()> {
    if let Ok(value) = std::env::var(upgrade_relay::RELAY_VARIABLE) {
        return upgrade_relay::run_relay(&value, &arguments.mount_point);
    } else if std::env::var_os(WORKER_VARIABLE).is_some() {
        return worker::run_worker(&arguments);
    }
    let config = MountConfig::load(&arguments.config)?;
    check_fuse_device()?;
    let mount_point = resolve_mount_point(&arguments.mount_point)?;
    ensure!(
        !is_fuse_mount(&mount_point),
        "{} is already a FUSE mount; unmount it first",
        mount_point.display()
    );
    let options = create_options(&config, &arguments);
    run_on_workers(1, supervisor::supervise_mount(&mount_point, &options))
}

/// Also accepts the mount that a killed process has left at `path`.
pub fn resolve_mount_point(path: &Path) -> Result<PathBuf> {
    // A final slash would need the attributes of a dead mount's root.
    let path = &PathBuf::from_iter(path.components());
    abort_hung_connection(path)
        .with_context(|| format!("cannot abort the killed mount at {}", path.display()))?;
    let resolved = path
        .canonicalize()
        .with_context(|| format!("cannot mount at {}", path.display()))?;
    ensure!(
        is_dead_mount(&resolved) || resolved.is_dir(),
        "cannot mount at {}: not a directory",
        path.display()
    );
    Ok(resolved)
}

pub fn count_workers(config: &MountConfig) -> usize {
    (config.mount_settings.worker_threads)
        .map_or(count_cores().min(MAX_DEFAULT_WORKER_COUNT), |count| {
            count.get().into()
        })
}

pub async fn connect_client(config: &MountConfig, timeout: Period) -> Result<Client> {
    let connector = Connector::new(config.cluster.clone(), Role::Client)?;
    tracing::info!(timeout = %timeout, "connecting to the cluster");
    let cluster = connector.connect(timeout.0).await?;
    let credentials_path = config.cluster.credentials.clone();
    tokio::spawn(follow_renewals(credentials_path, connector.network.clone()));
    tokio::spawn(follow_revocations(cluster.clone(), connector.network));

    let settings = &config.mount_settings;
    let budgets = get_budgets(config);
    let client_config = ClientConfig {
        write_buffer_bytes: budgets.write_buffer.resolve_bytes(settings.write_buffer) as usize,
        read_buffer_bytes: budgets.read_buffer.resolve_bytes(settings.read_buffer) as usize,
    };
    tokio::spawn(limit_free_memory(client_config.get_total_bytes()));
    Ok(Client::new(cluster, client_config))
}

fn get_budgets(config: &MountConfig) -> Budgets {
    let (zone_size, scale) = (config.cluster.zone_size, config.cluster.scale);
    match config.mount_settings.memory {
        Some(memory) => Budgets::with_mount_memory(zone_size, scale, memory),
        None => Budgets::new(zone_size, scale),
    }
}

fn create_options(config: &MountConfig, arguments: &MountArguments) -> MountOptions {
    let (settings, worker_count) = (&config.mount_settings, count_workers(config));
    let mut options = MountOptions::default();
    options.thread_count = options.thread_count.min(worker_count);
    // The kernel does not overlap reads with a readahead below two pages.
    options.readahead_bytes =
        (options.readahead_bytes / config.cluster.scale.get() as usize).max(8 << 10);
    options.is_privileged_content_allowed =
        settings.allow_setuid == Some(true) && !arguments.flags.is_privileged_content_denied;
    options.is_page_cache_bypassed = settings.direct_io == Some(true);
    options.are_attributes_cached = settings.cache_attributes == Some(true);
    options.node_bytes = get_budgets(config).inode_table_bytes;
    options.filled_page_bytes = match settings.memory {
        Some(memory) => memory.0.max(MIN_FILLED_PAGE_BYTES),
        None => (get_host_memory_bytes() / FILLED_PAGE_DIVISOR).max(MIN_FILLED_PAGE_BYTES),
    } as usize;
    options.is_read_only = arguments.flags.is_read_only;
    options.is_execution_denied = arguments.flags.is_execution_denied;
    options.source = arguments.source.clone();
    options
}
