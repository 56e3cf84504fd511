//! A cluster of production nodes and clients in one thread, with the controls to break it.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use parking_lot::Mutex;
use shinglefs_client::{Client, ClientConfig};
use shinglefs_cluster::{ClusterConfig, create_cluster};
use shinglefs_environment::Environment;
use shinglefs_node::{Node, NodeDrive, NodeOptions};
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use shinglefs_protocol::{Address, ClusterId, NodeId, Role};
use shinglefs_replication::{MarkBuffer, ReplicaHost};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{Link, MemoryNetwork, RpcClient};
use shinglefs_session::Sessions;
use shinglefs_zone::{DeviceGeometry, Emulator, TimingModel};
use tokio::task::JoinHandle;
use tracing::Level;
use tracing::dispatcher::{DefaultGuard, Dispatch};

use crate::audit::Auditor;
use crate::platform::drive::SimulatedDrive;
use crate::platform::executor::Process;
use crate::platform::network::ProcessNetwork;
use crate::platform::observer::Observer;
use crate::platform::write_history::WriteHistory;

const CLUSTER_ID: ClusterId = ClusterId(1);
const START_TIME_MS: u64 = 1_800_000_000_000;
/// How long a task may take that is awaited while the cluster is within its fault tolerance.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub node_count: usize,
    pub data_drives_per_node: usize,
    pub client_count: usize,
    pub shard_count: u16,
    pub data_geometry: DeviceGeometry,
    pub metadata_geometry: DeviceGeometry,
    pub max_network_latency_ms: u64,
    pub max_drive_latency_ms: u64,
    /// The service times of data drives, in addition to their random latency.
    pub data_drive_timing: Option<TimingModel>,
    pub metadata_drive_timing: Option<TimingModel>,
    /// Limits the payloads that each process sends and receives.
    pub link_bytes_per_second: Option<f64>,
    /// See [`Process::max_timer_delay_ms`].
    pub max_timer_delay_ms: u64,
    /// Whether a second copy of all blocks is kept, which [`Auditor::audit_segments`] needs.
    pub is_audited: bool,
    /// After this long, the columns and the voters of a silent node are replaced.
    pub lost_timeout: Duration,
    /// Replaces the default bandwidth of rebuilds that are not urgent.
    pub repair_bytes_per_second: Option<u64>,
    /// Replaces the default size of a node's read cache.
    pub read_cache_bytes: Option<u64>,
    /// Replaces the default scrub period.
    pub scrub_period: Option<Duration>,
    /// Makes the last changes to the options of each node.
    pub adjust_node_options: fn(&mut NodeOptions),
    pub client: ClientConfig,
    /// The limit of each client's pending mutations on a shard.
    pub window_size: u64,
    pub log_level: Option<Level>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 12,
            data_drives_per_node: 1,
            client_count: 2,
            shard_count: 2,
            data_geometry: DeviceGeometry {
                zone_count: 64,
                zone_size_bytes: 512 << 10,
                max_open_zone_count: 32,
            },
            metadata_geometry: DeviceGeometry {
                zone_count: 64,
                zone_size_bytes: 128 << 10,
                max_open_zone_count: 8,
            },
            max_network_latency_ms: 1,
            max_drive_latency_ms: 2,
            data_drive_timing: None,
            metadata_drive_timing: None,
            link_bytes_per_second: None,
            max_timer_delay_ms: 8,
            is_audited: true,
            lost_timeout: Duration::from_secs(600),
            repair_bytes_per_second: None,
            read_cache_bytes: None,
            scrub_period: None,
            adjust_node_options: |_| {},
            client: ClientConfig::default(),
            window_size: MAX_PENDING_MUTATION_COUNT,
            log_level: None,
        }
    }
}

/// A machine: a storage node, a client or the administrator's.
pub struct Host {
    pub name: String,
    /// A node's metadata drive, then its data drives.
    pub drives: Vec<Arc<SimulatedDrive>>,
    /// `None` after a crash.
    pub process: Option<Process>,
    pub wall_clock_offset_ms: Arc<AtomicI64>,
    log_mark: Arc<MarkBuffer>,
    role: Role,
    client: Option<Client>,
    pub(crate) replica_host: Arc<Mutex<Weak<ReplicaHost>>>,
}

