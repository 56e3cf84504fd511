//! The inodes, with their symlink targets, extended attributes, seals and charges.
//!
//! Invariant: an inode with no link is in `orphans` until the leader finds that no session has it open.

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::file::{Attributes, FileKind, LIFETIME_XATTR, Timestamp};
use shinglefs_protocol::maintenance::ListInodes;
use shinglefs_protocol::quota::{Amount, QuotaKey};
use shinglefs_protocol::seal::{ChangeSeals, MAX_SEAL_COUNT, SEALED_BIT};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, FileError, InodeId, TreeId};

use super::acls::list_inherited_xattrs;
use super::inode::{ANONYMOUS_BIT, Inode, SINGLE_TREE_BIT, WRITTEN_UNLINKED_BIT};
use super::intents::{IntentTable, ReadScope};
use super::lifetime::parse_lifetime;
use super::paged_map::{Page, PagedMap};
use super::row_sizes::{INODE_ROW_BYTES, TABLE_ROW_BYTES};
use super::seals::SealTable;
use super::usage::UsageTable;
use super::xattrs::{Xattrs, estimate_xattr_bytes};
use crate::state::context::{Context, Refusal, check_condition};
use crate::state::rules::RulesVersion;
use crate::transaction::{NewInode, Step};

const MAX_PAGE_INODE_COUNT: usize = 4096;

#[derive(Clone, Default)]
pub struct InodeTable {
    inodes: PagedMap<InodeId, Inode>,
    symlinks: OrdMap<InodeId, Bytes>,
    xattrs: OrdMap<InodeId, Arc<Xattrs>>,
    pub seals: SealTable,
    pub usage: UsageTable,
    /// Derived: the inodes with no link.
    orphans: OrdSet<InodeId>,
    /// Derived: the memory of the symlink targets and extended attributes.
    variable_bytes: u64,
}

pub struct InodeRows {
    pub inodes: PagedMap<InodeId, Inode>,
    pub symlinks: OrdMap<InodeId, Bytes>,
    pub xattrs: OrdMap<InodeId, Arc<Xattrs>>,
    pub seals: SealTable,
    pub usage: UsageTable,
}

