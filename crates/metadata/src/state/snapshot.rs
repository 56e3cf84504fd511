//! Snapshots: a sequence of records, cut into chunks that are each an array of records.
//!
//! The encoder owns an O(1) clone of the state, so the shard keeps serving meanwhile. The large
//! tables are stored page by page, so restoring them searches nothing. For that reason the segment
//! index is stored too. Restoring a record rebuilds its part of the other derived fields.
//!
//! A page that changes before it is encoded exists twice. The cleaner rewrites the extents and the
//! segment index in bulk, so they are encoded first.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::LinkChange;
use shinglefs_protocol::quota::{Amount, Quota, QuotaKey};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::session::TermTime;
use shinglefs_protocol::{Error, InodeId, Result, SegmentId, SessionId, ShardId, TreeId, codec};
use shinglefs_replication::StateMachine;

use super::entries::{Directory, Entry};
use super::extents::ExtentLocation;
use super::inode::{Inode, MANY_EXTENTS_COUNT};
use super::intents::Intent;
use super::lease_holders::{ExpiredHolder, HolderKey};
use super::locks::HeldLock;
use super::paged_map::Page;
use super::quotas::TreeScan;
use super::recent_changes::{ChangeKey, RecentChange};
use super::removed_ranges::{RemovalKey, RemovedRange};
use super::seals::SealKey;
use super::sessions::Session;
use super::shared_ranges::SharedRow;
use super::trash_tables::TrashRecord;
use super::{Command, Counters, RequestResult, RulesVersion, ShardState, ZoneTask};
use crate::transaction::TransactionId;

/// A chunk ends with the first record that takes it above this size.
const CHUNK_SIZE_BYTES: usize = 896 << 10;
const ARRAY_32_MARKER: u8 = 0xdd;

#[derive(Serialize, Deserialize)]
enum Record {
    Counters(Counters),
    Inodes(Page<InodeId, Inode>),
    Entries(Page<(InodeId, u64), Entry>),
    Extents(Page<(InodeId, u64), ExtentLocation>),
    SegmentIndex(Page<(SegmentId, InodeId, u64), ()>),
    Directory(InodeId, Arc<Directory>),
    Symlink(InodeId, Bytes),
    Xattrs(InodeId, Arc<Vec<(Bytes, Bytes)>>),
    Locks(InodeId, Arc<Vec<HeldLock>>),
    Segment(Arc<Segment>),
    ZoneTask(ColumnLocation, ZoneTask),
    Session(SessionId, Session),
    Result((SessionId, u64), RequestResult),
    Intent(TransactionId, Arc<Intent>),
    Decision(TransactionId, Vec<(ShardId, u64)>),
    DiscardedRange(InodeId, Range<u64>),
    Quota(QuotaKey, Quota),
    RemoteUsage(QuotaKey, Amount),
    InodeTrees(Page<InodeId, TreeId>),
    TreeScan(InodeId, TreeScan),
    Trash(TrashRecord),
    /// An encoded command, which is applied to the preceding records.
    ProvisionalCommand(Bytes),
    IdleTime((SessionId, u64)),
    LockQueue((InodeId, Arc<Vec<HeldLock>>)),
    LinkSearch((InodeId, u64)),
    LinkChange(LinkChange),
    /// The first one counts.
    LossTime(i64),
    AppliedTransaction(TransactionId),
    RemovedRange((RemovalKey, RemovedRange)),
    ExplicitTime((InodeId, TermTime)),
    RecentChange((ChangeKey, Arc<RecentChange>)),
    PeakMemory(u64),
    /// Follows `Counters`, so that a binary that lacks these rules reads no further record.
    ActiveRules(RulesVersion),
    Reservation((InodeId, Range<u64>)),
    Allotment((QuotaKey, Amount)),
    OtherTrees((InodeId, Vec<TreeId>)),
    LeaseHolder(HolderKey),
    ExpiredHolder((HolderKey, ExpiredHolder)),
    Seals(Page<SealKey, ()>),
    SharedRange(SharedRow),
}

