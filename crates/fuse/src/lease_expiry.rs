//! Ends the kernel's copy of a directory's name or attributes together with their lease.
//!
//! The kernel counts a TTL from when the thread that asked resumes. If that thread waits for a CPU,
//! or this process is paused before its reply, the copy would outlive the lease. So unless the thread
//! is seen to have resumed within the lease's margin, the mount expires the copy itself.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;

use crate::caller::RunnableThread;
use crate::directory_nodes::Location;
use crate::dispatch::MountState;

/// The margin by which the client shortens each lease, less two ticks of the kernel's timer.
const MAX_RESUME_DELAY: Duration = Duration::from_millis(30);
const RESUME_CHECK_DELAY: Duration = Duration::from_millis(10);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(2);
/// The expiry of a name blocks a thread while the kernel holds the lock of its parent.
pub const MAX_CONCURRENT_EXPIRY_COUNT: usize = 64;

/// A reply with a positive TTL.
pub struct LeasedReply {
    pub thread_id: u32,
    /// A time before `ttl` was computed.
    pub start_time: Instant,
    pub ttl: Duration,
    pub node: INodeNo,
    pub location: Option<Location>,
}

impl MountState {
    pub fn watch_leased_reply(self: &Arc<Self>, reply: LeasedReply) {
        if !reply.ttl.is_zero() {
            self.runtime.spawn(self.clone().enforce_lease(reply));
        }
    }

    async fn enforce_lease(self: Arc<Self>, reply: LeasedReply) {
        let (thread_id, start_time) = (reply.thread_id, reply.start_time);
        tokio::time::sleep(RESUME_CHECK_DELAY).await;
        let mut thread = None;
        if !self.recent_lookups.has_lookup_after(thread_id, start_time) {
            thread = RunnableThread::observe(thread_id).await;
        }
        if thread.is_none() && thread_id != 0 && start_time.elapsed() <= MAX_RESUME_DELAY {
            return;
        }
        tokio::time::sleep_until((start_time + reply.ttl).into()).await;
        loop {
            let has_resumed = match &thread {
                Some(thread) => thread.has_progressed().await,
                None => true,
            };
            self.expire_copy(&reply).await;
            // The kernel ignores attributes that precede an invalidation, but not a name.
            if has_resumed || reply.location.is_none() {
                return;
            }
            tokio::time::sleep(EXPIRY_INTERVAL).await;
        }
    }

    async fn expire_copy(&self, reply: &LeasedReply) {
        let node = reply.node;
        // Each fails if the kernel has no copy, and the second if it is older than Linux 6.2.
        let _ = (self.notify_kernel(move |notifier| notifier.inval_inode(node, -1, 0))).await;
        if let Some((parent, name)) = reply.location.clone() {
            let _permit = self.expiry_permits.acquire().await;
            let expiry = self.notify_kernel(move |notifier| {
                notifier.expire_entry(parent, OsStr::from_bytes(&name))
            });
            let _ = expiry.await;
        }
    }
}
