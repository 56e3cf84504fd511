//! Detects that another mount has moved an inode between the two lookups of a `rename`. It does no I/O.
//!
//! If both return one node, the kernel reports success without a request.

use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::SESSION_TIMEOUT;

use crate::directory_nodes::LocationHash;

/// A full generation replaces the older one.
const MAX_GENERATION_RECORD_COUNT: usize = 16 * 1024;

struct Lookup {
    location: LocationHash,
    /// One bit for each thread, by its id modulo 64. All threads outside the mount's pid namespace
    /// have the id 0. A shared bit can only cause a needless alias.
    thread_mask: u64,
    time: Instant,
}

#[derive(Default)]
struct Generation {
    lookups: FxHashMap<InodeId, Lookup>,
    inodes: FxHashMap<LocationHash, InodeId>,
}

/// Where each inode was last found. The newer generation is the first.
#[derive(Default)]
pub struct RecentLookups(Mutex<[Generation; 2]>);

impl RecentLookups {
    /// Returns `false`, and records nothing, if the thread may have just found `inode` elsewhere.
    pub fn try_record_lookup(
        &self, thread_id: u32, location: LocationHash, inode: InodeId,
    ) -> bool {
        let (mut thread_mask, time) = (1 << (thread_id % u64::BITS), Instant::now());
        let [newer, older] = &mut *self.0.lock();
        let previous = newer.lookups.get(&inode).or(older.lookups.get(&inode));
        if let Some(previous) = previous.filter(|lookup| time - lookup.time < SESSION_TIMEOUT) {
            if previous.location == location {
                thread_mask |= previous.thread_mask;
            } else if previous.thread_mask & thread_mask != 0 {
                return false;
            }
        }
        if newer.lookups.len().max(newer.inodes.len()) >= MAX_GENERATION_RECORD_COUNT {
            *older = std::mem::take(newer);
        }
        newer.lookups.insert(
            inode,
            Lookup {
                location,
                thread_mask,
                time,
            },
        );
        newer.inodes.insert(location, inode);
        true
    }

    pub fn forget_inode(&self, inode: InodeId) {
        for generation in &mut *self.0.lock() {
            generation.lookups.remove(&inode);
        }
    }

    /// Call it after a rename on this mount, which the kernel knows.
    pub fn forget_location(&self, location: LocationHash) {
        let inode = self
            .0
            .lock()
            .iter()
            .find_map(|generation| generation.inodes.get(&location).copied());
        if let Some(inode) = inode {
            self.forget_inode(inode);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_move_by_other_mount_is_detected() {
        let (lookups, inode) = (RecentLookups::default(), InodeId(7));
        assert!(
            lookups.try_record_lookup(0, 100, inode) && lookups.try_record_lookup(5, 100, inode)
        );
        assert!(lookups.try_record_lookup(0, 300, InodeId(8)));
        assert!(!lookups.try_record_lookup(0, 200, inode));
        lookups.forget_location(100);
        assert!(lookups.try_record_lookup(0, 200, inode));
    }
}
