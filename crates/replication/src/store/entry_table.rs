//! The entries of one log, in memory.
//!
//! A busy shard appends millions of entries while it writes one snapshot, and they count toward T8.
//! Only a lagging follower, a restart or a relocation reads any but the newest, so the others are
//! compressed in pages.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::codec;

use crate::types::{Entry, get_entry_size_bytes};

/// A page has the entries whose indexes have the same quotient by this.
const PAGE_LENGTH: u64 = 64;
/// Twice the proposals that may be in flight.
const MAX_PLAIN_PAGE_COUNT: usize = 128;
const MAX_PLAIN_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredEntry {
    pub entry: Entry,
    /// Number of the batch that holds the latest copy.
    pub batch: u64,
}

impl StoredEntry {
    pub fn get_index(&self) -> u64 {
        self.entry.log_id.index
    }

    pub fn get_size_bytes(&self) -> u64 {
        get_entry_size_bytes(&self.entry)
    }
}

enum Content {
    /// Sorted by index.
    Plain(Vec<StoredEntry>),
    Compressed(Box<[u8]>),
}

/// Never empty.
struct Page {
    content: Content,
    size_bytes: u64,
}

impl Page {
    fn read_entries(&self) -> Cow<'_, [StoredEntry]> {
        match &self.content {
            Content::Plain(entries) => Cow::Borrowed(entries),
            Content::Compressed(bytes) => {
                let encoded = decompress_size_prepended(bytes);
                let entries = codec::decode(&encoded.expect("this module compressed the page"));
                Cow::Owned(entries.expect("this module encoded the page"))
            }
        }
    }

    fn compress_entries(&mut self) {
        let compressed = compress_prepend_size(&codec::encode(&self.read_entries()));
        self.content = Content::Compressed(compressed[..].into());
    }
}

#[derive(Default)]
pub struct EntryTable {
    pages: BTreeMap<u64, Page>,
    /// The keys of the pages that are not compressed.
    plain_keys: BTreeSet<u64>,
    size_bytes: u64,
}

