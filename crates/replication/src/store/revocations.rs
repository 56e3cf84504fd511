//! The revoked certificates that a node has learned of, which it refuses before it has a cluster map.
//!
//! Invariant: the set only grows. It grows in memory even while the drive has failed.

use std::collections::BTreeSet;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::NULL_REPLICA;

impl StoreState {
    pub(super) fn queue_revoked_serials(&mut self) {
        if !self.revoked_serials.is_empty() {
            self.queue_record(
                NULL_REPLICA,
                Record::RevokedSerials(self.revoked_serials.clone()),
            );
        }
    }
}

impl Store {
    pub fn get_revoked_serials(&self) -> BTreeSet<u64> {
        self.state.lock().revoked_serials.clone()
    }

    /// They become durable with the next batch.
    pub fn add_revoked_serials(&self, serials: &BTreeSet<u64>) {
        let mut state = self.state.lock();
        if !serials.is_subset(&state.revoked_serials) {
            state.revoked_serials.extend(serials);
            state.queue_revoked_serials();
            self.queue_signal.notify_one();
        }
    }

    /// Waits until `serial` is durable.
    pub async fn save_revoked_serial(&self, serial: u64) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.revoked_serials.insert(serial);
            state.queue_revoked_serials();
            Ok(())
        })
        .await
    }
}
