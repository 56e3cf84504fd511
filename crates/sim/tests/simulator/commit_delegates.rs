//! Commits while two voters lag, on clusters whose other nodes can store the commit marks.

use std::time::Duration;

use shinglefs_protocol::{GroupId, InodeId};
use shinglefs_sim::files::{create_path, describe_inode, generate_content, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::Instant;

use crate::fixture::{verify_files, wait_for_status, write_files};
use crate::metadata_drives::{ROOT_GROUP, assert_shard_has_no_leader, list_voters};
use crate::restore::{MOUNT_COUNT, RANK_BYTES, RANK_COUNT, start_cluster};

const FLUSH_MS: u64 = 4;
const COMMIT_COUNT: usize = 17;

/// Returns the sorted durations of serial commits that start 100 ms into a checkpoint.
fn measure_commits(cluster: &mut Cluster, round: usize) -> Vec<u128> {
    let savers = Vec::from_iter((0..RANK_COUNT).map(|rank| {
        cluster.spawn_on_client(rank % MOUNT_COUNT, async move |client| {
            let path = create_path(InodeId::ROOT, format!("rank-{round}-{rank}"));
            let content = generate_content(rank as u64, RANK_BYTES);
            write_file(&client, &path, &content).await.unwrap();
        })
    }));
    cluster.run_for(Duration::from_millis(100));
    let mut durations_ms = cluster.run_on_client(0, async move |client| {
        let mut durations_ms = Vec::new();
        for index in 0..COMMIT_COUNT {
            let inode = describe_inode(&create_path(InodeId::ROOT, format!("{round}-{index}")));
            let start_time = Instant::now();
            client.create_symlink(inode, "a".into()).await.unwrap();
            durations_ms.push(start_time.elapsed().as_millis());
        }
        durations_ms
    });
    for saver in savers {
        cluster.wait_for_task("a rank", saver);
    }
    durations_ms.sort_unstable();
    durations_ms
}

#[test]
fn two_lagging_voters_add_one_flush_to_the_commits_of_a_checkpoint() {
    let mut cluster = start_cluster(0);
    let set_flush_time = |cluster: &Cluster, node: usize, time_ms| {
        let mut faults = cluster.hosts[node].drives[0].pending_faults.lock();
        faults.extra_flush_latency_ms = time_ms;
    };
    (0..cluster.options.node_count).for_each(|node| set_flush_time(&cluster, node, FLUSH_MS));
    // A flush time of `None` pauses the voters.
    let rounds = [
        (0, None),
        (1, None),
        (2, None),
        (1, Some(40)),
        (2, Some(40)),
        (2, Some(400)),
    ];
    let mut medians_ms = Vec::new();
    for (round, (voter_count, flush_ms)) in rounds.into_iter().enumerate() {
        wait_for_status(&mut cluster, |status| status.problems.is_empty());
        let voters = list_voters(&mut cluster, ROOT_GROUP);
        for &voter in &voters[1..=voter_count] {
            set_flush_time(&cluster, voter, flush_ms.unwrap_or(FLUSH_MS));
            cluster.set_paused(voter, flush_ms.is_none());
        }
        let durations_ms = measure_commits(&mut cluster, round);
        println!("voter_count={voter_count} flush_ms={flush_ms:?} durations_ms={durations_ms:?}");
        medians_ms.push(durations_ms[COMMIT_COUNT / 2]);
        // The fastest commits meet no other flush. They take 19 ms with the mark's, and 23 with one more.
        assert!(durations_ms[COMMIT_COUNT / 4] <= 22, "{durations_ms:?}");
        for voter in voters {
            set_flush_time(&cluster, voter, FLUSH_MS);
            cluster.set_paused(voter, false);
        }
        cluster.run_for(Duration::from_secs(15));
    }
    // A commit that waits for a slow voter takes over 40 ms.
    assert!(medians_ms.iter().all(|&ms| ms <= 35), "{medians_ms:?}");

    // Without a working delegate, the data drives take every mark.
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    for node in (0..cluster.options.node_count).filter(|node| !voters[..3].contains(node)) {
        set_flush_time(&cluster, node, 1000);
    }
    let durations_ms = measure_commits(&mut cluster, rounds.len());
    println!("without delegates: durations_ms={durations_ms:?}");
    assert!(durations_ms[COMMIT_COUNT / 2] < 500, "{durations_ms:?}");
}

/// Returns a cluster after a power cut, the shard's voters and its delegates. Only the cluster map's
/// voters run. The first three voters alone committed the file of 200 bytes, and the metadata drives
/// of the first `old_count` are from before it.
fn create_stopped_cluster(seed: u64, old_count: usize) -> (Cluster, Vec<usize>, Vec<usize>) {
    let options = ClusterOptions {
        node_count: 13,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let map_voters = list_voters(&mut cluster, GroupId::ClusterMap);
    // The nodes with the fewest replicas become the delegates.
    let mut delegates = Vec::from_iter(0..cluster.options.node_count);
    delegates.retain(|node| !voters.contains(node) && !map_voters.contains(node));
    assert_eq!(delegates.len(), 3);
    voters[3..].iter().for_each(|&node| cluster.cut_power(node));
    write_files(&mut cluster, &[100, 101]);
    let snapshots = Vec::from_iter(
        (voters[..old_count].iter()).map(|&node| cluster.hosts[node].drives[0].take_snapshot()),
    );
    write_files(&mut cluster, &[200]);
    (0..cluster.options.node_count).for_each(|node| cluster.cut_power(node));
    for (&node, snapshot) in voters.iter().zip(snapshots) {
        cluster.hosts[node].drives[0].restore_snapshot(&snapshot);
    }
    start_nodes(&mut cluster, &map_voters);
    (cluster, voters, delegates)
}

fn start_nodes(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

#[test]
fn two_old_drives_wait_for_the_only_voter_with_a_delegated_change() {
    let (mut cluster, mut voters, delegates) = create_stopped_cluster(1, 2);
    let late_voter = voters.remove(2);
    start_nodes(&mut cluster, &voters);
    // This delegate has lost its marks, and the others start later.
    cluster.hosts[delegates[0]].drives[0] = cluster.create_drive(delegates[0], 0);
    for delegates in delegates.chunks(1) {
        start_nodes(&mut cluster, delegates);
        assert_shard_has_no_leader(&mut cluster, &voters);
    }
    cluster.start_node(late_voter);
    verify_files(&mut cluster, &[100, 200]);
}

#[test]
fn three_old_drives_wait_after_a_delegated_change() {
    let (mut cluster, voters, delegates) = create_stopped_cluster(2, 3);
    start_nodes(&mut cluster, &[&voters[..], &delegates].concat());
    assert_shard_has_no_leader(&mut cluster, &voters);
}

#[test]
fn power_cut_recovers_unaided_without_a_delegate_and_one_more_node() {
    for (seed, dead_voter_count) in [(3, 0), (4, 1)] {
        let (mut cluster, voters, delegates) = create_stopped_cluster(seed, 0);
        start_nodes(&mut cluster, &voters[dead_voter_count..]);
        start_nodes(&mut cluster, &delegates[2 - dead_voter_count..]);
        verify_files(&mut cluster, &[100, 200]);
    }
}
