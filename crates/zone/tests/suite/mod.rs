//! The conformance suite: what every back end of `ZonedDevice` must do.
//!
//! It erases the device, which needs more zones than its open-zone limit plus one.

use bytes::Bytes;
use rand::{Rng, RngCore};
use shinglefs_environment::Environment;
use shinglefs_protocol::ClusterId;
use shinglefs_zone::ZoneCondition::{Closed, Empty, Full, Open};
use shinglefs_zone::*;

const BLOCK: u64 = 4096;

pub async fn run_conformance_suite(device: &dyn ZonedDevice) {
    erase_drive(device).await.unwrap();
    check_transitions(device).await;
    check_rejections(device).await;
    check_open_zone_limit(device).await;
    check_random_appends(device).await;
    check_label(device).await;
}

pub fn create_blocks(block_count: u64) -> Vec<Bytes> {
    vec![vec![7; (block_count * BLOCK) as usize].into()]
}

async fn assert_zone(device: &dyn ZonedDevice, zone: ZoneId, expected: (ZoneCondition, u64)) {
    let reports = device.report_zones().await.unwrap();
    assert_eq!(reports.len(), device.geometry().zone_count as usize);
    let report = reports[zone.0 as usize];
    assert_eq!((report.condition, report.write_pointer_bytes), expected);
}

async fn check_transitions(device: &dyn ZonedDevice) {
    let zone = ZoneId(device.geometry().zone_count - 1);
    let size_bytes = device.geometry().zone_size_bytes;
    device.open_zone(zone).await.unwrap();
    assert_zone(device, zone, (Open, 0)).await;
    for _ in 0..2 {
        device.close_zone(zone).await.unwrap();
        assert_zone(device, zone, (Empty, 0)).await;
    }
    device.write(zone, 0, create_blocks(2)).await.unwrap();
    assert_zone(device, zone, (Open, 2 * BLOCK)).await;
    device.close_zone(zone).await.unwrap();
    assert_zone(device, zone, (Closed, 2 * BLOCK)).await;
    device
        .write(zone, 2 * BLOCK, create_blocks(1))
        .await
        .unwrap();
    let data = device
        .read(zone, 2 * BLOCK, 2 * BLOCK as usize)
        .await
        .unwrap();
    assert_eq!((data[0], data[BLOCK as usize]), (7, 0xa5));
    for _ in 0..2 {
        device.finish_zone(zone).await.unwrap();
        device.open_zone(zone).await.unwrap();
        assert_zone(device, zone, (Full, size_bytes)).await;
    }
    let data = device.read(zone, 0, 4 * BLOCK as usize).await.unwrap();
    assert_eq!(data[..3 * BLOCK as usize], create_blocks(3)[0]);
    for _ in 0..2 {
        device.reset_zone(zone).await.unwrap();
        assert_zone(device, zone, (Empty, 0)).await;
    }
    assert_eq!(device.read(zone, 0, BLOCK as usize).await.unwrap()[0], 0xa5);
}

async fn check_rejections(device: &dyn ZonedDevice) {
    let (zone, geometry) = (ZoneId(1), device.geometry());
    let initial_count = device.get_statistics().rejected_write_count;
    device.write(zone, 0, create_blocks(1)).await.unwrap();
    for offset_bytes in [0, 2 * BLOCK] {
        let result = device.write(zone, offset_bytes, create_blocks(1)).await;
        assert!(matches!(result, Err(ZoneError::NonSequentialWrite { .. })));
    }
    for buffers in [vec![], vec![Bytes::from(vec![0; 512])]] {
        let result = device.write(zone, BLOCK, buffers).await;
        assert!(matches!(result, Err(ZoneError::Unaligned { .. })));
    }
    let whole_zone = create_blocks(geometry.zone_size_bytes / BLOCK);
    let result = device.write(zone, BLOCK, whole_zone).await;
    assert!(matches!(result, Err(ZoneError::ZoneBoundaryCrossed { .. })));
    let result = device.reset_zone(ZoneId(geometry.zone_count)).await;
    assert!(matches!(result, Err(ZoneError::UnknownZone { .. })));
    assert_zone(device, zone, (Open, BLOCK)).await;

    device.finish_zone(zone).await.unwrap();
    let result = device.write(zone, BLOCK, create_blocks(1)).await;
    assert!(matches!(result, Err(ZoneError::NonSequentialWrite { .. })));
    let result = device.read(zone, u64::MAX - 4095, BLOCK as usize).await;
    assert!(matches!(result, Err(ZoneError::ZoneBoundaryCrossed { .. })));
    assert_eq!(
        device.get_statistics().rejected_write_count,
        initial_count + 7
    );
    erase_drive(device).await.unwrap();
}

