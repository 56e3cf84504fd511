//! Writes back the pages of shared mappings without replacing the bytes of other mounts.
//!
//! The kernel sends whole pages, so each commits on the condition that its range is unchanged. After a
//! conflict it is merged with the committed page. If that is impossible, the committed page stays,
//! and the file's flushes fail with `WriteConflict`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_protocol::Result;
use shinglefs_protocol::segment::hash_extents;
use tokio::task::yield_now;

use crate::open_inodes::OpenInode;
use crate::page_merge::{PAGE_BYTES, hash_page, merge_page, pad_page};
use crate::write::{ConflictingChunk, PagePart, Stores};
use crate::{File, WritePosition};

const MAX_CONCURRENT_READ_COUNT: usize = 32;

/// What a mapped page held before its stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageBase {
    /// The page included all changes up to this version.
    pub data_version: u64,
    /// The result of [`hash_page`].
    pub hash: u64,
}

fn create_part(page: &[u8], range: Range<usize>, base_hash: u64) -> PagePart {
    PagePart {
        length_bytes: range.len(),
        base_hash,
        surrounding_bytes: [&page[..range.start], &page[range.end..]].map(Bytes::copy_from_slice),
    }
}

impl File {
    /// Buffers `range` of the mapped `page` at `page_offset`. It stalls as [`File::write`] does.
    pub async fn write_page(
        &self,
        page_offset: u64,
        page: &[u8],
        range: Range<usize>,
        base: PageBase,
    ) -> Result<()> {
        let position = WritePosition::At(page_offset + range.start as u64);
        self.prepare_write(position, range.len() as u64).await?;
        let stores = Stores {
            parts: vec![create_part(page, range.clone(), base.hash)],
            data_version: base.data_version,
            extents_hash: None,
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
            let max_length_bytes = snapshot.size_bytes.saturating_sub(chunk.offset) as usize;
            merge_parts(chunk, &snapshot.content, max_length_bytes).await;
            let range = chunk.offset..chunk.offset + chunk.data.len() as u64;
            if chunk.has_lost_stores {
                tracing::error!(inode = %self.id, ?range, "dropping stores to mapped pages that another mount has overwritten");
            }
            chunk.stores.extents_hash = Some(hash_extents(snapshot.extents, &range));
        }
        Ok(chunks)
    }
}

/// Merges `chunk` with `content`, the committed pages that it overlaps. Its bytes from
/// `max_length_bytes` on are dropped, because the file has been truncated there.
async fn merge_parts(chunk: &mut ConflictingChunk, content: &[u8], max_length_bytes: usize) {
    let mut data = Vec::with_capacity(chunk.data.len());
    for part in std::mem::take(&mut chunk.stores.parts) {
        let length_bytes = part.length_bytes.min(max_length_bytes - data.len());
        if length_bytes == 0 {
            break;
        }
        let offset = chunk.offset as usize % PAGE_BYTES + data.len();
        let range = offset % PAGE_BYTES..offset % PAGE_BYTES + length_bytes;
        let committed = &content.as_chunks().0[offset / PAGE_BYTES];
        let [prefix, suffix] = &part.surrounding_bytes;
        let stored = [
            prefix,
            &chunk.data[data.len()..][..part.length_bytes],
            suffix,
        ]
        .concat();
        let merged = merge_page(&pad_page(&stored), committed, part.base_hash);
        chunk.has_lost_stores |= merged.is_none();
        data.extend(&merged.as_ref().unwrap_or(committed)[range.clone()]);
        (chunk.stores.parts).push(create_part(committed, range, hash_page(committed)));
        // A merge can take a millisecond.
        yield_now().await;
    }
    chunk.data = data.into();
}
