//! The connection of a command to its cluster, and the commands `create` and `fsck`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use shinglefs_client::{Client, ClientConfig};
use shinglefs_cluster::{ClusterClient, create_cluster};
use shinglefs_environment::Environment;
use shinglefs_node::admin::ListDataDrives;
use shinglefs_protocol::cluster::{ClusterStatus, FindLeader, GetClusterStatus};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::{Address, GroupId, InodeId, NodeId, Role};
use shinglefs_rpc::{CertificateSerial, Credentials, RpcClient, TlsNetwork};
use tokio::time::{Instant, sleep, timeout};

use crate::config::{AdminConfig, ClusterAccess, ConfigFile, Creation};
use crate::process::print_line;

/// The timeout of an administrative request that needs no drive I/O.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
pub const NODE_START_TIMEOUT: Duration = Duration::from_secs(120);
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(500);
const RENEWAL_POLL_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(30);

#[derive(clap::Args)]
pub struct AdminArguments {
    /// The administrator's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/shinglefs/admin.toml")]
    config: PathBuf,
}

impl AdminArguments {
    pub fn create_connector(&self) -> Result<Connector> {
        Ok(load_admin_config(&self.config)?.0)
    }

    pub async fn connect(&self) -> Result<ClusterClient> {
        self.create_connector()?.connect(CALL_TIMEOUT).await
    }
}

pub fn load_admin_config(path: &Path) -> Result<(Connector, Creation)> {
    let config = AdminConfig::load(path)?;
    Ok((
        Connector::new(config.cluster, Role::Admin)?,
        config.creation,
    ))
}

pub struct Connector {
    pub access: ClusterAccess,
    pub network: TlsNetwork,
    pub rpc: RpcClient,
}

impl Connector {
    pub fn new(access: ClusterAccess, required_role: Role) -> Result<Self> {
        let network = access.create_network(required_role)?;
        let rpc = RpcClient::new(Arc::new(network.clone()));
        Ok(Self {
            access,
            network,
            rpc,
        })
    }

    /// Waits for the cluster map.
    pub async fn connect(&self, limit: Duration) -> Result<ClusterClient> {
        let connection = ClusterClient::connect(
            self.rpc.clone(),
            self.access.list_seeds(),
            Environment::from_system(),
        );
        let Ok(client) = timeout(limit, connection).await else {
            return Err(self.diagnose_timeout(limit).await);
        };
        let (actual, expected) = (client.get_map().parameters.cluster, self.access.id.0);
        ensure!(
            actual == expected,
            "the seeds belong to {actual}, expected {expected}"
        );
        Ok(client)
    }

    pub async fn fetch_status(&self, limit: Duration) -> Result<ClusterStatus> {
        let deadline = Instant::now() + limit;
        let client = self.connect(limit).await?;
        match tokio::time::timeout_at(deadline, client.call_map_leader(&GetClusterStatus)).await {
            Ok(result) => Ok(result?),
            Err(_) => Err(self.diagnose_timeout(limit).await),
        }
    }

    /// Returns `None` if all seeds answer.
    async fn describe_unreachable_nodes(&self) -> Option<String> {
        let (seeds, request) = (
            self.access.list_seeds(),
            FindLeader {
                group: GroupId::ClusterMap,
            },
        );
        let calls = seeds
            .iter()
            .map(|seed| self.rpc.call(seed, &request, DIAGNOSIS_TIMEOUT));
        let results = futures::future::join_all(calls).await;
        let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
        let (error, error_count, seed_count) = (errors.first()?, errors.len(), seeds.len());
        Some(format!(
            "{error_count} of {seed_count} nodes are unreachable, for example: {error}"
        ))
    }

    async fn diagnose_timeout(&self, limit: Duration) -> anyhow::Error {
        let description = self.describe_unreachable_nodes().await;
        let cause = description.as_deref().unwrap_or(
            "all nodes answer, but the cluster map has no leader; a new cluster needs `shinglefs create`",
        );
        anyhow!("the cluster did not answer within {limit:?}: {cause}")
    }

