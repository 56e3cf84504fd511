//! Starts and stops the processes of a local cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rustix::process::Signal;
use shinglefs_protocol::cluster::{ClusterStatus, NodeLiveness};
use shinglefs_protocol::{Address, NodeId};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::daemon::Daemon;
use super::settings::LocalFlags;
use crate::admin::{CALL_TIMEOUT, Connector};
use crate::config::{ConfigFile, NodeConfig, create_directory};
use crate::create::{NODE_START_TIMEOUT, wait_for_node};
use crate::format::create_emulated_drive;
use crate::init::{MOUNT_CONFIG_NAME, get_node_config_path};
use crate::mount_point::{detach_mount, is_mounted};
use crate::process::wait_until;

/// Covers the wait of restarted Raft replicas for silent peers, and the election after it.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct LocalProcesses {
    directory: PathBuf,
    /// False in a scale model, whose buffers are small: huge pages would add about 45 MiB per node.
    uses_huge_pages: bool,
    nodes: Vec<Daemon>,
    mounts: Vec<(Daemon, PathBuf)>,
}

impl LocalProcesses {
    pub fn new(directory: &Path, flags: &LocalFlags) -> Self {
        let nodes = (0..flags.node_count()).map(|index| {
            let config_path = get_node_config_path(directory, index.into());
            let arguments = vec!["node".into(), "--config".into(), config_path.into()];
            Daemon::new(directory, format!("node-{index}"), arguments)
        });
        let mounts = (0..flags.mount_count()).map(|index| {
            let (config_path, mount_point) = (
                directory.join(MOUNT_CONFIG_NAME),
                directory.join(format!("mnt/{index}")),
            );
            let arguments = vec![
                "mount".into(),
                "--config".into(),
                config_path.into(),
                mount_point.clone().into(),
            ];
            (
                Daemon::new(directory, format!("mount-{index}"), arguments),
                mount_point,
            )
        });
        Self {
            directory: directory.to_owned(),
            uses_huge_pages: !flags.is_scaled(),
            nodes: nodes.collect(),
            mounts: mounts.collect(),
        }
    }

    fn list_daemons(&mut self) -> impl Iterator<Item = &mut Daemon> {
        self.nodes
            .iter_mut()
            .chain(self.mounts.iter_mut().map(|(daemon, _)| daemon))
    }

    /// Runs `operation`, but fails as soon as a process that this command has started exits.
    pub async fn supervise_operation<T>(
        &mut self,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut operation = std::pin::pin!(operation);
        loop {
            let result = timeout(POLL_INTERVAL, &mut operation).await;
            self.list_daemons().try_for_each(Daemon::check_child)?;
            if let Ok(result) = result {
                return result;
            }
        }
    }

    /// Starts the nodes that are not running, and restarts those that lack a drive file.
    pub async fn start_nodes(&mut self) -> Result<Vec<(NodeId, Address)>> {
        create_directory(&self.directory.join("pids"))?;
        create_directory(&self.directory.join("logs"))?;
        let mut stopped_nodes = Vec::new();
        for (index, daemon) in (0..).zip(&mut self.nodes) {
            let config = NodeConfig::load(&get_node_config_path(&self.directory, index))?;
            let has_all_drives = config.node.list_drives().all(|(path, _)| path.exists());
            if !(has_all_drives && daemon.is_running().await) {
                stopped_nodes.push((daemon, config));
            }
        }
        try_join_all(stopped_nodes.iter().map(|(daemon, _)| daemon.stop())).await?;
        let creations = stopped_nodes.iter().map(|(_, config)| {
            let config = config.clone();
            spawn_blocking(move || {
                let mut missing_drives =
                    config.node.list_drives().filter(|(path, _)| !path.exists());
                missing_drives
                    .try_for_each(|(path, kind)| create_emulated_drive(&config, path, kind))
            })
        });
        for result in join_all(creations).await {
            result??;
        }
        let mut started_nodes = Vec::new();
        for (daemon, config) in stopped_nodes {
            daemon.start(self.uses_huge_pages)?;
            started_nodes.push((NodeId(config.node.id), config.node.address.0));
        }
        Ok(started_nodes)
    }

