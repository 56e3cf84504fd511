//! The read path: buffered writes over committed extents, with prefetching.
//!
//! Invariants:
//! - Buffered writes are sampled before the commit count, and the commit count before the extents.
//!   So a write that is being committed is in the sample, in the extents, or in both.
//! - A sample is laid only over extents that no truncation or hole punch has changed since.
//! - A read whose extents and data are cached completes on its first poll and copies no data.

mod backoff;
pub(crate) mod byte_cache;
mod consumer_pace;
mod extent_cache;
mod fingerprint;
mod growth;
mod prefetch_cache;
mod readahead;
mod recent_rate;
mod snapshot;
mod thread_activity;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rangemap::RangeSet;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::GetExtents;
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{Error, FileError, Result};
use shinglefs_rpc::{get_requester, run_for_requester};
use tokio::time::{Instant, sleep};

pub(crate) use consumer_pace::ConsumerPace;
pub(crate) use extent_cache::ExtentCache;
pub use fingerprint::Fingerprint;
pub(crate) use prefetch_cache::PrefetchCache;
pub(crate) use readahead::Readahead;
pub use thread_activity::ReadingThreads;

use crate::File;
use crate::mmap::overlay_stores;
use crate::open_inodes::OpenInode;
use extent_cache::Page;
use prefetch_cache::Piece;

/// The most drive reads that one file read has in flight, besides prefetches.
const MAX_CONCURRENT_PIECE_COUNT: usize = 32;
/// How often a read refetches its extents because their segment has been freed.
const MAX_RELOCATION_COUNT: usize = 16;
const MAX_SMALL_READ_BYTES: u64 = 16 * 1024;
/// About the time of one cell on a drive.
const WINDOW_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A resharded load reads slices of one length from several files, each right after the other.
const MAX_SLICE_INTERVAL: Duration = Duration::from_millis(100);
/// Archivers assume that each range of data but the last consists of whole blocks.
const SEEK_BLOCK_BYTES: u64 = 4096;

static ZEROS: [u8; 64 * 1024] = [0; 64 * 1024];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeekTarget {
    Data,
    Hole,
}

impl File {
    /// Returns consecutive buffers, which are shorter than `length_bytes` only at the end of the
    /// file. A read of unbuffered bytes past the cached size asks the shard for the current size.
    pub async fn read(&self, offset: u64, length_bytes: usize) -> Result<Vec<Bytes>> {
        let inode = &self.inode;
        let charged_bytes = self.clamp_to_known_size(offset, length_bytes as u64);
        inode.client.rate_limiter().admit_call(charged_bytes).await;
        inode.confirm_locks().await?;
        inode.client.balance_buffers();
        let range = offset..offset.saturating_add(length_bytes as u64);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let read_committed = |pending_end, writes: &[(u64, Bytes)]| {
            let (range, unbuffered_end) = (&range, find_unbuffered_end(&range, writes));
            inode.follow_relocations(move || {
                inode.read_committed(range.clone(), pending_end, unbuffered_end)
            })
        };
        let get_version = || self.get_cached_attributes().data_version;
        let data_version = get_version();
        if let Some(sample) = inode.buffer.sample_range(&range, data_version) {
            self.check_read_range(&range).await?;
            let buffers = read_committed(sample.end_offset, &sample.writes).await?;
            if sample.writes.is_empty() && sample.end_offset <= offset
                || inode
                    .buffer
                    .has_only_local_writes(data_version, get_version())
            {
                let buffers = overlay_writes(buffers, range, &sample.writes);
                return overlay_stores(buffers, offset, &sample.refused_parts);
            }
        }
        inode.wait_for_commits().await?;
        let parts = inode.buffer.list_uncommitted_parts(&range);
        self.check_read_range(&range).await?;
        overlay_stores(read_committed(0, &[]).await?, offset, &parts)
    }

    /// Fails if `range` lacks dropped bytes. A dropped append follows the current size, not the cached one.
    async fn check_read_range(&self, range: &Range<u64>) -> Result<()> {
        match self.check_range(range) {
            Err(_) if range.end > self.get_cached_attributes().size_bytes => {
                // Boxed, so that the common path's future stays small.
                Box::pin(self.inode.fetch_page(range.start)).await?;
                self.check_range(range)
            }
            result => result,
        }
    }

