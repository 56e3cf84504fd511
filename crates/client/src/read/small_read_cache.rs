//! The results of recent small reads of files that are open for writing.
//!
//! Such files bypass the kernel's page cache, and a database reads its pages again after each change
//! by another process. Bytes are addressed by their position in a stripe, so they are never stale.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shinglefs_protocol::segment::{Extent, StripeAddress};

pub const MAX_SMALL_READ_BYTES: u64 = 16 * 1024;
/// Charged for each entry, to bound the bookkeeping of tiny reads.
const ENTRY_OVERHEAD_BYTES: usize = 128;

type Key = (StripeAddress, u32, u32);

/// Evicts in two generations: a hit moves its entry to the young one, and the old one is dropped
/// when the young one has half of the budget.
#[derive(Default)]
pub struct SmallReadCache {
    budget_bytes: usize,
    young_bytes: usize,
    young: FxHashMap<Key, Bytes>,
    old: FxHashMap<Key, Bytes>,
}

fn get_key(extent: &Extent) -> Key {
    (extent.stripe, extent.stripe_offset, extent.length_bytes)
}

impl SmallReadCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            ..Self::default()
        }
    }

    pub fn find_data(&mut self, extent: &Extent) -> Option<Bytes> {
        let key = get_key(extent);
        if let Some(data) = self.old.remove(&key) {
            self.insert_data(extent, data);
        }
        self.young.get(&key).cloned()
    }

    pub fn insert_data(&mut self, extent: &Extent, data: Bytes) {
        let charged_bytes = data.len() + ENTRY_OVERHEAD_BYTES;
        if self.young_bytes + charged_bytes > self.budget_bytes / 2 {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += charged_bytes;
        self.young.insert(get_key(extent), data);
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::SegmentId;

    use super::*;

    #[test]
    fn entry_survives_only_while_it_is_used() {
        let create_extent = |stripe_offset| Extent {
            file_offset: 0,
            length_bytes: 1,
            stripe: StripeAddress {
                segment: SegmentId(1),
                first_block: 0,
                cell_block_count: 1,
            },
            stripe_offset,
        };
        let mut cache = SmallReadCache::new(8 * ENTRY_OVERHEAD_BYTES);
        for offset in 0..20 {
            cache.insert_data(&create_extent(offset), vec![offset as u8].into());
            assert_eq!(cache.find_data(&create_extent(0)), Some(vec![0].into()));
        }
        let actual = [1, 19].map(|offset| cache.find_data(&create_extent(offset)));
        assert_eq!(actual, [None, Some(vec![19].into())]);
    }
}
