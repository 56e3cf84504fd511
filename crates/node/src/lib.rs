//! One storage node: every service, wired to an injected network, drives and environment.
//!
//! The binary and the simulator both start nodes through [`Node::start`].
//!
//! Invariants:
//! - Heartbeats start after all drives, because a drive that is not reported counts as failed.
//! - No file data is served and no fault is injected before the first cluster map.
//! - No request is served or sent unless a majority has recently confirmed the node's record of
//!   revocations and restores. Only that exchange and pings are exempt.
//! - Dropping a [`Node`] is a crash: nothing is flushed, and a restart recovers from the drives.

pub mod admin;
mod commit_marks;
mod confirmation;
mod drives;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shinglefs_cluster::{ClusterConfig, ClusterService, NodeReport};
use shinglefs_environment::Environment;
use shinglefs_maintenance::{MaintenanceConfig, MaintenanceService};
use shinglefs_metadata::{MetadataConfig, MetadataService};
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::{Address, Error};
use shinglefs_recovery::{DEFAULT_COPY_PERIOD, RecoveryService};
use shinglefs_replication::{CommitMarks, NodeRecord, ReplicaHost, ReplicationConfig};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{Network, Router, RpcClient, RpcServer};
use shinglefs_storage::{DriveConfig, StorageService, register_copy_route};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

pub use confirmation::{CONFIRMATION_LEASE, SaveNodeRecord};
use confirmation::{Confirmation, RecordExchange};
pub use drives::NodeDrive;

/// For the fetch of hot blocks from another node. It covers their slack and a busy drive.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// The node's identity, with the address that it advertises.
    pub cluster: ClusterConfig,
    pub listen_address: Address,
    /// The cluster's zone size. A data drive with another one is not used.
    pub zone_size_bytes: u64,
    /// How long the start waits for absent drives.
    pub drive_wait: Duration,
    pub drive: DriveConfig,
    pub replication: ReplicationConfig,
    pub metadata: MetadataConfig,
    pub maintenance: MaintenanceConfig,
    /// How often the node replaces the copies of the metadata on its data drives.
    pub metadata_copy_period: Duration,
    /// Nodes that never return, so that the node needs only a majority of the others.
    pub destroyed_addresses: Vec<Address>,
}

