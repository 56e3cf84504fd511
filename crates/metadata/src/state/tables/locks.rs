//! Advisory locks. One owner's ranges of one lock type never overlap.

use std::sync::Arc;

use imbl::OrdMap;
use shinglefs_protocol::file::{Attributes, FileLock, LockMode, SetLock};
use shinglefs_protocol::{FileError, InodeId, SessionId};

use super::inodes::InodeTable;
use super::row_sizes::TABLE_ROW_BYTES;
use super::sessions::SessionTable;
use crate::state::context::{Context, check_condition};

const MAX_LOCK_COUNT_PER_INODE: usize = 8192;
/// The estimated memory of one lock.
const LOCK_BYTES: u64 = 40;

pub type HeldLock = (SessionId, FileLock);
type LocksByInode = OrdMap<InodeId, Arc<Vec<HeldLock>>>;

fn is_same_owner((session, lock): &HeldLock, (other_session, other): &HeldLock) -> bool {
    (session, lock.owner, lock.is_flock) == (other_session, other.owner, other.is_flock)
}

fn is_overlapping(lock: &FileLock, other: &FileLock) -> bool {
    lock.first_offset <= other.last_offset && other.first_offset <= lock.last_offset
}

pub fn is_conflicting(held: &HeldLock, requested: &HeldLock) -> bool {
    requested.1.mode != LockMode::Unlocked
        && held.1.is_flock == requested.1.is_flock
        && !is_same_owner(held, requested)
        && is_overlapping(&held.1, &requested.1)
        && (held.1.mode == LockMode::Exclusive || requested.1.mode == LockMode::Exclusive)
}

#[derive(Clone, Default)]
pub struct LockTable {
    locks: LocksByInode,
    /// The waiters, as a leader last committed them.
    lock_queues: LocksByInode,
    /// Derived: the memory of the lists in `locks`.
    variable_bytes: u64,
}

impl LockTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.locks.len() as u64 * TABLE_ROW_BYTES + self.variable_bytes
    }

    /// Returns the locks and the waiters.
    pub fn into_rows(self) -> (LocksByInode, LocksByInode) {
        (self.locks, self.lock_queues)
    }

    pub fn restore_queue(&mut self, inode: InodeId, waiters: Arc<Vec<HeldLock>>) {
        self.lock_queues.insert(inode, waiters);
    }

    fn list_locks(&self, inode: InodeId) -> &[HeldLock] {
        self.locks.get(&inode).map_or(&[], |locks| locks)
    }

    /// Lists the locks of `inode`, or else of all inodes.
    pub fn list_held_locks(
        &self,
        inode: Option<InodeId>,
    ) -> impl Iterator<Item = (InodeId, HeldLock)> {
        let inodes = inode.unwrap_or_default()..=inode.unwrap_or(InodeId(u64::MAX));
        (self.locks.range(inodes))
            .flat_map(|(&inode, locks)| locks.iter().map(move |&lock| (inode, lock)))
    }

    pub fn find_lock_conflict(
        &self,
        session: SessionId,
        inode: InodeId,
        lock: FileLock,
    ) -> Option<FileLock> {
        let mut locks = self.list_locks(inode).iter();
        let conflict = locks.find(|held| is_conflicting(held, &(session, lock)));
        conflict.map(|held| held.1)
    }

    pub fn store_locks(&mut self, inode: InodeId, locks: Vec<HeldLock>) {
        self.variable_bytes -= self.list_locks(inode).len() as u64 * LOCK_BYTES;
        self.variable_bytes += locks.len() as u64 * LOCK_BYTES;
        if locks.is_empty() {
            self.locks.remove(&inode);
        } else {
            self.locks.insert(inode, Arc::new(locks));
        }
    }

    pub fn lock_queues(&self) -> &LocksByInode {
        &self.lock_queues
    }

    pub fn store_lock_queues(&mut self, queues: Vec<(InodeId, Vec<HeldLock>)>) {
        for (inode, waiters) in queues {
            if waiters.is_empty() {
                self.lock_queues.remove(&inode);
            } else {
                self.lock_queues.insert(inode, Arc::new(waiters));
            }
        }
    }

    pub fn set_lock(
        &mut self,
        inodes: &InodeTable,
        context: Context,
        session: SessionId,
        SetLock { inode, mut lock }: SetLock,
    ) -> Result<Option<Attributes>, FileError> {
        check_condition(
            lock.first_offset <= lock.last_offset,
            FileError::InvalidArgument,
        )?;
        if lock.mode != LockMode::Unlocked {
            inodes.get_inode(inode)?;
            check_condition(!context.is_memory_exhausted, FileError::NoSpace)?;
        }
        let conflict = self.find_lock_conflict(session, inode, lock);
        check_condition(conflict.is_none(), FileError::LockConflict)?;
        let mut locks = Vec::new();
        for &(holder, held) in self.list_locks(inode) {
            let is_own = is_same_owner(&(holder, held), &(session, lock));
            let is_adjacent = held.first_offset <= lock.last_offset.saturating_add(1)
                && lock.first_offset <= held.last_offset.saturating_add(1);
            if is_own && is_adjacent && held.mode == lock.mode {
                lock.first_offset = lock.first_offset.min(held.first_offset);
                lock.last_offset = lock.last_offset.max(held.last_offset);
            } else if is_own && is_overlapping(&held, &lock) {
                if held.first_offset < lock.first_offset {
                    locks.push((
                        holder,
                        FileLock {
                            last_offset: lock.first_offset - 1,
                            ..held
                        },
                    ));
                }
                if held.last_offset > lock.last_offset {
                    locks.push((
                        holder,
                        FileLock {
                            first_offset: lock.last_offset + 1,
                            ..held
                        },
                    ));
                }
            } else {
                locks.push((holder, held));
            }
        }
        if lock.mode != LockMode::Unlocked {
            locks.push((session, lock));
        }
        check_condition(locks.len() <= MAX_LOCK_COUNT_PER_INODE, FileError::NoSpace)?;
        self.store_locks(inode, locks);
        Ok(inodes.get_attributes(inode).ok())
    }

    /// Gives the locks of `old_sessions` to `session`.
    pub fn transfer_locks(&mut self, old_sessions: &[SessionId], session: SessionId) {
        for (inode, locks) in self.locks.clone() {
            let is_old = |held: &HeldLock| old_sessions.contains(&held.0);
            if locks.iter().any(is_old) {
                let transfer = |held: &HeldLock| {
                    if is_old(held) {
                        (session, held.1)
                    } else {
                        *held
                    }
                };
                self.store_locks(inode, locks.iter().map(transfer).collect());
            }
        }
    }

    /// Releases the locks of all sessions that no longer exist.
    pub fn release_abandoned_locks(&mut self, sessions: &SessionTable) {
        for (inode, locks) in self.locks.clone() {
            let is_live = |held: &HeldLock| sessions.has_session(held.0);
            if !locks.iter().all(is_live) {
                let remaining = locks.iter().copied().filter(is_live).collect();
                self.store_locks(inode, remaining);
            }
        }
    }
}
