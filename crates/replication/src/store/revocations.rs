//! The revoked certificates that a node has learned of, which it refuses before it has a cluster map.
//!
//! Invariant: the set only grows. It grows in memory even while the drive has failed.

use std::collections::BTreeSet;
use std::sync::Arc;

use shinglefs_zone::ZonedDevice;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::NULL_REPLICA;

/// Adds `serials` to the revocations on a labelled metadata drive that no node uses, and returns all.
/// A drive that fails yields those that were read before.
pub async fn merge_revoked_serials(
    device: Arc<dyn ZonedDevice>,
    serials: &BTreeSet<u64>,
) -> shinglefs_protocol::Result<BTreeSet<u64>> {
    let (store, writer) = Store::open(device, None).await?;
    for &serial in serials {
        store.save_revoked_serial(serial).await?;
    }
    store.stop(StoreError::Stopped);
    // The caller may open the drive again.
    drop(writer.await);
    Ok(store.get_revoked_serials())
}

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
