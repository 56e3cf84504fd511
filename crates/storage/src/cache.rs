//! A node's read cache. An entry exists from the moment its read is queued, so concurrent reads
//! of the same blocks cost the drive one read.
//!
//! Eviction is first in, first out. Nothing is invalidated: a reset changes the key.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shinglefs_protocol::{Result, ZoneId};

const DEFAULT_CAPACITY_BYTES: u64 = 256 << 20;

pub(crate) type PendingRead = BoxFuture<'static, Result<Bytes>>;

/// Identifies one generation of one zone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ContentId {
    pub owner: u32,
    pub zone: ZoneId,
    pub generation: u32,
}

/// The content and the offset in bytes.
type Key = (ContentId, u64);

struct Entry {
    end_bytes: u64,
    sequence: u64,
    data: Shared<PendingRead>,
}

#[derive(Default)]
struct Entries {
    entries: BTreeMap<Key, Entry>,
    /// Key, sequence number and length. A replaced entry stays charged until its turn.
    insertions: VecDeque<(Key, u64, u64)>,
    used_bytes: u64,
    next_sequence: u64,
    next_owner: u32,
}

/// A handle to a cache. Give a clone to each drive of a node.
#[derive(Clone)]
pub struct ReadCache {
    capacity_bytes: u64,
    entries: Arc<Mutex<Entries>>,
}

impl ReadCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            entries: Arc::default(),
        }
    }

    /// Returns a new value for [`ContentId::owner`].
    pub(crate) fn register_owner(&self) -> u32 {
        let mut entries = self.entries.lock();
        entries.next_owner += 1;
        entries.next_owner
    }

    /// Returns the bytes of `range` from an entry that contains them, or else from `start_read`.
    pub(crate) fn get_or_read(
        &self,
        content: ContentId,
        range: Range<u64>,
        start_read: impl FnOnce() -> PendingRead,
    ) -> PendingRead {
        let key = (content, range.start);
        let mut state = self.entries.lock();
        if let Some((&(_, start_bytes), entry)) =
            state.entries.range((content, 0)..=key).next_back()
            && entry.end_bytes >= range.end
            && !matches!(entry.data.peek(), Some(Err(_)))
        {
            let part = (range.start - start_bytes) as usize..(range.end - start_bytes) as usize;
            let data = entry.data.clone();
            return data.map(|result| Ok(result?.slice(part))).boxed();
        }

        let data = start_read().shared();
        let (sequence, length_bytes) = (state.next_sequence, range.end - range.start);
        let entry = Entry {
            end_bytes: range.end,
            sequence,
            data: data.clone(),
        };
        // Freeing a large buffer is slow, so it happens after the lock is released.
        let mut evicted = Vec::from_iter(state.entries.insert(key, entry));
        state.insertions.push_back((key, sequence, length_bytes));
        state.next_sequence += 1;
        state.used_bytes += length_bytes;
        while state.used_bytes > self.capacity_bytes
            && let Some((key, sequence, length_bytes)) = state.insertions.pop_front()
        {
            state.used_bytes -= length_bytes;
            let current = state.entries.get(&key);
            if current.is_some_and(|entry| entry.sequence == sequence) {
                evicted.extend(state.entries.remove(&key));
            }
        }
        drop(state);
        data.boxed()
    }
}

impl Default for ReadCache {
    fn default() -> Self {
        Self::new(DEFAULT_CAPACITY_BYTES)
    }
}

impl fmt::Debug for ReadCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ReadCache({} bytes)", self.capacity_bytes)
    }
}