impl NodeOptions {
    /// Listens on the advertised address, and uses the defaults of every layer.
    pub fn new(cluster: ClusterConfig, zone_size_bytes: u64) -> Self {
        Self {
            listen_address: cluster.address.clone(),
            cluster,
            zone_size_bytes,
            drive_wait: Duration::from_secs(60),
            drive: DriveConfig::default(),
            replication: ReplicationConfig::default(),
            metadata: MetadataConfig::default(),
            maintenance: MaintenanceConfig::default(),
            metadata_copy_period: DEFAULT_COPY_PERIOD,
            destroyed_addresses: Vec::new(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Listen(io::Error),
    #[error("cannot use {name}: {reason}")]
    Drive { name: String, reason: String },
}

/// A running node.
pub struct Node {
    server: RpcServer,
    host: Arc<ReplicaHost>,
    storage: Arc<StorageService>,
    cluster: Arc<ClusterService>,
    metadata: Arc<MetadataService>,
    maintenance: Arc<MaintenanceService>,
    _attachment: AbortOnDropHandle<()>,
    _confirmation_task: AbortOnDropHandle<()>,
    _mark_task: AbortOnDropHandle<()>,
    _drive_retries: JoinSet<()>,
}

impl Node {
    /// Labels blank drives and starts all services. It does not wait for any other node.
    ///
    /// A data drive that has failed or is unusable is retried later. An unusable metadata drive, a
    /// drive of another cluster, a drive in use and a drive that is listed twice are errors.
    ///
    /// `apply_revocations` gets all revoked serials: before the first connection, and after each change.
    pub async fn start(
        options: NodeOptions,
        network: Arc<dyn Network>,
        metadata_drive: NodeDrive,
        data_drives: Vec<NodeDrive>,
        environment: Environment,
        apply_revocations: impl Fn(&BTreeSet<u64>) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        let (drives, drive_retries) =
            drives::start_drives(&options, metadata_drive, data_drives, &environment).await?;
        let (node, storage) = (options.cluster.node, drives.storage.clone());
        let confirmation = Confirmation::new(node, environment.clone());
        let check_lease = {
            let confirmation = confirmation.clone();
            move || confirmation.check_lease()
        };
        let rpc = RpcClient::new(network.clone()).with_precondition(check_lease.clone());
        let marks = Arc::<CommitMarks>::default();
        let host = ReplicaHost::open(
            drives.metadata_device.clone(),
            node,
            options.cluster.address.clone(),
            rpc.clone(),
            environment.clone(),
            ReplicationConfig {
                commit_marks: Some(marks.clone()),
                ..options.replication
            },
        )
        .await
        .map_err(|error| StartError::Drive {
            name: drives.metadata_name.clone(),
            reason: error.to_string(),
        })?;
        let mark_task = AbortOnDropHandle::new(tokio::spawn(commit_marks::keep_commit_marks(
            marks,
            host.clone(),
            storage.clone(),
            drives.data_drives.len(),
            environment.clone(),
        )));
        let apply_record = {
            let (host, storage) = (host.clone(), storage.clone());
            move |record: &NodeRecord| {
                apply_revocations(&record.revoked_serials);
                if let Some(filesystem) = &record.filesystem {
                    storage.set_min_terms(&filesystem.min_terms);
                    for (&group, &term) in &filesystem.min_terms {
                        host.record_leader_term(group, term);
                    }
                }
            }
        };
        let exchange = RecordExchange::new(
            options.cluster.clone(),
            &options.destroyed_addresses,
            host.clone(),
            confirmation,
            apply_record,
        );
        // Until here, peers get a refused connection at once instead of a timeout.
        let listener = network.listen(&options.listen_address).await;
        let listener = listener.map_err(StartError::Listen)?;

        let cluster = ClusterService::start(
            host.clone(),
            rpc,
            environment.clone(),
            options.cluster.clone(),
        );
        let recovery = RecoveryService::start(
            options.cluster,
            cluster.client().clone(),
            host.clone(),
            storage.clone(),
            options.metadata_copy_period,
        );
        let metadata = MetadataService::start(host.clone(), environment, options.metadata);
        let maintenance =
            MaintenanceService::new(node, storage.clone(), metadata.clone(), options.maintenance);

        let mut router = Router::new();
        let drives = Arc::new(drives);
        storage.register_routes(&mut router);
        let client = cluster.client().clone();
        register_copy_route(&mut router, options.drive.read_cache, move |request| {
            let (client, drive) = (client.clone(), request.location.drive);
            async move {
                Ok(client
                    .call_drive(drive, &request, Vec::new(), COPY_TIMEOUT)
                    .await?
                    .1)
            }
        });
        admin::register_emulator_routes(drives.clone(), &mut router);
        let has_map = Arc::new(AtomicBool::new(false));
        router.add_precondition({
            let has_map = has_map.clone();
            move || match has_map.load(Ordering::Acquire) {
                true => Ok(()),
                false => Err(Error::NodeStarting { node }),
            }
        });
        host.register_routes(&mut router);
        recovery.register_routes(&mut router);
        metadata.register_routes(&mut router);
        maintenance.register_routes(&mut router);
        admin::register_query_routes(drives.clone(), &mut router);
        exchange.register_admin_routes(&mut router);
        cluster.register_routes(&mut router);
        router.add_precondition(check_lease);
        exchange.register_peer_routes(&mut router);
        cluster.register_relay(&mut router);

        let sources = (drives, maintenance.clone());
        cluster.start_heartbeats(
            move || create_report(&sources.0, &sources.1),
            storage.subscribe(),
        );
        let confirmation_task = AbortOnDropHandle::new(tokio::spawn({
            let (exchange, client) = (exchange.clone(), cluster.client().clone());
            async move { exchange.renew_lease(&client).await }
        }));
        let handle_map = move |map: &ClusterMap| {
            exchange.apply_map(map);
            has_map.store(true, Ordering::Release);
        };
        let attachment = attach_services(
            cluster.clone(),
            metadata.clone(),
            maintenance.clone(),
            handle_map,
        );
        Ok(Self {
            server: RpcServer::start(listener, router),
            host,
            storage,
            cluster,
            metadata,
            maintenance,
            _attachment: AbortOnDropHandle::new(tokio::spawn(attachment)),
            _confirmation_task: confirmation_task,
            _mark_task: mark_task,
            _drive_retries: drive_retries,
        })
    }

    /// Waits until the node has joined the cluster.
    pub async fn wait_for_client(&self) -> ClusterClient {
        self.cluster.wait_for_client().await
    }

    pub fn local_address(&self) -> Address {
        self.server.local_address()
    }

    pub fn replica_host(&self) -> &Arc<ReplicaHost> {
        &self.host
    }

    pub fn storage(&self) -> &Arc<StorageService> {
        &self.storage
    }

    pub fn metadata(&self) -> &Arc<MetadataService> {
        &self.metadata
    }

    pub fn maintenance(&self) -> &Arc<MaintenanceService> {
        &self.maintenance
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.host.shutdown();
    }
}

/// Never returns. `handle_map` gets every cluster map, the first one before any service uses it.
async fn attach_services(
    cluster: Arc<ClusterService>,
    metadata: Arc<MetadataService>,
    maintenance: Arc<MaintenanceService>,
    handle_map: impl Fn(&ClusterMap),
) {
    cluster.wait_for_map().await;
    let follow_maps = async {
        let mut maps = cluster.client().watch_map();
        maps.mark_changed();
        while maps.changed().await.is_ok() {
            handle_map(&cluster.client().get_map());
        }
    };
    let attach = async {
        let client = cluster.wait_for_client().await;
        tracing::info!(map_version = client.get_map().version, "joined the cluster");
        metadata.attach_cluster(client.clone());
        maintenance.attach_cluster(client);
    };
    tokio::join!(biased; follow_maps, attach);
}

fn create_report(drives: &drives::StartedDrives, maintenance: &MaintenanceService) -> NodeReport {
    NodeReport {
        drives: drives.storage.list_reports(),
        drive_slots: drives.list_slots(),
        shards: maintenance.list_shard_reports(),
    }
}
