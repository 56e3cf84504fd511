//! Zone reclamation, snapshots, corruption and full drives.

use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::cluster::MetadataDriveFault;
use shinglefs_protocol::{FileError, GroupId, NodeId, ShardId, ZoneId};
use shinglefs_zone::{DeviceGeometry, Fault, ZoneCondition, ZonedDevice};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn zones_are_reclaimed_while_another_group_is_idle() {
    let mut cluster = Cluster::start(1, 5).await;
    cluster.create_group(OTHER_GROUP).await.unwrap();
    cluster.write_keys(OTHER_GROUP, 0..50).await;
    for _ in 0..40 {
        cluster.write_keys(GROUP, 0..300).await;
    }
    let capacity_bytes = u64::from(SMALL_DRIVE.zone_count) * SMALL_DRIVE.zone_size_bytes;
    assert!(cluster.drives[0].get_statistics().written_bytes > 2 * capacity_bytes);
    assert_eq!(
        cluster.get_status(0, OTHER_GROUP).unwrap().snapshot_bytes,
        0
    );

    cluster.crash_all_nodes().await;
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    cluster.verify_voters(OTHER_GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn lagging_replica_receives_snapshot_and_keeps_it_across_restart() {
    let mut cluster = Cluster::start(2, 5).await;
    cluster.crash_node(4).await;
    cluster.write_keys(GROUP, 0..1500).await;
    wait_until("the log is purged", || {
        (cluster.get_status(0, GROUP)?.log_bytes < 1500 * 200 / 2).then_some(())
    })
    .await;
    for _ in 0..2 {
        cluster.start_node(4).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
        assert!(cluster.get_status(4, GROUP).unwrap().snapshot_bytes > SMALL_DRIVE.zone_size_bytes);
        cluster.crash_node(4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn group_restarts_on_zones_of_256_mib() {
    let geometry = DeviceGeometry {
        zone_count: 16,
        zone_size_bytes: 256 << 20,
        max_open_zone_count: 128,
    };
    let mut cluster = Cluster::start_with_geometry(3, 1, geometry).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    for key in 0..4 {
        let value = create_value(key, 6 << 20);
        leader.propose((key, value.clone())).await.unwrap();
        cluster.expected.get_mut(&GROUP).unwrap().insert(key, value);
    }
    wait_until("a snapshot", || {
        (leader.get_status().snapshot_bytes > 0).then_some(())
    })
    .await;
    cluster.crash_node(0).await;
    cluster.start_node(0).await;
    cluster.verify_leader(GROUP).await;
}

/// Flips a bit in the first block of each zone that starts with `magic`.
async fn corrupt_zones(cluster: &Cluster, node: usize, magic: &[u8]) {
    let drive = &cluster.drives[node];
    for (zone, report) in (0..).map(ZoneId).zip(drive.report_zones().await.unwrap()) {
        if report.condition != ZoneCondition::Empty
            && drive.read(zone, 0, 4096).await.unwrap().starts_with(magic)
        {
            drive
                .inject_fault(Fault::BitFlip {
                    zone,
                    block: 0,
                    bit: 400,
                })
                .unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replica_with_corrupt_log_or_snapshot_rejoins() {
    let mut cluster = Cluster::start(4, 5).await;
    cluster.write_keys(GROUP, 0..1000).await;
    sleep(Duration::from_secs(1)).await;
    for (node, magic) in [(1, b"SFRL"), (2, b"SFRS")] {
        cluster.crash_node(node).await;
        corrupt_zones(&cluster, node, magic).await;
        cluster.start_node(node).await;
        wait_until("the replica is dropped", || {
            cluster.get_status(node, GROUP).is_none().then_some(())
        })
        .await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_rewrites_corrupt_snapshot_for_lagging_replica() {
    let mut cluster = Cluster::start(5, 5).await;
    cluster.crash_node(4).await;
    cluster.write_keys(GROUP, 0..1000).await;
    sleep(Duration::from_secs(1)).await;
    corrupt_zones(&cluster, 0, b"SFRS").await;
    cluster.start_node(4).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

async fn write_until_no_space(cluster: &mut Cluster) {
    write_keys_until_no_space(cluster, u64::MAX).await;
}

async fn write_keys_until_no_space(cluster: &mut Cluster, key_count: u64) {
    for index in 0.. {
        // A leader whose drive fills first hands over.
        let (_, leader) = cluster.wait_for_leader(GROUP).await;
        assert!(index < 2000, "the drive accepted more than its capacity");
        let (key, value) = (index % key_count, create_value(index, 8000));
        let proposal = timeout(
            Duration::from_secs(600),
            leader.propose((key, value.clone())),
        );
        match proposal.await.expect("the proposal stalls") {
            Ok(_) => drop(cluster.expected.get_mut(&GROUP).unwrap().insert(key, value)),
            Err(error) if error.is_transient() => sleep(Duration::from_millis(100)).await,
            Err(error) => {
                assert_eq!(error, FileError::NoSpace.into());
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn full_drives_of_a_majority_refuse_commands_until_their_voters_are_replaced() {
    let mut cluster = Cluster::start(10, 8).await;
    for node in 2..5 {
        cluster.install_minimal_drive(node).await;
    }
    write_until_no_space(&mut cluster).await;
    assert!(!cluster.get_status(0, GROUP).unwrap().is_out_of_space);
    cluster.verify_leader(GROUP).await;
    cluster.verify_voters(GROUP, &[0, 1, 5, 6, 7]).await;
    cluster.write_keys(GROUP, 0..100).await;
    cluster.verify_leader(GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn full_drive_refuses_commands_and_loses_nothing() {
    let mut cluster = Cluster::start(6, 5).await;
    write_until_no_space(&mut cluster).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    assert!(leader.get_status().is_out_of_space);
    cluster.crash_all_nodes().await;
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.verify_leader(GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn group_that_refuses_commands_recovers_when_its_drives_are_replaced_in_turn() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(seed, 5).await;
        write_until_no_space(&mut cluster).await;
        cluster.geometry.zone_count *= 8;
        for node in (0..5).map(|index| (index + seed as usize) % 5) {
            cluster.crash_node(node).await;
            cluster.drives[node] = cluster.create_drive();
            cluster.start_node(node).await;
            sleep(Duration::from_secs(25)).await;
        }
        cluster.write_keys(GROUP, 0..100).await;
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn group_whose_logs_have_filled_its_drives_accepts_commands_again() {
    const KEY_COUNT: u64 = 200;
    for seed in 0..8 {
        let mut cluster = Cluster::start(seed, [5, 5, 6, 3][seed as usize % 4]).await;
        cluster.create_group(OTHER_GROUP).await.unwrap();
        cluster.write_keys(OTHER_GROUP, 0..10).await;
        // The state takes over half of a drive, so no second snapshot fits, and the log grows.
        write_keys_until_no_space(&mut cluster, KEY_COUNT).await;
        let nodes = Vec::from_iter(cluster.processes.keys().copied());
        if seed >= 4 {
            cluster.crash_all_nodes().await;
            for &node in &nodes {
                cluster.start_node(node).await;
            }
        }
        let deadline = Instant::now() + Duration::from_secs(180);
        let mut key = 0;
        while key < KEY_COUNT {
            assert!(Instant::now() < deadline, "seed={seed} key={key}");
            let (_, leader) = cluster.wait_for_leader(GROUP).await;
            assert!(leader.get_status().voters.len() + 1 >= nodes.len().min(5));
            let value = create_value(key, 8);
            match leader.propose((key, value.clone())).await {
                Ok(_) => {
                    cluster.expected.get_mut(&GROUP).unwrap().insert(key, value);
                    key += 1;
                }
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
        wait_until("all voters are healthy, and no drive is full", || {
            let status = cluster.find_leader(GROUP)?.1.get_status();
            let has_no_fault = |process: &Process| process.host.find_drive_fault().is_none();
            (status.healthy_voter_count == nodes.len().min(5)
                && cluster.processes.values().all(has_no_fault))
            .then_some(())
        })
        .await;
        cluster.verify_leader(GROUP).await;
        cluster.verify_leader(OTHER_GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletions_shrink_a_state_that_fits_no_drive() {
    let mut cluster = Cluster::start(6, 5).await;
    write_until_no_space(&mut cluster).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let keys = Vec::from_iter(cluster.expected[&GROUP].keys().copied());
    for batch in keys.chunks(64) {
        let deletions = Vec::from_iter(batch.iter().map(|&key| (key, Bytes::new())));
        let proposals = deletions
            .iter()
            .map(|command| leader.propose(command.clone()));
        futures::future::try_join_all(proposals).await.unwrap();
        cluster.expected.get_mut(&GROUP).unwrap().extend(deletions);
    }
    sleep(Duration::from_secs(120)).await;
    cluster.write_keys(GROUP, 0..1000).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_repairs_latent_damage_on_every_drive_before_a_power_cut() {
    let mut cluster = Cluster::start(12, 5).await;
    cluster.create_group(OTHER_GROUP).await.unwrap();
    cluster.write_keys(GROUP, 0..1000).await;
    cluster.write_keys(OTHER_GROUP, 0..50).await;
    sleep(Duration::from_secs(1)).await;
    for (&node, Process { host, .. }) in &cluster.processes {
        corrupt_zones(&cluster, node, b"SFR").await;
        host.request_scrub();
        let fault = wait_until("the damage is found", || host.find_drive_fault()).await;
        assert_eq!(fault, MetadataDriveFault::Damaged);
        wait_until("the repair", || {
            host.find_drive_fault().is_none().then_some(())
        })
        .await;
        assert_eq!(host.get_scrub_status().metadata_damage_count, 2);
    }
    cluster.crash_all_nodes().await;
    cluster.config.scrub_period = Duration::from_millis(1);
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.verify_voters(OTHER_GROUP, &[0, 1, 2, 3, 4]).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;

    // Zones that are reclaimed during a pass are no damage.
    for _ in 0..10 {
        cluster.write_keys(GROUP, 0..300).await;
    }
    for process in cluster.processes.values() {
        let status = process.host.get_scrub_status();
        assert!(
            status.verified_bytes > 0 && status.metadata_damage_count == 0,
            "{status:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn silent_follower_does_not_fill_log() {
    let mut cluster = Cluster::start(7, 5).await;
    cluster.write_keys(GROUP, 0..10).await;
    cluster.network.isolate_host(&get_name(4));
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    for index in 0..200 {
        leader
            .propose((99, create_value(index, 4000)))
            .await
            .unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    cluster.network.heal_partitions();
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
}

/// Starts a group whose leader, node 3, has a drive of 1 MiB. The other drives have 8 MiB, which
/// holds three snapshots of 1.2 MB and twice a log of that size.
async fn start_with_minimal_leader_drive(seed: u64) -> Cluster {
    let geometry = DeviceGeometry {
        zone_count: 128,
        ..SMALL_DRIVE
    };
    let mut cluster = Cluster::start_with_geometry(seed, 5, geometry).await;
    cluster.install_minimal_drive(3).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    leader.transfer_leadership(NodeId(3)).await.unwrap();
    assert_eq!(cluster.wait_for_leader(GROUP).await.0, 3);
    cluster
}

#[tokio::test(start_paused = true)]
async fn restarted_voter_is_verified_while_another_receives_a_snapshot() {
    let geometry = DeviceGeometry {
        zone_count: 1024,
        ..SMALL_DRIVE
    };
    let mut cluster = Cluster::start_with_geometry(12, 5, geometry).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    let followers = cluster.list_followers().await;
    cluster.kill_node(followers[0]).await;
    cluster.write_keys(GROUP, 0..20_000).await;
    let bytes_per_second = 100_000.try_into().unwrap();
    (cluster.network).set_host_rate(&get_name(followers[0]), bytes_per_second);
    cluster.start_node(followers[0]).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill_node(followers[1]).await;
    cluster.start_node(followers[1]).await;
    sleep(Duration::from_secs(10)).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    assert_eq!(leader.get_status().healthy_voter_count, 4);
}

#[tokio::test(start_paused = true)]
async fn leader_with_full_drive_waits_for_silent_voters_with_free_space() {
    let mut cluster = start_with_minimal_leader_drive(11).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let network = cluster.network.clone();
    for node in [0, 1] {
        network.isolate_host(&get_name(node));
    }
    let heal_partitions = async {
        wait_until("the leader is out of space", || {
            leader.get_status().is_out_of_space.then_some(())
        })
        .await;
        sleep(Duration::from_secs(10)).await;
        network.heal_partitions();
    };
    // `write_keys` panics on `NoSpace`.
    tokio::join!(cluster.write_keys(GROUP, 0..5000), heal_partitions);
    assert_ne!(cluster.wait_for_leader(GROUP).await.0, 3);
    cluster.verify_leader(GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn leader_with_full_drive_hands_over_to_a_voter_with_free_space() {
    let mut cluster = start_with_minimal_leader_drive(8).await;
    // `write_keys` panics on `NoSpace`.
    cluster
        .write_keys(GROUP, 0..SMALL_DRIVE.zone_size_bytes / 12)
        .await;
    let (node, leader) = cluster.wait_for_leader(GROUP).await;
    assert_ne!(node, 3);
    let is_out_of_space = |node| cluster.get_status(node, GROUP).unwrap().is_out_of_space;
    assert_eq!(
        Vec::from_iter((0..5).filter(|&node| is_out_of_space(node))),
        [3]
    );
    // The leader learns of that only from the reply to its next heartbeat.
    sleep(Duration::from_secs(1)).await;
    assert!(leader.transfer_leadership(NodeId(3)).await.is_err());
    cluster.verify_leader(GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn dead_drive_of_an_idle_follower_is_noticed() {
    let cluster = Cluster::start(9, 6).await;
    cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    sleep(Duration::from_secs(1)).await;
    cluster.drives[2].inject_fault(Fault::DeadDrive).unwrap();
    sleep(Duration::from_secs(6)).await;
    assert!(cluster.processes[&2].host.find_drive_fault().is_some());
    cluster.verify_voters(GROUP, &[0, 1, 3, 4, 5]).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_return_without_a_restart_when_their_drives_work_again() {
    for fault in [Fault::DeadDrive, Fault::DeadMedium, Fault::FailedWrites] {
        let mut cluster = Cluster::start(13, 5).await;
        cluster.write_keys(GROUP, 0..1000).await;
        let (_, leader) = cluster.wait_for_leader(GROUP).await;
        for drive in &cluster.drives {
            drive.inject_fault(fault).unwrap();
        }
        assert!(leader.propose((1000, create_value(0, 8))).await.is_err());
        sleep(Duration::from_secs(30)).await;
        assert!(cluster.processes[&0].host.find_drive_fault().is_some());
        cluster.drives.iter().for_each(|drive| drive.clear_faults());
        cluster.verify_voters(GROUP, &[0, 1, 2, 3, 4]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_majority_writes_its_snapshots_after_the_same_entry() {
    let geometry = DeviceGeometry {
        zone_size_bytes: 1 << 20,
        ..SMALL_DRIVE
    };
    let mut cluster = Cluster::start_with_geometry(1, 5, geometry).await;
    let mut snapshot_indexes = Vec::new();
    for index in 0..10_000 {
        cluster.write_keys(GROUP, 0..1).await;
        let has_snapshot =
            |&node: &usize| cluster.get_status(node, GROUP).unwrap().snapshot_bytes > 0;
        snapshot_indexes.resize((0..5).filter(has_snapshot).count(), index);
    }
    assert_eq!(snapshot_indexes.len(), 5);
    assert!(
        snapshot_indexes
            .windows(3)
            .all(|indexes| indexes[2] - indexes[0] > 10),
        "{snapshot_indexes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn logs_of_the_most_replicas_that_a_drive_accepts_never_fill_it() {
    let mut cluster = Cluster::start(14, 1).await;
    let max_count = cluster.processes[&0].host.get_max_replica_count() as u16;
    let get_group = |index| GroupId::Shard(ShardId(index));
    for index in 1..=max_count {
        let result = cluster.create_group(get_group(index)).await;
        assert_eq!(result.is_ok(), index < max_count);
    }
    for index in 0..40 * max_count {
        cluster
            .write_keys(get_group(index % max_count), 0..32)
            .await;
        assert_eq!(cluster.processes[&0].host.find_drive_fault(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn snapshot_leaves_most_of_the_drive_time_to_commits() {
    const STATE_BYTES: u64 = 56 << 20;
    /// A chunk of 64 values is as large as a shard's.
    const VALUE_BYTES: u64 = 14 << 10;
    let geometry = DeviceGeometry {
        zone_count: 256,
        zone_size_bytes: 16 << 20,
        max_open_zone_count: 128,
    };
    let mut cluster = Cluster::start_with_geometry(3, 1, geometry).await;
    cluster.kill_node(0).await;
    cluster.config.snapshot_log_bytes = STATE_BYTES;
    cluster.start_node(0).await;
    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let mut commits = Vec::new();
    while leader.get_status().snapshot_bytes == 0 {
        let (key, start_time) = (commits.len() as u64, Instant::now());
        let value = create_value(key, VALUE_BYTES as usize);
        leader.propose((key, value)).await.unwrap();
        commits.push(start_time.elapsed());
    }
    let max_duration = (commits.windows(17).map(|series| series.iter().sum())).max();
    let max_duration: Duration = max_duration.unwrap();
    // Without a snapshot, these 17 serial commits take 85 ms.
    assert!(
        max_duration < Duration::from_millis(200),
        "{max_duration:?}"
    );
}

/// K501. Beside a lost voter, each commit needs the leader's own drive.
#[tokio::test(start_paused = true)]
async fn snapshot_transfer_leaves_most_of_the_drive_time_to_commits() {
    const VALUE_COUNT: u64 = 4096;
    const VALUE_BYTES: usize = 14 << 10;
    let geometry = DeviceGeometry {
        zone_count: 256,
        zone_size_bytes: 16 << 20,
        max_open_zone_count: 128,
    };
    let mut cluster = Cluster::start_with_geometry(3, 6, geometry).await;
    let (old_node, leader) = cluster.wait_for_leader(GROUP).await;
    let value = create_value(0, VALUE_BYTES);
    for first_key in (0..VALUE_COUNT).step_by(32) {
        let keys = first_key..first_key + 32;
        let proposals = keys.map(|key| leader.propose((key, value.clone())));
        futures::future::try_join_all(proposals).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    cluster.crash_node(old_node).await;
    cluster.drives[old_node] = cluster.create_drive();
    cluster.start_node(old_node).await;
    cluster.write_keys(GROUP, 0..1).await;

    let (_, leader) = cluster.wait_for_leader(GROUP).await;
    let mut commits = Vec::new();
    while leader.get_status().healthy_voter_count < 5 {
        let start_time = Instant::now();
        leader.propose((0, create_value(0, 200))).await.unwrap();
        commits.push(start_time.elapsed());
    }
    let max_duration = (commits.windows(17).map(|series| series.iter().sum())).max();
    let max_duration: Duration = max_duration.unwrap();
    // Unpaced reads of the snapshot made it 588 ms.
    assert!(
        max_duration < Duration::from_millis(350),
        "{max_duration:?}"
    );
}

/// K871. The leader writes one snapshot after another, each as slowly as it can send one.
#[tokio::test(start_paused = true)]
async fn restarted_voter_catches_up_beside_a_sustained_load() {
    const VALUE_COUNT: u64 = 4096;
    const VALUE_BYTES: usize = 14 << 10;
    let geometry = DeviceGeometry {
        zone_count: 256,
        zone_size_bytes: 16 << 20,
        max_open_zone_count: 128,
    };
    let mut cluster = Cluster::start_with_geometry(3, 5, geometry).await;
    cluster.config.snapshot_log_bytes = 2 << 20;
    cluster.crash_all_nodes().await;
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    let (leader_node, leader) = cluster.wait_for_leader(GROUP).await;
    let value = create_value(0, VALUE_BYTES);
    let mut keys = (0..VALUE_COUNT).cycle();
    // About 4.5 MB a second. The log may refuse commands only while the state is built.
    let mut write_batch = async || {
        let proposals = (keys.by_ref().take(8)).map(|key| leader.propose((key, value.clone())));
        let proposals = futures::future::try_join_all(proposals);
        let (result, ()) = tokio::join!(proposals, sleep(Duration::from_millis(25)));
        result.is_ok()
    };
    for _ in 0..VALUE_COUNT / 8 {
        write_batch().await;
    }
    let follower_node = (leader_node + 1) % 5;
    cluster.kill_node(follower_node).await;
    for _ in 0..200 {
        assert!(write_batch().await);
    }
    cluster.start_node(follower_node).await;
    let start_time = Instant::now();
    while leader.get_status().healthy_voter_count < 5 {
        assert!(write_batch().await);
        assert!(start_time.elapsed() < Duration::from_secs(15));
    }
    println!("caught up after {:?}", start_time.elapsed());
}
