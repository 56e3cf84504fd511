//! Seeded sequences of faults under load, with at most two failed nodes at a time.

use std::time::Duration;

use futures::future::join_all;
use shinglefs_zone::{DeviceStatistics, ZonedDevice};
use tokio::runtime::RngSeed;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

const SEED_COUNT: u64 = 12;
const ROUND_COUNT: u64 = 5;

/// Leaves proposals in flight, and records those that were acknowledged.
async fn write_for_random_duration(cluster: &mut Cluster, first_key: u64) {
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let duration = Duration::from_millis(cluster.environment.generate_u64() % 300);
    let expected = parking_lot::Mutex::new(cluster.expected.get_mut(&GROUP).unwrap());
    let writers = (0..4).map(async |writer| {
        for key in (first_key + writer..).step_by(4) {
            let value = create_value(key, 200);
            if leader.propose((key, value.clone())).await.is_err() {
                break;
            }
            expected.lock().insert(key, value);
        }
    });
    drop(timeout(duration, join_all(writers)).await);
}

/// Returns the simulated duration and the counters of the drives.
async fn run_faults(seed: u64) -> (Duration, Vec<DeviceStatistics>) {
    let start_time = Instant::now();
    let mut cluster = Cluster::start(seed, 5).await;
    for round in 0..ROUND_COUNT {
        let old_images: Vec<_> = cluster
            .drives
            .iter()
            .map(|drive| drive.copy_image())
            .collect();
        cluster.write_keys(GROUP, 0..200).await;
        write_for_random_duration(&mut cluster, (round + 1) << 32).await;
        let environment = cluster.environment.clone();
        let draw = |count: u64| (environment.generate_u64() % count) as usize;
        let first_node = draw(5);
        let failed_nodes = [first_node, (first_node + 1 + draw(4)) % 5];
        let is_power_cut = draw(3) == 0;
        if is_power_cut {
            cluster.crash_all_nodes().await;
        }
        let mut faults = Vec::new();
        for node in failed_nodes {
            let fault = draw(4);
            faults.push(fault);
            if fault != 0 && cluster.processes.contains_key(&node) {
                cluster.crash_node(node).await;
            }
            match fault {
                0 => cluster.network.isolate_host(&get_name(node)),
                1 => cluster.drives[node] = cluster.create_drive(),
                2 => cluster.drives[node].restore_image(&old_images[node]),
                _ => {}
            }
        }
        for node in 0..5 {
            if !cluster.processes.contains_key(&node) {
                sleep(Duration::from_millis(draw(1500) as u64)).await;
                cluster.start_node(node).await;
            }
        }
        // One of the three rebooted replicas that answer could be old, so the isolated node is needed.
        if is_power_cut && matches!(faults[..], [0, 0 | 1] | [1, 0]) {
            sleep(Duration::from_secs(30)).await;
            assert!(cluster.find_leader(GROUP).is_none());
            cluster.network.heal_partitions();
        }
        cluster.write_keys(GROUP, 100..250).await;
        cluster.network.heal_partitions();
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
        // A replacement voter is promoted shortly after it has caught up.
        sleep(Duration::from_secs(2)).await;
    }
    let statistics = cluster.drives.iter().map(|drive| drive.get_statistics());
    (start_time.elapsed(), statistics.collect())
}

fn run_seed(seed: u64) -> (Duration, Vec<DeviceStatistics>) {
    println!("seed {seed}");
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().unwrap().block_on(run_faults(seed))
}

#[test]
fn acknowledged_writes_survive_pairs_of_faults() {
    for seed in 0..SEED_COUNT {
        run_seed(seed);
    }
}

#[test]
fn equal_seeds_replay_exactly() {
    assert_eq!(run_seed(SEED_COUNT), run_seed(SEED_COUNT));
}
