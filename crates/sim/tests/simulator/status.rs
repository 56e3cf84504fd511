//! What the status says during faults, and what it advises.

use std::time::Duration;

use shinglefs_protocol::ShardId;
use shinglefs_protocol::cluster::{ClusterStatus, Health};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{wait_for_status, write_files};

fn has_action(status: &ClusterStatus, text: &str) -> bool {
    (status.problems.iter()).any(|problem| problem.action.contains(text))
}

#[test]
fn hung_or_failed_drive_is_named_by_node_path_and_serial_number() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let stall = Fault::Stall {
        duration_ms: 60_000,
    };
    for (node, index, fault, verb) in [
        (1, 0, stall, "Check the cable of"),
        (2, 1, stall, "Check the cable of"),
        (3, 1, Fault::DeadMedium, "Replace"),
        (4, 0, Fault::DeadMedium, "Replace"),
    ] {
        wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
        cluster.hosts[node].drives[index].inject_fault(fault);
        let action =
            format!("{verb} drive-{index} (serial number SIM-{node}-drive-{index}) in node {node}");
        let status = wait_for_status(&mut cluster, |status| has_action(status, &action));
        // A failed data drive without columns costs no redundancy.
        assert_eq!(
            status.health == Health::Healthy,
            node == 3,
            "{:?}",
            status.problems
        );
        cluster.hosts[node].drives[index].clear_faults();
    }
}

#[test]
fn leaderless_shard_makes_counts_unknown_and_no_drive_removable() {
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    write_files(&mut cluster, &[100_000]);
    let map = cluster.get_auditor().cluster.get_map();
    let mut voters = map.shards[0].voters.clone();
    let other_node = map
        .nodes
        .keys()
        .find(|node| !voters.contains(node))
        .unwrap();
    voters.sort_by_key(|node| map.map_voters.contains(node));
    voters[..3]
        .iter()
        .for_each(|node| cluster.cut_power(node.0 as usize));
    cluster.hosts[other_node.0 as usize].drives[1].inject_fault(Fault::DeadDrive);
    cluster.run_for(Duration::from_secs(20));
    let status = wait_for_status(&mut cluster, |_| true);
    assert!(status.unknown_shards.contains(&ShardId(0)));
    assert!(
        has_action(&status, "Do not erase it"),
        "{:?}",
        status.problems
    );
    assert!(!has_action(&status, "remove") && !has_action(&status, "Replace"));

    voters[..3]
        .iter()
        .for_each(|node| cluster.start_node(node.0 as usize));
    let status = wait_for_status(&mut cluster, |status| {
        has_action(status, "shinglefs remove --drive")
    });
    assert_eq!(status.unknown_shards, []);
}
