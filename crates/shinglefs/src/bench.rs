//! `bench`: the benchmarks that use mounts, the client library or the services directly.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use shinglefs_bench::control_plane::{
    ControlPlaneArguments, run_control_plane, run_control_plane_process,
};
use shinglefs_bench::load::{
    Connector, LightWriterArguments, LoadArguments, run_light_writers, run_load,
};
use shinglefs_environment::Environment;
use shinglefs_protocol::Role;

use crate::config::{AdminConfig, ConfigFile};
use crate::process::{count_cores, print_line, run_async, run_on_workers};

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    #[command(flatten)]
    Mounted(Box<shinglefs_bench::BenchCommand>),
    /// Load the metadata shards of a running cluster from many clients
    Metadata {
        /// Threads that run the library clients [default: one per core]
        #[arg(long = "threads", value_name = "COUNT")]
        thread_count: Option<std::num::NonZeroU8>,
        #[command(flatten)]
        arguments: LoadArguments,
    },
    /// Measure the leaders and a node at true zone counts, without payload
    ControlPlane(ControlPlaneArguments),
    /// A process of `control-plane`
    #[command(hide = true)]
    ControlPlaneProcess,
    /// The process behind --light-writers; it runs until stdin closes
    #[command(hide = true)]
    LightWriters(LightWriterArguments),
}

fn create_connector(config_path: &Path) -> Result<Connector> {
    let mut access = AdminConfig::load(config_path)?.cluster;
    // The clients of one process stand for as many hosts, which share no link.
    access.emulated_link = false;
    Ok(Connector {
        network: Arc::new(access.create_network(Role::Admin)?),
        seeds: access.list_seeds(),
        environment: Environment::from_system(),
    })
}

async fn wait_for_end_of_input() {
    let read_input = || std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    // An error ends the input too.
    let _ = tokio::task::spawn_blocking(read_input).await;
}

pub fn run_bench(command: BenchCommand) -> Result<()> {
    match command {
        BenchCommand::Mounted(command) => shinglefs_bench::run_bench(*command),
        BenchCommand::ControlPlane(arguments) => {
            run_async(async { print_line(run_control_plane(&arguments).await?) })
        }
        // A dozen or more of these share the host.
        BenchCommand::ControlPlaneProcess => {
            run_on_workers(count_cores().min(8), run_control_plane_process())
        }
        BenchCommand::LightWriters(arguments) => {
            let connector = create_connector(&arguments.config)?;
            run_on_workers(count_cores(), async {
                let (on_start, stop) = (|| print_line("started"), wait_for_end_of_input());
                let writes = run_light_writers(&arguments, connector, on_start, stop).await?;
                print_line(serde_json::to_string(&writes)?)
            })
        }
        BenchCommand::Metadata {
            thread_count,
            arguments,
        } => {
            let connector = create_connector(&arguments.config)?;
            let thread_count = thread_count.map_or(count_cores(), |count| count.get().into());
            run_on_workers(thread_count, async {
                print_line(run_load(&arguments, connector).await?)
            })
        }
    }
}
