//! The lease that a create grants answers attribute queries only until the file changes.

mod predicted_lookups;

use futures::FutureExt;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{
    Attributes, CreateLink, RenameEntry, RenameMode, SetAttributes, SetXattr, Timestamp,
    XattrPrecondition,
};
use shinglefs_protocol::lease::RENEWAL_DURATION;
use shinglefs_protocol::{InodeId, Result};
use shinglefs_sim::files::{Path, create_path, describe_inode, remove_path, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::Instant;

const PARENT: InodeId = InodeId::ROOT;
const OTHER_NAME: &str = "other";

/// Returns the attributes of `inode` if the client knows them without a request.
fn find_leased_attributes(client: &Client, inode: InodeId) -> Option<Attributes> {
    Some(client.get_attributes(inode).now_or_never()?.unwrap())
}

async fn apply_change(client: &Client, change: &str, path: &Path, file: &File) -> Result<()> {
    let inode = file.get_cached_attributes().inode;
    let rename = |source_name, target_name| {
        client.rename_entry(RenameEntry {
            source_parent: PARENT,
            source_name,
            target_parent: PARENT,
            target_name,
            mode: RenameMode::Replace,
        })
    };
    let set_attributes = |mode, size_bytes| {
        client.set_attributes(SetAttributes {
            inode,
            mode,
            size_bytes,
            ..SetAttributes::default()
        })
    };
    match change {
        "write" => file.write(WritePosition::At(0), b"data").await?,
        "fsync" => {
            file.write(WritePosition::At(0), b"data").await?;
            file.flush().await?;
        }
        "fallocate" => file.change_range(0, 4, false, true).await?,
        "truncate" => _ = set_attributes(None, Some(4)).await?,
        "chmod" => _ = set_attributes(Some(0o400), None).await?,
        "setxattr" => {
            let request = SetXattr {
                inode,
                name: "user.name".into(),
                value: Some("value".into()),
                precondition: XattrPrecondition::None,
            };
            client.set_xattr(request).await?;
        }
        "link" => {
            let request = CreateLink {
                parent: PARENT,
                name: "second".into(),
                inode,
            };
            client.create_link(request).await?;
        }
        "unlink" => remove_path(client, path, false).await?,
        "rename" => rename(path.1.clone(), "renamed".into()).await?,
        "replace" => rename(OTHER_NAME.into(), path.1.clone()).await?,
        _ => unreachable!("{change}"),
    }
    Ok(())
}

#[test]
fn modification_time_commits_with_buffered_writes_before_the_call_returns() {
    let mut cluster = Cluster::start(2, ClusterOptions::default());
    let time = Timestamp {
        seconds: 7,
        nanoseconds: 0,
    };
    let inode = cluster.run_on_client(0, async move |client| {
        let file = client
            .create_file(
                describe_inode(&create_path(PARENT, "file")),
                Access::ReadWrite,
            )
            .await
            .unwrap();
        file.write(WritePosition::At(0), b"data").await.unwrap();
        let change = client.set_attributes(SetAttributes {
            inode: file.get_cached_attributes().inode,
            modification_time: Some(time),
            ..SetAttributes::default()
        });
        let attributes = change.await.unwrap();
        assert_eq!(attributes.data_version, 1);
        assert_eq!(
            (attributes.size_bytes, attributes.modification_time),
            (4, time)
        );
        attributes.inode
    });
    assert_eq!(cluster.observer.get_event_count("SetAttributes"), 0);
    let found = cluster.run_on_client(1, async move |client| client.get_attributes(inode).await);
    let attributes = found.unwrap();
    assert_eq!(
        (attributes.size_bytes, attributes.modification_time),
        (4, time)
    );
}

#[test]
fn each_local_change_invalidates_the_creation_lease() {
    // Each change must complete before the lease expires.
    let options = ClusterOptions {
        max_network_latency_ms: 0,
        max_drive_latency_ms: 0,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    cluster.run_on_client(0, async |client| {
        let other_path = create_path(PARENT, OTHER_NAME);
        write_file(&client, &other_path, b"data").await.unwrap();
        for change in [
            "write",
            "fsync",
            "fallocate",
            "truncate",
            "chmod",
            "setxattr",
            "link",
            "unlink",
            "rename",
            "replace",
        ] {
            let (path, start_time) = (create_path(PARENT, change), Instant::now());
            let file = client.create_file(describe_inode(&path), Access::ReadWrite);
            let file = file.await.unwrap();
            let created = file.get_cached_attributes();
            assert_eq!(
                find_leased_attributes(&client, created.inode),
                Some(created),
                "{change}"
            );
            apply_change(&client, change, &path, &file).await.unwrap();
            assert!(start_time.elapsed() < RENEWAL_DURATION, "{change}");
            assert_eq!(
                find_leased_attributes(&client, created.inode).map(|found| found.size_bytes),
                // A buffered write is added to the leased attributes.
                (change == "write").then_some(4),
                "{change}"
            );
            file.close().await.unwrap();
        }
    });
}
