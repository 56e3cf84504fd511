//! An ordered map with an O(1) clone and almost no memory overhead per item.
//!
//! `imbl::OrdMap` allocates its leaves at full capacity and leaves them half empty under sequential
//! keys. This map stores copy-on-write pages of nearly exact capacity in it instead.
//!
//! Invariant: a page's key is a lower bound of its items and exceeds all items of earlier pages.

use std::marker::PhantomData;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

const MAX_PAGE_LENGTH: usize = 64;
/// A page's capacity changes in steps of this many items.
const CAPACITY_STEP: usize = 4;

/// How a page stores its sorted items.
pub trait Items<K, V>: Clone {
    /// A reference to an item, or a copy.
    type Item<'a>
    where
        Self: 'a,
        K: 'a,
        V: 'a;

    fn from_items(items: Arc<Vec<(K, V)>>) -> Arc<Self>;
    fn into_items(self: Arc<Self>) -> Arc<Vec<(K, V)>>;
    fn count_items(&self) -> usize;
    fn get_key(&self, index: usize) -> K;
    fn get_item(&self, index: usize) -> Self::Item<'_>;
    fn insert_item(&mut self, index: usize, item: (K, V));
    fn remove_item(&mut self, index: usize) -> (K, V);
    fn update_items<T>(&mut self, update: impl FnOnce(&mut Vec<(K, V)>) -> T) -> T;

    /// Returns the number of leading items whose keys satisfy `predicate`.
    fn count_leading_keys(&self, predicate: impl Fn(K) -> bool) -> usize {
        PAGE_INDEXES[..self.count_items()]
            .partition_point(|&index| predicate(self.get_key(index.into())))
    }
}

/// Lets the standard binary search run on indexes.
const PAGE_INDEXES: [u8; MAX_PAGE_LENGTH] = {
    let mut indexes = [0; MAX_PAGE_LENGTH];
    let mut index = 0;
    while index < MAX_PAGE_LENGTH {
        indexes[index] = index as u8;
        index += 1;
    }
    indexes
};

impl<K: Copy, V: Clone> Items<K, V> for Vec<(K, V)> {
    type Item<'a>
        = &'a (K, V)
    where
        Self: 'a;

    fn from_items(items: Arc<Self>) -> Arc<Self> {
        items
    }

    fn into_items(self: Arc<Self>) -> Arc<Self> {
        self
    }

    fn count_items(&self) -> usize {
        self.len()
    }

    fn get_key(&self, index: usize) -> K {
        self[index].0
    }

    fn get_item(&self, index: usize) -> &(K, V) {
        &self[index]
    }

    fn insert_item(&mut self, index: usize, item: (K, V)) {
        if self.len() == self.capacity() {
            reallocate_page(self, self.len() + 1);
        }
        self.insert(index, item);
    }

    fn remove_item(&mut self, index: usize) -> (K, V) {
        let item = self.remove(index);
        if self.capacity() - self.len() > CAPACITY_STEP {
            reallocate_page(self, self.len());
        }
        item
    }

    fn update_items<T>(&mut self, update: impl FnOnce(&mut Self) -> T) -> T {
        update(self)
    }
}

/// `K::default()` must be the lowest key.
#[derive(Clone)]
pub struct PagedMap<K, V, P = Vec<(K, V)>> {
    pages: OrdMap<K, Arc<P>>,
    length: usize,
    value_type: PhantomData<V>,
}

/// The unit in which a snapshot stores a map.
#[derive(Serialize, Deserialize)]
pub struct Page<K, V> {
    bound: K,
    pub items: Arc<Vec<(K, V)>>,
}

impl<K: Ord + Copy + Default, V, P: Items<K, V>> Default for PagedMap<K, V, P> {
    fn default() -> Self {
        Self {
            pages: OrdMap::unit(K::default(), P::from_items(Arc::default())),
            length: 0,
            value_type: PhantomData,
        }
    }
}

fn search_page<K: Ord, V>(page: &impl Items<K, V>, key: &K) -> Result<usize, usize> {
    let index = page.count_leading_keys(|item_key| item_key < *key);
    if index < page.count_items() && page.get_key(index) == *key {
        Ok(index)
    } else {
        Err(index)
    }
}

/// Moves `page` to a new allocation with space for `item_count` items, rounded up to a step.
///
/// Resizing in place would leave fragments between live pages that are too small to reuse.
fn reallocate_page<T>(page: &mut Vec<T>, item_count: usize) {
    let mut resized = Vec::with_capacity(item_count.next_multiple_of(CAPACITY_STEP));
    resized.append(page);
    *page = resized;
}

