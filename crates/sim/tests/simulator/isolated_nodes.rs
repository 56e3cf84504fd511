//! Nodes that reach no majority, and nodes that must not be taken for such.

use std::collections::BTreeSet;
use std::time::Duration;

use shinglefs_protocol::GroupId;
use shinglefs_recovery::RecoveryOptions;
use shinglefs_sim::files::write_file;
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{get_path, verify_files, write_files};
use crate::metadata_drives::{ROOT_GROUP, list_voters};
use crate::metadata_recovery::recover_group;

fn start_cluster(seed: u64, lost_timeout: Duration) -> Cluster {
    let options = ClusterOptions {
        node_count: 13,
        shard_count: 1,
        lost_timeout,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[1000]);
    cluster.run_for(Duration::from_secs(3));
    cluster
}

/// The short grace period lets a minority with the map's quorum declare all other nodes lost.
#[test]
fn running_voters_that_a_recovery_declared_destroyed_acknowledge_nothing() {
    for groups in [&[ROOT_GROUP][..], &[ROOT_GROUP, GroupId::ClusterMap]] {
        let mut cluster = start_cluster(1, Duration::from_secs(2));
        let mut minority = BTreeSet::new();
        for &group in groups {
            minority.extend(&list_voters(&mut cluster, group)[..3]);
        }
        let options = RecoveryOptions {
            destroyed_addresses: (minority.iter().map(|node| format!("node-{node}:1").into()))
                .collect(),
            ..RecoveryOptions::default()
        };
        minority.insert(cluster.options.node_count + 1);
        for (index, host) in cluster.hosts.iter().enumerate() {
            for &other in minority.iter().filter(|_| !minority.contains(&index)) {
                (cluster.network).partition_hosts(&host.name, &cluster.hosts[other].name);
            }
        }
        cluster.run_for(Duration::from_secs(5));
        recover_group(&mut cluster, ROOT_GROUP, options);

        let task = cluster.spawn_on_client(1, async |client| {
            write_file(&client, &get_path(0), &[]).await
        });
        cluster.run_for(Duration::from_secs(40));
        assert!(!task.is_finished(), "groups={groups:?}");
        cluster.network.heal_partitions();
        // A request that is resent after its session has ended is in doubt (I11).
        if cluster.wait_for_task("the creation", task).is_ok() {
            verify_files(&mut cluster, &[0]);
        }
        verify_files(&mut cluster, &[1000]);
    }
}

#[test]
fn shard_serves_without_the_map_and_the_witnesses() {
    let mut cluster = start_cluster(2, Duration::from_secs(600));
    let shard_voters = list_voters(&mut cluster, ROOT_GROUP);
    let mut nodes = BTreeSet::from([0, 1, 2]);
    nodes.extend(&list_voters(&mut cluster, GroupId::ClusterMap)[..3]);
    assert!(
        shard_voters
            .iter()
            .filter(|node| nodes.contains(node))
            .count()
            < 3
    );
    nodes
        .iter()
        .for_each(|&node| cluster.set_paused(node, true));
    for index in 0..100 {
        let start_ms = cluster.observer.get_time_ms();
        let result = cluster.run_on_client(0, async move |client| {
            write_file(&client, &get_path(2000 + index), &[]).await
        });
        let duration_ms = cluster.observer.get_time_ms() - start_ms;
        assert!(
            result.is_ok() && duration_ms < 1500,
            "{result:?} after {duration_ms} ms"
        );
        cluster.run_for(Duration::from_millis(200));
    }
}

#[test]
fn cluster_serves_after_most_nodes_were_lost_two_at_a_time() {
    let mut cluster = start_cluster(3, Duration::from_secs(5));
    for node in [0, 2, 4, 6] {
        cluster.cut_power(node);
        cluster.cut_power(node + 1);
        cluster.run_for(Duration::from_secs(60));
    }
    write_files(&mut cluster, &[2000]);
    verify_files(&mut cluster, &[1000, 2000]);
}
