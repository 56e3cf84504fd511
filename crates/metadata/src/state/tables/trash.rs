//! The tables of the trash. They are separate from the live ones, so no other code can see a deleted inode.
//!
//! Invariant: `queue` has one item for each entry and each inode.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::trash::{ListTrash, TrashEntry, TrashReport};
use shinglefs_protocol::{InodeId, SegmentId};

use super::directories::{Directory, Entry};
use super::extent_location::ExtentLocation;
use super::inode::{Inode, convert_to_timestamp};
use super::packed_items::{PackedItems, Row};
use super::paged_map::{Page, PagedMap};
use super::pinned_segments::{PinRecord, PinnedSegments};
use super::reservations::Reservations;
use super::row_sizes::{EXTENT_ROW_BYTES, TABLE_ROW_BYTES};
use super::xattrs::estimate_xattr_bytes;

const MAX_PAGE_ENTRY_COUNT: usize = 1024;

impl Row<2> for (u64, InodeId) {
    fn to_columns(&self) -> [u64; 2] {
        [self.0, self.1.0]
    }

    fn from_columns([time_ns, inode]: [u64; 2]) -> Self {
        (time_ns, InodeId(inode))
    }
}

impl Row<2> for (u64, i64) {
    fn to_columns(&self) -> [u64; 2] {
        [self.0, self.1 as u64]
    }

    fn from_columns([time_ns, parent_time_ns]: [u64; 2]) -> Self {
        (time_ns, parent_time_ns as i64)
    }
}

/// The parts of an inode that most files lack.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct InodeDetails {
    pub directory: Option<Arc<Directory>>,
    pub symlink_target: Option<Bytes>,
    pub xattrs: Vec<(Bytes, Bytes)>,
}

