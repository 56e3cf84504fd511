use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterStatus, DriveHealth, Health, NodeLiveness, ShardReport};
use shinglefs_protocol::{DriveId, GroupId, NodeId};
use tokio::time::{Instant, advance, sleep};

use crate::fixture::*;

fn get_liveness(status: &ClusterStatus, index: u32) -> NodeLiveness {
    status.map.nodes[&NodeId(index)].liveness
}

fn has_problem(status: &ClusterStatus, text: &str) -> bool {
    status
        .problems
        .iter()
        .any(|problem| problem.description.contains(text))
}

#[tokio::test(start_paused = true)]
async fn silent_node_becomes_down_then_lost_then_up() {
    let cluster = TestCluster::start(7, 1).await;
    let start_time = Instant::now();
    cluster.network.isolate_host("node-6");
    let status = cluster
        .wait_for_status(|status| get_liveness(status, 6) == NodeLiveness::Down)
        .await;
    assert!(
        (1100..1900).contains(&start_time.elapsed().as_millis()),
        "{:?}",
        start_time.elapsed()
    );
    assert_eq!(status.health, Health::Degraded);
    let status = cluster
        .wait_for_status(|status| get_liveness(status, 6) == NodeLiveness::Lost)
        .await;
    assert!(start_time.elapsed() > LOST_TIMEOUT - Duration::from_secs(1));
    assert_eq!(status.map.get_drive_health(DriveId(600)), DriveHealth::Lost);
    cluster.network.heal_partitions();
    let status = cluster.wait_until_healthy().await;
    assert_eq!(
        status.map.get_drive_health(DriveId(600)),
        DriveHealth::Healthy
    );
}

#[tokio::test(start_paused = true)]
async fn pause_of_all_nodes_declares_no_node_down() {
    let cluster = TestCluster::start(7, 1).await;
    let version = cluster.get_status().await.map.version;
    for pause_seconds in [2, 60] {
        advance(Duration::from_secs(pause_seconds)).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.wait_until_healthy().await.map.version, version);
    }
}

#[tokio::test(start_paused = true)]
async fn new_map_leader_declares_only_its_silent_predecessor_down() {
    let cluster = TestCluster::start(8, 2).await;
    cluster.script.lock().shard_report.user_bytes_written = 5;
    let status = cluster
        .wait_for_status(|status| status.user_bytes_written == 10)
        .await;
    let leader = find_leader(&status, GroupId::ClusterMap);
    cluster.network.isolate_host(&get_address(leader));
    sleep(Duration::from_secs(6)).await;
    let new_status = cluster.get_status().await;
    assert_eq!(get_liveness(&new_status, leader), NodeLiveness::Down);
    assert_eq!(
        (new_status.map.version, new_status.user_bytes_written),
        (status.map.version + 1, 10)
    );
    cluster.network.heal_partitions();
    assert_eq!(
        cluster.wait_until_healthy().await.map.version,
        status.map.version + 2
    );
}

#[tokio::test(start_paused = true)]
async fn absent_drive_fails_and_is_cleared_when_it_returns() {
    let cluster = TestCluster::start(5, 1).await;
    let report = cluster.script.lock().drives.get_mut(&3).unwrap().remove(0);
    let status = cluster
        .wait_for_status(|status| status.map.drives[&report.drive].is_failed)
        .await;
    assert_eq!(status.health, Health::Degraded);
    cluster
        .script
        .lock()
        .drives
        .get_mut(&4)
        .unwrap()
        .push(report.clone());
    let status = cluster
        .wait_for_status(|status| !status.map.drives[&report.drive].is_failed)
        .await;
    assert_eq!(status.map.drives[&report.drive].node, NodeId(4));
}

#[tokio::test(start_paused = true)]
async fn drive_with_other_zone_size_or_duplicate_label_is_refused() {
    let cluster = TestCluster::start(5, 1).await;
    let mut report = create_drive_report(77);
    report.zone_size_bytes *= 2;
    cluster
        .script
        .lock()
        .drives
        .get_mut(&3)
        .unwrap()
        .extend([report, create_drive_report(400)]);
    sleep(Duration::from_secs(3)).await;
    let status = cluster.get_status().await;
    assert!(
        has_problem(&status, "2097152 bytes, expected 1048576")
            && has_problem(&status, "same label")
    );
    assert!(!status.map.drives.contains_key(&DriveId(77)));
    assert_eq!(status.map.drives[&DriveId(400)].node, NodeId(4));
}

