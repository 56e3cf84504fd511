//! Short leases on the name and the attributes of a file that has one link.
//!
//! They let a mount answer the rest of a system call from its lookup or create; see
//! `journal/small-operations.md`.
//!
//! Invariants:
//! - A command is proposed only after the leases of other mounts on its keys have expired, and those
//!   keys are not granted again until it is applied. A new leader assumes that all keys are leased.
//! - Every change to a leased file names its inode or its only entry, so a command's keys do not
//!   depend on the state to which it is applied.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};
use shinglefs_protocol::file::{
    Attributes, CreateLeasedFile, CreatedEntry, CreatedFile, FILE_LEASE_DURATION, FileKind,
    FileLease, LookUp, LookUpResponse,
};
use shinglefs_protocol::session::SessionRequest;
use shinglefs_protocol::{InodeId, Result, SessionId};
use tokio::time::Instant;

use super::leases::Lease;
use super::{ShardLeader, SoftState};
use crate::state::{Action, Change, Operation, ReadScope, ShardState};
use crate::transaction::Step;

/// The leader's view of a lease. The margin covers a mount whose clock runs 2% slower.
const LEASE_DURATION: Duration = FILE_LEASE_DURATION.saturating_add(Duration::from_micros(200));
/// A key is not granted for this long after another mount's change, so that mounts that share a
/// file wait only for their first change.
const CONTENTION_DURATION: Duration = Duration::from_millis(100);
const MIN_PURGED_RECORD_COUNT: usize = 1024;
const MAX_RECORD_COUNT: usize = 1 << 18;
/// The largest file whose lease includes a handle and the extents.
const MAX_OPENED_FILE_BYTES: u64 = 1 << 20;

/// The hash of an inode or an entry. A collision causes a wait or a refusal, and nothing worse.
type Key = u64;

fn get_inode_key(inode: InodeId) -> Key {
    FxBuildHasher.hash_one(inode)
}

fn get_entry_key(parent: InodeId, name: &Bytes) -> Key {
    FxBuildHasher.hash_one((parent, name))
}

fn list_change_keys(change: &Change) -> Vec<Key> {
    match change {
        Change::Namespace(change) => match &change.operation {
            Operation::Create(request) => vec![get_entry_key(request.parent, &request.name)],
            Operation::Link(request) => vec![get_inode_key(request.inode)],
            Operation::Remove(request) => vec![get_entry_key(request.parent, &request.name)],
            Operation::Rename(request) => vec![
                get_entry_key(request.source_parent, &request.source_name),
                get_entry_key(request.target_parent, &request.target_name),
            ],
        },
        Change::SetAttributes { request, .. } => vec![get_inode_key(request.inode)],
        Change::ChangeRange(request) => vec![get_inode_key(request.inode)],
        Change::SetXattr(request) => vec![get_inode_key(request.inode)],
        Change::CommitWrites(request) => (request.updates.iter())
            .map(|update| get_inode_key(update.inode))
            .collect(),
        Change::SetLock(_)
        | Change::RelocateExtents(_)
        | Change::CreateSegment { .. }
        | Change::ResumeSegment(_)
        | Change::ReleaseSegment(_)
        | Change::Fail(_) => Vec::new(),
    }
}

fn find_step_key(step: &Step) -> Option<Key> {
    match step {
        Step::SetEntry {
            expected, target, ..
        } if expected == target => None,
        Step::SetEntry { parent, name, .. } => Some(get_entry_key(*parent, name)),
        Step::AddLink(inode) | Step::DropLink { inode, .. } | Step::MoveInode { inode, .. } => {
            Some(get_inode_key(*inode))
        }
        Step::CreateInode(_) | Step::LockTopology(_) | Step::RequireNonEmpty(_) => None,
    }
}

struct Record {
    /// The number of commands that wait or are in flight.
    block_count: u32,
    lease: Lease,
    /// Expires `CONTENTION_DURATION` after each mount's latest change.
    contention: Lease,
}

pub struct FileLeaseTable {
    records: FxHashMap<Key, Record>,
    /// The record count at which expired records are removed next.
    purge_count: usize,
    inherited_expiry: Instant,
}

impl FileLeaseTable {
    pub fn new() -> Self {
        Self {
            records: FxHashMap::default(),
            purge_count: MIN_PURGED_RECORD_COUNT,
            inherited_expiry: Instant::now() + LEASE_DURATION,
        }
    }

    fn get_or_insert_record(&mut self, key: Key, now: Instant) -> &mut Record {
        if self.records.len() >= self.purge_count {
            self.records.retain(|_, record| {
                record.block_count > 0
                    || !record.lease.is_expired(now)
                    || !record.contention.is_expired(now)
            });
            self.purge_count = MIN_PURGED_RECORD_COUNT.max(2 * self.records.len());
        }
        self.records.entry(key).or_insert(Record {
            block_count: 0,
            lease: Lease::new(now),
            contention: Lease::new(now),
        })
    }

