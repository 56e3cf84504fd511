//! Moves an inode out of a quota tree in which it has no entry.
//!
//! No index leads from a file to its directories. So a file that may have lost its last link in its
//! tree waits in `link_searches`, until the leader has searched all shards for its other links.
//!
//! Invariant: every change of such a file's entries or tree advances the generation of its search.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::quota::{Quota, QuotaKey, TreeCorrection};
use shinglefs_protocol::{InodeId, TreeId};

use super::{TreeEditor, TreeScans};
use crate::state::rules::RulesVersion;
use crate::state::tables::directories::DirectoryTable;
use crate::state::tables::inode::Inode;
use crate::state::tables::intents::ReadScope;
use crate::state::tables::usage::UsageTable;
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

/// `inodes` must be sorted.
pub fn find_links(
    directories: &DirectoryTable,
    usage: &UsageTable,
    inodes: &[InodeId],
    start_key: (InodeId, u64),
) -> LinkPage {
    let mut entries = directories.entries().iter_from(start_key);
    let links = (entries.by_ref().take(SEARCH_PAGE_LENGTH))
        .filter(|(_, entry)| inodes.binary_search(&entry.target().inode).is_ok())
        .map(|((parent, _), entry)| (entry.target().inode, usage.get_tree(*parent)));
    LinkPage {
        links: links.collect(),
        next_key: entries.next().map(|row| row.0),
    }
}

impl TreeScans {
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
    pub fn list_searched_keys(&self, usage: &UsageTable) -> BTreeSet<QuotaKey> {
        let trees = self.link_searches.keys().flat_map(|&inode| {
            (usage.list_other_trees(inode).iter().copied()).chain([usage.get_tree(inode)])
        });
        let trees = BTreeSet::from_iter(trees).into_iter();
        trees
            .flat_map(|tree| usage.quota_table().list_trees(tree))
            .collect()
    }

    pub fn has_link_search(&self, inode: InodeId) -> bool {
        self.link_searches.contains_key(&inode)
    }
}

impl TreeEditor<'_> {
    fn invalidate_link_search(&mut self, inode: InodeId) {
        if let Some(generation) = self.scans.link_searches.get_mut(&inode) {
            *generation += 1;
        }
    }

    pub(super) fn start_link_search(&mut self, inode: InodeId) {
        let tree = self.inodes.usage.get_tree(inode);
        let has_tree = self.inodes.usage.quota_table().resolve_tree(tree).is_some()
            || !self.inodes.usage.list_other_trees(inode).is_empty();
        if self.inodes.count_file_links(inode) > 0 && has_tree {
            *self.scans.link_searches.entry(inode).or_default() += 1;
        }
    }

    /// Moves `inode` and its usage to `tree`. Does nothing for a missing inode.
    pub(super) fn set_tree(&mut self, inode: InodeId, tree: TreeId) {
        let Ok(charge) = self.inodes.get_inode(inode).map(Inode::get_charge) else {
            return;
        };
        self.inodes.usage.move_inode(inode, charge, tree);
        self.inodes.set_single_tree(inode, false);
        self.invalidate_link_search(inode);
    }

    /// Does nothing unless `inode` is an orphan.
    pub fn reset_orphan_tree(&mut self, inode: InodeId, tree: TreeId) {
        if self.inodes.orphans().contains(&inode) {
            self.inodes.set_other_trees(inode, Vec::new());
            self.set_containing_tree(inode, tree);
        }
    }

    /// Call it before `step` is applied.
    pub fn track_link_change(&mut self, step: &Step) {
        let inode = match *step {
            _ if self.rules_version < RulesVersion::V4 => return,
            Step::AddLink(inode) if self.inodes.count_file_links(inode) <= 1 => {
                self.inodes.set_single_tree(inode, true);
                inode
            }
            Step::RestoreLink { inode, .. } => {
                self.inodes.set_single_tree(inode, false);
                inode
            }
            Step::DropLink { inode, .. } => {
                if self.inodes.count_file_links(inode) > 1 && !self.inodes.has_single_tree(inode) {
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
        let (inode, table) = (search.inode, self.inodes.usage.quota_table());
        if self.scans.link_searches.get(&inode) != Some(&search.generation)
            || self.intents.is_blocked(ReadScope::Inode(inode), u64::MAX)
        {
            return;
        }
        self.scans.link_searches.remove(&inode);
        let ranks = (search.trees.iter()).map(|&tree| (table.resolve_tree(tree), tree));
        if let Some(((min_key, _), (max_key, tree))) = ranks.clone().min().zip(ranks.max()) {
            self.set_tree(inode, tree);
            self.inodes.set_single_tree(inode, min_key == max_key);
            if self.rules_version >= RulesVersion::V7 {
                self.inodes
                    .set_other_trees(inode, search.trees.into_iter().collect());
            }
        }
    }

    fn set_containing_tree(&mut self, inode: InodeId, tree: TreeId) {
        match self.inodes.usage.find_own_quota(inode) {
            _ if self.inodes.usage.get_containing_tree(inode) == tree => {}
            Some((key, quota)) => {
                let copy = Quota {
                    parent: tree,
                    parent_version: quota.parent_version + 1,
                    ..quota
                };
                self.inodes.usage.quota_table_mut().merge_quota(key, copy);
            }
            None => self.set_tree(inode, tree),
        }
    }

    pub(super) fn correct_tree(&mut self, correction: TreeCorrection) {
        let inode = correction.inode;
        if self.inodes.usage.get_containing_tree(inode) == correction.expected_tree {
            if self.inodes.count_file_links(inode) > 1 {
                self.start_link_search(inode);
            }
            self.set_containing_tree(inode, correction.tree);
        }
    }
}
