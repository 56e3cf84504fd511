//! Single links between nodes that fail, and nodes whose own calls work while others cannot call them.

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterStatus, Health, NodeLiveness};
use shinglefs_protocol::file::{RenameEntry, RenameMode};
use shinglefs_protocol::segment::SegmentState;
use shinglefs_protocol::{GroupId, InodeId, ShardId};
use shinglefs_sim::files::{
    create_directory_on, create_path, generate_content, open_path, read_to_end, remove_path,
};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{
    create_options_without_trash, get_path, list_live_segments, measure_duration, verify_files,
    wait_for_status, write_files,
};
use crate::metadata_drives::{ROOT_GROUP, fetch_status, list_voters};

const FILE_BYTES: usize = 2_000_000;
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(10);
const REACHABILITY_EVENT: &str = "the reachability of this node has changed";

fn partition_nodes(cluster: &Cluster, first: usize, second: usize) {
    (cluster.network).partition_hosts(&cluster.hosts[first].name, &cluster.hosts[second].name);
}

fn list_nodes_without_voter(cluster: &mut Cluster, group: GroupId) -> Vec<usize> {
    let voters = list_voters(cluster, group);
    Vec::from_iter((0..cluster.options.node_count).filter(|node| !voters.contains(node)))
}

fn list_down_nodes(status: &ClusterStatus) -> Vec<usize> {
    (status.map.nodes.iter())
        .filter(|(_, info)| info.liveness != NodeLiveness::Up)
        .map(|(node, _)| node.0 as usize)
        .collect()
}

fn count_problems(status: &ClusterStatus, text: &str) -> usize {
    (status.problems.iter())
        .filter(|problem| problem.description.contains(text))
        .count()
}

fn heal_cluster(cluster: &mut Cluster) {
    cluster.network.heal_partitions();
    wait_for_status(cluster, |status| status.health == Health::Healthy);
}

fn assert_write_is_prompt(cluster: &mut Cluster) {
    let duration = measure_duration(cluster, |cluster| write_files(cluster, &[FILE_BYTES]));
    assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
}

fn remove_file(cluster: &mut Cluster, length_bytes: usize) {
    let result = cluster.run_on_client(0, async move |client| {
        remove_path(&client, &get_path(length_bytes), false).await
    });
    assert_eq!(result, Ok(()));
}

#[test]
fn unreachable_leader_is_one_failed_node_and_expires_no_session() {
    let groups = [ROOT_GROUP, GroupId::ClusterMap];
    for (seed, group) in (0..).zip(groups.repeat(2)) {
        let mut cluster = Cluster::start(seed, create_options_without_trash());
        write_files(&mut cluster, &[100]);
        let file =
            cluster.run_on_client(1, async |client| open_path(&client, &get_path(100)).await);
        remove_file(&mut cluster, 100);
        let leader = list_voters(&mut cluster, group)[0];
        let name = cluster.hosts[leader].name.clone();
        match seed {
            0 | 1 => cluster.network.block_ports(&name),
            _ => cluster.network.limit_packet_size(&name, 1500),
        }
        assert_write_is_prompt(&mut cluster);
        cluster.run_for(Duration::from_secs(45));
        verify_files(&mut cluster, &[FILE_BYTES]);
        let status = fetch_status(&mut cluster);
        assert_eq!(list_down_nodes(&status), [leader], "seed={seed}");
        assert_eq!(count_problems(&status, "is unreachable"), 1);
        assert_ne!(list_voters(&mut cluster, group)[0], leader);
        heal_cluster(&mut cluster);
        let content = cluster.run_on_client(1, async move |_| {
            read_to_end(&file.unwrap().unwrap(), 50).await
        });
        assert_eq!(content, Ok(generate_content(100, 100)));
        assert_eq!(cluster.observer.get_event_count("sessions expired"), 0);
    }
}

