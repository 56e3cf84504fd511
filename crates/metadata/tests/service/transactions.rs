//! Operations that span shards, under contention and failovers.

use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::file::{CreateLink, FileKind, RenameEntry, RenameMode};
use shinglefs_protocol::{FileError, InodeId, ShardId};
use tokio::time::sleep;

use crate::fixture::{SHARD_COUNT, TestCluster, wait_until};

const ROOT: InodeId = InodeId::ROOT;

#[tokio::test(start_paused = true)]
async fn racing_mkdirs_of_one_name_create_one_directory_without_retries() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    mount.get_attributes(ROOT).await.unwrap();
    let results =
        join_all((0..512).map(|index| mount.create_directory(ROOT, "step", 1 + index % 2))).await;
    let created: Vec<_> = results.iter().flatten().collect();
    assert_eq!(created.len(), 1);
    assert_eq!(
        results
            .iter()
            .filter(|result| **result == Err(FileError::AlreadyExists.into()))
            .count(),
        511
    );
    // The first sequence number of its shard shows that no other intent was prepared there.
    assert_eq!(*created[0], InodeId::new(created[0].shard(), 1));
    mount.create_file(*created[0], "rank").await;
    assert_eq!(cluster.count_inodes().await, 3);

    let names: Vec<_> = (0..512).map(|index| index.to_string()).collect();
    let results = join_all(
        names
            .iter()
            .map(|name| mount.create_directory(ROOT, name, 1)),
    )
    .await;
    assert!(
        results
            .iter()
            .all(|result| result.as_ref().unwrap().shard() == ShardId(1))
    );
    assert_eq!(
        mount.get_attributes(ROOT).await.unwrap().link_count,
        2 + 513
    );
}

#[tokio::test(start_paused = true)]
async fn link_rmdir_and_unlink_check_their_preconditions_across_shards() {
    let cluster = TestCluster::start(2).await;
    let mount = cluster.create_mount("mount").await;
    let directory = mount.create_directory(ROOT, "directory", 1).await.unwrap();
    let file = mount.create_file(directory, "file").await;
    let create_link = async |inode| {
        mount
            .sessions
            .mutate(CreateLink {
                parent: ROOT,
                name: "link".into(),
                inode,
            })
            .await
    };
    assert_eq!(
        create_link(directory).await,
        Err(FileError::NotPermitted.into())
    );
    let attributes = create_link(file).await.unwrap().attributes;
    assert_eq!(
        (attributes.inode, attributes.kind, attributes.link_count),
        (file, FileKind::Regular, 2)
    );
    assert_eq!(
        mount.remove_entry(ROOT, "directory", true).await,
        Err(FileError::NotEmpty.into())
    );
    mount.remove_entry(directory, "file", false).await.unwrap();
    mount.remove_entry(ROOT, "directory", true).await.unwrap();
    assert_eq!(
        mount.create_directory(directory, "late", 2).await,
        Err(FileError::NotFound.into())
    );
    mount.remove_entry(ROOT, "link", false).await.unwrap();
    assert_eq!(mount.get_attributes(file).await.unwrap().link_count, 0);
    wait_until(async || cluster.count_inodes().await == 1).await;
}

