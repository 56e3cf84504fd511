//! Checks, prepares and applies the steps of namespace operations.
//!
//! Invariant: the precondition of a prepared step holds until its intent is finished, because every
//! step that could change it is refused as `Blocked` meanwhile.

use std::sync::Arc;

use imbl::OrdSet;
use shinglefs_protocol::file::{FileKind, MAX_LINK_COUNT, Timestamp};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, FileError, InodeId, ShardId, TreeId};

use super::ShardState;
use super::context::{Context, Refusal, check_condition};
use super::rules::RulesVersion;
use super::tables::directories::{Entry, is_directory};
use super::tables::inode::ANONYMOUS_BIT;
use super::tables::intents::{Intent, ReadScope};
use super::tables::longevity::record_replacement;
use crate::transaction::{
    FinishTransaction, LeaseKey, NewInode, PrepareTransaction, Step, TransactionId, Vote,
};

impl ShardState {
    /// Returns the parent of `directory`, unless a transaction other than `reader` may change it.
    pub fn read_parent(
        &self,
        directory: InodeId,
        reader: TransactionId,
    ) -> Result<InodeId, Refusal> {
        if self.intents.is_parent_blocked(directory, reader) {
            return Err(Refusal::Blocked);
        }
        Ok(self.get_directory(directory)?.parent)
    }

    fn check_step(&self, step: &Step) -> Result<(), Refusal> {
        if let Step::SetEntry { parent: inode, .. }
        | Step::CreateInode(NewInode { parent: inode, .. })
        | Step::AddLink(inode)
        | Step::DropLink { inode, .. }
        | Step::MoveInode { inode, .. }
        | Step::RestoreLink { inode, .. } = step
        {
            self.inodes.seals.check_unsealed(*inode)?;
        }
        match step {
            Step::SetEntry {
                parent,
                name,
                expected,
                ..
            } => {
                if self.read_entry(*parent, name)? != *expected {
                    return Err(Refusal::Outdated);
                }
            }
            Step::CreateInode(_) | Step::TrashEntry { .. } | Step::AdjustRestore(..) => {}
            Step::CloneInode(_, source) => self.check_clone_source(source)?,
            Step::RestoreLink { inode, .. } => {
                self.intents.check_unblocked(ReadScope::Inode(*inode))?;
                let link_count = self.get_restorable_attributes(*inode)?.link_count;
                check_condition(link_count < MAX_LINK_COUNT, FileError::TooManyLinks)?;
            }
            Step::AddLink(id) => {
                self.intents.check_unblocked(ReadScope::Inode(*id))?;
                let inode = self.inodes.get_inode(*id)?;
                check_condition(inode.kind != FileKind::Directory, FileError::NotPermitted)?;
                let is_linkable = inode.link_count > 0 || inode.mode & ANONYMOUS_BIT != 0;
                check_condition(is_linkable, FileError::NotFound)?;
                check_condition(inode.link_count < MAX_LINK_COUNT, FileError::TooManyLinks)?;
            }
            Step::DropLink { inode, .. } => {
                self.intents
                    .check_unblocked(ReadScope::InodeAndEntries(*inode))?;
                self.check_linked(*inode)?;
                check_condition(
                    self.directories.count_entries(*inode) == 0,
                    FileError::NotEmpty,
                )?;
            }
            Step::RequireNonEmpty(inode) => {
                self.intents
                    .check_unblocked(ReadScope::InodeAndEntries(*inode))?;
                if self.directories.count_entries(*inode) == 0 {
                    return Err(Refusal::Outdated);
                }
            }
            Step::MoveInode { inode, .. } => {
                self.intents.check_unblocked(ReadScope::Inode(*inode))?;
                self.check_linked(*inode)?;
            }
            Step::LockTopology(_) => {
                if self.intents.is_topology_locked() {
                    return Err(Refusal::Blocked);
                }
            }
        }
        Ok(())
    }

    /// An entry that named an inode with no link was read before that link was dropped.
    fn check_linked(&self, inode: InodeId) -> Result<(), Refusal> {
        let is_linked = self
            .inodes
            .get_inode(inode)
            .is_ok_and(|inode| inode.link_count > 0);
        if is_linked {
            Ok(())
        } else {
            Err(Refusal::Outdated)
        }
    }

