//! One file's uncommitted writes, as a queue of chunks in issue order. It does no I/O.

pub(super) mod charges;
mod leased_ranges;
pub(super) mod stores;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rangemap::RangeSet;
use shinglefs_protocol::file::{FileUpdate, Precondition, Timestamp};
use shinglefs_protocol::segment::{Extent, Lifetime, SegmentLease};
use shinglefs_protocol::{Error, InodeId, SegmentId, SessionId};
use shinglefs_segment::WrittenPiece;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::copied_writes::CopiedWrites;
use super::dropped_writes::DroppedWrites;
use super::leases::FileLeases;
use super::local_versions::LocalVersions;
use super::records::WriteRecord;
use super::refused_stores::RefusedStores;
use super::{LockRequirement, PendingWrites, WritePosition};
use stores::{MergeState, Stores};

/// Returns the size up to which consecutive writes are copied into one chunk.
pub(super) fn get_coalescing_limit(chunk_bytes: usize) -> usize {
    chunk_bytes.min(64 * 1024)
}

/// Consecutive bytes that commit together, so an appended record is never split.
struct Chunk<Data = Bytes> {
    position: WritePosition,
    data: Data,
    time: Timestamp,
    permit: OwnedSemaphorePermit,
    written: Option<WrittenPiece>,
    /// Set if the bytes are mapped pages.
    stores: Option<Box<Stores>>,
    /// Whether `time` is an explicit modification time.
    is_time_explicit: bool,
}

#[derive(Default)]
pub(super) struct FileState {
    /// Open buffers, chunks in batches, and commits that refer to this file.
    pub(super) reference_count: usize,
    pub(super) lifetime: Lifetime,
    /// Whether a caller without `CAP_FSETID` has written since the file was last clean.
    has_unprivileged_write: bool,
    pub(super) required_session: Option<SessionId>,
    /// By the address of their set of locks.
    pub(super) required_locks: BTreeMap<usize, LockRequirement>,
    pub(super) leases: Option<Box<FileLeases>>,
    /// The truncations in progress, during which the kernel writes back no page.
    pub(super) truncation_count: usize,
    pub(super) commit_count: u64,
    /// The file's size after this mount's latest commit.
    pub(super) committed_size_bytes: u64,
    pub(super) local_versions: LocalVersions,
    /// The latest data version that this mount has received.
    pub(super) known_version: u64,
    /// The data version after the latest truncation or `fallocate` by this mount.
    pub(super) removal_version: u64,
    pub(super) dropped_writes: DroppedWrites,
    pub(super) refused_stores: RefusedStores,
    pub(super) copied_writes: CopiedWrites,
    pub(super) record: WriteRecord,
    charges: charges::Charges,
    /// The sequence number of the first chunk after the latest drop.
    rewrite_sequence: u64,
    /// The ranges of all drops. The kernel's pages and their bases may keep those bytes for any time.
    divergent_ranges: RangeSet<u64>,
    /// Notified after each commit or failure.
    pub(super) progressed: Arc<Notify>,
    chunks: VecDeque<Chunk>,
    /// The sequence number of `chunks[0]`. All lower ones are committed or dropped.
    first_sequence: u64,
    /// The newest chunk, while small writes can still extend it.
    tail: Option<Chunk<Vec<u8>>>,
    /// The chunks that are neither written nor being written.
    queued_sequences: BTreeSet<u64>,
    /// The size of those chunks and of `tail`.
    pub(super) queued_bytes: usize,
    /// When `queued_bytes` last became non-zero, or a stall ended since.
    pub(super) queued_since: Option<Instant>,
    /// Writes that wait for buffer space.
    stalled_write_count: usize,
    /// Bytes written since the last completed flush.
    pub(super) burst_bytes: usize,
    /// A flush waits for every chunk below this sequence number.
    flush_sequence: u64,
    /// The number of leading chunks whose commit is in flight.
    committing_count: usize,
    /// It stays set if those chunks are dropped, so that no later commit overtakes theirs.
    pub(super) is_commit_in_flight: bool,
    /// Another mount has set the modification time after the chunks below this sequence number.
    superseded_sequence: u64,
    end_offset: u64,
    appended_bytes: u64,
    /// The time of the latest buffered change.
    change_time: Timestamp,
    merge: MergeState,
}

