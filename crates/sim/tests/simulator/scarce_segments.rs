//! Writers that need a segment while the cleaner frees fewer than are in demand.

use std::time::Duration;

use shinglefs_client::Client;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::{Lifetime, SegmentState, Stream};
use shinglefs_protocol::{InodeId, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::files::{
    create_directory_on, create_path, generate_content, read_file, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, TimingModel};
use tokio::time::{Instant, sleep};

use crate::fixture::{wait_for_status, write_files};

const NODE_COUNT: usize = 14;
const SPACE_WARNING: &str = "a write is waiting for a segment";

fn start_cluster(seed: u64) -> Cluster {
    let options = ClusterOptions {
        node_count: NODE_COUNT,
        client_count: 6,
        shard_count: 1,
        data_geometry: DeviceGeometry {
            zone_count: 24,
            zone_size_bytes: 128 << 10,
            max_open_zone_count: 128,
        },
        max_drive_latency_ms: 20,
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

/// Keeps the latest `slot_count` files of `length_bytes`, and writes the next without a pause.
async fn replace_files(client: Client, name: usize, length_bytes: usize, slot_count: usize) {
    let content = generate_content(0, length_bytes);
    for index in 0.. {
        // Slots have different periods, so that no segment becomes empty by itself.
        let slot = (index + 1usize).trailing_zeros() as usize % slot_count;
        let path = create_path(InodeId::ROOT, format!("bulk-{name}-{slot}"));
        let _ = remove_path(&client, &path, false).await;
        write_file(&client, &path, &content).await.unwrap();
    }
}

/// Returns the longest time that one of eight small files took to become durable.
async fn measure_small_writes(client: Client, name: usize) -> Duration {
    let mut max_duration = Duration::ZERO;
    for index in 0..8 {
        let path = create_path(InodeId::ROOT, format!("small-{name}-{index}"));
        let content = generate_content(0, [500, 7000][index % 2]);
        let start_time = Instant::now();
        write_file(&client, &path, &content).await.unwrap();
        max_duration = max_duration.max(start_time.elapsed());
        sleep(Duration::from_millis(1200)).await;
    }
    max_duration
}

#[test]
fn small_flush_is_not_starved_by_bulk_writers_after_two_nodes_fail() {
    let mut cluster = start_cluster(1);
    write_files(&mut cluster, &[14_000_000]);
    let clients =
        Vec::from_iter((0..6).map(|index| cluster.run_on_client(index, async |client| client)));
    for (index, client) in clients.iter().cloned().enumerate().take(2) {
        cluster.spawn_task(NODE_COUNT + index, replace_files(client, index, 400_000, 4));
    }
    cluster.cut_power(12);
    cluster.cut_power(13);
    cluster.run_for(Duration::from_secs(8));
    let tasks: Vec<_> = (clients.into_iter().enumerate().skip(2))
        .map(|(index, client)| {
            cluster.spawn_task(NODE_COUNT + index, measure_small_writes(client, index))
        })
        .collect();
    for task in tasks {
        let duration = cluster.wait_for_task("the small writes", task);
        assert!(duration < Duration::from_secs(5), "{duration:?}");
    }
}

#[test]
fn writers_finish_and_survive_a_kill_while_open_zones_are_exhausted() {
    const SHARD_COUNT: u16 = 8;
    let mut options = ClusterOptions {
        shard_count: SHARD_COUNT,
        ..ClusterOptions::default()
    };
    options.data_geometry.max_open_zone_count = 8;
    let mut cluster = Cluster::start(2, options);
    let mut tasks = Vec::new();
    for shard in 0..SHARD_COUNT {
        let directory = cluster.run_on_client(0, async move |client| {
            create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await
        });
        tasks.push(async move |client: Client| {
            for (index, length_bytes) in (0..).zip([500, 20_000, 600_000].repeat(3)) {
                let (path, content) = (
                    create_path(directory, index),
                    generate_content(index, length_bytes),
                );
                write_file(&client, &path, &content).await.unwrap();
                assert!(read_file(&client, &path).await.unwrap() == content);
            }
        });
    }
    let first_host = cluster.options.node_count;
    let tasks = Vec::from_iter(tasks.into_iter().enumerate().map(|(index, run)| {
        let client = cluster.run_on_client(index % 2, async |client| client);
        cluster.spawn_task(first_host + index % 2, async move { run(client).await })
    }));
    wait_for_status(&mut cluster, |status| {
        status
            .drives
            .iter()
            .any(|drive| drive.refused_bind_count > 0)
    });
    for host in [first_host + 1, 0, 1] {
        cluster.cut_power(host);
    }
    for task in tasks.into_iter().step_by(2) {
        cluster.wait_for_task("a surviving writer", task);
    }
}

#[test]
fn uncommitted_stripes_do_not_keep_the_open_zones_that_their_writer_needs() {
    const SEGMENT_COUNT: usize = 12;
    let mut options = ClusterOptions::default();
    options.data_geometry.max_open_zone_count = 8;
    options.data_geometry.zone_size_bytes = 64 << 10;
    let mut cluster = Cluster::start(1, options);
    let _pieces = cluster.run_on_client(0, async |client| {
        let column_bytes = client.cluster().get_map().parameters.column_payload_bytes() as usize;
        let pieces = vec![vec![1; SEGMENT_COUNT * 8 * column_bytes].into()];
        let writer = SegmentWriter::new(Sessions::new(client.cluster().clone()));
        let stream = Stream::Bulk(Lifetime::Long);
        let write = writer.write_pieces(ShardId(0), stream, IoClass::Write, pieces);
        write.await.unwrap()
    });
    let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
    assert!(segments.len() >= SEGMENT_COUNT);
    for segment in segments {
        assert_eq!(segment.state, SegmentState::Shared);
    }
}

#[test]
fn uncommitted_stripes_do_not_keep_the_space_that_their_writer_needs() {
    let mut options = ClusterOptions::default();
    options.data_geometry.zone_count = 16;
    options.data_geometry.zone_size_bytes = 64 << 10;
    let mut cluster = Cluster::start(1, options);
    cluster.run_on_client(0, async |client| {
        let segment_bytes = client
            .cluster()
            .get_map()
            .parameters
            .max_segment_payload_bytes();
        let writer = SegmentWriter::new(Sessions::new(client.cluster().clone()));
        let (stream, mut written) = (Stream::Bulk(Lifetime::Long), Vec::new());
        // The drives hold 19 segments.
        for _ in 0..22 {
            let pieces = vec![vec![1; segment_bytes as usize].into()];
            let write = writer.write_pieces(ShardId(0), stream, IoClass::Write, pieces);
            written.push(write.await.unwrap());
        }
    });
    assert!(cluster.observer.get_event_count(SPACE_WARNING) > 0);
}

#[test]
fn wait_for_busy_drives_logs_no_lack_of_space() {
    let mut options = ClusterOptions {
        client_count: 8,
        data_drive_timing: Some(TimingModel::for_hard_disk(4096)),
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 256 << 10;
    let mut cluster = Cluster::start(1, options);
    let tasks = Vec::from_iter((0..8).map(|index| {
        cluster.spawn_on_client(index, async move |client| {
            let (path, start_time) = (create_path(InodeId::ROOT, index), Instant::now());
            write_file(&client, &path, &[1; 300_000]).await.unwrap();
            start_time.elapsed()
        })
    }));
    let durations = (tasks.into_iter()).map(|task| cluster.wait_for_task("a writer", task));
    let max_duration = durations.max().unwrap();
    assert!(max_duration > Duration::from_secs(5), "{max_duration:?}");
    assert_eq!(cluster.observer.get_event_count(SPACE_WARNING), 0);
}
