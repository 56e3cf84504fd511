//! Reads that must fail, and how soon; and reads that must not be decoded.

use std::time::Duration;

use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::worker::{GetScrubStatus, StartScrub};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, MAX_DATA_COLUMN_COUNT};
use shinglefs_segment::SegmentReader;
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{TimingModel, ZonedDevice};

use crate::fixture::{
    find_drive, list_column_nodes, list_live_segments, measure_duration, verify_file, verify_files,
    write_files,
};
use crate::metadata_drives::{ROOT_GROUP, list_voters};

const FILE_BYTES: usize = 100_000;

fn start_cluster_with_file(seed: u64) -> Cluster {
    let options = ClusterOptions {
        read_cache_bytes: Some(0),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    cluster
}

#[test]
fn repeated_reads_wait_only_once_for_three_silent_nodes() {
    let mut cluster = start_cluster_with_file(1);
    let mut nodes = list_column_nodes(&mut cluster);
    // A read waits without a limit while its shard has no quorum.
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    nodes.truncate(MAX_DATA_COLUMN_COUNT);
    nodes.sort_by_key(|node| voters.contains(node));
    for _ in 0..2 {
        nodes[..3]
            .iter()
            .for_each(|&node| cluster.set_paused(node, true));
        // The kernel repeats a failed readahead.
        let duration = measure_duration(&mut cluster, |cluster| {
            for _ in 0..3 {
                let result = verify_file(cluster, FILE_BYTES);
                assert!(
                    matches!(result, Err(Error::Undecodable { .. })),
                    "{result:?}"
                );
            }
        });
        assert!((15..22).contains(&duration.as_secs()), "{duration:?}");
        nodes[..3]
            .iter()
            .for_each(|&node| cluster.set_paused(node, false));
        cluster.run_on_admin(Auditor::wait_until_repaired);
        verify_files(&mut cluster, &[FILE_BYTES]);
    }
}

/// Changes the first block of `column` to format version 3, with a valid outer CRC.
fn change_block_version(cluster: &Cluster, segment: &Segment, column: usize) {
    let location = segment.layout.columns[column];
    // Block 0 of the zone is its header.
    find_drive(cluster, location).flip_bit_under_crc(location.zone, 1, 4088 * 8 + 1);
}

fn assert_version_is_refused(cluster: &mut Cluster) {
    let message = verify_file(cluster, FILE_BYTES).unwrap_err().to_string();
    assert!(
        message.ends_with("block 0: the format version is 3, expected 1"),
        "{message}"
    );
}

#[test]
fn block_of_unknown_version_is_refused_and_not_repaired() {
    let mut cluster = start_cluster_with_file(2);
    let segment = list_live_segments(&mut cluster).remove(0);
    change_block_version(&cluster, &segment, 0);
    assert_version_is_refused(&mut cluster);
    let drive = segment.layout.columns[0].drive;
    let status = cluster.run_on_admin(async move |auditor| {
        let (map, rpc) = (auditor.cluster.get_map(), auditor.cluster.rpc());
        let address = &map.find_drive_node(drive).unwrap().1.address;
        let duration = Duration::from_secs(5);
        rpc.call(address, &StartScrub, duration).await.unwrap();
        tokio::time::sleep(duration).await;
        rpc.call(address, &GetScrubStatus, duration).await.unwrap()
    });
    assert_eq!(
        (status.pending_drive_count, status.damaged_column_count),
        (0, 0)
    );
    assert_eq!(
        cluster.observer.get_event_count("scrub refuses the zone"),
        1
    );
    assert_eq!(list_live_segments(&mut cluster)[0].layout, segment.layout);
}

#[test]
fn block_of_unknown_version_is_no_source_of_a_decode() {
    let mut cluster = start_cluster_with_file(3);
    let segment = list_live_segments(&mut cluster).remove(0);
    change_block_version(&cluster, &segment, 8);
    verify_files(&mut cluster, &[FILE_BYTES]);
    for node in &list_column_nodes(&mut cluster)[..2] {
        cluster.cut_power(*node);
    }
    assert_version_is_refused(&mut cluster);
}

#[test]
fn queue_of_a_healthy_drive_causes_few_decodes() {
    let options = ClusterOptions {
        node_count: 10,
        data_drive_timing: Some(TimingModel::for_hard_disk(1024)),
        read_cache_bytes: Some(0),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(7, options);
    let parameters = cluster.get_parameters();
    write_files(&mut cluster, &[31 * parameters.max_stripe_payload_bytes()]);
    let layout = list_live_segments(&mut cluster).remove(0).layout;
    let sum_read_bytes = |cluster: &Cluster| -> u64 {
        let drives = cluster.hosts.iter().filter_map(|host| host.drives.get(1));
        (drives.map(|drive| drive.emulator.get_statistics().read_bytes)).sum()
    };
    let (initial_bytes, cell_block_count) =
        (sum_read_bytes(&cluster), parameters.max_cell_block_count());
    // These cells of one column take 2.6 s.
    cluster.run_on_client(1, async move |client| {
        let reader = SegmentReader::new(client.cluster().clone());
        let reads = (0..31).map(|index| {
            let blocks = index * cell_block_count..(index + 1) * cell_block_count;
            reader.read_column(&layout, 0, blocks, IoClass::Read, false)
        });
        futures::future::try_join_all(reads).await.unwrap();
    });
    cluster.run_for(Duration::from_secs(2));
    let cell_bytes = u64::from(cell_block_count) * BLOCK_SIZE_BYTES as u64;
    let cell_count = (sum_read_bytes(&cluster) - initial_bytes) / cell_bytes;
    // The budget has six decodes. Idle drives add their probes.
    assert!(cell_count <= 31 + 6 * 8 + 8, "cell_count={cell_count}");
}
