//! `shinglefs bench metadata`: load on a running cluster; `docs/operations/sizing.md` has the figures.
//!
//! Invariants:
//! - Each library client has its own connections, cluster map, sessions and caches, as a mount has.
//! - Every answer is compared with the expected one, and a wrong answer or an error fails the run.
//! - Several processes, on any hosts, can run against one tree at once.

mod burst;
mod fill;
mod latency;
mod light_writers;
mod list;
mod observer;
mod operations;
mod run;
mod tree;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::Report;
use anyhow::{Context, Result};
use shinglefs_environment::Environment;
use shinglefs_protocol::Address;
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{Network, RpcClient};

pub use light_writers::{LightWriterArguments, run_light_writers};
use observer::Observer;
pub(crate) use observer::ProcessUsage;
use tree::Tree;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct LoadArguments {
    /// The cluster's admin.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    #[command(flatten)]
    tree: Tree,
    /// Report the CPU and memory of the nodes in this pid directory of `local up`
    #[arg(long = "pids", value_name = "DIR")]
    pid_directory: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    phase: Phase,
}

#[derive(Debug, clap::Subcommand)]
enum Phase {
    /// Create the files of the tree
    Fill(fill::FillArguments),
    /// Run a mix of operations on Zipf-distributed files of the tree
    Run(run::RunArguments),
    /// List the tree, and check that it has each file exactly once
    List(list::ListArguments),
    /// Let all ranks of a job create and rename a file in one directory at once
    Burst(burst::BurstArguments),
}

/// Creates independent clients of one cluster.
#[derive(Clone)]
pub struct Connector {
    pub network: Arc<dyn Network>,
    pub seeds: Vec<Address>,
    pub environment: Environment,
}

impl Connector {
    pub(crate) async fn connect_to_cluster(&self) -> Result<ClusterClient> {
        let rpc = RpcClient::new(self.network.clone());
        let connect = ClusterClient::connect(rpc, self.seeds.clone(), self.environment.clone());
        (tokio::time::timeout(CONNECT_TIMEOUT, connect).await)
            .with_context(|| format!("{:?} did not answer in {CONNECT_TIMEOUT:?}", self.seeds))
    }
}

/// Runs one phase and returns its report. Only progress is printed, to stderr.
pub async fn run_load(arguments: &LoadArguments, connector: Connector) -> Result<Report> {
    let tree = arguments.tree;
    let mut report = Report::with_title(format!("bench metadata, {tree}"), arguments.json);
    report.add_field("tree", tree);
    let cluster = connector.connect_to_cluster().await?;
    let mut observer = Observer::start(cluster.clone(), arguments.pid_directory.as_deref()).await?;
    match &arguments.phase {
        Phase::Fill(phase) => fill::fill_tree(phase, tree, &connector, &mut report).await?,
        Phase::Run(phase) => {
            run::run_mix(phase, tree, &connector, &mut observer, &mut report).await?;
        }
        Phase::Burst(phase) => burst::run_bursts(phase, &connector, &mut report).await?,
        Phase::List(phase) => list::list_tree(phase, tree, cluster, &mut report).await?,
    }
    observer.add_rows(&mut report).await?;
    Ok(report)
}
