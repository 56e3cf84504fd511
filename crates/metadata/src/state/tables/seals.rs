//! The seals of inodes.
//!
//! Invariant: no request changes the attributes, data, links or entries of a sealed inode. Only an unseal and
//! a repair of the namespace do, and both raise `seal_change_count`.

use shinglefs_protocol::{FileError, InodeId};

use super::packed_items::{PackedItems, Row};
use super::paged_map::{Page, PagedMap};
use super::row_sizes::TREE_ROW_BYTES;
use crate::state::context::check_condition;

/// An inode, and the directory that has sealed it. A file can have links in several sealed trees.
pub type SealKey = (InodeId, InodeId);

impl Row<2> for (SealKey, ()) {
    fn to_columns(&self) -> [u64; 2] {
        let ((inode, directory), ()) = *self;
        [inode.0, directory.0]
    }

    fn from_columns([inode, directory]: [u64; 2]) -> Self {
        ((InodeId(inode), InodeId(directory)), ())
    }
}

#[derive(Clone, Default)]
pub struct SealTable {
    seals: PagedMap<SealKey, (), PackedItems<2>>,
    /// Counts the commands that may have changed a sealed inode since this replica was loaded. No command
    /// depends on it.
    seal_change_count: u64,
}

impl SealTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.seals.len() as u64 * TREE_ROW_BYTES
    }

    pub fn count_change(&mut self) {
        self.seal_change_count += 1;
    }

    pub(super) fn insert_seal(&mut self, key: SealKey) {
        self.seals.insert(key, ());
    }

    /// Removes the seal of `directory`, or else all seals of `inode`.
    pub(super) fn remove_seals(&mut self, inode: InodeId, directory: Option<InodeId>) {
        let is_removed = |key: &SealKey| directory.is_none_or(|directory| key.1 == directory);
        for key in Vec::from_iter(self.list_seals(inode).filter(is_removed)) {
            self.seals.remove(&key);
        }
    }

    /// Removes the seals that others than `directories` have on `inode`.
    pub fn keep_seals(&mut self, inode: InodeId, mut directories: Vec<InodeId>) {
        directories.sort_unstable();
        let is_removed = |key: &SealKey| directories.binary_search(&key.1).is_err();
        for key in Vec::from_iter(self.list_seals(inode).filter(is_removed)) {
            self.seals.remove(&key);
        }
    }

    pub fn into_pages(self) -> impl Iterator<Item = Page<SealKey, ()>> {
        self.seals
            .into_pages()
            .filter(|page| !page.items.is_empty())
    }

    /// Returns whether the page is valid.
    pub fn restore_page(&mut self, page: Page<SealKey, ()>) -> bool {
        self.seals.append_page(page)
    }

    fn list_seals(&self, inode: InodeId) -> impl Iterator<Item = SealKey> {
        (self.seals.iter_from((inode, InodeId::default())))
            .map(|(key, ())| key)
            .take_while(move |key| key.0 == inode)
    }

    pub fn is_sealed(&self, inode: InodeId) -> bool {
        self.seals.len() > 0 && self.list_seals(inode).next().is_some()
    }

    pub fn seal_change_count(&self) -> u64 {
        self.seal_change_count
    }

    pub fn check_unsealed(&self, inode: InodeId) -> Result<(), FileError> {
        check_condition(!self.is_sealed(inode), FileError::Sealed)
    }
}
