//! Checkpoints and restores on timed drives, under successive pairs of random faults (T2).

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::InodeId;
use shinglefs_sim::Cluster;
use shinglefs_sim::files::{create_path, generate_content, write_file};
use tokio::task::JoinHandle;

use crate::fixture::{get_seed, wait_for_status};
use crate::restore::{
    MOUNT_COUNT, NODE_COUNT, RANK_BYTES, RANK_COUNT, set_slowdown, start_cluster, start_ranks,
};

const MAX_CHECKPOINT_MS: u64 = 1500;
const MAX_RESTORE_MS: u64 = 2000;
/// A fault starts at most this long before the barrier, or during the first 400 ms after it.
const LEAD_MS: u64 = 3000;

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    Kill,
    Pause,
    PowerLoss,
    InboundPartition,
    OutboundPartition,
    PartitionFromMounts,
    PartitionFromNodes,
    SlowLink { delay_ms: u64 },
    SlowDataDrives { factor: u16 },
    SlowMetadataDrive { delay_ms: u64 },
    Flap { period_ms: u64 },
}

#[derive(Clone, Copy, Debug)]
struct NodeFault {
    kind: FaultKind,
    node: usize,
    start_ms: u64,
}

impl NodeFault {
    fn generate(generator: &mut ChaCha8Rng, node: usize) -> Self {
        let exponent: f64 = generator.random();
        let scale_range = |min: f64, max: f64| (min * (max / min).powf(exponent)) as u64;
        let factor = scale_range(3.0, 400.0);
        let kinds = [
            FaultKind::Kill,
            FaultKind::Pause,
            FaultKind::PowerLoss,
            FaultKind::InboundPartition,
            FaultKind::OutboundPartition,
            FaultKind::PartitionFromMounts,
            FaultKind::PartitionFromNodes,
            FaultKind::SlowLink {
                delay_ms: 2 * factor,
            },
            FaultKind::SlowDataDrives {
                factor: factor as u16,
            },
            FaultKind::SlowMetadataDrive {
                delay_ms: 2 * factor,
            },
            FaultKind::Flap {
                period_ms: scale_range(100.0, 10_000.0),
            },
        ];
        let start_ms = match generator.random() {
            true => generator.random_range(0..LEAD_MS),
            false => LEAD_MS + generator.random_range(0..400),
        };
        Self {
            kind: *kinds.choose(generator).unwrap(),
            node,
            start_ms,
        }
    }

    fn update_fault(self, cluster: &mut Cluster, elapsed_ms: u64) {
        let (Self { node, kind, .. }, Some(age_ms)) = (self, elapsed_ms.checked_sub(self.start_ms))
        else {
            return;
        };
        let (host, network) = (&cluster.hosts[node], &cluster.network);
        let list_peers = |prefix| {
            let names = cluster.hosts.iter().map(|peer| &peer.name);
            names.filter(move |name| **name != host.name && name.starts_with(prefix))
        };
        match kind {
            FaultKind::Flap { period_ms } => {
                cluster.set_paused(node, age_ms % period_ms < period_ms / 2)
            }
            _ if age_ms > 0 => {}
            FaultKind::Kill => cluster.kill_process(node),
            FaultKind::Pause => cluster.set_paused(node, true),
            FaultKind::PowerLoss => cluster.cut_power(node),
            FaultKind::InboundPartition => {
                list_peers("").for_each(|peer| network.partition_one_way(peer, &host.name))
            }
            FaultKind::OutboundPartition => {
                list_peers("").for_each(|peer| network.partition_one_way(&host.name, peer))
            }
            FaultKind::PartitionFromMounts => {
                list_peers("client").for_each(|peer| network.partition_hosts(&host.name, peer))
            }
            FaultKind::PartitionFromNodes => {
                list_peers("node").for_each(|peer| network.partition_hosts(&host.name, peer))
            }
            FaultKind::SlowLink { delay_ms } => {
                network.set_host_delay(&host.name, Duration::from_millis(delay_ms))
            }
            FaultKind::SlowDataDrives { factor } => set_slowdown(cluster, node, factor),
            FaultKind::SlowMetadataDrive { delay_ms } => {
                host.drives[0].pending_faults.lock().extra_latency_ms = delay_ms
            }
        }
    }

