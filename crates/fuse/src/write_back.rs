//! The write-back of stores to shared mappings.
//!
//! The kernel writes back whole pages. A page that was filled just before a `WRITE` or a hole punch
//! still has the old bytes, so write-back omits the range of such a change until its pages are dropped.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::ReplyWrite;
use rangemap::RangeSet;
use shinglefs_client::{File, PAGE_BYTES, PageBase};
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::{Error, InodeId};

use crate::convert::{RequestError, RequestResult};
use crate::dispatch::MountState;
use crate::files::OpenFile;
use crate::page_bases::{PageBases, UNKNOWN_HASH};
use crate::range_change::RangeChange;

/// The most files whose lost stores are recorded.
const MAX_LOST_FILE_COUNT: usize = 64 * 1024;

impl MountState {
    /// The request has no caller, no flags of a descriptor, and no effect on the kernel's size.
    pub fn write_back_pages(
        self: &Arc<Self>, open: Arc<OpenFile>, offset: u64, data: &[u8], reply: ReplyWrite,
    ) {
        let (inode, length_bytes) = (open.file.get_cached_attributes().inode, data.len() as u32);
        let (data, copy_guard) = self.write_copies.copy_data(data);
        let range = offset..offset + u64::from(length_bytes);
        let omitted_ranges = self.kernel_files.access_history(inode, |history| {
            history.has_write_backs = true;
            history.add_own_range(range);
            let ranges = history.active_ranges.iter().cloned();
            RangeSet::from_iter(ranges.filter(|range| !range.is_empty()))
        });
        let operation = move |state: Arc<Self>| async move {
            let (_copy_guard, omitted_ranges) = (copy_guard, omitted_ranges.unwrap_or_default());
            for (offset, page) in (offset..).step_by(PAGE_BYTES).zip(data.chunks(PAGE_BYTES)) {
                let result = state
                    .write_back_page(&open, offset, page, &omitted_ranges)
                    .await;
                result.map_err(|error| state.record_lost_stores(inode, error))?;
            }
            Ok(())
        };
        self.dispatch(0, reply, operation, move |reply, ()| {
            reply.written(length_bytes)
        });
    }

    async fn write_back_page(
        &self, open: &OpenFile, offset: u64, page: &[u8], omitted_ranges: &RangeSet<u64>,
    ) -> Result<(), Error> {
        let inode = open.file.get_cached_attributes().inode;
        let base = self.access_page_bases(inode, |bases| bases.get_base(offset));
        let mut base = base.flatten().unwrap_or(PageBase {
            data_version: open.opened_version,
            hash: UNKNOWN_HASH,
        });
        // A block keeps the version of pages that have been dropped.
        let page_version = (self.kernel_files).access_file(inode, |file| file.page_version);
        base.data_version = base.data_version.max(page_version.flatten().unwrap_or(0));
        for part in Vec::from_iter(omitted_ranges.gaps(&(offset..offset + page.len() as u64))) {
            let range = (part.start - offset) as usize..(part.end - offset) as usize;
            open.file.write_page(offset, page, range, base).await?;
        }
        // The kernel's page gains no bytes of other mounts, so it keeps its version.
        let hashes = [open.file.record_page(page)];
        self.access_page_bases(inode, |bases| {
            bases.set_bases(offset, &hashes, base.data_version)
        });
        Ok(())
    }

    fn access_page_bases<T>(
        &self, inode: InodeId, access: impl FnOnce(&mut PageBases) -> T,
    ) -> Option<T> {
        (self.kernel_files)
            .access_history(inode, |history| history.page_bases.as_mut().map(access))?
    }

    /// Records that the pages of `range` enter the kernel's cache, with `buffers` and then zeros.
    pub fn record_page_bases(
        &self, file: &File, attributes: &Attributes, range: Range<u64>, buffers: &[Bytes],
    ) {
        if self.access_page_bases(attributes.inode, |_| ()).is_some() {
            let mut content = buffers.concat();
            content.resize((range.end - range.start) as usize, 0);
            let hashes = Vec::from_iter(
                content
                    .chunks(PAGE_BYTES)
                    .map(|page| file.record_page(page)),
            );
            self.access_page_bases(attributes.inode, |bases| {
                bases.set_bases(range.start, &hashes, attributes.data_version)
            });
        }
    }

    /// Bounds the memory of a file's page bases. An invalidation waits for the fills in progress.
    pub fn retire_page_bases(self: &Arc<Self>, inode: InodeId) {
        if self.access_page_bases(inode, PageBases::begin_retirement) == Some(true) {
            let state = self.clone();
            self.runtime.spawn(async move {
                // It fails only if the kernel no longer holds the inode.
                let _ = state.invalidate_pages(inode, 0).await;
                state.access_page_bases(inode, PageBases::finish_retirement);
            });
        }
    }

    /// Waits for the write-backs of `change`'s range that started too early to omit it.
    pub async fn wait_for_write_backs(&self, change: &RangeChange) -> RequestResult<()> {
        let Range { start, end } = change.range;
        if change.may_follow_write_back {
            self.invalidate_range(change.inode, start, end - start)
                .await?;
        }
        Ok(())
    }

    pub fn may_have_stores(&self, inode: InodeId) -> bool {
        self.client.is_writable(inode)
            && (self.kernel_files).access_file(inode, |file| file.may_have_pages) == Some(true)
    }

    /// Makes the kernel move the stores to the file's mappings into the write buffer.
    pub async fn collect_stores(&self, inode: InodeId) -> RequestResult<()> {
        if self.may_have_stores(inode) {
            self.invalidate_pages(inode, 0).await?;
        }
        Ok(())
    }

    /// Lets an open keep the pages of a mapped file if only this mount has written it. Dropping a
    /// page that a direct read has pinned as its buffer would lose that read's bytes.
    pub async fn advance_page_version(&self, file: &File, attributes: Attributes) {
        let Attributes {
            inode,
            data_version,
            ..
        } = attributes;
        if self.may_have_stores(inode)
            && let Some(Some(version)) = self
                .kernel_files
                .access_file(inode, |file| file.page_version)
            && file.is_local_change(version, data_version).await
        {
            self.kernel_files.access_file(inode, |file| {
                if file.page_version >= Some(version) {
                    file.page_version = file.page_version.max(Some(data_version));
                }
            });
        }
    }

    /// Records a failed write-back, which no call may be left to report, and returns its errno.
    pub fn record_lost_stores(&self, inode: InodeId, error: Error) -> RequestError {
        self.kernel_files
            .access_file(inode, |file| file.page_version = None);
        let (error, mut lost_stores) = (RequestError::from(error), self.lost_stores.lock());
        if lost_stores.len() < MAX_LOST_FILE_COUNT {
            lost_stores.insert(inode, error);
        }
        error
    }
}
