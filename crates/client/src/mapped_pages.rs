//! Writes back the pages of shared mappings without replacing the bytes of other mounts.
//!
//! The kernel sends whole pages, so each commits on the condition that its range is unchanged. After a
//! conflict, only the ranges in which it differs from its base are committed. If the base is unknown
//! or the changes overlap, the committed page stays, and the file's flushes fail with `WriteConflict`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::Result;
use shinglefs_protocol::file::Precondition;
use shinglefs_protocol::segment::hash_extents;
use tokio::task::yield_now;

use crate::open_inodes::OpenInode;
use crate::page_merge::{PAGE_BYTES, hash_page, list_changed_ranges, pad_page, recover_base};
use crate::write::{ConflictingChunk, PagePart, PartBase, Stores};
use crate::{File, WritePosition};

const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_READ_COUNT: usize = 32;
/// Each range of a merge costs an extent. Beyond these limits, the other mount's bytes between the
/// ranges are written too.
const MIN_BYTES_PER_RANGE: usize = 256;
const MAX_CHUNK_PART_COUNT: usize = 512;

/// What a mapped page held before its stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageBase {
    /// The page included all changes up to this version.
    pub data_version: u64,
    /// The result of [`File::record_page`].
    pub hash: u64,
}

impl File {
    /// Returns the hash of a page that has `content` and then zeros, and caches a copy for merges.
    pub fn record_page(&self, content: &[u8]) -> u64 {
        let page = pad_page(content);
        let is_large = self.get_cached_attributes().size_bytes > MAX_SMALL_FILE_BYTES;
        let (hash, copies) = (
            hash_page(&page),
            &self.inode.client.state.page_copies[usize::from(is_large)],
        );
        if copies.lock().find_data((self.inode.id, hash)).is_none() {
            let copy = Bytes::copy_from_slice(&page);
            copies.lock().insert_data((self.inode.id, hash), copy);
        }
        hash
    }

    /// Buffers `range` of the mapped `page` at `page_offset`. It stalls as [`File::write`] does.
    pub async fn write_page(
        &self,
        page_offset: u64,
        page: &[u8],
        range: Range<usize>,
        base: PageBase,
    ) -> Result<()> {
        let (offset, length_bytes) = (page_offset + range.start as u64, range.len() as u64);
        let position = WritePosition::At(offset);
        self.prepare_write(position, length_bytes).await?;
        let part = PagePart {
            range: offset..offset + length_bytes,
            base: PartBase::Page {
                hash: base.hash,
                prefix: Bytes::copy_from_slice(&page[..range.start]),
                suffix: Bytes::copy_from_slice(&page[range.end..]),
            },
        };
        let stores = Stores {
            parts: vec![part],
            data_version: base.data_version,
            preconditions: None,
        };
        let buffer = &self.inode.buffer;
        buffer.write_stores(position, &page[range], stores).await?;
        if buffer.claim_merge_task() {
            tokio::spawn(self.inode.clone().resolve_conflicts());
        }
        Ok(())
    }
}

impl OpenInode {
    /// Runs until no mapped page is buffered.
    async fn resolve_conflicts(self: Arc<Self>) {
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
                if !is_merged && !self.has_lost_stores.swap(true, Ordering::Relaxed) {
                    tracing::error!(inode = %self.id, range = ?part.range, "dropping stores to a mapped page that another mount has overwritten");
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
        let copy = caches.find_map(|cache| cache.lock().find_data((self.id, hash)));
        let page = copy.or_else(|| {
            let stored_page = pad_page(&[&prefix[..], &stored, suffix].concat());
            let page = recover_base(&stored_page, &pad_page(committed_page), hash)?;
            Some(Bytes::copy_from_slice(&page))
        });
        Some(page?.slice(prefix.len()..prefix.len() + stored.len()))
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
