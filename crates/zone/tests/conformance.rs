//! The conformance suite on both backings of the emulator.

mod suite;

use shinglefs_environment::Environment;
use shinglefs_zone::{DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, Emulator, open_device};

const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 140,
    zone_size_bytes: 8 << 20,
    max_open_zone_count: DEFAULT_MAX_OPEN_ZONE_COUNT,
};

#[tokio::test]
async fn in_memory_emulator_conforms() {
    let device = Emulator::create_in_memory(GEOMETRY, None, Environment::from_seed(0));
    suite::run_conformance_suite(&device).await;
}

#[tokio::test]
async fn file_emulator_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("drive");
    Emulator::create_file(&path, GEOMETRY).unwrap();
    let opened = open_device(&path, None, Environment::from_seed(0)).unwrap();
    assert!(opened.emulator.is_some());
    suite::run_conformance_suite(&*opened.device).await;
}
