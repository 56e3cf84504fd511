//! The segment table.
//!
//! Invariants:
//! - An extent refers to a stripe below its segment's committed length (I3), and is added only
//!   while the segment is open (I6).
//! - A sealed segment never reopens. It is freed by the command that takes its last live byte,
//!   unless the trash or a pin retains it.
//! - Each zone to finish or reset is in `zone_tasks`, so that a new leader continues the work.

mod drive_index;
pub mod exclusive_leases;
mod losses;
pub mod shared_ranges;

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shinglefs_allocation::get_next_epoch;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::MAX_EXTENT_COUNT;
use shinglefs_protocol::loss::ColumnLoss;
use shinglefs_protocol::maintenance::{
    ListColumns, ListedColumn, MAX_PAGE_COLUMN_COUNT, ReportDamagedColumn,
};
use shinglefs_protocol::segment::{
    Extent, OLDEST_GENERATION, Segment, SegmentLayout, SegmentLease, SegmentState, Stream,
};
use shinglefs_protocol::{
    AllocationId, BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, DriveId, Error, InodeId, LeaseEpoch,
    MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result, SegmentId, SessionId, ShardId,
};

use self::drive_index::DriveIndex;
use self::shared_ranges::SharedRanges;
use super::row_sizes::SEGMENT_ROW_BYTES;
use super::trash::TrashTables;
use crate::state::context::{Context, Refusal};

/// What the leader still has to do to a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ZoneTask {
    Finish,
    Reset,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SegmentCounters {
    pub column_block_count: u32,
    pub user_bytes_written: u64,
    pub cleaner_bytes_written: u64,
    pub repair_bytes_written: u64,
    pub lost_bytes: u64,
}

type Segments = OrdMap<SegmentId, Arc<Segment>>;

#[derive(Clone, Default)]
pub struct SegmentTable {
    counters: SegmentCounters,
    segments: Segments,
    zone_tasks: OrdMap<ColumnLocation, ZoneTask>,
    pub shared_ranges: SharedRanges,
    /// Derived: the keys of `segments` by drive.
    drive_index: DriveIndex,
    /// Derived: the segments that are not sealed.
    open_segments: OrdSet<SegmentId>,
    /// Derived: live bytes, indexed by the data column count minus one.
    live_bytes_by_width: [u64; MAX_DATA_COLUMN_COUNT],
    /// The segments to free, if they qualify, at the end of the current command.
    emptied_segments: Vec<SegmentId>,
}

