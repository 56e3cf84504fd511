//! System calls of the mount on its own files, for what no notification can do.
//!
//! A file is reached by its inode id, in a directory that only these calls can resolve. So they need
//! no name of the file, and no lock that the caller of a request may hold. The kernel sends each
//! request with its thread id in the mount's pid namespace, by which the mount recognizes its own.
//!
//! A detached mount has no path. It reaches a file through another process's descriptor in `/proc`.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo, ReplyAttr, ReplyEmpty, ReplyEntry,
    ReplyOpen, Request,
};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use tokio::sync::mpsc;

use crate::cache::pages::PageCache;
use crate::convert::{RequestResult, to_file_attr};
use crate::inodes::table::Nodes;
use crate::kernel::barrier::MARKER_NAME;
use crate::kernel::node_calls::NodeCall;
use crate::kernel::notify::run_kernel_call;
use crate::mount::point::MountPoint;
use crate::requests::replies::GENERATION;

/// No inode and no alias has this id.
pub const DIRECTORY_NODE: INodeNo = INodeNo(1 << 51);
/// The subdirectory that the write-back opens. inotify reports an `open` to the watches of the parent, which
/// therefore must not be the root. No inode and no alias has this id.
pub const WRITE_BACK_NODE: INodeNo = INodeNo((1 << 52) - 1);
const WRITE_BACK_NAME: &str = "write-back";
const DIRECTORY_TTL: Duration = Duration::from_secs(u32::MAX as u64);
/// If the kernel has evicted the directory, its lookup waits for the lock of the mount's root.
const DIRECTORY_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Loopback {
    pub mount_point: Arc<MountPoint>,
    directory_name: PathBuf,
    /// The calls in progress, by thread id.
    calls: RwLock<FxHashMap<u32, LoopbackCall>>,
}

#[derive(Clone, Default)]
pub struct LoopbackCall {
    /// `None` for a call on the directory or on its subdirectory.
    cache: Option<Arc<PageCache>>,
    /// Whether the replies lower the kernel's size. Otherwise the kernel ignores their attributes.
    is_lowering: bool,
    /// If set, it determines the replies, except for those about the directory of this module.
    pub node_call: Option<NodeCall>,
    /// Receives the reply to a `REMOVEXATTR`.
    lock_sender: Option<mpsc::UnboundedSender<HeldInodeLock>>,
}

/// An unanswered request of the mount itself, for which the kernel holds the inode's lock.
pub struct HeldInodeLock(Option<ReplyEmpty>);

impl Drop for HeldInodeLock {
    fn drop(&mut self) {
        if let Some(reply) = self.0.take() {
            reply.error(Errno::ENODATA);
        }
    }
}

impl From<NodeCall> for LoopbackCall {
    fn from(call: NodeCall) -> Self {
        Self {
            node_call: Some(call),
            ..Self::default()
        }
    }
}

fn read_cached_size(path: &Path) -> io::Result<u64> {
    Ok(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size)
}

/// Returns the kernel's size after one request: the `LOOKUP` of a `path` that `has_name`, or else a `GETATTR`.
fn query_size(path: &Path, has_name: bool) -> io::Result<u64> {
    if !has_name {
        rustix::fs::statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)?;
    }
    read_cached_size(path)
}

pub fn read_cached_link_count(path: &Path) -> io::Result<u32> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    Ok(rustix::fs::statx(CWD, path, flags, StatxFlags::NLINK)?.stx_nlink)
}

