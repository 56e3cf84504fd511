//! Merges mapped pages whose commit has met another mount's change.
//!
//! If a page's base is unknown or the changes overlap, the committed page stays, and the file's flushes
//! fail with `WriteConflict`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::file::Precondition;
use shinglefs_protocol::segment::hash_extents;
use shinglefs_protocol::{FileError, Result};
use tokio::task::yield_now;

use super::merge::{PAGE_BYTES, list_changed_ranges, pad_page, recover_base};
use crate::open_inodes::OpenInode;
use crate::write::{ConflictingChunk, PagePart, PartBase};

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
            for mut part in std::mem::take(&mut chunk.stores.parts) {
                let page_index =
                    part.range.start as usize / PAGE_BYTES - chunk.offset as usize / PAGE_BYTES;
                let page = (snapshot.content)
                    .slice(page_index * PAGE_BYTES..(page_index + 1) * PAGE_BYTES);
                let base = self.find_base(&part, chunk.get_bytes(&part.range), &page);
                // The file may have been truncated.
                part.range.end = part.range.end.min(snapshot.size_bytes);
                let is_merged = part.range.is_empty()
                    || base.is_some_and(|base| {
                        merge_range(chunk, &part.range, &base, &page, may_split)
                    });
                if !is_merged {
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

    /// Returns the bytes that `stored` has replaced in the range of `part`.
    fn find_base(&self, part: &PagePart, stored: Bytes, committed_page: &[u8]) -> Option<Bytes> {
        let (hash, prefix, suffix) = match &part.base {
            PartBase::Merged(bytes) => return Some(bytes.clone()),
            PartBase::Page {
                hash,
                prefix,
                suffix,
            } => (*hash, prefix, suffix),
        };
        if committed_page[prefix.len()..].starts_with(&stored) {
            return Some(stored);
        }
        let mut caches = self.client.state.page_copies.iter();
        let copy = caches.find_map(|cache| cache.lock().peek_data((self.id, hash)));
        let page = copy.map(|copy| pad_page(&copy)).or_else(|| {
            let stored_page = pad_page(&[&prefix[..], &stored, suffix].concat());
            recover_base(&stored_page, &pad_page(committed_page), hash)
        });
        Some(Bytes::copy_from_slice(
            &page?[prefix.len()..][..stored.len()],
        ))
    }
}

/// Adds the parts of `range` that `chunk` must still commit. Returns `false` if the changes overlap.
fn merge_range(
    chunk: &mut ConflictingChunk,
    range: &Range<u64>,
    base: &[u8],
    committed_page: &Bytes,
    may_split: bool,
) -> bool {
    let (stored, start) = (chunk.get_bytes(range), range.start as usize % PAGE_BYTES);
    let (base, committed) = (
        &base[..stored.len()],
        committed_page.slice(start..start + stored.len()),
    );
    let create_part = |indexes: Range<usize>| PagePart {
        range: range.start + indexes.start as u64..range.start + indexes.end as u64,
        base: PartBase::Merged(committed.slice(indexes)),
    };
    if committed == base {
        chunk.stores.parts.push(create_part(0..stored.len()));
        return true;
    }
    let Some(ranges) = list_changed_ranges(base, &stored, &committed) else {
        return false;
    };
    if ranges.len() <= 1 || may_split && ranges.len() * MIN_BYTES_PER_RANGE <= stored.len() {
        (chunk.stores.parts).extend(ranges.into_iter().map(create_part));
    } else {
        let (span, mut data) = (
            ranges[0].start..ranges[ranges.len() - 1].end,
            chunk.data.to_vec(),
        );
        for index in span.clone().filter(|&index| stored[index] == base[index]) {
            data[(range.start - chunk.offset) as usize + index] = committed[index];
        }
        chunk.data = data.into();
        chunk.stores.parts.push(create_part(span));
    }
    true
}
