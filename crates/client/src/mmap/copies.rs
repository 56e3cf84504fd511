//! Immutable copies of mapped pages: the bases for merges, and the stores that have been refused.
//!
//! The kernel reports no eviction and accepts any number of stores. So the copies of written pages above
//! [`MAX_MEMORY_PAGE_COUNT`] are in one [`SpillFile`], which the host caches as memory allows. If that
//! file has no space, they stay in memory, and the mount drops cached pages to free their bases.
//!
//! A page that has only been read never reaches that file. [`super::eviction`] bounds the memory of those.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_protocol::InodeId;

use super::merge::{PAGE_BYTES, Page, hash_page, pad_page};
use super::spill::{RecordSeal, SpillFile};

const MAX_MEMORY_PAGE_COUNT: usize = (64 << 20) / PAGE_BYTES;
/// Above this count, which only a failure of the file allows, each file keeps few bases.
const RETIREMENT_PAGE_COUNT: usize = (256 << 20) / PAGE_BYTES;
/// Above this count, refused stores are dropped, because nothing else bounds their memory.
const MAX_OVERFLOW_PAGE_COUNT: usize = (1 << 30) / PAGE_BYTES;
/// The file does not grow into this much free space of its filesystem.
const MIN_FREE_BYTES: u64 = 1 << 30;

/// The copies of one mount.
#[derive(Default)]
pub(crate) struct PageStore {
    pub spill_directory: OnceLock<PathBuf>,
    pub(super) evictor: OnceLock<Evictor>,
    filled_page_count: AtomicUsize,
    state: Mutex<StoreState>,
}

#[derive(Default)]
struct StoreState {
    memory_page_count: usize,
    /// It exists while it has a page.
    file: Option<Arc<SpillFile>>,
    used_slots: RangeSet<u64>,
}

#[derive(Clone)]
pub(crate) struct PageCopy(Arc<(u64, Location)>);

enum Location {
    Zeros,
    /// It has the store whose limit it counts towards.
    Memory(Box<Page>, Option<Arc<PageStore>>),
    /// The page of a fill.
    Filled(Box<Page>, Arc<PageStore>),
    /// It has the index of its slot.
    File(u64, RecordSeal, Arc<PageStore>),
}

impl Drop for Location {
    fn drop(&mut self) {
        match self {
            Self::Memory(_, Some(store)) => store.state.lock().memory_page_count -= 1,
            Self::Filled(_, store) => _ = store.filled_page_count.fetch_sub(1, Ordering::Relaxed),
            Self::File(slot, _, store) => store.free_slots(*slot..*slot + 1),
            _ => {}
        }
    }
}

impl PartialEq for PageCopy {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl PageCopy {
    /// Its memory counts towards no limit.
    pub fn from_page(page: Page) -> Self {
        Self::new(&page, Location::Memory(Box::new(page), None))
    }

    fn new(page: &Page, location: Location) -> Self {
        Self(Arc::new((hash_page(page), location)))
    }

    pub fn hash(&self) -> u64 {
        self.0.0
    }

    pub(super) fn is_filled(&self) -> bool {
        matches!(self.0.1, Location::Filled(..))
    }

    /// Returns a copy that counts as written, for the base of stores, which an eviction does not free.
    pub(super) fn into_written(self) -> Self {
        match &self.0.1 {
            Location::Filled(page, store) => store.copy_pages(&**page).remove(0),
            _ => self,
        }
    }

    pub fn exceeds_memory_limit(&self) -> bool {
        matches!(&self.0.1, Location::Memory(_, Some(store))
            if store.state.lock().memory_page_count > MAX_OVERFLOW_PAGE_COUNT)
    }

    /// Returns `None` if the file has lost the page.
    pub fn read_page(&self) -> Option<Page> {
        let mut page = [0; PAGE_BYTES];
        match &self.0.1 {
            Location::Zeros => Some(page),
            Location::Memory(page, _) | Location::Filled(page, _) => Some(**page),
            Location::File(slot, seal, store) => {
                let file = store.state.lock().file.clone()?;
                let result = file.read_record(slot * PAGE_BYTES as u64, seal, &mut page);
                result.is_ok().then_some(page)
            }
        }
    }
}

impl PageStore {
    /// Returns one copy in memory for each of the whole `pages` of a fill.
    pub(super) fn copy_filled_pages(self: &Arc<Self>, pages: &[u8]) -> Vec<PageCopy> {
        let copy_page = |page: &Page| {
            if *page == [0; PAGE_BYTES] {
                return PageCopy::new(page, Location::Zeros);
            }
            self.filled_page_count.fetch_add(1, Ordering::Relaxed);
            PageCopy::new(page, Location::Filled(Box::new(*page), self.clone()))
        };
        Vec::from_iter(pages.as_chunks().0.iter().map(copy_page))
    }

    pub(super) fn get_filled_page_count(&self) -> usize {
        self.filled_page_count.load(Ordering::Relaxed)
    }

