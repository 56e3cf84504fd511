//! Chooses the faults of each checkpoint.

use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_protocol::{NodeId, ShardId};

use super::checkpoint::LEAD_MS;
use crate::{NodeFault, NodeFaultKind};

/// A fault that starts this long after the barrier still delays the checkpoint.
const MAX_START_DELAY_MS: u64 = 500;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Kind {
    Kill,
    Pause,
    PowerLoss,
    InboundPartition,
    OutboundPartition,
    PartitionFromMounts,
    PartitionFromNodes,
    SlowLink,
    LossyLink,
    FlappingLink,
    Flap,
    SlowDataDrives,
    SlowDataDrive,
    SlowMetadataDrive,
    HungDataDrive,
    HungMetadataDrive,
    DeadDataDrive,
    DeadMetadataDrive,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Target {
    /// A node that is no voter of the checkpoint's shard, and leads no group
    Node,
    /// The leader of the checkpoint's shard
    ShardLeader,
    /// Another voter of that shard
    ShardFollower,
    /// The leader of the root directory's shard
    RootLeader,
    MapLeader,
}

#[derive(Debug, clap::Args)]
pub struct FaultOptions {
    /// The faults of every second checkpoint. The first fault takes each kind and target in turn.
    #[arg(long = "fault", value_delimiter = ',')]
    kinds: Vec<Kind>,
    /// Like --fault with all kinds.
    #[arg(long = "all-faults", conflicts_with = "kinds")]
    has_all_kinds: bool,
    #[arg(long = "fault-target", value_delimiter = ',')]
    #[arg(default_value = "node,shard-leader,shard-follower,map-leader")]
    targets: Vec<Target>,
    /// The nodes that are faulty at once. The second gets a random kind and target.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    fault_count: u8,
    /// Gives faults to each checkpoint whose number is a multiple of this.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    fault_every: u64,
    /// The start of the faults after the barrier [default: random, from -3000 to 500].
    #[arg(long, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i64).range(-(LEAD_MS as i64)..))]
    fault_start_ms: Option<i64>,
    /// The delay or period in ms, the loss in percent, or the slowdown factor [default: random].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    fault_level: Option<u16>,
}

impl FaultOptions {
    /// Returns the faults of checkpoint `number`, whose directory is on `shard`, with their labels.
    pub(super) fn draw_faults(
        &self,
        number: usize,
        status: &ClusterStatus,
        shard: ShardId,
        generator: &mut ChaCha8Rng,
    ) -> Vec<(String, NodeFault)> {
        let kinds = match self.has_all_kinds {
            true => Kind::value_variants(),
            false => &self.kinds,
        };
        if kinds.is_empty() || !(number as u64).is_multiple_of(self.fault_every) {
            return Vec::new();
        }
        let turn = number / self.fault_every as usize - 1;
        let target_count = self.targets.len();
        let choices = [
            (
                kinds[turn / target_count % kinds.len()],
                self.targets[turn % target_count],
            ),
            (
                *kinds.choose(generator).expect("there are kinds"),
                *self.targets.choose(generator).expect("there is a default"),
            ),
        ];
        let mut faults: Vec<(String, NodeFault)> = Vec::new();
        for (kind, target) in choices.into_iter().take(self.fault_count.into()) {
            let is_healthy = |node: &usize| faults.iter().all(|(_, fault)| fault.node != *node);
            let candidates = list_nodes(target, status, shard).into_iter();
            let node = (candidates.filter(is_healthy).choose(generator))
                .or_else(|| {
                    (0..status.map.nodes.len())
                        .filter(is_healthy)
                        .choose(generator)
                })
                .expect("a cluster has at least five nodes");
            let random_start_ms = match generator.random() {
                true => generator.random_range(0..LEAD_MS),
                false => LEAD_MS + generator.random_range(0..MAX_START_DELAY_MS),
            };
            let fault = NodeFault {
                kind: self.draw_level(kind, generator),
                node,
                start_ms: (self.fault_start_ms)
                    .map_or(random_start_ms, |ms| LEAD_MS.saturating_add_signed(ms)),
            };
            faults.push((format!("{kind:?} on {target:?}"), fault));
        }
        faults
    }

    fn draw_level(&self, kind: Kind, generator: &mut ChaCha8Rng) -> NodeFaultKind {
        let exponent: f64 = generator.random();
        let get_level = |min: f64, max: f64| {
            (self.fault_level).unwrap_or((min * (max / min).powf(exponent)) as u16)
        };
        let factor = get_level(3.0, 400.0);
        let delay_ms = get_level(6.0, 800.0).into();
        let period_ms = get_level(100.0, 10_000.0).into();
        let percent = get_level(1.0, 31.0).min(99) as u8;
        match kind {
            Kind::Kill => NodeFaultKind::Kill,
            Kind::Pause => NodeFaultKind::Pause,
            Kind::PowerLoss => NodeFaultKind::PowerLoss,
            Kind::InboundPartition => NodeFaultKind::InboundPartition,
            Kind::OutboundPartition => NodeFaultKind::OutboundPartition,
            Kind::PartitionFromMounts => NodeFaultKind::PartitionFromMounts,
            Kind::PartitionFromNodes => NodeFaultKind::PartitionFromNodes,
            Kind::SlowLink => NodeFaultKind::SlowLink { delay_ms },
            Kind::LossyLink => NodeFaultKind::LossyLink { percent },
            Kind::FlappingLink => NodeFaultKind::FlappingLink { period_ms },
            Kind::Flap => NodeFaultKind::Flap { period_ms },
            Kind::SlowDataDrives => NodeFaultKind::SlowDataDrives { factor },
            Kind::SlowDataDrive => NodeFaultKind::SlowDataDrive { factor },
            Kind::SlowMetadataDrive => NodeFaultKind::SlowMetadataDrive { delay_ms },
            Kind::HungDataDrive => NodeFaultKind::HungDataDrive,
            Kind::HungMetadataDrive => NodeFaultKind::HungMetadataDrive,
            Kind::DeadDataDrive => NodeFaultKind::DeadDataDrive,
            Kind::DeadMetadataDrive => NodeFaultKind::DeadMetadataDrive,
        }
    }
}

fn list_nodes(target: Target, status: &ClusterStatus, shard: ShardId) -> Vec<usize> {
    let (map_group, shard_groups) = status.groups.split_first().expect("the map has a group");
    let group = &shard_groups[usize::from(shard.0)];
    let is_target = |node: &&NodeId| {
        let (is_voter, node) = (group.voters.contains(node), Some(**node));
        match target {
            Target::Node => !is_voter && status.groups.iter().all(|group| group.leader != node),
            Target::ShardLeader => group.leader == node,
            Target::ShardFollower => is_voter && group.leader != node,
            Target::RootLeader => shard_groups[0].leader == node,
            Target::MapLeader => map_group.leader == node,
        }
    };
    let nodes = status.map.nodes.keys().filter(is_target);
    Vec::from_iter(nodes.map(|node| node.0 as usize))
}
