//! What changes when a shard starts again from an earlier state.

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::NamespaceRepair;

use super::{ReadScope, ShardState};

/// Sequence numbers continue at `term << RESTORED_SEQUENCE_SHIFT`. A term has 22 bits, and a mount
/// uses bit 51 of an inode id.
const RESTORED_SEQUENCE_SHIFT: u32 = 29;

impl ShardState {
    /// Other shards and running mounts know the inode ids, session ids and data versions of the lost
    /// states. All other ids contain the term (I7).
    pub(super) fn prepare_restored_state(&mut self, term: u64) {
        self.provisional_log = None;
        let sequence = term << RESTORED_SEQUENCE_SHIFT;
        self.counters.last_sequence = sequence;
        self.counters.last_session_sequence = sequence;
        // A replica has no time of its own.
        let inodes = self.inodes.iter_from(InodeId::default());
        let change_time_ns = inodes.map(|(_, inode)| inode.change_time_ns).max();
        self.loss_time_ns.get_or_insert(change_time_ns.unwrap_or(0));
        let ids = Vec::from_iter(self.inodes.iter_from(InodeId::default()).map(|(id, _)| *id));
        for id in ids {
            self.inodes
                .get_mut(&id)
                .expect("the inode was just listed")
                .data_version = sequence;
        }
        // The recovery has changed the losses of the columns that it adopted, but not their totals.
        for (id, segment) in self.segments.clone() {
            if let Some((&column, loss)) = segment.list_losses().next() {
                self.set_column_loss(id, column, loss.clone());
            }
        }
        // The sessions' results are incomplete (I11), and open segments have been appended to (I6).
        self.end_sessions(&self.list_sessions());
        for segment in self.open_segments.clone() {
            self.seal_segment(segment);
        }
        self.free_emptied_segments();
    }

    pub fn loss_time_ns(&self) -> Option<i64> {
        self.loss_time_ns
    }

    pub(super) fn repair_namespace(&mut self, time: Timestamp, repairs: Vec<NamespaceRepair>) {
        self.seal_change_count += 1;
        for repair in repairs {
            match repair {
                NamespaceRepair::SetEntry {
                    parent,
                    name,
                    expected,
                    target,
                } => {
                    if self.read_entry(parent, &name) == Ok(expected) {
                        self.set_entry(parent, &name, target, time);
                    }
                }
                NamespaceRepair::SetLinks {
                    inode,
                    expected_change_time,
                    link_count,
                    parent,
                } => {
                    let change_time = self.get_attributes(inode).map(|found| found.change_time);
                    if change_time != Ok(expected_change_time)
                        || link_count == 0
                        || self.is_blocked(ReadScope::InodeAndEntries(inode), u64::MAX)
                    {
                        continue;
                    }
                    if let Some(directory) = self.get_directory_mut(inode) {
                        directory.parent = parent;
                    }
                    self.set_link_count(inode, link_count, time);
                }
                NamespaceRepair::FinishRecovery => self.loss_time_ns = None,
            }
        }
    }
}
