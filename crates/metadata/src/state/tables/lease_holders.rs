//! The sessions that may hold range leases on each inode, and what has changed since one of them expired.
//!
//! Invariant: while a holder's session lives, no other session changes its leased ranges. So the changes
//! after its expiry are all that its mount must compare with its buffered writes.

use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::{FileUpdate, MAX_EXTENT_COUNT};
use shinglefs_protocol::range_lease::{
    ChangedRanges, FindChangedRanges, LeaseMode, ListNewerRanges, MAX_BATCH_COUNT, NewerRange,
    NewerRanges, intersect_ranges,
};
use shinglefs_protocol::{FileError, InodeId, SessionId};

use super::extents::ExtentTable;
use super::inodes::InodeTable;
use super::sessions::SessionTable;
use crate::state::context::check_condition;

/// The limit on each list of an expired holder. Above it, more bytes count as changed.
const MAX_RANGE_COUNT: usize = 1024;
/// The most extents that one page of [`ListNewerRanges`] visits.
const MAX_VISITED_EXTENT_COUNT: usize = 8 * MAX_EXTENT_COUNT;

pub type HolderKey = (InodeId, SessionId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HolderChanges {
    pub added: Vec<HolderKey>,
    pub removed: Vec<HolderKey>,
}

/// It lasts until its mount closes the file under a later session, or the inode is deleted.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExpiredHolder {
    mount_id: u64,
    /// That of the file at the expiry. Each later write has left an extent with a newer origin.
    data_version: u64,
    /// The later truncations and holes, which leave none. They are sorted and disjoint.
    removed_ranges: Arc<Vec<Range<u64>>>,
    /// The bytes that later commits of mapped pages have only repeated. They are sorted and disjoint.
    repeated_ranges: Arc<Vec<Range<u64>>>,
    /// Whether the modification time has been set explicitly since.
    is_time_set: bool,
}

impl ExpiredHolder {
    fn add_removal(&mut self, range: Range<u64>) {
        let ranges = RangeSet::from_iter(self.removed_ranges.iter().cloned().chain([range]));
        let mut ranges = Vec::from_iter(ranges);
        if ranges.len() > MAX_RANGE_COUNT
            && let Some(index) =
                (1..ranges.len()).min_by_key(|&index| ranges[index].start - ranges[index - 1].end)
        {
            ranges[index - 1].end = ranges.remove(index).end;
        }
        self.removed_ranges = Arc::new(ranges);
    }
}

#[derive(Clone, Default)]
pub struct LeaseHolders {
    live: OrdSet<HolderKey>,
    expired: OrdMap<HolderKey, ExpiredHolder>,
}

fn get_key_range(inode: InodeId) -> std::ops::RangeInclusive<HolderKey> {
    (inode, SessionId(0))..=(inode, SessionId(u64::MAX))
}

impl LeaseHolders {
    pub fn list_rows(&self) -> impl Iterator<Item = HolderKey> {
        self.live.iter().copied()
    }

    pub fn list_sessions(&self, inode: InodeId) -> Vec<SessionId> {
        Vec::from_iter((self.live.range(get_key_range(inode))).map(|(_, session)| *session))
    }

    pub fn count_rows(&self) -> usize {
        self.live.len() + self.expired.len()
    }

    fn list_expired_keys(&self, inode: InodeId) -> Vec<HolderKey> {
        Vec::from_iter((self.expired.range(get_key_range(inode))).map(|(key, _)| *key))
    }

    /// Whether a holder of `inode` has expired between two data versions. It must tell their extents apart.
    pub fn has_expiry_between(&self, inode: InodeId, first: u64, second: u64) -> bool {
        let versions = first.min(second)..first.max(second);
        (self.expired.range(get_key_range(inode)))
            .any(|(_, holder)| versions.contains(&holder.data_version))
    }

    pub fn record_removal(&mut self, inode: InodeId, range: Range<u64>) {
        for key in (self.list_expired_keys(inode).iter()).filter(|_| !range.is_empty()) {
            self.expired[key].add_removal(range.clone());
        }
    }

    pub fn record_explicit_time(&mut self, inode: InodeId) {
        for key in self.list_expired_keys(inode) {
            self.expired[&key].is_time_set = true;
        }
    }

    pub fn remove_inode(&mut self, inode: InodeId) {
        for session in self.list_sessions(inode) {
            self.live.remove(&(inode, session));
        }
        for key in self.list_expired_keys(inode) {
            self.expired.remove(&key);
        }
    }

    pub fn into_rows(self) -> (OrdSet<HolderKey>, OrdMap<HolderKey, ExpiredHolder>) {
        (self.live, self.expired)
    }

    pub fn restore_holder(&mut self, key: HolderKey) {
        self.live.insert(key);
    }

    pub fn restore_expired_holder(&mut self, key: HolderKey, holder: ExpiredHolder) {
        self.expired.insert(key, holder);
    }

    /// Does nothing if the session has ended, or the inode is no regular file.
    pub fn add_holder(
        &mut self,
        inodes: &InodeTable,
        table: &SessionTable,
        (inode, session): HolderKey,
    ) {
        if table.get_mount_id(session).is_ok() && inodes.get_regular_file(inode).is_ok() {
            self.live.insert((inode, session));
        }
    }

    pub fn change_holders(
        &mut self,
        inodes: &InodeTable,
        table: &SessionTable,
        changes: HolderChanges,
    ) {
        for key in changes.added {
            self.add_holder(inodes, table, key);
        }
        for (inode, session) in changes.removed {
            let mount_id = table.get_mount_id(session).ok();

            self.live.remove(&(inode, session));
            for key in self.list_expired_keys(inode) {
                if Some(self.expired[&key].mount_id) == mount_id {
                    self.expired.remove(&key);
                }
            }
        }
    }

