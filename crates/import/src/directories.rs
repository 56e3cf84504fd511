//! Finds or creates the directories of the destination, each once.

use std::collections::HashMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use shinglefs_client::{Client, NewInode};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{Error, FileError, InodeId, Result};

pub(crate) type PendingDirectory = Shared<BoxFuture<'static, Result<InodeId>>>;

pub(crate) struct Directories {
    client: Client,
    inodes: HashMap<PathBuf, PendingDirectory>,
}

/// Describes the last component of `path`, owned by the user of this process.
pub(crate) fn describe_inode(parent: InodeId, path: &Path, mode: u16) -> NewInode {
    NewInode {
        parent,
        name: Bytes::copy_from_slice(path.file_name().unwrap_or_default().as_bytes()),
        mode,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
    }
}

/// Follows no symbolic link, so an archive cannot lead out of the destination.
pub(crate) async fn find_directory(
    client: &Client,
    mut inode: InodeId,
    path: &Path,
) -> Result<InodeId> {
    for name in path {
        let entry = client
            .look_up(inode, Bytes::copy_from_slice(name.as_bytes()))
            .await?;
        if entry.target.attributes.kind != FileKind::Directory {
            return Err(FileError::NotDirectory.into());
        }
        inode = entry.target.attributes.inode;
    }
    Ok(inode)
}

pub(crate) async fn create_or_find_directory(
    client: &Client,
    parent: InodeId,
    path: &Path,
    mode: u16,
) -> Result<InodeId> {
    let Some(name) = path.file_name() else {
        return Ok(parent);
    };
    match client
        .create_directory(describe_inode(parent, path, mode))
        .await
    {
        Err(Error::File(FileError::AlreadyExists)) => {
            find_directory(client, parent, name.as_ref()).await
        }
        result => Ok(result?.inode),
    }
}

impl Directories {
    pub fn new(client: Client, root: InodeId) -> Self {
        let root = std::future::ready(Ok(root)).boxed().shared();
        Self {
            client,
            inodes: HashMap::from([(PathBuf::new(), root)]),
        }
    }

    /// Starts to create `path` and its missing ancestors with `mode`.
    pub fn request_directory(&mut self, path: &Path, mode: u16) -> PendingDirectory {
        let missing = Vec::from_iter(
            path.ancestors()
                .take_while(|path| !self.inodes.contains_key(*path)),
        );
        for path in missing.into_iter().rev() {
            let parent = self.inodes[path.parent().expect("the root exists")].clone();
            let (client, owned_path) = (self.client.clone(), path.to_owned());
            let task = tokio::spawn(async move {
                create_or_find_directory(&client, parent.await?, &owned_path, mode).await
            });
            let inode = task.map(|result| result.expect("the task is not cancelled"));
            self.inodes.insert(path.to_owned(), inode.boxed().shared());
        }
        self.inodes[path].clone()
    }

    pub fn request_parent(&mut self, path: &Path) -> PendingDirectory {
        self.request_directory(path.parent().unwrap_or(path), crate::DEFAULT_DIRECTORY_MODE)
    }
}
