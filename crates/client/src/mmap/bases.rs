//! The base of each page that the kernel may have cached of a writable file. It does no I/O.
//!
//! The kernel reports no eviction. So once a file has [`MAX_BLOCK_COUNT`] blocks or [`MAX_PAGE_COUNT`]
//! pages, they are retired: the mount invalidates the file's pages, and then forgets those blocks.

use rustc_hash::FxHashMap;

use super::{PAGE_BYTES, PageCopy};

const BLOCK_PAGE_COUNT: usize = 64;
/// They span 16 GiB, and take 34 MiB of memory.
const MAX_BLOCK_COUNT: usize = 64 << 10;
/// Their copies take 4 GiB of the store, and 64 MiB of memory.
const MAX_PAGE_COUNT: usize = 1 << 20;
/// Replaces that limit while the store overflows.
const REDUCED_PAGE_COUNT: usize = 4 << 10;

struct Block {
    /// The lowest of its pages' versions.
    data_version: u64,
    copies: Box<[Option<PageCopy>; BLOCK_PAGE_COUNT]>,
    is_retired: bool,
}

#[derive(Default)]
pub struct PageBases {
    blocks: FxHashMap<u64, Block>,
    page_count: usize,
    /// Of those pages, the ones that have only been read.
    filled_page_count: usize,
    is_retiring: bool,
}

/// Returns the block's index, and the page's index in it.
fn locate_page(offset: u64) -> (u64, usize) {
    let page_index = offset / PAGE_BYTES as u64;
    let block_page_count = BLOCK_PAGE_COUNT as u64;
    (
        page_index / block_page_count,
        (page_index % block_page_count) as usize,
    )
}

impl PageBases {
    /// Returns what the page at `offset` held before its stores, and a version that this included.
    pub fn get_base(&self, offset: u64) -> Option<(PageCopy, u64)> {
        let (block_index, index) = locate_page(offset);
        let block = self.blocks.get(&block_index)?;
        Some((block.copies[index].clone()?, block.data_version))
    }

    /// Records consecutive pages from `offset` on.
    pub fn set_bases(&mut self, offset: u64, mut copies: &[PageCopy], data_version: u64) {
        let (mut block_index, mut index) = locate_page(offset);
        while !copies.is_empty() {
            let block = self.blocks.entry(block_index).or_insert_with(|| Block {
                data_version,
                copies: Box::new([const { None }; BLOCK_PAGE_COUNT]),
                is_retired: false,
            });
            let count = copies.len().min(BLOCK_PAGE_COUNT - index);
            let mut others = block.copies[..index]
                .iter()
                .chain(&block.copies[index + count..]);
            if data_version < block.data_version || others.all(Option::is_none) {
                block.data_version = data_version;
            }
            for (entry, copy) in block.copies[index..].iter_mut().zip(copies) {
                let old_copy = entry.replace(copy.clone());
                self.page_count += usize::from(old_copy.is_none());
                self.filled_page_count += usize::from(copy.is_filled());
                self.filled_page_count -= usize::from(old_copy.is_some_and(|old| old.is_filled()));
            }
            block.is_retired = false;
            (block_index, index, copies) = (block_index + 1, 0, &copies[count..]);
        }
    }

    /// Returns whether the caller must invalidate all pages, and then call [`Self::finish_retirement`].
    pub fn begin_retirement(&mut self, is_store_overflowing: bool) -> bool {
        let max_page_count = if is_store_overflowing {
            REDUCED_PAGE_COUNT
        } else {
            MAX_PAGE_COUNT
        };
        let is_due = !self.is_retiring
            && (self.blocks.len() >= MAX_BLOCK_COUNT || self.page_count >= max_page_count);
        if is_due {
            self.retire_blocks();
        }
        is_due
    }

    /// Returns how many filled pages [`Self::retire_blocks`] would free.
    pub fn count_evictable_pages(&self) -> usize {
        if self.is_retiring {
            0
        } else {
            self.filled_page_count
        }
    }

    /// Begins a retirement that is not due.
    pub fn retire_blocks(&mut self) {
        self.is_retiring = true;
        (self.blocks.values_mut()).for_each(|block| block.is_retired = true);
    }

    pub fn finish_retirement(&mut self) {
        self.blocks.retain(|_, block| !block.is_retired);
        let copies = self.blocks.values().flat_map(|block| block.copies.iter());
        let copies = copies.flatten();
        self.filled_page_count = copies.clone().filter(|copy| copy.is_filled()).count();
        (self.page_count, self.is_retiring) = (copies.count(), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = (BLOCK_PAGE_COUNT * PAGE_BYTES) as u64;

    fn create_copy(byte: u8) -> PageCopy {
        PageCopy::from_page([byte; PAGE_BYTES])
    }

    #[test]
    fn version_of_block_rises_only_when_all_its_pages_are_replaced() {
        let mut bases = PageBases::default();
        let offset = BLOCK_BYTES - PAGE_BYTES as u64;
        bases.set_bases(offset, &[1, 2, 3].map(create_copy), 5);
        bases.set_bases(offset, &[4, 5].map(create_copy), 6);
        let actual = [0, 1, 2, 3].map(|index| {
            let (copy, data_version) = bases.get_base(offset + index * PAGE_BYTES as u64)?;
            Some((copy.read_page()?[0], data_version))
        });
        assert_eq!(actual, [Some((4, 6)), Some((5, 5)), Some((3, 5)), None]);
    }

    #[test]
    fn retirement_keeps_blocks_that_were_filled_meanwhile() {
        let (mut bases, copies) = (PageBases::default(), [create_copy(1)]);
        for index in 0..MAX_BLOCK_COUNT as u64 {
            assert!(!bases.begin_retirement(false));
            bases.set_bases(index * BLOCK_BYTES, &copies, 1);
        }
        assert!(bases.begin_retirement(false) && !bases.begin_retirement(false));
        bases.set_bases(BLOCK_BYTES, &copies, 1);
        bases.finish_retirement();
        assert_eq!(Vec::from_iter(bases.blocks.keys()), [&1]);
    }
}
