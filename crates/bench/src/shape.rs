//! The shapes of a checkpoint: which rank writes how much, when, and through which mount.
//!
//! A [`Workload`] describes the ranks of all hosts. It is a function of the settings and a seed,
//! so every host computes the same one.

use std::collections::BTreeSet;
use std::fmt;

use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal};
use serde::Serialize;

use crate::report::{format_bytes, format_variant};
use crate::settings::Settings;

/// `wide` has this many times the ranks and mounts of `standard`, and `narrow` this fraction.
pub const MAX_MOUNT_FACTOR: usize = 4;
const MANY_FILES_PER_RANK: usize = 16;
const LARGE_SIZE_FACTOR: u64 = 10;
const MANY_JOBS_COUNT: usize = 16;
/// The checkpoints of MLPerf Storage's two largest models, as multiples of the standard one.
const MODEL_405B_SIZE_FACTOR: f64 = 5290.0 / 120.0;
const ALL_HOSTS_SIZE_FACTOR: u64 = 18_000 / 120;
const ALL_HOSTS_RANK_FACTOR: f64 = 12_000.0 / 512.0;
/// The standard job starts when the large one has filled its buffers and the drives' queues.
const LARGE_HEAD_START_SECONDS: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Each rank writes, fsyncs and renames one file
    Standard,
    /// The same in a temporary directory, which rank 0 renames and links as `latest`
    Directory,
    /// Four times the ranks and mounts
    Wide,
    /// A quarter of the ranks and mounts
    Narrow,
    /// Each rank saves 16 files in turn
    ManyFiles,
    /// The same with `O_TMPFILE`, as the Python package does
    UnnamedFiles,
    /// All ranks write ranges of one file, which rank 0 renames
    SharedFile,
    /// Four standard jobs at once, each on its own mounts
    Jobs,
    /// Ten times the bytes, and a standard job on other mounts that starts 1 s later
    Large,
    /// Sixteen standard jobs at once, also on the mounts of readers and churn
    ManyJobs,
    /// 44 times the bytes: 5.29 TB in the deployment
    #[value(name = "405b")]
    #[serde(rename = "405b")]
    Model405b,
    /// 150 times the bytes from 23 times the ranks, also on the mounts of readers and churn
    AllHosts,
    /// Random jobs, mounts, ranks, files, sizes and start times, new in each round
    Random,
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_variant(*self))
    }
}

impl Shape {
    /// The mounts that the shape may use, as a multiple of those of `standard`.
    pub fn get_mount_factor(self) -> usize {
        match self {
            Self::Wide | Self::Jobs | Self::Random => MAX_MOUNT_FACTOR,
            Self::Large => 2,
            _ => 1,
        }
    }
}

/// The rename that completes a job's checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Publication {
    RankFiles,
    /// Each rank names its files without a rename.
    UnnamedFiles,
    Directory,
    SharedFile,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Rank {
    /// An index among the mounts of all hosts.
    pub mount: usize,
    pub size_bytes: u64,
    /// Since the barrier.
    pub start_seconds: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Job {
    pub publication: Publication,
    pub files_per_rank: usize,
    pub ranks: Vec<Rank>,
}

impl Job {
    /// Divides `size_bytes` evenly between ranks, and the ranks evenly between `mounts`.
    fn new(size_bytes: u64, rank_count: usize, mounts: std::ops::Range<usize>) -> Self {
        let create_rank = |index| Rank {
            mount: mounts.start + index * mounts.len() / rank_count,
            size_bytes: size_bytes / rank_count as u64,
            start_seconds: 0.0,
        };
        Self {
            publication: Publication::RankFiles,
            files_per_rank: 1,
            ranks: (0..rank_count).map(create_rank).collect(),
        }
    }

    /// `size_bytes` and `mount_count` are those of the standard job.
    fn generate(size_bytes: u64, mount_count: usize, random: &mut impl Rng) -> Self {
        let max_mount_count = MAX_MOUNT_FACTOR * mount_count;
        let mut draw_count = |min: usize, max: usize| {
            sample_log_uniform(min as f64, max as f64, random).round() as usize
        };
        let mount_count = draw_count(mount_count.div_ceil(MAX_MOUNT_FACTOR), max_mount_count);
        let (rank_count, files_per_rank) = (mount_count * draw_count(1, 16), draw_count(1, 4));
        let first_mount = random.random_range(0..=max_mount_count - mount_count);
        let mut job = Self::new(0, rank_count, first_mount..first_mount + mount_count);
        job.files_per_rank = files_per_rank;

        let size_bytes = size_bytes as f64 * sample_log_uniform(0.25, 2.0, random);
        let sizes = LogNormal::new(0.0, random.random_range(0.0..1.0)).expect("sigma is finite");
        let weights: Vec<f64> = sizes.sample_iter(&mut *random).take(rank_count).collect();
        let total_weight: f64 = weights.iter().sum();
        let (start_seconds, spread_seconds): (f64, f64) =
            (random.random_range(0.0..0.3), random.random_range(0.0..0.2));
        for (rank, weight) in job.ranks.iter_mut().zip(weights) {
            rank.size_bytes = (size_bytes * weight / total_weight) as u64;
            rank.start_seconds = start_seconds + spread_seconds * random.random::<f64>();
        }
        job
    }

    pub fn size_bytes(&self) -> u64 {
        self.ranks.iter().map(|rank| rank.size_bytes).sum()
    }

    pub fn start_seconds(&self) -> f64 {
        (self.ranks.iter().map(|rank| rank.start_seconds)).fold(f64::MAX, f64::min)
    }

    fn shift_start(&mut self, seconds: f64) {
        for rank in &mut self.ranks {
            rank.start_seconds += seconds;
        }
    }
}

pub fn sample_log_uniform(min: f64, max: f64, random: &mut impl Rng) -> f64 {
    min * (max / min).powf(random.random())
}

/// The jobs that save at one barrier. The earliest rank starts at the barrier.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub jobs: Vec<Job>,
    /// Whether the ranks share the mounts of the background load, instead of having their own.
    pub uses_all_mounts: bool,
}

