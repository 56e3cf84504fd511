//! Chunks of mapped pages, which commit only if no other mount has changed their range.
//!
//! Invariants:
//! - A commit with such chunks has no other chunks of the file, and they do not overlap. So each can
//!   be merged with the committed bytes alone.
//! - After a conflict the chunks count as committing until they are merged, so later chunks wait.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use shinglefs_protocol::Error;
use shinglefs_protocol::file::{Precondition, StoredRange};
use shinglefs_protocol::segment::Extent;

use super::{Chunk, FileState};
use crate::mmap::{PAGE_BYTES, PageCopy};
use crate::write::copied_writes::take_range;
use crate::write::refused_stores::is_refusal;

/// Bounds the bytes that one conflict makes a mount read.
const MAX_CONDITIONAL_CHUNK_COUNT: usize = 256;

/// The bytes of a chunk that come from one page.
#[derive(Clone, PartialEq)]
pub(crate) struct PagePart {
    pub range: Range<u64>,
    /// The page before its stores, or as it was committed at the latest merge.
    pub base: Option<PageCopy>,
    pub content: PageCopy,
}

impl PagePart {
    pub fn get_page_offset(&self) -> u64 {
        self.range.start - self.range.start % PAGE_BYTES as u64
    }

    /// Returns its range within the page.
    pub fn get_indexes(&self) -> Range<usize> {
        let offset = self.get_page_offset();
        (self.range.start - offset) as usize..(self.range.end - offset) as usize
    }

    /// Returns the range from its first to its last byte that may have a store.
    pub fn find_stored_range(&self) -> Option<Range<u64>> {
        let base = self.base.as_ref().and_then(PageCopy::read_page);
        let Some((base, content)) = base.zip(self.content.read_page()) else {
            return Some(self.range.clone());
        };
        let mut indexes = self
            .get_indexes()
            .filter(|&index| base[index] != content[index]);
        let first = indexes.next()?;
        let (last, offset) = (indexes.next_back().unwrap_or(first), self.get_page_offset());
        Some(offset + first as u64..offset + last as u64 + 1)
    }

    /// Whether each byte with a store was zero before it.
    pub fn changes_only_zeros(&self) -> bool {
        let base = self.base.as_ref().and_then(PageCopy::read_page);
        (base.zip(self.content.read_page())).is_some_and(|(base, content)| {
            (self.get_indexes()).all(|index| base[index] == 0 || base[index] == content[index])
        })
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.range.end == next.range.start
    }

    pub fn is_based_on(&self, earlier: &Self) -> bool {
        self.range == earlier.range && self.base.as_ref() == Some(&earlier.content)
    }
}

#[derive(Clone)]
pub(crate) struct Stores {
    /// Only these are committed. Until a merge or a copied write, they cover the chunk.
    pub parts: Vec<PagePart>,
    /// The pages include all changes up to this version.
    pub data_version: u64,
    /// Set by a merge, or to force one.
    pub preconditions: Option<Vec<Precondition>>,
    /// Those of the `parts` before any merge.
    pub stored_ranges: Vec<Range<u64>>,
}

impl Stores {
    pub fn new(parts: Vec<PagePart>, data_version: u64) -> Self {
        Self {
            stored_ranges: parts
                .iter()
                .filter_map(PagePart::find_stored_range)
                .collect(),
            parts,
            data_version,
            preconditions: None,
        }
    }

    pub(super) fn list_stored_ranges(&self) -> impl Iterator<Item = StoredRange> {
        let ranges = RangeSet::from_iter(self.stored_ranges.iter().cloned()).into_iter();
        ranges.map(|range| StoredRange {
            range,
            max_gap_bytes: 0,
        })
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        RangeSet::from_iter(self.parts.iter().map(|part| part.range.clone())).into_iter()
    }
}

/// A copy of a chunk whose commit was refused.
pub(crate) struct ConflictingChunk {
    pub offset: u64,
    pub data: Bytes,
    pub stores: Stores,
}

impl ConflictingChunk {
    pub fn get_bytes(&self, file_range: &Range<u64>) -> Bytes {
        let [start, end] = [file_range.start, file_range.end].map(|offset| offset - self.offset);
        self.data.slice(start as usize..end as usize)
    }
}

#[derive(Default)]
pub(super) struct MergeState {
    has_task: bool,
    pub(super) has_had_stores: bool,
    pub(super) is_conflicting: bool,
    /// The chunks below this sequence number may have bytes of other mounts.
    rewritten_sequence: u64,
}

