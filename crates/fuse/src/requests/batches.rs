//! Answers the requests of [`shinglefs_protocol::batch`].
//!
//! The kernel checks no permission for them, so the mount refuses whatever it cannot prove permitted.
//! It learns of the changes as it does of another mount's.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fuser::{Errno, INodeNo, XattrFlags};
use futures::future::join_all;
use rustix::fs::Access;
use rustix::thread::CapabilitySet;
use shinglefs_client::{CopyMode, NewInode};
use shinglefs_protocol::batch::{
    EntryBatch, EntryChange, ListedEntry, ListedPage, MAX_COPIED_FILE_BYTES, count_fitting_entries,
};
use shinglefs_protocol::clone::{CloneFile, CopySource};
use shinglefs_protocol::file::{Attributes, CreateLink, DirectoryEntry, FileKind, RemoveEntry};
use shinglefs_protocol::seal::SealBatch;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use shinglefs_protocol::{Error, FileError, InodeId, codec};
use tokio::sync::Semaphore;

use crate::cache::pages::WHOLE_FILE;
use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::kernel::notify::run_kernel_call;
use crate::requests::batch_authority::BatchAuthority;
use crate::requests::permissions::{PermissionChecker, STICKY_BIT};
use crate::requests::privileges::SETGID;
use shinglefs_protocol::acl::AclKind;

/// The other half of a session's window stays free for the host's jobs.
static CHANGE_PERMITS: Semaphore = Semaphore::const_new(MAX_PENDING_MUTATION_COUNT as usize / 2);

/// A copy takes one more permit for this many bytes, which bounds the memory of its reads.
const BYTES_PER_PERMIT: u64 = 32 << 10;

pub struct Batches<'a>(pub &'a PermissionChecker);

