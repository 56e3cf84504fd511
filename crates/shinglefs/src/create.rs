//! `create`: creates the filesystem on running, blank nodes.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use shinglefs_client::{Client, ClientConfig};
use shinglefs_node::admin::ListDataDrives;
use shinglefs_protocol::file::{SetAttributes, Timestamp};
use shinglefs_protocol::maintenance::ListInodes;
use shinglefs_protocol::{Address, Error, InodeId, NodeId, ShardId};
use tokio::time::{Instant, sleep};

use crate::admin::{AdminArguments, CALL_TIMEOUT, Connector, load_admin_config};
use crate::config::Creation;
use crate::process::print_line;

pub const NODE_START_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(30);

pub async fn run_create(arguments: AdminArguments) -> Result<()> {
    let (connector, creation) = load_admin_config(&arguments.config)?;
    if let Some(description) = connector.describe_unreachable_nodes().await {
        print_line(format!(
            "Waiting up to {NODE_START_TIMEOUT:?}: {description}"
        ))?;
    }
    create_cluster(&connector, &creation).await?;
    let (cluster, node_count) = (connector.access.id.0, creation.node_ids.len());
    print_line(format!(
        "Created {cluster} with {node_count} nodes and {} shards.",
        creation.shards
    ))
}

/// Waits until the node at `address` has started, and prints the drives that it cannot use.
pub async fn wait_for_node(connector: &Connector, address: &Address) -> Result<()> {
    let deadline = Instant::now() + NODE_START_TIMEOUT;
    let drives = loop {
        match connector
            .rpc
            .call(address, &ListDataDrives, CALL_TIMEOUT)
            .await
        {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                sleep(RETRY_DELAY).await
            }
            result => {
                break result.with_context(|| format!("the node at {address} has not started"))?;
            }
        }
    };
    for description in drives {
        if let Err(reason) = description.drive {
            eprintln!(
                "warning: the node at {address} runs without {}: {reason}",
                description.name
            );
        }
    }
    Ok(())
}

pub async fn create_cluster(connector: &Connector, creation: &Creation) -> Result<()> {
    let (ids, seeds) = (&creation.node_ids, connector.access.list_seeds());
    ensure!(
        ids.len() == seeds.len(),
        "creation.node_ids has {} entries, but cluster.seeds has {}",
        ids.len(),
        seeds.len()
    );
    try_join_all(seeds.iter().map(|seed| wait_for_node(connector, seed))).await?;
    // New shards would reset those zones as orphans.
    if let Some(address) = connector.find_seed_with_data(CALL_TIMEOUT).await? {
        // The cluster of an interrupted command copies its metadata to the data drives at once.
        if is_root_unassigned(connector).await.unwrap_or(false) {
            return assign_root_directory(connector).await;
        }
        bail!(
            "cannot create the cluster: the node at {address} already belongs to a cluster, whose \
             data is on its drives; `shinglefs metadata recover` restores lost metadata"
        );
    }
    let nodes: Vec<_> = ids.iter().copied().map(NodeId).zip(seeds).collect();
    let result = shinglefs_cluster::create_cluster(
        &connector.rpc,
        connector.access.get_parameters(),
        &nodes,
        creation.shards,
    )
    .await;
    // An interrupted command leaves a cluster that the map leader completes, except for the last step.
    if let Err(error) = result
        && !(matches!(error, Error::InvalidRequest { .. })
            && is_root_unassigned(connector).await.unwrap_or(false))
    {
        return Err(error).context("cannot create the cluster");
    }
    assign_root_directory(connector).await
}

/// Whether the seeds have a filesystem whose root directory has never been changed.
async fn is_root_unassigned(connector: &Connector) -> Result<bool> {
    let cluster = connector.connect(CALL_TIMEOUT).await?;
    let request = ListInodes {
        shard: ShardId::ROOT,
        after: None,
    };
    let inodes = cluster
        .call_shard_with_timeout(&request, CALL_TIMEOUT)
        .await?;
    Ok(matches!(&inodes[..], [root] if root.change_time == Timestamp::default()))
}

/// Gives the root directory to the calling user, who could otherwise not write to a mount.
async fn assign_root_directory(connector: &Connector) -> Result<()> {
    let cluster = connector.connect(NODE_START_TIMEOUT).await?;
    let client = Client::new(cluster, ClientConfig::default());
    let changes = SetAttributes {
        inode: InodeId::ROOT,
        uid: Some(rustix::process::geteuid().as_raw()),
        gid: Some(rustix::process::getegid().as_raw()),
        ..SetAttributes::default()
    };
    client.set_attributes(changes).await?;
    Ok(client.close().await?)
}
