//! Directed tests of the client, session and segment layers on a simulated cluster.

use std::time::Duration;

use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{FileLock, LockMode, SetAttributes};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, Error};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{find_inode, generate_content, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{Fault, ZonedDevice};

use crate::fixture::{
    get_path, list_column_nodes, list_live_segments, measure_duration, verify_file, verify_files,
    write_files,
};

async fn lock_file(client: &Client, length_bytes: usize) -> File {
    let inode = find_inode(client, &get_path(length_bytes))
        .await
        .unwrap()
        .unwrap();
    let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
    let lock = FileLock::for_whole_file(true, 1, LockMode::Exclusive);
    file.set_lock(lock, std::future::pending()).await.unwrap();
    file
}

fn stall_data_drive(cluster: &Cluster, node: usize) {
    cluster.hosts[node].drives[1]
        .pending_faults
        .lock()
        .stall_end_ms = cluster.observer.get_time_ms() + 60_000;
}

/// Returns a cluster with a file of 100,000 bytes, and the node of each of its columns.
fn start_with_dead_columns(column_count: usize) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start(6, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let nodes = list_column_nodes(&mut cluster);
    for &node in &nodes[..column_count] {
        cluster.hosts[node].drives[1].inject_fault(Fault::DeadDrive);
    }
    (cluster, nodes)
}

/// Lengths at and beside every block boundary of a stripe: each cell height and each last column.
fn list_stripe_shapes(cluster: &Cluster) -> Vec<usize> {
    let stripe_bytes = cluster.get_parameters().max_stripe_payload_bytes();
    let boundaries = (0..=stripe_bytes).step_by(BLOCK_PAYLOAD_BYTES);
    boundaries
        .flat_map(|length| [length.saturating_sub(1), length, length + 1])
        .skip(2)
        .collect()
}

#[test]
fn every_partial_stripe_survives_two_more_lost_nodes_after_a_rebuild() {
    for (seed, [first, second, third, fourth]) in
        (0..).zip([[0, 1, 2, 3], [8, 9, 0, 7], [0, 9, 1, 8], [7, 8, 6, 9]])
    {
        let options = ClusterOptions {
            node_count: 14,
            lost_timeout: Duration::from_secs(4),
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(seed, options);
        let lengths = list_stripe_shapes(&cluster);
        write_files(&mut cluster, &lengths);
        let nodes = list_column_nodes(&mut cluster);
        cluster.cut_power(nodes[first]);
        cluster.cut_power(nodes[second]);
        cluster.run_for(Duration::from_secs(20));
        let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
        assert_eq!(status.degraded_segment_count, 0);
        assert!(cluster.observer.get_event_count("ReplaceColumn") >= 2);
        cluster.cut_power(nodes[third]);
        cluster.cut_power(nodes[fourth]);
        // All reads run at once, so that they do not wait for a second rebuild.
        let contents = cluster.run_on_client(1, async move |client| {
            let reads = lengths.iter().map(async |&length_bytes| {
                (
                    length_bytes,
                    read_file(&client, &get_path(length_bytes)).await,
                )
            });
            futures::future::join_all(reads).await
        });
        for (length_bytes, content) in contents {
            assert!(
                content.unwrap() == generate_content(length_bytes as u64, length_bytes),
                "length_bytes={length_bytes}"
            );
        }
    }
}

#[test]
fn segments_are_narrow_with_eight_nodes_and_are_widened_when_two_return() {
    let mut cluster = Cluster::start(
        1,
        ClusterOptions {
            node_count: 10,
            ..ClusterOptions::default()
        },
    );
    let list_widths = |cluster: &mut Cluster| {
        let mut widths: Vec<_> = list_live_segments(cluster)
            .iter()
            .map(|segment| segment.layout.data_column_count())
            .collect();
        widths.dedup();
        widths
    };
    cluster.cut_power(0);
    cluster.cut_power(1);
    cluster.run_for(Duration::from_secs(5));
    let lengths = [100_000, 5_000_000];
    write_files(&mut cluster, &lengths);
    assert_eq!(list_widths(&mut cluster), [6]);
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(list_widths(&mut cluster), [8]);
    cluster.cut_power(2);
    cluster.cut_power(3);
    verify_files(&mut cluster, &lengths);
}

#[test]
fn staged_small_files_are_converted_to_full_width() {
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    let lengths = [1, 100, 5000];
    write_files(&mut cluster, &lengths);
    assert!(
        list_live_segments(&mut cluster)
            .iter()
            .all(|segment| segment.stream == Stream::Staging)
    );
    cluster.run_for(Duration::from_secs(40));
    assert!(
        list_live_segments(&mut cluster)
            .iter()
            .all(|segment| segment.layout.data_column_count() == 8)
    );
    verify_files(&mut cluster, &lengths);
}

#[test]
fn read_is_hedged_around_a_stalled_drive() {
    let mut cluster = Cluster::start(3, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let node = list_column_nodes(&mut cluster)[0];
    stall_data_drive(&cluster, node);
    let duration = measure_duration(&mut cluster, |cluster| verify_files(cluster, &[100_000]));
    assert!(duration < Duration::from_secs(2), "{duration:?}");
}

#[test]
fn reads_avoid_a_slow_drive_until_it_recovers() {
    let options = ClusterOptions {
        read_cache_bytes: Some(0),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(3, options);
    write_files(&mut cluster, &[3_000_000]);
    let node = list_column_nodes(&mut cluster)[0];
    let drive = cluster.hosts[node].drives[1].clone();
    let mut measure_read_bytes = |extra_latency_ms, round_count| {
        drive.pending_faults.lock().extra_latency_ms = extra_latency_ms;
        let mut read_bytes = 0;
        for _ in 0..round_count {
            cluster.run_for(Duration::from_secs(3));
            let initial_bytes = drive.emulator.get_statistics().read_bytes;
            verify_files(&mut cluster, &[3_000_000]);
            read_bytes = drive.emulator.get_statistics().read_bytes - initial_bytes;
        }
        read_bytes
    };
    let healthy_bytes = measure_read_bytes(0, 1);
    let slow_bytes = measure_read_bytes(1000, 3);
    assert!(
        slow_bytes < healthy_bytes / 3,
        "{slow_bytes} of {healthy_bytes}"
    );
    assert!(measure_read_bytes(0, 20) > healthy_bytes * 2 / 3);
}

#[test]
fn write_is_hedged_around_a_stalled_drive() {
    let mut cluster = Cluster::start(4, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let node = list_column_nodes(&mut cluster)[0];
    stall_data_drive(&cluster, node);
    let duration = measure_duration(&mut cluster, |cluster| write_files(cluster, &[100_001]));
    assert!(duration < Duration::from_secs(2), "{duration:?}");
    verify_files(&mut cluster, &[100_000, 100_001]);
}

#[test]
fn writes_and_reads_continue_when_two_nodes_of_the_open_segment_go_silent() {
    let mut cluster = Cluster::start(5, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let nodes = list_column_nodes(&mut cluster);
    cluster.set_paused(nodes[0], true);
    cluster.cut_power(nodes[1]);
    let duration = measure_duration(&mut cluster, |cluster| write_files(cluster, &[100_001]));
    assert!(duration < Duration::from_secs(5), "{duration:?}");
    verify_files(&mut cluster, &[100_000, 100_001]);
}

#[test]
fn read_fails_with_three_dead_drives_and_succeeds_when_they_return() {
    let (mut cluster, nodes) = start_with_dead_columns(3);
    assert!(matches!(
        verify_file(&mut cluster, 100_000),
        Err(Error::Undecodable { .. })
    ));
    write_files(&mut cluster, &[200_000]);
    verify_files(&mut cluster, &[200_000]);
    for &node in &nodes[..3] {
        cluster.hosts[node].drives[1].emulator.clear_faults();
    }
    cluster.run_on_admin(Auditor::wait_until_repaired);
    verify_files(&mut cluster, &[100_000, 200_000]);
    assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
}

#[test]
fn read_waits_for_third_node_that_has_no_cluster_map() {
    let (mut cluster, nodes) = start_with_dead_columns(2);
    cluster.kill_process(nodes[2]);
    cluster.start_node(nodes[2]);
    for other in (0..cluster.options.node_count).filter(|&other| other != nodes[2]) {
        (cluster.network)
            .partition_hosts(&cluster.hosts[nodes[2]].name, &cluster.hosts[other].name);
    }
    let network = cluster.network.clone();
    let content = cluster.run_on_client(1, async move |client| {
        let heal = async {
            tokio::time::sleep(Duration::from_secs(40)).await;
            network.heal_partitions();
        };
        futures::future::join(read_file(&client, &get_path(100_000)), heal)
            .await
            .0
    });
    assert!(content.unwrap() == generate_content(100_000, 100_000));
}

#[test]
fn three_corrupt_blocks_fail_only_the_file_in_their_codeword() {
    let mut cluster = Cluster::start(7, ClusterOptions::default());
    let lengths = [30_000, 30_001];
    write_files(&mut cluster, &lengths);
    let [segment] = &list_live_segments(&mut cluster)[..] else {
        panic!("the files share one segment");
    };
    // Equal errors would cancel in the parity, and the decode would succeed.
    for (bit, location) in (0..).step_by(9).zip(&segment.layout.columns[..3]) {
        let node = cluster.get_auditor().get_node_index(*location);
        // Block 0 of the zone is its header.
        cluster.hosts[node].drives[1].inject_fault(Fault::BitFlip {
            zone: location.zone,
            block: 1,
            bit,
        });
    }
    let result = verify_file(&mut cluster, lengths[0]);
    assert!(
        matches!(result, Err(Error::Undecodable { .. })),
        "{result:?}"
    );
    verify_files(&mut cluster, &lengths[1..]);
}

#[test]
fn truncate_fails_when_its_lock_expires_before_the_request_arrives() {
    let mut cluster = Cluster::start(
        8,
        ClusterOptions {
            shard_count: 1,
            ..ClusterOptions::default()
        },
    );
    write_files(&mut cluster, &[100_000]);
    let (client, inode, _file) = cluster.run_on_client(0, async |client| {
        let file = lock_file(&client, 100_000).await;
        (client, file.get_cached_attributes().inode, file)
    });
    cluster.network.isolate_host("client-0");
    cluster.run_for(SESSION_TIMEOUT - Duration::from_secs(2));
    let task = cluster.spawn_task(cluster.options.node_count, async move {
        client
            .set_attributes(SetAttributes {
                inode,
                size_bytes: Some(0),
                ..SetAttributes::default()
            })
            .await
    });
    let observer = cluster.observer.clone();
    cluster.wait_until("the session's expiry", || {
        observer.get_event_count("sessions expired") > 0
    });
    cluster.run_for(Duration::from_millis(50));
    cluster.network.heal_partitions();
    let result = cluster.wait_for_task("the truncation", task);
    assert!(
        matches!(result, Err(Error::SessionExpired { .. })),
        "{result:?}"
    );
    verify_files(&mut cluster, &[100_000]);
}

#[test]
fn column_in_a_dead_zone_is_rebuilt_after_a_restart() {
    let mut cluster = Cluster::start(9, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let location = list_live_segments(&mut cluster)[0].layout.columns[0];
    let node = cluster.get_auditor().get_node_index(location);
    cluster.hosts[node].drives[1].inject_fault(Fault::DeadZone {
        zone: location.zone,
    });
    cluster.start_node(node);
    cluster.run_for(Duration::from_secs(10));
    assert!(
        list_live_segments(&mut cluster)
            .iter()
            .all(|segment| !segment.layout.columns.contains(&location))
    );
    verify_files(&mut cluster, &[100_000]);
}

#[test]
fn writes_buffered_under_a_lost_lock_are_not_committed_under_the_next_lock() {
    let mut cluster = Cluster::start(10, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let file = cluster.run_on_client(0, async |client| {
        let file = lock_file(&client, 100_000).await;
        file.write(WritePosition::At(0), b"stale").await.unwrap();
        file
    });
    let host_index = cluster.options.node_count;
    cluster.set_paused(host_index, true);
    cluster.run_for(SESSION_TIMEOUT + Duration::from_secs(5));
    cluster.set_paused(host_index, false);
    cluster.run_on_client(0, async |client| {
        assert!(matches!(
            file.close().await,
            Err(Error::SessionExpired { .. })
        ));
        drop(file);
        // The next handle inherits the sticky error while a write of the last one is in flight.
        let _ = lock_file(&client, 100_000).await.close().await;
    });
    cluster.run_for(Duration::from_secs(5));
    verify_files(&mut cluster, &[100_000]);
}

#[test]
fn throttled_rebuild_becomes_urgent_when_a_second_column_is_lost() {
    let options = ClusterOptions {
        repair_bytes_per_second: Some(100),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(11, options);
    write_files(&mut cluster, &[3_000_000]);
    let nodes = list_column_nodes(&mut cluster);
    for &node in &nodes[..2] {
        cluster.hosts[node].drives[1].inject_fault(Fault::DeadDrive);
        cluster.run_for(Duration::from_secs(15));
    }
    let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
    let unprotected_count =
        (status.usage).sum_shards(|shard| shard.maintenance.unprotected_segment_count);
    assert_eq!(unprotected_count, 0);
    assert!(
        status.degraded_segment_count > 0,
        "the throttle had no effect"
    );
    verify_files(&mut cluster, &[3_000_000]);
}

#[test]
fn columns_are_separated_after_a_drive_moves_to_another_node() {
    let mut cluster = Cluster::start(12, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let nodes = list_column_nodes(&mut cluster);
    let drive = cluster.hosts[nodes[0]].drives.remove(1);
    cluster.kill_process(nodes[0]);
    cluster.hosts[nodes[1]].drives.push(drive);
    cluster.start_node(nodes[1]);
    // A node that reports without its drive before the move is known would cause a rebuild.
    cluster.run_for(Duration::from_secs(10));
    cluster.start_node(nodes[0]);
    cluster.run_for(Duration::from_secs(20));
    cluster.cut_power(nodes[1]);
    cluster.cut_power(nodes[2]);
    verify_files(&mut cluster, &[100_000]);
}
