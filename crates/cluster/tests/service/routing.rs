use std::time::Duration;

use shinglefs_protocol::cluster::{NodeLiveness, PlaceSegment, Placement};
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{Error, FileError, GroupId, NodeId, SessionId, ShardId};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const BULK_REQUEST: PlaceSegment = PlaceSegment {
    stream: Stream::Bulk(Lifetime::Short),
    avoided_nodes: Vec::new(),
    filled_segments: Vec::new(),
    session: SessionId(0),
    wait_duration: Duration::ZERO,
    pooled_segments: Vec::new(),
};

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

#[tokio::test(start_paused = true)]
async fn placement_avoids_silent_map_leader_without_waiting_for_election() {
    let cluster = TestCluster::start(12, 1).await;
    let status = cluster.get_status().await;
    let leader = find_leader(&status, GroupId::ClusterMap);
    cluster.network.isolate_host(&get_address(leader));
    let start_time = Instant::now();
    let Ok(Placement::New(drives)) = cluster.client().place_segment(BULK_REQUEST).await else {
        panic!("expected a new segment");
    };
    assert!(start_time.elapsed() < Duration::from_millis(300));
    assert_eq!(drives.len(), 10);
    assert!(
        drives
            .iter()
            .all(|drive| status.map.drives[drive].node != NodeId(leader))
    );
}

#[tokio::test(start_paused = true)]
async fn placement_returns_no_space_until_data_is_deleted() {
    let cluster = TestCluster::start(5, 1).await;
    let usage = cluster.client().fetch_usage().await;
    cluster.script.lock().shard_report.live_bytes = usage.available_bytes();
    cluster
        .wait_for_status(|status| status.usage.available_bytes() == 0)
        .await;
    assert_eq!(
        cluster.client().place_segment(BULK_REQUEST).await,
        Err(Error::File(FileError::NoSpace))
    );
    cluster.script.lock().shard_report.live_bytes = 0;
    assert!(cluster.client().place_segment(BULK_REQUEST).await.is_ok());
}
