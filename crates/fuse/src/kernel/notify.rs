//! The notifications by which the mount changes the kernel's caches.
//!
//! One that concerns pages waits for their reads and write-backs, so it must run in
//! [`run_kernel_call`].

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, LazyLock};

use fuser::{Errno, INodeNo, Notifier};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::context::callers::Caller;
use crate::convert::RequestResult;
use crate::kernel::barrier::RequestBarrier;
use crate::kernel::loopback::Loopback;
use crate::mount::capabilities::KernelFeatures;
use crate::requests::pending::PendingRequests;

const FUSE_NOTIFY_STORE: i32 = 4;
/// The most files that are written back at once. The rename of a directory can need thousands.
pub const MAX_WRITE_BACK_COUNT: usize = 128;

/// Runs a call that may wait for requests. Its threads are not limited, because the request for which
/// one waits can need another. Each stands for a waiting caller, or has one of the write-back permits.
pub async fn run_kernel_call<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> RequestResult<T> {
    static THREAD_POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder
            .max_blocking_threads(1 << 22)
            .thread_name("fuse-call");
        builder
            .build()
            .expect("a runtime without drivers opens nothing")
    });
    let result = THREAD_POOL.spawn_blocking(call).await;
    Ok(result.map_err(|_| Errno::EIO)??)
}

/// `fuse_out_header` and `fuse_notify_store_out`.
#[repr(C)]
struct StoreHeader {
    message_bytes: u32,
    code: i32,
    request_id: u64,
    node: u64,
    offset: u64,
    data_bytes: u32,
    padding: u32,
}

pub struct Kernel {
    pub features: KernelFeatures,
    pub barrier: RequestBarrier,
    pub loopback: Loopback,
    pub write_back_permits: Semaphore,
    pub direct_reads: PendingRequests<Option<Caller>>,
    pub notifier: Notifier,
    /// A descriptor of the session's `/dev/fuse`.
    pub device: OwnedFd,
}

impl Kernel {
    /// See [`RequestBarrier::wait_for_requests`].
    pub async fn wait_for_requests(self: &Arc<Self>) -> RequestResult<()> {
        let kernel = self.clone();
        run_kernel_call(move || kernel.barrier.wait_for_requests()).await
    }

    /// Waits until the call that holds the lock of `directory` has released it. Unlike a loopback call, it
    /// does not keep the mount busy.
    pub async fn wait_for_directory_lock(self: &Arc<Self>, directory: INodeNo) {
        let kernel = self.clone();
        // No entry has this name, so the notification only takes the lock.
        let _ = run_kernel_call(move || kernel.notifier.inval_entry(directory, "/".as_ref())).await;
    }

    /// It does not block.
    pub fn invalidate_attributes(&self, node: INodeNo) -> io::Result<()> {
        self.notifier.inval_inode(node, -1, 0)
    }

    /// Writes back and drops the pages of a range. A `length_bytes` of 0 extends it to the end.
    pub fn invalidate_pages(
        &self, node: INodeNo, offset: u64, length_bytes: u64,
    ) -> io::Result<()> {
        self.notifier
            .inval_inode(node, offset as i64, length_bytes as i64)
    }

    /// Raises the size of a file to at least `size_bytes`, and makes the kernel ignore the attributes
    /// in the replies to all earlier requests. Returns `false` if the kernel does not hold `node`.
    ///
    /// A store notification raises the size before it copies its data. This one has a null pointer as
    /// its last byte, so it changes no page: a real byte could replace a store to a mapping.
    pub fn raise_size(&self, node: INodeNo, size_bytes: u64) -> io::Result<bool> {
        let mut header = StoreHeader {
            message_bytes: size_of::<StoreHeader>() as u32 + 1,
            code: FUSE_NOTIFY_STORE,
            request_id: 0,
            node: node.0,
            offset: size_bytes - 1,
            data_bytes: 1,
            padding: 0,
        };
        let buffers = [
            ((&raw mut header).cast(), size_of::<StoreHeader>()),
            (std::ptr::null_mut(), 1),
        ]
        .map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len });
        // SAFETY: `buffers` and `header` outlive the call, which only reads and checks each address.
        if unsafe { libc::writev(self.device.as_raw_fd(), buffers.as_ptr(), 2) } >= 0 {
            return Ok(true);
        }
        let error = io::Error::last_os_error();
        match error.raw_os_error() {
            Some(libc::EFAULT) => Ok(true),
            Some(libc::ENOENT) => Ok(false),
            _ => Err(error),
        }
    }
}
