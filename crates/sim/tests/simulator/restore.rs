//! Restores on timed drives: 1/16 of the deployment, with sizes divided by 256.

mod hot_files;
mod paced_readers;
mod selective_reads;
mod small_files;

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_client::{Access, Client, ClientConfig, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_sim::files::{
    create_path, generate_content, list_directory, open_path, read_to_end, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, Fault, TimingModel, ZonedDevice};
use tokio::task::JoinHandle;

use crate::fixture::{get_log_level, measure_duration, wait_for_status};

const SCALE: usize = 256;
pub const NODE_COUNT: usize = 20;
pub const MOUNT_COUNT: usize = 4;
pub const RANK_COUNT: usize = 32;
pub const RANK_BYTES: usize = 224 * READ_BYTES;
const READ_BYTES: usize = (1 << 20) / SCALE;

/// A file's name, which also selects its content, and a range in it.
type Slice = (usize, Range<usize>);

pub fn start_cluster(seed: u64) -> Cluster {
    Cluster::start(seed, create_options())
}

fn create_options() -> ClusterOptions {
    ClusterOptions {
        node_count: NODE_COUNT,
        data_drives_per_node: 6,
        client_count: MOUNT_COUNT,
        shard_count: 1,
        data_geometry: DeviceGeometry {
            zone_count: 64,
            zone_size_bytes: (256 << 20) / SCALE as u64,
            max_open_zone_count: 32,
        },
        data_drive_timing: Some(TimingModel::for_hard_disk(SCALE as u32)),
        max_drive_latency_ms: 0,
        max_network_latency_ms: 0,
        log_level: get_log_level(),
        read_cache_bytes: Some((256 << 20) / SCALE as u64),
        client: ClientConfig {
            write_buffer_bytes: (2432 << 20) / SCALE,
            read_buffer_bytes: (3072 << 20) / SCALE,
        },
        ..ClusterOptions::default()
    }
}

/// Writes the files `names` at once, and in equal parts from all mounts.
fn save_files(cluster: &mut Cluster, names: Range<usize>, size_bytes: usize) {
    let names = Vec::from_iter(names);
    let parts = names.chunks(names.len().div_ceil(MOUNT_COUNT)).enumerate();
    let tasks = Vec::from_iter(parts.map(|(mount, names)| {
        let names = names.to_vec();
        cluster.spawn_on_client(mount, async move |client| {
            let save_file = async |name: usize| {
                let content = generate_content(name as u64, size_bytes);
                write_file(&client, &create_path(InodeId::ROOT, name), &content)
                    .await
                    .unwrap();
            };
            join_all(names.into_iter().map(save_file)).await;
        })
    }));
    for task in tasks {
        cluster.wait_for_task("a save", task);
    }
    cluster.run_for(Duration::from_secs(1));
}

async fn verify_slice(client: &Client, (name, range): Slice) {
    let path = create_path(InodeId::ROOT, name);
    let file = open_path(client, &path).await.unwrap().unwrap();
    let expected = generate_content(name as u64, range.end);
    for offset in range.step_by(READ_BYTES) {
        let content = file.read(offset as u64, READ_BYTES).await.unwrap().concat();
        assert!(content == expected[offset..offset + READ_BYTES]);
    }
    file.close().await.unwrap();
}

/// Starts ranks that each read their slices in turn.
pub fn start_ranks(
    cluster: &mut Cluster,
    list_slices: impl Fn(usize) -> Vec<Slice>,
) -> Vec<JoinHandle<()>> {
    Vec::from_iter((0..RANK_COUNT).map(|rank| {
        let slices = list_slices(rank);
        cluster.spawn_on_client(rank * MOUNT_COUNT / RANK_COUNT, async move |client| {
            for slice in slices {
                verify_slice(&client, slice).await;
            }
        })
    }))
}

fn count_read_bytes(cluster: &Cluster) -> u64 {
    let drives = cluster
        .hosts
        .iter()
        .flat_map(|host| host.drives.iter().skip(1));
    drives
        .map(|drive| drive.emulator.get_statistics().read_bytes)
        .sum()
}

/// Returns the milliseconds of the restore. Calls `inject_faults` in each of them.
fn restore_slices(
    cluster: &mut Cluster,
    list_slices: impl Fn(usize) -> Vec<Slice>,
    inject_faults: impl Fn(&mut Cluster, u64),
) -> u64 {
    let tasks = start_ranks(cluster, list_slices);
    let mut elapsed_ms = 0;
    while elapsed_ms < 60_000 && !tasks.iter().all(JoinHandle::is_finished) {
        inject_faults(cluster, elapsed_ms);
        cluster.run_step();
        elapsed_ms += 1;
    }
    for task in tasks {
        cluster.wait_for_task("a rank", task);
    }
    elapsed_ms
}

/// Saves one file for each rank, and one that all ranks read.
fn start_cluster_with_checkpoint(seed: u64) -> Cluster {
    let mut cluster = start_cluster(seed);
    save_files(&mut cluster, 0..RANK_COUNT, RANK_BYTES);
    save_files(&mut cluster, RANK_COUNT..RANK_COUNT + 1, RANK_BYTES);
    cluster
}

fn list_standard_slices(rank: usize) -> Vec<Slice> {
    vec![(RANK_COUNT, 0..RANK_BYTES), (rank, 0..RANK_BYTES)]
}

/// Returns two nodes that lead no group.
fn choose_followers(cluster: &mut Cluster) -> Vec<usize> {
    let status = wait_for_status(cluster, |_| true);
    let leaders = Vec::from_iter(
        status
            .groups
            .iter()
            .map(|group| group.leader.unwrap().0 as usize),
    );
    (0..NODE_COUNT)
        .rev()
        .filter(|node| !leaders.contains(node))
        .take(2)
        .collect()
}

pub fn set_slowdown(cluster: &Cluster, node: usize, factor: u16) {
    for drive in &cluster.hosts[node].drives[1..] {
        drive.inject_fault(Fault::Slowdown { factor });
    }
}

#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Pause,
    Slowdown { factor: u16 },
    Flap { period_ms: u64 },
}

