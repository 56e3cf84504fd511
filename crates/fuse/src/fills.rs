//! Reads into the kernel's page cache.
//!
//! The kernel pads a short fill with zeros, and ignores its length if any other change of the inode
//! overlaps it. After another mount's truncation, reads would then return those zeros. No notification
//! lowers a size, so before such a fill ends, the mount makes calls on its own file, through a
//! reader's descriptor, until the kernel has accepted the smaller size.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::Errno;
use rustix::fs::{AtFlags, StatxFlags, chownat, statx};
use shinglefs_client::File;
use shinglefs_protocol::file::Attributes;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::caller::wait_for_grace_period;
use crate::convert::RequestResult;
use crate::dispatch::MountState;
use crate::files::OpenFile;
use crate::kernel_files::KernelFile;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each blocks a thread.
const MAX_REFRESH_COUNT: usize = 64;

/// The end of a fill, above which the kernel's size may be.
#[derive(Clone, Copy)]
pub struct EarlyEnd {
    /// Their size is that end.
    attributes: Attributes,
    read_time: Instant,
}

/// It is closed once the fill has ended.
pub type EarlyEndReceiver = watch::Receiver<Option<EarlyEnd>>;

/// A call that makes the kernel ask for the size.
#[derive(Clone, Copy, PartialEq)]
enum Refresh {
    Stat {
        old_size_bytes: u64,
    },
    /// It changes nothing, and takes the inode's lock. So it runs between two appends, each of which
    /// restores the size with which it started.
    Chown,
}

struct Fill {
    buffers: Vec<Bytes>,
    early_end: Option<EarlyEnd>,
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
        match fill.early_end {
            // Boxed, so that the common path's future stays small.
            Some(_) => Box::pin(self.lower_size(thread_id, &open.file, range, fill)).await,
            None => Ok(fill.buffers),
        }
    }

    async fn read_fill(self: &Arc<Self>, file: &File, range: Range<u64>) -> RequestResult<Fill> {
        let (old_attributes, read_time) = (file.get_cached_attributes(), Instant::now());
        let inode = old_attributes.inode;
        // The kernel has just refreshed the size, and rounds its reads up to whole pages.
        let length_bytes = file.clamp_to_known_size(range.start, range.end - range.start);
        let buffers = file.read(range.start, length_bytes as usize).await?;
        self.record_page_bases(file, &old_attributes, range.clone(), &buffers);
        self.retire_page_bases(inode);
        let end_offset = range.start + buffers.iter().map(Bytes::len).sum::<usize>() as u64;
        let mut early_end = None;
        if end_offset < range.end {
            let mut attributes = file.get_cached_attributes();
            attributes.size_bytes = end_offset;
            self.kernel_files.access_file(inode, |file| {
                file.observe_size(&attributes, read_time);
                file.add_padded_page();
                early_end = (file.get_max_size_bytes() > end_offset).then_some(EarlyEnd {
                    attributes,
                    read_time,
                });
            });
        }
        Ok(Fill { buffers, early_end })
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
        let (deadline, files) = (Instant::now() + ACCEPTANCE_TIMEOUT, &self.kernel_files);
        let mut refreshes: Vec<(JoinHandle<()>, Refresh)> = Vec::new();
        let (latest_end, mut first_append_count) = (watch::Sender::new(None), None);
        while let Some(end) = fill.early_end {
            latest_end.send_replace(Some(end));
            let sample =
                files.access_file(inode, |file| (file.extending_thread_id, file.append_count));
            let (writer_id, append_count) = sample.unwrap_or_default();
            wait_for_grace_period(Vec::from_iter(writer_id)).await;
            let size_bytes = read_size(&descriptor, AtFlags::STATX_DONT_SYNC).ok_or(Errno::EIO)?;
            let end_offset = end.attributes.size_bytes;
            let is_stable = |file: &mut KernelFile| {
                file.append_count == append_count && file.try_limit_size(end_offset)
            };
            if size_bytes <= end_offset && files.access_file(inode, is_stable) == Some(true) {
                break;
            } else if Instant::now() > deadline || refreshes.len() > MAX_REFRESH_COUNT {
                return Err(Errno::ESTALE.into());
            }
            // A call that has lowered the size waits for the pages of this fill.
            refreshes.retain(|(task, _)| !task.is_finished());
            let locking_call = (append_count > *first_append_count.get_or_insert(append_count))
                .then_some(Refresh::Chown);
            for call in [Refresh::Stat {
                old_size_bytes: size_bytes,
            }]
            .into_iter()
            .chain(locking_call)
            {
                if refreshes.iter().all(|(_, other)| *other != call) {
                    let (state, descriptor, end) =
                        (self.clone(), descriptor.clone(), latest_end.subscribe());
                    refreshes.push((
                        spawn_blocking(move || state.refresh_size(&descriptor, call, end)),
                        call,
                    ));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            fill = self.read_fill(file, range.clone()).await?;
        }
        Ok(fill.buffers)
    }

    fn refresh_size(&self, descriptor: &OwnedFd, call: Refresh, end: EarlyEndReceiver) {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        self.early_ends.lock().insert(thread_id, end);
        match call {
            Refresh::Stat { .. } => drop(read_size(descriptor, AtFlags::STATX_FORCE_SYNC)),
            Refresh::Chown => drop(chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH)),
        }
        self.early_ends.lock().remove(&thread_id);
    }

    /// Returns the reply if `thread_id` is in [`Self::refresh_size`]. It raises no size, which would
    /// wait for the fill.
    pub fn report_lowered_size(&self, thread_id: u32) -> Option<Attributes> {
        let end = self.early_ends.lock().get(&thread_id)?.clone();
        let EarlyEnd {
            mut attributes,
            read_time,
        } = (*end.borrow())?;
        let is_fill_waiting = end.has_changed().is_ok();
        self.kernel_files.access_file(attributes.inode, |file| {
            if is_fill_waiting {
                file.observe_truncation(&attributes, read_time);
            }
            file.pin_size(thread_id);
            attributes.size_bytes = file.size_bytes();
            attributes
        })
    }
}