    /// Shortens a read that starts inside the known size to end there, so that it needs no RPC.
    pub(crate) fn clamp_to_known_size(&self, offset: u64, length_bytes: u64) -> u64 {
        let is_clean = self.inode.buffer.get_pending().is_none();
        match self.inode.find_page(offset) {
            Some(page) if is_clean && offset < page.size_bytes => {
                length_bytes.min(page.size_bytes - offset)
            }
            _ => length_bytes,
        }
    }

    /// Starts fetching the whole file if it fits in one cell.
    pub fn prefetch_small_file(&self) {
        let inode = &self.inode;
        inode
            .client
            .state
            .directory_scans
            .lock()
            .record_read(inode.id);
        inode.prefetch_small_file();
    }

    /// Whether any committed byte lies in `range`.
    pub async fn has_committed_data(&self, mut range: Range<u64>) -> Result<bool> {
        range.end = range.end.min(self.get_cached_attributes().size_bytes);
        while !range.is_empty() {
            let page = self.inode.get_page(range.start).await?;
            if !page.find_extents(range.clone()).is_empty() {
                return Ok(true);
            }
            range.start = page.range.end;
        }
        Ok(false)
    }

    /// Returns the first offset of `target` at or after `offset`. The end of the file is a hole, and
    /// any other consists of whole blocks.
    pub async fn seek(&self, offset: u64, target: SeekTarget) -> Result<u64> {
        self.inode.wait_for_commits().await?;
        self.check_range(&(offset..u64::MAX))?;
        let round_down = |offset| offset - offset % SEEK_BLOCK_BYTES;
        let mut position = round_down(offset);
        let mut page = self.inode.get_page(position).await?;
        if target == SeekTarget::Data && page.find_extents(position..u64::MAX).is_empty()
            || offset >= page.size_bytes
        {
            page = self.inode.fetch_page(position).await?;
        }
        if offset >= page.size_bytes {
            return Err(FileError::OffsetBeyondEnd.into());
        }
        loop {
            for extent in page.find_extents(position..u64::MAX) {
                let data_offset = round_down(extent.file_offset);
                match target {
                    SeekTarget::Data => return Ok(offset.max(data_offset)),
                    SeekTarget::Hole if data_offset > position => break,
                    SeekTarget::Hole => {
                        position = extent.end_offset().next_multiple_of(SEEK_BLOCK_BYTES)
                    }
                }
            }
            match target {
                SeekTarget::Hole if position < round_down(page.range.end) => {
                    return Ok(position.min(page.size_bytes).max(offset));
                }
                SeekTarget::Data if page.range.end >= page.size_bytes => {
                    return Err(FileError::OffsetBeyondEnd.into());
                }
                _ => position = position.max(page.range.end),
            }
            page = self.inode.get_page(position).await?;
        }
    }
}

impl OpenInode {
    pub(crate) fn prefetch_small_file(&self) {
        let Some(page) = self.find_page(0) else {
            return;
        };
        let mut readahead = self.readahead.lock();
        let mut cache = self.client.state.prefetch_cache.lock();
        classify_file(
            &mut readahead,
            &cache,
            &(0..page.size_bytes),
            page.size_bytes,
        );
        for range in readahead.claim_whole_file(page.size_bytes, cache.cell_bytes(), 0) {
            self.prefetch_range(&mut cache, &page, range, page.size_bytes, u64::MAX);
        }
    }

    /// Call it when the last handle is gone.
    pub(crate) fn finish_reads(&mut self) {
        let size_bytes = self.extent_cache.get_mut().attributes().size_bytes;
        let mut cache = self.client.state.prefetch_cache.lock();
        let (readahead, unread_bytes) =
            (self.readahead.get_mut(), cache.count_unread_bytes(self.id));
        if let Some(file_use) = readahead.judge_file(size_bytes, cache.cell_bytes(), unread_bytes) {
            cache.backoff.record_file(readahead.uid, file_use);
        }
        cache.remove_inode(self.id);
        if size_bytes > cache.cell_bytes() && !readahead.is_unread() {
            let pace = std::mem::take(self.consumer_pace.get_mut());
            cache.closed_streams.add_stream(pace, readahead.uid);
        }
        if let Some(length_bytes) = self
            .readahead
            .get_mut()
            .find_slice_length(size_bytes, cache.cell_bytes())
        {
            cache.last_slice = Some((length_bytes, Instant::now()));
        }
    }

