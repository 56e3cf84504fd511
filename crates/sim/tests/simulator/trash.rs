//! What the trash keeps, and how it yields.

use std::time::Duration;

use shinglefs_maintenance::{RestoreRequest, RestoreSummary, purge_trash, restore_path};
use shinglefs_protocol::cluster::{Health, ShardReport};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::maintenance::DriveDependency;
use shinglefs_protocol::{FileError, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_path, describe_inode, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{
    find_drive, get_path, list_live_segments, verify_file, verify_files, wait_for_status,
    write_files,
};
use crate::lost_blocks::{drain_node, find_dependency, remove_node, wait_until_drained};

/// Without a `name`, restores the contents of the root directory.
pub fn restore_name(cluster: &mut Cluster, name: Option<String>) -> Result<RestoreSummary> {
    let request = RestoreRequest {
        directory: InodeId::ROOT,
        names: Vec::from_iter(name.map(Into::into)),
        new_name: None,
        max_age: None,
        includes_ambiguous_removals: true,
    };
    cluster.run_on_admin(async |auditor| restore_path(&auditor.cluster, request).await)
}

/// Returns once the shard has learned that the file is closed.
pub fn remove_file(cluster: &mut Cluster, length_bytes: usize) {
    cluster.run_on_client(0, async move |client| {
        remove_path(&client, &get_path(length_bytes), false)
            .await
            .unwrap()
    });
    cluster.run_for(Duration::from_secs(4));
}

fn get_report(cluster: &mut Cluster) -> ShardReport {
    cluster.run_for(Duration::from_secs(1));
    wait_for_status(cluster, |_| true).usage.shards[0].clone()
}

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions {
        node_count: 12,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 64 << 10;
    options
}

#[test]
fn trash_yields_its_oldest_segments_and_is_never_copied() {
    let mut cluster = Cluster::start(1, create_options());
    let capacity_bytes = wait_for_status(&mut cluster, |status| status.usage.capacity_bytes > 0)
        .usage
        .capacity_bytes;
    let lengths = Vec::from_iter((0..20).map(|index| capacity_bytes as usize / 10 + index));
    for &length_bytes in &lengths {
        write_files(&mut cluster, &[length_bytes]);
        remove_file(&mut cluster, length_bytes);
    }
    let report = get_report(&mut cluster);
    assert_eq!((report.live_bytes, report.cleaner_bytes_written), (0, 0));
    (0..12).for_each(|node| cluster.start_node(node));
    let summary = restore_name(&mut cluster, None).unwrap();
    assert!(summary.restored_count >= 6, "{summary:?}");
    let (lost, kept) = lengths.split_at(summary.failures.len());
    verify_files(&mut cluster, kept);
    for &length_bytes in lost {
        assert_eq!(
            verify_file(&mut cluster, length_bytes),
            Err(FileError::NotFound.into())
        );
    }
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
}

#[test]
fn trash_is_rebuilt_after_drive_failures() {
    let mut cluster = Cluster::start(2, create_options());
    write_files(&mut cluster, &[3 << 20]);
    remove_file(&mut cluster, 3 << 20);
    for node in 0..2 {
        cluster.hosts[node].drives[1].inject_fault(Fault::DeadDrive);
        cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
        cluster.run_for(Duration::from_secs(20));
        wait_for_status(&mut cluster, |status| status.degraded_segment_count == 0);
    }
    cluster.hosts[2].drives[1].inject_fault(Fault::DeadDrive);
    restore_name(&mut cluster, None).unwrap();
    verify_files(&mut cluster, &[3 << 20]);
}

#[test]
fn restore_undoes_the_last_deletion_and_the_rest_expires_or_is_purged() {
    let mut options = create_options();
    options.adjust_node_options =
        |options| options.metadata.trash_retention = Duration::from_secs(100);
    let mut cluster = Cluster::start(3, options);
    write_files(&mut cluster, &[2 << 20, 10, 20]);
    remove_file(&mut cluster, 2 << 20);
    cluster.run_for(Duration::from_secs(70));
    remove_file(&mut cluster, 10);
    let summary = restore_name(&mut cluster, None).unwrap();
    assert_eq!((summary.restored_count, summary.skipped_count), (1, 1));
    verify_files(&mut cluster, &[10]);
    remove_file(&mut cluster, 20);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(get_report(&mut cluster).trash.bytes, 20);
    cluster.run_on_admin(async |auditor| purge_trash(&auditor.cluster).await.unwrap());
    assert_eq!(get_report(&mut cluster).trash.memory_bytes, 0);
    assert_eq!(
        restore_name(&mut cluster, Some(20.to_string())),
        Err(FileError::NotFound.into())
    );
}

#[test]
fn trash_of_short_lived_files_takes_half_of_the_memory_cap() {
    let mut options = create_options();
    options.adjust_node_options = |options| options.metadata.shard_memory_cap_bytes = 128 << 10;
    let mut cluster = Cluster::start(4, options);
    cluster.run_on_client(0, async |client| {
        for index in 0..1000 {
            let path = create_path(InodeId::ROOT, index);
            client
                .create_node(describe_inode(&path), FileKind::Regular, 0)
                .await
                .unwrap();
            remove_path(&client, &path, false).await.unwrap();
        }
    });
    let memory_bytes = get_report(&mut cluster).trash.memory_bytes;
    assert!(
        (60 << 10..78 << 10).contains(&memory_bytes),
        "{memory_bytes}"
    );
    assert_eq!(
        restore_name(&mut cluster, Some(999.to_string()))
            .unwrap()
            .restored_count,
        1
    );
    assert_eq!(
        restore_name(&mut cluster, None).unwrap().failures[0],
        (Vec::new(), FileError::NotFound)
    );
}

#[test]
fn trash_survives_restarts_and_a_replaced_drive_of_ten() {
    let mut cluster = Cluster::start(
        5,
        ClusterOptions {
            node_count: 10,
            ..create_options()
        },
    );
    write_files(&mut cluster, &[3 << 20]);
    remove_file(&mut cluster, 3 << 20);
    (0..10).for_each(|node| cluster.cut_power(node));
    cluster.hosts[4].drives[1] = cluster.create_drive(4, 1);
    for node in (0..10).chain(0..10) {
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(2));
    }
    cluster.run_on_admin(Auditor::wait_until_repaired);
    assert_eq!(get_report(&mut cluster).trash.released_segment_count, 0);
    restore_name(&mut cluster, None).unwrap();
    verify_files(&mut cluster, &[3 << 20]);
}

