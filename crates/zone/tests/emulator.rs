//! Crashes, faults, timing and labels on the in-memory emulator, and persistence of drive files.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_environment::Environment;
use shinglefs_protocol::ClusterId;
use shinglefs_zone::*;
use tokio::time::Instant;

const BLOCK: usize = 4096;
const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 8,
    zone_size_bytes: 1024 * BLOCK as u64,
    max_open_zone_count: 3,
};
const ZONE: ZoneId = ZoneId(1);
const CLUSTER: ClusterId = ClusterId(5);

fn create_drive(seed: u64) -> Emulator {
    Emulator::create_in_memory(GEOMETRY, None, Environment::from_seed(seed))
}

fn create_timed_drive(scale: u32) -> Emulator {
    let model = Some(TimingModel::for_hard_disk(scale));
    Emulator::create_in_memory(GEOMETRY, model, Environment::from_seed(0))
}

fn open_drive(path: &std::path::Path) -> Result<Emulator, ZoneError> {
    Emulator::open_file(path, None, Environment::from_seed(0))
}

/// Writes one block for each byte of `values`, filled with that byte.
async fn write_blocks(
    drive: &Emulator,
    zone: ZoneId,
    first_block: usize,
    values: &[u8],
) -> Result<(), ZoneError> {
    let buffers = values.iter().map(|&value| Bytes::from(vec![value; BLOCK]));
    drive
        .write(zone, (first_block * BLOCK) as u64, buffers.collect())
        .await
}

/// Returns the first byte of each of the first `block_count` blocks.
async fn read_blocks(drive: &Emulator, zone: ZoneId, block_count: usize) -> Vec<u8> {
    let data = drive.read(zone, 0, block_count * BLOCK).await.unwrap();
    data.chunks(BLOCK).map(|block| block[0]).collect()
}

async fn get_report(drive: &Emulator, zone: ZoneId) -> ZoneReport {
    drive.report_zones().await.unwrap()[zone.0 as usize]
}

async fn count_blocks(drive: &Emulator, zone: ZoneId) -> usize {
    get_report(drive, zone).await.write_pointer_bytes as usize / BLOCK
}

async fn load_label(drive: &Emulator) -> Result<DriveLabel, LabelError> {
    load_or_create_label(drive, CLUSTER, DriveKind::Data, &Environment::from_seed(1)).await
}

#[tokio::test]
async fn crash_keeps_flushed_blocks_and_any_prefix_of_the_rest() {
    let mut lengths = BTreeSet::new();
    for seed in 0..100 {
        let drive = create_drive(seed);
        write_blocks(&drive, ZONE, 0, &[1, 2]).await.unwrap();
        drive.flush().await.unwrap();
        write_blocks(&drive, ZONE, 2, &[3, 4, 5]).await.unwrap();
        drive.simulate_crash();
        let length = count_blocks(&drive, ZONE).await;
        let mut expected = [1, 2, 3, 4, 5][..length].to_vec();
        expected.resize(5, 0xa5);
        assert_eq!(read_blocks(&drive, ZONE, 5).await, expected, "seed {seed}");
        write_blocks(&drive, ZONE, length, &[9]).await.unwrap();
        assert_eq!(read_blocks(&drive, ZONE, 6).await[length], 9);
        lengths.insert(length);
    }
    assert_eq!(lengths, BTreeSet::from([2, 3, 4, 5]));
}

#[tokio::test]
async fn crash_undoes_unflushed_reset_only_together_with_its_data() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let drive = create_drive(seed);
        write_blocks(&drive, ZONE, 0, &[1, 2]).await.unwrap();
        drive.flush().await.unwrap();
        drive.reset_zone(ZONE).await.unwrap();
        write_blocks(&drive, ZONE, 0, &[7]).await.unwrap();
        drive.simulate_crash();
        let length = count_blocks(&drive, ZONE).await;
        outcomes.insert(read_blocks(&drive, ZONE, 2).await[..length].to_vec());
    }
    assert_eq!(outcomes, BTreeSet::from([vec![], vec![1, 2], vec![7]]));
}

#[tokio::test]
async fn crash_never_exceeds_open_zone_limit() {
    for seed in 0..50 {
        let drive = create_drive(seed);
        for index in 0..8 {
            if index >= 3 {
                drive.finish_zone(ZoneId(index - 3)).await.unwrap();
            }
            write_blocks(&drive, ZoneId(index), 0, &[1]).await.unwrap();
        }
        drive.simulate_crash();
        let reports = drive.report_zones().await.unwrap();
        let active = reports.iter().filter(|report| report.condition.is_active());
        assert!(active.count() <= 3, "seed {seed}");
    }
}