fn check_result(result: libc::c_long) -> io::Result<()> {
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn create_placeholder(ino: INodeNo, kind: FileType, perm: u16, size: u64) -> FileAttr {
    FileAttr {
        ino,
        size,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind,
        perm,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 0,
        flags: 0,
    }
}

impl Loopback {
    pub fn new(mount_point: Arc<MountPoint>) -> Self {
        // A random name hides no entry of the root.
        let name = format!(".shinglefs-{:016x}", RandomState::new().hash_one(()));
        Self {
            mount_point,
            directory_name: name.into(),
            calls: RwLock::default(),
        }
    }

    /// The path is relative to the mount point.
    pub fn get_file_path(&self, node: INodeNo) -> PathBuf {
        self.directory_name.join(node.0.to_string())
    }

    /// Returns the call that has sent `request`, if the mount itself has.
    pub fn find_call(&self, request: &Request) -> Option<LoopbackCall> {
        self.calls.read().get(&request.pid()).cloned()
    }

    /// Blocks the calling thread. Fails if the filesystem has no mount point.
    pub fn look_up_directory(&self) -> io::Result<()> {
        self.run_call(
            Some(LoopbackCall::default()),
            &self.directory_name,
            |path| read_cached_size(path).map(drop),
        )
    }

    /// Starts the write-back of all dirty pages. It opens no file, and so breaks no lease.
    ///
    /// Blocks the calling thread. Fails if the filesystem has no mount point.
    pub fn start_write_back(&self) -> io::Result<()> {
        self.run_call(
            Some(LoopbackCall::default()),
            &self.directory_name.join(WRITE_BACK_NAME),
            |path| Ok(rustix::fs::syncfs(std::fs::File::open(path)?)?),
        )
    }

    /// Does what [`Self::run_isolated_call`] does, for a `function` on a path of the filesystem.
    pub fn run_call<T: Send>(
        &self, call: Option<LoopbackCall>, relative_path: &Path,
        function: impl FnOnce(&Path) -> io::Result<T> + Send,
    ) -> io::Result<T> {
        let path = self.mount_point.find_path()?.join(relative_path);
        self.run_isolated_call(call, || function(&path))
    }

    /// Runs `function` on a thread without the process's descriptors. If the process is killed,
    /// `/dev/fuse` then closes although that thread waits for a reply, which ends the wait.
    /// Without `call`, its requests are ordinary ones.
    pub fn run_isolated_call<T: Send>(
        &self, call: Option<LoopbackCall>, function: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        let run_isolated = || {
            let (first, flags) = (libc::STDERR_FILENO + 1, libc::CLOSE_RANGE_UNSHARE);
            // SAFETY: other threads keep their descriptors, and `function` uses only those that it opens.
            check_result(unsafe { libc::syscall(libc::SYS_close_range, first, u32::MAX, flags) })?;
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            self.calls
                .write()
                .extend(call.clone().map(|call| (thread_id, call)));
            let result = function();
            self.calls.write().remove(&thread_id);
            result
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().spawn_scoped(scope, run_isolated)?;
            thread.join().expect("a system call does not panic")
        })
    }
}

impl LoopbackCall {
    pub fn answer_lookup(&self, nodes: &Nodes, parent: INodeNo, reply: ReplyEntry) {
        let (ttl, attributes) = self.get_attributes(parent == DIRECTORY_NODE);
        nodes.count_lookup(attributes.ino);
        reply.entry(&ttl, &attributes, GENERATION);
    }

    /// `node` is not the root.
    pub fn answer_getattr(&self, node: INodeNo, reply: ReplyAttr) {
        let (ttl, attributes) = self.get_attributes(node != DIRECTORY_NODE);
        reply.attr(&ttl, &attributes);
    }

    /// No other handle has the id 0. With these flags, `open` and `close` wait for no other call.
    pub fn answer_open(&self, reply: ReplyOpen) {
        let flags =
            FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH;
        reply.opened(FileHandle(0), flags);
    }

    pub fn answer_removexattr(&self, reply: ReplyEmpty) {
        let lock = HeldInodeLock(Some(reply));
        if let Some(sender) = &self.lock_sender {
            // Without a receiver, this releases the lock.
            let _ = sender.send(lock);
        }
    }

    fn get_attributes(&self, is_child: bool) -> (Duration, FileAttr) {
        let Some(cache) = self.cache.as_ref().filter(|_| is_child) else {
            let attributes = match is_child {
                true => create_placeholder(WRITE_BACK_NODE, FileType::Directory, 0o555, 0),
                false => create_placeholder(DIRECTORY_NODE, FileType::Directory, 0o111, 0),
            };
            return (DIRECTORY_TTL, attributes);
        };
        let (node, state) = (INodeNo(cache.inode.0), cache.state.lock());
        if let Some(target) = state.get_lowering_target().filter(|_| self.is_lowering) {
            return (Duration::ZERO, to_file_attr(&target));
        }
        let attributes = create_placeholder(node, FileType::RegularFile, 0, state.get_min_size());
        drop(state);
        // It fails only if the kernel has no attributes that the reply could replace.
        let _ = cache.kernel.invalidate_attributes(node);
        (Duration::ZERO, attributes)
    }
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
        let result = tokio::time::timeout(DIRECTORY_LOOKUP_TIMEOUT, lookup).await;
        let (cache, mut descriptor_link) = (cache.clone(), None);
        if !matches!(result, Ok(Ok(()))) {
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
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let call = LoopbackCall {
            lock_sender: Some(sender),
            ..LoopbackCall::default()
        };
        let file = self.clone();
        tokio::spawn(async move { file.remove_marker(call, || ()).await });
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
            cache: Some(cache.clone()),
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
