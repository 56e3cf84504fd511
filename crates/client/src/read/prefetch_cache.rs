//! Prefetched data of all inodes, within one byte budget.
//!
//! Invariants:
//! - A chunk is addressed by its position in a stripe. Those bytes never change, so a chunk is
//!   never stale; only the extents that lead to it can be.
//! - Nothing waits for the budget. Without space a prefetch is skipped, and the read fetches
//!   exactly its own range.
//! - A chunk is removed when all its bytes have been read, when its inode is closed, when it
//!   is idle while the budget is used up, or when the budget shrinks. Readers that hold it keep its
//!   fetch alive.
//! - A fully read chunk of an inode with several handles stays until its space is needed. Each of
//!   several concurrent opens makes the kernel drop the pages that the others have just read.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::drive::MAX_READ_SLACK;
use shinglefs_protocol::segment::{Extent, StripeAddress};
use shinglefs_protocol::{InodeId, Result};
use shinglefs_rpc::inherit_requester;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::backoff::Backoff;
use super::consumer_pace::ClosedStreams;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A chunk is charged at least this fraction of a cell, which bounds the number of fetches.
const MIN_CHARGE_DIVISOR: u64 = 16;

/// The result of one drive read, which may still be in progress.
pub struct Chunk {
    pub data: Arc<SetOnce<Result<Vec<Bytes>>>>,
    _fetch_task: AbortOnDropHandle<()>,
}

/// A part of an extent, and the chunk and offset in the chunk that hold it.
pub struct Piece {
    pub extent: Extent,
    pub source: Option<(Arc<Chunk>, usize)>,
}

struct Slot {
    chunk: Arc<Chunk>,
    length_bytes: u32,
    unread_bytes: u32,
    charged_bytes: u64,
    access_time: Instant,
}

/// Adds to a total until it is dropped.
struct DecodeCharge {
    total_bytes: Arc<AtomicU64>,
    length_bytes: u64,
}

impl DecodeCharge {
    fn new(total_bytes: Arc<AtomicU64>, length_bytes: u64) -> Self {
        total_bytes.fetch_add(length_bytes, Relaxed);
        Self {
            total_bytes,
            length_bytes,
        }
    }
}

impl Drop for DecodeCharge {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.length_bytes, Relaxed);
    }
}

/// Disjoint chunks, by stripe and offset in the stripe.
type Slots = BTreeMap<SlotKey, Slot>;
type SlotKey = (StripeAddress, u32);

pub struct PrefetchCache {
    budget_bytes: u64,
    cell_bytes: u64,
    used_bytes: u64,
    /// The sources of the decodes in progress, which also count against the budget.
    decode_bytes: Arc<AtomicU64>,
    inodes: BTreeMap<InodeId, Slots>,
    /// The chunks that were fully read and still have a slot, oldest first.
    consumed_chunks: VecDeque<(InodeId, SlotKey)>,
    /// The bytes that were fetched for each open inode and not read, evicted ones included.
    unread_bytes: BTreeMap<InodeId, u64>,
    pub backoff: Backoff,
    next_sweep_time: Instant,
    /// The bytes that were read of the last partly read file, and when it was closed.
    pub last_slice: Option<(u64, Instant)>,
    pub closed_streams: ClosedStreams,
}

impl PrefetchCache {
    pub fn new(budget_bytes: u64, cell_bytes: u64) -> Self {
        Self {
            budget_bytes,
            cell_bytes,
            used_bytes: 0,
            decode_bytes: Arc::default(),
            inodes: BTreeMap::new(),
            consumed_chunks: VecDeque::new(),
            unread_bytes: BTreeMap::new(),
            backoff: Backoff::default(),
            next_sweep_time: Instant::now(),
            last_slice: None,
            closed_streams: ClosedStreams::default(),
        }
    }

    /// Evicts the chunks above `budget_bytes`: the consumed ones, then the unread ones that were
    /// requested last.
    pub fn set_budget(&mut self, budget_bytes: u64) {
        self.budget_bytes = budget_bytes;
        self.evict_consumed_chunks(0);
        while self.used_bytes > budget_bytes {
            let candidates = self.inodes.iter().flat_map(|(&inode, slots)| {
                slots.iter().map(move |(&key, slot)| {
                    let is_unread = slot.unread_bytes == slot.length_bytes;
                    (is_unread, slot.access_time, inode, key)
                })
            });
            let (_, _, inode, key) = candidates.max().expect("a chunk is charged");
            self.remove_slot(inode, key);
        }
    }

