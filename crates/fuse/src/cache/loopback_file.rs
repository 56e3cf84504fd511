//! The mount's own system calls on one of its files; see `kernel::loopback`.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use tokio::sync::mpsc;

use crate::cache::pages::PageCache;
use crate::context::own_threads::OwnThread;
use crate::convert::{RequestResult, to_file_attr};
use crate::kernel::barrier::MARKER_NAME;
use crate::kernel::loopback::{
    DIRECTORY_NODE, HeldInodeLock, LoopbackCall, LoopbackTarget, check_result, create_placeholder,
    read_cached_size,
};
use crate::kernel::notify::run_kernel_call;

/// If the kernel has evicted the directory, its lookup waits for the lock of the mount's root.
const DIRECTORY_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the kernel's size after one request: the `LOOKUP` of a `path` that `has_name`, or else a `GETATTR`.
fn query_size(path: &Path, has_name: bool) -> io::Result<u64> {
    if !has_name {
        rustix::fs::statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)?;
    }
    read_cached_size(path)
}

/// A file on which the mount can make system calls.
#[derive(Clone)]
pub struct LoopbackFile {
    cache: Arc<PageCache>,
    /// The link of a descriptor in `/proc`, if the mount point does not lead to the file.
    descriptor_link: Option<PathBuf>,
}

