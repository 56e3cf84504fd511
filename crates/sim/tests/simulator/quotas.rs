//! Quotas of trees that span shards.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_maintenance::{change_quota, repair_namespace};
use shinglefs_protocol::file::{
    CreateLink, EntryTarget, FileKind, MAX_EXTENT_COUNT, RenameEntry, RenameMode, SetAttributes,
};
use shinglefs_protocol::maintenance::{NamespaceRepair, RepairNamespace};
use shinglefs_protocol::quota::{Amount, ChangeQuota, QuotaChange, QuotaSubject};
use shinglefs_protocol::{Error, FileError, GroupId, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{
    create_directory_on, create_path, describe_inode, find_inode, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions, set_tree_quota};

use crate::metadata_drives::{ROOT_GROUP, list_voters};

pub const EXCEEDED: Result<()> = Err(Error::File(FileError::QuotaExceeded));

/// Returns a directory on each of three shards, each inside the previous one.
pub fn start_cluster(seed: u64) -> (Cluster, [InodeId; 3]) {
    let mut cluster = Cluster::start(
        seed,
        ClusterOptions {
            shard_count: 3,
            ..ClusterOptions::default()
        },
    );
    let directories = cluster.run_on_client(0, async |client| {
        let mut directories = vec![InodeId::ROOT];
        for shard in 0..3 {
            let path = create_path(directories[usize::from(shard)], "directory");
            directories.push(create_directory_on(&client, &path, shard).await);
        }
        directories[1..].try_into().unwrap()
    });
    (cluster, directories)
}

pub fn limit_bytes(cluster: &mut Cluster, directory: InodeId, bytes: u64) -> Amount {
    let limit = Amount {
        bytes,
        ..Amount::UNLIMITED
    };
    cluster.run_on_admin(async move |auditor| {
        set_tree_quota(&auditor.cluster, directory, limit)
            .await
            .unwrap()
    })
}

/// Returns after the other shards have learned of the write.
pub fn write_bytes(cluster: &mut Cluster, directory: InodeId, length_bytes: usize) -> Result<()> {
    let path = create_path(directory, length_bytes);
    let result = cluster.run_on_client(0, async move |client| {
        write_file(&client, &path, &vec![1; length_bytes]).await
    });
    cluster.run_for(Duration::from_millis(300));
    result
}

#[test]
fn nested_quotas_hold_across_shards_and_failovers() {
    for is_outer_first in [false, true] {
        let (mut cluster, [outer, middle, inner]) = start_cluster(1);
        write_bytes(&mut cluster, inner, 300).unwrap();
        let mut quotas = [(inner, 500, 2), (outer, 1000, 4)];
        quotas.rotate_left(is_outer_first.into());
        for (directory, limit, inode_count) in quotas {
            assert_eq!(
                limit_bytes(&mut cluster, directory, limit),
                Amount {
                    bytes: 300,
                    inode_count
                }
            );
        }
        assert_eq!(write_bytes(&mut cluster, inner, 201), EXCEEDED);
        write_bytes(&mut cluster, middle, 600).unwrap();
        let leader = list_voters(&mut cluster, ROOT_GROUP)[0];
        cluster.start_node(leader);
        for directory in [outer, middle, inner] {
            assert_eq!(write_bytes(&mut cluster, directory, 101), EXCEEDED);
        }
        write_bytes(&mut cluster, InodeId::ROOT, 5000).unwrap();
        cluster.run_on_client(1, async move |client| {
            remove_path(&client, &create_path(middle, 600), false)
                .await
                .unwrap()
        });
        cluster.run_for(Duration::from_secs(3));
        write_bytes(&mut cluster, outer, 700).unwrap();
        (0..cluster.options.node_count).for_each(|node| cluster.start_node(node));
        assert_eq!(write_bytes(&mut cluster, inner, 1), EXCEEDED);
        assert_eq!(
            cluster.run_on_admin(Auditor::check_filesystem).errors,
            [""; 0]
        );
    }
}

async fn link_and_rename(
    client: Client,
    source_parent: InodeId,
    parent: InodeId,
) -> [Result<()>; 2] {
    let source = create_path(source_parent, 1);
    let inode = find_inode(&client, &source).await.unwrap().unwrap();
    let link = CreateLink {
        parent,
        name: "link".into(),
        inode,
    };
    let rename = RenameEntry {
        source_parent,
        source_name: source.1.clone(),
        target_parent: parent,
        target_name: source.1,
        mode: RenameMode::Replace,
    };
    [
        client.create_link(link).await.map(drop),
        client.rename_entry(rename).await,
    ]
}

#[test]
fn links_and_renames_cross_shards_but_not_quota_trees() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(2);
    limit_bytes(&mut cluster, middle, 1000);
    write_bytes(&mut cluster, inner, 1).unwrap();
    write_bytes(&mut cluster, outer, 1).unwrap();
    let refusal = Err(FileError::CrossesQuotaTrees);
    for (source, target, expected) in [
        (inner, outer, refusal),
        (outer, middle, refusal),
        (inner, middle, Ok(())),
    ] {
        let results = cluster.run_on_client(0, |client| link_and_rename(client, source, target));
        assert_eq!(
            results,
            [expected; 2].map(|result| result.map_err(Error::File))
        );
    }
    assert_eq!(
        limit_bytes(&mut cluster, middle, 1000),
        Amount {
            bytes: 1,
            inode_count: 3
        }
    );
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
}