#[tokio::test]
async fn restore_image_reverts_contents() {
    let drive = create_drive(0);
    write_blocks(&drive, ZONE, 0, &[1]).await.unwrap();
    drive.flush().await.unwrap();
    let image = drive.copy_image();
    drive.reset_zone(ZONE).await.unwrap();
    write_blocks(&drive, ZONE, 0, &[2, 3]).await.unwrap();
    drive.flush().await.unwrap();
    drive.restore_image(&image);
    assert_eq!(read_blocks(&drive, ZONE, 2).await, [1, 0xa5]);
}

#[tokio::test]
async fn failure_faults_return_errors_without_rejections() {
    let drive = create_drive(0);
    write_blocks(&drive, ZONE, 0, &[1, 2]).await.unwrap();
    let inject = |fault| drive.inject_fault(fault).unwrap();

    inject(Fault::UnreadableBlock {
        zone: ZONE,
        block: 1,
    });
    assert_eq!(read_blocks(&drive, ZONE, 1).await, [1]);
    let result = drive.read(ZONE, 0, 2 * BLOCK).await;
    assert!(matches!(result, Err(ZoneError::Unreadable { .. })));

    inject(Fault::ReadOnlyZone { zone: ZONE });
    assert_eq!(read_blocks(&drive, ZONE, 1).await, [1]);
    let result = write_blocks(&drive, ZONE, 2, &[3]).await;
    assert!(matches!(result, Err(ZoneError::ZoneFailed { .. })));

    inject(Fault::DeadZone { zone: ZONE });
    let result = drive.read(ZONE, 0, BLOCK).await;
    assert!(matches!(result, Err(ZoneError::ZoneFailed { .. })));
    let report = get_report(&drive, ZONE).await;
    assert_eq!(report.condition, ZoneCondition::Offline);

    inject(Fault::DeadDrive);
    let result = drive.flush().await;
    assert!(matches!(result, Err(ZoneError::DriveFailed { .. })));

    drive.clear_faults();
    assert_eq!(read_blocks(&drive, ZONE, 2).await, [1, 2]);
    assert_eq!(drive.get_statistics().rejected_write_count, 0);
    let zone = ZoneId(8);
    assert!(drive.inject_fault(Fault::DeadZone { zone }).is_err());
}

#[tokio::test]
async fn corruption_faults_change_data_silently() {
    let (drive, zone) = (create_drive(0), ZONE);
    write_blocks(&drive, zone, 0, &[1, 2]).await.unwrap();
    let (block, bit) = (0, 2);
    drive
        .inject_fault(Fault::BitFlip { zone, block, bit })
        .unwrap();
    drive
        .inject_fault(Fault::MisdirectedWrite { zone, block: 1 })
        .unwrap();
    write_blocks(&drive, ZoneId(2), 0, &[8, 9]).await.unwrap();
    assert_eq!(read_blocks(&drive, zone, 3).await, [5, 8, 0xa5]);
    assert_eq!(read_blocks(&drive, ZoneId(2), 2).await, [0xa5, 0xa5]);
    assert_eq!(count_blocks(&drive, ZoneId(2)).await, 2);
}

#[tokio::test(start_paused = true)]
async fn stall_and_slowdown_delay_commands() {
    let drive = create_drive(0);
    let start = Instant::now();
    drive
        .inject_fault(Fault::Stall { duration_ms: 900 })
        .unwrap();
    drive.inject_fault(Fault::Slowdown { factor: 25 }).unwrap();
    drive.flush().await.unwrap();
    assert_eq!(start.elapsed(), Duration::from_millis(1000));
}

#[tokio::test(start_paused = true)]
async fn shingled_model_halves_the_rate_in_the_last_zone() {
    let model = Some(TimingModel::for_shingled_disk(260));
    let drive = Emulator::create_in_memory(GEOMETRY, model, Environment::from_seed(0));
    for (zone, transfer_us) in [(0, 409_600), (GEOMETRY.zone_count - 1, 819_200)] {
        let start = Instant::now();
        write_blocks(&drive, ZoneId(zone), 0, &[1; 100])
            .await
            .unwrap();
        drive.flush().await.unwrap();
        let expected = Duration::from_micros(12_000 + transfer_us + 8_300);
        assert!(start.elapsed().abs_diff(expected) <= Duration::from_millis(1));
    }
}

