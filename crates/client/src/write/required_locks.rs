//! Ties a file's buffered writes to the exclusive locks, on any file, that their writers have held.
//!
//! Invariant: no commit is sent while such a lock is in doubt. Its loss drops the buffered writes, and
//! its release follows their commit, or reports their drop.

use std::sync::Arc;
use std::task::Poll;

use shinglefs_protocol::Result;

use super::dropped_writes::DroppedWrites;
use super::file_state::FileState;
use super::{FileBuffer, WritePipeline};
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
        let (store, inode) = (&self.0.shard.context.records, self.0.inode);
        self.access_file(|file| {
            file.record.add_required_lock(store, inode, lock.file_id);
            let entry = file.required_locks.entry(Arc::as_ptr(&lock).addr());
            let create_requirement = || LockRequirement {
                lock,
                references: Arc::default(),
            };
            entry.or_insert_with(create_requirement).clone()
        })
    }

    fn requires_any_lock(&self, locks: &[Arc<ExclusiveLock>]) -> bool {
        self.access_file(|file| {
            (locks.iter()).any(|lock| file.required_locks.contains_key(&Arc::as_ptr(lock).addr()))
        })
    }

    /// Waits until the writes that depend on any of `locks` are committed or dropped.
    pub(crate) async fn wait_for_dependent_commits(&self, locks: &[Arc<ExclusiveLock>]) {
        if self.requires_any_lock(locks) {
            self.wait_for_commits().await;
        }
    }
}

impl WritePipeline {
    /// Fails if a file lacks writes that have depended on any of `locks`. After a check that `is_final`, those
    /// writes no longer do.
    pub(crate) async fn check_dependent_writes(
        &self,
        locks: &[Arc<ExclusiveLock>],
        is_final: bool,
    ) -> Result<()> {
        let mut result = Ok(());
        if locks.is_empty() {
            return result;
        }
        for inode in self.list_incomplete_files() {
            let has_dependency = |record: &mut DroppedWrites| {
                (locks.iter()).any(|lock| record.lock_file_ids.contains(&lock.file_id))
            };
            if self.access_dropped_writes(inode, has_dependency) != Some(true) {
                continue;
            }
            // After a failure, the file stays incomplete.
            let _ = self.refresh_dropped_writes(inode).await;
            self.access_dropped_writes(inode, |record| {
                result = result.clone().and(record.check_file());
                for lock in locks.iter().filter(|_| is_final) {
                    record.lock_file_ids.remove(&lock.file_id);
                }
            });
        }
        result
    }
}

/// Returns the state of the first lock that is not valid.
pub(super) fn poll_requirements<'a>(
    requirements: impl IntoIterator<Item = &'a LockRequirement>,
) -> Poll<Result<()>> {
    let mut states = (requirements.into_iter()).map(|required| required.lock.poll_validity());
    (states.find(|state| *state != Poll::Ready(Ok(())))).unwrap_or(Poll::Ready(Ok(())))
}

impl FileState {
    /// Call it before a write is pushed.
    pub(super) fn remove_unused_locks(&mut self) {
        let has_writes = !self.is_clean() || self.refused_stores.check_empty().is_err();
        self.required_locks.retain(|_, requirement| {
            !requirement.lock.is_released()
                && (has_writes || Arc::strong_count(&requirement.references) > 1)
        });
        let requirements = self.required_locks.values();
        (self.record).set_required_locks(requirements.map(|required| required.lock.file_id));
    }

    /// Call it before a drop is recorded.
    pub(super) fn record_dependent_drop(&mut self) {
        let locks = self.required_locks.values().map(|required| &required.lock);
        let file_ids = (locks.filter(|lock| !lock.is_released())).map(|lock| lock.file_id);
        self.dropped_writes.add_lock_file_ids(file_ids);
    }

    /// Returns whether a commit may begin.
    pub(super) fn confirm_required_locks(&mut self) -> bool {
        match poll_requirements(self.required_locks.values()) {
            Poll::Ready(Ok(())) => return true,
            Poll::Ready(Err(error)) => self.fail_writes(error),
            Poll::Pending => {}
        }
        false
    }
}
