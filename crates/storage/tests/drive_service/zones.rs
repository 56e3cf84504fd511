//! Binding, reserves, resets and headers.

use futures::future::try_join_all;
use shinglefs_protocol::Error;
use shinglefs_storage::ZoneState;
use shinglefs_zone::Fault;

use super::*;

const CLASSES: [AllocationClass; 3] = [
    AllocationClass::Foreground,
    AllocationClass::Repair,
    AllocationClass::Clean,
];

#[tokio::test(start_paused = true)]
async fn repeated_bind_returns_same_zone_and_never_reopens_it() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 1).await;
    assert_eq!(fixture.bind_column(1), location);
    let mut other_column = fixture.create_bind(1, AllocationClass::Foreground);
    other_column.column += 1;
    assert!(fixture.drive.bind_zone(other_column, 0).is_err());
    fixture.reset_column(location).await.unwrap();
    assert_eq!(fixture.bind_column(1), location);
    let result = fixture.append_blocks(location, 0, 1).await;
    assert!(matches!(result, Err(Error::AllocationMismatch { .. })));
    assert_eq!(fixture.drive.get_report().empty_zone_count, 400);
}

#[tokio::test(start_paused = true)]
async fn open_zone_slots_are_reserved_for_repair_and_cleaning() {
    let fixture = Fixture::start().await;
    let mut locations = Vec::new();
    for (class, expected_count) in CLASSES.into_iter().zip([112, 120, 128]) {
        let error = loop {
            match fixture.bind_zone_of_class(locations.len() as u64, class) {
                Ok(location) => locations.push(location),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, Error::NoOpenZoneSlot { .. }));
        assert_eq!(locations.len(), expected_count);
    }
    let appends = locations
        .iter()
        .map(|&location| fixture.append_blocks(location, 0, 1));
    try_join_all(appends).await.unwrap();
    fixture.finish_column(locations[0]).await.unwrap();
    let location = fixture
        .bind_zone_of_class(500, AllocationClass::Clean)
        .unwrap();
    fixture.append_blocks(location, 0, 1).await.unwrap();
    let report = fixture.drive.get_report();
    assert_eq!(
        (report.open_zone_count, report.max_open_zone_count),
        (128, 128)
    );
    assert_eq!(
        (report.refused_bind_count, report.rejected_write_count),
        (3, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn empty_zones_are_reserved_for_repair_and_cleaning() {
    let fixture = Fixture::start().await;
    let mut allocation = 0;
    for (class, expected_count) in CLASSES.into_iter().zip([2, 1, 0]) {
        let error = loop {
            allocation += 1;
            match fixture.bind_zone_of_class(allocation, class) {
                Ok(location) => fixture.finish_column(location).await.unwrap(),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, Error::NoEmptyZone { .. }));
        assert_eq!(fixture.drive.get_report().empty_zone_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn late_requests_do_not_touch_reused_zone() {
    let fixture = Fixture::start().await;
    let old = fixture.write_column(1, 4).await;
    fixture
        .verify_blocks(old, 0, 4, IoClass::Read)
        .await
        .unwrap();
    let (first, second) = tokio::join!(fixture.reset_column(old), fixture.reset_column(old));
    first.and(second).unwrap();
    for allocation in 2..401 {
        let location = fixture.bind_column(allocation);
        fixture.reset_column(location).await.unwrap();
    }
    let new = fixture.bind_column(401);
    assert_eq!(new.zone, old.zone);
    for result in [
        fixture.append_blocks(old, 0, 4).await,
        fixture.verify_blocks(old, 0, 4, IoClass::Read).await,
    ] {
        assert!(matches!(result, Err(Error::AllocationMismatch { .. })));
    }
    fixture.finish_column(old).await.unwrap();
    fixture.append_blocks(new, 0, 4).await.unwrap();
    fixture.reset_column(old).await.unwrap();
    fixture
        .verify_blocks(new, 0, 4, IoClass::Read)
        .await
        .unwrap();

    let fixture = fixture.crash_and_restart().await;
    fixture.reset_column(old).await.unwrap();
    fixture.drive.reset_headerless_zone(old.zone).await.unwrap();
    fixture
        .verify_blocks(new, 0, 4, IoClass::Read)
        .await
        .unwrap();
    fixture.reset_column(new).await.unwrap();
    assert_eq!(fixture.drive.get_report().empty_zone_count, 400);
}

#[tokio::test(start_paused = true)]
async fn restart_finishes_written_zones_and_drops_unwritten_bindings() {
    let fixture = Fixture::start().await;
    let (written, unwritten) = (fixture.write_column(1, 3).await, fixture.bind_column(2));
    let fixture = fixture.crash_and_restart().await;
    let zones = fixture.drive.list_zones();
    assert_eq!(
        (zones[0].state, zones[0].header),
        (ZoneState::Finished, None)
    );
    assert_eq!(zones[1].state, ZoneState::Empty);
    assert!(fixture.append_blocks(written, 3, 1).await.is_err());
    assert!(fixture.append_blocks(unwritten, 0, 1).await.is_err());
    fixture
        .verify_blocks(written, 0, 3, IoClass::Read)
        .await
        .unwrap();
    let header = fixture.drive.load_header(written.zone).await.unwrap();
    assert_eq!(header.unwrap().allocation, written.allocation);
    assert_eq!(fixture.drive.list_zones()[0].header, header);
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn zone_with_foreign_header_is_readable_and_reset_only_as_headerless() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 9).await;
    let zone = location.zone;
    fixture
        .device
        .inject_fault(Fault::MisdirectedWrite { zone, block: 0 })
        .unwrap();
    let misdirected = fixture.write_column(2, 1).await;
    let fixture = fixture.crash_and_restart().await;
    assert_eq!(fixture.drive.load_header(zone).await, Ok(None));
    fixture
        .reset_column(ColumnLocation {
            zone,
            ..misdirected
        })
        .await
        .unwrap();
    fixture
        .verify_blocks(location, 1, 8, IoClass::Read)
        .await
        .unwrap();
    fixture.drive.reset_headerless_zone(zone).await.unwrap();
    assert_eq!(fixture.drive.list_zones()[0].state, ZoneState::Empty);
}
