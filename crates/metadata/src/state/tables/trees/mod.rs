//! Assigns inodes to quota trees.
//!
//! Invariants:
//! - An inode's tree id only rises, so a late or repeated assignment has no effect. The exceptions are
//!   `corrections`, and a file of a removed tree, which joins any remaining tree in which it has a link.
//! - A directory's entries have at least its tree id, unless it is in `tree_scans`. For the top of
//!   another tree, that holds for the `parent` of its quota instead. A rescan of all directories
//!   restores this after a recovery or the removal of a tree.

pub mod corrections;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::quota::{
    Amount, ChangeQuota, MAX_QUOTA_COUNT, Quota, QuotaChange, QuotaKey, QuotaReport, QuotaSubject,
    TreeCorrection,
};
use shinglefs_protocol::{Error, InodeId, Result, ShardId, TreeId};

use self::corrections::LinkSearch;
use super::directories::DirectoryTable;
use super::inode::ANONYMOUS_BIT;
use super::inodes::InodeTable;
use super::intents::{IntentTable, ReadScope};
use super::quota_table::QuotaTable;
use crate::state::context::{Context, Refusal};
use crate::state::rules::RulesVersion;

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

/// The work in progress that moves inodes between trees.
#[derive(Clone, Default)]
pub struct TreeScans {
    /// The directories whose entries are being assigned to their tree.
    tree_scans: OrdMap<InodeId, TreeScan>,
    /// The files that may have no link in their tree, with the generation of each search.
    link_searches: OrdMap<InodeId, u64>,
    started_scan_count: u64,
    /// The directories from this one on await a rescan.
    rescan_cursor: InodeId,
}

impl TreeScans {
    pub fn get_quota_report(&self, quota_table: &QuotaTable) -> QuotaReport {
        QuotaReport {
            quotas: quota_table.quotas().clone().into_iter().collect(),
            usage: quota_table.local_usage().clone().into_iter().collect(),
            is_scanning: self.is_scanning(quota_table),
            started_scan_count: self.started_scan_count,
        }
    }

    pub fn is_scanning(&self, quota_table: &QuotaTable) -> bool {
        self.has_tree_scans()
            || self.rescan_cursor != RESCAN_END && !quota_table.quotas().is_empty()
    }

    pub fn started_scan_count(&self) -> u64 {
        self.started_scan_count
    }

    pub fn has_tree_scans(&self) -> bool {
        !self.tree_scans.is_empty()
    }

    /// Returns about `max_count` inodes that the scans have yet to assign, by directory.
    pub fn list_unassigned_inodes(
        &self,
        inodes: &InodeTable,
        directories: &DirectoryTable,
        intents: &IntentTable,
        rules_version: RulesVersion,
        mut max_count: usize,
    ) -> Vec<(ScanProgress, Vec<InodeId>)> {
        // An earlier intent may add an entry that was checked against the directory's previous tree.
        let scans = (self.tree_scans.iter()).filter(|(directory, scan)| {
            !intents.is_blocked(ReadScope::InodeAndEntries(**directory), scan.start_sequence)
        });
        let scans = scans.map_while(|(&directory, &TreeScan { cookie, .. })| {
            max_count = max_count.checked_sub(1)?;
            let mut entries = (directories.entries().iter_from((directory, cookie)))
                .take_while(|(key, _)| key.0 == directory);
            let targets =
                Vec::from_iter(entries.by_ref().take(max_count).map(|row| row.1.target()));
            max_count -= targets.len();
            let (tree, next_cookie) = (
                inodes.usage.get_tree(directory),
                entries.next().map(|(key, _)| key.1),
            );
            let unassigned = targets.into_iter().filter(|target| {
                target.kind == FileKind::Directory
                    || inodes.usage.is_tree_preferred(
                        rules_version,
                        target.inode,
                        target.kind,
                        tree,
                    )
                    || inodes.count_file_links(target.inode) > 1
                        && inodes.usage.get_tree(target.inode) != tree
            });

            Some((
                ScanProgress {
                    directory,
                    tree,
                    next_cookie,
                },
                unassigned.map(|target| target.inode).collect(),
            ))
        });
        scans.collect()
    }

