//! Crashes and corruption at every position, and openraft's conformance suite.

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, LogIdOptionExt, StorageError};
use shinglefs_environment::Environment;
use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_zone::{DeviceGeometry, Emulator, Fault};
use std::collections::BTreeSet;

use super::*;
use crate::StateMachine;
use crate::rejoin::{Generation, Generations, MarkBuffer};
use crate::state_machine::RaftAdapter;
use crate::types::{EncodedCommand, Entry, RaftTypes, create_log_id};

const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 24,
    zone_size_bytes: 32 << 10,
    max_open_zone_count: 3,
};
const BUSY_REPLICA: ReplicaId = 1;
const IDLE_REPLICA: ReplicaId = 2;

type OpenStore = (Arc<Store>, AbortOnDropHandle<()>);

fn create_drive(seed: u64) -> Emulator {
    Emulator::create_in_memory(GEOMETRY, None, Environment::from_seed(seed))
}

async fn open_store(drive: &Emulator) -> OpenStore {
    Store::open(Arc::new(drive.clone()), None).await.unwrap()
}

async fn crash_and_reopen(drive: &Emulator, (store, _): OpenStore) -> OpenStore {
    store.stop(StoreError::Stopped);
    drive.simulate_crash();
    open_store(drive).await
}

fn create_entry(term: u64, index: u64) -> Entry {
    let command = vec![index as u8; 1 + (index * 2654435761 % 9000) as usize];
    Entry {
        log_id: create_log_id(term, index),
        payload: EntryPayload::Normal(EncodedCommand(command.into())),
    }
}

fn list_entries(store: &Store, replica: ReplicaId) -> Vec<Entry> {
    store
        .read_log(replica, |log| {
            log.entries
                .list_entries(0..u64::MAX)
                .map(|stored| stored.entry)
                .collect()
        })
        .unwrap()
}

/// Stores entries 0 and 1 of term 1, and entry 2 of term 2 in place of truncated ones.
async fn create_replicas(store: &Arc<Store>) {
    store
        .create_replica(GroupId::ClusterMap, BUSY_REPLICA)
        .await
        .unwrap();
    store
        .create_replica(GroupId::ClusterMap, IDLE_REPLICA)
        .await
        .unwrap();
    let mut log = RaftLog::new(store.clone(), IDLE_REPLICA);
    log.blocking_append((0..5).map(|index| create_entry(1, index)))
        .await
        .unwrap();
    log.save_vote(&Vote::new(2, 7)).await.unwrap();
    log.truncate_after(Some(create_log_id(1, 1))).await.unwrap();
    log.blocking_append([create_entry(2, 2)]).await.unwrap();
}

fn verify_idle_replica(store: &Store) {
    assert_eq!(
        list_entries(store, IDLE_REPLICA),
        [create_entry(1, 0), create_entry(1, 1), create_entry(2, 2)]
    );
    assert_eq!(
        store
            .read_log(IDLE_REPLICA, |log| log.get_header().vote)
            .unwrap(),
        Some(Vote::new(2, 7))
    );
}

fn create_snapshot_chunk(index: u64) -> Vec<u8> {
    vec![index as u8; 40 << 10]
}

/// Appends entries up to `end_index`, and snapshots and purges after every eighth.
async fn append_entries(
    store: &Arc<Store>,
    end_index: u64,
    acknowledged_count: &mut u64,
) -> io::Result<()> {
    let mut log = RaftLog::new(store.clone(), BUSY_REPLICA);
    for index in log.get_last_log_id()?.next_index()..end_index {
        log.blocking_append([create_entry(1, index)])
            .await
            .map_err(io::Error::other)?;
        *acknowledged_count = index + 1;
        if index % 8 == 7 {
            let mut writer = store.begin_built_snapshot(index).await;
            writer.write_chunk(&create_snapshot_chunk(index)).await?;
            let meta = SnapshotMeta {
                last_log_id: Some(create_log_id(1, index)),
                ..Default::default()
            };
            store
                .publish_snapshot(BUSY_REPLICA, meta, writer.finish_snapshot().await?)
                .await?;
            log.purge(create_log_id(1, index - 1)).await?;
        }
    }
    Ok(())
}

