use std::time::Duration;

use shinglefs_cluster::create_cluster;
use shinglefs_protocol::cluster::{AdminAction, Health};
use shinglefs_protocol::{GroupId, NodeId, ShardId};
use shinglefs_replication::{create_replicas, initialize_group};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn creation_spreads_voters_and_leaders_over_nodes_and_racks() {
    let mut cluster = TestCluster::new();
    cluster.rack_count = 3;
    cluster.start_nodes(0..12).await;
    cluster.create_cluster(12, 11).await.unwrap();
    let status = cluster.get_status().await;
    assert_eq!(
        (status.health, status.map.shards.len(), status.drives.len()),
        (Health::Healthy, 11, 24)
    );
    assert_eq!(
        compute_spread(status.groups.iter().filter_map(|group| group.leader), 12),
        0
    );
    assert!(
        compute_spread(
            status.groups.iter().flat_map(|group| group.voters.clone()),
            12
        ) <= 2
    );
    for group in &status.groups {
        for rack in 0..3 {
            assert!(
                group
                    .voters
                    .iter()
                    .filter(|voter| voter.0 % 3 == rack)
                    .count()
                    <= 2,
                "{group:?}"
            );
        }
    }
    assert_eq!(
        status.usage.capacity_bytes,
        2400 * 8 * PARAMETERS.column_payload_bytes()
    );
}

#[tokio::test(start_paused = true)]
async fn blank_nodes_start_no_group() {
    let mut cluster = TestCluster::new();
    cluster.start_nodes(0..5).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.count_replicas(), 0);
}

#[tokio::test(start_paused = true)]
async fn creation_refuses_invalid_arguments() {
    let mut cluster = TestCluster::new();
    cluster.start_nodes(0..4).await;
    cluster.start_node_as(4, NodeId(9)).await;
    assert_refused(cluster.create_cluster(4, 1).await, "at least 5 nodes");
    assert_refused(cluster.create_cluster(5, 0).await, "shard_count is 0");
    assert_refused(cluster.create_cluster(5, 1).await, "node-4 is node 9");
    assert_eq!(cluster.count_replicas(), 0);
}

#[tokio::test(start_paused = true)]
async fn creation_refuses_existing_cluster_before_its_leader_is_elected() {
    let mut cluster = TestCluster::start(5, 1).await;
    assert_refused(cluster.create_cluster(5, 1).await, "already belongs");
    for index in 0..5 {
        cluster.stop_node(index).await;
    }
    cluster.wipe_node(0);
    cluster.wipe_node(1);
    cluster.start_nodes(0..5).await;
    assert_refused(cluster.create_cluster(5, 1).await, "already belongs");
}

#[tokio::test(start_paused = true)]
async fn creation_resumes_after_map_group_was_initialized() {
    let mut cluster = TestCluster::new();
    cluster.start_nodes(0..6).await;
    let members = create_replicas(&cluster.admin, GroupId::ClusterMap, &list_nodes(5))
        .await
        .unwrap();
    initialize_group(&cluster.admin, GroupId::ClusterMap, &members)
        .await
        .unwrap();
    cluster.create_cluster(6, 2).await.unwrap();
    cluster.call_shard(1).await;
}

#[tokio::test(start_paused = true)]
async fn creation_completes_after_caller_and_map_leader_stop_at_any_time() {
    for interruption_ms in (0..400).step_by(37) {
        let mut cluster = TestCluster::new();
        cluster
            .network
            .set_latency(Duration::from_millis(1)..=Duration::from_millis(5));
        cluster.start_nodes(0..6).await;
        let nodes = list_nodes(6);
        let creation = create_cluster(&cluster.admin, PARAMETERS, &nodes, 2);
        let _ = timeout(Duration::from_millis(interruption_ms), creation).await;
        cluster.stop_node(0).await;
        cluster.start_nodes([0]).await;
        if let Err(error) = cluster.create_cluster(6, 2).await {
            assert!(
                error.to_string().contains("already"),
                "{interruption_ms} ms: {error}"
            );
        }
        let client = cluster.connect(vec![2]).await;
        let mut map = client.watch_map();
        let has_all_shards = map.wait_for(|map| map.shards.len() == 2);
        timeout(Duration::from_secs(60), has_all_shards)
            .await
            .unwrap()
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn creation_balances_eighty_nodes_and_sixty_four_shards() {
    let cluster = TestCluster::start(80, 64).await;
    let groups = cluster.get_status().await.groups;
    assert_eq!(
        compute_spread(groups.iter().filter_map(|group| group.leader), 80),
        1
    );
    assert!(compute_spread(groups.iter().flat_map(|group| group.voters.clone()), 80) <= 2);
}

#[tokio::test(start_paused = true)]
async fn group_of_an_abandoned_plan_deletes_itself() {
    let cluster = TestCluster::start(15, 1).await;
    cluster
        .network
        .set_latency(Duration::from_millis(2)..=Duration::from_millis(5));
    cluster
        .run_admin_action(AdminAction::SetShardCount(2), false)
        .await
        .unwrap();
    while !cluster.has_log(GroupId::Shard(ShardId(1))) {
        sleep(Duration::from_millis(1)).await;
    }
    for planned_voter in 10..15 {
        for other_node in 0..10 {
            cluster
                .network
                .partition_hosts(&get_address(planned_voter), &get_address(other_node));
        }
    }
    sleep(4 * LOST_TIMEOUT).await;
    assert_eq!(cluster.get_status().await.map.shards.len(), 2);
    assert_eq!(cluster.count_replicas(), 20);
    cluster.network.heal_partitions();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.count_replicas(), 15);
    assert!(cluster.call_shard(1).await < 10);
}