#[test]
fn unreachable_leader_without_a_successor_ages_sessions_only_while_it_hears_a_mount() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    write_files(&mut cluster, &[100]);
    for host in &cluster.hosts[..cluster.options.node_count] {
        cluster.network.limit_packet_size(&host.name, 9000);
    }
    cluster.network.isolate_host("client-0");
    cluster.run_for(Duration::from_secs(45));
    let map = cluster.run_on_client(1, async |client| client.cluster().get_map());
    assert!(
        map.nodes
            .values()
            .all(|info| info.liveness == NodeLiveness::Up)
    );
    assert_eq!(cluster.observer.get_event_count(REACHABILITY_EVENT), 12);
    assert_eq!(cluster.observer.get_event_count("sessions expired"), 0);
    verify_files(&mut cluster, &[100]);
    cluster.run_for(Duration::from_secs(35));
    assert!(cluster.observer.get_event_count("sessions expired") > 0);
}

#[test]
fn rename_between_shards_completes_without_the_link_between_their_leaders() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    write_files(&mut cluster, &[100]);
    let target_parent = cluster.run_on_client(0, async |client| {
        create_directory_on(&client, &create_path(InodeId::ROOT, "target"), 1).await
    });
    let [first, second] =
        [0, 1].map(|shard| list_voters(&mut cluster, GroupId::Shard(ShardId(shard)))[0]);
    assert_ne!(first, second);
    partition_nodes(&cluster, first, second);
    let (source_parent, source_name) = get_path(100);
    let request = RenameEntry {
        source_parent,
        source_name,
        target_parent,
        target_name: "moved".into(),
        mode: RenameMode::NoReplace,
    };
    let duration = measure_duration(&mut cluster, |cluster| {
        let result = cluster.run_on_client(0, async |client| client.rename_entry(request).await);
        assert_eq!(result, Ok(()));
    });
    assert!(duration < MAX_OPERATION_DURATION, "{duration:?}");
    let expected = format!("node {first} reaches node {second} only through a relay");
    wait_for_status(&mut cluster, |status| {
        count_problems(status, &expected) == 1
    });
    heal_cluster(&mut cluster);
}

#[test]
fn nodes_without_a_link_to_the_map_leader_stay_up_and_can_restart() {
    let options = ClusterOptions {
        lost_timeout: Duration::from_secs(10),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(2, options);
    let leader = list_voters(&mut cluster, GroupId::ClusterMap)[0];
    let peers = &list_nodes_without_voter(&mut cluster, GroupId::ClusterMap)[..3];
    cluster.kill_process(peers[0]);
    cluster.start_node(peers[0]);
    for &peer in peers {
        partition_nodes(&cluster, leader, peer);
    }
    cluster.run_for(Duration::from_secs(20));
    let status = fetch_status(&mut cluster);
    assert!(
        list_down_nodes(&status).is_empty(),
        "{:#?}",
        status.problems
    );
    let expected = format!("reaches node {leader} only through a relay");
    assert_eq!(count_problems(&status, &expected), peers.len());
    assert_eq!(cluster.observer.get_event_count(REACHABILITY_EVENT), 0);
    assert_write_is_prompt(&mut cluster);
    heal_cluster(&mut cluster);
}

#[test]
fn zones_are_reset_on_a_node_without_a_link_to_their_shard_leader() {
    let mut cluster = Cluster::start(3, create_options_without_trash());
    write_files(&mut cluster, &[20 * FILE_BYTES]);
    let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
    for peer in &list_nodes_without_voter(&mut cluster, ROOT_GROUP)[..2] {
        partition_nodes(&cluster, leader, *peer);
    }
    let column_count: usize = (list_live_segments(&mut cluster).iter())
        .filter(|segment| segment.state == SegmentState::Sealed)
        .map(|segment| segment.layout.columns.len())
        .sum();
    assert!(column_count > 50);
    let expected_count = cluster.observer.get_event_count("ResetFreedZone") + column_count as u64;
    remove_file(&mut cluster, 20 * FILE_BYTES);
    cluster.run_for(Duration::from_secs(20));
    let reset_count = cluster.observer.get_event_count("ResetFreedZone");
    assert!(
        reset_count >= expected_count,
        "reset_count={reset_count}, expected {expected_count}"
    );
}
