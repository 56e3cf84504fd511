//! Records the recent transactions that changed the names of a file together with another shard.
//!
//! If that shard is restored to an earlier state, the record shows that it has lost a change. The
//! link count does not, because a lost `unlink` and a lost `rename` cancel each other in it.

use std::ops::Bound;

use shinglefs_protocol::file::{FileKind, Timestamp};
use shinglefs_protocol::maintenance::{LinkChange, MAX_LINK_CHANGE_COUNT};
use shinglefs_protocol::{InodeId, ShardId};

use super::{Operation, RulesVersion, ShardState};
use crate::transaction::Step;

const MAX_PAGE_CHANGE_COUNT: usize = 4096;

impl ShardState {
    fn record_link_change(&mut self, inode: InodeId, peer: ShardId, time: Timestamp) {
        if self.rules_version < RulesVersion::V5 || peer == self.shard {
            return;
        }
        self.link_changes.insert(LinkChange {
            time_ns: time.to_nanoseconds(),
            inode,
            peer,
        });
        if self.link_changes.len() > MAX_LINK_CHANGE_COUNT {
            self.link_changes.remove_min();
        }
    }

    /// Records a new link on this shard to a file of another one. `steps` are those of `operation`.
    pub(super) fn record_coordinated_links(
        &mut self,
        operation: &Operation,
        steps: &[Step],
        time: Timestamp,
    ) {
        if matches!(operation, Operation::Link(_) | Operation::Restore(_)) {
            for inode in steps.iter().filter_map(find_linked_file) {
                self.record_link_change(inode, inode.shard(), time);
            }
        }
    }

    /// Records the names that the applied `steps` of an intent have removed from another shard.
    pub(super) fn record_removed_links(
        &mut self,
        coordinator: ShardId,
        steps: &[Step],
        time: Timestamp,
    ) {
        for step in steps {
            let (inode, peer) = match *step {
                Step::DropLink { inode, parent } => (inode, parent.shard()),
                Step::MoveInode { inode, .. } => (inode, coordinator),
                _ => {
                    if let Some(inode) = find_linked_file(step) {
                        self.record_link_change(inode, coordinator, time);
                    }
                    continue;
                }
            };
            if (self.get_inode(inode))
                .is_ok_and(|file| file.kind == FileKind::Regular && file.link_count > 0)
            {
                self.record_link_change(inode, peer, time);
            }
        }
    }

    pub fn list_link_changes(&self, after: Option<LinkChange>) -> Vec<LinkChange> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let changes = self.link_changes.range((start, Bound::Unbounded));
        changes.take(MAX_PAGE_CHANGE_COUNT).copied().collect()
    }
}

/// Returns the regular file to which `step` gives a name.
fn find_linked_file(step: &Step) -> Option<InodeId> {
    match step {
        Step::SetEntry {
            expected,
            target: Some(target),
            ..
        } if target.kind == FileKind::Regular && *expected != Some(*target) => Some(target.inode),
        _ => None,
    }
}
