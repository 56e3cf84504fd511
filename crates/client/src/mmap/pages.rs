//! The state of one open inode's mapped pages.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::bases::PageBases;
use super::changes::ChangeTable;
use super::padding::Padding;

/// What a mount knows about the kernel's pages of one open inode.
#[derive(Default)]
pub(crate) struct MappedPages {
    pub(super) state: Mutex<PageState>,
    /// Held while a part of a base is replaced. It is locked before `state`.
    pub(super) base_lock: Mutex<()>,
    pub(super) changes: Arc<ChangeTable>,
}

#[derive(Default)]
pub(super) struct PageState {
    pub(super) bases: PageBases,
    /// Every page includes the changes up to this version.
    pub(super) page_version: u64,
    pub(super) padding: Padding,
}

impl PageState {
    pub(super) fn finish_retirement(&mut self) {
        self.bases.finish_retirement();
        let has_base = |range: &Range<u64>| self.bases.get_base(range.start).is_some();
        self.padding.retain_ranges(has_base);
    }
}
