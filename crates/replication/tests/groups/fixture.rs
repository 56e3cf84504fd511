//! A cluster of replica hosts on a memory network and in-memory drives, and a key-value state machine.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{Address, ClusterId, GroupId, NodeId, Result, Role, ShardId, codec};
use shinglefs_replication::{
    Candidate, Group, GroupSet, GroupStatus, MarkBuffer, ReplicaHost, ReplicationConfig,
    StateMachine, create_replicas, initialize_group,
};
use shinglefs_rpc::{MemoryNetwork, Network, Router, RpcClient, RpcServer};
use shinglefs_zone::{
    DeviceGeometry, DriveKind, Emulator, TimingModel, ZonedDevice, load_or_create_label,
};
use tokio::time::{Instant, sleep};

pub const GROUP: GroupId = GroupId::Shard(ShardId(0));
pub const OTHER_GROUP: GroupId = GroupId::ClusterMap;
pub const SMALL_DRIVE: DeviceGeometry = DeviceGeometry {
    zone_count: 48,
    zone_size_bytes: 64 << 10,
    max_open_zone_count: 3,
};

thread_local! {
    /// Commands for this key have no effect, as in a release that applies the log differently.
    pub static IGNORED_KEY: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyValueState(pub imbl::OrdMap<u64, Bytes>);

impl StateMachine for KeyValueState {
    type Command = (u64, Bytes);
    /// The previous value.
    type Response = Option<Bytes>;

    fn new(_: GroupId) -> Self {
        Self(imbl::OrdMap::new())
    }

    fn apply(&mut self, _: u64, (key, value): Self::Command) -> Self::Response {
        if IGNORED_KEY.get() == Some(key) {
            return None;
        }
        self.0.insert(key, value)
    }

    fn is_needed_for_deletion((_, value): &Self::Command) -> bool {
        value.is_empty()
    }

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut pairs = self.0.into_iter();
        std::iter::from_fn(move || {
            let chunk: Vec<_> = pairs.by_ref().take(64).collect();
            (!chunk.is_empty()).then(|| codec::encode(&chunk))
        })
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        self.0.extend(codec::decode::<Vec<(u64, Bytes)>>(chunk)?);
        Ok(())
    }
}

pub struct Process {
    pub host: Arc<ReplicaHost>,
    pub groups: Arc<GroupSet<KeyValueState>>,
    /// The value of the node's suspend clock.
    pub suspend_duration: Arc<Mutex<Duration>>,
    server: RpcServer,
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub environment: Environment,
    pub drives: Vec<Emulator>,
    pub processes: BTreeMap<usize, Process>,
    pub candidates: Vec<Candidate>,
    /// The acknowledged content of each group.
    pub expected: BTreeMap<GroupId, imbl::OrdMap<u64, Bytes>>,
    pub admin: RpcClient,
    /// Applies to the nodes that start later.
    pub config: ReplicationConfig,
    pub geometry: DeviceGeometry,
    /// With seeds, the shards of the nodes that start later wait for a cluster map.
    pub seeds: Option<Vec<Address>>,
    pub log_marks: BTreeMap<usize, Arc<MarkBuffer>>,
}

pub fn get_name(node: usize) -> String {
    format!("storage{node}")
}

pub fn get_address(node: usize) -> Address {
    format!("storage{node}:1").into()
}

pub fn create_value(seed: u64, size_bytes: usize) -> Bytes {
    seed.to_le_bytes()
        .into_iter()
        .cycle()
        .take(size_bytes)
        .collect()
}

