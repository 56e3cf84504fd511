//! Checks and applies steps, and holds the intents of transactions that other shards coordinate.
//!
//! Invariant: the precondition of a prepared step holds until its intent is finished, because every
//! step that could change it is refused as `Blocked` meanwhile.

use std::sync::Arc;

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::{FileKind, MAX_LINK_COUNT, Timestamp};
use shinglefs_protocol::{Error, FileError, InodeId};

use super::entries::{Entry, is_directory};
use super::inode::{ANONYMOUS_BIT, WRITTEN_UNLINKED_BIT};
use super::{Context, Refusal, RulesVersion, ShardState, check_condition};
use crate::transaction::{
    FinishTransaction, LeaseKey, NewInode, PrepareTransaction, Step, TransactionId, Vote,
};

const MAX_INTENT_COUNT: usize = 16_384;
/// The key of `Step::LockTopology` in the intent index. No inode has this id.
const TOPOLOGY_KEY: InodeId = InodeId(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    steps: Vec<Step>,
    vote: Vote,
}

impl Intent {
    fn get_index_key(&self, step: &Step) -> InodeId {
        match step {
            Step::SetEntry { parent: inode, .. }
            | Step::TrashEntry { parent: inode, .. }
            | Step::RestoreLink { inode, .. }
            | Step::AddLink(inode)
            | Step::RequireNonEmpty(inode)
            | Step::DropLink { inode, .. }
            | Step::MoveInode { inode, .. } => *inode,
            Step::CreateInode(template) | Step::CloneInode(template, _) => {
                InodeId::new(template.shard, self.vote.intent_sequence)
            }
            Step::LockTopology(_) => TOPOLOGY_KEY,
        }
    }
}

/// The state that a request reads, which decides the intents that it must wait for.
#[derive(Clone, Copy, Debug)]
pub enum ReadScope<'a> {
    /// One entry, and the existence of its directory.
    Entry(InodeId, &'a [u8]),
    /// An inode's existence, links and parent.
    Inode(InodeId),
    /// The same and, for a directory, all of its entries.
    InodeAndEntries(InodeId),
}

impl ShardState {
    /// Whether an intent up to `max_sequence` has a step on `key` that satisfies `is_conflict`.
    fn has_intent(
        &self,
        key: InodeId,
        max_sequence: u64,
        is_conflict: impl Fn(TransactionId, &Step) -> bool,
    ) -> bool {
        if self.intent_index.is_empty() {
            return false;
        }
        let following = self.intent_index.range((key, TransactionId::default())..);
        following
            .take_while(|(indexed, _)| *indexed == key)
            .any(|(_, transaction)| {
                let intent = &self.intents[transaction];
                let mut steps = intent.steps.iter();
                intent.vote.intent_sequence <= max_sequence
                    && steps.any(|step| {
                        intent.get_index_key(step) == key && is_conflict(*transaction, step)
                    })
            })
    }

    /// Whether an intent with a sequence number up to `max_sequence` changes `scope`.
    pub(crate) fn is_blocked(&self, scope: ReadScope, max_sequence: u64) -> bool {
        let (ReadScope::Entry(key, _) | ReadScope::Inode(key) | ReadScope::InodeAndEntries(key)) =
            scope;
        self.has_intent(key, max_sequence, |_, step| match (scope, step) {
            (ReadScope::Entry(_, read_name), Step::SetEntry { name, .. }) => name == read_name,
            (ReadScope::Entry(..), Step::MoveInode { .. })
            | (_, Step::TrashEntry { .. })
            | (ReadScope::Inode(_), Step::SetEntry { .. }) => false,
            _ => true,
        })
    }

    pub(crate) fn has_intent_up_to(&self, max_sequence: u64) -> bool {
        self.intents
            .values()
            .any(|intent| intent.vote.intent_sequence <= max_sequence)
    }

    /// Returns the parent of `directory`, unless a transaction other than `reader` may change it.
    pub fn read_parent(
        &self,
        directory: InodeId,
        reader: TransactionId,
    ) -> Result<InodeId, Refusal> {
        let is_blocked = self.has_intent(directory, u64::MAX, |transaction, step| {
            transaction != reader
                && matches!(
                    step,
                    Step::MoveInode {
                        new_parent: Some(_),
                        ..
                    } | Step::CreateInode(_)
                )
        });
        if is_blocked {
            return Err(Refusal::Blocked);
        }
        Ok(self.get_directory(directory)?.parent)
    }

