//! The leader's requests to drives, and the allocation ids under which it binds their zones.
//!
//! Invariant: an allocation id is pending from before its first bind until its commit is applied (I8).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::drive::{ColumnLocation, ResetZone};
use shinglefs_protocol::{AllocationId, DriveId, Error, Request, Result};

use super::{ShardLeader, SoftGuard};

/// The timeout of a drive request that no writer waits for.
pub const BACKGROUND_DRIVE_TIMEOUT: Duration = Duration::from_secs(10);

impl ShardLeader {
    pub(super) async fn call_drive<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        Ok(self
            .cluster
            .call_drive(drive, request, Vec::new(), timeout)
            .await?
            .0)
    }

    /// Lists the allocations whose bind or commit is in progress.
    pub fn list_pending_allocations(&self) -> BTreeSet<AllocationId> {
        self.soft_state.lock().pending_allocations.clone()
    }

    /// Returns a new allocation id, which is pending while the guard exists.
    pub(super) fn issue_allocation(self: &Arc<Self>) -> (AllocationId, SoftGuard) {
        let allocation = {
            let mut soft = self.soft_state.lock();
            soft.last_allocation_sequence += 1;
            let allocation =
                AllocationId::new(self.shard, self.term, soft.last_allocation_sequence);
            soft.pending_allocations.insert(allocation);
            allocation
        };
        (
            allocation,
            self.create_guard(move |soft| _ = soft.pending_allocations.remove(&allocation)),
        )
    }

    /// Resets the zone of a bind that will never be committed. Reconciliation covers a failure.
    pub(super) async fn release_zone(
        self: Arc<Self>,
        drive: DriveId,
        bind: impl Request<Response = ColumnLocation>,
        result: Result<ColumnLocation>,
    ) -> Result<()> {
        let location = match result {
            // The bind may have been executed. Repeating it returns the same zone.
            Err(Error::Timeout { .. }) => {
                self.call_drive(drive, &bind, BACKGROUND_DRIVE_TIMEOUT)
                    .await?
            }
            result => result?,
        };
        self.call_drive(
            location.drive,
            &ResetZone { location },
            BACKGROUND_DRIVE_TIMEOUT,
        )
        .await
    }
}
