//! Groups that have lost three or five metadata drives.

use std::time::Duration;

use shinglefs_maintenance::{FsckReport, list_segments, purge_trash, repair_namespace};
use shinglefs_protocol::cluster::{AdminAction, ChangeCluster};
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};
use shinglefs_protocol::{
    AllocationId, DriveId, Error, FileError, GroupId, InodeId, Result, SegmentId, ShardId, ZoneId,
};
use shinglefs_recovery::{
    GroupPlan, RecoveryOptions, Source, Survey, check_accepted_loss, export_metadata,
    plan_recovery, record_displayed_plans, restore_groups,
};
use shinglefs_sim::files::{
    create_directory_on, create_path, describe_inode, find_inode, list_directory, read_file,
    remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{get_path, list_live_segments, verify_file, verify_files, write_files};
use crate::metadata_drives::{ROOT_GROUP, fetch_status, list_voters};

const COPY_PERIOD: Duration = Duration::from_secs(100);
const LENGTHS: [usize; 2] = [1000, 300_000];
const BULK_LENGTH: usize = 12 << 20;

fn start_cluster(seed: u64) -> Cluster {
    let options = ClusterOptions {
        adjust_node_options: |options| options.metadata_copy_period = COPY_PERIOD,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &LENGTHS);
    cluster
}

/// Restarts all nodes, those in `nodes` with blank metadata drives.
pub fn destroy_metadata_drives(cluster: &mut Cluster, nodes: &[usize]) {
    for node in 0..cluster.options.node_count {
        cluster.cut_power(node);
        if nodes.contains(&node) {
            cluster.hosts[node].drives[0] = cluster.create_drive(node, 0);
        }
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(5));
}

pub fn collect_survey(cluster: &mut Cluster) -> Survey {
    let id = cluster.get_parameters().cluster;
    cluster.run_on_admin(async move |auditor| {
        let seeds = (auditor.cluster.get_map().nodes.values())
            .map(|node| node.address.clone())
            .collect();
        Survey::collect(auditor.cluster.rpc().clone(), id, seeds).await
    })
}

/// Does what `shinglefs metadata recover --accept-loss` does.
fn recover_groups(cluster: &mut Cluster, options: RecoveryOptions) -> Result<Vec<GroupPlan>> {
    let mut survey = collect_survey(cluster);
    cluster.run_on_admin(async move |auditor| {
        let plans = plan_recovery(&mut survey, &options).await?;
        restore_groups(&survey, &plans, auditor.cluster.environment()).await?;
        repair_namespace(&auditor.cluster, &|_| Ok(()), &|_, _| {
            Box::pin(async { Err(FileError::NoSpace.into()) })
        })
        .await
        .map(|_| plans)
    })
}

pub fn recover_group(cluster: &mut Cluster, group: GroupId, options: RecoveryOptions) -> GroupPlan {
    let plans = recover_groups(cluster, options).unwrap();
    plans.into_iter().find(|plan| plan.group == group).unwrap()
}

pub fn export_groups(cluster: &mut Cluster, parent: &tempfile::TempDir) -> RecoveryOptions {
    let directory = parent.path().join("export");
    let export_directory = Some(directory.clone());
    cluster.run_on_admin(async move |auditor| {
        export_metadata(&auditor.cluster, &directory).await.unwrap()
    });
    RecoveryOptions {
        export_directory,
        ..RecoveryOptions::default()
    }
}

/// Damages every zone of the first `max_count` nodes that have a copy of `group`.
fn damage_copies(cluster: &mut Cluster, group: GroupId, max_count: usize) {
    let copies = collect_survey(cluster).list_copies(group);
    for (node, _) in copies.into_iter().take(max_count) {
        let drive = &cluster.hosts[node.0 as usize].drives[1];
        for zone in 1..cluster.options.data_geometry.zone_count {
            drive.damage_written_block(ZoneId(zone), 2, Some(9));
        }
    }
}

pub fn change_cluster(cluster: &mut Cluster, action: AdminAction) {
    let request = ChangeCluster {
        action,
        is_dry_run: false,
    };
    cluster.run_on_admin(async move |auditor| {
        auditor.cluster.call_map_leader(&request).await.unwrap()
    });
}

fn check_filesystem(cluster: &mut Cluster) -> FsckReport {
    cluster.run_on_admin(|auditor| auditor.check_filesystem())
}

fn verify_recovered_cluster(cluster: &mut Cluster) {
    write_files(cluster, &[200_000]);
    verify_files(cluster, &[LENGTHS[0], LENGTHS[1], 200_000]);
    cluster.run_on_admin(|auditor| auditor.wait_until_repaired());
    let report = check_filesystem(cluster);
    assert!(report.is_clean(), "{report:?}");
}

#[test]
fn two_surviving_replicas_recover_a_shard_or_the_map() {
    for group in [ROOT_GROUP, GroupId::ClusterMap] {
        let mut cluster = start_cluster(1);
        assert!(
            recover_groups(&mut cluster, RecoveryOptions::default())
                .unwrap()
                .is_empty()
        );
        let voters = list_voters(&mut cluster, group);
        destroy_metadata_drives(&mut cluster, &voters[..3]);
        let plan = recover_group(&mut cluster, group, RecoveryOptions::default());
        assert!(matches!(plan.source, Source::Replica(..)), "{plan:?}");
        verify_recovered_cluster(&mut cluster);
    }
}

#[test]
fn silent_voters_must_be_named_as_destroyed_and_rejoin_if_they_return() {
    for group in [ROOT_GROUP, GroupId::ClusterMap] {
        let mut cluster = start_cluster(2);
        let voters = list_voters(&mut cluster, group);
        let mut options = RecoveryOptions::default();
        voters[..3].iter().for_each(|&node| cluster.cut_power(node));
        for node in &voters[..3] {
            let error = recover_groups(&mut cluster, options.clone()).unwrap_err();
            assert!(
                error.to_string().contains(&format!("node-{node}:1")),
                "{error}"
            );
            options
                .destroyed_addresses
                .push(format!("node-{node}:1").into());
        }
        recover_group(&mut cluster, group, options);
        // A request that is resent in the ended session would be in doubt (I11).
        cluster.run_for(Duration::from_secs(5));
        write_files(&mut cluster, &[5000]);
        voters[..3]
            .iter()
            .for_each(|&node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(collect_survey(&mut cluster).list_replicas(group).len(), 5);
        verify_files(&mut cluster, &[5000]);
        verify_recovered_cluster(&mut cluster);
    }
}

#[test]
fn power_cut_that_destroys_two_voters_waits_for_a_recovery() {
    for group in [ROOT_GROUP, GroupId::ClusterMap] {
        let mut cluster = start_cluster(4);
        let voters = list_voters(&mut cluster, group);
        let mut options = RecoveryOptions::default();
        for node in 0..cluster.options.node_count {
            cluster.cut_power(node);
            match voters[..2].contains(&node) {
                true => (options.destroyed_addresses).push(format!("node-{node}:1").into()),
                false => cluster.start_node(node),
            }
        }
        cluster.run_for(Duration::from_secs(20));
        let plan = recover_group(&mut cluster, group, options);
        assert!(matches!(plan.source, Source::Replica(..)), "{plan:?}");
        cluster.run_for(Duration::from_secs(5));
        verify_files(&mut cluster, &LENGTHS);
        voters[..2]
            .iter()
            .for_each(|&node| cluster.start_node(node));
        verify_recovered_cluster(&mut cluster);
    }
}

#[test]
fn periodic_copies_recover_a_shard_the_map_or_every_group() {
    for group in [Some(ROOT_GROUP), Some(GroupId::ClusterMap), None] {
        let mut cluster = start_cluster(3);
        // The copy of the root's shard takes two zones.
        cluster.run_on_client(0, async |client| {
            for index in 0..150 {
                let inode = describe_inode(&create_path(InodeId::ROOT, format!("link-{index}")));
                client
                    .create_symlink(inode, vec![b'a'; 4000].into())
                    .await
                    .unwrap();
            }
        });
        // Reconciliation has seen the copies by then.
        cluster.run_for(COPY_PERIOD * 3 / 2);
        let nodes = group.map_or(Vec::from_iter(0..12), |group| {
            list_voters(&mut cluster, group)
        });
        destroy_metadata_drives(&mut cluster, &nodes);
        let plan = recover_group(
            &mut cluster,
            group.unwrap_or(ROOT_GROUP),
            RecoveryOptions::default(),
        );
        assert!(matches!(plan.source, Source::Copy(..)), "{plan:?}");
        verify_recovered_cluster(&mut cluster);
    }
}

#[test]
fn new_cluster_has_a_copy_of_each_group_at_once() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    cluster.run_for(Duration::from_secs(3));
    let survey = collect_survey(&mut cluster);
    assert_eq!(survey.list_groups().len(), 3);
    for group in survey.list_groups() {
        assert!(!survey.list_copies(group).is_empty(), "{group}");
    }
}

/// Returns the export of a file that the cleaner has since moved, and the segment that it refers to.
fn export_staged_file(
    cluster: &mut Cluster,
    parent: &tempfile::TempDir,
) -> (RecoveryOptions, SegmentId) {
    write_files(cluster, &[1000]);
    let options = export_groups(cluster, parent);
    let staged_id = list_live_segments(cluster)[0].layout.id;
    cluster.run_for(Duration::from_secs(90));
    assert_ne!(list_live_segments(cluster)[0].layout.id, staged_id);
    (options, staged_id)
}

#[test]
fn recovery_returns_a_staged_file_that_the_cleaner_has_moved() {
    let (mut cluster, parent) = (
        Cluster::start(2, ClusterOptions::default()),
        tempfile::tempdir().unwrap(),
    );
    let (options, _) = export_staged_file(&mut cluster, &parent);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    destroy_metadata_drives(&mut cluster, &voters);
    let plan = recover_group(&mut cluster, ROOT_GROUP, options);
    assert!(matches!(plan.source, Source::File(..)), "{plan:?}");
    cluster.run_for(Duration::from_secs(5));
    verify_files(&mut cluster, &[1000]);
    assert!(check_filesystem(&mut cluster).is_clean());
}

#[test]
fn pinned_segment_is_freed_after_the_copies_are_replaced() {
    let options = ClusterOptions {
        adjust_node_options: |options| options.metadata_copy_period = COPY_PERIOD,
        ..ClusterOptions::default()
    };
    let (mut cluster, parent) = (Cluster::start(3, options), tempfile::tempdir().unwrap());
    let (_, staged_id) = export_staged_file(&mut cluster, &parent);
    for expected in [true, false] {
        let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
        assert_eq!(
            segments
                .iter()
                .any(|segment| segment.layout.id == staged_id),
            expected
        );
        cluster.run_for(3 * COPY_PERIOD * u32::from(expected));
    }
}

#[test]
fn each_group_keeps_three_copies_off_its_voters_and_a_damaged_one_is_skipped() {
    let mut cluster = start_cluster(4);
    cluster.run_for(2 * COPY_PERIOD + Duration::from_secs(5));
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let copies = collect_survey(&mut cluster).list_copies(ROOT_GROUP);
    let holders = Vec::from_iter(copies.iter().map(|(node, _)| node.0 as usize));
    assert!(
        holders.len() == 3 && !holders.iter().any(|node| voters.contains(node)),
        "{copies:?}"
    );
    damage_copies(&mut cluster, ROOT_GROUP, 2);
    destroy_metadata_drives(&mut cluster, &voters);
    let plan = recover_group(&mut cluster, ROOT_GROUP, RecoveryOptions::default());
    assert_eq!(plan.source, Source::Copy(copies[2].0, copies[2].1));
    verify_files(&mut cluster, &LENGTHS);
}

#[test]
fn stale_extents_of_an_export_fail_and_are_listed_and_no_id_recurs() {
    const DELETED_LENGTH: usize = 12 << 20;
    let mut cluster = start_cluster(5);
    write_files(&mut cluster, &[DELETED_LENGTH]);
    let parent = tempfile::tempdir().unwrap();
    let options = export_groups(&mut cluster, &parent);
    cluster.run_on_client(0, async |client| {
        remove_path(&client, &get_path(DELETED_LENGTH), false)
            .await
            .unwrap()
    });
    cluster.run_on_admin(async |auditor| purge_trash(&auditor.cluster).await.unwrap());
    cluster.run_for(Duration::from_secs(20));
    let mut ids = Vec::new();
    for length_bytes in [5 << 20, 6 << 20, 7 << 20] {
        write_files(&mut cluster, &[length_bytes]);
        verify_files(&mut cluster, &[length_bytes]);
        let inode = cluster.run_on_client(0, async move |client| {
            find_inode(&client, &get_path(length_bytes)).await
        });
        let segments = cluster
            .run_on_admin(async |auditor| list_segments(&auditor.cluster, ShardId::ROOT).await);
        ids.push((
            inode.unwrap(),
            AllocationId(segments.unwrap().pop().unwrap().layout.id.0).term(),
        ));
        cluster.run_for(Duration::from_secs(5));
        let voters = list_voters(&mut cluster, ROOT_GROUP);
        destroy_metadata_drives(&mut cluster, &voters);
        let plan = recover_group(&mut cluster, ROOT_GROUP, options.clone());
        assert!(matches!(plan.source, Source::File(..)), "{plan:?}");
        assert_eq!(
            verify_file(&mut cluster, length_bytes),
            Err(FileError::NotFound.into())
        );
    }
    assert!(
        ids.is_sorted_by(|earlier, later| earlier.0 < later.0 && earlier.1 < later.1),
        "{ids:?}"
    );

    let lost_paths = check_filesystem(&mut cluster).lost_paths;
    assert!(
        lost_paths.contains(&format!("/{DELETED_LENGTH}")),
        "{lost_paths:?}"
    );
    for length_bytes in [LENGTHS[0], LENGTHS[1], DELETED_LENGTH] {
        let result = verify_file(&mut cluster, length_bytes);
        assert!(
            !matches!(result, Err(Error::File(_))),
            "{result:?} is not EIO"
        );
        assert_eq!(
            result.is_err(),
            lost_paths.contains(&format!("/{length_bytes}"))
        );
        cluster.run_on_client(0, async move |client| {
            remove_path(&client, &get_path(length_bytes), false)
                .await
                .unwrap()
        });
    }
    cluster.run_for(Duration::from_secs(20));
    write_files(&mut cluster, &LENGTHS);
    verify_recovered_cluster(&mut cluster);
}

#[test]
fn map_of_an_export_gains_the_shards_that_were_added_later() {
    let mut cluster = start_cluster(6);
    let parent = tempfile::tempdir().unwrap();
    let options = export_groups(&mut cluster, &parent);
    change_cluster(&mut cluster, AdminAction::SetShardCount(3));
    let path = cluster.run_on_client(0, async |client| {
        let directory = create_directory_on(&client, &create_path(InodeId::ROOT, "new"), 2).await;
        let path = create_path(directory, "file");
        write_file(&client, &path, b"content")
            .await
            .map(|()| path)
            .unwrap()
    });
    let voters = list_voters(&mut cluster, GroupId::ClusterMap);
    destroy_metadata_drives(&mut cluster, &voters);
    recover_group(&mut cluster, GroupId::ClusterMap, options);
    assert_eq!(fetch_status(&mut cluster).map.shards.len(), 3);
    let content = cluster.run_on_client(1, async move |client| read_file(&client, &path).await);
    assert_eq!(content.unwrap(), b"content");
    verify_recovered_cluster(&mut cluster);
}

#[test]
fn shards_agree_again_after_one_has_lost_changes_that_span_both() {
    for (shard, has_export) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut cluster = start_cluster(7);
        let [local, remote] = cluster.run_on_client(0, async |client| {
            let local = create_directory_on(&client, &create_path(InodeId::ROOT, "local"), 0).await;
            let remote =
                create_directory_on(&client, &create_path(InodeId::ROOT, "remote"), 1).await;
            for name in ["moved", "removed"] {
                create_directory_on(&client, &create_path(InodeId::ROOT, name), 1).await;
            }
            write_file(&client, &create_path(local, "linked"), b"content")
                .await
                .unwrap();
            [local, remote]
        });
        let parent = tempfile::tempdir().unwrap();
        let mut options = export_groups(&mut cluster, &parent);
        let added = cluster.run_on_client(0, async move |client| {
            let rename = RenameEntry {
                source_parent: InodeId::ROOT,
                source_name: "moved".into(),
                target_parent: remote,
                target_name: "moved".into(),
                mode: RenameMode::NoReplace,
            };
            client.rename_entry(rename).await.unwrap();
            remove_path(&client, &create_path(InodeId::ROOT, "removed"), true)
                .await
                .unwrap();
            let inode = find_inode(&client, &create_path(local, "linked"))
                .await
                .unwrap()
                .unwrap();
            client
                .create_link(CreateLink {
                    inode,
                    parent: remote,
                    name: "link".into(),
                })
                .await
                .unwrap();
            create_directory_on(&client, &create_path(InodeId::ROOT, "added"), 1).await
        });
        let group = GroupId::Shard(ShardId(shard));
        let voters = list_voters(&mut cluster, group);
        destroy_metadata_drives(&mut cluster, &voters);
        if !has_export {
            damage_copies(&mut cluster, group, usize::MAX);
            options.export_directory = None;
            assert!(recover_groups(&mut cluster, options.clone()).is_err());
            options.is_empty_shard_allowed = true;
        }
        recover_group(&mut cluster, group, options);
        let errors = check_filesystem(&mut cluster).errors;
        assert!(
            !errors.iter().any(|error| error.starts_with("inode")),
            "{errors:?}"
        );
        let adopted_entries = cluster.run_on_client(1, async |client| {
            let entries = list_directory(&client, InodeId::ROOT).await.unwrap();
            let entry = entries
                .iter()
                .find(|entry| entry.name.starts_with(b"lost+found"))?;
            list_directory(&client, entry.target.inode).await.ok()
        });
        let is_adopted = adopted_entries
            .iter()
            .flatten()
            .any(|entry| entry.target.inode == added);
        assert_eq!(is_adopted, shard == 0);
    }
}