    /// Waits until the node at `address` has started, and prints the drives that it cannot use.
    pub async fn wait_for_node(&self, address: &Address) -> Result<()> {
        let deadline = Instant::now() + NODE_START_TIMEOUT;
        let drives = loop {
            match self.rpc.call(address, &ListDataDrives, CALL_TIMEOUT).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => {
                    break result
                        .with_context(|| format!("the node at {address} has not started"))?;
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

    pub async fn create_cluster(&self, creation: &Creation) -> Result<()> {
        let (ids, seeds) = (&creation.node_ids, self.access.list_seeds());
        ensure!(
            ids.len() == seeds.len(),
            "creation.node_ids has {} entries, but cluster.seeds has {}",
            ids.len(),
            seeds.len()
        );
        try_join_all(seeds.iter().map(|seed| self.wait_for_node(seed))).await?;
        let nodes: Vec<_> = ids.iter().copied().map(NodeId).zip(seeds).collect();
        let result = create_cluster(
            &self.rpc,
            self.access.get_parameters(),
            &nodes,
            creation.shards,
        )
        .await;
        result.context("cannot create the cluster")?;
        self.assign_root_directory().await
    }

    /// Gives the root directory to the calling user, who could otherwise not write to a mount.
    async fn assign_root_directory(&self) -> Result<()> {
        let cluster = self.connect(NODE_START_TIMEOUT).await?;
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
}

/// Keeps the network's revocation list equal to the cluster map's. Never returns.
pub async fn follow_revocations(cluster: ClusterClient, network: TlsNetwork) {
    let mut maps = cluster.watch_map();
    loop {
        let map = maps.borrow_and_update().clone();
        network.set_revoked_serials(
            map.revoked_serials
                .iter()
                .copied()
                .map(CertificateSerial)
                .collect(),
        );
        maps.changed().await.expect("`cluster` owns the sender");
    }
}

/// Switches `network` to the credentials at `path` whenever they are renewed. Never returns.
pub async fn follow_renewals(path: PathBuf, network: TlsNetwork) {
    let mut last_error = None;
    loop {
        sleep(RENEWAL_POLL_INTERVAL).await;
        let (path, network) = (path.clone(), network.clone());
        let reload = move || {
            let credentials = Credentials::load(&path)?;
            let serial = credentials.get_info().peer.serial;
            if serial != network.get_info().peer.serial {
                network.replace_credentials(&credentials)?;
                tracing::info!(%serial, "loaded renewed credentials");
            }
            anyhow::Ok(())
        };
        let result = tokio::task::spawn_blocking(reload)
            .await
            .expect("a panic aborts");
        let error = result.err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::error!(error, "continuing with the previous credentials");
        }
        last_error = error;
    }
}

pub async fn run_create(arguments: AdminArguments) -> Result<()> {
    let (connector, creation) = load_admin_config(&arguments.config)?;
    if let Some(description) = connector.describe_unreachable_nodes().await {
        print_line(format!(
            "Waiting up to {NODE_START_TIMEOUT:?}: {description}"
        ))?;
    }
    connector.create_cluster(&creation).await?;
    let (cluster, node_count) = (connector.access.id.0, creation.node_ids.len());
    print_line(format!(
        "Created {cluster} with {node_count} nodes and {} shards.",
        creation.shards
    ))
}

#[derive(clap::Args)]
pub struct FsckArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_fsck(arguments: FsckArguments) -> Result<()> {
    let cluster = arguments.admin.connect().await?;
    let report = shinglefs_maintenance::check_filesystem(&cluster).await;
    let report = report.context("cannot complete the check")?;
    if arguments.json {
        print_line(serde_json::to_string_pretty(&report)?)?;
    } else {
        for error in &report.errors {
            print_line(format!("inconsistent: {}", error.escape_debug()))?;
        }
        for path in &report.lost_paths {
            print_line(format!("unreadable: {}", path.escape_debug()))?;
        }
        print_line(format!(
            "{}: {} inodes, {} in {} segments, {} of them degraded",
            if report.is_clean() {
                "clean"
            } else {
                "damaged"
            },
            report.inode_count,
            bytesize::ByteSize(report.live_bytes),
            report.segment_count,
            report.degraded_segment_count
        ))?;
    }
    ensure!(
        report.is_clean(),
        "found {} inconsistencies and {} unreadable files",
        report.errors.len(),
        report.lost_paths.len()
    );
    Ok(())
}
