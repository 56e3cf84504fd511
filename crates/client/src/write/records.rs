//! Records which bytes of a file a successor must count as dropped.
//!
//! Invariant: the record of a file covers each accepted write until its commit. It has one range for all
//! buffered writes, so it can also cover committed bytes between them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, InodeId};

use super::dropped_writes::UNKNOWN_VERSION;
use super::file_state::FileState;
use super::{FileBuffer, WritePipeline, WritePosition};
use crate::takeover::records::{InheritedRecords, Record, RecordKind, RecordStore, RecordValue};

// The counters, which describe the buffered writes.
const START_INDEX: usize = 0;
const END_INDEX: usize = 1;
const APPENDED_BYTES_INDEX: usize = 2;

/// The part of [`super::DroppedWrites`] that outlives the process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordedDrops {
    pub drop_count: u64,
    pub error: Error,
    pub ranges: Vec<Range<u64>>,
    pub appended_bytes: Option<u64>,
    /// Whether a write or an `fsync` has failed for the latest drop.
    #[serde(default)]
    pub is_reported: bool,
}

/// The rest of that part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DropDetails {
    /// Each later change is another mount's, and follows the drop.
    pub data_version: Option<u64>,
    pub lock_file_ids: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
struct RecordedDetails(InodeId, DropDetails);

impl RecordValue for RecordedDetails {
    const KIND: RecordKind = RecordKind::DropDetails;
}

/// Its counters are a range of handles, which covers the exclusive locks on which the buffered writes depend.
#[derive(Serialize, Deserialize)]
struct RecordedRequirements(InodeId);

impl RecordValue for RecordedRequirements {
    const KIND: RecordKind = RecordKind::RequiredLocks;
}

#[derive(Serialize, Deserialize)]
struct RecordedWrites {
    inode: InodeId,
    drops: Option<RecordedDrops>,
}

impl RecordValue for RecordedWrites {
    const KIND: RecordKind = RecordKind::UncommittedWrites;
}

/// Its counters are the range of a write-back that the kernel does not repeat, and that no buffer has.
#[derive(Serialize, Deserialize)]
pub struct DroppedPages(pub InodeId);

impl RecordValue for DroppedPages {
    const KIND: RecordKind = RecordKind::DroppedPages;
}

#[derive(Default)]
pub(super) struct WriteRecord {
    record: Record,
    details_record: Record,
    requirements_record: Record,
    drops: Option<(RecordedDrops, DropDetails)>,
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

/// Between the two stores, the counters cover what both the old and the new range cover.
fn set_range(record: &Record, range: &Range<u64>) {
    if !range.is_empty() {
        record.set_counter(START_INDEX, range.start);
    }
    record.set_counter(END_INDEX, if range.is_empty() { 0 } else { range.end });
}

impl WriteRecord {
    /// `file_ids` cover the handles of the exclusive locks on which the buffered writes depend.
    pub fn set_required_locks(
        &mut self,
        store: &RecordStore,
        inode: InodeId,
        file_ids: impl IntoIterator<Item = Range<u64>>,
    ) {
        let file_ids = file_ids.into_iter().fold(0..0, cover_ranges);
        if !file_ids.is_empty() && !self.requirements_record.is_present() {
            store.set_value(&mut self.requirements_record, &RecordedRequirements(inode));
        }
        set_range(&self.requirements_record, &file_ids);
    }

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

