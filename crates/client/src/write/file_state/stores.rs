//! Chunks of mapped pages, which commit only if no other mount has changed their range.
//!
//! Invariants:
//! - A commit with such chunks has no other chunks of the file, and they do not overlap. So each can
//!   be merged with the committed bytes alone.
//! - After a conflict the chunks count as committing until they are merged, so later chunks wait.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use shinglefs_protocol::file::Precondition;
use shinglefs_protocol::segment::Extent;

use super::{Chunk, FileState};

/// Bounds the bytes that one conflict makes a mount read.
const MAX_CONDITIONAL_CHUNK_COUNT: usize = 256;

/// The bytes of a chunk that come from one page.
#[derive(Clone)]
pub(crate) struct PagePart {
    pub range: Range<u64>,
    pub base: PartBase,
}

/// What a part's bytes replace.
#[derive(Clone)]
pub(crate) enum PartBase {
    /// The hash of the page before its stores, and its present bytes around the part.
    Page {
        hash: u64,
        prefix: Bytes,
        suffix: Bytes,
    },
    /// The bytes that were committed at the latest merge.
    Merged(Bytes),
}

#[derive(Clone)]
pub(crate) struct Stores {
    /// Only these are committed. Until a merge, they cover the chunk.
    pub parts: Vec<PagePart>,
    /// The pages include all changes up to this version.
    pub data_version: u64,
    /// Set by a merge.
    pub preconditions: Option<Vec<Precondition>>,
}

impl Stores {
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
    pub(super) is_conflicting: bool,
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
    fn get_range(&self) -> Range<u64> {
        let length_bytes = self.data.as_ref().len() as u64;
        (self.position.get_offset()).map_or(0..0, |offset| offset..offset + length_bytes)
    }
}

impl FileState {
    fn list_ranges(&self) -> impl Iterator<Item = (Range<u64>, Option<&Stores>)> {
        let chunks = (self.chunks.iter()).map(|chunk| (chunk.get_range(), chunk.stores.as_deref()));
        chunks.chain((self.tail.iter()).map(|tail| (tail.get_range(), tail.stores.as_deref())))
    }

    /// Whether buffered pages in `range` may lack another mount's changes up to `data_version`.
    pub(crate) fn has_stale_pages(&self, range: &Range<u64>, data_version: u64) -> bool {
        let is_stale = |stores: &Stores| {
            stores.preconditions.is_some()
                || self.local_versions.advance_version(stores.data_version) < data_version
        };
        self.merge.has_task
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
            let has_stores = self.list_ranges().any(|(_, stores)| stores.is_some());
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

    /// Replaces the conflicting chunks, and queues those whose bytes have changed for another write.
    pub(crate) fn finish_merge(&mut self, merged_chunks: Vec<ConflictingChunk>) {
        // After a failure, no chunk is left.
        let indexes = 0..std::mem::take(&mut self.committing_count);
        for (index, merged) in indexes.zip(merged_chunks) {
            let chunk = &mut self.chunks[index];
            chunk.stores = Some(Box::new(merged.stores));
            if chunk.data != merged.data {
                chunk.data = merged.data;
                self.requeue_chunk(index);
            }
        }
        self.merge.is_conflicting = false;
    }
}
