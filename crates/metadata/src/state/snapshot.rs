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

use super::ShardState;
use super::command::Command;
use super::rules::RulesVersion;
use super::tables::directories::{Directory, Entry};
use super::tables::extent_location::ExtentLocation;
use super::tables::extents::ExtentRows;
use super::tables::inode::Inode;
use super::tables::inodes::InodeRows;
use super::tables::intents::Intent;
use super::tables::lease_holders::{ExpiredHolder, HolderKey};
use super::tables::legacy_history::recent_changes::{ChangeKey, RecentChange};
use super::tables::legacy_history::removed_ranges::{RemovalKey, RemovedRange};
use super::tables::locks::HeldLock;
use super::tables::paged_map::Page;
use super::tables::seals::SealKey;
use super::tables::segments::shared_ranges::SharedRow;
use super::tables::segments::{SegmentCounters, ZoneTask};
use super::tables::sessions::{RequestResult, Session, SessionRows};
use super::tables::trash::TrashRecord;
use super::tables::trees::TreeScan;
use crate::transaction::TransactionId;

/// A chunk ends with the first record that takes it above this size.
const CHUNK_SIZE_BYTES: usize = 896 << 10;
const ARRAY_32_MARKER: u8 = 0xdd;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Counters {
    /// The latest inode or intent sequence number.
    last_sequence: u64,
    last_session_sequence: u64,
    column_block_count: u32,
    user_bytes_written: u64,
    cleaner_bytes_written: u64,
    repair_bytes_written: u64,
    #[serde(default)]
    lost_bytes: u64,
    #[serde(default)]
    started_scan_count: u64,
    /// The directories from this one on await a rescan. A state of an earlier release starts with one.
    #[serde(default)]
    rescan_cursor: InodeId,
}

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
    OverwriteReservation((InodeId, Range<u64>)),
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

fn wrap_pairs<K, V>(
    rows: impl IntoIterator<Item = (K, V)>,
    wrap: fn(K, V) -> Record,
) -> impl Iterator<Item = Record> {
    rows.into_iter().map(move |(key, value)| wrap(key, value))
}

impl ShardState {
    fn collect_counters(&self) -> Counters {
        let segment_counters = self.segments.counters();
        Counters {
            last_sequence: self.last_sequence,
            last_session_sequence: self.sessions.last_sequence(),
            column_block_count: segment_counters.column_block_count,
            user_bytes_written: segment_counters.user_bytes_written,
            cleaner_bytes_written: segment_counters.cleaner_bytes_written,
            repair_bytes_written: segment_counters.repair_bytes_written,
            lost_bytes: segment_counters.lost_bytes,
            started_scan_count: self.tree_scans.started_scan_count(),
            rescan_cursor: self.tree_scans.rescan_cursor(),
        }
    }

    fn restore_counters(&mut self, counters: Counters) {
        self.last_sequence = counters.last_sequence;
        self.sessions
            .set_last_sequence(counters.last_session_sequence);
        self.segments.set_counters(SegmentCounters {
            column_block_count: counters.column_block_count,
            user_bytes_written: counters.user_bytes_written,
            cleaner_bytes_written: counters.cleaner_bytes_written,
            repair_bytes_written: counters.repair_bytes_written,
            lost_bytes: counters.lost_bytes,
        });
        self.tree_scans
            .restore_counters(counters.started_scan_count, counters.rescan_cursor);
    }