impl NodeFault {
    fn apply_to_node(self, cluster: &mut Cluster, node: usize, elapsed_ms: u64) {
        match self {
            Self::Pause => cluster.set_paused(node, true),
            Self::Slowdown { factor } => set_slowdown(cluster, node, factor),
            Self::Flap { period_ms } => {
                cluster.set_paused(node, elapsed_ms % period_ms < period_ms / 2)
            }
        }
    }
}

fn restore_with_fault(seed: u64, fault: NodeFault) -> u64 {
    let mut cluster = start_cluster_with_checkpoint(seed);
    let nodes = choose_followers(&mut cluster);
    restore_slices(&mut cluster, list_standard_slices, |cluster, elapsed_ms| {
        for &node in &nodes {
            fault.apply_to_node(cluster, node, elapsed_ms);
        }
    })
}

#[test]
fn restore_takes_under_800_ms_and_reads_each_byte_once() {
    let mut cluster = start_cluster_with_checkpoint(1);
    let start_bytes = count_read_bytes(&cluster);
    let elapsed_ms = restore_slices(&mut cluster, list_standard_slices, |_, _| {});
    assert!(elapsed_ms < 800, "{elapsed_ms} ms");
    let read_bytes = (count_read_bytes(&cluster) - start_bytes) as usize;
    assert!(
        read_bytes < (RANK_COUNT + 3) * RANK_BYTES,
        "{read_bytes} bytes"
    );
}

#[test]
fn ranks_restore_ranges_of_one_file_within_a_second() {
    let mut cluster = start_cluster(1);
    save_files(&mut cluster, 0..1, RANK_COUNT * RANK_BYTES);
    let list_slices = |rank| vec![(0, rank * RANK_BYTES..(rank + 1) * RANK_BYTES)];
    let elapsed_ms = restore_slices(&mut cluster, list_slices, |_, _| {});
    assert!(elapsed_ms < 1000, "{elapsed_ms} ms");
}

#[test]
fn restore_takes_under_two_seconds_with_two_faulty_nodes() {
    for fault in [
        NodeFault::Pause,
        NodeFault::Slowdown { factor: 3 },
        NodeFault::Slowdown { factor: 400 },
        NodeFault::Flap { period_ms: 700 },
    ] {
        let elapsed_ms = restore_with_fault(1, fault);
        assert!(elapsed_ms < 2000, "{fault:?}: {elapsed_ms} ms");
    }
}

fn has_problem(status: &ClusterStatus, node: usize, text: &str) -> bool {
    (status.problems.iter()).any(|problem| {
        problem.description.contains(&format!("node {node} ")) && problem.description.contains(text)
    })
}

fn assert_status_within(
    cluster: &mut Cluster,
    limit_ms: u128,
    is_expected: impl Fn(&ClusterStatus) -> bool,
) {
    let duration = measure_duration(cluster, |cluster| {
        drop(wait_for_status(cluster, is_expected))
    });
    assert!(
        duration.as_millis() <= limit_ms,
        "{duration:?} exceeds {limit_ms} ms"
    );
}

