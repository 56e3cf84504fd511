//! The write-back of stores to shared mappings.
//!
//! The kernel writes back whole pages. A page that was filled just before a `WRITE` or a hole punch
//! still has the old bytes, so write-back omits the range of such a change until its pages are dropped.

use std::sync::Arc;

use fuser::ReplyWrite;
use shinglefs_client::{File, WritePosition};
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::{Error, InodeId};

use crate::convert::{RequestError, RequestResult};
use crate::dispatch::MountState;
use crate::files::OpenFile;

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
            history.add_own_range(range.clone());
            let mut ranges = history.cached_holes.record_write_back(offset, &data);
            ranges.extend(
                history
                    .active_ranges
                    .iter()
                    .filter(|range| !range.is_empty())
                    .cloned(),
            );
            ranges
        });
        let parts = Vec::from_iter(omitted_ranges.unwrap_or_default().gaps(&range));
        let operation = move |state: Arc<Self>| async move {
            let _copy_guard = copy_guard;
            for part in parts {
                let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
                let result = open
                    .file
                    .write_owned(WritePosition::At(part.start), data)
                    .await;
                result.map_err(|error| state.record_lost_stores(inode, error))?;
            }
            Ok(())
        };
        self.dispatch(0, reply, operation, move |reply, ()| {
            reply.written(length_bytes)
        });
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
