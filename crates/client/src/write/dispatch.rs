//! Decides which queued chunks form the next stripe, and in which stream.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::cluster::{ClusterParameters, ClusterUsage};
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{InodeId, MAX_DATA_COLUMN_COUNT};
use tokio::time::Instant;

use super::bulk_order::BulkOrder;
use super::file_state::FileState;
use super::packing::plan_stripe;

/// Queued bytes are written after this long even if nobody flushes them.
pub(super) const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// A file that takes this many cells between two flushes is bulk data.
const BULK_CELL_COUNT: usize = 2;
/// A flush may interrupt a burst if it has at most this fraction of a cell, which takes half a seek.
const SMALL_WRITE_DIVISOR: usize = 8;
/// Further flushes wait for one of these stripes and then share the next one.
const MAX_PARTIAL_STRIPE_COUNT: usize = 2;
/// The same for large files: one stripe for each rank of a host.
const MAX_LARGE_PARTIAL_STRIPE_COUNT: usize = 8;
/// The longest that a flush waits for one more file to complete a dense 8+2 stripe.
const BATCH_DELAY: Duration = Duration::from_millis(100);
/// The longest that it waits in all, while files keep arriving and new data displaces garbage.
const CLEANING_BATCH_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY_CREDIT: u8 = 8;

/// Delays small flushes while that saves the cleaner work; see `journal/small-flush.md`.
#[derive(Default)]
pub(super) struct BatchDelay {
    max_duration: Duration,
    /// When the delay of a waiting flush ends.
    pub(super) deadline: Option<Instant>,
    /// Rises with each batch of several files that fills a cell, and falls with every other one.
    /// So a serial writer, or a slow stream of flushes, is not delayed.
    credit: u8,
    /// Whether the latest batch was a dense 8+2 stripe. A gap between files is then no reason to
    /// stop waiting for the next one.
    was_dense: bool,
}

impl BatchDelay {
    pub(super) fn record_usage(&mut self, usage: &ClusterUsage) {
        self.max_duration = if 2 * usage.available_bytes() >= usage.capacity_bytes {
            // Cleaning is cheap on a cluster that is half empty.
            Duration::ZERO
        } else if usage.writable_segment_count > 4 * usage.target_writable_segment_count {
            BATCH_DELAY
        } else {
            CLEANING_BATCH_DELAY
        };
    }

    /// Returns the files of a partial stripe in order, and whether to stage it. `None`: wait.
    fn select_files(
        &mut self,
        files: &BTreeMap<InodeId, FileState>,
        inodes: &[InodeId],
        is_stalled: bool,
        cell_bytes: usize,
    ) -> Option<(Vec<InodeId>, bool)> {
        let get_queue_time = |&inode| Some((files[&inode].queued_since?, inode));
        let mut waiting: Vec<_> = inodes.iter().filter_map(get_queue_time).collect();
        waiting.sort_unstable();
        let idle_deadline = waiting.last()?.0 + BATCH_DELAY;
        let get_deadline = |time: Instant| match self.was_dense {
            true => time + self.max_duration,
            false => idle_deadline.min(time + self.max_duration),
        };
        let sizes_bytes =
            Vec::from_iter(waiting.iter().map(|(_, inode)| files[inode].queued_bytes));
        let may_wait = self.credit > 0 && !is_stalled;
        let now = Instant::now();
        let required_count =
            waiting.partition_point(|&(time, _)| !may_wait || get_deadline(time) <= now);
        let plan = plan_stripe(&sizes_bytes, required_count, cell_bytes);
        let is_dense = plan.is_dense && !plan.is_staged;
        if required_count == 0 && !is_dense {
            let deadline = get_deadline(waiting[0].0);
            self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
            return None;
        }
        self.was_dense = is_dense;
        self.credit = if waiting.len() > 1 && sizes_bytes.iter().sum::<usize>() >= cell_bytes {
            MAX_DELAY_CREDIT.min(self.credit + 1)
        } else {
            self.credit.saturating_sub(1)
        };
        let inodes = plan.file_indexes.iter().map(|&index| waiting[index].1);
        Some((inodes.collect(), plan.is_staged))
    }
}

/// The chunks of one stripe.
pub(super) struct Batch {
    /// The stream of the files. A small batch is written to `Stream::Staging` instead.
    pub(super) queue: Stream,
    pub(super) stream: Stream,
    pub(super) class: IoClass,
    pub(super) is_partial: bool,
    pub(super) chunks: Vec<(InodeId, u64)>,
    pub(super) pieces: Vec<Bytes>,
}

/// Batches in flight, by `Batch::queue` and `Batch::is_partial`.
pub(super) type BatchCounts = BTreeMap<(Stream, bool), usize>;

fn select_queue(file: &FileState, parameters: &ClusterParameters) -> Stream {
    // A file that is flushed before any of it left in a stripe was no burst.
    let is_small_flush = file.has_queued_flush()
        && file.burst_bytes == file.queued_bytes
        && file.burst_bytes < parameters.max_stripe_payload_bytes();
    if file.burst_bytes >= BULK_CELL_COUNT * parameters.max_cell_payload_bytes() && !is_small_flush
    {
        Stream::Bulk(file.lifetime)
    } else {
        Stream::Packed(file.lifetime)
    }
}

/// Returns the queued bytes of `file` if it is bulk data, and otherwise 0.
pub(super) fn count_bulk_bytes(file: &FileState, parameters: &ClusterParameters) -> usize {
    match select_queue(file, parameters) {
        Stream::Bulk(_) => file.queued_bytes,
        _ => 0,
    }
}

