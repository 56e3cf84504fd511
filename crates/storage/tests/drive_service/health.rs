//! Faults of physical drives that leave some commands working.

use std::time::Duration;

use shinglefs_protocol::Error;
use shinglefs_zone::LABEL_ZONE;
use tokio::time::{Instant, sleep};

use super::*;

#[tokio::test(start_paused = true)]
async fn drive_with_dead_medium_is_failed_until_a_read_succeeds() {
    for is_idle in [false, true] {
        let fixture = Fixture::start().await;
        let location = fixture.write_column(1, 2).await;
        fixture.inject_fault(Fault::DeadMedium);
        if is_idle {
            sleep(Duration::from_secs(6)).await;
        } else {
            let result = fixture.verify_blocks(location, 0, 2, IoClass::Read).await;
            assert!(matches!(result, Err(Error::DriveFailed { .. })));
        }
        assert_failed_until_cleared(&fixture).await;
        (fixture.verify_blocks(location, 0, 2, IoClass::Read).await).unwrap();
    }
}

async fn assert_failed_until_cleared(fixture: &Fixture) {
    for _ in 0..100 {
        assert!(fixture.drive.get_report().is_failed);
        sleep(Duration::from_millis(100)).await;
    }
    fixture.device.clear_faults();
    sleep(Duration::from_secs(2)).await;
    fixture.write_column(99, 1).await;
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn drive_that_fails_writes_in_three_zones_is_failed_until_a_write_succeeds() {
    let fixture = Fixture::start().await;
    fixture.inject_fault(Fault::FailedWrites);
    for allocation in 1..=3 {
        let location = fixture.bind_column(allocation);
        assert!(fixture.append_blocks(location, 0, 1).await.is_err());
    }
    assert_eq!(fixture.drive.get_report().write_error_count, 3);
    assert_failed_until_cleared(&fixture).await;
}

#[tokio::test(start_paused = true)]
async fn all_zones_of_dead_head_are_found_on_idle_drive() {
    let geometry = DeviceGeometry {
        zone_count: 9000,
        ..GEOMETRY
    };
    let device = Emulator::create_in_memory(geometry, None, Environment::from_seed(0));
    let fixture = Fixture::start_on(device, DriveConfig::default()).await;
    let location = fixture.write_column(1, 2).await;
    fixture.inject_fault(Fault::DeadHead {
        head: location.zone.0 % 18,
        head_count: 18.try_into().unwrap(),
    });
    sleep(Duration::from_secs(6)).await;
    let report = fixture.drive.get_report();
    assert_eq!((report.is_failed, report.failed_zone_count), (false, 500));
    assert!((fixture.drive.take_findings().damaged_zones).contains(&location.zone));
}

#[tokio::test(start_paused = true)]
async fn drive_keeps_its_id_and_data_without_label_zone() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    fixture.inject_fault(Fault::DeadZone { zone: LABEL_ZONE });
    let label = shinglefs_zone::read_label(&fixture.device).await.unwrap();
    assert_eq!(label.unwrap().drive, location.drive);
    let fixture = fixture.crash_and_restart().await;
    (fixture.verify_blocks(location, 0, 2, IoClass::Read).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn stall_within_kernel_timeouts_refuses_requests_but_keeps_zones_open() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    fixture.inject_fault(Fault::Stall {
        duration_ms: 70_000,
    });
    let (result, ()) = tokio::join!(fixture.append_blocks(location, 2, 1), async {
        sleep(Duration::from_millis(20_500)).await;
        let report = fixture.drive.get_report();
        assert_eq!((report.is_failed, report.stall_seconds), (false, 20));
        let result = fixture.bind_zone_of_class(2, AllocationClass::Clean);
        assert!(matches!(result, Err(Error::Unavailable { .. })));
    });
    assert_eq!(result, Ok(()));
    fixture.append_blocks(location, 3, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn slow_bad_sector_is_reported_and_rarely_read_again() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 3).await;
    let zone = location.zone;
    fixture.inject_fault(Fault::UnreadableBlock { zone, block: 2 });
    let start = Instant::now();
    for _ in 0..2 {
        fixture.inject_fault(Fault::Stall {
            duration_ms: 40_000,
        });
        let result = fixture.verify_blocks(location, 0, 3, IoClass::Scrub).await;
        assert!(matches!(result, Err(Error::ZoneFailed { .. })));
    }
    assert_eq!(start.elapsed().as_secs(), 40);
    assert_eq!(fixture.drive.take_findings().damaged_zones, [zone].into());
    fixture.device.clear_faults();
    for is_readable in [false, true] {
        sleep(Duration::from_secs(3000)).await;
        let result = fixture.verify_blocks(location, 0, 3, IoClass::Scrub).await;
        assert_eq!(result.is_ok(), is_readable);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_flush_is_noticed_by_next_append_finish_or_scan() {
    for next_request in ["append", "finish", "none"] {
        let fixture = Fixture::start().await;
        let location = fixture.write_column(1, 2).await;
        fixture.drive.take_findings();
        fixture.inject_fault(Fault::LostFlush);
        fixture.append_blocks(location, 2, 1).await.unwrap();
        match next_request {
            "append" => assert!(fixture.append_blocks(location, 3, 1).await.is_err()),
            "finish" => assert!(fixture.finish_column(location).await.is_err()),
            _ => sleep(Duration::from_secs(5)).await,
        }
        sleep(Duration::from_secs(2)).await;
        assert!(
            fixture.drive.take_findings().has_restarted,
            "{next_request}"
        );
        fixture.assert_no_rejection();
    }
}
