//! What a mount does with accepted writes that a shard refuses.

use std::time::Duration;

use futures::{StreamExt, stream};
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{
    CreateLink, FileLock, LockMode, RenameEntry, RenameMode, SetAttributes,
};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, read_file, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::quotas::{limit_bytes, start_cluster};

const EXCEEDED: Result<()> = Err(Error::File(FileError::QuotaExceeded));

/// Returns a handle of client 0 whose write of the bytes 100 to 200 will be refused, and the nested
/// directories above its file.
fn start_refused_write() -> (Cluster, File, [InodeId; 3]) {
    let (mut cluster, directories @ [outer, _, inner]) = start_cluster(1);
    let file = cluster.run_on_client(0, async move |client| {
        let new_inode = describe_inode(&create_path(inner, "file"));
        let file = client.create_file(new_inode, Access::ReadWrite).await?;
        file.write(WritePosition::At(0), &[1; 100]).await?;
        file.flush().await.map(|()| file)
    });
    limit_bytes(&mut cluster, outer, 100);
    let file = cluster.run_on_client(0, async move |_| {
        let file = file?;
        let result = file.write(WritePosition::At(100), &[2; 100]).await;
        result.map(|()| file)
    });
    (cluster, file.unwrap(), directories)
}

/// Does the same, and drops that write by ending the file's last lock.
fn start_dropped_write() -> (Cluster, File, [InodeId; 3]) {
    let (mut cluster, file, directories) = start_refused_write();
    let file = cluster.run_on_client(0, async move |_| {
        let lock = FileLock::for_whole_file(false, 1, LockMode::Exclusive);
        file.set_lock(lock, std::future::pending()).await.unwrap();
        assert_eq!(file.release_owner_locks(1).await, EXCEEDED);
        file
    });
    (cluster, file, directories)
}

/// Renames an entry onto itself, which has the same conditions as any other rename.
pub async fn publish_entry(client: &Client, parent: InodeId, name: &'static str) -> Result<()> {
    let request = RenameEntry {
        source_parent: parent,
        source_name: name.into(),
        target_parent: parent,
        target_name: name.into(),
        mode: RenameMode::Replace,
    };
    client.rename_entry(request).await
}

#[test]
fn refused_write_stays_visible_and_commits_once_it_fits() {
    let (mut cluster, file, [outer, _, inner]) = start_refused_write();
    let inode = file.get_cached_attributes().inode;
    let file = cluster.run_on_client(0, async move |client| {
        assert_eq!(file.sync_data().await, EXCEEDED);
        let other = client.open_file(inode, Access::ReadWrite).await.unwrap();
        assert_eq!(other.read(100, 200).await.unwrap().concat(), [2; 100]);
        assert_eq!(client.get_attributes(inode).await.unwrap().size_bytes, 200);
        assert_eq!(other.write(WritePosition::At(0), &[3]).await, EXCEEDED);
        assert_eq!(other.close().await, EXCEEDED);
        assert_eq!(publish_entry(&client, outer, "directory").await, EXCEEDED);
        file.change_range(110, 10, true, false).await.unwrap();
        let truncation = client.set_attributes(SetAttributes {
            inode,
            size_bytes: Some(130),
            ..SetAttributes::default()
        });
        assert_eq!(truncation.await.unwrap().size_bytes, 130);
        file
    });
    limit_bytes(&mut cluster, outer, 1000);
    cluster.run_on_client(0, async move |_| {
        assert_eq!(file.write(WritePosition::At(129), &[3]).await, Ok(()));
        assert_eq!(file.close().await, Ok(()));
    });
    cluster.run_on_client(1, async move |client| {
        let actual = read_file(&client, &create_path(inner, "file")).await;
        let expected = [&[1; 100][..], &[2; 10], &[0; 10], &[2; 9], &[3]].concat();
        assert_eq!(actual.unwrap(), expected);
    });
}

#[test]
fn no_handle_reads_a_dropped_range_while_its_writer_is_open() {
    let (mut cluster, file, _) = start_dropped_write();
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(0, async move |client| {
        let reader = client.open_file(inode, Access::ReadOnly).await.unwrap();
        assert_eq!(reader.read(0, 200).await.map(drop), EXCEEDED);
        assert_eq!(file.close().await, EXCEEDED);
        assert_eq!(reader.read(0, 200).await.unwrap().concat(), [1; 100]);
    });
}

