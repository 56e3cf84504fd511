//! The `burst` phase: the names of a checkpoint, without its data.

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use shinglefs_client::{Access, Client, ClientConfig};
use shinglefs_protocol::InodeId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Connector;
use super::list::verify_listing;
use super::operations::rename_file;
use super::run::join_workers;
use super::tree::{create_directories, create_new_inode, format_name};
use crate::Report;

const RANKS_PER_CLIENT: u32 = 8;
/// Lets the leases of the previous round expire.
const ROUND_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct BurstArguments {
    /// Library clients, each with eight ranks
    #[arg(long = "clients", value_name = "COUNT", default_value = "512")]
    client_count: NonZeroU16,
    /// Checkpoints. The first also opens the connections and sessions
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 10)]
    round_count: u16,
}

pub async fn run_bursts(
    arguments: &BurstArguments,
    connector: &Connector,
    report: &mut Report,
) -> Result<()> {
    let connections = (0..arguments.client_count.get()).map(|_| connector.connect_to_cluster());
    let clusters = try_join_all(connections).await?.into_iter();
    let clients =
        Vec::from_iter(clusters.map(|cluster| Client::new(cluster, ClientConfig::default())));
    let ranks = 0..clients.len() as u32 * RANKS_PER_CLIENT;
    let mut times_ms = Vec::new();
    for _ in 0..arguments.round_count {
        let name = format!("burst-{:016x}", connector.environment.generate_u64());
        let directory = create_directories(&clients[0], name, 1).await?[0];
        sleep(ROUND_DELAY).await;
        let (start_time, mut workers) = (Instant::now(), JoinSet::new());
        for rank in ranks.clone() {
            workers.spawn(save_name(
                clients[(rank / RANKS_PER_CLIENT) as usize].clone(),
                directory,
                rank,
            ));
        }
        join_workers(workers).await?;
        times_ms.push(start_time.elapsed().as_millis());
        verify_listing(&clients[0], directory, ranks.clone()).await?;
    }
    let text = format!(
        "{} ranks have created and renamed their files after {times_ms:?} ms",
        ranks.end
    );
    report.add_row("bursts", text);
    report.add_field("burst_ms", times_ms);
    try_join_all(clients.iter().map(Client::close)).await?;
    Ok(())
}

async fn save_name(client: Client, directory: InodeId, rank: u32) -> Result<()> {
    let temporary_name = format!("{rank}.tmp");
    let new_inode = create_new_inode(directory, temporary_name.clone(), rank);
    let file = client.create_file(new_inode, Access::ReadWrite).await?;
    file.close().await?;
    rename_file(&client, directory, temporary_name, format_name(rank)).await
}
