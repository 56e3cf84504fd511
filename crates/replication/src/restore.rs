//! Exports a replica's state, and starts a group again from such a state.
//!
//! A restored group has new replica ids, and a term and log index above all of its predecessor's.
//! A surviving replica of the predecessor deletes itself once its node learns of that term.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::{LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Error, GroupId, Result};

use crate::comparison::Verification;
use crate::host::ReplicaHost;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::{ErasedState, RaftAdapter};
use crate::store::{SnapshotFile, StoreError};
use crate::types::{
    LogPosition, Member, ReplicaId, SnapshotMeta, StoredMembership, create_log_id,
    create_membership,
};

/// A restored log starts at the index `term << RESTORED_INDEX_SHIFT`.
const RESTORED_INDEX_SHIFT: u32 = 32;

/// Added to the highest term of which a trace remains, at a cost of 0.1% of all terms. One half covers
/// terms that have left no trace, and the other distinguishes a restore from elections.
pub const RESTORE_TERM_MARGIN: u64 = 4096;

/// Whether a restore lies between `term` and `leader_term`. If that many elections do instead, a replica
/// of `term` is still safe to delete, because the leader was elected without it.
pub fn is_term_superseded(term: u64, leader_term: u64) -> bool {
    term + RESTORE_TERM_MARGIN / 2 < leader_term
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub group: GroupId,
    pub member: Member,
    pub term: u64,
    pub position: LogPosition,
    /// Two sets during a membership change.
    pub voter_sets: Vec<Vec<Member>>,
    /// False if the replica waits for a silent node without a time limit, or belongs to another node.
    pub can_vote: bool,
    /// The result of the last comparison, also from before a restart.
    pub is_divergent: bool,
    /// The position of the copy that the replica made of its state when that was divergent.
    pub preserved_position: Option<LogPosition>,
}

fn create_damage_error(cause: impl std::fmt::Display) -> Error {
    let reason = cause.to_string();
    Error::DamagedMetadata { reason }
}

fn convert_snapshot_error(error: StoreError) -> Error {
    match error {
        StoreError::CorruptSnapshot { .. } | StoreError::RejectedChunk(_) => {
            create_damage_error(error)
        }
        error => error.into(),
    }
}

impl Replica {
    /// A replica without a log has no term yet, and belongs to whichever leader adds it.
    pub(crate) fn is_superseded(&self, leader_term: u64) -> bool {
        let last_log_id = self.log.get_last_log_id().ok().flatten();
        last_log_id.is_some_and(|log_id| {
            is_term_superseded(
                self.get_stored_term().max(log_id.leader_id.term),
                leader_term,
            )
        })
    }

    fn create_summary(&self) -> Option<ReplicaSummary> {
        let stored = (self.context.store).read_log(self.member.replica, |log| log.get_membership());
        let membership = stored.ok()?.membership().clone();
        let voter_sets = membership.get_joint_config().iter().map(|voters| {
            Vec::from_iter(
                voters
                    .iter()
                    .filter_map(|voter| membership.get_node(voter).cloned()),
            )
        });
        let preserved = (self.context.store.get_preserved_state(self.member.replica)).ok()?;
        Some(ReplicaSummary {
            preserved_position: preserved
                .map(|(preserved, _)| LogPosition::new(preserved.meta.last_log_id)),
            group: self.group,
            member: self.member.clone(),
            term: self.get_stored_term(),
            position: LogPosition::new(self.log.get_last_log_id().ok()?),
            voter_sets: voter_sets.collect(),
            is_divergent: self.context.store.is_divergent(self.member.replica),
            can_vote: !self.is_blocked.load(Ordering::Relaxed) && self.find_other_owner().is_none(),
        })
    }

    /// Applies the log before `end_index`, committed or not, to `adapter`, which Raft does not use.
    pub(crate) async fn apply_log(&self, adapter: &RaftAdapter, end_index: u64) -> Result<()> {
        loop {
            let index = adapter.get_applied_log_id().next_index();
            if index >= end_index {
                return Ok(());
            }
            let entries = self
                .log
                .clone()
                .limited_get_log_entries(index, end_index)
                .await;
            let entries = entries.map_err(convert_raft_error)?;
            if entries
                .first()
                .is_none_or(|entry| entry.log_id.index != index)
            {
                let reason = format!("entry {index} of the {} has left the log", self.group);
                return Err(Error::Unavailable { reason });
            }
            for entry in entries {
                adapter
                    .applied
                    .write()
                    .apply_entry(entry)
                    .map_err(create_damage_error)?;
            }
            tokio::task::yield_now().await;
        }
    }
}

impl ReplicaHost {
    pub fn list_summaries(&self) -> Vec<ReplicaSummary> {
        Vec::from_iter(
            self.list_replicas()
                .filter_map(|replica| replica.create_summary()),
        )
    }

    pub fn get_displayed_plan(&self) -> Option<crate::PlanSummary> {
        self.get_context().store.get_displayed_plan()
    }