impl Workload {
    /// Only `Shape::Random` depends on `seed`.
    pub fn new(shape: Shape, settings: &Settings, seed: u64) -> Self {
        let host_count = settings.hosts.get_rank_hosts().len();
        let size_bytes = host_count as u64 * settings.checkpoint_size_bytes();
        let rank_count = host_count * settings.rank_count;
        let mount_count = host_count * settings.rank_mount_count;
        let create_job = |index: usize| {
            let mounts = index * mount_count..(index + 1) * mount_count;
            Job::new(size_bytes, rank_count, mounts)
        };
        let mut jobs = vec![create_job(0)];
        match shape {
            Shape::Standard => {}
            Shape::Directory => jobs[0].publication = Publication::Directory,
            Shape::SharedFile => jobs[0].publication = Publication::SharedFile,
            Shape::ManyFiles => jobs[0].files_per_rank = MANY_FILES_PER_RANK,
            Shape::UnnamedFiles => {
                jobs[0].files_per_rank = MANY_FILES_PER_RANK;
                jobs[0].publication = Publication::UnnamedFiles;
            }
            Shape::Wide => {
                let mounts = 0..MAX_MOUNT_FACTOR * mount_count;
                jobs[0] = Job::new(size_bytes, MAX_MOUNT_FACTOR * rank_count, mounts);
            }
            Shape::Narrow => {
                let mounts = 0..mount_count.div_ceil(MAX_MOUNT_FACTOR);
                jobs[0] = Job::new(size_bytes, rank_count.div_ceil(MAX_MOUNT_FACTOR), mounts);
            }
            Shape::Jobs => jobs.extend((1..MAX_MOUNT_FACTOR).map(create_job)),
            Shape::Large => {
                jobs[0] = Job::new(LARGE_SIZE_FACTOR * size_bytes, rank_count, 0..mount_count);
                jobs.push(create_job(1));
                jobs[1].shift_start(LARGE_HEAD_START_SECONDS);
            }
            Shape::ManyJobs => jobs.extend((1..MANY_JOBS_COUNT).map(create_job)),
            Shape::Model405b => {
                let size_bytes = (MODEL_405B_SIZE_FACTOR * size_bytes as f64) as u64;
                jobs[0] = Job::new(size_bytes, rank_count, 0..mount_count);
            }
            Shape::AllHosts => {
                jobs[0] = Job::new(
                    ALL_HOSTS_SIZE_FACTOR * size_bytes,
                    (ALL_HOSTS_RANK_FACTOR * rank_count as f64) as usize,
                    0..settings.hosts.get_background_hosts().len()
                        * settings.count_background_host_mounts(),
                );
            }
            Shape::Random => {
                let mut random = ChaCha8Rng::seed_from_u64(seed);
                jobs = (0..random.random_range(1..=3))
                    .map(|_| Job::generate(size_bytes, mount_count, &mut random))
                    .collect();
                let start_seconds = jobs.iter().map(Job::start_seconds).fold(f64::MAX, f64::min);
                for job in &mut jobs {
                    job.shift_start(-start_seconds);
                }
            }
        }
        Self {
            jobs,
            uses_all_mounts: matches!(shape, Shape::ManyJobs | Shape::AllHosts),
        }
    }