#[test]
fn connection_resets_never_discard_a_surviving_replica() {
    let mut cluster = start_cluster(8);
    cluster.run_for(COPY_PERIOD * 3 / 2);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    destroy_metadata_drives(&mut cluster, &voters[..3]);
    for (fault_seconds, is_success_expected) in [(3, true), (120, false)] {
        let mut survey = collect_survey(&mut cluster);
        let task = cluster.spawn_task(cluster.get_admin_index(), async move {
            plan_recovery(&mut survey, &RecoveryOptions::default()).await
        });
        let end_ms = cluster.observer.get_time_ms() + fault_seconds * 1000;
        while cluster.observer.get_time_ms() < end_ms && !task.is_finished() {
            for &node in &voters[3..] {
                cluster.network.reset_connections(&cluster.hosts[node].name);
            }
            cluster.run_step();
        }
        let result = cluster.wait_for_task("the plan", task);
        assert_eq!(result.is_ok(), is_success_expected, "{result:?}");
        for plan in result.unwrap_or_default() {
            assert!(matches!(plan.source, Source::Replica(..)), "{plan:?}");
        }
        cluster.run_for(Duration::from_secs(5));
    }
}

#[test]
fn loss_above_the_displayed_plan_is_refused() {
    let mut cluster = start_cluster(9);
    cluster.run_for(COPY_PERIOD * 3 / 2);
    write_files(&mut cluster, &[5000]);
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let check_and_display_plan = |cluster: &mut Cluster| {
        let mut survey = collect_survey(cluster);
        cluster.run_on_admin(async move |_| {
            let options = RecoveryOptions::default();
            let plans = plan_recovery(&mut survey, &options).await.unwrap();
            record_displayed_plans(&survey, &plans).await.unwrap();
            check_accepted_loss(&survey, &plans)
        })
    };
    // This plan restores no group, and outlives the restart of all nodes.
    check_and_display_plan(&mut cluster).unwrap();
    destroy_metadata_drives(&mut cluster, &voters[..3]);
    let error = check_and_display_plan(&mut cluster).unwrap_err();
    assert!(error.to_string().contains("would lose more"), "{error}");
    check_and_display_plan(&mut cluster).unwrap();
    for &node in &voters[3..] {
        cluster.hosts[node].drives[0].inject_fault(Fault::DeadDrive);
    }
    cluster.run_for(Duration::from_secs(15));
    let error = check_and_display_plan(&mut cluster).unwrap_err();
    assert!(error.to_string().contains("would lose more"), "{error}");
    check_and_display_plan(&mut cluster).unwrap();
}

