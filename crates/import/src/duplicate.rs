//! Copies a file inside the filesystem.

use bytes::Bytes;
use shinglefs_client::{Access, Client, File, NewInode, SeekTarget, WritePosition};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::quota::QUOTA_EXEMPT_UID;
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::entry::{CHUNK_BYTES, EntryAttributes};
use crate::names::{describe_temporary, remove_temporary};
use crate::writer::set_attributes;

/// A copy leaves this fraction of the capacity available.
const RESERVE_DIVISOR: u64 = 20;

async fn copy_data(source: &File, destination: &File) -> Result<()> {
    let mut offset = 0;
    loop {
        offset = match source.seek(offset, SeekTarget::Data).await {
            Err(Error::File(FileError::OffsetBeyondEnd)) => return destination.flush().await,
            result => result?,
        };
        let end = source.seek(offset, SeekTarget::Hole).await?;
        for start in (offset..end).step_by(CHUNK_BYTES as usize) {
            let data = source
                .read(start, CHUNK_BYTES.min(end - start) as usize)
                .await?;
            destination
                .write(WritePosition::At(start), &data.concat())
                .await?;
        }
        offset = end;
    }
}

/// Copies the regular file `name` to a temporary name in `parent`, also above a quota.
/// Returns that name and the new inode.
pub async fn duplicate_file(
    client: &Client,
    parent: InodeId,
    name: Bytes,
) -> Result<(Bytes, InodeId)> {
    let source = client.look_up(parent, name.clone()).await?;
    let (mode, uid, gid) = (source.mode, source.uid, source.gid);
    let entry = NewInode {
        parent,
        name,
        mode: 0o600,
        uid: QUOTA_EXEMPT_UID,
        gid,
    };
    remove_temporary(client, &entry).await?;
    let usage = client.cluster().get_usage();
    if usage.capacity_bytes > 0
        && usage.available_bytes() < source.allocated_bytes + usage.capacity_bytes / RESERVE_DIVISOR
    {
        return Err(FileError::NoSpace.into());
    }
    let attributes = EntryAttributes {
        mode,
        uid,
        gid,
        access_time: Some(source.access_time),
        modification_time: source.modification_time,
        xattrs: client.get_xattrs(source.inode).await?,
    };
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