/// Hosts are named by index: first the nodes, then the clients, then the administrator.
pub struct Cluster {
    pub options: ClusterOptions,
    pub hosts: Vec<Host>,
    pub network: MemoryNetwork,
    pub observer: Arc<Observer>,
    environment: Environment,
    history: Arc<Mutex<WriteHistory>>,
    auditor: Option<Auditor>,
    network_process: Process,
    _subscriber_guard: DefaultGuard,
}

impl Cluster {
    /// Returns once the cluster is healthy and every client is connected.
    pub fn start(seed: u64, options: ClusterOptions) -> Self {
        Self::start_hosts(seed, options, |_, _, _| {}, true)
    }

    /// Restarts an existing cluster. `fill_drive` gets each blank drive, after its node's index and
    /// its own.
    pub(crate) fn start_on_drives(
        seed: u64,
        options: ClusterOptions,
        fill_drive: impl Fn(usize, usize, &Emulator),
    ) -> Self {
        Self::start_hosts(seed, options, fill_drive, false)
    }

    fn start_hosts(
        seed: u64,
        options: ClusterOptions,
        fill_drive: impl Fn(usize, usize, &Emulator),
        is_new: bool,
    ) -> Self {
        let observer = Arc::new(Observer::new(options.log_level));
        let network = MemoryNetwork::new(seed);
        network.set_latency(Duration::ZERO..=Duration::from_millis(options.max_network_latency_ms));
        let mut cluster = Self {
            _subscriber_guard: tracing::dispatcher::set_default(&Dispatch::new(observer.clone())),
            network_process: Process::new("network".to_owned(), seed, observer.clone()),
            environment: Environment::new(seed, || UNIX_EPOCH),
            hosts: Vec::new(),
            history: Arc::default(),
            auditor: None,
            options,
            network,
            observer,
        };
        cluster.history.lock().are_blocks_discarded = !cluster.options.is_audited;
        for index in 0..cluster.options.node_count {
            cluster.add_host(format!("node-{index}"), Role::Node);
            let drive_indexes = 0..=cluster.options.data_drives_per_node;
            cluster.hosts[index].drives = drive_indexes
                .map(|drive_index| cluster.create_drive(index, drive_index))
                .collect();
            for (drive_index, drive) in cluster.hosts[index].drives.iter().enumerate() {
                fill_drive(index, drive_index, &drive.emulator);
            }
            cluster.start_node(index);
        }
        for index in 0..cluster.options.client_count {
            cluster.add_host(format!("client-{index}"), Role::Client);
        }
        cluster.add_host("admin".to_owned(), Role::Admin);
        cluster.connect_admin(is_new);
        for index in cluster.options.node_count..cluster.get_admin_index() {
            let task = cluster.start_client(index, async |client| client);
            cluster.hosts[index].client = Some(cluster.wait_for_task("connecting a client", task));
        }
        cluster
    }

    fn add_host(&mut self, name: String, role: Role) {
        let wall_clock_offset_ms = Arc::default();
        self.hosts.push(Host {
            name,
            role,
            wall_clock_offset_ms,
            drives: Vec::new(),
            process: None,
            client: None,
            replica_host: Arc::default(),
            log_mark: Arc::default(),
        });
    }

    /// Creates the filesystem first if `is_new`.
    fn connect_admin(&mut self, is_new: bool) {
        self.run_for(Duration::from_secs(1));
        let admin_index = self.get_admin_index();
        let (network, environment) = self.start_process(admin_index);
        let (seeds, shard_count) = (self.list_addresses(), self.options.shard_count);
        let parameters = self.get_parameters();
        let task = self.spawn_task(admin_index, async move {
            let nodes: Vec<_> = (0..).map(NodeId).zip(seeds.clone()).collect();
            let rpc = RpcClient::new(network);
            if is_new {
                create_cluster(&rpc, parameters, &nodes, shard_count)
                    .await
                    .expect("cluster creation");
            }
            ClusterClient::connect(rpc, seeds, environment).await
        });
        let admin = self.wait_for_task("creating the cluster", task);
        self.auditor = Some(Auditor::new(
            admin,
            self.history.clone(),
            self.observer.clone(),
        ));
    }

    pub fn get_parameters(&self) -> ClusterParameters {
        ClusterParameters {
            cluster: CLUSTER_ID,
            zone_size_bytes: self.options.data_geometry.zone_size_bytes,
        }
    }

