//! Nodes with real replication and cluster services, scripted drive reports, and stateless shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_cluster::{ClusterConfig, ClusterService, NodeReport, create_cluster};
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{
    AdminAction, ChangeCluster, ChangeEffect, ClusterParameters, ClusterStatus, GetClusterStatus,
    Health, ShardReport,
};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::maintenance::{DriveDependency, FindDependentSegment};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{Address, ClusterId, DriveId, GroupId, NodeId, Result, Role, ShardId};
use shinglefs_replication::{GroupSet, MarkBuffer, ReplicaHost, ReplicationConfig, StateMachine};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{MemoryNetwork, Network, Router, RpcClient, RpcServer};
use shinglefs_zone::{DeviceGeometry, DriveKind, Emulator, load_or_create_label};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub const PARAMETERS: ClusterParameters = ClusterParameters {
    cluster: ClusterId(7),
    zone_size_bytes: 1 << 20,
};
pub const LOST_TIMEOUT: Duration = Duration::from_secs(20);
const METADATA_GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 64,
    zone_size_bytes: 256 << 10,
    max_open_zone_count: 8,
};
const WAIT_TIMEOUT: Duration = Duration::from_secs(240);

/// Returns the index of the node that executed it.
#[derive(Serialize, Deserialize)]
pub struct IdentifyLeader {
    pub shard: ShardId,
}

shinglefs_protocol::define_queries! {
    999: IdentifyLeader => u32, Client, |request| request.shard;
}

#[derive(Clone)]
struct EmptyShard;

impl StateMachine for EmptyShard {
    type Command = ();
    type Response = ();

    fn new(_: GroupId) -> Self {
        Self
    }

