//! The periodic scrub of the metadata drive.
//!
//! Only a restart reads the drive otherwise, so latent errors would surface on all nodes together
//! after a power cut. Everything on the drive is also in memory, so repair needs no peer.

use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::GroupId;
use shinglefs_protocol::cluster::MetadataDriveFault;
use shinglefs_protocol::worker::ScrubStatus;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::context::HostContext;
use crate::store::StoreError;

/// The delay of the pass that verifies a repair.
const RECHECK_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Scrubber {
    request_count: watch::Sender<u64>,
    results: Mutex<ScrubResults>,
}

#[derive(Default)]
struct ScrubResults {
    served_request_count: u64,
    verified_bytes: u64,
    /// Damaged logs and snapshots.
    damage_count: u64,
    /// Whether no pass has been clean since the last damage.
    is_damaged: bool,
    /// Passes that have found a damaged label.
    damaged_label_count: u64,
    /// A label is not written again, because a crash after the reset of its zone would cost the drive.
    is_label_damaged: bool,
}

impl Scrubber {
    pub fn request_pass(&self) {
        self.request_count.send_modify(|count| *count += 1);
    }

    pub fn get_status(&self) -> ScrubStatus {
        let results = self.results.lock();
        let is_pending = results.served_request_count < *self.request_count.borrow();
        ScrubStatus {
            pending_drive_count: is_pending.into(),
            verified_bytes: results.verified_bytes,
            metadata_damage_count: results.damage_count,
            damaged_label_count: results.damaged_label_count,
            ..ScrubStatus::default()
        }
    }

    pub fn find_fault(&self) -> Option<MetadataDriveFault> {
        let results = self.results.lock();
        (results.is_damaged.then_some(MetadataDriveFault::Damaged)).or(results
            .is_label_damaged
            .then_some(MetadataDriveFault::DamagedLabel))
    }

    /// Never returns. `request_snapshot` replaces the damaged snapshot of a group.
    pub async fn run_passes(&self, context: &HostContext, request_snapshot: impl Fn(GroupId)) {
        let mut requests = self.request_count.subscribe();
        loop {
            let delay = match self.results.lock().is_damaged {
                true => RECHECK_DELAY,
                false => context.config.scrub_period,
            };
            let served_count = self.results.lock().served_request_count;
            // An elapsed timeout is the periodic pass, not a failure.
            drop(timeout(delay, requests.wait_for(|&count| count > served_count)).await);
            let request_count = *requests.borrow();
            if let Err(error) = self.run_pass(context, &request_snapshot).await {
                let error = context.stop_on_drive_failure(error);
                tracing::warn!(%error, "cannot scrub the metadata drive");
            }
            self.results.lock().served_request_count = request_count;
        }
    }

    async fn run_pass(
        &self,
        context: &HostContext,
        request_snapshot: impl Fn(GroupId),
    ) -> Result<(), StoreError> {
        let store = &context.store;
        let previous_damage_count = self.results.lock().damage_count;
        if !self.record_result(store.verify_log().await?) {
            tracing::error!("the Raft log is damaged; writing it again");
            store.rewrite_log().await?;
        }
        for (group, replica) in store.list_replicas() {
            if let Ok(Some((_, file))) = store.get_snapshot(replica)
                && !self.record_result(file.verify_chunks().await?)
            {
                tracing::error!(%group, "the snapshot is damaged; writing it again");
                request_snapshot(group);
            }
        }
        let is_label_damaged = !store.verify_labels().await?;
        if is_label_damaged {
            tracing::error!("the label of the metadata drive is damaged");
        }
        let mut results = self.results.lock();
        results.is_label_damaged = is_label_damaged;
        results.damaged_label_count += u64::from(is_label_damaged);
        results.is_damaged = results.damage_count > previous_damage_count;
        Ok(())
    }

    /// Returns whether the data is valid, which `verified_bytes` of `None` denies.
    fn record_result(&self, verified_bytes: Option<u64>) -> bool {
        let mut results = self.results.lock();
        results.verified_bytes += verified_bytes.unwrap_or(0);
        results.damage_count += u64::from(verified_bytes.is_none());
        results.is_damaged |= verified_bytes.is_none();
        verified_bytes.is_some()
    }
}
