//! A map whose records end a fixed time after their insertion.

use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

pub struct ExpiringMap<K, V> {
    lifetime: Duration,
    records: RwLock<FxHashMap<K, (V, Instant)>>,
}

impl<K: Eq + Hash, V: Clone> ExpiringMap<K, V> {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            lifetime,
            records: RwLock::default(),
        }
    }

    pub fn insert(&self, key: K, value: V) {
        let mut records = self.records.write();
        if records.len() == records.capacity() {
            records.retain(|_, (_, time)| time.elapsed() < self.lifetime);
            let record_count = records.len();
            records.reserve(record_count);
        }
        records.insert(key, (value, Instant::now()));
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let (value, time) = self.records.read().get(key)?.clone();
        (time.elapsed() < self.lifetime).then_some(value)
    }
}
