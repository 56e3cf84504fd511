//! The record of the accepted writes and stores that a mount has dropped from one file. It does no I/O.
//!
//! Invariants:
//! - A handle that was open at a drop has its error until this mount empties the file. A later handle
//!   has none, except that it cannot read the dropped ranges while such a handle is open for writing.
//! - The file is incomplete, also without a handle, until the dropped bytes are replaced or removed.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;
use shinglefs_protocol::{Error, FileError, Result};

use super::records::{DropDetails, RecordedDrops};

/// A record for a successor has one range instead of more than these.
const MAX_RECORDED_RANGE_COUNT: usize = 64;

/// Stands for the data version of a file whose shard has not answered since the takeover.
pub(crate) const UNKNOWN_VERSION: u64 = u64::MAX;

/// How an application has learned of a drop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErrorReport {
    #[default]
    None,
    /// By a result that shells and the exit of a process discard.
    Close,
    /// By the result of a write or an `fsync`.
    Explicit,
}

#[derive(Default)]
pub(crate) struct DroppedWrites {
    drop_count: u64,
    /// The open writable handles.
    writer_count: usize,
    /// Those that were open at the latest drop. Their programs may tell others to read the dropped bytes.
    failed_writer_count: usize,
    /// The cause of the latest drop.
    error: Option<Error>,
    ranges: RangeSet<u64>,
    /// Appends have no range.
    has_appends: bool,
    /// Their total length, if `has_appends` is set.
    appended_bytes: u64,
    report: ErrorReport,
    /// The file's known data version at the latest drop.
    drop_version: u64,
    /// That of this mount's latest change, which a successor could not tell from another mount's.
    local_version: u64,
    /// The handles of the exclusive locks whose release must fail while the file is incomplete.
    pub(super) lock_file_ids: BTreeSet<u64>,
}

impl DroppedWrites {
    pub(super) fn drop_count(&self) -> u64 {
        self.drop_count
    }

    pub(super) fn add_writer(&mut self) {
        self.writer_count += 1;
    }

    /// `drop_count` is the count at the open of that handle.
    pub(super) fn remove_writer(&mut self, drop_count: u64) {
        self.writer_count -= 1;
        self.failed_writer_count -= usize::from(drop_count < self.drop_count);
    }

    /// Call it before [`Self::add_ranges`].
    pub(super) fn add_appended_bytes(&mut self, length_bytes: u64) {
        self.appended_bytes = u64::from(self.has_appends) * self.appended_bytes + length_bytes;
    }

    /// Call it before [`Self::add_ranges`], with the exclusive locks on which those ranges depend.
    pub(super) fn add_lock_file_ids(&mut self, file_ids: impl IntoIterator<Item = u64>) {
        if !self.is_incomplete() {
            self.lock_file_ids.clear();
        }
        self.lock_file_ids.extend(file_ids);
    }

    /// An empty range stands for an append.
    pub(super) fn add_ranges(&mut self, ranges: Vec<Range<u64>>, error: Error, data_version: u64) {
        if ranges.is_empty() {
            return;
        }
        // No name can publish a deleted file.
        if error != FileError::StaleInode.into() {
            self.has_appends |= ranges.iter().any(Range::is_empty);
            (self.ranges).extend(ranges.into_iter().filter(|range| !range.is_empty()));
        }
        self.count_drop(error, data_version);
    }

    fn count_drop(&mut self, error: Error, data_version: u64) {
        self.drop_count += 1;
        self.failed_writer_count = self.writer_count;
        self.drop_version = self.drop_version.max(data_version);
        (self.error, self.report) = (Some(error), ErrorReport::None);
    }

    /// Returns `None` if no handle can have an error.
    pub(super) fn describe_drops(&self) -> Option<(RecordedDrops, DropDetails)> {
        let error = self.error.clone()?;
        let ranges = match self.ranges.first().zip(self.ranges.last()) {
            Some((first, last)) if self.ranges.len() > MAX_RECORDED_RANGE_COUNT => {
                Vec::from_iter(Some(first.start..last.end))
            }
            _ => Vec::from_iter(self.ranges.iter().cloned()),
        };
        let drops = RecordedDrops {
            drop_count: self.drop_count,
            error,
            ranges,
            appended_bytes: self.has_appends.then_some(self.appended_bytes),
            is_reported: self.report == ErrorReport::Explicit,
        };
        let details = DropDetails {
            data_version: Some(self.drop_version.max(self.local_version)),
            lock_file_ids: self.lock_file_ids.clone(),
        };
        Some((drops, details))
    }

    /// Adds those of a predecessor as one drop. If its version is unknown, it has the file's `data_version`.
    pub(super) fn restore_drops(
        &mut self,
        (drops, details): (RecordedDrops, DropDetails),
        data_version: u64,
    ) {
        self.lock_file_ids = details.lock_file_ids;
        self.ranges.extend(drops.ranges);
        self.has_appends = drops.appended_bytes.is_some();
        self.appended_bytes = drops.appended_bytes.unwrap_or(0);
        let drop_version = details.data_version.unwrap_or(UNKNOWN_VERSION);
        self.count_drop(drops.error, drop_version.min(data_version));
        if drops.is_reported {
            self.report = ErrorReport::Explicit;
        }
    }

    /// No change replaces the earlier and later drops until [`Self::resolve_version`].
    pub(crate) fn forget_version(&mut self) {
        self.drop_version = UNKNOWN_VERSION;
    }