/// One chunk of a snapshot, whose segments a recovery can correct without the whole state.
pub struct SnapshotChunk(Vec<Record>);

impl SnapshotChunk {
    pub fn decode(chunk: &[u8]) -> Result<Self> {
        codec::decode(chunk).map(Self)
    }

    /// Returns the last chunk of a source that has the changes up to `time`.
    pub fn from_loss_time(time: Timestamp) -> Self {
        Self(vec![Record::LossTime(time.to_nanoseconds())])
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }

    pub fn list_segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        self.0.iter_mut().filter_map(|record| match record {
            Record::Segment(segment) => Some(Arc::make_mut(segment)),
            _ => None,
        })
    }
}

impl ShardState {
    fn into_records(self) -> impl Iterator<Item = Record> + Send {
        let changes = self.list_snapshot_changes().into_iter();
        let directories = self.directories.into_iter();
        let tasks = self.zone_tasks.into_iter();
        let ranges = self.discarded_ranges.into_ranges();
        let quotas = self.quota_table.quotas.into_iter();
        let remote_usage = self.quota_table.remote_usage.into_iter();
        let allotments = self.quota_table.allotments.into_iter();
        let scans = self.tree_scans.into_iter();
        let seal_pages = self.seals.into_pages();
        std::iter::once(Record::Counters(self.counters))
            .chain(self.active_rules.map(Record::ActiveRules))
            .chain(self.extents.into_pages().map(Record::Extents))
            .chain(self.segment_index.into_pages().map(Record::SegmentIndex))
            // The usage is derived from the inodes, by these three tables.
            .chain(quotas.map(|(key, quota)| Record::Quota(key, quota)))
            .chain(self.inode_trees.into_pages().map(Record::InodeTrees))
            .chain(self.other_trees.into_iter().map(Record::OtherTrees))
            .chain(self.inodes.into_pages().map(Record::Inodes))
            .chain(self.entries.into_pages().map(Record::Entries))
            .chain(directories.map(|(id, directory)| Record::Directory(id, directory)))
            .chain(
                self.symlinks
                    .into_iter()
                    .map(|(id, target)| Record::Symlink(id, target)),
            )
            .chain(
                self.xattrs
                    .into_iter()
                    .map(|(id, xattrs)| Record::Xattrs(id, xattrs)),
            )
            .chain(
                self.locks
                    .into_iter()
                    .map(|(id, locks)| Record::Locks(id, locks)),
            )
            .chain(
                self.segments
                    .into_iter()
                    .map(|(_, segment)| Record::Segment(segment)),
            )
            .chain(tasks.map(|(location, task)| Record::ZoneTask(location, task)))
            .chain(
                self.sessions
                    .into_iter()
                    .map(|(id, session)| Record::Session(id, session)),
            )
            .chain(
                self.results
                    .into_iter()
                    .map(|(key, result)| Record::Result(key, result)),
            )
            .chain(
                self.intents
                    .into_iter()
                    .map(|(id, intent)| Record::Intent(id, intent)),
            )
            .chain(
                self.decisions
                    .into_iter()
                    .map(|(id, votes)| Record::Decision(id, votes)),
            )
            .chain(ranges.map(|(id, range)| Record::DiscardedRange(id, range)))
            .chain(remote_usage.map(|(key, usage)| Record::RemoteUsage(key, usage)))
            .chain(scans.map(|(id, scan)| Record::TreeScan(id, scan)))
            .chain(self.trash.into_records().map(Record::Trash))
            .chain(self.idle_times.into_iter().map(Record::IdleTime))
            .chain(self.lock_queues.into_iter().map(Record::LockQueue))
            .chain(self.link_searches.into_iter().map(Record::LinkSearch))
            .chain(self.link_changes.into_iter().map(Record::LinkChange))
            .chain((self.applied_transactions.into_iter()).map(Record::AppliedTransaction))
            .chain(self.removed_ranges.into_rows().map(Record::RemovedRange))
            .chain(self.explicit_times.into_rows().map(Record::ExplicitTime))
            .chain(changes.map(Record::RecentChange))
            .chain(self.reservations.into_rows().map(Record::Reservation))
            .chain(allotments.map(Record::Allotment))
            .chain(self.lease_holders.live.into_iter().map(Record::LeaseHolder))
            .chain((self.lease_holders.expired.into_iter()).map(Record::ExpiredHolder))
            .chain(
                seal_pages
                    .filter(|page| !page.items.is_empty())
                    .map(Record::Seals),
            )
            .chain(self.shared_ranges.into_rows().map(Record::SharedRange))
            .chain(self.peak_memory_bytes.map(Record::PeakMemory))
            .chain(self.loss_time_ns.map(Record::LossTime))
    }