    pub fn get_admin_index(&self) -> usize {
        self.hosts.len() - 1
    }

    fn list_addresses(&self) -> Vec<Address> {
        (0..self.options.node_count)
            .map(|index| format!("node-{index}:1").into())
            .collect()
    }

    /// Returns a blank drive for `Host::drives[drive_index]` of a node.
    pub fn create_drive(&self, node_index: usize, drive_index: usize) -> Arc<SimulatedDrive> {
        let options = &self.options;
        let (geometry, timing) = if drive_index == 0 {
            (options.metadata_geometry, options.metadata_drive_timing)
        } else {
            (options.data_geometry, options.data_drive_timing)
        };
        let environment = Environment::new(self.environment.generate_u64(), || UNIX_EPOCH);
        SimulatedDrive::new(
            geometry,
            timing,
            (node_index, drive_index),
            options.max_drive_latency_ms,
            environment,
            self.history.clone(),
        )
    }

    /// Replaces the host's process with an empty one, and reconnects the host to the network.
    fn start_process(&mut self, index: usize) -> (Arc<ProcessNetwork>, Environment) {
        let (host, observer) = (&mut self.hosts[index], self.observer.clone());
        tracing::info!(host = host.name, "starting a process");
        (host.process, host.client) = (None, None);
        self.network.reset_connections(&host.name);
        self.network.heal_host(&host.name);
        let mut process = Process::new(
            host.name.clone(),
            self.environment.generate_u64(),
            observer.clone(),
        );
        process.max_timer_delay_ms = self.options.max_timer_delay_ms;
        let network = Arc::new(ProcessNetwork {
            link: (self.options.link_bytes_per_second).map_or_else(Link::default, Link::new),
            host: self.network.create_host(&host.name, host.role),
            network_runtime: self.network_process.handle().clone(),
            process: process.state.clone(),
        });
        host.process = Some(process);
        let offset_ms = host.wall_clock_offset_ms.clone();
        let get_wall_time = move || {
            let time_ms = START_TIME_MS + observer.get_time_ms();
            UNIX_EPOCH
                + Duration::from_millis(
                    time_ms.saturating_add_signed(offset_ms.load(Ordering::Relaxed)),
                )
        };
        (
            network,
            Environment::new(self.environment.generate_u64(), get_wall_time),
        )
    }

    /// Starts the node on its current drives. A node that cannot start halts.
    pub fn start_node(&mut self, index: usize) {
        let (network, environment) = self.start_process(index);
        let seeds = self.list_addresses();
        let config = ClusterConfig::new(
            CLUSTER_ID,
            NodeId(index as u32),
            seeds[index].clone(),
            seeds,
        );
        let mut options = NodeOptions::new(config, self.options.data_geometry.zone_size_bytes);
        options.cluster.lost_timeout = self.options.lost_timeout;
        options.replication.replacement_grace = self.options.lost_timeout;
        options.replication.mark_storage = Some(self.hosts[index].log_mark.clone());
        if let Some(capacity_bytes) = self.options.read_cache_bytes {
            options.drive.read_cache = shinglefs_storage::ReadCache::new(capacity_bytes);
        }
        if let Some(period) = self.options.scrub_period {
            options.maintenance.scrub_period = period;
        }
        if let Some(rate) = self.options.repair_bytes_per_second {
            options.maintenance.repair_bytes_per_second = rate;
        }
        (self.options.adjust_node_options)(&mut options);
        let process = network.process.clone();
        let attach_drive = |(drive_index, drive): (usize, &Arc<SimulatedDrive>)| {
            let (name, drive, process) = (
                format!("drive-{drive_index}"),
                drive.clone(),
                process.clone(),
            );
            NodeDrive {
                name: name.clone(),
                open: Box::new(move || {
                    std::future::ready(drive.open_device(&name, process.clone())).boxed()
                }),
            }
        };
        let mut drives: Vec<_> = self.hosts[index]
            .drives
            .iter()
            .enumerate()
            .map(attach_drive)
            .collect();
        let replica_host = self.hosts[index].replica_host.clone();
        self.spawn_task(index, async move {
            match Node::start(
                options,
                network,
                drives.remove(0),
                drives,
                environment,
                |_| (),
            )
            .await
            {
                Ok(node) => {
                    *replica_host.lock() = Arc::downgrade(node.replica_host());
                    std::future::pending().await
                }
                Err(error) => tracing::warn!(%error, "the node cannot start"),
            }
            process.halt_after(0);
        });
    }