const FILE_BYTES: usize = 1 << 20;

/// Returns the columns of a segment of the removed file.
fn start_cluster_with_trash(node_count: usize) -> (Cluster, Vec<ColumnLocation>) {
    let options = ClusterOptions {
        node_count,
        lost_timeout: Duration::from_secs(5),
        ..create_options()
    };
    let mut cluster = Cluster::start(6, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    remove_file(&mut cluster, FILE_BYTES);
    (cluster, columns)
}

fn assert_restorable(cluster: &mut Cluster) {
    let expected = RestoreSummary {
        restored_count: 1,
        ..RestoreSummary::default()
    };
    assert_eq!(restore_name(cluster, None), Ok(expected));
    verify_files(cluster, &[FILE_BYTES]);
}

#[test]
fn trash_survives_the_loss_and_removal_of_a_node_without_a_spare_one() {
    let (mut cluster, columns) = start_cluster_with_trash(7);
    remove_node(&mut cluster, columns[0]);
    wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
    assert_restorable(&mut cluster);
    cluster.run_on_admin(Auditor::wait_until_repaired);
    for segment in list_live_segments(&mut cluster) {
        assert_eq!(segment.layout.columns.len(), 6);
    }
}

#[test]
fn drain_without_a_spare_node_waits_only_for_the_last_columns_of_the_trash() {
    let (mut cluster, columns) = start_cluster_with_trash(8);
    drain_node(&mut cluster, columns[0]);
    wait_until_drained(&mut cluster, columns[0]);
    remove_node(&mut cluster, columns[0]);
    drain_node(&mut cluster, columns[2]);
    cluster.run_for(Duration::from_secs(5));
    let dependency = find_dependency(&mut cluster, columns[2]);
    assert!(
        matches!(dependency, Some(DriveDependency::LastColumn(_))),
        "{dependency:?}"
    );
    assert_restorable(&mut cluster);
    wait_until_drained(&mut cluster, columns[2]);
}

#[test]
fn trash_returns_with_three_failed_drives_and_is_reported_as_damaged_until_then() {
    for is_restored_early in [false, true] {
        let (mut cluster, columns) = start_cluster_with_trash(13);
        let drives = [0, 1, 2].map(|column| find_drive(&cluster, columns[column]));
        (drives.iter()).for_each(|drive| drive.inject_fault(Fault::DeadDrive));
        cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
        cluster.run_for(Duration::from_secs(10));
        if is_restored_early {
            let summary = restore_name(&mut cluster, None).unwrap();
            assert_eq!(summary.damaged_paths, [FILE_BYTES.to_string().into_bytes()]);
        }
        drives.iter().for_each(|drive| drive.clear_faults());
        cluster.run_on_admin(Auditor::wait_until_repaired);
        match is_restored_early {
            true => verify_files(&mut cluster, &[FILE_BYTES]),
            false => assert_restorable(&mut cluster),
        }
    }
}

#[test]
fn drain_moves_data_and_parity_of_undecodable_trash() {
    let (mut cluster, columns) = start_cluster_with_trash(16);
    let drives = [0, 1, 2].map(|column| find_drive(&cluster, columns[column]));
    (drives.iter()).for_each(|drive| drive.inject_fault(Fault::DeadDrive));
    cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
    cluster.run_for(Duration::from_secs(10));
    for location in [columns[5], columns[9]] {
        drain_node(&mut cluster, location);
        wait_until_drained(&mut cluster, location);
    }
    // With eight columns, a read needs both of the moved ones.
    drives[0].clear_faults();
    wait_for_status(&mut cluster, |status| {
        status.map.get_drive_health(columns[0].drive).is_readable()
    });
    cluster.run_for(Duration::from_secs(1));
    assert_restorable(&mut cluster);
}

#[test]
fn drain_without_a_spare_node_leaves_trash_that_removed_nodes_have_destroyed() {
    let (mut cluster, columns) = start_cluster_with_trash(10);
    (0..3).for_each(|column| remove_node(&mut cluster, columns[column]));
    for location in [columns[5], columns[9]] {
        drain_node(&mut cluster, location);
        wait_until_drained(&mut cluster, location);
    }
}

#[test]
fn drain_without_a_spare_node_waits_for_a_whole_file_in_undecodable_trash() {
    const SMALL_FILE_BYTES: usize = 100;
    let options = ClusterOptions {
        node_count: 10,
        lost_timeout: Duration::from_secs(5),
        ..create_options()
    };
    let mut cluster = Cluster::start(6, options);
    write_files(&mut cluster, &[SMALL_FILE_BYTES]);
    cluster.run_for(Duration::from_secs(40));
    let columns = list_live_segments(&mut cluster).remove(0).layout.columns;
    remove_file(&mut cluster, SMALL_FILE_BYTES);
    (1..4).for_each(|column| remove_node(&mut cluster, columns[column]));
    drain_node(&mut cluster, columns[4]);
    wait_until_drained(&mut cluster, columns[4]);
    drain_node(&mut cluster, columns[0]);
    cluster.run_for(Duration::from_secs(5));
    let dependency = find_dependency(&mut cluster, columns[0]);
    assert!(
        matches!(dependency, Some(DriveDependency::LastColumn(_))),
        "{dependency:?}"
    );
    restore_name(&mut cluster, None).unwrap();
    verify_files(&mut cluster, &[SMALL_FILE_BYTES]);
}
