//! The profiles, and the command-line options that override them.
//!
//! Each profile is a share of one reference deployment, with bulk byte quantities divided by the
//! profile's scale.

use std::num::{NonZeroU8, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES};

use crate::competitor::CompetingLoad;
use crate::hosts::HostArguments;
use crate::local_cluster::{ClusterOptions, DriveModel, LocalCluster};
use crate::shape::MAX_MOUNT_FACTOR;

pub const DEPLOYMENT_DRIVE_COUNT: f64 = 1840.0;
/// 100 GbE.
pub const LINK_BYTES_PER_SECOND: f64 = 12.5e9;
pub const DRIVE_SEEK_SECONDS: f64 = 0.012;
/// Drive bytes per file byte, with 8+2 parity and block trailers.
pub const RAW_BYTES_PER_BYTE: f64 = 1.25 * BLOCK_SIZE_BYTES as f64 / BLOCK_PAYLOAD_BYTES as f64;
const RANK_SIZE_BYTES: u64 = 120_000_000_000 / 512;
const READER_COUNT: f64 = 1436.0;
const LIGHT_WRITER_COUNT: f64 = 1500.0;
const ZONE_SIZE_BYTES: u64 = 256 << 20;
const MAX_SCALE: u64 = 256;
const READER_BYTES_PER_SECOND: f64 = 100e9;
const CHURN_BYTES_PER_SECOND: f64 = 2e9;
const MEAN_FILE_SIZE_BYTES: u64 = 3_000_000;
const LARGE_FILE_SIZE_BYTES: u64 = 1 << 30;
pub const AGED_FILL: f64 = 0.85;
/// Churn before a run, as a multiple of the free space.
pub const DEFAULT_AGE: f64 = 2.0;
const MAX_FILL: f64 = 0.98;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// 12 x 2 empty drives without timing: CPU and network limits
    Plain,
    /// 12 x 2 drives of 1,024 zones without timing, 85% full: the cleaner
    Capacity,
    /// 12 x 2 empty drives with HDD timing: one host at true sizes
    Hdd,
    /// 20 x 6 drives at scale 64, 85% full and aged: 1/16 of the deployment
    ModelSmall,
    /// Like model-small, but 512 zones per drive at scale 256: many free segments
    ModelDeep,
    /// 80 x 23 drives at scale 256, 20% full: the whole deployment
    ModelFull,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Cluster and data")]
pub struct SetupArguments {
    /// Cluster size and load [default: model-small; capacity for `bench churn`]
    #[arg(long)]
    pub profile: Option<Profile>,
    /// Directory of the cluster. A cluster that --keep left there is reused and not aged again
    /// [default: a new directory in /dev/shm]
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// Keep the drives, logs and files after the run
    #[arg(long)]
    pub keep: bool,
    /// Run on this existing mount instead of starting a cluster. Repeat for each mount
    #[arg(long = "mount", value_name = "PATH", conflicts_with_all = ["directory", "zones_per_drive"])]
    pub existing_mounts: Vec<PathBuf>,
    /// With --mount: the cluster's admin.toml, for its capacity and counters
    #[arg(long, value_name = "FILE", requires = "existing_mounts")]
    pub config: Option<PathBuf>,
    /// With --mount: the raw capacity that --fill refers to [default: from --config]
    #[arg(long, value_name = "SIZE", requires = "existing_mounts")]
    pub raw_capacity: Option<ByteSize>,
    /// With --config: the cluster has the profile's emulated drives. Their timing model is
    /// switched off while the benchmark fills, ages and verifies, and on otherwise
    #[arg(long, requires = "config")]
    pub emulated_drives: bool,
    /// Live data with its parity, as a fraction of raw capacity. 0 also disables readers and churn
    #[arg(long, value_name = "FRACTION")]
    pub fill: Option<f64>,
    /// Churn before the run, as a multiple of the free space [default: 2 if --fill >= 0.5, else 0]
    #[arg(long, value_name = "MULTIPLE")]
    pub age: Option<f64>,
    /// Storage nodes, in place of the profile's. Shards, mounts, ranks, readers and churn follow in proportion
    #[arg(long = "nodes", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(10..))]
    pub node_count: Option<u16>,
    /// Zones on each data drive
    #[arg(long, value_name = "COUNT")]
    pub zones_per_drive: Option<NonZeroU64>,
    /// Divisor of all bulk sizes and rates, in place of the profile's: a power of two up to 256
    #[arg(long, value_name = "DIVISOR")]
    pub scale: Option<u64>,
    /// Timing of the drives and links, in place of the profile's
    #[arg(long, value_name = "MODEL")]
    pub drive_model: Option<DriveModel>,
    /// Number of ranks of the standard shape
    #[arg(long = "ranks", value_name = "COUNT")]
    pub rank_count: Option<NonZeroUsize>,
    /// Number of mounts that ranks use. Readers and churn get further mounts
    #[arg(long = "mounts", value_name = "COUNT")]
    pub rank_mount_count: Option<NonZeroUsize>,
    /// Number of mounts that readers use. The readers of one mount share its read buffer
    #[arg(long = "reader-mounts", value_name = "COUNT")]
    pub reader_mount_count: Option<NonZeroUsize>,
    /// Size of each rank's file, after scaling
    #[arg(long, value_name = "SIZE")]
    pub rank_size: Option<ByteSize>,
    /// Size of a rank's write and read calls [default: 1MiB]
    #[arg(long, value_name = "SIZE")]
    pub write_size: Option<ByteSize>,
    /// Multiply the pace of the churn, for example until the cleaner never pauses
    #[arg(long, value_name = "FACTOR")]
    pub churn_factor: Option<NonZeroU8>,
    /// Run without the paced readers
    #[arg(long)]
    pub no_readers: bool,
    /// Run the readers on the mounts of the standard shape's ranks
    #[arg(long, conflicts_with = "no_readers")]
    pub readers_on_rank_mounts: bool,
    /// Add library clients that each fsync a small file every second [default COUNT: the profile's
    /// share of 1500]
    #[arg(long = "light-writers", value_name = "COUNT")]
    pub light_writer_count: Option<Option<u16>>,
    /// Add an unpaced job of another user with these loads, on as many further mounts as the ranks have. Needs root
    #[arg(long = "competitor", value_name = "LOADS", value_delimiter = ',')]
    pub competing_loads: Vec<CompetingLoad>,
    /// Make this many data drives ten times slower once the data is prepared, starting on node 0
    #[arg(
        long = "slow-drives",
        value_name = "COUNT",
        default_value_t = 0,
        conflicts_with = "existing_mounts"
    )]
    pub slow_drive_count: usize,
    /// Threads that fill, age and verify [default: 16 per core, at most 512]
    #[arg(long = "fill-threads", value_name = "COUNT")]
    pub fill_thread_count: Option<NonZeroUsize>,
    /// Do not read the whole corpus and churn tree back after the run
    #[arg(long)]
    pub skip_final_verification: bool,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

