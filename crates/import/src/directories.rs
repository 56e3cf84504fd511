//! Finds or creates the directories of the destination, each once.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use shinglefs_client::{Client, NewInode};
use shinglefs_protocol::file::{FileKind, RenameMode, SetAttributes};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::entry::EntryAttributes;
use crate::names::{describe_inode, describe_temporary, remove_temporary, rename_temporary};
use crate::path_order::PathOrder;
use crate::removals::{KeptNames, remove_other_entries, remove_other_xattrs};
use crate::writer::set_attributes;

/// The mode of a directory that the source has not described yet. The sticky bit has no effect on
/// a private directory, and lets a repeated import recognize it.
const UNDESCRIBED_MODE: u16 = 0o1700;
/// The final mode of a directory that the source never describes.
const DEFAULT_MODE: u16 = 0o755;
const SETGID_BIT: u16 = 0o2000;

pub(crate) type PendingDirectory = Shared<BoxFuture<'static, Result<InodeId>>>;

pub(crate) struct Directory {
    pub inode: PendingDirectory,
    pub attributes: Option<EntryAttributes>,
}

pub(crate) struct Directories {
    client: Client,
    directories: HashMap<PathBuf, Directory>,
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
        if entry.kind != FileKind::Directory {
            return Err(FileError::NotDirectory.into());
        }
        inode = entry.inode;
    }
    Ok(inode)
}

/// For a directory that the source has not described.
pub(crate) async fn create_or_find_directory(
    client: &Client,
    parent: InodeId,
    path: &Path,
) -> Result<InodeId> {
    create_or_find_entry(client, describe_inode(parent, path, UNDESCRIBED_MODE)).await
}

/// An empty name stands for the parent.
async fn create_or_find_entry(client: &Client, entry: NewInode) -> Result<InodeId> {
    if entry.name.is_empty() {
        return Ok(entry.parent);
    }
    match client.create_directory(entry.clone()).await {
        Err(Error::File(FileError::AlreadyExists)) => {
            find_directory(
                client,
                entry.parent,
                OsStr::from_bytes(&entry.name).as_ref(),
            )
            .await
        }
        result => Ok(result?.inode),
    }
}

/// Replaces an entry of another kind, which is left under the temporary name.
async fn replace_by_directory(client: &Client, entry: &NewInode) -> Result<InodeId> {
    remove_temporary(client, entry).await?;
    let created = client.create_directory(describe_temporary(entry)).await?;
    rename_temporary(client, entry, RenameMode::Exchange).await?;
    Ok(created.inode)
}

/// Applies `attributes`, or else gives a directory that an import has created its default mode.
pub(crate) async fn update_directory(
    client: &Client,
    inode: InodeId,
    attributes: Option<&EntryAttributes>,
) -> Result<()> {
    // All users depend on the owner and the mode of the filesystem's root.
    if inode == InodeId::ROOT {
        return Ok(());
    }
    if let Some(attributes) = attributes {
        return set_attributes(client, inode, attributes).await;
    }
    let mode = client.get_attributes(inode).await?.mode;
    if mode & !SETGID_BIT == UNDESCRIBED_MODE {
        let changes = SetAttributes {
            inode,
            mode: Some(mode & SETGID_BIT | DEFAULT_MODE),
            ..SetAttributes::default()
        };
        client.set_attributes(changes).await?;
    }
    Ok(())
}

fn spawn_request(
    request: impl Future<Output = Result<InodeId>> + Send + 'static,
) -> PendingDirectory {
    let inode = tokio::spawn(request).map(|result| result.expect("the task is not cancelled"));
    inode.boxed().shared()
}

impl Directories {
    pub fn new(client: Client, root: InodeId) -> Self {
        let root = Directory {
            inode: std::future::ready(Ok(root)).boxed().shared(),
            attributes: None,
        };
        Self {
            client,
            directories: HashMap::from([(PathBuf::new(), root)]),
        }
    }

    pub fn get_request(&self, path: &Path) -> Option<PendingDirectory> {
        Some(self.directories.get(path)?.inode.clone())
    }

    /// Starts to create the missing ancestors of `path`, each after the earlier entries of its name.
    pub fn request_parent(&mut self, path: &Path, order: &PathOrder) -> PendingDirectory {
        let path = path.parent().unwrap_or(path);
        let missing = Vec::from_iter(
            path.ancestors()
                .take_while(|path| !self.directories.contains_key(*path)),
        );
        for path in missing.into_iter().rev() {
            let (parent, predecessor) =
                (self.request_parent(path, order), order.get_completion(path));
            let (client, owned_path) = (self.client.clone(), path.to_owned());
            let inode = spawn_request(async move {
                predecessor.await;
                create_or_find_directory(&client, parent.await?, &owned_path).await
            });
            self.directories.insert(
                path.to_owned(),
                Directory {
                    inode,
                    attributes: None,
                },
            );
        }
        self.directories[path].inode.clone()
    }

    /// Starts to make `path` a directory with `attributes`. Later entries below it wait for that,
    /// so they are never more accessible than in the source.
    pub fn request_directory(
        &mut self,
        path: &Path,
        attributes: EntryAttributes,
        kept_names: Option<KeptNames>,
        order: &PathOrder,
    ) -> PendingDirectory {
        let (parent, predecessor) = (self.request_parent(path, order), order.get_completion(path));
        let previous_request = self.get_request(path);
        // A refused extended attribute must not fail the entries below the directory.
        let initial_attributes = EntryAttributes {
            xattrs: Vec::new(),
            ..attributes.clone()
        };
        let (client, owned_path) = (self.client.clone(), path.to_owned());
        let kept_xattrs = attributes.xattrs.clone();
        let inode = spawn_request(async move {
            predecessor.await;
            futures::future::join_all(previous_request).await;
            let entry = NewInode {
                uid: initial_attributes.uid,
                ..describe_inode(parent.await?, &owned_path, UNDESCRIBED_MODE)
            };
            let inode = match create_or_find_entry(&client, entry.clone()).await {
                Err(Error::File(FileError::NotDirectory)) => {
                    replace_by_directory(&client, &entry).await?
                }
                result => result?,
            };
            remove_temporary(&client, &entry).await?;
            if let Some(kept_names) = kept_names {
                remove_other_entries(client.clone(), inode, kept_names).await?;
                remove_other_xattrs(&client, inode, &kept_xattrs).await?;
            }
            update_directory(&client, inode, Some(&initial_attributes)).await?;
            Ok(inode)
        });
        let directory = Directory {
            inode: inode.clone(),
            attributes: Some(attributes),
        };
        self.directories.insert(path.to_owned(), directory);
        inode
    }

    pub fn take_directories(&mut self) -> HashMap<PathBuf, Directory> {
        std::mem::take(&mut self.directories)
    }
}