impl SegmentTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.segments.len() as u64 * SEGMENT_ROW_BYTES + self.shared_ranges.estimate_memory_bytes()
    }

    /// Returns a report with only the fields about segments.
    pub fn get_report(&self) -> ShardReport {
        let live_raw_bytes = (1..)
            .zip(self.live_bytes_by_width)
            .map(|(width, live_bytes)| {
                let raw_stripe_bytes = ((width + PARITY_COLUMN_COUNT) * BLOCK_SIZE_BYTES) as u128;
                (u128::from(live_bytes) * raw_stripe_bytes / (width * BLOCK_PAYLOAD_BYTES) as u128)
                    as u64
            });
        ShardReport {
            segment_count: self.segments.len() as u64,
            open_segment_count: self.open_segments.len() as u64,
            live_bytes: self.live_bytes_by_width.iter().sum(),
            lost_bytes: self.counters.lost_bytes,
            live_raw_bytes: live_raw_bytes.sum(),
            user_bytes_written: self.counters.user_bytes_written,
            cleaner_bytes_written: self.counters.cleaner_bytes_written,
            repair_bytes_written: self.counters.repair_bytes_written,
            ..ShardReport::default()
        }
    }

    pub fn rows(&self) -> &Segments {
        &self.segments
    }

    pub fn counters(&self) -> SegmentCounters {
        self.counters
    }

    pub fn set_counters(&mut self, counters: SegmentCounters) {
        self.counters = counters;
    }

    pub fn count_user_write(&mut self, extent: &Extent) {
        self.counters.user_bytes_written += u64::from(extent.length_bytes);
    }

    /// Call it before `destination` is mapped. A shared byte counts only for its first file.
    pub fn count_cleaner_write(&mut self, destination: &Extent) {
        self.counters.cleaner_bytes_written +=
            u64::from(destination.length_bytes) - self.shared_ranges.count_bytes(destination, 0);
    }

    pub fn has_segment(&self, segment: SegmentId) -> bool {
        self.segments.contains_key(&segment)
    }

    pub fn find_open_segment(&self, segment: SegmentId) -> Option<&Segment> {
        let segment = self.segments.get(&segment)?;
        (segment.state == SegmentState::Shared).then_some(segment)
    }

    /// Makes the end of the current command free `segment` if it qualifies.
    pub fn mark_emptied(&mut self, segment: SegmentId) {
        self.emptied_segments.push(segment);
    }

    pub fn seal_all_segments(&mut self) {
        for segment in self.open_segments.clone() {
            self.seal_segment(segment);
        }
    }

    pub fn insert_zone_task(&mut self, location: ColumnLocation, task: ZoneTask) {
        self.zone_tasks.insert(location, task);
    }

    /// Does nothing if a later task has replaced `task`.
    pub fn remove_zone_task(&mut self, location: ColumnLocation, task: ZoneTask) {
        if self.zone_tasks.get(&location) == Some(&task) {
            self.zone_tasks.remove(&location);
        }
    }

    pub fn into_rows(self) -> (Segments, OrdMap<ColumnLocation, ZoneTask>, SharedRanges) {
        (self.segments, self.zone_tasks, self.shared_ranges)
    }

    #[cfg(test)]
    pub fn assert_same_derived_fields(&self, other: &Self) {
        assert_eq!(self.open_segments, other.open_segments);
        assert_eq!(self.drive_index, other.drive_index);
    }

    pub fn list_columns(&self, request: &ListColumns) -> Vec<ListedColumn> {
        let describe_column = |id| {
            let segment: &Segment = &self.segments[id];
            let reference =
                (segment.list_columns()).find(|column| column.location.drive == request.drive);
            let reference = reference.expect("the index is exact");
            ListedColumn {
                reference,
                is_sealed: segment.state == SegmentState::Sealed,
                is_damaged: segment.is_column_damaged(reference.column),
                creation_seconds: segment.creation_time.seconds,
            }
        };
        let segments = self.drive_index.list_segments(request.drive, request.after);
        segments
            .iter()
            .take(MAX_PAGE_COLUMN_COUNT)
            .map(describe_column)
            .collect()
    }

    pub fn list_open_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.open_segments
            .iter()
            .map(|segment| &self.segments[segment])
    }

    pub fn zone_tasks(&self) -> &OrdMap<ColumnLocation, ZoneTask> {
        &self.zone_tasks
    }

    pub fn find_last_segment(&self) -> Option<SegmentId> {
        self.segments.get_max().map(|row| row.0)
    }

    /// Whether `segment` is older than half the mean lifetime, or has received only such data.
    pub fn is_old_segment(&self, segment: &Segment) -> bool {
        let age_bytes = self.counters.user_bytes_written - segment.write_clock_bytes;
        segment.stream == Stream::Survivor(OLDEST_GENERATION)
            || age_bytes > self.live_bytes_by_width.iter().sum::<u64>() / 2
    }

    pub fn get_segment(&self, segment: SegmentId) -> Result<&Arc<Segment>> {
        self.segments
            .get(&segment)
            .ok_or(Error::UnknownSegment { segment })
    }

    pub fn list_drive_segments(&self, drive: DriveId) -> impl Iterator<Item = &Segment> {
        let ids = self.drive_index.list_segments(drive, None).iter();
        ids.map(|id| &*self.segments[id])
    }

    fn get_segment_mut(&mut self, segment: SegmentId) -> &mut Segment {
        Arc::make_mut(
            self.segments
                .get_mut(&segment)
                .expect("the segment was validated"),
        )
    }

    pub fn insert_segment(&mut self, segment: Arc<Segment>) {
        if segment.state != SegmentState::Sealed {
            self.open_segments.insert(segment.layout.id);
        }
        self.live_bytes_by_width[usize::from(segment.layout.data_column_count()) - 1] +=
            segment.live_bytes;
        for drive in segment.layout.list_drives() {
            self.drive_index.insert_column(drive, segment.layout.id);
        }
        self.segments.insert(segment.layout.id, segment);
    }

    pub fn create_segment(
        &mut self,
        shard: ShardId,
        context: Context,
        state: SegmentState,
        layout: SegmentLayout,
        stream: Stream,
        column_block_count: u32,
    ) -> Result<&Segment, Refusal> {
        let data_column_count = layout.columns.len().saturating_sub(PARITY_COLUMN_COUNT);
        // The zones of an id from another term may already have been reset as orphans (I8).
        if AllocationId(layout.id.0).term() != context.term
            || layout.id.shard() != shard
            || self.segments.contains_key(&layout.id)
            || !(1..=MAX_DATA_COLUMN_COUNT).contains(&data_column_count)
        {
            return Err(Refusal::Outdated);
        }
        let segment = Segment {
            layout,
            stream,
            state,
            epoch: get_next_epoch(LeaseEpoch(0), context.term).ok_or(Refusal::Outdated)?,
            committed_block_count: 0,
            live_bytes: 0,
            damaged_columns: 0,
            loss: None,
            creation_time: context.time,
            write_clock_bytes: self.counters.user_bytes_written,
        };
        let id = segment.layout.id;
        self.counters.column_block_count = column_block_count;
        self.insert_segment(Arc::new(segment));
        Ok(&self.segments[&id])
    }

    /// Does nothing unless the segment is open.
    pub fn seal_segment(&mut self, id: SegmentId) {
        if self.open_segments.remove(&id).is_none() {
            return;
        }
        let segment = self.get_segment_mut(id);
        segment.state = SegmentState::Sealed;
        for location in segment.layout.columns.clone() {
            self.zone_tasks.insert(location, ZoneTask::Finish);
        }
        self.emptied_segments.push(id);
    }

    /// Frees each segment without live bytes that is sealed, or pooled and mostly written.
    pub fn free_emptied_segments(&mut self, trash: &mut TrashTables) {
        for id in std::mem::take(&mut self.emptied_segments) {
            let Some(segment) = self
                .segments
                .get(&id)
                .filter(|segment| segment.live_bytes == 0)
            else {
                continue;
            };
            let is_freed = match segment.state {
                SegmentState::Sealed => !trash.retain_segment(id),
                SegmentState::Pooled => {
                    segment.committed_block_count > self.counters.column_block_count / 2
                        && !trash.has_segment(id)
                        && !trash.pins.has_moved_bytes(id)
                }
                SegmentState::Leased(_) | SegmentState::Shared => false,
            };
            if is_freed {
                for location in &segment.layout.columns {
                    self.zone_tasks.insert(*location, ZoneTask::Reset);
                    self.drive_index.remove_column(location.drive, id);
                }
                self.open_segments.remove(&id);
                self.segments.remove(&id);
                self.shared_ranges.remove_segment(id);
            }
        }
    }

    pub fn adjust_live_bytes(&mut self, id: SegmentId, change_bytes: i64) {
        let segment = self.get_segment_mut(id);
        segment.live_bytes = segment.live_bytes.strict_add_signed(change_bytes);
        let width_index = usize::from(segment.layout.data_column_count()) - 1;
        if segment.live_bytes == 0 {
            self.emptied_segments.push(id);
        }
        let total_bytes = &mut self.live_bytes_by_width[width_index];
        *total_bytes = total_bytes.strict_add_signed(change_bytes);
    }

    /// Checks that `session` holds `leases`, and that each extent lies inside a leased segment.
    pub fn validate_extents<'a>(
        &self,
        session: SessionId,
        leases: &[SegmentLease],
        extents: impl Iterator<Item = &'a Extent>,
    ) -> Result<()> {
        let (held, lost): (Vec<SegmentLease>, Vec<_>) =
            leases.iter().partition(|lease| match lease.session {
                Some(grantee) => {
                    grantee == session && self.find_open_segment(lease.segment).is_some()
                }
                None => self.has_exclusive_lease(**lease, SegmentState::Leased(session)),
            });
        if !lost.is_empty() {
            let segments = lost.iter().map(|lease| lease.segment).collect();
            return Err(Error::LeaseLost { segments });
        }
        let mut leased_segments: Vec<_> = held.iter().map(|lease| lease.segment).collect();
        leased_segments.sort_unstable();
        let column_block_count = u64::from(self.counters.column_block_count);
        for (index, extent) in extents.enumerate() {
            let refuse = |problem: String| {
                Err(Error::InvalidRequest {
                    reason: format!("{extent:?} {problem}"),
                })
            };
            if index >= MAX_EXTENT_COUNT {
                return refuse(format!(
                    "exceeds the limit of {MAX_EXTENT_COUNT} extents per commit"
                ));
            }
            if leased_segments
                .binary_search(&extent.stripe.segment)
                .is_err()
            {
                return refuse("refers to a segment that is not among the leases".into());
            }
            let cell_block_count = u64::from(extent.stripe.cell_block_count);
            if u64::from(extent.stripe.first_block) + cell_block_count > column_block_count {
                return refuse(format!(
                    "ends beyond the column's {column_block_count} blocks"
                ));
            }
            let width = self.segments[&extent.stripe.segment]
                .layout
                .data_column_count();
            let stripe_bytes = cell_block_count * BLOCK_PAYLOAD_BYTES as u64 * u64::from(width);
            let end = u64::from(extent.stripe_offset) + u64::from(extent.length_bytes);
            if extent.length_bytes == 0 || end > stripe_bytes || stripe_bytes > u32::MAX.into() {
                return refuse(format!(
                    "is empty or does not fit a stripe of {stripe_bytes} bytes"
                ));
            }
        }
        Ok(())
    }

    /// Raises the committed lengths to cover the stripes of validated `extents`.
    pub fn commit_stripes<'a>(&mut self, extents: impl Iterator<Item = &'a Extent>) {
        let write_clock_bytes = self.counters.user_bytes_written;
        for Extent { stripe, .. } in extents {
            let segment = self.get_segment_mut(stripe.segment);
            segment.committed_block_count = segment.committed_block_count.max(stripe.end_block());
            segment.write_clock_bytes = write_clock_bytes;
        }
    }

    /// Returns the index of the column of `segment` that is at `location`.
    pub fn find_column(&self, segment: SegmentId, location: ColumnLocation) -> Option<usize> {
        let columns = &self.segments.get(&segment)?.layout.columns;
        columns.iter().position(|column| *column == location)
    }

    pub fn mark_damaged_column(&mut self, request: &ReportDamagedColumn) {
        if let Some(column) = self.find_column(request.segment, request.location) {
            self.get_segment_mut(request.segment).damaged_columns |= 1 << column;
            self.seal_segment(request.segment);
        }
    }

    /// `extents` are those that refer to the segment.
    pub fn replace_column(
        &mut self,
        expected_layout: &SegmentLayout,
        column: u8,
        destination: ColumnLocation,
        loss: ColumnLoss,
        extents: impl Iterator<Item = (InodeId, Extent)>,
    ) -> Result<(), Refusal> {
        let is_expected = self
            .segments
            .get(&expected_layout.id)
            .is_some_and(|segment| {
                matches!(segment.state, SegmentState::Sealed | SegmentState::Shared)
                    && segment.layout == *expected_layout
            });
        let source = expected_layout.columns.get(usize::from(column));
        let source = *source.filter(|_| is_expected).ok_or(Refusal::Outdated)?;
        let segment = self.get_segment_mut(expected_layout.id);
        segment.layout.columns[usize::from(column)] = destination;
        segment.damaged_columns &= !(1 << column);
        let column_bytes = u64::from(segment.committed_block_count) * BLOCK_SIZE_BYTES as u64;
        self.counters.repair_bytes_written += column_bytes;
        self.drive_index
            .remove_column(source.drive, expected_layout.id);
        self.drive_index
            .insert_column(destination.drive, expected_layout.id);
        self.set_column_loss(expected_layout.id, column, loss, extents);
        if !self.segments[&expected_layout.id].is_zone_needed(source) {
            self.zone_tasks.insert(source, ZoneTask::Reset);
        }
        if self.segments[&expected_layout.id].state == SegmentState::Sealed {
            self.zone_tasks.insert(destination, ZoneTask::Finish);
        }
        Ok(())
    }
}
