//! The size of the cluster and of its load. The defaults are 1/16 of the deployment.

use clap::Parser;
use clap::builder::RangedU64ValueParser;
use shinglefs_client::ClientConfig;
use shinglefs_node::NodeOptions;
use shinglefs_zone::{DeviceGeometry, TimingModel};
use tracing::Level;

use super::competitor::{COMPETITOR_MOUNT_COUNT, CompetingLoad};
use crate::ClusterOptions;

/// Divides all bulk sizes and rates.
pub(super) const SCALE: usize = 256;

fn parse_count(min: u64) -> RangedU64ValueParser<usize> {
    (min..=100_000).into()
}

#[derive(Clone, Debug, Parser)]
pub struct MainJobOptions {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long = "checkpoints", default_value_t = 20)]
    pub checkpoint_count: usize,
    /// The time between two checkpoints.
    #[arg(long = "interval", default_value_t = 20)]
    pub interval_seconds: u64,
    #[arg(long = "nodes", default_value_t = 20, value_parser = parse_count(10))]
    pub node_count: usize,
    #[arg(long, default_value_t = 6, value_parser = parse_count(1))]
    pub drives_per_node: usize,
    /// Each has 1 MiB, which takes memory once it is written.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(16..))]
    pub zones_per_drive: u32,
    #[arg(long = "shards", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    pub shard_count: u16,
    /// Uses the timing of `--drive-model smr` instead of `hdd`.
    #[arg(long = "smr")]
    pub is_shingled: bool,
    /// The round trip between any two hosts, rounded up to an even number.
    #[arg(long, default_value_t = 2)]
    pub round_trip_ms: u64,
    /// The rate of every host's link before scaling.
    #[arg(long, default_value_t = 100, value_parser = parse_count(1))]
    pub link_gigabits: usize,
    /// The delay of a lost packet. It is 200 with the defaults of a kernel before Linux 6.15.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    pub retransmission_ms: u64,
    /// The mounts that have ranks.
    #[arg(long = "mounts", default_value_t = 4, value_parser = parse_count(1))]
    pub rank_mount_count: usize,
    #[arg(long, default_value_t = 8, value_parser = parse_count(1))]
    pub ranks_per_mount: usize,
    /// The files into which a rank divides its bytes.
    #[arg(long, default_value_t = 1, value_parser = parse_count(1))]
    pub files_per_rank: usize,
    /// The bytes of a rank, as a multiple of the standard shape's. `405b` has 44.1, and `all-hosts` 6.4.
    #[arg(long, default_value_t = 1.0)]
    pub size_factor: f64,
    /// The jobs that divide the mounts with ranks, each with its own directory.
    #[arg(long = "jobs", default_value_t = 1, value_parser = parse_count(1))]
    pub job_count: usize,
    /// The restore of a rank reads one slice from each of this many ranks' files.
    #[arg(long = "slices", default_value_t = 1, value_parser = parse_count(1))]
    pub slice_count: usize,
    /// The length of a rank's reads, after scaling.
    #[arg(long = "read-size", default_value = "1048576")]
    pub read_bytes: std::num::NonZeroUsize,
    /// Deletes the previous checkpoint during each save, instead of keeping three.
    #[arg(long = "delete-during-save")]
    pub deletes_during_save: bool,
    /// The data drives of the last node that fail before the first checkpoint.
    #[arg(long = "lost-drives", default_value_t = 0)]
    pub lost_drive_count: usize,
    /// Saves each file as the Python package does, without the directory's lock.
    #[arg(long = "unnamed-files")]
    pub has_unnamed_files: bool,
    /// The further mounts that share the readers and the churn. 0 disables both.
    #[arg(long = "background-mounts", default_value_t = 6)]
    pub background_mount_count: usize,
    /// The loads of an unpaced job on four further mounts.
    #[arg(long = "competitor", value_delimiter = ',')]
    pub competing_loads: Vec<CompetingLoad>,
    /// The user of that job. With 1000, the user of the main job, they have one share.
    #[arg(long, default_value_t = 1001)]
    pub competitor_uid: u32,
    /// Live data with its parity, in percent of the raw capacity. The corpus alone takes 6.
    #[arg(long = "fill", default_value_t = 8, value_parser = clap::value_parser!(u64).range(..=90))]
    pub fill_percent: u64,
    /// The churn before the first checkpoint, in percent of the free space.
    #[arg(long = "age", default_value_t = 0)]
    pub age_percent: u64,
    /// Prints how often each request and log message occurred during each checkpoint.
    #[arg(long = "events")]
    pub prints_event_counts: bool,
    /// Prints the log of all simulated processes: error, warn, info, debug or trace.
    #[arg(long = "log", value_name = "LEVEL")]
    pub log_level: Option<Level>,
}

