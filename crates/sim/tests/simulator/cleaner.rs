//! The cleaner on a cluster that has lost drives.

use std::time::Duration;

use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, Error, FileError};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{generate_content, remove_path, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, Fault};

use crate::fixture::{get_path, list_live_segments, verify_files, write_files};

/// A file of at most this length fills one stripe of eight one-block cells.
const STRIPE_BYTES: usize = 8 * BLOCK_PAYLOAD_BYTES;

/// Writes files until `NoSpace`, and returns their lengths.
fn fill_cluster(cluster: &mut Cluster) -> Vec<usize> {
    cluster.run_on_client(0, async |client| {
        let mut lengths = Vec::new();
        loop {
            let length_bytes = 2 * STRIPE_BYTES - lengths.len();
            let content = generate_content(length_bytes as u64, length_bytes);
            match write_file(&client, &get_path(length_bytes), &content).await {
                Err(Error::File(FileError::NoSpace)) => return lengths,
                result => result.unwrap(),
            }
            lengths.push(length_bytes);
        }
    })
}

/// Removes every file whose index is a multiple of `interval`, which empties no segment.
fn remove_files(cluster: &mut Cluster, lengths: &mut Vec<usize>, interval: usize) {
    let removed_lengths: Vec<_> = lengths.iter().copied().step_by(interval).collect();
    lengths.retain(|length_bytes| !removed_lengths.contains(length_bytes));
    cluster.run_on_client(0, async |client| {
        for length_bytes in removed_lengths {
            let path = get_path(length_bytes);
            remove_path(&client, &path, false).await.unwrap();
        }
    });
}

fn start_cluster(seed: u64, node_count: usize) -> Cluster {
    let data_geometry = DeviceGeometry {
        zone_count: 24,
        zone_size_bytes: 128 << 10,
        max_open_zone_count: 128,
    };
    let options = ClusterOptions {
        node_count,
        data_geometry,
        lost_timeout: Duration::from_secs(4),
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

#[test]
fn full_cluster_with_a_dead_drive_is_repaired_once_its_data_fits() {
    for (seed, node_count) in [(0, 7), (1, 10), (2, 11), (3, 12)] {
        let mut cluster = start_cluster(seed, node_count);
        let mut lengths = fill_cluster(&mut cluster);
        cluster.hosts[0].drives[1].inject_fault(Fault::DeadDrive);
        // This gives the cleaner victims, and too little space for the repair.
        remove_files(&mut cluster, &mut lengths, 16);
        cluster.run_for(Duration::from_secs(70));
        remove_files(&mut cluster, &mut lengths, 3);
        cluster.run_on_admin(Auditor::wait_until_repaired);
        verify_files(&mut cluster, &lengths);
        assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
    }
}

#[test]
fn copy_to_narrow_segments_adds_no_garbage() {
    let mut cluster = start_cluster(4, 10);
    let lengths = [100 * STRIPE_BYTES];
    write_files(&mut cluster, &lengths);
    cluster.hosts[0].drives[1].inject_fault(Fault::DeadDrive);
    cluster.run_for(Duration::from_secs(10));
    cluster.run_on_admin(Auditor::wait_until_repaired);
    let mut block_count = 0;
    for segment in list_live_segments(&mut cluster) {
        assert_eq!(segment.layout.data_column_count(), 7);
        block_count += 7 * segment.committed_block_count as usize;
    }
    let written_bytes = block_count * BLOCK_PAYLOAD_BYTES;
    assert!(
        written_bytes < lengths[0] * 21 / 20,
        "written_bytes={written_bytes}, expected about {lengths:?}"
    );
    verify_files(&mut cluster, &lengths);
}