impl EntryTable {
    /// Returns the sum of [`get_entry_size_bytes`].
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn list_entries(
        &self,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = StoredEntry> {
        let pages = self.pages.range(list_page_keys(&indexes));
        pages.flat_map(move |(_, page)| {
            let entries = page.read_entries();
            let [start, end] = [indexes.start, indexes.end.max(indexes.start)]
                .map(|index| entries.partition_point(|stored| stored.get_index() < index));
            (start..end).map(move |position| entries[position].clone())
        })
    }

    /// Adds `stored`, or replaces the entry with its index.
    pub fn insert_entry(&mut self, stored: StoredEntry) {
        let (index, size_bytes) = (stored.get_index(), stored.get_size_bytes());
        self.update_page(index / PAGE_LENGTH, |entries| {
            match entries.binary_search_by_key(&index, StoredEntry::get_index) {
                Ok(position) => {
                    let replaced = std::mem::replace(&mut entries[position], stored);
                    size_bytes as i64 - replaced.get_size_bytes() as i64
                }
                Err(position) => {
                    entries.insert(position, stored);
                    size_bytes as i64
                }
            }
        });
    }

    pub fn remove_entries(&mut self, indexes: Range<u64>) {
        let pages = self.pages.range(list_page_keys(&indexes));
        for key in Vec::from_iter(pages.map(|(&key, _)| key)) {
            if indexes.start <= key * PAGE_LENGTH && key < indexes.end / PAGE_LENGTH {
                self.remove_page(key);
                continue;
            }
            self.update_page(key, |entries| {
                let removed =
                    entries.extract_if(.., |stored| indexes.contains(&stored.get_index()));
                removed
                    .map(|stored| -(stored.get_size_bytes() as i64))
                    .sum()
            });
        }
    }

    fn remove_page(&mut self, key: u64) {
        self.plain_keys.remove(&key);
        self.size_bytes -= self.pages.remove(&key).map_or(0, |page| page.size_bytes);
    }

    /// Runs `update`, which returns the change of the size in bytes, on the entries of page `key`.
    fn update_page(&mut self, key: u64, update: impl FnOnce(&mut Vec<StoredEntry>) -> i64) {
        if !self.plain_keys.contains(&key) {
            self.decompress_page(key);
        }
        let page = self.pages.get_mut(&key).expect("a plain key has a page");
        let Content::Plain(entries) = &mut page.content else {
            unreachable!("page {key} is compressed, but listed as plain");
        };
        let change_bytes = update(entries);
        page.size_bytes = page.size_bytes.strict_add_signed(change_bytes);
        self.size_bytes = self.size_bytes.strict_add_signed(change_bytes);
        if entries.is_empty() {
            self.remove_page(key);
        }
    }

    fn is_at_plain_limit(&self) -> bool {
        let sizes_bytes = self.plain_keys.iter().map(|key| self.pages[key].size_bytes);
        self.plain_keys.len() == MAX_PLAIN_PAGE_COUNT || sizes_bytes.sum::<u64>() > MAX_PLAIN_BYTES
    }

    /// Creates page `key` if it is absent. At a limit, compresses the oldest plain pages.
    fn decompress_page(&mut self, key: u64) {
        while self.is_at_plain_limit()
            && let Some(oldest_key) = self.plain_keys.pop_first()
        {
            let oldest = self.pages.get_mut(&oldest_key);
            oldest.expect("a plain key has a page").compress_entries();
        }
        let page = self.pages.entry(key).or_insert(Page {
            content: Content::Plain(Vec::new()),
            size_bytes: 0,
        });
        page.content = Content::Plain(page.read_entries().into_owned());
        self.plain_keys.insert(key);
    }
}

fn list_page_keys(indexes: &Range<u64>) -> Range<u64> {
    indexes.start / PAGE_LENGTH..indexes.end.max(indexes.start).div_ceil(PAGE_LENGTH)
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::types::{EncodedCommand, Member, create_log_id, create_membership};

    const ENTRY_COUNT: u64 = 3 * PAGE_LENGTH * MAX_PLAIN_PAGE_COUNT as u64;

    fn create_entry(index: u64, batch: u64) -> StoredEntry {
        let payload = match (index + batch) % 100 {
            0 => EntryPayload::Blank,
            1 => EntryPayload::Membership(create_membership(&[Member::default()])),
            length => {
                EntryPayload::Normal(EncodedCommand(vec![index as u8; length as usize].into()))
            }
        };
        let log_id = create_log_id(batch, index);
        let entry = Entry { log_id, payload };
        StoredEntry { entry, batch }
    }

    #[test]
    fn random_operations_on_compressed_pages_match_btree_map() {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut choose_indexes = || {
            let start = generator.random_range(0..ENTRY_COUNT);
            start..start + generator.random_range(0..4 * PAGE_LENGTH)
        };
        let (mut table, mut expected) = (EntryTable::default(), BTreeMap::new());
        for batch in 0..500 {
            let inserted = if batch == 0 {
                0..ENTRY_COUNT
            } else {
                choose_indexes()
            };
            for index in inserted {
                table.insert_entry(create_entry(index, batch));
                expected.insert(index, create_entry(index, batch));
            }
            let removed = choose_indexes();
            expected.retain(|index, _| !removed.contains(index));
            table.remove_entries(removed);
            let listed = choose_indexes();
            let expected_entries = expected
                .range(listed.clone())
                .map(|(_, stored)| stored.clone());
            assert!(table.list_entries(listed).rev().eq(expected_entries.rev()));
        }
        let expected_bytes: u64 = expected.values().map(StoredEntry::get_size_bytes).sum();
        assert_eq!(table.get_size_bytes(), expected_bytes);
        assert!(table.list_entries(0..u64::MAX).eq(expected.into_values()));
        let is_plain = |page: &&Page| matches!(page.content, Content::Plain(_));
        assert!(table.pages.values().filter(is_plain).count() <= MAX_PLAIN_PAGE_COUNT);
        table.remove_entries(0..u64::MAX);
        assert_eq!((table.pages.len(), table.get_size_bytes()), (0, 0));
    }
}