/// A profile with the overrides applied. Sizes and rates are actual values, after scaling.
/// The counts of ranks, readers and mounts, and the paces, are those of one host that has that role.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    pub profile: Profile,
    pub cluster: ClusterOptions,
    pub hosts: HostArguments,
    /// The share of the reference deployment's load.
    pub load_share: f64,
    pub fill: f64,
    pub age: f64,
    pub rank_count: usize,
    pub rank_mount_count: usize,
    pub reader_mount_count: usize,
    pub churn_mount_count: usize,
    pub rank_size_bytes: u64,
    pub write_size_bytes: usize,
    pub reader_count: usize,
    pub has_readers: bool,
    pub has_readers_on_rank_mounts: bool,
    pub light_writer_count: usize,
    pub competing_loads: Vec<CompetingLoad>,
    pub read_size_bytes: usize,
    pub reader_bytes_per_second: f64,
    pub churn_bytes_per_second: f64,
    pub mean_file_size_bytes: u64,
    pub large_file_size_bytes: u64,
    pub fill_thread_count: usize,
}

impl Profile {
    fn get_cluster_options(self) -> ClusterOptions {
        let base = ClusterOptions::default();
        let (node_count, drives_per_node, zones_per_drive, shard_count, scale) = match self {
            Self::Plain => return base,
            Self::Capacity => (12, 2, 1024, 4, 256),
            Self::Hdd => (12, 2, 32, 4, 1),
            Self::ModelSmall => (20, 6, 64, 4, 64),
            Self::ModelDeep => (20, 6, 512, 4, 256),
            Self::ModelFull => (80, 23, 64, 64, 256),
        };
        ClusterOptions {
            node_count,
            drives_per_node,
            zones_per_drive,
            zone_size_bytes: ZONE_SIZE_BYTES / scale,
            shard_count,
            drive_model: match self {
                Self::Capacity => DriveModel::None,
                _ => DriveModel::Hdd,
            },
            // The snapshots of `model-deep` hold eight times the files of `model-small`.
            metadata_drive_size_bytes: match self {
                Self::ModelDeep => 2 << 30,
                _ => base.metadata_drive_size_bytes,
            },
            scale,
            ..base
        }
    }
}

