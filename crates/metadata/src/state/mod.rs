//! The replicated state of one shard. It does no I/O and depends on no clock.
//!
//! Invariants:
//! - A command is validated completely before it changes anything, and no input causes a panic.
//! - A command's effect, which includes the memory estimate, is fixed by its [`RulesVersion`].
//! - Fields marked as derived are functions of the others.
//! - An inode with no link is in `orphans` until the leader finds that no session has it open.

mod acls;
mod clones;
mod command;
mod drive_index;
mod entries;
mod exclusive_leases;
mod extents;
mod files;
mod inode;
mod inode_ranges;
mod intents;
mod lease_holders;
mod legacy_history;
mod lifetime;
mod link_changes;
mod linked_trees;
mod locks;
mod longevity;
mod losses;
mod namespace;
mod packed_items;
mod paged_map;
mod pinned_segments;
mod queries;
mod quota_table;
mod quotas;
mod reservations;
mod restore;
mod rules;
mod seals;
mod segments;
mod session_replacement;
mod sessions;
mod shared_ranges;
mod snapshot;
#[cfg(test)]
mod tests;
mod trash;
mod trash_tables;
mod tree_corrections;

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::LinkChange;
use shinglefs_protocol::segment::{Segment, SegmentState};
use shinglefs_protocol::{
    Error, FileError, GroupId, InodeId, MAX_DATA_COLUMN_COUNT, Result, SegmentId, SessionId,
    ShardId, TreeId,
};
use shinglefs_replication::StateMachine;

pub use command::*;
use drive_index::DriveIndex;
pub(crate) use entries::is_directory;
use entries::{Directory, Entry};
pub use exclusive_leases::{AcquiredSegment, ReleaseSegment};
use extents::ExtentLocation;
use inode::Inode;
use inode_ranges::InodeRanges;
use intents::Intent;
pub(crate) use intents::ReadScope;
pub use lease_holders::{HolderChanges, LeaseHolders};
use legacy_history::{explicit_times, recent_changes, removed_ranges};
pub use locks::{HeldLock, is_conflicting};
pub use namespace::Plan;
use packed_items::PackedItems;
use paged_map::PagedMap;
pub use quota_table::QuotaTable;
pub use quotas::QuotaAction;
pub use reservations::UnwrittenBytes;
use rules::ProvisionalLog;
pub use rules::RulesVersion;
use sessions::Session;
pub use snapshot::SnapshotChunk;
pub use trash_tables::TrashTables;
pub use tree_corrections::{LinkPage, LinkSearch};

use crate::transaction::TransactionId;

/// The estimated memory of one item of an `OrdMap`, without its variable-length parts.
const TABLE_ROW_BYTES: u64 = 192;
/// The estimated memory of one segment with ten columns.
const SEGMENT_ROW_BYTES: u64 = 416;
/// The estimated memory of one packed item of `inode_trees` or `seals`.
const TREE_ROW_BYTES: u64 = 4;
/// The estimated memory of one item of `inodes`, `entries`, `extents` and `segment_index`, with an
/// eighth for the allocator. Packed pages usually need much less.
const INODE_ROW_BYTES: u64 = 90;
const ENTRY_ROW_BYTES: u64 = 63;
const EXTENT_ROW_BYTES: u64 = 45;
const SEGMENT_INDEX_ROW_BYTES: u64 = 27;
/// The estimated memory of one recorded response.
const RESPONSE_BYTES: u64 = 128;
/// The estimated size of one row of `removed_ranges` or `explicit_times` in a snapshot.
const HISTORY_ROW_BYTES: u64 = 48;
/// A shard may exceed its memory cap by this fraction.
pub(crate) const HEADROOM_DIVISOR: u64 = 8;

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

/// The values of the command that is being applied.
#[derive(Clone, Copy)]
struct Context {
    term: u64,
    time: Timestamp,
    /// At the memory cap, new names, extended attributes and directories are refused.
    is_at_memory_cap: bool,
    /// An eighth above the cap, so are the extents, locks and longer names of existing files, and the
    /// names of inodes on other shards.
    is_memory_exhausted: bool,
    is_usage_unconfirmed: bool,
}