    /// Starts a new client process on the host, which connects and then calls `run`.
    pub fn start_client<F>(
        &mut self,
        index: usize,
        run: impl FnOnce(Client) -> F + Send + 'static,
    ) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send,
    {
        let (network, environment) = self.start_process(index);
        let (seeds, config) = (self.list_addresses(), self.options.client);
        let window_size = self.options.window_size;
        self.spawn_task(index, async move {
            let cluster = ClusterClient::connect(RpcClient::new(network), seeds, environment).await;
            let sessions = Sessions::with_window_size(cluster, window_size);
            run(Client::with_sessions(sessions, config)).await
        })
    }

    /// Ends the process. The drives keep their write caches, and peers see connections close.
    pub fn kill_process(&mut self, index: usize) {
        tracing::info!(host = self.hosts[index].name, "killing a process");
        self.hosts[index].process = None;
    }

    /// Ends the process, tears the drives' unflushed writes, and leaves the host silent.
    pub fn cut_power(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        tracing::info!(host = host.name, "cutting the power");
        self.network.isolate_host(&host.name);
        host.process = None;
        host.log_mark = Arc::default();
        host.drives.iter().for_each(|drive| drive.cut_power());
    }

    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        if let Some(process) = &mut self.hosts[index].process {
            process.is_paused = is_paused;
        }
    }

    /// Advances time by a millisecond. A process that has halted loses power.
    pub fn run_step(&mut self) {
        self.observer.advance_time();
        self.network_process.run_step();
        for index in 0..self.hosts.len() {
            if let Some(process) = &mut self.hosts[index].process {
                process.run_step_if_due();
                if process.state.is_halted() {
                    self.cut_power(index);
                }
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_step());
    }

    /// Panics unless `is_done` holds within [`PROGRESS_TIMEOUT`].
    pub fn wait_until(&mut self, description: &str, mut is_done: impl FnMut() -> bool) {
        for _ in 0..PROGRESS_TIMEOUT.as_millis() {
            if is_done() {
                return;
            }
            self.run_step();
        }
        panic!("no progress: {description} did not finish within {PROGRESS_TIMEOUT:?}");
    }

    pub fn spawn_task<F>(&self, index: usize, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let process = self.hosts[index].process.as_ref();
        process.expect("the host is running").handle().spawn(future)
    }

    pub fn wait_for_task<T>(&mut self, description: &str, task: JoinHandle<T>) -> T {
        self.wait_until(description, || task.is_finished());
        let result = task.now_or_never().expect("the task has finished");
        result.expect("the task's process is running")
    }

    /// Returns a client that [`Self::start`] connected. The first is 0.
    pub fn get_client(&self, client_index: usize) -> Client {
        let host = &self.hosts[self.options.node_count + client_index];
        host.client.clone().expect("the client was never restarted")
    }

    /// Starts `run` on the client of [`Self::get_client`].
    pub fn spawn_on_client<F>(
        &self,
        client_index: usize,
        run: impl FnOnce(Client) -> F,
    ) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let index = self.options.node_count + client_index;
        self.spawn_task(index, run(self.get_client(client_index)))
    }

    pub fn run_on_client<F>(
        &mut self,
        client_index: usize,
        run: impl FnOnce(Client) -> F,
    ) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let task = self.spawn_on_client(client_index, run);
        self.wait_for_task("a client's task", task)
    }

    pub(crate) fn list_leaders(&mut self) -> Vec<usize> {
        let status = self.run_on_admin(async |auditor| auditor.get_status().await);
        status
            .groups
            .iter()
            .filter_map(|group| Some(group.leader?.0 as usize))
            .collect()
    }

    pub fn get_auditor(&self) -> Auditor {
        self.auditor.clone().expect("the cluster has started")
    }

    /// Runs `run` to completion in the administrator's process, which no fault touches.
    pub fn run_on_admin<F>(&mut self, run: impl FnOnce(Auditor) -> F) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let task = self.spawn_task(self.get_admin_index(), run(self.get_auditor()));
        self.wait_for_task("the administrator's task", task)
    }
}
