//! The removed replicas of a node, without which its answer to a poll would be that of a blank drive.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::{LogId, NULL_REPLICA, ReplicaId, StoredMembership};

/// The log of the leader that confirmed a replica's removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub last_log_id: Option<LogId>,
    pub membership: StoredMembership,
}

pub type Tombstones = BTreeMap<ReplicaId, Tombstone>;

impl StoreState {
    pub(super) fn queue_tombstones(&mut self) {
        if !self.tombstones.is_empty() {
            self.queue_record(NULL_REPLICA, Record::Tombstones(self.tombstones.clone()));
        }
    }
}

impl Store {
    pub fn get_tombstones(&self) -> Tombstones {
        self.state.lock().tombstones.clone()
    }

    /// They become durable with the next batch.
    pub(super) fn restore_tombstones(&self, tombstones: Tombstones) {
        let mut state = self.state.lock();
        state.tombstones = tombstones;
        state.queue_tombstones();
    }

    /// Waits until `tombstone` is durable.
    pub async fn save_tombstone(
        &self,
        replica: ReplicaId,
        tombstone: Tombstone,
    ) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.tombstones.insert(replica, tombstone);
            state.queue_tombstones();
            Ok(())
        })
        .await
    }
}