    pub async fn is_node_running(&self, node: NodeId) -> bool {
        self.nodes[node.0 as usize].is_running().await
    }

    /// Stops `nodes`, and starts them with this binary.
    pub async fn restart_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        try_join_all(nodes.iter().map(|node| self.nodes[node.0 as usize].stop())).await?;
        (nodes.iter()).try_for_each(|node| self.nodes[node.0 as usize].start(self.uses_huge_pages))
    }

    pub async fn list_running_mounts(&self) -> Vec<&Path> {
        let mut mount_points = Vec::new();
        for (daemon, mount_point) in &self.mounts {
            if daemon.is_running().await && is_mounted(mount_point) {
                mount_points.push(mount_point.as_path());
            }
        }
        mount_points
    }

    /// Starts the mounts that are dead or were unmounted, and waits until they answer.
    pub async fn start_mounts(&mut self) -> Result<()> {
        let mut mount_points = Vec::new();
        for (daemon, mount_point) in &mut self.mounts {
            if !(daemon.is_running().await && is_mounted(mount_point)) {
                stop_mount(daemon, mount_point).await?;
                create_directory(mount_point)?;
                daemon.start(self.uses_huge_pages)?;
                mount_points.push(mount_point.clone());
            }
        }
        self.supervise_operation(try_join_all(mount_points.into_iter().map(wait_for_mount)))
            .await
            .map(drop)
    }

    /// Stops the mounts first, so that they can commit their buffered writes.
    pub async fn stop_daemons(&self, is_selected: fn(&Daemon) -> bool) -> Result<()> {
        let nodes = || self.nodes.iter().filter(|daemon| is_selected(daemon));
        nodes().for_each(|daemon| daemon.send_signal(Signal::CONT));
        let mounts = self.mounts.iter().filter(|(daemon, _)| is_selected(daemon));
        let mount_results = join_all(mounts.map(|(daemon, path)| stop_mount(daemon, path))).await;
        let node_results = join_all(nodes().map(Daemon::stop)).await;
        mount_results.into_iter().chain(node_results).collect()
    }
}

async fn stop_mount(daemon: &Daemon, mount_point: &Path) -> Result<()> {
    daemon.stop().await?;
    if is_mounted(mount_point) {
        detach_mount(mount_point)?;
    }
    Ok(())
}

async fn wait_for_mount(mount_point: PathBuf) -> Result<()> {
    let description = format!("the mount at {} does not work", mount_point.display());
    ensure!(
        wait_until(NODE_START_TIMEOUT, || is_mounted(&mount_point)).await,
        "{description}"
    );
    let lookup = timeout(RECOVERY_TIMEOUT, tokio::fs::metadata(mount_point)).await;
    let lookup = lookup.with_context(|| format!("{description}: shard 0 does not answer"))?;
    lookup.map(drop).context(description)
}

/// Waits until `nodes` have rejoined and every Raft group has a leader. A cluster that has lost a
/// group may still serve the rest, so a timeout is only a warning.
pub async fn wait_for_recovery(connector: &Connector, nodes: &[(NodeId, Address)]) -> Result<()> {
    try_join_all(
        nodes
            .iter()
            .map(|(_, address)| wait_for_node(connector, address)),
    )
    .await?;
    let has_recovered = |status: &ClusterStatus| {
        let has_rejoined = |node| {
            let mut drives = status
                .drives
                .iter()
                .filter_map(|report| status.map.drives.get(&report.drive));
            status
                .map
                .nodes
                .get(node)
                .is_some_and(|info| info.liveness == NodeLiveness::Up)
                && drives.any(|drive| drive.node == *node)
        };
        status.groups.iter().all(|group| group.leader.is_some())
            && nodes.iter().all(|(node, _)| has_rejoined(node))
    };
    let recovery = async {
        while !connector
            .fetch_status(CALL_TIMEOUT)
            .await
            .is_ok_and(|status| has_recovered(&status))
        {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout(RECOVERY_TIMEOUT, recovery).await.is_err() {
        connector.fetch_status(CALL_TIMEOUT).await?;
        eprintln!(
            "warning: the cluster has not recovered within {RECOVERY_TIMEOUT:?}; see `shinglefs status`"
        );
    }
    Ok(())
}
