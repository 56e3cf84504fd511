//! Metadata drives that hang, fill up, lag, return late or return as old copies.

mod restarts;

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterStatus, GroupReport, Health};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, FileError, GroupId, InodeId, Result, ShardId, ZoneId};
use shinglefs_recovery::RecoveryOptions;
use shinglefs_sim::files::{create_path, describe_inode, read_file, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{
    create_options_without_trash, get_path, measure_duration, verify_files, wait_for_status,
    write_files,
};
use crate::metadata_recovery::recover_group;

pub const ROOT_GROUP: GroupId = GroupId::Shard(ShardId::ROOT);

pub fn fetch_status(cluster: &mut Cluster) -> ClusterStatus {
    cluster.run_on_admin(async |auditor| auditor.get_status().await)
}

pub fn fetch_group_report(cluster: &mut Cluster, group: GroupId) -> GroupReport {
    let mut reports = fetch_status(cluster).groups.into_iter();
    reports.find(|report| report.group == group).unwrap()
}

/// Returns the node indexes of the voters, the leader first.
pub fn list_voters(cluster: &mut Cluster, group: GroupId) -> Vec<usize> {
    let mut report = fetch_group_report(cluster, group);
    report
        .voters
        .sort_by_key(|&voter| Some(voter) != report.leader);
    report.voters.iter().map(|node| node.0 as usize).collect()
}

fn assert_problem(cluster: &mut Cluster, node: usize, expected: &str) {
    let status = fetch_status(cluster);
    let parts = ["metadata drive", &format!("node {node}"), expected];
    let mut descriptions = status.problems.iter().map(|problem| &problem.description);
    assert!(
        status.health != Health::Healthy
            && descriptions.any(|description| parts.iter().all(|part| description.contains(part))),
        "{:?}",
        status.problems
    );
}

fn create_symlink(cluster: &mut Cluster, index: usize) -> Result<()> {
    let inode = describe_inode(&create_path(InodeId::ROOT, format!("link-{index}")));
    cluster.run_on_client(0, async |client| {
        client
            .create_symlink(inode, vec![b'a'; 4000].into())
            .await
            .map(drop)
    })
}

#[test]
fn leader_with_a_hung_drive_hands_over_and_is_named() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
    cluster.hosts[leader].drives[0]
        .pending_faults
        .lock()
        .stall_end_ms = u64::MAX;
    // The log's limit is 512 KiB.
    for index in 0..250 {
        let duration = measure_duration(&mut cluster, |cluster| {
            create_symlink(cluster, index).unwrap()
        });
        assert!(duration < Duration::from_secs(2), "{duration:?}");
    }
    cluster.run_for(Duration::from_secs(5));
    assert_ne!(list_voters(&mut cluster, ROOT_GROUP)[0], leader);
    assert_problem(&mut cluster, leader, "has not completed a command");
    cluster.hosts[leader].drives[0]
        .pending_faults
        .lock()
        .stall_end_ms = 0;
    cluster.run_on_admin(|auditor| auditor.wait_until_repaired());
}