impl Default for MainJobOptions {
    fn default() -> Self {
        Self::parse_from(["main-job"])
    }
}

/// A drive of the default node gets as much of the budgets for repair as one of the deployment.
fn scale_node_budgets(options: &mut NodeOptions) {
    const REPAIR_DIVISOR: usize = SCALE * 23 / 6;
    let maintenance = &mut options.maintenance;
    let min_bytes = options.zone_size_bytes as usize;
    maintenance.cleaner_memory_bytes = min_bytes.max((maintenance.cleaner_memory_bytes as f64 * super::lab::knob("MEMORY", 1.0)) as usize / SCALE);
    maintenance.repair_memory_bytes =
        min_bytes.max(maintenance.repair_memory_bytes / REPAIR_DIVISOR);
    maintenance.repair_bytes_per_second /= REPAIR_DIVISOR as u64;
}

impl MainJobOptions {
    /// Returns the cluster's drives as a fraction of those of the deployment.
    pub(super) fn get_load_share(&self) -> f64 {
        (self.node_count * self.drives_per_node) as f64 / (80.0 * 24.0)
    }

    pub(super) fn get_link_bytes_per_second(&self) -> f64 {
        self.link_gigabits as f64 * 1e9 / 8.0 / SCALE as f64
    }

    pub(super) fn get_cluster_options(&self) -> ClusterOptions {
        let create_timing_model = match self.is_shingled {
            true => TimingModel::for_shingled_disk,
            false => TimingModel::for_hard_disk,
        };
        ClusterOptions {
            node_count: self.node_count,
            data_drives_per_node: self.drives_per_node,
            client_count: self.rank_mount_count
                + self.background_mount_count
                + COMPETITOR_MOUNT_COUNT * usize::from(!self.competing_loads.is_empty()),
            shard_count: self.shard_count,
            data_geometry: DeviceGeometry {
                zone_count: self.zones_per_drive,
                zone_size_bytes: (256 << 20) / SCALE as u64,
                max_open_zone_count: shinglefs_zone::DEFAULT_MAX_OPEN_ZONE_COUNT,
            },
            metadata_geometry: DeviceGeometry {
                zone_count: 64,
                zone_size_bytes: 8 << 20,
                max_open_zone_count: shinglefs_zone::DEFAULT_MAX_OPEN_ZONE_COUNT,
            },
            data_drive_timing: Some(create_timing_model(SCALE as u32)),
            metadata_drive_timing: Some(create_timing_model(1)),
            link_bytes_per_second: Some(self.get_link_bytes_per_second()),
            max_drive_latency_ms: 0,
            max_network_latency_ms: 0,
            max_timer_delay_ms: 1,
            is_audited: false,
            read_cache_bytes: Some((256 << 20) / SCALE as u64),
            adjust_node_options: scale_node_budgets,
            client: ClientConfig {
                write_buffer_bytes: (2432 << 20) / SCALE,
                read_buffer_bytes: (3072 << 20) / SCALE,
            },
            log_level: self.log_level,
            ..ClusterOptions::default()
        }
    }
}