/// Polls `probe` until it returns a value. Panics after 60 s.
pub async fn wait_until<T>(description: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout: {description}");
        sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    /// Starts `node_count` nodes on tiny drives, and [`GROUP`] on the first five.
    pub async fn start(seed: u64, node_count: usize) -> Self {
        Self::start_with_geometry(seed, node_count, SMALL_DRIVE).await
    }

    pub async fn start_with_geometry(
        seed: u64,
        node_count: usize,
        geometry: DeviceGeometry,
    ) -> Self {
        let network = MemoryNetwork::new(seed);
        network.set_latency(Duration::ZERO..=Duration::from_millis(2));
        let mut cluster = Self {
            admin: RpcClient::new(network.create_host("admin", Role::Admin)),
            network,
            environment: Environment::from_seed(seed),
            drives: Vec::new(),
            processes: BTreeMap::new(),
            candidates: Vec::new(),
            expected: BTreeMap::new(),
            config: ReplicationConfig {
                replacement_grace: Duration::from_secs(30),
                ..Default::default()
            },
            geometry,
            seeds: None,
            log_marks: BTreeMap::new(),
        };
        for node in 0..node_count {
            cluster.drives.push(cluster.create_drive());
            cluster.candidates.push(Candidate {
                node: NodeId(node as u32),
                address: get_address(node),
                rack: None,
                is_available: true,
                is_in_maintenance: false,
                is_draining: false,
                is_evicted: false,
                replica_count: 0,
            });
            cluster.start_node(node).await;
        }
        cluster.publish_candidates();
        cluster.create_group(GROUP).await.unwrap();
        cluster
    }

    pub async fn create_group(&mut self, group: GroupId) -> Result<()> {
        let nodes: Vec<_> = self
            .candidates
            .iter()
            .map(|candidate| (candidate.node, candidate.address.clone()))
            .collect();
        self.expected.entry(group).or_default();
        initialize_group(
            &self.admin,
            group,
            &create_replicas(&self.admin, group, &nodes).await?,
        )
        .await
    }

    pub fn create_drive(&self) -> Emulator {
        Emulator::create_in_memory(
            self.geometry,
            Some(TimingModel::for_hard_disk(1)),
            self.environment.clone(),
        )
    }

    /// Restarts `node` on a blank drive of 16 zones, and waits until the first five nodes are healthy voters.
    pub async fn install_minimal_drive(&mut self, node: usize) {
        let geometry = DeviceGeometry {
            zone_count: 16,
            ..SMALL_DRIVE
        };
        self.crash_node(node).await;
        self.drives[node] = Emulator::create_in_memory(geometry, None, self.environment.clone());
        self.start_node(node).await;
        sleep(Duration::from_secs(4)).await;
        self.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }

    pub fn publish_candidates(&self) {
        for process in self.processes.values() {
            process.host.set_candidates(self.candidates.clone());
        }
    }

    pub async fn start_node(&mut self, node: usize) {
        let drive = Arc::new(self.drives[node].clone());
        load_or_create_label(
            &*drive,
            ClusterId(1),
            DriveKind::Metadata,
            &self.environment,
        )
        .await
        .unwrap();
        let network = self.network.create_host(&get_name(node), Role::Node);
        let config = ReplicationConfig {
            mark_storage: Some(self.log_marks.entry(node).or_default().clone()),
            ..self.config.clone()
        };
        let address = self.candidates[node].address.clone();
        let rpc = RpcClient::new(network.clone());
        let suspend_duration = Arc::<Mutex<Duration>>::default();
        let environment = self.environment.clone().with_suspend_clock({
            let suspend_duration = suspend_duration.clone();
            move || *suspend_duration.lock()
        });
        let host = ReplicaHost::open(
            drive,
            NodeId(node as u32),
            address.clone(),
            rpc,
            environment,
            config,
        );
        let host = host.await.unwrap();
        host.set_candidates(self.candidates.clone());
        if let Some(seeds) = &self.seeds {
            host.set_seeds(seeds.clone());
        }
        let mut router = Router::new();
        host.register_routes(&mut router);
        let server = RpcServer::start(network.listen(&address).await.unwrap(), router);
        self.processes.insert(
            node,
            Process {
                groups: host.serve_groups(|_| true),
                host,
                suspend_duration,
                server,
            },
        );
    }

    /// Cuts the node's power, so unflushed writes are torn.
    pub async fn crash_node(&mut self, node: usize) {
        self.kill_node(node).await;
        self.log_marks.remove(&node);
    }

    /// Like [`Self::crash_node`], but the host keeps its log mark.
    pub async fn kill_node(&mut self, node: usize) {
        let process = self.processes.remove(&node).unwrap();
        process.host.shutdown();
        self.drives[node].simulate_crash();
        self.network.reset_connections(&get_name(node));
        process.server.stop().await;
    }

    pub async fn crash_all_nodes(&mut self) {
        while let Some(&node) = self.processes.keys().next() {
            self.crash_node(node).await;
        }
    }

    pub fn get_status(&self, node: usize, group: GroupId) -> Option<GroupStatus> {
        self.processes[&node]
            .host
            .list_statuses()
            .into_iter()
            .find(|status| status.group == group)
    }

    /// Returns the leader with the highest term.
    pub fn find_leader(&self, group: GroupId) -> Option<(usize, Arc<Group<KeyValueState>>)> {
        let replicas = self
            .processes
            .iter()
            .filter_map(|(&node, process)| Some((node, process.groups.get(group).ok()?)));
        let leaders = replicas.filter_map(|(node, replica)| {
            Some((
                *replica.watch_leadership().borrow().as_ref()?,
                node,
                replica,
            ))
        });
        leaders
            .max_by_key(|(term, ..)| *term)
            .map(|(_, node, replica)| (node, replica))
    }

    pub async fn wait_for_leader(&self, group: GroupId) -> (usize, Arc<Group<KeyValueState>>) {
        wait_until("a leader is elected", || self.find_leader(group)).await
    }

    pub async fn list_followers(&self) -> Vec<usize> {
        let (leader, replica) = self.wait_for_leader(GROUP).await;
        replica
            .get_status()
            .voters
            .iter()
            .map(|node| node.0 as usize)
            .filter(|&node| node != leader)
            .collect()
    }

    /// Writes a new value to each of `keys`, 32 at a time, and retries transient errors.
    pub async fn write_keys(&mut self, group: GroupId, keys: std::ops::Range<u64>) {
        let commands: Vec<_> = keys
            .map(|key| (key, create_value(self.environment.generate_u64(), 200)))
            .collect();
        for batch in commands.chunks(32) {
            futures::future::join_all(
                batch
                    .iter()
                    .map(|command| self.propose_until_committed(group, command)),
            )
            .await;
        }
        self.expected.get_mut(&group).unwrap().extend(commands);
    }

    async fn propose_until_committed(&self, group: GroupId, command: &(u64, Bytes)) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while let Err(error) = self
            .wait_for_leader(group)
            .await
            .1
            .propose(command.clone())
            .await
        {
            assert!(error.is_transient() && Instant::now() < deadline, "{error}");
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits until `voters` are the group's healthy voters, have caught up and hold every acknowledged write.
    pub async fn verify_voters(&self, group: GroupId, voters: &[usize]) {
        let nodes: Vec<_> = voters.iter().map(|&node| NodeId(node as u32)).collect();
        wait_until("the voters are healthy", || {
            let status = self.find_leader(group)?.1.get_status();
            (status.voters == nodes
                && status.healthy_voter_count == nodes.len()
                && status.learners.is_empty())
            .then_some(())
        })
        .await;
        for node in voters {
            wait_until("a replica has every acknowledged write", || {
                let replica = self.processes[node].groups.get(group).ok()?;
                let is_complete = replica.read(|state| {
                    self.expected[&group]
                        .iter()
                        .all(|(key, value)| state.0.get(key) == Some(value))
                });
                (is_complete && !replica.get_status().is_recovering).then_some(())
            })
            .await;
        }
        for drive in &self.drives {
            assert_eq!(drive.get_statistics().rejected_write_count, 0);
        }
    }

    /// Checks that a linearizable read returns exactly the acknowledged writes.
    pub async fn verify_leader(&self, group: GroupId) {
        let (_, leader) = self.wait_for_leader(group).await;
        leader.confirm_leadership().await.unwrap();
        assert!(leader.read(|state| state.0 == self.expected[&group]));
    }
}
