//! Tests that need block devices. They run in the virtual machine of `tests/kernel/run`, whose
//! `init` creates the devices that are named here.

mod suite;

use std::path::Path;
use std::sync::Arc;

use shinglefs_environment::Environment;
use shinglefs_zone::*;
use suite::{create_blocks, run_conformance_suite};

const SMR_DEVICE: &str = "/dev/smr";
const SMR_CONFIGURATION: &str = "/sys/kernel/config/nullb/smr";

fn open_drive(path: &str) -> Result<Arc<dyn ZonedDevice>, ZoneError> {
    Ok(open_device(path, None, Environment::from_seed(0))?.device)
}

fn create_geometry(
    zone_count: u32,
    zone_size_mib: u64,
    max_open_zone_count: u32,
) -> DeviceGeometry {
    DeviceGeometry {
        zone_count,
        zone_size_bytes: zone_size_mib << 20,
        max_open_zone_count,
    }
}

async fn check_device(path: &str, expected_geometry: DeviceGeometry) {
    let device = open_drive(path).unwrap();
    assert_eq!(device.geometry(), expected_geometry);
    assert!(matches!(open_drive(path), Err(ZoneError::InUse { .. })));
    run_conformance_suite(&*device).await;
    device.write(ZoneId(1), 0, create_blocks(3)).await.unwrap();
    device.flush().await.unwrap();
    drop(device);

    let device = open_drive(path).unwrap();
    assert!(read_label(&*device).await.unwrap().is_some());
    device
        .write(ZoneId(1), 3 * 4096, create_blocks(1))
        .await
        .unwrap();
    println!("ok: conformance of {path} with {expected_geometry:?}");
}

/// Fails zones while the device is open. `null_blk` supports this since Linux 6.2.
async fn check_failed_zones() {
    let device = open_drive(SMR_DEVICE).unwrap();
    for (attribute, zone, expected) in [
        ("zone_readonly", ZoneId(2), ZoneCondition::ReadOnly),
        ("zone_offline", ZoneId(3), ZoneCondition::Offline),
    ] {
        device.write(zone, 0, create_blocks(1)).await.unwrap();
        // Three conventional zones of 8192 sectors precede zone 0.
        let sector = (zone.0 + 3) * 8192;
        std::fs::write(
            Path::new(SMR_CONFIGURATION).join(attribute),
            sector.to_string(),
        )
        .unwrap();
        // A start asks for the table several times, and each report of a real drive takes seconds.
        let reports = device.report_zones().await.unwrap();
        assert_eq!(reports[zone.0 as usize].condition, ZoneCondition::Open);
        let result = device.write(zone, 4096, create_blocks(1)).await;
        assert!(
            matches!(result, Err(ZoneError::ZoneFailed { condition, .. }) if condition == expected),
            "{result:?}"
        );
        let reports = device.report_zones().await.unwrap();
        assert_eq!(reports[zone.0 as usize].condition, expected);
        let result = device.read(zone, 0, 4096).await;
        assert_eq!(result.is_ok(), expected == ZoneCondition::ReadOnly);
    }
    erase_drive(&*device).await.unwrap();
    assert_eq!(device.get_statistics().rejected_write_count, 0);
    println!("ok: read-only and offline zones");
}

async fn check_emulator_on_block_device(path: &str) {
    let geometry = create_geometry(12, 4, 8);
    assert!(Emulator::create_file(SMR_DEVICE, geometry).is_err());
    let result = Emulator::create_file(path, create_geometry(1000, 4, 8));
    assert!(matches!(result, Err(ZoneError::FileTooLarge { .. })));
    Emulator::create_file(path, geometry).unwrap();
    check_device(path, geometry).await;
    assert!(Emulator::create_file(path, geometry).is_err());
}

/// `path` is on a filesystem of 6 MiB.
async fn check_full_filesystem(path: &str) {
    Emulator::create_file(path, create_geometry(4, 4, 8)).unwrap();
    let device = open_drive(path).unwrap();
    device
        .write(ZoneId(0), 0, create_blocks(1024))
        .await
        .unwrap();
    let result = device.write(ZoneId(1), 0, create_blocks(1024)).await;
    assert!(matches!(result, Err(ZoneError::FilesystemFull { .. })));
    device.flush().await.unwrap();
    device.reset_zone(ZoneId(0)).await.unwrap();
    device
        .write(ZoneId(1), 0, create_blocks(1024))
        .await
        .unwrap();
    println!("ok: full filesystem");
}

#[tokio::main]
async fn main() {
    check_device(SMR_DEVICE, create_geometry(1197, 4, 128)).await;
    check_device("/dev/zns", create_geometry(16, 3, 6)).await;
    check_device("/dev/sda", create_geometry(30, 4, 8)).await;
    check_failed_zones().await;
    check_emulator_on_block_device("/dev/conventional").await;
    check_full_filesystem("/small/drive").await;
}
