//! Records that are appended in several writes, beside the calls of another mount.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_client::{Access, File, RecordLease, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::metadata_drives::{ROOT_GROUP, list_voters};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

struct OpenRecord {
    cluster: Cluster,
    file: Arc<File>,
    lease: RecordLease,
    remote_write: JoinHandle<()>,
}

/// Client 0 commits the first part of a record. Then client 1 begins to write `bb` at `position`.
fn begin_record(position: WritePosition) -> OpenRecord {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let (file, lease) = cluster.run_on_client(0, async |client| {
        let path = create_path(InodeId::ROOT, "file");
        let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
        let file = creation.await.unwrap();
        let lease = file.lease_record(None).await;
        file.write(WritePosition::Append, b"a").await.unwrap();
        file.flush().await.unwrap();
        (Arc::new(file), lease)
    });
    let inode = file.get_cached_attributes().inode;
    let [remote_write] = cluster.run_on_client(1, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        [tokio::spawn(async move {
            file.write(position, b"bb").await.unwrap();
            file.close().await.unwrap();
        })]
    });
    cluster.run_for(Duration::from_secs(5));
    OpenRecord {
        cluster,
        file,
        lease,
        remote_write,
    }
}

impl OpenRecord {
    /// Appends a second part, which stays buffered. Returns the content after the write of client 1.
    fn finish_record(mut self) -> Vec<u8> {
        assert!(!self.remote_write.is_finished());
        self.cluster.run_on_client(0, async move |_| {
            let calls = async {
                self.lease.wait_for_recall().await;
                // The kernel can need a fill of the first part's page before it sends the second part.
                drop(self.file.lease_pages(0..4096).await);
                assert_eq!(self.file.read(0, 9).await.unwrap().concat(), b"a");
                self.file.write(WritePosition::Append, b"a").await.unwrap();
            };
            timeout(CALL_TIMEOUT, calls).await.unwrap();
            drop(self.lease);
            self.remote_write.await.unwrap();
        });
        self.cluster.run_on_client(1, async |client| {
            (read_file(&client, &create_path(InodeId::ROOT, "file")).await).unwrap()
        })
    }
}

#[test]
fn remote_append_follows_whole_record() {
    assert_eq!(begin_record(WritePosition::Append).finish_record(), b"aabb");
}

#[test]
fn remote_extension_follows_whole_record() {
    assert_eq!(begin_record(WritePosition::At(1)).finish_record(), b"abb");
}

#[test]
fn record_stays_whole_across_failover() {
    let mut record = begin_record(WritePosition::Append);
    let leader = list_voters(&mut record.cluster, ROOT_GROUP)[0];
    record.cluster.kill_process(leader);
    record.cluster.run_for(Duration::from_secs(10));
    assert_eq!(record.finish_record(), b"aabb");
}
