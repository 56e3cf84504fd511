//! Copies extents to survivor segments, for cleaning and for defragmentation.
//!
//! Invariants:
//! - An extent is remapped only after its copy is durable, and only where it still maps to the
//!   source. So a crash at any step, or a concurrent overwrite, loses nothing.
//! - A copy reserves its whole destination first, and commits only at its end. So a copy that fails
//!   leaves no live byte that would keep the reserve in use (I13).
//! - A stored byte is copied once, and all extents that refer to it move to that copy. A
//!   defragmentation knows only its own file, so it moves no byte that has been cloned meanwhile (K674).
//! - Stripes have the destination's width. Otherwise their padding would make the copy a victim, and
//!   exceed its reservation. Where destinations may differ in width, the writer cuts the stripes.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use shinglefs_erasure::{BlockAddress, extract_payload};
use shinglefs_protocol::clone::remove_shared_bytes;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::GetExtents;
use shinglefs_protocol::loss::{ColumnLoss, MarkExtentsLost, RecordLostBlocks};
use shinglefs_protocol::maintenance::LiveExtent;
use shinglefs_protocol::segment::{Extent, OLDEST_GENERATION, SegmentLayout, Stream};
use shinglefs_protocol::worker::{CleanSegment, DefragmentFile};
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, Error, InodeId, MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result,
    SegmentId, ShardId,
};
use shinglefs_segment::{SegmentWriter, WrittenPiece};
use tokio::sync::SemaphorePermit;

use super::destination::reserve_destination;
use super::moves::Destinations;
use super::{STEP_TIMEOUT, Worker};
use crate::policy::cleaning::compute_worker_copy_count;
use crate::policy::layout::{
    ColumnRun, Fragment, Piece, StripePacker, plan_reads, select_short_extents,
    take_long_lived_extents,
};
use crate::policy::relocations::AddressMap;
use crate::query::{find_segment, list_live_extents, query_shard, run_with_timeout};

/// Bytes in memory per byte of a window: its payload, the blocks being read, and the previous window,
/// which is being written.
const MEMORY_FACTOR: usize = 3;
/// A copy holds this many windows at once, among which [`MEMORY_FACTOR`] is divided.
const HELD_WINDOW_COUNT: usize = 2;
/// A victim with more extents takes several tasks.
const MAX_TASK_EXTENT_COUNT: usize = 1 << 19;
const READ_CONCURRENCY: usize = 8;
const WRITE_CONCURRENCY: usize = 4;

struct Copy<'a> {
    worker: &'a Worker,
    writer: SegmentWriter,
    layouts: BTreeMap<SegmentId, SegmentLayout>,
    /// The known extents that may refer to the copied bytes.
    references: &'a [(InodeId, Extent)],
    shard: ShardId,
    generation: u8,
    class: IoClass,
    skips_shared_bytes: bool,
}

/// The data of consecutive extents of a victim, in file order.
struct Window<'a> {
    fragments: Vec<(Fragment, Bytes)>,
    /// For the bytes beyond the copy's own share of the node's memory.
    borrowed_memory: Option<SemaphorePermit<'a>>,
}

impl Worker {
    pub async fn clean_segment(&self, request: CleanSegment) -> Result<()> {
        let CleanSegment {
            layout,
            generation,
            class,
        } = request;
        let mut extents =
            list_live_extents(&self.cluster, layout.id, MAX_TASK_EXTENT_COUNT).await?;
        let is_complete = extents.len() < MAX_TASK_EXTENT_COUNT;
        self.check_absent_columns(&layout, &extents)?;
        let references = Vec::from_iter(extents.iter().map(|live| (live.inode, live.extent)));
        // The sort also makes each window one contiguous range of every column.
        remove_shared_bytes(&mut extents, |live| &mut live.extent);
        let mut long_lived = Vec::new();
        // A second destination must not take the last of the cleaner's reserve.
        if generation < OLDEST_GENERATION && !self.cluster.get_usage().is_reserve_low {
            let cell_bytes = self.cluster.get_map().parameters.max_cell_payload_bytes();
            long_lived = take_long_lived_extents(&mut extents, cell_bytes);
        }
        // The pieces keep their segments open for the moves of later clones.
        let (mut destinations, mut pieces) = (Destinations::default(), Vec::new());
        for (extents, generation) in [(long_lived, OLDEST_GENERATION), (extents, generation)] {
            let extents = Vec::from_iter(extents.iter().map(|live| (live.inode, live.extent)));
            let copy = self.create_copy(
                layout.id.shard(),
                vec![layout.clone()],
                &references,
                generation,
                class,
            );
            pieces.extend(copy.copy_extents(&extents, &mut destinations).await?);
        }
        self.move_remaining_extents(layout.id, &destinations)
            .await?;
        drop(pieces);
        match find_segment(&self.cluster, layout.id).await? {
            Some(segment) if is_complete && !segment.is_retained() => Err(Error::Unavailable {
                reason: format!(
                    "{} keeps {} bytes that an absent or failing drive may restore",
                    layout.id, segment.live_bytes
                ),
            }),
            _ => Ok(()),
        }
    }

