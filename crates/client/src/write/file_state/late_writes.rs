//! Orders buffered writes among the changes that other mounts have committed to their ranges.
//!
//! A chunk commits only if no other mount has changed its range since the version at its issue.
//! Otherwise each such change has one of three results:
//!
//! - If it precedes the write, or the two calls were concurrent, the write replaces it.
//! - If it follows a write of less than [`MAX_COMMIT_DELAY`] ago and determines each byte of its range, it
//!   replaces the write. Another write does so at any age, if this mount has stayed connected to the shard
//!   and the write has not been refused.
//! - In any other case, including doubt about the order, it stays, and the file's writes are dropped.
//!
//! Mapped pages are merged instead, unless they are late and a truncation may follow them.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use shinglefs_environment::Environment;
use shinglefs_protocol::data_changes::{
    APPEND_RANGE, DataChange, DataChangeKind, DataChanges, ListDataChanges,
};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::{FileError, InodeId, Result};
use shinglefs_session::{ReportedClock, Sessions};
use tokio::time::Instant;

use super::{Chunk, FileState};
use crate::PAGE_BYTES;

/// Exceeds the time in the queue, and an ordinary commit after it.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(5);
/// It doubles with each repetition of a query for changes.
const INITIAL_MAX_REPLY_DELAY: Duration = Duration::from_millis(20);
/// Consecutive writes share a time within this fraction of the period of their commit's writes.
const TIME_RESOLUTION_DIVISOR: u32 = 256;

/// The position of a chunk among the changes of its file.
#[derive(Clone)]
pub(crate) struct WriteOrder {
    /// The chunk is ordered with respect to each change up to this version.
    pub(super) data_version: u64,
    first_write_time: Instant,
    pub(super) last_write_time: Instant,
    pub(super) last_wall_time: Timestamp,
    /// For each write but the last: the chunk's length after it, its time and its wall time.
    earlier_writes: Vec<(usize, Instant, Timestamp)>,
    /// Later changes have replaced these bytes, or a partial commit has mapped them.
    /// The offsets of an append start at 0.
    replaced_ranges: RangeSet<u64>,
    /// Those of them that a truncation has removed. Unlike a hole, it also undoes their effect on the size.
    truncated_ranges: RangeSet<u64>,
}

impl WriteOrder {
    pub(crate) fn new(data_version: u64, wall_time: Timestamp) -> Self {
        let now = Instant::now();
        Self {
            data_version,
            first_write_time: now,
            last_write_time: now,
            last_wall_time: wall_time,
            earlier_writes: Vec::new(),
            replaced_ranges: RangeSet::new(),
            truncated_ranges: RangeSet::new(),
        }
    }

    /// Records a write at `wall_time` that extends a chunk of `length_bytes`.
    pub(super) fn add_write(&mut self, length_bytes: usize, wall_time: Timestamp) {
        let time = std::mem::replace(&mut self.last_write_time, Instant::now());
        let wall_time = std::mem::replace(&mut self.last_wall_time, wall_time);
        self.earlier_writes.push((length_bytes, time, wall_time));
    }

    /// Returns `earlier_writes`, and the same for the last write of a chunk of `length_bytes`.
    fn list_writes(
        &self,
        length_bytes: usize,
    ) -> impl DoubleEndedIterator<Item = (usize, Instant, Timestamp)> {
        let last_write = (length_bytes, self.last_write_time, self.last_wall_time);
        self.earlier_writes.iter().copied().chain([last_write])
    }

    /// Omits `range`, which a partial commit has mapped, from reads and later commits.
    pub(super) fn omit_committed_range(&mut self, range: Range<u64>) {
        self.replaced_ranges.insert(range);
    }

    /// Returns the parts of `range` that no later change has replaced.
    pub(super) fn list_kept_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.replaced_ranges.gaps(range).collect()
    }

    /// Returns the parts of the chunk's `extents` that no later change has replaced.
    pub(super) fn clip_extents(&self, extents: Vec<Extent>) -> Vec<Extent> {
        if self.replaced_ranges.is_empty() {
            return extents;
        }
        let gaps = self.replaced_ranges.gaps(&(0..u64::MAX));
        let clip_to_gap = |gap: Range<u64>| {
            (extents.iter()).filter_map(move |extent| extent.clip_to_range(gap.clone()))
        };
        gaps.flat_map(clip_to_gap).collect()
    }
}

