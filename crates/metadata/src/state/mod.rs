//! The replicated state of one shard. It does no I/O and depends on no clock.
//!
//! Each feature has a struct with private fields in `tables`. [`ShardState`] composes them, and the other
//! files of this directory hold the commands and reads that need several.
//!
//! Invariants:
//! - A command is validated completely before it changes anything, and no input causes a panic.
//! - A command's effect, which includes the memory estimate, is fixed by its [`RulesVersion`].
//! - Fields marked as derived are functions of the others.

mod charges;
mod clones;
mod command;
mod context;
mod files;
mod namespace;
mod provisional_log;
mod queries;
mod requests;
mod restore;
mod rules;
mod snapshot;
mod steps;
mod tables;
#[cfg(test)]
mod tests;
mod trash;

use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::SegmentState;
use shinglefs_protocol::{Error, GroupId, InodeId, Result, ShardId};
use shinglefs_replication::StateMachine;

use self::context::Context;
use self::provisional_log::ProvisionalLog;
use self::tables::directories::DirectoryTable;
use self::tables::extents::ExtentTable;
use self::tables::extents::editor::ExtentEditor;
use self::tables::inode::Inode;
use self::tables::inodes::InodeTable;
use self::tables::intents::IntentTable;
use self::tables::lease_holders::LeaseHolders;
use self::tables::legacy_history::LegacyHistory;
use self::tables::link_log::LinkLog;
use self::tables::locks::LockTable;
use self::tables::row_sizes::TABLE_ROW_BYTES;
use self::tables::segments::SegmentTable;
use self::tables::sessions::SessionTable;
use self::tables::trash::TrashTables;
use self::tables::trees::{TreeEditor, TreeScans};
use crate::transaction::Step;

pub use command::*;
pub use context::Refusal;
pub use namespace::Plan;
pub use rules::RulesVersion;
pub use snapshot::SnapshotChunk;
pub(crate) use tables::directories::is_directory;
pub(crate) use tables::intents::ReadScope;
pub use tables::lease_holders::HolderChanges;
pub(crate) use tables::lease_holders::list_newer_ranges;
pub use tables::locks::{HeldLock, is_conflicting};
pub use tables::quota_table::QuotaTable;
pub use tables::segments::ZoneTask;
pub use tables::segments::exclusive_leases::{AcquiredSegment, ReleaseSegment};
pub use tables::sessions::RequestResult;
pub use tables::trees::QuotaAction;
pub(crate) use tables::trees::corrections::find_links;
pub use tables::trees::corrections::{LinkPage, LinkSearch};

/// A shard may exceed its memory cap by this fraction.
pub(crate) const HEADROOM_DIVISOR: u64 = 8;

#[derive(Clone, Default)]
pub struct ShardState {
    shard: ShardId,
    /// The latest inode or intent sequence number.
    last_sequence: u64,
    pub(crate) inodes: InodeTable,
    pub(crate) directories: DirectoryTable,
    pub(crate) extents: ExtentTable,
    pub(crate) segments: SegmentTable,
    pub(crate) sessions: SessionTable,
    pub(crate) locks: LockTable,
    pub(crate) lease_holders: LeaseHolders,
    pub(crate) intents: IntentTable,
    pub(crate) link_log: LinkLog,
    pub(crate) tree_scans: TreeScans,
    pub(crate) trash: TrashTables,
    legacy_history: LegacyHistory,
    /// A restored state has lost its changes after this time. The repair of the namespace clears it.
    loss_time_ns: Option<i64>,
    /// The highest memory estimate before a command of [`RulesVersion::V6`] or later. It limits the trash.
    peak_memory_bytes: Option<u64>,
    /// The latest rules of any command, from [`RulesVersion::V7`] on.
    active_rules: Option<RulesVersion>,
    provisional_log: Option<ProvisionalLog>,
    /// What remains of the current command's `max_removed_extent_count`.
    removal_budget: usize,
    /// That of the current command. Between commands it is that of `active_rules`.
    rules_version: RulesVersion,
}

