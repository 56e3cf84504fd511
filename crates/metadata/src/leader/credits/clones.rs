//! Holds the quota of a clone during its commit. It takes no space, so it needs no credit of a mount.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shinglefs_protocol::credit::Account;
use shinglefs_protocol::{Error, Result};
use tokio::time::{Instant, sleep};

use super::table::WaiterId;
use super::{ALLOTMENT_TIMEOUT, CreationWaiter};
use crate::ShardLeader;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Counts as outstanding credit until it is dropped.
pub(in crate::leader) struct QuotaHold<'a> {
    leader: &'a ShardLeader,
    account: Account,
    held_bytes: u64,
}

impl Drop for QuotaHold<'_> {
    fn drop(&mut self) {
        (self.leader.credits.table.lock()).release_quota(self.account, self.held_bytes);
    }
}

impl ShardLeader {
    /// Fails with `QuotaUnconfirmed` while other shards or mounts have the remainder of a quota.
    pub(in crate::leader) async fn hold_quota(
        &self,
        account: Account,
        held_bytes: u64,
    ) -> Result<QuotaHold<'_>> {
        let id = WaiterId::Creation(self.credits.creation_count.fetch_add(1, Relaxed));
        let _waiter = CreationWaiter { leader: self, id };
        let (deadline, mut is_usage_confirmed) = (Instant::now() + ALLOTMENT_TIMEOUT, false);
        loop {
            let now = Instant::now();
            match self.access_credits(|table, _| table.hold_quota(id, account, held_bytes, now)) {
                Ok(true) => {
                    return Ok(QuotaHold {
                        leader: self,
                        account,
                        held_bytes,
                    });
                }
                Ok(false) if now >= deadline => return Err(Error::QuotaUnconfirmed),
                Ok(false) => {
                    self.credits.demand_added.notify_one();
                    sleep(RETRY_INTERVAL).await;
                }
                Err(error) if is_usage_confirmed => return Err(error.into()),
                Err(_) => {
                    let table = self.get_quota_table();
                    let keys = Vec::from_iter(table.list_account_keys(account));
                    self.confirm_usage_of(|key| keys.contains(key)).await?;
                    is_usage_confirmed = true;
                }
            }
        }
    }
}