    /// The order is part of the digest by which replicas compare their states.
    fn into_records(self) -> impl Iterator<Item = Record> + Send {
        let counters = self.collect_counters();
        let changes = self
            .legacy_history
            .list_snapshot_changes(&self.inodes, self.estimate_memory_bytes());
        let InodeRows {
            inodes,
            symlinks,
            xattrs,
            seals,
            usage,
        } = self.inodes.into_rows();
        let (quota_table, inode_trees, other_trees) = usage.into_rows();
        let (directories, entries) = self.directories.into_rows();
        let ExtentRows {
            extents,
            segment_index,
            discarded_ranges,
            reservations,
            overwrite_reservations,
        } = self.extents.into_rows();
        let (segments, zone_tasks, shared_ranges) = self.segments.into_rows();
        let SessionRows {
            sessions,
            idle_times,
            results,
        } = self.sessions.into_rows();
        let (locks, lock_queues) = self.locks.into_rows();
        let (live_holders, expired_holders) = self.lease_holders.into_rows();
        let (intents, decisions) = self.intents.into_rows();
        let (link_changes, applied_transactions) = self.link_log.into_rows();
        let (scans, link_searches) = self.tree_scans.into_rows();
        let (removed_ranges, explicit_times) = self.legacy_history.into_rows();
        std::iter::once(Record::Counters(counters))
            .chain(self.active_rules.map(Record::ActiveRules))
            .chain(extents.into_pages().map(Record::Extents))
            .chain(segment_index.into_pages().map(Record::SegmentIndex))
            // The usage is derived from the inodes, by these three tables.
            .chain(wrap_pairs(quota_table.quotas().clone(), Record::Quota))
            .chain(inode_trees.into_pages().map(Record::InodeTrees))
            .chain(other_trees.into_iter().map(Record::OtherTrees))
            .chain(inodes.into_pages().map(Record::Inodes))
            .chain(entries.into_pages().map(Record::Entries))
            .chain(wrap_pairs(directories, Record::Directory))
            .chain(wrap_pairs(symlinks, Record::Symlink))
            .chain(wrap_pairs(xattrs, Record::Xattrs))
            .chain(wrap_pairs(locks, Record::Locks))
            .chain(wrap_pairs(segments, |_, segment| Record::Segment(segment)))
            .chain(wrap_pairs(zone_tasks, Record::ZoneTask))
            .chain(wrap_pairs(sessions, Record::Session))
            .chain(wrap_pairs(results, Record::Result))
            .chain(wrap_pairs(intents, Record::Intent))
            .chain(wrap_pairs(decisions, Record::Decision))
            .chain(wrap_pairs(
                discarded_ranges.into_ranges(),
                Record::DiscardedRange,
            ))
            .chain(wrap_pairs(
                quota_table.remote_usage().clone(),
                Record::RemoteUsage,
            ))
            .chain(wrap_pairs(scans, Record::TreeScan))
            .chain(self.trash.into_records().map(Record::Trash))
            .chain(idle_times.into_iter().map(Record::IdleTime))
            .chain(lock_queues.into_iter().map(Record::LockQueue))
            .chain(link_searches.into_iter().map(Record::LinkSearch))
            .chain(link_changes.into_iter().map(Record::LinkChange))
            .chain(
                applied_transactions
                    .into_iter()
                    .map(Record::AppliedTransaction),
            )
            .chain(removed_ranges.into_rows().map(Record::RemovedRange))
            .chain(explicit_times.into_rows().map(Record::ExplicitTime))
            .chain(changes.into_iter().map(Record::RecentChange))
            .chain(reservations.into_rows().map(Record::Reservation))
            .chain((overwrite_reservations.into_rows()).map(Record::OverwriteReservation))
            .chain(
                quota_table
                    .allotments()
                    .clone()
                    .into_iter()
                    .map(Record::Allotment),
            )
            .chain(live_holders.into_iter().map(Record::LeaseHolder))
            .chain(expired_holders.into_iter().map(Record::ExpiredHolder))
            .chain(seals.into_pages().map(Record::Seals))
            .chain(shared_ranges.into_rows().map(Record::SharedRange))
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
                self.restore_counters(counters);
            }
            Record::Inodes(page) => {
                for (id, inode) in page.items.iter() {
                    self.extents.restore_extent_count(*id, inode.extent_count);
                }
                return self.inodes.restore_page(page);
            }
            Record::Entries(page) => return self.directories.restore_page(page),
            Record::Extents(page) => return self.extents.restore_page(page),
            Record::SegmentIndex(page) => return self.extents.restore_index_page(page),
            Record::Directory(id, directory) => self.directories.insert_directory(id, directory),
            Record::Symlink(id, target) => self.inodes.insert_symlink(id, target),
            Record::Xattrs(id, xattrs) => {
                self.inodes.store_xattrs(id, Arc::unwrap_or_clone(xattrs))
            }
            Record::Locks(id, locks) => self.locks.store_locks(id, Arc::unwrap_or_clone(locks)),
            Record::Segment(segment) => self.segments.insert_segment(segment),
            Record::ZoneTask(location, task) => self.segments.insert_zone_task(location, task),
            Record::Session(id, session) => self.sessions.insert_session(id, session),
            Record::Result(key, result) => self.sessions.insert_result(key, result),
            Record::Intent(id, intent) => self.intents.insert_intent(id, intent),
            Record::Decision(id, votes) => self.intents.insert_decision(id, votes),
            Record::DiscardedRange(id, range) => self.extents.restore_discarded_range(id, range),
            Record::Quota(key, quota) => self
                .inodes
                .usage
                .quota_table_mut()
                .restore_quota(key, quota),
            Record::RemoteUsage(key, usage) => self
                .inodes
                .usage
                .quota_table_mut()
                .set_remote_usage([(key, usage)]),
            Record::Allotment((key, amount)) => self
                .inodes
                .usage
                .quota_table_mut()
                .set_allotment(key, amount),
            Record::InodeTrees(page) => return self.inodes.usage.restore_page(page),
            Record::OtherTrees((id, trees)) => self.inodes.usage.restore_other_trees(id, trees),
            Record::Seals(page) => return self.inodes.seals.restore_page(page),
            Record::TreeScan(id, scan) => self.tree_scans.restore_scan(id, scan),
            Record::IdleTime((id, seconds)) => self.sessions.insert_idle_time(id, seconds),
            Record::LockQueue((id, waiters)) => self.locks.restore_queue(id, waiters),
            Record::LinkSearch((id, generation)) => {
                self.tree_scans.restore_link_search(id, generation)
            }
            Record::LinkChange(change) => self.link_log.restore_change(change),
            Record::AppliedTransaction(id) => self.link_log.restore_transaction(id),
            Record::RemovedRange((key, row)) => self.legacy_history.restore_removal(key, row),
            Record::ExplicitTime((id, time)) => self.legacy_history.restore_explicit_time(id, time),
            Record::RecentChange((key, change)) => self.legacy_history.restore_change(key, change),
            Record::Reservation((id, range)) => self.extents.restore_reservation(id, range),
            Record::OverwriteReservation((id, range)) => {
                self.extents.restore_overwrite_reservation(id, range)
            }
            Record::LeaseHolder(key) => self.lease_holders.restore_holder(key),
            Record::ExpiredHolder((key, row)) => {
                self.lease_holders.restore_expired_holder(key, row)
            }
            Record::SharedRange(row) => self.segments.shared_ranges.restore_row(row),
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