#[derive(Clone, Default)]
pub struct ShardState {
    shard: ShardId,
    counters: Counters,
    inodes: PagedMap<InodeId, Inode>,
    /// By parent and cookie.
    entries: PagedMap<(InodeId, u64), Entry>,
    /// By inode and file offset.
    extents: PagedMap<(InodeId, u64), ExtentLocation, PackedItems<9>>,
    /// The ranges whose extents are dead, but too many for one command to remove.
    discarded_ranges: InodeRanges,
    reservations: reservations::Reservations,
    shared_ranges: shared_ranges::SharedRanges,
    directories: OrdMap<InodeId, Arc<Directory>>,
    symlinks: OrdMap<InodeId, Bytes>,
    xattrs: OrdMap<InodeId, Arc<Vec<(Bytes, Bytes)>>>,
    locks: OrdMap<InodeId, Arc<Vec<HeldLock>>>,
    lease_holders: LeaseHolders,
    seals: PagedMap<seals::SealKey, (), PackedItems<2>>,
    segments: OrdMap<SegmentId, Arc<Segment>>,
    zone_tasks: OrdMap<ColumnLocation, ZoneTask>,
    sessions: OrdMap<SessionId, Session>,
    idle_times: OrdMap<SessionId, u64>,
    lock_queues: OrdMap<InodeId, Arc<Vec<HeldLock>>>,
    results: OrdMap<(SessionId, u64), RequestResult>,
    intents: OrdMap<TransactionId, Arc<Intent>>,
    /// The participants and intent sequences of the transactions that this shard committed.
    decisions: OrdMap<TransactionId, Vec<(ShardId, u64)>>,
    quota_table: QuotaTable,
    /// The innermost quota tree of each inode that is in one.
    inode_trees: PagedMap<InodeId, TreeId, PackedItems<2>>,
    /// The further trees in which a file has links.
    other_trees: OrdMap<InodeId, Vec<TreeId>>,
    /// The directories whose entries are being assigned to their tree.
    tree_scans: OrdMap<InodeId, quotas::TreeScan>,
    /// The files that may have no link in their tree, with the generation of each search.
    link_searches: OrdMap<InodeId, u64>,
    link_changes: OrdSet<LinkChange>,
    /// See `ListAppliedTransactions`. The oldest is first.
    applied_transactions: Vector<TransactionId>,
    /// A restored state has lost its changes after this time. The repair of the namespace clears it.
    loss_time_ns: Option<i64>,
    removed_ranges: removed_ranges::RemovedRanges,
    explicit_times: explicit_times::ExplicitTimes,
    trash: TrashTables,
    /// The highest memory estimate before a command of [`RulesVersion::V6`] or later. It limits the trash.
    peak_memory_bytes: Option<u64>,
    /// The latest rules of any command, from [`RulesVersion::V7`] on.
    active_rules: Option<RulesVersion>,
    provisional_log: Option<ProvisionalLog>,

    /// Derived: the keys of `extents` by segment.
    segment_index: PagedMap<(SegmentId, InodeId, u64), (), PackedItems<3>>,
    /// Derived: the keys of `segments` by drive.
    drive_index: DriveIndex,
    /// Derived: the inodes that the steps of `intents` refer to.
    intent_index: OrdSet<(InodeId, TransactionId)>,
    /// Derived: the segments that are not sealed.
    open_segments: OrdSet<SegmentId>,
    /// Derived: the inodes with no link.
    orphans: OrdSet<InodeId>,
    /// Derived: the files with many extents.
    many_extent_inodes: OrdSet<InodeId>,
    /// Derived: the directories without an entry.
    empty_directory_count: u64,
    /// Derived: live bytes, indexed by the data column count minus one.
    live_bytes_by_width: [u64; MAX_DATA_COLUMN_COUNT],
    /// Derived: the memory of long names, symlinks, extended attributes and locks.
    variable_bytes: u64,
    /// Derived: the encoded length of the responses in `results`.
    response_bytes: u64,
    recent_changes: recent_changes::RecentChanges,
    /// Counts the changes of quotas, trees and owners since this replica was loaded. No command depends on it.
    account_change_count: u64,
    /// The same for the commands that may have changed a sealed inode.
    seal_change_count: u64,
    /// The segments to free, if they qualify, at the end of the current command.
    emptied_segments: Vec<SegmentId>,
    /// What remains of the current command's `max_removed_extent_count`.
    removal_budget: usize,
    /// That of the current command. Between commands it is that of `active_rules`.
    rules_version: RulesVersion,
}