    pub(super) fn encode_chunks(mut self) -> impl Iterator<Item = Vec<u8>> + Send {
        let (state, commands) = match self.provisional_log.take() {
            Some(log) => (Arc::unwrap_or_clone(log.base_state), log.encoded_commands),
            None => (self, Default::default()),
        };
        let commands = commands.into_iter().map(Record::ProvisionalCommand);
        let mut records = state.into_records().chain(commands);
        std::iter::from_fn(move || {
            // The header of a MessagePack array, whose length is filled in below.
            let mut chunk = vec![ARRAY_32_MARKER, 0, 0, 0, 0];
            let mut record_count: u32 = 0;
            while chunk.len() < CHUNK_SIZE_BYTES
                && let Some(record) = records.next()
            {
                codec::encode_into(&mut chunk, &record);
                record_count += 1;
            }
            chunk[1..5].copy_from_slice(&record_count.to_be_bytes());
            (record_count > 0).then_some(chunk)
        })
    }

    pub(super) fn restore_records(&mut self, chunk: &[u8]) -> Result<()> {
        let shard = self.shard;
        let create_error = |cause: &dyn std::fmt::Display| Error::InvalidRequest {
            reason: format!("cannot restore a snapshot record of {shard}: {cause}"),
        };
        let records: Vec<Record> = codec::decode(chunk).map_err(|error| create_error(&error))?;
        for record in records {
            if !self.restore_record(record) {
                return Err(create_error(
                    &"a command is invalid, or the keys of a page are out of order",
                ));
            }
        }
        Ok(())
    }

