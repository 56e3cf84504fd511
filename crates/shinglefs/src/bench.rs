//! `bench`: the benchmarks that use mounts, and the metadata load that uses the client library.

use std::sync::Arc;

use anyhow::Result;
use shinglefs_environment::Environment;
use shinglefs_load::{Connector, LoadArguments, run_load};
use shinglefs_protocol::Role;

use crate::config::{AdminConfig, ConfigFile};
use crate::process::{count_cores, print_line, run_on_workers};

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    #[command(flatten)]
    Mounted(shinglefs_bench::BenchCommand),
    /// Load the metadata shards of a running cluster from many clients
    Metadata {
        /// Threads that run the library clients [default: one per core]
        #[arg(long = "threads", value_name = "COUNT")]
        thread_count: Option<std::num::NonZeroU8>,
        #[command(flatten)]
        arguments: LoadArguments,
    },
}

pub fn run_bench(command: BenchCommand) -> Result<()> {
    match command {
        BenchCommand::Mounted(command) => shinglefs_bench::run_bench(command),
        BenchCommand::Metadata {
            thread_count,
            arguments,
        } => {
            let access = AdminConfig::load(&arguments.config)?.cluster;
            let connector = Connector {
                network: Arc::new(access.create_network(Role::Admin)?),
                seeds: access.list_seeds(),
                environment: Environment::from_system(),
            };
            let thread_count = thread_count.map_or(count_cores(), |count| count.get().into());
            run_on_workers(thread_count, async {
                print_line(run_load(&arguments, connector).await?)
            })
        }
    }
}