    /// Grants all of `keys` or none.
    fn grant_lease(&mut self, keys: [Key; 2], mount_id: u64) -> bool {
        let now = Instant::now();
        let is_granted = keys.iter().all(|key| {
            let record = self.get_or_insert_record(*key, now);
            record.block_count == 0 && record.contention.get_other_expiry(mount_id) <= now
        }) && self.records.len() < MAX_RECORD_COUNT;
        if is_granted {
            for key in keys {
                (self.get_or_insert_record(key, now).lease)
                    .extend_lease(mount_id, now + LEASE_DURATION);
            }
        }
        is_granted
    }

    /// Stops grants of `keys`, and returns when the leases of mounts other than `mount_id` end.
    fn block_keys(&mut self, keys: &[Key], mount_id: u64) -> Instant {
        let (now, mut expiry) = (Instant::now(), self.inherited_expiry);
        for key in keys {
            let record = self.get_or_insert_record(*key, now);
            record.block_count += 1;
            expiry = expiry.max(record.lease.get_other_expiry(mount_id));
        }
        expiry
    }

    fn unblock_keys(&mut self, keys: &[Key], mount_id: u64) {
        let expiry = Instant::now() + CONTENTION_DURATION;
        for key in keys {
            let record = self.records.get_mut(key).expect("a blocked key is kept");
            record.block_count -= 1;
            record.contention.extend_lease(mount_id, expiry);
        }
    }
}

/// Stops the grants of a command's keys while it exists.
pub(super) struct FileLeaseBlock<'a> {
    leader: &'a ShardLeader,
    keys: Vec<Key>,
    mount_id: u64,
}

impl Drop for FileLeaseBlock<'_> {
    fn drop(&mut self) {
        let file_leases = &mut self.leader.soft_state.lock().file_leases;
        file_leases.unblock_keys(&self.keys, self.mount_id);
    }
}

/// Returns whether it leased the entry and its file, whose `attributes` are those in `state`.
fn try_lease_file(
    soft: &mut SoftState,
    state: &ShardState,
    session: SessionId,
    (parent, name): (InodeId, &Bytes),
    attributes: &Attributes,
) -> bool {
    let keys = [get_entry_key(parent, name), get_inode_key(attributes.inode)];
    attributes.link_count == 1
        && !state.is_blocked(ReadScope::Entry(parent, name), u64::MAX)
        && (state.get_mount_id(session))
            .is_ok_and(|mount_id| soft.file_leases.grant_lease(keys, mount_id))
}

/// Leases the file that `response` describes, which the caller has just read from `state`.
pub(super) fn grant_file_lease(
    soft: &mut SoftState,
    state: &ShardState,
    request: &LookUp,
    response: &LookUpResponse,
) -> Option<FileLease> {
    let attributes = response.attributes?;
    let (inode, location) = (attributes.inode, (request.parent, &request.name));
    if !try_lease_file(soft, state, request.session, location, &attributes) {
        return None;
    }
    let is_small =
        attributes.kind == FileKind::Regular && attributes.size_bytes <= MAX_OPENED_FILE_BYTES;
    let page = (request.handle_sequence.filter(|_| is_small)).and_then(|sequence| {
        soft.handles.add_handle(request.session, sequence, inode);
        state.read_extent_page(inode, 0).ok()
    });
    Some(FileLease { page })
}

impl ShardLeader {
    /// The lease answers the attribute query that the kernel sends after every create.
    pub(crate) async fn create_leased_file(
        self: Arc<Self>,
        SessionRequest { id, mutation }: SessionRequest<CreateLeasedFile>,
    ) -> Result<CreatedFile> {
        let (parent, name) = (mutation.0.parent, mutation.0.name.clone());
        let execution = (self.clone()).change_namespace(id, Operation::Create(mutation.0));
        let entry: CreatedEntry = self.execute_mutation(id, execution).await?;
        let (attributes, inode) = (entry.attributes, entry.attributes.inode);
        // The mount counts the lease from before this commit, and so from before any later term.
        let is_leased = self.read_settled(|soft, state| {
            Ok(state.get_attributes(inode)? == attributes
                && (state.find_entry(parent, &name)?).is_some_and(|target| target.inode == inode)
                && !state.is_blocked(ReadScope::Inode(inode), u64::MAX)
                && try_lease_file(soft, state, id.session, (parent, &name), &attributes))
        });
        Ok(CreatedFile {
            entry,
            is_leased: is_leased == Ok(true),
        })
    }

    /// Waits until `action` may be proposed. Keep the result until `action` is applied.
    pub(super) async fn wait_for_file_leases(&self, action: &Action) -> Option<FileLeaseBlock<'_>> {
        let (keys, mount_id) = match action {
            Action::Mutate(id, change) => {
                let mount_id = self.group.read(|state| state.get_mount_id(id.session));
                (list_change_keys(change), mount_id.unwrap_or_default())
            }
            // Once the intent is applied, it stops the grants itself.
            Action::Prepare(request) => (
                request.steps.iter().filter_map(find_step_key).collect(),
                request.mount_id,
            ),
            _ => return None,
        };
        if keys.is_empty() {
            return None;
        }
        let expiry = self
            .soft_state
            .lock()
            .file_leases
            .block_keys(&keys, mount_id);
        let block = FileLeaseBlock {
            leader: self,
            keys,
            mount_id,
        };
        // A timer would round an expired deadline up to its next tick.
        if expiry > Instant::now() {
            tokio::time::sleep_until(expiry).await;
        }
        Some(block)
    }
}
