//! Plans create, link, remove and rename as steps, and commits the coordinator's part.
//!
//! The same plan serves one shard and several. The leader runs it to learn what to prepare, and
//! the state machine runs it again at the commit, so the coordinator needs no intent of its own.

use std::collections::BTreeMap;

use bytes::Bytes;
use shinglefs_protocol::clone::CloneFile;
use shinglefs_protocol::file::{
    CreateInode, CreateLink, CreatedEntry, EntryTarget, FileKind, MAX_SYMLINK_BYTES, RemoveEntry,
    RenameEntry, RenameMode, Timestamp,
};
use shinglefs_protocol::trash::RestoreEntry;
use shinglefs_protocol::{FileError, InodeId, MAX_SHARD_COUNT, ShardId};

use super::ShardState;
use super::command::{NamespaceChange, Operation};
use super::context::{Context, Refusal, check_condition};
use super::rules::RulesVersion;
use super::tables::acls::{inherit_permissions, list_inherited_xattrs};
use super::tables::directories::{is_directory, validate_name};
use super::tables::inode::{ANONYMOUS_BIT, Inode, MODE_MASK};
use super::tables::intents::ReadScope;
use super::tables::link_log::find_linked_file;
use super::tables::sessions::RequestResult;
use crate::transaction::{LeaseKey, NewInode, Step};

const SETGID_BIT: u16 = 0o2000;

/// The steps of an operation whose local preconditions hold.
#[derive(PartialEq)]
pub struct Plan {
    pub local_steps: Vec<Step>,
    /// The steps that need an intent, by participant.
    pub prepared_steps: BTreeMap<ShardId, Vec<Step>>,
    /// The local leases that must expire first.
    pub lease_keys: Vec<LeaseKey>,
}

fn create_entry_step(
    parent: InodeId,
    name: &Bytes,
    expected: Option<EntryTarget>,
    target: Option<EntryTarget>,
) -> Step {
    Step::SetEntry {
        parent,
        name: name.clone(),
        expected,
        target,
    }
}

/// Returns the steps that accompany the removal or replacement of an entry.
fn list_removal_steps(
    change: &NamespaceChange,
    parent: InodeId,
    name: &Bytes,
    target: EntryTarget,
) -> impl Iterator<Item = Step> {
    let (inode, name) = (target.inode, name.clone());
    std::iter::once(Step::DropLink { inode, parent }).chain(change.has_trash.then_some(
        Step::TrashEntry {
            parent,
            name,
            target,
        },
    ))
}

fn is_anonymous(request: &CreateInode) -> bool {
    request.name.is_empty()
        && request.handle_sequence.is_some()
        && request.kind == FileKind::Regular
}

/// Returns the inode that the participant of a create has prepared.
fn find_remote_inode(change: &NamespaceChange) -> Option<InodeId> {
    let participant = change.participants.first()?;
    Some(InodeId::new(
        participant.shard,
        participant.vote.intent_sequence,
    ))
}

/// Checks that `victim` may be removed by, or replaced with, a directory or a non-directory.
fn check_victim_kind(victim: EntryTarget, is_directory_expected: bool) -> Result<(), FileError> {
    match (victim.kind == FileKind::Directory, is_directory_expected) {
        (true, false) => Err(FileError::IsDirectory),
        (false, true) => Err(FileError::NotDirectory),
        _ => Ok(()),
    }
}

fn check_expected_entries(change: &NamespaceChange, steps: &[Step]) -> Result<(), FileError> {
    for step in steps {
        if let Step::SetEntry {
            parent,
            name,
            expected: Some(actual),
            ..
        } = step
        {
            let is_unexpected = change.expected_entries.iter().any(|entry| {
                entry.parent == *parent && entry.name == name && entry.inode != Some(actual.inode)
            });
            check_condition(!is_unexpected, FileError::PreconditionFailed)?;
        }
    }
    Ok(())
}

impl ShardState {
    /// Reads an entry in order to change it.
    pub fn read_entry(&self, parent: InodeId, name: &[u8]) -> Result<Option<EntryTarget>, Refusal> {
        self.intents
            .check_unblocked(ReadScope::Entry(parent, name))?;
        let target = self.find_entry(parent, name)?;
        check_condition(!self.orphans().contains(&parent), FileError::NotFound)?;
        Ok(target)
    }

