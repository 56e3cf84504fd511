//! Crashes, and failures of blocks, zones and the drive.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use shinglefs_protocol::{Error, ZoneId};
use shinglefs_storage::ZoneState;
use shinglefs_zone::record::encode_with_version;
use shinglefs_zone::{Fault, ZonedDevice};
use tokio::time::{Instant, sleep};

use super::*;

#[derive(Default)]
struct Acknowledged {
    block_count: u32,
    is_reset_requested: bool,
    is_reset: bool,
}

/// Appends at random until an error, then finishes or resets the zone.
async fn run_writer(fixture: &Fixture, location: ColumnLocation, seed: u64) -> Acknowledged {
    let mut generator = Environment::from_seed(seed).create_generator();
    let mut acknowledged = Acknowledged::default();
    for _ in 0..generator.random_range(0..5) {
        let (first, count) = (acknowledged.block_count, generator.random_range(1..100));
        let (second_result, first_result) = tokio::join!(
            fixture.append_blocks(location, first + count, 2),
            fixture.append_blocks(location, first, count),
        );
        acknowledged.block_count += match (first_result, second_result) {
            (_, Ok(())) => count + 2,
            (Ok(()), _) => count,
            _ => break,
        };
    }
    acknowledged.is_reset_requested = generator.random_ratio(1, 3);
    let (_, is_reset) = tokio::join!(fixture.finish_column(location), async {
        acknowledged.is_reset_requested && fixture.reset_column(location).await.is_ok()
    });
    Acknowledged {
        is_reset,
        ..acknowledged
    }
}

#[tokio::test(start_paused = true)]
async fn acknowledged_appends_and_resets_survive_crash_at_any_command() {
    for seed in 0..300 {
        let fixture = Fixture::start_with(seed, DriveConfig::default()).await;
        let io_count = seed as u32 % 50;
        fixture
            .device
            .inject_fault(Fault::CrashAfter { io_count })
            .unwrap();
        let locations = [1, 2, 3, 4].map(|allocation| fixture.bind_column(allocation));
        let writers = locations
            .map(|location| run_writer(&fixture, location, seed * 10 + location.allocation.0));
        let results = join_all(writers).await;
        let fixture = fixture.crash_and_restart().await;
        for (location, acknowledged) in locations.into_iter().zip(results) {
            let state = fixture.drive.list_zones()[location.zone.0 as usize - 1].state;
            if acknowledged.is_reset {
                assert_eq!(state, ZoneState::Empty, "seed {seed}");
            } else if acknowledged.block_count > 0 && !acknowledged.is_reset_requested {
                let read =
                    fixture.verify_blocks(location, 0, acknowledged.block_count, IoClass::Read);
                assert_eq!(read.await, Ok(()), "seed {seed}");
            }
        }
        fixture.assert_no_rejection();
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_block_fails_only_reads_that_include_it() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 3).await;
    let zone = location.zone;
    fixture
        .device
        .inject_fault(Fault::UnreadableBlock { zone, block: 2 })
        .unwrap();
    let reads = (0..3).map(|block| fixture.verify_blocks(location, block, 1, IoClass::Read));
    let results = join_all(reads).await;
    assert!(matches!(
        results[..],
        [Ok(()), Err(Error::ZoneFailed { .. }), Ok(())]
    ));
    fixture.device.clear_faults();
    fixture
        .verify_blocks(location, 1, 1, IoClass::Read)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn dead_zones_are_retired_and_their_slots_return() {
    let fixture = Fixture::start().await;
    for allocation in 1..=33 {
        let location = fixture.write_column(allocation, 1).await;
        let zone = location.zone;
        fixture
            .device
            .inject_fault(Fault::DeadZone { zone })
            .unwrap();
        assert!(fixture.append_blocks(location, 1, 1).await.is_err());
        assert_eq!(
            fixture.drive.list_zones()[zone.0 as usize - 1].state,
            ZoneState::Offline
        );
    }
    sleep(Duration::from_secs(2)).await;
    let report = fixture.drive.get_report();
    assert_eq!((report.zone_count, report.empty_zone_count), (367, 367));
    assert_eq!((report.is_failed, report.open_zone_count), (false, 0));
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn dead_drive_is_noticed_while_idle_and_recovers() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    fixture.device.inject_fault(Fault::DeadDrive).unwrap();
    sleep(Duration::from_secs(6)).await;
    assert!(fixture.drive.get_report().is_failed);
    let result = fixture.bind_zone_of_class(2, AllocationClass::Clean);
    assert!(matches!(result, Err(Error::DriveFailed { .. })));

    fixture.device.clear_faults();
    sleep(Duration::from_secs(2)).await;
    fixture
        .verify_blocks(location, 0, 2, IoClass::Read)
        .await
        .unwrap();
    let result = fixture.append_blocks(location, 2, 1).await;
    assert!(matches!(result, Err(Error::AppendRefused { .. })));
    fixture.write_column(2, 1).await;
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn hung_drive_fails_queued_requests_until_it_answers() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    fixture.inject_fault(Fault::Stall {
        duration_ms: 135_000,
    });
    let start = Instant::now();
    let (append_result, read_result) = tokio::join!(fixture.append_blocks(location, 2, 1), async {
        sleep(Duration::from_millis(1)).await;
        fixture.verify_blocks(location, 0, 1, IoClass::Read).await
    },);
    assert!(matches!(read_result, Err(Error::Unavailable { .. })));
    for result in [append_result, fixture.reset_column(location).await] {
        assert!(matches!(result, Err(Error::DriveFailed { .. })));
    }
    assert_eq!(start.elapsed(), DriveConfig::default().hang_timeout);
    sleep(Duration::from_secs(46)).await;
    fixture
        .verify_blocks(location, 0, 2, IoClass::Read)
        .await
        .unwrap();
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn pause_of_process_during_command_does_not_fail_drive() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    let duration_ms = 451_000;
    fixture
        .device
        .inject_fault(Fault::Stall { duration_ms })
        .unwrap();
    let pause = async {
        sleep(Duration::from_millis(100)).await;
        tokio::time::advance(Duration::from_secs(450)).await;
    };
    let (result, ()) = tokio::join!(fixture.append_blocks(location, 2, 1), pause);
    assert_eq!(result, Ok(()));
    assert!(!fixture.drive.get_report().is_failed);
}

#[tokio::test(start_paused = true)]
async fn zone_with_header_of_unknown_version_is_reported_and_never_reset() {
    let fixture = Fixture::start().await;
    let zone = ZoneId(7);
    let header = encode_with_version(b"SHGLZONE", 2, &());
    fixture.device.write(zone, 0, vec![header]).await.unwrap();
    fixture.device.flush().await.unwrap();
    let fixture = fixture.crash_and_restart().await;
    let message = fixture
        .drive
        .load_header(zone)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        message.ends_with("the format version is 2, expected 1"),
        "{message}"
    );
    assert!(fixture.drive.reset_headerless_zone(zone).await.is_err());
    assert_eq!(fixture.drive.list_zones()[6].state, ZoneState::Finished);
}
