//! Fills and writes back the pages of shared mappings without replacing the bytes of other writers.
//!
//! The kernel writes back whole pages, so each commits on the condition that no other mount has changed
//! the file. Otherwise [`conflicts`] commits only the bytes in which a page differs from its base.

mod bases;
mod changes;
mod conflicts;
mod copied_write;
mod copies;
mod eviction;
mod merge;
mod padding;
pub(crate) mod pages;
mod refusals;
mod spill;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use shinglefs_protocol::{FileError, InodeId, Result};

pub use changes::{ChangeKind, RangeChange};
pub(crate) use conflicts::overlay_stores;
pub use copied_write::CopiedWrite;
pub(crate) use copies::{PageCopy, PageStore};
pub use merge::PAGE_BYTES;
pub use spill::{RecordSeal, SpillFile};

use crate::open_inodes::OpenInode;
use crate::write::records::DroppedPages;
use crate::write::{PagePart, Stores};
use crate::{Client, File, Record, WritePosition};
use merge::Page;

/// A merge reads and rewrites a whole chunk.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// Splits `length_bytes` at `offset` into the offset of each page, and the indexes in the page and in the bytes.
fn split_into_pages(
    offset: u64,
    length_bytes: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let first_index = offset as usize % PAGE_BYTES;
    let end_index = first_index + length_bytes;
    (0..end_index).step_by(PAGE_BYTES).map(move |page_start| {
        let (start, end) = (
            page_start.max(first_index),
            end_index.min(page_start + PAGE_BYTES),
        );
        (
            offset + page_start as u64 - first_index as u64,
            start - page_start..end - page_start,
            start - first_index..end - first_index,
        )
    })
}

/// Returns the base of the written-back `page` at `offset` with the `writes` that `base` may lack, and whether
/// `page` lacks them too.
///
/// If a fill has raced with a cached write, only the page's bytes show whether the kernel's copy is in it.
fn add_cached_writes(
    base: PageCopy,
    offset: u64,
    page: &[u8],
    writes: &[(u64, Bytes)],
) -> (PageCopy, bool) {
    let Some(old_page) = (!writes.is_empty()).then(|| base.read_page()).flatten() else {
        return (base, false);
    };
    let mut new_page = old_page;
    for (write_offset, data) in writes {
        let start = offset.max(*write_offset);
        let end = (offset + page.len() as u64).min(write_offset + data.len() as u64);
        if start < end {
            new_page[(start - offset) as usize..(end - offset) as usize].copy_from_slice(
                &data[(start - write_offset) as usize..(end - write_offset) as usize],
            );
        }
    }
    let count_equal_bytes = |other: &Page| {
        page.iter()
            .zip(other)
            .filter(|(left, right)| left == right)
            .count()
    };
    if new_page == old_page {
        return (base, false);
    }
    let is_stale = count_equal_bytes(&new_page) < count_equal_bytes(&old_page);
    (PageCopy::from_page(new_page), is_stale)
}

impl Client {
    /// Whether the fills of `inode` can have a change that another mount has made after `data_version`.
    pub async fn has_remote_change(&self, inode: InodeId, data_version: u64) -> bool {
        let Some(inode) = self.find_open_inode(inode) else {
            return false;
        };
        let latest_version = inode.extent_cache.lock().attributes().data_version;
        let is_remote = || inode.buffer.advance_version(data_version) < latest_version;
        // `latest_version` can include a commit whose reply has not arrived.
        is_remote() && (inode.wait_for_commits().await.is_err() || is_remote())
    }

    /// Lets the copies of written pages exceed their memory limit, in an unnamed file in `directory`.
    pub fn set_spill_directory(&self, directory: PathBuf) {
        (self.state.page_store.spill_directory).get_or_init(|| directory);
    }

    /// Records that the kernel's page may have zeros or other bytes than the file in `range`, until its next
    /// fill. Its write-backs then commit only stores of other values than zero there.
    pub fn mark_padding(&self, inode: InodeId, range: Range<u64>) {
        if let Some(inode) = self
            .find_open_inode(inode)
            .filter(|inode| inode.is_writable())
        {
            inode.mapped_pages.state.lock().padding.add_range(range);
        }
    }

