//! Reads beside the uncommitted first part of an appended record.

use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::timeout;

#[test]
fn read_of_remote_append_does_not_wait_for_open_group() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let file = cluster.run_on_client(0, async |client| {
        let path = create_path(InodeId::ROOT, "file");
        let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
        let file = creation.await.unwrap();
        file.begin_append_group();
        file.write(WritePosition::Append, b"a").await.unwrap();
        file
    });
    let inode = file.get_cached_attributes().inode;
    cluster.run_on_client(1, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        file.write(WritePosition::Append, b"bb").await.unwrap();
        file.close().await.unwrap();
    });
    cluster.run_on_client(0, async move |_| {
        let read_prefix = async |length_bytes| {
            let result = timeout(Duration::from_secs(1), file.read(0, length_bytes)).await;
            result.ok().map(|buffers| buffers.unwrap().concat())
        };
        assert_eq!(read_prefix(2).await, Some(b"bb".into()));
        assert_eq!(read_prefix(3).await, None);
        file.write(WritePosition::Append, b"a").await.unwrap();
        file.end_append_group(None);
        assert_eq!(read_prefix(9).await, Some(b"bbaa".into()));
    });
}