    /// If the metadata drive has failed or hangs, `plan` is only kept in memory.
    pub async fn save_displayed_plan(&self, plan: Option<crate::PlanSummary>) {
        const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
        let store = &self.get_context().store;
        store.set_displayed_plan(plan);
        let result = tokio::time::timeout(TIMEOUT, store.save_displayed_plan()).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::warn!(?result, "cannot store the plan of a recovery");
        }
    }

    /// Returns the last positions of the replicas on a metadata drive that has failed since the start.
    pub fn list_failed_replicas(&self) -> Vec<(GroupId, LogPosition)> {
        let logs = self.get_context().store.list_failed_logs().into_iter();
        Vec::from_iter(logs.map(|(group, log_id)| (group, LogPosition::new(log_id))))
    }

    /// Returns the snapshot chunks of a leader's state, with every command that completed before this call.
    /// With `includes_uncommitted`, returns those of any replica's state after its whole log.
    pub async fn export_state(
        &self,
        group: GroupId,
        includes_uncommitted: bool,
    ) -> Result<(LogPosition, Box<dyn Iterator<Item = Vec<u8>> + Send>)> {
        let (position, [chunks]) = self
            .export_state_repeatedly(group, includes_uncommitted)
            .await?;
        Ok((position, chunks))
    }

    /// Like [`Self::export_state`], with `N` iterators over the same chunks.
    pub async fn export_state_repeatedly<const N: usize>(
        &self,
        group: GroupId,
        includes_uncommitted: bool,
    ) -> Result<(LogPosition, [Box<dyn Iterator<Item = Vec<u8>> + Send>; N])> {
        let replica = (self.find_replica(group)).ok_or(Error::NotLeader {
            group,
            leader: None,
        })?;
        if !includes_uncommitted {
            let raft = (replica.get_raft()).map_err(|_| replica.create_not_leader_error())?;
            replica.confirm_leadership(&raft).await?;
            if replica.get_verification() != Verification::Verified {
                return Err(replica.create_not_leader_error());
            }
        }
        let environment = self.get_context().environment.clone();
        let adapter = RaftAdapter::new(self.create_state(group)?, replica.log.clone(), environment);
        let result = replica.read_running(|_, running| {
            let applied = running.applied.read();
            adapter.replace_state(applied.state.clone_state(), applied.meta.clone());
        });
        if includes_uncommitted {
            if result.is_err() {
                adapter
                    .load_stored_snapshot()
                    .await
                    .map_err(convert_snapshot_error)?;
            }
            let end_index = replica.log.get_last_log_id()?.next_index();
            replica.apply_log(&adapter, end_index).await?;
        } else {
            result?;
        }
        let applied = adapter.applied.read();
        Ok((
            LogPosition::new(applied.meta.last_log_id),
            std::array::from_fn(|_| applied.state.clone_for_export().encode_chunks()),
        ))
    }

    /// Like [`Self::export_state`], for the state that the replica preserved when it was divergent.
    pub async fn export_preserved_state(
        &self,
        group: GroupId,
    ) -> Result<(LogPosition, Box<dyn Iterator<Item = Vec<u8>> + Send>)> {
        let context = self.get_context();
        let create_error = || Error::InvalidRequest {
            reason: format!("{} has no preserved state of the {group}", context.node),
        };
        let replica = self.find_replica(group).ok_or_else(create_error)?;
        let preserved = context.store.get_preserved_state(replica.member.replica)?;
        let (preserved, file) = preserved.ok_or_else(create_error)?;
        let environment = context.environment.clone();
        let adapter = RaftAdapter::new(self.create_state(group)?, replica.log.clone(), environment);
        let state = adapter.decode_snapshot(&file).await;
        let state = state.map_err(convert_snapshot_error)?.clone_for_export();
        Ok((
            LogPosition::new(preserved.meta.last_log_id),
            state.encode_chunks(),
        ))
    }

    /// Returns the initial state of `group`. Fails if this node knows that the group has a leader.
    pub fn begin_restore(self: &Arc<Self>, group: GroupId) -> Result<RestoredState> {
        if let Some(replica) = self.find_replica(group)
            && let Some(leader) = replica.get_status().leader
            && (leader == self.get_context().node || !replica.is_leader_silent())
        {
            let reason = format!("the {group} cannot be restored while {leader} leads it");
            return Err(Error::Unavailable { reason });
        }
        Ok(RestoredState {
            host: self.clone(),
            group,
            state: self.create_state(group)?,
        })
    }
}

pub struct RestoredState {
    host: Arc<ReplicaHost>,
    group: GroupId,
    state: Box<dyn ErasedState>,
}

impl RestoredState {
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        Ok(self.state.decode_chunk(chunk)?)
    }

    /// Writes the first snapshot of a group of `members`. `term` must exceed every earlier one.
    pub async fn write_snapshot(self, term: u64, members: &[Member]) -> Result<StoredReplica> {
        let Self {
            host,
            group,
            mut state,
        } = self;
        let context = &host.get_context();
        let member = members.iter().find(|member| member.node == context.node);
        let member = member.ok_or_else(|| Error::InvalidRequest {
            reason: format!("{} is not among the members {members:?}", context.node),
        })?;
        state.skip_ids(term);
        let mut writer = (context.store)
            .begin_built_snapshot(context.environment.generate_u64())
            .await;
        for chunk in state.encode_chunks() {
            writer.write_chunk(&chunk).await?;
        }
        let last_log_id = Some(create_log_id(term, term << RESTORED_INDEX_SHIFT));
        let meta = SnapshotMeta {
            last_log_id,
            last_membership: StoredMembership::new(last_log_id, create_membership(members)),
        };
        Ok(StoredReplica {
            file: writer.finish_snapshot().await?,
            replica: member.replica,
            host,
            group,
            meta,
        })
    }
}

/// A replica that is written to the drive, and has changed nothing yet.
pub struct StoredReplica {
    host: Arc<ReplicaHost>,
    group: GroupId,
    replica: ReplicaId,
    meta: SnapshotMeta,
    file: Arc<SnapshotFile>,
}

impl StoredReplica {
    /// Starts the replica in place of the node's present one.
    pub async fn start_replica(self) -> Result<()> {
        tracing::warn!(group = %self.group, log_id = ?self.meta.last_log_id, "starting a restored replica");
        // A lost connection must not cancel it between the two replicas.
        let task = tokio::spawn(async move {
            self.host
                .replace_replica(self.group, self.replica, self.meta, self.file)
                .await
        });
        task.await.map_err(convert_raft_error)?
    }
}
