//! Looks up, creates and removes entries, and chooses the node ids under which they are returned.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::INodeNo;
use shinglefs_client::{Client, NewInode, OpenHandle};
use shinglefs_protocol::file::{Attributes, Conditional, FileKind, RemoveEntry};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Error, FileError, InodeId};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::size::InodeLock;
use crate::context::RequestContext;
use crate::convert::{RequestResult, to_entry_error};
use crate::expiring_map::ExpiringMap;
use crate::inodes::aliases::Location;
use crate::inodes::link_counts::LinkCounts;
use crate::inodes::moved_directories::MovedDirectories;
use crate::inodes::recent_lookups::{RecentLookups, RenameDetector, UNKNOWN_THREAD_ID};
use crate::inodes::table::{InodeTable, LocationHash};
use crate::inodes::ttls::{NameTtl, REVALIDATION_TIMEOUT, Ttls};
use crate::kernel::node_calls::{CALL_TIMEOUT, LOCK_TIMEOUT, LONG_LOCK_TIMEOUT};
use crate::requests::permissions::PermissionChecker;
use crate::requests::replies::NodeEntry;

/// If the mount stalls for longer, its session ends and holds no file.
const RETRY_TIMEOUT: Duration = SESSION_TIMEOUT;

pub enum NewContent {
    Directory,
    /// It has the link's target.
    Symlink(Bytes),
    /// It has the device number.
    Node(FileKind, u32),
}

pub struct Entries {
    pub client: Client,
    pub rename_detector: RenameDetector,
    pub link_counts: LinkCounts,
    pub ttls: Arc<Ttls>,
    nodes: Arc<InodeTable>,
    permissions: Arc<PermissionChecker>,
    moved_directories: MovedDirectories,
    recent_lookups: RecentLookups,
    /// A file can be replaced and deleted between the `LOOKUP` and the `OPEN` of one system call. The
    /// kernel then resolves the path again, but only once. So a lookup of such a name holds its file.
    stale_retries: ExpiringMap<LocationHash, ()>,
    /// The directory that has left each location.
    former_nodes: ExpiringMap<Location, INodeNo>,
}

impl Entries {
    pub fn new(permissions: Arc<PermissionChecker>) -> Self {
        let PermissionChecker {
            client,
            nodes,
            calls,
        } = &*permissions;
        Self {
            client: client.clone(),
            rename_detector: RenameDetector(calls.clone()),
            link_counts: LinkCounts::new(client.clone(), calls.clone()),
            ttls: calls.ttls.clone(),
            nodes: nodes.clone(),
            moved_directories: MovedDirectories::new(client.clone(), calls.clone()),
            recent_lookups: RecentLookups::default(),
            stale_retries: ExpiringMap::new(RETRY_TIMEOUT),
            former_nodes: ExpiringMap::new(REVALIDATION_TIMEOUT),
            permissions,
        }
    }

