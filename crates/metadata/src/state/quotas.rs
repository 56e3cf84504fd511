//! Assigns inodes to quota trees, and charges them to their tree and their owner.
//!
//! Invariants:
//! - An inode's tree id only rises, so a late or repeated assignment has no effect. The exceptions are
//!   `tree_corrections`, and a file of a removed tree, which joins any remaining tree in which it has a link.
//! - A directory's entries have at least its tree id, unless it is in `tree_scans`. For the top of
//!   another tree, that holds for the `parent` of its quota instead. A rescan of all directories
//!   restores this after a recovery or the removal of a tree.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::quota::{
    Amount, ChangeQuota, MAX_QUOTA_COUNT, QUOTA_EXEMPT_UID, Quota, QuotaChange, QuotaKey,
    QuotaReport, QuotaSubject, TreeCorrection,
};
use shinglefs_protocol::{Error, FileError, InodeId, Result, TreeId};

use super::inode::{ANONYMOUS_BIT, Inode, WRITTEN_UNLINKED_BIT};
use super::packed_items::Row;
use super::{
    Context, LinkSearch, NamespaceChange, Operation, Plan, QuotaTable, ReadScope, Refusal,
    RulesVersion, ShardState,
};
use crate::transaction::Step;

/// The `rescan_cursor` while no rescan runs.
const RESCAN_END: InodeId = InodeId(u64::MAX);
/// The directories that one [`QuotaAction::AdvanceRescan`] covers.
const RESCAN_BATCH_LENGTH: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuotaAction {
    Change(ChangeQuota),
    MergeQuotas(Vec<(QuotaKey, Quota)>),
    SetRemoteUsage(Vec<(QuotaKey, Amount)>),
    AssignTree(TreeId, Vec<InodeId>),
    /// Has no effect on a directory whose tree has changed since.
    AdvanceScans(Vec<ScanProgress>),
    StartRescan,
    /// Starts the scans of the next directories, unless `started_scan_count` has changed.
    AdvanceRescan {
        started_scan_count: u64,
    },
    /// Moves a file that has never had a link, which no scan reaches, into a tree inside its own.
    AdoptUnnamedFile(TreeId, InodeId),
    CorrectTrees(Vec<TreeCorrection>),
    /// For a file that a scan may have assigned after the removal of its entry.
    StartLinkSearch(InodeId),
    /// Has no effect if `started_scan_count` has changed.
    FinishLinkSearches {
        started_scan_count: u64,
        searches: Vec<LinkSearch>,
    },
    SetAllotments(Vec<(QuotaKey, Amount)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeScan {
    /// The shard's latest intent when the scan started.
    start_sequence: u64,
    /// The entries before this one are assigned.
    cookie: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanProgress {
    pub directory: InodeId,
    pub tree: TreeId,
    /// The first entry that is not assigned yet.
    next_cookie: Option<u64>,
}

impl Row<2> for (InodeId, TreeId) {
    fn to_columns(&self) -> [u64; 2] {
        [self.0.0, self.1.0]
    }

    fn from_columns([inode, tree]: [u64; 2]) -> Self {
        (InodeId(inode), TreeId(tree))
    }
}

impl Inode {
    /// An unlink returns the quota at once, although the shard learns of the last close only later.
    pub(super) fn get_charge(&self) -> Amount {
        match self.link_count > 0 || self.mode & WRITTEN_UNLINKED_BIT != 0 {
            true => Amount::for_inode(self.allocated_bytes),
            false => Amount::default(),
        }
    }

    /// Returns the usage that starts to count with the next link or write.
    pub(super) fn get_uncharged_usage(&self) -> Amount {
        Amount::for_inode(self.allocated_bytes) - self.get_charge()
    }
}

impl Context {
    fn check_allowance(self, usage: Amount, allowance: Option<Amount>) -> Result<(), Refusal> {
        match allowance.is_some_and(|allowance| usage.exceeds_limit(allowance)) {
            false => Ok(()),
            true if self.is_usage_unconfirmed => Err(Refusal::UnconfirmedUsage),
            true => Err(FileError::QuotaExceeded.into()),
        }
    }
}

impl ShardState {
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

    /// Every change of a validated inode's owner, allocated bytes or last link goes through this.
    pub(super) fn change_charged_fields(
        &mut self,
        inode: InodeId,
        change: impl FnOnce(&mut Inode),
    ) -> Inode {
        let record = self
            .inodes
            .get_mut(&inode)
            .expect("the inode was validated");
        let old = record.clone();
        change(record);
        let new = record.clone();
        self.update_usage(inode, Some(&old), Some(&new));
        new
    }

    /// Makes a validated file count toward its quotas again if it has no link.
    pub(super) fn charge_unlinked_file(&mut self, inode: InodeId) {
        if self.get_inode(inode).is_ok_and(|file| file.link_count == 0) {
            self.change_charged_fields(inode, |file| file.mode |= WRITTEN_UNLINKED_BIT);
        }
    }

    pub(super) fn change_owner(&mut self, inode: InodeId, uid: u32) {
        let old_account = self.get_account(inode);
        self.change_charged_fields(inode, |record| record.uid = uid);
        self.account_change_count += u64::from(self.get_account(inode) != old_account);
    }

    pub fn get_account(&self, inode: InodeId) -> Result<Account, FileError> {
        let uid = self.get_regular_file(inode)?.uid;
        Ok(self.quota_table.get_account(uid, self.get_tree(inode)))
    }

    pub fn account_change_count(&self) -> u64 {
        self.account_change_count
    }

    /// Returns what the inodes of `uid` in `tree` may grow by, or `None` if no quota applies.
    pub(super) fn find_allowance(&self, uid: u32, tree: TreeId) -> Option<Amount> {
        if uid == QUOTA_EXEMPT_UID && self.rules_version >= RulesVersion::V5 {
            return None;
        }
        self.quota_table.find_allowance(uid, tree)
    }

    /// Returns the bytes that `inode` may grow by, or `None` if no quota applies.
    pub(super) fn find_allowed_bytes(&self, inode: InodeId, uid: u32) -> Option<u64> {
        Some(self.find_allowance(uid, self.get_tree(inode))?.bytes)
    }

    /// Whether `inode` counts toward its quotas.
    pub fn is_charged(&self, inode: InodeId) -> bool {
        (self.get_inode(inode)).is_ok_and(|record| record.get_charge() != Amount::default())
    }

    /// Lists the quotas that limit `inode`.
    pub fn list_quota_keys(&self, inode: InodeId) -> impl Iterator<Item = QuotaKey> {
        let user = self
            .get_inode(inode)
            .map(|record| QuotaKey::User(record.uid));
        (self
            .quota_table
            .list_trees(self.get_tree(inode))
            .chain(user.ok()))
        .filter(|key| self.quota_table.find_limit(*key).is_some())
    }

    pub(super) fn check_inode_quotas(
        &self,
        context: Context,
        steps: &[Step],
    ) -> Result<(), Refusal> {
        for step in steps {
            let (uid, tree, usage) = match step {
                Step::CreateInode(new) | Step::CloneInode(new, _) => {
                    (new.uid, new.tree, Amount::for_inode(0))
                }
                Step::AddLink(inode) if self.rules_version >= RulesVersion::V3 => {
                    let file = self.get_inode(*inode)?;
                    (file.uid, self.get_tree(*inode), file.get_uncharged_usage())
                }
                _ => continue,
            };
            context.check_allowance(usage, self.find_allowance(uid, tree))?;
            let account = self.quota_table.get_account(uid, tree);
            if usage.inode_count > 0
                && self.rules_version >= RulesVersion::V7
                && !self.quota_table.has_inode_allotment(account)
            {
                return Err(match context.is_usage_unconfirmed {
                    true => Refusal::NoAllotment(account),
                    false => Error::QuotaUnconfirmed.into(),
                });
            }
        }
        Ok(())
    }

    /// Lists the trees of the directories that `steps` change, and of the inodes that they link.
    pub(super) fn list_step_trees(&self, steps: &[Step]) -> impl Iterator<Item = TreeId> {
        steps.iter().filter_map(|step| match step {
            Step::SetEntry { parent: inode, .. } | Step::AddLink(inode) => {
                Some(self.get_tree(*inode))
            }
            _ => None,
        })
    }

    /// Fails if `change` renames or links from one tree to another.
    pub(super) fn check_tree_boundary(
        &self,
        change: &NamespaceChange,
        plan: &Plan,
    ) -> Result<(), Refusal> {
        let tree = match &change.operation {
            Operation::Link(request) => self.get_tree(request.parent),
            Operation::Rename(request) => self.get_tree(request.source_parent),
            _ => return Ok(()),
        };
        let remote_trees = change
            .participants
            .iter()
            .flat_map(|found| &found.vote.trees);
        let mut trees = self
            .list_step_trees(&plan.local_steps)
            .chain(remote_trees.copied());
        let is_unscanned = |tree| change.last_scanned_tree.is_some_and(|last| tree > last);
        match trees.find(|other| !self.quota_table.is_same_tree(tree, *other)) {
            None => Ok(()),
            Some(other) if is_unscanned(tree.max(other)) => Err(Refusal::UnscannedTree),
            Some(_) => Err(FileError::CrossesQuotaTrees.into()),
        }
    }

    /// Returns the quota of the tree whose top is `directory`.
    pub(super) fn find_own_quota(&self, directory: InodeId) -> Option<(QuotaKey, Quota)> {
        let key = QuotaKey::Tree(self.get_tree(directory));
        let quota = *self.quota_table.quotas.get(&key)?;
        (quota.directory == directory && !quota.is_removed).then_some((key, quota))
    }

    /// Records that `inode` has an entry in a directory of `tree`.
    pub(super) fn assign_tree(&mut self, inode: InodeId, tree: TreeId) {
        match self.find_own_quota(inode) {
            Some((key, quota)) => self.quota_table.merge_quota(
                key,
                Quota {
                    parent: tree,
                    ..quota
                },
            ),
            None => self.raise_tree(inode, tree),
        }
    }

    /// Whether an entry in a directory of `tree` moves `inode` into that tree.
    fn is_tree_preferred(&self, inode: InodeId, kind: FileKind, tree: TreeId) -> bool {
        let is_resolved = kind != FileKind::Directory && self.rules_version >= RulesVersion::V3;
        let get_rank = |tree| {
            (
                is_resolved.then(|| self.quota_table.resolve_tree(tree)),
                tree,
            )
        };
        let old_tree = self.get_tree(inode);
        old_tree != tree && get_rank(old_tree) < get_rank(tree)
    }

    fn adopt_unnamed_file(
        &mut self,
        context: Context,
        inode: InodeId,
        tree: TreeId,
    ) -> Result<(), Refusal> {
        let (file, table) = (self.get_inode(inode)?, &self.quota_table);
        let old_key = table.resolve_tree(self.get_tree(inode));
        if file.mode & ANONYMOUS_BIT != 0
            && old_key.is_none_or(|old_key| table.list_trees(tree).any(|key| key == old_key))
        {
            for key in table
                .list_trees(tree)
                .take_while(|key| Some(*key) != old_key)
            {
                context.check_allowance(file.get_charge(), table.find_headroom(key))?;
            }
            self.raise_tree(inode, tree);
        }
        Ok(())
    }

    fn raise_tree(&mut self, inode: InodeId, tree: TreeId) {
        let old_tree = self.get_tree(inode);
        if let Ok(record) = self.get_inode(inode)
            && self.is_tree_preferred(inode, record.kind, tree)
        {
            self.set_tree(inode, tree);
            self.start_scan(inode);
        }
        if self.rules_version >= RulesVersion::V7 && self.count_file_links(inode) > 1 {
            self.add_other_tree(inode, old_tree);
            self.add_other_tree(inode, tree);
        }
    }

    fn start_scan(&mut self, inode: InodeId) {
        let start_sequence = self.counters.last_sequence;
        // An intent may add the first entry of an empty directory.
        if self.count_entries(inode) > 0
            || self.directories.contains_key(&inode)
                && self.is_blocked(ReadScope::InodeAndEntries(inode), start_sequence)
        {
            self.tree_scans.insert(
                inode,
                TreeScan {
                    start_sequence,
                    cookie: 0,
                },
            );
            self.counters.started_scan_count += 1;
        }
    }

    /// Call it when `inode` ceases to exist.
    pub(super) fn forget_tree(&mut self, inode: InodeId) {
        if self.get_tree(inode) == TreeId::NONE {
            return;
        }
        if let Some((key, quota)) = self.find_own_quota(inode) {
            self.merge_quota(
                key,
                Quota {
                    is_removed: true,
                    ..quota
                },
            );
        }
        self.inode_trees.remove(&inode);
    }

    /// Starts the scan of a new tree whose top is on this shard, or the rescan after a removal.
    fn merge_quota(&mut self, key: QuotaKey, mut copy: Quota) {
        if let QuotaKey::Tree(tree) = key
            && copy.directory.shard() == self.shard
            && !self.quota_table.quotas.contains_key(&key)
        {
            copy.is_removed |= !self.directories.contains_key(&copy.directory);
            copy.parent = self.get_tree(copy.directory);
            self.raise_tree(copy.directory, tree);
        }
        if self.rules_version >= RulesVersion::V3 {
            let quotas = &self.quota_table.quotas;
            if copy.is_removed && quotas.get(&key).is_none_or(|old| !old.is_removed) {
                self.start_rescan();
            } else if quotas.is_empty() {
                self.counters.rescan_cursor = RESCAN_END;
            }
        }
        self.quota_table.merge_quota(key, copy);
        self.account_change_count += 1;
    }

    fn start_rescan(&mut self) {
        self.counters.rescan_cursor = InodeId::default();
        self.counters.started_scan_count += 1;
    }

    fn advance_rescan(&mut self) {
        let rows = self.directories.range(self.counters.rescan_cursor..);
        let mut directories = rows.map(|(directory, _)| *directory);
        let batch = Vec::from_iter(directories.by_ref().take(RESCAN_BATCH_LENGTH));
        self.counters.rescan_cursor = directories.next().unwrap_or(RESCAN_END);
        for directory in batch {
            if self.get_tree(directory) != TreeId::NONE {
                self.start_scan(directory);
            }
        }
    }

    fn change_quota(&mut self, ChangeQuota { subject, change }: ChangeQuota) -> Result<()> {
        let quotas = &self.quota_table.quotas;
        let list_effective = || {
            quotas
                .iter()
                .filter(|(key, quota)| quota.is_in_effect(**key))
        };
        let (key, directory) = match subject {
            QuotaSubject::User(uid) => (QuotaKey::User(uid), InodeId::default()),
            QuotaSubject::Directory(directory) => {
                let existing = list_effective().find(|(_, quota)| quota.directory == directory);
                let tree_count = quotas.range(..QuotaKey::User(0)).count() as u64;
                (
                    existing.map_or(QuotaKey::Tree(TreeId(tree_count + 1)), |row| *row.0),
                    directory,
                )
            }
        };
        let old_limit = self.quota_table.find_limit(key);
        let mut quota = quotas.get(&key).copied().unwrap_or_default();
        (quota.directory, quota.version) = (directory, quota.version + 1);
        quota.limit = old_limit.unwrap_or(Amount::UNLIMITED);
        match change {
            QuotaChange::Remove if old_limit.is_none() => return Ok(()),
            QuotaChange::Remove => {
                (quota.limit, quota.is_removed) =
                    (Amount::UNLIMITED, matches!(key, QuotaKey::Tree(_)));
            }
            _ if old_limit.is_none() && list_effective().count() >= MAX_QUOTA_COUNT => {
                let reason = format!("the cluster has its limit of {MAX_QUOTA_COUNT} quotas");
                return Err(Error::InvalidRequest { reason });
            }
            QuotaChange::Set { bytes, inode_count } => {
                quota.limit.bytes = bytes.unwrap_or(quota.limit.bytes);
                quota.limit.inode_count = inode_count.unwrap_or(quota.limit.inode_count);
            }
        }
        self.merge_quota(key, quota);
        Ok(())
    }

    pub fn get_quota_report(&self) -> QuotaReport {
        QuotaReport {
            quotas: self.quota_table.quotas.clone().into_iter().collect(),
            usage: self.quota_table.local_usage.clone().into_iter().collect(),
            is_scanning: self.is_scanning(),
            started_scan_count: self.counters.started_scan_count,
        }
    }

    pub fn is_scanning(&self) -> bool {
        self.has_tree_scans()
            || self.counters.rescan_cursor != RESCAN_END && !self.quota_table.quotas.is_empty()
    }

    pub fn started_scan_count(&self) -> u64 {
        self.counters.started_scan_count
    }

    pub fn has_tree_scans(&self) -> bool {
        !self.tree_scans.is_empty()
    }

    /// Returns about `max_count` inodes that the scans have yet to assign, by directory.
    pub fn list_unassigned_inodes(
        &self,
        mut max_count: usize,
    ) -> Vec<(ScanProgress, Vec<InodeId>)> {
        // An earlier intent may add an entry that was checked against the directory's previous tree.
        let scans = (self.tree_scans.iter()).filter(|(directory, scan)| {
            !self.is_blocked(ReadScope::InodeAndEntries(**directory), scan.start_sequence)
        });
        let scans = scans.map_while(|(&directory, &TreeScan { cookie, .. })| {
            max_count = max_count.checked_sub(1)?;
            let mut entries = (self.entries.iter_from((directory, cookie)))
                .take_while(|(key, _)| key.0 == directory);
            let targets =
                Vec::from_iter(entries.by_ref().take(max_count).map(|row| row.1.target()));
            max_count -= targets.len();
            let (tree, next_cookie) = (
                self.get_tree(directory),
                entries.next().map(|(key, _)| key.1),
            );
            let unassigned = targets.into_iter().filter(|target| {
                target.kind == FileKind::Directory
                    || self.is_tree_preferred(target.inode, target.kind, tree)
                    || self.count_file_links(target.inode) > 1
                        && self.get_tree(target.inode) != tree
            });
            let inodes = unassigned.map(|target| target.inode).collect();
            Some((
                ScanProgress {
                    directory,
                    tree,
                    next_cookie,
                },
                inodes,
            ))
        });
        scans.collect()
    }

    /// Lists the files among the entries that `scans` of this state cover, and that `later` lacks.
    pub fn list_removed_files(&self, scans: &[ScanProgress], later: &Self) -> Vec<InodeId> {
        let entries = scans.iter().flat_map(|scan| {
            let (directory, end_cookie) = (scan.directory, scan.next_cookie.unwrap_or(u64::MAX));
            (self
                .entries
                .iter_from((directory, self.tree_scans[&directory].cookie)))
            .take_while(move |(key, _)| *key < (directory, end_cookie))
        });
        let removed = entries.filter(|(key, entry)| {
            entry.target().kind != FileKind::Directory
                && later.entries.get(key).map(|found| found.target()) != Some(entry.target())
        });
        removed.map(|(_, entry)| entry.target().inode).collect()
    }

    pub(super) fn apply_quota_action(
        &mut self,
        context: Context,
        action: QuotaAction,
    ) -> Result<(), Refusal> {
        match action {
            QuotaAction::Change(request) => self.change_quota(request)?,
            QuotaAction::MergeQuotas(rows) => rows
                .into_iter()
                .for_each(|(key, copy)| self.merge_quota(key, copy)),
            QuotaAction::SetRemoteUsage(rows) => self.quota_table.remote_usage.extend(rows),
            QuotaAction::SetAllotments(rows) => {
                for (key, allotment) in rows {
                    self.quota_table.set_allotment(key, allotment);
                }
            }
            QuotaAction::AssignTree(tree, inodes) => {
                // Otherwise this could overtake the start of an earlier tree inside `tree`.
                if !self.quota_table.quotas.contains_key(&QuotaKey::Tree(tree)) {
                    return Err(Refusal::Outdated);
                }
                // An entry can precede the commit of its inode.
                for &inode in inodes
                    .iter()
                    .filter(|inode| self.get_inode(**inode).is_err())
                {
                    self.check_unblocked(ReadScope::Inode(inode))?;
                }
                inodes
                    .into_iter()
                    .for_each(|inode| self.assign_tree(inode, tree));
            }
            QuotaAction::AdoptUnnamedFile(tree, inode) => {
                self.adopt_unnamed_file(context, inode, tree)?
            }
            QuotaAction::CorrectTrees(corrections) => {
                for correction in corrections {
                    self.correct_tree(correction);
                }
            }
            QuotaAction::StartLinkSearch(inode) => self.start_link_search(inode),
            QuotaAction::FinishLinkSearches {
                started_scan_count,
                searches,
            } => {
                if started_scan_count == self.counters.started_scan_count {
                    for search in searches {
                        self.finish_link_search(search);
                    }
                }
            }
            QuotaAction::StartRescan => self.start_rescan(),
            QuotaAction::AdvanceRescan { started_scan_count } => {
                if started_scan_count == self.counters.started_scan_count {
                    self.advance_rescan();
                }
            }
            QuotaAction::AdvanceScans(scans) => {
                for scan in scans {
                    match scan.next_cookie {
                        _ if self.get_tree(scan.directory) != scan.tree => {}
                        Some(cookie) => {
                            _ = self
                                .tree_scans
                                .entry(scan.directory)
                                .and_modify(|row| row.cookie = cookie)
                        }
                        None => _ = self.tree_scans.remove(&scan.directory),
                    }
                }
            }
        }
        Ok(())
    }
}
