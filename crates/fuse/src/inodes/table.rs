//! The inodes that the kernel holds, and what it has been told about each.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use shinglefs_client::{Client, InheritedRecords, Record, RecordKind, RecordValue};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::pages::PageCache;
use crate::cache::size::InodeLock;
use crate::cache::state::create_unknown_state;
use crate::convert::RequestResult;
use crate::inodes::aliases::{DirectoryNodes, Location};
use crate::inodes::limit::{NodeLimit, evict_nodes};
use crate::inodes::permissions::KernelPermissions;
use crate::kernel::loopback::DIRECTORY_NODE;
use crate::kernel::notify::{Kernel, run_kernel_call};
use crate::options::MountOptions;

const WAL_INDEX_SUFFIX: &[u8] = b"-shm";

pub type LocationHash = u64;

pub struct Node {
    lookup_count: u64,
    /// `None` once the inode has been seen in two directories.
    pub parent: Option<InodeId>,
    /// Where the latest lookup found it.
    pub location: LocationHash,
    /// Whether that lookup has found it under the name of an SQLite WAL index.
    pub is_wal_index: bool,
    pub permissions: KernelPermissions,
    /// The latest that the kernel was told, unless it is a regular file.
    attributes: Option<Box<Attributes>>,
    /// Where and when threads outside the mount's pid namespace have last found it.
    pub anonymous_lookups: Vec<(Location, Instant)>,
    /// No call has held the lock of this directory since before this time.
    pub unlocked_time: Instant,
    /// The removals of its present or former names whose callers may not have decremented the kernel's count.
    pub removal_count: u32,
    /// Where a rename in progress may have found this directory without a `LOOKUP`.
    pub cached_location: Option<Box<Location>>,
    /// It exists for a regular file.
    pub cache: Option<Arc<PageCache>>,
    /// A task that keeps the file alive on its shard.
    pub hold: Option<AbortOnDropHandle<()>>,
    record: Record,
}

/// What the first lookup has found. Its counters are the lookup count and `is_wal_index`.
#[derive(Serialize, Deserialize)]
struct RecordedNode {
    id: u64,
    location: LocationHash,
    attributes: Attributes,
}

impl RecordValue for RecordedNode {
    const KIND: RecordKind = RecordKind::Node;
}

impl Node {
    fn set_lookup_count(&mut self, lookup_count: u64) {
        self.lookup_count = lookup_count;
        self.record.set_counter(0, lookup_count);
    }

    fn set_wal_index(&mut self, is_wal_index: bool) {
        self.is_wal_index = is_wal_index;
        self.record.set_counter(1, is_wal_index.into());
    }

    pub fn add_parent(&mut self, parent: InodeId) {
        self.parent.take_if(|known_parent| *known_parent != parent);
    }

    /// Without a `request_time`, they count as older than those of any report.
    fn record_attributes(&mut self, attributes: &Attributes, request_time: Option<Instant>) {
        if self
            .permissions
            .record_report(attributes.permissions(), request_time)
            && let Some(latest) = &mut self.attributes
        {
            **latest = *attributes;
        }
    }
}

pub struct InodeTable {
    pub directories: RwLock<DirectoryNodes>,
    /// By node id. It has no aliases of files.
    inodes: Mutex<FxHashMap<InodeId, Node>>,
    limit: Mutex<NodeLimit>,
    pub client: Client,
    kernel: Arc<Kernel>,
}

