//! A page of a [`PagedMap`](super::paged_map::PagedMap) whose items are a few integers each.
//!
//! Each column stores the differences from its minimum, in as many bytes as the largest one needs.
//! Neighboring extents have similar fields, so most columns take two bytes or none. A read decodes
//! one item, and a change encodes the page again.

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
        let mut bytes = vec![0; items.len() * sum_widths(&widths_bytes) + PADDING_BYTES];
        let mut offset = 0;
        for item in items {
            for (column, value) in item.to_columns().into_iter().enumerate() {
                let difference = value - minimums[column];
                bytes[offset..offset + PADDING_BYTES].copy_from_slice(&difference.to_le_bytes());
                offset += usize::from(widths_bytes[column]);
            }
        }
        Self {
            minimums,
            widths_bytes,
            item_count: u8::try_from(items.len()).expect("a page has few items"),
            bytes: bytes.into(),
        }
    }

    fn decode_item<R: Row<N>>(&self, index: usize) -> R {
        let mut offset = index * sum_widths(&self.widths_bytes);
        R::from_columns(std::array::from_fn(|column| {
            let word = self.bytes[offset..]
                .first_chunk()
                .expect("the page is padded");
            let width_bytes = self.widths_bytes[column];
            offset += usize::from(width_bytes);
            let mask = !u64::MAX.unbounded_shl(8 * u32::from(width_bytes));
            self.minimums[column] + (u64::from_le_bytes(*word) & mask)
        }))
    }

    fn decode_items<R: Row<N>>(&self) -> Vec<R> {
        let item_count = usize::from(self.item_count);
        // The spare item lets an insertion proceed without a reallocation.
        let mut items = Vec::with_capacity(item_count + 1);
        items.extend((0..item_count).map(|index| self.decode_item::<R>(index)));
        items
    }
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

    fn update_items<T>(&mut self, update: impl FnOnce(&mut Vec<(K, V)>) -> T) -> T {
        let mut items = self.decode_items();
        let result = update(&mut items);
        *self = Self::encode_items(&items);
        result
    }
}
