//! Leases on directory entries, attributes and listings; `docs/internals/metadata.md` describes the protocol.
//!
//! A lease is long, but a mount may use it only shortly after a *renewal*: a reply of the shard that
//! carries all of its recalls. So a silent holder, or an earlier leader, delays a change only briefly.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::range_lease::{EventBatch, EventCursor};
use crate::seal::SealEpoch;
use crate::{InodeId, ShardId, define_queries};

/// How long a renewal lets a mount use its leases, counted from when it sent the request.
pub const RENEWAL_DURATION: Duration = Duration::from_millis(50);
/// The same for the names and attributes of directories. Every path walk needs those near the root,
/// so their renewals would load one shard, and no change of a file waits for them.
pub const DIRECTORY_RENEWAL_DURATION: Duration = Duration::from_millis(400);
/// How much longer a shard waits for a silent holder of such a lease, whose replies may be on their way.
pub const DIRECTORY_LEASE_MARGIN: Duration = Duration::from_millis(60);
/// How long [`WaitForRecalls`] waits. An isolated renewal thus causes one poll.
pub const POLL_HOLD_TIME: Duration =
    DIRECTORY_RENEWAL_DURATION.saturating_add(DIRECTORY_LEASE_MARGIN);

/// How much longer a shard keeps a lease of [`CacheKey::SEALS`]. Only an acknowledgement or the end of the
/// holder's session ends it sooner, because a stopped mount cannot invalidate its kernel's attributes.
pub const SEAL_LEASE_MARGIN: Duration = crate::session::SESSION_TIMEOUT;

/// The hash of what a lease covers. A collision causes a needless recall, and nothing worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CacheKey(u64);

impl CacheKey {
    /// All sealed inodes of a shard, with their entries.
    pub const SEALS: Self = Self(0);

    /// The target of a name, or its absence.
    pub fn for_entry(parent: InodeId, name: &[u8]) -> Self {
        let seed = XxHash3_64::oneshot(&parent.0.to_le_bytes());
        Self(XxHash3_64::oneshot_with_seed(seed, name))
    }

    /// All attributes, except a directory's times and link count.
    pub fn for_inode(inode: InodeId) -> Self {
        Self::for_entry(inode, b".")
    }

    /// All entries of a directory, and its parent.
    pub fn for_listing(directory: InodeId) -> Self {
        Self::for_entry(directory, b"/")
    }

    /// The keys that a change of an entry affects.
    pub fn list_for_change(parent: InodeId, name: &[u8]) -> Vec<Self> {
        vec![Self::for_entry(parent, name), Self::for_listing(parent)]
    }
}

/// A position in the sequence of recalls that a shard sends to one mount.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecallCursor {
    /// The leader's term, and its number for the mount. A new epoch recalls every lease.
    pub epoch: (u64, u64),
    pub recall_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseHolder {
    pub mount_id: u64,
    /// Neither the mount nor its kernel uses a lease that was recalled before this position.
    pub acknowledged: RecallCursor,
}

/// The recalls that a mount has not acknowledged. One that is behind `start` drops every lease.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recalls {
    pub start: RecallCursor,
    pub keys: Vec<CacheKey>,
}

impl Recalls {
    pub fn get_end(&self) -> RecallCursor {
        RecallCursor {
            recall_count: self.start.recall_count + self.keys.len() as u64,
            ..self.start
        }
    }
}

/// A reply that is also a renewal. Its lease follows its recalls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leased<T> {
    pub value: T,
    /// Counted from when the request was sent. `None` if `value` is not leased.
    pub duration: Option<Duration>,
    pub recalls: Recalls,
    /// If set, the lease is that of [`CacheKey::SEALS`], and `value` holds while the shard has this epoch.
    pub seal_epoch: Option<SealEpoch>,
}

/// Acknowledges recalls, and waits for one that a change needs acknowledged. It is no renewal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForRecalls {
    pub shard: ShardId,
    pub holder: LeaseHolder,
    /// If set, it also waits for the events of range leases, for [`crate::range_lease::LONG_POLL_HOLD_TIME`].
    pub event_cursor: Option<EventCursor>,
}

define_queries! {
    419: WaitForRecalls => (Recalls, Option<EventBatch>), Client, |request| request.shard;
}