    /// Checks the preconditions of `steps`, and returns the leases that must expire before them.
    pub fn check_steps(&self, steps: &[Step]) -> Result<Vec<LeaseKey>, Refusal> {
        let mut lease_keys = Vec::new();
        for step in steps {
            self.check_step(step)?;
            match step {
                Step::SetEntry {
                    parent,
                    name,
                    expected,
                    target,
                } if is_directory(*expected) && expected != target => {
                    lease_keys.push(LeaseKey {
                        directory: *parent,
                        name: Some(name.clone()),
                    });
                }
                Step::DropLink { inode, .. } if self.directories.has_directory(*inode) => {
                    lease_keys.push(LeaseKey {
                        directory: *inode,
                        name: None,
                    });
                }
                _ => {}
            }
        }
        Ok(lease_keys)
    }

    /// Applies checked `steps`. An inode that they create gets `new_inode_sequence`.
    pub(super) fn apply_steps(&mut self, steps: &[Step], new_inode_sequence: u64, time: Timestamp) {
        // A change removes at most one entry into the trash.
        let parent_time_ns = steps.iter().find_map(|step| match step {
            Step::TrashEntry { parent, .. } if self.rules_version >= RulesVersion::V8 => {
                Some(self.inodes.get_inode(*parent).ok()?.modification_time_ns)
            }
            _ => None,
        });
        for step in steps {
            self.edit_trees().track_link_change(step);
            match step {
                Step::SetEntry {
                    expected, target, ..
                } if expected == target => {}
                Step::SetEntry {
                    parent,
                    name,
                    expected,
                    target,
                } => {
                    if let (Some(replaced), Some(successor)) = (expected, target) {
                        record_replacement(
                            &mut self.inodes,
                            &self.extents,
                            &self.segments,
                            replaced.inode,
                            successor.inode,
                        );
                    }
                    self.directories.set_entry(
                        &mut self.inodes,
                        self.rules_version,
                        *parent,
                        name,
                        *target,
                        time,
                    );
                }
                Step::CreateInode(template) => {
                    self.create_inode(InodeId::new(self.shard, new_inode_sequence), template);
                }
                Step::CloneInode(..) => {
                    self.add_link(InodeId::new(self.shard, new_inode_sequence), time);
                }
                Step::AddLink(inode) => self.add_link(*inode, time),
                Step::AdjustRestore(inode, options) => {
                    if let Some(time) = options.directory_time {
                        self.directories.set_restored_time(
                            &mut self.inodes,
                            *inode,
                            time.to_nanoseconds(),
                        );
                    }
                }
                Step::RestoreLink { inode, tree } => {
                    self.revive_inode(*inode);
                    self.add_link(*inode, time);
                    self.edit_trees().assign_tree(*inode, *tree);
                }
                Step::TrashEntry {
                    parent,
                    name,
                    target,
                } => self.trash.insert_entry(
                    *parent,
                    Entry::new(name, *target),
                    time,
                    parent_time_ns,
                ),
                Step::DropLink { inode, parent } => self.drop_link(*inode, *parent, time),
                Step::MoveInode {
                    inode,
                    new_parent,
                    tree,
                } => {
                    self.edit_trees().assign_tree(*inode, *tree);
                    self.touch_inode(*inode, time);
                    if let Some(parent) = new_parent {
                        self.directories.set_parent(*inode, *parent);
                    }
                }
                Step::LockTopology(_) | Step::RequireNonEmpty(_) => {}
            }
        }
    }

    fn add_link(&mut self, id: InodeId, time: Timestamp) {
        let inode = self.inodes.get_inode(id).expect("the inode was validated");
        self.inodes.set_link_count(
            id,
            inode.link_count + 1 + u32::from(inode.kind == FileKind::Directory),
            time,
            self.rules_version,
        );
    }

    fn drop_link(&mut self, id: InodeId, parent: InodeId, time: Timestamp) {
        let (now_ns, mut age_ms) = (time.to_nanoseconds(), 0);
        let inode = self.inodes.change_charged_fields(id, |inode| {
            age_ms = now_ns.saturating_sub(inode.change_time_ns) / 1_000_000;
            inode.link_count = if inode.kind == FileKind::Directory {
                0
            } else {
                inode.link_count - 1
            };
        });
        self.touch_inode(id, time);
        if inode.link_count > 0 {
            return;
        }
        let has_data = inode.allocated_bytes > 0;
        self.inodes.add_orphan(id);
        if has_data && self.directories.has_directory(parent) {
            self.directories.record_file_deletion(parent, age_ms, time);
        } else if self.directories.is_young_directory(id, time) {
            self.directories
                .record_young_directory(&self.inodes, parent, time);
        }
    }

    /// Omits the orphans that an intent may link.
    pub fn list_deletable_orphans(&self) -> OrdSet<InodeId> {
        let mut orphans = self.inodes.orphans().clone();
        for inode in self.intents.list_inodes() {
            orphans.remove(&inode);
        }
        orphans
    }

