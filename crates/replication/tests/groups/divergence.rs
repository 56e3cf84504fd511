//! Comparisons in a group whose nodes 3 and 4 have a state that differs from the others'.

use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_replication::Verification;
use shinglefs_zone::Fault;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

async fn wait_for_divergent_voters(cluster: &Cluster, nodes: &[u32]) {
    let expected = Vec::from_iter(nodes.iter().copied().map(NodeId));
    wait_until(&format!("the divergent voters are {nodes:?}"), || {
        let mut voters = cluster.find_leader(GROUP)?.1.get_status().divergent_voters;
        voters.sort();
        (voters == expected).then_some(())
    })
    .await;
}

async fn start_divergent_cluster(seed: u64, node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(seed, node_count).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    for node in 3..5 {
        cluster.kill_node(node).await;
    }
    cluster.write_keys(GROUP, 0..1).await;
    sleep(Duration::from_secs(1)).await;
    IGNORED_KEY.set(Some(0));
    for node in 3..5 {
        cluster.start_node(node).await;
    }
    wait_for_divergent_voters(&cluster, &[3, 4]).await;
    IGNORED_KEY.set(None);
    // Each replica writes a snapshot, so a restart does not apply key 0 again.
    write_until_log_is_purged(&mut cluster).await;
    cluster
}

async fn write_until_log_is_purged(cluster: &mut Cluster) {
    for _ in 0..20 {
        cluster.write_keys(GROUP, 1..33).await;
        sleep(Duration::from_secs(1)).await;
    }
}

/// Returns a cluster with two spare nodes, whose divergent voters are down.
async fn start_cluster_with_stopped_divergent_voters() -> Cluster {
    let mut cluster = start_divergent_cluster(0, 7).await;
    for node in 3..5 {
        cluster.kill_node(node).await;
        cluster.candidates[node].is_available = false;
    }
    cluster.publish_candidates();
    cluster
}

/// Waits for twice `replacement_grace` first.
async fn assert_divergent_voters_are_kept(cluster: &Cluster, nodes: &[u32]) {
    sleep(2 * cluster.config.replacement_grace).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    assert!(
        leader.get_max_pinned_id().is_some(),
        "no voter is divergent"
    );
    wait_for_divergent_voters(cluster, nodes).await;
}

#[tokio::test(start_paused = true)]
async fn blank_voter_does_not_receive_a_divergent_state_after_a_restart() {
    for seed in 0..8 {
        let mut cluster = start_divergent_cluster(seed, 5).await;
        cluster.crash_all_nodes().await;
        cluster.drives[0] = cluster.create_drive();
        for node in (0..5).rev() {
            cluster.start_node(node).await;
        }
        sleep(Duration::from_secs(20)).await;
        wait_for_divergent_voters(&cluster, &[3, 4]).await;
        cluster.verify_leader(GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn comparison_with_a_majority_does_not_wait_for_a_lagging_voter() {
    let mut cluster = start_divergent_cluster(0, 5).await;
    let fault = Fault::Stall {
        duration_ms: 600_000,
    };
    cluster.drives[4].inject_fault(fault).unwrap();
    cluster.write_keys(GROUP, 1..2).await;
    for node in 0..4 {
        cluster.kill_node(node).await;
    }
    for node in 0..4 {
        cluster.start_node(node).await;
    }
    wait_until("the leader is verified", || {
        let verification = *cluster.find_leader(GROUP)?.1.watch_verification().borrow();
        (verification == Verification::Verified).then_some(())
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn drain_keeps_a_divergent_voter() {
    let mut cluster = start_divergent_cluster(0, 6).await;
    cluster.candidates[4].is_available = false;
    cluster.candidates[4].is_draining = true;
    cluster.publish_candidates();
    sleep(Duration::from_secs(60)).await;
    wait_for_divergent_voters(&cluster, &[3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn stopped_divergent_voter_is_kept_until_it_is_drained_or_erased() {
    let mut cluster = start_cluster_with_stopped_divergent_voters().await;
    assert_divergent_voters_are_kept(&cluster, &[3, 4]).await;
    cluster.candidates[4].is_draining = true;
    cluster.candidates[3].is_available = true;
    cluster.publish_candidates();
    wait_for_divergent_voters(&cluster, &[3]).await;
    cluster.drives[3] = cluster.create_drive();
    cluster.start_node(3).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 5]).await;
    assert_eq!(
        cluster.wait_for_leader(GROUP).await.1.get_max_pinned_id(),
        None
    );
}

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_a_stopped_divergent_voter() {
    let mut cluster = start_divergent_cluster(0, 7).await;
    cluster.kill_node(3).await;
    cluster.drives[3] = cluster.create_drive();
    cluster.start_node(3).await;
    sleep(Duration::from_secs(20)).await;
    wait_for_divergent_voters(&cluster, &[4]).await;
    cluster.kill_node(4).await;
    let (leader, _) = cluster.wait_for_leader(GROUP).await;
    cluster.kill_node(leader).await;
    cluster.start_node(leader).await;
    assert_divergent_voters_are_kept(&cluster, &[4]).await;
}

#[tokio::test(start_paused = true)]
async fn divergent_voter_keeps_its_state_after_the_log_is_purged() {
    let mut cluster = start_cluster_with_stopped_divergent_voters().await;
    write_until_log_is_purged(&mut cluster).await;
    for node in 3..5 {
        cluster.start_node(node).await;
    }
    sleep(Duration::from_secs(20)).await;
    // The group must still tolerate a failure.
    let (leader, _) = cluster.wait_for_leader(GROUP).await;
    let follower = (leader + 1) % 3;
    cluster.kill_node(follower).await;
    let write = timeout(Duration::from_secs(20), cluster.write_keys(GROUP, 1..2));
    write.await.expect("four running voters commit a write");
    cluster.start_node(follower).await;
    assert_divergent_voters_are_kept(&cluster, &[3, 4]).await;
    cluster.crash_node(4).await;
    cluster.start_node(4).await;
    let (_, chunks) = (cluster.processes[&4]
        .host
        .export_preserved_state(GROUP)
        .await)
        .unwrap();
    assert_eq!(chunks.count(), 0, "the divergent state was empty");
}

#[tokio::test(start_paused = true)]
async fn lagging_voter_does_not_receive_a_divergent_snapshot_after_a_restart() {
    let mut cluster = start_divergent_cluster(0, 5).await;
    cluster.kill_node(0).await;
    write_until_log_is_purged(&mut cluster).await;
    for node in 1..5 {
        cluster.kill_node(node).await;
    }
    for node in [0, 3, 4] {
        cluster.start_node(node).await;
    }
    sleep(Duration::from_secs(25)).await;
    for node in 1..3 {
        cluster.start_node(node).await;
    }
    assert_divergent_voters_are_kept(&cluster, &[3, 4]).await;
    cluster.verify_leader(GROUP).await;
}
