//! `local upgrade`: moves the nodes and then the mounts of a running local cluster to the calling binary, in turn.
//!
//! A node is stopped only in maintenance mode, so it leads no group and its data is not rebuilt. After a
//! failure or an interruption it stays in that mode, and the next run, by either binary, begins with it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use shinglefs_placement::RackRule;
use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::{ClusterMap, NodeMode};
use shinglefs_routing::ClusterClient;

use super::cluster::LocalProcesses;
use super::settings::LocalFlags;
use crate::admin::{CALL_TIMEOUT, Connector, load_admin_config};
use crate::config::Period;
use crate::init::ADMIN_CONFIG_NAME;
use crate::mount::upgrade_mount;
use crate::operations::maintenance::{enter_maintenance, leave_maintenance};
use crate::operations::topology::wait_until_healthy;
use crate::operations::upgrade::describe_upgrade;
use crate::process::print_line;

struct RollingRestart {
    connector: Connector,
    cluster: ClusterClient,
    processes: LocalProcesses,
    /// Of each wait.
    timeout: Period,
}

pub async fn upgrade_cluster(directory: &Path, flags: &LocalFlags, timeout: Period) -> Result<()> {
    let (connector, _) = load_admin_config(&directory.join(ADMIN_CONFIG_NAME))?;
    let cluster = (connector.connect_to_leader(CALL_TIMEOUT).await)
        .context("cannot upgrade, and no node was stopped")?;
    let map = cluster.get_map();
    for (node, info) in &map.nodes {
        if info.mode == NodeMode::Draining {
            bail!("{node} is draining; remove it or cancel the drain first");
        }
        if node.0 >= flags.node_count().into() {
            bail!("{node} is not a process of {}", directory.display());
        }
    }
    let mut restart = RollingRestart {
        connector,
        cluster,
        processes: LocalProcesses::new(directory, flags),
        timeout,
    };
    let upgrade = async {
        restart.restart_all_nodes(&map).await?;
        restart.upgrade_mounts().await
    };
    let mount_count = upgrade.await.context(
        "the upgrade is incomplete; run this command again, or with the old binary to roll back",
    )?;
    print_line(format!(
        "All {} nodes and {mount_count} mounts run this binary, and the cluster is healthy.\n{}",
        map.nodes.len(),
        describe_upgrade(&restart.cluster).await?
    ))
}

/// Returns each rack if the cluster survives the loss of one, and otherwise each node by itself.
fn group_nodes(map: &ClusterMap, nodes: Vec<NodeId>) -> Vec<Vec<NodeId>> {
    let has_rack_limit = RackRule::new(map).get_limit().is_some();
    let mut racks = BTreeMap::<_, Vec<NodeId>>::new();
    for node in nodes {
        let rack = map.nodes[&node].rack.as_ref().filter(|_| has_rack_limit);
        racks.entry(rack.ok_or(node)).or_default().push(node);
    }
    racks.into_values().collect()
}

impl RollingRestart {
    async fn restart_all_nodes(&mut self, map: &ClusterMap) -> Result<()> {
        let (mut stopped_nodes, mut prepared_nodes, mut active_nodes) = (vec![], vec![], vec![]);
        for (&node, info) in &map.nodes {
            match (self.processes.is_node_running(node).await, info.mode) {
                (false, _) => stopped_nodes.push(node),
                (true, NodeMode::Maintenance) => prepared_nodes.push(node),
                (true, _) => active_nodes.push(node),
            }
        }
        if !stopped_nodes.is_empty() {
            self.restart_nodes(&stopped_nodes).await?;
        }
        if !prepared_nodes.is_empty() {
            enter_maintenance(&self.cluster, &prepared_nodes, self.timeout).await?;
            self.restart_nodes(&prepared_nodes).await?;
        }
        self.wait_for_redundancy().await?;
        for nodes in group_nodes(map, active_nodes) {
            if nodes.len() > 1 {
                match enter_maintenance(&self.cluster, &nodes, self.timeout).await {
                    Ok(()) => {
                        self.restart_nodes(&nodes).await?;
                        self.wait_for_redundancy().await?;
                        continue;
                    }
                    Err(error) => print_line(format!("Taking one node at a time: {error:#}"))?,
                }
            }
            for node in nodes {
                enter_maintenance(&self.cluster, &[node], self.timeout).await?;
                self.restart_nodes(&[node]).await?;
                self.wait_for_redundancy().await?;
            }
        }
        Ok(())
    }

    /// Returns their number.
    async fn upgrade_mounts(&self) -> Result<usize> {
        let mount_points = self.processes.list_running_mounts().await;
        for path in &mount_points {
            let upgrade = tokio::time::timeout(self.timeout.0, upgrade_mount(path));
            (upgrade.await).with_context(|| format!("{} does not answer", path.display()))??;
            print_line(format!("Upgraded {}.", path.display()))?;
        }
        Ok(mount_points.len())
    }

    async fn restart_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.processes.restart_nodes(nodes).await?;
        let wait_for_return = leave_maintenance(&self.cluster, nodes, self.timeout);
        self.processes.supervise_operation(wait_for_return).await?;
        let names = Vec::from_iter(nodes.iter().map(NodeId::to_string));
        print_line(format!("Restarted {}.", names.join(", ")))
    }

    async fn wait_for_redundancy(&mut self) -> Result<()> {
        let wait = wait_until_healthy(&self.connector, Some(self.timeout), true);
        self.processes.supervise_operation(wait).await
    }
}