    fn find_page(&self, offset: u64) -> Option<Arc<Page>> {
        let commit_count = self.buffer.get_commit_count();
        self.extent_cache.lock().find_page(offset, commit_count)
    }

    async fn get_page(&self, offset: u64) -> Result<Arc<Page>> {
        match self.find_page(offset) {
            Some(page) => Ok(page),
            None => self.fetch_page(offset).await,
        }
    }

    async fn fetch_page(&self, offset: u64) -> Result<Arc<Page>> {
        let commit_count = self.buffer.get_commit_count();
        let request = GetExtents {
            inode: self.id,
            offset,
        };
        let reply = self.client.cluster().call_shard(&request).await?;
        Ok(self
            .extent_cache
            .lock()
            .insert_page(offset, reply, commit_count))
    }

    /// Repeats `read_range` with new extents if the cleaner has freed a segment that it needs.
    async fn follow_relocations<T, F: Future<Output = Result<T>>>(
        &self,
        read_range: impl Fn() -> F,
    ) -> Result<T> {
        for _ in 0..MAX_RELOCATION_COUNT {
            match read_range().await {
                Err(Error::UnknownSegment { .. }) => self.extent_cache.lock().clear_pages(),
                result => return result,
            }
        }
        read_range().await
    }

    /// Reads `range` of a file whose size is at least `pending_end`. Buffered writes replace the bytes
    /// from `unbuffered_end` on. Any other byte beyond the cached size may be another mount's.
    async fn read_committed(
        self: &Arc<Self>,
        range: Range<u64>,
        pending_end: u64,
        unbuffered_end: u64,
    ) -> Result<Vec<Bytes>> {
        let mut page = match self.find_page(range.start) {
            Some(page) if unbuffered_end <= page.size_bytes => page,
            _ => self.fetch_page(range.start).await?,
        };
        let mut buffers = Vec::new();
        let mut position = range.start;
        loop {
            let read_end = range.end.min(page.size_bytes.max(pending_end));
            let page_end = read_end.min(page.range.end);
            if position < page_end {
                let requester = self.join_stream(page.size_bytes);
                let read =
                    std::pin::pin!(self.read_page_cached(&page, position..page_end, &mut buffers));
                run_for_requester(requester, read).await?;
                position = page_end;
            }
            if position >= read_end {
                return Ok(buffers);
            }
            page = self.get_page(position).await?;
        }
    }

    /// Lets the first read of a large file continue a stream. Returns the requester with the stream's weight.
    fn join_stream(&self, size_bytes: u64) -> Option<Requester> {
        let requester = get_requester();
        let mut cache = self.client.state.prefetch_cache.lock();
        let mut pace = self.consumer_pace.lock();
        if pace.is_unused()
            && size_bytes > cache.cell_bytes()
            && let Some(stream) = cache
                .closed_streams
                .take_stream(requester.map(|user| user.uid))
        {
            *pace = stream;
        }
        requester.map(|requester| pace.adjust_weight(requester))
    }

    /// Does what [`Self::read_page`] does, through the small read cache if that takes `range`.
    async fn read_page_cached(
        self: &Arc<Self>,
        page: &Page,
        range: Range<u64>,
        output: &mut Vec<Bytes>,
    ) -> Result<()> {
        let length_bytes = range.end - range.start;
        let extent = (page.find_extents(range.clone()).first())
            .and_then(|extent| extent.clip_to_range(range.clone()))
            .filter(|extent| {
                u64::from(extent.length_bytes) == length_bytes
                    && length_bytes <= MAX_SMALL_READ_BYTES
                    && (self.is_writable() || self.has_small_read_cache.load(Ordering::Relaxed))
            });
        let Some(extent) = extent else {
            return self.read_page(page, range, output).await;
        };
        let cache = &self.client.state.small_read_cache;
        let key = (extent.stripe, extent.stripe_offset, extent.length_bytes);
        if let Some(data) = cache.lock().find_data(key) {
            output.push(data);
            return Ok(());
        }
        let mut buffers = Vec::new();
        self.read_page(page, range, &mut buffers).await?;
        // A copy, because a slice would keep a whole chunk or reply in memory.
        cache.lock().insert_data(key, buffers.concat().into());
        output.extend(buffers);
        Ok(())
    }

