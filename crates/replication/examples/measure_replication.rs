//! Measures one group of five nodes in one process, over loopback TLS and drive files with the HDD
//! timing model. The drives are created under `TMPDIR`.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use shinglefs_environment::Environment;
use shinglefs_protocol::{Address, GroupId, NodeId, Role, codec};
use shinglefs_replication::{
    Group, GroupSet, ReplicaHost, ReplicationConfig, StateMachine, create_replicas,
    initialize_group,
};
use shinglefs_rpc::{
    Authority, Credentials, Encryption, Network, Router, RpcClient, RpcServer, TlsNetwork,
};
use shinglefs_zone::{DeviceGeometry, Emulator, TimingModel};
use tokio::time::{Instant, sleep};

const GROUP: GroupId = GroupId::ClusterMap;
const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 128,
    zone_size_bytes: 4 << 20,
    max_open_zone_count: 128,
};
const RUN_DURATION: Duration = Duration::from_secs(4);
const KEY_COUNT: u64 = 100_000;
const VALUE: Bytes = Bytes::from_static(&[7; 128]);

#[derive(Clone)]
struct Table(imbl::OrdMap<u64, Bytes>);

impl StateMachine for Table {
    type Command = (u64, Bytes);
    type Response = ();

    fn new(_: GroupId) -> Self {
        Self(imbl::OrdMap::new())
    }

    fn apply(&mut self, _: u64, (key, value): Self::Command) {
        self.0.insert(key, value);
    }

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut rows = self.0.into_iter().peekable();
        std::iter::from_fn(move || {
            rows.peek()?;
            Some(codec::encode(&Vec::from_iter(rows.by_ref().take(7000))))
        })
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> shinglefs_protocol::Result<()> {
        self.0.extend(codec::decode::<Vec<(u64, Bytes)>>(chunk)?);
        Ok(())
    }
}

struct Node {
    id: NodeId,
    address: Address,
    host: Arc<ReplicaHost>,
    groups: Arc<GroupSet<Table>>,
    _server: RpcServer,
}

async fn start_node(
    id: NodeId,
    directory: &Path,
    network: Arc<TlsNetwork>,
) -> Result<Node, Box<dyn Error>> {
    let environment = Environment::from_system();
    let path = directory.join(id.0.to_string());
    Emulator::create_file(&path, GEOMETRY)?;
    let drive = Arc::new(Emulator::open_file(
        &path,
        Some(TimingModel::for_hard_disk(1)),
        environment.clone(),
    )?);
    let listener = network.listen("127.0.0.1:0").await?;
    let address = listener.local_address();
    let host = ReplicaHost::open(
        drive,
        id,
        address.clone(),
        RpcClient::new(network),
        environment,
        ReplicationConfig::default(),
    )
    .await?;
    let mut router = Router::new();
    host.register_routes(&mut router);
    Ok(Node {
        id,
        address,
        groups: host.serve_groups(|_| true),
        host,
        _server: RpcServer::start(listener, router),
    })
}

async fn wait_for_leader(nodes: &[Node]) -> (usize, Arc<Group<Table>>) {
    loop {
        let mut groups = nodes
            .iter()
            .enumerate()
            .filter_map(|(index, node)| Some((index, node.groups.get(GROUP).ok()?)));
        if let Some(leader) = groups.find(|(_, group)| group.watch_leadership().borrow().is_some())
        {
            return leader;
        }
        sleep(Duration::from_millis(5)).await;
    }
}

async fn measure_calls(
    leader: &Arc<Group<Table>>,
    caller_count: u64,
    is_read: bool,
) -> Result<(), Box<dyn Error>> {
    let start_time = Instant::now();
    let callers = (0..caller_count).map(|caller| {
        let leader = leader.clone();
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while start_time.elapsed() < RUN_DURATION {
                let call_time = Instant::now();
                if is_read {
                    leader.confirm_leadership().await?;
                    tokio::task::coop::consume_budget().await;
                } else {
                    leader
                        .propose((
                            (caller + latencies.len() as u64 * caller_count) % KEY_COUNT,
                            VALUE,
                        ))
                        .await?;
                }
                latencies.push(call_time.elapsed());
            }
            Ok::<_, shinglefs_protocol::Error>(latencies)
        })
    });
    let mut latencies = try_join_all(callers)
        .await?
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?
        .concat();
    let rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let name = if is_read { "reads" } else { "proposals" };
    println!("{caller_count:5} callers: {rate:9.0} {name}/s, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

/// Returns the user and system time of this process.
fn read_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let status = procfs::process::Process::myself()?.stat()?;
    let tick_count = (status.utime + status.stime) as f64;
    Ok(Duration::from_secs_f64(
        tick_count / procfs::ticks_per_second() as f64,
    ))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let environment = Environment::from_system();
    let credentials = Authority::create("example", &environment)?.issue_credentials(
        "node",
        Role::Node,
        Credentials::DEFAULT_VALIDITY,
        &environment,
    )?;
    let network = Arc::new(TlsNetwork::new(&credentials, Encryption::default())?);
    let directory = tempfile::tempdir()?;
    let mut nodes =
        try_join_all((0..5).map(|id| start_node(NodeId(id), directory.path(), network.clone())))
            .await?;
    let rpc = RpcClient::new(network);
    let addresses: Vec<_> = nodes
        .iter()
        .map(|node| (node.id, node.address.clone()))
        .collect();
    initialize_group(
        &rpc,
        GROUP,
        &create_replicas(&rpc, GROUP, &addresses).await?,
    )
    .await?;

    let (index, leader) = wait_for_leader(&nodes).await;
    let cpu_time = read_cpu_time()?;
    sleep(RUN_DURATION).await;
    println!(
        "idle: {:.3} cores",
        (read_cpu_time()? - cpu_time).div_duration_f64(RUN_DURATION)
    );
    for caller_count in [1, 64, 512, 4096] {
        measure_calls(&leader, caller_count, false).await?;
    }
    measure_calls(&leader, 4, true).await?;
    println!("term after the load: {}", leader.get_status().term);

    nodes.remove(index).host.shutdown();
    let failure_time = Instant::now();
    wait_for_leader(&nodes).await.1.propose((0, VALUE)).await?;
    println!("failover: {:.2?}", failure_time.elapsed());
    Ok(())
}
