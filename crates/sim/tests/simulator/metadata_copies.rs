//! Metadata copies on nodes that lack the empty zones for them (K831, K730).

use std::time::Duration;

use shinglefs_maintenance::purge_trash;
use shinglefs_protocol::cluster::{AdminAction, NodeMode};
use shinglefs_protocol::{DriveId, Error, FileError, InodeId, NodeId, Request, Result};
use shinglefs_recovery::{
    ArchiveHeader, DRIVE_SCAN_TIMEOUT, HandOverCopies, RecoveryOptions, RefreshCopies, Source,
    replace_all_copies,
};
use shinglefs_sim::files::{create_path, describe_inode, remove_path, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;
use tokio::task::JoinHandle;

use crate::fixture::{get_log_level, verify_files, write_files};
use crate::metadata_drives::{ROOT_GROUP, fetch_status, list_voters};
use crate::metadata_recovery::{
    change_cluster, collect_survey, destroy_metadata_drives, recover_group,
};

const COPY_PERIOD: Duration = Duration::from_secs(10);
/// Each takes a fifteenth of a zone, so a copy of the root's shard takes eight.
const LINK_COUNT: usize = 100;
const OVERWRITE_EVENT: &str = "overwriting a metadata copy";
const LENGTHS: [usize; 1] = [300_000];

fn create_links(cluster: &mut Cluster, prefix: &'static str, link_count: usize) {
    cluster.run_on_client(0, async move |client| {
        for index in 0..link_count {
            let inode = describe_inode(&create_path(InodeId::ROOT, format!("{prefix}-{index}")));
            let target = vec![b'a'; 4000].into();
            client.create_symlink(inode, target).await.unwrap();
        }
    });
}

/// Returns a cluster in which each holder has a current copy.
fn start_cluster(seed: u64, mut options: ClusterOptions) -> Cluster {
    (options.node_count, options.shard_count) = (10, 1);
    options.data_geometry.zone_size_bytes = 64 << 10;
    options.log_level = get_log_level();
    let mut cluster = Cluster::start(seed, options);
    create_links(&mut cluster, "link", LINK_COUNT);
    assert_eq!(replace_copies(&mut cluster), Ok(Vec::new()));
    cluster
}

fn start_periodic_cluster(seed: u64) -> Cluster {
    let options = ClusterOptions {
        adjust_node_options: |options| options.metadata_copy_period = COPY_PERIOD,
        ..ClusterOptions::default()
    };
    start_cluster(seed, options)
}

/// Writes few files, so that the metadata hardly grows. Returns their number.
fn fill_data_drives(cluster: &mut Cluster) -> usize {
    cluster.run_on_client(0, async |client| {
        let (mut file_count, mut length_bytes) = (0, 1 << 20);
        while length_bytes >= 32 << 10 {
            let path = create_path(InodeId::ROOT, format!("data-{file_count}"));
            match write_file(&client, &path, &vec![1; length_bytes]).await {
                Err(Error::File(FileError::NoSpace)) => length_bytes /= 2,
                result => result.unwrap(),
            }
            file_count += 1;
        }
        file_count
    })
}

fn replace_copies(cluster: &mut Cluster) -> Result<Vec<DriveId>> {
    let map = fetch_status(cluster).map;
    cluster.run_on_admin(async move |auditor| replace_all_copies(&auditor.cluster, &map).await)
}

fn list_copies(cluster: &mut Cluster) -> Vec<(NodeId, ArchiveHeader)> {
    collect_survey(cluster).list_copies(ROOT_GROUP)
}

fn call_node<R>(cluster: &mut Cluster, node: NodeId, request: R) -> JoinHandle<Result<()>>
where
    R: Request<Response = ()>,
{
    let client = cluster.get_auditor().cluster;
    cluster.spawn_task(cluster.get_admin_index(), async move {
        let address = client.get_map().nodes[&node].address.clone();
        (client.rpc().call(&address, &request, DRIVE_SCAN_TIMEOUT)).await
    })
}

/// Gives `node` a blank data drive of `zone_count` zones instead of its own.
fn replace_data_drive(cluster: &mut Cluster, node: NodeId, zone_count: u32) {
    let (index, geometry) = (node.0 as usize, cluster.options.data_geometry);
    cluster.kill_process(index);
    cluster.options.data_geometry.zone_count = zone_count;
    cluster.hosts[index].drives[1] = cluster.create_drive(index, 1);
    cluster.options.data_geometry = geometry;
    cluster.start_node(index);
    cluster.run_for(Duration::from_secs(5));
}

/// Asserts that each of the three holders has replaced its copy since `previous_copies`.
fn assert_copies_replaced(cluster: &mut Cluster, previous_copies: &[(NodeId, ArchiveHeader)]) {
    let latest_header = previous_copies.iter().map(|copy| copy.1).max().unwrap();
    let copies = list_copies(cluster);
    let new_copies = copies.iter().filter(|copy| copy.1 > latest_header);
    assert!(new_copies.count() >= 3, "{copies:?}, {latest_header:?}");
}

#[test]
fn full_holders_replace_their_copies_periodically_and_one_at_a_time() {
    for seed in 0..2 {
        let mut cluster = start_periodic_cluster(seed);
        write_files(&mut cluster, &LENGTHS);
        fill_data_drives(&mut cluster);
        let previous_copies = list_copies(&mut cluster);
        for step in 0..300 {
            cluster.run_for(COPY_PERIOD / 100);
            let copies = list_copies(&mut cluster);
            assert!(copies.len() >= 2, "seed={seed}, step={step}: {copies:?}");
        }
        cluster.run_for(COPY_PERIOD);
        assert_copies_replaced(&mut cluster, &previous_copies);
        assert!(cluster.observer.get_event_count(OVERWRITE_EVENT) >= 3);
        let voters = list_voters(&mut cluster, ROOT_GROUP);
        destroy_metadata_drives(&mut cluster, &voters);
        let plan = recover_group(&mut cluster, ROOT_GROUP, RecoveryOptions::default());
        assert!(matches!(plan.source, Source::Copy(..)), "{plan:?}");
        cluster.run_for(Duration::from_secs(5));
        verify_files(&mut cluster, &LENGTHS);
    }
}

#[test]
fn command_replaces_all_copies_of_a_full_cluster_and_two_always_remain() {
    let mut cluster = start_cluster(2, ClusterOptions::default());
    fill_data_drives(&mut cluster);
    let previous_copies = list_copies(&mut cluster);
    for (node, _) in &previous_copies {
        cluster.hosts[node.0 as usize].drives[1].inject_fault(Fault::Slowdown { factor: 2 });
    }
    let client = cluster.get_auditor().cluster;
    let task = cluster.spawn_task(cluster.get_admin_index(), async move {
        replace_all_copies(&client, &client.get_map()).await
    });
    let mut previous_count = 3;
    while !task.is_finished() {
        // A survey is no snapshot, so it can see the end of one overwrite and the start of the next.
        let copy_count = list_copies(&mut cluster).len();
        assert!(copy_count.max(previous_count) >= 2);
        previous_count = copy_count;
    }
    assert_eq!(cluster.wait_for_task("the copies", task), Ok(Vec::new()));
    assert_copies_replaced(&mut cluster, &previous_copies);
    assert!(cluster.observer.get_event_count(OVERWRITE_EVENT) >= 3);
}

#[test]
fn copy_that_has_outgrown_a_full_node_keeps_its_predecessor_until_deletions_free_its_zones() {
    let mut cluster = start_periodic_cluster(3);
    let file_count = fill_data_drives(&mut cluster);
    create_links(&mut cluster, "later", 2 * LINK_COUNT);
    cluster.run_for(2 * COPY_PERIOD);
    let previous_copies = list_copies(&mut cluster);
    assert_eq!(previous_copies.len(), 3);
    cluster.run_on_client(0, async move |client| {
        for index in 0..file_count / 2 {
            let path = create_path(InodeId::ROOT, format!("data-{index}"));
            remove_path(&client, &path, false).await.unwrap();
        }
    });
    cluster.run_on_admin(async |auditor| purge_trash(&auditor.cluster).await.unwrap());
    cluster.run_for(3 * COPY_PERIOD);
    assert_copies_replaced(&mut cluster, &previous_copies);
}

/// K860.
#[test]
fn copy_that_grows_before_its_overwrite_keeps_its_predecessor() {
    let mut cluster = start_cluster(2, ClusterOptions::default());
    fill_data_drives(&mut cluster);
    let mut previous_copies = list_copies(&mut cluster);
    previous_copies.sort_by_key(|&(node, header)| (header, node));
    // The oldest holder measures its copy, and then waits for the scans of the others.
    for (node, _) in &previous_copies[1..] {
        cluster.hosts[node.0 as usize].drives[1].inject_fault(Fault::Slowdown { factor: 50 });
    }
    let overwrite_count = cluster.observer.get_event_count(OVERWRITE_EVENT);
    let task = call_node(&mut cluster, previous_copies[0].0, RefreshCopies);
    cluster.run_for(Duration::from_secs(1));
    create_links(&mut cluster, "later", 2 * LINK_COUNT);
    assert_eq!(
        cluster.observer.get_event_count(OVERWRITE_EVENT),
        overwrite_count
    );
    let result = cluster.wait_for_task("the copy", task);
    assert_eq!(
        cluster.observer.get_event_count(OVERWRITE_EVENT),
        overwrite_count + 1
    );
    assert!(
        matches!(result, Err(Error::NoEmptyZone { .. })),
        "{result:?}"
    );
    assert!(list_copies(&mut cluster).contains(&previous_copies[0]));
}

/// Expected failure, see journal/bugs/K831-metadata-copies-find-no-zone.md.
#[test]
#[should_panic(expected = "NoEmptyZone")]
fn copies_grow_on_a_full_cluster() {
    let mut cluster = start_cluster(3, ClusterOptions::default());
    fill_data_drives(&mut cluster);
    create_links(&mut cluster, "later", 2 * LINK_COUNT);
    assert_eq!(replace_copies(&mut cluster), Ok(Vec::new()));
}

#[test]
fn drain_of_a_holder_ends_beside_a_holder_without_space() {
    let mut cluster = start_cluster(4, ClusterOptions::default());
    let previous_copies = list_copies(&mut cluster);
    let (full_node, drained_node) = (previous_copies[0].0, previous_copies[1].0);
    replace_data_drive(&mut cluster, full_node, 6);
    let action = AdminAction::SetNodeMode(drained_node, NodeMode::Draining);
    change_cluster(&mut cluster, action);
    create_links(&mut cluster, "later", 1);
    let task = call_node(&mut cluster, drained_node, HandOverCopies);
    assert_eq!(cluster.wait_for_task("the handover", task), Ok(()));

    let full_drives = replace_copies(&mut cluster).unwrap();
    let map = fetch_status(&mut cluster).map;
    let full_nodes = Vec::from_iter(full_drives.iter().map(|drive| map.drives[drive].node));
    assert_eq!(full_nodes, [full_node]);
    let copies = list_copies(&mut cluster);
    let new_copies = copies.iter().filter(|copy| copy.1 > previous_copies[2].1);
    assert_eq!(new_copies.filter(|copy| copy.0 != drained_node).count(), 2);
}

#[test]
fn copy_that_began_before_the_last_change_does_not_count_as_new() {
    let mut cluster = start_cluster(5, ClusterOptions::default());
    let holders = Vec::from_iter(list_copies(&mut cluster).into_iter().map(|copy| copy.0));
    // Only the first has the zones for a copy, and none for a second.
    for (&node, zone_count) in holders.iter().zip([12, 6, 6]) {
        replace_data_drive(&mut cluster, node, zone_count);
    }
    cluster.hosts[holders[0].0 as usize].drives[1].inject_fault(Fault::Slowdown { factor: 5 });
    let earlier_copy = call_node(&mut cluster, holders[0], RefreshCopies);
    cluster.run_for(Duration::from_millis(200));
    create_links(&mut cluster, "later", 1);
    assert!(!earlier_copy.is_finished());
    let result = replace_copies(&mut cluster);
    assert_eq!(list_copies(&mut cluster).len(), 1);
    assert!(
        matches!(result, Err(Error::NoEmptyZone { .. })),
        "{result:?}"
    );
}
