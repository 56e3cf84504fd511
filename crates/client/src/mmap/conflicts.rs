//! Merges mapped pages whose commit has met another mount's change.
//!
//! That is a store, unless the page has lost its lease. Values alone do not show a write that has repeated
//! the bytes of the base, so each store to a range that was replaced without a recall counts as a conflict.
//!
//! If a page's base is unknown or the changes overlap, the committed page stays, and the file's flushes
//! fail with `WriteConflict`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::file::Precondition;
use shinglefs_protocol::segment::hash_extents;
use shinglefs_protocol::{Error, FileError, Result};
use tokio::task::yield_now;

use super::PageCopy;
use super::merge::{PAGE_BYTES, Page, apply_changes, list_changed_ranges, pad_page, recover_base};
use crate::open_inodes::OpenInode;
use crate::write::{ConflictingChunk, PagePart};

const MAX_CONCURRENT_READ_COUNT: usize = 32;
/// Each range of a merge costs an extent. Beyond these limits, the other mount's bytes between the
/// ranges are written too.
const MIN_BYTES_PER_RANGE: usize = 256;
const MAX_CHUNK_PART_COUNT: usize = 512;

impl OpenInode {
    /// Runs until no mapped page is buffered.
    pub(super) async fn resolve_conflicts(self: Arc<Self>) {
        while let Some(chunks) = self.buffer.wait_for_conflict().await {
            match self.merge_chunks(chunks).await {
                Ok(chunks) => self.buffer.finish_merge(chunks),
                Err(error) => self.buffer.discard_writes(error),
            }
        }
    }

    async fn merge_chunks(
        self: &Arc<Self>,
        mut chunks: Vec<ConflictingChunk>,
    ) -> Result<Vec<ConflictingChunk>> {
        self.extent_cache.lock().clear_pages();
        let reads = Vec::from_iter(chunks.iter().map(|chunk| {
            let (end, page_bytes) = (chunk.offset + chunk.data.len() as u64, PAGE_BYTES as u64);
            self.read_snapshot(
                chunk.offset / page_bytes * page_bytes..end.next_multiple_of(page_bytes),
            )
        }));
        let snapshots = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let snapshots: Vec<_> = snapshots.try_collect().await?;
        let mut first_dropped_range = None;
        for (chunk, snapshot) in chunks.iter_mut().zip(snapshots) {
            let may_split = chunk.stores.parts.len() < MAX_CHUNK_PART_COUNT;
            self.buffer
                .defer_copied_parts(&mut chunk.stores.parts, true);
            let mut parts = VecDeque::from(std::mem::take(&mut chunk.stores.parts));
            while let Some(mut part) = parts.pop_front() {
                let page_index =
                    part.range.start as usize / PAGE_BYTES - chunk.offset as usize / PAGE_BYTES;
                let page = pad_page(&snapshot.content[page_index * PAGE_BYTES..][..PAGE_BYTES]);
                let base = find_base(&part, &chunk.get_bytes(&part.range), &page);
                // The file may have been truncated.
                part.range.end = part.range.end.min(snapshot.size_bytes);
                let is_merged = part.range.is_empty()
                    || base.is_some_and(|base| {
                        !(self.buffer.list_stale_ranges(&part.range).iter())
                            .any(|range| has_stores(chunk, range, &base))
                            && merge_part(chunk, &part, &base, &page, may_split)
                    });
                if !is_merged {
                    // The kernel can copy a write into a page whose write-back it has queued. That write
                    // replaces its range or reports its own failure, so only the rest must merge.
                    let ranges = self.buffer.list_unwritten_ranges(&part.range);
                    if ranges.first() != Some(&part.range) {
                        for range in ranges.into_iter().rev() {
                            part.range = range;
                            parts.push_front(part.clone());
                        }
                        continue;
                    }
                    first_dropped_range.get_or_insert(part.range.clone());
                    (self.buffer).record_dropped_range(part.range, FileError::WriteConflict.into());
                }
                // Recovering a base can take a millisecond.
                yield_now().await;
            }
            let preconditions = chunk.stores.list_ranges().map(|range| {
                let hash = hash_extents(snapshot.extents.iter().copied(), &range);
                Precondition::Extents { range, hash }
            });
            chunk.stores.preconditions = Some(preconditions.collect());
        }
        if let Some(range) = first_dropped_range {
            tracing::error!(inode = %self.id, ?range, "dropping stores to a mapped page that another mount has overwritten");
        }
        Ok(chunks)
    }
}

