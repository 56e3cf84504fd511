//! Write-backs of a page whose end the kernel may have zeroed.

use shinglefs_client::{Access, ChangeKind, Client, File, PAGE_BYTES, WritePosition};
use shinglefs_protocol::{FileError, InodeId, Result};
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};

/// Returns a file with `content`, whose page is filled.
async fn create_cached_file(client: &Client, content: &[u8]) -> (File, InodeId) {
    let path = create_path(InodeId::ROOT, "file");
    let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
    let file = creation.await.unwrap();
    file.write(WritePosition::At(0), content).await.unwrap();
    file.flush().await.unwrap();
    let fill = file.fill_pages(0..PAGE_BYTES as u64, || u64::MAX);
    assert_eq!(fill.await.unwrap().concat(), content);
    let inode = file.get_cached_attributes().inode;
    (file, inode)
}

async fn write_back_page(file: &File, page: &[u8]) -> Result<()> {
    let write_back = file.begin_change(ChangeKind::WriteBack, 0..page.len() as u64);
    file.write_pages(&write_back, 0, page).await;
    file.flush().await
}

fn read_committed_bytes(cluster: &mut Cluster, inode: InodeId) -> Vec<u8> {
    cluster.run_on_client(1, async move |client| {
        let file = client.open_file(inode, Access::ReadOnly).await.unwrap();
        file.read(0, PAGE_BYTES).await.unwrap().concat()
    })
}

#[test]
fn padding_keeps_bytes_that_were_written_after_fill() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let inode = cluster.run_on_client(0, async |client| {
        let (file, inode) = create_cached_file(&client, b"ab").await;
        file.write(WritePosition::Append, b"cd").await.unwrap();
        file.flush().await.unwrap();
        write_back_page(&file, b"X\0\0\0").await.unwrap();
        inode
    });
    assert_eq!(read_committed_bytes(&mut cluster, inode), b"X\0cd");
}

#[test]
fn ambiguous_zeros_fail_flush_and_keep_committed_bytes() {
    let mut cluster = Cluster::start(1, ClusterOptions::default());
    let inode = cluster.run_on_client(0, async |client| {
        let (file, inode) = create_cached_file(&client, b"abcd").await;
        client.mark_padding(inode, 2..PAGE_BYTES as u64);
        let actual = write_back_page(&file, b"Xb\0\0").await;
        assert_eq!(actual, Err(FileError::WriteConflict.into()));
        inode
    });
    assert_eq!(read_committed_bytes(&mut cluster, inode), b"Xbcd");
}