impl FileState {
    pub(super) fn push_small_write(
        &mut self,
        position: WritePosition,
        data: &[u8],
        mut stores: Option<Stores>,
        time: Timestamp,
        mut permit: OwnedSemaphorePermit,
        chunk_bytes: usize,
    ) {
        let head_bytes = count_head_bytes(position, chunk_bytes);
        if head_bytes < data.len() && stores.is_none() && self.burst_bytes >= chunk_bytes {
            let (head, rest) = data.split_at(head_bytes);
            let head_permit = permit
                .split(head_bytes.min(permit.num_permits()))
                .expect("the count is bounded");
            self.push_small_write(position, head, None, time, head_permit, chunk_bytes);
            self.close_tail();
            let position = advance_position(position, head_bytes);
            return self.push_small_write(position, rest, None, time, permit, chunk_bytes);
        }
        let end_offset = self.end_offset;
        self.record_write(position, data.len(), time);
        if let Some(stores) = &mut stores {
            self.force_merge_after_drop(stores);
            self.merge.has_had_stores = true;
            // A page does not extend a file that has been truncated.
            self.end_offset = end_offset;
        }
        let get_version = |stores: &Stores| (stores.data_version, stores.preconditions.is_some());
        match &mut self.tail {
            Some(tail)
                if advance_position(tail.position, tail.data.len()) == position
                    && tail.stores.as_deref().map(get_version)
                        == stores.as_ref().map(get_version)
                    && tail.data.len() + data.len() <= get_coalescing_limit(chunk_bytes) =>
            {
                tail.data.extend_from_slice(data);
                tail.time = time;
                tail.permit.merge(permit);
                if let Some((earlier, later)) = tail.stores.as_mut().zip(stores) {
                    earlier.parts.extend(later.parts);
                    earlier.stored_ranges.extend(later.stored_ranges);
                }
            }
            _ => {
                self.close_tail();
                self.tail = Some(Chunk {
                    position,
                    data: data.to_vec(),
                    time,
                    permit,
                    written: None,
                    stores: stores.map(Box::new),
                    is_time_explicit: false,
                });
            }
        }
    }

    /// A commit of whole pages would include their dropped bytes, whereas a merge commits only the bytes that
    /// differ from the bases. So such `stores` get a precondition that no file meets.
    fn force_merge_after_drop(&self, stores: &mut Stores) {
        if (stores.parts.iter()).any(|part| self.divergent_ranges.overlaps(&part.range)) {
            stores.preconditions = Some(vec![Precondition::DataVersion(u64::MAX)]);
        }
    }

    pub(super) fn push_large_write(
        &mut self,
        position: WritePosition,
        data: Bytes,
        time: Timestamp,
        mut permit: OwnedSemaphorePermit,
        chunk_bytes: usize,
    ) {
        let head_bytes = match self.burst_bytes >= chunk_bytes {
            true => count_head_bytes(position, chunk_bytes).min(data.len()),
            false => 0,
        };
        self.record_write(position, data.len(), time);
        self.close_tail();
        let rest = split_write(
            advance_position(position, head_bytes),
            data.slice(head_bytes..),
            chunk_bytes,
        );
        let mut chunks = split_write(position, data.slice(..head_bytes), chunk_bytes)
            .chain(rest)
            .peekable();
        while let Some((position, data)) = chunks.next() {
            let remaining_bytes = permit.num_permits();
            let charge_bytes = match chunks.peek() {
                Some(_) => data.len().min(remaining_bytes),
                None => remaining_bytes,
            };
            self.push_chunk(Chunk {
                position,
                data,
                time,
                permit: permit.split(charge_bytes).expect("the count is bounded"),
                written: None,
                stores: None,
                is_time_explicit: false,
            });
        }
    }