/// Of mapped pages, only those count that `range` covers. In any other, the stores may lie beside it.
fn is_overlapping(change: &DataChange, range: &Range<u64>) -> bool {
    let unit_bytes = match change.kind {
        DataChangeKind::MappedPages => PAGE_BYTES as u64,
        DataChangeKind::Stores { max_gap_bytes } => {
            let start = range.start.max(change.range.start);
            return range.end.min(change.range.end).saturating_sub(start) > max_gap_bytes;
        }
        _ => 1,
    };
    let start = match range.start > change.range.start {
        true => (range.start.checked_next_multiple_of(unit_bytes)).unwrap_or(u64::MAX),
        false => change.range.start,
    };
    let end = match range.end < change.range.end {
        true => range.end - range.end % unit_bytes,
        false => change.range.end,
    };
    start < end
}

/// Another mount's change, with its time on this mount's clock.
pub(crate) struct DatedChange<'a> {
    pub change: &'a DataChange,
    /// It was applied at or after this time. `None` unless the present leader has applied it.
    min_time: Option<Instant>,
    /// It consists of writes that were accepted at or after this time.
    min_write_time: Option<Instant>,
    /// It was proposed at or before this time. `None` if that precedes the start of the clock.
    max_time: Option<Instant>,
    resume_time: Option<Instant>,
    /// That of the time in a [`DataChangeKind::Write`].
    clock: ReportedClock,
}

impl DatedChange<'_> {
    /// A suspend of this host after `time` hides the order.
    pub fn may_follow(&self, time: Instant) -> bool {
        self.max_time.max(self.resume_time) >= Some(time)
    }

    /// Returns `min_write_time`, unless a write of `order` lies between that time and the proposal.
    fn find_separating_time(&self, order: &WriteOrder) -> Option<Instant> {
        self.min_write_time.filter(|&min_time| {
            (order.list_writes(0)).all(|(_, time, _)| (time < min_time) == self.may_follow(time))
        })
    }
}

/// The reply to a query for changes, which the leader has computed between two times.
pub(crate) struct ChangeReport {
    reply: DataChanges,
    request_time: Instant,
    reply_time: Instant,
    clock: ReportedClock,
}

impl ChangeReport {
    /// Lists the other mounts' changes after `data_version`. The delay of a reply is the error of its
    /// times, so a slow query is repeated.
    pub async fn fetch(sessions: &Sessions, inode: InodeId, data_version: u64) -> Result<Self> {
        let request = ListDataChanges {
            inode,
            data_version,
            mount_id: sessions.mount_id(),
        };
        let mut max_delay = INITIAL_MAX_REPLY_DELAY;
        loop {
            let request_time = Instant::now();
            let reply = sessions.cluster().call_shard(&request).await?;
            let reply_time = Instant::now();
            if reply_time - request_time <= max_delay {
                return Ok(Self {
                    reply,
                    request_time,
                    reply_time,
                    clock: sessions.get_reported_clock(inode.shard()),
                });
            }
            max_delay *= 2;
        }
    }

    pub fn date_changes(&self, sessions: &Sessions) -> Vec<DatedChange<'_>> {
        let shard = self.reply.attributes.inode.shard();
        let resume_time = sessions.cluster().environment().get_resume_time();
        let changes = self.reply.changes.iter().map(|change| {
            let is_exact = change.age < self.reply.leader_age
                && !matches!(change.kind, DataChangeKind::Unknown { .. });
            let mut max_time = self.reply_time.checked_sub(change.age);
            if !is_exact
                && let Some(time) = change.proposal_time
                && let Some(bound) = sessions.find_upper_bound(shard, time)
            {
                max_time = max_time.min(Some(bound));
            }
            DatedChange {
                change,
                min_time: self
                    .request_time
                    .checked_sub(change.age)
                    .filter(|_| is_exact),
                min_write_time: (change.min_write_time)
                    .filter(|_| !is_exact && matches!(change.kind, DataChangeKind::Write(_)))
                    .and_then(|time| sessions.find_lower_bound(shard, time)),
                max_time,
                resume_time,
                clock: self.clock,
            }
        });
        changes.collect()
    }
}

