//! `node`: runs one storage node on real sockets and drives.
//!
//! Everything that a node has acknowledged is durable, so it exits on SIGTERM without flushing.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use shinglefs_cluster::ClusterConfig;
use shinglefs_environment::Environment;
use shinglefs_node::{Node, NodeDrive, NodeOptions};
use shinglefs_protocol::{NodeId, Role};
use shinglefs_replication::{MarkFile, MarkStorage};
use shinglefs_storage::ReadCache;
use shinglefs_zone::{DriveKind, open_device};
use tokio::task::spawn_blocking;

use crate::admin::Connector;
use crate::config::{Budgets, ConfigFile, NodeConfig};
use crate::credential_updates::{apply_revocations, follow_renewals};
use crate::monitoring::serve_http;
use crate::process::{count_cores, run_on_workers, watch_termination};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let worker_threads = config.node_settings.worker_threads;
    let worker_count = worker_threads.map_or(count_cores(), |count| count.get().into());
    run_on_workers(worker_count, async {
        tokio::select! {
            () = watch_termination()? => tracing::info!("stopping"),
            result = serve_node(&config) => result?,
        }
        Ok(())
    })
}

async fn serve_node(config: &NodeConfig) -> Result<()> {
    let network = config.cluster.create_network(Role::Node)?;
    let environment = Environment::from_system();
    let open_drive = |path: &Path, kind| {
        let emulator = config.emulator.as_ref();
        let timing_model =
            emulator.and_then(|settings| settings.get_timing_model(kind, config.cluster.scale));
        let (path, environment) = (path.to_owned(), environment.clone());
        NodeDrive {
            name: path.display().to_string(),
            open: Box::new(move || {
                let (path, environment) = (path.clone(), environment.clone());
                let task = spawn_blocking(move || open_device(path, timing_model, environment));
                Box::pin(async { task.await.expect("opening a drive does not panic") })
            }),
        }
    };
    let metadata_drive = open_drive(&config.node.metadata_drive, DriveKind::Metadata);
    let data_drives = config
        .node
        .data_drives
        .iter()
        .map(|path| open_drive(path, DriveKind::Data));
    let mut options = create_options(config);
    let mark_name = format!("{:x}-{}", config.cluster.id.0.0, config.node.id);
    let mark_file = MarkFile::open(&mark_name);
    if let Some(error) = mark_file.find_error() {
        tracing::error!(%error, "cannot keep the log mark, so each restart counts as a reboot");
    }
    options.replication.mark_storage = Some(Arc::new(mark_file));
    let node = Node::start(
        options,
        Arc::new(network.clone()),
        metadata_drive,
        data_drives.collect(),
        environment.clone(),
        {
            let network = network.clone();
            move |serials| apply_revocations(serials, &network)
        },
    )
    .await?;
    tracing::info!(node = config.node.id, address = %node.local_address(), "listening");
    let node = Arc::new(node);
    let monitoring = async {
        let address = config.node.get_status_address();
        if let Err(error) = serve_http(
            address,
            NodeId(config.node.id),
            node.clone(),
            Connector::with_network(config.cluster.clone(), network.clone()),
        )
        .await
        {
            tracing::error!("continuing without the status page and metrics: {error:#}");
        }
    };
    let renewals = follow_renewals(config.cluster.credentials.clone(), network.clone());
    tokio::join!(monitoring, renewals);
    Ok(())
}

fn create_options(config: &NodeConfig) -> NodeOptions {
    let (node, cluster, settings) = (&config.node, &config.cluster, &config.node_settings);
    let identity = ClusterConfig {
        rack: node.rack.clone(),
        ..ClusterConfig::new(
            cluster.id.0,
            NodeId(node.id),
            node.address.0.clone(),
            cluster.list_seeds(),
        )
    };
    let mut options = NodeOptions::new(identity, cluster.zone_size.0);
    let destroyed_nodes = settings.destroyed_nodes.iter().flatten();
    options.destroyed_addresses = destroyed_nodes.map(|node| node.0.clone()).collect();
    if let Some(listen) = &node.listen {
        options.listen_address = listen.0.clone();
    }
    if let Some(period) = settings.grace_period {
        options.cluster.lost_timeout = period.0.max(options.cluster.down_timeout);
        options.replication.replacement_grace = options.replication.replacement_grace.min(period.0);
    }
    if let Some(size) = settings.shard_memory {
        options.metadata.shard_memory_cap_bytes = size.0;
    }
    if let Some(period) = settings.trash_retention {
        options.metadata.trash_retention = period.0;
    }
    if let Some(period) = settings.drive_timeout {
        options.drive.hang_timeout = period.0;
    }
    match settings.drive_wait {
        Some(period) => options.drive_wait = period.0,
        None if config.emulator.is_some() => options.drive_wait = Duration::ZERO,
        None => {}
    }
    let budgets = Budgets::new(cluster.zone_size, cluster.scale);
    options.drive.read_cache =
        ReadCache::new(budgets.read_cache.resolve_bytes(settings.read_cache));
    let maintenance = &mut options.maintenance;
    maintenance.cleaner_memory_bytes = budgets
        .cleaner_memory
        .resolve_bytes(settings.cleaner_memory) as usize;
    maintenance.repair_memory_bytes =
        budgets.repair_memory.resolve_bytes(settings.repair_memory) as usize;
    let scaled_rate = maintenance
        .repair_bytes_per_second
        .div_ceil(cluster.scale.get().into());
    maintenance.repair_bytes_per_second = settings
        .repair_bytes_per_second
        .map_or(scaled_rate, |size| size.0);
    if let Some(period) = settings.scrub_period {
        maintenance.scrub_period = period.0;
        options.replication.scrub_period = options.replication.scrub_period.min(period.0);
    }
    if let Some(period) = settings.metadata_copy_period {
        options.metadata_copy_period = period.0;
    }
    options
}
