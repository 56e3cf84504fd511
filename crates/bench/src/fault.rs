//! A fault of one node during a checkpoint.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use shinglefs_protocol::InodeId;

use crate::admin::{ClusterStatus, DriveFault};
use crate::local_cluster::LocalCluster;

pub const SLOW_FACTOR: u32 = 10;
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL the node
    Kill,
    /// SIGSTOP the node, so that it is silent and its connections stay open
    Pause,
    /// Make the node's data drives ten times slower, from before the barrier
    Slow,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeFault {
    pub kind: FaultKind,
    pub node: usize,
}

impl NodeFault {
    pub fn inject_fault(self, cluster: &LocalCluster) -> Result<()> {
        match self.kind {
            FaultKind::Kill => cluster.kill_node(self.node),
            FaultKind::Pause => cluster.pause_node(self.node),
            FaultKind::Slow => self.set_drive_faults(
                cluster,
                DriveFault::Slow {
                    factor: SLOW_FACTOR,
                },
            ),
        }
    }

    pub fn clear_fault(self, cluster: &LocalCluster) -> Result<()> {
        match self.kind {
            FaultKind::Kill => cluster.start_missing_processes(),
            FaultKind::Pause => cluster.resume_node(self.node),
            FaultKind::Slow => self.set_drive_faults(cluster, DriveFault::Clear),
        }
    }

    fn set_drive_faults(self, cluster: &LocalCluster, fault: DriveFault) -> Result<()> {
        (0..cluster.options().drives_per_node)
            .try_for_each(|drive| cluster.admin().set_drive_fault(self.node, drive, fault))
    }
}

/// Returns the node that leads the metadata shard of `directory`.
pub fn find_metadata_leader(cluster: &LocalCluster, directory: &Path) -> Result<usize> {
    let shard = InodeId(directory.metadata()?.ino()).shard();
    let find_leader = |status: &ClusterStatus| {
        status
            .shards
            .iter()
            .find(|status| status.shard == shard.0)?
            .leader
    };
    let status = cluster
        .admin()
        .wait_for_status(LEADER_TIMEOUT, |status| find_leader(status).is_some());
    let status = status.with_context(|| format!("{shard} has no leader"))?;
    Ok(find_leader(&status).expect("the condition held"))
}
