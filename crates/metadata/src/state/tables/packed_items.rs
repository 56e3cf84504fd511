//! A page of a [`PagedMap`](super::paged_map::PagedMap) whose items are a few integers each.
//!
//! Each column stores the differences from its minimum, in as many bytes as the largest one needs.
//! Neighboring extents have similar fields, so most columns take two bytes or none. A read decodes
//! one item. Only an item that does not fit the columns makes the page be encoded again.

use std::ops::Range;
use std::sync::Arc;

use super::paged_map::Items;

/// A key and its value, as `N` integers.
pub trait Row<const N: usize> {
    fn to_columns(&self) -> [u64; N];
    fn from_columns(columns: [u64; N]) -> Self;
}

/// Follows the last item, so that every field can be accessed as a whole `u64`.
const PADDING_BYTES: usize = size_of::<u64>();

#[derive(Clone)]
pub struct PackedItems<const N: usize> {
    minimums: [u64; N],
    widths_bytes: [u8; N],
    item_count: u8,
    bytes: Box<[u8]>,
}

impl<const N: usize> PackedItems<N> {
    fn encode_items(items: &[impl Row<N>]) -> Self {
        let (mut minimums, mut maximums) = ([u64::MAX; N], [0; N]);
        for item in items {
            for (column, value) in item.to_columns().into_iter().enumerate() {
                minimums[column] = minimums[column].min(value);
                maximums[column] = maximums[column].max(value);
            }
        }
        let widths_bytes = std::array::from_fn(|column| {
            let span = maximums[column].saturating_sub(minimums[column]);
            (u64::BITS - span.leading_zeros()).div_ceil(8) as u8
        });
        let mut page = Self {
            minimums,
            widths_bytes,
            item_count: u8::try_from(items.len()).expect("a page has few items"),
            bytes: Box::default(),
        };
        let mut bytes = Vec::with_capacity(items.len() * sum_widths(&widths_bytes) + PADDING_BYTES);
        for item in items {
            page.encode_item(item, &mut bytes)
                .expect("the columns span all items");
        }
        bytes.extend([0; PADDING_BYTES]);
        page.bytes = bytes.into();
        page
    }

    /// Appends `item` to `bytes`. Returns `None` if it does not fit the columns.
    fn encode_item(&self, item: &impl Row<N>, bytes: &mut Vec<u8>) -> Option<()> {
        for (column, value) in item.to_columns().into_iter().enumerate() {
            let width_bytes = self.widths_bytes[column];
            let difference = value
                .checked_sub(self.minimums[column])
                .filter(|&difference| difference <= get_mask(width_bytes))?;
            let length_bytes = bytes.len() + usize::from(width_bytes);
            bytes.extend(difference.to_le_bytes());
            bytes.truncate(length_bytes);
        }
        Some(())
    }

    fn decode_item<R: Row<N>>(&self, index: usize) -> R {
        let mut offset = index * sum_widths(&self.widths_bytes);
        R::from_columns(std::array::from_fn(|column| {
            let word = self.read_word(offset);
            let width_bytes = self.widths_bytes[column];
            offset += usize::from(width_bytes);
            self.minimums[column] + (word & get_mask(width_bytes))
        }))
    }

    /// Sums one column of the items at `indexes`, without decoding the others.
    pub fn sum_column(&self, column: usize, indexes: Range<usize>) -> u64 {
        let (item_bytes, mask) = (
            sum_widths(&self.widths_bytes),
            get_mask(self.widths_bytes[column]),
        );
        let column_offset = sum_widths(&self.widths_bytes[..column]);
        let words = indexes.map(|index| self.read_word(index * item_bytes + column_offset));
        words
            .map(|word| self.minimums[column] + (word & mask))
            .sum()
    }

    fn read_word(&self, offset: usize) -> u64 {
        let word = self.bytes[offset..].first_chunk();
        u64::from_le_bytes(*word.expect("the page is padded"))
    }

    fn decode_items<R: Row<N>>(&self) -> Vec<R> {
        (0..self.item_count.into())
            .map(|index| self.decode_item(index))
            .collect()
    }
}

fn get_mask(width_bytes: u8) -> u64 {
    !u64::MAX.unbounded_shl(8 * u32::from(width_bytes))
}

fn sum_widths(widths_bytes: &[u8]) -> usize {
    widths_bytes.iter().copied().map(usize::from).sum()
}

impl<K, V, const N: usize> Items<K, V> for PackedItems<N>
where
    (K, V): Row<N>,
{
    type Item<'a>
        = (K, V)
    where
        K: 'a,
        V: 'a;

    fn from_items(items: Arc<Vec<(K, V)>>) -> Arc<Self> {
        Arc::new(Self::encode_items(&items))
    }

    fn into_items(self: Arc<Self>) -> Arc<Vec<(K, V)>> {
        Arc::new(self.decode_items())
    }

    fn count_items(&self) -> usize {
        self.item_count.into()
    }

    fn get_key(&self, index: usize) -> K {
        self.decode_item::<(K, V)>(index).0
    }

    fn get_item(&self, index: usize) -> (K, V) {
        self.decode_item(index)
    }

    fn insert_item(&mut self, index: usize, item: (K, V)) {
        let item_bytes = sum_widths(&self.widths_bytes);
        let (head, tail) = self.bytes.split_at(index * item_bytes);
        let mut bytes = Vec::with_capacity(self.bytes.len() + item_bytes);
        bytes.extend(head);
        if self.encode_item(&item, &mut bytes).is_none() {
            return self.update_items(|items| items.insert(index, item));
        }
        bytes.extend(tail);
        self.bytes = bytes.into();
        self.item_count += 1;
    }

    fn remove_item(&mut self, index: usize) -> (K, V) {
        let item = self.decode_item(index);
        let item_bytes = sum_widths(&self.widths_bytes);
        let (head, tail) = self.bytes.split_at(index * item_bytes);
        self.bytes = [head, &tail[item_bytes..]].concat().into();
        self.item_count -= 1;
        item
    }

    fn update_items<T>(&mut self, update: impl FnOnce(&mut Vec<(K, V)>) -> T) -> T {
        let mut items = self.decode_items();
        let result = update(&mut items);
        *self = Self::encode_items(&items);
        result
    }
}