#[tokio::test(start_paused = true)]
async fn opposing_directory_moves_never_form_a_loop() {
    let cluster = TestCluster::start(3).await;
    let mount = cluster.create_mount("mount").await;
    for round in 0..9 {
        let parent = mount
            .create_directory(ROOT, &round.to_string(), round % 3)
            .await
            .unwrap();
        let first = mount.create_directory(parent, "first", 1).await.unwrap();
        let second = mount
            .create_directory(parent, "second", round / 3)
            .await
            .unwrap();
        let first_child = mount.create_directory(first, "child", 2).await.unwrap();
        let second_child = mount.create_directory(second, "child", 0).await.unwrap();
        let results = tokio::join!(
            mount.rename_entry((parent, "first"), (second_child, "moved")),
            mount.rename_entry((parent, "second"), (first_child, "moved")),
        );
        let refusal = Err(FileError::InvalidArgument.into());
        assert!(
            results == (Ok(()), refusal.clone()) || results == (refusal, Ok(())),
            "{results:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn cross_shard_renames_stay_atomic_and_ordered_across_failovers() {
    let cluster = TestCluster::start(4).await;
    cluster
        .network
        .set_latency(Duration::from_millis(1)..=Duration::from_millis(20));
    let (writer, reader) = (
        cluster.create_mount("writer").await,
        cluster.create_mount("reader").await,
    );
    let first = writer.create_directory(ROOT, "first", 1).await.unwrap();
    let second = writer.create_directory(ROOT, "second", 2).await.unwrap();
    for directory in [first, second] {
        writer.create_file(directory, "final").await;
    }
    let is_done = std::cell::Cell::new(false);
    let replace_files = async |source, target| {
        while !is_done.get() {
            let file = writer.create_file(source, "temporary").await;
            writer
                .rename_entry((source, "temporary"), (target, "final"))
                .await
                .unwrap();
            assert_eq!(
                reader.look_up(target, "final").await.unwrap().target.inode,
                file
            );
            assert_eq!(
                reader.look_up(source, "temporary").await.unwrap_err(),
                FileError::NotFound.into()
            );
        }
    };
    let watch_file = async |directory| {
        let mut versions = Vec::new();
        while !is_done.get() {
            versions.push(
                reader
                    .look_up(directory, "final")
                    .await
                    .unwrap()
                    .target
                    .inode,
            );
            // A lookup that a lease answers takes no simulated time.
            sleep(Duration::from_millis(1)).await;
        }
        let initial = versions[0];
        versions.dedup();
        assert!(
            versions.len() > 20 && versions[1..].is_sorted() && !versions[1..].contains(&initial)
        );
    };
    let fail_leaders = async {
        for round in 0..18 {
            sleep(cluster.environment.add_jitter(Duration::from_secs(2))).await;
            cluster.replace_leader(ShardId(round % SHARD_COUNT)).await;
        }
        is_done.set(true);
    };
    tokio::join!(
        replace_files(first, second),
        replace_files(second, first),
        watch_file(first),
        watch_file(second),
        fail_leaders
    );
    wait_until(async || cluster.count_inodes().await == 5).await;
}

/// Leases `directory` to a silent mount, which delays the preparation of its removal by over 400 ms.
async fn delay_removal(cluster: &TestCluster, directory: InodeId) {
    let holder = cluster.create_mount("holder").await;
    holder.get_attributes(directory).await.unwrap();
    // An unanswered recall delays the removal until the lease expires.
    cluster.network.isolate_host("holder");
}

#[tokio::test(start_paused = true)]
async fn rmdir_ignores_entries_created_after_its_directory_was_renamed() {
    let cluster = TestCluster::start(5).await;
    let (remover, renamer) = (
        cluster.create_mount("remover").await,
        cluster.create_mount("renamer").await,
    );
    let first = renamer.create_directory(ROOT, "first", 1).await.unwrap();
    renamer.create_file(ROOT, "second").await;
    sleep(Duration::from_secs(3)).await;
    delay_removal(&cluster, first).await;
    let exchange_and_fill = async {
        sleep(Duration::from_millis(10)).await;
        let exchange = RenameEntry {
            source_parent: ROOT,
            source_name: "second".into(),
            target_parent: ROOT,
            target_name: "first".into(),
            mode: RenameMode::Exchange,
        };
        renamer.sessions.mutate(exchange).await.unwrap();
        renamer.create_file(first, "file").await;
    };
    // The name "first" denotes an empty directory and then a file.
    let (result, ()) = tokio::join!(remover.remove_entry(ROOT, "first", true), exchange_and_fill);
    assert_eq!(result, Err(FileError::NotDirectory.into()));
    renamer.look_up(first, "file").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rmdir_ignores_entries_that_existed_only_while_its_directory_had_another_name() {
    let cluster = TestCluster::start(6).await;
    let (remover, renamer) = (
        cluster.create_mount("remover").await,
        cluster.create_mount("renamer").await,
    );
    let victim = renamer.create_directory(ROOT, "victim", 1).await.unwrap();
    let other = renamer.create_directory(ROOT, "other", 2).await.unwrap();
    renamer.create_file(other, "file").await;
    sleep(Duration::from_secs(3)).await;
    let (_, coordinator) = cluster.find_leader(ShardId(0)).await;
    let (_, participant) = cluster.find_leader(ShardId(1)).await;
    assert_ne!(coordinator, participant);
    delay_removal(&cluster, victim).await;
    let fill_under_other_name = async {
        sleep(Duration::from_millis(10)).await;
        let exchange = RenameEntry {
            source_parent: other,
            source_name: "file".into(),
            target_parent: ROOT,
            target_name: "victim".into(),
            mode: RenameMode::Exchange,
        };
        renamer.sessions.mutate(exchange.clone()).await.unwrap();
        renamer.create_file(victim, "file").await;
        // The participant's refusal arrives after the directory has its name again.
        (cluster.network).partition_one_way(&participant, &coordinator);
        sleep(Duration::from_millis(1200)).await;
        renamer.remove_entry(victim, "file", false).await.unwrap();
        renamer.sessions.mutate(exchange).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        cluster.network.heal_partitions();
    };
    let (result, ()) = tokio::join!(
        remover.remove_entry(ROOT, "victim", true),
        fill_under_other_name
    );
    assert_eq!(result, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn rename_onto_nonempty_directory_fails_for_every_placement_on_shards() {
    let cluster = TestCluster::start(7).await;
    let mount = cluster.create_mount("mount").await;
    mount.create_directory(ROOT, "source", 0).await.unwrap();
    for index in 0..9 {
        let parent = (mount
            .create_directory(ROOT, &index.to_string(), index / 3)
            .await)
            .unwrap();
        let victim = (mount.create_directory(parent, "victim", index % 3).await).unwrap();
        mount.create_file(victim, "file").await;
        let result = mount.rename_entry((ROOT, "source"), (parent, "victim"));
        assert_eq!(
            result.await,
            Err(FileError::NotEmpty.into()),
            "index={index}"
        );
        mount.remove_entry(victim, "file", false).await.unwrap();
        mount.remove_entry(parent, "victim", true).await.unwrap();
    }
}