    pub(super) fn check_unblocked(&self, scope: ReadScope) -> Result<(), Refusal> {
        if self.is_blocked(scope, u64::MAX) {
            Err(Refusal::Blocked)
        } else {
            Ok(())
        }
    }

    fn check_step(&self, step: &Step) -> Result<(), Refusal> {
        if let Step::SetEntry { parent: inode, .. }
        | Step::CreateInode(NewInode { parent: inode, .. })
        | Step::AddLink(inode)
        | Step::DropLink { inode, .. }
        | Step::MoveInode { inode, .. }
        | Step::RestoreLink { inode, .. } = step
        {
            self.check_unsealed(*inode)?;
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
            Step::CreateInode(_) | Step::TrashEntry { .. } => {}
            Step::CloneInode(_, source) => self.check_clone_source(source)?,
            Step::RestoreLink { inode, .. } => {
                self.check_unblocked(ReadScope::Inode(*inode))?;
                let link_count = self.get_restorable_attributes(*inode)?.link_count;
                check_condition(link_count < MAX_LINK_COUNT, FileError::TooManyLinks)?;
            }
            Step::AddLink(id) => {
                self.check_unblocked(ReadScope::Inode(*id))?;
                let inode = self.get_inode(*id)?;
                check_condition(inode.kind != FileKind::Directory, FileError::NotPermitted)?;
                let is_linkable = inode.link_count > 0 || inode.mode & ANONYMOUS_BIT != 0;
                check_condition(is_linkable, FileError::NotFound)?;
                check_condition(inode.link_count < MAX_LINK_COUNT, FileError::TooManyLinks)?;
            }
            Step::DropLink { inode, .. } => {
                self.check_unblocked(ReadScope::InodeAndEntries(*inode))?;
                self.check_linked(*inode)?;
                let directory = self.directories.get(inode);
                check_condition(
                    directory.is_none_or(|found| found.entry_count == 0),
                    FileError::NotEmpty,
                )?;
            }
            Step::RequireNonEmpty(inode) => {
                self.check_unblocked(ReadScope::InodeAndEntries(*inode))?;
                if (self.directories.get(inode)).is_none_or(|found| found.entry_count == 0) {
                    return Err(Refusal::Outdated);
                }
            }
            Step::MoveInode { inode, .. } => {
                self.check_unblocked(ReadScope::Inode(*inode))?;
                self.check_linked(*inode)?;
            }
            Step::LockTopology(_) => {
                if self.has_intent(TOPOLOGY_KEY, u64::MAX, |_, _| true) {
                    return Err(Refusal::Blocked);
                }
            }
        }
        Ok(())
    }