    /// Call it before a write is pushed.
    pub(super) fn record_privilege(&mut self, is_unprivileged: bool) {
        self.has_unprivileged_write =
            is_unprivileged || self.has_unprivileged_write && !self.is_clean();
    }

    fn record_write(&mut self, position: WritePosition, length_bytes: usize, time: Timestamp) {
        self.record.add_write(position, length_bytes as u64);
        self.change_time = time;
        match position.get_offset() {
            Some(offset) => self.end_offset = self.end_offset.max(offset + length_bytes as u64),
            None => self.appended_bytes += length_bytes as u64,
        }
        self.queued_bytes += length_bytes;
        self.queued_since.get_or_insert_with(Instant::now);
        self.burst_bytes += length_bytes;
    }

    pub(super) fn close_tail(&mut self) {
        if let Some(Chunk {
            position,
            data,
            time,
            permit,
            written,
            stores,
            is_time_explicit,
        }) = self.tail.take()
        {
            self.push_chunk(Chunk {
                position,
                data: data.into(),
                time,
                permit,
                written,
                stores,
                is_time_explicit,
            });
        }
    }

    fn push_chunk(&mut self, chunk: Chunk) {
        self.queued_sequences
            .insert(self.first_sequence + self.chunks.len() as u64);
        self.chunks.push_back(chunk);
    }

    pub(super) fn begin_stall(&mut self) {
        self.stalled_write_count += 1;
    }

    pub(super) fn end_stall(&mut self) {
        self.stalled_write_count -= 1;
        // The delay of a waiting flush counts from `queued_since`, and must not start again.
        if !self.has_queued_flush() {
            self.queued_since = self.queued_since.map(|_| Instant::now());
        }
    }

    /// Returns how long bytes have been queued while the application could have added more. During
    /// an outage, the start of a large file must not pass for a small file, whose stream is paced.
    pub(super) fn get_queue_time(&self, now: Instant) -> Option<Duration> {
        self.queued_since
            .map(|time| match self.stalled_write_count {
                0 => now - time,
                _ => Duration::ZERO,
            })
    }

    pub(super) fn is_clean(&self) -> bool {
        self.chunks.is_empty() && self.tail.is_none()
    }

    pub(super) fn get_pending(&self) -> Option<PendingWrites> {
        let modification_time = (self.tail.as_ref().map(|tail| tail.time))
            .or(self.chunks.back().map(|chunk| chunk.time))?;
        Some(PendingWrites {
            end_offset: self.end_offset,
            appended_bytes: self.appended_bytes,
            modification_time,
            change_time: self.change_time,
        })
    }

    pub(super) fn read_pending(&self, range: Range<u64>) -> Option<Vec<(u64, Bytes)>> {
        let find_overlap = |position: WritePosition, length_bytes: usize| {
            let offset = position.get_offset()?;
            let (start, end) = (
                offset.max(range.start),
                (offset + length_bytes as u64).min(range.end),
            );
            (start < end).then(|| (start, (start - offset) as usize..(end - offset) as usize))
        };
        let chunks = self.chunks.iter().filter_map(|chunk| {
            let (offset, overlap) = find_overlap(chunk.position, chunk.data.len())?;
            Some((offset, chunk.data.slice(overlap)))
        });
        let tail = self.tail.iter().filter_map(|tail| {
            find_overlap(tail.position, tail.data.len())
                .map(|(offset, overlap)| (offset, Bytes::copy_from_slice(&tail.data[overlap])))
        });
        (self.appended_bytes == 0).then(|| chunks.chain(tail).collect())
    }

