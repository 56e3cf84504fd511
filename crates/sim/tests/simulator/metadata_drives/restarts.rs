//! Reboots and power cuts beside failed nodes.

use std::time::Duration;

use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::{GroupId, InodeId};
use shinglefs_recovery::RecoveryOptions;
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};

use super::{ROOT_GROUP, assert_shard_has_no_leader, create_symlink, list_voters};
use crate::fixture::{get_log_level, measure_duration, verify_files, write_files};
use crate::metadata_recovery::recover_group;

fn start_cluster(seed: u64, node_count: usize) -> Cluster {
    let options = ClusterOptions {
        node_count,
        data_drives_per_node: 12_usize.div_ceil(node_count),
        shard_count: 1,
        log_level: get_log_level(),
        lost_timeout: Duration::from_secs(60),
        ..ClusterOptions::default()
    };
    println!("seed={seed} node_count={node_count}");
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[100]);
    cluster.run_for(Duration::from_secs(3));
    cluster
}

fn restart_all_nodes_except(cluster: &mut Cluster, absent_nodes: &[usize]) {
    let nodes = 0..cluster.options.node_count;
    nodes.clone().for_each(|node| cluster.cut_power(node));
    (nodes.filter(|node| !absent_nodes.contains(node))).for_each(|node| cluster.start_node(node));
}

fn assert_service_resumes(cluster: &mut Cluster, index: usize, lengths: &[usize]) {
    let duration = measure_duration(cluster, |cluster| create_symlink(cluster, index).unwrap());
    assert!(duration < Duration::from_secs(15), "{duration:?}");
    verify_files(cluster, lengths);
}

#[test]
#[ignore = "K686 is open: a rebooted voter waits beside two silent ones"]
fn group_without_two_voters_resumes_after_a_reboot_and_after_a_power_cut() {
    for (seed, node_count, group) in [
        (1, 6, ROOT_GROUP),
        (2, 7, GroupId::ClusterMap),
        (3, 12, ROOT_GROUP),
        (4, 12, GroupId::ClusterMap),
    ] {
        let mut cluster = start_cluster(seed, node_count);
        let voters = list_voters(&mut cluster, group);
        voters[3..].iter().for_each(|&node| cluster.cut_power(node));
        write_files(&mut cluster, &[200]);
        cluster.cut_power(voters[2]);
        cluster.run_for(Duration::from_secs(5));
        cluster.start_node(voters[2]);
        assert_service_resumes(&mut cluster, 0, &[100, 200]);
        restart_all_nodes_except(&mut cluster, &voters[3..]);
        assert_service_resumes(&mut cluster, 1, &[100, 200]);
    }
}

/// The first three voters commit a change alone. Then the third returns with old copies of all
/// its drives, and the others start late.
fn check_old_nodes_wait(seed: u64, node_count: usize) {
    let mut cluster = start_cluster(seed, node_count);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let (late_nodes, old_nodes) = voters[..3].split_at(2);
    let drives = (old_nodes.iter()).flat_map(|&node| cluster.hosts[node].drives.clone());
    let snapshots = Vec::from_iter(drives.map(|drive| (drive.take_snapshot(), drive)));
    voters[3..].iter().for_each(|&node| cluster.cut_power(node));
    write_files(&mut cluster, &[200]);
    (0..node_count).for_each(|node| cluster.cut_power(node));
    for (snapshot, drive) in &snapshots {
        drive.restore_snapshot(snapshot);
    }
    restart_all_nodes_except(&mut cluster, late_nodes);
    assert_shard_has_no_leader(&mut cluster, &voters[late_nodes.len()..]);
    late_nodes.iter().for_each(|&node| cluster.start_node(node));
    verify_files(&mut cluster, &[100, 200]);
}

#[test]
fn old_node_beside_two_silent_voters_waits_for_their_change() {
    check_old_nodes_wait(5, 6);
    check_old_nodes_wait(6, 12);
}

/// Five nodes have no node outside the group, so only the operator can rule out an old third voter.
#[test]
fn recovery_of_five_nodes_keeps_every_change_of_the_three_running_voters() {
    let mut cluster = start_cluster(7, 5);
    (3..5).for_each(|node| cluster.cut_power(node));
    write_files(&mut cluster, &[200, 300]);
    cluster.cut_power(2);
    cluster.run_for(Duration::from_secs(5));
    cluster.start_node(2);
    assert_shard_has_no_leader(&mut cluster, &[2]);
    let options = RecoveryOptions {
        destroyed_addresses: Vec::from_iter((3..5).map(|node| format!("node-{node}:1").into())),
        ..RecoveryOptions::default()
    };
    recover_group(&mut cluster, ROOT_GROUP, options);
    (3..5).for_each(|node| cluster.start_node(node));
    verify_files(&mut cluster, &[100, 200, 300]);
}

#[test]
fn hung_voter_with_an_uncommitted_entry_does_not_prevent_an_election() {
    for (seed, node_count) in [(8, 5), (9, 12)] {
        let mut cluster = start_cluster(seed, node_count);
        let voters = list_voters(&mut cluster, ROOT_GROUP);
        let leader = voters[0];
        voters[1..].iter().for_each(|&node| cluster.cut_power(node));
        let _call = cluster.spawn_on_client(1, async |client| {
            let path = create_path(InodeId::ROOT, "uncommitted");
            let inode = describe_inode(&path);
            client.create_symlink(inode, "a".into()).await
        });
        cluster.run_for(Duration::from_millis(200));
        restart_all_nodes_except(&mut cluster, &voters[1..]);
        cluster.run_for(Duration::from_secs(2));
        cluster.hosts[leader].drives[0]
            .pending_faults
            .lock()
            .stall_end_ms = u64::MAX;
        voters[1..]
            .iter()
            .for_each(|&node| cluster.start_node(node));
        assert_service_resumes(&mut cluster, 0, &[100]);
    }
}

/// The power fails before the nodes' records have dropped the lost nodes.
#[test]
fn nodes_that_were_just_declared_lost_do_not_block_a_start() {
    let mut cluster = start_cluster(10, 14);
    let voters = list_voters(&mut cluster, GroupId::ClusterMap);
    let shard_voters = list_voters(&mut cluster, ROOT_GROUP);
    let spare_nodes = (0..14).filter(|node| !voters.contains(node) && !shard_voters.contains(node));
    let absent_nodes = Vec::from_iter(spare_nodes.take(2));
    absent_nodes
        .iter()
        .for_each(|&node| cluster.cut_power(node));
    let client = cluster.get_auditor().cluster;
    cluster.wait_until("both nodes are lost", || {
        let map = client.get_map();
        (map.nodes
            .values()
            .filter(|node| node.liveness == NodeLiveness::Lost))
        .count()
            == 2
    });
    for &voter in &voters[3..] {
        cluster.cut_power(voter);
        cluster.hosts[voter].drives[0] = cluster.create_drive(voter, 0);
    }
    restart_all_nodes_except(&mut cluster, &absent_nodes);
    assert_service_resumes(&mut cluster, 0, &[]);
}
