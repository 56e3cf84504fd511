//! Automatic replacement of voters.

use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_zone::{DeviceGeometry, Emulator, Fault};
use tokio::time::sleep;

use crate::fixture::*;

async fn wait_for_deletion(cluster: &Cluster, node: usize) {
    wait_until("the removed replica is deleted", || {
        cluster.get_status(node, GROUP).is_none().then_some(())
    })
    .await;
    assert!(cluster.processes[&node].groups.list().is_empty());
}

#[tokio::test(start_paused = true)]
async fn blank_voter_is_replaced_on_its_own_node() {
    let mut cluster = Cluster::start(1, 6).await;
    cluster.write_keys(GROUP, 0..1000).await;
    cluster.crash_node(3).await;
    cluster.drives[3] = cluster.create_drive();
    cluster.start_node(3).await;
    sleep(Duration::from_secs(4)).await;
    assert!(cluster.get_status(3, GROUP).unwrap().snapshot_bytes > 0);
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn unreachable_voter_is_replaced_after_grace_unless_in_maintenance() {
    let mut cluster = Cluster::start(2, 7).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.candidates[2].is_in_maintenance = true;
    cluster.candidates[5].replica_count = 1;
    cluster.publish_candidates();
    cluster.crash_node(2).await;
    cluster.crash_node(3).await;
    sleep(Duration::from_secs(25)).await;
    assert_eq!(cluster.list_followers().await, [1, 2, 3, 4]);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(cluster.list_followers().await, [1, 2, 4, 6]);

    cluster.start_node(2).await;
    cluster.start_node(3).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 4, 6]).await;
    wait_for_deletion(&cluster, 3).await;
    cluster.crash_node(3).await;
    cluster.start_node(3).await;
    assert_eq!(cluster.get_status(3, GROUP), None);
}

#[tokio::test(start_paused = true)]
async fn replacement_puts_no_third_voter_in_a_rack() {
    let mut cluster = Cluster::start(7, 8).await;
    for (node, rack) in ["a", "a", "b", "b", "c", "a", "b", "c"]
        .into_iter()
        .enumerate()
    {
        cluster.candidates[node].rack = Some(rack.to_owned());
        cluster.candidates[node].replica_count = node;
    }
    cluster.candidates[3].is_available = false;
    cluster.publish_candidates();
    cluster.verify_voters(GROUP, &[0, 1, 2, 4, 6]).await;
}

#[tokio::test(start_paused = true)]
async fn draining_leader_and_follower_are_moved_off() {
    let mut cluster = Cluster::start(3, 7).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.candidates[0].is_available = false;
    cluster.candidates[1].is_available = false;
    cluster.publish_candidates();
    cluster.verify_voters(GROUP, &[2, 3, 4, 5, 6]).await;
    wait_for_deletion(&cluster, 0).await;
    wait_for_deletion(&cluster, 1).await;
}

#[tokio::test(start_paused = true)]
async fn failed_drive_stops_replica_which_is_replaced_on_another_node() {
    let mut cluster = Cluster::start(4, 6).await;
    cluster.write_keys(GROUP, 0..10).await;
    cluster.drives[0].inject_fault(Fault::DeadDrive).unwrap();
    cluster.write_keys(GROUP, 0..100).await;
    cluster.verify_voters(GROUP, &[1, 2, 3, 4, 5]).await;
    let process = &cluster.processes[&0];
    assert!(
        process
            .host
            .find_drive_fault()
            .unwrap()
            .to_string()
            .contains("metadata drive failed")
    );
    assert!(process.groups.list().is_empty());
}

