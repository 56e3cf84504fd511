//! The cleaner on a full cluster whose nodes fail slowly (I13).

use std::time::Duration;

use shinglefs_client::Client;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::{CommitWrites, FileUpdate};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{InodeId, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::files::{create_path, find_inode, generate_content, remove_path, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::DeviceGeometry;
use tokio::time::timeout;

const NODE_COUNT: usize = 12;
const FAULTY_NODES: [usize; 2] = [10, 11];
/// A segment holds three files and has 15 rows.
const FILE_BYTES: usize = 5 * 8 * 4080;
/// 85% of the 114 segments.
const FILE_COUNT: usize = 290;

fn start_cluster(seed: u64, file_count: usize) -> Cluster {
    let options = ClusterOptions {
        node_count: NODE_COUNT,
        shard_count: 1,
        data_geometry: DeviceGeometry {
            zone_count: 96,
            zone_size_bytes: 64 << 10,
            max_open_zone_count: 32,
        },
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    cluster.run_on_client(0, |client| replace_files(client, 0..file_count));
    cluster
}

async fn replace_files(client: Client, indexes: impl Iterator<Item = usize>) {
    for index in indexes {
        let path = create_path(InodeId::ROOT, index);
        let _ = remove_path(&client, &path, false).await;
        let content = generate_content(index as u64, FILE_BYTES);
        assert_eq!(
            write_file(&client, &path, &content).await,
            Ok(()),
            "index={index}"
        );
    }
}

/// Replaces scattered files, and calls `inject_fault` with each second that passes.
fn run_churn(
    cluster: &mut Cluster,
    replacement_count: usize,
    inject_fault: impl Fn(&mut Cluster, u64),
) {
    let client = cluster.run_on_client(0, async |client| client);
    let indexes = (0..replacement_count).map(|index| index * 127 % FILE_COUNT);
    let churn = cluster.spawn_task(NODE_COUNT, replace_files(client, indexes));
    for second in (0..600).take_while(|_| !churn.is_finished()) {
        inject_fault(cluster, second);
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(churn.is_finished(), "the churn has stalled");
}

fn set_drive_latency(cluster: &mut Cluster, latency_ms: u64) {
    for node in FAULTY_NODES {
        cluster.hosts[node].drives[1]
            .pending_faults
            .lock()
            .extra_latency_ms = latency_ms;
    }
}

#[test]
fn churn_continues_while_two_nodes_are_slow_and_afterwards() {
    let mut cluster = start_cluster(1, FILE_COUNT);
    run_churn(&mut cluster, 100, |cluster, _| {
        set_drive_latency(cluster, 150)
    });
    run_churn(&mut cluster, 50, |cluster, _| set_drive_latency(cluster, 0));
}

#[test]
fn churn_continues_while_two_nodes_flap() {
    let mut cluster = start_cluster(2, FILE_COUNT);
    run_churn(&mut cluster, 150, |cluster, second| {
        FAULTY_NODES
            .into_iter()
            .for_each(|node| cluster.set_paused(node, second % 5 < 3));
    });
}

/// Stores live data in the cleaner's stream until no node that is up has an empty zone.
async fn consume_reserve(client: Client) {
    let path = create_path(InodeId::ROOT, "reserve");
    write_file(&client, &path, &[]).await.unwrap();
    let inode = find_inode(&client, &path).await.unwrap().unwrap();
    let sessions = Sessions::new(client.cluster().clone());
    let (writer, shard) = (SegmentWriter::new(sessions.clone()), ShardId::ROOT);
    let mut pieces = Vec::new();
    let write_piece = || {
        writer.write_pieces(
            shard,
            Stream::Survivor(0),
            IoClass::Clean,
            vec![vec![1; 8 * 4080].into()],
        )
    };
    while let Ok(written) = timeout(Duration::from_secs(3), write_piece()).await {
        pieces.extend(written.unwrap());
    }
    for piece in pieces {
        let update = FileUpdate {
            inode,
            extents: piece.to_extents(0),
            is_append: true,
            is_exclusive: false,
            preconditions: Vec::new(),
            is_privilege_cleared: false,
            change_time: None,
            is_time_implicit: false,
            write_times: Vec::new(),
            min_size_bytes: 0,
            stored_ranges: Vec::new(),
            write_age: None,
            is_time_superseded: false,
            local_versions: Vec::new(),
            send_times: Vec::new(),
            min_write_time: None,
            modification_time: Default::default(),
        };
        let commit = CommitWrites {
            shard,
            leases: piece.list_leases().collect(),
            updates: vec![update],
        };
        assert!(sessions.mutate(commit).await.unwrap()[0].is_ok());
    }
    sessions.close().await;
}

#[test]
fn writes_resume_when_all_empty_zones_are_on_two_nodes() {
    let mut cluster = start_cluster(3, FILE_COUNT);
    FAULTY_NODES
        .into_iter()
        .for_each(|node| cluster.set_paused(node, true));
    cluster.run_for(Duration::from_secs(3));
    cluster.run_on_client(0, consume_reserve);
    FAULTY_NODES
        .into_iter()
        .for_each(|node| cluster.set_paused(node, false));
    let usage = cluster.run_on_admin(async |auditor| auditor.get_status().await.usage);
    let nodes_with_zones = usage
        .nodes
        .values()
        .filter(|space| space.empty_zone_count > 0);
    assert!(nodes_with_zones.count() < 8, "{:?}", usage.nodes);
    cluster.run_on_client(0, async |client| {
        // No segment becomes empty.
        for index in (0..FILE_COUNT).step_by(6) {
            remove_path(&client, &create_path(InodeId::ROOT, index), false)
                .await
                .unwrap();
        }
    });
    cluster.run_for(Duration::from_secs(3));
    run_churn(&mut cluster, 30, |_, _| {});
}
