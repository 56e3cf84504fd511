//! Replicas that have different states after the same log, as an upgrade to 2004859 could leave them.

use std::collections::BTreeSet;
use std::time::Duration;

use shinglefs_protocol::cluster::Health;
use shinglefs_protocol::{InodeId, NodeId};
use shinglefs_recovery::{RecoveryOptions, Source};
use shinglefs_replication::{Member, RESTORE_TERM_MARGIN};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_path, generate_content, remove_path, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::timeout;

use crate::fixture::{get_path, verify_files, wait_for_status, write_files};
use crate::metadata_drives::{ROOT_GROUP, fetch_group_report, fetch_status};
use crate::metadata_recovery::{destroy_metadata_drives, export_groups, recover_group};

const NODE_COUNT: usize = 5;

fn export_shard(cluster: &mut Cluster) -> Vec<Vec<u8>> {
    cluster.run_for(Duration::from_secs(1));
    let host = cluster.get_replica_host(0).unwrap();
    let task = cluster.spawn_task(0, async move {
        Vec::from_iter(host.export_state(ROOT_GROUP, true).await.unwrap().1)
    });
    cluster.wait_for_task("exporting the shard", task)
}

/// Returns a cluster with files of 100 and 200 bytes. The replicas on `divergent_nodes` lack the second.
fn create_cluster(seed: u64, divergent_nodes: &[usize]) -> Cluster {
    let options = ClusterOptions {
        node_count: NODE_COUNT,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    let snapshots = [100, 200].map(|length_bytes| {
        write_files(&mut cluster, &[length_bytes]);
        export_shard(&mut cluster)
    });
    let members = Vec::from_iter((0..NODE_COUNT).map(|node| {
        cluster.network.isolate_host(&cluster.hosts[node].name);
        let summaries = cluster.get_replica_host(node).unwrap().list_summaries();
        Member {
            replica: 1 + node as u64,
            ..summaries[0].member.clone()
        }
    }));
    cluster.run_for(Duration::from_secs(5));
    for node in 0..NODE_COUNT {
        let (host, members) = (cluster.get_replica_host(node).unwrap(), members.clone());
        let chunks = snapshots[usize::from(!divergent_nodes.contains(&node))].clone();
        let task = cluster.spawn_task(node, async move {
            let mut state = host.begin_restore(ROOT_GROUP)?;
            chunks.iter().try_for_each(|chunk| state.add_chunk(chunk))?;
            let replica = state.write_snapshot(RESTORE_TERM_MARGIN, &members).await?;
            replica.start_replica().await
        });
        cluster.wait_for_task("restoring a replica", task).unwrap();
    }
    cluster.network.heal_partitions();
    cluster
}

#[test]
fn divergent_replicas_serve_nothing_and_are_reported_until_they_are_erased() {
    // The replica with the lowest id stands first in an election.
    for (seed, divergent_nodes) in [(1, [0, 1]), (2, [2, 4])] {
        let mut cluster = create_cluster(seed, &divergent_nodes);
        let expected = BTreeSet::from(divergent_nodes.map(|node| NodeId(node as u32)));
        for _ in 0..2 {
            verify_files(&mut cluster, &[100, 200]);
            cluster.run_for(Duration::from_secs(10));
            let report = fetch_group_report(&mut cluster, ROOT_GROUP);
            assert_eq!(BTreeSet::from_iter(report.divergent_voters), expected);
            assert_eq!(fetch_status(&mut cluster).health, Health::Degraded);
            let errors = cluster.run_on_admin(Auditor::check_filesystem).errors;
            assert_eq!(errors.len(), 2, "{errors:?}");
            for node in 0..NODE_COUNT {
                cluster.cut_power(node);
                cluster.start_node(node);
            }
        }

        // One verified replica serves beside the two divergent ones.
        verify_files(&mut cluster, &[100, 200]);
        cluster.run_for(Duration::from_secs(2));
        let other_nodes = (0..NODE_COUNT).filter(|node| !divergent_nodes.contains(node));
        let stopped_nodes = Vec::from_iter(other_nodes.take(2));
        for &node in &stopped_nodes {
            cluster.kill_process(node);
        }
        cluster.run_for(Duration::from_secs(10));
        verify_files(&mut cluster, &[100, 200]);
        for node in stopped_nodes {
            cluster.start_node(node);
        }

        for node in divergent_nodes {
            cluster.run_for(Duration::from_secs(10));
            cluster.cut_power(node);
            cluster.hosts[node].drives[0] = cluster.create_drive(node, 0);
            cluster.start_node(node);
        }
        cluster.run_for(Duration::from_secs(10));
        wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
        cluster.compare_replicas();
        verify_files(&mut cluster, &[100, 200]);
    }
}

#[test]
fn recovery_prefers_a_verified_replica_to_a_more_recent_divergent_one_after_a_restart() {
    let mut cluster = create_cluster(3, &[0]);
    verify_files(&mut cluster, &[100, 200]);
    cluster.run_for(Duration::from_secs(10));
    cluster.cut_power(4);
    write_files(&mut cluster, &[50]);
    cluster.run_for(Duration::from_secs(1));
    destroy_metadata_drives(&mut cluster, &[1, 2, 3]);

    let plan = recover_group(&mut cluster, ROOT_GROUP, RecoveryOptions::default());
    assert!(
        matches!(plan.source, Source::Replica(NodeId(4), _)),
        "{plan:?}"
    );
    assert!(matches!(
        (&plan.damaged_sources[0].0, &plan.source),
        (Source::Replica(NodeId(0), skipped), Source::Replica(_, selected)) if skipped > selected
    ));
    verify_files(&mut cluster, &[100, 200]);
}

#[test]
fn recovery_uses_and_reports_a_divergent_replica_if_it_is_the_only_one() {
    let (mut cluster, parent) = (create_cluster(4, &[0]), tempfile::tempdir().unwrap());
    verify_files(&mut cluster, &[100, 200]);
    cluster.run_for(Duration::from_secs(10));
    let options = export_groups(&mut cluster, &parent);
    cluster.run_for(Duration::from_secs(1));
    destroy_metadata_drives(&mut cluster, &[1, 2, 3, 4]);

    let plan = recover_group(&mut cluster, ROOT_GROUP, options);
    assert!(
        matches!(plan.source, Source::Replica(NodeId(0), _)),
        "{plan:?}"
    );
    assert!(plan.is_source_divergent);
    verify_files(&mut cluster, &[100]);
}

#[test]
fn divergent_leader_refuses_exports_after_a_restart() {
    let mut cluster = create_cluster(5, &[0, 1]);
    verify_files(&mut cluster, &[100, 200]);
    for _ in 0..4 {
        for node in 0..NODE_COUNT {
            cluster.cut_power(node);
            cluster.start_node(node);
            cluster.network.isolate_host(&cluster.hosts[node].name);
        }
        cluster.run_for(Duration::from_secs(1));
        let tasks = Vec::from_iter((0..NODE_COUNT).map(|node| {
            let host = cluster.get_replica_host(node).unwrap();
            cluster.spawn_task(node, async move {
                for _ in 0..15_000 {
                    if host.export_state(ROOT_GROUP, false).await.is_ok() {
                        return true;
                    }
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                false
            })
        }));
        cluster.network.heal_partitions();
        let results = Vec::from_iter(
            (tasks.into_iter()).map(|task| cluster.wait_for_task("exporting the shard", task)),
        );
        assert_eq!(results[..2], [false, false]);
        assert!(results.contains(&true));
    }
}

/// Writes and removes one file until that has taken twice the capacity.
fn replace_file_repeatedly(divergent_nodes: &[usize]) {
    const FILE_BYTES: usize = 1 << 20;
    let mut cluster = create_cluster(6, divergent_nodes);
    verify_files(&mut cluster, &[100, 200]);
    cluster.run_for(Duration::from_secs(10));
    let report = fetch_group_report(&mut cluster, ROOT_GROUP);
    assert_eq!(report.divergent_voters.len(), divergent_nodes.len());
    let blocked_index = cluster.run_on_client(0, async |client| {
        let capacity_bytes = client.cluster().fetch_usage().await.capacity_bytes;
        let (path, content) = (
            create_path(InodeId::ROOT, "file"),
            generate_content(0, FILE_BYTES),
        );
        for index in 0..2 * capacity_bytes / FILE_BYTES as u64 {
            let result = timeout(
                Duration::from_secs(30),
                write_file(&client, &path, &content),
            )
            .await;
            let Ok(result) = result else {
                return Some(index);
            };
            result.unwrap();
            remove_path(&client, &path, false).await.unwrap();
        }
        None
    });
    assert_eq!(blocked_index, None, "a write blocks for 30 s");
}

#[test]
fn space_is_reclaimed_without_a_divergent_replica() {
    replace_file_repeatedly(&[]);
}

#[test]
fn space_is_reclaimed_beside_a_divergent_replica() {
    replace_file_repeatedly(&[4]);
}

/// The served state lacks a file that node 0 has, and frees the file that both have.
#[test]
fn preserved_state_recovers_its_files_after_the_served_state_has_freed_them() {
    let mut cluster = create_cluster(7, &[1, 2, 3, 4]);
    verify_files(&mut cluster, &[100]);
    cluster.run_for(Duration::from_secs(10));
    cluster.run_on_client(0, async |client| {
        remove_path(&client, &get_path(100), false).await.unwrap()
    });
    cluster.kill_process(0);
    for node in 1..NODE_COUNT {
        cluster.kill_process(node);
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(60));
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(60));
    destroy_metadata_drives(&mut cluster, &[1, 2, 3, 4]);

    let options = RecoveryOptions {
        prefers_preserved_states: true,
        ..RecoveryOptions::default()
    };
    let plan = recover_group(&mut cluster, ROOT_GROUP, options);
    assert!(
        matches!(plan.source, Source::Preserved(NodeId(0), _)),
        "{plan:?}"
    );
    verify_files(&mut cluster, &[100, 200]);
}