    pub fn plan_operation(&self, change: &NamespaceChange) -> Result<Plan, Refusal> {
        let steps = match &change.operation {
            Operation::Create(request) => self.plan_create(change, request)?,
            Operation::Clone(request) => self.plan_clone(change, request)?,
            Operation::Link(request) => self.plan_link(change, request)?,
            Operation::Remove(request) => self.plan_remove(change, request)?,
            Operation::Restore(request) => self.plan_restore(request)?,
            Operation::Rename(request) => self.plan_rename(change, request)?,
        };
        check_expected_entries(change, &steps)?;
        let mut local_steps = Vec::new();
        let mut prepared_steps = BTreeMap::<_, Vec<_>>::new();
        for step in steps {
            // The topology lock must be held during the loop check, which precedes the commit.
            if step.shard() == self.shard && !matches!(step, Step::LockTopology(_)) {
                local_steps.push(step);
            } else {
                prepared_steps.entry(step.shard()).or_default().push(step);
            }
        }
        let lease_keys = self.check_steps(&local_steps)?;
        Ok(Plan {
            local_steps,
            prepared_steps,
            lease_keys,
        })
    }

    fn plan_create(
        &self,
        change: &NamespaceChange,
        request: &CreateInode,
    ) -> Result<Vec<Step>, Refusal> {
        if !is_anonymous(request) {
            let existing = self.read_entry(request.parent, &request.name)?;
            check_condition(existing.is_none(), FileError::AlreadyExists)?;
        }
        let has_target = !request.symlink_target.is_empty();
        check_condition(
            has_target == (request.kind == FileKind::Symlink),
            FileError::InvalidArgument,
        )?;
        check_condition(
            request.symlink_target.len() <= MAX_SYMLINK_BYTES,
            FileError::NameTooLong,
        )?;
        let shard = request.inode_shard.unwrap_or(self.shard);
        check_condition(
            usize::from(shard.0) < MAX_SHARD_COUNT,
            FileError::InvalidArgument,
        )?;
        if let Some(inode) = change.reserved_inode {
            let is_reserved = shard == self.shard
                && inode.shard() == shard
                && (1..=self.last_sequence).contains(&inode.sequence())
                && self.inodes.get_inode(inode).is_err();
            check_condition(
                is_reserved && !is_anonymous(request),
                FileError::InvalidArgument,
            )?;
        }
        let mut template = NewInode {
            shard,
            parent: request.parent,
            kind: request.kind,
            mode: request.mode & MODE_MASK,
            uid: request.uid,
            gid: request.gid,
            device_number: request.device_number,
            symlink_target: request.symlink_target.clone(),
            lifetime: self.directories.infer_lifetime(
                &self.inodes,
                request.parent,
                change.creation_time,
            ),
            lifetime_xattr: None,
            hash_seed: change.hash_seed,
            time: change.creation_time,
            tree: self.inodes.usage.get_tree(request.parent),
            writer: change.writer,
            inherited_acl: None,
        };
        if let Some(umask) = request.umask {
            inherit_permissions(
                &mut template,
                self.inodes.find_xattrs(request.parent),
                umask,
            )?;
        }
        let parent = self.inodes.get_inode(request.parent)?;
        if parent.mode & SETGID_BIT != 0 {
            template.gid = parent.gid;
        }
        if is_anonymous(request) {
            self.get_directory(request.parent)?;
            template.mode |= ANONYMOUS_BIT;
            return Ok(vec![Step::CreateInode(template)]);
        }
        if request.kind == FileKind::Directory {
            template.mode |= parent.mode & SETGID_BIT;
            template.lifetime_xattr = self.inodes.find_lifetime_xattr(request.parent).cloned();
        }
        // Only the local step holds the id, so the plan of a participant is the same before its vote.
        let target = EntryTarget {
            inode: (change.reserved_inode)
                .or(find_remote_inode(change))
                .unwrap_or(InodeId::new(shard, self.last_sequence + 1)),
            kind: request.kind,
        };
        Ok(vec![
            create_entry_step(request.parent, &request.name, None, Some(target)),
            Step::CreateInode(template),
        ])
    }