#[test]
fn slow_drives_are_listed_and_named_until_they_recover_without_traffic() {
    let mut cluster = start_cluster_with_checkpoint(2);
    let node = choose_followers(&mut cluster)[0];
    set_slowdown(&cluster, node, 20);
    start_ranks(&mut cluster, list_standard_slices);
    assert_status_within(&mut cluster, 1100, |status| {
        !status.usage.slow_drives.is_empty()
    });
    assert_status_within(&mut cluster, 8000, |status| {
        has_problem(status, node, "is slow")
    });
    cluster.run_for(Duration::from_secs(20));
    assert_status_within(&mut cluster, 100, |status| {
        has_problem(status, node, "is slow")
    });
    set_slowdown(&cluster, node, 1);
    assert_status_within(&mut cluster, 1500, |status| {
        status.usage.slow_drives.is_empty() && status.problems.is_empty()
    });
}

#[test]
fn flapping_node_is_named_and_avoided_until_it_recovers() {
    for period_ms in [120, 400, 1500, 6000] {
        let mut cluster = start_cluster(3);
        let node = choose_followers(&mut cluster)[0];
        for elapsed_ms in 0..9000 {
            NodeFault::Flap { period_ms }.apply_to_node(&mut cluster, node, elapsed_ms);
            cluster.run_step();
        }
        cluster.set_paused(node, false);
        assert_status_within(&mut cluster, 1000, |status| {
            has_problem(status, node, "is flapping") && status.usage.slow_drives.len() == 6
        });
        assert_status_within(&mut cluster, 9000, |status| status.problems.is_empty());
    }
}

#[test]
fn slow_link_and_slow_metadata_drive_are_named_until_they_recover() {
    let mut cluster = start_cluster(4);
    let node = choose_followers(&mut cluster)[0];
    let voter = wait_for_status(&mut cluster, |_| true).groups[1].voters[1].0 as usize;
    cluster.spawn_on_client(0, async |client| {
        for name in 0.. {
            write_file(&client, &create_path(InodeId::ROOT, name), &[])
                .await
                .unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    for delay_ms in [80, 0] {
        (cluster.network)
            .set_host_delay(&cluster.hosts[node].name, Duration::from_millis(delay_ms));
        cluster.hosts[voter].drives[0]
            .pending_faults
            .lock()
            .extra_latency_ms = delay_ms;
        assert_status_within(&mut cluster, 10_000, |status| match delay_ms {
            0 => status.problems.is_empty(),
            _ => {
                has_problem(status, node, "link")
                    && has_problem(status, voter, "slow metadata drive")
            }
        });
    }
}

#[test]
fn whole_stripes_avoid_slow_drives_without_extra_reads() {
    let (mut cluster, size_bytes) = (start_cluster(1), 8 * RANK_BYTES);
    save_files(&mut cluster, 0..1, size_bytes);
    for node in choose_followers(&mut cluster) {
        set_slowdown(&cluster, node, 10);
    }
    wait_for_status(&mut cluster, |status| status.usage.slow_drives.len() == 12);
    cluster.run_for(Duration::from_secs(3));
    let initial_bytes = count_read_bytes(&cluster);
    cluster.run_on_client(1, async move |client| {
        verify_slice(&client, (0, 0..size_bytes)).await
    });
    let read_bytes = (count_read_bytes(&cluster) - initial_bytes) as usize;
    assert!(read_bytes < size_bytes * 5 / 4, "read_bytes={read_bytes}");
}

#[test]
fn directory_scan_overlaps_seeks_and_sees_a_later_write() {
    const FILE_COUNT: usize = 96;
    const FILE_BYTES: usize = 7 * READ_BYTES;
    let mut cluster = start_cluster(1);
    save_files(&mut cluster, 0..FILE_COUNT, FILE_BYTES);
    let entries = cluster.run_on_client(1, async |client| {
        list_directory(&client, InodeId::ROOT).await.unwrap()
    });
    let read_entries = |cluster: &mut Cluster, indexes: Range<usize>| {
        let entries = entries[indexes].to_vec();
        cluster.run_on_client(1, async move |client| {
            let (start_time, mut content) = (tokio::time::Instant::now(), Vec::new());
            for entry in entries {
                let file = open_path(&client, &(InodeId::ROOT, entry.name))
                    .await
                    .unwrap()
                    .unwrap();
                file.prefetch_small_file();
                content = read_to_end(&file, FILE_BYTES).await.unwrap();
            }
            (start_time.elapsed(), content)
        })
    };
    // In series, each file takes a seek and 40 ms of transfer.
    let (duration, _) = read_entries(&mut cluster, 0..FILE_COUNT - 1);
    assert!(
        duration < Duration::from_millis(15) * FILE_COUNT as u32,
        "{duration:?}"
    );

    let inode = entries[FILE_COUNT - 1].target.inode;
    cluster.run_on_client(2, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        file.write(WritePosition::At(0), b"changed").await.unwrap();
        file.close().await.unwrap();
    });
    let (_, content) = read_entries(&mut cluster, FILE_COUNT - 1..FILE_COUNT);
    assert!(content.starts_with(b"changed"));
}