    /// An entry that named an inode with no link was read before that link was dropped.
    fn check_linked(&self, inode: InodeId) -> Result<(), Refusal> {
        let is_linked = self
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
                Step::DropLink { inode, .. } if self.directories.contains_key(inode) => {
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
        for step in steps {
            self.track_link_change(step);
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
                        self.record_replacement(replaced.inode, successor.inode);
                    }
                    self.set_entry(*parent, name, *target, time);
                }
                Step::CreateInode(template) => {
                    self.create_inode(InodeId::new(self.shard, new_inode_sequence), template);
                }
                Step::CloneInode(..) => {
                    self.add_link(InodeId::new(self.shard, new_inode_sequence), time);
                }
                Step::AddLink(inode) => self.add_link(*inode, time),
                Step::RestoreLink { inode, tree } => {
                    self.revive_inode(*inode);
                    self.add_link(*inode, time);
                    self.assign_tree(*inode, *tree);
                }
                Step::TrashEntry {
                    parent,
                    name,
                    target,
                } => self
                    .trash
                    .insert_entry(*parent, Entry::new(name, *target), time),
                Step::DropLink { inode, parent } => self.drop_link(*inode, *parent, time),
                Step::MoveInode {
                    inode,
                    new_parent,
                    tree,
                } => {
                    self.assign_tree(*inode, *tree);
                    self.touch_inode(*inode, time);
                    if let Some(parent) = new_parent
                        && let Some(directory) = self.get_directory_mut(*inode)
                    {
                        directory.parent = *parent;
                    }
                }
                Step::LockTopology(_) | Step::RequireNonEmpty(_) => {}
            }
        }
    }

    fn add_link(&mut self, id: InodeId, time: Timestamp) {
        let inode = self.get_inode(id).expect("the inode was validated");
        self.set_link_count(
            id,
            inode.link_count + 1 + u32::from(inode.kind == FileKind::Directory),
            time,
        );
    }

    /// `link_count` must not be 0.
    pub(super) fn set_link_count(&mut self, id: InodeId, link_count: u32, time: Timestamp) {
        self.orphans.remove(&id);
        self.change_charged_fields(id, |inode| inode.link_count = link_count);
        self.touch_inode(id, time).mode &= !(ANONYMOUS_BIT | WRITTEN_UNLINKED_BIT);
    }

    fn is_young_directory(&self, inode: InodeId, time: Timestamp) -> bool {
        self.directories
            .get(&inode)
            .is_some_and(|found| found.history.is_young(time.seconds))
    }

    fn drop_link(&mut self, id: InodeId, parent: InodeId, time: Timestamp) {
        let (now_ns, mut age_ms) = (time.to_nanoseconds(), 0);
        let inode = self.change_charged_fields(id, |inode| {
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
        self.orphans.insert(id);
        if has_data && let Some(directory) = self.get_directory_mut(parent) {
            directory
                .history
                .record_file_deletion(age_ms, directory.entry_count, time.seconds);
        } else if self.is_young_directory(id, time) {
            self.record_young_directory(parent, time);
        }
    }

    pub(super) fn insert_intent(&mut self, transaction: TransactionId, intent: Arc<Intent>) {
        for step in &intent.steps {
            self.intent_index
                .insert((intent.get_index_key(step), transaction));
        }
        self.intents.insert(transaction, intent);
    }

    /// Omits the orphans that an intent may link.
    pub fn list_deletable_orphans(&self) -> OrdSet<InodeId> {
        let mut orphans = self.orphans.clone();
        for (inode, _) in &self.intent_index {
            orphans.remove(inode);
        }
        orphans
    }

    pub fn find_vote(&self, transaction: TransactionId) -> Option<Vote> {
        Some(self.intents.get(&transaction)?.vote.clone())
    }

    /// Returns the regular file that the intent of `transaction` creates.
    pub fn find_prepared_file(&self, transaction: TransactionId) -> Option<InodeId> {
        let intent = self.intents.get(&transaction)?;
        let is_new_file =
            |step: &&Step| matches!(step, Step::CreateInode(new) if new.kind == FileKind::Regular);
        Some(intent.get_index_key(intent.steps.iter().find(is_new_file)?))
    }

    pub(super) fn prepare_intent(
        &mut self,
        context: Context,
        request: PrepareTransaction,
    ) -> Result<Vote, Refusal> {
        if let Some(vote) = self.find_vote(request.transaction) {
            return Ok(vote);
        }
        if let Some(step) = request.steps.iter().find(|step| step.shard() != self.shard) {
            let reason = format!("{} cannot prepare {step:?}", self.shard);
            return Err(Error::InvalidRequest { reason }.into());
        }
        if self.intents.len() >= MAX_INTENT_COUNT {
            return Err(Refusal::Blocked);
        }
        self.check_steps(&request.steps)?;
        self.check_inode_quotas(context, &request.steps)?;
        let mut vote = Vote {
            intent_sequence: self.counters.last_sequence + 1,
            linked_attributes: None,
            is_young_directory_removed: false,
            trees: Vec::new(),
        };
        if self.rules_version >= RulesVersion::V2 {
            vote.trees.extend(self.list_step_trees(&request.steps));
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
                    let mut attributes = self.get_attributes(*inode)?;
                    attributes.link_count += 1;
                    attributes.change_time = context.time;
                    vote.linked_attributes = Some(attributes);
                }
                Step::DropLink { inode, .. } => {
                    vote.is_young_directory_removed = self.is_young_directory(*inode, context.time);
                }
                _ => {}
            }
        }
        for step in &request.steps {
            if let Step::RestoreLink { inode, .. } = step {
                self.revive_inode(*inode);
            }
        }
        self.reset_restored_trees(&request.steps);
        self.counters.last_sequence += 1;
        self.create_clones(&request.steps);
        let intent = Intent {
            steps: request.steps,
            vote: vote.clone(),
        };
        self.insert_intent(request.transaction, Arc::new(intent));
        Ok(vote)
    }

    pub(super) fn finish_intent(&mut self, context: Context, request: &FinishTransaction) {
        let Some(intent) = self.intents.remove(&request.transaction) else {
            return;
        };
        for step in &intent.steps {
            self.intent_index
                .remove(&(intent.get_index_key(step), request.transaction));
        }
        if request.committed_sequence == Some(intent.vote.intent_sequence) {
            self.apply_steps(&intent.steps, intent.vote.intent_sequence, context.time);
            self.record_removed_links(request.transaction, &intent.steps, context.time);
            self.record_applied_transaction(request.transaction, &intent.steps);
        }
    }
}
