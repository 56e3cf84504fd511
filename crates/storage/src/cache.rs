//! A node's read cache. An entry exists from the moment its read is queued, so concurrent reads
//! of the same blocks cost the drive one read. Only its own user waits for a queued read, because
//! that user's turn may be far off. The drive merges the reads of the others with it.
//!
//! An entry starts in a short probation queue, and enters the main queue only if it is read again:
//! there, or soon after its eviction (S3-FIFO). So a scan neither displaces hot data nor cycles
//! through the whole capacity. Nothing is invalidated: a reset changes the key.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::{Result, ZoneId};

const DEFAULT_CAPACITY_BYTES: u64 = 256 << 20;
/// Completed reads leave the probation queue when it exceeds this fraction of the capacity.
const PROBATION_DIVISOR: u64 = 16;
/// Evicted keys are remembered for reads of this multiple of the capacity in total.
const GHOST_FACTOR: u64 = 4;
/// Bounds the number of remembered keys of small reads.
const MAX_GHOST_COUNT: usize = 1 << 16;

pub(crate) type PendingRead = BoxFuture<'static, Result<Bytes>>;

fn get_current_uid() -> Option<u32> {
    Some(shinglefs_rpc::get_requester()?.uid)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ContentId {
    /// One generation of one zone of this node.
    Zone {
        owner: u32,
        zone: ZoneId,
        generation: u32,
    },
    /// A column whose node has redirected its readers.
    Copy(ColumnLocation),
}

/// The content and the offset in bytes.
type Key = (ContentId, u64);

struct Entry {
    /// Of the user who queued the read.
    uid: Option<u32>,
    end_bytes: u64,
    sequence: u64,
    data: Shared<PendingRead>,
    /// Whether it was read again since it entered its queue.
    is_referenced: bool,
}

/// A position in a queue. That of a replaced entry stays charged until its turn.
#[derive(Clone, Copy)]
struct Slot {
    key: Key,
    sequence: u64,
    length_bytes: u64,
}

#[derive(Default)]
struct Queue {
    slots: VecDeque<Slot>,
    size_bytes: u64,
}

impl Queue {
    fn push_slot(&mut self, slot: Slot) {
        self.size_bytes += slot.length_bytes;
        self.slots.push_back(slot);
    }

    fn pop_slot(&mut self) -> Option<Slot> {
        let slot = self.slots.pop_front()?;
        self.size_bytes -= slot.length_bytes;
        Some(slot)
    }
}

#[derive(Default)]
struct Entries {
    entries: BTreeMap<Key, Entry>,
    probation: Queue,
    main: Queue,
    /// Entries that were evicted from `probation`, and the latest sequence number of each key.
    ghosts: Queue,
    ghost_sequences: BTreeMap<Key, u64>,
    next_sequence: u64,
    next_owner: u32,
}

impl Entries {
    /// Returns `range` if the last entry that starts at or before `offset_bytes` contains it.
    fn find_range(
        &mut self,
        content: ContentId,
        offset_bytes: u64,
        range: &Range<u64>,
    ) -> Option<PendingRead> {
        let (&(_, start_bytes), entry) = self
            .entries
            .range_mut((content, 0)..=(content, offset_bytes))
            .next_back()?;
        let is_usable = (entry.data.peek()).map_or(entry.uid == get_current_uid(), Result::is_ok);
        if entry.end_bytes < range.end || !is_usable {
            return None;
        }
        let part = (range.start - start_bytes) as usize..(range.end - start_bytes) as usize;
        entry.is_referenced = true;
        Some(
            entry
                .data
                .clone()
                .map(|result| Ok(result?.slice(part)))
                .boxed(),
        )
    }

    /// Returns the next slot to examine, and whether it was on probation.
    fn pop_victim(&mut self, capacity_bytes: u64) -> Option<(Slot, bool)> {
        let is_full = self.probation.size_bytes + self.main.size_bytes > capacity_bytes;
        let is_long = self.probation.slots.len() > 1
            && self.probation.size_bytes > capacity_bytes / PROBATION_DIVISOR;
        let is_pending = (self.probation.slots.front())
            .and_then(|slot| self.entries.get(&slot.key))
            .is_some_and(|entry| entry.data.peek().is_none());
        match (is_full, is_long) {
            (false, true) if !is_pending => Some((self.probation.pop_slot()?, true)),
            (false, _) => None,
            (true, false) if self.main.size_bytes > 0 => Some((self.main.pop_slot()?, false)),
            (true, _) => Some((self.probation.pop_slot()?, true)),
        }
    }

    fn evict_entries(&mut self, capacity_bytes: u64, evicted: &mut Vec<Entry>) {
        while let Some((slot, was_on_probation)) = self.pop_victim(capacity_bytes) {
            let entry = self.entries.get_mut(&slot.key);
            let Some(entry) = entry.filter(|entry| entry.sequence == slot.sequence) else {
                continue;
            };
            if std::mem::take(&mut entry.is_referenced) {
                self.main.push_slot(slot);
                continue;
            }
            evicted.extend(self.entries.remove(&slot.key));
            if was_on_probation {
                self.ghosts.push_slot(slot);
                self.ghost_sequences.insert(slot.key, slot.sequence);
            }
        }
        while (self.ghosts.size_bytes / GHOST_FACTOR > capacity_bytes
            || self.ghosts.slots.len() > MAX_GHOST_COUNT)
            && let Some(slot) = self.ghosts.pop_slot()
        {
            if self.ghost_sequences.get(&slot.key) == Some(&slot.sequence) {
                self.ghost_sequences.remove(&slot.key);
            }
        }
    }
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

    /// Returns a new value for the `owner` of a [`ContentId::Zone`].
    pub(crate) fn register_owner(&self) -> u32 {
        let mut entries = self.entries.lock();
        entries.next_owner += 1;
        entries.next_owner
    }

    /// Returns `range` from its own entry, or from that of the window at `window_start`.
    pub(crate) fn find_range(
        &self,
        content: ContentId,
        window_start: u64,
        range: &Range<u64>,
    ) -> Option<PendingRead> {
        let mut entries = self.entries.lock();
        [range.start, window_start]
            .into_iter()
            .find_map(|offset| entries.find_range(content, offset, range))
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
        if let Some(read) = state.find_range(content, range.start, &range) {
            return read;
        }

        let data = start_read().shared();
        let (sequence, length_bytes) = (state.next_sequence, range.end - range.start);
        let entry = Entry {
            uid: get_current_uid(),
            end_bytes: range.end,
            sequence,
            data: data.clone(),
            is_referenced: false,
        };
        // Freeing a large buffer is slow, so it happens after the lock is released.
        let mut evicted = Vec::from_iter(state.entries.insert(key, entry));
        let slot = Slot {
            key,
            sequence,
            length_bytes,
        };
        match state.ghost_sequences.remove(&key) {
            Some(_) => state.main.push_slot(slot),
            None => state.probation.push_slot(slot),
        }
        state.next_sequence += 1;
        state.evict_entries(self.capacity_bytes, &mut evicted);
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

#[cfg(test)]
mod tests {
    use super::*;

    const CONTENT: ContentId = ContentId::Zone {
        owner: 1,
        zone: ZoneId(1),
        generation: 1,
    };
    const CAPACITY_BYTES: u64 = 64;

    /// Starts a read of one byte at `offset`. Returns it, and whether it missed.
    fn start_read(cache: &ReadCache, offset: u64) -> (PendingRead, bool) {
        let mut is_miss = false;
        let read = cache.get_or_read(CONTENT, offset..offset + 1, || {
            is_miss = true;
            futures::future::ok(Bytes::from_static(b"x")).boxed()
        });
        (read, is_miss)
    }

    fn count_misses(cache: &ReadCache, offsets: Range<u64>) -> usize {
        let reads = offsets.map(|offset| start_read(cache, offset));
        let completed = reads.map(|(read, is_miss)| (read.now_or_never().unwrap(), is_miss));
        completed.filter(|(_, is_miss)| *is_miss).count()
    }

    #[test]
    fn scan_keeps_few_entries_and_displaces_no_hot_entry() {
        let cache = ReadCache::new(CAPACITY_BYTES);
        assert_eq!([0; 3].map(|_| count_misses(&cache, 0..40)), [40, 36, 0]);
        assert_eq!(count_misses(&cache, 100..2100), 2000);
        assert_eq!(count_misses(&cache, 0..40), 0);
        let state = cache.entries.lock();
        assert_eq!(state.entries.len(), 40 + 4);
        assert!(state.ghost_sequences.len() as u64 <= GHOST_FACTOR * (CAPACITY_BYTES + 1));
    }

    #[test]
    fn new_hot_entries_replace_old_ones_within_the_capacity() {
        let cache = ReadCache::new(CAPACITY_BYTES);
        for start in [0, 100, 200] {
            let miss_counts = [0; 5].map(|_| count_misses(&cache, start..start + 50));
            assert_eq!(miss_counts[4], 0, "{miss_counts:?}");
            assert!(cache.entries.lock().entries.len() as u64 <= CAPACITY_BYTES);
        }
    }

    #[test]
    fn queued_reads_are_shared_up_to_the_capacity() {
        let cache = ReadCache::new(CAPACITY_BYTES);
        let _reads = Vec::from_iter((0..CAPACITY_BYTES).map(|offset| start_read(&cache, offset)));
        assert_eq!(count_misses(&cache, 0..CAPACITY_BYTES), 0);
    }
}
