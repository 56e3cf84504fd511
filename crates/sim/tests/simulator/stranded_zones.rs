//! Checkpoints beside unpaced churn on 12 nodes with timed drives, whose data does not fit on ten.

mod resumed_segments;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shinglefs_client::Client;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, InodeId};
use shinglefs_sim::files::{
    Path, create_directory_on, create_path, generate_content, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, TimingModel};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{get_log_level, get_seed};
use crate::restore::set_slowdown;

const FAULTY_NODES: [usize; 2] = [10, 11];
const STRIPE_BYTES: usize = 8 * BLOCK_PAYLOAD_BYTES;
/// Half a segment.
const FILE_BYTES: usize = 16 * STRIPE_BYTES;
/// 85% of the 228 segments.
const FILE_COUNT: u64 = 375;

/// Panics on an error, and on a write that exceeds `limit`.
#[derive(Clone)]
struct Writer {
    limit: Duration,
    durations: Arc<Mutex<Vec<Duration>>>,
}

impl Writer {
    async fn replace_file(&self, client: &Client, path: Path, length_bytes: usize) {
        let _ = remove_path(client, &path, false).await;
        let (start_time, content) = (Instant::now(), generate_content(0, length_bytes));
        let result = timeout(self.limit, write_file(client, &path, &content)).await;
        assert_eq!(result, Ok(Ok(())), "{path:?}, limit={:?}", self.limit);
        self.durations.lock().push(start_time.elapsed());
    }
}

/// Calls `inject_fault` in each of 100 seconds.
fn run_workload(limit: Duration, inject_fault: impl Fn(&mut Cluster, usize, u64)) {
    let options = ClusterOptions {
        data_drives_per_node: 2,
        shard_count: 1,
        data_geometry: DeviceGeometry {
            zone_count: 96,
            zone_size_bytes: 128 << 10,
            max_open_zone_count: 32,
        },
        data_drive_timing: Some(TimingModel::for_hard_disk(512)),
        max_drive_latency_ms: 0,
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(get_seed(), options);
    let writer = Writer {
        limit,
        durations: Arc::default(),
    };
    let [filler, churner, saver] = [(); 3].map(|()| writer.clone());
    let directory = cluster.run_on_client(0, async move |client| {
        for index in 0..FILE_COUNT {
            filler
                .replace_file(&client, create_path(InodeId::ROOT, index), FILE_BYTES)
                .await;
        }
        create_directory_on(&client, &create_path(InodeId::ROOT, "job"), 0).await
    });
    cluster.spawn_on_client(0, async move |client| {
        loop {
            let index = client.cluster().environment().generate_u64() % FILE_COUNT;
            churner
                .replace_file(&client, create_path(InodeId::ROOT, index), FILE_BYTES)
                .await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    cluster.spawn_on_client(1, async move |client| {
        loop {
            let save_rank =
                |rank| saver.replace_file(&client, create_path(directory, rank), 2 * STRIPE_BYTES);
            join_all((0..15).map(save_rank)).await;
            sleep(Duration::from_secs(2)).await;
        }
    });
    cluster.run_for(Duration::from_secs(12));
    writer.durations.lock().clear();
    for second in 0..100 {
        for node in FAULTY_NODES {
            inject_fault(&mut cluster, node, second);
        }
        cluster.run_for(Duration::from_secs(1));
    }
    let durations = writer.durations.lock();
    println!(
        "{} writes, the longest {:?}",
        durations.len(),
        durations.iter().max()
    );
    assert!(durations.len() > 200);
}

#[test]
fn writes_take_under_5_s_while_two_nodes_are_ten_times_slower() {
    run_workload(Duration::from_secs(5), |cluster, node, _| {
        set_slowdown(cluster, node, 10)
    });
}

#[test]
fn writes_take_under_20_s_while_two_nodes_flap() {
    run_workload(Duration::from_secs(20), |cluster, node, second| {
        cluster.set_paused(node, matches!(second % 12, 0..=2 | 4 | 7 | 8))
    });
}