    /// Gives each rank `percent` of its bytes.
    pub fn reduce_sizes(mut self, percent: u8) -> Self {
        for rank in self.jobs.iter_mut().flat_map(|job| &mut job.ranks) {
            rank.size_bytes = rank.size_bytes * u64::from(percent) / 100;
        }
        self
    }

    pub fn size_bytes(&self) -> u64 {
        self.jobs.iter().map(Job::size_bytes).sum()
    }

    /// The earliest possible end, if the cluster and each mount transfer file bytes at these rates.
    pub fn compute_roofline_seconds(
        &self,
        cluster_bytes_per_second: f64,
        mount_bytes_per_second: f64,
    ) -> f64 {
        let mut ranks: Vec<&Rank> = self.jobs.iter().flat_map(|job| &job.ranks).collect();
        ranks.sort_by(|left, right| left.start_seconds.total_cmp(&right.start_seconds));
        let compute_end_seconds = |ranks: &[&Rank], bytes_per_second: f64| {
            ranks.iter().fold(0.0, |end_seconds, rank| {
                rank.start_seconds.max(end_seconds) + rank.size_bytes as f64 / bytes_per_second
            })
        };
        let cluster_seconds = compute_end_seconds(&ranks, cluster_bytes_per_second);
        ranks.sort_by_key(|rank| rank.mount);
        (ranks.chunk_by(|left, right| left.mount == right.mount))
            .map(|ranks| compute_end_seconds(ranks, mount_bytes_per_second))
            .fold(cluster_seconds, f64::max)
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, job) in self.jobs.iter().enumerate() {
            let mounts: BTreeSet<_> = job.ranks.iter().map(|rank| rank.mount).collect();
            write!(
                formatter,
                "{}{} from {} ranks x {} files on {} mounts",
                if index == 0 { "" } else { " + " },
                format_bytes(job.size_bytes() as f64),
                job.ranks.len(),
                job.files_per_rank,
                mounts.len()
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::{Profile, SetupArguments};

    fn create_workload(shape: Shape, seed: u64) -> Workload {
        let settings = Settings::new(&SetupArguments::default(), Profile::ModelFull).unwrap();
        Workload::new(shape, &settings, seed)
    }

    #[test]
    fn roofline_is_that_of_the_slower_of_drives_and_links() {
        let (drive_rate, link_rate) = (1840.0 * 200e6 / 1.25 / 256.0, 12.5e9 / 1.25 / 256.0);
        for (shape, expected) in [
            (Shape::Standard, 0.408),
            (Shape::Wide, 0.408),
            (Shape::Narrow, 0.75),
            (Shape::Jobs, 1.630),
            (Shape::Large, 4.484),
            (Shape::ManyJobs, 6.522),
            (Shape::Model405b, 17.969),
            (Shape::AllHosts, 61.141),
        ] {
            let seconds = create_workload(shape, 0).compute_roofline_seconds(drive_rate, link_rate);
            assert!((seconds - expected).abs() < 0.001, "{shape}: {seconds}");
        }
    }

    #[test]
    fn roofline_includes_a_late_start() {
        let workload = create_workload(Shape::Large, 0);
        let rate = 100.0 * workload.jobs[1].size_bytes() as f64;
        assert!((workload.compute_roofline_seconds(rate, rate) - 1.01).abs() < 1e-9);
    }

    #[test]
    fn random_workload_is_reproducible_and_fits_the_mounts() {
        for seed in 0..50 {
            let workload = create_workload(Shape::Random, seed);
            assert_eq!(workload, create_workload(Shape::Random, seed));
            assert_ne!(workload, create_workload(Shape::Random, seed + 1));
            let mut ranks = workload.jobs.iter().flat_map(|job| &job.ranks);
            assert!(ranks.clone().any(|rank| rank.start_seconds == 0.0));
            assert!(ranks.all(|rank| rank.mount < 256 && rank.start_seconds >= 0.0));
        }
    }
}