impl Chunk {
    /// Returns the parts of the chunk's `extents` that its commit maps.
    pub(super) fn clip_extents(&self, extents: Vec<Extent>) -> Vec<Extent> {
        let Some(stores) = &self.stores else {
            return extents;
        };
        let clip_to_range = |range: Range<u64>| {
            (extents.iter()).filter_map(move |extent| extent.clip_to_range(range.clone()))
        };
        stores.list_ranges().flat_map(clip_to_range).collect()
    }
}

impl<Data: AsRef<[u8]>> Chunk<Data> {
    /// An append has an empty range.
    pub(super) fn get_range(&self) -> Range<u64> {
        let length_bytes = self.data.as_ref().len() as u64;
        (self.position.get_offset()).map_or(0..0, |offset| offset..offset + length_bytes)
    }
}

impl FileState {
    pub(crate) fn list_ranges(&self) -> impl Iterator<Item = (Range<u64>, Option<&Stores>)> {
        let chunks = (self.chunks.iter()).map(|chunk| (chunk.get_range(), chunk.stores.as_deref()));
        chunks.chain((self.tail.iter()).map(|tail| (tail.get_range(), tail.stores.as_deref())))
    }

    pub(crate) fn has_buffered_stores(&self) -> bool {
        self.merge.has_had_stores && self.list_ranges().any(|(_, stores)| stores.is_some())
    }

    /// Returns the buffered, refused and deferred parts that may overlap `range`, oldest first.
    pub(crate) fn list_uncommitted_parts(&self, range: &Range<u64>) -> Vec<PagePart> {
        (self.list_ranges())
            .filter(|(other, _)| other.start < range.end && range.start < other.end)
            .filter_map(|(_, stores)| stores)
            .flat_map(|stores| stores.parts.iter().cloned())
            .chain(self.list_unbuffered_parts(range))
            .collect()
    }

    /// Returns the refused and then the deferred ones of them.
    pub(crate) fn list_unbuffered_parts(&self, range: &Range<u64>) -> Vec<PagePart> {
        let mut parts = self.refused_stores.list_parts(range);
        parts.extend(self.copied_writes.list_parts(range));
        parts
    }

    /// Removes `range` from the stores that are not being committed. Returns what no later write replaces of those
    /// parts, oldest first.
    pub(crate) fn take_unsent_parts(&mut self, range: &Range<u64>) -> Vec<PagePart> {
        let mut parts = Vec::new();
        if !self.merge.has_had_stores {
            return parts;
        }
        let chunks = (self.chunks.range_mut(self.committing_count..))
            .map(|chunk| (chunk.get_range(), &mut chunk.stores));
        let tail = (self.tail.iter_mut()).map(|tail| (tail.get_range(), &mut tail.stores));
        for (other, stores) in chunks
            .chain(tail)
            .filter(|(other, _)| other.start < range.end && range.start < other.end)
        {
            match stores {
                Some(stores) => parts.extend(take_range(&mut stores.parts, range)),
                None => drop(take_range(&mut parts, &other)),
            }
        }
        parts
    }

    /// Keeps the stores of the chunks that have failed with `error`. Returns the ranges of the dropped stores.
    pub(super) fn keep_refused_stores(&mut self, error: &Error) -> Vec<Range<u64>> {
        let (mut dropped_ranges, mut later_ranges) = (Vec::new(), RangeSet::new());
        for (index, chunk) in self.chunks.iter().enumerate().rev() {
            let has_copies = |stores: &&Stores| {
                !stores
                    .parts
                    .iter()
                    .any(|part| part.content.exceeds_memory_limit())
            };
            let Some(stores) = chunk
                .stores
                .as_deref()
                .filter(has_copies)
                .filter(|_| is_refusal(error))
            else {
                dropped_ranges.extend(chunk.stores.is_some().then(|| chunk.get_range()));
                later_ranges.extend(Some(chunk.get_range()).filter(|range| !range.is_empty()));
                continue;
            };
            self.refused_stores.record_refusal(error.clone());
            for part in &stores.parts {
                for range in later_ranges.gaps(&part.range) {
                    let part = PagePart {
                        range,
                        ..part.clone()
                    };
                    self.refused_stores
                        .add_oldest_part(part, index < self.committing_count);
                }
            }
        }
        dropped_ranges
    }

    /// Whether buffered pages in `range` may lack another mount's changes up to `data_version`.
    pub(crate) fn has_stale_pages(&self, range: &Range<u64>, data_version: u64) -> bool {
        let is_stale = |stores: &Stores| {
            stores.preconditions.is_some()
                || self.local_versions.advance_version(stores.data_version) < data_version
        };
        self.merge.has_had_stores
            && self.list_ranges().any(|(other, stores)| {
                other.start < range.end && range.start < other.end && stores.is_some_and(is_stale)
            })
    }

