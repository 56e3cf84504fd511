//! One asynchronous mutex per key, which exists only while it is held or awaited.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// A mutex with the number of its holders and waiters.
type CountedMutex = (Arc<tokio::sync::Mutex<()>>, usize);

pub struct KeyedMutex<K> {
    mutexes: Mutex<BTreeMap<K, CountedMutex>>,
}

impl<K> Default for KeyedMutex<K> {
    fn default() -> Self {
        Self {
            mutexes: Mutex::default(),
        }
    }
}

pub struct KeyedGuard<'a, K: Ord> {
    owner: &'a KeyedMutex<K>,
    key: K,
    guard: Option<OwnedMutexGuard<()>>,
    /// Whether another task held or awaited the key first.
    pub was_contended: bool,
}

impl<K: Ord + Clone> KeyedMutex<K> {
    pub async fn lock(&self, key: K) -> KeyedGuard<'_, K> {
        let (mutex, user_count) = {
            let mut mutexes = self.mutexes.lock();
            let entry = mutexes.entry(key.clone()).or_default();
            entry.1 += 1;
            entry.clone()
        };
        let mut guard = KeyedGuard {
            owner: self,
            key,
            guard: None,
            was_contended: user_count > 1,
        };
        guard.guard = Some(mutex.lock_owned().await);
        guard
    }
}

impl<K: Ord> Drop for KeyedGuard<'_, K> {
    fn drop(&mut self) {
        let mut mutexes = self.owner.mutexes.lock();
        let (_, user_count) = mutexes.get_mut(&self.key).expect("the guard is counted");
        *user_count -= 1;
        if *user_count == 0 {
            mutexes.remove(&self.key);
        }
    }
}
