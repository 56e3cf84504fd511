//! Faults that make a node, its drives or its link slow or intermittent, and lose no state.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::Cluster;
use crate::profile::choose_value;

/// Each value is a delay in milliseconds.
#[derive(Clone, Copy, Debug)]
pub enum Impairment {
    Pause,
    Partition,
    /// Nothing reaches the node, but it still sends.
    InboundPartition,
    OutboundPartition,
    SlowLink(u64),
    SlowMetadataDrive(u64),
    SlowDataDrive(u64),
    SlowDrives(u64),
}

impl Impairment {
    fn set_active(self, cluster: &mut Cluster, node: usize, is_active: bool) {
        let (host, network) = (&cluster.hosts[node], &cluster.network);
        let peers = cluster.hosts.iter().filter(|peer| peer.name != host.name);
        let delay_drives = |indexes: Range<usize>, delay_ms: u64| {
            for drive in &host.drives[indexes] {
                drive.pending_faults.lock().extra_latency_ms = delay_ms * u64::from(is_active);
            }
        };
        match self {
            Self::Pause => cluster.set_paused(node, is_active),
            Self::SlowLink(delay_ms) => network.set_host_delay(
                &host.name,
                Duration::from_millis(delay_ms * u64::from(is_active)),
            ),
            Self::SlowMetadataDrive(delay_ms) => delay_drives(0..1, delay_ms),
            Self::SlowDataDrive(delay_ms) => delay_drives(1..2, delay_ms),
            Self::SlowDrives(delay_ms) => delay_drives(0..host.drives.len(), delay_ms),
            _ if !is_active => network.heal_host(&host.name),
            Self::Partition => network.isolate_host(&host.name),
            Self::InboundPartition => {
                peers.for_each(|peer| network.partition_one_way(&peer.name, &host.name))
            }
            Self::OutboundPartition => {
                peers.for_each(|peer| network.partition_one_way(&host.name, &peer.name))
            }
        }
    }
}

/// An impairment that is active for the first `active_ms` of every `period_ms`.
#[derive(Clone, Copy, Debug)]
pub struct PeriodicFault {
    node: usize,
    impairment: Impairment,
    active_ms: u64,
    period_ms: u64,
}

/// Every order of magnitude in `range` is equally likely.
fn draw_log_uniform(generator: &mut ChaCha8Rng, range: Range<f64>) -> u64 {
    generator
        .random_range(range.start.ln()..range.end.ln())
        .exp() as u64
}

impl PeriodicFault {
    pub fn generate(generator: &mut ChaCha8Rng, node: usize) -> Self {
        // 3 to 400 times a drive's mean service time.
        let delay_ms = draw_log_uniform(generator, 4.0..800.0);
        let impairments = [
            Impairment::Pause,
            Impairment::Pause,
            Impairment::Partition,
            Impairment::InboundPartition,
            Impairment::OutboundPartition,
            Impairment::SlowLink(delay_ms),
            Impairment::SlowMetadataDrive(delay_ms),
            Impairment::SlowDataDrive(delay_ms),
            Impairment::SlowDrives(delay_ms),
        ];
        let period_ms = draw_log_uniform(generator, 100.0..10_000.0);
        Self {
            node,
            impairment: choose_value(generator, &impairments),
            active_ms: period_ms * generator.random_range(30..130).min(100) / 100,
            period_ms,
        }
    }

    /// Call it for each `elapsed_ms` from 0 on.
    pub fn update_fault(&self, cluster: &mut Cluster, elapsed_ms: u64) {
        let phase_ms = elapsed_ms % self.period_ms;
        if phase_ms == 0 || phase_ms == self.active_ms {
            self.impairment
                .set_active(cluster, self.node, phase_ms == 0);
        }
    }

    pub fn end_fault(&self, cluster: &mut Cluster) {
        self.impairment.set_active(cluster, self.node, false);
    }
}
