//! The node ids under which the kernel holds directories.
//!
//! The kernel allows one dentry per directory node. If a lookup returns a known node under another
//! parent, it moves the old dentry, and fails with `ESTALE` if any cross-directory rename is in
//! progress on the mount, including the caller's own. So a directory that another mount has moved
//! gets an alias, a new node id for the same inode, unless the mount has moved its dentry first. The
//! mount's root has the id 1, and every other node id is the inode id.
//!
//! Invariant: each node is returned under one parent only, until this mount moves it. The table holds
//! only nodes that the kernel has not forgotten.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shinglefs_client::{Record, RecordKind, RecordStore, RecordValue};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use crate::MountRoot;

/// The highest bit of an inode's sequence number, which no shard reaches.
const ALIAS_BIT: u64 = 1 << 51;

/// A parent node and a name.
pub type Location = (INodeNo, Bytes);

struct Node {
    /// Those of the first lookup.
    attributes: Attributes,
    location: Location,
    lookup_count: u64,
    /// The kernel never uses it again, even if the trash restores the directory.
    is_removed: bool,
    record: Record,
}

/// Its first counter is the lookup count, and its second is 1 while its location names it.
#[derive(Serialize, Deserialize)]
pub struct RecordedDirectoryNode {
    id: u64,
    attributes: Attributes,
    location: (u64, Bytes),
    is_removed: bool,
}

impl RecordValue for RecordedDirectoryNode {
    const KIND: RecordKind = RecordKind::DirectoryNode;
}

impl Node {
    fn update_record(&mut self, store: &RecordStore, id: INodeNo) {
        let value = RecordedDirectoryNode {
            id: id.0,
            attributes: self.attributes,
            location: (self.location.0.0, self.location.1.clone()),
            is_removed: self.is_removed,
        };
        store.set_value(&mut self.record, &value);
    }

    fn set_lookup_count(&mut self, lookup_count: u64) {
        self.lookup_count = lookup_count;
        self.record.set_counter(0, lookup_count);
    }
}

#[derive(Default)]
pub struct DirectoryNodes {
    root: MountRoot,
    nodes: FxHashMap<INodeNo, Node>,
    ids_by_inode: FxHashMap<InodeId, Vec<INodeNo>>,
    ids_by_location: FxHashMap<Location, INodeNo>,
    handle_counts: FxHashMap<INodeNo, usize>,
    alias_count: u64,
    records: RecordStore,
}

/// Converts the `attributes` of a directory for a node that the kernel has seen removed. That node has no
/// entries and its own locks for good, so it must not pass for the directory if that exists again.
pub fn convert_for_removed_node(attributes: Attributes) -> Attributes {
    match attributes.link_count {
        0 => attributes,
        _ => Attributes {
            inode: InodeId(attributes.inode.0 | ALIAS_BIT),
            link_count: 0,
            ..attributes
        },
    }
}

impl DirectoryNodes {
    pub fn new(root: MountRoot, records: RecordStore) -> Self {
        Self {
            root,
            records,
            ..Self::default()
        }
    }

    /// Adds a node of a predecessor.
    pub fn adopt_node(
        &mut self, value: RecordedDirectoryNode, [lookup_count, is_named, _]: [u64; 3],
    ) {
        let (id, location) = (
            INodeNo(value.id),
            (INodeNo(value.location.0), value.location.1),
        );
        if id.0 & ALIAS_BIT != 0 {
            self.alias_count = self.alias_count.max(id.0 & !ALIAS_BIT);
        }
        if lookup_count == 0 {
            return;
        }
        let other_id = self.find_node(&location);
        self.insert_node(id, location.clone(), value.attributes);
        (self.nodes.entry(id)).and_modify(|node| node.set_lookup_count(lookup_count));
        if value.is_removed {
            self.record_removal(id);
        }
        if is_named == 0 {
            self.clear_location(&location, id);
            other_id.inspect(|other_id| self.move_node(*other_id, location));
        }
    }

    /// The alias of a file stands for no inode here. So a request that would open or resize the file
    /// through it gets `ESTALE`, and the kernel resolves the path again.
    pub fn get_inode(&self, id: INodeNo) -> InodeId {
        let inode = self.resolve_alias(id);
        match id == INodeNo::ROOT || self.ids_by_inode.contains_key(&inode) {
            true => inode,
            false => InodeId(id.0),
        }
    }

    pub fn resolve_alias(&self, id: INodeNo) -> InodeId {
        if id == INodeNo::ROOT {
            return self.root.inode;
        }
        self.nodes
            .get(&id)
            .map_or(InodeId(id.0), |node| node.attributes.inode)
    }

    /// Lists the nodes of the directory `inode`.
    pub fn list_nodes(&self, inode: InodeId) -> &[INodeNo] {
        match inode == self.root.inode {
            true => &[INodeNo::ROOT],
            false => self.ids_by_inode.get(&inode).map_or(&[], Vec::as_slice),
        }
    }

