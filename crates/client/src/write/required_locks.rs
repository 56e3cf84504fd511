//! Ties a file's buffered writes to the exclusive locks, on any file, that their writers hold before their commit.
//!
//! Invariant: no commit is sent while such a lock is in doubt. Its loss drops the buffered writes, and
//! its release follows their commit, or reports their drop.

use std::sync::Arc;
use std::task::Poll;

use shinglefs_protocol::{InodeId, Result};

use super::dropped_writes::DroppedWrites;
use super::file_state::FileState;
use super::{FileBuffer, WritePipeline};
use crate::{ExclusiveLock, LockSet, RecordStore};

/// The writes that are buffered while it exists depend on its locks, also on those that are added later.
#[derive(Clone)]
pub struct LockRequirement {
    locks: Arc<LockSet>,
    /// Each write in progress has a reference.
    references: Arc<()>,
    /// The chunks of its writes precede this one. `None` while a write may be in progress.
    end_sequence: Option<u64>,
}

impl FileBuffer {
    pub(crate) fn require_locks(&self, locks: Arc<LockSet>) -> LockRequirement {
        self.access_file(|file| {
            let entry = file.required_locks.entry(Arc::as_ptr(&locks).addr());
            let requirement = entry.or_insert_with(|| LockRequirement {
                locks,
                references: Arc::default(),
                end_sequence: None,
            });
            requirement.end_sequence = None;
            let requirement = requirement.clone();
            file.record_required_locks(&self.0.shard.context.records, self.0.inode);
            requirement
        })
    }
}

impl WritePipeline {
    /// Lists the files with buffered writes that depend on any of `locks`.
    pub(crate) fn list_dependent_files(&self, locks: &[Arc<ExclusiveLock>]) -> Vec<InodeId> {
        let is_dependent = |file: &FileState| {
            let mut sets = file.required_locks.values().map(|required| &required.locks);
            sets.any(|set| locks.iter().any(|lock| set.has_lock(lock)))
        };
        let buffers = self.shards.buffers.lock();
        Vec::from_iter(
            (buffers.values()).flat_map(|(shard, _)| shard.list_dirty_files(is_dependent)),
        )
    }

    pub(crate) fn record_required_locks(&self) {
        let buffers = self.shards.buffers.lock();
        (buffers.values()).for_each(|(shard, _)| shard.record_required_locks());
    }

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
    let mut states = (requirements.into_iter()).map(|required| required.locks.poll_validity());
    (states.find(|state| *state != Poll::Ready(Ok(())))).unwrap_or(Poll::Ready(Ok(())))
}

impl FileState {
    /// Forgets the locks of committed writes. Call it before a write is pushed.
    pub(super) fn remove_unused_locks(&mut self) {
        let (first_sequence, end_sequence) = (self.first_sequence(), self.get_end_sequence());
        // A refused store is pushed again, as a later chunk.
        let has_refused_stores = !self.refused_stores.is_empty();
        self.required_locks.retain(|_, requirement| {
            if has_refused_stores || Arc::strong_count(&requirement.references) > 1 {
                requirement.end_sequence = None;
                return true;
            }
            first_sequence < *requirement.end_sequence.get_or_insert(end_sequence)
        });
    }

    pub(super) fn record_required_locks(&mut self, store: &RecordStore, inode: InodeId) {
        let sets = self.required_locks.values().map(|required| &required.locks);
        (self.record).set_required_locks(store, inode, sets.map(|set| set.get_file_id_range()));
    }

    /// Call it before a drop is recorded.
    pub(super) fn record_dependent_drop(&mut self) {
        let sets = self.required_locks.values().map(|required| &required.locks);
        (self.dropped_writes).add_lock_file_ids(sets.flat_map(|set| set.list_file_ids()));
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
