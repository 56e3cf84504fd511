//! Orders buffered writes among the changes that other mounts have committed to their ranges.
//!
//! A chunk commits only if no other mount has changed its range since the version at its issue.
//! Otherwise the age of each such change decides:
//!
//! | The change | Within [`MAX_COMMIT_DELAY`] of the write | Later |
//! |---|---|---|
//! | Precedes the write | The write replaces it | The same |
//! | Follows the write | It replaces the write | The file's writes are dropped |
//! | May do either | The write replaces it | The file's writes are dropped |
//!
//! Mapped pages are merged instead, unless they are late and a truncation may follow them.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use shinglefs_environment::Environment;
use shinglefs_protocol::FileError;
use shinglefs_protocol::data_changes::{APPEND_RANGE, DataChange, DataChangeKind, DataChanges};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::Extent;
use tokio::time::Instant;

use super::FileState;
use crate::PAGE_BYTES;

/// Exceeds the time in the queue, and an ordinary commit after it.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(5);

/// The position of a chunk among the changes of its file.
#[derive(Clone)]
pub(crate) struct WriteOrder {
    /// The chunk is ordered with respect to each change up to this version.
    pub(super) data_version: u64,
    first_write_time: Instant,
    last_write_time: Instant,
    /// For each write but the last: the chunk's length after it, its time and its wall time.
    earlier_writes: Vec<(usize, Instant, Timestamp)>,
    /// Later changes have replaced these bytes.
    replaced_ranges: RangeSet<u64>,
}

impl WriteOrder {
    pub(crate) fn new(data_version: u64) -> Self {
        let now = Instant::now();
        Self {
            data_version,
            first_write_time: now,
            last_write_time: now,
            earlier_writes: Vec::new(),
            replaced_ranges: RangeSet::new(),
        }
    }

    /// Records a write that extends a chunk of `length_bytes` with the modification time `wall_time`.
    pub(super) fn add_write(&mut self, length_bytes: usize, wall_time: Timestamp) {
        let time = std::mem::replace(&mut self.last_write_time, Instant::now());
        self.earlier_writes.push((length_bytes, time, wall_time));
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

impl FileState {
    /// Gives the newest chunk, which repeats refused stores, the `order` of their first attempt.
    pub(crate) fn backdate_tail(&mut self, order: WriteOrder) {
        if let Some(tail) = &mut self.tail {
            tail.order = order;
        }
        self.close_tail();
    }

    /// Returns the version after which another mount's change may conflict with a committing chunk.
    pub(crate) fn get_base_version(&self) -> u64 {
        let chunks = self.chunks.range(..self.committing_count);
        let version = chunks.map(|chunk| chunk.order.data_version).min();
        (self.local_versions).advance_version(version.unwrap_or(self.known_version))
    }

    /// Whether the oldest chunk is older than [`MAX_COMMIT_DELAY`].
    pub(crate) fn is_late(&self, environment: &Environment) -> bool {
        (self.chunks.front()).is_some_and(|chunk| {
            !environment.is_lease_valid(chunk.order.first_write_time, MAX_COMMIT_DELAY)
        })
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

    /// Prepares the next commit after a conflict. `reply` lists the changes after the base version, and
    /// was requested at `request_time`.
    pub(crate) fn order_writes(
        &mut self,
        reply: &DataChanges,
        request_time: Instant,
        environment: &Environment,
    ) {
        let mut is_conflicting = false;
        for chunk in self.chunks.range_mut(..self.committing_count) {
            let (order, offset) = (&mut chunk.order, chunk.position.get_offset());
            let range = offset.map_or(APPEND_RANGE, |start| start..start + chunk.data.len() as u64);
            let is_younger_than = |age| environment.is_lease_valid(order.first_write_time, age);
            for change in &reply.changes {
                if !is_overlapping(change, &range)
                    || change.data_version <= order.data_version
                    || chunk.stores.is_some() && change.kind != DataChangeKind::Truncation
                    || is_younger_than(change.age)
                {
                    continue;
                }
                is_conflicting |= !is_younger_than(MAX_COMMIT_DELAY);
                let is_replaced = |&(_, time, wall_time): &(usize, Instant, Timestamp)| {
                    let is_replacement = match change.kind {
                        // Both writes were buffered at once. So either order is valid, whatever the clocks say.
                        DataChangeKind::Write(other_time) => other_time > wall_time,
                        kind => kind == DataChangeKind::Truncation && offset.is_some(),
                    };
                    is_replacement && change.age < reply.leader_age.min(request_time - time)
                };
                let last_write = (chunk.data.len(), order.last_write_time, chunk.time);
                let mut writes = order.earlier_writes.iter().copied().chain([last_write]);
                if let Some((length_bytes, ..)) = writes.rfind(is_replaced) {
                    let replaced =
                        change.range.start..change.range.end.min(range.start + length_bytes as u64);
                    order
                        .replaced_ranges
                        .extend((!replaced.is_empty()).then_some(replaced));
                }
            }
            order.data_version = order.data_version.max(reply.attributes.data_version);
            if !order.replaced_ranges.is_empty() {
                chunk.time = chunk.time.max(reply.attributes.modification_time);
            }
        }
        if is_conflicting {
            tracing::error!(inode = %reply.attributes.inode, "dropping late writes to a range that another mount has changed");
            let max_age = self.chunks[0].order.first_write_time.elapsed();
            self.fail_writes(FileError::WriteConflict.into());
            self.dropped_writes
                .remove_changed_ranges(&reply.changes, max_age);
        } else if self.begin_merge() {
            self.progressed.notify_waiters();
        } else {
            self.committing_count = 0;
        }
    }
}