impl<K: Ord + Copy + Default, V: Clone> PagedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        let page = self.find_page(key).1;
        Some(&page[search_page(&**page, key).ok()?].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let page = self.find_page_mut(key).1;
        let index = search_page(page, key).ok()?;
        Some(&mut page[index].1)
    }
}

impl<K: Ord + Copy + Default, V: Clone, P: Items<K, V>> PagedMap<K, V, P> {
    fn find_page(&self, key: &K) -> (&K, &Arc<P>) {
        self.pages.get_prev(key).expect("the first page is kept")
    }

    fn find_page_mut(&mut self, key: &K) -> (K, &mut P) {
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
    /// Packed pages usually need much less. It varies by release, so no command may depend on it.
    pub fn estimate_memory_bytes(&self) -> u64 {
        (self.length * size_of::<(K, V)>() * 9 / 8) as u64
    }

    /// Returns the item with the highest key that is at most `key`.
    pub fn get_previous(&self, key: &K) -> Option<P::Item<'_>> {
        let (&bound, page) = self.find_page(key);
        let leading_count = page.count_leading_keys(|item_key| item_key <= *key);
        if leading_count > 0 {
            return Some(page.get_item(leading_count - 1));
        }
        let mut earlier_pages = self.pages.range(..bound).rev();
        earlier_pages.find_map(|(_, page)| Some(page.get_item(page.count_items().checked_sub(1)?)))
    }