#[test]
fn buffered_write_of_an_unlinked_file_counts() {
    let (mut cluster, [directory, ..]) = start_cluster(3);
    limit_bytes(&mut cluster, directory, 1000);
    cluster.run_on_client(0, async move |client| {
        let mut files = Vec::new();
        for _ in 0..2 {
            let new_inode = describe_inode(&create_path(directory, ""));
            files.push(
                client
                    .create_file(new_inode, Access::ReadWrite)
                    .await
                    .unwrap(),
            );
        }
        for (file, expected) in files.iter().zip([Ok(()), EXCEEDED]) {
            assert_eq!(file.write(WritePosition::At(0), &[1; 600]).await, expected);
        }
        for file in files {
            let truncation = SetAttributes {
                inode: file.get_cached_attributes().inode,
                size_bytes: Some(0),
                ..SetAttributes::default()
            };
            client.set_attributes(truncation).await.unwrap();
        }
    });
    write_bytes(&mut cluster, directory, 1000).unwrap();
}

pub fn set_limit(cluster: &mut Cluster, directory: InodeId, bytes: u64, inode_count: u64) {
    let limit = Amount { bytes, inode_count };
    cluster
        .run_on_admin(async move |auditor| set_tree_quota(&auditor.cluster, directory, limit).await)
        .unwrap();
}

pub async fn create_file(client: &Client, parent: InodeId, name: &str) -> File {
    let new_inode = describe_inode(&create_path(parent, name));
    (client.create_file(new_inode, Access::ReadWrite).await).unwrap()
}

async fn link_file(
    client: &Client,
    file: &File,
    parent: InodeId,
    name: &'static str,
) -> Result<()> {
    let (inode, name) = (file.get_cached_attributes().inode, name.into());
    (client
        .create_link(CreateLink {
            parent,
            name,
            inode,
        })
        .await)
        .map(drop)
}

#[test]
fn quota_that_another_shard_has_just_freed_is_available() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(4);
    for inode_count in [u64::MAX, 4] {
        set_limit(&mut cluster, outer, 1000, inode_count);
        write_bytes(&mut cluster, middle, 1000).unwrap();
        cluster
            .run_on_client(0, async move |client| {
                remove_path(&client, &create_path(middle, 1000), false).await?;
                write_file(&client, &create_path(inner, 1000), &[1; 1000]).await?;
                remove_path(&client, &create_path(inner, 1000), false).await
            })
            .unwrap();
    }
    // This file's credit is from before the other one, which recalls it.
    limit_bytes(&mut cluster, outer, 1000);
    let file = cluster.run_on_client(0, async move |client| {
        create_file(&client, inner, "file").await
    });
    write_bytes(&mut cluster, middle, 1000).unwrap();
    cluster
        .run_on_client(0, async move |client| {
            remove_path(&client, &create_path(middle, 1000), false).await?;
            file.write(WritePosition::At(0), &[1; 1000]).await?;
            file.close().await
        })
        .unwrap();
}