    /// Call it before `sessions` are removed.
    pub fn expire_holders(
        &mut self,
        inodes: &InodeTable,
        table: &SessionTable,
        sessions: &[SessionId],
    ) {
        let sessions = std::collections::BTreeSet::from_iter(sessions);
        for key @ (inode, session) in self.live.clone() {
            if sessions.contains(&session) {
                let holder = ExpiredHolder {
                    mount_id: table.get_mount_id(session).unwrap_or_default(),
                    data_version: inodes.get_inode(inode).map_or(0, |file| file.data_version),
                    removed_ranges: Arc::default(),
                    repeated_ranges: Arc::default(),
                    is_time_set: false,
                };
                self.live.remove(&key);
                self.expired.insert(key, holder);
            }
        }
    }

    /// Returns the parts of `ranges` that have been written since the expiry of `holder`. With `has_mmap_writes`, that
    /// includes mmap writes.
    fn collect_written_ranges(
        table: &ExtentTable,
        inode: InodeId,
        holder: &ExpiredHolder,
        ranges: impl IntoIterator<Item = Range<u64>>,
        has_mmap_writes: bool,
    ) -> RangeSet<u64> {
        let mut written_ranges = RangeSet::new();
        for range in ranges {
            let extents = table.list_extents(inode, range.clone()).filter(|extent| {
                let origin = table.get_origin(inode, extent);
                origin.data_version > holder.data_version && (origin.is_exact || has_mmap_writes)
            });
            let parts = extents.filter_map(|extent| extent.clip_to_range(range.clone()));
            written_ranges.extend(parts.map(|part| part.file_offset..part.end_offset()));
        }
        for range in holder.repeated_ranges.iter() {
            written_ranges.remove(range.clone());
        }
        written_ranges
    }

    /// Call it before a valid `update` is applied at `base_offset`.
    pub fn record_repeated_ranges(
        &mut self,
        table: &ExtentTable,
        update: &FileUpdate,
        base_offset: u64,
    ) {
        let (inode, is_mapped) = (update.inode, !update.preconditions.is_empty());
        for key in self.list_expired_keys(inode) {
            let holder = &self.expired[&key];
            if !is_mapped && holder.repeated_ranges.is_empty() {
                continue;
            }
            let ranges = (update.extents.iter())
                .map(|extent| base_offset + extent.file_offset..base_offset + extent.end_offset())
                .filter(|range| !range.is_empty());
            let mut repeated = RangeSet::from_iter(holder.repeated_ranges.iter().cloned());
            let mut changed = RangeSet::from_iter(ranges.clone());
            if is_mapped {
                repeated.extend(ranges.clone());
                changed = Self::collect_written_ranges(table, inode, holder, ranges, true);
                let mmap_writes = update
                    .stored_ranges
                    .iter()
                    .map(|stored| stored.range.clone());
                changed.extend(mmap_writes.filter(|range| !range.is_empty()));
            }
            changed.into_iter().for_each(|range| repeated.remove(range));
            self.expired[&key].repeated_ranges =
                Arc::new(repeated.into_iter().take(MAX_RANGE_COUNT).collect());
        }
    }

    pub fn find_changed_ranges(
        &self,
        inodes: &InodeTable,
        table: &ExtentTable,
        request: &FindChangedRanges,
    ) -> Result<ChangedRanges, FileError> {
        let inode = request.inode;
        inodes.get_regular_file(inode)?;
        let is_valid =
            request.ranges.len() <= MAX_BATCH_COUNT && !request.ranges.iter().any(Range::is_empty);
        check_condition(is_valid, FileError::InvalidArgument)?;
        let all_ranges = || ChangedRanges {
            ranges: request.ranges.clone(),
            ..ChangedRanges::default()
        };
        let Some(holder) = self.expired.get(&(inode, request.session)) else {
            return Ok(all_ranges());
        };
        let removed_ranges = RangeSet::from_iter(holder.removed_ranges.iter().cloned());
        let (ranges, has_mmap_writes) = (
            request.ranges.iter().cloned(),
            request.mode != LeaseMode::Map,
        );
        let mut changed_ranges =
            Self::collect_written_ranges(table, inode, holder, ranges, has_mmap_writes);
        for range in &request.ranges {
            let removals = removed_ranges.overlapping(range);
            changed_ranges.extend(removals.filter_map(|removal| intersect_ranges(removal, range)));
        }
        // The reply must fit into one message.
        if changed_ranges.len() > MAX_VISITED_EXTENT_COUNT {
            return Ok(all_ranges());
        }
        Ok(ChangedRanges {
            ranges: Vec::from_iter(changed_ranges),
            is_exact: holder.removed_ranges.len() < MAX_RANGE_COUNT,
            is_time_set: holder.is_time_set,
        })
    }
}

pub fn list_newer_ranges(
    inodes: &InodeTable,
    table: &ExtentTable,
    request: &ListNewerRanges,
) -> Result<NewerRanges, FileError> {
    let (inode, file) = (request.inode, inodes.get_regular_file(request.inode)?);
    let mut extents = table.list_extents(inode, request.offset..u64::MAX);
    let ranges = (extents.by_ref().take(MAX_VISITED_EXTENT_COUNT)).filter_map(|extent| {
        let origin = table.get_origin(inode, &extent);
        (origin.data_version > request.data_version).then(|| NewerRange {
            range: extent.file_offset..extent.end_offset(),
            data_version: origin.data_version,
            is_single_write: origin.is_exact,
        })
    });
    Ok(NewerRanges {
        ranges: ranges.collect(),
        next_offset: extents.next().map(|extent| extent.file_offset),
        truncated_size_bytes: (file.get_truncation_version() > request.data_version)
            .then_some(file.size_bytes),
    })
}