    /// Returns the live bytes that a copy can read before it writes them, however many others run.
    fn compute_window_bytes(&self) -> usize {
        let map = self.cluster.get_map();
        let copy_count = compute_worker_copy_count(map.drives.len(), map.nodes.len());
        (self.copy_memory.get_share_bytes(copy_count) / MEMORY_FACTOR)
            .max(map.parameters.max_stripe_payload_bytes())
    }

    /// Fails if `layout` cannot be decoded, and `extents` have bytes in an absent column. A copy of the
    /// other bytes would free nothing, and an outage of three nodes would fill the cluster that way.
    fn check_absent_columns(&self, layout: &SegmentLayout, extents: &[LiveExtent]) -> Result<()> {
        let map = self.cluster.get_map();
        let absent_columns = Vec::from_iter((0..).zip(layout.list_drives()).filter_map(
            |(column, drive)| (!map.get_drive_health(drive).is_readable()).then_some(column),
        ));
        if absent_columns.len() <= PARITY_COLUMN_COUNT {
            return Ok(());
        }
        let extents = Vec::from_iter(extents.iter().map(|live| (live.inode, live.extent)));
        let runs = plan_reads(&extents, map.parameters.max_cell_block_count());
        match runs.iter().find(|run| absent_columns.contains(&run.column)) {
            Some(run) => Err(Error::Unavailable {
                reason: format!(
                    "files have bytes in column {} of {}, which lacks the columns {absent_columns:?}",
                    run.column, layout.id
                ),
            }),
            None => Ok(()),
        }
    }

    pub async fn defragment_file(&self, DefragmentFile { inode }: DefragmentFile) -> Result<()> {
        let min_bytes = self.cluster.get_map().parameters.max_cell_payload_bytes() / 2;
        let mut offset = 0;
        while offset != u64::MAX {
            let mut page = query_shard(&self.cluster, GetExtents { inode, offset }).await?;
            page.extents.retain(|extent| !extent.is_lost());
            let extents = select_short_extents(&page.extents, min_bytes);
            let extents = Vec::from_iter(extents.into_iter().map(|extent| (inode, extent)));
            let copy = Copy {
                skips_shared_bytes: true,
                ..self.create_copy(inode.shard(), page.layouts, &extents, 0, IoClass::Clean)
            };
            copy.copy_extents(&extents, &mut Destinations::default())
                .await?;
            offset = page.end_offset;
        }
        Ok(())
    }

    fn create_copy<'a>(
        &'a self,
        shard: ShardId,
        layouts: Vec<SegmentLayout>,
        references: &'a [(InodeId, Extent)],
        generation: u8,
        class: IoClass,
    ) -> Copy<'a> {
        Copy {
            worker: self,
            writer: SegmentWriter::with_reader(&self.reader, self.sessions.clone()),
            layouts: layouts
                .into_iter()
                .map(|layout| (layout.id, layout))
                .collect(),
            references,
            shard,
            generation,
            class,
            skips_shared_bytes: false,
        }
    }
}