    pub async fn look_up_entry(
        &self, thread_id: u32, location: Location,
    ) -> RequestResult<(NodeEntry, Option<NameTtl>)> {
        self.ttls.record_request(thread_id);
        let (request_time, is_anonymous) = (Instant::now(), thread_id == UNKNOWN_THREAD_ID);
        let is_retry = self
            .stale_retries
            .get(&self.nodes.hash_location(&location))
            .is_some();
        let found = match self.look_up_and_hold(&location, is_retry).await {
            Err(Error::File(FileError::NotFound)) => None,
            result => Some(result.map_err(to_entry_error)?),
        };
        let inode = found.as_ref().map(|(attributes, _)| attributes.inode);
        let earlier = self
            .recent_lookups
            .add_lookup(thread_id, (location.clone(), inode));
        let is_repeated = earlier
            .last()
            .map_or(is_anonymous && inode.is_none(), |last| last.0 == location);
        self.update_former_node(&location, inode, is_repeated).await;
        let (mut attributes, handle) = found.ok_or(Error::File(FileError::NotFound))?;
        self.nodes
            .prepare_report(&mut attributes, request_time, InodeLock::NotHeld)
            .await?;
        let is_directory = attributes.kind == FileKind::Directory;
        if is_directory {
            // The kernel moves a dentry together with its TTL.
            (self
                .ttls
                .wait_for_outdated_names(INodeNo(attributes.inode.0)))
            .await;
            self.moved_directories
                .move_open_node(thread_id, attributes.inode, &location)
                .await;
        }
        // An open of an alias would fail for the second time, or get another channel.
        let is_alias_harmful =
            is_retry || matches!(attributes.kind, FileKind::Fifo | FileKind::Socket);
        let lock_timeout = if is_alias_harmful {
            LONG_LOCK_TIMEOUT
        } else {
            LOCK_TIMEOUT
        };
        let detector = &self.rename_detector;
        let needs_alias = if is_directory
            && (detector.has_cached_source(thread_id, attributes.inode, &location)).await
        {
            true
        } else if is_anonymous {
            !self
                .rename_detector
                .wait_for_renames(
                    &location,
                    &attributes,
                    lock_timeout,
                    (!is_alias_harmful).then_some(request_time),
                )
                .await
        } else {
            self.rename_detector
                .is_second_lookup(thread_id, &earlier, &location, &attributes, lock_timeout)
                .await
        };
        // The walk to a directory waits for this reply, unless this is a revalidation.
        let attached_node = self.nodes.directories.read().find_node(&location);
        let update_timeout = match attributes.kind {
            FileKind::Directory => attached_node.map(|_| LOCK_TIMEOUT),
            _ => Some(CALL_TIMEOUT),
        };
        let node = match needs_alias {
            true => self.nodes.add_alias(&location, &attributes),
            false => self.nodes.add_lookup(&location, &attributes),
        };
        (self.link_counts).record_name(self.nodes.hash_location(&location), &attributes);
        if is_anonymous {
            detector.record_anonymous_lookup(node, location.clone());
        }
        if let Some(handle) = handle {
            let hold = AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::time::sleep(RETRY_TIMEOUT).await;
                drop(handle);
            }));
            self.nodes
                .access_node(attributes.inode, |node| node.hold = Some(hold));
        }
        // The kernel counts no lookup for a request that is abandoned.
        let lookup_guard = scopeguard::guard(node, |node| self.nodes.forget_lookups(node, 1));
        if let Some(timeout) = update_timeout {
            self.permissions
                .update_kernel(node, attributes.kind, timeout)
                .await;
        }
        self.link_counts.hide_low_count(&attributes);
        let ttl = (attached_node.filter(|attached| *attached == node)).and_then(|_| {
            self.ttls
                .grant_name(thread_id, &location, node, &attributes)
        });
        let node = scopeguard::ScopeGuard::into_inner(lookup_guard);
        Ok(((node, attributes), ttl))
    }

    /// Call it before the reply to a `GETATTR` that may precede a permission check or a step of a path.
    pub async fn prepare_node_use(&self, thread_id: u32, node: INodeNo, attributes: &Attributes) {
        let last_lookup = self.recent_lookups.take_lookups(thread_id).pop();
        if attributes.kind == FileKind::Directory {
            self.ttls.wait_for_outdated_names(node).await;
        }
        if attributes.kind == FileKind::Directory
            && attributes.link_count > 0
            && last_lookup.is_none_or(|(_, inode)| inode != Some(attributes.inode))
        {
            self.moved_directories
                .update_location(thread_id, node)
                .await;
        }
        self.permissions
            .update_kernel(node, attributes.kind, CALL_TIMEOUT)
            .await;
    }

    pub async fn create_entry(
        &self, parent: INodeNo, new_inode: NewInode, content: NewContent,
    ) -> RequestResult<NodeEntry> {
        let (client, location) = (&self.client, (parent, new_inode.name.clone()));
        let result = match content {
            NewContent::Directory => client.create_directory(new_inode).await,
            NewContent::Symlink(target) => client.create_symlink(new_inode, target).await,
            NewContent::Node(kind, number) => client.create_node(new_inode, kind, number).await,
        };
        let attributes = result.map_err(to_entry_error)?;
        Ok((self.nodes.add_lookup(&location, &attributes), attributes))
    }

    pub async fn remove_entry(
        &self, requester: RequestContext, location: Location, is_directory: bool,
    ) -> RequestResult<()> {
        let send_removal = |expected_entries| {
            let (parent, name) = (self.nodes.get_inode(location.0), location.1.clone());
            let request = RemoveEntry {
                parent,
                name,
                is_directory,
            };
            self.client.remove_entry(Conditional {
                request,
                expected_entries,
            })
        };
        let node = self.nodes.directories.read().find_node(&location);
        let _removal = self.link_counts.begin_removal(&location).await;
        self.permissions
            .change_entries(requester, std::slice::from_ref(&location), send_removal)
            .await?;
        // The caller holds the directory's lock, so no rename can have found this name.
        self.rename_detector
            .record_lock_release(location.0, Instant::now());
        if let Some(node) = node.filter(|_| is_directory) {
            self.nodes.directories.write().record_removal(node);
            self.ttls.record_removal(node);
        }
        Ok(())
    }

    /// Call it before an open of `node`. That of an alias fails, and its retry must not get another.
    pub async fn prepare_open(&self, node: INodeNo) {
        let alias = self.nodes.directories.read().find_entry(node);
        if let Some((location, attributes)) = alias {
            self.rename_detector
                .wait_for_renames(&location, &attributes, CALL_TIMEOUT, None)
                .await;
        }
    }

    /// Call it before a request on `node` fails with `ESTALE`.
    pub fn expect_retry(&self, node: INodeNo) {
        let alias = self.nodes.directories.read().find_entry(node);
        if let Some((location, _)) = alias {
            self.expect_retry_at(&location);
        } else if let Some(hash) = self
            .nodes
            .access_node(InodeId(node.0), |node| node.location)
        {
            self.stale_retries.insert(hash, ());
        }
    }

    pub fn expect_retry_at(&self, location: &Location) {
        self.stale_retries
            .insert(self.nodes.hash_location(location), ());
    }

    /// Records that the directory `node` is no longer at `location`.
    pub fn record_former_node(&self, location: Location, node: INodeNo) {
        self.former_nodes.insert(location, node);
    }

    /// If a revalidation finds another `inode`, the kernel invalidates the dentry, even if a rename has
    /// moved it meanwhile. Then the lookup `is_repeated`.
    async fn update_former_node(
        &self, location: &Location, inode: Option<InodeId>, is_repeated: bool,
    ) {
        let is_other = |node: &INodeNo| Some(self.nodes.get_inode(*node)) != inode;
        let node = self.nodes.directories.read().find_node(location);
        if let Some(node) = node.filter(is_other) {
            self.nodes
                .directories
                .write()
                .clear_location(location, node);
            self.record_former_node(location.clone(), node);
        }
        if is_repeated && let Some(node) = self.former_nodes.get(location).filter(is_other) {
            self.moved_directories.restore_dentry(node, location).await;
        }
    }

    async fn look_up_and_hold(
        &self, (parent, name): &Location, is_held: bool,
    ) -> Result<(Attributes, Option<OpenHandle>), Error> {
        loop {
            let attributes = self
                .client
                .look_up(self.nodes.get_inode(*parent), name.clone())
                .await?;
            if !is_held || attributes.kind != FileKind::Regular {
                return Ok((attributes, None));
            }
            match self.client.hold_file(attributes.inode).await {
                Err(Error::File(FileError::StaleInode)) => {}
                result => return Ok((attributes, Some(result?))),
            }
        }
    }
}
