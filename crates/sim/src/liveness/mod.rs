//! One seed's check of liveness: with up to two slow or flapping nodes, every call succeeds in time.

mod faults;
mod workload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::cluster::{ClusterStatus, GetClusterStatus};
use shinglefs_routing::ClusterClient;
use shinglefs_zone::DeviceGeometry;
use tracing::Level;

use self::faults::PeriodicFault;
use self::workload::{FILE_BYTES, Workload};
use crate::files::{create_directory_on, create_path};
use crate::profile::choose_value;
use crate::{Cluster, ClusterOptions, Outcome};

const ROUND_COUNT: usize = 4;
/// The time without faults before the first round and after the last.
const QUIET_DURATION: Duration = Duration::from_secs(10);

/// Panics on the first error or stall. With `log_level`, prints all processes' logs to standard error.
pub fn run_liveness_seed(seed: u64, log_level: Option<Level>) -> Outcome {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let data_drives_per_node = generator.random_range(1..=2);
    let options = ClusterOptions {
        node_count: choose_value(&mut generator, &[12, 12, 16]),
        data_drives_per_node,
        shard_count: generator.random_range(1..=2),
        data_geometry: DeviceGeometry {
            zone_count: 128 / data_drives_per_node as u32,
            zone_size_bytes: 128 << 10,
            max_open_zone_count: 128,
        },
        max_drive_latency_ms: 4,
        read_cache_bytes: Some(0),
        log_level,
        ..ClusterOptions::default()
    };
    let fill_percent = choose_value(&mut generator, &[10, 50, 75, 85, 90]);
    let summary = format!("{} nodes, {fill_percent}% full", options.node_count);
    let description = Arc::new(Mutex::new(summary.clone()));
    let mut cluster = Cluster::start(seed, options);
    start_workloads(&mut cluster, fill_percent, &description);
    cluster.spawn_task(
        cluster.get_admin_index(),
        log_usage(cluster.get_auditor().cluster),
    );
    cluster.run_for(QUIET_DURATION);
    for round in 0..ROUND_COUNT {
        let faults = generate_faults(&mut cluster, &mut generator);
        tracing::info!(?faults, "starting a round of faults");
        *description.lock() = format!("{summary}, round {round}, {faults:?}");
        for elapsed_ms in 0..generator.random_range(10_000..25_000) {
            for fault in &faults {
                fault.update_fault(&mut cluster, elapsed_ms);
            }
            cluster.run_step();
        }
        faults
            .iter()
            .for_each(|fault| fault.end_fault(&mut cluster));
        // Delayed messages and commands complete, so that no more than two nodes are faulty.
        cluster.run_for(Duration::from_millis(generator.random_range(1000..4000)));
    }
    cluster.run_for(QUIET_DURATION);
    Outcome::from_cluster(&cluster)
}

async fn log_usage(cluster: ClusterClient) {
    while let Ok(ClusterStatus { usage, .. }) = cluster.call_map_leader(&GetClusterStatus).await {
        let empty_zones =
            (usage.nodes.iter()).map(|(node, space)| (node.0, space.empty_zone_count));
        tracing::info!(
            writable = usage.writable_segment_count,
            target = usage.target_writable_segment_count,
            open = usage.sum_shards(|shard| shard.open_segment_count),
            copied_bytes = usage.sum_shards(|shard| shard.cleaner_bytes_written),
            moved_bytes = usage.sum_shards(|shard| shard.repair_bytes_written),
            reclaimable_zones = usage.sum_shards(|shard| shard.maintenance.reclaimable_zone_count),
            slow_drives = usage.slow_drives.len(),
            empty_zones = ?BTreeMap::from_iter(empty_zones),
            "usage"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

fn start_workloads(cluster: &mut Cluster, fill_percent: u64, description: &Arc<Mutex<String>>) {
    let ClusterOptions {
        client_count,
        shard_count,
        node_count,
        ..
    } = cluster.options;
    let mut workloads = Vec::new();
    for index in 0..client_count {
        let (observer, description) = (cluster.observer.clone(), description.clone());
        let workload = cluster.run_on_client(index, async move |client| {
            let live_bytes =
                client.get_space_statistics().await.capacity_bytes * fill_percent / 100;
            let path = create_path(InodeId::ROOT, index);
            Workload {
                directory: create_directory_on(&client, &path, index as u16 % shard_count).await,
                file_count: live_bytes / (client_count * FILE_BYTES) as u64,
                client,
                observer,
                description,
            }
        });
        let task = cluster.spawn_task(node_count + index, workload.clone().create_files());
        workloads.push((workload, task));
    }
    cluster.wait_until("filling the cluster", || {
        workloads.iter().all(|(_, task)| task.is_finished())
    });
    // On a fuller cluster, the cleaner's copies provide the load.
    let writer_count = if fill_percent <= 50 { 8 } else { 1 };
    for (host, (workload, _)) in (node_count..).zip(workloads) {
        for writer in 0..writer_count {
            cluster.spawn_task(host, workload.clone().replace_files(writer));
        }
        cluster.spawn_task(host, workload.clone().read_files());
        cluster.spawn_task(host, workload.flush_records());
    }
}

/// Each of up to two faults hits a leader with a probability of at least one half.
fn generate_faults(cluster: &mut Cluster, generator: &mut ChaCha8Rng) -> Vec<PeriodicFault> {
    let leaders = cluster.list_leaders();
    let mut nodes = Vec::from_iter((0..2).map(|_| match generator.random() {
        true => choose_value(generator, &leaders),
        false => generator.random_range(0..cluster.options.node_count),
    }));
    nodes.dedup();
    nodes
        .into_iter()
        .map(|node| PeriodicFault::generate(generator, node))
        .collect()
}
