//! Decides which names of directories the kernel may cache, and tracks its copies.
//!
//! The kernel drops a name only under its parent's lock, which a call that waits for a recall may
//! hold. The TTL ends such a cycle, so it is short, and a directory in light use gets none.

use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::lease::KERNEL_CACHE_DURATION;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// More than a traversal or a removal of a tree makes of one name.
pub(super) const MIN_LOOKUP_COUNT: u32 = 16;
/// Changes of a directory's entries restart its count only before this many lookups: more than the
/// ranks of a host make of a directory that they fill and then rename.
const MAX_RESTARTED_LOOKUP_COUNT: u32 = 48;
const TTL_PER_LOOKUP: Duration = Duration::from_millis(2);
const MAX_TTL: Duration = Duration::from_millis(150);
/// After a longer pause the count starts again.
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The thread that asked starts the TTL when it resumes, which would undo an earlier invalidation.
const MAX_RESUME_DELAY: Duration = Duration::from_millis(30);

/// What the kernel must no longer cache.
pub enum KernelRecall {
    /// The attributes of a directory. The listener invalidates them before it returns.
    Attributes(InodeId),
    /// The listener may invalidate the name from `start_time` on, and then cancels `copy`.
    Name {
        location: (InodeId, Bytes),
        start_time: Instant,
        copy: CancellationToken,
    },
}

/// It must not block.
pub type RecallListener = Box<dyn Fn(KernelRecall) + Send>;

/// A name that the kernel may use until `expiry`, or until `token` is cancelled.
#[derive(Clone)]
pub(crate) struct KernelCopy {
    reply_time: Instant,
    expiry: Instant,
    token: CancellationToken,
}

impl KernelCopy {
    pub fn has_ended(&self) -> bool {
        self.token.is_cancelled() || self.expiry <= Instant::now()
    }

    pub async fn wait_for_end(self) {
        self.token
            .run_until_cancelled(tokio::time::sleep_until(self.expiry))
            .await;
    }

    pub(super) fn create_recall(&self, location: (InodeId, Bytes)) -> KernelRecall {
        KernelRecall::Name {
            location,
            start_time: self.reply_time + MAX_RESUME_DELAY,
            copy: self.token.clone(),
        }
    }
}

/// The recent lookups of one directory's name.
#[derive(Clone, Default)]
pub(super) struct NameUse {
    lookup_count: u32,
    /// Includes the lookups before a change.
    total_lookup_count: u32,
    /// The time of the last lookup, and the directory's change time then.
    last_lookup: Option<(Instant, Option<Timestamp>)>,
    pub copy: Option<KernelCopy>,
}

impl NameUse {
    /// Returns until when the kernel may cache the name, which is leased until `lease_expiry`.
    pub fn count_lookup(
        &mut self,
        change_time: Option<Timestamp>,
        lease_expiry: Instant,
    ) -> Option<Instant> {
        let now = Instant::now();
        let last = (self.last_lookup.replace((now, change_time)))
            .filter(|last| now < last.0 + MAX_LOOKUP_INTERVAL);
        self.total_lookup_count = last.map_or(1, |_| self.total_lookup_count.saturating_add(1));
        let is_continued = last.is_some_and(|last| last.1 == change_time)
            || self.total_lookup_count > MAX_RESTARTED_LOOKUP_COUNT;
        self.lookup_count = (self.lookup_count * u32::from(is_continued)).saturating_add(1);
        if self.lookup_count < MIN_LOOKUP_COUNT {
            return None;
        }
        let ttl_end = lease_expiry.min(now + MAX_TTL.min(TTL_PER_LOOKUP * self.lookup_count));
        let expiry = ttl_end + KERNEL_CACHE_DURATION;
        self.copy = Some(KernelCopy {
            reply_time: now,
            expiry: (self.copy.as_ref()).map_or(expiry, |copy| copy.expiry.max(expiry)),
            token: CancellationToken::new(),
        });
        Some(ttl_end)
    }
}