#[tokio::test(start_paused = true)]
async fn timing_model_charges_seeks_transfers_and_flushes() {
    let drive = create_timed_drive(64);
    let start = Instant::now();
    write_blocks(&drive, ZONE, 0, &[1; 100]).await.unwrap();
    write_blocks(&drive, ZONE, 100, &[1; 100]).await.unwrap();
    drive.flush().await.unwrap();
    read_blocks(&drive, ZONE, 200).await;
    // Two seeks, one flush, and 400 blocks at 3.125 MB/s.
    let expected = Duration::from_micros(2 * 12_000 + 4_000 + 524_288);
    assert!((expected..expected + Duration::from_millis(1)).contains(&start.elapsed()));

    drive.set_timing_enabled(false);
    let start = Instant::now();
    read_blocks(&drive, ZONE, 200).await;
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn timer_rounding_does_not_accumulate() {
    let drive = create_timed_drive(1);
    let start = Instant::now();
    for block in 0..1000 {
        write_blocks(&drive, ZONE, block, &[1]).await.unwrap();
    }
    let expected = Duration::from_micros(12_000 + 20_480);
    assert!((expected..expected + Duration::from_millis(1)).contains(&start.elapsed()));
}

#[tokio::test]
async fn label_survives_crash_at_every_command() {
    for (io_count, seed) in (0..7).flat_map(|io_count| (0..10).map(move |seed| (io_count, seed))) {
        let drive = create_drive(seed);
        drive.inject_fault(Fault::CrashAfter { io_count }).unwrap();
        let first_result = load_label(&drive).await;
        assert_eq!(first_result.is_ok(), io_count == 6);
        drive.simulate_crash();
        let label = load_label(&drive).await.unwrap();
        assert_eq!(read_label(&drive).await.unwrap(), Some(label));
        let report = get_report(&drive, LABEL_ZONE).await;
        assert_eq!(report.condition, ZoneCondition::Full);
        assert_eq!(drive.get_statistics().rejected_write_count, 0);
    }
}

#[tokio::test]
async fn label_refuses_other_cluster_other_kind_and_corruption() {
    let (drive, environment) = (create_drive(0), Environment::from_seed(2));
    let label = load_label(&drive).await.unwrap();
    let result = load_or_create_label(&drive, ClusterId(6), DriveKind::Data, &environment).await;
    assert!(matches!(result, Err(LabelError::WrongCluster { .. })));
    let result = load_or_create_label(&drive, CLUSTER, DriveKind::Metadata, &environment).await;
    assert!(matches!(result, Err(LabelError::WrongKind { .. })));

    let flip_bit = |block| {
        let (zone, bit) = (LABEL_ZONE, 200);
        drive.inject_fault(Fault::BitFlip { zone, block, bit })
    };
    flip_bit(0).unwrap();
    assert_eq!(load_label(&drive).await.unwrap(), label);
    flip_bit(1).unwrap();
    let result = load_label(&drive).await;
    assert!(matches!(result, Err(LabelError::InvalidLabel(_))));
}

#[tokio::test]
async fn overwritten_label_is_replaced_by_headers_of_most_zones() {
    let drive = create_drive(0);
    write_blocks(&drive, LABEL_ZONE, 0, &[0, 0]).await.unwrap();
    drive.finish_zone(LABEL_ZONE).await.unwrap();
    let id = shinglefs_protocol::DriveId(9);
    let header = record::encode_record(ZONE_HEADER_MAGIC, &(CLUSTER, id, ZoneId(1), ()));
    drive.write(ZoneId(1), 0, vec![header]).await.unwrap();
    assert_eq!(load_label(&drive).await.unwrap().drive, id);
    write_blocks(&drive, ZoneId(2), 0, &[1]).await.unwrap();
    let result = load_label(&drive).await;
    assert!(matches!(result, Err(LabelError::ForeignData { .. })));
}

#[tokio::test]
async fn probe_of_empty_drive_needs_one_readable_label() {
    let drive = create_drive(0);
    load_label(&drive).await.unwrap();
    for block in 0..2 {
        let zone = LABEL_ZONE;
        drive
            .inject_fault(Fault::UnreadableBlock { zone, block })
            .unwrap();
        assert_eq!(probe_drive(&drive).await.is_ok(), block == 0);
    }
}

#[tokio::test]
async fn label_refuses_foreign_data_until_erased() {
    for zone in [LABEL_ZONE, ZoneId(7)] {
        let drive = create_drive(0);
        write_blocks(&drive, zone, 0, &[1]).await.unwrap();
        let result = load_label(&drive).await;
        assert!(matches!(result, Err(LabelError::ForeignData { .. })));
        assert_eq!(read_blocks(&drive, zone, 1).await, [1]);
        erase_drive(&drive).await.unwrap();
        load_label(&drive).await.unwrap();
    }
}

#[tokio::test]
async fn file_keeps_flushed_state_and_counters_after_reopen() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("drive");
    Emulator::create_file(&path, GEOMETRY).unwrap();
    let drive = open_drive(&path).unwrap();
    write_blocks(&drive, ZONE, 0, &[1, 2]).await.unwrap();
    write_blocks(&drive, ZoneId(2), 0, &[3]).await.unwrap();
    drive.finish_zone(ZoneId(2)).await.unwrap();
    drive.flush().await.unwrap();
    write_blocks(&drive, ZONE, 2, &[4]).await.unwrap();
    write_blocks(&drive, ZONE, 0, &[5]).await.unwrap_err();
    let error = open_drive(&path).err().unwrap();
    assert!(error.to_string().ends_with("the drive is in use"));
    drop(drive);

    let drive = open_drive(&path).unwrap();
    assert_eq!(drive.geometry(), GEOMETRY);
    assert_eq!(read_blocks(&drive, ZONE, 3).await, [1, 2, 0xa5]);
    assert_eq!(read_blocks(&drive, ZoneId(2), 2).await, [3, 0xa5]);
    let reports = drive.report_zones().await.unwrap();
    assert_eq!(reports[1].condition, ZoneCondition::Closed);
    assert_eq!(reports[2].condition, ZoneCondition::Full);
    let statistics = drive.get_statistics();
    assert_eq!(statistics.rejected_write_count, 1);
    assert_eq!(statistics.max_open_zone_count, 2);
}

