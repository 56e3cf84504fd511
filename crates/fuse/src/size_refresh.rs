//! Lowers the kernel's size of a file to the end of a fill.
//!
//! The kernel pads a short fill with zeros, and ignores its length if any other change of the inode
//! overlaps it. After a truncation, reads would then return those zeros. No notification lowers a size,
//! so the mount makes calls on its own file, and answers them with that size, until the kernel has it.
//!
//! A call that has lowered the size waits for the fill's pages, and then zeroes them from there on. So
//! the reported size does not follow a file that grows meanwhile.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags, chownat, open, statx};
use shinglefs_protocol::file::Attributes;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::sync::CancellationToken;

use crate::caller::wait_for_grace_period;
use crate::dispatch::MountState;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The end of a fill, above which the kernel's size may be.
#[derive(Clone)]
pub struct EarlyEnd {
    /// Their size is that end.
    attributes: Attributes,
    read_time: Instant,
    /// Cancelled once the fill no longer waits.
    finished: CancellationToken,
}

/// A call that makes the kernel ask for the size.
#[derive(Clone, Copy, PartialEq)]
enum Refresh {
    /// Has the kernel's size before the call.
    Stat(u64),
    /// It changes nothing, and takes the inode's lock. So it runs between two appends, each of which
    /// restores the size with which it started.
    Chown,
}

pub struct MountPoint {
    pub path: PathBuf,
    /// The major and minor number of the filesystem.
    pub device: (u32, u32),
}

fn read_status(descriptor: &OwnedFd, flags: AtFlags) -> Option<Statx> {
    statx(
        descriptor,
        "",
        flags | AtFlags::EMPTY_PATH,
        StatxFlags::SIZE,
    )
    .ok()
}

impl MountPoint {
    /// Returns an `O_PATH` descriptor, unless the filesystem has been detached. It prefers one of
    /// `thread_id`, because a request that holds the root's lock can be waiting for the fill.
    fn open_file(&self, thread_id: u32, inode_number: u64) -> Option<OwnedFd> {
        let open_path = |path: &Path| {
            let descriptor = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
            let status = read_status(&descriptor, AtFlags::STATX_DONT_SYNC)?;
            let device = (status.stx_dev_major, status.stx_dev_minor);
            ((device, status.stx_ino) == (self.device, inode_number)).then_some(descriptor)
        };
        let mut links = std::fs::read_dir(format!("/proc/{thread_id}/fd"))
            .into_iter()
            .flatten();
        // For this thread, the mount resolves any name to the file.
        (links.find_map(|link| open_path(&link.ok()?.path())))
            .or_else(|| open_path(&self.path.join(format!(".shinglefs-inode-{inode_number}"))))
    }
}

impl MountState {
    /// Waits until the kernel's size is at most that of `attributes`, which were read at `read_time`,
    /// and no write is about to raise it. Returns `false` if that size is out of date.
    pub async fn lower_size(
        self: &Arc<Self>, thread_id: u32, attributes: Attributes, read_time: Instant,
    ) -> bool {
        let (files, inode) = (&self.kernel_files, attributes.inode);
        let end = EarlyEnd {
            attributes,
            read_time,
            finished: CancellationToken::new(),
        };
        let _guard = end.finished.drop_guard_ref();
        let open_file = move |state: &Self| state.mount_point.wait().open_file(thread_id, inode.0);
        let Ok(Some(descriptor)) = self.spawn_own_call(&end, open_file).await else {
            return true;
        };
        let (descriptor, mut interval) = (Arc::new(descriptor), MIN_POLL_INTERVAL);
        let (mut refreshes, mut first_append_count) = (Vec::<(JoinHandle<()>, _)>::new(), None);
        loop {
            let sample =
                files.access_file(inode, |file| (file.extending_thread_id, file.append_count));
            let (writer_id, append_count) = sample.unwrap_or_default();
            wait_for_grace_period(Vec::from_iter(writer_id)).await;
            let size_bytes = read_status(&descriptor, AtFlags::STATX_DONT_SYNC)
                .map_or(0, |status| status.stx_size);
            let outcome = files.access_file(inode, |file| {
                let is_lowered = size_bytes <= attributes.size_bytes
                    && file.append_count == append_count
                    && file.try_limit_size(attributes.size_bytes);
                (is_lowered || file.is_report_outdated(&attributes, read_time))
                    .then_some(is_lowered)
            });
            if let Some(is_lowered) = outcome.unwrap_or(Some(true)) {
                return is_lowered;
            }
            refreshes.retain(|(task, _)| !task.is_finished());
            let has_appends = append_count > *first_append_count.get_or_insert(append_count);
            for call in std::iter::once(Refresh::Stat(size_bytes))
                .chain(has_appends.then_some(Refresh::Chown))
            {
                let descriptor = descriptor.clone();
                let refresh_size = move |_: &Self| match call {
                    Refresh::Stat(_) => drop(read_status(&descriptor, AtFlags::STATX_FORCE_SYNC)),
                    Refresh::Chown => {
                        chownat(descriptor, "", None, None, AtFlags::EMPTY_PATH).unwrap_or_default()
                    }
                };
                if refreshes.iter().all(|(_, other)| *other != call) {
                    refreshes.push((self.spawn_own_call(&end, refresh_size), call));
                }
            }
            tokio::time::sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
    }

    fn spawn_own_call<T: Send + 'static>(
        self: &Arc<Self>, end: &EarlyEnd, make_call: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let (state, end) = (self.clone(), end.clone());
        spawn_blocking(move || {
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            state.early_ends.lock().insert(thread_id, end);
            let output = make_call(&state);
            state.early_ends.lock().remove(&thread_id);
            output
        })
    }

    /// Returns the reply to a request on `node`, or to a lookup, if it is the mount's own. It raises no
    /// size, which would wait for the fill.
    pub fn report_lowered_size(&self, thread_id: u32, node: Option<INodeNo>) -> Option<Attributes> {
        let EarlyEnd {
            mut attributes,
            read_time,
            finished,
        } = self.early_ends.lock().get(&thread_id)?.clone();
        if node.is_some_and(|node| node.0 != attributes.inode.0) {
            return None;
        }
        self.kernel_files.access_file(attributes.inode, |file| {
            if !finished.is_cancelled() {
                file.observe_truncation(&attributes, read_time);
            }
            file.pin_size(thread_id);
            file.lookup_count += u64::from(node.is_none());
            attributes.size_bytes = file.size_bytes();
            attributes
        })
    }
}