impl InodeDetails {
    fn estimate_memory_bytes(&self) -> u64 {
        TABLE_ROW_BYTES
            + self.symlink_target.as_ref().map_or(0, Bytes::len) as u64
            + estimate_xattr_bytes(&self.xattrs)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SegmentTrash {
    bytes: u64,
    /// Of the last deletion.
    time_ns: u64,
    is_retained: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TrashCounters {
    last_time_ns: u64,
    horizon_ns: u64,
    released_segment_count: u64,
}

#[derive(Serialize, Deserialize)]
pub enum TrashRecord {
    Counters(TrashCounters),
    Queue(Page<u64, InodeId>),
    Entries(Page<(InodeId, u64), Entry>),
    Inodes(Page<InodeId, Inode>),
    Extents(Page<(InodeId, u64), ExtentLocation>),
    Details(InodeId, InodeDetails),
    Segment(SegmentId, SegmentTrash),
    Pin(PinRecord),
    ParentTimes(Page<u64, i64>),
    Reservation((InodeId, Range<u64>)),
}

#[derive(Clone, Default)]
pub struct TrashTables {
    counters: TrashCounters,
    /// By time: the parent of an entry, or an inode.
    queue: PagedMap<u64, InodeId, PackedItems<2>>,
    /// By parent and time.
    entries: PagedMap<(InodeId, u64), Entry>,
    /// By the time of an entry: the modification time of its parent before the removal.
    parent_times: PagedMap<u64, i64, PackedItems<2>>,
    /// The change time is the key in `queue`.
    inodes: PagedMap<InodeId, Inode>,
    /// They may refer to segments that have been freed.
    extents: PagedMap<(InodeId, u64), ExtentLocation, PackedItems<9>>,
    /// Those that the inodes had at their deletion, from the rules `V8` on. They hold no space.
    pub(crate) reservations: Reservations,
    details: OrdMap<InodeId, InodeDetails>,
    /// The segments that `extents` refer to, until they are released.
    segments: OrdMap<SegmentId, SegmentTrash>,
    /// They share the retained segments' order and counters.
    pub(crate) pins: PinnedSegments,
    /// Derived, as are the sums below.
    retained_segments: OrdSet<(u64, SegmentId)>,
    segment_bytes: u64,
    variable_bytes: u64,
}

impl TrashTables {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.queue.estimate_memory_bytes()
            + self.entries.estimate_memory_bytes()
            + self.inodes.estimate_memory_bytes()
            + self.parent_times.len() as u64 * size_of::<(u64, i64)>() as u64
            + (self.extents.len() + self.reservations.count_rows()) as u64 * EXTENT_ROW_BYTES
            + self.segments.len() as u64 * TABLE_ROW_BYTES
            + self.variable_bytes
    }

    pub fn get_report(&self) -> TrashReport {
        TrashReport {
            entry_count: self.entries.len() as u64,
            bytes: self.segment_bytes,
            memory_bytes: self.estimate_memory_bytes(),
            oldest_time_ns: self.list_items().next().map(|item| item.0),
            horizon_ns: self.counters.horizon_ns,
            retained_segment_count: (self.retained_segments.len()
                + self.pins.retained_segments().len()) as u64,
            oldest_segment_time_ns: self.list_retained_rows().next().map(|row| row.0),
            released_segment_count: self.counters.released_segment_count,
        }
    }

    pub fn list_items(&self) -> impl Iterator<Item = (u64, InodeId)> {
        self.queue.iter_from(0)
    }

    pub fn has_item_up_to(&self, time_ns: u64) -> bool {
        self.list_items()
            .next()
            .is_some_and(|item| item.0 <= time_ns)
    }

    /// Returns `time`, or else the next time after all items.
    pub fn get_next_time_ns(&self, time: Timestamp) -> u64 {
        (time.to_nanoseconds().max(0) as u64).max(self.counters.last_time_ns + 1)
    }

    fn push_item(&mut self, inode: InodeId, time: Timestamp) -> u64 {
        self.counters.last_time_ns = self.get_next_time_ns(time);
        self.queue.insert(self.counters.last_time_ns, inode);
        self.counters.last_time_ns
    }

    pub fn raise_horizon(&mut self, time_ns: u64) {
        self.counters.horizon_ns = time_ns.max(self.counters.horizon_ns);
    }

    pub fn find_entry(&self, parent: InodeId, time_ns: u64) -> Option<&Entry> {
        self.entries.get(&(parent, time_ns))
    }

    pub fn list_entries(
        &self,
        ListTrash {
            after: (first_parent, time_ns),
            is_one_directory,
        }: ListTrash,
    ) -> Vec<TrashEntry> {
        (self
            .entries
            .iter_from((first_parent, time_ns.saturating_add(1))))
        .take_while(|(key, _)| !is_one_directory || key.0 == first_parent)
        .take(MAX_PAGE_ENTRY_COUNT)
        .map(|&((parent, time_ns), ref entry)| TrashEntry {
            parent,
            time_ns,
            name: Bytes::copy_from_slice(entry.name()),
            target: entry.target(),
            parent_time: (self.parent_times.iter_from(time_ns).next())
                .filter(|row| row.0 == time_ns)
                .map(|row| convert_to_timestamp(row.1)),
        })
        .collect()
    }

    pub fn insert_entry(
        &mut self,
        parent: InodeId,
        entry: Entry,
        time: Timestamp,
        parent_time_ns: Option<i64>,
    ) {
        let time_ns = self.push_item(parent, time);
        if let Some(parent_time_ns) = parent_time_ns {
            self.parent_times.insert(time_ns, parent_time_ns);
        }
        self.variable_bytes += entry.estimate_heap_bytes();
        self.entries.insert((parent, time_ns), entry);
    }

    pub fn remove_entry(&mut self, parent: InodeId, time_ns: u64) -> Option<Entry> {
        let entry = self.entries.remove(&(parent, time_ns))?;
        self.variable_bytes -= entry.estimate_heap_bytes();
        self.queue.remove(&time_ns);
        self.parent_times.remove(&time_ns);
        Some(entry)
    }

    pub fn list_extents(&self, inode: InodeId) -> impl Iterator<Item = Extent> {
        (self.extents.iter_from((inode, 0)))
            .take_while(move |(key, _)| key.0 == inode)
            .map(|(key, location)| location.to_extent(key.1))
    }

    /// Returns `None` unless all bytes of `inode` still exist.
    pub fn find_intact_inode(&self, inode: InodeId) -> Option<&Inode> {
        let is_intact = self
            .list_extents(inode)
            .all(|extent| self.has_segment(extent.stripe.segment));
        self.inodes.get(&inode).filter(|_| is_intact)
    }

    pub fn insert_inode(
        &mut self,
        inode: InodeId,
        (mut record, details, extents): DeletedInode,
        time: Timestamp,
    ) {
        let time_ns = self.push_item(inode, time);
        record.change_time_ns = time_ns as i64;
        self.inodes.insert(inode, record);
        self.insert_details(inode, details);
        for extent in extents {
            self.extents
                .insert((inode, extent.file_offset), extent.into());
            if !extent.is_lost() {
                let mut row = self
                    .remove_segment(extent.stripe.segment)
                    .unwrap_or_default();
                (row.bytes, row.time_ns) = (row.bytes + u64::from(extent.length_bytes), time_ns);
                self.insert_segment(extent.stripe.segment, row);
            }
        }
    }

    pub fn remove_inode(&mut self, inode: InodeId) -> Option<DeletedInode> {
        let record = self.inodes.remove(&inode)?;
        self.queue.remove(&(record.change_time_ns as u64));
        self.reservations.remove_range(inode, 0..u64::MAX);
        let details = self.details.remove(&inode);
        self.variable_bytes -= details
            .as_ref()
            .map_or(0, InodeDetails::estimate_memory_bytes);
        let extents = Vec::from_iter(self.list_extents(inode));
        for extent in &extents {
            self.extents.remove(&(inode, extent.file_offset));
            if let Some(mut row) = self.remove_segment(extent.stripe.segment) {
                row.bytes -= u64::from(extent.length_bytes);
                self.insert_segment(extent.stripe.segment, row);
            }
        }
        Some((record, details.unwrap_or_default(), extents))
    }

    pub fn find_directory(&self, inode: InodeId) -> Option<&Arc<Directory>> {
        self.details.get(&inode)?.directory.as_ref()
    }

    pub fn find_directory_mut(&mut self, inode: InodeId) -> Option<&mut Arc<Directory>> {
        self.details.get_mut(&inode)?.directory.as_mut()
    }

    fn insert_details(&mut self, inode: InodeId, details: InodeDetails) {
        if details != InodeDetails::default() {
            self.variable_bytes += details.estimate_memory_bytes();
            self.details.insert(inode, details);
        }
    }

    pub fn has_segment(&self, segment: SegmentId) -> bool {
        self.segments.contains_key(&segment)
    }

    fn insert_segment(&mut self, segment: SegmentId, row: SegmentTrash) {
        if row.bytes > 0 {
            self.segment_bytes += row.bytes;
            self.retained_segments
                .extend(row.is_retained.then_some((row.time_ns, segment)));
            self.segments.insert(segment, row);
        }
    }

    fn remove_segment(&mut self, segment: SegmentId) -> Option<SegmentTrash> {
        let row = self.segments.remove(&segment)?;
        self.segment_bytes -= row.bytes;
        self.retained_segments.remove(&(row.time_ns, segment));
        Some(row)
    }

    /// Returns whether the trash has bytes in `segment`, and does nothing otherwise.
    pub fn set_retained(&mut self, segment: SegmentId, is_retained: bool) -> bool {
        let row = self.remove_segment(segment);
        row.inspect(|row| {
            self.insert_segment(
                segment,
                SegmentTrash {
                    is_retained,
                    ..*row
                },
            )
        })
        .is_some()
    }

    /// Returns whether the trash or a pin keeps `segment`, which is sealed and has no live byte.
    pub fn retain_segment(&mut self, segment: SegmentId) -> bool {
        let has_trash = self.set_retained(segment, true);
        self.pins.set_retained(segment, !has_trash);
        has_trash || self.pins.has_moved_bytes(segment)
    }

    fn list_retained_rows(&self) -> impl Iterator<Item = &(u64, SegmentId)> {
        itertools::merge(&self.retained_segments, self.pins.retained_segments())
    }

    /// Oldest first.
    pub fn list_retained_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.list_retained_rows().map(|row| row.1)
    }

    /// Does nothing unless `segment` is retained.
    pub fn release_segment(&mut self, segment: SegmentId) {
        if let Some(&SegmentTrash {
            is_retained: true,
            time_ns,
            ..
        }) = self.segments.get(&segment)
        {
            self.remove_segment(segment);
            self.pins.remove_segment(segment);
            self.raise_horizon(time_ns);
            self.counters.released_segment_count += 1;
        } else if self.pins.is_retained(segment) {
            self.pins.remove_segment(segment);
            self.counters.released_segment_count += 1;
        }
    }

    pub fn into_records(self) -> impl Iterator<Item = TrashRecord> {
        // An empty table has one page, which earlier releases could not read.
        let parent_times = (self.parent_times.len() > 0).then(|| self.parent_times.into_pages());
        std::iter::once(TrashRecord::Counters(self.counters))
            .chain(self.queue.into_pages().map(TrashRecord::Queue))
            .chain(self.entries.into_pages().map(TrashRecord::Entries))
            .chain(self.inodes.into_pages().map(TrashRecord::Inodes))
            .chain(self.extents.into_pages().map(TrashRecord::Extents))
            .chain(
                (self.details.into_iter()).map(|(id, details)| TrashRecord::Details(id, details)),
            )
            .chain((self.segments.into_iter()).map(|(id, row)| TrashRecord::Segment(id, row)))
            .chain(self.pins.into_records().map(TrashRecord::Pin))
            .chain(
                parent_times
                    .into_iter()
                    .flatten()
                    .map(TrashRecord::ParentTimes),
            )
            .chain(self.reservations.into_rows().map(TrashRecord::Reservation))
    }

    /// Returns whether the record is valid.
    pub fn restore_record(&mut self, record: TrashRecord) -> bool {
        match record {
            TrashRecord::Counters(counters) => self.counters = counters,
            TrashRecord::Queue(page) => return self.queue.append_page(page),
            TrashRecord::Entries(page) => {
                self.variable_bytes += page
                    .items
                    .iter()
                    .map(|item| item.1.estimate_heap_bytes())
                    .sum::<u64>();
                return self.entries.append_page(page);
            }
            TrashRecord::Inodes(page) => return self.inodes.append_page(page),
            TrashRecord::Extents(page) => return self.extents.append_page(page),
            TrashRecord::ParentTimes(page) => return self.parent_times.append_page(page),
            TrashRecord::Details(id, details) => self.insert_details(id, details),
            TrashRecord::Segment(id, row) => self.insert_segment(id, row),
            TrashRecord::Reservation((id, range)) => self.reservations.restore_row(id, range),
            TrashRecord::Pin(record) => self.pins.restore_record(record),
        }
        true
    }
}

pub type DeletedInode = (Inode, InodeDetails, Vec<Extent>);

#[cfg(test)]
mod tests {
    use shinglefs_protocol::segment::StripeAddress;

    use super::*;

    /// A higher estimate would purge a part of a full trash after an upgrade.
    #[test]
    fn memory_estimate_of_an_extent_is_that_of_earlier_releases() {
        let extent = Extent {
            file_offset: 0,
            length_bytes: 1,
            stripe: StripeAddress {
                segment: SegmentId(1),
                first_block: 0,
                cell_block_count: 1,
            },
            stripe_offset: 0,
        };
        let mut trash = TrashTables::default();
        trash.extents.insert((InodeId(2), 0), extent.into());
        assert_eq!(trash.estimate_memory_bytes(), 45);
    }
}