impl ShardState {
    /// Estimates the memory in use, without the trash. All replicas compute the same value.
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.inodes.estimate_memory_bytes()
            + self.directories.estimate_memory_bytes()
            + self.extents.estimate_memory_bytes()
            + self.segments.estimate_memory_bytes()
            + self.sessions.estimate_memory_bytes(self.rules_version)
            + self.locks.estimate_memory_bytes()
            + self.lease_holders.count_rows() as u64 * TABLE_ROW_BYTES
    }

    /// Returns the highest known result of [`Self::estimate_memory_bytes`].
    pub fn estimate_peak_memory_bytes(&self) -> u64 {
        self.estimate_memory_bytes()
            .max(self.peak_memory_bytes.unwrap_or(0))
    }

    fn edit_extents(&mut self) -> ExtentEditor<'_> {
        ExtentEditor {
            table: &mut self.extents,
            inodes: &mut self.inodes,
            segments: &mut self.segments,
            lease_holders: &self.lease_holders,
            rules_version: self.rules_version,
            removal_budget: &mut self.removal_budget,
        }
    }

    fn edit_trees(&mut self) -> TreeEditor<'_> {
        TreeEditor {
            scans: &mut self.tree_scans,
            inodes: &mut self.inodes,
            directories: &self.directories,
            intents: &self.intents,
            shard: self.shard,
            last_sequence: self.last_sequence,
            rules_version: self.rules_version,
        }
    }

    fn touch_inode(&mut self, inode: InodeId, time: Timestamp) -> &mut Inode {
        self.inodes.touch_inode(inode, time, self.rules_version)
    }

    fn apply_command(
        &mut self,
        rules_version: RulesVersion,
        command: Command,
    ) -> Result<Applied, Refusal> {
        let rules_version = self.activate_rules(rules_version);
        self.rules_version = rules_version;
        self.legacy_history
            .begin_command(rules_version, command.term_time);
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
        self.segments.free_emptied_segments(&mut self.trash);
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
                let first_inode = InodeId::new(self.shard, self.last_sequence + 1);
                self.last_sequence += count;
                return Ok(Applied::InodesReserved(first_inode));
            }
            Action::Finish(request) => self.finish_intent(context, &request),
            Action::EndSessions(sessions) => self.end_sessions(&sessions),
            Action::SealSegments(segments) => {
                for segment in segments {
                    self.segments.seal_segment(segment);
                }
            }
            Action::SealPooledSegments(leases) => self.segments.seal_pooled_segments(&leases),
            Action::RecordIdleTimes(times) => self.sessions.replace_idle_times(times),
            Action::RecordLockQueues(queues) => self.locks.store_lock_queues(queues),
            Action::MarkDamagedColumn(request) => self.segments.mark_damaged_column(&request),
            Action::ReplaceColumn {
                expected_layout,
                column,
                destination,
                loss,
            } => {
                let extents = self.extents.list_segment_extents(expected_layout.id, None);
                self.segments.replace_column(
                    &expected_layout,
                    column,
                    destination,
                    loss,
                    extents,
                )?;
            }
            Action::MarkExtentsLost(request) => {
                let shard = self.shard;
                self.edit_extents().mark_extents_lost(shard, &request)
            }
            Action::RecordLostBlocks(request) => {
                let extents = self
                    .extents
                    .list_segment_extents(request.expected_layout.id, None);
                self.segments.record_lost_blocks(&request, extents)
            }
            Action::ChangeLeaseHolders(changes) => {
                self.lease_holders
                    .change_holders(&self.inodes, &self.sessions, changes)
            }
            Action::CollectGarbage(garbage) => self.collect_garbage(garbage, context.time),
            Action::ReleaseSegments(segments) => self.release_segments(segments),
            Action::PinSegments { expiry_ns } => self.pin_segments(expiry_ns),
            Action::RepairNamespace(repairs) => self.repair_namespace(context.time, repairs),
            Action::Quota(action) => self.edit_trees().apply_quota_action(context, action)?,
            Action::OpenSegment {
                layout,
                stream,
                column_block_count,
            } => {
                self.segments.create_segment(
                    self.shard,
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
        self.edit_extents().remove_discarded_extents();
        self.removal_budget = budget;
        self.purge_trash(garbage.trash_horizon_ns.unwrap_or(0));
        for transaction in garbage.decisions {
            self.intents.remove_decision(transaction);
        }
        for (location, task) in garbage.zone_tasks {
            self.segments.remove_zone_task(location, task);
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
            link_log: LinkLog::new(shard),
            ..Self::default()
        };
        if shard == ShardId::ROOT {
            state.create_root_directory();
        }
        state
    }

    fn find_max_resource_id(&self) -> u64 {
        let zones = self.segments.rows().values().flat_map(|segment| {
            let absent_zones = segment.list_absent_zones().map(|(_, zone)| zone);
            segment.layout.columns.iter().copied().chain(absent_zones)
        });
        zones.map(|zone| zone.allocation.0).max().unwrap_or(0)
    }

    fn estimate_size_bytes(&self) -> u64 {
        self.estimate_memory_bytes()
            + self.trash.estimate_memory_bytes()
            + self.legacy_history.estimate_snapshot_bytes()
    }

    fn is_needed_for_deletion(command: &Command) -> bool {
        match &command.action {
            Action::Mutate(_, Change::Namespace(change)) => {
                matches!(change.operation, Operation::Remove(_))
            }
            Action::Mutate(_, Change::SetAttributes { request, .. }) => {
                request.size_bytes == Some(0)
            }
            Action::Prepare(request) => (request.steps.iter())
                .all(|step| matches!(step, Step::DropLink { .. } | Step::RequireNonEmpty(_))),
            Action::OpenSession { .. }
            | Action::ReplaceSessions { .. }
            | Action::EndSessions(_)
            | Action::ChangeLeaseHolders(_)
            | Action::Finish(_)
            | Action::CollectGarbage(_) => true,
            _ => false,
        }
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
        self.legacy_history.clear_recent_changes();
    }

    /// The encoding of a recorded response is that of the release which applied its command.
    fn prepare_comparison(&mut self) {
        self.sessions.clear_results();
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        self.restore_records(chunk)
    }

    fn skip_lost_ids(&mut self, term: u64) {
        self.prepare_restored_state(term);
    }
}
