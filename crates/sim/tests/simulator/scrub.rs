//! The periodic scrub.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_protocol::worker::GetScrubStatus;
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{find_drive, list_live_segments, verify_files, write_files};
use crate::lost_blocks::drain_node;

#[test]
fn damage_is_found_within_half_a_period_after_a_downtime_of_any_length() {
    const PERIOD: Duration = Duration::from_secs(120);
    const STARTUP_DURATION: Duration = Duration::from_secs(10);
    for downtime in [0, 1, 2].map(|index| PERIOD * index / 3) {
        let options = ClusterOptions {
            scrub_period: Some(PERIOD),
            read_cache_bytes: Some(0),
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(1, options);
        write_files(&mut cluster, &[100_000]);
        let location = list_live_segments(&mut cluster)[0].layout.columns[0];
        let node = cluster.get_auditor().get_node_index(location);
        cluster.kill_process(node);
        // Reconciliation reads only block 0 and the last block.
        let (host, zone) = (&cluster.hosts[node], location.zone);
        host.drives[1].inject_fault(Fault::BitFlip {
            zone,
            block: 1,
            bit: 0,
        });
        (host.wall_clock_offset_ms).store(downtime.as_millis() as i64, Ordering::Relaxed);
        cluster.start_node(node);
        cluster.run_for(PERIOD / 2 + STARTUP_DURATION);
        let status = cluster.run_on_admin(async move |auditor| {
            let (map, rpc) = (auditor.cluster.get_map(), auditor.cluster.rpc());
            let address = &map.find_drive_node(location.drive).unwrap().1.address;
            rpc.call(address, &GetScrubStatus, Duration::from_secs(5))
                .await
                .unwrap()
        });
        assert_eq!(status.damaged_column_count, 1, "downtime {downtime:?}");
    }
}

#[test]
fn wrong_parity_with_valid_crc_is_found_and_repaired() {
    const FILE_BYTES: usize = 2_500_000;
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[FILE_BYTES]);
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    for &location in &columns[8..] {
        // A stuck bit: the errors would cancel in a plain XOR of the blocks.
        for block in 1..=2 {
            find_drive(&cluster, location).flip_bit_under_crc(location.zone, block, 77);
        }
    }
    cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
    cluster.run_for(Duration::from_secs(5));
    let repaired_columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    let moved_columns = (0..10).filter(|&column| repaired_columns[column] != columns[column]);
    assert_eq!(Vec::from_iter(moved_columns), [8, 9]);
    for &location in &columns[..2] {
        find_drive(&cluster, location).inject_fault(Fault::DeadDrive);
    }
    verify_files(&mut cluster, &[FILE_BYTES]);
}

#[test]
fn wrong_parity_is_repaired_by_a_move_of_its_column() {
    const FILE_BYTES: usize = 2_500_000;
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[FILE_BYTES]);
    let location = list_live_segments(&mut cluster)[0].layout.columns[9];
    find_drive(&cluster, location).flip_bit_under_crc(location.zone, 2, 77);
    drain_node(&mut cluster, location);
    cluster.run_for(Duration::from_secs(40));
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    assert_ne!(columns[9], location);
    for &location in &columns[..2] {
        find_drive(&cluster, location).inject_fault(Fault::DeadDrive);
    }
    verify_files(&mut cluster, &[FILE_BYTES]);
}

#[test]
fn damaged_zone_header_is_repaired_without_a_restart() {
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[2_500_000]);
    let location = list_live_segments(&mut cluster)[0].layout.columns[3];
    find_drive(&cluster, location).damage_written_block(location.zone, 0, Some(5));
    cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
    cluster.run_for(Duration::from_secs(5));
    assert_ne!(
        list_live_segments(&mut cluster)[0].layout.columns[3],
        location
    );
}

#[test]
fn period_verifies_each_column_once() {
    const PERIOD: Duration = Duration::from_secs(20);
    let options = ClusterOptions {
        scrub_period: Some(PERIOD),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(3, options);
    write_files(&mut cluster, &[20_000_000]);
    let column_count = 10 * list_live_segments(&mut cluster).len() as u64;
    cluster.run_for(2 * PERIOD);
    let start_count = cluster.observer.get_event_count("ScrubBlocks");
    cluster.run_for(2 * PERIOD);
    // The first drive of a segment verifies its own column without a request.
    assert_eq!(
        cluster.observer.get_event_count("ScrubBlocks") - start_count,
        2 * column_count * 9 / 10
    );
}

#[test]
fn corruption_that_a_read_finds_is_repaired_without_a_scrub() {
    const FILE_BYTES: usize = 2_500_000;
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[FILE_BYTES]);
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    for location in [columns[3], columns[8]] {
        find_drive(&cluster, location).damage_written_block(location.zone, 2, Some(5));
    }
    verify_files(&mut cluster, &[FILE_BYTES]);
    cluster.run_for(Duration::from_secs(5));
    let repaired_columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    let moved_columns = (0..10).filter(|&column| repaired_columns[column] != columns[column]);
    assert_eq!(Vec::from_iter(moved_columns), [3, 8]);
}

/// Scrubs a segment with wrong parity in `wrong_column` while the node of `absent_column` is down.
/// Returns the columns that were rebuilt.
fn scrub_degraded_segment(wrong_column: usize, absent_column: usize) -> Vec<usize> {
    const FILE_BYTES: usize = 2_500_000;
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[FILE_BYTES]);
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    let location = columns[wrong_column];
    find_drive(&cluster, location).flip_bit_under_crc(location.zone, 2, 77);
    cluster.kill_process(cluster.get_auditor().get_node_index(columns[absent_column]));
    cluster.run_for(Duration::from_secs(5));
    cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
    cluster.run_for(Duration::from_secs(5));
    let repaired_columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    verify_files(&mut cluster, &[FILE_BYTES]);
    Vec::from_iter((0..10).filter(|&column| repaired_columns[column] != columns[column]))
}

#[test]
fn wrong_parity_is_repaired_while_the_other_parity_column_is_absent() {
    assert_eq!(scrub_degraded_segment(8, 9), [8]);
    assert_eq!(scrub_degraded_segment(9, 8), [9]);
}

#[test]
fn wrong_parity_is_repaired_while_a_data_column_is_absent() {
    assert_eq!(scrub_degraded_segment(8, 0), [8]);
    assert_eq!(scrub_degraded_segment(9, 5), [9]);
}