    async fn read_page(
        self: &Arc<Self>,
        page: &Page,
        range: Range<u64>,
        output: &mut Vec<Bytes>,
    ) -> Result<()> {
        let pieces = self.plan_read(page, range.clone());
        let reads: Vec<_> = pieces
            .iter()
            .map(|piece| self.read_piece(page, piece))
            .collect();
        let results = stream::iter(reads).buffered(MAX_CONCURRENT_PIECE_COUNT);
        let results: Vec<Vec<Bytes>> = tokio::select! {
            biased;
            results = results.try_collect() => results?,
            never = self.extend_window(page, range.clone()) => match never {},
        };
        self.consumer_pace.lock().record_completion();
        let mut position = range.start;
        for (piece, buffers) in pieces.iter().zip(results) {
            append_zeros(output, piece.extent.file_offset - position);
            output.extend(buffers);
            position = piece.extent.end_offset();
        }
        append_zeros(output, range.end - position);
        Ok(())
    }

    /// Starts the prefetches that `range` justifies, and returns its pieces in file order.
    fn plan_read(self: &Arc<Self>, page: &Page, range: Range<u64>) -> Vec<Piece> {
        let mut readahead = self.readahead.lock();
        let mut cache = self.client.state.prefetch_cache.lock();
        let find_pieces = |cache: &PrefetchCache| -> Vec<Piece> {
            (page.find_extents(range.clone()).iter())
                .filter_map(|extent| extent.clip_to_range(range.clone()))
                .flat_map(|extent| cache.find_pieces(self.id, &extent))
                .collect()
        };
        let cell_bytes = cache.cell_bytes();
        let length_bytes = range.end - range.start;
        let share_bytes = cache.get_max_window_bytes(length_bytes);
        classify_file(&mut readahead, &cache, &range, page.size_bytes);
        for unread in readahead.claim_whole_file(page.size_bytes, cell_bytes, share_bytes) {
            self.prefetch_range(&mut cache, page, unread, page.size_bytes, u64::MAX);
        }
        if let Some((length_bytes, time)) = cache.last_slice
            && readahead.is_unread()
            && time.elapsed() < MAX_SLICE_INTERVAL
        {
            readahead.expected_run_bytes = length_bytes;
        }
        readahead.record_read(range.clone());
        let pieces = find_pieces(&cache);
        // A gap means that the data was evicted, relocated or not prefetched yet.
        let has_gap = pieces.iter().any(|piece| piece.source.is_none());
        (self.consumer_pace.lock()).record_read(length_bytes, cell_bytes, !has_gap);
        self.fill_window(&mut readahead, &mut cache, page, &range, has_gap);
        if has_gap { find_pieces(&cache) } else { pieces }
    }

    fn fill_window(
        self: &Arc<Self>,
        readahead: &mut Readahead,
        cache: &mut PrefetchCache,
        page: &Page,
        read: &Range<u64>,
        has_gap: bool,
    ) {
        if readahead.claimed_size_bytes == Some(page.size_bytes) && !has_gap {
            return;
        }
        let (cell_bytes, share_bytes) = (
            cache.cell_bytes(),
            cache.get_max_window_bytes(read.end - read.start),
        );
        let window_bytes = self
            .consumer_pace
            .lock()
            .limit_window(share_bytes, cell_bytes);
        // Each handle holds a reference.
        let max_unread_bytes = readahead.get_max_unread_bytes(cell_bytes, Arc::strong_count(self));
        readahead.fill_window(read, cell_bytes, window_bytes, |window| {
            let start = if has_gap {
                window.start.min(read.start)
            } else {
                window.start
            };
            self.prefetch_range(cache, page, start..window.end, read.end, max_unread_bytes)
        });
    }

    /// Keeps prefetching while the read of `range` waits, since other files may leave the budget.
    async fn extend_window(self: &Arc<Self>, page: &Page, range: Range<u64>) -> Infallible {
        loop {
            sleep(WINDOW_UPDATE_INTERVAL).await;
            let mut readahead = self.readahead.lock();
            let mut cache = self.client.state.prefetch_cache.lock();
            self.fill_window(&mut readahead, &mut cache, page, &range, false);
        }
    }

