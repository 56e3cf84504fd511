//! Repair, cleaning and drain of a segment with a codeword that cannot be decoded.

use std::ops::Range;
use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::cluster::{AdminAction, ChangeCluster, Health, NodeMode};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::loss::append_range;
use shinglefs_protocol::maintenance::{DriveDependency, FindDependentSegment};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, InodeId, NodeId, ShardId};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_path, find_inode, generate_content, open_path, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::clones::create_clone;
use crate::fixture::{
    find_drive, get_path, list_live_segments, verify_files, wait_for_status, write_files,
};
use crate::trash::{remove_file, restore_name};

const FILE_BYTES: usize = 600 * BLOCK_PAYLOAD_BYTES;
/// Counted from the zone header.
const BAD_BLOCK: u32 = 6;

/// Returns the columns of the file's largest segment.
fn start_cluster(node_count: usize) -> (Cluster, Vec<ColumnLocation>) {
    let options = ClusterOptions {
        node_count,
        lost_timeout: Duration::from_secs(10),
        shard_count: 1,
        read_cache_bytes: Some(0),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    let segments = list_live_segments(&mut cluster).into_iter();
    let segment = segments.max_by_key(|segment| segment.live_bytes).unwrap();
    (cluster, segment.layout.columns)
}

fn damage_block(cluster: &Cluster, location: ColumnLocation, bit: Option<u32>) {
    find_drive(cluster, location).damage_written_block(location.zone, BAD_BLOCK, bit);
}

/// Makes one block of the first three columns unreadable.
fn start_cluster_with_bad_codeword(node_count: usize) -> (Cluster, Vec<ColumnLocation>) {
    let (cluster, columns) = start_cluster(node_count);
    for &location in &columns[..3] {
        damage_block(&cluster, location, None);
    }
    (cluster, columns)
}

fn change_cluster(cluster: &mut Cluster, action: AdminAction) {
    let request = ChangeCluster {
        action,
        is_dry_run: false,
    };
    (cluster.run_on_admin(async move |auditor| auditor.cluster.call_map_leader(&request).await))
        .unwrap();
}

pub fn drain_node(cluster: &mut Cluster, location: ColumnLocation) {
    let node = NodeId(cluster.get_auditor().get_node_index(location) as u32);
    change_cluster(cluster, AdminAction::SetNodeMode(node, NodeMode::Draining));
}

/// The cluster has one shard.
pub fn find_dependency(cluster: &mut Cluster, location: ColumnLocation) -> Option<DriveDependency> {
    let request = FindDependentSegment {
        shard: ShardId::ROOT,
        drive: location.drive,
    };
    (cluster.run_on_admin(async move |auditor| auditor.cluster.call_shard(&request).await)).unwrap()
}

pub fn wait_until_drained(cluster: &mut Cluster, location: ColumnLocation) {
    let deadline_ms = cluster.observer.get_time_ms() + 60_000;
    while let Some(dependency) = find_dependency(cluster, location) {
        assert!(cluster.observer.get_time_ms() < deadline_ms, "{dependency}");
        cluster.run_for(Duration::from_secs(1));
    }
}

pub fn remove_node(cluster: &mut Cluster, location: ColumnLocation) {
    let node = cluster.get_auditor().get_node_index(location);
    cluster.cut_power(node);
    cluster.run_for(Duration::from_secs(20));
    change_cluster(cluster, AdminAction::RemoveNode(NodeId(node as u32)));
}

/// Asserts that the cleaner leaves `block_count` blocks in the segment that has a column at `location`.
fn assert_remainder(cluster: &mut Cluster, location: ColumnLocation, block_count: usize) {
    cluster.run_for(Duration::from_secs(40));
    let mut segments = list_live_segments(cluster).into_iter();
    let remainder = segments.find(|segment| segment.layout.columns.contains(&location));
    assert_eq!(
        remainder.unwrap().live_bytes as usize,
        block_count * BLOCK_PAYLOAD_BYTES
    );
}

/// Waits until none of `columns` is in use, and no segment is degraded.
fn wait_until_replaced(cluster: &mut Cluster, columns: &[ColumnLocation]) {
    let columns = columns.to_vec();
    cluster.run_on_admin(async move |auditor| {
        while (auditor.audit_segments().await.iter()).any(|segment| {
            columns
                .iter()
                .any(|column| segment.layout.columns.contains(column))
        }) {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    });
    cluster.run_for(Duration::from_secs(2));
    wait_for_status(cluster, |status| status.degraded_segment_count == 0);
}

/// Also asserts that the status counts all `block_count` blocks.
fn assert_loss(cluster: &mut Cluster, block_count: usize) -> Vec<Range<u64>> {
    let ranges = assert_unreadable(cluster, block_count);
    let usage = wait_for_status(cluster, |_| true).usage;
    assert_eq!(
        usage.sum_shards(|shard| shard.lost_bytes) as usize,
        block_count * BLOCK_PAYLOAD_BYTES
    );
    ranges
}

/// Asserts that reads fail for `block_count` blocks, and that fsck reports just those.
fn assert_unreadable(cluster: &mut Cluster, block_count: usize) -> Vec<Range<u64>> {
    let ranges = cluster.run_on_client(1, async |client| {
        let file = open_path(&client, &get_path(FILE_BYTES))
            .await
            .unwrap()
            .unwrap();
        let content = generate_content(FILE_BYTES as u64, FILE_BYTES);
        let mut ranges = Vec::new();
        for (offset, expected) in (0..)
            .step_by(BLOCK_PAYLOAD_BYTES)
            .zip(content.chunks(BLOCK_PAYLOAD_BYTES))
        {
            match file.read(offset, expected.len()).await {
                Ok(buffers) => assert!(buffers.concat() == expected, "offset={offset}"),
                Err(_) => append_range(&mut ranges, offset..offset + expected.len() as u64),
            }
        }
        ranges
    });
    let lost_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    assert_eq!(lost_bytes as usize, block_count * BLOCK_PAYLOAD_BYTES);
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert_eq!(
        report.lost_ranges,
        [(format!("/{FILE_BYTES}"), ranges.clone())].into()
    );
    assert!(report.errors.is_empty(), "{report:?}");
    let status = wait_for_status(cluster, |_| true);
    assert_eq!(status.health, Health::Unavailable);
    ranges
}

fn assert_whole(cluster: &mut Cluster) {
    wait_for_status(cluster, |status| status.health == Health::Healthy);
    verify_files(cluster, &[FILE_BYTES]);
    assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
}

fn restore_ranges(cluster: &mut Cluster, ranges: Vec<Range<u64>>) {
    cluster.run_on_client(0, async move |client| {
        let inode = find_inode(&client, &get_path(FILE_BYTES))
            .await
            .unwrap()
            .unwrap();
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        let content = generate_content(FILE_BYTES as u64, FILE_BYTES);
        for range in ranges {
            let bytes = &content[range.start as usize..range.end as usize];
            file.write(WritePosition::At(range.start), bytes)
                .await
                .unwrap();
        }
        file.close().await.unwrap();
    });
    assert_whole(cluster);
}

#[test]
fn rebuild_continues_past_undecodable_codeword() {
    for bit in [None, Some(5)] {
        let (mut cluster, columns) = start_cluster(13);
        damage_block(&cluster, columns[2], bit);
        for &location in &columns[..2] {
            find_drive(&cluster, location).inject_fault(Fault::DeadDrive);
        }
        wait_until_replaced(&mut cluster, &columns[..3]);
        assert_loss(&mut cluster, 3);
        find_drive(&cluster, columns[3]).inject_fault(Fault::DeadDrive);
        wait_until_replaced(&mut cluster, &columns[3..4]);
        let ranges = assert_loss(&mut cluster, 4);

        let segments = list_live_segments(&mut cluster);
        cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
        assert_eq!(
            list_live_segments(&mut cluster),
            segments,
            "scrub accepts placeholders"
        );
        restore_ranges(&mut cluster, ranges);
    }
}

#[test]
fn bytes_return_with_a_node_whose_column_was_rebuilt_without_them() {
    let (mut cluster, columns) = start_cluster(12);
    damage_block(&cluster, columns[2], None);
    let nodes = [0, 8].map(|column| cluster.get_auditor().get_node_index(columns[column]));
    nodes.into_iter().for_each(|node| cluster.cut_power(node));
    wait_until_replaced(&mut cluster, &[columns[0], columns[2], columns[8]]);
    assert_loss(&mut cluster, 2);
    nodes.into_iter().for_each(|node| cluster.start_node(node));
    assert_whole(&mut cluster);
    cluster.run_on_admin(Auditor::wait_until_repaired);
    assert!(
        list_live_segments(&mut cluster)
            .iter()
            .all(|segment| segment.loss.is_none())
    );
}

#[test]
fn drain_continues_past_undecodable_codeword_by_moving_or_by_cleaning() {
    // Ten nodes leave no destination for a column, so the cleaner narrows the segment.
    for node_count in [10, 12] {
        let (mut cluster, columns) = start_cluster_with_bad_codeword(node_count);
        drain_node(&mut cluster, columns[0]);
        wait_until_drained(&mut cluster, columns[0]);
        if node_count == 10 {
            assert_remainder(&mut cluster, columns[0], 3);
        } else {
            wait_until_replaced(&mut cluster, &columns[..3]);
        }
        assert_loss(&mut cluster, 3);
        remove_node(&mut cluster, columns[0]);
        let ranges = assert_loss(&mut cluster, 3);
        restore_ranges(&mut cluster, ranges);
        wait_until_replaced(&mut cluster, &columns[..3]);
    }
}

#[test]
fn bytes_return_after_transient_errors_in_three_columns() {
    for (node_count, bit) in [(10, None), (10, Some(5)), (13, None), (13, Some(5))] {
        let (mut cluster, columns) = start_cluster(node_count);
        let damage_codeword = |cluster: &Cluster| {
            for (index, &location) in (0..).zip(&columns[..3]) {
                damage_block(cluster, location, bit.map(|bit| bit + 8 * index));
            }
        };
        damage_codeword(&cluster);
        // With ten nodes, the drain makes the cleaner copy the segment.
        drain_node(&mut cluster, columns[5]);
        cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
        wait_until_replaced(&mut cluster, &columns[..3]);
        cluster.run_for(Duration::from_secs(40));
        assert_loss(&mut cluster, 3);
        // A second flip restores the bit.
        damage_codeword(&cluster);
        for &location in &columns[..3] {
            find_drive(&cluster, location).clear_faults();
        }
        assert_whole(&mut cluster);
    }
}

#[test]
fn replaced_zones_survive_a_start_with_unreadable_headers() {
    let (mut cluster, columns) = start_cluster_with_bad_codeword(13);
    cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
    wait_until_replaced(&mut cluster, &columns[..3]);
    for &location in &columns[..3] {
        let node = cluster.get_auditor().get_node_index(location);
        cluster.cut_power(node);
        find_drive(&cluster, location).damage_written_block(location.zone, 0, None);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(15));
    }
    assert_loss(&mut cluster, 3);
    find_drive(&cluster, columns[0]).clear_faults();
    assert_whole(&mut cluster);
}

#[test]
fn loss_is_final_once_the_drives_that_could_restore_it_are_removed() {
    let (mut cluster, columns) = start_cluster_with_bad_codeword(13);
    for &location in &columns[..3] {
        drain_node(&mut cluster, location);
    }
    wait_until_replaced(&mut cluster, &columns[..3]);
    for &location in &columns[..3] {
        assert_eq!(cluster.observer.get_event_count("MarkExtentsLost"), 0);
        remove_node(&mut cluster, location);
    }
    // The drains have replaced the copies of the metadata, which pin the segment.
    while (list_live_segments(&mut cluster).iter())
        .any(|segment| segment.layout.columns.contains(&columns[3]))
    {
        assert!(
            cluster.observer.get_time_ms() < 300_000,
            "the segment is not cleaned"
        );
        cluster.run_for(Duration::from_millis(500));
    }
    cluster.run_on_admin(async |auditor| {
        (shinglefs_maintenance::purge_trash(&auditor.cluster).await).unwrap()
    });
    wait_until_replaced(&mut cluster, &columns);
    assert!(cluster.observer.get_event_count("MarkExtentsLost") > 0);
    let ranges = assert_loss(&mut cluster, 3);
    restore_ranges(&mut cluster, ranges);
}

#[test]
fn loss_of_shared_bytes_counts_once_and_reaches_every_clone() {
    let (mut cluster, columns) = start_cluster_with_bad_codeword(13);
    create_clone(
        &mut cluster,
        FILE_BYTES,
        &create_path(InodeId::ROOT, "clone"),
    )
    .unwrap();
    for &location in &columns[..3] {
        drain_node(&mut cluster, location);
    }
    wait_until_replaced(&mut cluster, &columns[..3]);
    cluster.run_for(Duration::from_secs(2));
    let usage = wait_for_status(&mut cluster, |_| true).usage;
    let lost_bytes = 3 * BLOCK_PAYLOAD_BYTES;
    assert_eq!(usage.shards[0].lost_bytes as usize, lost_bytes);
    for &location in &columns[..3] {
        remove_node(&mut cluster, location);
    }
    cluster.run_for(Duration::from_secs(60));
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(report.errors.is_empty(), "{report:?}");
    assert_eq!(report.live_bytes as usize, FILE_BYTES - lost_bytes);
    let ranges = &report.lost_ranges;
    assert_eq!(ranges["/clone"], ranges[&format!("/{FILE_BYTES}")]);
    assert!(cluster.observer.get_event_count("MarkExtentsLost") <= 3);
}

#[test]
fn cleaner_leaves_only_the_bytes_that_an_absent_drive_can_restore() {
    let (mut cluster, columns) = start_cluster(10);
    damage_block(&cluster, columns[2], Some(5));
    let drives = [0, 1].map(|column| find_drive(&cluster, columns[column]));
    drives
        .iter()
        .for_each(|drive| drive.inject_fault(Fault::DeadDrive));
    assert_remainder(&mut cluster, columns[0], 3);
    assert_loss(&mut cluster, 3);
    drives.iter().for_each(|drive| drive.clear_faults());
    assert_whole(&mut cluster);
}

#[test]
fn bytes_return_with_three_columns_that_were_corrupt_throughout() {
    // With ten nodes the repair is a copy, and with thirteen a rebuild.
    for (node_count, bit) in [(10, Some(5)), (13, Some(5)), (13, None)] {
        let (mut cluster, columns) = start_cluster(node_count);
        let block_count = cluster.options.data_geometry.zone_size_bytes / BLOCK_SIZE_BYTES as u64;
        let drives = [0, 1, 2].map(|column| find_drive(&cluster, columns[column]));
        let damage_columns = || {
            for (index, (drive, location)) in (0..).zip(drives.iter().zip(&columns)) {
                // Equal errors in two columns would cancel in the parity.
                let bit = bit.map(|bit| bit + 8 * index);
                for block in 1..block_count as u32 {
                    drive.damage_written_block(location.zone, block, bit);
                }
            }
        };
        damage_columns();
        cluster.run_on_admin(async |auditor| auditor.scrub_drives().await);
        cluster.run_for(Duration::from_secs(30));
        wait_for_status(&mut cluster, |status| status.health == Health::Unavailable);
        // A second flip restores the bit.
        damage_columns();
        drives.iter().for_each(|drive| drive.clear_faults());
        assert_whole(&mut cluster);
    }
}

#[test]
fn drain_waits_until_a_returned_node_has_restored_its_blocks() {
    for (node_count, is_deleted) in [(10, false), (12, false), (10, true), (12, true)] {
        let (mut cluster, columns) = start_cluster(node_count);
        let node = cluster.get_auditor().get_node_index(columns[2]);
        cluster.cut_power(node);
        for &location in &columns[..2] {
            damage_block(&cluster, location, None);
        }
        cluster.run_for(Duration::from_secs(80));
        if is_deleted {
            remove_file(&mut cluster, FILE_BYTES);
        }
        drain_node(&mut cluster, columns[2]);
        cluster.start_node(node);
        wait_for_status(&mut cluster, |status| {
            status.map.get_drive_health(columns[2].drive).is_readable()
        });
        cluster.run_for(Duration::from_millis(500));
        wait_until_drained(&mut cluster, columns[2]);
        remove_node(&mut cluster, columns[2]);
        if is_deleted {
            restore_name(&mut cluster, None).unwrap();
        }
        verify_files(&mut cluster, &[FILE_BYTES]);
    }
}

/// On ten nodes, damages a block of `bad_columns` while the node of `absent_column` is down, and deletes
/// the file. Returns once that node is back.
fn start_cluster_with_damaged_trash(
    bad_columns: Range<usize>,
    absent_column: usize,
    drained_column: usize,
) -> (Cluster, ColumnLocation) {
    let (mut cluster, columns) = start_cluster(10);
    let location = columns[absent_column];
    let node = cluster.get_auditor().get_node_index(location);
    cluster.cut_power(node);
    for &location in &columns[bad_columns] {
        damage_block(&cluster, location, None);
    }
    cluster.run_for(Duration::from_secs(80));
    remove_file(&mut cluster, FILE_BYTES);
    let is_absent_node_drained = drained_column == absent_column;
    if is_absent_node_drained {
        drain_node(&mut cluster, location);
    }
    cluster.start_node(node);
    wait_for_status(&mut cluster, |status| {
        status.map.get_drive_health(location.drive).is_readable()
    });
    if !is_absent_node_drained {
        drain_node(&mut cluster, columns[drained_column]);
    }
    cluster.run_for(Duration::from_millis(500));
    (cluster, columns[drained_column])
}

fn assert_trash_survives_drain(mut cluster: Cluster, location: ColumnLocation) {
    wait_until_drained(&mut cluster, location);
    remove_node(&mut cluster, location);
    restore_name(&mut cluster, None).unwrap();
    verify_files(&mut cluster, &[FILE_BYTES]);
}

#[test]
fn drain_of_another_node_waits_until_lost_blocks_of_trash_are_restored() {
    let (cluster, location) = start_cluster_with_damaged_trash(0..2, 2, 5);
    assert_trash_survives_drain(cluster, location);
}

#[test]
fn draining_column_does_not_delay_lost_blocks_of_later_columns() {
    let (cluster, location) = start_cluster_with_damaged_trash(1..3, 0, 0);
    assert_trash_survives_drain(cluster, location);
}

#[test]
fn drain_does_not_wait_for_trash_that_no_zone_can_restore() {
    for drained_column in [3, 5] {
        let (mut cluster, location) = start_cluster_with_damaged_trash(0..3, 3, drained_column);
        wait_until_drained(&mut cluster, location);
    }
}

#[test]
fn drain_waits_for_lost_blocks_of_trash_in_a_live_segment() {
    let (mut cluster, columns) = start_cluster(12);
    write_files(&mut cluster, &[FILE_BYTES + 1]);
    let location = columns[2];
    let node = cluster.get_auditor().get_node_index(location);
    cluster.cut_power(node);
    for &location in &columns[..2] {
        damage_block(&cluster, location, None);
    }
    cluster.run_for(Duration::from_secs(80));
    drain_node(&mut cluster, location);
    cluster.start_node(node);
    wait_for_status(&mut cluster, |status| {
        status.map.get_drive_health(location.drive).is_readable()
    });
    cluster.run_for(Duration::from_millis(500));
    cluster.run_on_client(0, async |client| {
        remove_path(&client, &get_path(FILE_BYTES), false)
            .await
            .unwrap()
    });
    // The segment stays live only until the cleaner has copied the other file.
    for _ in 0..2000 {
        if find_dependency(&mut cluster, location).is_none() {
            break;
        }
        cluster.run_for(Duration::from_millis(1));
    }
    assert_trash_survives_drain(cluster, location);
}
