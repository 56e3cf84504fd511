//! Gives a directory a new FUSE node id when another mount has moved it to another parent.
//!
//! The kernel keeps one dentry per directory node. If a lookup finds that node under another parent,
//! the kernel moves the dentry only if its rename mutex is free, and otherwise fails with `ESTALE`.
//! That mutex is always held during a `rename` of the directory itself. A new node has no dentry.
//!
//! A node id is the inode id with an alias number in its unused bits. Alias 0 is the usual one.

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;

/// A parent node and a name.
pub type Location = (INodeNo, Bytes);

const ALIAS_MASK: u64 = (u8::MAX as u64) << InodeId::SEQUENCE_BITS;

pub fn to_inode_id(node: INodeNo) -> InodeId {
    InodeId(node.0 & !ALIAS_MASK)
}

struct Node {
    location: Location,
    lookup_count: u64,
}

/// The directory nodes that the kernel holds, so the kernel's inode cache bounds it.
#[derive(Default)]
pub struct DirectoryNodes {
    nodes: FxHashMap<INodeNo, Node>,
    nodes_by_location: FxHashMap<Location, INodeNo>,
}

impl DirectoryNodes {
    /// Returns the node id for a reply that names `inode` at `location`.
    pub fn register_lookup(&mut self, inode: InodeId, location: Location) -> INodeNo {
        let is_usable =
            |id: &INodeNo| (self.nodes.get(id)).is_none_or(|node| node.location.0 == location.0);
        let mut aliases = (0..=u8::MAX)
            .map(|alias| INodeNo(inode.0 | u64::from(alias) << InodeId::SEQUENCE_BITS));
        let id = (self.nodes_by_location.get(&location).copied())
            .filter(|id| to_inode_id(*id) == inode)
            .or_else(|| aliases.find(is_usable))
            .unwrap_or(INodeNo(inode.0));
        let lookup_count = self.remove_node(id).map_or(0, |node| node.lookup_count) + 1;
        self.insert_node(id, location, lookup_count);
        id
    }

    /// Follows a rename by this mount, after which the kernel moves its dentries itself.
    pub fn record_rename(&mut self, source: Location, target: Location, is_exchange: bool) {
        let source_id = self.nodes_by_location.remove(&source);
        let target_id = self
            .nodes_by_location
            .remove(&target)
            .filter(|_| is_exchange);
        for (id, location) in [(source_id, target), (target_id, source)] {
            if let Some(id) = id
                && let Some(node) = self.nodes.remove(&id)
            {
                self.insert_node(id, location, node.lookup_count);
            }
        }
    }

    pub fn forget_node(&mut self, id: INodeNo, forgotten_count: u64) {
        match self.nodes.get_mut(&id) {
            Some(node) if node.lookup_count > forgotten_count => {
                node.lookup_count -= forgotten_count;
            }
            _ => drop(self.remove_node(id)),
        }
    }

    fn insert_node(&mut self, id: INodeNo, location: Location, lookup_count: u64) {
        self.nodes_by_location.insert(location.clone(), id);
        let node = Node {
            location,
            lookup_count,
        };
        self.nodes.insert(id, node);
    }

    fn remove_node(&mut self, id: INodeNo) -> Option<Node> {
        let node = self.nodes.remove(&id)?;
        if self.nodes_by_location.get(&node.location) == Some(&id) {
            self.nodes_by_location.remove(&node.location);
        }
        Some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_id_changes_only_if_another_mount_changes_the_parent() {
        let (inode, usual_id) = (InodeId(9), INodeNo(9));
        let create_location = |parent, name| (INodeNo(parent), Bytes::from(name));
        let mut nodes = DirectoryNodes::default();
        assert_eq!(
            nodes.register_lookup(inode, create_location(1, "a")),
            usual_id
        );
        assert_eq!(
            nodes.register_lookup(inode, create_location(1, "b")),
            usual_id
        );
        nodes.record_rename(create_location(1, "b"), create_location(2, "c"), false);
        assert_eq!(
            nodes.register_lookup(inode, create_location(2, "c")),
            usual_id
        );

        let alias = nodes.register_lookup(inode, create_location(3, "c"));
        assert_ne!(alias, usual_id);
        assert_eq!(to_inode_id(alias), inode);
        nodes.forget_node(usual_id, 3);
        assert_eq!(nodes.register_lookup(inode, create_location(3, "c")), alias);
        nodes.forget_node(alias, 2);
        assert!(nodes.nodes.is_empty() && nodes.nodes_by_location.is_empty());
    }
}