#[tokio::test(start_paused = true)]
async fn duplicate_node_id_is_refused_until_owner_is_down() {
    let mut cluster = TestCluster::start(6, 1).await;
    cluster.start_node_as(9, NodeId(5)).await;
    sleep(Duration::from_secs(5)).await;
    let status = cluster.get_status().await;
    assert!(has_problem(&status, "node-9 claims to be node 5"));
    assert_eq!(status.map.nodes[&NodeId(5)].address, get_address(5));
    cluster.stop_node(5).await;
    cluster
        .wait_for_status(|status| status.map.nodes[&NodeId(5)].address == get_address(9))
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn full_restart_recovers_when_both_seeds_are_blank() {
    let mut cluster = TestCluster::start(8, 3).await;
    for index in 0..8 {
        cluster.stop_node(index).await;
    }
    cluster.wipe_node(0);
    cluster.wipe_node(1);
    cluster.start_nodes(0..8).await;
    let status = cluster.wait_until_healthy().await;
    assert_eq!(
        status
            .map
            .drives
            .values()
            .filter(|drive| drive.is_failed)
            .count(),
        4
    );
    assert_eq!(status.map.drives.len(), 20);
}

#[tokio::test(start_paused = true)]
async fn full_restart_recovers_and_replaces_voters_when_both_seeds_are_removed() {
    let mut cluster = TestCluster::start(8, 3).await;
    for index in 0..8 {
        cluster.stop_node(index).await;
    }
    cluster.network.isolate_host("node-0");
    cluster.start_nodes(2..8).await;
    let client = cluster.connect(vec![0, 1, 7]).await;
    for shard in 0..3 {
        cluster.call_shard(shard).await;
    }
    let status = cluster
        .wait_for_status(|status| {
            status.groups.iter().all(|report| {
                report.healthy_voter_count == 5
                    && status
                        .map
                        .get_voters(report.group)
                        .iter()
                        .all(|voter| voter.0 >= 2)
            })
        })
        .await;
    sleep(Duration::from_secs(1)).await;
    assert!(client.get_map().version >= status.map.version);
    assert!((2..8).all(|index| get_liveness(&status, index) == NodeLiveness::Up));
}

#[tokio::test(start_paused = true)]
async fn status_is_unavailable_while_segments_are_unreadable() {
    let cluster = TestCluster::start(5, 2).await;
    cluster
        .script
        .lock()
        .shard_report
        .maintenance
        .degraded_segment_count = 3;
    let status = cluster
        .wait_for_status(|status| status.degraded_segment_count == 6)
        .await;
    assert_eq!(status.health, Health::Degraded);
    cluster
        .script
        .lock()
        .shard_report
        .maintenance
        .unreadable_segment_count = 1;
    cluster
        .wait_for_status(|status| status.health == Health::Unavailable)
        .await;
}

#[tokio::test(start_paused = true)]
async fn status_is_not_healthy_while_writers_wait_or_fail_or_a_shard_is_full() {
    type Adjustment = fn(&mut ShardReport);
    let adjustments: [(Adjustment, &str); 3] = [
        (
            |report| report.allocation.longest_wait = Duration::from_secs(3),
            "3 s for space",
        ),
        (
            |report| report.allocation.has_refused_writes = true,
            "fail with ENOSPC",
        ),
        (|report| report.is_full = true, "shard 0 is full"),
    ];
    let cluster = TestCluster::start(5, 1).await;
    for (adjust, expected) in adjustments {
        adjust(&mut cluster.script.lock().shard_report);
        let status = cluster
            .wait_for_status(|status| status.health == Health::Degraded)
            .await;
        assert!(has_problem(&status, expected), "{:?}", status.problems);
        cluster.script.lock().shard_report = ShardReport::default();
        cluster
            .wait_for_status(|status| status.health == Health::Healthy)
            .await;
    }
}
