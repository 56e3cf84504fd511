//! What changes when a shard starts again from an earlier state.

use shinglefs_protocol::file::{EntryTarget, FileKind, Timestamp};
use shinglefs_protocol::maintenance::NamespaceRepair;
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{InodeId, RESTORED_SEQUENCE_SHIFT};

use super::ShardState;
use super::rules::RulesVersion;
use super::tables::intents::ReadScope;
use crate::transaction::NewInode;

impl ShardState {
    /// Other shards and running mounts know the inode ids, session ids and data versions of the lost
    /// states. All other ids contain the term (I7).
    pub(super) fn prepare_restored_state(&mut self, term: u64) {
        self.provisional_log = None;
        let sequence = term << RESTORED_SEQUENCE_SHIFT;
        // The low 32 bits of inode numbers continue, so that they stay unique.
        self.last_sequence = match self.rules_version >= RulesVersion::V8 {
            true => sequence.next_multiple_of(1 << 32) + u64::from(self.last_sequence as u32),
            false => sequence,
        };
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
                NamespaceRepair::CreateDirectory {
                    parent,
                    name,
                    hash_seed,
                } => {
                    if self.read_entry(parent, &name) == Ok(None) {
                        self.create_private_directory(parent, &name, hash_seed, time);
                    }
                }
                NamespaceRepair::FinishRecovery => self.loss_time_ns = None,
            }
        }
    }

    fn create_private_directory(
        &mut self,
        parent: InodeId,
        name: &[u8],
        hash_seed: u64,
        time: Timestamp,
    ) {
        let template = NewInode {
            shard: self.shard,
            parent,
            kind: FileKind::Directory,
            mode: 0o700,
            uid: 0,
            gid: 0,
            device_number: 0,
            symlink_target: Default::default(),
            lifetime: Lifetime::Long,
            lifetime_xattr: None,
            hash_seed,
            time,
            tree: self.inodes.usage.get_tree(parent),
            writer: None,
            inherited_acl: None,
        };
        self.last_sequence += 1;
        let (inode, kind) = (InodeId::new(self.shard, self.last_sequence), template.kind);
        self.create_inode(inode, &template);
        let target = Some(EntryTarget { inode, kind });
        (self.directories).set_entry(
            &mut self.inodes,
            self.rules_version,
            parent,
            name,
            target,
            time,
        );
    }
}
