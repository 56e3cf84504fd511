//! Fills and writes back the pages of shared mappings without replacing the bytes of other writers.
//!
//! The kernel writes back whole pages, so each commits on the condition that no other mount has changed
//! the file. Otherwise [`conflicts`] commits only the bytes in which a page differs from its base.
//!
//! A page that was filled just before a write or a hole punch of this mount still has the old bytes.
//! So a write-back omits the range of each such change, until the kernel has dropped its pages.

mod bases;
mod conflicts;
mod merge;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_protocol::{InodeId, Result};
use tokio::sync::Notify;

pub use merge::PAGE_BYTES;

use crate::open_inodes::OpenInode;
use crate::write::{PagePart, PartBase, Stores};
use crate::{Client, File, WritePosition};
use bases::PageBases;
use merge::{hash_page, pad_page};

/// The page copies of smaller files have their own cache.
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
/// A merge reads and rewrites a whole chunk.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// What a mount knows about the kernel's pages of one open inode.
#[derive(Default)]
pub(crate) struct MappedPages {
    state: Mutex<State>,
    write_back_ended: Notify,
}

#[derive(Default)]
struct State {
    bases: PageBases,
    /// Every page includes the changes up to this version.
    page_version: u64,
    /// The zeros after the end of the file in the latest partial page that was filled.
    padding_range: Range<u64>,
    changing_ranges: Vec<Range<u64>>,
    write_back_ids: BTreeSet<u64>,
    write_back_count: u64,
}

impl State {
    /// Records that the pages of `range` have new content, with `padding_range` at its end.
    fn replace_padding(&mut self, range: &Range<u64>, padding_range: Range<u64>) {
        if !padding_range.is_empty() || self.has_padding(range) {
            self.padding_range = padding_range;
        }
    }

    fn has_padding(&self, range: &Range<u64>) -> bool {
        range.start.max(self.padding_range.start) < range.end.min(self.padding_range.end)
    }
}

/// A write or hole punch in progress. Drop it after the kernel has dropped the pages of its range.
pub struct RangeChange {
    inode: Arc<OpenInode>,
    range: Range<u64>,
    /// Whether the change must begin with [`Client::wait_for_write_backs`].
    pub follows_write_back: bool,
}

/// A write-back that has arrived from the kernel and is not buffered yet.
pub struct WriteBack {
    inode: Arc<OpenInode>,
    id: u64,
    omitted_ranges: RangeSet<u64>,
}

impl Drop for RangeChange {
    fn drop(&mut self) {
        let ranges = &mut self.inode.mapped_pages.state.lock().changing_ranges;
        let index = ranges.iter().position(|range| *range == self.range);
        ranges.swap_remove(index.expect("begin_change has added the range"));
    }
}

impl Drop for WriteBack {
    fn drop(&mut self) {
        let pages = &self.inode.mapped_pages;
        pages.state.lock().write_back_ids.remove(&self.id);
        pages.write_back_ended.notify_waiters();
    }
}

impl Client {
    /// Waits until the write-backs of `inode` that have begun are buffered or have failed.
    pub async fn wait_for_write_backs(&self, inode: InodeId) {
        let Some(inode) = self.find_open_inode(inode) else {
            return;
        };
        let pages = &inode.mapped_pages;
        let last_id = pages.state.lock().write_back_count;
        loop {
            let ended = pages.write_back_ended.notified();
            let first_id = pages.state.lock().write_back_ids.first().copied();
            if first_id.is_none_or(|id| id > last_id) {
                return;
            }
            ended.await;
        }
    }
}

impl File {
    /// Reads the pages of `range` for a kernel that has been told the size `reported_size_bytes`.
    /// It asks for the current size only if the known size does not explain the request.
    pub async fn fill_pages(
        &self,
        range: Range<u64>,
        reported_size_bytes: u64,
    ) -> Result<Vec<Bytes>> {
        let data_version = self.get_cached_attributes().data_version;
        let range_bytes = range.end - range.start;
        let reported_bytes = range_bytes.min(reported_size_bytes.saturating_sub(range.start));
        let length_bytes = reported_bytes.max(self.clamp_to_known_size(range.start, range_bytes));
        let buffers = self.read(range.start, length_bytes as usize).await?;
        if self.inode.is_writable() {
            let mut content = buffers.concat();
            let end_offset = range.start + content.len() as u64;
            let padding_range = end_offset..end_offset.next_multiple_of(PAGE_BYTES as u64);
            self.inode
                .mapped_pages
                .state
                .lock()
                .replace_padding(&range, padding_range);
            content.resize(range_bytes as usize, 0);
            self.record_bases(range.start, content.into(), data_version);
        }
        Ok(buffers)
    }

    /// Records the whole pages of a write that the kernel has also copied into its cache.
    pub fn record_cached_write(&self, offset: u64, data: &Bytes) {
        self.inode
            .mapped_pages
            .state
            .lock()
            .replace_padding(&(offset..offset + data.len() as u64), 0..0);
        let page_offset = offset.next_multiple_of(PAGE_BYTES as u64);
        let mut pages = data.slice(data.len().min((page_offset - offset) as usize)..);
        pages.truncate(pages.len() / PAGE_BYTES * PAGE_BYTES);
        self.record_bases(
            page_offset,
            pages,
            self.get_cached_attributes().data_version,
        );
    }

