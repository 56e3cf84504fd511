//! The state of a mount, and the execution of its requests.
//!
//! Invariants:
//! - A FUSE thread never waits. It polls a request once, which answers whatever is cached or sends
//!   its RPC, and otherwise leaves the request to the runtime.
//! - A request is abandoned with `EINTR` only if its caller is being killed, so no caller that
//!   lives on sees `EINTR` for a mutation that may take effect.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use fuser::{
    Errno, Notifier, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, RequestId,
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use shinglefs_client::{Client, Directory};
use shinglefs_protocol::InodeId;
use shinglefs_rpc::run_chained;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::appends::MAX_ATOMIC_APPEND_BYTES;
use crate::caller::wait_until_killed;
use crate::convert::{RequestError, RequestResult};
use crate::descriptor_holders::DescriptorHolders;
use crate::directory_nodes::DirectoryNodes;
use crate::files::OpenFile;
use crate::kernel_files::KernelFiles;
use crate::lease_expiry::MAX_CONCURRENT_EXPIRY_COUNT;
use crate::page_cache::SizeLocks;
use crate::recent_lookups::RecentLookups;
use crate::size_refresh::{EarlyEnd, MountPoint};
use crate::stale_retries::StaleRetry;
use crate::system_calls::SystemCalls;
use crate::write_copies::WriteCopies;

pub struct MountState {
    pub client: Client,
    pub runtime: Handle,
    pub notifier: OnceLock<Notifier>,
    pub mount_point: OnceLock<MountPoint>,
    pub files: RwLock<FxHashMap<u64, Arc<OpenFile>>>,
    pub directories: Mutex<FxHashMap<u64, Arc<Directory>>>,
    pub next_directory_handle: AtomicU64,
    pub directory_nodes: RwLock<DirectoryNodes>,
    pub kernel_files: KernelFiles,
    pub size_locks: SizeLocks,
    /// Held by a truncation, and by the last step of raising the kernel's size.
    pub truncation_locks: SizeLocks,
    /// By the id of the mount's thread that lowers the kernel's size.
    pub early_ends: Mutex<FxHashMap<u32, EarlyEnd>>,
    pub descriptor_holders: DescriptorHolders,
    /// Blocking lock requests, which any signal interrupts.
    pub lock_waits: Mutex<FxHashMap<RequestId, CancellationToken>>,
    pub write_copies: Arc<WriteCopies>,
    /// Bytes of appends that are copied from their callers and not buffered yet.
    pub append_budget: Semaphore,
    pub system_calls: SystemCalls,
    pub recent_lookups: RecentLookups,
    pub expiry_permits: Semaphore,
    /// Files that have lost stores to a mapping, since their last `fsync` or truncation to 0.
    pub lost_stores: Mutex<FxHashMap<InodeId, RequestError>>,
    /// By thread id.
    pub stale_retries: Mutex<FxHashMap<u32, StaleRetry>>,
}

pub trait ErrorReply: Send + 'static {
    fn send_error(self, errno: Errno);
}

macro_rules! implement_error_reply {
    ($($reply:ty),+) => {$(
        impl ErrorReply for $reply {
            fn send_error(self, errno: Errno) {
                self.error(errno);
            }
        }
    )+};
}

implement_error_reply!(
    ReplyAttr,
    ReplyCreate,
    ReplyData,
    ReplyDirectory,
    ReplyEmpty,
    ReplyEntry
);
implement_error_reply!(
    ReplyLock,
    ReplyLseek,
    ReplyOpen,
    ReplyStatfs,
    ReplyWrite,
    ReplyXattr
);

impl MountState {
    pub fn new(client: Client, runtime: Handle) -> Self {
        Self {
            client,
            runtime,
            notifier: OnceLock::new(),
            mount_point: OnceLock::new(),
            files: RwLock::default(),
            directories: Mutex::default(),
            next_directory_handle: AtomicU64::new(0),
            directory_nodes: RwLock::default(),
            kernel_files: KernelFiles::default(),
            size_locks: SizeLocks::default(),
            truncation_locks: SizeLocks::default(),
            early_ends: Mutex::default(),
            descriptor_holders: DescriptorHolders::default(),
            lock_waits: Mutex::default(),
            write_copies: Arc::default(),
            append_budget: Semaphore::new(MAX_ATOMIC_APPEND_BYTES),
            system_calls: SystemCalls::default(),
            recent_lookups: RecentLookups::default(),
            expiry_permits: Semaphore::new(MAX_CONCURRENT_EXPIRY_COUNT),
            lost_stores: Mutex::default(),
            stale_retries: Mutex::default(),
        }
    }

    /// Runs `operation` for the thread `thread_id`, and passes its success value to `respond`.
    pub fn dispatch<R: ErrorReply, T, F>(
        self: &Arc<Self>, thread_id: u32, reply: R, operation: impl FnOnce(Arc<Self>) -> F,
        respond: impl FnOnce(R, T) + Send + 'static,
    ) where
        F: Future<Output = RequestResult<T>> + Send + 'static,
    {
        let _context = self.runtime.enter();
        let send_result = move |state: &Arc<Self>, result: RequestResult<T>| match result {
            Ok(value) => respond(reply, value),
            Err(error) => {
                if error.0 == Errno::ESTALE {
                    state.begin_stale_retry(thread_id);
                }
                reply.send_error(error.0)
            }
        };
        let (future, state) = (operation(self.clone()), self.clone());
        run_chained(async move {
            let result = tokio::select! {
                biased;
                result = future => result,
                () = wait_until_killed(thread_id) => Err(Errno::EINTR.into()),
            };
            send_result(&state, result);
        });
    }
}
