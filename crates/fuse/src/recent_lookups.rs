//! The latest `LOOKUP` of each thread that has sent one recently. It does no I/O.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;

use crate::directory_nodes::Location;

/// From this count on, old records are removed before the table grows.
const MIN_PRUNED_RECORD_COUNT: usize = 1024;
const RECORD_LIFETIME: Duration = Duration::from_secs(60);

struct Lookup {
    location: Location,
    inode: Option<InodeId>,
    reply_time: Instant,
}

#[derive(Default)]
pub struct RecentLookups(Mutex<FxHashMap<u32, Lookup>>);

impl RecentLookups {
    pub fn record_lookup(&self, thread_id: u32, location: Location, inode: Option<InodeId>) {
        let (reply_time, mut lookups) = (Instant::now(), self.0.lock());
        if lookups.len() == lookups.capacity() && lookups.len() >= MIN_PRUNED_RECORD_COUNT {
            lookups.retain(|_, lookup| reply_time - lookup.reply_time < RECORD_LIFETIME);
            let record_count = lookups.len();
            lookups.reserve(record_count);
        }
        // All threads outside the mount's pid namespace have the id 0.
        if thread_id != 0 {
            let lookup = Lookup {
                location,
                inode,
                reply_time,
            };
            lookups.insert(thread_id, lookup);
        }
    }

    /// Whether the thread's latest lookup found `inode` at another location.
    pub fn has_moved(&self, thread_id: u32, location: &Location, inode: InodeId) -> bool {
        (self.0.lock().get(&thread_id))
            .is_some_and(|lookup| lookup.inode == Some(inode) && lookup.location != *location)
    }

    pub fn has_lookup_after(&self, thread_id: u32, time: Instant) -> bool {
        (self.0.lock().get(&thread_id)).is_some_and(|lookup| lookup.reply_time > time)
    }

    pub fn forget_thread(&self, thread_id: u32) {
        self.0.lock().remove(&thread_id);
    }

    /// Call it after a rename on this mount, which the kernel knows.
    pub fn forget_locations(&self, locations: [&Location; 2]) {
        let now = Instant::now();
        (self.0.lock()).retain(|_, lookup| {
            now - lookup.reply_time < RECORD_LIFETIME && !locations.contains(&&lookup.location)
        });
    }
}
