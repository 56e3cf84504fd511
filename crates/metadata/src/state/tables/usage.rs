//! The quota trees of inodes, and the charges of the inodes to their trees and owners.
//!
//! A file that is older than its quota trees is charged to each tree in which it has a link.
//!
//! Invariant: a row of `other_trees` covers each link of its file outside the file's own tree. It can also
//! name the tree of a removed link, until the search for the remaining links ends.

use imbl::OrdMap;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::quota::{Amount, QUOTA_EXEMPT_UID, Quota, QuotaKey};
use shinglefs_protocol::{InodeId, TreeId};

use super::inode::Inode;
use super::packed_items::{PackedItems, Row};
use super::paged_map::{Page, PagedMap};
use super::quota_table::QuotaTable;
use super::row_sizes::{TABLE_ROW_BYTES, TREE_ROW_BYTES};
use crate::state::rules::RulesVersion;
use crate::transaction::Step;

const MAX_PAGE_ROW_COUNT: usize = 4096;

impl Row<2> for (InodeId, TreeId) {
    fn to_columns(&self) -> [u64; 2] {
        [self.0.0, self.1.0]
    }

    fn from_columns([inode, tree]: [u64; 2]) -> Self {
        (InodeId(inode), TreeId(tree))
    }
}

#[derive(Clone, Default)]
pub struct UsageTable {
    quota_table: QuotaTable,
    /// The innermost quota tree of each inode that is in one.
    inode_trees: InodeTreeMap,
    /// The further trees in which a file has links.
    other_trees: OrdMap<InodeId, Vec<TreeId>>,
    /// Counts the changes of quotas, trees and owners since this replica was loaded. No command depends on it.
    account_change_count: u64,
}

type InodeTreeMap = PagedMap<InodeId, TreeId, PackedItems<2>>;

