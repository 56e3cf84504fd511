//! Records the locks of each inode, and reconciles those of a predecessor with what its shards have.
//!
//! Invariant: a record is a lower bound. It follows an acquisition, and precedes a release or a downgrade.
//! So a recorded lock that the shard lacks has been lost, and one without a record is not needed.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::{FileLock, LockMode, SetLock};
use shinglefs_protocol::{InodeId, SessionId, ShardId};
use shinglefs_session::SessionReplacement;
use tokio_util::sync::CancellationToken;

use super::exclusive_locks::LockSession;
use super::state::HeldLocks;
use super::{ExclusiveLock, create_range_request};
use crate::Client;
use crate::open_inodes::OpenInode;
use crate::takeover::description::FileDescription;
use crate::takeover::records::{COUNTER_COUNT, Record, RecordKind, RecordValue};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordedLocks {
    inode: InodeId,
    session: SessionId,
    /// Each with the handle through which it was last set.
    locks: Vec<(FileLock, u64)>,
}

impl RecordValue for RecordedLocks {
    const KIND: RecordKind = RecordKind::Locks;
}

impl HeldLocks {
    fn from_locks(locks: impl IntoIterator<Item = (FileLock, u64)>) -> Self {
        let mut held = Self::default();
        for (lock, file_id) in locks {
            held.apply_lock(&lock, file_id, SessionId(0));
        }
        held
    }

    fn list_locks(&self) -> impl Iterator<Item = (FileLock, u64)> {
        self.holders.iter().flat_map(|(key, ranges)| {
            (ranges.iter()).map(|(range, (mode, file_id))| {
                (create_range_request(*key, *mode, range.clone()), *file_id)
            })
        })
    }

    /// Lists what is held both before and after `request`.
    fn list_retained_locks(&self, request: &FileLock) -> Vec<(FileLock, u64)> {
        let mut retained = Self::from_locks(self.list_locks());
        let is_own =
            |lock: &FileLock| (lock.is_flock, lock.owner) == (request.is_flock, request.owner);
        for (lock, file_id) in self.list_locks().filter(|(lock, _)| is_own(lock)) {
            let overlap = FileLock {
                first_offset: lock.first_offset.max(request.first_offset),
                last_offset: lock.last_offset.min(request.last_offset),
                ..*request
            };
            if overlap.first_offset <= overlap.last_offset && request.mode != LockMode::Exclusive {
                retained.apply_lock(&overlap, file_id, SessionId(0));
            }
        }
        retained.list_locks().collect()
    }
}

impl OpenInode {
    /// Records the locks that are held whether or not the shard executes `request`.
    pub(super) fn record_locks(&self, request: Option<&FileLock>) {
        let (store, held) = (self.client.records(), &mut *self.locks.held.lock());
        let Some(session) = held.session.filter(|_| store.is_enabled()) else {
            held.record = Record::default();
            return;
        };
        let locks = match request {
            Some(request) => held.list_retained_locks(request),
            None => held.list_locks().collect(),
        };
        let inode = self.id;
        store.set_value(
            &mut held.record,
            &RecordedLocks {
                inode,
                session,
                locks,
            },
        );
    }

    /// Without an `adoption` that is still to end, `session` is final: it holds `locks`, or has lost them.
    fn restore_locks(
        &self,
        session: SessionId,
        locks: &[(FileLock, u64)],
        adoption: Option<CancellationToken>,
    ) {
        let lock_session = match adoption {
            Some(_) => LockSession::Inherited(self.id),
            None => LockSession::Known(session),
        };
        let mut held = self.locks.held.lock();
        for (lock, file_id) in locks {
            held.apply_lock(lock, *file_id, session);
            held.update_exclusive_locks(lock, *file_id, || {
                let sessions = self.client.state.sessions.clone();
                ExclusiveLock::new(sessions, self.id, lock_session, *file_id)
            });
        }
        self.buffer.require_session(held.session);
        (held.exclusive_locks.values()).for_each(|lock| lock.set_session(lock_session));
        let finished_adoption = std::mem::replace(&mut held.adoption, adoption);
        drop(held);
        self.record_locks(None);
        finished_adoption.inspect(CancellationToken::cancel);
    }

    /// Waits until it is known whether the inherited locks of this inode are lost.
    pub(super) async fn wait_for_adoption(&self) {
        let adoption = self.locks.held.lock().adoption.clone();
        if let Some(adoption) = adoption {
            Box::pin(adoption.cancelled()).await;
        }
    }
}

pub(crate) struct InheritedLocks {
    records: BTreeMap<InodeId, RecordedLocks>,
    open_file_ids: BTreeSet<u64>,
}

/// Returns the requests that reduce the shard's `actual` locks to `expected`, or `None` if it lacks any.
fn list_corrections(actual: &[FileLock], expected: &[(FileLock, u64)]) -> Option<Vec<FileLock>> {
    let actual_locks = HeldLocks::from_locks(actual.iter().map(|lock| (*lock, 0)));
    // Nothing undoes a request that adds nothing.
    let is_held = |(lock, _): &(FileLock, u64)| actual_locks.list_undo_requests(lock).is_empty();
    let expected_locks = HeldLocks::from_locks(expected.iter().copied());
    let corrections = (actual.iter()).flat_map(|lock| expected_locks.list_undo_requests(lock));
    (expected.iter().all(is_held)).then(|| corrections.map(|(lock, _)| lock).collect())
}