    /// Waits until the write-backs of `inode` that have begun are buffered or refused.
    pub async fn wait_for_write_backs(&self, inode: InodeId) {
        if let Some(inode) = self.find_open_inode(inode) {
            let changes = &inode.mapped_pages.changes;
            (changes.wait_for_changes(ChangeKind::WriteBack, &(0..u64::MAX))).await;
        }
    }
}

impl File {
    /// Reads the pages of `range` for a kernel whose size is at most `get_max_size()`.
    /// It asks for the current size only if the known size does not explain the request.
    pub async fn fill_pages(
        &self,
        range: Range<u64>,
        get_max_size: impl Fn() -> u64,
    ) -> Result<Vec<Bytes>> {
        let (changes, range_bytes) = (&self.inode.mapped_pages.changes, range.end - range.start);
        loop {
            let next_id = changes.begin_fill(&range).await;
            let data_version = self.get_cached_attributes().data_version;
            let mut length_bytes = range_bytes.min(get_max_size().saturating_sub(range.start));
            // The kernel can zero a page above its size.
            if length_bytes == 0 || !self.inode.is_writable() {
                length_bytes = length_bytes.max(self.clamp_to_known_size(range.start, range_bytes));
            }
            let buffers = self.read(range.start, length_bytes as usize).await?;
            self.record_fill(&range, &buffers, data_version);
            if changes.finish_fill(&range, next_id) {
                return Ok(buffers);
            }
        }
    }

    fn record_fill(&self, range: &Range<u64>, buffers: &[Bytes], data_version: u64) {
        if self.inode.is_writable() {
            let mut content = buffers.concat();
            let end_offset = range.start + content.len() as u64;
            {
                let padding = &mut self.inode.mapped_pages.state.lock().padding;
                padding.remove_range(range.clone());
                padding.add_range(end_offset..range.end);
            }
            let length_bytes = (range.end - range.start) as usize;
            content.resize(length_bytes.next_multiple_of(PAGE_BYTES), 0);
            let copies = (self.inode.client.state.page_store).copy_filled_pages(&content);
            (self.inode.mapped_pages.state.lock().bases).set_bases(
                range.start,
                &copies,
                data_version,
            );
            self.inode.client.evict_filled_pages();
        }
    }

    /// Adds the bytes that the kernel has copied into its pages for a write to their bases.
    pub fn record_cached_write(&self, offset: u64, data: &[u8]) {
        let (range, state) = (
            offset..offset + data.len() as u64,
            &self.inode.mapped_pages.state,
        );
        state.lock().padding.remove_range(range.clone());
        let first_offset = offset.next_multiple_of(PAGE_BYTES as u64).min(range.end);
        let (pages, _) = data[(first_offset - offset) as usize..].as_chunks::<PAGE_BYTES>();
        let data_version = self.get_cached_attributes().data_version;
        self.record_bases(first_offset, pages.as_flattened(), data_version);
        let _lock = self.inode.mapped_pages.base_lock.lock();
        for (page_offset, page_indexes, indexes) in split_into_pages(offset, data.len()) {
            if (1..PAGE_BYTES).contains(&indexes.len())
                && let Some((mut page, data_version)) = self.read_base(page_offset)
            {
                page[page_indexes].copy_from_slice(&data[indexes]);
                let copies = self.inode.client.state.page_store.copy_pages(&page);
                (state.lock().bases).set_bases(page_offset, &copies, data_version);
            }
        }
    }

    /// Overwrites `output` with the bytes at `offset` of the latest fills or write-backs, where they are known.
    pub fn read_bases(&self, offset: u64, output: &mut [u8]) {
        for (page_offset, page_indexes, indexes) in split_into_pages(offset, output.len()) {
            if let Some((page, _)) = self.read_base(page_offset) {
                output[indexes].copy_from_slice(&page[page_indexes]);
            }
        }
    }

    fn read_base(&self, offset: u64) -> Option<(Page, u64)> {
        let (copy, data_version) = self
            .inode
            .mapped_pages
            .state
            .lock()
            .bases
            .get_base(offset)?;
        Some((copy.read_page()?, data_version))
    }

    /// Records that every page of the kernel includes the changes up to `data_version`.
    pub fn raise_page_version(&self, data_version: u64) {
        let mut state = self.inode.mapped_pages.state.lock();
        state.page_version = state.page_version.max(data_version);
    }

