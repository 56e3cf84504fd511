//! The current code reads the clusters that earlier releases wrote. Never regenerate them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use shinglefs_maintenance::{RestoreRequest, fetch_quota_report, restore_path};
use shinglefs_node::NodeOptions;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{DirectoryEntry, FileLock, LockMode};
use shinglefs_protocol::quota::{Amount, QuotaKey, QuotaReport};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_path, list_directory, open_path, read_file};
use shinglefs_sim::stored::{
    ARCHIVE_NAME, MANIFEST_NAME, QUOTA_LIMIT, TRASHED_CONTENT, create_full_shard_options,
    create_manifest, create_options, load_cluster,
};
use shinglefs_sim::{Cluster, ClusterOptions, remove_tree};
use shinglefs_zone::Fault;

use crate::fixture::{verify_files, write_files};
use crate::quotas::limit_bytes;
use crate::trash::restore_name;

fn get_stored_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/format-1")
        .join(name)
}

fn verify_manifest(cluster: &mut Cluster) {
    verify_manifest_in(cluster, &get_stored_path(""));
}

fn verify_manifest_in(cluster: &mut Cluster, directory: &Path) {
    let expected = std::fs::read_to_string(directory.join(MANIFEST_NAME)).unwrap();
    let actual = cluster.run_on_client(0, create_manifest).unwrap();
    assert_eq!(actual, Vec::from_iter(expected.lines()));
}

#[test]
fn stored_cluster_matches_its_manifest_and_accepts_writes() {
    let mut cluster = load_cluster(1, create_options(), &get_stored_path(ARCHIVE_NAME));
    verify_manifest(&mut cluster);
    // The interrupted rename was finished, and no replica was dropped and replaced.
    assert!(cluster.observer.get_event_count("intent finished") > 0);
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(
        report.is_clean() && report.degraded_segment_count == 0,
        "{report:?}"
    );

    // The stored sessions expire, which frees their six unlinked files. Each transfer of
    // leadership restarts their timeout.
    cluster.run_for(4 * SESSION_TIMEOUT);
    assert_eq!(cluster.observer.get_event_count("CreateReplica"), 0);
    verify_manifest(&mut cluster);
    write_files(&mut cluster, &[100, 100_000]);
    verify_files(&mut cluster, &[100, 100_000]);
    let later_report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(later_report.is_clean(), "{later_report:?}");
    assert_eq!(later_report.inode_count, report.inode_count + 2 - 6);
}

#[test]
fn stored_parity_replaces_any_two_adjacent_drives() {
    for first_node in (0..10).step_by(2) {
        let mut cluster = load_cluster(2, create_options(), &get_stored_path(ARCHIVE_NAME));
        for host in &cluster.hosts[first_node..first_node + 2] {
            host.drives[1].inject_fault(Fault::DeadDrive);
        }
        verify_manifest(&mut cluster);
    }
}

#[test]
fn quota_counts_the_stored_files_exactly() {
    let mut cluster = load_cluster(3, create_options(), &get_stored_path(ARCHIVE_NAME));
    let manifest = std::fs::read_to_string(get_stored_path(MANIFEST_NAME)).unwrap();
    let sizes = BTreeMap::from_iter(manifest.lines().filter_map(|line| {
        let find_field = |name| line.split(' ').find_map(|field| field.strip_prefix(name));
        Some((
            find_field("inode=")?,
            find_field("allocated_bytes=").map_or(0, |text| text.parse().unwrap()),
        ))
    }));
    let expected = Amount {
        bytes: sizes.values().sum(),
        inode_count: sizes.len() as u64 + 1,
    };
    limit_bytes(&mut cluster, InodeId(2), u64::MAX);
    assert_eq!(limit_bytes(&mut cluster, InodeId::ROOT, 1), expected);
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    verify_manifest(&mut cluster);
}

#[test]
fn trash_restores_all_stored_files() {
    let mut cluster = load_cluster(4, create_options(), &get_stored_path(ARCHIVE_NAME));
    cluster.run_on_client(0, async |client| {
        remove_tree(&client, InodeId::ROOT).await.unwrap()
    });
    cluster.run_for(4 * SESSION_TIMEOUT);
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).inode_count,
        1
    );
    assert_eq!(restore_name(&mut cluster, None).unwrap().failures, []);
    verify_manifest(&mut cluster);
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
}

/// Returns the directory and the name of the files with `suffix`: on each shard, one from the
/// snapshot and one from the log.
fn list_stored_files(cluster: &mut Cluster, suffix: &str) -> Vec<(InodeId, Bytes)> {
    let entries = cluster.run_on_client(0, async |client| {
        list_directory(&client, InodeId::ROOT).await.unwrap()
    });
    assert_eq!(entries.len(), 3);
    let list_paths = |entry: &DirectoryEntry| {
        ["snapshot", "log"]
            .map(|prefix| create_path(entry.target.inode, format!("{prefix}-{suffix}")))
    };
    entries.iter().flat_map(list_paths).collect()
}

