//! Proposals, reads, elections and the creation of groups.

use std::time::Duration;

use shinglefs_protocol::{Error, NodeId};
use shinglefs_replication::create_replicas;
use shinglefs_zone::IDLE_PROBE_INTERVAL;
use shinglefs_zone::ZonedDevice;
use tokio::time::{Instant, sleep};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn propose_returns_response_and_replicates_to_five_voters() {
    let mut cluster = Cluster::start(1, 6).await;
    cluster.write_keys(GROUP, 0..100).await;
    let (node, leader) = cluster.wait_for_leader(GROUP).await;
    assert_eq!(node, 0);
    assert_eq!(leader.propose((500, create_value(1, 8))).await, Ok(None));
    assert_eq!(
        leader.propose((500, create_value(2, 8))).await,
        Ok(Some(create_value(1, 8)))
    );
    assert_eq!(
        leader.confirm_leadership().await,
        Ok(leader.get_status().term)
    );
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;

    let follower = cluster.processes[&1].groups.get(GROUP).unwrap();
    let expected = Error::NotLeader {
        group: GROUP,
        leader: Some("storage0:1".into()),
    };
    assert_eq!(
        follower.propose((0, create_value(0, 8))).await,
        Err(expected.clone())
    );
    assert_eq!(follower.confirm_leadership().await, Err(expected));
    assert!(cluster.processes[&5].groups.list().is_empty());
}

#[tokio::test(start_paused = true)]
async fn commit_costs_one_write_and_one_flush() {
    let mut cluster = Cluster::start(2, 5).await;
    cluster.write_keys(GROUP, 0..1).await;
    sleep(Duration::from_secs(1)).await;
    let before = cluster.drives[0].get_statistics();
    cluster.write_keys(GROUP, 1..2).await;
    sleep(IDLE_PROBE_INTERVAL - Duration::from_secs(1)).await;
    let after = cluster.drives[0].get_statistics();
    assert_eq!(
        (after.write_count, after.flush_count),
        (before.write_count + 1, before.flush_count + 1)
    );
    assert!(after.busy_time - before.busy_time < Duration::from_millis(5));

    // An idle drive gets only probes, each a read and a flush.
    sleep(2 * IDLE_PROBE_INTERVAL).await;
    let idle = cluster.drives[0].get_statistics();
    assert_eq!(
        (idle.write_count, idle.flush_count, idle.read_count),
        (
            after.write_count,
            after.flush_count + 2,
            after.read_count + 2
        )
    );
}

