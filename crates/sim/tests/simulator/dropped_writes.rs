//! What a mount does after it has dropped accepted bytes.

use std::time::Duration;

use futures::{StreamExt, stream};
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::quotas::start_cluster;

const CONFLICT: Result<()> = Err(Error::File(FileError::WriteConflict));

/// Returns a handle of client 0 whose write of the bytes 100 to 200 is dropped, and the nested
/// directories above its file. Client 1 has punched the last of them during a partition.
fn start_dropped_write() -> (Cluster, File, [InodeId; 3]) {
    let (mut cluster, directories @ [.., inner]) = start_cluster(1);
    let file = cluster.run_on_client(0, async move |client| {
        let new_inode = describe_inode(&create_path(inner, "file"));
        let file = client.create_file(new_inode, Access::ReadWrite).await?;
        file.write(WritePosition::At(0), &[1; 100]).await?;
        file.flush().await?;
        file.write(WritePosition::At(100), &[2; 100]).await?;
        Result::<_>::Ok(file)
    });
    let (file, host) = (file.unwrap(), &cluster.hosts[cluster.options.node_count]);
    let inode = file.get_cached_attributes().inode;
    cluster.network.isolate_host(&host.name);
    cluster.run_on_client(1, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        file.change_range(199, 1, true, false).await.unwrap();
    });
    cluster.network.heal_partitions();
    cluster.run_for(Duration::from_secs(10));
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
fn no_handle_reads_a_dropped_range_while_its_writer_is_open() {
    let (mut cluster, file, _) = start_dropped_write();
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(0, async move |client| {
        let reader = client.open_file(inode, Access::ReadOnly).await.unwrap();
        assert_eq!(reader.read(0, 200).await.map(drop), CONFLICT);
        assert_eq!(file.close().await, CONFLICT);
        assert_eq!(reader.read(0, 200).await.unwrap().concat(), [1; 100]);
    });
}

#[test]
fn incomplete_file_is_not_published_until_it_is_rewritten() {
    let (mut cluster, file, [outer, _, inner]) = start_dropped_write();
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(0, async move |client| {
        assert_eq!(file.flush().await, CONFLICT);
        assert_eq!(file.read(0, 100).await.unwrap().concat(), [1; 100]);
        assert_eq!(file.read(0, 101).await.map(drop), CONFLICT);
        assert_eq!(file.write(WritePosition::At(0), &[3]).await, CONFLICT);
        assert_eq!(file.close().await, CONFLICT);
        drop(file);
        assert_eq!(publish_entry(&client, inner, "file").await, CONFLICT);
        assert_eq!(publish_entry(&client, outer, "directory").await, CONFLICT);
        let (parent, name) = create_path(inner, "link");
        let link = client.create_link(CreateLink {
            parent,
            name,
            inode,
        });
        assert_eq!(link.await.map(drop), CONFLICT);
        let reader = client.open_file(inode, Access::ReadOnly).await.unwrap();
        assert_eq!(reader.read(0, 200).await.unwrap().concat(), [1; 100]);
        assert_eq!(reader.sync_data().await, CONFLICT);
    });
    cluster.run_on_client(0, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        for (offset, expected) in [(100, CONFLICT), (150, Ok(()))] {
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
        assert_eq!(publish_entry(&client, outer, "directory").await, CONFLICT);
        assert_eq!(client.sync_all().await, CONFLICT);
        assert_eq!(
            [client.flush_all().await, client.flush_all().await],
            [CONFLICT, Ok(())]
        );
        assert_eq!(
            remove_path(&client, &create_path(inner, "file"), false).await,
            Ok(())
        );
        assert_eq!(publish_entry(&client, outer, "directory").await, Ok(()));
        assert_eq!(file.close().await, CONFLICT);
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
            file.record_dropped_range(0..1, FileError::WriteConflict.into());
        };
        drop_store("first".into()).await;
        let names = stream::iter(0..FILE_COUNT).map(|index| index.to_string());
        names.for_each_concurrent(512, drop_store).await;
        drop_store("last".into()).await;
        assert_eq!(publish_entry(client, directory, "first").await, CONFLICT);
        assert_eq!(publish_entry(client, directory, "last").await, CONFLICT);
    });
}

#[test]
fn record_of_deleted_file_ends() {
    let (mut cluster, file, [.., inner]) = start_dropped_write();
    cluster.run_on_client(0, async move |client| {
        assert_eq!(
            (file.close().await, client.count_incomplete_files()),
            (CONFLICT, 1)
        );
        drop(file);
        remove_path(&client, &create_path(inner, "file"), false)
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_secs(25)).await;
        assert_eq!(client.count_incomplete_files(), 0);
    });
}

#[test]
fn dropped_append_fails_no_read_of_earlier_remote_appends() {
    let (mut cluster, [.., inner]) = start_cluster(1);
    let file = cluster.run_on_client(0, async move |client| {
        let new_inode = describe_inode(&create_path(inner, "file"));
        let creation = client.create_file(new_inode, Access::ReadWrite);
        creation.await.unwrap()
    });
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(1, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        file.write(WritePosition::Append, &[1; 100]).await.unwrap();
        file.close().await.unwrap();
    });
    cluster.run_on_client(0, async move |_| {
        file.record_lost_append();
        assert_eq!(file.read(0, 100).await.unwrap().concat(), [1; 100]);
        assert!(file.read(0, 101).await.is_err());
    });
}
