//! A shard's copy of the quotas, and the usage that it compares with them.

use std::collections::BTreeSet;

use imbl::OrdMap;
use shinglefs_protocol::TreeId;
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::quota::{Amount, QUOTA_EXEMPT_UID, Quota, QuotaKey, list_trees};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct QuotaTable {
    quotas: OrdMap<QuotaKey, Quota>,
    /// The usage on the other shards, as a leader last committed it.
    remote_usage: OrdMap<QuotaKey, Amount>,
    /// What this shard's usage and the credit of its mounts may reach, unless it is zero.
    allotments: OrdMap<QuotaKey, Amount>,
    /// Derived: the usage of this shard's inodes, unless it is zero.
    local_usage: OrdMap<QuotaKey, Amount>,
    /// Derived: the usage of the files with links in several trees.
    linked_usage: OrdMap<LinkedTrees, Amount>,
}

/// A file's own tree, and the others in which it has links.
type LinkedTrees = (TreeId, Vec<TreeId>);

/// Replaces `old` by `new` in the sum for `key`, and keeps no zero.
fn replace_in_sum<K: Clone + Ord>(sums: &mut OrdMap<K, Amount>, key: K, old: Amount, new: Amount) {
    match sums.get(&key).copied().unwrap_or_default() + new - old {
        sum if sum == Amount::default() => sums.remove(&key),
        sum => sums.insert(key, sum),
    };
}

impl QuotaTable {
    pub fn quotas(&self) -> &OrdMap<QuotaKey, Quota> {
        &self.quotas
    }

    pub fn remote_usage(&self) -> &OrdMap<QuotaKey, Amount> {
        &self.remote_usage
    }

    pub fn allotments(&self) -> &OrdMap<QuotaKey, Amount> {
        &self.allotments
    }

    pub fn local_usage(&self) -> &OrdMap<QuotaKey, Amount> {
        &self.local_usage
    }

    pub fn set_remote_usage(&mut self, rows: impl IntoIterator<Item = (QuotaKey, Amount)>) {
        self.remote_usage.extend(rows);
    }

    /// Call it before any usage is added.
    pub fn restore_quota(&mut self, key: QuotaKey, quota: Quota) {
        self.quotas.insert(key, quota);
    }

    pub fn list_trees(&self, tree: TreeId) -> impl Iterator<Item = QuotaKey> {
        list_trees(tree, |key| self.quotas.get(key).copied())
    }

    /// Returns the innermost tree around `tree` that is not removed.
    pub fn resolve_tree(&self, tree: TreeId) -> Option<QuotaKey> {
        let is_kept = |key: &QuotaKey| self.quotas.get(key).is_none_or(|quota| !quota.is_removed);
        self.list_trees(tree).find(is_kept)
    }

    /// Whether both are one tree, once the removed trees have joined their parents.
    pub fn is_same_tree(&self, first: TreeId, second: TreeId) -> bool {
        first == second || self.resolve_tree(first) == self.resolve_tree(second)
    }

    pub fn get_local_usage(&self, key: QuotaKey) -> Amount {
        self.local_usage.get(&key).copied().unwrap_or_default()
    }

    pub fn get_remote_usage(&self, key: QuotaKey) -> Amount {
        self.remote_usage.get(&key).copied().unwrap_or_default()
    }

    pub fn get_allotment(&self, key: QuotaKey) -> Amount {
        self.allotments.get(&key).copied().unwrap_or_default()
    }

    pub fn set_allotment(&mut self, key: QuotaKey, allotment: Amount) {
        match allotment == Amount::default() {
            true => self.allotments.remove(&key),
            false => self.allotments.insert(key, allotment),
        };
    }

    pub fn get_account(&self, uid: u32, tree: TreeId) -> Account {
        match uid {
            QUOTA_EXEMPT_UID => Account::default(),
            _ => Account {
                tree,
                uid: self.find_limit(QuotaKey::User(uid)).map(|_| uid),
            },
        }
    }

    /// Lists the quotas in effect that limit `account`.
    pub fn list_account_keys(&self, account: Account) -> impl Iterator<Item = QuotaKey> {
        (self
            .list_trees(account.tree)
            .chain(account.uid.map(QuotaKey::User)))
        .filter(|key| self.find_limit(*key).is_some())
    }

    pub fn find_limit(&self, key: QuotaKey) -> Option<Amount> {
        Some(
            self.quotas
                .get(&key)
                .filter(|quota| quota.is_in_effect(key))?
                .limit,
        )
    }

    pub fn find_headroom(&self, key: QuotaKey) -> Option<Amount> {
        Some(self.find_limit(key)? - self.get_local_usage(key) - self.get_remote_usage(key))
    }

    /// Returns what `uid` may add to `tree`, or `None` if no quota applies.
    pub fn find_allowance(&self, uid: u32, tree: TreeId) -> Option<Amount> {
        (self.list_trees(tree).chain([QuotaKey::User(uid)]))
            .filter_map(|key| self.find_headroom(key))
            .reduce(Amount::min_fields)
    }

    /// Replaces `old` by `new` in the usage of `uid`, and of `tree` and the trees that contain it.
    pub fn replace_usage(&mut self, uid: Option<u32>, tree: TreeId, old: Amount, new: Amount) {
        for key in
            list_trees(tree, |key| self.quotas.get(key).copied()).chain(uid.map(QuotaKey::User))
        {
            replace_in_sum(&mut self.local_usage, key, old, new);
        }
    }

    /// Does the same for the trees around the other links, unless they contain the file's own tree.
    pub fn replace_linked_usage(&mut self, trees: LinkedTrees, old: Amount, new: Amount) {
        let keys = trees.1.iter().flat_map(|tree| self.list_trees(*tree));
        let keys = &BTreeSet::from_iter(keys) - &self.list_trees(trees.0).collect();
        for key in keys {
            replace_in_sum(&mut self.local_usage, key, old, new);
        }
        replace_in_sum(&mut self.linked_usage, trees, old, new);
    }

    /// Moves `usage` between trees, and between the trees that contain those.
    pub fn move_usage(&mut self, usage: Amount, source: TreeId, destination: TreeId) {
        self.replace_usage(None, source, usage, Amount::default());
        self.replace_usage(None, destination, Amount::default(), usage);
    }

    pub fn merge_quota(&mut self, key: QuotaKey, copy: Quota) {
        let old = self.quotas.get(&key).copied().unwrap_or_default();
        let new = old.merge_copy(copy);
        // Which trees two links have in common can change with a parent.
        let linked_usage = match new.parent == old.parent {
            true => OrdMap::new(),
            false => self.linked_usage.clone(),
        };
        for (trees, usage) in linked_usage.clone() {
            self.replace_linked_usage(trees, usage, Amount::default());
        }
        self.quotas.insert(key, new);
        self.move_usage(self.get_local_usage(key), old.parent, new.parent);
        for (trees, usage) in linked_usage {
            self.replace_linked_usage(trees, Amount::default(), usage);
        }
    }
}
