//! The faults of a node that a checkpoint must tolerate: dead, silent, slow, lossy or flapping.

use std::time::Duration;

use shinglefs_zone::Fault;

use crate::Cluster;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeFaultKind {
    Kill,
    Pause,
    PowerLoss,
    InboundPartition,
    OutboundPartition,
    PartitionFromMounts,
    PartitionFromNodes,
    /// Delays what the node sends.
    SlowLink {
        delay_ms: u64,
    },
    /// Loses packets in both directions.
    LossyLink {
        percent: u8,
    },
    /// The node is isolated for the first half of each period.
    FlappingLink {
        period_ms: u64,
    },
    /// The node is paused for the first half of each period.
    Flap {
        period_ms: u64,
    },
    SlowDataDrives {
        factor: u16,
    },
    SlowDataDrive {
        factor: u16,
    },
    SlowMetadataDrive {
        delay_ms: u64,
    },
    HungDataDrive,
    HungMetadataDrive,
    DeadDataDrive,
    DeadMetadataDrive,
}

#[derive(Clone, Copy, Debug)]
pub struct NodeFault {
    pub kind: NodeFaultKind,
    pub node: usize,
    pub start_ms: u64,
}

impl NodeFault {
    /// Call it for each `elapsed_ms` from 0 on.
    pub fn update_fault(self, cluster: &mut Cluster, elapsed_ms: u64) {
        use NodeFaultKind::*;
        let (Self { node, kind, .. }, Some(age_ms)) = (self, elapsed_ms.checked_sub(self.start_ms))
        else {
            return;
        };
        let (host, network) = (&cluster.hosts[node], &cluster.network);
        let (metadata_drive, data_drives) = (&host.drives[0], &host.drives[1..]);
        let list_peers = |prefix| {
            let names = cluster.hosts.iter().map(|peer| &peer.name);
            names.filter(move |name| **name != host.name && name.starts_with(prefix))
        };
        match kind {
            Flap { period_ms } => cluster.set_paused(node, age_ms % period_ms < period_ms / 2),
            FlappingLink { period_ms } => match age_ms % period_ms {
                0 => network.isolate_host(&host.name),
                phase_ms if phase_ms == period_ms / 2 => network.heal_host(&host.name),
                _ => {}
            },
            _ if age_ms > 0 => {}
            Kill => cluster.kill_process(node),
            Pause => cluster.set_paused(node, true),
            PowerLoss => cluster.cut_power(node),
            InboundPartition => {
                list_peers("").for_each(|peer| network.partition_one_way(peer, &host.name))
            }
            OutboundPartition => {
                list_peers("").for_each(|peer| network.partition_one_way(&host.name, peer))
            }
            PartitionFromMounts => {
                list_peers("client").for_each(|peer| network.partition_hosts(&host.name, peer))
            }
            PartitionFromNodes => {
                list_peers("node").for_each(|peer| network.partition_hosts(&host.name, peer))
            }
            SlowLink { delay_ms } => {
                network.set_host_delay(&host.name, Duration::from_millis(delay_ms))
            }
            LossyLink { percent } => network.set_host_loss(&host.name, f64::from(percent) / 100.0),
            SlowDataDrives { factor } => (data_drives.iter())
                .for_each(|drive| drive.inject_fault(Fault::Slowdown { factor })),
            SlowDataDrive { factor } => data_drives[0].inject_fault(Fault::Slowdown { factor }),
            SlowMetadataDrive { delay_ms } => {
                metadata_drive.pending_faults.lock().extra_latency_ms = delay_ms
            }
            HungDataDrive => data_drives[0].pending_faults.lock().stall_end_ms = u64::MAX,
            HungMetadataDrive => metadata_drive.pending_faults.lock().stall_end_ms = u64::MAX,
            DeadDataDrive => data_drives[0].inject_fault(Fault::DeadDrive),
            DeadMetadataDrive => metadata_drive.inject_fault(Fault::DeadDrive),
        }
    }

    /// Restarts the node if it is dead, or has a dead drive.
    pub fn end_fault(self, cluster: &mut Cluster) {
        use NodeFaultKind::{DeadDataDrive, DeadMetadataDrive};
        let host = &cluster.hosts[self.node];
        for drive in &host.drives {
            drive.emulator.clear_faults();
            *drive.pending_faults.lock() = Default::default();
        }
        cluster.network.heal_host(&host.name);
        cluster.network.set_host_delay(&host.name, Duration::ZERO);
        cluster.network.set_host_loss(&host.name, 0.0);
        if host.process.is_none() || matches!(self.kind, DeadDataDrive | DeadMetadataDrive) {
            cluster.start_node(self.node);
        }
        cluster.set_paused(self.node, false);
    }
}
