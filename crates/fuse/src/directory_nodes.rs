//! The node ids under which the kernel holds directories.
//!
//! The kernel allows one dentry per directory node. If a lookup returns a known node under another
//! parent, it moves the old dentry, and fails with `ESTALE` if any cross-directory rename is in
//! progress on the mount, including the caller's own. So a directory that another mount has moved
//! gets an alias: a new node id for the same inode. The mount's root has the id 1, and every other
//! node id is the inode id.
//!
//! Invariant: each node is returned under one parent only, until a rename on this mount moves it.
//! The table holds only nodes that the kernel has not forgotten.

use std::ffi::OsStr;
use std::hash::BuildHasher;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::{FxBuildHasher, FxHashMap};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use crate::MountRoot;

/// The highest bit of an inode's sequence number, which no shard reaches.
const ALIAS_BIT: u64 = 1 << 51;

/// A parent node and a name.
pub type Location = (INodeNo, Bytes);

pub type LocationHash = u64;

pub fn hash_location(location: &Location) -> LocationHash {
    FxBuildHasher.hash_one(location)
}

struct Node {
    /// The latest that the kernel was told.
    attributes: Attributes,
    location: Location,
    lookup_count: u64,
    /// The kernel never uses it again, even if the trash restores the directory.
    is_removed: bool,
}

#[derive(Default)]
pub struct DirectoryNodes {
    root: MountRoot,
    nodes: FxHashMap<INodeNo, Node>,
    ids_by_inode: FxHashMap<InodeId, Vec<INodeNo>>,
    ids_by_location: FxHashMap<Location, INodeNo>,
    alias_count: u64,
}

fn allocate_alias(alias_count: &mut u64) -> INodeNo {
    *alias_count += 1;
    INodeNo(ALIAS_BIT | *alias_count)
}

impl DirectoryNodes {
    pub fn new(root: MountRoot) -> Self {
        Self {
            root,
            ..Self::default()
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

    /// The kernel must not cache an aliased directory, because a change through one node does not
    /// invalidate the others.
    pub fn has_alias(&self, inode: InodeId) -> bool {
        (self.ids_by_inode.get(&inode)).is_some_and(|ids| ids[..] != [self.root.get_node(inode)])
    }

    /// Counts one lookup that found `inode` at `location`, and returns the node id for the reply.
    pub fn add_lookup(&mut self, location: Location, attributes: Attributes) -> INodeNo {
        let inode = attributes.inode;
        let ids = self.ids_by_inode.entry(inode).or_default();
        let known_id = ids
            .iter()
            .rfind(|id| self.nodes[id].location.0 == location.0 && !self.nodes[id].is_removed);
        let id = known_id.copied().unwrap_or_else(|| {
            let mut id = INodeNo(inode.0);
            if ids.contains(&id) {
                id = allocate_alias(&mut self.alias_count);
            }
            ids.push(id);
            id
        });
        let node = self.nodes.entry(id).or_insert_with(|| Node {
            attributes,
            location: location.clone(),
            lookup_count: 0,
            is_removed: false,
        });
        node.lookup_count += 1;
        self.move_node(id, location);
        id
    }

    /// Counts one lookup under a new node id. The alias of a file serves only one system call.
    pub fn add_alias(&mut self, location: Location, attributes: Attributes) -> INodeNo {
        let id = allocate_alias(&mut self.alias_count);
        self.nodes.insert(
            id,
            Node {
                attributes,
                location: location.clone(),
                lookup_count: 1,
                is_removed: false,
            },
        );
        if attributes.kind == FileKind::Directory {
            self.ids_by_inode
                .entry(attributes.inode)
                .or_default()
                .push(id);
            self.move_node(id, location);
        }
        id
    }

    pub fn record_attributes(&mut self, attributes: Attributes) {
        for id in self
            .ids_by_inode
            .get(&attributes.inode)
            .into_iter()
            .flatten()
        {
            self.nodes.get_mut(id).expect("the node is held").attributes = attributes;
        }
    }

    /// Returns `None` unless the kernel holds `inode` as a directory.
    pub fn find_attributes(&self, inode: InodeId) -> Option<Attributes> {
        Some(self.nodes[self.ids_by_inode.get(&inode)?.last()?].attributes)
    }

    pub fn find_location(&self, id: INodeNo) -> Option<&Location> {
        Some(&self.nodes.get(&id)?.location)
    }

    /// Returns the path at which the kernel last found `directory`. An unknown part is `...`.
    pub fn format_path(&self, directory: InodeId) -> String {
        let ids = self.ids_by_inode.get(&directory);
        let mut id = ids
            .and_then(|ids| ids.last().copied())
            .unwrap_or(self.root.get_node(directory));
        let mut names = Vec::new();
        while let Some(node) = self
            .nodes
            .get(&id)
            .filter(|_| names.len() < self.nodes.len())
        {
            names.push(OsStr::from_bytes(&node.location.1));
            id = node.location.0;
        }
        let mut path = if id == INodeNo::ROOT {
            self.root.path.clone()
        } else {
            "...".into()
        };
        path.extend(names.into_iter().rev());
        path.display().to_string()
    }

    /// Returns the directory that the kernel holds at `location`.
    pub fn find_inode(&self, location: &Location) -> Option<InodeId> {
        Some(self.get_inode(*self.ids_by_location.get(location)?))
    }

    /// Records that `location` does not name a directory.
    pub fn clear_location(&mut self, location: &Location) {
        self.ids_by_location.remove(location);
    }

    /// Records that this mount has removed or replaced the directory at `location`, if there is one.
    pub fn record_removal(&mut self, location: &Location) {
        if let Some(id) = self.ids_by_location.remove(location) {
            self.nodes
                .get_mut(&id)
                .expect("the node is held")
                .is_removed = true;
        }
    }

    /// Follows the kernel, which moves its dentries after a successful rename.
    pub fn record_rename(&mut self, source: Location, target: Location, is_exchange: bool) {
        let moved_id = self.ids_by_location.remove(&source);
        if !is_exchange {
            self.record_removal(&target);
        } else if let Some(id) = self.ids_by_location.remove(&target) {
            self.move_node(id, source);
        }
        if let Some(id) = moved_id {
            self.move_node(id, target);
        }
    }

    pub fn forget_lookups(&mut self, id: INodeNo, lookup_count: u64) {
        let Some(node) = self.nodes.get_mut(&id) else {
            return;
        };
        node.lookup_count = node.lookup_count.saturating_sub(lookup_count);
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

    fn move_node(&mut self, id: INodeNo, location: Location) {
        self.remove_location(id);
        self.ids_by_location.insert(location.clone(), id);
        self.nodes.get_mut(&id).expect("the node is held").location = location;
    }

    fn remove_location(&mut self, id: INodeNo) {
        let location = &self.nodes[&id].location;
        if self.ids_by_location.get(location) == Some(&id) {
            self.ids_by_location.remove(location);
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
        nodes.record_rename(create_location(1, "b"), create_location(2, "c"), false);
        assert_eq!(
            nodes.add_lookup(create_location(2, "c"), attributes),
            INodeNo(7)
        );
        assert!(!nodes.has_alias(INODE));

        let alias = nodes.add_lookup(create_location(3, "c"), attributes);
        assert!(alias != INodeNo(7) && nodes.has_alias(INODE));
        assert_eq!(nodes.get_inode(alias), INODE);
        nodes.forget_lookups(INodeNo(7), 3);
        nodes.forget_lookups(alias, 1);
        assert!(nodes.nodes.is_empty() && nodes.ids_by_inode.is_empty());
        assert!(nodes.ids_by_location.is_empty());
    }
}
