//! Derives a seed's topology, workload mix and fault mix.
//!
//! Each seed enables a random subset of the workloads and of the faults (swarm testing), since a
//! rare combination gets too few attempts when everything is always enabled.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_client::ClientConfig;
use shinglefs_zone::DeviceGeometry;

use crate::ClusterOptions;
use crate::kinds::{FaultKind, WorkloadKind};

/// Lower seeds keep the profiles and schedules with which tests and the journal name them.
pub const FIRST_EXTENDED_SEED: u64 = 10_000_000;

#[derive(Clone, Debug)]
pub struct Profile {
    pub cluster: ClusterOptions,
    /// Each client runs one task of each.
    pub workloads: Vec<WorkloadKind>,
    pub faults: Vec<FaultKind>,
    /// The files that checkpoints replace.
    pub slot_count: usize,
    pub max_file_bytes: usize,
    pub max_idle_ms: u64,
    /// Whether the first client repeatedly fills the cluster.
    pub is_filling: bool,
    pub round_count: usize,
    /// Whether the last round fails more nodes than the cluster tolerates.
    pub is_tolerance_exceeded: bool,
    /// Whether the cluster is 85% full throughout.
    pub has_ballast: bool,
    /// Whether dead drives must be rebuilt before they return, and metadata drives recover without a restart.
    pub is_repair_unaided: bool,
}

pub fn choose_value<T: Copy>(generator: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(generator).expect("there are values")
}

fn choose_subset<T: Copy>(generator: &mut ChaCha8Rng, values: &[T], max_count: usize) -> Vec<T> {
    let count = generator.random_range(1..=max_count);
    values.choose_multiple(generator, count).copied().collect()
}

impl Profile {
    pub fn generate(generator: &mut ChaCha8Rng) -> Self {
        let zone_size_bytes = choose_value(generator, &[32 << 10, 64 << 10, 256 << 10]);
        let data_drives_per_node = generator.random_range(1..=2);
        let is_filling = zone_size_bytes < 256 << 10 && generator.random_bool(0.15);
        let cluster = ClusterOptions {
            node_count: choose_value(generator, &[5, 7, 10, 10, 11, 12, 12]),
            data_drives_per_node,
            client_count: generator.random_range(2..=3),
            shard_count: generator.random_range(2..=3),
            data_geometry: DeviceGeometry {
                zone_count: generator.random_range(if is_filling { 30..=50 } else { 50..=120 })
                    / data_drives_per_node as u32,
                zone_size_bytes,
                max_open_zone_count: choose_value(generator, &[8, 16, 128, 128]),
            },
            metadata_geometry: DeviceGeometry {
                zone_count: 64,
                zone_size_bytes: choose_value(generator, &[64 << 10, 256 << 10]),
                max_open_zone_count: choose_value(generator, &[3, 128]),
            },
            max_network_latency_ms: choose_value(generator, &[0, 2, 2, 10, 30]),
            max_drive_latency_ms: choose_value(generator, &[0, 4, 4, 20]),
            lost_timeout: Duration::from_secs(choose_value(generator, &[4, 8, 600])),
            client: ClientConfig {
                write_buffer_bytes: choose_value(generator, &[64 << 10, 1 << 20, 16 << 20]),
                read_buffer_bytes: choose_value(generator, &[64 << 10, 4 << 20]),
            },
            ..ClusterOptions::default()
        };
        Self {
            cluster,
            workloads: choose_subset(generator, &WorkloadKind::ALL, 6),
            faults: choose_subset(generator, &FaultKind::ALL, 12),
            slot_count: choose_value(generator, &[2, 8, 30]),
            max_file_bytes: choose_value(
                generator,
                &[8 << 10, 64 << 10, zone_size_bytes as usize * 3],
            ),
            max_idle_ms: choose_value(generator, &[300, 1000, 3000]),
            is_filling,
            round_count: generator.random_range(1..=2),
            is_tolerance_exceeded: generator.random_bool(0.15),
            has_ballast: false,
            is_repair_unaided: false,
        }
    }

    /// Returns the size limit of the filler's files, which is also that of any write.
    pub fn get_max_write_bytes(&self) -> u64 {
        24 * self.cluster.data_geometry.zone_size_bytes
    }

    /// Adds the faults, topologies and checks of the seeds from [`FIRST_EXTENDED_SEED`] on.
    pub fn add_extensions(&mut self, generator: &mut ChaCha8Rng) {
        self.faults
            .extend(choose_subset(generator, &FaultKind::EXTENDED, 4));
        self.workloads
            .extend([WorkloadKind::Probe, WorkloadKind::Versions]);
        self.is_repair_unaided = generator.random();
        let cluster = &mut self.cluster;
        let zones_per_drive = 168 / cluster.data_drives_per_node as u32;
        match generator.random_range(0..10) {
            _ if self.is_filling => {}
            // Each metadata drive holds 10 to 20 replicas.
            0 | 1 if cluster.node_count <= 7 => {
                cluster.shard_count = cluster.node_count as u16 * generator.random_range(2..=4);
                cluster.data_geometry.zone_count = zones_per_drive;
                cluster.data_geometry.max_open_zone_count = 128;
            }
            // On fewer zones, the reserve alone takes a tenth.
            2 => {
                self.has_ballast = true;
                self.max_file_bytes = self.max_file_bytes.min(96 << 10);
                cluster.data_geometry.zone_count = zones_per_drive;
                cluster.data_geometry.zone_size_bytes = 32 << 10;
            }
            _ => {}
        }
    }
}
