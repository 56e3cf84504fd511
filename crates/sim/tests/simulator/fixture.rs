//! Writes, verifies and locates the files of the directed tests.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, Error, FileError, InodeId};
use shinglefs_sim::SimulatedDrive;
use shinglefs_sim::files::{Path, create_path, generate_content, read_file, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};

/// For tests of what follows the freeing of a segment.
pub fn create_options_without_trash() -> ClusterOptions {
    ClusterOptions {
        adjust_node_options: |options| options.metadata.trash_retention = Duration::ZERO,
        ..ClusterOptions::default()
    }
}

/// A file in the root directory is named by its length, which also selects its content.
pub fn get_path(length_bytes: usize) -> Path {
    create_path(InodeId::ROOT, length_bytes)
}

pub fn write_files(cluster: &mut Cluster, lengths: &[usize]) {
    for &length_bytes in lengths {
        let content = generate_content(length_bytes as u64, length_bytes);
        let result = cluster.run_on_client(0, async move |client| {
            write_file(&client, &get_path(length_bytes), &content).await
        });
        assert_eq!(result, Ok(()), "length_bytes={length_bytes}");
    }
}

/// Reads on a client that did not write the file. Panics on wrong bytes.
pub fn verify_file(cluster: &mut Cluster, length_bytes: usize) -> Result<(), Error> {
    let content = cluster.run_on_client(1, async move |client| {
        read_file(&client, &get_path(length_bytes)).await
    })?;
    assert!(
        content == generate_content(length_bytes as u64, length_bytes),
        "length_bytes={length_bytes}"
    );
    Ok(())
}

pub fn verify_files(cluster: &mut Cluster, lengths: &[usize]) {
    for &length_bytes in lengths {
        assert_eq!(
            verify_file(cluster, length_bytes),
            Ok(()),
            "length_bytes={length_bytes}"
        );
    }
}

pub fn list_live_segments(cluster: &mut Cluster) -> Vec<Segment> {
    let mut segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
    segments.retain(|segment| segment.live_bytes > 0);
    segments
}

/// Returns the node of each column of the segment with the most live bytes.
pub fn list_column_nodes(cluster: &mut Cluster) -> Vec<usize> {
    let segment = list_live_segments(cluster)
        .into_iter()
        .max_by_key(|segment| segment.live_bytes)
        .unwrap();
    let auditor = cluster.get_auditor();
    segment
        .layout
        .columns
        .iter()
        .map(|location| auditor.get_node_index(*location))
        .collect()
}

/// Returns the drive of a written column, in a cluster with one data drive on each node.
pub fn find_drive(cluster: &Cluster, location: ColumnLocation) -> Arc<SimulatedDrive> {
    cluster.hosts[cluster.get_auditor().get_node_index(location)].drives[1].clone()
}

pub fn wait_for_status(
    cluster: &mut Cluster,
    is_expected: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let deadline_ms = cluster.observer.get_time_ms() + 120_000;
    loop {
        let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
        if is_expected(&status) {
            return status;
        }
        assert!(
            cluster.observer.get_time_ms() < deadline_ms,
            "{:#?}",
            status.problems
        );
        cluster.run_for(Duration::from_millis(250));
    }
}

pub fn measure_duration(cluster: &mut Cluster, run: impl FnOnce(&mut Cluster)) -> Duration {
    let start_time_ms = cluster.observer.get_time_ms();
    run(cluster);
    Duration::from_millis(cluster.observer.get_time_ms() - start_time_ms)
}

/// A file of at most this length fills one stripe of eight one-block cells.
pub const STRIPE_BYTES: usize = 8 * BLOCK_PAYLOAD_BYTES;

/// Writes files until `NoSpace`, and returns their lengths.
pub fn fill_cluster(cluster: &mut Cluster) -> Vec<usize> {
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

/// Returns `SHINGLEFS_TEST_SEED`, or 0.
pub fn get_seed() -> u64 {
    std::env::var("SHINGLEFS_TEST_SEED").map_or(0, |text| text.parse().unwrap())
}

/// Returns `SHINGLEFS_TEST_LOG`.
pub fn get_log_level() -> Option<tracing::Level> {
    Some(std::env::var("SHINGLEFS_TEST_LOG").ok()?.parse().unwrap())
}