    /// Lists the files among the entries of `directories` that `scans` cover, and that `later` lacks.
    pub fn list_removed_files(
        &self,
        scans: &[ScanProgress],
        directories: &DirectoryTable,
        later: &DirectoryTable,
    ) -> Vec<InodeId> {
        let entries = scans.iter().flat_map(|scan| {
            let (directory, end_cookie) = (scan.directory, scan.next_cookie.unwrap_or(u64::MAX));
            (directories
                .entries()
                .iter_from((directory, self.tree_scans[&directory].cookie)))
            .take_while(move |(key, _)| *key < (directory, end_cookie))
        });
        let removed = entries.filter(|(key, entry)| {
            entry.target().kind != FileKind::Directory
                && later.entries().get(key).map(|found| found.target()) != Some(entry.target())
        });
        removed.map(|(_, entry)| entry.target().inode).collect()
    }

    pub fn rescan_cursor(&self) -> InodeId {
        self.rescan_cursor
    }

    /// Returns the scans and the link searches.
    pub fn into_rows(self) -> (OrdMap<InodeId, TreeScan>, OrdMap<InodeId, u64>) {
        (self.tree_scans, self.link_searches)
    }

    pub fn restore_counters(&mut self, started_scan_count: u64, rescan_cursor: InodeId) {
        (self.started_scan_count, self.rescan_cursor) = (started_scan_count, rescan_cursor);
    }

    pub fn restore_scan(&mut self, directory: InodeId, scan: TreeScan) {
        self.tree_scans.insert(directory, scan);
    }

    pub fn restore_link_search(&mut self, inode: InodeId, generation: u64) {
        self.link_searches.insert(inode, generation);
    }
}

/// Changes the quotas, and the trees of inodes.
pub struct TreeEditor<'a> {
    pub scans: &'a mut TreeScans,
    pub inodes: &'a mut InodeTable,
    pub directories: &'a DirectoryTable,
    pub intents: &'a IntentTable,
    pub shard: ShardId,
    /// The shard's latest inode or intent sequence number.
    pub last_sequence: u64,
    pub rules_version: RulesVersion,
}

