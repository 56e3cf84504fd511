//! An ordered map with an O(1) clone and almost no memory overhead per item.
//!
//! `imbl::OrdMap` allocates its leaves at full capacity and leaves them half empty under sequential
//! keys. This map stores copy-on-write pages of nearly exact capacity in it instead.
//!
//! Invariant: a page's key is a lower bound of its items and exceeds all items of earlier pages.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

const MAX_PAGE_LENGTH: usize = 64;
/// A page's capacity changes in steps of this many items.
const CAPACITY_STEP: usize = 4;

/// `K::default()` must be the lowest key.
#[derive(Clone)]
pub struct PagedMap<K, V> {
    pages: OrdMap<K, Arc<Vec<(K, V)>>>,
    length: usize,
}

/// The unit in which a snapshot stores a map. It shares its items with the map.
#[derive(Serialize, Deserialize)]
pub struct Page<K, V> {
    bound: K,
    pub items: Arc<Vec<(K, V)>>,
}

impl<K: Ord + Copy + Default, V: Clone> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self {
            pages: OrdMap::unit(K::default(), Arc::default()),
            length: 0,
        }
    }
}

fn search_page<K: Ord, V>(page: &[(K, V)], key: &K) -> Result<usize, usize> {
    page.binary_search_by(|(item_key, _)| item_key.cmp(key))
}

/// Moves `page` to a new allocation with room for `item_count` items, rounded up to a step.
///
/// Resizing in place would leave fragments between live pages that are too small to reuse.
fn reallocate_page<T>(page: &mut Vec<T>, item_count: usize) {
    let mut resized = Vec::with_capacity(item_count.next_multiple_of(CAPACITY_STEP));
    resized.append(page);
    *page = resized;
}

impl<K: Ord + Copy + Default, V: Clone> PagedMap<K, V> {
    fn find_page(&self, key: &K) -> (&K, &Arc<Vec<(K, V)>>) {
        self.pages.get_prev(key).expect("the first page is kept")
    }

