//! Checkpoints and restores on timed drives, under successive pairs of random faults (T2).

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, generate_content, write_file};
use shinglefs_sim::{Cluster, NodeFault, NodeFaultKind};
use tokio::task::JoinHandle;

use crate::fixture::{get_seed, wait_for_status};
use crate::restore::{MOUNT_COUNT, NODE_COUNT, RANK_BYTES, RANK_COUNT, start_cluster, start_ranks};

const MAX_CHECKPOINT_MS: u64 = 1500;
const MAX_RESTORE_MS: u64 = 2000;
/// A fault starts at most this long before the barrier, or during the first 400 ms after it.
const LEAD_MS: u64 = 3000;

fn generate_fault(generator: &mut ChaCha8Rng, node: usize) -> NodeFault {
    let exponent: f64 = generator.random();
    let scale_range = |min: f64, max: f64| (min * (max / min).powf(exponent)) as u64;
    let factor = scale_range(3.0, 400.0);
    let kinds = [
        NodeFaultKind::Kill,
        NodeFaultKind::Pause,
        NodeFaultKind::PowerLoss,
        NodeFaultKind::InboundPartition,
        NodeFaultKind::OutboundPartition,
        NodeFaultKind::PartitionFromMounts,
        NodeFaultKind::PartitionFromNodes,
        NodeFaultKind::SlowLink {
            delay_ms: 2 * factor,
        },
        NodeFaultKind::SlowDataDrives {
            factor: factor as u16,
        },
        NodeFaultKind::SlowMetadataDrive {
            delay_ms: 2 * factor,
        },
        NodeFaultKind::Flap {
            period_ms: scale_range(100.0, 10_000.0),
        },
    ];
    let start_ms = match generator.random() {
        true => generator.random_range(0..LEAD_MS),
        false => LEAD_MS + generator.random_range(0..400),
    };
    NodeFault {
        kind: *kinds.choose(generator).unwrap(),
        node,
        start_ms,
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
    let faults = Vec::from_iter(nodes.iter().map(|&node| generate_fault(generator, node)));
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
