//! Restarts with intact, blank and old drives.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::{ClusterMap, NodeInfo, NodeLiveness, NodeMode, ShardInfo};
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
async fn power_cut_with_one_silent_node_waits_only_for_the_term_timeout() {
    let mut cluster = Cluster::start(2, 5).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.crash_all_nodes().await;
    cluster.network.isolate_host(&get_name(0));
    let duration = restart_cluster(&mut cluster, 1..5).await;
    assert!((2..5).contains(&duration.as_secs()), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn restart_of_all_processes_with_two_silent_nodes_needs_no_timeout() {
    let mut cluster = Cluster::start(2, 5).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.crash_all_nodes().await;
    restart_cluster(&mut cluster, 0..5).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    for node in 0..5 {
        cluster.kill_node(node).await;
    }
    cluster.network.isolate_host(&get_name(0));
    assert!(restart_cluster(&mut cluster, 2..5).await < Duration::from_secs(5));
}

/// Only nodes 0, 1 and 2 have the writes. Those from `first_old_node` on lose them, and the others start late.
#[tokio::test(start_paused = true)]
async fn no_timeout_drops_writes_that_only_late_nodes_hold() {
    for (first_old_node, is_power_cut) in [(2, true), (2, false), (1, false)] {
        let mut cluster = Cluster::start(9, 5).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
        cluster.kill_node(3).await;
        cluster.kill_node(4).await;
        let old_images = Vec::from_iter(cluster.drives.iter().map(|drive| drive.copy_image()));
        cluster.write_keys(GROUP, 0..20).await;
        for (node, old_image) in old_images.iter().enumerate().take(3) {
            match is_power_cut {
                true => cluster.crash_node(node).await,
                false => cluster.kill_node(node).await,
            }
            if node >= first_old_node {
                cluster.drives[node].restore_image(old_image);
            }
        }
        for node in first_old_node..5 {
            // The log mark of the first process must not vouch for the old drive.
            cluster.start_node(node).await;
            cluster.kill_node(node).await;
            cluster.start_node(node).await;
        }
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.find_leader(GROUP).is_none());
        assert!(!cluster.processes[&2].host.list_summaries()[0].can_vote);
        restart_cluster(&mut cluster, 0..first_old_node).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }
}

/// Node 0 runs on another host while `absent_node` is down, and then returns to its old drive and mark.
#[tokio::test(start_paused = true)]
async fn log_mark_of_a_former_host_does_not_vouch_for_its_old_drive() {
    for absent_node in [3, 4] {
        let mut cluster = Cluster::start(9, 5).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
        cluster.kill_node(absent_node).await;
        cluster.kill_node(0).await;
        let old_image = cluster.drives[0].copy_image();
        let old_mark = cluster.log_marks.remove(&0).unwrap();
        cluster.start_node(0).await;
        sleep(Duration::from_secs(15)).await;
        cluster.kill_node(7 - absent_node).await;
        cluster.write_keys(GROUP, 0..20).await;
        for node in 0..3 {
            cluster.kill_node(node).await;
        }
        cluster.drives[0].restore_image(&old_image);
        cluster.log_marks.insert(0, old_mark);
        for node in [0, 3, 4] {
            cluster.start_node(node).await;
        }
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.find_leader(GROUP).is_none());
        restart_cluster(&mut cluster, 1..3).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }
}

/// Nodes 0 and 1 were replaced while they were down, node 2 gets an old drive, and 3 and 4 have no replica.
#[tokio::test(start_paused = true)]
async fn removed_replicas_form_no_second_group() {
    let mut cluster = Cluster::start(10, 10).await;
    cluster.create_group(OTHER_GROUP).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let old_image = cluster.drives[2].copy_image();
    cluster.kill_node(0).await;
    cluster.crash_node(1).await;
    (0..5).for_each(|node| cluster.candidates[node].is_available = false);
    cluster.publish_candidates();
    sleep(Duration::from_secs(120)).await;
    cluster.verify_voters(GROUP, &[5, 6, 7, 8, 9]).await;
    cluster.crash_node(2).await;
    cluster.drives[2].restore_image(&old_image);
    cluster.seeds = Some(vec![get_address(9)]);
    // Otherwise a replica could learn of its removal from a random candidate.
    cluster.candidates.truncate(3);
    for node in 0..3 {
        cluster.start_node(node).await;
    }
    let mut map = ClusterMap {
        version: 1,
        ..Default::default()
    };
    for node in 5..10 {
        let info = NodeInfo {
            address: get_address(node),
            rack: None,
            liveness: NodeLiveness::Up,
            mode: NodeMode::Active,
        };
        map.nodes.insert(NodeId(node as u32), info);
    }
    let voters = map.nodes.keys().copied().collect();
    map.shards.push(ShardInfo { voters });
    let hosts = Vec::from_iter((0..3).map(|node| &cluster.processes[&node].host));
    for step in 0..400 {
        sleep(Duration::from_millis(100)).await;
        for host in &hosts {
            if step == 200 {
                host.set_cluster_map(Arc::new(map.clone()));
            }
            let statuses = host.list_statuses();
            assert!(
                statuses
                    .iter()
                    .all(|status| status.healthy_voter_count == 0),
                "{statuses:?}"
            );
        }
    }
    assert!(hosts.iter().all(|host| host.list_statuses().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn voters_of_the_map_find_their_new_addresses_through_the_seeds() {
    let mut cluster = Cluster::start(11, 5).await;
    cluster.create_group(OTHER_GROUP).await.unwrap();
    cluster.write_keys(OTHER_GROUP, 0..10).await;
    cluster.crash_all_nodes().await;
    for node in 0..5 {
        cluster.candidates[node].address = format!("{}:2", get_name(node)).into();
        (cluster.seeds.get_or_insert_default()).push(cluster.candidates[node].address.clone());
    }
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.verify_voters(OTHER_GROUP, &[0, 1, 2, 3, 4]).await;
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
