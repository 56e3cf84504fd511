//! The locks that this mount holds on one inode.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeInclusiveMap;
use shinglefs_protocol::SessionId;
use shinglefs_protocol::file::LockMode;
use tokio_util::sync::CancellationToken;

use super::ExclusiveLock;
use crate::takeover::records::Record;

/// `is_flock` and `owner` of a [`FileLock`].
pub(super) type OwnerKey = (bool, u64);

/// The mode of each range of one owner, and the handle through which it was last set. The kernel
/// derives the owner of an open file description lock from an address, which a later handle can reuse.
pub(super) type Holder = RangeInclusiveMap<u64, (LockMode, u64)>;

#[derive(Default)]
pub(super) struct HeldLocks {
    pub(super) holders: BTreeMap<OwnerKey, Holder>,
    /// The session that holds the ranges of `holders`, if there are any.
    pub(super) session: Option<SessionId>,
    /// By owner and handle.
    pub(super) exclusive_locks: BTreeMap<(OwnerKey, u64), Arc<ExclusiveLock>>,
    pub(super) record: Record,
    /// While `session` is a predecessor's and may still hold the ranges. It is cancelled once that is known.
    pub(super) adoption: Option<CancellationToken>,
}

#[derive(Default)]
pub(crate) struct LockState {
    pub(super) held: Mutex<HeldLocks>,
    /// Held across each `SetLock` request, so that `held` changes in the shard's order.
    pub(super) request_order: Arc<tokio::sync::Mutex<()>>,
    /// The `fcntl` owner of each `close` that outlives its caller, and a token that is cancelled at its end.
    pub(super) abandoned_closes: Mutex<Vec<(u64, CancellationToken)>>,
}
