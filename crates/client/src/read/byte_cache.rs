//! A cache of small buffers within a budget. It does no I/O.

use std::hash::Hash;

use bytes::Bytes;
use rustc_hash::FxHashMap;

/// Charged for each entry, to bound the bookkeeping of tiny buffers.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// Evicts in two generations: a hit moves its entry to the young one, and the old one is dropped
/// when the young one has half of the budget.
pub struct ByteCache<Key> {
    budget_bytes: usize,
    young_bytes: usize,
    young: FxHashMap<Key, Bytes>,
    old: FxHashMap<Key, Bytes>,
}

impl<Key: Copy + Eq + Hash> ByteCache<Key> {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            young_bytes: 0,
            young: FxHashMap::default(),
            old: FxHashMap::default(),
        }
    }

    pub fn find_data(&mut self, key: Key) -> Option<Bytes> {
        if let Some(data) = self.old.remove(&key) {
            self.insert_data(key, data);
        }
        self.young.get(&key).cloned()
    }

    pub fn insert_data(&mut self, key: Key, data: Bytes) {
        let charged_bytes = data.len() + ENTRY_OVERHEAD_BYTES;
        if self.young_bytes + charged_bytes > self.budget_bytes / 2 {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += charged_bytes;
        self.young.insert(key, data);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_survives_only_while_it_is_used() {
        let mut cache = ByteCache::new(8 * ENTRY_OVERHEAD_BYTES);
        for key in 0..20 {
            cache.insert_data(key, vec![key].into());
            assert_eq!(cache.find_data(0), Some(vec![0].into()));
        }
        let actual = [1, 19].map(|key| cache.find_data(key));
        assert_eq!(actual, [None, Some(vec![19].into())]);
    }
}