#[tokio::test]
async fn file_reset_releases_space_and_clears_stored_pointer() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("drive");
    Emulator::create_file(&path, GEOMETRY).unwrap();
    let get_allocated_bytes = || path.metadata().unwrap().blocks() * 512;
    let drive = open_drive(&path).unwrap();
    write_blocks(&drive, ZONE, 0, &[1; 1024]).await.unwrap();
    drive.flush().await.unwrap();
    let allocated_bytes = get_allocated_bytes();
    drive.reset_zone(ZONE).await.unwrap();
    assert!(get_allocated_bytes() <= allocated_bytes - GEOMETRY.zone_size_bytes);
    drop(drive);
    assert_eq!(count_blocks(&open_drive(&path).unwrap(), ZONE).await, 0);
}

#[test]
fn create_and_open_refuse_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("drive");
    std::fs::write(&path, "important").unwrap();
    assert!(Emulator::create_file(&path, GEOMETRY).is_err());
    let result = open_drive(&path);
    assert!(matches!(result, Err(ZoneError::InvalidDrive { .. })));
    assert_eq!(std::fs::read(&path).unwrap(), b"important");

    let geometry = DeviceGeometry {
        zone_size_bytes: 10_000,
        ..GEOMETRY
    };
    let result = Emulator::create_file(directory.path().join("other"), geometry);
    assert!(matches!(result, Err(ZoneError::InvalidGeometry { .. })));
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn probe_fails_for_a_truncated_drive_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("drive");
    Emulator::create_file(&path, GEOMETRY).unwrap();
    let drive = open_drive(&path).unwrap();
    write_blocks(&drive, LABEL_ZONE, 0, &[1]).await.unwrap();
    probe_drive(&drive).await.unwrap();
    std::fs::write(&path, "").unwrap();
    let result = probe_drive(&drive).await;
    assert!(matches!(result, Err(ZoneError::DriveFailed { .. })));
}

#[test]
fn open_refuses_drive_file_of_unknown_version() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        record::encode_with_version(b"SHGLDRIV", 2, &GEOMETRY),
    )
    .unwrap();
    let message = open_drive(file.path()).err().unwrap().to_string();
    assert!(
        message.ends_with("the format version is 2, expected 1"),
        "{message}"
    );
}

#[tokio::test]
async fn metadata_drive_gains_second_label_once_its_last_zone_is_empty() {
    let environment = Environment::from_seed(1);
    let geometry = DeviceGeometry {
        zone_count: 32,
        zone_size_bytes: 1 << 20,
        max_open_zone_count: 3,
    };
    let drive = Emulator::create_in_memory(geometry, None, environment.clone());
    let (cluster, kind, last_zone) = (ClusterId(1), DriveKind::Metadata, ZoneId(31));
    let label = DriveLabel {
        cluster,
        drive: shinglefs_protocol::DriveId(7),
        kind,
    };
    let copies = vec![record::encode_record(b"SHGLABEL", &label); 2];
    drive.write(LABEL_ZONE, 0, copies).await.unwrap();
    write_blocks(&drive, last_zone, 0, &[1]).await.unwrap();
    let start_drive = async || {
        let result = load_or_create_label(&drive, cluster, kind, &environment).await;
        assert_eq!(result.unwrap(), label);
        list_unlabelled_zones(&drive).await.unwrap().count()
    };
    assert_eq!(start_drive().await, 31);
    assert_eq!(
        get_report(&drive, last_zone).await.write_pointer_bytes,
        4096
    );
    drive.reset_zone(last_zone).await.unwrap();
    assert_eq!(start_drive().await, 30);
    (drive.inject_fault(Fault::DeadZone { zone: LABEL_ZONE })).unwrap();
    assert_eq!(start_drive().await, 30);
}