async fn verify_busy_replica(store: &Store, acknowledged_count: u64) {
    let first_index = store
        .read_log(BUSY_REPLICA, |log| {
            log.get_header().last_purged.next_index()
        })
        .unwrap();
    let entries = list_entries(store, BUSY_REPLICA);
    let end_index = first_index + entries.len() as u64;
    assert!(
        end_index >= acknowledged_count,
        "{end_index} of {acknowledged_count} entries survived"
    );
    assert!(
        entries
            .into_iter()
            .eq((first_index..end_index).map(|index| create_entry(1, index)))
    );
    let snapshot = store.get_snapshot(BUSY_REPLICA).unwrap();
    assert!(
        first_index
            <= snapshot
                .as_ref()
                .and_then(|(meta, _)| meta.last_log_id)
                .next_index()
    );
    if let Some((meta, file)) = snapshot {
        let mut reader = file.create_reader();
        assert_eq!(
            reader.read_chunk().await.unwrap(),
            meta.last_log_id.index().map(create_snapshot_chunk)
        );
        assert_eq!(reader.read_chunk().await.unwrap(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn replay_preserves_acknowledged_state_after_crash_at_each_command() {
    for io_count in 0..400 {
        println!("io_count {io_count}");
        let drive = create_drive(io_count.into());
        let mut opened = open_store(&drive).await;
        create_replicas(&opened.0).await;
        let mut acknowledged_count = 0;
        for _ in 0..3 {
            drive.inject_fault(Fault::CrashAfter { io_count }).unwrap();
            assert!(
                append_entries(&opened.0, u64::MAX, &mut acknowledged_count)
                    .await
                    .is_err()
            );
            // The first recovery is interrupted too.
            opened.0.stop(StoreError::Stopped);
            drive.simulate_crash();
            drive
                .inject_fault(Fault::CrashAfter {
                    io_count: io_count % 40,
                })
                .unwrap();
            opened = crash_and_reopen(&drive, open_store(&drive).await).await;
            verify_idle_replica(&opened.0);
            verify_busy_replica(&opened.0, acknowledged_count).await;
        }
        assert_eq!(drive.get_statistics().rejected_write_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn node_record_survives_reclamation_and_crashes() {
    let drive = create_drive(0);
    let mut opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    for serial in 1..=3 {
        let expected = NodeRecord {
            revoked_serials: (1..=serial).collect(),
            filesystem: Some(FilesystemRecord {
                min_terms: [(GroupId::ClusterMap, serial)].into(),
                ..FilesystemRecord::default()
            }),
        };
        assert!(
            opened
                .0
                .update_node_record(|record| record.adopt(&expected))
        );
        opened.0.sync_node_record().await.unwrap();
        // The entries exceed the drive's size.
        append_entries(&opened.0, 200 * serial, &mut 0)
            .await
            .unwrap();
        opened = crash_and_reopen(&drive, opened).await;
        assert_eq!(*opened.0.get_node_record(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn revocations_of_released_logs_enter_the_node_record() {
    let drive = create_drive(0);
    let opened = open_store(&drive).await;
    let commit = opened.0.commit_update(|state| {
        state.queue_record(
            crate::types::NULL_REPLICA,
            Record::RevokedSerials([7].into()),
        );
        Ok(())
    });
    commit.await.unwrap();
    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    assert_eq!(store.get_node_record().revoked_serials, BTreeSet::from([7]));
}

#[tokio::test(start_paused = true)]
async fn min_map_term_survives_reclamation_and_crashes() {
    let drive = create_drive(0);
    let mut opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    for term in 1..=3 {
        opened.0.raise_min_map_term(term);
        opened.0.raise_min_map_term(term - 1);
        // The entries exceed the drive's size.
        append_entries(&opened.0, 200 * term, &mut 0).await.unwrap();
        opened = crash_and_reopen(&drive, opened).await;
        assert_eq!(opened.0.get_min_map_term(), term);
    }
}

#[tokio::test(start_paused = true)]
async fn mark_drive_is_dropped_durably_and_only_by_a_current_node_without_marks() {
    let create_list = |ids: &[u64]| MarkDrives {
        configured_count: 3,
        drives: ids
            .iter()
            .map(|&id| shinglefs_protocol::DriveId(id))
            .collect(),
    };
    let drive = create_drive(0);
    let opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    opened.0.update_mark_drives(create_list(&[0, 1]), true);
    assert_eq!(opened.0.get_mark_drives(), None);
    opened.0.update_mark_drives(create_list(&[0, 1]), false);
    // The entries exceed the drive's size.
    append_entries(&opened.0, 400, &mut 0).await.unwrap();
    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    assert_eq!(store.get_mark_drives(), Some(create_list(&[0, 1])));
    store.update_mark_drives(create_list(&[2]), false);
    assert_eq!(store.get_mark_drives(), Some(create_list(&[0, 1, 2])));
}

#[tokio::test(start_paused = true)]
async fn log_mark_restores_a_generation_that_was_not_durable() {
    let (drive, mark) = (create_drive(0), Arc::new(MarkBuffer::default()));
    let open_with_mark = || Store::open(Arc::new(drive.clone()), Some(mark.clone()));
    let (store, _writer) = open_with_mark().await.unwrap();
    create_replicas(&store).await;
    let generation = Generation {
        counter: 1,
        incarnation: 2,
    };
    let generations = Generations::from([(7, generation), (IDLE_REPLICA, generation)]);
    store.raise_generations(IDLE_REPLICA, generations).unwrap();
    store.stop(StoreError::Stopped);
    let (store, _writer) = crash_and_reopen(&drive, open_with_mark().await.unwrap()).await;
    let get_generation = |subject| store.get_generation(IDLE_REPLICA, subject).unwrap().0;
    assert_eq!(get_generation(7), generation);
    assert_eq!(get_generation(IDLE_REPLICA), Generation::default());
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_keeps_revocations_and_min_map_term_of_valid_frames() {
    let drive = create_drive(0);
    let opened = open_store(&drive).await;
    opened.0.raise_min_map_term(5);
    (opened.0).update_node_record(|record| record.revoked_serials.extend([7]));
    opened.0.sync_node_record().await.unwrap();
    let head = opened.0.log_writer.lock().await.head.unwrap();
    for replica in [BUSY_REPLICA, IDLE_REPLICA] {
        let creation = opened.0.create_replica(GroupId::ClusterMap, replica);
        creation.await.unwrap();
    }
    let block = (head.offset_bytes / BLOCK_SIZE_BYTES as u64) as u32;
    drive
        .inject_fault(Fault::BitFlip {
            zone: head.zone,
            block,
            bit: 0,
        })
        .unwrap();
    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    assert!(store.list_replicas().is_empty());
    assert_eq!(store.get_node_record().revoked_serials, BTreeSet::from([7]));
    assert_eq!(store.get_min_map_term(), 5);
}

#[tokio::test(start_paused = true)]
async fn divergence_survives_reclamation_and_crashes() {
    let drive = create_drive(0);
    let mut opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    let replica = *opened.0.state.lock().logs.keys().next().unwrap();
    for (round, is_divergent) in [(1, true), (2, false), (3, true)] {
        opened.0.set_divergence(replica, is_divergent);
        // The entries exceed the drive's size.
        append_entries(&opened.0, 200 * round, &mut 0)
            .await
            .unwrap();
        opened = crash_and_reopen(&drive, opened).await;
        assert_eq!(opened.0.is_divergent(replica), is_divergent);
    }
}

#[tokio::test(start_paused = true)]
async fn tombstones_survive_reclamation_and_crashes() {
    let drive = create_drive(0);
    let mut opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    for replica in 1..=3 {
        let tombstone = Tombstone {
            last_log_id: None,
            membership: Default::default(),
        };
        opened.0.save_tombstone(replica, tombstone).await.unwrap();
        // The entries exceed the drive's size.
        append_entries(&opened.0, 200 * replica, &mut 0)
            .await
            .unwrap();
        opened = crash_and_reopen(&drive, opened).await;
        assert!(opened.0.get_tombstones().into_keys().eq(1..=replica));
    }
}

#[tokio::test(start_paused = true)]
async fn replay_keeps_everything_or_drops_all_replicas_after_damage_to_any_block() {
    let drive = create_drive(0);
    let (store, _writer) = open_store(&drive).await;
    create_replicas(&store).await;
    append_entries(&store, 7, &mut 0).await.unwrap();
    // Damage to the last frame cannot be told from a torn write, so that frame holds no entry.
    store
        .save_vote(BUSY_REPLICA, Vote::new(1, 1))
        .await
        .unwrap();
    store.stop(StoreError::Stopped);
    let image = drive.copy_image();
    let mut dropped_count = 0;
    let block_count = (GEOMETRY.zone_size_bytes / BLOCK_SIZE_BYTES as u64) as u32;
    for (zone, block) in
        (1..8).flat_map(|zone| (0..block_count).map(move |block| (ZoneId(zone), block)))
    {
        for fault in [
            Fault::BitFlip {
                zone,
                block,
                bit: 100,
            },
            Fault::UnreadableBlock { zone, block },
        ] {
            drive.clear_faults();
            drive.restore_image(&image);
            drive.inject_fault(fault).unwrap();
            let (store, _writer) = crash_and_reopen(&drive, open_store(&drive).await).await;
            store.check_failure().unwrap();
            if store.list_replicas().is_empty() {
                dropped_count += 1;
                create_replicas(&store).await;
            } else {
                verify_busy_replica(&store, 7).await;
            }
            verify_idle_replica(&store);
        }
    }
    assert!(dropped_count > 20, "{dropped_count}");
}

#[tokio::test(start_paused = true)]
async fn store_continues_after_restart_when_log_zone_is_read_only() {
    let drive = create_drive(0);
    let opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    let reports = drive.report_zones().await.unwrap();
    let head = reports
        .iter()
        .position(|report| report.condition.is_active())
        .unwrap();
    drive
        .inject_fault(Fault::ReadOnlyZone {
            zone: ZoneId(head as u32),
        })
        .unwrap();
    assert!(matches!(
        opened.0.save_vote(BUSY_REPLICA, Vote::new(1, 1)).await,
        Err(StoreError::Device(_))
    ));
    let opened = crash_and_reopen(&drive, opened).await;
    append_entries(&opened.0, 100, &mut 0).await.unwrap();
    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    verify_idle_replica(&store);
    verify_busy_replica(&store, 100).await;
}

#[tokio::test(start_paused = true)]
async fn replay_of_unreadable_tail_is_bounded_and_keeps_earlier_and_later_records() {
    const TAIL_BLOCK_COUNT: u32 = 600;
    let geometry = DeviceGeometry {
        zone_size_bytes: 4 << 20,
        ..GEOMETRY
    };
    let drive = Emulator::create_in_memory(geometry, None, Environment::from_seed(0));
    let mut opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    let zone = ZoneId(1);
    let offset_bytes = drive.report_zones().await.unwrap()[1].write_pointer_bytes;
    assert!(offset_bytes > 0);
    let tail = vec![0; TAIL_BLOCK_COUNT as usize * BLOCK_SIZE_BYTES];
    drive
        .write(zone, offset_bytes, vec![tail.into()])
        .await
        .unwrap();
    drive.flush().await.unwrap();
    let first_block = offset_bytes as u32 / BLOCK_SIZE_BYTES as u32;
    for block in first_block..first_block + TAIL_BLOCK_COUNT {
        drive
            .inject_fault(Fault::UnreadableBlock { zone, block })
            .unwrap();
    }
    drive
        .inject_fault(Fault::SlowErrorRecovery {
            duration_ms: 30_000,
        })
        .unwrap();
    for entry_count in [0, 3, 6] {
        let start_time = tokio::time::Instant::now();
        opened = crash_and_reopen(&drive, opened).await;
        assert!(
            start_time.elapsed().as_secs() <= 300,
            "{:?}",
            start_time.elapsed()
        );
        verify_idle_replica(&opened.0);
        verify_busy_replica(&opened.0, entry_count).await;
        append_entries(&opened.0, entry_count + 3, &mut 0)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn failed_reset_costs_only_its_zone() {
    let drive = create_drive(0);
    let opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    drive.inject_fault(Fault::FailedReset).unwrap();
    append_entries(&opened.0, 300, &mut 0).await.unwrap();
    assert!(drive.get_statistics().reset_count > GEOMETRY.zone_count.into());
    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    verify_idle_replica(&store);
    verify_busy_replica(&store, 300).await;
}

#[tokio::test(start_paused = true)]
async fn open_refuses_small_drive_and_unknown_version() {
    let geometry = DeviceGeometry {
        zone_count: 4,
        ..GEOMETRY
    };
    let drive = Emulator::create_in_memory(geometry, None, Environment::from_seed(0));
    assert!(matches!(
        Store::open(Arc::new(drive), None).await,
        Err(StoreError::UnsupportedGeometry { .. })
    ));

    let mut block = vec![0; BLOCK_SIZE_BYTES];
    block[..6].copy_from_slice(b"SFRL\x09\x00");
    let checksum = twox_hash::XxHash3_64::oneshot_with_seed(1 << 40, &block[..40]);
    block[40..48].copy_from_slice(&checksum.to_le_bytes());
    let drive = create_drive(0);
    drive.write(ZoneId(1), 0, vec![block.into()]).await.unwrap();
    let error = Store::open(Arc::new(drive.clone()), None)
        .await
        .err()
        .unwrap();
    assert_eq!(
        error.to_string(),
        "zone 1 of the metadata drive has format version 9, expected 1"
    );
    assert_eq!(drive.get_statistics().reset_count, 0);
}

#[derive(Clone)]
struct EmptyState;

impl StateMachine for EmptyState {
    type Command = ();
    type Response = ();

    fn new(_: GroupId) -> Self {
        Self
    }

    fn apply(&mut self, _: u64, (): ()) {}

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        std::iter::once(Vec::new())
    }

    fn restore_chunk(&mut self, _: &[u8]) -> shinglefs_protocol::Result<()> {
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn restart_purges_entries_of_a_later_term_below_an_installed_snapshot() {
    let drive = create_drive(1);
    let opened = open_store(&drive).await;
    create_replicas(&opened.0).await;
    let last_log_id = Some(create_log_id(1, 9));
    let meta = SnapshotMeta {
        last_log_id,
        ..Default::default()
    };
    let writer = opened.0.begin_received_snapshot(1).unwrap();
    let file = writer.finish_snapshot().await.unwrap();
    (opened.0.publish_snapshot(IDLE_REPLICA, meta, file).await).unwrap();

    let (store, _writer) = crash_and_reopen(&drive, opened).await;
    let mut log = RaftLog::new(store, IDLE_REPLICA);
    log.complete_snapshot_installation().unwrap();
    let state = log.get_log_state().await.unwrap();
    assert_eq!(
        (state.last_purged_log_id, state.last_log_id),
        (last_log_id, last_log_id)
    );
}

struct SuiteBuilder;

impl StoreBuilder<RaftTypes, RaftLog, RaftAdapter, AbortOnDropHandle<()>> for SuiteBuilder {
    async fn build(
        &self,
    ) -> Result<(AbortOnDropHandle<()>, RaftLog, RaftAdapter), StorageError<RaftTypes>> {
        let (store, writer) = open_store(&create_drive(0)).await;
        store
            .create_replica(GroupId::ClusterMap, BUSY_REPLICA)
            .await
            .unwrap();
        let log = RaftLog::new(store, BUSY_REPLICA);
        Ok((
            writer,
            log.clone(),
            RaftAdapter::new(Box::new(EmptyState), log, Environment::from_seed(0)),
        ))
    }
}

#[tokio::test(start_paused = true)]
async fn store_passes_openraft_conformance_suite() {
    crate::types::SeededRuntime::scope(0, Suite::test_all(SuiteBuilder))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn empty_replicas_above_the_limit_do_not_fill_the_drive() {
    let (store, _writer) = open_store(&create_drive(0)).await;
    for replica in 1..=ReplicaId::from(GEOMETRY.zone_count) {
        let group = GroupId::ClusterMap;
        store.create_replica(group, replica).await.unwrap();
        assert_eq!(store.get_fill_ratio(), 0.0);
    }
    assert!(store.count_replicas() > store.get_max_replica_count());
}

/// Expected failure, see journal/bugs/K77-full-metadata-drives-refuse-deletion.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the drive is full")]
async fn small_snapshots_of_replicas_above_the_limit_leave_space_for_commands() {
    let (store, _writer) = open_store(&create_drive(0)).await;
    let replicas = 1..=ReplicaId::from(GEOMETRY.zone_count);
    for replica in replicas.clone() {
        (store.create_replica(GroupId::ClusterMap, replica).await).unwrap();
    }
    for replica in replicas {
        let snapshot = async {
            let mut writer = store.begin_built_snapshot(replica).await;
            writer.write_chunk(&[0]).await?;
            let snapshot = writer.finish_snapshot().await?;
            (store
                .publish_snapshot(replica, SnapshotMeta::default(), snapshot)
                .await)?;
            store.check_space(1)
        };
        // A replica without a snapshot cannot purge its log, which then takes the remaining zones.
        snapshot.await.expect("the drive is full");
    }
}