impl ShardState {
    /// Estimates the memory in use, without the trash. All replicas compute the same value.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let row_count = self.directories.len()
            + self.symlinks.len()
            + self.xattrs.len()
            + self.locks.len()
            + self.other_trees.len()
            + self.lease_holders.count_rows()
            + self.results.len();
        let response_bytes = if self.rules_version >= RulesVersion::V3 {
            self.results.len() as u64 * RESPONSE_BYTES
        } else {
            self.response_bytes
        };
        self.inodes.len() as u64 * INODE_ROW_BYTES
            + self.entries.len() as u64 * ENTRY_ROW_BYTES
            + (self.extents.len() + self.reservations.count_rows()) as u64 * EXTENT_ROW_BYTES
            + self.segment_index.len() as u64 * SEGMENT_INDEX_ROW_BYTES
            + (self.inode_trees.len() + self.seals.len()) as u64 * TREE_ROW_BYTES
            + row_count as u64 * TABLE_ROW_BYTES
            + self.segments.len() as u64 * SEGMENT_ROW_BYTES
            + self.shared_ranges.estimate_memory_bytes()
            + self.variable_bytes
            + response_bytes
    }

    /// Returns the highest known result of [`Self::estimate_memory_bytes`].
    pub fn estimate_peak_memory_bytes(&self) -> u64 {
        self.estimate_memory_bytes()
            .max(self.peak_memory_bytes.unwrap_or(0))
    }

    fn apply_command(
        &mut self,
        rules_version: RulesVersion,
        command: Command,
    ) -> Result<Applied, Refusal> {
        let rules_version = self.activate_rules(rules_version);
        self.rules_version = rules_version;
        self.prepare_legacy_history(command.term_time);
        let memory_bytes = self.estimate_memory_bytes();
        if rules_version >= RulesVersion::V6 {
            self.peak_memory_bytes = self.peak_memory_bytes.max(Some(memory_bytes));
        }
        let cap_bytes = command.memory_cap_bytes;
        let context = Context {
            term: command.term,
            time: command.time,
            is_usage_unconfirmed: command.is_usage_unconfirmed,
            is_at_memory_cap: memory_bytes >= cap_bytes,
            is_memory_exhausted: memory_bytes
                >= cap_bytes.saturating_add(cap_bytes / HEADROOM_DIVISOR),
        };
        self.removal_budget = command
            .max_removed_extent_count
            .map_or(usize::MAX, |count| count as usize);
        let response = self.apply_action(context, command.action);
        self.free_emptied_segments();
        self.rules_version = self.active_rules.unwrap_or_default();
        response
    }

    fn apply_action(&mut self, context: Context, action: Action) -> Result<Applied, Refusal> {
        match action {
            Action::OpenSession {
                mount_id,
                hash_seed,
            } => {
                return Ok(Applied::SessionOpened(
                    self.open_session(context, mount_id, hash_seed)?,
                ));
            }
            Action::ReplaceSessions {
                mount_id,
                predecessor_ids,
                hash_seed,
            } => {
                return Ok(self.replace_sessions(
                    context,
                    mount_id,
                    &predecessor_ids,
                    hash_seed,
                )?);
            }
            Action::Mutate(id, change) => {
                return self
                    .apply_request(context, id, change)
                    .map(Applied::Recorded);
            }
            Action::Prepare(request) => {
                return self.prepare_intent(context, request).map(Applied::Prepared);
            }
            Action::ReserveInodes(count) => {
                let first_inode = InodeId::new(self.shard, self.counters.last_sequence + 1);
                self.counters.last_sequence += count;
                return Ok(Applied::InodesReserved(first_inode));
            }
            Action::Finish(request) => self.finish_intent(context, &request),
            Action::EndSessions(sessions) => self.end_sessions(&sessions),
            Action::SealSegments(segments) => {
                for segment in segments {
                    self.seal_segment(segment);
                }
            }
            Action::SealPooledSegments(leases) => self.seal_pooled_segments(&leases),
            Action::RecordIdleTimes(times) => self.idle_times = times.into_iter().collect(),
            Action::RecordLockQueues(queues) => self.store_lock_queues(queues),
            Action::MarkDamagedColumn(request) => self.mark_damaged_column(&request),
            Action::ReplaceColumn {
                expected_layout,
                column,
                destination,
                loss,
            } => {
                self.replace_column(&expected_layout, column, destination, loss)?;
            }
            Action::MarkExtentsLost(request) => self.mark_extents_lost(&request),
            Action::RecordLostBlocks(request) => self.record_lost_blocks(&request),
            Action::ChangeLeaseHolders(changes) => self.change_lease_holders(changes),
            Action::CollectGarbage(garbage) => self.collect_garbage(garbage, context.time),
            Action::ReleaseSegments(segments) => self.release_segments(segments),
            Action::PinSegments { expiry_ns } => self.pin_segments(expiry_ns),
            Action::RepairNamespace(repairs) => self.repair_namespace(context.time, repairs),
            Action::Quota(action) => self.apply_quota_action(context, action)?,
            Action::OpenSegment {
                layout,
                stream,
                column_block_count,
            } => {
                self.create_segment(
                    context,
                    SegmentState::Shared,
                    layout,
                    stream,
                    column_block_count,
                )?;
            }
        }
        Ok(Applied::Done)
    }

    fn collect_garbage(&mut self, garbage: Garbage, time: Timestamp) {
        // The purge has a budget of its own, so that it keeps up with the deletions.
        let budget = self.removal_budget;
        for inode in garbage.orphans {
            self.collect_orphan(inode, garbage.trash_horizon_ns, time);
        }
        self.remove_discarded_extents();
        self.removal_budget = budget;
        self.purge_trash(garbage.trash_horizon_ns.unwrap_or(0));
        for transaction in garbage.decisions {
            self.decisions.remove(&transaction);
        }
        for (location, task) in garbage.zone_tasks {
            if self.zone_tasks.get(&location) == Some(&task) {
                self.zone_tasks.remove(&location);
            }
        }
    }
}

