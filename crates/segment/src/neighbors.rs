//! Fetches a small file together with its neighbors in the column, which were written at about the same time.
//!
//! Invariants:
//! - A window is unverified, and may include unwritten blocks. A read takes only blocks that pass their
//!   hash (I9), and otherwise goes the ordinary way, as it also does beside a window that is late.
//! - A window belongs to one allocation of a zone, in which no block is written twice.
//! - Windows cost no more drive time than their hits save, plus an advance and a tenth of the other reads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_erasure::{BlockAddress, check_block_versions, convert_to_payload};
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::segment::{Extent, SegmentLayout};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, Result};
use shinglefs_rpc::inherit_requester;
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::SegmentReader;
use crate::drive_delays::Delay;

/// The transfer of a window takes about as long as a seek.
const WINDOWS_PER_CELL: u32 = 4;
/// A small file has at most this fraction of a window.
const SMALL_FILE_DIVISOR: u32 = 4;
/// The misses that a later one is compared with. In a large corpus, shuffled reads are never this close.
const MISS_HISTORY_LENGTH: usize = 128;
/// Credit is counted in windows. A hit earns one, because it saves a seek.
const MAX_CREDIT: f64 = 16.0;
const CREDIT_PER_MISS: f64 = 0.1;
/// An idle mount holds no window.
const RETENTION: Duration = Duration::from_secs(20);
/// After this time a read no longer relies on its window alone, which gets no decode.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
struct WindowKey {
    location: ColumnLocation,
    index: u32,
}

/// `None` if the fetch has failed.
type Window = Arc<SetOnce<Option<Bytes>>>;

/// Decides which misses fetch their window. It does no I/O.
struct Policy {
    misses: VecDeque<WindowKey>,
    credit: f64,
}

impl Policy {
    fn new() -> Self {
        Self {
            misses: VecDeque::new(),
            credit: MAX_CREDIT,
        }
    }

    fn add_credit(&mut self, credit: f64) {
        self.credit = MAX_CREDIT.min(self.credit + credit);
    }

    /// Returns whether to fetch the window: if a recent miss was within a cell of it.
    fn record_miss(&mut self, key: WindowKey) -> bool {
        let has_neighbor = self.misses.iter().any(|miss| {
            miss.location == key.location && miss.index.abs_diff(key.index) <= WINDOWS_PER_CELL
        });
        self.misses.truncate(MISS_HISTORY_LENGTH - 1);
        self.misses.push_front(key);
        let is_fetched = has_neighbor && self.credit >= 1.0;
        self.add_credit(if is_fetched { -1.0 } else { CREDIT_PER_MISS });
        is_fetched
    }
}

struct State {
    policy: Policy,
    /// The most recently used is the first.
    windows: VecDeque<(WindowKey, Window)>,
}

impl State {
    fn remove_window(&mut self, window: *const SetOnce<Option<Bytes>>) {
        self.windows
            .retain(|(_, other)| Arc::as_ptr(other) != window);
    }
}

#[derive(Clone)]
pub struct NeighborReader {
    reader: SegmentReader,
    window_block_count: u32,
    column_block_count: u32,
    max_window_count: usize,
    state: Arc<Mutex<State>>,
}

