//! Creates the files of the tree, each with its own create, write and fsync.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::Report;
use anyhow::{Context, Result};
use futures::future::try_join_all;
use shinglefs_client::{Client, ClientConfig};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Connector;
use super::latency::Recorder;
use super::operations::{Operation, mutate_with_library};
use super::run::join_workers;
use super::tree::{Tree, create_directories};

#[derive(Debug, clap::Args)]
pub struct FillArguments {
    /// Files that an earlier fill has created
    #[arg(long = "existing", value_name = "COUNT", default_value_t = 0)]
    existing_file_count: u32,
    #[arg(long = "clients", value_name = "COUNT", default_value = "4")]
    client_count: NonZeroUsize,
    /// Files in flight per client
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    concurrency: NonZeroUsize,
}

pub async fn fill_tree(
    arguments: &FillArguments,
    tree: Tree,
    connector: &Connector,
    report: &mut Report,
) -> Result<()> {
    let connect = async |_| {
        let cluster = connector.connect_to_cluster().await?;
        anyhow::Ok(Client::new(cluster, ClientConfig::default()))
    };
    let clients = try_join_all((0..arguments.client_count.get()).map(connect)).await?;
    let directories = create_directories(&clients[0], tree.format_name(), tree.count_directories());
    let directories = Arc::new(directories.await?);
    let next_index = Arc::new(AtomicU64::new(arguments.existing_file_count.into()));
    let recorder = Arc::new(Recorder::default());
    let mut workers = JoinSet::new();
    for worker_index in 0..clients.len() * arguments.concurrency.get() {
        let client = clients[worker_index % clients.len()].clone();
        let (directories, next_index) = (directories.clone(), next_index.clone());
        let recorder = recorder.clone();
        workers.spawn(async move {
            while let Ok(index) = u32::try_from(next_index.fetch_add(1, Ordering::Relaxed))
                && index < tree.file_count.get()
            {
                let start_time = Instant::now();
                let parent = directories[tree.get_directory_index(index) as usize];
                (mutate_with_library(&client, Operation::Write, parent, index).await)
                    .with_context(|| format!("cannot write file {index}"))?;
                recorder.record_latency(worker_index, Operation::Write, start_time.elapsed());
            }
            Ok(())
        });
    }
    let result = recorder.measure_work(report, join_workers(workers)).await;
    let closed = try_join_all(clients.iter().map(Client::close)).await;
    result.and(closed.map(drop).map_err(Into::into))
}
