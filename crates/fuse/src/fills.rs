//! Reads into the kernel's page cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::Errno;
use tokio::time::{sleep, timeout};

use crate::convert::RequestResult;
use crate::dispatch::MountState;
use crate::files::OpenFile;

/// How long a fill waits for the kernel to accept a smaller size.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A fill is repeated until a truncation on this mount has ended.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

impl MountState {
    /// Fails with `ESTALE` if the file ends below a size that the kernel keeps.
    pub async fn fill_pages(
        self: &Arc<Self>, thread_id: u32, open: &OpenFile, range: Range<u64>,
    ) -> RequestResult<Vec<Bytes>> {
        let attributes = open.file.get_cached_attributes();
        let (files, inode) = (&self.kernel_files, attributes.inode);
        files.access_file(inode, |file| {
            if range.end > file.size_bytes() {
                file.add_padded_page();
            }
            // The kernel drops older pages after the reply to the open, so only a later request
            // proves that it has done so.
            if !open.is_version_recorded.swap(true, Ordering::Relaxed) {
                file.page_version = Some(match file.may_have_pages {
                    true => open.opened_version,
                    false => attributes.data_version,
                });
            }
            (file.may_have_pages, file.has_cached_bytes) = (true, true);
        });
        loop {
            let (old_attributes, read_time) = (open.file.get_cached_attributes(), Instant::now());
            // The kernel has just refreshed the size, and rounds its reads up to whole pages.
            let length_bytes =
                (open.file).clamp_to_known_size(range.start, range.end - range.start);
            let buffers = open.file.read(range.start, length_bytes as usize).await?;
            self.record_page_bases(&open.file, &old_attributes, range.clone(), &buffers);
            self.retire_page_bases(inode);
            let end_offset = range.start + buffers.iter().map(Bytes::len).sum::<usize>() as u64;
            if end_offset == range.end {
                return Ok(buffers);
            }
            let mut attributes = open.file.get_cached_attributes();
            attributes.size_bytes = end_offset;
            let max_size_bytes = files.access_file(inode, |file| {
                file.observe_size(&attributes, read_time);
                file.add_padded_page();
                file.get_max_size_bytes()
            });
            // Boxed, so that the common path's future stays small.
            let lower_size = || {
                Box::pin(timeout(
                    ACCEPTANCE_TIMEOUT,
                    self.lower_size(thread_id, attributes, read_time),
                ))
            };
            if max_size_bytes <= Some(end_offset)
                || lower_size().await.map_err(|_| Errno::ESTALE)?
            {
                return Ok(buffers);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