impl Chunk {
    /// Omits the bytes that `dated` has replaced. Returns `false` if the writer must get an error.
    fn order_with_change(&mut self, dated: &DatedChange, is_late: bool) -> bool {
        let (change, order, offset) = (dated.change, &mut self.order, self.position.get_offset());
        let range = offset.map_or(APPEND_RANGE, |start| start..start + self.data.len() as u64);
        let may_be_truncation = matches!(
            change.kind,
            DataChangeKind::Truncation
                | DataChangeKind::Unknown {
                    may_be_removal: true
                }
        );
        if !is_overlapping(change, &range)
            || change.data_version <= order.data_version
            || self.stores.is_some() && !(is_late && may_be_truncation)
            || !dated.may_follow(order.first_write_time)
        {
            return true;
        }
        let min_time = (dated.min_time).or_else(|| dated.find_separating_time(order));
        let Some(min_time) = min_time.filter(|_| !is_late) else {
            return false;
        };
        let is_followed = |&(_, time, wall_time): &(usize, Instant, Timestamp)| match change.kind {
            // A new leader may not know the difference between the two wall clocks yet.
            _ if dated.min_time.is_none() => time < min_time,
            // Both writes were buffered at once. So either order is valid, whatever the clocks say.
            DataChangeKind::Write(other_time)
                if other_time <= dated.clock.convert_time(wall_time, time) =>
            {
                false
            }
            _ => time < min_time,
        };
        let Some((length_bytes, ..)) = order.list_writes(self.data.len()).rfind(is_followed) else {
            return true;
        };
        let replaced = match offset {
            Some(offset) => change.range.start..change.range.end.min(offset + length_bytes as u64),
            None => 0..length_bytes as u64,
        };
        if replaced.is_empty() {
            return true;
        }
        if change.kind == DataChangeKind::MappedPages {
            // Those may repeat old bytes. Only a whole page is certain to have a store.
            let start = replaced.start.max(range.start);
            return (start + PAGE_BYTES as u64).next_multiple_of(PAGE_BYTES as u64) > replaced.end;
        }
        match change.kind {
            // A store can also have repeated the bytes beside its range.
            DataChangeKind::Stores { .. } => {
                return !is_overlapping(change, &(range.start..replaced.end));
            }
            DataChangeKind::Truncation | DataChangeKind::Extension => {
                order.truncated_ranges.insert(replaced.clone())
            }
            _ => {}
        }
        order.replaced_ranges.insert(replaced);
        true
    }

    /// Whether a forgotten write or write-back, whose range is unknown, may follow this write.
    fn may_precede_forgotten_write(&self, changes: &[DatedChange]) -> bool {
        changes.iter().any(|dated| {
            matches!(
                dated.change.kind,
                DataChangeKind::Unknown {
                    may_be_removal: false
                }
            ) && self.stores.is_none()
                && is_overlapping(dated.change, &self.get_range())
                && dated.change.data_version > self.order.data_version
                && dated.may_follow(self.order.first_write_time)
        })
    }

    /// Returns the size that the chunk gives its file although its commit omits the last byte, or 0.
    pub(super) fn get_min_size(&self) -> u64 {
        let (order, end_offset) = (&self.order, self.get_range().end);
        let is_omitted = |offset| {
            order.replaced_ranges.contains(&offset) && !order.truncated_ranges.contains(&offset)
        };
        match end_offset.checked_sub(1).is_some_and(is_omitted) {
            true => end_offset,
            false => 0,
        }
    }

    fn is_late(&self, environment: &Environment) -> bool {
        !environment.is_lease_valid(self.order.first_write_time, MAX_COMMIT_DELAY)
    }
}

impl FileState {
    /// Gives the newest chunk, which repeats refused stores, the `order` of their first attempt.
    pub(crate) fn backdate_tail(&mut self, order: WriteOrder) {
        if let Some(tail) = &mut self.tail {
            tail.order = WriteOrder {
                last_wall_time: tail.time,
                ..order
            };
        }
        self.close_tail();
    }

    /// Returns the version after which another mount's change may conflict with a committing chunk.
    pub(crate) fn get_base_version(&self) -> u64 {
        let chunks = self.chunks.range(..self.committing_count);
        let version = chunks.map(|chunk| chunk.order.data_version).min();
        (self.local_versions).advance_version(version.unwrap_or(self.known_version))
    }

    /// Returns the `write_times` of the update of the committing chunks.
    pub(super) fn list_write_times(&self, clock: ReportedClock) -> Vec<(Range<u64>, Timestamp)> {
        let mut group_time = self.chunks[0].order.first_write_time;
        let period = self.chunks[self.committing_count - 1].order.last_write_time - group_time;
        let resolution = period / TIME_RESOLUTION_DIVISOR;
        let mut write_times = Vec::<(Range<u64>, Timestamp)>::new();
        let mut start = 0;
        for chunk in self.chunks.range(..self.committing_count) {
            // A truncation can have removed the first bytes of an append.
            let (offset, removed_bytes) = match chunk.position.get_offset() {
                Some(offset) => (offset, 0),
                None => (
                    start,
                    chunk
                        .order
                        .replaced_ranges
                        .get(&0)
                        .map_or(0, |range| range.end),
                ),
            };
            start = offset;
            for (length_bytes, time, wall_time) in chunk.order.list_writes(chunk.data.len()) {
                let end = offset + (length_bytes as u64).saturating_sub(removed_bytes);
                match write_times.last_mut() {
                    Some((range, _)) if range.end == start && time - group_time <= resolution => {
                        range.end = end
                    }
                    _ => {
                        group_time = time;
                        write_times.push((start..end, clock.convert_time(wall_time, time)));
                    }
                }
                start = end;
            }
        }
        write_times
    }

