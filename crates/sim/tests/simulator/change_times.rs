//! The change time of a file with buffered writes.

use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

#[test]
fn write_advances_the_change_time_and_its_commit_keeps_it() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    for offset_ms in [0, -60_000, 60_000] {
        let host = &cluster.hosts[cluster.options.node_count];
        (host.wall_clock_offset_ms).store(offset_ms, std::sync::atomic::Ordering::Relaxed);
        let expected = cluster.run_on_client(0, async move |client| {
            let new_inode = describe_inode(&create_path(InodeId::ROOT, offset_ms));
            let file = client.create_file(new_inode, Access::ReadWrite).await?;
            let created = file.get_cached_attributes();
            sleep(Duration::from_millis(100)).await;
            file.write(WritePosition::At(0), b"data").await?;
            let written = client.get_attributes(created.inode).await?;
            assert!(written.change_time > created.change_time);
            sleep(Duration::from_millis(100)).await;
            file.close().await.map(|()| written)
        });
        let expected = expected.unwrap();
        let actual = cluster.run_on_client(1, async move |client| {
            client.get_attributes(expected.inode).await
        });
        assert_eq!(actual.unwrap().change_time, expected.change_time);
    }
}
