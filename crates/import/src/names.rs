//! Directory entries of the destination, and the temporary names through which they are replaced.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use shinglefs_client::{Client, NewInode};
use shinglefs_protocol::file::{Attributes, FileKind, RemoveEntry, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use twox_hash::XxHash3_64;

/// Describes the last component of `path`, owned by the user of this process.
pub(crate) fn describe_inode(parent: InodeId, path: &Path, mode: u16) -> NewInode {
    NewInode {
        parent,
        name: Bytes::copy_from_slice(path.file_name().unwrap_or_default().as_bytes()),
        mode,
        umask: None,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
    }
}

/// Returns the inode that has the name of `entry` now.
pub(crate) async fn find_existing(client: &Client, entry: &NewInode) -> Result<Option<Attributes>> {
    match client.look_up(entry.parent, entry.name.clone()).await {
        Err(Error::File(FileError::NotFound)) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Each name has its own temporary name, which a repeated import finds again.
pub(crate) fn describe_temporary(entry: &NewInode) -> NewInode {
    NewInode {
        name: format!(
            ".shinglefs-import-{:016x}",
            XxHash3_64::oneshot(&entry.name)
        )
        .into(),
        ..entry.clone()
    }
}

pub(crate) async fn remove_temporary(client: &Client, entry: &NewInode) -> Result<()> {
    let temporary = describe_temporary(entry);
    let Some(existing) = find_existing(client, &temporary).await? else {
        return Ok(());
    };
    let request = RemoveEntry {
        parent: temporary.parent,
        name: temporary.name,
        is_directory: existing.kind == FileKind::Directory,
    };
    client.remove_entry(request).await
}

pub(crate) async fn rename_temporary(
    client: &Client,
    entry: &NewInode,
    mode: RenameMode,
) -> Result<()> {
    let request = RenameEntry {
        source_parent: entry.parent,
        source_name: describe_temporary(entry).name,
        target_parent: entry.parent,
        target_name: entry.name.clone(),
        mode,
    };
    client.rename_entry(request).await
}