#[test]
fn follower_with_a_hung_drive_is_unhealthy_and_is_replaced() {
    let options = ClusterOptions {
        lost_timeout: Duration::from_secs(20),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    let follower = list_voters(&mut cluster, ROOT_GROUP)[1];
    cluster.hosts[follower].drives[0]
        .pending_faults
        .lock()
        .stall_end_ms = u64::MAX;
    for (is_voter, healthy_voter_count) in [(true, 4), (false, 5)] {
        cluster.run_for(Duration::from_secs(16));
        let report = fetch_group_report(&mut cluster, ROOT_GROUP);
        assert_eq!(report.healthy_voter_count, healthy_voter_count);
        assert_eq!(
            list_voters(&mut cluster, ROOT_GROUP).contains(&follower),
            is_voter
        );
    }
}

#[test]
fn full_drives_refuse_new_names_but_permit_mounting_and_deletion() {
    // A second shard would take the inodes.
    let options = ClusterOptions {
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(2, options);
    write_files(&mut cluster, &[100_000]);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let mut link_count = 0;
    // The refused requests alone exceed the drive.
    for _ in 0..3000 {
        match create_symlink(&mut cluster, link_count) {
            Ok(()) => link_count += 1,
            Err(error) => assert_eq!(error, FileError::NoSpace.into()),
        }
    }
    assert!((400..1000).contains(&link_count), "link_count={link_count}");
    assert_problem(&mut cluster, voters[0], "is full");
    assert!(fetch_status(&mut cluster).usage.shards[0].is_full);

    let index = cluster.options.node_count + 1;
    let task = cluster.start_client(index, async move |client| {
        read_file(&client, &get_path(100_000)).await.unwrap();
        for index in 0..link_count / 4 {
            let path = create_path(InodeId::ROOT, format!("link-{index}"));
            remove_path(&client, &path, false).await.unwrap();
        }
    });
    cluster.wait_for_task("deletion by a new mount", task);
    cluster.run_on_admin(|auditor| auditor.wait_until_repaired());
    assert_eq!(create_symlink(&mut cluster, 0), Ok(()));
}

/// Deletes a file that fills a segment, and returns the time until that segment's zones are empty.
fn measure_return_of_space(inject_fault: impl FnOnce(&mut Cluster, usize)) -> Duration {
    const LENGTH_BYTES: usize = 16 << 20;
    let mut cluster = Cluster::start(3, create_options_without_trash());
    write_files(&mut cluster, &[LENGTH_BYTES]);
    cluster.run_for(Duration::from_secs(5));
    let count_empty_zones = |cluster: &mut Cluster| -> u32 {
        fetch_status(cluster)
            .drives
            .iter()
            .map(|drive| drive.empty_zone_count)
            .sum()
    };
    let empty_count = count_empty_zones(&mut cluster);
    let map_leader = list_voters(&mut cluster, GroupId::ClusterMap)[0];
    let follower = list_voters(&mut cluster, ROOT_GROUP)
        .into_iter()
        .rfind(|&node| node != map_leader);
    inject_fault(&mut cluster, follower.unwrap());
    measure_duration(&mut cluster, |cluster| {
        cluster.run_on_client(0, async |client| {
            remove_path(&client, &get_path(LENGTH_BYTES), false)
                .await
                .unwrap()
        });
        let has_space_returned = |_| {
            cluster.run_for(Duration::from_millis(20));
            count_empty_zones(cluster) > empty_count
        };
        assert!((0..1000).any(has_space_returned));
    })
}

#[test]
fn reset_waits_for_a_lagging_voter_but_not_for_a_hung_or_dead_one() {
    let baseline = measure_return_of_space(|_, _| {});
    let lagging = measure_return_of_space(|cluster, node| {
        let end_ms = cluster.observer.get_time_ms() + baseline.as_millis() as u64 + 1000;
        cluster.hosts[node].drives[0]
            .pending_faults
            .lock()
            .stall_end_ms = end_ms;
    });
    let hung = measure_return_of_space(|cluster, node| {
        cluster.hosts[node].drives[0]
            .pending_faults
            .lock()
            .stall_end_ms = u64::MAX;
    });
    let dead = measure_return_of_space(Cluster::cut_power);
    assert!(
        lagging >= baseline + Duration::from_secs(1)
            && hung.max(dead) < baseline + Duration::from_secs(3),
        "baseline={baseline:?} lagging={lagging:?} hung={hung:?} dead={dead:?}"
    );
}

#[test]
fn cluster_restarts_unaided_without_one_voter() {
    let mut cluster = Cluster::start(4, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    for node in 0..cluster.options.node_count {
        cluster.cut_power(node);
        if node != voters[0] {
            cluster.start_node(node);
        }
    }
    let duration = measure_duration(&mut cluster, |cluster| verify_files(cluster, &[100_000]));
    assert!(duration < Duration::from_secs(20), "{duration:?}");
}

/// Returns a cluster without power. Nodes 3 and 4 lack the file of 200 bytes, as do the metadata
/// drives of `old_nodes`, which were copied while they ran.
fn create_stopped_cluster(seed: u64, old_nodes: &[usize], write_count: usize) -> Cluster {
    let options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[100]);
    (3..5).for_each(|node| cluster.cut_power(node));
    write_files(&mut cluster, &Vec::from_iter(1000..1000 + write_count));
    let snapshots = Vec::from_iter(
        (old_nodes.iter()).map(|&node| (node, cluster.hosts[node].drives[0].take_snapshot())),
    );
    write_files(&mut cluster, &[200]);
    (0..3).for_each(|node| cluster.cut_power(node));
    for (node, snapshot) in snapshots {
        cluster.hosts[node].drives[0].restore_snapshot(&snapshot);
    }
    cluster
}

pub fn assert_shard_has_no_leader(cluster: &mut Cluster, nodes: &[usize]) {
    for _ in 0..60 {
        cluster.run_for(Duration::from_secs(1));
        for &node in nodes {
            let statuses = cluster.get_replica_host(node).unwrap().list_statuses();
            let status = statuses.iter().find(|status| status.group == ROOT_GROUP);
            assert_eq!(status.unwrap().leader, None, "node={node}");
        }
    }
}

/// Restarts the other voters twice without that node, and then with it.
fn assert_shard_waits_for_node_2(cluster: &mut Cluster) {
    let nodes = [0, 1, 3, 4];
    for _ in 0..2 {
        nodes.iter().for_each(|&node| cluster.start_node(node));
        assert_shard_has_no_leader(cluster, &nodes);
        nodes.iter().for_each(|&node| cluster.cut_power(node));
    }
    (0..5).for_each(|node| cluster.start_node(node));
    verify_files(cluster, &[100, 200]);
}

#[test]
fn two_old_drives_wait_for_the_only_voter_with_a_change() {
    // With 200 writes, the marks move to further zones.
    for (seed, write_count) in [(1, 0), (2, 1), (3, 200)] {
        let mut cluster = create_stopped_cluster(seed, &[0, 1], write_count);
        assert_shard_waits_for_node_2(&mut cluster);
    }
}

#[test]
fn one_old_drive_and_one_dead_voter_recover_unaided() {
    for old_nodes in [&[][..], &[0]] {
        let mut cluster = create_stopped_cluster(4, old_nodes, 1);
        [0, 1, 3, 4]
            .into_iter()
            .for_each(|node| cluster.start_node(node));
        verify_files(&mut cluster, &[100, 200]);
    }
}

#[test]
fn three_old_drives_wait_for_a_recovery() {
    let mut cluster = create_stopped_cluster(5, &[0, 1, 2], 1);
    (0..5).for_each(|node| cluster.start_node(node));
    assert_shard_has_no_leader(&mut cluster, &[0, 1, 2, 3, 4]);
    recover_group(&mut cluster, ROOT_GROUP, RecoveryOptions::default());
    verify_files(&mut cluster, &[100, 1000]);
}

fn count_used_zones(cluster: &mut Cluster) -> u32 {
    let status = wait_for_status(cluster, |status| status.drives.len() >= 5);
    let drives = status.drives.iter();
    drives
        .map(|drive| drive.zone_count - drive.empty_zone_count)
        .sum()
}

/// Makes all blocks after the header unreadable, in the zones that may hold the node's commit marks.
fn damage_commit_marks(cluster: &Cluster, node: usize) {
    let geometry = cluster.options.data_geometry;
    for zone in geometry.zone_count / 2..geometry.zone_count / 2 + 8 {
        for block in 1..(geometry.zone_size_bytes / BLOCK_SIZE_BYTES as u64) as u32 {
            cluster.hosts[node].drives[1].damage_written_block(ZoneId(zone), block, None);
        }
    }
}

#[test]
fn two_old_drives_with_unreadable_marks_wait_across_restarts() {
    let mut cluster = create_stopped_cluster(7, &[0, 1], 1);
    (0..2).for_each(|node| damage_commit_marks(&cluster, node));
    assert_shard_waits_for_node_2(&mut cluster);
}

#[test]
fn unreadable_zone_of_commit_marks_is_freed_after_the_node_has_caught_up() {
    let options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(8, options);
    cluster.run_for(Duration::from_secs(30));
    let initial_count = count_used_zones(&mut cluster);
    (3..5).for_each(|node| cluster.kill_process(node));
    create_symlink(&mut cluster, 0).unwrap();
    cluster.kill_process(0);
    damage_commit_marks(&cluster, 0);
    [0, 3, 4]
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.observer.get_event_count("device command failed") > 0);
    assert_eq!(count_used_zones(&mut cluster), initial_count);
}

#[test]
fn commit_marks_take_zones_only_while_two_voters_lag() {
    let options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(6, options);
    cluster.run_for(Duration::from_secs(30));
    let initial_count = count_used_zones(&mut cluster);
    create_symlink(&mut cluster, 0).unwrap();
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(count_used_zones(&mut cluster), initial_count);
    (3..5).for_each(|node| cluster.kill_process(node));
    create_symlink(&mut cluster, 1).unwrap();
    cluster.run_for(Duration::from_secs(2));
    assert!(count_used_zones(&mut cluster) >= initial_count + 3);
    (3..5).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(count_used_zones(&mut cluster), initial_count);
}
