//! Answers the `GETATTR` that follows a `LOOKUP` in the same system call without a second RPC.
//!
//! File attributes have a kernel TTL of zero, so `stat` and `open` send both requests. A result is
//! used once, only for the same thread, and only if that thread has sent nothing in between.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;

const SLOT_COUNT: usize = 256;
/// Bounds the staleness after a system call that sends only the `LOOKUP`, such as `open(O_PATH)`.
const MAX_AGE: Duration = Duration::from_millis(2);

struct LookupResult {
    thread_id: u32,
    attributes: Attributes,
    reply_time: Instant,
}

pub struct LookupResults {
    slots: [Mutex<Option<LookupResult>>; SLOT_COUNT],
}

impl LookupResults {
    pub fn new() -> Self {
        Self {
            slots: std::array::from_fn(|_| Mutex::new(None)),
        }
    }

    pub fn insert_result(&self, thread_id: u32, attributes: Attributes) {
        // Thread id 0 stands for every caller outside the mount's pid namespace.
        *self.slots[thread_id as usize % SLOT_COUNT].lock() =
            (thread_id != 0).then(|| LookupResult {
                thread_id,
                attributes,
                reply_time: Instant::now(),
            });
    }

    pub fn discard_result(&self, thread_id: u32) {
        *self.slots[thread_id as usize % SLOT_COUNT].lock() = None;
    }

    pub fn take_result(&self, thread_id: u32, inode: InodeId) -> Option<Attributes> {
        let result = self.slots[thread_id as usize % SLOT_COUNT].lock().take()?;
        let is_match = result.thread_id == thread_id && result.attributes.inode == inode;
        (is_match && result.reply_time.elapsed() < MAX_AGE).then_some(result.attributes)
    }
}
