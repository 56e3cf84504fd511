//! Bounds the memory for the copies of pages that have only been read.
//!
//! A copy must last as long as the kernel's page, which a mapping can store to without a request. So above
//! the limit, the file with the most such copies loses its cached pages.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use shinglefs_protocol::InodeId;

use super::PAGE_BYTES;
use super::copies::Evictor;
use crate::Client;

impl Client {
    /// Limits those copies to `max_bytes`. `drop_pages` drops all of the kernel's pages of a file, and
    /// completes once their stores are in the write buffer.
    pub fn limit_filled_pages(
        &self,
        max_bytes: usize,
        drop_pages: impl Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        self.state.page_store.evictor.get_or_init(|| Evictor {
            max_page_count: max_bytes / PAGE_BYTES,
            drop_pages: Box::new(drop_pages),
            evicted_page_count: Mutex::new(0),
        });
    }

    /// Starts an eviction if the copies exceed their limit. Call it after each fill.
    pub(super) fn evict_filled_pages(&self) {
        let store = self.state.page_store.clone();
        let Some(evictor) = store.evictor.get() else {
            return;
        };
        let mut evicted_page_count = evictor.evicted_page_count.lock();
        if store.get_filled_page_count() <= evictor.max_page_count + *evicted_page_count {
            return;
        }
        let inodes = self.list_writable_inodes().into_iter();
        let Some(inode) = inodes.max_by_key(|inode| {
            inode
                .mapped_pages
                .state
                .lock()
                .bases
                .count_evictable_pages()
        }) else {
            return;
        };
        let page_count = {
            let bases = &mut inode.mapped_pages.state.lock().bases;
            let page_count @ 1.. = bases.count_evictable_pages() else {
                return;
            };
            bases.retire_blocks();
            page_count
        };
        *evicted_page_count += page_count;
        let (invalidation, store) = ((evictor.drop_pages)(inode.id), store.clone());
        tokio::spawn(async move {
            invalidation.await;
            inode.mapped_pages.state.lock().finish_retirement();
            let evictor = store.evictor.get().expect("it has started this eviction");
            *evictor.evicted_page_count.lock() -= page_count;
        });
    }
}