/// Dequeues every batch that is due. `is_stalled` says that writes wait for buffer space.
pub(super) fn take_batches(
    files: &mut BTreeMap<InodeId, FileState>,
    dirty_inodes: impl Iterator<Item = InodeId>,
    batch_counts: &mut BatchCounts,
    delay: &mut BatchDelay,
    order: &mut BulkOrder,
    is_stalled: bool,
    parameters: &ClusterParameters,
) -> Vec<Batch> {
    let now = Instant::now();
    delay.deadline = None;
    // With a batch in flight, a commit will free buffer space without a short stripe.
    let is_starved = is_stalled && batch_counts.values().all(|count| *count == 0);
    let is_due = |file: &FileState| {
        file.has_queued_flush()
            || file
                .get_queue_time(now)
                .is_some_and(|time| is_starved || time >= MAX_QUEUE_TIME)
    };
    let mut queues: BTreeMap<Stream, Vec<InodeId>> = BTreeMap::new();
    let mut backlog_bytes = 0;
    for inode in dirty_inodes {
        let file = &files[&inode];
        backlog_bytes += file.burst_bytes;
        let queue = select_queue(file, parameters);
        // A small file that is still being written may yet become bulk data, or be completed.
        if file.queued_bytes > 0 && (matches!(queue, Stream::Bulk(_)) || is_due(file)) {
            queues.entry(queue).or_default().push(inode);
        }
    }

    order.retain_files(|inode| {
        (files.get(inode)).is_some_and(|file| count_bulk_bytes(file, parameters) > 0)
    });
    let stripe_bytes = parameters.max_stripe_payload_bytes();
    let mut batches = Vec::new();
    for (queue, mut inodes) in queues {
        let is_bulk = matches!(queue, Stream::Bulk(_));
        // Long runs of one file make fewer extents and larger reads.
        inodes.sort_by_cached_key(|&inode| {
            let (file, is_due) = (&files[&inode], is_due(&files[&inode]));
            let position =
                (is_bulk && is_due).then(|| order.record_due_file(inode, file.queued_bytes));
            (!is_due, position, Reverse(file.queued_bytes))
        });
        let cell_bytes = parameters.max_cell_payload_bytes();
        while !order.is_full(queue) {
            let queued_bytes: usize = inodes.iter().map(|inode| files[inode].queued_bytes).sum();
            let is_partial = queued_bytes < stripe_bytes;
            let file_count = inodes
                .iter()
                .filter(|inode| files[inode].queued_bytes > 0)
                .count();
            // Files of a cell or more gain nothing from sharing a stripe with later ones.
            let is_large = is_bulk || queued_bytes >= file_count * cell_bytes;
            let max_partial_count = if is_large {
                MAX_LARGE_PARTIAL_STRIPE_COUNT
            } else {
                MAX_PARTIAL_STRIPE_COUNT
            };
            let batch_count = batch_counts.entry((queue, is_partial)).or_default();
            if is_partial
                && (*batch_count >= max_partial_count
                    || !inodes.iter().any(|inode| is_due(&files[inode])))
            {
                break;
            }
            let selection = match is_partial && !is_large {
                true => delay.select_files(files, &inodes, is_stalled, cell_bytes),
                false => Some((inodes.clone(), false)),
            };
            let Some((selected_inodes, is_staged)) = selection else {
                break;
            };
            *batch_count += 1;
            let (stream, class) = match queue {
                _ if is_staged => (Stream::Staging, IoClass::Write),
                // Many files of a few cells make a burst too.
                Stream::Packed(lifetime) if is_large && 2 * backlog_bytes >= stripe_bytes => {
                    (Stream::Bulk(lifetime), IoClass::Bulk)
                }
                Stream::Bulk(_) => (queue, IoClass::Bulk),
                _ => (queue, IoClass::Write),
            };
            let mut batch = Batch {
                queue,
                stream,
                class,
                is_partial,
                chunks: Vec::new(),
                pieces: Vec::new(),
            };
            batch.add_chunks(files, &selected_inodes, stripe_bytes);
            if is_staged
                && batch.pieces.iter().map(Bytes::len).sum::<usize>()
                    <= cell_bytes / SMALL_WRITE_DIVISOR
            {
                batch.class = IoClass::SmallWrite;
            }
            if is_bulk {
                let chunks = batch.chunks.iter().zip(&batch.pieces);
                order.record_batch(queue, chunks.map(|(chunk, piece)| (chunk.0, piece.len())));
            }
            batches.push(batch);
        }
    }
    batches
}

impl Batch {
    /// Takes chunks up to `stripe_bytes`, and at least one.
    fn add_chunks(
        &mut self,
        files: &mut BTreeMap<InodeId, FileState>,
        inodes: &[InodeId],
        stripe_bytes: usize,
    ) {
        let mut length_bytes = 0;
        for &inode in inodes {
            // Only the remainders of writes would still fit, and each would cost its reader a seek.
            if matches!(self.stream, Stream::Bulk(_))
                && !self.is_partial
                && length_bytes > stripe_bytes - stripe_bytes / MAX_DATA_COLUMN_COUNT
            {
                break;
            }
            let file = files.get_mut(&inode).expect("a dirty file has a state");
            loop {
                let max_bytes = if length_bytes == 0 {
                    usize::MAX
                } else {
                    stripe_bytes.saturating_sub(length_bytes)
                };
                let Some((sequence, data)) = file.take_queued_chunk(max_bytes) else {
                    break;
                };
                length_bytes += data.len();
                self.chunks.push((inode, sequence));
                self.pieces.push(data);
            }
        }
    }
}
