//! Holds the quota of a clone during its commit. It takes no space, so it needs no credit of a mount.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shinglefs_protocol::credit::Account;
use shinglefs_protocol::{Error, Result};
use tokio::time::{Instant, sleep};

use super::table::WaiterId;
use super::{ALLOTMENT_TIMEOUT, CreationWaiter, CreditService};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Counts as outstanding credit until it is dropped.
pub struct QuotaHold<'a> {
    service: &'a CreditService,
    account: Account,
    held_bytes: u64,
}

impl Drop for QuotaHold<'_> {
    fn drop(&mut self) {
        (self.service.table.lock()).release_quota(self.account, self.held_bytes);
    }
}

impl CreditService {
    /// Fails with `QuotaUnconfirmed` while other shards or mounts have the remainder of a quota.
    /// `confirmation` runs before a refusal, and updates the usage.
    pub async fn hold_quota(
        &self,
        account: Account,
        held_bytes: u64,
        confirmation: impl Future<Output = Result<()>>,
    ) -> Result<QuotaHold<'_>> {
        let id = WaiterId::Creation(self.creation_count.fetch_add(1, Relaxed));
        let _waiter = CreationWaiter { service: self, id };
        let (deadline, mut confirmation) = (Instant::now() + ALLOTMENT_TIMEOUT, Some(confirmation));
        loop {
            let now = Instant::now();
            match self.access_credits(|table, _| table.hold_quota(id, account, held_bytes, now)) {
                Ok(true) => {
                    return Ok(QuotaHold {
                        service: self,
                        account,
                        held_bytes,
                    });
                }
                Ok(false) if now >= deadline => return Err(Error::QuotaUnconfirmed),
                Ok(false) => {
                    self.demand_added.notify_one();
                    sleep(RETRY_INTERVAL).await;
                }
                Err(error) => confirmation.take().ok_or(error)?.await?,
            }
        }
    }
}
