//! Restarts with intact, blank and old drives.

use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_replication::ReplicationConfig;
use tokio::time::{Instant, sleep};

use crate::fixture::*;

async fn restart_cluster(cluster: &mut Cluster, nodes: std::ops::Range<usize>) -> Duration {
    for node in nodes {
        cluster.start_node(node).await;
    }
    let start_time = Instant::now();
    cluster.verify_leader(GROUP).await;
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn cluster_restart_with_two_blank_drives_needs_no_timeout() {
    let mut cluster = Cluster::start(1, 5).await;
    cluster.write_keys(GROUP, 0..1000).await;
    cluster.crash_all_nodes().await;
    cluster.drives[0] = cluster.create_drive();
    cluster.drives[1] = cluster.create_drive();
    assert!(restart_cluster(&mut cluster, 0..5).await < Duration::from_secs(5));
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn cluster_restart_with_two_silent_nodes_waits_for_recovery_timeout() {
    let mut cluster = Cluster::start(2, 5).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.crash_all_nodes().await;
    cluster.network.isolate_host(&get_name(0));
    cluster.network.isolate_host(&get_name(1));
    let duration = restart_cluster(&mut cluster, 2..5).await;
    assert!((9..15).contains(&duration.as_secs()), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn three_blank_nodes_start_no_group() {
    let mut cluster = Cluster::start(3, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    cluster.crash_all_nodes().await;
    for node in 0..5 {
        if node < 3 {
            cluster.drives[node] = cluster.create_drive();
        }
        cluster.start_node(node).await;
    }
    assert!(cluster.create_group(GROUP).await.is_err());
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.find_leader(GROUP).is_none());
}

/// The writes are on nodes 0, 1 and 2 only. Node 0 fails and node 1 loses them, so without the rule
/// nodes 1, 3 and 4 elect a leader that does not have them.
#[tokio::test(start_paused = true)]
async fn old_drive_does_not_elect_leader_without_acknowledged_writes() {
    let mut cluster = Cluster::start(4, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    let old_image = cluster.drives[1].copy_image();
    cluster.network.partition_hosts(&get_name(0), &get_name(3));
    cluster.network.partition_hosts(&get_name(0), &get_name(4));
    cluster.write_keys(GROUP, 0..20).await;
    cluster.network.partition_hosts(&get_name(2), &get_name(3));
    cluster.network.partition_hosts(&get_name(2), &get_name(4));
    cluster.crash_node(0).await;
    cluster.crash_node(1).await;
    cluster.drives[1].restore_image(&old_image);
    cluster.start_node(1).await;

    sleep(Duration::from_secs(25)).await;
    assert!(cluster.find_leader(GROUP).is_none());
    assert!(cluster.get_status(1, GROUP).unwrap().is_recovering);
    cluster.network.heal_partitions();
    cluster.verify_leader(GROUP).await;
    cluster.start_node(0).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn writes_survive_a_lost_log_tail_while_their_other_holders_boot_late() {
    let mut cluster = Cluster::start(8, 5).await;
    cluster.config = ReplicationConfig::default();
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    let old_image = cluster.drives[2].copy_image();
    cluster.crash_node(3).await;
    cluster.crash_node(4).await;
    cluster.write_keys(GROUP, 0..20).await;
    cluster.crash_all_nodes().await;
    cluster.drives[2].restore_image(&old_image);
    for node in 2..5 {
        cluster.start_node(node).await;
    }
    sleep(Duration::from_secs(150)).await;
    restart_cluster(&mut cluster, 0..2).await;
}

#[tokio::test(start_paused = true)]
async fn old_drive_catches_up_with_confirmed_leader_while_peer_is_silent() {
    let mut cluster = Cluster::start(5, 5).await;
    let old_image = cluster.drives[1].copy_image();
    cluster.write_keys(GROUP, 0..1000).await;
    cluster.crash_node(4).await;
    cluster.crash_node(1).await;
    cluster.drives[1].restore_image(&old_image);
    cluster.start_node(1).await;
    sleep(Duration::from_secs(5)).await;
    let replica = cluster.processes[&1].groups.get(GROUP).unwrap();
    assert!(!replica.get_status().is_recovering);
    assert!(replica.read(|state| state.0 == cluster.expected[&GROUP]));
}

#[tokio::test(start_paused = true)]
async fn group_recovers_when_peer_with_best_log_fails_after_its_answer() {
    let mut cluster = Cluster::start(6, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    for node in 1..5 {
        cluster.crash_node(node).await;
    }
    assert!(leader.propose((99, create_value(0, 8))).await.is_err());
    cluster.crash_node(0).await;
    for node in [1, 2, 3, 4, 0] {
        cluster.start_node(node).await;
    }
    wait_until("Raft starts on node 1", || {
        cluster.processes[&1].groups.get(GROUP).ok()
    })
    .await;
    cluster.crash_node(0).await;
    assert!(cluster.get_status(1, GROUP).unwrap().is_recovering);
    cluster.verify_leader(GROUP).await;
}

/// An old drive may hold the vote for a candidate, but not that the candidate won and has a lease.
#[tokio::test(start_paused = true)]
async fn replica_with_uncommitted_vote_waits_out_the_leader_lease() {
    let mut cluster = Cluster::start(7, 5).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let term = leader.get_status().term;
    tokio::spawn(async move { leader.transfer_leadership(NodeId(1)).await });
    while cluster.get_status(4, GROUP).unwrap().term == term {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.network.isolate_host(&get_name(4));
    sleep(Duration::from_millis(200)).await;
    cluster.crash_node(4).await;
    cluster.network.heal_partitions();
    let start_time = Instant::now();
    cluster.start_node(4).await;
    wait_until("Raft starts", || {
        cluster.processes[&4].groups.get(GROUP).ok()
    })
    .await;
    assert!(start_time.elapsed() >= ReplicationConfig::default().leader_lease);
}