    /// Returns whether the bases have reached their memory limit. The caller must then drop all of the
    /// kernel's pages, and call [`File::finish_base_retirement`].
    pub fn begin_base_retirement(&self) -> bool {
        let is_overflowing = self.inode.client.state.page_store.is_overflowing();
        self.inode.is_writable()
            && self
                .inode
                .mapped_pages
                .state
                .lock()
                .bases
                .begin_retirement(is_overflowing)
    }

    pub fn finish_base_retirement(&self) {
        self.inode.mapped_pages.state.lock().finish_retirement();
    }

    /// Call it when the kernel's request for a change of `range` arrives.
    pub fn begin_change(&self, kind: ChangeKind, range: Range<u64>) -> RangeChange {
        self.inode.mapped_pages.changes.begin_change(kind, range)
    }

    /// Waits until no page of `range` lacks the bytes of a write that has begun. A store that follows
    /// a read of those bytes must not go to such a page.
    pub async fn wait_for_dropped_pages(&self, range: &Range<u64>) {
        let changes = &self.inode.mapped_pages.changes;
        changes.wait_for_changes(ChangeKind::Direct, range).await;
    }

    /// Until the result is dropped, a successor counts the stores to `range` as lost. The kernel takes the pages
    /// of an aborted write-back for clean.
    pub fn record_write_back(&self, range: Range<u64>) -> Record {
        let value = DroppedPages(self.inode.id);
        (self.inode.client.records()).add_record(&value, [range.start, range.end, 0])
    }

    /// Buffers the mapped `pages` at `offset`. It stalls as [`File::write`] does. If they are refused,
    /// reads still return them, and the flushes of the file report that.
    pub async fn write_pages(&self, write_back: &RangeChange, offset: u64, pages: &[u8]) {
        let load_pages = || std::future::ready(Ok((pages, ())));
        let result = self
            .write_loaded_pages(write_back, offset, load_pages)
            .await;
        result.expect("load_pages does not fail");
    }

    /// Like [`Self::write_pages`]. `load_pages` returns the pages and a guard of their memory. It is called
    /// twice, so that no wait for credit holds that guard (K75). Fails only if its first call does.
    pub async fn write_loaded_pages<P: AsRef<[u8]>, G, F: Future<Output = Result<(P, G)>>>(
        &self,
        write_back: &RangeChange,
        offset: u64,
        load_pages: impl Fn() -> F,
    ) -> Result<()> {
        write_back.wait_for_predecessors().await;
        let (inode, loaded_pages) = (&self.inode, load_pages().await?);
        let pages = loaded_pages.0.as_ref();
        let mut copies = inode.client.state.page_store.copy_pages(pages);
        let (mut parts, data_version) = self.list_parts(write_back, offset, pages, &copies);
        let (length_bytes, last_part) = (pages.len(), pages.as_chunks::<PAGE_BYTES>().1.to_vec());
        drop(loaded_pages);
        inode.buffer.defer_copied_parts(&mut parts, false);
        (inode.buffer).observe_file_version(self.get_cached_attributes().data_version);
        // After a refusal, no further write-back waits for space.
        let charge = match inode
            .buffer
            .access_refused_stores(|stores| stores.check_empty())
        {
            // The file's pages are being dropped, which must not wait. The commit checks the lock.
            Ok(()) if self.has_unconfirmed_locks() => Ok(None),
            Ok(()) => (self
                .prepare_stores(offset, length_bytes as u64, &parts)
                .await)
                .map(Some),
            Err(refusal) => Err(refusal),
        };
        let mut loaded_pages = match &charge {
            Ok(_) => load_pages().await,
            Err(error) => Err(error.clone()),
        };
        let runs = Vec::from_iter(parts.chunk_by(PagePart::is_followed_by));
        for run in runs {
            for parts in run.chunks(inode.get_max_part_count()) {
                let (start, end) = (parts[0].range.start, parts[parts.len() - 1].range.end);
                if let Ok((pages, _)) = &loaded_pages {
                    let data = &pages.as_ref()[(start - offset) as usize..(end - offset) as usize];
                    let stores = Stores::new(parts.to_vec(), data_version);
                    let write = (inode.buffer).write_stores(WritePosition::At(start), data, stores);
                    loaded_pages = write.await.and(loaded_pages);
                }
                match &loaded_pages {
                    Ok(_) => inode.start_merge_task(),
                    Err(error) => inode.buffer.refuse_stores(parts, error.clone()),
                }
            }
        }
        // A cached write above the end of `pages` is not ordered with them, and may be in the base already.
        let _lock = inode.mapped_pages.base_lock.lock();
        let page_offset = offset + (length_bytes - last_part.len()) as u64;
        if !last_part.is_empty()
            && let Some((mut page, _)) = self.read_base(page_offset)
        {
            page[..last_part.len()].copy_from_slice(&last_part);
            copies.pop();
            copies.extend(inode.client.state.page_store.copy_pages(&page));
        }
        // The kernel's pages gain no bytes of other mounts, so they keep their version.
        let mut state = inode.mapped_pages.state.lock();
        state.bases.set_bases(offset, &copies, data_version);
        Ok(())
    }

