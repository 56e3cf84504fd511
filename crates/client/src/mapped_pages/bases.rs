//! The base of each page that the kernel may have cached of a writable file. It does no I/O.
//!
//! The kernel reports no eviction. So once a file has [`MAX_BLOCK_COUNT`] blocks, they are retired:
//! the mount invalidates the file's pages, and then forgets those blocks.

use rustc_hash::FxHashMap;

use super::PAGE_BYTES;

const BLOCK_PAGE_COUNT: usize = 64;
/// They describe 32 GiB, in 68 MiB.
const MAX_BLOCK_COUNT: usize = 128 << 10;
/// No merge finds a base with this hash.
const UNKNOWN_HASH: u64 = 0;

/// What a mapped page held before its stores.
pub struct PageBase {
    /// The page included all changes up to this version.
    pub data_version: u64,
    pub hash: u64,
}

struct Block {
    /// The lowest of its pages' versions.
    data_version: u64,
    hashes: Box<[u64; BLOCK_PAGE_COUNT]>,
    is_retired: bool,
}

#[derive(Default)]
pub struct PageBases {
    blocks: FxHashMap<u64, Block>,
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
    pub fn get_base(&self, offset: u64) -> PageBase {
        let (block_index, index) = locate_page(offset);
        let block = self.blocks.get(&block_index);
        PageBase {
            data_version: block.map_or(0, |block| block.data_version),
            hash: block.map_or(UNKNOWN_HASH, |block| block.hashes[index]),
        }
    }

    /// Records consecutive pages from `offset` on.
    pub fn set_bases(&mut self, offset: u64, mut hashes: &[u64], data_version: u64) {
        let (mut block_index, mut index) = locate_page(offset);
        while !hashes.is_empty() {
            let block = self.blocks.entry(block_index).or_insert_with(|| Block {
                data_version,
                hashes: Box::new([UNKNOWN_HASH; BLOCK_PAGE_COUNT]),
                is_retired: false,
            });
            let count = hashes.len().min(BLOCK_PAGE_COUNT - index);
            let mut others = block.hashes[..index]
                .iter()
                .chain(&block.hashes[index + count..]);
            if data_version < block.data_version || others.all(|hash| *hash == UNKNOWN_HASH) {
                block.data_version = data_version;
            }
            block.hashes[index..][..count].copy_from_slice(&hashes[..count]);
            block.is_retired = false;
            (block_index, index, hashes) = (block_index + 1, 0, &hashes[count..]);
        }
    }

    /// Returns whether the caller must invalidate all pages, and then call [`Self::finish_retirement`].
    pub fn begin_retirement(&mut self) -> bool {
        let is_due = !self.is_retiring && self.blocks.len() >= MAX_BLOCK_COUNT;
        if is_due {
            self.is_retiring = true;
            (self.blocks.values_mut()).for_each(|block| block.is_retired = true);
        }
        is_due
    }

    pub fn finish_retirement(&mut self) {
        self.blocks.retain(|_, block| !block.is_retired);
        self.is_retiring = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = (BLOCK_PAGE_COUNT * PAGE_BYTES) as u64;

    #[test]
    fn version_of_block_rises_only_when_all_its_pages_are_replaced() {
        let mut bases = PageBases::default();
        let offset = BLOCK_BYTES - PAGE_BYTES as u64;
        bases.set_bases(offset, &[1, 2, 3], 5);
        bases.set_bases(offset, &[4, 5], 6);
        let get_base = |index| bases.get_base(offset + index * PAGE_BYTES as u64);
        let actual = [0, 1, 2, 3]
            .map(get_base)
            .map(|base| (base.hash, base.data_version));
        assert_eq!(actual, [(4, 6), (5, 5), (3, 5), (UNKNOWN_HASH, 5)]);
    }

    #[test]
    fn retirement_keeps_blocks_that_were_filled_meanwhile() {
        let mut bases = PageBases::default();
        for index in 0..MAX_BLOCK_COUNT as u64 {
            assert!(!bases.begin_retirement());
            bases.set_bases(index * BLOCK_BYTES, &[1], 1);
        }
        assert!(bases.begin_retirement() && !bases.begin_retirement());
        bases.set_bases(BLOCK_BYTES, &[2], 1);
        bases.finish_retirement();
        assert_eq!(Vec::from_iter(bases.blocks.keys()), [&1]);
    }
}