impl NeighborReader {
    pub fn new(reader: SegmentReader, budget_bytes: usize) -> Self {
        let parameters = reader.drives.cluster.get_map().parameters;
        let window_block_count = (parameters.max_cell_block_count() / WINDOWS_PER_CELL).max(1);
        let state = State {
            policy: Policy::new(),
            windows: VecDeque::new(),
        };
        Self {
            reader,
            window_block_count,
            column_block_count: parameters.column_block_count(),
            max_window_count: budget_bytes / (window_block_count as usize * BLOCK_SIZE_BYTES),
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn is_small_file(&self, size_bytes: u64) -> bool {
        let max_block_count = self.window_block_count / SMALL_FILE_DIVISOR;
        self.max_window_count > 0
            && size_bytes <= u64::from(max_block_count) * BLOCK_PAYLOAD_BYTES as u64
    }

    /// Does what [`SegmentReader::read_extent`] does, for a part of a small file.
    pub async fn read_extent(&self, extent: &Extent, layout: &SegmentLayout) -> Result<Vec<Bytes>> {
        let read_exactly = || self.reader.read_extent(extent, layout, IoClass::Read);
        let read_late = async {
            sleep(HEDGE_DELAY).await;
            read_exactly().await
        };
        let data = tokio::select! {
            biased;
            data = self.read_from_window(extent, layout) => data,
            result = read_late => return result,
        };
        match data {
            Some(data) => Ok(vec![data]),
            None => read_exactly().await,
        }
    }

    async fn read_from_window(&self, extent: &Extent, layout: &SegmentLayout) -> Option<Bytes> {
        let cell_bytes = extent.stripe.cell_payload_bytes();
        let (start, length_bytes) = (
            (extent.stripe_offset % cell_bytes) as usize,
            extent.length_bytes as usize,
        );
        let first = BlockAddress {
            segment: layout.id,
            column: (extent.stripe_offset / cell_bytes) as u8,
            block: extent.stripe.first_block + (start / BLOCK_PAYLOAD_BYTES) as u32,
        };
        let skip_bytes = start % BLOCK_PAYLOAD_BYTES;
        let first_index = (first.block % self.window_block_count) as usize;
        let end_index = first_index + (skip_bytes + length_bytes).div_ceil(BLOCK_PAYLOAD_BYTES);
        if start + length_bytes > cell_bytes as usize
            || end_index > self.window_block_count as usize
        {
            return None;
        }
        let (window, is_hit) = self.find_or_fetch_window(first, layout)?;
        let data = window.wait().await.as_ref().and_then(|blocks| {
            let blocks = Bytes::copy_from_slice(
                blocks.get(first_index * BLOCK_SIZE_BYTES..end_index * BLOCK_SIZE_BYTES)?,
            );
            check_block_versions(first, &blocks).ok()?;
            convert_to_payload(first, blocks, skip_bytes, length_bytes).ok()
        });
        let mut state = self.state.lock();
        match data {
            Some(_) => state.policy.add_credit(u8::from(is_hit).into()),
            None => state.remove_window(Arc::as_ptr(&window)),
        }
        data
    }

    /// Returns the window of `block`, and whether an earlier read has started its fetch.
    fn find_or_fetch_window(
        &self,
        block: BlockAddress,
        layout: &SegmentLayout,
    ) -> Option<(Window, bool)> {
        let location = layout.columns[usize::from(block.column)];
        let key = WindowKey {
            location,
            index: block.block / self.window_block_count,
        };
        let is_healthy = self.reader.drives.estimate_delay(location.drive) < Delay::Slow;
        let mut state = self.state.lock();
        if let Some(index) = state.windows.iter().position(|(other, _)| *other == key) {
            state.windows.make_contiguous()[..=index].rotate_right(1);
            let window = &state.windows[0].1;
            return (is_healthy || window.initialized()).then(|| (window.clone(), true));
        }
        if !is_healthy || !state.policy.record_miss(key) {
            return None;
        }
        let window = Window::default();
        state.windows.truncate(self.max_window_count - 1);
        state.windows.push_front((key, window.clone()));
        let first_block = key.index * self.window_block_count;
        let request = ReadBlocks {
            location,
            first_block,
            block_count: self
                .window_block_count
                .min(self.column_block_count - first_block),
            class: IoClass::Read,
            slack: Duration::ZERO,
        };
        let (drives, state, output) = (
            self.reader.drives.clone(),
            self.state.clone(),
            window.clone(),
        );
        tokio::spawn(inherit_requester(async move {
            let _ = output.set(drives.read_blocks(&request, block.column).await.ok());
            let window = Arc::downgrade(&output);
            drop((drives, output));
            sleep(RETENTION).await;
            state.lock().remove_window(window.as_ptr());
        }));
        Some((window, false))
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::{AllocationId, DriveId, ZoneId};

    use super::*;

    fn count_fetches(policy: &mut Policy, indexes: impl Iterator<Item = u32>) -> usize {
        let keys = indexes.map(|index| WindowKey {
            location: ColumnLocation {
                drive: DriveId(1),
                zone: ZoneId(1),
                allocation: AllocationId(1),
            },
            index,
        });
        keys.filter(|&key| policy.record_miss(key)).count()
    }

    #[test]
    fn distant_misses_fetch_no_window_and_unused_windows_stop_the_fetches() {
        let mut policy = Policy::new();
        assert_eq!(
            count_fetches(&mut policy, (0..1000).map(|index| index * 5)),
            0
        );
        let fetch_count = count_fetches(&mut policy, 10_000..11_000);
        assert!((100..110).contains(&fetch_count), "{fetch_count}");
    }
}