    pub(super) fn prepare_intent(
        &mut self,
        context: Context,
        request: PrepareTransaction,
    ) -> Result<Vote, Refusal> {
        if let Some(vote) = self.intents.find_vote(request.transaction) {
            return Ok(vote);
        }
        if let Some(step) = request.steps.iter().find(|step| step.shard() != self.shard) {
            let reason = format!("{} cannot prepare {step:?}", self.shard);
            return Err(Error::InvalidRequest { reason }.into());
        }
        if self.intents.is_full() {
            return Err(Refusal::Blocked);
        }
        self.check_steps(&request.steps)?;
        self.inodes
            .check_inode_quotas(context, self.rules_version, &request.steps, |account| {
                self.has_inode_allotment(account)
            })?;
        let mut vote = Vote {
            intent_sequence: self.last_sequence + 1,
            linked_attributes: None,
            is_young_directory_removed: false,
            trees: Vec::new(),
        };
        if self.rules_version >= RulesVersion::V2 {
            vote.trees
                .extend(self.inodes.usage.list_step_trees(&request.steps));
        }
        for step in &request.steps {
            match step {
                Step::CreateInode(_) | Step::CloneInode(..) => {
                    check_condition(!context.is_at_memory_cap, FileError::NoSpace)?
                }
                Step::SetEntry {
                    expected: None,
                    target: Some(_),
                    ..
                } => {
                    check_condition(!context.is_memory_exhausted, FileError::NoSpace)?;
                }
                Step::AddLink(inode) => {
                    let mut attributes = self.inodes.get_attributes(*inode)?;
                    attributes.link_count += 1;
                    attributes.change_time = context.time;
                    vote.linked_attributes = Some(attributes);
                }
                Step::DropLink { inode, .. } => {
                    vote.is_young_directory_removed =
                        self.directories.is_young_directory(*inode, context.time);
                }
                _ => {}
            }
        }
        self.revive_restored_inodes(&request.steps);
        for step in &request.steps {
            if let Step::RestoreLink { inode, .. } = step {
                self.revive_inode(*inode);
            }
        }
        self.last_sequence += 1;
        self.create_clones(&request.steps);
        let intent = Intent {
            steps: request.steps,
            vote: vote.clone(),
        };
        self.intents
            .insert_intent(request.transaction, Arc::new(intent));
        Ok(vote)
    }

    pub(super) fn finish_intent(&mut self, context: Context, request: &FinishTransaction) {
        let Some(intent) = self.intents.remove_intent(request.transaction) else {
            return;
        };
        if request.committed_sequence == Some(intent.vote.intent_sequence) {
            self.apply_steps(&intent.steps, intent.vote.intent_sequence, context.time);
            self.link_log.record_removed_links(
                &self.inodes,
                self.rules_version,
                request.transaction,
                &intent.steps,
                context.time,
            );
            self.link_log.record_applied_transaction(
                self.rules_version,
                request.transaction,
                &intent.steps,
            );
        }
    }

    pub(super) fn create_root_directory(&mut self) {
        let template = NewInode {
            shard: ShardId::ROOT,
            parent: InodeId::ROOT,
            kind: FileKind::Directory,
            mode: 0o755,
            uid: 0,
            gid: 0,
            device_number: 0,
            symlink_target: Default::default(),
            lifetime: Lifetime::Long,
            lifetime_xattr: None,
            hash_seed: 0,
            time: Timestamp::default(),
            tree: TreeId::NONE,
            writer: None,
            inherited_acl: None,
        };
        self.last_sequence = InodeId::ROOT.0;
        self.create_inode(InodeId::ROOT, &template);
    }

    pub(super) fn create_inode(&mut self, inode: InodeId, template: &NewInode) {
        self.inodes
            .create_inode(inode, template, self.rules_version);
        if let Some(session) = template.writer {
            self.lease_holders
                .add_holder(&self.inodes, &self.sessions, (inode, session));
        }
        if template.kind == FileKind::Directory {
            self.directories.create_directory(inode, template);
        }
    }

    /// Revives the inodes that `steps` restore. Each without another entry moves to the tree of the new one.
    ///
    /// Call it before the entry exists, so that it cannot undo the assignment of a scan.
    pub(super) fn revive_restored_inodes(&mut self, steps: &[Step]) {
        for step in steps {
            if let Step::AdjustRestore(inode, options) = *step
                && options.drops_reservation
            {
                self.trash.reservations.remove_range(inode, 0..u64::MAX);
            }
            if let Step::RestoreLink { inode, tree } = *step
                && self.rules_version >= RulesVersion::V4
            {
                self.revive_inode(inode);
                self.edit_trees().reset_orphan_tree(inode, tree);
            }
        }
    }
}