    /// Starts one drive read per cell, up to the end of the cell that holds the end of `range`,
    /// or of its stripe if that is decoded.
    /// Returns the offset at which it stopped. The application has requested the bytes before
    /// `requested_end`, and needs later ones at its pace. Those stop where the inode would have more than
    /// `max_unread_bytes`: between two cells, or inside the one that is needed now.
    fn prefetch_range(
        &self,
        cache: &mut PrefetchCache,
        page: &Page,
        range: Range<u64>,
        requested_end: u64,
        max_unread_bytes: u64,
    ) -> u64 {
        let mut position = range.start.max(page.range.start);
        let allowance_bytes = max_unread_bytes.saturating_sub(cache.count_unread_bytes(self.id));
        let allowed_end = position.max(requested_end).saturating_add(allowance_bytes);
        for extent in page.find_extents(position..range.end) {
            let Ok(layout) = page.get_layout(extent.stripe.segment) else {
                return position;
            };
            let reader = &self.client.state.reader;
            // The sources of a decode double the memory of its stripe.
            let stripe = (position <= extent.file_offset
                && extent.end_offset() <= allowed_end
                && u64::from(extent.length_bytes) <= range.end.saturating_sub(requested_end))
            .then(|| reader.plan_stripe_read(extent, layout))
            .flatten()
            .filter(|_| {
                matches!(
                    cache.find_pieces(self.id, extent)[..],
                    [Piece { source: None, .. }]
                ) && cache.free_space(2 * u64::from(extent.length_bytes))
            });
            let fetch = |extent: Extent, slack| {
                let (reader, layout, stripe) = (reader.clone(), layout.clone(), stripe.clone());
                let neighbor_reader = Some(&self.client.state.neighbor_reader)
                    .filter(|neighbors| {
                        neighbors.is_small_file(page.size_bytes) && stripe.is_none()
                    })
                    .cloned();
                async move {
                    match neighbor_reader {
                        // Boxed, so that the future of other prefetches stays small.
                        Some(reader) => Box::pin(reader.read_extent(&extent, &layout)).await,
                        None => {
                            reader
                                .prefetch_extent(&extent, &layout, slack, stripe.as_ref())
                                .await
                        }
                    }
                }
            };
            while (position < range.end || stripe.is_some())
                && let Some(cell) = clip_to_cell(extent, position)
            {
                let is_allowed = cell.end_offset() <= allowed_end || position < requested_end;
                let Some(cell) = cell.clip_to_range(0..allowed_end).filter(|_| is_allowed) else {
                    return position;
                };
                let (source_count, first_use_offset) = match stripe {
                    Some(_) => (1, extent.file_offset),
                    None => (reader.count_decode_sources(&cell, layout), cell.file_offset),
                };
                let distance_bytes = first_use_offset.saturating_sub(requested_end);
                let slack = self.consumer_pace.lock().estimate_slack(distance_bytes);
                if !cache.prefetch(self.id, &cell, source_count, |extent| fetch(extent, slack)) {
                    return position;
                }
                position = cell.end_offset();
            }
        }
        position
    }

    async fn read_piece(self: &Arc<Self>, page: &Page, piece: &Piece) -> Result<Vec<Bytes>> {
        let state = &self.client.state;
        if let Some((chunk, offset)) = &piece.source {
            let result = chunk.data.wait().await;
            // Each handle holds a reference.
            let is_shared = Arc::strong_count(self) > 1;
            state
                .prefetch_cache
                .lock()
                .consume_piece(self.id, piece, is_shared);
            // The failure of a chunk may be old, or may lie outside this piece.
            if let Ok(buffers) = result {
                let length_bytes = piece.extent.length_bytes as usize;
                return Ok(slice_buffers(buffers, *offset..offset + length_bytes));
            }
        }
        let layout = page.get_layout(piece.extent.stripe.segment)?;
        state
            .reader
            .read_extent(&piece.extent, layout, IoClass::Read)
            .await
    }
}

/// Has no effect after the first read. `read` is that one, or the whole file at an open.
fn classify_file(
    readahead: &mut Readahead,
    cache: &PrefetchCache,
    read: &Range<u64>,
    size_bytes: u64,
) {
    if readahead.is_unread() {
        readahead.uid = get_requester().map(|requester| requester.uid);
        readahead.classify_file(read, size_bytes, cache.backoff.is_active(readahead.uid));
    }
}

/// Returns the first part of `extent` at or after `file_offset` that lies in a single cell.
fn clip_to_cell(extent: &Extent, file_offset: u64) -> Option<Extent> {
    let rest = extent.clip_to_range(file_offset..u64::MAX)?;
    let cell_bytes = rest.stripe.cell_payload_bytes().max(1);
    let remaining_bytes = cell_bytes - rest.stripe_offset % cell_bytes;
    rest.clip_to_range(0..rest.file_offset + u64::from(remaining_bytes))
}