#[test]
fn quota_of_a_closed_unnamed_file_is_available() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(4);
    for inode_count in [u64::MAX, 4] {
        set_limit(&mut cluster, outer, 1000, inode_count);
        cluster.run_on_client(0, async move |client| {
            for (parent, name) in [(middle, ""), (middle, "file"), (inner, ""), (middle, "")] {
                let file = create_file(&client, parent, name).await;
                if !name.is_empty() {
                    let path = create_path(parent, name);
                    remove_path(&client, &path, false).await.unwrap();
                }
                file.write(WritePosition::At(0), &[1; 1000]).await.unwrap();
                file.close().await.unwrap();
            }
        });
    }
}

#[test]
fn small_usage_of_another_shard_counts() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(5);
    limit_bytes(&mut cluster, outer, 1000);
    write_bytes(&mut cluster, middle, 1).unwrap();
    assert_eq!(write_bytes(&mut cluster, inner, 1000), EXCEEDED);
}

#[test]
fn overwrite_of_several_extent_pages_needs_no_quota() {
    const SIZE_BYTES: usize = MAX_EXTENT_COUNT + 100;
    let (mut cluster, [directory, ..]) = start_cluster(6);
    limit_bytes(&mut cluster, directory, SIZE_BYTES as u64);
    cluster
        .run_on_client(0, async move |client| {
            let file = create_file(&client, directory, "file").await;
            for offset in (0..SIZE_BYTES as u64).rev() {
                file.write(WritePosition::At(offset), &[1]).await?;
                if offset % 1000 == 0 {
                    file.flush().await?;
                }
            }
            file.write(WritePosition::At(0), &[2; SIZE_BYTES]).await?;
            file.close().await
        })
        .unwrap();
}

#[test]
fn unnamed_files_join_a_later_tree_and_keep_its_inode_limit() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(7);
    let early_file =
        cluster.run_on_client(0, async move |client| create_file(&client, inner, "").await);
    set_limit(&mut cluster, outer, u64::MAX, 4);
    cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, inner, "").await;
        let new_inode = describe_inode(&create_path(middle, ""));
        let creation = client.create_file(new_inode, Access::ReadWrite).await;
        assert_eq!(creation.map(drop), EXCEEDED);
        assert_eq!(
            link_file(&client, &early_file, middle, "early").await,
            EXCEEDED
        );
        drop(file);
        assert_eq!(
            link_file(&client, &early_file, middle, "early").await,
            Ok(())
        );
    });
}

#[test]
fn file_of_a_removed_tree_returns_to_the_tree_of_its_other_link() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(8);
    let (file, snapshot) = cluster.run_on_client(0, async move |client| {
        let snapshot = create_directory_on(&client, &create_path(outer, "snapshot"), 0).await;
        let file = create_file(&client, snapshot, "file").await;
        link_file(&client, &file, inner, "file").await.unwrap();
        (file, snapshot)
    });
    limit_bytes(&mut cluster, middle, 1000);
    limit_bytes(&mut cluster, snapshot, 1000);
    let request = ChangeQuota {
        subject: QuotaSubject::Directory(snapshot),
        change: QuotaChange::Remove,
    };
    (cluster.run_on_admin(async |auditor| change_quota(&auditor.cluster, request).await)).unwrap();
    assert_eq!(limit_bytes(&mut cluster, middle, 1000).inode_count, 3);
    cluster
        .run_on_client(0, async move |client| {
            link_file(&client, &file, inner, "link").await
        })
        .unwrap();
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    cluster.compare_replicas();
}

#[test]
fn links_and_renames_succeed_inside_a_tree_that_is_being_scanned() {
    let (mut cluster, [outer, _, inner]) = start_cluster(9);
    let deepest = cluster.run_on_client(0, async move |client| {
        let mut parent = inner;
        for depth in 0..12 {
            parent =
                create_directory_on(&client, &create_path(parent, "directory"), depth % 3).await;
        }
        parent
    });
    write_bytes(&mut cluster, outer, 1).unwrap();
    let task = cluster.spawn_on_client(0, async move |client| {
        for (source, target) in [(outer, deepest), (deepest, outer)].repeat(20) {
            assert_eq!(
                link_and_rename(client.clone(), source, target).await,
                [Ok(()), Ok(())]
            );
            remove_path(&client, &create_path(target, "link"), false)
                .await
                .unwrap();
        }
    });
    assert_eq!(limit_bytes(&mut cluster, outer, 1000).inode_count, 16);
    cluster.wait_for_task("the renames", task);
}