/// Runs `function` on the file of `cache` through `link`, whose descriptor may have been closed or reused.
fn call_through_link<T>(
    cache: &PageCache, link: &Path, function: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    let file = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let path = PathBuf::from(format!("/proc/thread-self/fd/{}", file.as_raw_fd()));
    let status = rustix::fs::statx(CWD, &path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    if !cache.has_identity((status.stx_dev_major, status.stx_dev_minor), status.stx_ino) {
        return Err(io::ErrorKind::NotFound.into());
    }
    function(&path)
}

impl LoopbackFile {
    /// Returns `None` if the mount is detached or its root stays locked, and no known thread has a descriptor.
    pub async fn find(cache: &Arc<PageCache>) -> Option<Self> {
        let kernel = cache.kernel.clone();
        let lookup = run_kernel_call(move || kernel.loopback.look_up_directory());
        let is_found = tokio::select! {
            biased;
            result = tokio::time::timeout(DIRECTORY_LOOKUP_TIMEOUT, lookup) => matches!(result, Ok(Ok(()))),
            () = cache.kernel.loopback.wait_for_blocked_lookup(DIRECTORY_LOOKUP_TIMEOUT) => false,
        };
        let (cache, mut descriptor_link) = (cache.clone(), None);
        if !is_found {
            let cache = cache.clone();
            let search = run_kernel_call(move || Ok(cache.find_descriptor_link()));
            descriptor_link = Some(search.await.ok()??);
        }
        Some(Self {
            cache,
            descriptor_link,
        })
    }

    /// Makes the kernel forget the name of `cache` in the directory, which would keep a deleted inode alive.
    pub async fn remove_name(cache: Arc<PageCache>) -> RequestResult<()> {
        let name = cache.inode.0.to_string();
        run_kernel_call(move || {
            cache
                .kernel
                .notifier
                .inval_entry(DIRECTORY_NODE, name.as_ref())
        })
        .await
    }

    /// Writes back the dirty pages of `range`, and leaves them in the cache.
    pub async fn write_back_pages(&self, range: Range<u64>) -> RequestResult<()> {
        let length_bytes = i64::try_from(range.end).map_or(0, |end| end - range.start as i64);
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        self.run_call(LoopbackCall::default(), move |path| {
            let (file, offset) = (std::fs::File::open(path)?, range.start as i64);
            // SAFETY: the descriptor is open, and the call takes no pointer.
            let result =
                unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length_bytes, flags) };
            check_result(result.into())
        })
        .await
    }

    /// Returns the size that the kernel has.
    pub async fn get_size(&self) -> RequestResult<u64> {
        let has_name = self.descriptor_link.is_none();
        let query = move |path: &Path| query_size(path, has_name);
        self.run_call(LoopbackCall::default(), query).await
    }

    /// Returns the link count that the kernel has.
    pub async fn get_link_count(&self) -> RequestResult<u32> {
        let read_count = |path: &Path| {
            let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK)?;
            Ok(status.stx_nlink)
        };
        self.run_call(LoopbackCall::default(), read_count).await
    }

    /// Sends the kernel the target of the lowering in progress, and returns its size after that. If the
    /// kernel accepts the target, it sets its size and then waits for all fills of the file.
    pub async fn lower_size(&self) -> RequestResult<u64> {
        let (cache, has_name) = (self.cache.clone(), self.descriptor_link.is_none());
        let look_up = move |path: &Path| {
            let _thread = cache.size_changes.add_current_thread();
            query_size(path, has_name)
        };
        let call = LoopbackCall {
            is_lowering: true,
            ..LoopbackCall::default()
        };
        self.run_call(call, look_up).await
    }

    /// Waits until the call that holds the inode's lock has released it.
    pub async fn wait_for_inode_lock(&self) {
        self.wait_for_inode_lock_with_hook(|| ()).await;
    }

    /// Does the same, and calls `hook` on the thread that then enters the kernel and ends.
    pub async fn wait_for_inode_lock_with_hook(&self, hook: impl FnOnce() + Send + 'static) {
        self.remove_marker(LoopbackCall::default(), hook).await;
    }

    /// Takes the inode's lock, which excludes writes, truncations, `fallocate`, `fsync` and `close`.
    pub async fn lock_inode(&self) -> Option<HeldInodeLock> {
        self.lock_inode_with_hook(|| ()).await
    }

    /// Does the same, but gives up if it still sleeps for another holder after a multiple of `interval`.
    pub async fn try_lock_inode(&self, interval: Duration) -> Option<HeldInodeLock> {
        let thread = Arc::new(OnceLock::new());
        let record_thread = {
            let thread = thread.clone();
            move || _ = thread.set(OwnThread::find_current())
        };
        let is_blocked = || {
            (thread.get()).is_some_and(|thread| thread.is_none_or(OwnThread::is_waiting_for_lock))
        };
        let expiry = async {
            while !is_blocked() {
                tokio::time::sleep(interval).await;
            }
        };
        tokio::select! {
            biased;
            lock = self.lock_inode_with_hook(record_thread) => lock,
            () = expiry => None,
        }
    }

    async fn lock_inode_with_hook(
        &self, hook: impl FnOnce() + Send + 'static,
    ) -> Option<HeldInodeLock> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let call = LoopbackCall {
            lock_sender: Some(sender),
            ..LoopbackCall::default()
        };
        let file = self.clone();
        tokio::spawn(async move { file.remove_marker(call, hook).await });
        receiver.recv().await
    }

    async fn remove_marker(&self, call: LoopbackCall, hook: impl FnOnce() + Send + 'static) {
        let remove_marker = |path: &Path| {
            hook();
            Ok(rustix::fs::removexattr(path, MARKER_NAME)?)
        };
        // It always fails, after it has taken the lock.
        let _ = self.run_call(call, remove_marker).await;
    }

    async fn run_call<T: Send + 'static>(
        &self, call: LoopbackCall, function: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> RequestResult<T> {
        let (kernel, cache) = (self.cache.kernel.clone(), self.cache.clone());
        let call = Some(LoopbackCall {
            file: Some(cache.clone()),
            ..call
        });
        if let Some(link) = self.descriptor_link.clone() {
            let function = move || call_through_link(&cache, &link, function);
            return run_kernel_call(move || kernel.loopback.run_isolated_call(call, function))
                .await;
        }
        cache.state.lock().has_loopback_name = true;
        let path = kernel.loopback.get_file_path(INodeNo(cache.inode.0));
        run_kernel_call(move || kernel.loopback.run_call(call, &path, function)).await
    }
}

impl LoopbackTarget for PageCache {
    fn get_reply_attributes(&self, is_lowering: bool) -> FileAttr {
        let (node, state) = (INodeNo(self.inode.0), self.state.lock());
        if let Some(target) = state.get_lowering_target().filter(|_| is_lowering) {
            return to_file_attr(&target);
        }
        let attributes = create_placeholder(node, FileType::RegularFile, 0, state.get_min_size());
        drop(state);
        // It fails only if the kernel has no attributes that the reply could replace.
        let _ = self.kernel.invalidate_attributes(node);
        attributes
    }
}
