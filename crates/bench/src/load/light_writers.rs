//! `bench light-writers`: library clients that each save a small file every second.

use std::path::PathBuf;
use std::time::Duration;

use crate::LightWrite;
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_client::{Access, Client, ClientConfig, WritePosition};
use shinglefs_protocol::InodeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::Connector;
use super::operations::{rename_file, verify_content};
use super::tree::{FILE_SIZE_BYTES, create_directories, create_file_spec, create_new_inode};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_CONCURRENCY: usize = 64;
const FILE_NAME: &str = "latest";

#[derive(Debug, clap::Args)]
pub struct LightWriterArguments {
    /// The cluster's admin.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Library clients. Their directories are placed on the shards in turn
    #[arg(long = "clients", value_name = "COUNT")]
    pub client_count: u16,
    /// Name of the directory, in the root, that holds the clients' directories
    #[arg(long, value_name = "NAME")]
    pub directory: String,
}

/// Calls `on_start` once all clients are connected, and saves files until `stop` completes.
pub async fn run_light_writers(
    arguments: &LightWriterArguments,
    connector: Connector,
    on_start: impl FnOnce() -> Result<()>,
    stop: impl Future<Output = ()>,
) -> Result<Vec<LightWrite>> {
    let count = u32::from(arguments.client_count);
    let clients: Vec<Client> = stream::iter(0..count)
        .map(|_| connector.connect_to_cluster())
        .buffered(CONNECT_CONCURRENCY)
        .map_ok(|cluster| Client::new(cluster, ClientConfig::default()))
        .try_collect()
        .await?;
    let first_client = clients.first().context("--clients is 0")?;
    let directories = create_directories(first_client, arguments.directory.clone(), count).await?;
    on_start()?;
    let (start, is_stopped) = (Instant::now(), watch::Sender::new(false));
    let mut writers = JoinSet::new();
    for (index, (client, directory)) in (0..).zip(clients.into_iter().zip(directories)) {
        let writer = LightWriter {
            client,
            directory,
            temporary_name: format!("{:016x}.tmp", connector.environment.generate_u64()),
            start,
        };
        writers.spawn(writer.save_files(SAVE_INTERVAL * index / count, is_stopped.subscribe()));
    }
    stop.await;
    is_stopped.send_replace(true);
    let writes: Result<Vec<_>> = writers.join_all().await.into_iter().collect();
    Ok(writes.context("a light writer failed")?.concat())
}

struct LightWriter {
    client: Client,
    directory: InodeId,
    temporary_name: String,
    start: Instant,
}

impl LightWriter {
    async fn save_files(
        self,
        phase: Duration,
        mut is_stopped: watch::Receiver<bool>,
    ) -> Result<Vec<LightWrite>> {
        let mut ticks = interval_at(self.start + phase, SAVE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut writes = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = is_stopped.changed() => break,
                _ = ticks.tick() => {}
            }
            writes.push(self.save_file().await?);
        }
        if let Some(write) = writes.last() {
            let entry = self
                .client
                .look_up(self.directory, FILE_NAME.into())
                .await?;
            let inode = entry.inode;
            let file = self.client.open_file(inode, Access::ReadOnly).await?;
            let content = file.read(0, FILE_SIZE_BYTES as usize + 1).await?.concat();
            verify_content(FILE_NAME.into(), write.start_ms, &content)?;
            file.close().await?;
        }
        self.client.close().await?;
        Ok(writes)
    }

    /// The content is a function of the start time.
    async fn save_file(&self) -> Result<LightWrite> {
        let get_time_ms = || self.start.elapsed().as_millis() as u32;
        let start_ms = get_time_ms();
        let content = create_file_spec(PathBuf::new(), start_ms).generate_content();
        let new_inode = create_new_inode(self.directory, self.temporary_name.clone(), 0);
        let file = self
            .client
            .create_file(new_inode, Access::ReadWrite)
            .await?;
        let write_start_ms = get_time_ms();
        file.write(WritePosition::At(0), &content).await?;
        file.flush().await?;
        let fsync_ms = get_time_ms() - write_start_ms;
        file.close().await?;
        let source_name = self.temporary_name.clone();
        rename_file(&self.client, self.directory, source_name, FILE_NAME.into()).await?;
        Ok(LightWrite {
            start_ms,
            fsync_ms,
            total_ms: get_time_ms() - start_ms,
        })
    }
}
