//! System calls of the mount on its own files, for what no notification can do.
//!
//! A file is reached by its inode id, in a directory that only these calls can resolve. So they need
//! no name of the file, and no lock that the caller of a request may hold. The kernel sends each
//! request with its thread id in the mount's pid namespace, by which the mount recognizes its own.
//!
//! A detached mount has no path. Unless it may mount its connection again, it reaches a file through another
//! process's descriptor in `/proc`.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo, ReplyAttr, ReplyEmpty, ReplyEntry,
    ReplyOpen, Request,
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use serde::{Deserialize, Serialize};
use shinglefs_client::{Record, RecordKind, RecordStore, RecordValue};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::convert::GENERATION;
use crate::mount::point::MountPoint;

/// No inode and no alias has this id.
pub const DIRECTORY_NODE: INodeNo = INodeNo(1 << 51);
/// The subdirectory that the write-back opens. inotify reports an `open` to the watches of the parent, which
/// therefore must not be the root. No inode and no alias has this id.
pub const WRITE_BACK_NODE: INodeNo = INodeNo((1 << 52) - 1);
const WRITE_BACK_NAME: &str = "write-back";
const DIRECTORY_TTL: Duration = Duration::from_secs(u32::MAX as u64);

/// The name of [`DIRECTORY_NODE`]. Its first counter is the lookup count.
#[derive(Serialize, Deserialize)]
pub struct RecordedDirectory(String);

impl RecordValue for RecordedDirectory {
    const KIND: RecordKind = RecordKind::LoopbackDirectory;
}

pub struct Loopback {
    pub mount_point: Arc<MountPoint>,
    directory_name: PathBuf,
    lookup_count: Mutex<u64>,
    /// When a call first needed the directory, since the kernel last held it.
    miss_time: Mutex<Option<Instant>>,
    record: Record,
    /// The calls in progress, by thread id.
    calls: RwLock<FxHashMap<u32, LoopbackCall>>,
}

/// The file on which a [`LoopbackCall`] is made.
pub trait LoopbackTarget: Send + Sync {
    /// Returns the attributes for a reply to the call. See [`LoopbackCall::is_lowering`].
    fn get_reply_attributes(&self, is_lowering: bool) -> FileAttr;
}

#[derive(Clone, Default)]
pub struct LoopbackCall {
    /// `None` for a call on the directory or on its subdirectory.
    pub file: Option<Arc<dyn LoopbackTarget>>,
    /// Whether the replies lower the kernel's size. Otherwise the kernel ignores their attributes.
    pub is_lowering: bool,
    /// If set, it determines the replies, except for those about the directory of this module.
    pub node_call: Option<NodeCall>,
    /// Receives the reply to a `REMOVEXATTR`.
    pub lock_sender: Option<mpsc::UnboundedSender<HeldInodeLock>>,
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

pub fn read_cached_size(path: &Path) -> io::Result<u64> {
    Ok(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size)
}

pub fn read_cached_link_count(path: &Path) -> io::Result<u32> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    Ok(rustix::fs::statx(CWD, path, flags, StatxFlags::NLINK)?.stx_nlink)
}

pub fn check_result(result: libc::c_long) -> io::Result<()> {
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub fn create_placeholder(ino: INodeNo, kind: FileType, perm: u16, size: u64) -> FileAttr {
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
    /// It keeps an `inherited` name that the kernel has cached, because a lookup needs the root's lock.
    pub fn new(
        mount_point: Arc<MountPoint>, store: &RecordStore,
        inherited: Option<(RecordedDirectory, [u64; 3])>,
    ) -> Self {
        let (name, counters) =
            (inherited.filter(|(_, counters)| counters[0] > 0)).unwrap_or_else(|| {
                // A random name hides no entry of the root.
                let name = format!(".shinglefs-{:016x}", RandomState::new().hash_one(()));
                (RecordedDirectory(name), [0; 3])
            });
        Self {
            mount_point,
            record: store.add_record(&name, counters),
            directory_name: name.0.into(),
            lookup_count: counters[0].into(),
            miss_time: Mutex::default(),
            calls: RwLock::default(),
        }
    }

    /// Whether the kernel holds [`DIRECTORY_NODE`], so that a call needs no lock of the root.
    pub fn has_directory(&self) -> bool {
        *self.lookup_count.lock() > 0
    }

    /// The kernel's count can include lookups of a predecessor that has not recorded them.
    pub fn change_lookup_count(&self, difference: i64) {
        let mut count = self.lookup_count.lock();
        *count = count.saturating_add_signed(difference);
        self.record.set_counter(0, *count);
        *self.miss_time.lock() = None;
    }

    /// Returns once the directory's lookup has been waiting for `duration`, presumably for the root's lock.
    /// Its holder may be the caller of a request, and each caller that is queued for it would wait again.
    pub async fn wait_for_blocked_lookup(&self, duration: Duration) {
        let miss_time = {
            let count = self.lookup_count.lock();
            (*count == 0).then(|| *self.miss_time.lock().get_or_insert_with(Instant::now))
        };
        if let Some(miss_time) = miss_time {
            sleep_until(miss_time + duration).await;
            if !self.has_directory() {
                return;
            }
        }
        std::future::pending().await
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
        let root = self.mount_point.open_root()?;
        self.run_isolated_call(call, || function(&root.path.join(relative_path)))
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
    pub fn answer_lookup(
        &self, count_lookup: impl FnOnce(INodeNo), parent: INodeNo, reply: ReplyEntry,
    ) {
        let (ttl, attributes) = self.get_attributes(parent == DIRECTORY_NODE);
        count_lookup(attributes.ino);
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
        let Some(file) = self.file.as_ref().filter(|_| is_child) else {
            let attributes = match is_child {
                true => create_placeholder(WRITE_BACK_NODE, FileType::Directory, 0o555, 0),
                false => create_placeholder(DIRECTORY_NODE, FileType::Directory, 0o111, 0),
            };
            return (DIRECTORY_TTL, attributes);
        };
        (Duration::ZERO, file.get_reply_attributes(self.is_lowering))
    }
}

#[derive(Clone)]
pub enum NodeCall {
    /// The replies have the current attributes of this node, which is no directory.
    File(INodeNo),
    Directory(Arc<DirectoryWalk>),
}

pub struct DirectoryWalk {
    pub(super) directory: INodeNo,
    /// The answer to a lookup in `directory`.
    pub(super) child: Option<INodeNo>,
    /// Cancelled when the walk has reached `directory`.
    pub(super) arrival: CancellationToken,
    /// Cancelled when nobody waits for the walk.
    pub(super) abandonment: CancellationToken,
}