impl Batches<'_> {
    /// Returns the attributes of the sources in `batch` that the caller can reach, without uncommitted changes.
    async fn fetch_sources(
        &self, authority: &BatchAuthority<'_>, batch: &EntryBatch,
    ) -> RequestResult<BTreeMap<InodeId, Attributes>> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let sources = Vec::from_iter(batch.changes.iter().filter_map(
            |(name, change)| match *change {
                EntryChange::Copy { source, token, .. } => Some((name, source, token)),
                _ => None,
            },
        ));
        let mut inodes = Vec::new();
        for source in authority.filter_sources(sources).await? {
            if let Some(cache) = nodes.find_cache(source) {
                cache.collect_stores(WHOLE_FILE).await?;
            }
            inodes.extend(client.commit_file(source).await.is_ok().then_some(source));
        }
        Ok(client.get_batch_attributes(inodes).await?)
    }

    /// For a caller without a descriptor of `node`, the token is one that each batch refuses.
    pub async fn get_token(
        &self, requester: RequestContext, node: INodeNo,
    ) -> RequestResult<Bytes> {
        let authority = BatchAuthority::inspect_caller(self.0, requester).await?;
        let descriptor = authority.find_descriptor(node).await?;
        Ok(codec::encode(&descriptor.map_or(u64::MAX, u64::from)).into())
    }

    pub async fn list_page(
        &self, requester: RequestContext, node: INodeNo, cookie: &[u8],
    ) -> RequestResult<Bytes> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let cookie = str::from_utf8(cookie)
            .ok()
            .and_then(|text| text.parse().ok());
        let authority = BatchAuthority::inspect_caller(self.0, requester).await?;
        // Landlock does not check the open of an `O_PATH` descriptor.
        if authority.may_be_sandboxed {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let (descriptor, covered_names) = authority.inspect_directory(node).await?;
        let access = Access::READ_OK | Access::EXEC_OK;
        (self
            .0
            .check_current_access(&authority.credentials, node, access))
        .await?;
        let count_entries = |entries: &[DirectoryEntry]| {
            count_fitting_entries(entries.iter().map(|entry| &entry.name))
        };
        let (directory, cookie) = (nodes.get_inode(node), cookie.ok_or(Errno::EINVAL)?);
        for name in covered_names {
            match client.look_up(directory, name).await {
                Err(Error::File(FileError::NotFound)) => {}
                _ => return Err(Errno::EOPNOTSUPP.into()),
            }
        }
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
            token: descriptor.into(),
        }));
        let page = ListedPage {
            entries,
            next_cookie,
        };
        Ok(codec::encode(&page).into())
    }

    /// Only the owner of an inode may change its seal. For `flags`, see [`SealBatch`].
    pub async fn change_seals(
        &self, requester: RequestContext, node: INodeNo, value: &[u8], flags: XattrFlags,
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
        // The ordinary calls cannot seal, so an unknown caller is not refused.
        let device = self.0.calls.kernel.loopback.mount_point.device;
        if let Some(caller) = requester.caller
            && let Some(covered_names) =
                run_kernel_call(move || Ok(caller.list_covered_names(device))).await?
            && (names.iter()).any(|name| covered_names.contains(name))
            && !requester.has_global_capability(CapabilitySet::SYS_ADMIN)
        {
            return Err(Errno::EXDEV.into());
        }
        let is_permitted = |found: &Attributes| credentials.may_act_as_owner(found.permissions());
        let result = match names.is_empty() {
            true => client
                .set_directory_seal(directory, is_sealed, is_permitted)
                .await
                .map(|()| true),
            false => {
                client
                    .set_entry_seals(directory, &names, is_sealed, is_permitted)
                    .await
            }
        };
        match result {
            // `EROFS` is the kernel's answer on a read-only mount.
            Err(Error::File(FileError::Sealed)) => Err(Errno::EBUSY.into()),
            Ok(false) if flags == XattrFlags::XATTR_REPLACE => Err(Errno::EMLINK.into()),
            result => Ok(result.map(drop)?),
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
        let authority = BatchAuthority::inspect_caller(self.0, requester).await?;
        let (_, covered_names) = authority.inspect_directory(node).await?;
        if authority.may_be_sandboxed
            || (batch.changes.iter()).any(|(name, _)| covered_names.contains(name))
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let (credentials, access) = (&authority.credentials, Access::WRITE_OK | Access::EXEC_OK);
        let directory = (self.0.check_current_access(credentials, node, access)).await?;
        if directory.mode & STICKY_BIT != 0 && !credentials.may_act_as_owner(directory) {
            return Err(Errno::EPERM.into());
        }
        let linked_inodes =
            BTreeSet::from_iter(batch.changes.iter().filter_map(|(_, change)| match change {
                EntryChange::Link(inode) => Some(*inode),
                _ => None,
            }));
        authority.check_descriptors(linked_inodes).await?;
        let sources = self.fetch_sources(&authority, &batch).await?;
        let has_trusted_xattrs =
            !sources.is_empty() && requester.has_global_capability(CapabilitySet::SYS_ADMIN);
        let default_gid = match directory.mode & SETGID {
            0 => requester.gid,
            _ => directory.gid,
        };
        let copy_file = async |name, inode, mode| -> RequestResult<()> {
            let mut attributes: Attributes = *sources.get(&inode).ok_or(Errno::EIO)?;
            let acl = client.get_acl(&mut attributes, AclKind::Access).await?;
            let original = attributes.permissions();
            let permissions = credentials.limit_permissions(original, default_gid);
            if !credentials.may_access(original, acl.as_ref(), Access::READ_OK) {
                return Err(Errno::EACCES.into());
            }
            let is_copyable =
                mode == CopyMode::Clone || attributes.size_bytes <= MAX_COPIED_FILE_BYTES;
            if attributes.kind != FileKind::Regular || !is_copyable {
                return Err(Errno::EINVAL.into());
            }
            let read_bytes = attributes.size_bytes * u64::from(mode == CopyMode::Write);
            let permit_count = 1 + read_bytes / BYTES_PER_PERMIT;
            let _permits = CHANGE_PERMITS.acquire_many(permit_count as u32).await;
            let source = CopySource {
                attributes,
                permissions,
                has_trusted_xattrs,
            };
            let request = CloneFile {
                parent,
                name,
                source,
            };
            Ok(client.copy_file(request, mode).await?)
        };
        let apply_change = async |(name, change): (Bytes, EntryChange)| -> RequestResult<()> {
            let permit = CHANGE_PERMITS.acquire().await;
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
                EntryChange::Copy {
                    source, is_clone, ..
                } => {
                    drop(permit);
                    let mode = if is_clone {
                        CopyMode::Clone
                    } else {
                        CopyMode::Write
                    };
                    Box::pin(copy_file(name, source, mode)).await?;
                }
                EntryChange::CreateDirectory(shard) => {
                    let (uid, gid) = (requester.uid, requester.gid);
                    let new_inode = NewInode {
                        parent,
                        name,
                        mode: 0o700,
                        umask: Some(0),
                        uid,
                        gid,
                    };
                    match shard {
                        Some(shard) => client.create_directory_on(new_inode, shard).await?,
                        None => client.create_directory(new_inode).await?,
                    };
                }
                EntryChange::Link(inode) => {
                    // It has none with `O_EXCL`, or if it has had a name.
                    let cache = nodes.find_cache(inode).ok_or(Errno::ENOENT)?;
                    if cache.state.lock().get_link_directory() != Some(parent) {
                        return Err(Errno::ENOENT.into());
                    }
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
                    cache.state.lock().set_link_directory(None);
                }
            }
            Ok(())
        };
        let results = join_all(batch.changes.into_iter().map(apply_change)).await;
        results.into_iter().collect()
    }
}
