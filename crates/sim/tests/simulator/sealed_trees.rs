//! A sealed directory with one file and one subdirectory on another shard. Mount 0 seals it.

use std::time::Duration;

use bytes::Bytes;
use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::file::{
    CreateLink, RenameEntry, RenameMode, SetAttributes, SetXattr, XattrPrecondition,
};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{
    create_directory_on, create_path, describe_inode, find_inode, list_directory, open_path,
    read_file, read_to_end, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{get_seed, measure_duration, wait_for_status};

const SEALED: Result<()> = Err(Error::File(FileError::Sealed));

#[derive(Clone, Copy)]
struct Tree {
    top: InodeId,
    child: InodeId,
    file: InodeId,
}

/// The file has the further link `link` in the root.
fn start_cluster() -> (Cluster, Tree) {
    let options = ClusterOptions {
        shard_count: 2,
        client_count: 2,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(get_seed(), options);
    let tree = cluster.run_on_client(0, async |client| {
        let top = create_directory_on(&client, &create_path(InodeId::ROOT, "top"), 1).await;
        let child = create_directory_on(&client, &create_path(top, "child"), 0).await;
        let path = create_path(top, "file");
        write_file(&client, &path, b"old").await.unwrap();
        let file = find_inode(&client, &path).await.unwrap().unwrap();
        create_link(&client, InodeId::ROOT, "link", file)
            .await
            .unwrap();
        Tree { top, child, file }
    });
    (cluster, tree)
}

async fn create_link(
    client: &Client,
    parent: InodeId,
    name: &'static str,
    inode: InodeId,
) -> Result<()> {
    let name = name.into();
    client
        .create_link(CreateLink {
            parent,
            name,
            inode,
        })
        .await
        .map(drop)
}

async fn set_seal(client: &Client, directory: InodeId, is_sealed: bool) -> Result<()> {
    client
        .set_directory_seal(directory, is_sealed, |_| true)
        .await?;
    let entries = list_directory(client, directory).await?.into_iter();
    let names = Vec::from_iter(entries.map(|entry| entry.name));
    client
        .set_entry_seals(directory, &names, is_sealed, |_| true)
        .await
        .map(drop)
}

fn set_tree_seal(cluster: &mut Cluster, tree: Tree, is_sealed: bool) {
    cluster.run_on_client(0, async move |client| {
        for directory in [tree.top, tree.child] {
            set_seal(&client, directory, is_sealed).await.unwrap();
        }
    });
}

/// Each of them succeeds in an unsealed tree.
fn try_changes(cluster: &mut Cluster, Tree { top, child, file }: Tree) -> Vec<Result<()>> {
    cluster.run_on_client(1, async move |client| {
        let set_mode = async |inode| {
            let changes = SetAttributes {
                inode,
                mode: Some(0o700),
                ..SetAttributes::default()
            };
            client.set_attributes(changes).await.map(drop)
        };
        let rename = |(source_parent, source_name), (target_parent, target_name)| {
            let mode = RenameMode::Replace;
            client.rename_entry(RenameEntry {
                source_parent,
                source_name,
                target_parent,
                target_name,
                mode,
            })
        };
        let xattr = SetXattr {
            inode: file,
            name: "user.name".into(),
            value: Some(Bytes::new()),
            precondition: XattrPrecondition::None,
        };
        let root_path = |name| create_path(InodeId::ROOT, name);
        write_file(&client, &root_path("other"), b"other")
            .await
            .unwrap();
        vec![
            write_file(&client, &create_path(child, "new"), b"new").await,
            (client
                .create_directory(describe_inode(&create_path(top, "new")))
                .await)
                .map(drop),
            client.open_file(file, Access::ReadWrite).await.map(drop),
            set_mode(file).await,
            set_mode(child).await,
            client.set_xattr(xattr).await,
            create_link(&client, InodeId::ROOT, "second link", file).await,
            remove_path(&client, &root_path("link"), false).await,
            rename(create_path(top, "child"), root_path("child")).await,
            rename(root_path("other"), create_path(top, "file")).await,
            rename(root_path("top"), root_path("moved")).await,
        ]
    })
}

#[test]
fn changes_fail_until_the_unseal_also_after_a_restart() {
    let (mut cluster, tree) = start_cluster();
    set_tree_seal(&mut cluster, tree, true);
    for node in 0..cluster.options.node_count {
        cluster.kill_process(node);
        cluster.start_node(node);
    }
    let actual = try_changes(&mut cluster, tree);
    assert!(actual.iter().all(|result| *result == SEALED), "{actual:?}");
    cluster.run_on_client(0, async move |client| {
        assert_eq!(set_seal(&client, tree.child, false).await, SEALED);
        remove_path(&client, &create_path(InodeId::ROOT, "other"), false)
            .await
            .unwrap();
    });
    set_tree_seal(&mut cluster, tree, false);
    let actual = try_changes(&mut cluster, tree);
    assert!(actual.iter().all(Result::is_ok), "{actual:?}");
}

#[test]
fn seal_commits_buffered_writes_and_fails_later_ones() {
    for mount in [0, 1] {
        let (mut cluster, tree) = start_cluster();
        let file = cluster.run_on_client(mount, async move |client| {
            let file = client
                .open_file(tree.file, Access::ReadWrite)
                .await
                .unwrap();
            file.write(WritePosition::At(0), b"new").await.unwrap();
            file
        });
        set_tree_seal(&mut cluster, tree, true);
        let file = cluster.run_on_client(mount, async move |_| {
            for position in [
                WritePosition::At(0),
                WritePosition::At(0),
                WritePosition::Append,
            ] {
                assert_ne!(file.try_write(position, b"bad"), Some(Ok(())));
                assert_eq!(file.write(position, b"bad").await, SEALED);
            }
            assert_eq!(file.change_range(0, 1, true, false).await, SEALED);
            assert_eq!(file.flush().await, Ok(()));
            file
        });
        let read_content = |cluster: &mut Cluster| {
            let path = create_path(tree.top, "file");
            cluster.run_on_client(1 - mount, async move |client| {
                read_file(&client, &path).await.unwrap()
            })
        };
        assert_eq!(read_content(&mut cluster), b"new");
        set_tree_seal(&mut cluster, tree, false);
        cluster.run_on_client(mount, async move |_| {
            file.write(WritePosition::Append, b"er").await.unwrap();
            file.close().await.unwrap();
        });
        assert_eq!(read_content(&mut cluster), b"newer");
    }
}

#[test]
fn file_stays_sealed_by_its_other_tree() {
    let (mut cluster, tree) = start_cluster();
    cluster.run_on_client(0, async move |client| {
        let other = create_directory_on(&client, &create_path(InodeId::ROOT, "other"), 0).await;
        create_link(&client, other, "file", tree.file)
            .await
            .unwrap();
        for (directory, is_sealed) in [
            (tree.top, true),
            (other, true),
            (other, false),
            (other, false),
        ] {
            set_seal(&client, directory, is_sealed).await.unwrap();
        }
        assert_eq!(
            client
                .open_file(tree.file, Access::ReadWrite)
                .await
                .map(drop),
            SEALED
        );
        set_seal(&client, tree.top, false).await.unwrap();
        assert!(client.open_file(tree.file, Access::ReadWrite).await.is_ok());
    });
}

/// Returns the queries that mount 1 sends to visit the tree ten times, during 0.2 s.
fn count_visit_requests(cluster: &mut Cluster, tree: Tree) -> u64 {
    let names = [
        "LookUp",
        "GetAttributes",
        "ListDirectory",
        "OpenFile",
        "GetExtents",
    ];
    let count = |cluster: &Cluster| {
        names
            .map(|name| cluster.observer.get_event_count(name))
            .iter()
            .sum::<u64>()
    };
    let initial_count = count(cluster);
    cluster.run_on_client(1, async move |client| {
        for _ in 0..10 {
            let file = open_path(&client, &create_path(tree.top, "file")).await;
            file.unwrap().unwrap().close().await.unwrap();
            assert_eq!(
                find_inode(&client, &create_path(tree.top, "absent")).await,
                Ok(None)
            );
            client.get_attributes(tree.top).await.unwrap();
            let _handle = client.hold_directory(tree.top).await.unwrap();
            assert_eq!(list_directory(&client, tree.top).await.unwrap().len(), 2);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    count(cluster) - initial_count
}

#[test]
fn warm_tree_needs_one_request_also_after_an_idle_time() {
    let (mut cluster, tree) = start_cluster();
    assert!(count_visit_requests(&mut cluster, tree) > 20);
    set_tree_seal(&mut cluster, tree, true);
    count_visit_requests(&mut cluster, tree);
    for idle_seconds in [1, 150] {
        cluster.run_for(Duration::from_secs(idle_seconds));
        assert_eq!(
            count_visit_requests(&mut cluster, tree),
            1,
            "idle_seconds={idle_seconds}"
        );
    }
}

#[test]
fn cached_tree_ends_with_an_unseal_that_the_mount_has_missed() {
    let faults: [fn(&mut Cluster); 5] = [
        |_| (),
        |cluster| cluster.set_paused(cluster.options.node_count + 1, true),
        |cluster| cluster.run_for(Duration::from_secs(10)),
        |cluster| cluster.run_for(Duration::from_secs(150)),
        |cluster| {
            let status = wait_for_status(cluster, |_| true);
            let leader = status.groups.last().unwrap().leader.unwrap().0 as usize;
            cluster.kill_process(leader);
            cluster.start_node(leader);
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let (mut cluster, tree) = start_cluster();
        let path = move || create_path(tree.top, "absent");
        set_tree_seal(&mut cluster, tree, true);
        count_visit_requests(&mut cluster, tree);
        inject_fault(&mut cluster);
        let duration =
            measure_duration(&mut cluster, |cluster| set_tree_seal(cluster, tree, false));
        // Only the paused mount delays it, until its session ends.
        let expected = if index == 1 { 25..40 } else { 0..10 };
        assert!(
            expected.contains(&duration.as_secs()),
            "fault {index}: {duration:?}"
        );
        cluster.run_on_client(0, async move |client| {
            write_file(&client, &path(), b"new").await.unwrap();
        });
        set_tree_seal(&mut cluster, tree, true);
        cluster.set_paused(cluster.options.node_count + 1, false);
        let content = cluster.run_on_client(1, async move |client| {
            // This renews the lease of the shard's sealed inodes.
            find_inode(&client, &create_path(tree.top, "unknown"))
                .await
                .unwrap();
            read_file(&client, &path()).await
        });
        assert_eq!(content, Ok(b"new".to_vec()), "fault {index}");
    }
}

#[test]
fn file_that_was_opened_without_a_request_outlives_its_removal() {
    let (mut cluster, tree) = start_cluster();
    set_tree_seal(&mut cluster, tree, true);
    let file = cluster.run_on_client(1, async move |client| {
        client.look_up(tree.top, "file".into()).await.unwrap();
        // The next keep-alive then is 3 s away.
        tokio::time::sleep(Duration::from_secs(1)).await;
        client.get_attributes(tree.file).await.unwrap();
        client.open_file(tree.file, Access::ReadOnly).await.unwrap()
    });
    let mount = cluster.options.node_count + 1;
    set_tree_seal(&mut cluster, tree, false);
    cluster.set_paused(mount, true);
    cluster.run_on_client(0, async move |client| {
        for path in [
            create_path(tree.top, "file"),
            create_path(InodeId::ROOT, "link"),
        ] {
            remove_path(&client, &path, false).await.unwrap();
        }
    });
    cluster.run_for(Duration::from_secs(10));
    cluster.set_paused(mount, false);
    cluster.run_for(Duration::from_secs(40));
    let content = cluster.run_on_client(1, async move |_| read_to_end(&file, 100).await);
    assert_eq!(content, Ok(b"old".to_vec()));
}
