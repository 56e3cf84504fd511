//! Comparisons in a group whose nodes 3 and 4 have a state that differs from the others'.

use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_replication::Verification;
use shinglefs_zone::Fault;
use tokio::time::sleep;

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
    for _ in 0..20 {
        cluster.write_keys(GROUP, 1..33).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster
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
    cluster.publish_candidates();
    sleep(Duration::from_secs(60)).await;
    wait_for_divergent_voters(&cluster, &[3, 4]).await;
}