    /// Records that every page of the kernel includes the changes up to `data_version`.
    pub fn raise_page_version(&self, data_version: u64) {
        let mut state = self.inode.mapped_pages.state.lock();
        state.page_version = state.page_version.max(data_version);
    }

    /// Returns whether the bases have reached their memory limit. The caller must then drop all of the
    /// kernel's pages, and call [`File::finish_base_retirement`].
    pub fn begin_base_retirement(&self) -> bool {
        self.inode.is_writable()
            && self
                .inode
                .mapped_pages
                .state
                .lock()
                .bases
                .begin_retirement()
    }

    pub fn finish_base_retirement(&self) {
        self.inode
            .mapped_pages
            .state
            .lock()
            .bases
            .finish_retirement();
    }

    pub fn begin_change(&self, range: Range<u64>) -> RangeChange {
        let mut state = self.inode.mapped_pages.state.lock();
        state.changing_ranges.push(range.clone());
        RangeChange {
            inode: self.inode.clone(),
            range,
            follows_write_back: !state.write_back_ids.is_empty(),
        }
    }

    pub fn begin_write_back(&self) -> WriteBack {
        let state = &mut *self.inode.mapped_pages.state.lock();
        state.write_back_count += 1;
        state.write_back_ids.insert(state.write_back_count);
        let ranges = state.changing_ranges.iter().cloned();
        WriteBack {
            inode: self.inode.clone(),
            id: state.write_back_count,
            omitted_ranges: ranges.filter(|range| !range.is_empty()).collect(),
        }
    }

    /// Buffers the mapped `pages` at `offset`. It stalls as [`File::write`] does.
    pub async fn write_pages(
        &self,
        write_back: &WriteBack,
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        self.prepare_write(WritePosition::At(offset), pages.len() as u64)
            .await?;
        let (parts, data_version) = write_back.list_parts(offset, &pages);
        let (buffer, cluster) = (&self.inode.buffer, self.inode.client.cluster());
        let chunk_bytes =
            MAX_CHUNK_BYTES.min(cluster.get_map().parameters.max_cell_payload_bytes());
        let runs =
            Vec::from_iter(parts.chunk_by(|left, right| left.range.end == right.range.start));
        for run in runs {
            for parts in run.chunks((chunk_bytes / PAGE_BYTES).max(1)) {
                let (start, end) = (parts[0].range.start, parts[parts.len() - 1].range.end);
                let stores = Stores {
                    parts: parts.to_vec(),
                    data_version,
                    preconditions: None,
                };
                let data = &pages[(start - offset) as usize..(end - offset) as usize];
                buffer
                    .write_stores(WritePosition::At(start), data, stores)
                    .await?;
                if buffer.claim_merge_task() {
                    tokio::spawn(self.inode.clone().resolve_conflicts());
                }
            }
        }
        // The kernel's pages gain no bytes of other mounts, so they keep their version.
        self.record_bases(offset, pages, data_version);
        Ok(())
    }

    /// Records the hash of each page, and caches the pages for merges.
    fn record_bases(&self, offset: u64, pages: Bytes, data_version: u64) {
        let hashes = Vec::from_iter(pages.chunks(PAGE_BYTES).map(|page| match page.try_into() {
            Ok(page) => hash_page(page),
            Err(_) => hash_page(&pad_page(page)),
        }));
        let is_large = self.get_cached_attributes().size_bytes > MAX_SMALL_FILE_BYTES;
        let keys = hashes.iter().map(|hash| (self.inode.id, *hash));
        let copies = &self.inode.client.state.page_copies[usize::from(is_large)];
        copies.lock().insert_slices(keys, &pages, PAGE_BYTES);
        let mut state = self.inode.mapped_pages.state.lock();
        state.bases.set_bases(offset, &hashes, data_version);
    }
}

impl WriteBack {
    /// Returns the parts of `pages` that are not omitted, and a version that all of them include.
    fn list_parts(&self, offset: u64, pages: &[u8]) -> (Vec<PagePart>, u64) {
        let state = self.inode.mapped_pages.state.lock();
        let (mut parts, mut data_version) = (Vec::new(), u64::MAX);
        for (offset, page) in (offset..).step_by(PAGE_BYTES).zip(pages.chunks(PAGE_BYTES)) {
            let base = state.bases.get_base(offset);
            data_version = data_version.min(base.data_version);
            for range in self
                .omitted_ranges
                .gaps(&(offset..offset + page.len() as u64))
            {
                let base = PartBase::Page {
                    hash: base.hash,
                    prefix: Bytes::copy_from_slice(&page[..(range.start - offset) as usize]),
                    suffix: Bytes::copy_from_slice(&page[(range.end - offset) as usize..]),
                };
                parts.push(PagePart { range, base });
            }
        }
        // A kernel that has missed a truncation writes padding, which this mount's appends may have
        // replaced. The version 0 makes the commit merge it.
        match state.has_padding(&(offset..offset + pages.len() as u64)) {
            true => (parts, 0),
            false => (parts, data_version.max(state.page_version)),
        }
    }
}
