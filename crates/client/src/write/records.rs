//! Records which bytes of a file a successor must count as dropped.
//!
//! Invariant: the record of a file covers each accepted write until its commit. It has one range for all
//! buffered writes, so it can also cover committed bytes between them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, InodeId};

use super::file_state::FileState;
use super::{FileBuffer, WritePipeline, WritePosition};
use crate::takeover::records::{COUNTER_COUNT, Record, RecordKind, RecordStore, RecordValue};

// The counters, which describe the buffered writes.
const START_INDEX: usize = 0;
const END_INDEX: usize = 1;
const APPENDED_BYTES_INDEX: usize = 2;

/// The part of [`super::DroppedWrites`] that outlives the process.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordedDrops {
    pub drop_count: u64,
    pub error: Error,
    pub ranges: Vec<Range<u64>>,
    pub appended_bytes: Option<u64>,
    /// Whether a write or an `fsync` has failed for the latest drop.
    #[serde(default)]
    pub is_reported: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordedWrites {
    inode: InodeId,
    drops: Option<RecordedDrops>,
}

impl RecordValue for RecordedWrites {
    const KIND: RecordKind = RecordKind::UncommittedWrites;
}

#[derive(Default)]
pub(super) struct WriteRecord {
    record: Record,
    drops: Option<RecordedDrops>,
    range: Range<u64>,
    appended_bytes: u64,
    /// The counts of commits and refusals when `range` was last computed.
    change_counts: (u64, u64),
}

fn cover_ranges(first: Range<u64>, second: Range<u64>) -> Range<u64> {
    match (first.is_empty(), second.is_empty()) {
        (true, _) => second,
        (_, true) => first,
        _ => first.start.min(second.start)..first.end.max(second.end),
    }
}

impl WriteRecord {
    /// Call it before [`Self::add_write`].
    pub fn create_record(&mut self, store: &RecordStore, inode: InodeId) {
        if !self.record.is_present() {
            store.set_value(&mut self.record, &RecordedWrites { inode, drops: None });
        }
    }

    pub fn add_write(&mut self, position: WritePosition, length_bytes: u64) {
        match position {
            WritePosition::At(offset) => {
                let range = cover_ranges(self.range.clone(), offset..offset + length_bytes);
                self.set_counters(range, self.appended_bytes);
            }
            WritePosition::Append => {
                self.set_counters(self.range.clone(), self.appended_bytes + length_bytes);
            }
        }
    }

    /// Between any two stores, the counters cover what both the old and the new values cover.
    fn set_counters(&mut self, range: Range<u64>, appended_bytes: u64) {
        if !range.is_empty() {
            self.record.set_counter(START_INDEX, range.start);
        }
        let end_offset = if range.is_empty() { 0 } else { range.end };
        self.record.set_counter(END_INDEX, end_offset);
        (self.record).set_counter(APPENDED_BYTES_INDEX, appended_bytes);
        (self.range, self.appended_bytes) = (range, appended_bytes);
    }
}

impl FileState {
    /// Call it after writes may have been committed, refused or dropped.
    pub(super) fn update_record(&mut self, store: &RecordStore, inode: InodeId) {
        if !store.is_enabled() {
            return;
        }
        let drops = self.dropped_writes.describe_drops();
        if drops != self.record.drops {
            self.record.drops = drops.clone();
            store.set_value(&mut self.record.record, &RecordedWrites { inode, drops });
        }
        let change_counts = (self.commit_count, self.refused_stores.refusal_count());
        let is_committed = self.is_clean() && self.refused_stores.is_empty();
        if std::mem::replace(&mut self.record.change_counts, change_counts) == change_counts
            && !is_committed
        {
            return;
        }
        if !is_committed {
            self.record.create_record(store, inode);
        }
        let refused_parts = self.refused_stores.list_parts(&(0..u64::MAX));
        let ranges = (self.list_ranges().map(|(range, _)| range))
            .chain(refused_parts.into_iter().map(|part| part.range));
        let range = ranges.fold(0..0, cover_ranges);
        let appended_bytes = self
            .get_pending()
            .map_or(0, |pending| pending.appended_bytes);
        self.record.set_counters(range, appended_bytes);
    }
}