    fn plan_clone(
        &self,
        change: &NamespaceChange,
        request: &CloneFile,
    ) -> Result<Vec<Step>, Refusal> {
        let existing = self.read_entry(request.parent, &request.name)?;
        check_condition(existing.is_none(), FileError::AlreadyExists)?;
        let target = EntryTarget {
            inode: find_remote_inode(change)
                .unwrap_or(InodeId::new(self.shard, self.last_sequence + 1)),
            kind: FileKind::Regular,
        };
        Ok(vec![
            create_entry_step(request.parent, &request.name, None, Some(target)),
            self.plan_cloned_inode(change, request),
        ])
    }

    fn plan_link(
        &self,
        change: &NamespaceChange,
        request: &CreateLink,
    ) -> Result<Vec<Step>, Refusal> {
        let existing = self.read_entry(request.parent, &request.name)?;
        check_condition(existing.is_none(), FileError::AlreadyExists)?;
        // The kind of another shard's inode is unknown until its vote, and unused until the commit.
        let remote = change
            .participants
            .first()
            .and_then(|found| found.vote.linked_attributes);
        let attributes = remote.or(self.inodes.get_attributes(request.inode).ok());
        let kind = attributes.map_or(FileKind::Regular, |attributes| attributes.kind);
        let target = EntryTarget {
            inode: request.inode,
            kind,
        };
        Ok(vec![
            create_entry_step(request.parent, &request.name, None, Some(target)),
            Step::AddLink(request.inode),
        ])
    }

    fn plan_remove(
        &self,
        change: &NamespaceChange,
        request: &RemoveEntry,
    ) -> Result<Vec<Step>, Refusal> {
        let victim = self
            .read_entry(request.parent, &request.name)?
            .ok_or(FileError::NotFound)?;
        check_victim_kind(victim, request.is_directory)?;
        let mut steps = vec![create_entry_step(
            request.parent,
            &request.name,
            Some(victim),
            None,
        )];
        steps.extend(list_removal_steps(
            change,
            request.parent,
            &request.name,
            victim,
        ));
        Ok(steps)
    }

    fn plan_restore(&self, request: &RestoreEntry) -> Result<Vec<Step>, Refusal> {
        let existing = self.read_entry(request.parent, &request.name)?;
        check_condition(existing.is_none(), FileError::AlreadyExists)?;
        let entry = self.trash.find_entry(request.parent, request.time_ns);
        let target = entry.ok_or(FileError::NotFound)?.target();
        let mut steps = vec![create_entry_step(
            request.parent,
            &request.name,
            None,
            Some(target),
        )];
        steps.extend((request.options).map(|options| Step::AdjustRestore(target.inode, options)));
        steps.push(Step::RestoreLink {
            inode: target.inode,
            tree: self.inodes.usage.get_tree(request.parent),
        });
        Ok(steps)
    }

    fn plan_rename(
        &self,
        change: &NamespaceChange,
        request: &RenameEntry,
    ) -> Result<Vec<Step>, Refusal> {
        let RenameEntry {
            source_parent,
            source_name,
            target_parent,
            target_name,
            mode,
        } = request;
        validate_name(target_name)?;
        let source = self
            .read_entry(*source_parent, source_name)?
            .ok_or(FileError::NotFound)?;
        let target = match change.observed_entries {
            _ if target_parent.shard() == self.shard => {
                self.read_entry(*target_parent, target_name)?
            }
            Some((observed_source, target)) if observed_source == source => target,
            _ => return Err(Refusal::Outdated),
        };
        let is_exchange = *mode == RenameMode::Exchange;
        check_condition(
            target.is_none() || *mode != RenameMode::NoReplace,
            FileError::AlreadyExists,
        )?;
        check_condition(target.is_some() || !is_exchange, FileError::NotFound)?;
        if target == Some(source) {
            // This changes nothing, but confirms the target that was read from another shard.
            return Ok(vec![create_entry_step(
                *target_parent,
                target_name,
                target,
                target,
            )]);
        }
        let exchanged = target.filter(|_| is_exchange);
        let mut steps = vec![
            create_entry_step(*source_parent, source_name, Some(source), exchanged),
            create_entry_step(*target_parent, target_name, target, Some(source)),
        ];
        if let Some(victim) = target.filter(|_| !is_exchange) {
            check_victim_kind(victim, source.kind == FileKind::Directory)?;
            steps.extend(list_removal_steps(
                change,
                *target_parent,
                target_name,
                victim,
            ));
        }
        let mut directory_moves = Vec::new();
        for (moved, parent) in [(Some(source), *target_parent), (exchanged, *source_parent)] {
            let Some(EntryTarget { inode, .. }) = moved else {
                continue;
            };
            let new_parent =
                (is_directory(moved) && source_parent != target_parent).then_some(parent);
            directory_moves.extend(new_parent.map(|parent| (inode, parent)));
            steps.push(Step::MoveInode {
                inode,
                new_parent,
                tree: self.inodes.usage.get_tree(*source_parent),
            });
        }
        if !directory_moves.is_empty() {
            steps.push(Step::LockTopology(directory_moves));
        }
        Ok(steps)
    }

