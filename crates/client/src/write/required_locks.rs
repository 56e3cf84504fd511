//! Ties a file's buffered writes to the exclusive locks, on any file, that their writers have held.
//!
//! Invariant: no commit begins while such a lock is in doubt. Its loss drops the buffered writes.

use std::sync::Arc;
use std::task::Poll;

use super::FileBuffer;
use super::file_state::FileState;
use crate::ExclusiveLock;

/// The writes that are buffered while it exists depend on its lock.
#[derive(Clone)]
pub struct LockRequirement {
    lock: Arc<ExclusiveLock>,
    /// Each write in progress has a reference.
    references: Arc<()>,
}

impl FileBuffer {
    pub(crate) fn require_lock(&self, lock: Arc<ExclusiveLock>) -> LockRequirement {
        self.access_file(|file| {
            let entry = file.required_locks.entry(Arc::as_ptr(&lock).addr());
            let create_requirement = || LockRequirement {
                lock,
                references: Arc::default(),
            };
            entry.or_insert_with(create_requirement).clone()
        })
    }
}

impl FileState {
    /// Call it before a write is pushed.
    pub(super) fn remove_unused_locks(&mut self) {
        let has_writes = !self.is_clean() || self.refused_stores.check_empty().is_err();
        self.required_locks.retain(|_, requirement| {
            !requirement.lock.is_released()
                && (has_writes || Arc::strong_count(&requirement.references) > 1)
        });
    }

    /// Returns whether a commit may begin.
    pub(super) fn confirm_required_locks(&mut self) -> bool {
        let mut states =
            (self.required_locks.values()).map(|required| required.lock.poll_validity());
        match states.find(|state| *state != Poll::Ready(Ok(()))) {
            None => return true,
            Some(Poll::Ready(Err(error))) => self.fail_writes(error),
            Some(_) => {}
        }
        false
    }
}
