//! Data drives that return with an earlier state.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_protocol::cluster::Health;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::CommitWrites;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{Error, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::files::remove_path;
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, ZonedDevice};

use crate::fixture::{get_path, verify_files, wait_for_status, write_files};

#[test]
fn late_commit_is_refused_if_a_drive_has_lost_its_stripe() {
    for earlier_stripe_count in 0..2 {
        let mut cluster = Cluster::start(1, ClusterOptions::default());
        let (shard, stream) = (ShardId(0), Stream::Survivor(0));
        let (sessions, writer) = cluster.run_on_client(0, async |client| {
            let sessions = Sessions::new(client.cluster().clone());
            let writer = SegmentWriter::new(sessions.clone());
            (sessions, writer)
        });
        let write_stripe = |cluster: &mut Cluster| {
            let (writer, pieces) = (writer.clone(), vec![vec![1].into()]);
            cluster.run_on_client(0, async move |_| {
                let result = writer
                    .write_pieces(shard, stream, IoClass::Clean, pieces)
                    .await;
                result.unwrap().remove(0)
            })
        };
        let _pieces = Vec::from_iter((0..earlier_stripe_count).map(|_| write_stripe(&mut cluster)));
        let nodes = &cluster.hosts[..ClusterOptions::default().node_count];
        let snapshots = Vec::from_iter(nodes.iter().map(|host| host.drives[1].take_snapshot()));
        let piece = write_stripe(&mut cluster);
        let leases = Vec::from_iter(piece.list_leases());
        let id = leases[0].segment;
        let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
        let segment = segments.iter().find(|segment| segment.layout.id == id);
        let node = (cluster.get_auditor()).get_node_index(segment.unwrap().layout.columns[0]);

        cluster.kill_process(node);
        cluster.hosts[node].drives[1].restore_snapshot(&snapshots[node]);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(5));

        let request = CommitWrites {
            shard,
            leases,
            updates: Vec::new(),
        };
        let result = cluster.run_on_client(0, async move |_| sessions.mutate(request).await);
        assert_eq!(result.err(), Some(Error::LeaseLost { segments: vec![id] }));
    }
}

/// Writes files of about one segment, each an hour after the previous one.
fn write_hourly_files(cluster: &mut Cluster, indexes: std::ops::Range<usize>) -> Vec<usize> {
    let lengths = Vec::from_iter(indexes.map(|index| 480_000 + index));
    for &length_bytes in &lengths {
        for host in &cluster.hosts {
            host.wall_clock_offset_ms
                .fetch_add(3_600_000, Ordering::Relaxed);
        }
        write_files(cluster, &[length_bytes]);
    }
    lengths
}

/// Each drive gets about 100 columns, and the verification of one costs two reads.
fn start_with_hourly_files() -> (Cluster, Vec<usize>) {
    let data_geometry = DeviceGeometry {
        zone_count: 256,
        zone_size_bytes: 64 << 10,
        max_open_zone_count: 32,
    };
    let mut cluster = Cluster::start(
        2,
        ClusterOptions {
            data_geometry,
            ..ClusterOptions::default()
        },
    );
    let old_lengths = write_hourly_files(&mut cluster, 0..120);
    (cluster, old_lengths)
}

fn count_reads_of_restart(cluster: &mut Cluster) -> u64 {
    let drive = cluster.hosts[11].drives[1].clone();
    cluster.kill_process(11);
    let initial_count = drive.emulator.get_statistics().read_count;
    cluster.start_node(11);
    cluster.run_for(Duration::from_secs(30));
    drive.emulator.get_statistics().read_count - initial_count
}

/// Returns a cluster whose node 11 has just started with an old drive, and the files that it lacks.
fn start_with_old_drive() -> (Cluster, Vec<usize>) {
    let (mut cluster, old_lengths) = start_with_hourly_files();
    let drive = cluster.hosts[11].drives[1].clone();
    let read_count = count_reads_of_restart(&mut cluster);
    assert!((10..50).contains(&read_count), "read_count={read_count}");

    // The new columns reuse zones that are full in the snapshot, so its zone report shows no loss.
    let snapshot = drive.take_snapshot();
    cluster.run_on_client(0, async move |client| {
        for &length_bytes in &old_lengths[..80] {
            remove_path(&client, &get_path(length_bytes), false)
                .await
                .unwrap();
        }
    });
    cluster.run_for(Duration::from_secs(10));
    let new_lengths = write_hourly_files(&mut cluster, 120..160);
    cluster.kill_process(11);
    drive.restore_snapshot(&snapshot);
    cluster.start_node(11);
    (cluster, new_lengths)
}

#[test]
fn restart_reads_few_columns_unless_the_drive_has_old_contents() {
    let (mut cluster, new_lengths) = start_with_old_drive();
    cluster.run_for(Duration::from_secs(30));
    cluster.run_on_admin(|auditor| auditor.wait_until_repaired());
    assert_full_redundancy(cluster, &new_lengths);
}

fn set_drive_latency(cluster: &Cluster, latency_ms: u64) {
    cluster.hosts[11].drives[1]
        .pending_faults
        .lock()
        .extra_latency_ms = latency_ms;
}

/// Returns while node 11, which has just started, is verifying its drive.
fn wait_for_verification_start(cluster: &mut Cluster) {
    set_drive_latency(cluster, 50);
    let status = wait_for_status(cluster, |status| {
        (status.map.drives.values()).any(|drive| drive.unverified_start_id.is_some())
    });
    assert_eq!(status.health, Health::Degraded);
    let mut problems = status.problems.iter();
    assert!(problems.any(|problem| problem.description.starts_with("node 11 is checking")));
    set_drive_latency(cluster, 0);
}

#[test]
fn cluster_is_not_healthy_until_old_drive_is_verified_and_repaired() {
    let (mut cluster, new_lengths) = start_with_old_drive();
    wait_for_verification_start(&mut cluster);
    wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
    assert_full_redundancy(cluster, &new_lengths);
}

#[test]
fn restart_during_verification_makes_the_next_read_all_columns() {
    let (mut cluster, _) = start_with_hourly_files();
    cluster.kill_process(11);
    cluster.start_node(11);
    wait_for_verification_start(&mut cluster);
    let read_count = count_reads_of_restart(&mut cluster);
    assert!(read_count > 150, "read_count={read_count}");
}

fn assert_full_redundancy(mut cluster: Cluster, new_lengths: &[usize]) {
    let report = cluster.run_on_admin(|auditor| auditor.check_filesystem());
    assert!(report.errors.is_empty(), "{:?}", report.errors);
    assert_eq!(report.degraded_segment_count, 0);
    for node in [9, 10] {
        cluster.kill_process(node);
    }
    verify_files(&mut cluster, new_lengths);
}
