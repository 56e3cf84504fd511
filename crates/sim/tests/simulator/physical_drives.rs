//! Faults of physical drives that the cluster must handle without an operator or a scrub.

use std::time::Duration;

use shinglefs_protocol::cluster::Health;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{Fault, LABEL_ZONE};

use crate::fixture::{find_drive, list_live_segments, verify_files, wait_for_status, write_files};

const FILE_BYTES: usize = 100_000;

/// Returns the first column of a file.
fn start_cluster() -> (Cluster, ColumnLocation) {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    write_files(&mut cluster, &[FILE_BYTES]);
    let location = list_live_segments(&mut cluster)[0].layout.columns[0];
    (cluster, location)
}

fn assert_healthy_without_rebuild(cluster: &mut Cluster) {
    cluster.run_for(Duration::from_secs(10));
    let status = wait_for_status(cluster, |status| status.health == Health::Healthy);
    assert_eq!(status.map.drives.len(), cluster.options.node_count);
    assert!(status.map.drives.values().all(|drive| !drive.is_failed));
    assert_eq!(cluster.observer.get_event_count("ReplaceColumn"), 0);
    assert_eq!(status.cleaner_bytes_written, 0);
    verify_files(cluster, &[FILE_BYTES]);
}

#[test]
fn drive_that_returns_to_the_bus_is_served_again() {
    let (mut cluster, location) = start_cluster();
    let drive = find_drive(&cluster, location);
    for is_attached in [false, true] {
        drive.set_attached(is_attached);
        wait_for_status(&mut cluster, |status| {
            status.map.drives[&location.drive].is_failed != is_attached
        });
    }
    // Reconciliation runs on the new device, and resets the zone whose data has moved.
    wait_for_status(&mut cluster, |status| {
        let mut reports = status.drives.iter();
        reports.any(|report| {
            report.drive == location.drive && report.empty_zone_count == report.zone_count
        })
    });
}

#[test]
fn drive_that_appears_late_at_boot_is_not_rebuilt() {
    let (mut cluster, location) = start_cluster();
    let (node, drive) = (
        cluster.get_auditor().get_node_index(location),
        find_drive(&cluster, location),
    );
    cluster.cut_power(node);
    drive.set_attached(false);
    cluster.start_node(node);
    cluster.run_for(Duration::from_secs(25));
    drive.set_attached(true);
    assert_healthy_without_rebuild(&mut cluster);
}

#[test]
fn node_starts_without_the_label_zones_of_its_drives() {
    let (mut cluster, location) = start_cluster();
    let node = cluster.get_auditor().get_node_index(location);
    cluster.cut_power(node);
    for drive in &cluster.hosts[node].drives {
        drive.inject_fault(Fault::DeadZone { zone: LABEL_ZONE });
    }
    cluster.start_node(node);
    assert_healthy_without_rebuild(&mut cluster);
}

#[test]
fn data_leaves_a_dead_medium_an_offline_zone_and_a_bad_sector() {
    for index in 0..3 {
        let (mut cluster, location) = start_cluster();
        let zone = location.zone;
        let fault = [
            Fault::DeadMedium,
            Fault::DeadZone { zone },
            Fault::UnreadableBlock { zone, block: 1 },
        ][index];
        find_drive(&cluster, location).inject_fault(fault);
        if let Fault::UnreadableBlock { .. } = fault {
            verify_files(&mut cluster, &[FILE_BYTES]);
        }
        cluster.run_for(Duration::from_secs(12));
        let segments = list_live_segments(&mut cluster);
        assert!(!segments[0].layout.columns.contains(&location), "{fault:?}");
        verify_files(&mut cluster, &[FILE_BYTES]);
    }
}
