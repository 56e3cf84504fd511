//! Reads into the kernel's page cache.
//!
//! The kernel pads a short fill with zeros, and ignores its length if any other change of the inode
//! overlaps it. After another mount's truncation, reads would then return those zeros. No notification
//! lowers a size, so before such a fill ends, the mount calls `statx` on its own file, through a
//! reader's descriptor, until the kernel has accepted the smaller size.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::Errno;
use rustix::fs::{AtFlags, StatxFlags, statx};
use shinglefs_client::File;
use shinglefs_protocol::InodeId;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::caller::wait_for_grace_period;
use crate::convert::RequestResult;
use crate::dispatch::MountState;
use crate::files::OpenFile;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Appends on this mount can keep restoring the old size.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(5);

struct Fill {
    buffers: Vec<Bytes>,
    /// The end of the fill, if the kernel's size may be above it.
    early_end_offset: Option<u64>,
}

fn read_size(descriptor: &OwnedFd, flags: AtFlags) -> Option<u64> {
    let status = statx(
        descriptor,
        "",
        flags | AtFlags::EMPTY_PATH,
        StatxFlags::SIZE,
    );
    Some(status.ok()?.stx_size)
}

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
        let fill = self.read_fill(&open.file, range.clone()).await?;
        match fill.early_end_offset {
            // Boxed, so that the common path's future stays small.
            Some(_) => Box::pin(self.lower_size(thread_id, &open.file, range, fill)).await,
            None => Ok(fill.buffers),
        }
    }

    async fn read_fill(self: &Arc<Self>, file: &File, range: Range<u64>) -> RequestResult<Fill> {
        let (old_attributes, start_time) = (file.get_cached_attributes(), Instant::now());
        let inode = old_attributes.inode;
        // The kernel has just refreshed the size, and rounds its reads up to whole pages.
        let length_bytes = file.clamp_to_known_size(range.start, range.end - range.start);
        let buffers = file.read(range.start, length_bytes as usize).await?;
        self.record_page_bases(&old_attributes, range.clone(), &buffers);
        self.retire_page_bases(inode);
        let end_offset = range.start + buffers.iter().map(Bytes::len).sum::<usize>() as u64;
        let is_end_early = end_offset < range.end && {
            let mut attributes = file.get_cached_attributes();
            attributes.size_bytes = end_offset;
            let max_size_bytes = self.kernel_files.access_file(inode, |file| {
                file.observe_size(&attributes, start_time);
                file.add_padded_page();
                file.get_max_size_bytes()
            });
            max_size_bytes > Some(end_offset)
        };
        Ok(Fill {
            buffers,
            early_end_offset: is_end_early.then_some(end_offset),
        })
    }

    /// Repeats `fill` until the kernel's size is not above its end. The file may grow meanwhile.
    async fn lower_size(
        self: &Arc<Self>, thread_id: u32, file: &File, range: Range<u64>, mut fill: Fill,
    ) -> RequestResult<Vec<Bytes>> {
        let (inode, device) = (file.get_cached_attributes().inode, *self.device.wait());
        let descriptor = (self.descriptor_holders).open_file(thread_id, device, inode.0);
        let Some(descriptor) = descriptor.await.map(Arc::new) else {
            // The file is only mapped, and a mapping has zeros after the end.
            return Ok(fill.buffers);
        };
        let (deadline, mut refresh) = (Instant::now() + ACCEPTANCE_TIMEOUT, None);
        while let Some(end_offset) = fill.early_end_offset
            && !self
                .confirm_size_limit(&descriptor, inode, end_offset)
                .await
        {
            let append_count =
                (self.kernel_files).access_file(inode, |file| file.stale_append_count);
            if append_count > Some(0) || Instant::now() > deadline {
                return Err(Errno::ESTALE.into());
            }
            if refresh.as_ref().is_none_or(JoinHandle::is_finished) {
                let (state, descriptor) = (self.clone(), descriptor.clone());
                refresh = Some(spawn_blocking(move || state.refresh_size(&descriptor)));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            fill = self.read_fill(file, range.clone()).await?;
        }
        Ok(fill.buffers)
    }

    /// Returns whether the kernel's size is at most `limit_bytes`, and no write is about to raise it.
    async fn confirm_size_limit(
        &self, descriptor: &OwnedFd, inode: InodeId, limit_bytes: u64,
    ) -> bool {
        let files = &self.kernel_files;
        let writer_id = files.access_file(inode, |file| file.extending_thread_id);
        wait_for_grace_period(Vec::from_iter(writer_id.flatten())).await;
        read_size(descriptor, AtFlags::STATX_DONT_SYNC).is_some_and(|size| size <= limit_bytes)
            && files.access_file(inode, |file| file.try_limit_size(limit_bytes)) == Some(true)
    }

    /// After it has set a smaller size, the call waits for the pages of the fills in progress.
    fn refresh_size(&self, descriptor: &OwnedFd) {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        self.refreshing_thread_ids.lock().insert(thread_id);
        read_size(descriptor, AtFlags::STATX_FORCE_SYNC);
        self.refreshing_thread_ids.lock().remove(&thread_id);
    }
}