#[tokio::test(start_paused = true)]
async fn propose_rejects_oversized_command() {
    let cluster = Cluster::start(3, 5).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let result = leader.propose((0, create_value(0, 1 << 20))).await;
    assert!(
        matches!(result, Err(Error::InvalidRequest { .. })),
        "{result:?}"
    );
    // This command spans two zones.
    leader
        .propose((0, create_value(0, 90 << 10)))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_is_replaced_and_serves_no_stale_read() {
    let mut cluster = Cluster::start(4, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    let (node, old_leader) = cluster.wait_for_leader(GROUP).await;
    cluster.network.isolate_host(&get_name(node));
    let start_time = Instant::now();
    let wait_for_failover = async {
        wait_until("another leader", || {
            cluster
                .find_leader(GROUP)
                .filter(|(leader, _)| *leader != node)
        })
        .await;
        assert!(start_time.elapsed() < Duration::from_secs(2));
        assert!(old_leader.confirm_leadership().await.is_err());
    };
    let (result, ()) = tokio::join!(
        old_leader.propose((0, create_value(0, 8))),
        wait_for_failover
    );
    assert!(matches!(result, Err(Error::NotLeader { .. })));

    cluster.write_keys(GROUP, 10..20).await;
    let term = cluster.wait_for_leader(GROUP).await.1.get_status().term;
    cluster.network.heal_partitions();
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    assert_eq!(old_leader.get_status().term, term);
}

#[tokio::test(start_paused = true)]
async fn resumed_leader_serves_no_lease_read_and_ends_its_term() {
    let mut cluster = Cluster::start(11, 5).await;
    for is_isolated in [true, false] {
        cluster.write_keys(GROUP, 0..10).await;
        let (node, leader) = cluster.wait_for_leader(GROUP).await;
        let term = leader.confirm_leadership().await.unwrap();
        if is_isolated {
            cluster.network.isolate_host(&get_name(node));
        }
        *cluster.processes[&node].suspend_duration.lock() += Duration::from_secs(60);
        assert!(leader.confirm_leadership().await.is_err());
        cluster.network.heal_partitions();
        cluster.write_keys(GROUP, 0..10).await;
        assert!(cluster.wait_for_leader(GROUP).await.1.get_status().term > term);
        cluster.verify_leader(GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn group_serves_reads_after_suspend_of_all_voters() {
    for node_count in [1, 5] {
        let mut cluster = Cluster::start(12, node_count).await;
        cluster.write_keys(GROUP, 0..10).await;
        for process in cluster.processes.values() {
            *process.suspend_duration.lock() += Duration::from_secs(60);
        }
        sleep(Duration::from_secs(1)).await;
        cluster.write_keys(GROUP, 0..10).await;
        cluster.verify_leader(GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_that_receives_nothing_is_replaced() {
    let mut cluster = Cluster::start(5, 5).await;
    for follower in cluster.list_followers().await {
        cluster
            .network
            .partition_one_way(&get_name(follower), &get_name(0));
    }
    cluster.write_keys(GROUP, 0..10).await;
    assert_ne!(cluster.wait_for_leader(GROUP).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn returning_follower_causes_no_election() {
    let mut cluster = Cluster::start(6, 5).await;
    let term = cluster.wait_for_leader(GROUP).await.1.get_status().term;
    cluster.network.isolate_host(&get_name(3));
    sleep(Duration::from_secs(20)).await;
    cluster.network.heal_partitions();
    cluster.write_keys(GROUP, 0..10).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    assert_eq!(cluster.get_status(3, GROUP).unwrap().term, term);
}

#[tokio::test(start_paused = true)]
async fn transfer_leadership_moves_leader_to_voter_only() {
    let cluster = Cluster::start(7, 6).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    assert!(leader.transfer_leadership(NodeId(5)).await.is_err());
    leader.transfer_leadership(NodeId(2)).await.unwrap();
    assert_eq!(cluster.wait_for_leader(GROUP).await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn create_group_is_idempotent_and_rejects_bad_nodes() {
    let mut cluster = Cluster::start(8, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    cluster.create_group(GROUP).await.unwrap();
    cluster.verify_leader(GROUP).await;
    let node = (NodeId(0), "storage0:1".into());
    for nodes in [
        vec![],
        vec![node.clone(), node],
        vec![(NodeId(1), "storage0:1".into())],
    ] {
        let result = create_replicas(&cluster.admin, OTHER_GROUP, &nodes).await;
        assert!(
            matches!(result, Err(Error::InvalidRequest { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn initialize_group_succeeds_after_restart_of_empty_replicas() {
    let mut cluster = Cluster::start(9, 5).await;
    let nodes: Vec<_> = cluster
        .candidates
        .iter()
        .map(|candidate| (candidate.node, candidate.address.clone()))
        .collect();
    create_replicas(&cluster.admin, OTHER_GROUP, &nodes)
        .await
        .unwrap();
    cluster.crash_all_nodes().await;
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.create_group(OTHER_GROUP).await.unwrap();
    cluster.write_keys(OTHER_GROUP, 0..10).await;
    cluster.verify_voters(OTHER_GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn single_voter_keeps_term_and_survives_restart() {
    let mut cluster = Cluster::start(10, 1).await;
    cluster.write_keys(GROUP, 0..500).await;
    let term = cluster.get_status(0, GROUP).unwrap().term;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.get_status(0, GROUP).unwrap().term, term);
    cluster.crash_node(0).await;
    cluster.start_node(0).await;
    cluster.verify_leader(GROUP).await;
}
