//! The inodes that the kernel holds, and what it has been told about each.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};
use tokio_util::task::AbortOnDropHandle;

use crate::MountRoot;
use crate::convert::RequestResult;
use crate::directory_nodes::{DirectoryNodes, Location, LocationHash, hash_location};
use crate::kernel::Kernel;
use crate::kernel_size::InodeLock;
use crate::page_cache::PageCache;

pub struct Node {
    lookup_count: u64,
    /// `None` once the inode has been seen in two directories.
    pub parent: Option<InodeId>,
    /// Where the latest lookup found it.
    pub location: LocationHash,
    /// `None` if the kernel may have either of two owners.
    pub uid: Option<u32>,
    pub mode: u16,
    /// It exists for a regular file.
    pub cache: Option<Arc<PageCache>>,
    /// A task that keeps the file alive on its shard.
    pub hold: Option<AbortOnDropHandle<()>>,
}

impl Node {
    pub fn add_parent(&mut self, parent: InodeId) {
        self.parent.take_if(|known_parent| *known_parent != parent);
    }

    fn record_attributes(&mut self, attributes: &Attributes) {
        self.uid.take_if(|uid| *uid != attributes.uid);
        self.mode = attributes.mode;
    }
}

pub struct Nodes {
    pub directories: RwLock<DirectoryNodes>,
    /// It has no aliases.
    inodes: Mutex<FxHashMap<InodeId, Node>>,
    client: Client,
    kernel: Arc<Kernel>,
}

impl Nodes {
    pub fn new(client: Client, kernel: Arc<Kernel>, root: MountRoot) -> Self {
        Self {
            directories: RwLock::new(DirectoryNodes::new(root)),
            inodes: Mutex::default(),
            client,
            kernel,
        }
    }

    pub fn get_inode(&self, node: INodeNo) -> InodeId {
        self.directories.read().get_inode(node)
    }

    pub fn resolve_alias(&self, node: INodeNo) -> InodeId {
        self.directories.read().resolve_alias(node)
    }

    /// Returns `None` unless the kernel holds `inode`.
    pub fn access_node<T>(&self, inode: InodeId, access: impl FnOnce(&mut Node) -> T) -> Option<T> {
        self.inodes.lock().get_mut(&inode).map(access)
    }

    pub fn find_cache(&self, inode: InodeId) -> Option<Arc<PageCache>> {
        self.access_node(inode, |node| node.cache.clone())?
    }

    /// Counts a reply that gives the kernel a reference to the inode.
    pub fn add_lookup(&self, location: &Location, attributes: &Attributes) {
        let (parent, location) = (self.get_inode(location.0), hash_location(location));
        let create_cache = || {
            Arc::new(PageCache::new(
                self.client.clone(),
                self.kernel.clone(),
                attributes,
            ))
        };
        let mut inodes = self.inodes.lock();
        let node = inodes.entry(attributes.inode).or_insert_with(|| Node {
            lookup_count: 0,
            parent: Some(parent),
            location,
            uid: Some(attributes.uid),
            mode: attributes.mode,
            cache: (attributes.kind == FileKind::Regular).then(create_cache),
            hold: None,
        });
        node.lookup_count += 1;
        node.location = location;
        node.add_parent(parent);
        node.record_attributes(attributes);
        if let Some(cache) = &node.cache {
            // Of two concurrent first lookups, the kernel may apply either.
            cache.state.lock().record_size(attributes.size_bytes);
        }
    }

    /// Counts a further reference to a node that the kernel holds.
    pub fn count_lookup(&self, node: INodeNo) {
        self.access_node(InodeId(node.0), |node| node.lookup_count += 1);
    }

    pub fn forget_lookups(&self, node: INodeNo, lookup_count: u64) {
        self.directories.write().forget_lookups(node, lookup_count);
        if let Entry::Occupied(mut entry) = self.inodes.lock().entry(InodeId(node.0)) {
            let node = entry.get_mut();
            node.lookup_count = node.lookup_count.saturating_sub(lookup_count);
            if node.lookup_count == 0 {
                entry.remove();
            }
        }
    }

    /// Replaces [`Self::prepare_report`] for `SETATTR`, `LINK` and `CREATE`, whose replies the kernel
    /// applies also if they are outdated.
    pub async fn prepare_unconditional_report(
        &self, attributes: &mut Attributes, request_time: Instant,
    ) -> RequestResult<()> {
        if let Some(cache) = self.find_cache(attributes.inode) {
            cache.reserve_size(attributes).await?;
        }
        self.prepare_report(attributes, request_time, InodeLock::MayBeHeld)
            .await
    }

    /// Call it before each reply with the attributes of an inode that the kernel may hold.
    pub async fn prepare_report(
        &self, attributes: &mut Attributes, request_time: Instant, inode_lock: InodeLock,
    ) -> RequestResult<()> {
        if attributes.kind == FileKind::Directory {
            self.directories.write().record_attributes(*attributes);
        }
        let cache = self.access_node(attributes.inode, |node| {
            node.record_attributes(attributes);
            node.cache.clone()
        });
        match cache.flatten() {
            Some(cache) => {
                cache
                    .prepare_report(attributes, request_time, inode_lock)
                    .await
            }
            None => Ok(()),
        }
    }
}
