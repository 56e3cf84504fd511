//! Copies a file inside the filesystem.

use bytes::Bytes;
use shinglefs_client::{Access, Client, File, NewInode, WritePosition};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::quota::QUOTA_EXEMPT_UID;
use shinglefs_protocol::{FileError, InodeId, Result};

use crate::chunks::{list_data_ranges, split_chunks};
use crate::entry::EntryAttributes;
use crate::names::{describe_temporary, remove_temporary};
use crate::writer::set_attributes;

/// A copy leaves this fraction of the capacity available.
const RESERVE_DIVISOR: u64 = 20;

async fn copy_data(source: &File, destination: &File) -> Result<()> {
    for (offset, length_bytes) in split_chunks(list_data_ranges(source).await?) {
        let data = source.read(offset, length_bytes).await?;
        destination
            .write(WritePosition::At(offset), &data.concat())
            .await?;
    }
    destination.flush().await
}

/// Copies the regular file `name` to a temporary name in `parent`, also above a quota.
/// Returns that name and the new inode.
pub async fn duplicate_file(
    client: &Client,
    parent: InodeId,
    name: Bytes,
) -> Result<(Bytes, InodeId)> {
    let source = client.look_up(parent, name.clone()).await?;
    let entry = NewInode {
        parent,
        name,
        mode: 0o600,
        umask: None,
        uid: QUOTA_EXEMPT_UID,
        gid: source.gid,
    };
    remove_temporary(client, &entry).await?;
    let usage = client.cluster().get_usage();
    if usage.capacity_bytes > 0
        && usage.available_bytes() < source.allocated_bytes + usage.capacity_bytes / RESERVE_DIVISOR
    {
        return Err(FileError::NoSpace.into());
    }
    let attributes = EntryAttributes::read_inode(client, source).await?;
    let temporary = describe_temporary(&entry);
    let input = client.open_file(source.inode, Access::ReadOnly).await?;
    let output = client
        .create_file(temporary.clone(), Access::ReadWrite)
        .await?;
    let inode = output.get_cached_attributes().inode;
    let copy = async {
        copy_data(&input, &output).await?;
        let size_bytes = Some(source.size_bytes);
        client
            .set_attributes(SetAttributes {
                inode,
                size_bytes,
                ..SetAttributes::default()
            })
            .await?;
        set_attributes(client, inode, &attributes).await
    };
    if let Err(error) = copy.await.and(output.close().await) {
        remove_temporary(client, &entry).await?;
        return Err(error);
    }
    Ok((temporary.name, inode))
}
