//! What changes when a shard starts again from an earlier state.

use shinglefs_protocol::RESTORED_SEQUENCE_SHIFT;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::NamespaceRepair;

use super::ShardState;
use super::tables::intents::ReadScope;

impl ShardState {
    /// Other shards and running mounts know the inode ids, session ids and data versions of the lost
    /// states. All other ids contain the term (I7).
    pub(super) fn prepare_restored_state(&mut self, term: u64) {
        self.provisional_log = None;
        let sequence = term << RESTORED_SEQUENCE_SHIFT;
        self.last_sequence = sequence;
        self.sessions.set_last_sequence(sequence);
        // A replica has no time of its own.
        let change_times_ns = self
            .inodes
            .list_records()
            .map(|(_, inode)| inode.change_time_ns);
        self.loss_time_ns
            .get_or_insert(change_times_ns.max().unwrap_or(0));
        self.inodes.set_all_data_versions(sequence);
        // The recovery has changed the losses of the columns that it adopted, but not their totals.
        for (id, segment) in self.segments.rows().clone() {
            if let Some((&column, loss)) = segment.list_losses().next() {
                self.segments.set_column_loss(
                    id,
                    column,
                    loss.clone(),
                    self.extents.list_segment_extents(id, None),
                );
            }
        }
        // The sessions' results are incomplete (I11), and open segments have been appended to (I6).
        self.end_sessions(&self.sessions.list_sessions());
        self.segments.seal_all_segments();
        self.segments.free_emptied_segments(&mut self.trash);
    }

    pub fn loss_time_ns(&self) -> Option<i64> {
        self.loss_time_ns
    }

    pub(super) fn repair_namespace(&mut self, time: Timestamp, repairs: Vec<NamespaceRepair>) {
        self.inodes.seals.count_change();
        for repair in repairs {
            match repair {
                NamespaceRepair::SetEntry {
                    parent,
                    name,
                    expected,
                    target,
                } => {
                    if self.read_entry(parent, &name) == Ok(expected) {
                        self.directories.set_entry(
                            &mut self.inodes,
                            self.rules_version,
                            parent,
                            &name,
                            target,
                            time,
                        );
                    }
                }
                NamespaceRepair::SetLinks {
                    inode,
                    expected_change_time,
                    link_count,
                    parent,
                } => {
                    let change_time = self
                        .inodes
                        .get_attributes(inode)
                        .map(|found| found.change_time);
                    if change_time != Ok(expected_change_time)
                        || link_count == 0
                        || self
                            .intents
                            .is_blocked(ReadScope::InodeAndEntries(inode), u64::MAX)
                    {
                        continue;
                    }
                    self.directories.set_parent(inode, parent);
                    self.inodes
                        .set_link_count(inode, link_count, time, self.rules_version);
                }
                NamespaceRepair::KeepSeals {
                    inode,
                    expected_change_time,
                    directories,
                } => {
                    let attributes = self.inodes.get_attributes(inode);
                    if attributes.is_ok_and(|found| found.change_time == expected_change_time) {
                        self.inodes.seals.keep_seals(inode, directories);
                    }
                }
                NamespaceRepair::FinishRecovery => self.loss_time_ns = None,
            }
        }
    }
}