    /// Returns the known node for a lookup that has found the directory `inode` at `location`.
    pub fn select_node(&self, inode: InodeId, location: &Location) -> Option<INodeNo> {
        let get_rank = |id: &INodeNo| (self.is_open(*id), self.find_node(location) == Some(*id));
        (self.list_nodes(inode).iter().copied())
            .filter(|id| {
                self.find_location(*id)
                    .is_some_and(|other| other.0 == location.0)
            })
            .max_by(|first, second| get_rank(first).cmp(&get_rank(second)))
    }

    /// Returns a node of `inode` with a handle at or below it, unless one is in the directory of `parent`.
    pub fn find_moved_open_node(&self, inode: InodeId, parent: INodeNo) -> Option<INodeNo> {
        let find_open_node = |is_moved| {
            self.list_nodes(inode).iter().copied().find(|id| {
                let is_match =
                    |old: &Location| (self.get_inode(old.0) != self.get_inode(parent)) == is_moved;
                self.find_location(*id).is_some_and(is_match) && self.is_open(*id)
            })
        };
        find_open_node(true).filter(|_| find_open_node(false).is_none())
    }

    fn is_open(&self, id: INodeNo) -> bool {
        (self.handle_counts.keys()).any(|open_id| {
            self.list_ancestors(*open_id)
                .any(|(other_id, _)| other_id == id)
        })
    }

    pub fn add_handle(&mut self, id: INodeNo) {
        *self.handle_counts.entry(id).or_default() += 1;
    }

    pub fn remove_handle(&mut self, id: INodeNo) {
        if let Entry::Occupied(entry) = self.handle_counts.entry(id).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }

    /// Counts one lookup that found a directory at `location`, and returns the node id for the reply.
    pub fn add_lookup(&mut self, location: Location, attributes: Attributes) -> INodeNo {
        let own_id = INodeNo(attributes.inode.0);
        match self.select_node(attributes.inode, &location) {
            Some(id) => {
                self.count_lookup(id);
                self.move_node(id, location);
                id
            }
            None if self.nodes.contains_key(&own_id) => self.add_alias(location, attributes),
            None => self.insert_node(own_id, location, attributes),
        }
    }

    /// Counts one lookup under a new node id. The alias of a file serves only one system call.
    pub fn add_alias(&mut self, location: Location, attributes: Attributes) -> INodeNo {
        self.alias_count += 1;
        self.insert_node(INodeNo(ALIAS_BIT | self.alias_count), location, attributes)
    }

    fn insert_node(&mut self, id: INodeNo, location: Location, attributes: Attributes) -> INodeNo {
        let mut node = Node {
            attributes,
            location: location.clone(),
            lookup_count: 0,
            is_removed: false,
            record: Record::default(),
        };
        node.update_record(&self.records, id);
        node.set_lookup_count(1);
        self.nodes.insert(id, node);
        if attributes.kind == FileKind::Directory {
            self.ids_by_inode
                .entry(attributes.inode)
                .or_default()
                .push(id);
            self.move_node(id, location);
        }
        id
    }

    pub fn count_lookup(&mut self, id: INodeNo) {
        self.nodes
            .entry(id)
            .and_modify(|node| node.set_lookup_count(node.lookup_count + 1));
    }

    /// Returns `None` for the root, and for a directory that this mount has removed.
    pub fn find_location(&self, id: INodeNo) -> Option<&Location> {
        Some(
            &self
                .nodes
                .get(&id)
                .filter(|node| !node.is_removed)?
                .location,
        )
    }