impl StateMachine for ShardState {
    type Command = Command;
    type Response = Result<Applied, Refusal>;

    fn new(group: GroupId) -> Self {
        let GroupId::Shard(shard) = group else {
            panic!("{group} is not a shard");
        };
        let mut state = Self {
            shard,
            ..Self::default()
        };
        if shard == ShardId::ROOT {
            state.create_root_directory();
        }
        state
    }

    fn find_max_resource_id(&self) -> u64 {
        let zones = self.segments().values().flat_map(|segment| {
            let absent_zones = segment.list_absent_zones().map(|(_, zone)| zone);
            segment.layout.columns.iter().copied().chain(absent_zones)
        });
        zones.map(|zone| zone.allocation.0).max().unwrap_or(0)
    }

    fn estimate_size_bytes(&self) -> u64 {
        let row_count = self.removed_ranges.count_rows() + self.explicit_times.count_rows();
        self.estimate_memory_bytes()
            + self.trash().estimate_memory_bytes()
            + row_count as u64 * HISTORY_ROW_BYTES
    }

    fn apply(&mut self, term: u64, command: Command) -> Self::Response {
        if command.term != term {
            let reason = format!(
                "a command of term {} was logged in term {term}",
                command.term
            );
            return Err(Error::Unavailable { reason }.into());
        }
        self.update_provisional_log(&command);
        self.apply_command(command.get_rules_version(), command)
    }

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        self.encode_chunks()
    }

    /// A recovery must see the segments, whose columns may have moved. The recent changes differ between
    /// correct replicas.
    fn prepare_export(&mut self) {
        self.provisional_log = None;
        self.recent_changes = Default::default();
    }

    /// The encoding of a recorded response is that of the release which applied its command.
    fn prepare_comparison(&mut self) {
        self.results.clear();
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        self.restore_records(chunk)
    }

    fn skip_lost_ids(&mut self, term: u64) {
        self.prepare_restored_state(term);
    }
}

/// Returns `error` unless `condition` holds.
fn check_condition(condition: bool, error: FileError) -> Result<(), FileError> {
    if condition { Ok(()) } else { Err(error) }
}