    fn record_bases(&self, offset: u64, pages: &[u8], data_version: u64) {
        let copies = self.inode.client.state.page_store.copy_pages(pages);
        let mut state = self.inode.mapped_pages.state.lock();
        state.bases.set_bases(offset, &copies, data_version);
    }

    /// Returns the parts of `pages` that are no padding and that no write in progress replaces, and a version
    /// that all include. Zeros that may be either padding or stores count as dropped.
    fn list_parts(
        &self,
        write_back: &RangeChange,
        offset: u64,
        pages: &[u8],
        copies: &[PageCopy],
    ) -> (Vec<PagePart>, u64) {
        let mut omitted_ranges = write_back.list_unfilled_ranges(ChangeKind::Direct);
        let copied_ranges = write_back.list_unfilled_ranges(ChangeKind::Cached);
        let cached_writes = write_back.list_unfilled_data();
        let state = self.inode.mapped_pages.state.lock();
        let (mut parts, mut data_version) = (Vec::new(), u64::MAX);
        let mut ambiguous_ranges = Vec::new();
        for ((offset, _, indexes), content) in split_into_pages(offset, pages.len()).zip(copies) {
            let (base, base_version) = state.bases.get_base(offset).unzip();
            data_version = data_version.min(base_version.unwrap_or(0));
            let (range, page) = (offset..offset + indexes.len() as u64, &pages[indexes]);
            let old_base = base.map(PageCopy::into_written);
            let (base, is_stale) = (old_base.clone())
                .map(|base| add_cached_writes(base, offset, page, &cached_writes))
                .unzip();
            let is_stale = is_stale == Some(true);
            let read_base = || {
                if is_stale { &old_base } else { &base }
                    .as_ref()
                    .and_then(PageCopy::read_page)
            };
            let create_part = |range| PagePart {
                range,
                base: base.clone(),
                content: content.clone(),
            };
            // A page that was filled again after the kernel's copy has the old bytes between its stores.
            for copied in copied_ranges.overlapping(&range) {
                let Some(base) = read_base() else { break };
                let copied = copied.start.max(range.start)..copied.end.min(range.end);
                let is_unchanged = |byte_offset: &u64| {
                    let index = (byte_offset - offset) as usize;
                    base[index] == page[index]
                };
                if copied.clone().all(|byte_offset| is_unchanged(&byte_offset)) {
                    omitted_ranges.insert(copied);
                } else if is_stale {
                    omitted_ranges
                        .extend(copied.filter(is_unchanged).map(|start| start..start + 1));
                }
            }
            let comparison = state.padding.compare_page(offset, page, read_base);
            ambiguous_ranges.extend(comparison.ambiguous_range);
            omitted_ranges.extend(comparison.omitted_ranges);
            parts.extend(omitted_ranges.gaps(&range).map(create_part));
        }
        let data_version = data_version.max(state.page_version);
        drop(state);
        for range in ambiguous_ranges {
            tracing::error!(inode = %self.inode.id, ?range, "dropping zeros in a mapped page that the kernel may have produced");
            self.record_dropped_range(range, FileError::WriteConflict.into());
        }
        (parts, data_version)
    }
}

impl OpenInode {
    /// Returns the most pages in one chunk.
    fn get_max_part_count(&self) -> usize {
        let parameters = self.client.cluster().get_map().parameters;
        (MAX_CHUNK_BYTES.min(parameters.max_cell_payload_bytes()) / PAGE_BYTES).max(1)
    }

    fn start_merge_task(self: &Arc<Self>) {
        if self.buffer.claim_merge_task() {
            tokio::spawn(self.clone().resolve_conflicts());
        }
    }
}