    /// Does nothing if the last commit has already been sent.
    pub(super) fn set_change_time(&mut self, time: Timestamp) {
        if self.tail.is_some() || self.chunks.len() > self.committing_count {
            self.change_time = time;
        }
    }

    /// Makes the last commit set `time`. Returns `false` if that commit has already been sent.
    pub(super) fn set_modification_time(&mut self, time: Timestamp) -> bool {
        self.close_tail();
        let last_chunk = self.chunks.range_mut(self.committing_count..).next_back();
        (last_chunk.map(|chunk| (chunk.time, chunk.is_time_explicit) = (time, true))).is_some()
    }

    /// Returns the sequence number to pass to [`Self::poll_flush`].
    pub(super) fn begin_flush(&mut self) -> u64 {
        self.close_tail();
        self.flush_sequence = self.first_sequence + self.chunks.len() as u64;
        self.flush_sequence
    }

    pub(super) fn poll_flush(&mut self, sequence: u64) -> Option<()> {
        (self.first_sequence >= sequence).then(|| self.burst_bytes = self.queued_bytes)
    }

    /// Whether the chunk `sequence` is neither committed nor dropped.
    pub(super) fn has_chunk(&self, sequence: u64) -> bool {
        sequence >= self.first_sequence
    }

    pub(super) fn first_sequence(&self) -> u64 {
        self.first_sequence
    }

    /// Returns the sequence number after that of each buffered write.
    pub(super) fn get_end_sequence(&self) -> u64 {
        self.first_sequence + self.chunks.len() as u64 + u64::from(self.tail.is_some())
    }

    pub(super) fn has_committing_chunks(&self) -> bool {
        self.committing_count > 0
    }

    /// Whether a flush waits for a chunk that is still queued.
    pub(super) fn has_queued_flush(&self) -> bool {
        self.queued_sequences
            .first()
            .is_some_and(|sequence| *sequence < self.flush_sequence)
    }

    /// Dequeues the oldest queued chunk if it has at most `max_bytes`.
    pub(super) fn take_queued_chunk(&mut self, max_bytes: usize) -> Option<(u64, Bytes)> {
        if self.queued_sequences.is_empty() {
            self.close_tail();
        }
        let sequence = *self.queued_sequences.first()?;
        let data = &self.chunks[(sequence - self.first_sequence) as usize].data;
        (data.len() <= max_bytes).then(|| {
            self.queued_sequences.pop_first();
            self.queued_bytes -= data.len();
            self.queued_since.take_if(|_| self.queued_bytes == 0);
            (sequence, data.clone())
        })
    }

    pub(super) fn mark_written(&mut self, sequence: u64, written: WrittenPiece) {
        self.chunks[(sequence - self.first_sequence) as usize].written = Some(written);
    }