    fn set_counters(&mut self, range: Range<u64>, appended_bytes: u64) {
        set_range(&self.record, &range);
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
            let (drops, details) = drops.unzip();
            // A new drop with the old version would count as replaced by earlier changes.
            let details = RecordedDetails(inode, details.unwrap_or_default());
            store.set_value(&mut self.record.details_record, &details);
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
pub(crate) struct InheritedWrites {
    drops: BTreeMap<InodeId, (RecordedDrops, DropDetails)>,
    /// The handles of the exclusive locks on which the buffered writes of each file may have depended.
    lock_file_ids: BTreeMap<InodeId, Range<u64>>,
    exclusive_file_ids: BTreeSet<u64>,
}

impl InheritedWrites {
    /// `exclusive_file_ids` are the handles of the predecessor's exclusive locks.
    pub fn new(records: &InheritedRecords, exclusive_file_ids: BTreeSet<u64>) -> io::Result<Self> {
        let details = records.list_values()?.into_iter();
        let mut details =
            BTreeMap::from_iter(details.map(|(RecordedDetails(inode, value), _)| (inode, value)));
        let mut writes = Self {
            drops: BTreeMap::new(),
            lock_file_ids: BTreeMap::new(),
            exclusive_file_ids,
        };
        for (RecordedRequirements(inode), counters) in records.list_values()? {
            let file_ids = counters[START_INDEX]..counters[END_INDEX];
            (writes.lock_file_ids).extend((!file_ids.is_empty()).then_some((inode, file_ids)));
        }
        for (RecordedWrites { inode, drops }, counters) in records.list_values()? {
            let details = details.remove(&inode).unwrap_or_default();
            (writes.drops).extend(drops.map(|drops| (inode, (drops, details))));
            let range = counters[START_INDEX]..counters[END_INDEX];
            if !range.is_empty() {
                writes.add_loss(inode).ranges.push(range);
            }
            if counters[APPENDED_BYTES_INDEX] > 0 {
                let appended_bytes = writes.add_loss(inode).appended_bytes.get_or_insert(0);
                *appended_bytes += counters[APPENDED_BYTES_INDEX];
            }
        }
        Ok(writes)
    }

    fn add_loss(&mut self, inode: InodeId) -> &mut RecordedDrops {
        let (old, details) = self.drops.remove(&inode).unzip();
        let drops = RecordedDrops {
            drop_count: u64::MAX,
            is_reported: false,
            error: create_loss_error(),
            appended_bytes: old.as_ref().and_then(|old| old.appended_bytes),
            ranges: old.map_or_else(Vec::new, |old| old.ranges),
        };
        let mut details = DropDetails {
            data_version: None,
            ..details.unwrap_or_default()
        };
        let file_ids = self.lock_file_ids.get(&inode).cloned().unwrap_or_default();
        (details.lock_file_ids).extend(self.exclusive_file_ids.range(file_ids));
        &mut self.drops.entry(inode).or_insert((drops, details)).0
    }

    pub fn add_lost_append(&mut self, inode: InodeId) {
        self.add_loss(inode).appended_bytes.get_or_insert(0);
    }

    pub fn list_inodes(&self) -> impl Iterator<Item = InodeId> {
        self.drops.keys().copied()
    }

    /// Whether a handle that was opened at `drop_count` has a sticky error.
    pub fn has_drop_after(&self, inode: InodeId, drop_count: u64) -> bool {
        (self.drops.get(&inode)).is_some_and(|(drops, _)| drops.drop_count > drop_count)
    }

    /// `data_version` follows the end of the predecessor's sessions, and is `None` if the shard has not answered.
    pub fn record_drops(
        &self,
        pipeline: &WritePipeline,
        inode: InodeId,
        data_version: Option<u64>,
        lifetime: Lifetime,
    ) {
        let Some(value @ (drops, _)) = self.drops.get(&inode) else {
            return;
        };
        if drops.drop_count == u64::MAX {
            tracing::error!(%inode, ranges = ?drops.ranges, appended_bytes = drops.appended_bytes, "the previous worker has lost buffered writes");
        }
        let buffer = pipeline.open_buffer(inode, lifetime);
        buffer.0.shard.change_file(inode, |file| {
            (file.dropped_writes)
                .restore_drops(value.clone(), data_version.unwrap_or(UNKNOWN_VERSION));
        });
    }
}

pub(crate) fn create_loss_error() -> Error {
    let reason = "the mount's worker has ended before the commit of these writes".into();
    Error::Unavailable { reason }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_protocol::{ClusterId, FileError};

    use super::*;
    use crate::ErrorReport;

    const INODE: InodeId = InodeId(7);

    fn create_store() -> (RecordStore, File) {
        let store = RecordStore::default();
        let file = store.create_file(ClusterId(1)).unwrap();
        (store, file)
    }

    /// The predecessor has exclusive locks through the handles 2, 4 and 6.
    fn read_drops(file: &File) -> Option<(RecordedDrops, DropDetails)> {
        let records = InheritedRecords::read_file(file).unwrap();
        let mut writes = InheritedWrites::new(&records, [2, 4, 6].into()).unwrap();
        writes.drops.remove(&INODE)
    }

    #[test]
    fn successor_finds_the_buffered_writes_until_the_file_is_clean() {
        let ((store, file), mut state) = (create_store(), FileState::default());
        state.record.create_record(&store, INODE);
        assert_eq!(read_drops(&file), None);
        state.record.add_write(WritePosition::At(100), 10);
        state.record.set_required_locks(&store, INODE, Some(4..5));
        state.record.add_write(WritePosition::At(50), 10);
        state.record.add_write(WritePosition::Append, 3);
        let (drops, details) = read_drops(&file).unwrap();
        assert_eq!(
            (drops.ranges, drops.appended_bytes, details.lock_file_ids),
            (Vec::from_iter(Some(50..110)), Some(3), [4].into())
        );
        state.update_record(&store, INODE);
        assert_eq!(read_drops(&file), None);
    }

    #[test]
    fn restored_drops_give_the_same_record() {
        for seed in 0..200 {
            let (mut random, mut state) = (ChaCha8Rng::seed_from_u64(seed), FileState::default());
            for data_version in 1..20 {
                let (record, start) = (&mut state.dropped_writes, random.random_range(0..100));
                let range = start..start + random.random_range(0..30);
                match random.random_range(0..6) {
                    0 => record.add_lock_file_ids([start]),
                    1 => record.add_ranges(vec![range], FileError::NoSpace.into(), data_version),
                    2 => record.record_write(range),
                    3 => record.record_local_version(data_version),
                    4 => record.record_truncation(start),
                    _ => record.record_report(ErrorReport::Explicit),
                }
            }
            // A successor counts all earlier drops as one.
            let mut expected = state.dropped_writes.describe_drops();
            (expected.iter_mut()).for_each(|(drops, _)| drops.drop_count = 1);
            for replacement_count in 1..=3 {
                let (store, file) = create_store();
                state.update_record(&store, INODE);
                let drops = read_drops(&file);
                state = FileState::default();
                if let Some(drops) = drops {
                    (state.dropped_writes).restore_drops(drops, 100 * replacement_count);
                }
                let actual = state.dropped_writes.describe_drops();
                assert_eq!(actual, expected, "seed {seed}");
            }
        }
    }
}