    /// Returns one copy for each page of the written `content`. The last one is padded with zeros.
    pub fn copy_pages(self: &Arc<Self>, content: &[u8]) -> Vec<PageCopy> {
        let (pages, rest) = content.as_chunks::<PAGE_BYTES>();
        let last_page = (!rest.is_empty()).then(|| pad_page(rest));
        let is_zero = |page: &Page| *page == [0; PAGE_BYTES];
        let runs = pages.chunk_by(|left, right| is_zero(left) == is_zero(right));
        let copy_to_memory = |page: &Page| Location::Memory(Box::new(*page), Some(self.clone()));
        let mut copies = Vec::new();
        for mut run in runs.chain([last_page.as_slice()]) {
            while let Some(first) = run.first() {
                let locations = if is_zero(first) {
                    vec![Location::Zeros]
                } else if self.reserve_memory() {
                    vec![copy_to_memory(first)]
                } else {
                    self.spill_pages(run).unwrap_or_else(|error| {
                        tracing::debug!(%error, "cannot spill copies of mapped pages");
                        self.state.lock().memory_page_count += run.len();
                        run.iter().map(copy_to_memory).collect()
                    })
                };
                let stored_pages;
                (stored_pages, run) = run.split_at(locations.len());
                let entries = stored_pages.iter().zip(locations);
                copies.extend(entries.map(|(page, location)| PageCopy::new(page, location)));
            }
        }
        copies
    }

    pub fn is_overflowing(&self) -> bool {
        self.state.lock().memory_page_count > RETIREMENT_PAGE_COUNT
    }

    fn reserve_memory(&self) -> bool {
        let page_count = &mut self.state.lock().memory_page_count;
        let has_space = *page_count < MAX_MEMORY_PAGE_COUNT;
        *page_count += usize::from(has_space);
        has_space
    }

    /// Writes at least the first of `pages` to the file.
    fn spill_pages(self: &Arc<Self>, pages: &[Page]) -> io::Result<Vec<Location>> {
        let (file, slots) = self.allocate_slots(pages.len() as u64)?;
        let offset = slots.start * PAGE_BYTES as u64;
        let data = pages[..(slots.end - slots.start) as usize].as_flattened();
        let seals = (file.write_records(offset, data, PAGE_BYTES))
            .inspect_err(|_| self.free_slots(slots.clone()))?;
        let create_location = |(slot, seal)| Location::File(slot, seal, self.clone());
        Ok(slots.zip(seals).map(create_location).collect())
    }

    /// Returns the first free range, up to `max_count` slots.
    fn allocate_slots(&self, max_count: u64) -> io::Result<(Arc<SpillFile>, Range<u64>)> {
        let directory = self.spill_directory.get().ok_or(io::ErrorKind::NotFound)?;
        let mut state = self.state.lock();
        let gap = state.used_slots.gaps(&(0..u64::MAX)).next();
        let gap = gap.expect("a file has fewer than u64::MAX slots");
        if gap.end == u64::MAX {
            let statistics = rustix::fs::statvfs(directory)?;
            if statistics.f_bavail * statistics.f_frsize < MIN_FREE_BYTES {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        let file = match &state.file {
            Some(file) => file.clone(),
            None => Arc::new(SpillFile::create(directory)?),
        };
        let slots = gap.start..gap.end.min(gap.start + max_count);
        state.used_slots.insert(slots.clone());
        state.file = Some(file.clone());
        Ok((file, slots))
    }

    fn free_slots(&self, slots: Range<u64>) {
        let mut state = self.state.lock();
        state.used_slots.remove(slots);
        if state.used_slots.is_empty() {
            state.file = None;
        }
    }
}

/// See `eviction`.
pub(super) struct Evictor {
    pub(super) max_page_count: usize,
    pub(super) drop_pages: Box<dyn Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync>,
    /// The copies that the evictions in progress will free.
    pub(super) evicted_page_count: Mutex<usize>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_full_store() -> Arc<PageStore> {
        let store = Arc::<PageStore>::default();
        store.state.lock().memory_page_count = MAX_MEMORY_PAGE_COUNT - 1;
        store
    }

    #[test]
    fn pages_above_memory_limit_return_intact_and_reuse_slots() {
        let store = create_full_store();
        store.spill_directory.get_or_init(std::env::temp_dir);
        let pages = [1, 2, 0, 3, 4].map(|byte| [byte; PAGE_BYTES]);
        let mut first_copies = store.copy_pages(pages.as_flattened());
        first_copies.remove(3);
        let second_copies = store.copy_pages(&pages.as_flattened()[..4 * PAGE_BYTES + 1]);
        let copies = first_copies.iter().chain(&second_copies);
        let actual = Vec::from_iter(copies.map(|copy| copy.read_page().unwrap()));
        let expected = [&pages[..3], &pages[4..], &pages[..4], &[pad_page(&[4])]].concat();
        assert!(actual == expected);
        assert_eq!(store.state.lock().used_slots.first(), Some(&(0..6)));
        drop((first_copies, second_copies));
        assert!(store.state.lock().file.is_none());
    }

    #[test]
    fn page_that_cannot_be_spilled_stays_in_memory() {
        let store = Arc::<PageStore>::default();
        store.state.lock().memory_page_count = RETIREMENT_PAGE_COUNT;
        let copies = store.copy_pages(&[1; PAGE_BYTES]);
        assert!(copies[0].read_page() == Some([1; PAGE_BYTES]) && store.is_overflowing());
        drop(copies);
        assert!(!store.is_overflowing());
    }
}
