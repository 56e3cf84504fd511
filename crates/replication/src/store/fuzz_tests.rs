//! Seeded mutations of log records inside frames with valid checksums. Corruption on a drive stops
//! at the checksums, so only this reaches the record parser and the replay with invalid input.

use openraft::EntryPayload;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_environment::Environment;
use shinglefs_protocol::ZoneId;
use shinglefs_zone::{DeviceGeometry, Emulator};

use super::frame::{FrameHeader, FrameKind, Position, encode_frame};
use super::record::{Record, ReplicaHeader, encode_record};
use super::*;
use crate::types::{EncodedCommand, Entry, create_log_id};

const SEED_COUNT: u64 = 5000;
const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 24,
    zone_size_bytes: 32 << 10,
    max_open_zone_count: 3,
};

fn encode_valid_batch() -> Vec<u8> {
    let header = ReplicaHeader {
        generations: Default::default(),
        preserved: None,
        group: GroupId::ClusterMap,
        vote: Some(Vote::new(1, 1)),
        last_purged: Some(create_log_id(1, 1)),
        snapshot: None,
    };
    let entries = (2..6).map(|index| Entry {
        log_id: create_log_id(1, index),
        payload: EntryPayload::Normal(EncodedCommand(vec![7; 3].into())),
    });
    let mut batch = Vec::new();
    encode_record(&mut batch, 1, &Record::Replica(Box::new(header)));
    encode_record(&mut batch, 1, &Record::Entries(entries.collect()));
    encode_record(&mut batch, 1, &Record::Truncate(5));
    encode_record(&mut batch, 2, &Record::Delete);
    batch
}

fn mutate_batch(batch: &mut Vec<u8>, generator: &mut ChaCha8Rng) {
    let index = generator.random_range(0..batch.len());
    match generator.random_range(0..8) {
        0 => batch.truncate(index + 1),
        1 => batch.insert(index, generator.random()),
        2 => batch.extend_from_within(index..),
        // MessagePack's markers of the longest strings, arrays and maps.
        3 => batch[index] = [0xc6, 0xdb, 0xdd, 0xdf][generator.random_range(0..4)],
        _ => batch[index] = generator.random(),
    }
}

#[tokio::test(start_paused = true, unhandled_panic = "shutdown_runtime")]
async fn open_returns_complete_replicas_or_error_for_mutated_records() {
    let mut error_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut generator, mut batch) = (ChaCha8Rng::seed_from_u64(seed), encode_valid_batch());
        for _ in 0..generator.random_range(1..4) {
            mutate_batch(&mut batch, &mut generator);
        }
        let header = FrameHeader {
            kind: FrameKind::Log,
            is_first: true,
            is_last: true,
            sequence: 1,
            tag: 1,
        };
        let position = Position {
            zone: ZoneId(1),
            offset_bytes: 0,
        };
        let drive = Emulator::create_in_memory(GEOMETRY, None, Environment::from_seed(seed));
        let frame = encode_frame(position, header, &batch);
        drive.write(position.zone, 0, vec![frame]).await.unwrap();
        match Store::open(Arc::new(drive.clone()), None).await {
            Ok((store, _writer)) => {
                let state = store.state.lock();
                assert!(
                    state.logs.values().all(|log| log.is_complete()),
                    "seed={seed}"
                );
            }
            Err(error) => {
                assert!(
                    matches!(error, StoreError::UndecodableRecord { .. }),
                    "seed={seed}: {error}"
                );
                assert_eq!(drive.get_statistics().reset_count, 0, "seed={seed}");
                error_count += 1;
            }
        }
    }
    assert!(
        (1..SEED_COUNT).contains(&error_count),
        "error_count={error_count}"
    );
}