fn get_used_bytes(cluster: &mut Cluster, directories: [InodeId; 2]) -> [u64; 2] {
    directories.map(|directory| limit_bytes(cluster, directory, 1000).bytes)
}

#[test]
fn file_leaves_each_tree_with_its_last_link_there() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(10);
    let (file, snapshot) = cluster.run_on_client(0, async move |client| {
        let snapshot = create_directory_on(&client, &create_path(outer, "snapshot"), 0).await;
        let file = create_file(&client, middle, "file").await;
        file.write(WritePosition::At(0), &[1; 100]).await.unwrap();
        file.flush().await.unwrap();
        for (parent, name) in [(outer, "file"), (snapshot, "file"), (snapshot, "link")] {
            link_file(&client, &file, parent, name).await.unwrap();
        }
        (file, snapshot)
    });
    let trees = [middle, snapshot];
    assert_eq!(get_used_bytes(&mut cluster, trees), [100, 100]);
    let remove_link = |cluster: &mut Cluster, parent, name| {
        let path = create_path(parent, name);
        (cluster.run_on_client(0, async move |client| {
            remove_path(&client, &path, false).await
        }))
        .unwrap();
        cluster.run_for(Duration::from_secs(2));
        get_used_bytes(cluster, trees)
    };
    assert_eq!(remove_link(&mut cluster, snapshot, "link"), [100, 100]);
    cluster
        .run_on_client(0, async move |client| {
            remove_path(&client, &create_path(snapshot, "file"), false).await?;
            link_file(&client, &file, inner, "link").await
        })
        .unwrap();
    assert_eq!(remove_link(&mut cluster, middle, "file"), [100, 0]);
    assert_eq!(remove_link(&mut cluster, inner, "link"), [0, 0]);
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    cluster.compare_replicas();
}

#[test]
fn file_counts_once_for_each_tree_around_its_links() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(10);
    let snapshot = cluster.run_on_client(0, async move |client| {
        let snapshot = create_directory_on(&client, &create_path(outer, "snapshot"), 0).await;
        let file = create_file(&client, inner, "file").await;
        link_file(&client, &file, snapshot, "file").await.unwrap();
        file.write(WritePosition::At(0), &[1; 1000]).await.unwrap();
        file.close().await.map(|()| snapshot).unwrap()
    });
    assert_eq!(get_used_bytes(&mut cluster, [middle, snapshot]), [1000; 2]);
    assert_eq!(get_used_bytes(&mut cluster, [outer, middle]), [1000; 2]);
    limit_bytes(&mut cluster, outer, 5000);
    (0..cluster.options.node_count).for_each(|node| cluster.start_node(node));
    cluster.run_on_client(0, async move |client| {
        remove_path(&client, &create_path(snapshot, "file"), false)
            .await
            .unwrap();
        assert_eq!(
            write_file(&client, &create_path(middle, "new"), &[1]).await,
            EXCEEDED
        );
        assert_eq!(
            write_file(&client, &create_path(snapshot, "new"), &[1; 1000]).await,
            Ok(())
        );
    });
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    cluster.compare_replicas();
}

#[test]
fn write_waits_for_a_close_that_it_has_overtaken() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(4);
    limit_bytes(&mut cluster, outer, 1000);
    cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, middle, "").await;
        file.write(WritePosition::At(0), &[1; 1000]).await.unwrap();
        file.close().await.unwrap();
        // The kernel sends the release after `close` has returned.
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(20)).await;
            drop(file);
        });
        client.set_handle_lister(|_| Box::pin(async { Vec::new() }));
        assert_eq!(
            write_file(&client, &create_path(inner, "new"), &[1; 1000]).await,
            Ok(())
        );
    });
}