    /// Applies the local steps, and thereby decides the transaction if there is one.
    pub(super) fn change_namespace(
        &mut self,
        context: Context,
        change: &NamespaceChange,
    ) -> Result<RequestResult, Refusal> {
        let plan = self.plan_operation(change)?;
        let is_full = match change.operation {
            // Only the entry is on this shard.
            Operation::Create(_) | Operation::Clone(_) if !plan.prepared_steps.is_empty() => {
                context.is_memory_exhausted
            }
            Operation::Create(_)
            | Operation::Clone(_)
            | Operation::Link(_)
            | Operation::Restore(_) => context.is_at_memory_cap,
            Operation::Rename(ref request) => {
                self.rules_version >= RulesVersion::V3
                    && context.is_memory_exhausted
                    && request.target_name.len() > request.source_name.len()
            }
            Operation::Remove(_) => false,
        };
        if is_full && change.is_placed_below_cap {
            return Err(Refusal::Outdated);
        }
        check_condition(!is_full, FileError::NoSpace)?;
        let prepared = change
            .participants
            .iter()
            .map(|found| (&found.shard, &found.steps));
        if !prepared.eq(&plan.prepared_steps)
            || !plan
                .lease_keys
                .iter()
                .all(|key| change.expired_leases.contains(key))
        {
            return Err(Refusal::Outdated);
        }
        self.check_tree_boundary(change, &plan)?;
        self.inodes.check_inode_quotas(
            context,
            self.rules_version,
            &plan.local_steps,
            |account| self.has_inode_allotment(account),
        )?;
        if change.reserved_inode.is_none()
            && (plan.local_steps.iter()).any(|step| step.find_new_inode().is_some())
        {
            self.last_sequence += 1;
        }
        self.create_clones(&plan.local_steps);
        self.revive_restored_inodes(&plan.local_steps);
        let sequence = (change.reserved_inode).map_or(self.last_sequence, InodeId::sequence);
        let restored_time = match &change.operation {
            Operation::Restore(request) => self
                .directories
                .find_restored_time(&self.inodes, request.parent),
            _ => None,
        };
        self.apply_steps(&plan.local_steps, sequence, context.time);
        self.record_coordinated_links(change, &plan.local_steps, context.time);
        if !change.participants.is_empty() {
            self.link_log.record_applied_transaction(
                self.rules_version,
                change.transaction,
                &plan.local_steps,
            );
            let votes = change
                .participants
                .iter()
                .map(|found| (found.shard, found.vote.intent_sequence));
            self.intents
                .insert_decision(change.transaction, votes.collect());
        }
        Ok(match &change.operation {
            Operation::Create(request) => {
                let entry =
                    self.describe_new_entry(change, &plan, request.parent, &request.name)?;
                let handle = request
                    .handle_sequence
                    .map(|sequence| (sequence, entry.attributes.inode));
                RequestResult {
                    handle,
                    ..self.encode_new_entry(&entry)
                }
            }
            Operation::Link(request) => self.encode_new_entry(&self.describe_new_entry(
                change,
                &plan,
                request.parent,
                &request.name,
            )?),
            Operation::Remove(request) => {
                if change
                    .participants
                    .iter()
                    .any(|found| found.vote.is_young_directory_removed)
                {
                    self.directories.record_young_directory(
                        &self.inodes,
                        request.parent,
                        context.time,
                    );
                }
                RequestResult::new(&self.inodes.get_attributes(request.parent)?)
            }
            Operation::Clone(request) => {
                RequestResult::new(&self.inodes.get_attributes(request.parent)?)
            }
            Operation::Restore(request) => {
                self.trash.remove_entry(request.parent, request.time_ns);
                if let Some(time_ns) = restored_time {
                    (self.directories).set_restored_time(&mut self.inodes, request.parent, time_ns);
                }
                RequestResult::new(&())
            }
            Operation::Rename(request) => {
                RequestResult::new(&self.inodes.get_attributes(request.source_parent)?)
            }
        })
    }