/// Returns the cluster, an export that the cleaner does not outdate, and the drives of a live segment.
fn start_exported_cluster(
    seed: u64,
    parent: &tempfile::TempDir,
) -> (Cluster, RecoveryOptions, Vec<DriveId>) {
    let options = ClusterOptions {
        data_drives_per_node: 2,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    write_files(&mut cluster, &[BULK_LENGTH]);
    // A restart seals the segments.
    destroy_metadata_drives(&mut cluster, &[]);
    cluster.run_for(Duration::from_secs(90));
    let options = export_groups(&mut cluster, parent);
    let segments = list_live_segments(&mut cluster);
    (cluster, options, segments[0].layout.list_drives().collect())
}

fn recover_root_shard_without_loss(cluster: &mut Cluster, options: RecoveryOptions) {
    let voters = list_voters(cluster, ROOT_GROUP);
    for &node in &voters {
        cluster.cut_power(node);
    }
    for &node in &voters {
        cluster.hosts[node].drives[0] = cluster.create_drive(node, 0);
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(5));
    recover_group(cluster, ROOT_GROUP, options);
    cluster.run_for(Duration::from_secs(60));
    verify_files(cluster, &[BULK_LENGTH]);
    let report = check_filesystem(cluster);
    assert!(
        report.is_clean() && report.degraded_segment_count == 0,
        "{report:?}"
    );
}

#[test]
fn columns_that_moved_after_an_export_are_found() {
    let parent = tempfile::tempdir().unwrap();
    let (mut cluster, options, drives) = start_exported_cluster(10, &parent);
    for &drive in &drives[..4] {
        change_cluster(&mut cluster, AdminAction::SetDriveDraining(drive, true));
    }
    cluster.run_for(Duration::from_secs(60));
    for segment in list_live_segments(&mut cluster) {
        assert!(
            segment
                .layout
                .list_drives()
                .all(|drive| !drives[..4].contains(&drive))
        );
    }
    recover_root_shard_without_loss(&mut cluster, options);
}

#[test]
fn moved_columns_of_drives_that_return_during_the_restore_are_found() {
    let parent = tempfile::tempdir().unwrap();
    let (mut cluster, options, drives) = start_exported_cluster(10, &parent);
    for &drive in &drives[..3] {
        change_cluster(&mut cluster, AdminAction::SetDriveDraining(drive, true));
    }
    cluster.run_for(Duration::from_secs(60));
    let columns = list_live_segments(&mut cluster)[0].layout.columns.clone();
    let absent_drives = Vec::from_iter(columns[..3].iter().flat_map(|&location| {
        let node = cluster.get_auditor().get_node_index(location);
        cluster.hosts[node].drives[1..].to_vec()
    }));
    let voters = list_voters(&mut cluster, ROOT_GROUP);
    let map_voters = list_voters(&mut cluster, GroupId::ClusterMap);
    for drive in &absent_drives {
        drive.inject_fault(Fault::DeadDrive);
    }
    // Otherwise the rebuild of the last column can precede its drive's offer.
    cluster.options.repair_bytes_per_second = Some(100);
    destroy_metadata_drives(&mut cluster, &voters);
    let mut survey = collect_survey(&mut cluster);
    absent_drives.iter().for_each(|drive| drive.clear_faults());
    cluster.run_for(Duration::from_secs(15));
    cluster.run_on_admin(async move |auditor| {
        let plans = plan_recovery(&mut survey, &options).await.unwrap();
        assert!(!survey.list_absent_drives(&plans).is_empty());
        let environment = auditor.cluster.environment();
        restore_groups(&survey, &plans, environment).await.unwrap();
    });
    // The shard then has a leader before the map records the restore.
    for (index, &node) in map_voters.iter().enumerate() {
        for &peer in &map_voters[..index] {
            (cluster.network).partition_hosts(&cluster.hosts[node].name, &cluster.hosts[peer].name);
        }
    }
    cluster.run_for(Duration::from_secs(20));
    cluster.network.heal_partitions();
    cluster.run_for(Duration::from_secs(80));
    verify_files(&mut cluster, &[BULK_LENGTH]);
    // A rebuild would hide the reset of one or two columns.
    let layout = &list_live_segments(&mut cluster)[0].layout;
    assert_eq!(layout.columns[..3], columns[..3]);
}

#[test]
fn columns_of_a_removed_drive_are_rebuilt() {
    let parent = tempfile::tempdir().unwrap();
    let (mut cluster, options, _) = start_exported_cluster(11, &parent);
    let replace_first_drive = |cluster: &mut Cluster| {
        let location = list_live_segments(cluster)[0].layout.columns[0];
        let node = cluster.get_auditor().get_node_index(location);
        cluster.cut_power(node);
        for index in [1, 2] {
            cluster.hosts[node].drives[index] = cluster.create_drive(node, index);
        }
        cluster.start_node(node);
        location.drive
    };
    let drive = replace_first_drive(&mut cluster);
    cluster.run_for(Duration::from_secs(60));
    change_cluster(&mut cluster, AdminAction::RemoveDrive(drive));
    // The rebuilt column is lost too, so the recovery cannot find it.
    replace_first_drive(&mut cluster);
    recover_root_shard_without_loss(&mut cluster, options);
}

#[test]
fn whole_group_from_before_a_recovery_deletes_itself() {
    for (group, is_restarted) in [
        (ROOT_GROUP, true),
        (ROOT_GROUP, false),
        (GroupId::ClusterMap, true),
        (GroupId::ClusterMap, false),
    ] {
        let mut cluster = start_cluster(12);
        cluster.run_for(COPY_PERIOD * 3 / 2);
        let voters = list_voters(&mut cluster, group);
        let status = fetch_status(&mut cluster);
        let mut options = RecoveryOptions::default();
        for &node in &voters {
            cluster.set_paused(node, true);
            options
                .destroyed_addresses
                .push(format!("node-{node}:1").into());
        }
        recover_group(&mut cluster, group, options);
        cluster.run_for(Duration::from_secs(10));
        write_files(&mut cluster, &[5000]);
        for &node in &voters {
            cluster.set_paused(node, false);
            if is_restarted {
                cluster.cut_power(node);
                cluster.start_node(node);
            }
        }
        cluster.run_for(Duration::from_secs(10));
        let survey = collect_survey(&mut cluster);
        let term = status
            .groups
            .iter()
            .find(|report| report.group == group)
            .unwrap()
            .term;
        for replica in survey.list_replicas(group) {
            assert!(replica.term > term + 4096, "{replica:?}");
        }
        verify_files(&mut cluster, &[5000]);
        verify_recovered_cluster(&mut cluster);
    }
}
