use std::time::Duration;

use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::{NodeId, ShardId};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn call_reaches_successor_of_silent_leader_within_election_time() {
    let cluster = TestCluster::start(7, 1).await;
    let leader = cluster.call_shard(0).await;
    cluster.network.isolate_host(&get_address(leader));
    let start_time = Instant::now();
    let (result, is_repeated) = cluster
        .client()
        .call_shard_tracked(&IdentifyLeader { shard: ShardId(0) })
        .await;
    assert!(is_repeated && result.unwrap() != leader);
    assert!(
        start_time.elapsed() < Duration::from_millis(2500),
        "{:?}",
        start_time.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn call_reaches_successor_of_stopped_leader() {
    let mut cluster = TestCluster::start(7, 1).await;
    let leader = cluster.call_shard(0).await;
    cluster.stop_node(leader).await;
    let start_time = Instant::now();
    assert_ne!(cluster.call_shard(0).await, leader);
    assert!(
        start_time.elapsed() < Duration::from_millis(2500),
        "{:?}",
        start_time.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn slow_leader_receives_no_duplicate() {
    let cluster = TestCluster::start(5, 1).await;
    cluster.script.lock().reply_delay = Duration::from_secs(4);
    let (result, is_repeated) = cluster
        .client()
        .call_shard_tracked(&IdentifyLeader { shard: ShardId(0) })
        .await;
    assert!(result.is_ok() && !is_repeated);
    assert_eq!(cluster.script.lock().executed_request_count, 1);
}

#[tokio::test(start_paused = true)]
async fn client_connects_despite_silent_seeds_and_leaves_node_that_is_cut_off() {
    let cluster = TestCluster::start(8, 1).await;
    cluster.network.isolate_host("node-6");
    let start_time = Instant::now();
    let client = cluster.connect(vec![6, 5]).await;
    assert!(start_time.elapsed() < Duration::from_millis(200));
    let mut clients = vec![client];
    for _ in 0..20 {
        clients.push(cluster.connect(vec![7]).await);
    }
    for index in 0..7 {
        cluster
            .network
            .partition_hosts("node-7", &get_address(index));
    }
    sleep(Duration::from_secs(12)).await;
    for client in clients {
        assert_eq!(
            client.get_map().nodes[&NodeId(7)].liveness,
            NodeLiveness::Down
        );
    }
}
