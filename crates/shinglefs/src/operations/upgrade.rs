//! `upgrade status`, `upgrade mount` and `upgrade finalize`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures::future::join_all;
use shinglefs_cluster::fetch_node_versions;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::cluster_update::WatchCluster;
use shinglefs_protocol::version::{ActivateVersion, BinaryVersion, VersionRange};
use shinglefs_routing::{ClusterClient, GetCurrentMap, WATCH_HOLD_TIME};

use super::mounts::{fetch_mounts, format_location};
use super::{DRY_RUN_NOTICE, format_table, request_change, wait_for_completion};
use crate::admin::AdminArguments;
use crate::config::Period;
use crate::mount::upgrade_mount;
use crate::process::print_line;

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the active protocol version, and the versions of each node and mount
    Status(AdminArguments),
    /// Make a mount of this host run this binary, while its programs continue
    Mount {
        /// Its mount point
        mount_point: PathBuf,
    },
    /// Activate the version of this binary. No process can return to the old binary afterwards
    Finalize {
        #[command(flatten)]
        admin: AdminArguments,
        /// Make all checks, but change nothing
        #[arg(long = "dry-run")]
        is_dry_run: bool,
        /// How long to wait for old commands to end, and for a new map leader to hear all mounts
        #[arg(long, value_name = "DURATION", default_value = "2m")]
        timeout: Period,
    },
}

/// The versions of all nodes and mounts.
struct VersionSurvey {
    active_version: u16,
    /// The name of each process, and its version if it has answered.
    processes: Vec<(String, Option<BinaryVersion>)>,
}

impl VersionSurvey {
    async fn fetch_versions(cluster: &ClusterClient) -> Result<Self> {
        let map = cluster.get_map();
        let (nodes, mounts) = tokio::join!(
            fetch_node_versions(cluster.rpc(), &map),
            fetch_mounts(cluster)
        );
        let nodes = nodes.into_iter().map(|(node, result)| {
            let version = result.inspect_err(|error| eprintln!("warning: {node}: {error}"));
            (node.to_string(), version.ok().map(|version| version.binary))
        });
        let mut mounts = Vec::from_iter(mounts?.into_values().map(|(activity, _)| {
            let location = format_location(&activity.identity);
            (format!("mount {location}"), Some(activity.binary))
        }));
        mounts.sort();
        Ok(Self {
            active_version: map.active_protocol_version,
            processes: nodes.chain(mounts).collect(),
        })
    }

    /// Returns the highest version that any of the processes or this binary supports.
    fn get_latest_version(&self) -> u16 {
        let binaries = self.processes.iter().flat_map(|(_, binary)| binary);
        (binaries.map(|binary| binary.protocols.max))
            .fold(VersionRange::get_supported().max, u16::max)
    }

    fn format_processes(&self) -> String {
        let rows = self.processes.iter().map(|(name, binary)| match binary {
            Some(binary) => [
                binary.release.escape_debug().to_string(),
                binary.protocols.to_string(),
                name.clone(),
            ],
            None => ["unknown".to_owned(), "unknown".to_owned(), name.clone()],
        });
        format_table(["RELEASE", "PROTOCOLS", "PROCESS"], rows)
    }

    fn describe_state(&self) -> String {
        let (active, latest) = (self.active_version, self.get_latest_version());
        if latest <= active {
            return format!("Protocol version {active} is active. No upgrade is pending.");
        }
        let mut old_counts = BTreeMap::<&str, usize>::new();
        for (name, binary) in &self.processes {
            if (binary.as_ref()).is_none_or(|binary| !binary.protocols.contains(latest)) {
                let kind = name.split(' ').next().unwrap_or_default();
                *old_counts.entry(kind).or_default() += 1;
            }
        }
        let count_old = |kind| old_counts.get(kind).copied().unwrap_or(0);
        let next_step = match old_counts.is_empty() {
            true => format!("`shinglefs upgrade finalize` activates version {latest}."),
            false => format!(
                "{} nodes and {} mounts are not known to support version {latest}.",
                count_old("node"),
                count_old("mount")
            ),
        };
        format!("Protocol version {active} is active, so a rollback is possible. {next_step}")
    }
}

/// Returns the active version and the next step of an upgrade.
pub async fn describe_upgrade(cluster: &ClusterClient) -> Result<String> {
    Ok(VersionSurvey::fetch_versions(cluster)
        .await?
        .describe_state())
}

pub async fn run_upgrade(command: UpgradeCommand) -> Result<()> {
    match command {
        UpgradeCommand::Status(admin) => {
            let survey = VersionSurvey::fetch_versions(&admin.connect().await?).await?;
            print_line(survey.format_processes())?;
            print_line(survey.describe_state())
        }
        UpgradeCommand::Mount { mount_point } => {
            let process_id = upgrade_mount(&mount_point).await?;
            let path = mount_point.display();
            print_line(format!(
                "{path} is served by this binary, as process {process_id}."
            ))
        }
        UpgradeCommand::Finalize {
            admin,
            is_dry_run,
            timeout,
        } => finalize_upgrade(&admin.connect().await?, is_dry_run, timeout).await,
    }
}

async fn finalize_upgrade(cluster: &ClusterClient, is_dry_run: bool, limit: Period) -> Result<()> {
    let survey = VersionSurvey::fetch_versions(cluster).await?;
    let (version, supported) = (survey.get_latest_version(), VersionRange::get_supported());
    ensure!(
        supported.contains(version),
        "refused: the upgrade is to protocol version {version}, but this binary supports version \
         {supported}; run the command with the new binary"
    );
    if version <= survey.active_version {
        return print_line(survey.describe_state());
    }
    let request = ActivateVersion {
        version,
        is_dry_run,
    };
    wait_for_completion(Some(limit), async || {
        request_change(cluster, &request).await
    })
    .await?;
    if is_dry_run {
        return print_line(DRY_RUN_NOTICE);
    }
    let map = request_change(cluster, &GetCurrentMap).await?;
    wait_for_completion(Some(limit), async || {
        Ok(find_outdated_node(cluster, &map).await)
    })
    .await?;
    print_line(format!("Protocol version {version} is active."))
}

/// Describes a running node that lacks `map`. It would let an old worker take a mount over, and then refuse it.
async fn find_outdated_node(cluster: &ClusterClient, map: &ClusterMap) -> Option<String> {
    let request = WatchCluster {
        known_map_version: map.version - 1,
    };
    let checks = map.nodes.iter().map(async |(node, info)| {
        let update = cluster
            .rpc()
            .call(&info.address, &request, 2 * WATCH_HOLD_TIME)
            .await
            .ok()?;
        update
            .map
            .is_none()
            .then(|| format!("{node} has not received the new version"))
    });
    join_all(checks).await.into_iter().flatten().next()
}