    pub fn is_removed(&self, id: INodeNo) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.is_removed)
    }

    /// Returns `None` for a file, unless `id` is an alias.
    pub fn find_entry(&self, id: INodeNo) -> Option<(Location, Attributes)> {
        self.nodes
            .get(&id)
            .map(|node| (node.location.clone(), node.attributes))
    }

    /// Lists `id` and its ancestors, without the root.
    pub fn list_ancestors(&self, id: INodeNo) -> impl Iterator<Item = (INodeNo, &Location)> {
        let find_item = |id| Some((id, &self.nodes.get(&id)?.location));
        std::iter::successors(find_item(id), move |(_, location)| find_item(location.0))
            .take(self.nodes.len())
    }

    /// Returns the highest known ancestor of `id`, and the path from there.
    fn join_names(&self, id: INodeNo) -> (INodeNo, PathBuf) {
        let locations = Vec::from_iter(self.list_ancestors(id).map(|(_, location)| location));
        let names = locations
            .iter()
            .rev()
            .map(|(_, name)| OsStr::from_bytes(name));
        (
            locations.last().map_or(id, |location| location.0),
            names.collect(),
        )
    }

    /// Returns the path from the mount point at which the kernel holds the directory `id`.
    pub fn find_path(&self, id: INodeNo) -> Option<PathBuf> {
        let is_attached = self
            .list_ancestors(id)
            .all(|(id, location)| self.find_node(location) == Some(id));
        let (ancestor, path) = self.join_names(id);
        (is_attached && ancestor == INodeNo::ROOT).then_some(path)
    }

    /// Returns the path at which the kernel last found `directory`. An unknown part is `...`.
    pub fn format_path(&self, directory: InodeId) -> String {
        let id = self.list_nodes(directory).last().copied();
        let (ancestor, relative_path) = self.join_names(id.unwrap_or(INodeNo(0)));
        let mut path = match ancestor == INodeNo::ROOT {
            true => PathBuf::from(&self.root.path),
            false => "...".into(),
        };
        path.extend(&relative_path);
        path.display().to_string()
    }

    /// Returns the directory that the kernel holds at `location`.
    pub fn find_node(&self, location: &Location) -> Option<INodeNo> {
        self.ids_by_location.get(location).copied()
    }

    /// Records that `location` no longer names the directory `id`.
    pub fn clear_location(&mut self, location: &Location, id: INodeNo) {
        if self.find_node(location) == Some(id) {
            self.ids_by_location.remove(location);
            self.nodes
                .get(&id)
                .inspect(|node| node.record.set_counter(1, 0));
        }
    }

    /// Records that this mount has removed or replaced the directory `id`.
    pub fn record_removal(&mut self, id: INodeNo) {
        self.remove_location(id);
        self.nodes.entry(id).and_modify(|node| {
            node.is_removed = true;
            node.update_record(&self.records, id);
        });
    }

    pub fn forget_lookups(&mut self, id: INodeNo, lookup_count: u64) {
        let Some(node) = self.nodes.get_mut(&id) else {
            return;
        };
        node.set_lookup_count(node.lookup_count.saturating_sub(lookup_count));
        if node.lookup_count == 0 {
            let inode = node.attributes.inode;
            self.remove_location(id);
            self.nodes.remove(&id);
            let ids = self.ids_by_inode.entry(inode).or_default();
            ids.retain(|other_id| *other_id != id);
            if ids.is_empty() {
                self.ids_by_inode.remove(&inode);
            }
        }
    }

    /// Follows the kernel, which has moved the dentry of `id` or is about to.
    pub fn move_node(&mut self, id: INodeNo, location: Location) {
        self.remove_location(id);
        if let Some(node) = self.nodes.get_mut(&id) {
            let other_id = self.ids_by_location.insert(location.clone(), id);
            if std::mem::replace(&mut node.location, location) != node.location {
                node.update_record(&self.records, id);
            }
            node.record.set_counter(1, 1);
            if let Some(other) = other_id.filter(|other_id| *other_id != id) {
                self.nodes
                    .get(&other)
                    .inspect(|node| node.record.set_counter(1, 0));
            }
        }
    }

    fn remove_location(&mut self, id: INodeNo) {
        if let Some(location) = self.find_location(id).cloned() {
            self.clear_location(&location, id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INODE: InodeId = InodeId(7);

    fn create_location(parent: u64, name: &'static str) -> Location {
        (INodeNo(parent), name.into())
    }

    #[test]
    fn only_remote_move_to_other_parent_creates_alias() {
        let attributes = Attributes {
            inode: INODE,
            kind: FileKind::Directory,
            mode: 0o755,
            uid: 0,
            gid: 0,
            link_count: 2,
            device_number: 0,
            size_bytes: 0,
            allocated_bytes: 0,
            access_time: Default::default(),
            modification_time: Default::default(),
            change_time: Default::default(),
            data_version: 0,
            acl_digest: None,
        };
        let mut nodes = DirectoryNodes::default();
        assert_eq!(
            nodes.add_lookup(create_location(1, "a"), attributes),
            INodeNo(7)
        );
        assert_eq!(
            nodes.add_lookup(create_location(1, "b"), attributes),
            INodeNo(7)
        );
        nodes.move_node(INodeNo(7), create_location(2, "c"));
        assert_eq!(
            nodes.add_lookup(create_location(2, "c"), attributes),
            INodeNo(7)
        );
        assert_eq!(nodes.list_nodes(INODE), [INodeNo(7)]);

        let alias = nodes.add_lookup(create_location(3, "c"), attributes);
        assert!(alias != INodeNo(7) && nodes.list_nodes(INODE) == [INodeNo(7), alias]);
        assert_eq!(nodes.get_inode(alias), INODE);
        nodes.forget_lookups(INodeNo(7), 3);
        nodes.forget_lookups(alias, 1);
        assert!(nodes.nodes.is_empty() && nodes.ids_by_inode.is_empty());
        assert!(nodes.ids_by_location.is_empty());
    }
}