    /// Returns whether the record is valid.
    fn restore_record(&mut self, record: Record) -> bool {
        match record {
            Record::Counters(counters) => {
                // The root shard's initial state has the root directory.
                self.inodes = Default::default();
                self.quota_table = Default::default();
                self.counters = counters;
            }
            Record::Inodes(page) => {
                for (id, inode) in page.items.iter() {
                    self.update_usage(*id, None, Some(inode));
                    if inode.link_count == 0 {
                        self.orphans.insert(*id);
                    }
                    if inode.extent_count >= MANY_EXTENTS_COUNT {
                        self.many_extent_inodes.insert(*id);
                    }
                }
                return self.inodes.append_page(page);
            }
            Record::Entries(page) => {
                for (_, entry) in page.items.iter() {
                    self.variable_bytes += entry.estimate_heap_bytes();
                }
                return self.entries.append_page(page);
            }
            Record::Extents(page) => return self.extents.append_page(page),
            Record::SegmentIndex(page) => return self.segment_index.append_page(page),
            Record::Directory(id, directory) => self.insert_directory(id, directory),
            Record::Symlink(id, target) => self.insert_symlink(id, target),
            Record::Xattrs(id, xattrs) => self.store_xattrs(id, Arc::unwrap_or_clone(xattrs)),
            Record::Locks(id, locks) => self.store_locks(id, Arc::unwrap_or_clone(locks)),
            Record::Segment(segment) => self.insert_segment(segment),
            Record::ZoneTask(location, task) => _ = self.zone_tasks.insert(location, task),
            Record::Session(id, session) => _ = self.sessions.insert(id, session),
            Record::Result(key, result) => self.insert_result(key, result),
            Record::Intent(id, intent) => self.insert_intent(id, intent),
            Record::Decision(id, votes) => _ = self.decisions.insert(id, votes),
            Record::DiscardedRange(id, range) => self.discarded_ranges.insert_range(id, range),
            Record::Quota(key, quota) => _ = self.quota_table.quotas.insert(key, quota),
            Record::RemoteUsage(key, usage) => _ = self.quota_table.remote_usage.insert(key, usage),
            Record::InodeTrees(page) => return self.inode_trees.append_page(page),
            Record::Seals(page) => return self.seals.append_page(page),
            Record::TreeScan(id, scan) => _ = self.tree_scans.insert(id, scan),
            Record::IdleTime((id, seconds)) => _ = self.idle_times.insert(id, seconds),
            Record::LockQueue((id, waiters)) => _ = self.lock_queues.insert(id, waiters),
            Record::LinkSearch((id, generation)) => _ = self.link_searches.insert(id, generation),
            Record::LinkChange(change) => _ = self.link_changes.insert(change),
            Record::AppliedTransaction(id) => self.applied_transactions.push_back(id),
            Record::RemovedRange((key, row)) => self.removed_ranges.insert_row(key, row),
            Record::ExplicitTime((id, time)) => self.explicit_times.insert_row(id, time),
            Record::RecentChange((key, change)) => self.recent_changes.insert_row(key, change),
            Record::Reservation((id, range)) => self.reservations.restore_row(id, range),
            Record::Allotment((key, amount)) => _ = self.quota_table.allotments.insert(key, amount),
            Record::OtherTrees((id, trees)) => _ = self.other_trees.insert(id, trees),
            Record::LeaseHolder(key) => _ = self.lease_holders.live.insert(key),
            Record::ExpiredHolder((key, row)) => _ = self.lease_holders.expired.insert(key, row),
            Record::SharedRange(row) => self.shared_ranges.restore_row(row),
            Record::ActiveRules(version) => self.rules_version = self.activate_rules(version),
            Record::PeakMemory(bytes) => self.peak_memory_bytes = Some(bytes),
            Record::LossTime(time_ns) => _ = self.loss_time_ns.get_or_insert(time_ns),
            Record::Trash(record) => return self.trash.restore_record(record),
            Record::ProvisionalCommand(encoded) => match codec::decode::<Command>(&encoded) {
                Ok(command) => _ = self.apply(command.term, command),
                Err(_) => return false,
            },
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::clone::{CloneFile, CloneRange};
    use shinglefs_protocol::file::*;
    use shinglefs_protocol::maintenance::RelocateExtents;
    use shinglefs_protocol::session::Mutation;
    use shinglefs_schema::Schema;

    use super::*;

    #[test]
    fn stored_types_match_the_format() {
        Schema::default()
            .add_root::<<ShardState as StateMachine>::Command>("command")
            .add_root::<Vec<Record>>("snapshot chunk")
            .add_root::<<CreateInode as Mutation>::Response>("result of CreateInode")
            .add_root::<<CreateLink as Mutation>::Response>("result of CreateLink")
            .add_root::<<RemoveEntry as Mutation>::Response>("result of RemoveEntry")
            .add_root::<<RenameEntry as Mutation>::Response>("result of RenameEntry")
            .add_root::<<SetAttributes as Mutation>::Response>("result of SetAttributes")
            .add_root::<<ChangeRange as Mutation>::Response>("result of ChangeRange")
            .add_root::<<CloneFile as Mutation>::Response>("result of CloneFile")
            .add_root::<<CloneRange as Mutation>::Response>("result of CloneRange")
            .add_root::<<CommitWrites as Mutation>::Response>("result of CommitWrites")
            .add_root::<<SetXattr as Mutation>::Response>("result of SetXattr")
            .add_root::<<SetLock as Mutation>::Response>("result of SetLock")
            .add_root::<<RelocateExtents as Mutation>::Response>("result of RelocateExtents")
            .add_root::<crate::state::AcquiredSegment>("result of AcquireSegment")
            .add_root::<()>("result of ReleaseSegment")
            .assert_unchanged("shard");
    }
}