impl InodeTable {
    pub fn new(client: Client, kernel: Arc<Kernel>, options: &MountOptions) -> Self {
        let limit = NodeLimit::new(options.node_bytes);
        client.limit_leases(limit.max_count);
        Self {
            directories: RwLock::new(DirectoryNodes::new(
                options.root.clone(),
                client.records().clone(),
            )),
            inodes: Mutex::default(),
            limit: limit.into(),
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

    pub fn access_permissions<T>(
        &self, node: INodeNo, access: impl FnOnce(&mut KernelPermissions) -> T,
    ) -> Option<T> {
        self.access_node(InodeId(node.0), |node| access(&mut node.permissions))
    }

    /// Returns the latest attributes that the kernel was told, unless `node` is a regular file.
    pub fn find_attributes(&self, node: INodeNo) -> Option<Attributes> {
        self.access_node(InodeId(node.0), |node| node.attributes.as_deref().copied())?
    }

    /// The result is the same for all nodes of the parent.
    pub fn hash_location(&self, (parent, name): &Location) -> LocationHash {
        FxBuildHasher.hash_one((self.get_inode(*parent), name))
    }

    /// Asks the shard, unless the name is leased.
    pub async fn is_at_location(&self, inode: InodeId, (parent, name): &Location) -> bool {
        let target = self
            .client
            .find_entry_target(self.get_inode(*parent), name)
            .await;
        target.is_ok_and(|target| target.inode == inode)
    }

    /// Counts a reply that gives the kernel a reference to the inode. Returns the node id for it.
    pub fn add_lookup(&self, location: &Location, attributes: &Attributes) -> INodeNo {
        let id = match attributes.kind {
            FileKind::Directory => self
                .directories
                .write()
                .add_lookup(location.clone(), *attributes),
            _ => INodeNo(attributes.inode.0),
        };
        self.add_node_lookup(id, location, attributes);
        id
    }

    /// Does the same under a new node id.
    pub fn add_alias(&self, location: &Location, attributes: &Attributes) -> INodeNo {
        let id = self
            .directories
            .write()
            .add_alias(location.clone(), *attributes);
        if attributes.kind == FileKind::Directory {
            self.add_node_lookup(id, location, attributes);
        }
        id
    }

    fn create_node(
        &self, id: INodeNo, parent: Option<InodeId>, location: LocationHash,
        attributes: &Attributes,
    ) -> Node {
        let create_cache = || {
            Arc::new(PageCache::new(
                self.client.clone(),
                self.kernel.clone(),
                attributes,
            ))
        };
        let value = RecordedNode {
            id: id.0,
            location,
            attributes: *attributes,
        };
        Node {
            lookup_count: 0,
            parent,
            location,
            is_wal_index: false,
            permissions: KernelPermissions::new(attributes.permissions()),
            attributes: (attributes.kind != FileKind::Regular).then(|| Box::new(*attributes)),
            anonymous_lookups: Vec::new(),
            unlocked_time: Instant::now(),
            cache: (attributes.kind == FileKind::Regular).then(create_cache),
            cached_location: None,
            hold: None,
            removal_count: 0,
            record: self.client.records().add_record(&value, [0; 3]),
        }
    }

    /// Adds the nodes of a predecessor.
    pub fn adopt_nodes(&self, records: &InheritedRecords) -> io::Result<()> {
        for (value, counters) in records.list_values()? {
            self.directories.write().adopt_node(value, counters);
        }
        let mut inodes = self.inodes.lock();
        for (value, [lookup_count, is_wal_index, _]) in records.list_values::<RecordedNode>()? {
            let mut node =
                self.create_node(INodeNo(value.id), None, value.location, &value.attributes);
            node.set_lookup_count(lookup_count);
            node.set_wal_index(is_wal_index != 0);
            node.permissions = KernelPermissions::new_unapplied(value.attributes.permissions());
            if let Some(cache) = &node.cache {
                *cache.state.lock() = create_unknown_state();
            }
            inodes.extend((lookup_count > 0).then_some((InodeId(value.id), node)));
        }
        Ok(())
    }

    fn add_node_lookup(&self, id: INodeNo, location: &Location, attributes: &Attributes) {
        let is_wal_index = location.1.ends_with(WAL_INDEX_SUFFIX);
        let (parent, location) = (self.get_inode(location.0), self.hash_location(location));
        let mut inodes = self.inodes.lock();
        if self.limit.lock().record_count(inodes.len()) {
            let nodes = Vec::from_iter(inodes.keys().step_by(2).map(|id| INodeNo(id.0)));
            let kernel = self.kernel.clone();
            tokio::spawn(run_kernel_call(move || evict_nodes(&kernel, &nodes)));
        }
        let node = (inodes.entry(InodeId(id.0)))
            .or_insert_with(|| self.create_node(id, Some(parent), location, attributes));
        node.set_lookup_count(node.lookup_count + 1);
        node.location = location;
        node.set_wal_index(is_wal_index);
        node.add_parent(parent);
        node.record_attributes(attributes, None);
        if let Some(cache) = &node.cache {
            // Of two concurrent first lookups, the kernel may apply either.
            cache.state.lock().record_size(attributes.size_bytes);
        }
    }

    /// Counts a further reference to `node`. Returns `false` unless the kernel holds it.
    pub fn count_lookup(&self, node: INodeNo) -> bool {
        if node == DIRECTORY_NODE {
            self.kernel.loopback.change_lookup_count(1);
        }
        let mut directories = self.directories.write();
        directories.count_lookup(node);
        self.access_node(InodeId(node.0), |node| {
            node.set_lookup_count(node.lookup_count + 1)
        })
        .is_some()
    }

    pub fn forget_lookups(&self, node: INodeNo, lookup_count: u64) {
        if node == DIRECTORY_NODE {
            (self.kernel.loopback).change_lookup_count(-(lookup_count as i64));
        }
        let mut directories = self.directories.write();
        directories.forget_lookups(node, lookup_count);
        if let Entry::Occupied(mut entry) = self.inodes.lock().entry(InodeId(node.0)) {
            let node = entry.get_mut();
            node.set_lookup_count(node.lookup_count.saturating_sub(lookup_count));
            if node.lookup_count == 0 {
                entry.remove();
            }
        }
    }

    /// Replaces [`Self::prepare_report`] for `SETATTR`, `LINK` and `CREATE`, whose replies the kernel
    /// applies also if they are outdated. The caller of the request holds the lock of `locked_node`.
    pub async fn prepare_unconditional_report(
        &self, attributes: &mut Attributes, request_time: Instant, locked_node: Option<INodeNo>,
    ) -> RequestResult<()> {
        // An alias has a lock of its own.
        let inode_lock = match locked_node == Some(INodeNo(attributes.inode.0)) {
            true => InodeLock::Held,
            false => InodeLock::MayBeHeld,
        };
        if let Some(cache) = self.find_cache(attributes.inode) {
            cache.reserve_size(attributes).await?;
        }
        self.prepare_report(attributes, request_time, inode_lock)
            .await
    }

    /// Call it before each reply with the attributes of an inode that the kernel may hold.
    pub async fn prepare_report(
        &self, attributes: &mut Attributes, request_time: Instant, inode_lock: InodeLock,
    ) -> RequestResult<()> {
        if attributes.kind == FileKind::Directory {
            // No lookup returns the root.
            if attributes.inode == self.get_inode(INodeNo::ROOT) {
                self.add_node_lookup(
                    INodeNo::ROOT,
                    &(INodeNo::ROOT, Default::default()),
                    attributes,
                );
            }
            for id in self.directories.read().list_nodes(attributes.inode) {
                self.access_node(InodeId(id.0), |node| {
                    node.record_attributes(attributes, Some(request_time))
                });
            }
            return Ok(());
        }
        let cache = self.access_node(attributes.inode, |node| {
            node.record_attributes(attributes, Some(request_time));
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