    /// Adds the leading durable chunks to a commit, up to about `*extent_allowance` extents.
    /// Returns whether it added any; the caller then calls `finish_commit`, `retry_commit` or `fail`.
    pub(super) fn begin_commit(
        &mut self,
        inode: InodeId,
        updates: &mut Vec<FileUpdate>,
        leases: &mut BTreeSet<SegmentLease>,
        extent_allowance: &mut usize,
    ) -> bool {
        if self.is_commit_in_flight
            || self.has_committing_chunks()
            || self.has_expired_leases()
            || !self.confirm_required_locks()
        {
            return false;
        }
        if let Some(session) = self.required_session
            && self
                .list_durable_chunks()
                .any(|(_, written)| !written.is_leased_to(session))
        {
            self.fail_writes(Error::SessionExpired { session });
        }
        let mut chunk_count = 0;
        let max_count = self.count_compatible_chunks();
        for (chunk, written) in self.list_durable_chunks().take(max_count) {
            let is_append = chunk.position == WritePosition::Append;
            // With one update for each file, a conflict leaves none of its chunks committed.
            let is_other_kind =
                |last: &FileUpdate| last.inode == inode && last.is_append != is_append;
            if *extent_allowance == 0 || updates.last().is_some_and(is_other_kind) {
                break;
            }
            let extents = written.to_extents(chunk.position.get_offset().unwrap_or(0));
            if chunk_count == 0 {
                updates.push(FileUpdate {
                    inode,
                    is_append,
                    is_privilege_cleared: self.has_unprivileged_write,
                    change_time: Some(self.change_time),
                    ..FileUpdate::default()
                });
            }
            let update = updates.last_mut().expect("an update was pushed");
            update.modification_time = chunk.time;
            update.is_time_implicit = !chunk.is_time_explicit;
            update.is_time_superseded =
                self.first_sequence + (chunk_count as u64) < self.superseded_sequence;
            if let Some(stores) = &chunk.stores {
                update.preconditions.extend(self.list_preconditions(stores));
                update.stored_ranges.extend(stores.list_stored_ranges());
                *extent_allowance = extent_allowance.saturating_sub(stores.stored_ranges.len() / 2);
            }
            let append_offset = update.extents.last().map_or(0, Extent::end_offset);
            for mut extent in chunk.clip_extents(extents) {
                if is_append {
                    extent.file_offset += append_offset;
                }
                if let Some(last) = update.extents.last_mut()
                    && let Some(merged) = last.merge_adjacent(&extent)
                {
                    *last = merged;
                } else {
                    update.extents.push(extent);
                    *extent_allowance = extent_allowance.saturating_sub(1);
                }
            }
            leases.extend(written.list_leases());
            chunk_count += 1;
        }
        self.committing_count = chunk_count;
        self.is_commit_in_flight = chunk_count > 0;
        self.is_commit_in_flight
    }

    fn list_durable_chunks(&self) -> impl Iterator<Item = (&Chunk, &WrittenPiece)> {
        self.chunks
            .iter()
            .map_while(|chunk| Some((chunk, chunk.written.as_ref()?)))
    }

    /// `size_bytes` is the file's size after the commit.
    pub(super) fn finish_commit(&mut self, size_bytes: u64) {
        self.progressed.notify_waiters();
        if self.merge.is_conflicting {
            return;
        }
        self.committed_size_bytes = size_bytes;
        let mut append_offset = size_bytes;
        let chunks = self.chunks.drain(..self.committing_count);
        for (sequence, chunk) in (self.first_sequence..).zip(chunks) {
            let length_bytes = chunk.data.len() as u64;
            let offset = chunk.position.get_offset().unwrap_or_else(|| {
                self.appended_bytes -= length_bytes;
                append_offset = append_offset.saturating_sub(length_bytes);
                append_offset
            });
            if self.dropped_writes.is_incomplete() && sequence >= self.rewrite_sequence {
                let mut record_write = |range| self.dropped_writes.record_write(range);
                match chunk.stores {
                    Some(stores) => stores.list_ranges().for_each(record_write),
                    None => record_write(offset..offset + length_bytes),
                }
            }
        }
        self.first_sequence += std::mem::take(&mut self.committing_count) as u64;
        self.commit_count += 1;
        let writes = self.list_ranges().filter(|(_, stores)| stores.is_none());
        self.end_offset = writes.map(|(range, _)| range.end).max().unwrap_or(0);
    }

    /// Queues the chunks in `lost_segments` for another write.
    pub(super) fn retry_commit(&mut self, lost_segments: &[SegmentId]) {
        self.committing_count = 0;
        for index in 0..self.chunks.len() {
            let is_lost = (self.chunks[index].written.iter())
                .flat_map(WrittenPiece::list_leases)
                .any(|lease| lost_segments.contains(&lease.segment));
            if is_lost {
                self.requeue_chunk(index);
            }
        }
    }