impl TreeEditor<'_> {
    /// Records that `inode` has an entry in a directory of `tree`.
    pub fn assign_tree(&mut self, inode: InodeId, tree: TreeId) {
        match self.inodes.usage.find_own_quota(inode) {
            Some((key, quota)) => self.inodes.usage.quota_table_mut().merge_quota(
                key,
                Quota {
                    parent: tree,
                    ..quota
                },
            ),
            None => self.raise_tree(inode, tree),
        }
    }

    fn adopt_unnamed_file(
        &mut self,
        context: Context,
        inode: InodeId,
        tree: TreeId,
    ) -> Result<(), Refusal> {
        let (file, table) = (
            self.inodes.get_inode(inode)?,
            self.inodes.usage.quota_table(),
        );
        let old_key = table.resolve_tree(self.inodes.usage.get_tree(inode));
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
        let old_tree = self.inodes.usage.get_tree(inode);
        if let Ok(record) = self.inodes.get_inode(inode)
            && self
                .inodes
                .usage
                .is_tree_preferred(self.rules_version, inode, record.kind, tree)
        {
            self.set_tree(inode, tree);
            self.start_scan(inode);
        }
        if self.rules_version >= RulesVersion::V7 && self.inodes.count_file_links(inode) > 1 {
            self.inodes.add_other_tree(inode, old_tree);
            self.inodes.add_other_tree(inode, tree);
        }
    }

    fn start_scan(&mut self, inode: InodeId) {
        let start_sequence = self.last_sequence;
        // An intent may add the first entry of an empty directory.
        if self.directories.count_entries(inode) > 0
            || self.directories.has_directory(inode)
                && self
                    .intents
                    .is_blocked(ReadScope::InodeAndEntries(inode), start_sequence)
        {
            self.scans.tree_scans.insert(
                inode,
                TreeScan {
                    start_sequence,
                    cookie: 0,
                },
            );
            self.scans.started_scan_count += 1;
        }
    }

    /// Call it when `inode` ceases to exist.
    pub fn remove_from_tree(&mut self, inode: InodeId) {
        if self.inodes.usage.get_tree(inode) == TreeId::NONE {
            return;
        }
        if let Some((key, quota)) = self.inodes.usage.find_own_quota(inode) {
            self.merge_quota(
                key,
                Quota {
                    is_removed: true,
                    ..quota
                },
            );
        }
        self.inodes.usage.store_tree(inode, TreeId::NONE);
    }

    /// Starts the scan of a new tree whose top is on this shard, or the rescan after a removal.
    fn merge_quota(&mut self, key: QuotaKey, mut copy: Quota) {
        if let QuotaKey::Tree(tree) = key
            && copy.directory.shard() == self.shard
            && !self.inodes.usage.quota_table().quotas().contains_key(&key)
        {
            copy.is_removed |= !self.directories.has_directory(copy.directory);
            copy.parent = self.inodes.usage.get_tree(copy.directory);
            self.raise_tree(copy.directory, tree);
        }
        if self.rules_version >= RulesVersion::V3 {
            let quotas = self.inodes.usage.quota_table().quotas();
            if copy.is_removed && quotas.get(&key).is_none_or(|old| !old.is_removed) {
                self.start_rescan();
            } else if quotas.is_empty() {
                self.scans.rescan_cursor = RESCAN_END;
            }
        }
        self.inodes.usage.quota_table_mut().merge_quota(key, copy);
        self.inodes.usage.count_account_change();
    }

    fn start_rescan(&mut self) {
        self.scans.rescan_cursor = InodeId::default();
        self.scans.started_scan_count += 1;
    }

    fn advance_rescan(&mut self) {
        let rows = self
            .directories
            .directories()
            .range(self.scans.rescan_cursor..);
        let mut directories = rows.map(|(directory, _)| *directory);
        let batch = Vec::from_iter(directories.by_ref().take(RESCAN_BATCH_LENGTH));
        self.scans.rescan_cursor = directories.next().unwrap_or(RESCAN_END);
        for directory in batch {
            if self.inodes.usage.get_tree(directory) != TreeId::NONE {
                self.start_scan(directory);
            }
        }
    }

    fn change_quota(&mut self, ChangeQuota { subject, change }: ChangeQuota) -> Result<()> {
        let quotas = self.inodes.usage.quota_table().quotas();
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
        let old_limit = self.inodes.usage.quota_table().find_limit(key);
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

    pub fn apply_quota_action(
        &mut self,
        context: Context,
        action: QuotaAction,
    ) -> Result<(), Refusal> {
        match action {
            QuotaAction::Change(request) => self.change_quota(request)?,
            QuotaAction::MergeQuotas(rows) => rows
                .into_iter()
                .for_each(|(key, copy)| self.merge_quota(key, copy)),
            QuotaAction::SetRemoteUsage(rows) => {
                self.inodes.usage.quota_table_mut().set_remote_usage(rows)
            }
            QuotaAction::SetAllotments(rows) => {
                for (key, allotment) in rows {
                    self.inodes
                        .usage
                        .quota_table_mut()
                        .set_allotment(key, allotment);
                }
            }
            QuotaAction::AssignTree(tree, inodes) => {
                // Otherwise this could overtake the start of an earlier tree inside `tree`.
                if !self
                    .inodes
                    .usage
                    .quota_table()
                    .quotas()
                    .contains_key(&QuotaKey::Tree(tree))
                {
                    return Err(Refusal::Outdated);
                }
                // An entry can precede the commit of its inode.
                for &inode in inodes
                    .iter()
                    .filter(|inode| self.inodes.get_inode(**inode).is_err())
                {
                    self.intents.check_unblocked(ReadScope::Inode(inode))?;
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
                if started_scan_count == self.scans.started_scan_count {
                    for search in searches {
                        self.finish_link_search(search);
                    }
                }
            }
            QuotaAction::StartRescan => self.start_rescan(),
            QuotaAction::AdvanceRescan { started_scan_count } => {
                if started_scan_count == self.scans.started_scan_count {
                    self.advance_rescan();
                }
            }
            QuotaAction::AdvanceScans(scans) => {
                for scan in scans {
                    match scan.next_cookie {
                        _ if self.inodes.usage.get_tree(scan.directory) != scan.tree => {}
                        Some(cookie) => {
                            _ = self
                                .scans
                                .tree_scans
                                .entry(scan.directory)
                                .and_modify(|row| row.cookie = cookie)
                        }
                        None => _ = self.scans.tree_scans.remove(&scan.directory),
                    }
                }
            }
        }
        Ok(())
    }
}
