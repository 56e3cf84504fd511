//! Runs a mix of operations from many clients at once.
//!
//! With `--rate`, a latency counts from the time at which the operation was due, so a stall is
//! charged to every operation that it delays. Each client creates files in a directory of its own,
//! which must list exactly the acknowledged files afterwards.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use crate::{Report, mix_bits};
use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::{Exp1, Zipf};
use shinglefs_client::{Client, ClientConfig};
use shinglefs_protocol::InodeId;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use super::Connector;
use super::latency::Recorder;
use super::list::verify_listing;
use super::observer::Observer;
use super::operations::{
    Operation, mutate_with_library, mutate_with_mount, query_with_library, query_with_mount,
};
use super::tree::{Tree, create_directories, format_name};

const VERIFICATION_CONCURRENCY: usize = 16;

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// Weights of the operations lookup, stat, read, create, write and save
    #[arg(long, value_name = "OPERATION=WEIGHT,...", value_delimiter = ',')]
    #[arg(default_value = "lookup=1", value_parser = parse_weight)]
    mix: Vec<(Operation, u16)>,
    /// Instances of the client library. They all connect at the same time
    #[arg(long = "clients", value_name = "COUNT", default_value_t = 64)]
    client_count: usize,
    /// Mount points that are further clients
    #[arg(long = "mounts", value_name = "PATH", num_args = 1..)]
    mount_paths: Vec<PathBuf>,
    /// Operations in flight per client, at most
    #[arg(long, value_name = "COUNT", default_value = "16")]
    concurrency: NonZeroUsize,
    /// Operations per second in total; the k-th busiest client's share is proportional to
    /// 1/sqrt(k) [default: as many as possible]
    #[arg(long, value_name = "COUNT")]
    rate: Option<NonZeroUsize>,
    /// Exponent of the Zipf distribution of the files; 0 is uniform
    #[arg(long = "zipf", value_name = "EXPONENT", default_value_t = 0.9)]
    zipf_exponent: f64,
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    seconds: u16,
}

fn parse_weight(text: &str) -> Result<(Operation, u16)> {
    let (name, weight) = (text.split_once('=')).context("expected OPERATION=WEIGHT")?;
    let operation = Operation::from_str(name, false).map_err(|error| anyhow!(error))?;
    Ok((operation, weight.parse()?))
}

enum Interface {
    Library(Client),
    Mount(PathBuf),
}

struct LoadClient {
    interface: Interface,
    output_directory: InodeId,
    /// Relative to the root.
    output_path: PathBuf,
    created_file_count: AtomicU32,
}

struct Workload {
    tree: Tree,
    directories: Vec<InodeId>,
    mix: Vec<(Operation, u16)>,
    zipf: Zipf<f64>,
    recorder: Recorder,
    start_time: Instant,
    end_time: Instant,
}

impl Workload {
    async fn run_worker(
        &self,
        worker_index: usize,
        client: &LoadClient,
        mean_interval: Option<Duration>,
        mut generator: impl Rng,
    ) -> Result<()> {
        let mut due_time = self.start_time;
        loop {
            due_time = mean_interval.map_or_else(Instant::now, |interval| {
                due_time + interval.mul_f64(generator.sample(Exp1))
            });
            if due_time.max(Instant::now()) >= self.end_time {
                return Ok(());
            }
            if due_time > Instant::now() {
                sleep_until(due_time).await;
            }
            let &(operation, _) =
                (self.mix).choose_weighted(&mut generator, |entry| u32::from(entry.1))?;
            if operation.is_mutation() {
                client.create_file(operation).await?;
            } else {
                let rank = generator.sample(self.zipf) as u64;
                let index = mix_bits(rank) % u64::from(self.tree.file_count.get());
                self.query_file(client, operation, index as u32).await?;
            }
            (self.recorder).record_latency(worker_index, operation, due_time.elapsed());
        }
    }

    async fn query_file(
        &self,
        client: &LoadClient,
        operation: Operation,
        index: u32,
    ) -> Result<()> {
        match &client.interface {
            Interface::Library(client) => {
                let parent = self.directories[self.tree.get_directory_index(index) as usize];
                (query_with_library(client, operation, (self.tree, parent), index).await)
                    .with_context(|| format!("cannot {operation} file {index}"))
            }
            Interface::Mount(mount_path) => {
                let path = mount_path.join(self.tree.get_file_path(index));
                spawn_blocking(move || query_with_mount(operation, path, index)).await?
            }
        }
    }
}

impl LoadClient {
    async fn create_file(&self, operation: Operation) -> Result<()> {
        let index = self.created_file_count.fetch_add(1, Ordering::Relaxed);
        match &self.interface {
            Interface::Library(client) => {
                (mutate_with_library(client, operation, self.output_directory, index).await)
                    .with_context(|| format!("cannot {operation} in {:?}", self.output_path))
            }
            Interface::Mount(mount_path) => {
                let directory = mount_path.join(&self.output_path);
                spawn_blocking(move || mutate_with_mount(operation, &directory, index)).await?
            }
        }
    }