    /// Iterates over the items whose keys are at least `start`.
    pub fn iter_from(&self, start: K) -> impl Iterator<Item = P::Item<'_>> {
        let (&bound, page) = self.find_page(&start);
        // A range of `pages` allocates and searches twice, and most callers end in the first page.
        let later_pages =
            std::iter::once(bound).flat_map(|bound| self.pages.range((Excluded(bound), Unbounded)));
        std::iter::once((page, page.count_leading_keys(|key| key < start)))
            .chain(later_pages.map(|(_, page)| (page, 0)))
            .flat_map(|(page, first_index)| {
                (first_index..page.count_items()).map(|index| page.get_item(index))
            })
    }

    /// Iterates over the pages that overlap the non-empty `range`, with the indexes of their items in it.
    pub fn list_page_ranges(&self, range: Range<K>) -> impl Iterator<Item = (&P, Range<usize>)> {
        let [first_bound, last_bound] = [range.start, range.end].map(|key| *self.find_page(&key).0);
        self.pages
            .range(first_bound..=last_bound)
            .map(move |(bound, page)| {
                let mut indexes = 0..page.count_items();
                if *bound == first_bound {
                    indexes.start = page.count_leading_keys(|key| key < range.start);
                }
                if *bound == last_bound {
                    indexes.end = page.count_leading_keys(|key| key < range.end);
                }
                (&**page, indexes)
            })
    }

    pub fn into_pages(self) -> impl Iterator<Item = Page<K, V>> {
        (self.pages.into_iter()).map(|(bound, page)| Page {
            bound,
            items: page.into_items(),
        })
    }

    /// Adds the next page of [`Self::into_pages`]. Returns false if it would break the invariant.
    #[must_use]
    pub fn append_page(&mut self, Page { bound, items }: Page<K, V>) -> bool {
        let (last_bound, last_page) = self.pages.get_max().expect("the first page is kept");
        let last_index = last_page.count_items().checked_sub(1);
        let is_valid = *last_bound <= bound
            && last_index.is_none_or(|index| last_page.get_key(index) < bound)
            && items.first().is_none_or(|(key, _)| bound <= *key)
            && items.len() <= MAX_PAGE_LENGTH
            && items.is_sorted_by(|left, right| left.0 < right.0);
        if is_valid {
            self.length += items.len();
            self.pages.insert(bound, P::from_items(items));
        }
        is_valid
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let page = self.find_page_mut(&key).1;
        match search_page(page, &key) {
            Ok(index) => {
                let (_, replaced) = page.remove_item(index);
                page.insert_item(index, (key, value));
                return Some(replaced);
            }
            // Sequential keys leave full pages behind.
            Err(MAX_PAGE_LENGTH) => {
                _ = self
                    .pages
                    .insert(key, P::from_items(Arc::new(vec![(key, value)])))
            }
            Err(_) if page.count_items() == MAX_PAGE_LENGTH => {
                let upper_half = page.update_items(|items| {
                    let upper_half = items.split_off(MAX_PAGE_LENGTH / 2);
                    reallocate_page(items, items.len());
                    upper_half
                });
                self.pages
                    .insert(upper_half[0].0, P::from_items(Arc::new(upper_half)));
                return self.insert(key, value);
            }
            Err(index) => page.insert_item(index, (key, value)),
        }
        self.length += 1;
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (bound, page) = self.find_page_mut(key);
        let (_, value) = page.remove_item(search_page(page, key).ok()?);
        let page_length = page.count_items();
        self.length -= 1;
        if page_length < MAX_PAGE_LENGTH / 2 {
            self.merge_into_previous_page(bound, page_length);
        }
        Some(value)
    }

    /// Removes the items of the non-empty `range`. It decodes only the first and the last of their pages.
    pub fn remove_range(&mut self, range: Range<K>) {
        let edge_bounds = [range.start, range.end].map(|key| *self.find_page(&key).0);
        let pages = self.pages.range(edge_bounds[0]..=edge_bounds[1]);
        for (bound, old_length) in
            Vec::from_iter(pages.map(|(bound, page)| (*bound, page.count_items())))
        {
            self.length -= old_length;
            if !edge_bounds.contains(&bound) {
                self.pages.remove(&bound);
                continue;
            }
            let page_length = self.find_page_mut(&bound).1.update_items(|items| {
                items.retain(|(key, _)| !range.contains(key));
                reallocate_page(items, items.len());
                items.len()
            });
            self.length += page_length;
            if page_length < MAX_PAGE_LENGTH / 2 {
                self.merge_into_previous_page(bound, page_length);
            }
        }
    }

    fn merge_into_previous_page(&mut self, bound: K, page_length: usize) {
        let previous = self.pages.range(..bound).next_back();
        if previous.is_some_and(|(_, page)| page.count_items() + page_length <= MAX_PAGE_LENGTH) {
            let items = self
                .pages
                .remove(&bound)
                .expect("the page exists")
                .into_items();
            self.find_page_mut(&bound).1.update_items(|previous_page| {
                reallocate_page(previous_page, previous_page.len() + page_length);
                previous_page.extend(Arc::unwrap_or_clone(items));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::borrow::Borrow;
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::state::tables::packed_items::{PackedItems, Row};

    impl Row<2> for (u32, u64) {
        fn to_columns(&self) -> [u64; 2] {
            [self.0.into(), self.1]
        }

        fn from_columns([key, value]: [u64; 2]) -> Self {
            (key as u32, value)
        }
    }

    #[test]
    fn random_operations_match_btree_map_and_leave_clones_unchanged() {
        compare_with_btree_map::<Vec<_>>();
        compare_with_btree_map::<PackedItems<2>>();
    }

    fn copy_item(item: impl Borrow<(u32, u64)>) -> (u32, u64) {
        *item.borrow()
    }

    fn compare_with_btree_map<P: Items<u32, u64> + 'static>()
    where
        for<'a> P::Item<'a>: Borrow<(u32, u64)>,
    {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut map = PagedMap::<u32, u64, P>::default();
        let mut expected = BTreeMap::new();
        for round in 0..12 {
            let (clone, expected_clone) = (map.clone(), expected.clone());
            let insert_probability = if round % 3 == 0 { 0.9 } else { 0.05 };
            for step in 0..5000 {
                let value = generator.random::<u64>().unbounded_shr(6 * round);
                let key = if round == 0 {
                    step / 2
                } else {
                    generator.random_range(0..3000)
                };
                if generator.random_bool(insert_probability) {
                    assert_eq!(map.insert(key, value), expected.insert(key, value));
                } else {
                    assert_eq!(map.remove(&key), expected.remove(&key));
                }
                if step % 500 == 499 {
                    let range = key..key + generator.random_range(1..400);
                    expected.retain(|key, _| !range.contains(key));
                    map.remove_range(range);
                }
                let key = generator.random_range(0..3000);
                let copy_pair = |(key, value): (&u32, &u64)| (*key, *value);
                let previous = expected.range(..=key).next_back().map(copy_pair);
                assert_eq!(map.get_previous(&key).map(copy_item), previous);
                let following = expected.range(key..).take(3).map(copy_pair);
                assert!(map.iter_from(key).take(3).map(copy_item).eq(following));
            }
            assert_eq!(map.len(), expected.len());
            let mut restored = PagedMap::<_, _, P>::default();
            assert!(clone.into_pages().all(|page| restored.append_page(page)));
            assert_eq!(restored.len(), expected_clone.len());
            assert!(restored.iter_from(0).map(copy_item).eq(expected_clone));
        }
    }

    #[test]
    fn append_page_rejects_keys_out_of_order() {
        let create_page = |bound: u32, keys: &[u32]| Page {
            bound,
            items: Arc::new(keys.iter().map(|&key| (key, ())).collect()),
        };
        let mut map = PagedMap::<_, _>::default();
        assert!(map.append_page(create_page(4, &[5, 6])));
        for (bound, keys) in [(3, &[][..]), (6, &[7]), (8, &[7]), (7, &[8, 8])] {
            assert!(!map.append_page(create_page(bound, keys)));
        }
        assert_eq!(map.len(), 2);
    }
}
