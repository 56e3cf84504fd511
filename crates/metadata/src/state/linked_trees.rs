//! Charges a file that is older than its quota trees to each tree in which it has a link.
//!
//! Invariant: a row of `other_trees` covers each link of its file outside the file's own tree. It can also
//! name the tree of a removed link, until the search for the remaining links ends.

use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::{InodeId, TreeId};

use super::ShardState;

impl ShardState {
    pub(super) fn list_other_trees(&self, inode: InodeId) -> &[TreeId] {
        self.other_trees.get(&inode).map_or(&[], Vec::as_slice)
    }

    /// Replaces the charge of `inode` in those of its other trees that do not contain its own.
    pub(super) fn update_other_usage(&mut self, inode: InodeId, old: Amount, new: Amount) {
        if let Some(trees) = self.other_trees.get(&inode) {
            let trees = (self.get_tree(inode), trees.clone());
            self.quota_table.replace_linked_usage(trees, old, new);
        }
    }

    /// Returns the previous ones. It omits the `trees` that contain the file's own.
    pub(super) fn set_other_trees(
        &mut self,
        inode: InodeId,
        mut trees: Vec<TreeId>,
    ) -> Vec<TreeId> {
        let (table, own_tree) = (&self.quota_table, self.get_tree(inode));
        trees.retain(|tree| {
            (table.resolve_tree(*tree))
                .is_some_and(|key| !table.list_trees(own_tree).any(|own| own == key))
        });
        trees.sort_unstable();
        trees.dedup();
        let charge = (self.get_inode(inode)).map_or(Amount::default(), |file| file.get_charge());
        self.update_other_usage(inode, charge, Amount::default());
        let previous = match trees.is_empty() {
            true => self.other_trees.remove(&inode),
            false => self.other_trees.insert(inode, trees),
        };
        self.update_other_usage(inode, Amount::default(), charge);
        previous.unwrap_or_default()
    }

    /// Records that a file with several links may have one in `tree`.
    pub(super) fn add_other_tree(&mut self, inode: InodeId, tree: TreeId) {
        let trees = [self.list_other_trees(inode), &[tree]].concat();
        self.set_other_trees(inode, trees);
        if self.other_trees.contains_key(&inode) {
            self.set_single_tree(inode, false);
        }
    }
}