#[tokio::test(start_paused = true)]
async fn small_group_grows_to_five_voters() {
    let mut cluster = Cluster::start(5, 6).await;
    let candidates = cluster.candidates.split_off(1);
    cluster.create_group(OTHER_GROUP).await.unwrap();
    cluster.candidates.extend(candidates);
    cluster.write_keys(OTHER_GROUP, 0..100).await;
    cluster.verify_voters(OTHER_GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn voter_with_full_drive_is_unhealthy_and_replaced_on_a_node_with_free_space() {
    let mut cluster = Cluster::start(6, 7).await;
    let geometry = DeviceGeometry {
        zone_count: 16,
        ..SMALL_DRIVE
    };
    // Node 5 is the first choice among the spare nodes.
    for node in [3, 5] {
        cluster.crash_node(node).await;
        cluster.drives[node] =
            Emulator::create_in_memory(geometry, None, cluster.environment.clone());
        cluster.start_node(node).await;
    }
    sleep(Duration::from_secs(4)).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    let key_count = 16 * geometry.zone_size_bytes / 200;
    cluster.write_keys(GROUP, 0..key_count).await;
    sleep(Duration::from_secs(5)).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    assert_eq!(leader.get_status().healthy_voter_count, 4);
    sleep(Duration::from_secs(60)).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 4, 6]).await;
}

#[tokio::test(start_paused = true)]
async fn leader_in_maintenance_hands_over_although_the_requested_voter_is_slow() {
    let mut cluster = Cluster::start(20, 5).await;
    let (node, leader) = cluster.wait_for_leader(GROUP).await;
    cluster
        .network
        .set_host_delay(&get_name(4), Duration::from_millis(100));
    sleep(Duration::from_secs(1)).await;
    assert!(leader.transfer_leadership(NodeId(4)).await.is_err());
    cluster.candidates[node].is_in_maintenance = true;
    cluster.publish_candidates();
    leader.transfer_leadership(NodeId(4)).await.unwrap();
    assert!(![node, 4].contains(&cluster.wait_for_leader(GROUP).await.0));
}

#[tokio::test(start_paused = true)]
async fn voters_whose_drives_move_to_other_nodes_are_replaced() {
    // In the second case, node 5 is a spare and node 4 does not return.
    for (source, destination, voters) in [(3, 4, [0, 1, 2, 3, 4]), (4, 5, [0, 1, 2, 3, 5])] {
        let mut cluster = Cluster::start(8, destination + 1).await;
        cluster.write_keys(GROUP, 0..100).await;
        cluster.crash_node(source).await;
        cluster.crash_node(destination).await;
        cluster.drives.swap(source, destination);
        cluster.start_node(destination).await;
        if voters.contains(&source) {
            cluster.start_node(source).await;
        }
        sleep(Duration::from_secs(5)).await;
        cluster.verify_voters(GROUP, &voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn evicted_node_is_preferred_to_a_third_voter_in_a_rack() {
    let mut cluster = Cluster::start(0, 7).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    for (candidate, rack) in cluster.candidates.iter_mut().zip("aabbcca".chars()) {
        candidate.rack = Some(rack.to_string());
    }
    for (evicted_node, spare_node) in [(4, 5), (5, 4)] {
        cluster.candidates[evicted_node].is_available = false;
        cluster.candidates[spare_node].is_available = true;
        cluster.publish_candidates();
        let expected = [0, 1, 2, 3, spare_node];
        cluster.verify_voters(GROUP, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn eviction_moves_a_voter_to_a_node_that_has_returned() {
    let mut cluster = Cluster::start(0, 7).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    cluster.crash_node(4).await;
    sleep(Duration::from_secs(60)).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 5]).await;
    cluster.start_node(4).await;
    wait_for_deletion(&cluster, 4).await;
    cluster.candidates[6].replica_count = 1;
    cluster.candidates[5].is_available = false;
    cluster.publish_candidates();
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn eviction_waits_for_a_node_with_fewer_replicas() {
    let mut cluster = Cluster::start(0, 7).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    cluster.network.isolate_host(&get_name(6));
    (cluster.candidates[..6].iter_mut()).for_each(|candidate| candidate.replica_count = 2);
    cluster.candidates[5].replica_count = 1;
    (
        cluster.candidates[4].is_available,
        cluster.candidates[4].is_evicted,
    ) = (false, true);
    cluster.publish_candidates();
    sleep(Duration::from_secs(60)).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    cluster.network.heal_partitions();
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 6]).await;
}