#[test]
fn incomplete_file_is_not_published_until_it_is_rewritten() {
    let (mut cluster, file, [outer, _, inner]) = start_dropped_write();
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(0, async move |client| {
        assert_eq!(file.flush().await, EXCEEDED);
        assert_eq!(file.read(0, 100).await.unwrap().concat(), [1; 100]);
        assert_eq!(file.read(0, 101).await.map(drop), EXCEEDED);
        assert_eq!(file.write(WritePosition::At(0), &[3]).await, EXCEEDED);
        assert_eq!(file.close().await, EXCEEDED);
        drop(file);
        assert_eq!(publish_entry(&client, inner, "file").await, EXCEEDED);
        assert_eq!(publish_entry(&client, outer, "directory").await, EXCEEDED);
        let (parent, name) = create_path(inner, "link");
        let link = client.create_link(CreateLink {
            parent,
            name,
            inode,
        });
        assert_eq!(link.await.map(drop), EXCEEDED);
        let reader = client.open_file(inode, Access::ReadOnly).await.unwrap();
        assert_eq!(reader.read(0, 200).await.unwrap().concat(), [1; 100]);
        assert_eq!(reader.sync_data().await, EXCEEDED);
    });
    limit_bytes(&mut cluster, outer, 1000);
    cluster.run_on_client(0, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        for (offset, expected) in [(100, EXCEEDED), (150, Ok(()))] {
            assert_eq!(
                file.write(WritePosition::At(offset), &[2; 50]).await,
                Ok(())
            );
            assert_eq!(publish_entry(&client, outer, "directory").await, expected);
        }
    });
}

#[test]
fn rename_of_large_tree_fails_only_for_its_own_incomplete_file() {
    let (mut cluster, file, [outer, middle, inner]) = start_dropped_write();
    cluster.run_on_client(0, async move |client| {
        let create_directory = async |parent, name: &str| {
            let creation = client.create_directory(describe_inode(&create_path(parent, name)));
            creation.await.unwrap().inode
        };
        let other = create_directory(outer, "other").await;
        for index in 0..20 {
            create_directory(other, &index.to_string()).await;
            create_directory(middle, &index.to_string()).await;
        }
        assert_eq!(publish_entry(&client, outer, "other").await, Ok(()));
        assert_eq!(publish_entry(&client, outer, "directory").await, EXCEEDED);
        assert_eq!(
            [client.flush_all().await, client.flush_all().await],
            [EXCEEDED, Ok(())]
        );
        assert_eq!(
            remove_path(&client, &create_path(inner, "file"), false).await,
            Ok(())
        );
        assert_eq!(publish_entry(&client, outer, "directory").await, Ok(()));
        assert_eq!(file.close().await, EXCEEDED);
    });
}

#[test]
fn incomplete_files_have_no_limit() {
    const FILE_COUNT: usize = 66_000;
    let mut options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.metadata_geometry.zone_size_bytes = 4 << 20;
    let (mut cluster, directory) = (Cluster::start(1, options), InodeId::ROOT);
    cluster.run_on_client(0, async move |client| {
        let client = &client;
        let drop_store = |name: String| async move {
            let new_inode = describe_inode(&create_path(directory, name));
            let file = client
                .create_file(new_inode, Access::ReadWrite)
                .await
                .unwrap();
            file.record_dropped_range(0..1, FileError::QuotaExceeded.into());
        };
        drop_store("first".into()).await;
        let names = stream::iter(0..FILE_COUNT).map(|index| index.to_string());
        names.for_each_concurrent(512, drop_store).await;
        drop_store("last".into()).await;
        assert_eq!(publish_entry(client, directory, "first").await, EXCEEDED);
        assert_eq!(publish_entry(client, directory, "last").await, EXCEEDED);
    });
}

#[test]
fn record_of_deleted_file_ends() {
    let (mut cluster, file, [.., inner]) = start_refused_write();
    cluster.run_on_client(0, async move |client| {
        assert_eq!(
            (file.close().await, client.count_incomplete_files()),
            (EXCEEDED, 1)
        );
        drop(file);
        remove_path(&client, &create_path(inner, "file"), false)
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_secs(25)).await;
        assert_eq!(client.count_incomplete_files(), 0);
    });
}