impl FileBuffer {
    /// Returns the file's number of drops at the open of this handle.
    pub(crate) fn get_initial_drop_count(&self) -> u64 {
        self.0.drop_count
    }
}

impl WritePipeline {
    pub(crate) fn records(&self) -> &RecordStore {
        &self.context.records
    }
}

/// The writes that a predecessor has dropped, or has lost by its end.
pub(crate) struct InheritedWrites(BTreeMap<InodeId, RecordedDrops>);

impl InheritedWrites {
    pub fn new(records: Vec<(RecordedWrites, [u64; COUNTER_COUNT])>) -> Self {
        let mut writes = Self(BTreeMap::new());
        for (RecordedWrites { inode, drops }, counters) in records {
            writes.0.extend(drops.map(|drops| (inode, drops)));
            let range = counters[START_INDEX]..counters[END_INDEX];
            if !range.is_empty() {
                writes.add_loss(inode).ranges.push(range);
            }
            if counters[APPENDED_BYTES_INDEX] > 0 {
                let appended_bytes = writes.add_loss(inode).appended_bytes.get_or_insert(0);
                *appended_bytes += counters[APPENDED_BYTES_INDEX];
            }
        }
        writes
    }

    fn add_loss(&mut self, inode: InodeId) -> &mut RecordedDrops {
        let reason = "the mount's worker has ended before the commit of these writes".into();
        let old = self.0.remove(&inode);
        self.0.entry(inode).or_insert(RecordedDrops {
            drop_count: u64::MAX,
            is_reported: false,
            error: Error::Unavailable { reason },
            appended_bytes: old.as_ref().and_then(|old| old.appended_bytes),
            ranges: old.map_or_else(Vec::new, |old| old.ranges),
        })
    }

    pub fn add_lost_append(&mut self, inode: InodeId) {
        self.add_loss(inode).appended_bytes.get_or_insert(0);
    }

    pub fn list_inodes(&self) -> impl Iterator<Item = InodeId> {
        self.0.keys().copied()
    }

    /// Whether a handle that was opened at `drop_count` has a sticky error.
    pub fn has_drop_after(&self, inode: InodeId, drop_count: u64) -> bool {
        (self.0.get(&inode)).is_some_and(|drops| drops.drop_count > drop_count)
    }

    /// Only a change after the version in `attributes` can replace the dropped bytes.
    pub fn record_drops(
        &self,
        pipeline: &WritePipeline,
        attributes: &Attributes,
        lifetime: Lifetime,
    ) {
        let inode = attributes.inode;
        let Some(drops) = self.0.get(&inode) else {
            return;
        };
        if drops.drop_count == u64::MAX {
            tracing::error!(%inode, ranges = ?drops.ranges, appended_bytes = drops.appended_bytes, "the previous worker has lost buffered writes");
        }
        let buffer = pipeline.open_buffer(inode, lifetime);
        buffer.0.shard.change_file(inode, |file| {
            (file.dropped_writes).restore_drops(drops.clone(), attributes.data_version);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::takeover::records::InheritedRecords;

    const INODE: InodeId = InodeId(7);

    fn read_drops(file: &std::fs::File) -> Option<(Vec<Range<u64>>, Option<u64>)> {
        let records = InheritedRecords::read_file(file).unwrap();
        let drops = InheritedWrites::new(records.list_values().unwrap())
            .0
            .remove(&INODE)?;
        Some((drops.ranges, drops.appended_bytes))
    }

    #[test]
    fn successor_finds_the_buffered_writes_until_the_file_is_clean() {
        let (store, mut state) = (RecordStore::default(), FileState::default());
        let file = store.create_file().unwrap();
        state.record.create_record(&store, INODE);
        assert_eq!(read_drops(&file), None);
        state.record.add_write(WritePosition::At(100), 10);
        state.record.add_write(WritePosition::At(50), 10);
        state.record.add_write(WritePosition::Append, 3);
        assert_eq!(
            read_drops(&file),
            Some((Vec::from_iter(Some(50..110)), Some(3)))
        );
        state.update_record(&store, INODE);
        assert_eq!(read_drops(&file), None);
    }
}