impl InheritedLocks {
    pub fn new(
        records: Vec<(RecordedLocks, [u64; COUNTER_COUNT])>,
        files: &[FileDescription],
    ) -> Self {
        Self {
            records: (records.into_iter())
                .map(|(record, _)| (record.inode, record))
                .collect(),
            open_file_ids: files.iter().map(|file| file.id).collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Lists the handles through which exclusive locks have been set.
    pub fn list_exclusive_file_ids(&self) -> BTreeSet<u64> {
        let locks = self.records.values().flat_map(|record| &record.locks);
        (locks.filter(|(lock, _)| lock.mode == LockMode::Exclusive))
            .map(|(_, file_id)| *file_id)
            .collect()
    }

    /// Gives the open inodes of `shard` their locks, or the ended session of lost ones, and releases all others.
    /// Until then, the recorded locks are unconfirmed. Lock requests on `open_inodes` wait too, because it could
    /// release what they have taken.
    pub fn adopt_locks(
        &self,
        client: Client,
        shard: ShardId,
        replacement: SessionReplacement,
        open_inodes: &BTreeSet<InodeId>,
    ) -> impl Future<Output = ()> + use<> {
        let open_inodes = open_inodes.iter().filter(|inode| inode.shard() == shard);
        let order_guards = Vec::from_iter(open_inodes.filter_map(|inode| {
            let order = client.find_open_inode(*inode)?.locks.request_order.clone();
            order.try_lock_owned().ok()
        }));
        let mut records = BTreeMap::new();
        for record in self
            .records
            .values()
            .filter(|record| record.inode.shard() == shard)
        {
            // The release of the other handles was in progress.
            let mut open_locks = record.locks.clone();
            open_locks.retain(|(_, file_id)| self.open_file_ids.contains(file_id));
            if let Some(inode) = client.find_open_inode(record.inode) {
                inode.restore_locks(record.session, &open_locks, Some(CancellationToken::new()));
                records.insert(record.inode, (inode, record.clone(), open_locks));
            }
        }
        async move {
            let (_order_guards, replaced) = (order_guards, replacement.await);
            let mut actual_locks = BTreeMap::<_, Vec<_>>::new();
            for (inode, lock) in &replaced.locks {
                actual_locks.entry(*inode).or_default().push(*lock);
            }
            let mut requests = Vec::new();
            for (id, (inode, record, open_locks)) in records {
                let actual = actual_locks.get(&id).map_or(&[][..], Vec::as_slice);
                let corrections = list_corrections(actual, &record.locks)
                    .and_then(|_| list_corrections(actual, &open_locks));
                if let Some(corrections) = corrections {
                    inode.restore_locks(replaced.session, &open_locks, None);
                    actual_locks.remove(&id);
                    requests.extend(corrections.into_iter().map(|lock| (id, lock)));
                } else {
                    tracing::error!(inode = %id, "the previous worker has lost its locks");
                    inode.restore_locks(record.session, &record.locks, None);
                }
            }
            for (inode, locks) in actual_locks {
                let mode = LockMode::Unlocked;
                requests.extend(
                    locks
                        .into_iter()
                        .map(|lock| (inode, FileLock { mode, ..lock })),
                );
            }
            let sessions = &client.state.sessions;
            let requests = (requests.into_iter())
                .map(|(inode, lock)| sessions.mutate_in(replaced.session, SetLock { inode, lock }));
            for error in join_all(requests).await.into_iter().filter_map(Result::err) {
                tracing::warn!(%shard, %error, "cannot release a lock of the previous worker");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use LockMode::{Exclusive, Shared, Unlocked};

    use super::*;

    fn create_lock(mode: LockMode, range: std::ops::RangeInclusive<u64>) -> FileLock {
        create_range_request((false, 7), mode, range)
    }

    #[test]
    fn record_precedes_a_release_and_follows_an_acquisition() {
        let held = HeldLocks::from_locks([(create_lock(Exclusive, 0..=9), 1)]);
        let list_locks = |mode| held.list_retained_locks(&create_lock(mode, 5..=19));
        assert_eq!(list_locks(Exclusive), [(create_lock(Exclusive, 0..=9), 1)]);
        let expected = [
            (create_lock(Exclusive, 0..=4), 1),
            (create_lock(Shared, 5..=9), 1),
        ];
        assert_eq!(list_locks(Shared), expected);
        assert_eq!(list_locks(Unlocked), expected[..1]);
    }

    #[test]
    fn shard_is_corrected_only_if_it_has_each_recorded_lock() {
        let recorded = [(create_lock(Shared, 0..=9), 1)];
        let correct = |mode, range| list_corrections(&[create_lock(mode, range)], &recorded);
        assert_eq!(correct(Shared, 0..=9), Some(Vec::new()));
        assert_eq!(correct(Shared, 0..=8), None);
        let expected = vec![create_lock(Shared, 0..=9), create_lock(Unlocked, 10..=19)];
        assert_eq!(correct(Exclusive, 0..=19), Some(expected));
    }
}
