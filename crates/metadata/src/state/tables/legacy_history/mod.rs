//! The histories by which the rules before [`RulesVersion::V7`] ordered buffered writes.
//!
//! Nothing reads them. They are frozen, because the snapshots of those rules must replay unchanged, and the
//! first later command clears them.

pub mod explicit_times;
pub mod recent_changes;
pub mod removed_ranges;

use std::sync::Arc;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::TermTime;

use self::explicit_times::ExplicitTimes;
use self::recent_changes::{ChangeKey, RecentChange, RecentChanges};
use self::removed_ranges::{RemovalKey, RemovedRange, RemovedRanges};
use super::row_sizes::HISTORY_ROW_BYTES;
use crate::state::rules::RulesVersion;

#[derive(Clone, Default)]
pub struct LegacyHistory {
    removed_ranges: RemovedRanges,
    explicit_times: ExplicitTimes,
    recent_changes: RecentChanges,
    /// That of the command that is being applied.
    rules_version: RulesVersion,
}

impl LegacyHistory {
    /// Call it before a command with these values is applied.
    pub fn begin_command(&mut self, rules_version: RulesVersion, term_time: Option<TermTime>) {
        if rules_version >= RulesVersion::V7 {
            *self = Self::default();
        }
        self.rules_version = rules_version;
        self.recent_changes.proposal_time = term_time;
        self.explicit_times.proposal_time = term_time.filter(|_| rules_version == RulesVersion::V6);
    }

    pub fn set_sender(&mut self, mount_id: u64) {
        self.recent_changes.mount_id = mount_id;
    }

    pub fn record_explicit_time(&mut self, inode: InodeId) {
        self.explicit_times.record_change(inode);
    }

    pub fn remove_inode(&mut self, inode: InodeId) {
        self.removed_ranges.remove_inode(inode);
        self.explicit_times.remove_inode(inode);
    }

    pub fn clear_recent_changes(&mut self) {
        self.recent_changes = Default::default();
    }

    /// Omits the recent changes.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        (self.removed_ranges.count_rows() + self.explicit_times.count_rows()) as u64
            * HISTORY_ROW_BYTES
    }

    pub fn into_rows(self) -> (RemovedRanges, ExplicitTimes) {
        (self.removed_ranges, self.explicit_times)
    }

    pub fn restore_removal(&mut self, key: RemovalKey, row: RemovedRange) {
        self.removed_ranges.insert_row(key, row);
    }

    pub fn restore_explicit_time(&mut self, inode: InodeId, time: TermTime) {
        self.explicit_times.insert_row(inode, time);
    }

    pub fn restore_change(&mut self, key: ChangeKey, change: Arc<RecentChange>) {
        self.recent_changes.insert_row(key, change);
    }
}