impl Settings {
    pub fn new(arguments: &SetupArguments, default_profile: Profile) -> Result<Self> {
        let profile = arguments.profile.unwrap_or(default_profile);
        let mut cluster = profile.get_cluster_options();
        cluster.drive_model = arguments.drive_model.unwrap_or(cluster.drive_model);
        if let Some(scale) = arguments.scale {
            ensure!(
                scale.is_power_of_two() && scale <= MAX_SCALE,
                "--scale is {scale}, expected a power of two up to {MAX_SCALE}"
            );
            (cluster.scale, cluster.zone_size_bytes) = (scale, ZONE_SIZE_BYTES / scale);
        }
        let drive_share = cluster.drive_count() as f64 / DEPLOYMENT_DRIVE_COUNT;
        let (load_share, fill, rank_mount_count, reader_mount_count, churn_mount_count) =
            match profile {
                Profile::Plain | Profile::Hdd => (drive_share, 0.0, 1, 1, 1),
                Profile::Capacity => (drive_share, AGED_FILL, 1, 1, 2),
                Profile::ModelSmall | Profile::ModelDeep => (1.0 / 16.0, AGED_FILL, 4, 6, 2),
                Profile::ModelFull => (1.0, 0.2, 64, 32, 8),
            };
        let profile_node_count = cluster.node_count;
        let node_count = arguments.node_count.map_or(profile_node_count, usize::from);
        let resize = |count: usize| (count * node_count).div_ceil(profile_node_count);
        let [rank_mount_count, reader_mount_count, churn_mount_count] =
            [rank_mount_count, reader_mount_count, churn_mount_count].map(resize);
        let load_share = load_share * node_count as f64 / profile_node_count as f64;
        (cluster.node_count, cluster.shard_count) = (node_count, resize(cluster.shard_count));
        let rank_count = arguments
            .rank_count
            .map_or(8 * rank_mount_count, NonZeroUsize::get);
        let rank_mount_count = arguments
            .rank_mount_count
            .map_or(rank_mount_count, NonZeroUsize::get);
        let fill = arguments.fill.unwrap_or(fill);
        ensure!(
            (0.0..=MAX_FILL).contains(&fill),
            "--fill is {fill}, expected a fraction from 0 to {MAX_FILL}"
        );
        let age = arguments
            .age
            .unwrap_or(if fill >= 0.5 { DEFAULT_AGE } else { 0.0 });
        ensure!(
            (0.0..=1000.0).contains(&age),
            "--age is {age}, expected a multiple from 0 to 1000"
        );
        let reader_mount_count = arguments
            .reader_mount_count
            .map_or(reader_mount_count, NonZeroUsize::get);
        let reader_mount_count = if fill > 0.0 { reader_mount_count } else { 0 };
        cluster.mount_count = rank_mount_count + reader_mount_count + churn_mount_count;
        cluster.zones_per_drive = arguments
            .zones_per_drive
            .map_or(cluster.zones_per_drive, NonZeroU64::get);

        let scale = cluster.scale;
        let rank_size_bytes = arguments
            .rank_size
            .map_or(RANK_SIZE_BYTES / scale, |size| size.0);
        let write_size_bytes = arguments.write_size.map_or(1 << 20, |size| size.0 as usize);
        ensure!(
            rank_size_bytes > 0 && write_size_bytes > 0,
            "--rank-size is {rank_size_bytes} and --write-size is {write_size_bytes}, expected positive sizes"
        );
        let churn_factor = arguments.churn_factor.map_or(1, NonZeroU8::get);
        let default_thread_count = (16 * std::thread::available_parallelism()?.get()).min(512);
        let light_writer_count = arguments.light_writer_count.map_or(0, |count| {
            count.map_or(
                (LIGHT_WRITER_COUNT * load_share).round() as usize,
                usize::from,
            )
        });
        ensure!(
            light_writer_count == 0
                || arguments.existing_mounts.is_empty()
                || arguments.config.is_some(),
            "--light-writers needs --config with --mount"
        );
        let mut settings = Self {
            profile,
            cluster,
            hosts: HostArguments::default(),
            load_share,
            fill,
            age,
            rank_count,
            rank_mount_count,
            reader_mount_count,
            churn_mount_count,
            rank_size_bytes,
            write_size_bytes,
            reader_count: (READER_COUNT * load_share).round() as usize,
            has_readers: !arguments.no_readers,
            has_readers_on_rank_mounts: arguments.readers_on_rank_mounts,
            light_writer_count,
            competing_loads: arguments.competing_loads.clone(),
            read_size_bytes: (8 << 20) / scale as usize,
            reader_bytes_per_second: READER_BYTES_PER_SECOND * load_share / scale as f64,
            churn_bytes_per_second: f64::from(churn_factor) * CHURN_BYTES_PER_SECOND * load_share
                / scale as f64,
            mean_file_size_bytes: MEAN_FILE_SIZE_BYTES / scale,
            large_file_size_bytes: LARGE_FILE_SIZE_BYTES / scale,
            fill_thread_count: arguments
                .fill_thread_count
                .map_or(default_thread_count, NonZeroUsize::get),
        };
        if !settings.competing_loads.is_empty() {
            settings.require_fill()?;
            settings.reserve_saver_mounts(2);
        }
        // The number of a local cluster's mounts is fixed, and a later run may have any shape.
        let is_reused = (arguments.directory.as_deref()).is_some_and(LocalCluster::exists);
        if arguments.existing_mounts.is_empty() && (arguments.keep || is_reused) {
            settings.reserve_saver_mounts(MAX_MOUNT_FACTOR);
        }
        Ok(settings)
    }