    async fn verify_and_close(&self, verifier: &Client) -> Result<()> {
        let indexes = 0..self.created_file_count.load(Ordering::Relaxed);
        (verify_listing(verifier, self.output_directory, indexes).await)
            .with_context(|| format!("wrong listing of {:?}", self.output_path))?;
        if let Interface::Library(client) = &self.interface {
            client.close().await?;
        }
        Ok(())
    }
}

/// Returns the results in any order, or the first error.
pub async fn join_workers<T: 'static>(mut workers: JoinSet<Result<T>>) -> Result<Vec<T>> {
    let mut results = Vec::new();
    while let Some(result) = workers.join_next().await {
        results.push(result??);
    }
    Ok(results)
}

/// Connects `count` clients at once, each to every shard, and reports how long that took.
async fn connect_clients(
    connector: &Connector,
    count: usize,
    directories: &[InodeId],
    report: &mut Report,
) -> Result<Vec<Client>> {
    let mut probes = directories.to_vec();
    probes.sort();
    probes.dedup_by_key(|inode| inode.shard());
    let start_time = Instant::now();
    let mut tasks = JoinSet::new();
    for _ in 0..count {
        let (connector, probes) = (connector.clone(), probes.clone());
        tasks.spawn(async move {
            let client = Client::new(
                connector.connect_to_cluster().await?,
                ClientConfig::default(),
            );
            for inode in probes {
                client.get_attributes(inode).await?;
            }
            Ok(client)
        });
    }
    let clients = join_workers(tasks).await?;
    let seconds = start_time.elapsed().as_secs_f64();
    let text = format!(
        "{count} library clients, {} shards: {seconds:.2} s",
        probes.len()
    );
    report.add_row("connection", text);
    report.add_field("connection_seconds", seconds);
    Ok(clients)
}

pub async fn run_mix(
    arguments: &RunArguments,
    tree: Tree,
    connector: &Connector,
    observer: &mut Observer,
    report: &mut Report,
) -> Result<()> {
    let client_count = arguments.client_count + arguments.mount_paths.len();
    ensure!(client_count > 0, "--clients is 0 and --mounts is empty");
    let has_weight = arguments.mix.iter().any(|entry| entry.1 > 0);
    ensure!(has_weight, "all weights of --mix are 0");
    let zipf = Zipf::new(tree.file_count.get().into(), arguments.zipf_exponent)
        .with_context(|| format!("invalid --zipf {}", arguments.zipf_exponent))?;
    let environment = &connector.environment;
    let verifier = Client::new(
        connector.connect_to_cluster().await?,
        ClientConfig::default(),
    );
    let directories = (tree.find_directories(&verifier).await)
        .with_context(|| format!("`fill` must first create the {tree}"))?;
    let run_name = format!("run-{:016x}", environment.generate_u64());
    let outputs = create_directories(&verifier, run_name.clone(), client_count as u32).await?;
    let libraries =
        connect_clients(connector, arguments.client_count, &directories, report).await?;

    let mut interfaces: Vec<_> = libraries.into_iter().map(Interface::Library).collect();
    interfaces.extend(arguments.mount_paths.iter().cloned().map(Interface::Mount));
    interfaces.shuffle(&mut environment.create_generator());
    let clients: Vec<_> = (interfaces.into_iter().zip(outputs).zip(0..))
        .map(|((interface, output_directory), index)| {
            Arc::new(LoadClient {
                interface,
                output_directory,
                output_path: [run_name.clone(), format_name(index)].iter().collect(),
                created_file_count: AtomicU32::new(0),
            })
        })
        .collect();
    let concurrency = arguments.concurrency.get();
    let text = format!(
        "{} library instances and {} mounts, up to {concurrency} operations each; Zipf {}",
        arguments.client_count,
        arguments.mount_paths.len(),
        arguments.zipf_exponent
    );
    report.add_row("clients", text);

    observer.start_cpu_interval()?;
    let workload = Arc::new(Workload {
        tree,
        directories,
        mix: arguments.mix.clone(),
        zipf,
        recorder: Recorder::default(),
        start_time: Instant::now(),
        end_time: Instant::now() + Duration::from_secs(arguments.seconds.into()),
    });
    let get_weight = |client_index| (client_index as f64 + 1.0).powf(-0.5);
    let total_weight: f64 = (0..client_count).map(get_weight).sum();
    let mut workers = JoinSet::new();
    for worker_index in 0..client_count * concurrency {
        let client_index = worker_index % client_count;
        let mean_interval = arguments.rate.map(|rate| {
            let client_rate = rate.get() as f64 * get_weight(client_index) / total_weight;
            Duration::from_secs_f64(concurrency as f64 / client_rate)
        });
        let (workload, client) = (workload.clone(), clients[client_index].clone());
        let generator = environment.create_generator();
        workers.spawn(async move {
            (workload.run_worker(worker_index, &client, mean_interval, generator)).await
        });
    }
    (workload
        .recorder
        .measure_work(report, join_workers(workers)))
    .await?;
    observer.end_cpu_interval()?;

    (stream::iter(&clients).map(Ok))
        .try_for_each_concurrent(VERIFICATION_CONCURRENCY, |client| {
            client.verify_and_close(&verifier)
        })
        .await?;
    Ok(verifier.close().await?)
}
