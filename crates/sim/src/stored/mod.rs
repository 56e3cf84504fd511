//! A cluster that is stored in an archive of drive files, which freezes the on-drive format.
//!
//! The example `store_cluster` writes one, and the test `stored_cluster` reads it.

mod manifest;

use std::path::{Path, PathBuf};
use std::process::Command;

use shinglefs_environment::Environment;
use shinglefs_protocol::ZoneId;
use shinglefs_protocol::quota::Amount;
use shinglefs_zone::{DeviceGeometry, Emulator, ZoneCondition, ZonedDevice};

pub use manifest::create_manifest;

use crate::{Cluster, ClusterOptions};

pub const ARCHIVE_NAME: &str = "drives.tar.gz";
pub const MANIFEST_NAME: &str = "manifest.txt";
/// Of each file in the trash of a stored cluster.
pub const TRASHED_CONTENT: &[u8] = b"content of a removed file";
/// Of each quota of a stored cluster.
pub const QUOTA_LIMIT: Amount = Amount {
    bytes: 1 << 30,
    inode_count: 1000,
};

/// The smallest cluster that uses 8+2 coding.
pub fn create_options() -> ClusterOptions {
    let geometry = DeviceGeometry {
        zone_count: 64,
        zone_size_bytes: 32 << 10,
        max_open_zone_count: 32,
    };
    ClusterOptions {
        node_count: 10,
        data_drives_per_node: 1,
        shard_count: 3,
        data_geometry: geometry,
        metadata_geometry: geometry,
        ..ClusterOptions::default()
    }
}

/// One shard that about 150 files fill. Its log stays below the snapshot threshold.
pub fn create_full_shard_options() -> ClusterOptions {
    let mut options = ClusterOptions {
        node_count: 5,
        client_count: 16,
        shard_count: 1,
        adjust_node_options: |options| options.metadata.shard_memory_cap_bytes = 64 << 10,
        ..ClusterOptions::default()
    };
    options.metadata_geometry.zone_size_bytes = 1 << 20;
    options
}

fn get_drive_path(directory: &Path, node_index: usize, drive_index: usize) -> PathBuf {
    directory.join(format!("node-{node_index}-drive-{drive_index}"))
}

fn open_drive_file(path: &Path) -> Emulator {
    Emulator::open_file(path, None, Environment::from_seed(0)).expect("a drive file")
}

fn copy_zones(source: &Emulator, destination: &Emulator) {
    let copy = async {
        for (zone, report) in (0..).map(ZoneId).zip(source.report_zones().await?) {
            if report.write_pointer_bytes > 0 {
                let data = (source.read(zone, 0, report.write_pointer_bytes as usize)).await?;
                destination.write(zone, 0, vec![data]).await?;
            }
            if report.condition == ZoneCondition::Full {
                destination.finish_zone(zone).await?;
            }
        }
        destination.flush().await
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build();
    runtime
        .expect("a runtime")
        .block_on(copy)
        .expect("copying zones");
}

fn run_tar(operation: &[&str], archive: &Path, directory: &Path) {
    let mut command = Command::new("tar");
    command
        .arg("--file")
        .arg(archive)
        .arg("--directory")
        .arg(directory);
    let status = command.arg("--gzip").args(operation).status();
    assert!(status.expect("tar is installed").success(), "{command:?}");
}

/// Cuts the power of all nodes, and writes their drives to `archive`.
pub fn store_cluster(cluster: &mut Cluster, archive: &Path) {
    let directory = tempfile::tempdir().expect("a temporary directory");
    for node_index in 0..cluster.options.node_count {
        cluster.cut_power(node_index);
        for (drive_index, drive) in cluster.hosts[node_index].drives.iter().enumerate() {
            let path = get_drive_path(directory.path(), node_index, drive_index);
            Emulator::create_file(&path, drive.emulator.geometry()).expect("a new drive file");
            copy_zones(&drive.emulator, &open_drive_file(&path));
        }
    }
    let operation = [
        "--create",
        "--sparse",
        "--sort=name",
        "--mtime=@0",
        "--numeric-owner",
        ".",
    ];
    run_tar(&operation, archive, directory.path());
}

/// Starts a cluster on the drives in `archive`.
pub fn load_cluster(seed: u64, options: ClusterOptions, archive: &Path) -> Cluster {
    let directory = tempfile::tempdir().expect("a temporary directory");
    run_tar(&["--extract", "--no-same-owner"], archive, directory.path());
    Cluster::start_on_drives(seed, options, |node_index, drive_index, drive| {
        let path = get_drive_path(directory.path(), node_index, drive_index);
        copy_zones(&open_drive_file(&path), drive);
    })
}
