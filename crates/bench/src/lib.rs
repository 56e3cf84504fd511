//! Benchmarks and the demo; `docs/reference/benchmarks.md` describes the methods.
//!
//! The commands of [`BenchCommand`] use a cluster as a user does: through the `shinglefs` command line and
//! POSIX calls on the mounts. Only [`load`] and [`control_plane`] run client or server code.
//!
//! Invariants:
//! - Every byte that a workload reads is compared with the content that was written.
//! - A wrong byte, an I/O error or a rejected zone write fails the run. A missed speed target or
//!   reader guard is reported, and does not.

mod admin;
mod background;
mod breakdown;
mod checkpoint;
mod checkpoint_files;
mod checkpoint_store;
mod churn;
mod competitor;
mod content;
pub mod control_plane;
mod corpus;
mod dataset;
mod demo;
mod fault;
mod harness;
mod host_load;
mod hosts;
mod job_start;
mod light_writers;
pub mod load;
mod local_cluster;
mod metadata_probe;
mod parallel;
mod rebuild;
mod report;
mod restore;
mod rounds;
mod settings;
mod shape;
mod slowest_rank;
mod upgrade;
mod validity;

pub use admin::{Admin, ClusterStatus, DriveFault, DriveStatus, GroupStatus, ShardStatus};
pub use content::{FileSpec, mix_bits};
pub use demo::{DemoArguments, run_demo};
pub use light_writers::LightWrite;
pub use local_cluster::{ClusterOptions, DriveModel, LocalCluster};
pub use report::Report;
pub use settings::LINK_BYTES_PER_SECOND;
pub use shape::sample_log_uniform;

#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Save checkpoints on an aged cluster, beside paced readers and churn
    Checkpoint(checkpoint::CheckpointArguments),
    /// Read checkpoints from cold mounts, including one file that every rank reads
    Restore(restore::RestoreArguments),
    /// Read large, mixed, small and Zipf-distributed files at full speed
    Corpus(corpus::CorpusArguments),
    /// Start Python from a mount, read one file on all mounts, and read parts of large files
    JobStart(job_start::JobStartArguments),
    /// Measure the cleaner's write amplification in steady state
    Churn(churn::ChurnArguments),
    /// Fail drives and measure the rebuild, beside paced readers and churn
    Rebuild(rebuild::RebuildArguments),
}

impl BenchCommand {
    /// Runs the benchmark and returns its report. Only progress is printed, to stderr.
    pub fn run(&self) -> anyhow::Result<Report> {
        match self {
            Self::Checkpoint(arguments) => checkpoint::run_checkpoint(arguments),
            Self::Restore(arguments) => restore::run_restore(arguments),
            Self::Corpus(arguments) => corpus::run_corpus(arguments),
            Self::JobStart(arguments) => job_start::run_job_start(arguments),
            Self::Churn(arguments) => churn::run_churn(arguments),
            Self::Rebuild(arguments) => rebuild::run_rebuild(arguments),
        }
    }
}

/// Runs `command` and prints its report to stdout.
pub fn run_bench(command: BenchCommand) -> anyhow::Result<()> {
    println!("{}", command.run()?);
    Ok(())
}