    fn requeue_chunk(&mut self, index: usize) {
        let (chunk, sequence) = (&mut self.chunks[index], self.first_sequence + index as u64);
        chunk.written = None;
        self.queued_sequences.insert(sequence);
        self.queued_bytes += chunk.data.len();
        self.queued_since.get_or_insert_with(Instant::now);
        // Later chunks cannot commit before this one, so it must not wait for a full stripe.
        self.flush_sequence = self.flush_sequence.max(sequence + 1);
    }

    /// Drops every buffered byte, and records that.
    pub(super) fn fail_writes(&mut self, error: Error) {
        let (writes, mut ranges) = self.take_writes(&error);
        ranges.extend(writes.iter().map(Chunk::get_range));
        if !ranges.is_empty() {
            self.record_drop(ranges, error);
        }
    }

    /// Empties the buffer after `error`. Returns the chunks of writes, and the ranges of dropped stores.
    fn take_writes(&mut self, error: &Error) -> (Vec<Chunk>, Vec<Range<u64>>) {
        self.close_tail();
        let ranges = self.keep_refused_stores(error);
        let mut chunks = Vec::from(std::mem::take(&mut self.chunks));
        self.first_sequence += chunks.len() as u64;
        chunks.retain(|chunk| chunk.stores.is_none());
        self.commit_count += 1;
        self.queued_sequences.clear();
        (self.queued_bytes, self.queued_since, self.burst_bytes) = (0, None, 0);
        (self.committing_count, self.merge.is_conflicting) = (0, false);
        self.dropped_writes.add_appended_bytes(self.appended_bytes);
        (self.end_offset, self.appended_bytes) = (0, 0);
        self.progressed.notify_waiters();
        (chunks, ranges)
    }

    /// An empty range stands for an append.
    pub(super) fn record_drop(&mut self, ranges: Vec<Range<u64>>, error: Error) {
        self.close_tail();
        self.rewrite_sequence = self.first_sequence + self.chunks.len() as u64;
        let data_version = self.local_versions.advance_version(self.known_version);
        self.record_dependent_drop();
        (self.divergent_ranges).extend(ranges.iter().filter(|range| !range.is_empty()).cloned());
        self.dropped_writes.add_ranges(ranges, error, data_version);
    }
}

/// Returns the bytes up to the next multiple of `chunk_bytes`. The chunks of a bulk file end there, so
/// that they fill its stripes without padding, whatever the sizes of its writes.
fn count_head_bytes(position: WritePosition, chunk_bytes: usize) -> usize {
    (position.get_offset()).map_or(usize::MAX, |offset| {
        chunk_bytes - (offset % chunk_bytes as u64) as usize
    })
}

/// Cuts a write into chunks of up to `chunk_bytes`. An append stays whole.
pub(super) fn split_write(
    position: WritePosition,
    data: Bytes,
    chunk_bytes: usize,
) -> impl Iterator<Item = (WritePosition, Bytes)> {
    let step_bytes = match position {
        WritePosition::At(_) => chunk_bytes,
        WritePosition::Append => usize::MAX,
    };
    (0..data.len()).step_by(step_bytes).map(move |start| {
        let end = data.len().min(start + step_bytes);
        (advance_position(position, start), data.slice(start..end))
    })
}

