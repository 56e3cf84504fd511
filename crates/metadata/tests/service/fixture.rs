//! A cluster of in-process nodes, and mounts that use its shards directly.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_cluster::{ClusterConfig, ClusterService, NodeReport, create_cluster};
use shinglefs_environment::Environment;
use shinglefs_metadata::{MetadataConfig, MetadataService, ShardLeader};
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::file::{
    Attributes, CreateInode, FileKind, RemoveEntry, RenameEntry, RenameMode,
};
use shinglefs_protocol::{Address, ClusterId, InodeId, NodeId, Result, Role, ShardId};
use shinglefs_replication::{ReplicaHost, ReplicationConfig};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{MemoryNetwork, Network, Router, RpcClient, RpcServer};
use shinglefs_session::{FoundEntry, Sessions};
use shinglefs_storage::{DriveConfig, DriveService, StorageService};
use shinglefs_zone::{DeviceGeometry, DriveKind, Emulator, TimingModel, load_or_create_label};
use tokio::time::{Instant, sleep};

pub const SHARD_COUNT: u16 = 3;
const NODE_COUNT: u32 = 6;
const PARAMETERS: ClusterParameters = ClusterParameters {
    cluster: ClusterId(7),
    zone_size_bytes: 1 << 20,
};
const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 128,
    zone_size_bytes: PARAMETERS.zone_size_bytes,
    max_open_zone_count: 16,
};

struct TestNode {
    address: Address,
    metadata: Arc<MetadataService>,
    storage: Arc<StorageService>,
    _server: RpcServer,
}

pub struct TestCluster {
    pub network: MemoryNetwork,
    pub environment: Environment,
    nodes: Vec<TestNode>,
}

async fn start_node(
    network: &MemoryNetwork,
    environment: &Environment,
    node: NodeId,
    address: Address,
    timing_model: Option<TimingModel>,
) -> TestNode {
    let create_drive = async |kind| {
        let device = Arc::new(Emulator::create_in_memory(
            GEOMETRY,
            timing_model,
            environment.clone(),
        ));
        let label = load_or_create_label(&*device, PARAMETERS.cluster, kind, environment)
            .await
            .unwrap();
        (device, label)
    };
    let endpoint = network.create_host(&address, Role::Node);
    let rpc = RpcClient::new(endpoint.clone());
    let (metadata_drive, _) = create_drive(DriveKind::Metadata).await;
    let replication_config = ReplicationConfig::default();
    let host = ReplicaHost::open(
        metadata_drive,
        node,
        address.clone(),
        rpc.clone(),
        environment.clone(),
        replication_config,
    );
    let host = host.await.unwrap();
    let storage = StorageService::new();
    let (data_drive, label) = create_drive(DriveKind::Data).await;
    let drive = DriveService::start(data_drive, label, DriveConfig::default())
        .await
        .unwrap();
    // These nodes have no maintenance service, which verifies drives and surveys shards.
    drive.take_findings();
    drive.finish_verification();
    storage.add_drive(drive);
    let config = ClusterConfig::new(PARAMETERS.cluster, node, address.clone(), list_seeds());
    let cluster = ClusterService::start(host.clone(), rpc, environment.clone(), config);
    let metadata =
        MetadataService::start(host.clone(), environment.clone(), MetadataConfig::default());
    let mut router = Router::new();
    host.register_routes(&mut router);
    storage.register_routes(&mut router);
    cluster.register_routes(&mut router);
    metadata.register_routes(&mut router);
    let server = RpcServer::start(endpoint.listen(&address).await.unwrap(), router);
    let services = (storage.clone(), metadata.clone());
    let create_report = move || NodeReport {
        drive_slots: Vec::new(),
        drives: services.0.list_reports(),
        shards: services
            .1
            .list_led_shards()
            .iter()
            .map(|leader| {
                let mut report = leader.get_report();
                report.maintenance.map_version = Some(u64::MAX);
                report
            })
            .collect(),
    };
    cluster.start_heartbeats(create_report, storage.subscribe());
    let service = metadata.clone();
    tokio::spawn(async move {
        service.attach_cluster(cluster.wait_for_client().await);
        // Dropping `cluster` would end the heartbeats.
        std::future::pending::<()>().await
    });
    TestNode {
        address,
        metadata,
        storage,
        _server: server,
    }
}

fn list_seeds() -> Vec<Address> {
    (0..NODE_COUNT)
        .map(|index| format!("node-{index}").into())
        .collect()
}

/// Polls `condition`, and returns how long it took to hold.
pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) -> Duration {
    let start = Instant::now();
    while !condition().await {
        assert!(
            start.elapsed() < Duration::from_secs(60),
            "the condition did not hold within 60 s"
        );
        sleep(Duration::from_millis(20)).await;
    }
    start.elapsed()
}

impl TestCluster {
    pub async fn start(seed: u64) -> Self {
        Self::start_with_timing(seed, None).await
    }

