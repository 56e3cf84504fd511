//! The leases that a command must recall.
//!
//! Invariant: they do not depend on the commands that are applied first.
//! - A file's attributes are leased only together with its only entry, so a change of a file names a
//!   leased key.
//! - The state machine refuses a change of any directory that the command does not list.

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::lease::CacheKey;
use shinglefs_protocol::maintenance::NamespaceRepair;
use shinglefs_protocol::session::{Mutation, WORKER_MOUNT_ID};

use super::table::ChangedKey;
use crate::state::{Action, Change, NamespaceChange, Operation, ShardState, is_directory};
use crate::transaction::{LeaseKey, Step};

/// Returns the keys that `action` may change, and the id of the mount that requested it.
pub fn list_changed_keys(action: &Action, state: &ShardState) -> (Vec<ChangedKey>, u64) {
    let mut list = KeyList {
        state,
        keys: Vec::new(),
    };
    let sender_id = match action {
        Action::Mutate(id, change) => {
            list.add_change(change);
            state.sessions.get_mount_id(id.session).unwrap_or_default()
        }
        // Once the intent is applied, it stops the grants itself, under any leader.
        Action::Prepare(request) => {
            request.steps.iter().for_each(|step| list.add_step(step));
            request.mount_id
        }
        Action::RepairNamespace(repairs) => {
            repairs.iter().for_each(|repair| list.add_repair(repair));
            list.add_seals();
            WORKER_MOUNT_ID
        }
        _ => WORKER_MOUNT_ID,
    };
    (list.keys, sender_id)
}

struct KeyList<'a> {
    state: &'a ShardState,
    keys: Vec<ChangedKey>,
}

impl KeyList<'_> {
    /// An inode that does not exist yet may become one.
    fn may_be_directory(&self, inode: InodeId) -> bool {
        !(self.state.inodes.get_attributes(inode))
            .is_ok_and(|found| found.kind != FileKind::Directory)
    }

    /// Adds keys that the request implies.
    fn add_requested(&mut self, keys: Vec<CacheKey>, is_directory: bool) {
        self.keys.extend(keys.into_iter().map(|key| ChangedKey {
            key,
            is_directory,
            is_known_to_sender: true,
        }));
    }

    /// Adds the keys of an inode that the request does not name.
    fn add_resolved(&mut self, inode: InodeId, is_directory: bool) {
        let keys = [CacheKey::for_inode(inode), CacheKey::for_listing(inode)];
        self.keys.extend(keys.map(|key| ChangedKey {
            key,
            is_directory,
            is_known_to_sender: false,
        }));
    }

    fn add_seals(&mut self) {
        self.keys.push(ChangedKey {
            key: CacheKey::SEALS,
            is_directory: true,
            is_known_to_sender: false,
        });
    }

    fn add_change(&mut self, change: &Change) {
        match change {
            Change::Namespace(change) => self.add_namespace_change(change),
            Change::SetAttributes { request, .. } => {
                self.add_requested(
                    request.list_changed_keys(),
                    self.may_be_directory(request.inode),
                );
            }
            Change::SetXattr(request) => {
                self.add_requested(
                    request.list_changed_keys(),
                    self.may_be_directory(request.inode),
                );
            }
            Change::ChangeRange(request) => self.add_requested(request.list_changed_keys(), false),
            Change::CloneRange(request) => self.add_requested(request.list_changed_keys(), false),
            Change::CommitWrites(request) => self.add_requested(request.list_changed_keys(), false),
            Change::ChangeSeals(request) => {
                for &(inode, _) in &request.inodes {
                    self.add_requested(
                        vec![CacheKey::for_inode(inode)],
                        self.may_be_directory(inode),
                    );
                }
                if !request.is_sealed {
                    self.add_seals();
                }
            }
            Change::SetLock(_)
            | Change::RelocateExtents(_)
            | Change::CreateSegment { .. }
            | Change::ResumeSegment(_)
            | Change::ReleaseSegment(_)
            | Change::RetainRequests(_)
            | Change::Fail(_) => {}
        }
    }

    fn add_namespace_change(&mut self, change: &NamespaceChange) {
        let keys = match &change.operation {
            Operation::Create(request) => request.list_changed_keys(),
            Operation::Clone(request) => request.list_changed_keys(),
            Operation::Link(request) => request.list_changed_keys(),
            Operation::Remove(request) => request.list_changed_keys(),
            Operation::Rename(request) => request.list_changed_keys(),
            Operation::Restore(request) => request.list_changed_keys(),
        };
        self.add_requested(keys, false);
        if let Operation::Restore(request) = &change.operation
            && let Some(entry) = self.state.trash.find_entry(request.parent, request.time_ns)
        {
            self.add_resolved(entry.target().inode, false);
        }
        for LeaseKey { directory, name } in &change.expired_leases {
            match name {
                Some(name) => self.add_requested(vec![CacheKey::for_entry(*directory, name)], true),
                None => self.add_resolved(*directory, true),
            }
        }
        for step in change
            .participants
            .iter()
            .flat_map(|participant| &participant.steps)
        {
            if let Step::LockTopology(moves) = step {
                moves
                    .iter()
                    .for_each(|(directory, _)| self.add_resolved(*directory, false));
            }
        }
    }

    fn add_repair(&mut self, repair: &NamespaceRepair) {
        match repair {
            NamespaceRepair::SetEntry { parent, name, .. }
            | NamespaceRepair::CreateDirectory { parent, name, .. } => {
                self.add_requested(CacheKey::list_for_change(*parent, name), true);
            }
            NamespaceRepair::SetLinks { inode, .. } => self.add_resolved(*inode, true),
            NamespaceRepair::KeepSeals { inode, .. } => self.add_resolved(*inode, false),
            NamespaceRepair::FinishRecovery => {}
        }
    }

    fn add_step(&mut self, step: &Step) {
        match step {
            Step::SetEntry {
                expected, target, ..
            } if expected == target => {}
            Step::SetEntry {
                parent,
                name,
                expected,
                ..
            } => {
                self.add_requested(
                    CacheKey::list_for_change(*parent, name),
                    is_directory(*expected),
                );
            }
            Step::AddLink(inode) => self.add_requested(vec![CacheKey::for_inode(*inode)], false),
            Step::DropLink { inode, .. } => {
                self.add_resolved(*inode, self.may_be_directory(*inode))
            }
            Step::MoveInode { inode, .. } | Step::RestoreLink { inode, .. } => {
                self.add_resolved(*inode, false)
            }
            Step::CreateInode(_)
            | Step::CloneInode(..)
            | Step::LockTopology(_)
            | Step::RequireNonEmpty(_)
            | Step::AdjustRestore(..)
            | Step::TrashEntry { .. } => {}
        }
    }
}