#[test]
fn refusal_waits_until_other_mount_has_checked_its_unnamed_file() {
    for (is_open, expected) in [(true, EXCEEDED), (false, Ok(()))] {
        let (mut cluster, [outer, middle, inner]) = start_cluster(4);
        limit_bytes(&mut cluster, outer, 1000);
        cluster.run_on_client(1, async move |client| {
            let file = create_file(&client, middle, "").await;
            file.write(WritePosition::At(0), &[1; 1000]).await.unwrap();
            file.flush().await.unwrap();
            let handle = Arc::new(Mutex::new(Some(file)));
            client.set_handle_lister(move |inodes| {
                let handle = handle.clone();
                Box::pin(async move {
                    tokio::time::sleep(Duration::from_secs(3)).await;
                    handle.lock().unwrap().take_if(|_| !is_open);
                    Vec::from_iter(inodes.into_iter().filter(|_| is_open))
                })
            });
        });
        let actual = cluster.run_on_client(0, async move |client| {
            write_file(&client, &create_path(inner, "new"), &[1; 1000]).await
        });
        assert_eq!(actual, expected, "is_open={is_open}");
    }
}

#[test]
fn links_that_are_removed_during_the_scan_of_their_tree_do_not_count() {
    const FILE_COUNT: usize = 200;
    let (mut cluster, [outer, _, inner]) = start_cluster(11);
    cluster.run_on_client(0, async move |client| {
        for index in 0..FILE_COUNT {
            let file = create_file(&client, outer, &index.to_string()).await;
            let ((parent, name), inode) = (
                create_path(inner, index),
                file.get_cached_attributes().inode,
            );
            client
                .create_link(CreateLink {
                    parent,
                    name,
                    inode,
                })
                .await
                .unwrap();
        }
    });
    let task = cluster.spawn_on_client(0, async move |client| {
        for index in 0..FILE_COUNT {
            remove_path(&client, &create_path(inner, index), false)
                .await
                .unwrap();
        }
    });
    limit_bytes(&mut cluster, inner, 1000);
    cluster.wait_for_task("the removals", task);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(limit_bytes(&mut cluster, inner, 1000).inode_count, 1);
}

#[test]
fn repair_takes_an_unnamed_directory_and_its_nested_tree_out_of_their_tree() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(12);
    get_used_bytes(&mut cluster, [outer, inner]);
    for (directory, length_bytes) in [(outer, 1), (middle, 10), (inner, 100)] {
        write_bytes(&mut cluster, directory, length_bytes).unwrap();
    }
    assert_eq!(get_used_bytes(&mut cluster, [outer, inner]), [111, 100]);
    cluster.run_on_admin(async move |auditor| {
        let repairs = vec![NamespaceRepair::SetEntry {
            parent: outer,
            name: "directory".into(),
            expected: Some(EntryTarget {
                inode: middle,
                kind: FileKind::Directory,
            }),
            target: None,
        }];
        let request = RepairNamespace {
            shard: outer.shard(),
            repairs,
        };
        auditor.cluster.call_shard(&request).await.unwrap();
        repair_namespace(&auditor.cluster, &|_| Ok(()), &|_, _| {
            unreachable!("no file has two names")
        })
        .await
        .unwrap();
    });
    write_bytes(&mut cluster, middle, 5000).unwrap();
    write_bytes(&mut cluster, inner, 200).unwrap();
    assert_eq!(get_used_bytes(&mut cluster, [outer, inner]), [1, 300]);
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    cluster.compare_replicas();
}

#[test]
fn write_above_a_quota_does_not_delay_other_files_while_a_shard_has_no_leader() {
    let (mut cluster, [outer, middle, _]) = start_cluster(13);
    limit_bytes(&mut cluster, outer, 1000);
    let files = cluster.run_on_client(0, async move |client| {
        let mut files = Vec::new();
        for index in 0..8 {
            files.push(create_file(&client, outer, &index.to_string()).await);
        }
        files
    });
    write_bytes(&mut cluster, middle, 1000).unwrap();
    let required_voters =
        [ROOT_GROUP, GroupId::ClusterMap].map(|group| list_voters(&mut cluster, group));
    let mut nodes = list_voters(&mut cluster, GroupId::Shard(middle.shard()));
    nodes.sort_by_key(|node| required_voters.concat().contains(node));
    nodes.truncate(3);
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    let task = cluster.spawn_on_client(0, async move |_| {
        let writes = (files.iter()).map(|file| file.write(WritePosition::At(0), &[1; 600]));
        assert_eq!(futures::future::join_all(writes).await, [EXCEEDED; 8]);
    });
    cluster.run_for(Duration::from_secs(30));
    write_bytes(&mut cluster, InodeId::ROOT, 5000).unwrap();
    nodes.iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_for_task("the refused writes", task);
}