async fn check_open_zone_limit(device: &dyn ZonedDevice) {
    let limit = device.geometry().max_open_zone_count;
    for zone in (0..limit).map(ZoneId) {
        device.write(zone, 0, create_blocks(1)).await.unwrap();
    }
    device.close_zone(ZoneId(0)).await.unwrap();
    let result = device.write(ZoneId(limit), 0, create_blocks(1)).await;
    assert!(matches!(result, Err(ZoneError::TooManyOpenZones { .. })));
    let result = device.finish_zone(ZoneId(limit)).await;
    assert!(matches!(result, Err(ZoneError::TooManyOpenZones { .. })));
    let result = device.open_zone(ZoneId(limit)).await;
    assert!(matches!(result, Err(ZoneError::TooManyOpenZones { .. })));
    device.finish_zone(ZoneId(0)).await.unwrap();
    device
        .write(ZoneId(limit), 0, create_blocks(1))
        .await
        .unwrap();
    device.reset_zone(ZoneId(1)).await.unwrap();
    device.open_zone(ZoneId(limit + 1)).await.unwrap();
    assert_eq!(device.get_statistics().max_open_zone_count, limit);
    erase_drive(device).await.unwrap();
}

/// Fills two zones with interleaved writes, each split into buffers at arbitrary bytes.
async fn check_random_appends(device: &dyn ZonedDevice) {
    let mut generator = Environment::from_seed(1).create_generator();
    let size_bytes = device.geometry().zone_size_bytes;
    let mut contents = [Vec::new(), Vec::new()];
    while contents.iter().any(|data| data.len() < size_bytes as usize) {
        let index = generator.random_range(0..2);
        let (zone, expected) = (ZoneId(index as u32), &mut contents[index]);
        let offset_bytes = expected.len() as u64;
        let length_bytes = (generator.random_range(1..700) * BLOCK).min(size_bytes - offset_bytes);
        if length_bytes == 0 {
            continue;
        }
        let mut data = vec![0; length_bytes as usize];
        generator.fill_bytes(&mut data);
        expected.extend_from_slice(&data);
        // Pieces of 999 bytes exceed the kernel's limit of 1024 buffers for one system call.
        let piece_length = if generator.random() { 999 } else { 1 << 20 };
        let buffers = data.chunks(piece_length).map(Bytes::copy_from_slice);
        device
            .write(zone, offset_bytes, buffers.collect())
            .await
            .unwrap();
        let actual = device.read(zone, offset_bytes, data.len()).await.unwrap();
        assert!(actual == data, "{zone} differs at offset {offset_bytes}");
    }
    device.flush().await.unwrap();
    for (zone, expected) in (0..).map(ZoneId).zip(contents) {
        assert_zone(device, zone, (Full, size_bytes)).await;
        let actual = device.read(zone, 0, expected.len()).await.unwrap();
        assert!(actual == expected, "{zone} differs");
    }
    erase_drive(device).await.unwrap();
}

async fn check_label(device: &dyn ZonedDevice) {
    assert_eq!(read_label(device).await.unwrap(), None);
    let environment = Environment::from_seed(1);
    let label = load_or_create_label(device, ClusterId(1), DriveKind::Data, &environment).await;
    assert_eq!(read_label(device).await.unwrap(), Some(label.unwrap()));
}
