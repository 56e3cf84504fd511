//! The exclusive locks of one holder. All files that it has written share the set, so a write costs the same
//! for any number of locks, and a later lock also covers the writes that are still buffered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use shinglefs_protocol::Result;

use super::ExclusiveLock;
use super::exclusive_locks::LockSession;

#[derive(Default)]
pub struct LockSet(Mutex<State>);

#[derive(Default)]
struct State {
    /// By handle and address. It may still have released locks.
    locks: BTreeMap<(u64, usize), Arc<ExclusiveLock>>,
    /// One of `locks` for each of their sessions.
    session_locks: BTreeMap<LockSession, Arc<ExclusiveLock>>,
    /// The length of `locks` after the last removal of all released ones.
    retained_count: usize,
}

fn get_key(lock: &Arc<ExclusiveLock>) -> (u64, usize) {
    (lock.file_id, Arc::as_ptr(lock).addr())
}

impl State {
    fn remove_released_locks(&mut self) {
        self.locks.retain(|_, lock| !lock.is_released());
        self.retained_count = self.locks.len();
        let locks = self.locks.values();
        self.session_locks = locks
            .map(|lock| (lock.get_session(), lock.clone()))
            .collect();
    }
}

impl LockSet {
    pub fn add_lock(&self, lock: &Arc<ExclusiveLock>) {
        let mut state = self.0.lock();
        if state.locks.len() > 2 * state.retained_count {
            state.remove_released_locks();
        }
        state.locks.insert(get_key(lock), lock.clone());
        state.session_locks.insert(lock.get_session(), lock.clone());
    }

    pub fn has_lock(&self, lock: &Arc<ExclusiveLock>) -> bool {
        self.0.lock().locks.contains_key(&get_key(lock))
    }

    /// Returns the state of the first lock that is not valid.
    pub fn poll_validity(&self) -> Poll<Result<()>> {
        let (mut state, valid) = (self.0.lock(), Poll::Ready(Ok(())));
        if (state.session_locks.values()).all(|lock| lock.poll_session() == valid) {
            return valid;
        }
        let mut states = state.locks.values().map(|lock| lock.poll_validity());
        states.find(|state| *state != valid).unwrap_or_else(|| {
            state.remove_released_locks();
            valid
        })
    }

    /// Lists the handles of the locks that are not released.
    pub(crate) fn list_file_ids(&self) -> Vec<u64> {
        let locks = &self.0.lock().locks;
        let locks = locks.values().filter(|lock| !lock.is_released());
        locks.map(|lock| lock.file_id).collect()
    }

    /// Returns the smallest range with all of [`Self::list_file_ids`].
    pub(crate) fn get_file_id_range(&self) -> Range<u64> {
        let state = &mut *self.0.lock();
        while let Some(first) = (state.locks.first_entry()).filter(|lock| lock.get().is_released())
        {
            first.remove();
        }
        while let Some(last) = (state.locks.last_entry()).filter(|lock| lock.get().is_released()) {
            last.remove();
        }
        match state
            .locks
            .first_key_value()
            .zip(state.locks.last_key_value())
        {
            Some(((first, _), (last, _))) => first.0..last.0 + 1,
            None => {
                // A released lock would keep the deadlines of all mutations.
                state.remove_released_locks();
                0..0
            }
        }
    }
}
