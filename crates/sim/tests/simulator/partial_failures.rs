//! Nodes that the cluster map lists as up, but whose drives are slow or which clients cannot reach.

use std::time::Duration;

use futures::future::join_all;
use shinglefs_client::Client;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{GroupId, InodeId, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::files::{
    create_path, generate_content, open_path, read_file, read_to_end, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::{Instant, sleep};

use crate::fixture::{get_path, list_column_nodes, measure_duration, write_files};

const FILE_BYTES: usize = 400_000;
const LOAD_DURATION: Duration = Duration::from_secs(10);
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(5);

fn start_cluster_with_file(seed: u64, node_count: usize) -> Cluster {
    let options = ClusterOptions {
        node_count,
        shard_count: 1,
        read_cache_bytes: Some(0),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

fn set_drive_latency(cluster: &Cluster, nodes: &[usize], command_ms: u64, flush_ms: u64) {
    for drive in nodes.iter().flat_map(|&node| &cluster.hosts[node].drives) {
        let mut faults = drive.pending_faults.lock();
        (faults.extra_latency_ms, faults.extra_flush_latency_ms) = (command_ms, flush_ms);
    }
}

/// Writes a file of `length_bytes` and reads the first file, in turn. Returns the longest of them.
async fn write_and_read_files(client: &Client, length_bytes: usize) -> Duration {
    let expected = generate_content(FILE_BYTES as u64, FILE_BYTES);
    let (end_time, mut max_duration) = (Instant::now() + LOAD_DURATION, Duration::ZERO);
    while Instant::now() < end_time {
        let path = create_path(InodeId::ROOT, client.cluster().environment().generate_u64());
        let write_time = Instant::now();
        let result = write_file(client, &path, &expected[..length_bytes]).await;
        assert_eq!(result, Ok(()));
        let read_time = Instant::now();
        assert!(read_file(client, &get_path(FILE_BYTES)).await.unwrap() == expected);
        max_duration = (max_duration.max(read_time - write_time)).max(read_time.elapsed());
        sleep(Duration::from_millis(500)).await;
    }
    max_duration
}

fn assert_no_operation_stalls(cluster: &mut Cluster) {
    let durations = cluster.run_on_client(0, async |client| {
        let lengths = [500, 25_000, FILE_BYTES].repeat(8).into_iter();
        join_all(lengths.map(|length_bytes| write_and_read_files(&client, length_bytes))).await
    });
    let duration = durations.into_iter().max().unwrap();
    assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
}

fn count_slow_drives(cluster: &mut Cluster) -> usize {
    cluster.run_on_admin(async |auditor| auditor.get_status().await.usage.slow_drives.len())
}

#[test]
fn writes_and_reads_continue_beside_two_nodes_with_slow_drives() {
    for (command_ms, flush_ms) in [(150, 1300), (650, 0), (5000, 0)] {
        let mut cluster = start_cluster_with_file(1, 12);
        let nodes = list_column_nodes(&mut cluster);
        set_drive_latency(&cluster, &nodes[..2], command_ms, flush_ms);
        assert_no_operation_stalls(&mut cluster);
    }
}

#[test]
fn drive_with_slow_flushes_is_listed_until_it_recovers() {
    let mut cluster = start_cluster_with_file(2, 10);
    set_drive_latency(&cluster, &[3], 0, 1300);
    assert_no_operation_stalls(&mut cluster);
    assert_eq!(count_slow_drives(&mut cluster), 1);
    set_drive_latency(&cluster, &[3], 0, 0);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(count_slow_drives(&mut cluster), 0);
}

#[test]
fn client_is_relayed_to_a_leader_and_to_drives_until_its_partition_ends() {
    let mut cluster = start_cluster_with_file(3, 12);
    let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
    let shard = (status.groups.iter()).find(|report| report.group != GroupId::ClusterMap);
    let leader = shard.unwrap().leader.unwrap().0 as usize;
    let mut nodes = list_column_nodes(&mut cluster);
    nodes.retain(|&node| node != leader);
    for node in [leader, nodes[0]] {
        (cluster.network).partition_hosts(&cluster.hosts[node].name, "client-0");
    }
    assert_no_operation_stalls(&mut cluster);
    cluster.network.heal_partitions();
    cluster.run_for(Duration::from_secs(2));
    let relayed_count = cluster.observer.get_event_count("RelayRequest");
    assert_no_operation_stalls(&mut cluster);
    assert!(relayed_count > 0);
    assert_eq!(
        cluster.observer.get_event_count("RelayRequest"),
        relayed_count
    );
}

#[test]
fn cleaner_leaves_a_segment_with_a_slow_drive() {
    let mut cluster = start_cluster_with_file(4, 12);
    let writer = cluster.run_on_client(0, async |client| {
        SegmentWriter::new(Sessions::for_worker(client.cluster().clone()))
    });
    let copy_bytes = |cluster: &mut Cluster, length_bytes| {
        let (writer, pieces) = (writer.clone(), vec![vec![1; length_bytes].into()]);
        cluster.run_on_client(0, async move |_| {
            let write =
                writer.write_pieces(ShardId(0), Stream::Survivor(0), IoClass::Clean, pieces);
            write.await.unwrap();
        })
    };
    copy_bytes(&mut cluster, 1);
    let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
    let survivor = (segments.iter()).find(|segment| segment.stream == Stream::Survivor(0));
    let columns = &survivor.unwrap().layout.columns;
    let nodes = [0, 1].map(|column| cluster.get_auditor().get_node_index(columns[column]));
    set_drive_latency(&cluster, &nodes, 3000, 0);
    // A drive is listed only after it has completed a slow command.
    for length_bytes in [100_000, 3_000_000] {
        let duration = measure_duration(&mut cluster, |cluster| copy_bytes(cluster, length_bytes));
        assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
    }
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(count_slow_drives(&mut cluster), 2);
    let duration = measure_duration(&mut cluster, |cluster| copy_bytes(cluster, 3_000_000));
    assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
}

#[test]
fn read_of_moved_bytes_does_not_wait_for_a_slow_drive_of_their_freed_segment() {
    let mut cluster = Cluster::start(5, ClusterOptions::default());
    write_files(&mut cluster, &[100]);
    let file = cluster.run_on_client(1, async |client| open_path(&client, &get_path(100)).await);
    let nodes = list_column_nodes(&mut cluster);
    let observer = cluster.observer.clone();
    cluster.wait_until("the conversion of the staging segment", || {
        observer.get_event_count("copy window written") > 0
    });
    set_drive_latency(&cluster, &nodes[..1], 10_000, 0);
    cluster.run_for(Duration::from_secs(1));
    let duration = measure_duration(&mut cluster, |cluster| {
        let content = cluster.run_on_client(1, async move |_| {
            read_to_end(&file.unwrap().unwrap(), 50).await
        });
        assert_eq!(content, Ok(generate_content(100, 100)));
    });
    assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
}