    /// Returns how many of the leading durable chunks may share a commit.
    pub(super) fn count_compatible_chunks(&self) -> usize {
        let mut chunks = self
            .list_durable_chunks()
            .map(|(chunk, _)| chunk)
            .peekable();
        if chunks.peek().is_some_and(|chunk| chunk.stores.is_none()) {
            return chunks.take_while(|chunk| chunk.stores.is_none()).count();
        }
        let mut ranges = RangeSet::new();
        let is_compatible = |chunk: &&Chunk| {
            let is_compatible = chunk.stores.is_some() && !ranges.overlaps(&chunk.get_range());
            ranges.extend(is_compatible.then(|| chunk.get_range()));
            is_compatible
        };
        (chunks.take(MAX_CONDITIONAL_CHUNK_COUNT))
            .take_while(is_compatible)
            .count()
    }

    pub(super) fn list_preconditions(&self, stores: &Stores) -> Vec<Precondition> {
        let data_version = self.local_versions.advance_version(stores.data_version);
        (stores.preconditions.clone())
            .unwrap_or_else(|| vec![Precondition::DataVersion(data_version)])
    }

    /// Call it before [`Self::finish_commit`], for a commit that has led to `data_version`.
    pub(crate) fn record_commit_version(&mut self, data_version: u64) {
        self.local_versions.add_version(data_version);
        self.known_version = self.known_version.max(data_version);
        self.dropped_writes.record_local_version(data_version);
        // A merged page can include the stores of other mounts.
        if self.first_sequence >= self.merge.rewritten_sequence {
            let chunks = self.chunks.range(..self.committing_count);
            for stores in chunks.filter_map(|chunk| chunk.stores.as_deref()) {
                (stores.list_ranges())
                    .for_each(|range| self.local_versions.add_stored_range(range, data_version));
            }
        }
    }

    /// Returns whether the caller must start a task that serves [`Self::poll_conflict`].
    pub(crate) fn claim_merge_task(&mut self) -> bool {
        !std::mem::replace(&mut self.merge.has_task, true)
    }

    /// Records that the commit in flight has a conflict. Returns whether a merge can resolve it.
    pub(crate) fn begin_merge(&mut self) -> bool {
        self.merge.is_conflicting =
            (self.chunks.front()).is_some_and(|chunk| chunk.stores.is_some());
        self.merge.is_conflicting
    }

    /// Returns the chunks to pass to [`Self::finish_merge`], or an empty list if the task must end.
    pub(crate) fn poll_conflict(&mut self) -> Option<Vec<ConflictingChunk>> {
        if !self.merge.is_conflicting {
            let has_stores = self.has_buffered_stores();
            self.merge.has_task = has_stores;
            return (!has_stores).then(Vec::new);
        }
        let copy_chunk = |chunk: &Chunk| {
            Some(ConflictingChunk {
                offset: chunk.position.get_offset()?,
                data: chunk.data.clone(),
                stores: chunk.stores.as_deref()?.clone(),
            })
        };
        (self.chunks.range(..self.committing_count))
            .map(copy_chunk)
            .collect()
    }

    /// Returns the parts of `range` that no buffered write covers. Each follows the conflicting chunks.
    pub(crate) fn list_unwritten_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let written_ranges = (self.list_ranges())
            .filter(|(_, stores)| stores.is_none())
            .map(|(other, _)| other.start.max(range.start)..other.end.min(range.end))
            .filter(|overlap| !overlap.is_empty());
        RangeSet::from_iter(written_ranges).gaps(range).collect()
    }

    /// Replaces the conflicting chunks, and queues those whose bytes have changed for another write.
    pub(crate) fn finish_merge(&mut self, merged_chunks: Vec<ConflictingChunk>) {
        // After a failure, no chunk is left.
        let indexes = 0..std::mem::take(&mut self.committing_count);
        for (index, merged) in indexes.zip(merged_chunks) {
            let chunk = &mut self.chunks[index];
            chunk.stores = Some(Box::new(merged.stores));
            if chunk.data != merged.data {
                chunk.data = merged.data;
                self.merge.rewritten_sequence =
                    (self.merge.rewritten_sequence).max(self.first_sequence + index as u64 + 1);
                self.requeue_chunk(index);
            }
        }
        self.merge.is_conflicting = false;
    }
}