    fn end_fault(self, cluster: &mut Cluster) {
        let host = &cluster.hosts[self.node];
        host.drives[0].pending_faults.lock().extra_latency_ms = 0;
        cluster.network.heal_host(&host.name);
        cluster.network.set_host_delay(&host.name, Duration::ZERO);
        set_slowdown(cluster, self.node, 1);
        match host.process {
            Some(_) => cluster.set_paused(self.node, false),
            None => cluster.start_node(self.node),
        }
    }
}

fn start_savers(cluster: &mut Cluster, first_name: usize) -> Vec<JoinHandle<()>> {
    Vec::from_iter((0..RANK_COUNT).map(|rank| {
        cluster.spawn_on_client(rank % MOUNT_COUNT, async move |client| {
            let path = create_path(InodeId::ROOT, first_name + rank);
            let content = generate_content((first_name + rank) as u64, RANK_BYTES);
            write_file(&client, &path, &content).await.unwrap();
        })
    }))
}

/// Each fault hits a leader with a probability of at least one half. Returns the violation, if any.
fn run_faulty_round(
    cluster: &mut Cluster,
    generator: &mut ChaCha8Rng,
    limit_ms: u64,
    start_tasks: impl Fn(&mut Cluster) -> Vec<JoinHandle<()>>,
) -> Option<String> {
    let groups = wait_for_status(cluster, |status| status.problems.is_empty()).groups;
    let leaders = Vec::from_iter(groups.iter().map(|group| group.leader.unwrap().0 as usize));
    let mut nodes = Vec::from_iter((0..2).map(|_| match generator.random() {
        true => *leaders.choose(generator).unwrap(),
        false => generator.random_range(0..NODE_COUNT),
    }));
    nodes.dedup();
    let faults = Vec::from_iter(
        nodes
            .iter()
            .map(|&node| NodeFault::generate(generator, node)),
    );
    let (mut tasks, mut elapsed_ms) = (Vec::new(), 0);
    while elapsed_ms <= LEAD_MS || !tasks.iter().all(JoinHandle::is_finished) {
        assert!(elapsed_ms < 60_000, "no progress under {faults:?}");
        if elapsed_ms == LEAD_MS {
            tracing::info!(?faults, "starting the ranks");
            tasks = start_tasks(cluster);
        }
        for fault in &faults {
            fault.update_fault(cluster, elapsed_ms);
        }
        cluster.run_step();
        elapsed_ms += 1;
    }
    for task in tasks {
        cluster.wait_for_task("a rank", task);
    }
    faults.iter().for_each(|fault| fault.end_fault(cluster));
    cluster.run_for(Duration::from_secs(5));
    let duration_ms = elapsed_ms - LEAD_MS;
    let result =
        format!("limit_ms={limit_ms} duration_ms={duration_ms} leaders={leaders:?} {faults:?}");
    println!("{result}");
    (duration_ms > limit_ms).then_some(result)
}

#[test]
fn checkpoints_and_restores_keep_their_limits_under_pairs_of_faults() {
    let seed = get_seed();
    let (mut cluster, mut generator) = (start_cluster(seed), ChaCha8Rng::seed_from_u64(seed));
    let mut violations = Vec::new();
    for first_name in (0..5).map(|round| round * RANK_COUNT) {
        violations.extend(run_faulty_round(
            &mut cluster,
            &mut generator,
            MAX_CHECKPOINT_MS,
            |cluster| start_savers(cluster, first_name),
        ));
        violations.extend(run_faulty_round(
            &mut cluster,
            &mut generator,
            MAX_RESTORE_MS,
            |cluster| start_ranks(cluster, |rank| vec![(first_name + rank, 0..RANK_BYTES)]),
        ));
    }
    assert!(violations.is_empty(), "{violations:#?}");
}
