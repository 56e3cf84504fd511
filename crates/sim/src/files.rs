//! Whole-file operations on a [`Client`], and reproducible file contents.

use std::time::Duration;

use bytes::Bytes;
use shinglefs_client::{Access, Client, CopyMode, File, NewInode, WritePosition};
use shinglefs_protocol::clone::{CloneFile, CopySource};
use shinglefs_protocol::file::{DirectoryEntry, RemoveEntry};
use shinglefs_protocol::{Error, FileError, InodeId, Result, ShardId};
use tokio::time::sleep;

/// A directory and a name in it.
pub type Path = (InodeId, Bytes);

pub fn create_path(parent: InodeId, name: impl ToString) -> Path {
    (parent, name.to_string().into())
}

/// The first 8 bytes are `id`, so content of at least that length identifies itself.
pub fn generate_content(id: u64, length_bytes: usize) -> Vec<u8> {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut content = vec![0; length_bytes.next_multiple_of(8)];
    let step = (id.wrapping_mul(MULTIPLIER) ^ MULTIPLIER) | 1;
    for (index, word) in (0u64..).zip(content.as_chunks_mut::<8>().0) {
        *word = id.wrapping_add(index.wrapping_mul(step)).to_le_bytes();
    }
    content.truncate(length_bytes);
    content
}

pub fn get_content_id(content: &[u8]) -> Option<u64> {
    content.first_chunk().copied().map(u64::from_le_bytes)
}

pub fn describe_inode((parent, name): &Path) -> NewInode {
    NewInode {
        parent: *parent,
        name: name.clone(),
        mode: 0o700,
        umask: None,
        uid: 0,
        gid: 0,
    }
}

/// Panics if `result`, that of a flush or close, refuses accepted writes for lack of space or quota.
#[track_caller]
pub fn verify_credit(result: Result<()>) -> Result<()> {
    if let Err(Error::File(error @ (FileError::NoSpace | FileError::QuotaExceeded))) = result {
        panic!("an accepted write failed with {error:?}, although it had credit");
    }
    result
}

/// Creates, writes and closes a file.
pub async fn write_file(client: &Client, path: &Path, content: &[u8]) -> Result<()> {
    let file = client
        .create_file(describe_inode(path), Access::ReadWrite)
        .await?;
    let result = file.write(WritePosition::At(0), content).await;
    result.and(verify_credit(file.close().await))
}

pub async fn clone_file(client: &Client, source: &Path, (parent, name): &Path) -> Result<()> {
    let attributes = client.look_up(source.0, source.1.clone()).await?;
    let request = CloneFile {
        parent: *parent,
        name: name.clone(),
        source: CopySource {
            attributes,
            permissions: attributes.permissions(),
            has_trusted_xattrs: true,
        },
    };
    client.copy_file(request, CopyMode::Clone).await
}

/// Returns `None` if the name does not exist.
pub async fn find_inode(client: &Client, (parent, name): &Path) -> Result<Option<InodeId>> {
    match client.look_up(*parent, name.clone()).await {
        Ok(entry) => Ok(Some(entry.inode)),
        Err(Error::File(FileError::NotFound)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Looks the name up again after `StaleInode`, as the kernel does.
pub async fn open_path(client: &Client, path: &Path) -> Result<Option<File>> {
    loop {
        let Some(inode) = find_inode(client, path).await? else {
            return Ok(None);
        };
        match client.open_file(inode, Access::ReadOnly).await {
            Err(Error::File(FileError::StaleInode)) => {}
            result => return result.map(Some),
        }
    }
}

/// Reads sequentially, `request_bytes` at a time.
pub async fn read_to_end(file: &File, request_bytes: usize) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    loop {
        let offset = content.len();
        for buffer in file.read(offset as u64, request_bytes).await? {
            content.extend_from_slice(&buffer);
        }
        if content.len() < offset + request_bytes {
            return Ok(content);
        }
    }
}

pub async fn read_file(client: &Client, path: &Path) -> Result<Vec<u8>> {
    let file = open_path(client, path).await?.ok_or(FileError::NotFound)?;
    read_to_end(&file, 1 << 20).await
}

pub async fn remove_path(client: &Client, (parent, name): &Path, is_directory: bool) -> Result<()> {
    client
        .remove_entry(RemoveEntry {
            parent: *parent,
            name: name.clone(),
            is_directory,
        })
        .await
}

pub async fn list_directory(client: &Client, inode: InodeId) -> Result<Vec<DirectoryEntry>> {
    let directory = client.open_directory(inode);
    let mut entries: Vec<DirectoryEntry> = Vec::new();
    loop {
        let after_cookie = entries.last().map_or(0, |entry| entry.cookie);
        let (_, page) = directory.list_entries(after_cookie, usize::MAX).await?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}

/// Recreates the directory until `shard` exists and accepts it.
pub async fn create_directory_on(client: &Client, path: &Path, shard: u16) -> InodeId {
    loop {
        let creation = client.create_directory_on(describe_inode(path), ShardId(shard));
        let inode = creation.await.unwrap().inode;
        if inode.shard().0 == shard {
            return inode;
        }
        remove_path(client, path, true).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
}