impl Copy<'_> {
    /// Adds the copies of `extents` to `destinations`, and moves the references to them. Their segments
    /// accept further moves while the returned pieces exist.
    async fn copy_extents(
        &self,
        extents: &[(InodeId, Extent)],
        destinations: &mut Destinations,
    ) -> Result<Vec<(Fragment, WrittenPiece)>> {
        if extents.is_empty() {
            return Ok(Vec::new());
        }
        let pieces = self.copy_windows(extents).await?;
        let written = Destinations::from_pieces(&pieces);
        (self.worker)
            .commit_moves(
                self.shard,
                self.references,
                &written,
                self.skips_shared_bytes,
            )
            .await?;
        tracing::trace!(shard = %self.shard, "copy committed");
        destinations.append_map(written);
        Ok(pieces)
    }

    async fn copy_windows(
        &self,
        mut extents: &[(InodeId, Extent)],
    ) -> Result<Vec<(Fragment, WrittenPiece)>> {
        let parameters = self.worker.cluster.get_map().parameters;
        let window_bytes = self.worker.compute_window_bytes();
        let total_bytes = sum_extent_bytes(extents);
        let memory_bytes = MEMORY_FACTOR * total_bytes.min(window_bytes);
        let _permit = self.worker.copy_memory.reserve_bytes(memory_bytes).await;
        let victim = self
            .layouts
            .values()
            .next()
            .filter(|_| self.layouts.len() == 1);
        let (cluster, writer) = (&self.worker.cluster, &self.writer);
        let reservation = reserve_destination(
            cluster,
            writer,
            self.shard,
            self.generation,
            total_bytes,
            victim,
            self.class,
        );
        let reservation = run_with_timeout(STEP_TIMEOUT, "a reservation", reservation).await?;
        let mut written = Vec::new();
        let mut packer = StripePacker::default();
        let mut next_window = self.read_window(&mut extents, window_bytes).await?;
        while let Some(window) = next_window {
            for (fragment, data) in window.fragments {
                packer.push_fragment(fragment, data);
            }
            let cell_bytes = parameters.max_cell_payload_bytes();
            let data_column_count = reservation.data_column_count;
            let pop_stripe =
                || packer.pop_stripe(data_column_count, cell_bytes, extents.is_empty());
            let mut stripes: Vec<_> = std::iter::from_fn(pop_stripe).collect();
            if data_column_count < MAX_DATA_COLUMN_COUNT || cluster.get_usage().is_reserve_low {
                stripes = vec![stripes.into_iter().flatten().collect()];
            }
            let write = stream::iter(stripes)
                .map(|pieces| self.write_stripe(reservation.stream, pieces))
                .buffered(WRITE_CONCURRENCY)
                .try_concat();
            let pieces;
            (pieces, next_window) =
                try_join(write, self.read_window(&mut extents, window_bytes)).await?;
            drop(window.borrowed_memory);
            tracing::trace!(shard = %self.shard, "copy window written");
            written.extend(pieces);
        }
        Ok(written)
    }

    /// Removes about `min_bytes` from the front of `extents`, or more if the node has unused memory, and reads them.
    ///
    /// Each window waits for the busiest of its drives, so fewer and longer ones are faster.
    async fn read_window(
        &self,
        extents: &mut &[(InodeId, Extent)],
        min_bytes: usize,
    ) -> Result<Option<Window<'_>>> {
        if extents.is_empty() {
            return Ok(None);
        }
        let excess_bytes = sum_extent_bytes(extents).saturating_sub(min_bytes);
        let (borrowed_bytes, borrowed_memory) = (self.worker.copy_memory)
            .borrow_bytes(excess_bytes * MEMORY_FACTOR / HELD_WINDOW_COUNT);
        let window_bytes = min_bytes + borrowed_bytes * HELD_WINDOW_COUNT / MEMORY_FACTOR;
        let mut length_bytes = 0;
        let last_index = extents.iter().position(|(_, extent)| {
            length_bytes += extent.length_bytes as usize;
            length_bytes >= window_bytes
        });
        let window;
        (window, *extents) = extents.split_at(last_index.map_or(extents.len(), |index| index + 1));
        let cell_block_count = self
            .worker
            .cluster
            .get_map()
            .parameters
            .max_cell_block_count();
        let mut fragments: Vec<_> = stream::iter(plan_reads(window, cell_block_count))
            .map(|run| self.read_run(run))
            .buffer_unordered(READ_CONCURRENCY)
            .try_concat()
            .await?;
        tracing::trace!(shard = %self.shard, "copy window read");
        fragments.sort_by_key(|(fragment, _)| (fragment.inode, fragment.extent.file_offset));
        Ok(Some(Window {
            fragments,
            borrowed_memory,
        }))
    }

    async fn read_run(&self, run: ColumnRun) -> Result<Vec<(Fragment, Bytes)>> {
        let ColumnRun {
            segment,
            column,
            blocks,
            fragments,
        } = run;
        let layout = self
            .layouts
            .get(&segment)
            .ok_or(Error::UnknownSegment { segment })?;
        let read = (self.worker).salvage_column(layout, column, blocks.clone(), self.class, false);
        let (data, loss) = read.await?;
        let (fragments, extents) = split_fragments(fragments, column, &loss);
        if !extents.is_empty() && loss.absent_zones.is_empty() {
            // The shard may have adopted a column meanwhile.
            let row = crate::query::find_segment(&self.worker.cluster, segment).await?;
            if row.is_some_and(|row| row.layout != *layout) {
                let reason = format!("the layout of {segment} has changed");
                return Err(Error::Unavailable { reason });
            }
            let mut lost_ranges = AddressMap::default();
            for (_, extent) in extents {
                lost_ranges.insert_extent(extent, ());
            }
            let extents = Vec::from_iter(self.references.iter().flat_map(|&(inode, extent)| {
                (lost_ranges.list_overlaps(extent)).map(move |(part, ..)| (inode, part))
            }));
            let shard = self.shard;
            query_shard(&self.worker.cluster, MarkExtentsLost { shard, extents }).await?;
        } else if !extents.is_empty() {
            let request = RecordLostBlocks {
                expected_layout: layout.clone(),
                column,
                loss,
            };
            query_shard(&self.worker.cluster, request).await?;
        }
        let first = BlockAddress {
            segment,
            column,
            block: blocks.start,
        };
        let run_offset = u64::from(blocks.start) * BLOCK_PAYLOAD_BYTES as u64;
        let extract_fragment = |fragment: Fragment| {
            let skip_bytes = (fragment.get_column_offset() - run_offset) as usize;
            let length_bytes = fragment.extent.length_bytes as usize;
            let mut payload = Vec::with_capacity(length_bytes);
            extract_payload(first, &data, skip_bytes, length_bytes, &mut payload).map_err(
                |error| Error::Unavailable {
                    reason: error.to_string(),
                },
            )?;
            Ok((fragment, payload.into()))
        };
        fragments.into_iter().map(extract_fragment).collect()
    }

    async fn write_stripe(
        &self,
        stream: Stream,
        pieces: Vec<Piece>,
    ) -> Result<Vec<(Fragment, WrittenPiece)>> {
        let (sources, buffers): (Vec<_>, _) = pieces
            .into_iter()
            .map(|piece| (piece.source, piece.data))
            .unzip();
        let write = self
            .writer
            .write_pieces(self.shard, stream, self.class, buffers);
        let written = run_with_timeout(STEP_TIMEOUT, "a stripe write", write).await?;
        let pairs = sources.into_iter().zip(written);
        Ok(pairs
            .filter_map(|(source, piece)| Some((source?, piece)))
            .collect())
    }
}

fn sum_extent_bytes(extents: &[(InodeId, Extent)]) -> usize {
    (extents
        .iter()
        .map(|(_, extent)| extent.length_bytes as usize))
    .sum()
}

/// Returns the readable and the lost parts of `fragments`, which lie in `column`.
fn split_fragments(
    fragments: Vec<Fragment>,
    column: u8,
    loss: &ColumnLoss,
) -> (Vec<Fragment>, Vec<(InodeId, Extent)>) {
    let (mut readable, mut lost) = (Vec::new(), Vec::new());
    for Fragment { inode, extent } in fragments {
        let clip_fragment = |range| {
            extent
                .clip_to_range(range)
                .map(|extent| Fragment { inode, extent })
        };
        let mut start = 0;
        for part in loss.clip_extent(column, extent) {
            readable.extend(clip_fragment(start..part.file_offset));
            lost.push((inode, part));
            start = part.end_offset();
        }
        readable.extend(clip_fragment(start..u64::MAX));
    }
    (readable, lost)
}
