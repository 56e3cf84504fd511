//! The histories by which the rules before [`RulesVersion::V7`] ordered buffered writes.
//!
//! Nothing reads them. They are frozen, because the snapshots of those rules must replay unchanged, and the
//! first later command clears them.

pub(super) mod explicit_times;
pub(super) mod recent_changes;
pub(super) mod removed_ranges;

use shinglefs_protocol::session::TermTime;

use super::{RulesVersion, ShardState};

impl ShardState {
    /// Call it before a command with `term_time` is applied.
    pub(super) fn prepare_legacy_history(&mut self, term_time: Option<TermTime>) {
        if self.rules_version >= RulesVersion::V7 {
            self.removed_ranges = Default::default();
            self.explicit_times = Default::default();
            self.recent_changes = Default::default();
        }
        self.recent_changes.proposal_time = term_time;
        self.explicit_times.proposal_time =
            term_time.filter(|_| self.rules_version == RulesVersion::V6);
    }
}
