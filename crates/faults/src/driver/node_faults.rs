//! The faults of one node, and the injection of two of them at once.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use rand::Rng;
use shinglefs_bench::DriveFault;

use super::drives::{copy_drive, replace_with_blank_drive};
use super::harness::{DRIVES_PER_NODE, Harness, log_step};
use super::network;
use super::process::STEP_TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DriveKind {
    Data,
    Metadata,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeFault {
    Kill,
    Pause,
    /// In half of the cases the mounts still reach the node, so a deposed leader gets requests.
    Partition,
    DeadDrives(DriveKind),
    EmptyDrives(DriveKind),
    /// The node restarts with a copy that is a few seconds old.
    OldDrives(DriveKind),
}

pub const NODE_FAULTS: [(&str, NodeFault); 9] = [
    ("kill", NodeFault::Kill),
    ("pause", NodeFault::Pause),
    ("partition", NodeFault::Partition),
    ("dead-data", NodeFault::DeadDrives(DriveKind::Data)),
    ("dead-metadata", NodeFault::DeadDrives(DriveKind::Metadata)),
    ("empty-data", NodeFault::EmptyDrives(DriveKind::Data)),
    (
        "empty-metadata",
        NodeFault::EmptyDrives(DriveKind::Metadata),
    ),
    ("old-data", NodeFault::OldDrives(DriveKind::Data)),
    ("old-metadata", NodeFault::OldDrives(DriveKind::Metadata)),
];

pub fn list_drive_paths(harness: &Harness, node: usize, kind: DriveKind) -> Vec<PathBuf> {
    let directory = harness.cluster.get_node_directory(node);
    match kind {
        DriveKind::Data => (0..DRIVES_PER_NODE)
            .map(|drive| directory.join(format!("data-{drive}.drive")))
            .collect(),
        DriveKind::Metadata => vec![directory.join("metadata.drive")],
    }
}

pub fn erase_drives(harness: &Harness, node: usize, kind: DriveKind) -> Result<()> {
    (list_drive_paths(harness, node, kind).iter())
        .try_for_each(|path| replace_with_blank_drive(path))
}

pub fn set_drive_faults(
    harness: &Harness,
    node: usize,
    kind: DriveKind,
    fault: DriveFault,
) -> Result<()> {
    let admin = harness.cluster.admin();
    match kind {
        DriveKind::Data => {
            (0..DRIVES_PER_NODE).try_for_each(|drive| admin.set_drive_fault(node, drive, fault))
        }
        DriveKind::Metadata => {
            let (node, fault) = (node.to_string(), fault.to_string());
            let arguments = ["--node", &node, "--drive", "metadata", &fault];
            admin.run_subcommand("drive-fault", &arguments).map(drop)
        }
    }
}

impl NodeFault {
    /// Copies old drives from the paused node, which gives the image that a crash would leave.
    fn prepare_fault(self, harness: &Harness, node: usize) -> Result<()> {
        if let Self::OldDrives(kind) = self {
            log_step(format_args!("copying the {kind:?} drives of node {node}"));
            harness.cluster.pause_node(node)?;
            for path in list_drive_paths(harness, node, kind) {
                copy_drive(&path, &path.with_extension("old"))?;
            }
            harness.cluster.resume_node(node)?;
        }
        Ok(())
    }

    fn inject_fault(self, harness: &mut Harness, node: usize) -> Result<()> {
        log_step(format_args!("injecting {self:?} on node {node}"));
        match self {
            Self::Kill => harness.kill_nodes(&[node]),
            Self::Pause => harness.cluster.pause_node(node),
            Self::Partition => {
                let includes_clients = harness.random.random();
                log_step(format_args!("includes_clients={includes_clients}"));
                network::isolate_node(node, includes_clients)
            }
            Self::DeadDrives(kind) => set_drive_faults(harness, node, kind, DriveFault::Dead),
            Self::EmptyDrives(kind) => {
                harness.kill_nodes(&[node])?;
                erase_drives(harness, node, kind)?;
                harness.start_nodes(&[node])
            }
            Self::OldDrives(kind) => {
                harness.kill_nodes(&[node])?;
                for path in list_drive_paths(harness, node, kind) {
                    fs::rename(path.with_extension("old"), path)?;
                }
                harness.start_nodes(&[node])
            }
        }
    }

    fn heal_fault(self, harness: &mut Harness, node: usize) -> Result<()> {
        log_step(format_args!("healing {self:?} on node {node}"));
        match self {
            Self::Kill => harness.start_nodes(&[node]),
            Self::Pause => harness.cluster.resume_node(node),
            Self::Partition => network::heal_partitions(),
            // The operator swaps the dead drives for blank ones.
            Self::DeadDrives(kind) => Self::EmptyDrives(kind).inject_fault(harness, node),
            Self::EmptyDrives(_) | Self::OldDrives(_) => Ok(()),
        }
    }
}

/// Injects two faults on two nodes. Every thread must make progress before they are healed.
pub fn run_fault_pair(harness: &mut Harness, faults: [NodeFault; 2]) -> Result<()> {
    let mut victims: Vec<_> = faults.into_iter().zip(harness.choose_victims(2)?).collect();
    for &(fault, node) in &victims {
        fault.prepare_fault(harness, node)?;
    }
    harness.sleep_random_duration(1000, 3000);
    if harness.random.random() {
        victims.reverse();
    }
    for &(fault, node) in &victims {
        fault.inject_fault(harness, node)?;
        // Either both faults strike at once, or the second one strikes during the failover.
        if harness.random.random() {
            harness.sleep_random_duration(0, 2000);
        }
    }
    harness.sleep_random_duration(3000, 5000);
    harness.wait_for_progress()?;
    // Shows that the packet filter took effect.
    if faults.contains(&NodeFault::Partition) {
        (harness.cluster.admin())
            .wait_for_status(STEP_TIMEOUT, |status| status.health != "healthy")?;
    }
    (victims.into_iter()).try_for_each(|(fault, node)| fault.heal_fault(harness, node))
}