fn advance_position(position: WritePosition, length_bytes: usize) -> WritePosition {
    match position {
        WritePosition::At(offset) => WritePosition::At(offset + length_bytes as u64),
        WritePosition::Append => WritePosition::Append,
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::FileError;
    use tokio::sync::Semaphore;

    use super::*;

    const CHUNK_BYTES: usize = 4;

    fn write_bytes(
        file: &mut FileState,
        budget: &Arc<Semaphore>,
        position: WritePosition,
        data: &'static [u8],
    ) {
        let permit = budget
            .clone()
            .try_acquire_many_owned(data.len() as u32)
            .unwrap();
        if data.len() < CHUNK_BYTES {
            file.push_small_write(
                position,
                data,
                None,
                Timestamp::default(),
                permit,
                CHUNK_BYTES,
            );
        } else {
            file.push_large_write(
                position,
                data.into(),
                Timestamp::default(),
                permit,
                CHUNK_BYTES,
            );
        }
    }

    fn take_chunks(file: &mut FileState) -> Vec<Bytes> {
        std::iter::from_fn(|| file.take_queued_chunk(usize::MAX))
            .map(|(_, data)| data)
            .collect()
    }

    #[test]
    fn writes_are_coalesced_and_split_but_appends_stay_whole() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        write_bytes(&mut file, &budget, WritePosition::At(0), b"a");
        write_bytes(&mut file, &budget, WritePosition::At(1), b"b");
        write_bytes(&mut file, &budget, WritePosition::At(2), b"cdefgh");
        write_bytes(&mut file, &budget, WritePosition::Append, b"record");
        assert_eq!(take_chunks(&mut file), ["ab", "cdef", "gh", "record"]);
        assert_eq!((file.queued_bytes, file.queued_since), (0, None));
    }

    #[tokio::test(start_paused = true)]
    async fn queue_time_excludes_stalls() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        let second = Duration::from_secs(1);
        write_bytes(&mut file, &budget, WritePosition::At(0), b"a");
        file.begin_stall();
        tokio::time::advance(5 * second).await;
        assert_eq!(file.get_queue_time(Instant::now()), Some(Duration::ZERO));
        file.end_stall();
        assert_eq!(file.get_queue_time(Instant::now() + second), Some(second));
    }

    #[tokio::test(start_paused = true)]
    async fn stall_does_not_extend_the_delay_of_a_waiting_flush() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        write_bytes(&mut file, &budget, WritePosition::At(0), b"a");
        let queue_time = Instant::now();
        file.begin_flush();
        file.begin_stall();
        tokio::time::advance(Duration::from_millis(400)).await;
        file.end_stall();
        assert_eq!(file.queued_since, Some(queue_time));
    }

    #[test]
    fn failure_keeps_the_count_of_stalled_writes() {
        let mut file = FileState::default();
        file.begin_stall();
        file.fail_writes(FileError::NoSpace.into());
        file.end_stall();
        assert_eq!(file.stalled_write_count, 0);
    }

    #[test]
    fn read_pending_returns_overlaps_in_issue_order() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        write_bytes(&mut file, &budget, WritePosition::At(0), b"abcd");
        write_bytes(&mut file, &budget, WritePosition::At(1), b"XY");
        assert_eq!(
            file.read_pending(2..9),
            Some(vec![(2, "cd".into()), (2, "Y".into())])
        );
        write_bytes(&mut file, &budget, WritePosition::Append, b"e");
        assert_eq!(file.read_pending(0..9), None);
    }

    #[test]
    fn modification_time_is_set_only_on_unsent_chunk() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        let time = Timestamp {
            seconds: 9,
            nanoseconds: 0,
        };
        assert!(!file.set_modification_time(time));
        write_bytes(&mut file, &budget, WritePosition::At(0), b"a");
        assert!(file.set_modification_time(time));
        assert_eq!(file.get_pending().unwrap().modification_time, time);
        file.committing_count = 1;
        assert!(!file.set_modification_time(Timestamp::default()));
    }

    #[test]
    fn failure_releases_budget_and_fails_earlier_handles() {
        let (mut file, budget) = (FileState::default(), Arc::new(Semaphore::new(100)));
        write_bytes(&mut file, &budget, WritePosition::At(0), b"abcdefghi");
        file.fail_writes(FileError::NoSpace.into());
        assert_eq!(budget.available_permits(), 100);
        let sequence = file.begin_flush();
        assert_eq!(file.poll_flush(sequence), Some(()));
        let result = file.dropped_writes.check_handle(0);
        assert_eq!(result, Err(FileError::NoSpace.into()));
    }
}