impl UsageTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.inode_trees.len() as u64 * TREE_ROW_BYTES
            + self.other_trees.len() as u64 * TABLE_ROW_BYTES
    }

    pub fn quota_table_mut(&mut self) -> &mut QuotaTable {
        &mut self.quota_table
    }

    pub(super) fn count_account_change(&mut self) {
        self.account_change_count += 1;
    }

    /// Sets the tree of an inode that has no charge, because it is about to be created or has been deleted.
    pub(super) fn store_tree(&mut self, inode: InodeId, tree: TreeId) {
        match tree {
            TreeId::NONE => self.inode_trees.remove(&inode),
            _ => self.inode_trees.insert(inode, tree),
        };
    }

    /// Moves `inode` and its `charge` to `tree`.
    pub(super) fn move_inode(&mut self, inode: InodeId, charge: Amount, tree: TreeId) {
        let other_trees = self.set_other_trees(inode, charge, Vec::new());
        (self.quota_table).move_usage(charge, self.get_tree(inode), tree);
        self.store_tree(inode, tree);
        self.set_other_trees(inode, charge, other_trees);
        self.count_account_change();
    }

    pub fn into_rows(self) -> (QuotaTable, InodeTreeMap, OrdMap<InodeId, Vec<TreeId>>) {
        (self.quota_table, self.inode_trees, self.other_trees)
    }

    /// Returns whether the page is valid.
    pub fn restore_page(&mut self, page: Page<InodeId, TreeId>) -> bool {
        self.inode_trees.append_page(page)
    }

    pub fn restore_other_trees(&mut self, inode: InodeId, trees: Vec<TreeId>) {
        self.other_trees.insert(inode, trees);
    }

    pub fn quota_table(&self) -> &QuotaTable {
        &self.quota_table
    }

    pub fn get_tree(&self, inode: InodeId) -> TreeId {
        let row = self.inode_trees.get_previous(&inode);
        row.filter(|row| row.0 == inode).unwrap_or_default().1
    }

    /// Adds `new` to the usage and subtracts `old`, which are the states of `inode` around a change.
    pub(super) fn update_usage(
        &mut self,
        inode: InodeId,
        old: Option<&Inode>,
        new: Option<&Inode>,
    ) {
        let [old, new] =
            [old, new].map(|record| record.map(|record| (record.uid, record.get_charge())));
        if old == new {
            return;
        }
        let (tree, zero) = (self.get_tree(inode), Amount::default());
        if let Some((uid, charge)) = new {
            self.quota_table
                .replace_usage(Some(uid), tree, zero, charge);
        }
        if let Some((uid, charge)) = old {
            self.quota_table
                .replace_usage(Some(uid), tree, charge, zero);
        }
        let [old, new] = [old, new].map(|state| state.map_or(zero, |(_, charge)| charge));
        self.update_other_usage(inode, old, new);
    }

    pub fn account_change_count(&self) -> u64 {
        self.account_change_count
    }

    /// Returns what the inodes of `uid` in `tree` may grow by, or `None` if no quota applies.
    pub fn find_allowance(
        &self,
        rules_version: RulesVersion,
        uid: u32,
        tree: TreeId,
    ) -> Option<Amount> {
        if uid == QUOTA_EXEMPT_UID && rules_version >= RulesVersion::V5 {
            return None;
        }
        self.quota_table.find_allowance(uid, tree)
    }

    /// Returns the quota of the tree whose top is `directory`.
    pub fn find_own_quota(&self, directory: InodeId) -> Option<(QuotaKey, Quota)> {
        let key = QuotaKey::Tree(self.get_tree(directory));
        let quota = *self.quota_table.quotas().get(&key)?;
        (quota.directory == directory && !quota.is_removed).then_some((key, quota))
    }

    /// Whether an entry in a directory of `tree` moves `inode` into that tree.
    pub fn is_tree_preferred(
        &self,
        rules_version: RulesVersion,
        inode: InodeId,
        kind: FileKind,
        tree: TreeId,
    ) -> bool {
        let is_resolved = kind != FileKind::Directory && rules_version >= RulesVersion::V3;
        let get_rank = |tree| {
            (
                is_resolved.then(|| self.quota_table.resolve_tree(tree)),
                tree,
            )
        };
        let old_tree = self.get_tree(inode);
        old_tree != tree && get_rank(old_tree) < get_rank(tree)
    }

    /// Lists the trees of the directories that `steps` change, and of the inodes that they link.
    pub fn list_step_trees(&self, steps: &[Step]) -> impl Iterator<Item = TreeId> {
        steps.iter().filter_map(|step| match step {
            Step::SetEntry { parent: inode, .. } | Step::AddLink(inode) => {
                Some(self.get_tree(*inode))
            }
            _ => None,
        })
    }

    pub fn list_inode_trees(&self, after: InodeId) -> Vec<(InodeId, TreeId)> {
        let rows = self
            .inode_trees
            .iter_from(after)
            .filter(|row| row.0 != after);
        rows.take(MAX_PAGE_ROW_COUNT).collect()
    }

    /// Returns the tree of `inode`, or the tree around it if it is the top of one.
    pub fn get_containing_tree(&self, inode: InodeId) -> TreeId {
        (self.find_own_quota(inode)).map_or(self.get_tree(inode), |(_, quota)| quota.parent)
    }

    pub fn list_other_trees(&self, inode: InodeId) -> &[TreeId] {
        self.other_trees.get(&inode).map_or(&[], Vec::as_slice)
    }

    /// Replaces the charge of `inode` in those of its other trees that do not contain its own.
    fn update_other_usage(&mut self, inode: InodeId, old: Amount, new: Amount) {
        if let Some(trees) = self.other_trees.get(&inode) {
            let trees = (self.get_tree(inode), trees.clone());
            self.quota_table.replace_linked_usage(trees, old, new);
        }
    }

    /// Returns the previous ones. It omits the `trees` that contain the file's own.
    pub(super) fn set_other_trees(
        &mut self,
        inode: InodeId,
        charge: Amount,
        mut trees: Vec<TreeId>,
    ) -> Vec<TreeId> {
        let (table, own_tree) = (&self.quota_table, self.get_tree(inode));
        trees.retain(|tree| {
            (table.resolve_tree(*tree))
                .is_some_and(|key| !table.list_trees(own_tree).any(|own| own == key))
        });
        trees.sort_unstable();
        trees.dedup();

        self.update_other_usage(inode, charge, Amount::default());
        let previous = match trees.is_empty() {
            true => self.other_trees.remove(&inode),
            false => self.other_trees.insert(inode, trees),
        };
        self.update_other_usage(inode, Amount::default(), charge);
        previous.unwrap_or_default()
    }
}
