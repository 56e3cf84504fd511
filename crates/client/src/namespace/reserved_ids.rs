//! Ids that are known before the creation of their file, so that the kernel need not wait for its commit.
//!
//! Invariant: each reserved id is offered for one file at most.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use shinglefs_protocol::file::RESERVED_INODE_COUNT;
use shinglefs_protocol::{Error, FileError, InodeId, ShardId};

/// The ids of a file that does not exist yet, and of its first handle.
#[derive(Debug)]
pub struct ReservedIds {
    pub inode: InodeId,
    /// See [`crate::File::id`].
    pub file_id: u64,
}

#[derive(Default)]
struct Pool {
    inodes: VecDeque<InodeId>,
    is_refilling: bool,
    /// Whether the shard has placed its latest new file on another one, which needs an id of that one.
    is_placement_remote: bool,
}

#[derive(Default)]
pub(crate) struct InodeReservations(Mutex<BTreeMap<ShardId, Pool>>);

impl InodeReservations {
    /// Returns an id of `shard`, if it has one. After `start_refill`, the caller must call [`Self::finish_refill`].
    pub(super) fn take_inode(
        &self,
        shard: ShardId,
        start_refill: impl FnOnce(),
    ) -> Option<InodeId> {
        let mut pools = self.0.lock();
        let pool = pools.entry(shard).or_default();
        if pool.is_placement_remote {
            return None;
        }
        if (pool.inodes.len() as u64) < RESERVED_INODE_COUNT / 2 && !pool.is_refilling {
            pool.is_refilling = true;
            start_refill();
        }
        pool.inodes.pop_front()
    }

    /// `result` is the response to `ReserveInodes`.
    pub(super) fn finish_refill(&self, shard: ShardId, result: Result<InodeId, Error>) {
        let mut pools = self.0.lock();
        let pool = pools.entry(shard).or_default();
        pool.is_refilling = false;
        match result {
            Ok(InodeId(first_id)) => {
                (pool.inodes).extend((first_id..first_id + RESERVED_INODE_COUNT).map(InodeId))
            }
            Err(error) => tracing::debug!(%shard, %error, "cannot reserve inode ids"),
        }
    }

    /// Records the `result` of a creation in a directory of `shard`.
    pub fn record_placement(&self, shard: ShardId, result: Result<InodeId, &Error>) {
        if let Some(pool) = self.0.lock().get_mut(&shard) {
            match result {
                Ok(inode) => pool.is_placement_remote = inode.shard() != shard,
                Err(Error::File(FileError::PreconditionFailed)) => pool.is_placement_remote = true,
                Err(_) => {}
            }
        }
    }
}
