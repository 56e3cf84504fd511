//! The connection of a command to its cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use shinglefs_cluster::InspectNode;
use shinglefs_environment::Environment;
use shinglefs_node::admin::CountUsedZones;
use shinglefs_protocol::cluster::{ClusterStatus, FindLeader, GetClusterStatus};
use shinglefs_protocol::{Address, Error, GroupId, NodeId, Request, Role};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{RpcClient, TlsNetwork};
use tokio::time::{Instant, sleep, timeout};

use crate::config::{AdminConfig, ClusterAccess, ConfigFile, Creation};
use crate::credential_updates::apply_revocations;
use crate::operations::LEADER_TIMEOUT;

/// The timeout of an administrative request that needs no drive I/O.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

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

    /// For commands that only call nodes, and so work without a map leader.
    pub async fn connect_to_any_seed(&self) -> Result<ClusterClient> {
        self.create_connector()?.connect(CALL_TIMEOUT).await
    }

    pub async fn connect(&self) -> Result<ClusterClient> {
        self.create_connector()?
            .connect_to_leader(CALL_TIMEOUT)
            .await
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
        Ok(Self::with_network(access, network))
    }

    pub fn with_network(access: ClusterAccess, network: TlsNetwork) -> Self {
        let rpc = RpcClient::new(Arc::new(network.clone()));
        Self {
            access,
            network,
            rpc,
        }
    }

    /// Waits for the cluster map of any seed, which may be outdated.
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

    /// Waits for the map leader's map, and refuses the peers that it has revoked.
    pub async fn connect_to_leader(&self, limit: Duration) -> Result<ClusterClient> {
        let client = self.connect(limit).await?;
        match timeout(limit.max(LEADER_TIMEOUT), client.refresh_map()).await {
            Ok(result) => result?,
            Err(_) => return Err(self.diagnose_timeout(limit.max(LEADER_TIMEOUT)).await),
        }
        apply_revocations(&client.get_map().revoked_serials, &self.network);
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
        let errors: Vec<_> = std::iter::zip(&seeds, results)
            .filter_map(|(seed, result)| Some((seed, result.err()?)))
            .collect();
        let (error_count, seed_count) = (errors.len(), seeds.len());
        let causes = summarize_connection_errors(&errors);
        (error_count > 0)
            .then(|| format!("{error_count} of {seed_count} nodes are unreachable: {causes}"))
    }

    /// Returns a seed whose data drives are not blank.
    pub async fn find_seed_with_data(&self, limit: Duration) -> Result<Option<Address>> {
        let seeds = self.access.list_seeds();
        let calls = seeds
            .iter()
            .map(|seed| self.rpc.call(seed, &CountUsedZones, limit));
        let zone_counts = futures::future::try_join_all(calls).await?;
        Ok(
            std::iter::zip(seeds, zone_counts)
                .find_map(|(seed, count)| (count > 0).then_some(seed)),
        )
    }

    /// Asks the seeds directly, so it works without a map leader.
    async fn describe_metadata_drive_faults(&self) -> Vec<String> {
        let seeds = self.access.list_seeds();
        let calls = (seeds.iter()).map(|seed| self.rpc.call(seed, &InspectNode, DIAGNOSIS_TIMEOUT));
        let results = futures::future::join_all(calls).await;
        Vec::from_iter(
            std::iter::zip(&seeds, results).filter_map(|(seed, result)| {
                let fault = result.ok()?.metadata_drive_fault?;
                Some(format!("the metadata drive of {seed} {fault}"))
            }),
        )
    }

    pub async fn diagnose_timeout(&self, limit: Duration) -> anyhow::Error {
        let (unreachable_nodes, mut causes) = tokio::join!(
            self.describe_unreachable_nodes(),
            self.describe_metadata_drive_faults()
        );
        let cause = match unreachable_nodes {
            Some(description) => description,
            None => {
                let advice = match self.find_seed_with_data(DIAGNOSIS_TIMEOUT).await {
                    Ok(None) => "a new cluster needs `shinglefs create`",
                    Ok(Some(_)) => "if metadata drives were lost, run `shinglefs metadata recover`",
                    Err(_) => {
                        "lost metadata needs `shinglefs metadata recover`, and a new cluster needs `shinglefs create`"
                    }
                };
                format!("all nodes answer, but the cluster map has no leader; {advice}")
            }
        };
        causes.push(cause);
        anyhow!(
            "the cluster did not answer within {limit:?}: {}",
            causes.join("; ")
        )
    }
}

/// Lists each distinct reason once, after its first addresses.
fn summarize_connection_errors(errors: &[(&Address, Error)]) -> String {
    const MAX_ADDRESS_COUNT: usize = 5;
    let mut reasons = BTreeMap::<String, Vec<&str>>::new();
    for (address, error) in errors {
        let reason = match error {
            Error::Unreachable { reason, .. } => reason.clone(),
            Error::Timeout { timeout_ms, .. } => format!("no reply within {timeout_ms} ms"),
            error => error.to_string(),
        };
        reasons.entry(reason).or_default().push(address);
    }
    let lines = reasons.into_iter().map(|(reason, mut addresses)| {
        if addresses.len() > MAX_ADDRESS_COUNT {
            addresses.truncate(MAX_ADDRESS_COUNT);
            addresses.push("...");
        }
        format!("{}: {reason}", addresses.join(", "))
    });
    Vec::from_iter(lines).join("; ")
}

pub async fn call_node<R: Request>(
    cluster: &ClusterClient,
    node: NodeId,
    request: &R,
) -> Result<R::Response> {
    call_node_with_timeout(cluster, node, request, CALL_TIMEOUT).await
}

pub async fn call_node_with_timeout<R: Request>(
    cluster: &ClusterClient,
    node: NodeId,
    request: &R,
    limit: Duration,
) -> Result<R::Response> {
    let map = cluster.get_map();
    let info = map
        .nodes
        .get(&node)
        .with_context(|| format!("the cluster has no {node}"))?;
    let deadline = Instant::now() + CALL_TIMEOUT;
    loop {
        match cluster.rpc().call(&info.address, request, limit).await {
            Err(error) if error.is_node_waiting() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return result.with_context(|| node.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_lists_every_distinct_reason() {
        let addresses = ["a", "b", "c", "d", "e", "f", "g"].map(Address::from);
        let errors = addresses.each_ref().map(|address| {
            let reason = if &**address == "g" {
                "revoked"
            } else {
                "refused"
            };
            let error = Error::Unreachable {
                address: address.clone(),
                reason: reason.to_owned(),
            };
            (address, error)
        });
        let expected = "a, b, c, d, e, ...: refused; g: revoked";
        assert_eq!(summarize_connection_errors(&errors), expected);
    }
}
