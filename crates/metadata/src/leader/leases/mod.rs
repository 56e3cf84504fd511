//! Grants and recalls leases on entries, attributes and listings.
//!
//! Invariants:
//! - A command is proposed only after the leases on its keys have ended, and those keys are not
//!   granted again until it is applied.
//! - The table is locked before the leader's other state, and from a read until its grant.

mod changed_keys;
mod table;

use parking_lot::Mutex;
use shinglefs_protocol::Result;
use shinglefs_protocol::lease::{LeaseHolder, Leased, Recalls};

pub use changed_keys::list_changed_keys;
pub use table::Grant;
use table::{ChangedKey, LeaseTable};

pub struct Leases {
    table: Mutex<LeaseTable>,
}

/// Stops the grants of a command's keys while it exists.
pub struct LeaseBlock<'a> {
    leases: &'a Leases,
    keys: Vec<ChangedKey>,
}

impl Drop for LeaseBlock<'_> {
    fn drop(&mut self) {
        self.leases.table.lock().unblock_keys(&self.keys);
    }
}

impl Leases {
    pub fn new(term: u64) -> Self {
        Self {
            table: Mutex::new(LeaseTable::new(term)),
        }
    }

    /// Renews `holder`, and grants all or none of the leases that `read` returns with its value.
    /// The caller has confirmed its leadership since the request arrived.
    pub fn read_and_grant<T>(
        &self,
        holder: LeaseHolder,
        read: impl FnOnce() -> Result<(T, Vec<Grant>)>,
    ) -> Result<Leased<T>> {
        let mut table = self.table.lock();
        let (value, grants) = read()?;
        Ok(Leased {
            value,
            recalls: table.renew_holder(holder)?,
            duration: table.grant_leases(holder.mount_id, &grants),
            seal_epoch: None,
        })
    }

    /// Does the same for several values, and omits each one whose leases are not granted.
    pub fn read_and_grant_each<T>(
        &self,
        holder: LeaseHolder,
        read: impl FnOnce() -> Result<Vec<Option<(T, Vec<Grant>)>>>,
    ) -> Result<Leased<Vec<Option<T>>>> {
        let mut table = self.table.lock();
        let (results, recalls) = (read()?, table.renew_holder(holder)?);
        let mut duration = None;
        let value = Vec::from_iter(results.into_iter().map(|result| {
            let (value, grants) = result?;
            // The durations fall as the table fills.
            duration = Some(table.grant_leases(holder.mount_id, &grants)?);
            Some(value)
        }));
        Ok(Leased {
            value,
            duration,
            recalls,
            seal_epoch: None,
        })
    }

    /// Waits until a command that changes `keys` may be proposed. Keep the result until it is applied.
    pub async fn recall_keys(
        &self,
        keys: Vec<ChangedKey>,
        sender_id: u64,
    ) -> Option<LeaseBlock<'_>> {
        if keys.is_empty() {
            return None;
        }
        let wait = self.table.lock().block_keys(&keys, sender_id);
        let block = LeaseBlock { leases: self, keys };
        wait.wait_for_holders().await;
        Some(block)
    }

    /// Waits for a recall that a change needs acknowledged, or for `other_event`.
    pub async fn wait_for_recalls(
        &self,
        holder: LeaseHolder,
        other_event: impl Future<Output = ()>,
    ) -> Result<Recalls> {
        let receiver = self.table.lock().watch_recalls(holder)?;
        if let Some(mut receiver) = receiver {
            let recall = receiver.wait_for(|count| *count > holder.acknowledged.recall_count);
            tokio::select! {
                biased;
                _ = recall => {}
                () = other_event => {}
            }
        }
        self.table.lock().list_recalls(holder)
    }

    /// See [`LeaseTable::release_holders`].
    pub fn release_holders(&self, mount_ids: &[u64]) {
        self.table.lock().release_holders(mount_ids);
    }

    /// See [`LeaseTable::end_seal_leases`].
    pub fn end_seal_leases(&self, has_session: impl Fn(u64) -> bool) {
        self.table.lock().end_seal_leases(has_session);
    }

    pub fn remove_expired_leases(&self) {
        self.table.lock().remove_expired_leases();
    }
}