    fn encode_new_entry(&self, entry: &CreatedEntry) -> RequestResult {
        if self.rules_version == RulesVersion::V1 {
            return RequestResult::new(&(
                entry.attributes,
                entry.lifetime,
                entry.parent_attributes,
            ));
        }
        RequestResult::new(entry)
    }

    fn describe_new_entry(
        &self,
        change: &NamespaceChange,
        plan: &Plan,
        parent: InodeId,
        name: &[u8],
    ) -> Result<CreatedEntry, FileError> {
        let inode = if name.is_empty() {
            find_remote_inode(change).unwrap_or(InodeId::new(self.shard, self.last_sequence))
        } else {
            self.find_entry(parent, name)?
                .ok_or(FileError::NotFound)?
                .inode
        };
        let attributes = match plan.prepared_steps.values().flatten().next() {
            None => self.inodes.get_attributes(inode)?,
            Some(Step::CreateInode(template)) => {
                Inode::new(template).to_attributes(inode, &list_inherited_xattrs(template))
            }
            Some(_) => change.participants[0]
                .vote
                .linked_attributes
                .ok_or(FileError::StaleInode)?,
        };
        Ok(CreatedEntry {
            attributes,
            lifetime: self
                .directories
                .infer_lifetime(&self.inodes, parent, change.creation_time),
            parent_attributes: self.inodes.get_attributes(parent)?,
            allowed_bytes: (self.rules_version < RulesVersion::V7)
                .then(|| {
                    self.inodes.usage.find_allowance(
                        self.rules_version,
                        attributes.uid,
                        self.inodes.usage.get_tree(parent),
                    )
                })
                .flatten()
                .map(|allowance| allowance.bytes),
        })
    }

    /// Records a new link on this shard to a file of another one. `steps` are those of `change`.
    fn record_coordinated_links(
        &mut self,
        change: &NamespaceChange,
        steps: &[Step],
        time: Timestamp,
    ) {
        for inode in steps.iter().filter_map(find_linked_file) {
            let peer = match &change.operation {
                Operation::Link(_) | Operation::Restore(_) => inode.shard(),
                // An exchange moves the target's file to this shard.
                Operation::Rename(request) => request.target_parent.shard(),
                Operation::Create(_) | Operation::Clone(_) | Operation::Remove(_) => return,
            };
            self.link_log.record_link_change(
                self.rules_version,
                change.transaction,
                inode,
                peer,
                time,
            );
        }
    }

    /// Fails if `change` renames or links from one tree to another.
    fn check_tree_boundary(&self, change: &NamespaceChange, plan: &Plan) -> Result<(), Refusal> {
        let tree = match &change.operation {
            Operation::Link(request) => self.inodes.usage.get_tree(request.parent),
            Operation::Rename(request) => self.inodes.usage.get_tree(request.source_parent),
            _ => return Ok(()),
        };
        let remote_trees = change
            .participants
            .iter()
            .flat_map(|found| &found.vote.trees);
        let mut trees = self
            .inodes
            .usage
            .list_step_trees(&plan.local_steps)
            .chain(remote_trees.copied());
        let is_unscanned = |tree| change.last_scanned_tree.is_some_and(|last| tree > last);
        match trees.find(|other| !self.quota_table().is_same_tree(tree, *other)) {
            None => Ok(()),
            Some(other) if is_unscanned(tree.max(other)) => Err(Refusal::UnscannedTree),
            Some(_) => Err(FileError::CrossesQuotaTrees.into()),
        }
    }
}