impl InodeTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.inodes.len() as u64 * INODE_ROW_BYTES
            + (self.symlinks.len() + self.xattrs.len()) as u64 * TABLE_ROW_BYTES
            + self.variable_bytes
            + self.seals.estimate_memory_bytes()
            + self.usage.estimate_memory_bytes()
    }

    pub fn count_inodes(&self) -> usize {
        self.inodes.len()
    }

    pub fn list_records(&self) -> impl Iterator<Item = &(InodeId, Inode)> {
        self.inodes.iter_from(InodeId::default())
    }

    /// See [`Self::change_charged_fields`] for the fields that the caller must not change.
    pub fn find_inode_mut(&mut self, inode: InodeId) -> Option<&mut Inode> {
        self.inodes.get_mut(&inode)
    }

    /// Adds all of a new inode except its directory.
    pub fn create_inode(
        &mut self,
        inode: InodeId,
        template: &NewInode,
        rules_version: RulesVersion,
    ) {
        if template.tree != TreeId::NONE {
            self.usage.store_tree(inode, template.tree);
        }
        let mut record = Inode::new(template);
        if template.mode & ANONYMOUS_BIT != 0 && rules_version >= RulesVersion::V7 {
            record.mode |= WRITTEN_UNLINKED_BIT;
        }
        self.usage.update_usage(inode, None, Some(&record));
        self.inodes.insert(inode, record);
        if template.mode & ANONYMOUS_BIT != 0 {
            self.add_orphan(inode);
        }
        if template.kind == FileKind::Symlink {
            self.insert_symlink(inode, template.symlink_target.clone());
        }
        let xattrs = list_inherited_xattrs(template);
        if !xattrs.is_empty() {
            self.store_xattrs(inode, xattrs);
        }
    }

    /// Call it when `inode` loses its last link.
    pub fn add_orphan(&mut self, inode: InodeId) {
        self.orphans.insert(inode);
    }

    /// Adds an inode from the trash as an orphan without bytes, which has no charge.
    pub fn insert_orphan(
        &mut self,
        inode: InodeId,
        mut record: Inode,
        symlink_target: Option<Bytes>,
        xattrs: Xattrs,
    ) {
        (record.allocated_bytes, record.mode) = (0, record.mode & !WRITTEN_UNLINKED_BIT);
        self.inodes.insert(inode, record);
        self.add_orphan(inode);
        self.store_xattrs(inode, xattrs);
        if let Some(target) = symlink_target {
            self.insert_symlink(inode, target);
        }
    }

    /// Returns the record, the symlink target and the extended attributes. The inode keeps its tree.
    pub fn remove_orphan(&mut self, inode: InodeId) -> Option<(Inode, Option<Bytes>, Xattrs)> {
        self.orphans.remove(&inode)?;
        let (target, xattrs) = (
            self.symlinks.remove(&inode),
            self.find_xattrs(inode).to_vec(),
        );
        self.variable_bytes -= target.as_ref().map_or(0, Bytes::len) as u64;
        self.store_xattrs(inode, Vec::new());
        self.set_other_trees(inode, Vec::new());
        let record = self.inodes.remove(&inode)?;
        self.usage.update_usage(inode, Some(&record), None);
        Some((record, target, xattrs))
    }

    pub fn set_all_data_versions(&mut self, data_version: u64) {
        for id in Vec::from_iter(self.list_records().map(|(id, _)| *id)) {
            self.inodes
                .get_mut(&id)
                .expect("the inode was just listed")
                .data_version = data_version;
        }
    }

    pub fn into_rows(self) -> InodeRows {
        InodeRows {
            inodes: self.inodes,
            symlinks: self.symlinks,
            xattrs: self.xattrs,
            seals: self.seals,
            usage: self.usage,
        }
    }

    /// The quotas and trees must be restored first. Returns whether the page is valid.
    pub fn restore_page(&mut self, page: Page<InodeId, Inode>) -> bool {
        for (id, inode) in page.items.iter() {
            self.usage.update_usage(*id, None, Some(inode));
            if inode.link_count == 0 {
                self.add_orphan(*id);
            }
        }
        self.inodes.append_page(page)
    }

    pub fn get_inode(&self, inode: InodeId) -> Result<&Inode, FileError> {
        self.inodes.get(&inode).ok_or(FileError::StaleInode)
    }

    pub fn get_regular_file(&self, inode: InodeId) -> Result<&Inode, FileError> {
        let file = self.get_inode(inode)?;
        check_condition(file.kind != FileKind::Directory, FileError::IsDirectory)?;
        check_condition(file.kind == FileKind::Regular, FileError::InvalidArgument)?;
        Ok(file)
    }

    /// Returns a validated inode for modification, after setting its change time.
    pub fn touch_inode(
        &mut self,
        inode: InodeId,
        time: Timestamp,
        rules_version: RulesVersion,
    ) -> &mut Inode {
        let record = self
            .inodes
            .get_mut(&inode)
            .expect("the inode was validated");
        // Mounts order the states of a directory by this, also if the leader's clock steps back.
        let is_ordered = record.kind == FileKind::Directory && rules_version >= RulesVersion::V3;
        let min_time_ns = if is_ordered {
            record.change_time_ns.saturating_add(1)
        } else {
            i64::MIN
        };
        record.change_time_ns = time.to_nanoseconds().max(min_time_ns);
        record
    }

    pub fn get_attributes(&self, inode: InodeId) -> Result<Attributes, FileError> {
        Ok(self.describe_inode(inode, self.get_inode(inode)?))
    }

    pub fn describe_inode(&self, inode: InodeId, record: &Inode) -> Attributes {
        let mut attributes = record.to_attributes(inode, self.find_xattrs(inode));
        attributes.mode |= SEALED_BIT * u16::from(self.seals.is_sealed(inode));
        attributes
    }

    pub fn insert_symlink(&mut self, inode: InodeId, target: Bytes) {
        self.variable_bytes += target.len() as u64;
        self.symlinks.insert(inode, target);
    }

    pub fn read_symlink(&self, inode: InodeId) -> Result<Bytes, FileError> {
        self.get_inode(inode)?;
        self.symlinks
            .get(&inode)
            .cloned()
            .ok_or(FileError::InvalidArgument)
    }

    pub fn list_inodes(&self, request: &ListInodes) -> Vec<Attributes> {
        self.inodes
            .iter_from(request.after.unwrap_or_default())
            .filter(|(id, _)| Some(*id) != request.after)
            .take(MAX_PAGE_INODE_COUNT)
            .map(|(id, inode)| self.describe_inode(*id, inode))
            .collect()
    }

    pub fn orphans(&self) -> &OrdSet<InodeId> {
        &self.orphans
    }

    pub fn get_xattrs(&self, inode: InodeId) -> Result<Vec<(Bytes, Bytes)>, FileError> {
        self.get_inode(inode)?;
        Ok(self.find_xattrs(inode).to_vec())
    }

    pub fn find_xattrs(&self, inode: InodeId) -> &[(Bytes, Bytes)] {
        self.xattrs.get(&inode).map_or(&[], |xattrs| xattrs)
    }

    pub fn store_xattrs(&mut self, inode: InodeId, xattrs: Vec<(Bytes, Bytes)>) {
        self.variable_bytes += estimate_xattr_bytes(&xattrs);
        let previous = if xattrs.is_empty() {
            self.xattrs.remove(&inode)
        } else {
            self.xattrs.insert(inode, Arc::new(xattrs))
        };
        self.variable_bytes -= previous.map_or(0, |xattrs| estimate_xattr_bytes(&xattrs));
    }

    pub fn find_lifetime_xattr(&self, inode: InodeId) -> Option<&Bytes> {
        let xattrs = self.xattrs.get(&inode)?;
        Some(&xattrs.iter().find(|(name, _)| name == LIFETIME_XATTR)?.1)
    }

    pub fn find_lifetime_override(&self, inode: InodeId) -> Option<Lifetime> {
        parse_lifetime(self.find_lifetime_xattr(inode)?)
    }

    /// `link_count` must not be 0.
    pub fn set_link_count(
        &mut self,
        id: InodeId,
        link_count: u32,
        time: Timestamp,
        rules_version: RulesVersion,
    ) {
        self.orphans.remove(&id);
        self.change_charged_fields(id, |inode| inode.link_count = link_count);
        self.touch_inode(id, time, rules_version).mode &= !(ANONYMOUS_BIT | WRITTEN_UNLINKED_BIT);
    }

    /// Every change of a validated inode's owner, allocated bytes or last link goes through this.
    pub fn change_charged_fields(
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
        self.usage.update_usage(inode, Some(&old), Some(&new));
        new
    }

    /// Makes a validated file count toward its quotas again if it has no link.
    pub fn charge_unlinked_file(&mut self, inode: InodeId) {
        if self.get_inode(inode).is_ok_and(|file| file.link_count == 0) {
            self.change_charged_fields(inode, |file| file.mode |= WRITTEN_UNLINKED_BIT);
        }
    }

    pub fn change_owner(&mut self, inode: InodeId, uid: u32) {
        let old_account = self.get_account(inode);
        self.change_charged_fields(inode, |record| record.uid = uid);
        if self.get_account(inode) != old_account {
            self.usage.count_account_change();
        }
    }

    pub fn get_account(&self, inode: InodeId) -> Result<Account, FileError> {
        let uid = self.get_regular_file(inode)?.uid;
        Ok(self
            .usage
            .quota_table()
            .get_account(uid, self.usage.get_tree(inode)))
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
            .usage
            .quota_table()
            .list_trees(self.usage.get_tree(inode))
            .chain(user.ok()))
        .filter(|key| self.usage.quota_table().find_limit(*key).is_some())
    }

    pub fn check_inode_quotas(
        &self,
        context: Context,
        rules_version: RulesVersion,
        steps: &[Step],
        has_allotment: impl Fn(Account) -> bool,
    ) -> Result<(), Refusal> {
        for step in steps {
            let (uid, tree, usage) = match step {
                Step::CreateInode(new) | Step::CloneInode(new, _) => {
                    (new.uid, new.tree, Amount::for_inode(0))
                }
                Step::AddLink(inode) if rules_version >= RulesVersion::V3 => {
                    let file = self.get_inode(*inode)?;
                    (
                        file.uid,
                        self.usage.get_tree(*inode),
                        file.get_uncharged_usage(),
                    )
                }
                _ => continue,
            };
            context.check_allowance(usage, self.usage.find_allowance(rules_version, uid, tree))?;
            let account = self.usage.quota_table().get_account(uid, tree);
            if usage.inode_count > 0 && rules_version >= RulesVersion::V7 && !has_allotment(account)
            {
                return Err(match context.is_usage_unconfirmed {
                    true => Refusal::NoAllotment(account),
                    false => Error::QuotaUnconfirmed.into(),
                });
            }
        }
        Ok(())
    }

    pub fn count_file_links(&self, inode: InodeId) -> u32 {
        (self.get_inode(inode).ok())
            .filter(|record| record.kind != FileKind::Directory)
            .map_or(0, |file| file.link_count)
    }

    pub fn has_single_tree(&self, inode: InodeId) -> bool {
        (self.get_inode(inode)).is_ok_and(|file| file.mode & SINGLE_TREE_BIT != 0)
    }

    pub fn set_single_tree(&mut self, inode: InodeId, has_single_tree: bool) {
        if self.has_single_tree(inode) != has_single_tree
            && let Some(file) = self.inodes.get_mut(&inode)
        {
            file.mode ^= SINGLE_TREE_BIT;
        }
    }

    /// Records that a file with several links may have one in `tree`.
    pub fn add_other_tree(&mut self, inode: InodeId, tree: TreeId) {
        let trees = [self.usage.list_other_trees(inode), &[tree]].concat();
        self.set_other_trees(inode, trees);
        if !self.usage.list_other_trees(inode).is_empty() {
            self.set_single_tree(inode, false);
        }
    }

    pub fn change_seals(
        &mut self,
        intents: &IntentTable,
        request: &ChangeSeals,
    ) -> Result<(), Refusal> {
        check_condition(
            request.inodes.len() <= MAX_SEAL_COUNT,
            FileError::InvalidArgument,
        )?;
        for &(inode, uid) in &request.inodes {
            // A prepared step must stay applicable.
            intents.check_unblocked(ReadScope::InodeAndEntries(inode))?;
            let record = self.get_inode(inode)?;
            check_condition(record.link_count > 0, FileError::StaleInode)?;
            check_condition(record.uid == uid, FileError::PreconditionFailed)?;
        }
        for &(inode, _) in &request.inodes {
            if request.is_sealed {
                self.seals.insert_seal((inode, request.directory));
                continue;
            }
            // A recovery may have moved a file's only link away from the directory that has sealed it.
            let has_one_link = self.get_inode(inode)?.link_count == 1;
            self.seals
                .remove_seals(inode, (!has_one_link).then_some(request.directory));
        }
        if !request.is_sealed {
            self.seals.count_change();
        }
        Ok(())
    }

    /// See [`UsageTable::set_other_trees`].
    pub(super) fn set_other_trees(&mut self, inode: InodeId, trees: Vec<TreeId>) {
        let charge = self
            .get_inode(inode)
            .map_or(Amount::default(), Inode::get_charge);
        self.usage.set_other_trees(inode, charge, trees);
    }
}