fn count_locked_files(cluster: &mut Cluster) -> usize {
    let paths = list_stored_files(cluster, "locked");
    cluster.run_on_client(0, async |client| {
        let mut locked_count = 0;
        for path in paths {
            let file = open_path(&client, &path).await.unwrap().unwrap();
            let lock = FileLock::for_whole_file(true, 1, LockMode::Shared);
            locked_count += usize::from(file.find_lock_conflict(lock).await.unwrap().is_some());
        }
        locked_count
    })
}

#[test]
fn cluster_of_a4452cf6_keeps_its_files_locks_quotas_and_trash() {
    verify_files_locks_quotas_and_trash("a4452cf6");
}

#[test]
fn cluster_of_7321e86e_keeps_its_files_locks_quotas_and_trash() {
    verify_files_locks_quotas_and_trash("7321e86e");
}

fn verify_files_locks_quotas_and_trash(release: &str) {
    let directory = get_stored_path(release);
    let mut cluster = load_cluster(5, create_options(), &directory.join(ARCHIVE_NAME));
    assert_eq!(count_locked_files(&mut cluster), 6);
    verify_manifest_in(&mut cluster, &directory);
    assert!(cluster.observer.get_event_count("intent finished") > 0);
    cluster.compare_replicas();

    cluster.run_for(4 * SESSION_TIMEOUT);
    assert_eq!(count_locked_files(&mut cluster), 0);
    assert_eq!(cluster.observer.get_event_count("CreateReplica"), 0);
    verify_manifest_in(&mut cluster, &directory);
    let quotas = cluster.run_on_admin(async |auditor| fetch_quota_report(&auditor.cluster).await);
    let QuotaReport { quotas, usage, .. } = quotas.unwrap();
    let limits = Vec::from_iter(quotas.values().map(|quota| quota.limit));
    assert_eq!(limits, [QUOTA_LIMIT; 3]);
    assert_eq!(usage[&QuotaKey::User(1000)].inode_count, 6);

    for path in list_stored_files(&mut cluster, "trashed") {
        let request = RestoreRequest {
            directory: path.0,
            names: vec![path.1.clone()],
            new_name: None,
            max_age: None,
            includes_ambiguous_removals: true,
        };
        (cluster.run_on_admin(async |auditor| restore_path(&auditor.cluster, request).await))
            .unwrap();
        let content = cluster.run_on_client(0, async move |client| read_file(&client, &path).await);
        assert_eq!(content.unwrap(), TRASHED_CONTENT);
    }
    write_files(&mut cluster, &[100, 100_000]);
    verify_files(&mut cluster, &[100, 100_000]);
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(report.is_clean(), "{report:?}");
}

/// The cluster in `directory` lost power with a log that crosses the memory cap 100 times.
fn verify_full_shard(directory: &str) {
    let directory = get_stored_path(directory);
    let adjustments: [fn(&mut NodeOptions); 2] = [
        |_| {},
        // Each replica then writes snapshots during its replay.
        |options| options.replication.snapshot_log_bytes = 8 << 10,
    ];
    for adjust_node_options in adjustments {
        let options = ClusterOptions {
            adjust_node_options,
            ..create_full_shard_options()
        };
        let mut cluster = load_cluster(1, options, &directory.join(ARCHIVE_NAME));
        for _ in 0..2 {
            verify_manifest_in(&mut cluster, &directory);
            let report = cluster.run_on_admin(Auditor::check_filesystem);
            assert_eq!(report.errors, [""; 0]);
            cluster.compare_replicas();
            for node in 0..cluster.options.node_count {
                cluster.cut_power(node);
                cluster.start_node(node);
            }
        }
    }
}

#[test]
fn full_shard_of_8881a29_keeps_its_files() {
    verify_full_shard("full-8881a29");
}

#[test]
fn full_shard_of_2004859_keeps_its_files() {
    verify_full_shard("full-2004859");
}

#[test]
fn full_shard_of_8881a29_that_2004859_continued_keeps_the_files_of_the_latter() {
    verify_full_shard("full-8881a29-2004859");
}

#[test]
fn full_shard_of_15e23cc_keeps_its_files() {
    verify_full_shard("full-15e23cc");
}

#[test]
fn full_shard_of_5349e9c_keeps_its_files() {
    verify_full_shard("full-5349e9c");
}

#[test]
fn full_shard_of_c6e99a02_keeps_its_files() {
    verify_full_shard("full-c6e99a02");
}

#[test]
fn full_shard_of_a4452cf6_keeps_its_files() {
    verify_full_shard("full-a4452cf6");
}

#[test]
fn full_shard_of_7321e86e_keeps_its_files() {
    verify_full_shard("full-7321e86e");
}
