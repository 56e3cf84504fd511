//! The connection of a command to its cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use shinglefs_cluster::ClusterClient;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterStatus, FindLeader, GetClusterStatus};
use shinglefs_protocol::{GroupId, NodeId, Request, Role};
use shinglefs_rpc::{RpcClient, TlsNetwork};
use tokio::time::{Instant, timeout};

use crate::config::{AdminConfig, ClusterAccess, ConfigFile, Creation};

/// The timeout of an administrative request that needs no drive I/O.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct AdminArguments {
    /// The administrator's configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/shinglefs/admin.toml")]
    pub config: PathBuf,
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
    pub async fn describe_unreachable_nodes(&self) -> Option<String> {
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
}

pub async fn call_node<R: Request>(
    cluster: &ClusterClient,
    node: NodeId,
    request: &R,
) -> Result<R::Response> {
    let map = cluster.get_map();
    let info = map
        .nodes
        .get(&node)
        .with_context(|| format!("the cluster has no {node}"))?;
    let result = cluster
        .rpc()
        .call(&info.address, request, CALL_TIMEOUT)
        .await;
    result.with_context(|| node.to_string())
}