    fn apply(&mut self, _: u64, (): ()) {}

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        std::iter::empty()
    }

    fn restore_chunk(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// What the nodes report and how their shards answer.
#[derive(Default)]
pub struct Script {
    pub drives: BTreeMap<u32, Vec<DriveReport>>,
    pub shard_report: ShardReport,
    /// Replaces `MaintenanceReport::map_version`, which is otherwise always current.
    pub survey_version: Option<Option<u64>>,
    pub segments: Vec<Segment>,
    pub reply_delay: Duration,
    pub executed_request_count: u32,
}

struct RunningNode {
    host: Arc<ReplicaHost>,
    server: RpcServer,
    _service: Arc<ClusterService>,
}

pub struct TestCluster {
    pub network: MemoryNetwork,
    pub script: Arc<Mutex<Script>>,
    pub admin: RpcClient,
    pub rack_count: u32,
    environment: Environment,
    metadata_drives: BTreeMap<u32, Arc<Emulator>>,
    log_marks: BTreeMap<u32, Arc<MarkBuffer>>,
    nodes: BTreeMap<u32, RunningNode>,
    client: Option<ClusterClient>,
}

pub fn get_address(index: u32) -> Address {
    format!("node-{index}").into()
}

pub fn list_nodes(node_count: u32) -> Vec<(NodeId, Address)> {
    (0..node_count)
        .map(|index| (NodeId(index), get_address(index)))
        .collect()
}

pub fn create_drive_report(id: u64) -> DriveReport {
    DriveReport {
        drive: DriveId(id),
        zone_count: 1000,
        zone_size_bytes: PARAMETERS.zone_size_bytes,
        empty_zone_count: 900,
        reserved_zone_count: 15,
        foreground_open_zone_limit: 100,
        ..DriveReport::default()
    }
}

pub fn find_leader(status: &ClusterStatus, group: GroupId) -> u32 {
    let report = status.groups.iter().find(|report| report.group == group);
    report.unwrap().leader.unwrap().0
}

impl TestCluster {
    pub fn new() -> Self {
        let network = MemoryNetwork::new(1);
        Self {
            admin: RpcClient::new(network.create_host("admin", Role::Admin)),
            network,
            script: Arc::default(),
            rack_count: 0,
            environment: Environment::from_seed(1),
            log_marks: BTreeMap::new(),
            metadata_drives: BTreeMap::new(),
            nodes: BTreeMap::new(),
            client: None,
        }
    }

    pub async fn start(node_count: u32, shard_count: u16) -> Self {
        let mut cluster = Self::new();
        cluster.start_nodes(0..node_count).await;
        cluster
            .create_cluster(node_count, shard_count)
            .await
            .unwrap();
        cluster
    }

    pub async fn create_cluster(&mut self, node_count: u32, shard_count: u16) -> Result<()> {
        create_cluster(
            &self.admin,
            PARAMETERS,
            &list_nodes(node_count),
            shard_count,
        )
        .await?;
        self.client = Some(self.connect((0..node_count).collect()).await);
        Ok(())
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = u32>) {
        for index in indexes {
            self.start_node_as(index, NodeId(index)).await;
        }
    }

    /// The node has drives `100 * index` and `100 * index + 1`, and nodes 0 and 1 as its seeds.
    pub async fn start_node_as(&mut self, index: u32, node: NodeId) {
        let (address, environment) = (get_address(index), self.environment.clone());
        let device = self.metadata_drives.entry(index).or_insert_with(|| {
            Arc::new(Emulator::create_in_memory(
                METADATA_GEOMETRY,
                None,
                environment.clone(),
            ))
        });
        load_or_create_label(
            &**device,
            PARAMETERS.cluster,
            DriveKind::Metadata,
            &environment,
        )
        .await
        .unwrap();
        let network = self.network.create_host(&address, Role::Node);
        let rpc = RpcClient::new(network.clone());
        let replication = ReplicationConfig {
            replacement_grace: LOST_TIMEOUT,
            mark_storage: Some(self.log_marks.entry(index).or_default().clone()),
            ..ReplicationConfig::default()
        };
        let host = ReplicaHost::open(
            device.clone(),
            node,
            address.clone(),
            rpc.clone(),
            environment.clone(),
            replication,
        )
        .await
        .unwrap();
        let shards = host.serve_groups::<EmptyShard>(|group| group != GroupId::ClusterMap);
        let config = ClusterConfig {
            rack: index
                .checked_rem(self.rack_count)
                .map(|rack| format!("rack-{rack}")),
            lost_timeout: LOST_TIMEOUT,
            ..ClusterConfig::new(
                PARAMETERS.cluster,
                node,
                address.clone(),
                vec![get_address(0), get_address(1)],
            )
        };
        let service = ClusterService::start(host.clone(), rpc, environment, config);
        let mut router = Router::new();
        host.register_routes(&mut router);
        service.register_routes(&mut router);
        self.add_shard_routes(&mut router, &shards, index);
        let server = RpcServer::start(network.listen(&address).await.unwrap(), router);

        let drives = (0..2).map(|offset| create_drive_report(u64::from(100 * index + offset)));
        self.script
            .lock()
            .drives
            .entry(index)
            .or_insert_with(|| drives.collect());
        let script = self.script.clone();
        let create_report = move || {
            let script = script.lock();
            let led_shards = shards
                .list()
                .into_iter()
                .filter_map(|group| match group.id() {
                    GroupId::Shard(shard) if group.watch_leadership().borrow().is_some() => {
                        let mut report = script.shard_report.clone();
                        (report.shard, report.maintenance.map_version) =
                            (shard, script.survey_version.unwrap_or(Some(u64::MAX)));
                        Some(report)
                    }
                    _ => None,
                });
            NodeReport {
                drive_slots: Vec::new(),
                drives: script.drives[&index].clone(),
                shards: led_shards.collect(),
            }
        };
        service.start_heartbeats(create_report, watch::channel(()).1);
        self.nodes.insert(
            index,
            RunningNode {
                host,
                server,
                _service: service,
            },
        );
    }

    fn add_shard_routes(
        &self,
        router: &mut Router,
        shards: &Arc<GroupSet<EmptyShard>>,
        index: u32,
    ) {
        let (shards, script) = (shards.clone(), self.script.clone());
        router.add(move |request: IdentifyLeader| {
            let (group, script) = (shards.get(GroupId::Shard(request.shard)), script.clone());
            async move {
                group?.confirm_leadership().await?;
                script.lock().executed_request_count += 1;
                let delay = script.lock().reply_delay;
                sleep(delay).await;
                Ok(index)
            }
        });
        let script = self.script.clone();
        router.add(move |request: FindDependentSegment| {
            let dependency = (script.lock().segments.iter())
                .find(|segment| segment.layout.columns[0].drive == request.drive)
                .map(|segment| DriveDependency::PendingMove(segment.layout.id));
            std::future::ready(Ok(dependency))
        });
    }

    pub async fn stop_node(&mut self, index: u32) {
        let node = self.nodes.remove(&index).unwrap();
        node.host.shutdown();
        node.server.stop().await;
        self.network.reset_connections(&get_address(index));
    }

    /// Replaces all drives of a stopped node with blank ones.
    pub fn wipe_node(&mut self, index: u32) {
        self.metadata_drives.remove(&index);
        for drive in self.script.lock().drives.get_mut(&index).unwrap() {
            drive.drive.0 += 10;
        }
    }

    pub fn count_replicas(&self) -> usize {
        self.nodes
            .values()
            .map(|node| node.host.list_statuses().len())
            .sum()
    }

    pub fn has_log(&self, group: GroupId) -> bool {
        let mut statuses = self
            .nodes
            .values()
            .flat_map(|node| node.host.list_statuses());
        statuses.any(|status| status.group == group && !status.voters.is_empty())
    }

    pub async fn connect(&self, seeds: Vec<u32>) -> ClusterClient {
        let rpc = RpcClient::new(self.network.create_host("client", Role::Node));
        let seeds = seeds.into_iter().map(get_address).collect();
        let connection = ClusterClient::connect(rpc, seeds, self.environment.clone());
        timeout(WAIT_TIMEOUT, connection).await.unwrap()
    }

    pub fn client(&self) -> &ClusterClient {
        self.client.as_ref().unwrap()
    }

    pub async fn get_status(&self) -> ClusterStatus {
        let status = self.client().call_map_leader(&GetClusterStatus);
        timeout(WAIT_TIMEOUT, status).await.unwrap().unwrap()
    }

    pub async fn wait_for_status(
        &self,
        condition: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let status = self.get_status().await;
            if condition(&status) {
                return status;
            }
            assert!(
                Instant::now() < deadline,
                "timed out with {:?} and {:?}",
                status.problems,
                status.groups
            );
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn wait_until_healthy(&self) -> ClusterStatus {
        self.wait_for_status(|status| status.health == Health::Healthy)
            .await
    }

    pub async fn run_admin_action(
        &self,
        action: AdminAction,
        is_dry_run: bool,
    ) -> Result<ChangeEffect> {
        self.client()
            .call_map_leader(&ChangeCluster { action, is_dry_run })
            .await
    }

    /// Returns the index of the node that served the request.
    pub async fn call_shard(&self, shard: u16) -> u32 {
        let request = IdentifyLeader {
            shard: ShardId(shard),
        };
        timeout(WAIT_TIMEOUT, self.client().call_shard(&request))
            .await
            .unwrap()
            .unwrap()
    }
}

/// Returns the difference between the most and the least frequent of nodes `0..node_count`.
pub fn compute_spread(nodes: impl Iterator<Item = NodeId> + Clone, node_count: u32) -> usize {
    let counts: BTreeSet<usize> = (0..node_count)
        .map(|index| nodes.clone().filter(|node| node.0 == index).count())
        .collect();
    counts.last().unwrap() - counts.first().unwrap()
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T>, expected_reason: &str) {
    let error = result.unwrap_err();
    assert!(
        !error.is_transient() && error.to_string().contains(expected_reason),
        "{error}"
    );
}