    /// Returns the share of one of several hosts. Reader and mount counts are rounded up.
    pub fn divide_between_hosts(mut self, hosts: &HostArguments) -> Result<Self> {
        let (index, count) = (hosts.host_index, hosts.host_count);
        ensure!(
            index < count,
            "--host-index is {index}, expected less than --host-count ({count})"
        );
        let rank_host_count = hosts.get_rank_hosts().len();
        let background_host_count = hosts.get_background_hosts().len();
        ensure!(
            background_host_count > 0,
            "--rank-hosts is {rank_host_count}, expected less than --host-count ({count})"
        );
        ensure!(
            self.rank_count.is_multiple_of(rank_host_count),
            "--host-count or --rank-hosts is {rank_host_count}, expected a divisor of the {} ranks",
            self.rank_count
        );
        self.hosts = hosts.clone();
        self.churn_mount_count = self.churn_mount_count.div_ceil(background_host_count);
        self.light_writer_count = self.light_writer_count.div_ceil(count);
        self.rank_count /= rank_host_count;
        self.rank_mount_count = self.rank_mount_count.div_ceil(rank_host_count);
        self.reader_mount_count = self.reader_mount_count.div_ceil(background_host_count);
        if count > 1 {
            self.cluster.mount_count = self.count_standard_mounts();
            self.reserve_saver_mounts(1 + usize::from(!self.competing_loads.is_empty()));
        }
        self.reader_count = self.reader_count.div_ceil(background_host_count);
        self.reader_bytes_per_second /= background_host_count as f64;
        self.churn_bytes_per_second /= background_host_count as f64;
        Ok(self)
    }

    /// The mounts that the standard shape uses on this host.
    pub fn count_standard_mounts(&self) -> usize {
        match self.hosts.has_background_load() {
            true => self.count_background_host_mounts(),
            false => self.rank_mount_count,
        }
    }

    /// The mounts that the standard shape uses on a host with background load.
    pub fn count_background_host_mounts(&self) -> usize {
        let has_ranks = self.hosts.rank_host_count.is_none();
        usize::from(has_ranks) * self.rank_mount_count
            + self.reader_mount_count
            + self.churn_mount_count
    }

    /// Adds mounts, so that ranks can use `factor` times those of the standard shape.
    pub fn reserve_saver_mounts(&mut self, factor: usize) {
        let count = self.count_standard_mounts() + (factor - 1) * self.rank_mount_count;
        self.cluster.mount_count = self.cluster.mount_count.max(count);
    }

    pub fn checkpoint_size_bytes(&self) -> u64 {
        self.rank_count as u64 * self.rank_size_bytes
    }

    /// The default time between the starts of two checkpoints.
    pub fn get_default_interval(&self) -> Duration {
        Duration::from_secs(if self.cluster.has_timing_model() {
            20
        } else {
            2
        })
    }

    pub fn require_fill(&self) -> Result<()> {
        ensure!(
            self.fill > 0.0,
            "--fill is 0, but this benchmark needs data on the cluster"
        );
        Ok(())
    }
}

/// Parses a command-line duration in seconds.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!(
        (0.0..=1e6).contains(&seconds),
        "expected 0 to 1000000 seconds"
    );
    Ok(Duration::from_secs_f64(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_cluster_has_mounts_for_every_shape() {
        let arguments = SetupArguments {
            keep: true,
            ..SetupArguments::default()
        };
        let settings = Settings::new(&arguments, Profile::ModelSmall).unwrap();
        let settings = settings
            .divide_between_hosts(&HostArguments::default())
            .unwrap();
        assert_eq!(settings.cluster.mount_count, 16 + 6 + 2);
    }

    #[test]
    fn model_full_equals_deployment_divided_by_scale() {
        let settings = Settings::new(&SetupArguments::default(), Profile::ModelFull).unwrap();
        assert_eq!((settings.rank_count, settings.rank_mount_count), (512, 64));
        assert_eq!(settings.cluster.drive_count(), 1840);
        assert_eq!(settings.cluster.zone_size_bytes, 1 << 20);
        assert_eq!(settings.reader_bytes_per_second * 256.0, 100e9);
        assert!(
            settings
                .checkpoint_size_bytes()
                .abs_diff(120_000_000_000 / 256)
                < 512
        );
    }
}