/// Returns `range` of the concatenation of `buffers`.
fn slice_buffers(buffers: &[Bytes], range: Range<usize>) -> Vec<Bytes> {
    let mut slices = Vec::new();
    let mut position = 0;
    for buffer in buffers {
        let start = range.start.saturating_sub(position);
        let end = range.end.saturating_sub(position).min(buffer.len());
        if start < end {
            slices.push(buffer.slice(start..end));
        }
        position += buffer.len();
    }
    slices
}

fn append_zeros(output: &mut Vec<Bytes>, length_bytes: u64) {
    let mut remaining_bytes = length_bytes as usize;
    while remaining_bytes > 0 {
        let buffer = Bytes::from_static(&ZEROS[..remaining_bytes.min(ZEROS.len())]);
        remaining_bytes -= buffer.len();
        output.push(buffer);
    }
}

/// Returns the end of the last part of `range` that `writes` do not cover, or 0 if they cover all of it.
fn find_unbuffered_end(range: &Range<u64>, writes: &[(u64, Bytes)]) -> u64 {
    let buffered_ranges: RangeSet<u64> = (writes.iter())
        .map(|(offset, data)| *offset..offset + data.len() as u64)
        .filter(|range| !range.is_empty())
        .collect();
    buffered_ranges.gaps(range).last().map_or(0, |gap| gap.end)
}

/// Applies `writes` in order to `buffers`, which start at `range.start`. It copies only their span.
fn overlay_writes(buffers: Vec<Bytes>, range: Range<u64>, writes: &[(u64, Bytes)]) -> Vec<Bytes> {
    let overlaps = writes.iter().filter_map(|(offset, data)| {
        let start = range.start.max(*offset);
        let end = range.end.min(offset + data.len() as u64);
        (start < end).then(|| {
            let target = (start - range.start) as usize..(end - range.start) as usize;
            (
                target,
                &data[(start - offset) as usize..(end - offset) as usize],
            )
        })
    });
    let targets = overlaps.clone().map(|(target, _)| target);
    let Some(span) = targets.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
        return buffers;
    };
    let start = span.start.min(buffers.iter().map(Bytes::len).sum());
    let mut content = slice_buffers(&buffers, start..span.end).concat();
    content.resize(span.end - start, 0);
    for (target, data) in overlaps {
        content[target.start - start..target.end - start].copy_from_slice(data);
    }
    let mut output = slice_buffers(&buffers, 0..start);
    output.push(content.into());
    output.extend(slice_buffers(&buffers, span.end..usize::MAX));
    output
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::SegmentId;
    use shinglefs_protocol::segment::StripeAddress;

    use super::*;

    #[test]
    fn extent_is_split_at_cell_boundaries() {
        let extent = Extent {
            file_offset: 100,
            length_bytes: 5000,
            stripe: StripeAddress {
                segment: SegmentId(1),
                first_block: 0,
                cell_block_count: 1,
            },
            stripe_offset: 4000,
        };
        let actual = [0, 180, 4260, 5100].map(|offset| {
            clip_to_cell(&extent, offset).map(|cell| (cell.stripe_offset, cell.length_bytes))
        });
        assert_eq!(
            actual,
            [
                Some((4000, 80)),
                Some((4080, 4080)),
                Some((8160, 840)),
                None
            ]
        );
    }

    #[test]
    fn unbuffered_end_is_end_of_last_gap() {
        let writes = [(14, "ef".into()), (10, "abcd".into()), (20, "gh".into())];
        let actual =
            [10..16, 8..16, 10..17, 0..22].map(|range| find_unbuffered_end(&range, &writes));
        assert_eq!(actual, [0, 10, 17, 20]);
    }

    #[test]
    fn slice_spans_buffers() {
        let buffers = ["abc", "de", "fgh"].map(Bytes::from);
        assert_eq!(slice_buffers(&buffers, 2..6), ["c", "de", "f"]);
    }

    #[test]
    fn later_write_overrides_earlier_write_and_extends_result() {
        let writes = [(8, "1234".into()), (11, "X".into()), (15, "YZ".into())];
        assert_eq!(
            overlay_writes(vec!["abc".into()], 10..16, &writes),
            ["3Xc\0\0Y"]
        );
    }
}
