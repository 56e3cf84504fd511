//! Keeps an append whole whose requests are buffered one by one.
//!
//! No request marks the end of a call, but the kernel holds the inode's lock from its first request to its
//! last. So the mount holds a [`RecordLease`] until it has taken that lock, which it does only for a recall.
//!
//! Invariant: a file has at most one such lease. A second one would wait for the recall of the first, with
//! the inode's lock held.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_client::RecordLease;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::PageCache;
use crate::kernel::loopback::HeldInodeLock;
use crate::kernel::notify::run_kernel_call;

/// Each change of the holder costs a commit. Busy appenders on several mounts share it among their records.
const MIN_HOLD_DURATION: Duration = Duration::from_millis(10);
/// The time for the rest of a call, on a mount that is detached and so cannot take the inode's lock.
const DETACHED_HOLD_DURATION: Duration = Duration::from_millis(200);

struct Holder {
    /// That of the latest append.
    handle: u64,
    task: AbortOnDropHandle<()>,
}

/// The appends to one file whose call may still be in progress.
#[derive(Default)]
pub struct OpenRecord(Mutex<Option<Holder>>);

impl OpenRecord {
    /// Adds an append through `handle`. Returns `false` if it must call [`Self::begin_record`] instead.
    pub fn extend_record(&self, handle: u64) -> bool {
        (self.0.lock().as_mut())
            .map(|holder| holder.handle = handle)
            .is_some()
    }

    /// Holds `lease` until the call of the present append through `handle` has ended, or longer.
    pub fn begin_record(cache: &Arc<PageCache>, handle: u64, lease: RecordLease) {
        let mut holder = cache.open_record.0.lock();
        *holder = Some(Holder {
            handle,
            task: AbortOnDropHandle::new(tokio::spawn(hold_lease(cache.clone(), lease))),
        });
    }

    pub fn is_open(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Releases the lease once no call is in progress.
    pub async fn end_record(cache: &Arc<PageCache>) {
        if cache.open_record.is_open() {
            let _inode_lock = wait_for_call(cache).await;
            cache.open_record.0.lock().take();
        }
    }

    /// Call it when `handle` has been released, which follows the end of its calls.
    pub fn close_handle(&self, handle: u64) {
        self.0.lock().take_if(|holder| holder.handle == handle);
    }
}

async fn hold_lease(cache: Arc<PageCache>, lease: RecordLease) {
    sleep(MIN_HOLD_DURATION).await;
    lease.wait_for_recall().await;
    let _inode_lock = tokio::select! {
        biased;
        () = lease.wait_for_expiry() => None,
        lock = wait_for_call(&cache) => lock,
    };
    let task = tokio::task::id();
    (cache.open_record.0.lock()).take_if(|holder| holder.task.abort_handle().id() == task);
}

/// Returns the inode's lock, unless the mount is detached.
pub async fn wait_for_call(cache: &Arc<PageCache>) -> Option<HeldInodeLock> {
    loop {
        if let Some(file) = LoopbackFile::find(cache).await
            && let Some(lock) = file.lock_inode().await
        {
            return Some(lock);
        }
        sleep(DETACHED_HOLD_DURATION).await;
        let mount_point = cache.kernel.loopback.mount_point.clone();
        run_kernel_call(move || mount_point.open_root().map(drop))
            .await
            .ok()?;
    }
}
