use std::time::Duration;

use shinglefs_protocol::cluster::{AdminAction, ClusterStatus, Health, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::segment::{Segment, SegmentLayout, SegmentState, Stream};
use shinglefs_protocol::{AllocationId, DriveId, LeaseEpoch, NodeId, SegmentId, ZoneId};
use tokio::time::sleep;

use crate::fixture::*;

fn set_mode(index: u32, mode: NodeMode) -> AdminAction {
    AdminAction::SetNodeMode(NodeId(index), mode)
}

fn has_voter(status: &ClusterStatus, index: u32) -> bool {
    status
        .groups
        .iter()
        .any(|group| group.voters.contains(&NodeId(index)))
}

fn create_segment(drive: DriveId) -> Segment {
    let column = ColumnLocation {
        drive,
        zone: ZoneId(1),
        allocation: AllocationId(1),
    };
    Segment {
        layout: SegmentLayout {
            id: SegmentId(1),
            columns: vec![column],
        },
        stream: Stream::Staging,
        state: SegmentState::Sealed,
        epoch: LeaseEpoch(1),
        committed_block_count: 1,
        live_bytes: 1,
        damaged_columns: 0,
        loss: None,
        creation_time: Default::default(),
        write_clock_bytes: 0,
    }
}

#[tokio::test(start_paused = true)]
async fn shards_are_added_to_live_cluster() {
    let cluster = TestCluster::start(6, 1).await;
    cluster
        .run_admin_action(AdminAction::SetShardCount(4), false)
        .await
        .unwrap();
    cluster.call_shard(3).await;
    for (count, expected) in [(2, "cannot decrease"), (64, "hold at most 42 shards")] {
        let action = AdminAction::SetShardCount(count);
        assert_refused(cluster.run_admin_action(action, false).await, expected);
    }
    assert_eq!(cluster.wait_until_healthy().await.usage.shards.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn added_nodes_receive_replicas_and_leaders() {
    let mut cluster = TestCluster::start(5, 6).await;
    cluster.start_nodes(5..7).await;
    let is_balanced = |status: &ClusterStatus| {
        compute_spread(
            status.groups.iter().flat_map(|group| group.voters.clone()),
            7,
        ) <= 2
            && compute_spread(status.groups.iter().filter_map(|group| group.leader), 7) <= 1
    };
    cluster.wait_for_status(is_balanced).await;
    sleep(Duration::from_secs(60)).await;
    let groups = cluster.wait_for_status(is_balanced).await.groups;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.get_status().await.groups, groups);
}

#[tokio::test(start_paused = true)]
async fn maintenance_is_refused_beyond_tolerance_and_prevents_loss() {
    let mut cluster = TestCluster::start(6, 2).await;
    cluster
        .run_admin_action(set_mode(0, NodeMode::Maintenance), false)
        .await
        .unwrap();
    cluster
        .wait_for_status(|status| {
            status
                .groups
                .iter()
                .all(|group| group.leader.is_some_and(|node| node.0 != 0))
        })
        .await;
    cluster.stop_node(0).await;
    sleep(LOST_TIMEOUT * 2).await;
    let status = cluster.get_status().await;
    assert_eq!(status.map.nodes[&NodeId(0)].liveness, NodeLiveness::Down);
    assert!(has_voter(&status, 0));
    cluster
        .run_admin_action(set_mode(1, NodeMode::Maintenance), false)
        .await
        .unwrap();
    assert_refused(
        cluster
            .run_admin_action(set_mode(2, NodeMode::Maintenance), true)
            .await,
        "stripes unreadable",
    );
}

#[tokio::test(start_paused = true)]
async fn maintenance_is_refused_while_segments_have_no_redundancy() {
    let cluster = TestCluster::start(5, 1).await;
    cluster
        .script
        .lock()
        .shard_report
        .maintenance
        .unprotected_segment_count = 1;
    sleep(Duration::from_secs(1)).await;
    assert_refused(
        cluster
            .run_admin_action(set_mode(2, NodeMode::Maintenance), false)
            .await,
        "lack up to 2 columns",
    );
}

#[tokio::test(start_paused = true)]
async fn repeated_maintenance_is_checked_again() {
    let cluster = TestCluster::start(5, 1).await;
    for node in [1, 2, 2] {
        let action = set_mode(node, NodeMode::Maintenance);
        cluster.run_admin_action(action, false).await.unwrap();
    }
    cluster
        .script
        .lock()
        .shard_report
        .maintenance
        .degraded_segment_count = 1;
    sleep(Duration::from_secs(1)).await;
    let action = set_mode(2, NodeMode::Maintenance);
    assert_refused(
        cluster.run_admin_action(action, true).await,
        "stripes unreadable",
    );
}

#[tokio::test(start_paused = true)]
async fn absent_or_outdated_survey_is_not_healthy_and_permits_no_maintenance() {
    let cluster = TestCluster::start(5, 1).await;
    for version in [None, Some(1)] {
        cluster.script.lock().survey_version = Some(version);
        sleep(Duration::from_secs(1)).await;
        let status = cluster.get_status().await;
        assert_eq!(status.health, Health::Degraded);
        assert_eq!(status.unknown_shards.is_empty(), version.is_some());
        let action = set_mode(2, NodeMode::Maintenance);
        assert_refused(cluster.run_admin_action(action, true).await, "is not known");
    }
}

#[tokio::test(start_paused = true)]
async fn maintenance_counts_hung_drive_of_another_node() {
    let cluster = TestCluster::start(5, 1).await;
    cluster.script.lock().drives.get_mut(&3).unwrap()[0].stall_seconds = 20;
    sleep(Duration::from_secs(1)).await;
    let start_maintenance =
        |node| cluster.run_admin_action(set_mode(node, NodeMode::Maintenance), false);
    start_maintenance(1).await.unwrap();
    assert_refused(start_maintenance(2).await, "lack up to 1 columns");
    start_maintenance(3).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn draining_down_node_ends_its_grace_period() {
    let mut cluster = TestCluster::start(6, 1).await;
    cluster.stop_node(5).await;
    sleep(Duration::from_secs(5)).await;
    let liveness = cluster.get_status().await.map.nodes[&NodeId(5)].liveness;
    assert_eq!(liveness, NodeLiveness::Down);
    let action = set_mode(5, NodeMode::Draining);
    cluster.run_admin_action(action, false).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let liveness = cluster.get_status().await.map.nodes[&NodeId(5)].liveness;
    assert_eq!(liveness, NodeLiveness::Lost);
}

#[tokio::test(start_paused = true)]
async fn node_is_removed_only_after_drain_and_stop() {
    let mut cluster = TestCluster::start(6, 2).await;
    let effect = cluster
        .run_admin_action(set_mode(3, NodeMode::Draining), true)
        .await
        .unwrap();
    assert_eq!(
        (effect.moved_column_count, effect.moved_bytes),
        (200, 200 << 20)
    );
    assert!(!effect.moved_groups.is_empty());
    assert_eq!(
        cluster.get_status().await.map.nodes[&NodeId(3)].mode,
        NodeMode::Active
    );
    assert_eq!(
        cluster
            .run_admin_action(set_mode(3, NodeMode::Draining), false)
            .await,
        Ok(effect)
    );
    assert_refused(
        cluster
            .run_admin_action(set_mode(4, NodeMode::Draining), false)
            .await,
        "leaves 4 active nodes",
    );
    let removal = AdminAction::RemoveNode(NodeId(3));
    assert_refused(
        cluster.run_admin_action(removal.clone(), false).await,
        "is up",
    );
    cluster
        .wait_for_status(|status| !has_voter(status, 3))
        .await;
    cluster.stop_node(3).await;
    sleep(Duration::from_secs(3)).await;
    cluster.script.lock().segments = vec![create_segment(DriveId(301))];
    assert_refused(
        cluster.run_admin_action(removal.clone(), false).await,
        "holds a column",
    );
    cluster.script.lock().segments.clear();
    cluster.run_admin_action(removal, false).await.unwrap();
    let status = cluster.wait_until_healthy().await;
    assert_eq!((status.map.nodes.len(), status.map.drives.len()), (5, 10));
}

#[tokio::test(start_paused = true)]
async fn drive_is_drained_only_if_live_bytes_fit_and_removed_once_detached() {
    let cluster = TestCluster::start(5, 1).await;
    let drain = AdminAction::SetDriveDraining(DriveId(200), true);
    let available_bytes = cluster.client().fetch_usage().await.available_bytes();
    cluster.script.lock().shard_report.live_bytes = available_bytes / 10 * 9;
    sleep(Duration::from_secs(1)).await;
    assert_refused(
        cluster.run_admin_action(drain.clone(), false).await,
        "bytes are live",
    );
    cluster.script.lock().shard_report.live_bytes = 0;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(
        cluster
            .run_admin_action(drain, false)
            .await
            .unwrap()
            .moved_column_count,
        100
    );
    let removal = AdminAction::RemoveDrive(DriveId(200));
    assert_refused(
        cluster.run_admin_action(removal.clone(), false).await,
        "still has",
    );
    cluster.script.lock().drives.get_mut(&2).unwrap().remove(0);
    sleep(Duration::from_secs(1)).await;
    cluster.run_admin_action(removal, false).await.unwrap();
    assert_eq!(cluster.wait_until_healthy().await.map.drives.len(), 9);
}

#[tokio::test(start_paused = true)]
async fn revocation_reaches_clients() {
    let cluster = TestCluster::start(5, 1).await;
    cluster
        .run_admin_action(AdminAction::RevokeCertificate(42), false)
        .await
        .unwrap();
    sleep(Duration::from_millis(500)).await;
    assert!(cluster.client().get_map().revoked_serials.contains(&42));
}