    pub async fn start_with_timing(seed: u64, timing_model: Option<TimingModel>) -> Self {
        let (network, environment) = (MemoryNetwork::new(seed), Environment::from_seed(seed));
        let members: Vec<_> = (0..).map(NodeId).zip(list_seeds()).collect();
        let mut nodes = Vec::new();
        for (node, address) in &members {
            nodes.push(
                start_node(&network, &environment, *node, address.clone(), timing_model).await,
            );
        }
        let admin = RpcClient::new(network.create_host("admin", Role::Admin));
        create_cluster(&admin, PARAMETERS, &members, SHARD_COUNT)
            .await
            .unwrap();
        // Drives register, and the leases that new leaders assume expire.
        sleep(Duration::from_secs(5)).await;
        Self {
            network,
            environment,
            nodes,
        }
    }

    /// The mount has the node role, so that tests can also make maintenance requests.
    pub async fn create_mount(&self, name: &str) -> Mount {
        let rpc = RpcClient::new(self.network.create_host(name, Role::Node));
        let cluster = ClusterClient::connect(rpc, list_seeds(), self.environment.clone()).await;
        Mount {
            sessions: Sessions::new(cluster.clone()),
            cluster,
        }
    }

    /// Returns the leader with the highest term, and its node's address.
    pub async fn find_leader(&self, shard: ShardId) -> (Arc<ShardLeader>, Address) {
        let find = || {
            let leaders = self.nodes.iter().flat_map(|node| {
                node.metadata
                    .list_led_shards()
                    .into_iter()
                    .map(|leader| (leader, node.address.clone()))
            });
            leaders
                .filter(|(leader, _)| leader.shard() == shard)
                .max_by_key(|(leader, _)| leader.term())
        };
        wait_until(async || find().is_some()).await;
        find().unwrap()
    }

    /// Isolates the leader of `shard` until another node leads it.
    pub async fn replace_leader(&self, shard: ShardId) {
        let (leader, address) = self.find_leader(shard).await;
        self.network.isolate_host(&address);
        wait_until(async || self.find_leader(shard).await.0.term() > leader.term()).await;
        self.network.heal_host(&address);
    }

    pub async fn count_inodes(&self) -> u64 {
        let mut inode_count = 0;
        for shard in 0..SHARD_COUNT {
            inode_count += self
                .find_leader(ShardId(shard))
                .await
                .0
                .get_report()
                .inode_count;
        }
        inode_count
    }

    pub fn sum_drive_reports(&self, get_value: impl Fn(&DriveReport) -> u32) -> u32 {
        self.nodes
            .iter()
            .flat_map(|node| node.storage.list_reports())
            .map(|report| get_value(&report))
            .sum()
    }
}

#[derive(Clone)]
pub struct Mount {
    pub cluster: ClusterClient,
    pub sessions: Sessions,
}

pub fn convert_name(name: &str) -> Bytes {
    Bytes::copy_from_slice(name.as_bytes())
}

/// Builds the creation of a directory on `directory_shard`, or else of a file.
pub fn build_create(parent: InodeId, name: &str, directory_shard: Option<u16>) -> CreateInode {
    CreateInode {
        parent,
        name: convert_name(name),
        kind: if directory_shard.is_some() {
            FileKind::Directory
        } else {
            FileKind::Regular
        },
        mode: 0o755,
        uid: 0,
        gid: 0,
        device_number: 0,
        symlink_target: Bytes::new(),
        handle_sequence: None,
        inode_shard: directory_shard.map(ShardId),
        umask: None,
    }
}

impl Mount {
    pub async fn create_directory(
        &self,
        parent: InodeId,
        name: &str,
        shard: u16,
    ) -> Result<InodeId> {
        Ok(self
            .sessions
            .mutate(build_create(parent, name, Some(shard)))
            .await?
            .attributes
            .inode)
    }

    pub async fn create_file(&self, parent: InodeId, name: &str) -> InodeId {
        self.sessions
            .mutate(build_create(parent, name, None))
            .await
            .unwrap()
            .attributes
            .inode
    }

    pub async fn look_up(&self, parent: InodeId, name: &str) -> Result<FoundEntry> {
        self.sessions
            .look_up(parent, &convert_name(name), false)
            .await
    }

    pub async fn get_attributes(&self, inode: InodeId) -> Result<Attributes> {
        self.sessions.leases().fetch_attributes(inode).await
    }

    pub async fn remove_entry(
        &self,
        parent: InodeId,
        name: &str,
        is_directory: bool,
    ) -> Result<()> {
        self.sessions
            .mutate(RemoveEntry {
                parent,
                name: convert_name(name),
                is_directory,
            })
            .await
            .map(drop)
    }

    pub async fn rename_entry(
        &self,
        source: (InodeId, &str),
        target: (InodeId, &str),
    ) -> Result<()> {
        let request = RenameEntry {
            source_parent: source.0,
            source_name: convert_name(source.1),
            target_parent: target.0,
            target_name: convert_name(target.1),
            mode: RenameMode::Replace,
        };
        self.sessions.mutate(request).await.map(drop)
    }
}