    fn remove_slot(&mut self, inode: InodeId, key: SlotKey) {
        let slots = self.inodes.get_mut(&inode).expect("the inode has a chunk");
        self.used_bytes -= slots.remove(&key).expect("the chunk exists").charged_bytes;
        if slots.is_empty() {
            self.inodes.remove(&inode);
        }
    }

    /// The payload of the tallest cell.
    pub fn cell_bytes(&self) -> u64 {
        self.cell_bytes
    }

    /// Returns an equal share of the budget, less the read that precedes the window, or the cell
    /// by which the window is rounded up.
    pub fn get_max_window_bytes(&self, read_bytes: u64) -> u64 {
        (self.budget_bytes / self.inodes.len().max(1) as u64)
            .saturating_sub(self.cell_bytes.max(read_bytes))
    }

    /// Starts `fetch` for each part of `extent` that no chunk holds. Returns `false` if the budget
    /// has no space. `source_count` is the number of columns that `fetch` decodes from, or 0.
    pub fn prefetch<F: Future<Output = Result<Vec<Bytes>>> + Send + 'static>(
        &mut self,
        inode: InodeId,
        extent: &Extent,
        source_count: u8,
        fetch: impl Fn(Extent) -> F,
    ) -> bool {
        for Piece { extent, source } in self.find_pieces(inode, extent) {
            if source.is_some() {
                continue;
            }
            let charged_bytes =
                u64::from(extent.length_bytes).max(self.cell_bytes / MIN_CHARGE_DIVISOR);
            let decode_bytes = u64::from(extent.length_bytes) * u64::from(source_count);
            if !self.free_space(charged_bytes + decode_bytes) {
                return false;
            }
            self.used_bytes += charged_bytes;
            *self.unread_bytes.entry(inode).or_default() += u64::from(extent.length_bytes);
            let charge = DecodeCharge::new(self.decode_bytes.clone(), decode_bytes);
            let data = Arc::new(SetOnce::new());
            let (future, output) = (fetch(extent), data.clone());
            let task = tokio::spawn(inherit_requester(async move {
                let _ = output.set(future.await);
                drop(charge);
            }));
            let slot = Slot {
                chunk: Arc::new(Chunk {
                    data,
                    _fetch_task: AbortOnDropHandle::new(task),
                }),
                length_bytes: extent.length_bytes,
                unread_bytes: extent.length_bytes,
                charged_bytes,
                access_time: Instant::now(),
            };
            let slots = self.inodes.entry(inode).or_default();
            slots.insert((extent.stripe, extent.stripe_offset), slot);
        }
        true
    }

    /// Splits `extent` at the boundaries of chunks.
    pub fn find_pieces(&self, inode: InodeId, extent: &Extent) -> Vec<Piece> {
        let (stripe, start) = (extent.stripe, extent.stripe_offset);
        let end = start + extent.length_bytes;
        let to_file_offset = |offset: u32| extent.file_offset + u64::from(offset - start);
        let mut pieces = Vec::new();
        let mut push_piece = |first: u32, last: u32, source| {
            let part = extent.clip_to_range(to_file_offset(first)..to_file_offset(last));
            pieces.extend(part.map(|extent| Piece { extent, source }));
        };
        let mut position = start;
        if let Some(slots) = self.inodes.get(&inode) {
            let preceding = slots.range((stripe, 0)..(stripe, start)).next_back();
            let following = slots.range((stripe, start)..(stripe, end));
            for (&(_, slot_start), slot) in preceding.into_iter().chain(following) {
                let first = slot_start.max(position);
                let last = (slot_start + slot.length_bytes).clamp(first, end);
                push_piece(position, first, None);
                push_piece(
                    first,
                    last,
                    Some((slot.chunk.clone(), (first - slot_start) as usize)),
                );
                position = last;
            }
        }
        push_piece(position, end, None);
        pieces
    }

    /// Counts `piece` as read. A chunk whose fetch failed is removed at once.
    /// `is_shared` says that `inode` has several handles.
    pub fn consume_piece(&mut self, inode: InodeId, piece: &Piece, is_shared: bool) {
        let (Some((chunk, offset)), Some(slots)) = (&piece.source, self.inodes.get_mut(&inode))
        else {
            return;
        };
        let key = (
            piece.extent.stripe,
            piece.extent.stripe_offset - *offset as u32,
        );
        let Some(slot) = slots
            .get_mut(&key)
            .filter(|slot| Arc::ptr_eq(&slot.chunk, chunk) && slot.unread_bytes > 0)
        else {
            return;
        };
        let length_bytes = slot.unread_bytes.min(piece.extent.length_bytes);
        slot.unread_bytes -= length_bytes;
        (self.unread_bytes.entry(inode)).and_modify(|total| *total -= u64::from(length_bytes));
        slot.access_time = Instant::now();
        let is_consumed = slot.unread_bytes == 0;
        if chunk.data.get().is_some_and(Result::is_err) || is_consumed && !is_shared {
            self.remove_slot(inode, key);
        } else if is_consumed {
            self.consumed_chunks.push_back((inode, key));
        }
    }

    pub fn count_unread_bytes(&self, inode: InodeId) -> u64 {
        self.unread_bytes.get(&inode).copied().unwrap_or(0)
    }

    pub fn remove_inode(&mut self, inode: InodeId) {
        self.unread_bytes.remove(&inode);
        self.consumed_chunks.retain(|(other, _)| *other != inode);
        for slot in self.inodes.remove(&inode).unwrap_or_default().values() {
            self.used_bytes -= slot.charged_bytes;
        }
    }

    /// Returns whether `length_bytes` fit in the budget afterwards.
    pub fn free_space(&mut self, length_bytes: u64) -> bool {
        let required_bytes = length_bytes + self.decode_bytes.load(Relaxed);
        self.evict_consumed_chunks(required_bytes);
        if self.used_bytes + required_bytes > self.budget_bytes {
            self.evict_idle_chunks();
        }
        self.used_bytes + required_bytes <= self.budget_bytes
    }

    /// Precedes every other eviction, so `consumed_chunks` never names a missing slot.
    fn evict_consumed_chunks(&mut self, required_bytes: u64) {
        while self.used_bytes + required_bytes > self.budget_bytes
            && let Some((inode, key)) = self.consumed_chunks.pop_front()
        {
            self.remove_slot(inode, key);
        }
    }

    fn evict_idle_chunks(&mut self) {
        let now = Instant::now();
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SWEEP_INTERVAL;
        self.inodes.retain(|_, slots| {
            // While a fetch is in progress, the reader may be waiting for it.
            let is_fetching = slots.values().any(|slot| !slot.chunk.data.initialized());
            // An active reader requests a chunk up to `MAX_READ_SLACK` before it needs it.
            let is_active = slots
                .values()
                .any(|slot| now - slot.access_time < IDLE_TIMEOUT);
            let timeout = IDLE_TIMEOUT + MAX_READ_SLACK * u32::from(is_active);
            slots.retain(|_, slot| {
                let is_idle = !is_fetching && now - slot.access_time >= timeout;
                if is_idle {
                    self.used_bytes -= slot.charged_bytes;
                }
                !is_idle
            });
            !slots.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use shinglefs_protocol::SegmentId;

    use super::*;

    const INODE: InodeId = InodeId(2);

    fn create_extent(range: Range<u32>) -> Extent {
        Extent {
            file_offset: 5000 + u64::from(range.start),
            length_bytes: range.end - range.start,
            stripe: StripeAddress {
                segment: SegmentId(1),
                first_block: 0,
                cell_block_count: 1,
            },
            stripe_offset: range.start,
        }
    }

    fn prefetch_range(cache: &mut PrefetchCache, inode: InodeId, range: Range<u32>) -> bool {
        cache.prefetch(inode, &create_extent(range), 0, |_| async {
            Ok(Vec::new())
        })
    }

    #[tokio::test(start_paused = true)]
    async fn pieces_cover_extent_with_chunks_and_gaps() {
        let mut cache = PrefetchCache::new(1000, 16);
        for range in [0..10, 20..40, 50..90] {
            assert!(prefetch_range(&mut cache, INODE, range));
        }
        let list_pieces = |range| -> Vec<_> {
            let pieces = cache.find_pieces(INODE, &create_extent(range)).into_iter();
            pieces
                .map(|piece| (piece.extent, piece.source.map(|source| source.1)))
                .collect()
        };
        let expected = [(25..40, Some(5)), (40..50, None), (50..60, Some(0))];
        assert_eq!(
            list_pieces(25..60),
            expected.map(|(range, offset)| (create_extent(range), offset))
        );
        assert_eq!(list_pieces(12..20), [(create_extent(12..20), None)]);
    }

    #[tokio::test(start_paused = true)]
    async fn budget_is_released_by_reading_closing_and_idle_timeout() {
        let mut cache = PrefetchCache::new(100, 16);
        assert!(prefetch_range(&mut cache, INODE, 0..100));
        for range in [0..60, 60..100] {
            assert!(!prefetch_range(&mut cache, InodeId(3), 0..100));
            let pieces = cache.find_pieces(INODE, &create_extent(range));
            cache.consume_piece(INODE, &pieces[0], false);
        }
        assert!(prefetch_range(&mut cache, InodeId(3), 0..100));
        cache.remove_inode(InodeId(3));
        assert!(prefetch_range(&mut cache, InodeId(4), 0..100));
        tokio::time::sleep(IDLE_TIMEOUT).await;
        assert!(prefetch_range(&mut cache, InodeId(5), 0..100));
        assert_eq!((cache.used_bytes, cache.inodes.len()), (100, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn consumed_chunk_of_shared_inode_stays_until_its_space_is_needed() {
        let mut cache = PrefetchCache::new(100, 16);
        assert!(prefetch_range(&mut cache, INODE, 0..60));
        let find_piece =
            |cache: &PrefetchCache| cache.find_pieces(INODE, &create_extent(0..60)).remove(0);
        for _ in 0..2 {
            cache.consume_piece(INODE, &find_piece(&cache), true);
        }
        assert!(prefetch_range(&mut cache, InodeId(3), 0..40));
        assert!(find_piece(&cache).source.is_some());
        assert!(prefetch_range(&mut cache, InodeId(3), 40..100));
        assert!(find_piece(&cache).source.is_none());
        assert!(!prefetch_range(&mut cache, InodeId(3), 100..101));
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_behind_a_pending_fetch_are_not_idle() {
        let mut cache = PrefetchCache::new(100, 16);
        assert!(cache.prefetch(INODE, &create_extent(0..50), 0, |_| std::future::pending()));
        assert!(prefetch_range(&mut cache, INODE, 50..100));
        tokio::time::sleep(IDLE_TIMEOUT).await;
        assert!(!prefetch_range(&mut cache, InodeId(3), 0..50));
    }

    #[tokio::test(start_paused = true)]
    async fn sources_of_a_decode_count_until_it_completes() {
        let mut cache = PrefetchCache::new(100, 16);
        assert!(cache.prefetch(INODE, &create_extent(0..10), 8, |_| async {
            Ok(Vec::new())
        }));
        assert!(!prefetch_range(&mut cache, INODE, 10..30));
        tokio::task::yield_now().await;
        assert!(prefetch_range(&mut cache, INODE, 10..100));
    }

    #[tokio::test(start_paused = true)]
    async fn smaller_budget_evicts_latest_unread_chunks() {
        let mut cache = PrefetchCache::new(100, 16);
        for start in [0, 30, 60] {
            assert!(prefetch_range(&mut cache, INODE, start..start + 30));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cache.consume_piece(
            INODE,
            &cache.find_pieces(INODE, &create_extent(0..10))[0],
            false,
        );
        for (budget_bytes, expected) in [
            (90, [true; 3]),
            (89, [true, true, false]),
            (30, [true, false, false]),
        ] {
            cache.set_budget(budget_bytes);
            let is_cached = |start| {
                cache.find_pieces(INODE, &create_extent(start..start + 30))[0]
                    .source
                    .is_some()
            };
            assert_eq!([0, 30, 60].map(is_cached), expected);
        }
        assert!(!prefetch_range(&mut cache, INODE, 30..60));
    }
}
