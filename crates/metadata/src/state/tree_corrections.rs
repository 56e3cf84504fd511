//! Moves an inode out of a quota tree in which it has no entry.
//!
//! No index leads from a file to its directories. So a file that may have lost its last link in its
//! tree waits in `link_searches`, until the leader has searched all shards for its other links.
//!
//! Invariant: every change of such a file's entries or tree advances the generation of its search.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::quota::{Quota, QuotaKey, TreeCorrection};
use shinglefs_protocol::{InodeId, TreeId};

use super::inode::{Inode, SINGLE_TREE_BIT};
use super::{ReadScope, RulesVersion, ShardState};
use crate::transaction::Step;

/// The entries that one [`LinkPage`] covers.
const SEARCH_PAGE_LENGTH: usize = 1 << 18;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkSearch {
    pub inode: InodeId,
    generation: u64,
    /// Of the directories in which `inode` has an entry.
    pub trees: BTreeSet<TreeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkPage {
    /// Each inode that was found, with the tree of the directory.
    pub links: BTreeSet<(InodeId, TreeId)>,
    /// The parent and cookie of the first entry after this page.
    pub next_key: Option<(InodeId, u64)>,
}

impl ShardState {
    /// Returns pending searches, ordered by inode.
    pub fn list_link_searches(&self, max_count: usize) -> Vec<LinkSearch> {
        let rows = self.link_searches.iter().take(max_count);
        Vec::from_iter(rows.map(|(&inode, &generation)| LinkSearch {
            inode,
            generation,
            trees: BTreeSet::new(),
        }))
    }

    /// Lists the quotas that may count a file without a link in their tree.
    pub fn list_searched_keys(&self) -> BTreeSet<QuotaKey> {
        let trees = self.link_searches.keys().flat_map(|&inode| {
            (self.list_other_trees(inode).iter().copied()).chain([self.get_tree(inode)])
        });
        let trees = BTreeSet::from_iter(trees).into_iter();
        trees
            .flat_map(|tree| self.quota_table.list_trees(tree))
            .collect()
    }

    pub fn has_link_search(&self, inode: InodeId) -> bool {
        self.link_searches.contains_key(&inode)
    }

    /// `inodes` must be sorted.
    pub fn find_links(&self, inodes: &[InodeId], start_key: (InodeId, u64)) -> LinkPage {
        let mut entries = self.entries.iter_from(start_key);
        let links = (entries.by_ref().take(SEARCH_PAGE_LENGTH))
            .filter(|(_, entry)| inodes.binary_search(&entry.target().inode).is_ok())
            .map(|((parent, _), entry)| (entry.target().inode, self.get_tree(*parent)));
        LinkPage {
            links: links.collect(),
            next_key: entries.next().map(|row| row.0),
        }
    }

    pub(super) fn count_file_links(&self, inode: InodeId) -> u32 {
        (self.get_inode(inode).ok())
            .filter(|record| record.kind != FileKind::Directory)
            .map_or(0, |file| file.link_count)
    }

    fn has_single_tree(&self, inode: InodeId) -> bool {
        (self.get_inode(inode)).is_ok_and(|file| file.mode & SINGLE_TREE_BIT != 0)
    }

    pub(super) fn set_single_tree(&mut self, inode: InodeId, has_single_tree: bool) {
        if self.has_single_tree(inode) != has_single_tree
            && let Some(file) = self.inodes.get_mut(&inode)
        {
            file.mode ^= SINGLE_TREE_BIT;
        }
    }

    fn invalidate_link_search(&mut self, inode: InodeId) {
        if let Some(generation) = self.link_searches.get_mut(&inode) {
            *generation += 1;
        }
    }

    pub(super) fn start_link_search(&mut self, inode: InodeId) {
        let tree = self.get_tree(inode);
        let has_tree =
            self.quota_table.resolve_tree(tree).is_some() || self.other_trees.contains_key(&inode);
        if self.count_file_links(inode) > 0 && has_tree {
            *self.link_searches.entry(inode).or_default() += 1;
        }
    }

    /// Moves `inode` and its usage to `tree`. Does nothing for a missing inode.
    pub(super) fn set_tree(&mut self, inode: InodeId, tree: TreeId) {
        let Ok(charge) = self.get_inode(inode).map(Inode::get_charge) else {
            return;
        };
        let other_trees = self.set_other_trees(inode, Vec::new());
        (self.quota_table).move_usage(charge, self.get_tree(inode), tree);
        match tree {
            TreeId::NONE => self.inode_trees.remove(&inode),
            _ => self.inode_trees.insert(inode, tree),
        };
        self.set_other_trees(inode, other_trees);
        self.account_change_count += 1;
        self.set_single_tree(inode, false);
        self.invalidate_link_search(inode);
    }

    /// Call it before `step` is applied.
    pub(super) fn track_link_change(&mut self, step: &Step) {
        let inode = match *step {
            _ if self.rules_version < RulesVersion::V4 => return,
            Step::AddLink(inode) if self.count_file_links(inode) <= 1 => {
                self.set_single_tree(inode, true);
                inode
            }
            Step::RestoreLink { inode, .. } => {
                self.set_single_tree(inode, false);
                inode
            }
            Step::DropLink { inode, .. } => {
                if self.count_file_links(inode) > 1 && !self.has_single_tree(inode) {
                    self.start_link_search(inode);
                }
                inode
            }
            Step::AddLink(inode) | Step::MoveInode { inode, .. } => inode,
            _ => return,
        };
        self.invalidate_link_search(inode);
    }

    /// Has no effect if the file's entries may have changed since `search` was listed.
    pub(super) fn finish_link_search(&mut self, search: LinkSearch) {
        let (inode, table) = (search.inode, &self.quota_table);
        if self.link_searches.get(&inode) != Some(&search.generation)
            || self.is_blocked(ReadScope::Inode(inode), u64::MAX)
        {
            return;
        }
        self.link_searches.remove(&inode);
        let ranks = (search.trees.iter()).map(|&tree| (table.resolve_tree(tree), tree));
        if let Some(((min_key, _), (max_key, tree))) = ranks.clone().min().zip(ranks.max()) {
            self.set_tree(inode, tree);
            self.set_single_tree(inode, min_key == max_key);
            if self.rules_version >= RulesVersion::V7 {
                self.set_other_trees(inode, search.trees.into_iter().collect());
            }
        }
    }

    /// Returns the tree of `inode`, or the tree around it if it is the top of one.
    fn get_containing_tree(&self, inode: InodeId) -> TreeId {
        (self.find_own_quota(inode)).map_or(self.get_tree(inode), |(_, quota)| quota.parent)
    }

    fn set_containing_tree(&mut self, inode: InodeId, tree: TreeId) {
        match self.find_own_quota(inode) {
            _ if self.get_containing_tree(inode) == tree => {}
            Some((key, quota)) => {
                let copy = Quota {
                    parent: tree,
                    parent_version: quota.parent_version + 1,
                    ..quota
                };
                self.quota_table.merge_quota(key, copy);
            }
            None => self.set_tree(inode, tree),
        }
    }

    pub(super) fn correct_tree(&mut self, correction: TreeCorrection) {
        let inode = correction.inode;
        if self.get_containing_tree(inode) == correction.expected_tree {
            if self.count_file_links(inode) > 1 {
                self.start_link_search(inode);
            }
            self.set_containing_tree(inode, correction.tree);
        }
    }

    /// Moves each inode whose only entry `steps` restore to the tree of that entry.
    ///
    /// Call it before the entry exists, so that it cannot undo the assignment of a scan.
    pub(super) fn reset_restored_trees(&mut self, steps: &[Step]) {
        for step in steps {
            if let Step::RestoreLink { inode, tree } = *step
                && self.rules_version >= RulesVersion::V4
            {
                self.revive_inode(inode);
                if self.orphans.contains(&inode) {
                    self.set_other_trees(inode, Vec::new());
                    self.set_containing_tree(inode, tree);
                }
            }
        }
    }
}