    fn find_page_mut(&mut self, key: &K) -> (K, &mut Vec<(K, V)>) {
        let (bound, page) = self
            .pages
            .get_prev_mut(key)
            .expect("the first page is kept");
        (*bound, Arc::make_mut(page))
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Estimates the heap memory of the map, allocator overhead included, from its length alone.
    pub fn estimate_memory_bytes(&self) -> u64 {
        (self.length * size_of::<(K, V)>() * 9 / 8) as u64
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let page = self.find_page(key).1;
        Some(&page[search_page(page, key).ok()?].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let page = self.find_page_mut(key).1;
        let index = search_page(page, key).ok()?;
        Some(&mut page[index].1)
    }

    /// Returns the item with the highest key that is at most `key`.
    pub fn get_previous(&self, key: &K) -> Option<&(K, V)> {
        let (&bound, page) = self.find_page(key);
        let index = page.partition_point(|(item_key, _)| item_key <= key);
        page[..index].last().or_else(|| {
            let mut earlier_pages = self.pages.range(..bound).rev();
            earlier_pages.find_map(|(_, page)| page.last())
        })
    }

    /// Iterates over the items whose keys are at least `start`.
    pub fn iter_from(&self, start: K) -> impl Iterator<Item = &(K, V)> {
        let (&bound, page) = self.find_page(&start);
        // A range of `pages` allocates and searches twice, and most callers end in the first page.
        let later_pages =
            std::iter::once(bound).flat_map(|bound| self.pages.range((Excluded(bound), Unbounded)));
        let items = &page[page.partition_point(|(key, _)| *key < start)..];
        (items.iter()).chain(later_pages.flat_map(|(_, page)| page.iter()))
    }

    pub fn into_pages(self) -> impl Iterator<Item = Page<K, V>> {
        (self.pages.into_iter()).map(|(bound, items)| Page { bound, items })
    }

    /// Adds the next page of [`Self::into_pages`]. Returns false if it would break the invariant.
    #[must_use]
    pub fn append_page(&mut self, Page { bound, items }: Page<K, V>) -> bool {
        let (last_bound, last_items) = self.pages.get_max().expect("the first page is kept");
        let is_valid = *last_bound <= bound
            && last_items.last().is_none_or(|(key, _)| *key < bound)
            && items.first().is_none_or(|(key, _)| bound <= *key)
            && items.len() <= MAX_PAGE_LENGTH
            && items.is_sorted_by(|left, right| left.0 < right.0);
        if is_valid {
            self.length += items.len();
            self.pages.insert(bound, items);
        }
        is_valid
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let page = self.find_page_mut(&key).1;
        let index = match search_page(page, &key) {
            Ok(index) => return Some(std::mem::replace(&mut page[index].1, value)),
            Err(index) => index,
        };
        if index == MAX_PAGE_LENGTH {
            // Sequential keys leave full pages behind.
            self.pages.insert(key, Arc::new(vec![(key, value)]));
        } else if page.len() == MAX_PAGE_LENGTH {
            let upper_half = page.split_off(MAX_PAGE_LENGTH / 2);
            reallocate_page(page, page.len());
            self.pages.insert(upper_half[0].0, Arc::new(upper_half));
            return self.insert(key, value);
        } else {
            if page.len() == page.capacity() {
                reallocate_page(page, page.len() + 1);
            }
            page.insert(index, (key, value));
        }
        self.length += 1;
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (bound, page) = self.find_page_mut(key);
        let index = search_page(page, key).ok()?;
        let (_, value) = page.remove(index);
        if page.capacity() - page.len() > CAPACITY_STEP {
            reallocate_page(page, page.len());
        }
        let page_length = page.len();
        self.length -= 1;
        if page_length < MAX_PAGE_LENGTH / 2 {
            self.merge_into_previous_page(bound, page_length);
        }
        Some(value)
    }

    fn merge_into_previous_page(&mut self, bound: K, page_length: usize) {
        let previous = self.pages.range(..bound).next_back();
        if previous.is_some_and(|(_, page)| page.len() + page_length <= MAX_PAGE_LENGTH) {
            let items = self.pages.remove(&bound).expect("the page exists");
            let previous_page = self.find_page_mut(&bound).1;
            reallocate_page(previous_page, previous_page.len() + page_length);
            previous_page.extend(Arc::unwrap_or_clone(items));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn random_operations_match_btree_map_and_leave_clones_unchanged() {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut map = PagedMap::<u32, u32>::default();
        let mut expected = BTreeMap::new();
        for round in 0..12 {
            let (clone, expected_clone) = (map.clone(), expected.clone());
            let insert_probability = if round % 3 == 0 { 0.9 } else { 0.05 };
            for value in 0..5000 {
                let key = if round == 0 {
                    value / 2
                } else {
                    generator.random_range(0..3000)
                };
                if generator.random_bool(insert_probability) {
                    assert_eq!(map.insert(key, value), expected.insert(key, value));
                } else {
                    assert_eq!(map.remove(&key), expected.remove(&key));
                }
                let key = generator.random_range(0..3000);
                let copy_item = |(key, value): (&u32, &u32)| (*key, *value);
                assert_eq!(map.get(&key), expected.get(&key));
                let previous = expected.range(..=key).next_back().map(copy_item);
                assert_eq!(map.get_previous(&key).copied(), previous);
                let following = expected.range(key..).take(3).map(copy_item);
                assert!(map.iter_from(key).take(3).copied().eq(following));
            }
            assert_eq!(map.len(), expected.len());
            let mut restored = PagedMap::default();
            assert!(clone.into_pages().all(|page| restored.append_page(page)));
            assert_eq!(restored.len(), expected_clone.len());
            assert!(restored.iter_from(0).copied().eq(expected_clone));
        }
    }

    #[test]
    fn append_page_rejects_keys_out_of_order() {
        let create_page = |bound: u32, keys: &[u32]| Page {
            bound,
            items: Arc::new(keys.iter().map(|&key| (key, ())).collect()),
        };
        let mut map = PagedMap::default();
        assert!(map.append_page(create_page(4, &[5, 6])));
        for (bound, keys) in [(3, &[][..]), (6, &[7]), (8, &[7]), (7, &[8, 8])] {
            assert!(!map.append_page(create_page(bound, keys)));
        }
        assert_eq!(map.len(), 2);
    }
}