/// Returns the page in which `stored` has replaced the range of `part`.
fn find_base(part: &PagePart, stored: &[u8], committed_page: &Page) -> Option<Page> {
    let mut stored_page = *committed_page;
    stored_page[part.get_indexes()].copy_from_slice(stored);
    if stored_page == *committed_page {
        return Some(stored_page);
    }
    let base = part.base.as_ref()?;
    (base.read_page()).or_else(|| recover_base(&stored_page, committed_page, base.hash()))
}

/// Whether `chunk` differs from `base_page` in `range`.
fn has_stores(chunk: &ConflictingChunk, range: &Range<u64>, base_page: &Page) -> bool {
    !base_page[range.start as usize % PAGE_BYTES..].starts_with(&chunk.get_bytes(range))
}

/// Adds the ranges of `part` that `chunk` must still commit. Returns `false` if the changes overlap.
fn merge_part(
    chunk: &mut ConflictingChunk,
    part: &PagePart,
    base_page: &Page,
    committed_page: &Page,
    may_split: bool,
) -> bool {
    let (stored, offset) = (chunk.get_bytes(&part.range), part.range.start);
    let [base, committed] = [base_page, committed_page].map(|page| &page[part.get_indexes()]);
    let Some(mut ranges) = list_changed_ranges(base, &stored, committed) else {
        return false;
    };
    let mut merged_page = *committed_page;
    let merged = &mut merged_page[part.get_indexes()];
    apply_changes(base, &stored, merged);
    if committed == base {
        ranges = Vec::from_iter(Some(0..stored.len()));
    } else if ranges.len() > 1 && !(may_split && ranges.len() * MIN_BYTES_PER_RANGE <= stored.len())
    {
        let mut data = chunk.data.to_vec();
        data[(offset - chunk.offset) as usize..][..merged.len()].copy_from_slice(merged);
        chunk.data = data.into();
        ranges = Vec::from_iter(Some(ranges[0].start..ranges[ranges.len() - 1].end));
    }
    let [base, content] = [*committed_page, merged_page].map(PageCopy::from_page);
    let create_part = |indexes: Range<usize>| PagePart {
        range: offset + indexes.start as u64..offset + indexes.end as u64,
        base: Some(base.clone()),
        content: content.clone(),
    };
    chunk
        .stores
        .parts
        .extend(ranges.into_iter().map(create_part));
    true
}

/// Applies the stores of `parts` in order to `buffers`, which start at `offset`, without extending them.
pub(crate) fn overlay_stores(
    buffers: Vec<Bytes>,
    offset: u64,
    parts: &[PagePart],
) -> Result<Vec<Bytes>> {
    if parts.is_empty() {
        return Ok(buffers);
    }
    let mut content = buffers.concat();
    for mut part in parts.iter().cloned() {
        part.range =
            part.range.start.max(offset)..part.range.end.min(offset + content.len() as u64);
        if part.range.is_empty() {
            continue;
        }
        let stored = part.content.read_page().ok_or_else(|| Error::Unavailable {
            reason: format!("cannot read the copy of the mapped bytes {:?}", part.range),
        })?;
        let indexes = part.get_indexes();
        let target = &mut content[(part.range.start - offset) as usize..][..indexes.len()];
        match part.base.as_ref().and_then(PageCopy::read_page) {
            Some(base) => apply_changes(&base[indexes.clone()], &stored[indexes], target),
            None => target.copy_from_slice(&stored[indexes]),
        }
    }
    Ok(vec![content.into()])
}
