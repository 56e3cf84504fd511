//! Answers the requests of [`shinglefs_protocol::batch`].
//!
//! The kernel checks no permission for them, so the mount refuses whatever it cannot prove permitted.
//! It learns of the changes as it does of another mount's.

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::future::join_all;
use rustix::fs::Access;
use shinglefs_client::NewInode;
use shinglefs_protocol::batch::{
    EntryBatch, EntryChange, ListedEntry, ListedPage, count_fitting_entries,
};
use shinglefs_protocol::file::{Attributes, CreateLink, DirectoryEntry, RemoveEntry};
use shinglefs_protocol::seal::SealBatch;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use shinglefs_protocol::{Error, FileError, codec};
use tokio::sync::Semaphore;

use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::requests::permissions::{PermissionChecker, STICKY_BIT};

/// The other half of a session's window stays free for the host's jobs.
static CHANGE_PERMITS: Semaphore = Semaphore::const_new(MAX_PENDING_MUTATION_COUNT as usize / 2);

pub struct Batches<'a>(pub &'a PermissionChecker);

impl Batches<'_> {
    pub async fn list_page(
        &self, requester: RequestContext, node: INodeNo, cookie: &[u8],
    ) -> RequestResult<Bytes> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let cookie = str::from_utf8(cookie)
            .ok()
            .and_then(|text| text.parse().ok());
        let (credentials, access) = (
            requester.read_credentials(),
            Access::READ_OK | Access::EXEC_OK,
        );
        self.0
            .check_current_access(&credentials, node, access)
            .await?;
        let count_entries = |entries: &[DirectoryEntry]| {
            count_fitting_entries(entries.iter().map(|entry| &entry.name))
        };
        let (directory, cookie) = (nodes.get_inode(node), cookie.ok_or(Errno::EINVAL)?);
        let (entries, next_cookie) = client
            .list_attributes(directory, cookie, count_entries)
            .await?;
        let entries = Vec::from_iter(entries.into_iter().map(|(name, attributes)| ListedEntry {
            name,
            inode: attributes.inode,
            kind: attributes.kind,
            link_count: attributes.link_count,
            size_bytes: attributes.size_bytes,
            allocated_bytes: attributes.allocated_bytes,
        }));
        let page = ListedPage {
            entries,
            next_cookie,
        };
        Ok(codec::encode(&page).into())
    }

    /// Only the owner of an inode may change its seal.
    pub async fn change_seals(
        &self, requester: RequestContext, node: INodeNo, value: &[u8],
    ) -> RequestResult<()> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let batch = codec::decode::<SealBatch>(value).ok();
        let batch = batch.filter(|batch| batch.directory == nodes.get_inode(node));
        let SealBatch {
            directory,
            names,
            is_sealed,
        } = batch.ok_or(Errno::EINVAL)?;
        let credentials = requester.read_credentials();
        (self
            .0
            .check_current_access(&credentials, node, Access::EXEC_OK))
        .await?;
        let is_permitted = |found: &Attributes| credentials.may_act_as_owner(found.permissions());
        let result = match names.is_empty() {
            true => {
                client
                    .set_directory_seal(directory, is_sealed, is_permitted)
                    .await
            }
            false => {
                client
                    .set_entry_seals(directory, &names, is_sealed, is_permitted)
                    .await
            }
        };
        match result {
            // `EROFS` is the kernel's answer on a read-only mount.
            Err(Error::File(FileError::Sealed)) => Err(Errno::EBUSY.into()),
            result => Ok(result?),
        }
    }

    pub async fn apply_batch(
        &self, requester: RequestContext, node: INodeNo, value: &[u8],
    ) -> RequestResult<()> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let parent = nodes.get_inode(node);
        let batch = codec::decode::<EntryBatch>(value)
            .ok()
            .filter(|batch| batch.directory == parent);
        let batch = batch.ok_or(Errno::EINVAL)?;
        let (credentials, access) = (
            requester.read_credentials(),
            Access::WRITE_OK | Access::EXEC_OK,
        );
        let directory = self
            .0
            .check_current_access(&credentials, node, access)
            .await?;
        if directory.mode & STICKY_BIT != 0 && !credentials.may_act_as_owner(directory) {
            return Err(Errno::EPERM.into());
        }
        let apply_change = async |(name, change): (Bytes, EntryChange)| -> RequestResult<()> {
            let _permit = CHANGE_PERMITS.acquire().await;
            match change {
                EntryChange::Remove { is_directory } => {
                    match client
                        .remove_entry(RemoveEntry {
                            parent,
                            name,
                            is_directory,
                        })
                        .await
                    {
                        Err(Error::File(FileError::NotFound)) => {}
                        result => result?,
                    }
                }
                EntryChange::CreateDirectory => {
                    let (uid, gid) = (requester.uid, requester.gid);
                    let new_inode = NewInode {
                        parent,
                        name,
                        mode: 0o700,
                        umask: Some(0),
                        uid,
                        gid,
                    };
                    client.create_directory(new_inode).await?;
                }
                EntryChange::Link(inode) => {
                    nodes.access_node(inode, |_| ()).ok_or(Errno::ENOENT)?;
                    let file = client.get_attributes(inode).await?;
                    if file.link_count > 0 || !credentials.may_act_as_owner(file.permissions()) {
                        return Err(Errno::EPERM.into());
                    }
                    client
                        .create_link(CreateLink {
                            parent,
                            name,
                            inode,
                        })
                        .await?;
                }
            }
            Ok(())
        };
        let results = join_all(batch.changes.into_iter().map(apply_change)).await;
        results.into_iter().collect()
    }
}
