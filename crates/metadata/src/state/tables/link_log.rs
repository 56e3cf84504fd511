//! Records the recent transactions that changed the names of a file together with another shard.
//!
//! If that shard is restored to an earlier state, the record shows that it has lost a change. The
//! link count does not, because a lost `unlink` and a lost `rename` cancel each other in it.

use std::ops::Bound;

use imbl::{OrdSet, Vector};
use shinglefs_protocol::file::{FileKind, Timestamp};
use shinglefs_protocol::maintenance::{LinkChange, MAX_LINK_CHANGE_COUNT};
use shinglefs_protocol::{InodeId, ShardId};

use super::inodes::InodeTable;
use crate::state::rules::RulesVersion;
use crate::transaction::{Step, TransactionId};

const MAX_PAGE_CHANGE_COUNT: usize = 4096;
/// Only the transactions that a peer records after this shard's last change are needed.
const MAX_APPLIED_TRANSACTION_COUNT: usize = 1024;

#[derive(Clone, Default)]
pub struct LinkLog {
    shard: ShardId,
    link_changes: OrdSet<LinkChange>,
    /// See `ListAppliedTransactions`. The oldest is first.
    applied_transactions: Vector<TransactionId>,
}

impl LinkLog {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            ..Self::default()
        }
    }

    pub fn into_rows(self) -> (OrdSet<LinkChange>, Vector<TransactionId>) {
        (self.link_changes, self.applied_transactions)
    }

    pub fn restore_change(&mut self, change: LinkChange) {
        self.link_changes.insert(change);
    }

    pub fn restore_transaction(&mut self, transaction: TransactionId) {
        self.applied_transactions.push_back(transaction);
    }

    pub fn record_link_change(
        &mut self,
        rules_version: RulesVersion,
        transaction: TransactionId,
        inode: InodeId,
        peer: ShardId,
        time: Timestamp,
    ) {
        if rules_version < RulesVersion::V5 || peer == self.shard {
            return;
        }
        self.link_changes.insert(LinkChange {
            time_ns: time.to_nanoseconds(),
            inode,
            peer,
            transaction,
        });
        if self.link_changes.len() > MAX_LINK_CHANGE_COUNT {
            self.link_changes.remove_min();
        }
    }

    /// Records the names that the applied `steps` of an intent have removed from another shard.
    pub fn record_removed_links(
        &mut self,
        inodes: &InodeTable,
        rules_version: RulesVersion,
        transaction: TransactionId,
        steps: &[Step],
        time: Timestamp,
    ) {
        let coordinator = transaction.coordinator;
        for step in steps {
            let (inode, peer) = match *step {
                Step::DropLink { inode, parent } => (inode, parent.shard()),
                Step::MoveInode { inode, .. } => (inode, coordinator),
                _ => {
                    if let Some(inode) = find_linked_file(step) {
                        self.record_link_change(
                            rules_version,
                            transaction,
                            inode,
                            coordinator,
                            time,
                        );
                    }
                    continue;
                }
            };
            if (inodes.get_inode(inode))
                .is_ok_and(|file| file.kind == FileKind::Regular && file.link_count > 0)
            {
                self.record_link_change(rules_version, transaction, inode, peer, time);
            }
        }
    }

    /// Records the proof that this state has not lost its `steps` of `transaction`. Times cannot prove
    /// that, because the shards of a transaction apply it at different times.
    pub fn record_applied_transaction(
        &mut self,
        rules_version: RulesVersion,
        transaction: TransactionId,
        steps: &[Step],
    ) {
        let is_removal =
            |step: &Step| matches!(step, Step::SetEntry { expected, .. } if expected.is_some());
        if rules_version >= RulesVersion::V5 && steps.iter().any(is_removal) {
            self.applied_transactions.push_back(transaction);
            if self.applied_transactions.len() > MAX_APPLIED_TRANSACTION_COUNT {
                self.applied_transactions.pop_front();
            }
        }
    }

    pub fn list_applied_transactions(&self) -> Vec<TransactionId> {
        self.applied_transactions.iter().copied().collect()
    }

    pub fn list_link_changes(&self, after: Option<LinkChange>) -> Vec<LinkChange> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let changes = self.link_changes.range((start, Bound::Unbounded));
        changes.take(MAX_PAGE_CHANGE_COUNT).copied().collect()
    }
}

/// Returns the regular file to which `step` gives a name.
pub fn find_linked_file(step: &Step) -> Option<InodeId> {
    match step {
        Step::SetEntry {
            expected,
            target: Some(target),
            ..
        } if target.kind == FileKind::Regular && *expected != Some(*target) => Some(target.inode),
        _ => None,
    }
}
