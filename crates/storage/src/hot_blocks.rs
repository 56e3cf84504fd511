//! Spreads the blocks that many mounts read at once over the links of other nodes.
//!
//! A file lies on as few as eight nodes. Each of them sends a range itself for the first readers of an
//! interval, and redirects the others to [`ReadCopiedBlocks`]. A copy is an entry of that node's read cache.
//!
//! Invariant: only durable blocks are redirected, and an allocation id is never reused, so no copy is stale.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use shinglefs_protocol::Result;
use shinglefs_protocol::drive::{ColumnLocation, ReadBlocks, ReadCopiedBlocks};
use shinglefs_rpc::{Router, inherit_requester};
use tokio::time::Instant;

use crate::ReadCache;
use crate::cache::ContentId;
use crate::state::{BLOCK_BYTES, get_block_offset};

const INTERVAL: Duration = Duration::from_millis(250);
/// A range is hot once its reads of one interval add up to this part of a zone, which is 16 cells.
const HOT_ZONE_DIVISOR: u64 = 2;
/// A range of a cell's length then takes 500 MB/s of the link. Much shorter ones are never hot.
const MIN_RANGE_DIVISOR: u64 = 1024;
const MAX_RANGE_COUNT: usize = 16_384;

/// The bytes that were requested of each range in the current interval.
#[derive(Default)]
pub(crate) struct ReadCounter(Mutex<(Option<Instant>, BTreeMap<RangeKey, u64>)>);

/// A column and a first block.
type RangeKey = (ColumnLocation, u32);

impl ReadCounter {
    /// Counts `request`, and returns whether its range is hot.
    pub fn record_read(&self, request: &ReadBlocks, zone_size_bytes: u64) -> bool {
        let length_bytes = u64::from(request.block_count) * BLOCK_BYTES;
        let hot_bytes = zone_size_bytes / HOT_ZONE_DIVISOR;
        if length_bytes < hot_bytes / MIN_RANGE_DIVISOR {
            return false;
        }
        let (start_time, totals) = &mut *self.0.lock();
        if start_time.is_none_or(|time| time.elapsed() >= INTERVAL)
            || totals.len() >= MAX_RANGE_COUNT
        {
            *start_time = Some(Instant::now());
            totals.clear();
        }
        let total_bytes = totals
            .entry((request.location, request.first_block))
            .or_default();
        std::mem::replace(total_bytes, *total_bytes + length_bytes) >= hot_bytes
    }
}

/// Serves [`ReadCopiedBlocks`] from `cache`. `fetch_blocks` sends a request to the node of its drive.
pub fn register_copy_route<F: Future<Output = Result<Bytes>> + Send + 'static>(
    router: &mut Router,
    cache: ReadCache,
    fetch_blocks: impl Fn(ReadBlocks) -> F + Clone + Send + Sync + 'static,
) {
    router.add_with_payload(move |ReadCopiedBlocks(request), _| {
        let (cache, fetch_blocks) = (cache.clone(), fetch_blocks.clone());
        async move {
            let start = get_block_offset(request.first_block);
            let range = start..start + crate::drive::check_read_length(&request)?;
            let start_read = || inherit_requester(fetch_blocks(request.clone())).boxed();
            let read = cache.get_or_read(ContentId::Copy(request.location), range, start_read);
            Ok(((), vec![read.await?]))
        }
    });
}
