//! Whether a replica was divergent in its last comparison, and the state that it had then. A group
//! without a quorum cannot compare again, so its recovery depends on both.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::snapshot::SnapshotLayout;
use super::{ReplicaLog, SnapshotFile, Store, StoreError, StoreState};
use crate::types::{ReplicaId, SnapshotMeta};

/// A snapshot of a divergent state, which no later snapshot replaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreservedState {
    pub meta: SnapshotMeta,
    pub layout: SnapshotLayout,
    /// See [`crate::StateMachine::find_max_resource_id`].
    pub max_resource_id: u64,
    /// Whether the replica has since received another replica's state, so that this is the only copy.
    pub is_replaced: bool,
}

impl ReplicaLog {
    /// Whether the replica has a divergent state that is stored nowhere else.
    pub fn has_unpreserved_state(&self) -> bool {
        let preserved = self.get_header().preserved.as_ref();
        self.is_divergent && preserved.is_none_or(|preserved| preserved.is_replaced)
    }

    /// See [`crate::Member::max_pinned_id`].
    pub fn get_max_pinned_id(&self) -> Option<u64> {
        match self.has_unpreserved_state() {
            true => Some(u64::MAX),
            false => Some(self.get_header().preserved.as_ref()?.max_resource_id),
        }
    }

    pub fn get_preserved_bytes(&self) -> u64 {
        let preserved = self.get_header().preserved.as_ref();
        preserved.map_or(0, |preserved| preserved.layout.get_size_bytes())
    }
}

impl StoreState {
    fn queue_divergence(&mut self, replica: ReplicaId, is_divergent: bool) {
        if (self.logs.get(&replica)).is_some_and(|log| log.is_divergent != is_divergent) {
            self.queue_record(replica, Record::Divergence(is_divergent));
        }
    }
}

impl Store {
    pub fn is_divergent(&self, replica: ReplicaId) -> bool {
        (self.read_log(replica, |log| log.is_divergent)).unwrap_or_default()
    }

    /// It becomes durable with the next batch.
    pub fn set_divergence(&self, replica: ReplicaId, is_divergent: bool) {
        if self.is_divergent(replica) != is_divergent {
            self.state.lock().queue_divergence(replica, is_divergent);
            self.queue_signal.notify_one();
        }
    }

    pub fn get_preserved_state(
        &self,
        replica: ReplicaId,
    ) -> Result<Option<(PreservedState, Arc<SnapshotFile>)>, StoreError> {
        let state = self.state.lock();
        let preserved = state.get_log(replica)?.get_header().preserved.clone();
        Ok(preserved.map(|preserved| (preserved, state.preserved_files[&replica].clone())))
    }

    /// Replaces the preserved state of `replica`.
    pub async fn save_preserved_state(
        &self,
        replica: ReplicaId,
        preserved: Option<(PreservedState, Arc<SnapshotFile>)>,
    ) -> Result<(), StoreError> {
        let (preserved, file) = preserved.unzip();
        self.commit_update(|state| {
            state.update_header(replica, |header| header.preserved = preserved)?;
            let previous = state.preserved_files.remove(&replica);
            state
                .preserved_files
                .extend(file.map(|file| (replica, file)));
            state.retire_snapshot(previous);
            Ok(())
        })
        .await
    }

    /// Like [`Self::publish_snapshot`], for the state of another replica.
    pub async fn publish_received_snapshot(
        &self,
        replica: ReplicaId,
        meta: SnapshotMeta,
        file: Arc<SnapshotFile>,
    ) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.queue_snapshot(replica, meta, file)?;
            state.queue_divergence(replica, false);
            state.update_header(replica, |header| {
                if let Some(preserved) = &mut header.preserved {
                    preserved.is_replaced = true;
                }
            })
        })
        .await
    }
}