    pub(crate) fn resolve_version(&mut self, data_version: u64) {
        if self.drop_version == UNKNOWN_VERSION {
            self.drop_version = data_version;
        }
    }

    /// Records that a later change has replaced or removed the bytes of `range`.
    pub fn remove_range(&mut self, range: Range<u64>) {
        self.has_appends &= range.end < u64::MAX;
        if !range.is_empty() {
            self.ranges.remove(range);
        }
    }

    /// Records the commit of a later write. A writer that knows of a dropped append continues without it.
    pub(super) fn record_write(&mut self, range: Range<u64>) {
        self.has_appends &= self.report != ErrorReport::Explicit;
        self.remove_range(range);
    }

    /// Returns the data version at the latest drop, and the number of drops, if the file is incomplete.
    pub fn get_latest_drop(&self) -> Option<(u64, u64)> {
        (self.is_incomplete() && self.drop_version != UNKNOWN_VERSION)
            .then_some((self.drop_version, self.drop_count))
    }

    /// Records that this mount's change has led to `data_version`.
    pub fn record_local_version(&mut self, data_version: u64) {
        if self.is_incomplete() {
            self.local_version = self.local_version.max(data_version);
        }
        if self.drop_version.checked_add(1) == Some(data_version) {
            self.drop_version = data_version;
        }
    }

    /// Records a truncation by this mount.
    pub fn record_truncation(&mut self, size_bytes: u64) {
        self.remove_range(size_bytes..u64::MAX);
        self.error.take_if(|_| size_bytes == 0);
    }

    pub fn record_report(&mut self, report: ErrorReport) {
        self.report = self.report.max(report);
    }

    pub fn is_reported(&self) -> bool {
        self.report != ErrorReport::None
    }

    pub fn is_incomplete(&self) -> bool {
        self.has_appends || !self.ranges.is_empty()
    }

    /// Returns the size that a file of `size_bytes` would have with the dropped bytes.
    pub fn compute_accepted_size(&self, size_bytes: u64) -> u64 {
        let end_offset = self.ranges.last().map_or(0, |range| range.end);
        size_bytes.max(end_offset) + u64::from(self.has_appends) * self.appended_bytes
    }

    /// Fails if the file is incomplete.
    pub fn check_file(&self) -> Result<()> {
        self.fail_if(self.is_incomplete())
    }

    /// Does the same unless the drop has had `report`, which it then has.
    pub fn report_once(&mut self, report: ErrorReport) -> Result<()> {
        let is_due = self.is_incomplete() && self.report < report;
        (self.fail_if(is_due)).inspect_err(|_| self.report = report)
    }

    /// Fails if a drop has followed the open of a handle, at which the count was `drop_count`.
    pub(super) fn check_handle(&self, drop_count: u64) -> Result<()> {
        self.fail_if(self.drop_count > drop_count)
    }

    /// Does the same if `range` has dropped bytes, or if `is_append_expected` and an append was dropped.
    pub(super) fn check_read(
        &self,
        drop_count: u64,
        range: &Range<u64>,
        is_append_expected: bool,
    ) -> Result<()> {
        let is_affected = self.ranges.overlaps(range) || self.has_appends && is_append_expected;
        self.fail_if(is_affected && self.drop_count > drop_count)
    }

    /// Fails if `range` has dropped bytes, and a writable handle from before the drop is still open.
    pub fn check_range(&self, range: &Range<u64>) -> Result<()> {
        self.fail_if(self.failed_writer_count > 0 && self.ranges.overlaps(range))
    }

    fn fail_if(&self, condition: bool) -> Result<()> {
        let error = self.error.as_ref().filter(|_| condition);
        error.cloned().map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILURE: Result<()> = Err(Error::File(FileError::NoSpace));

    fn create_record(range: Range<u64>) -> DroppedWrites {
        let mut record = DroppedWrites::default();
        record.add_ranges(vec![range], FileError::NoSpace.into(), 0);
        record
    }

    #[test]
    fn only_earlier_handles_have_the_error_until_the_file_is_emptied() {
        let mut record = create_record(10..20);
        assert_eq!(
            [0, 1].map(|count| record.check_handle(count)),
            [FAILURE, Ok(())]
        );
        let actual = [0..10, 0..11].map(|range| record.check_read(0, &range, true));
        assert_eq!(actual, [Ok(()), FAILURE]);
        record.record_truncation(5);
        assert_eq!(
            (record.check_handle(0), record.check_file()),
            (FAILURE, Ok(()))
        );
        record.record_truncation(0);
        assert_eq!(record.check_handle(0), Ok(()));
    }

    #[test]
    fn file_is_incomplete_until_each_dropped_byte_is_replaced() {
        let mut record = create_record(10..20);
        record.record_write(0..19);
        assert_eq!(record.check_file(), FAILURE);
        record.record_write(19..20);
        assert_eq!(record.check_file(), Ok(()));
    }

    #[test]
    fn later_write_replaces_only_an_explicitly_reported_append() {
        let mut record = create_record(0..0);
        for (report, expected) in [
            (ErrorReport::Close, FAILURE),
            (ErrorReport::Explicit, Ok(())),
        ] {
            assert_eq!(
                [(); 2].map(|()| record.report_once(report)),
                [FAILURE, Ok(())]
            );
            record.record_write(0..100);
            assert_eq!(record.check_file(), expected);
        }
    }
}
