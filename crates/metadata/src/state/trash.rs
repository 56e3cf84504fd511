//! Moves deleted inodes into the trash and back.
//!
//! The bytes of the trash are garbage to the cleaner and to the quotas. Their only effect on space is
//! that an emptied segment is retained until the planner releases it.

use std::sync::Arc;

use shinglefs_protocol::file::{Attributes, EntryTarget, FileKind, Timestamp};
use shinglefs_protocol::trash::{ListTrash, TrashEntry};
use shinglefs_protocol::{FileError, InodeId, SegmentId};

use super::ShardState;
use super::rules::RulesVersion;
use super::tables::inode::{ANONYMOUS_BIT, Inode};
use super::tables::intents::ReadScope;
use super::tables::trash::InodeDetails;

/// One command moves all extents of a file, so a file with more bypasses the trash.
const MAX_TRASHED_EXTENT_COUNT: u32 = 32_768;

impl ShardState {
    /// Deletes an orphan, into the trash if it was unlinked after `horizon_ns`. Leaves it to a later
    /// command if the `removal_budget` is spent.
    pub(super) fn collect_orphan(
        &mut self,
        inode: InodeId,
        horizon_ns: Option<u64>,
        time: Timestamp,
    ) {
        let is_trashed = self.inodes.get_inode(inode).is_ok_and(|record| {
            horizon_ns.is_some_and(|horizon_ns| record.change_time_ns > horizon_ns as i64)
                && record.mode & ANONYMOUS_BIT == 0
                && record.extent_count <= MAX_TRASHED_EXTENT_COUNT
        });
        if !is_trashed {
            if let Some((record, _)) = self.delete_orphan(inode) {
                if record.mode & ANONYMOUS_BIT == 0 && self.rules_version >= RulesVersion::V2 {
                    self.trash.raise_horizon(record.change_time_ns as u64);
                }
                self.edit_trees().remove_from_tree(inode);
            }
        } else if self.removal_budget > 0 {
            let extents = Vec::from_iter(self.extents.list_extents(inode, 0..u64::MAX));
            let budget = self.removal_budget.saturating_sub(extents.len());
            let allocated_bytes = extents
                .iter()
                .map(|extent| u64::from(extent.length_bytes))
                .sum();
            let reserved_ranges = Vec::from_iter(
                (self.extents.reservations().list_ranges(inode))
                    .chain(self.extents.overwrite_reservations().list_ranges(inode)),
            );
            if let Some((mut record, details)) = self.delete_orphan(inode) {
                record.allocated_bytes = allocated_bytes;
                if self.rules_version >= RulesVersion::V8 {
                    for range in reserved_ranges {
                        record.allocated_bytes += range.end - range.start;
                        self.trash.reservations.restore_row(inode, range);
                    }
                }
                self.trash
                    .insert_inode(inode, (record, details, extents), time);
            }
            self.removal_budget = budget.min(self.removal_budget);
        }
    }

    /// Spends the `removal_budget` on the items up to `horizon_ns`.
    pub(super) fn purge_trash(&mut self, horizon_ns: u64) {
        while self.removal_budget > 0 && self.trash.has_item_up_to(horizon_ns) {
            let (time_ns, inode) = self.trash.list_items().next().expect("there is an item");
            self.trash.raise_horizon(time_ns);
            self.removal_budget -= 1;
            if self.trash.remove_entry(inode, time_ns).is_some() {
                if !self.directories.set_purged_time(inode, time_ns)
                    && let Some(parent) = self.trash.find_directory_mut(inode)
                {
                    Arc::make_mut(parent).purged_time_ns = time_ns;
                }
            } else if let Some((.., extents)) = self.trash.remove_inode(inode) {
                self.removal_budget = self.removal_budget.saturating_sub(extents.len());
                for extent in &extents {
                    self.segments.mark_emptied(extent.stripe.segment);
                }
                self.edit_trees().remove_from_tree(inode);
            }
        }
    }

    pub(super) fn release_segments(&mut self, segments: Vec<SegmentId>) {
        for segment in segments {
            self.trash.release_segment(segment);
            self.segments.mark_emptied(segment);
        }
    }

    /// Pins all segments, and frees those from which the cleaner last moved bytes before `expiry_ns`.
    pub(super) fn pin_segments(&mut self, expiry_ns: u64) {
        if let Some(segment) = self.segments.find_last_segment() {
            self.trash.pins.pin_up_to(segment);
        }
        for segment in Vec::from_iter(self.trash.pins.list_expired_segments(expiry_ns)) {
            self.trash.pins.remove_segment(segment);
            self.segments.mark_emptied(segment);
        }
    }

    pub fn list_trash(&self, request: ListTrash) -> Vec<TrashEntry> {
        let (parent, after_ns) = request.after;
        let marker = (self
            .directories
            .directories()
            .get(&parent)
            .or(self.trash.find_directory(parent)))
        .filter(|directory| request.is_one_directory && directory.purged_time_ns > after_ns)
        .map(|directory| TrashEntry {
            parent,
            time_ns: directory.purged_time_ns,
            name: Default::default(),
            target: EntryTarget {
                inode: InodeId::default(),
                kind: FileKind::Regular,
            },
            parent_time: None,
        });
        marker
            .into_iter()
            .chain(self.trash.list_entries(request))
            .collect()
    }

    /// Fails unless a removed entry of `inode` can be restored.
    pub fn get_restorable_attributes(&self, inode: InodeId) -> Result<Attributes, FileError> {
        (self
            .inodes
            .get_inode(inode)
            .ok()
            .or_else(|| self.trash.find_intact_inode(inode)))
        .filter(|record| record.kind != FileKind::Directory || record.link_count == 0)
        .map(|record| record.to_attributes(inode, self.inodes.find_xattrs(inode)))
        .ok_or(FileError::StaleInode)
    }

    /// Makes a restorable `inode` an orphan if it is in the trash. An intent then keeps its bytes.
    pub(super) fn revive_inode(&mut self, inode: InodeId) {
        let reserved_ranges = Vec::from_iter(self.trash.reservations.list_ranges(inode));
        let Some((record, details, extents)) = self.trash.remove_inode(inode) else {
            return;
        };
        self.inodes
            .insert_orphan(inode, record, details.symlink_target, details.xattrs);
        if let Some(directory) = details.directory {
            self.directories.insert_directory(inode, directory);
        }

        for extent in extents {
            self.trash.set_retained(extent.stripe.segment, false);
            self.edit_extents().map_extent(inode, extent);
        }
        for range in reserved_ranges {
            self.edit_extents().reserve_range(inode, range);
        }
    }

    /// Does nothing unless `inode` is an orphan that no intent is about to link.
    fn delete_orphan(&mut self, inode: InodeId) -> Option<(Inode, InodeDetails)> {
        if self.intents.is_blocked(ReadScope::Inode(inode), u64::MAX)
            || !self.orphans().contains(&inode)
        {
            return None;
        }
        self.edit_extents().release_reservation(inode, 0..u64::MAX);
        self.edit_extents().unmap_range(inode, 0..u64::MAX);
        self.locks.store_locks(inode, Vec::new());
        self.lease_holders.remove_inode(inode);
        self.legacy_history.remove_inode(inode);
        let directory = self.directories.remove_directory(inode);
        let (record, symlink_target, xattrs) = self.inodes.remove_orphan(inode)?;
        Some((
            record,
            InodeDetails {
                directory,
                symlink_target,
                xattrs,
            },
        ))
    }
}