    /// Whether another mount's change up to `data_version` may replace a buffered write in `range`.
    pub(crate) fn has_unordered_writes(&self, range: &Range<u64>, data_version: u64) -> bool {
        let orders = (self.chunks.iter().map(|chunk| &chunk.order))
            .chain(self.tail.iter().map(|tail| &tail.order));
        self.list_ranges()
            .zip(orders)
            .any(|((other, stores), order)| {
                stores.is_none()
                    && other.start < range.end
                    && range.start < other.end
                    && (self.local_versions.advance_version(order.data_version) < data_version
                        || order.replaced_ranges.overlaps(range))
            })
    }

    /// Whether the oldest chunk is older than [`MAX_COMMIT_DELAY`].
    pub(crate) fn is_late(&self, environment: &Environment) -> bool {
        (self.chunks.front()).is_some_and(|chunk| chunk.is_late(environment))
    }

    /// Whether the commit in flight may take effect twice. Its precondition protects later changes.
    pub(crate) fn is_commit_idempotent(&self) -> bool {
        (self.chunks.front()).is_some_and(|chunk| chunk.position.get_offset().is_some())
    }

    /// Whether the commit in flight omits bytes that this mount's readers may have seen.
    pub(crate) fn has_replaced_ranges(&self) -> bool {
        let mut chunks = self.chunks.range(..self.committing_count);
        chunks.any(|chunk| !chunk.order.replaced_ranges.is_empty())
    }

    /// Prepares the next commit after a conflict. `report` lists the changes after `base_version`.
    pub(crate) fn order_writes(
        &mut self,
        report: &ChangeReport,
        base_version: u64,
        sessions: &Sessions,
    ) {
        if !self.order_chunks(report, base_version, sessions) {
            return;
        }
        if self.begin_merge() {
            self.progressed.notify_waiters();
        } else {
            self.reservation_sequence = self.first_sequence + self.committing_count as u64;
            self.committing_count = 0;
        }
    }

    /// Applies `report` to the chunks. Returns `false` if it has dropped them for a conflict.
    ///
    /// It orders the queued chunks too. With the times of another report, a change could replace a later
    /// write after an earlier one has replaced that change.
    pub(super) fn order_chunks(
        &mut self,
        report: &ChangeReport,
        base_version: u64,
        sessions: &Sessions,
    ) -> bool {
        let (reply, changes) = (&report.reply, report.date_changes(sessions));
        let mut is_conflicting = false;
        self.close_tail();
        let are_stores_committing = self.committing_count > 0
            && (self.chunks.front()).is_some_and(|chunk| chunk.stores.is_some());
        for chunk in &mut self.chunks {
            if self
                .local_versions
                .advance_version(chunk.order.data_version)
                < base_version
                || chunk.order.first_write_time > report.request_time
            {
                continue;
            }
            // Stores conflict with a change anywhere in the file. The shard compares a queued write
            // with the extents at that write's own commit.
            if are_stores_committing && chunk.may_precede_forgotten_write(&changes) {
                continue;
            }
            let is_late = chunk.is_late(sessions.cluster().environment());
            // Such a mount has only waited for drives or space, so its writer has not been replaced.
            let is_stalled = sessions
                .is_connected_since(reply.attributes.inode.shard(), chunk.order.first_write_time);
            is_conflicting |= !changes.iter().all(|dated| {
                let is_write = matches!(dated.change.kind, DataChangeKind::Write(_));
                chunk.order_with_change(dated, is_late && !(is_stalled && is_write))
            });
            chunk.order.data_version = chunk.order.data_version.max(reply.attributes.data_version);
        }
        if is_conflicting {
            tracing::error!(inode = %reply.attributes.inode, "dropping late writes to a range that another mount has changed");
            let max_age = self.chunks[0].order.first_write_time.elapsed();
            self.fail_writes(FileError::WriteConflict.into());
            self.dropped_writes
                .remove_changed_ranges(&reply.changes, max_age);
        }
        !is_conflicting
    }
}
