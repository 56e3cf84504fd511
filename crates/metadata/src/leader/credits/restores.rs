//! Holds the space of restored files during their commit. The trash counts as free space until then.

use std::sync::atomic::Ordering::Relaxed;

use shinglefs_protocol::{Error, FileError, Result};
use tokio::time::{Instant, sleep};

use super::table::WaiterId;
use super::{CreationWaiter, CreditService, RECALL_POLL_INTERVAL, RECALL_TIMEOUT};
use crate::transaction::Step;

/// Counts as outstanding credit until it is dropped.
pub struct SpaceHold<'a> {
    service: &'a CreditService,
    held_bytes: u64,
}

impl Drop for SpaceHold<'_> {
    fn drop(&mut self) {
        self.service.table.lock().release_space(self.held_bytes);
    }
}

impl CreditService {
    /// Keep the result until `steps` are applied or prepared. Fails with `NoSpace` if they would take reserved
    /// or granted space or restore a reservation that does not fit, and with `QuotaUnconfirmed` if they may fit later.
    pub async fn hold_restored_space(&self, steps: &[Step]) -> Result<Option<SpaceHold<'_>>> {
        let Some(inode) = steps.iter().find_map(|step| match step {
            Step::RestoreLink { inode, .. } => Some(*inode),
            _ => None,
        }) else {
            return Ok(None);
        };
        let drops_reservation = (steps.iter()).any(
            |step| matches!(step, Step::AdjustRestore(_, options) if options.drops_reservation),
        );
        let (data_bytes, reserved_bytes) = self.context.group.read(|state| {
            let reserved_bytes = match drops_reservation {
                true => 0,
                false => state.trash.reservations.get_inode_bytes(inode),
            };
            (state.count_restored_bytes(inode), reserved_bytes)
        });
        let (held_bytes, has_reservation) = (data_bytes + reserved_bytes, reserved_bytes > 0);
        if held_bytes == 0 {
            return Ok(None);
        }
        let id = WaiterId::Creation(self.creation_count.fetch_add(1, Relaxed));
        let _waiter = CreationWaiter { service: self, id };
        let start_time = Instant::now();
        while !self.access_credits(|table, _| {
            table.hold_space(
                id,
                held_bytes,
                has_reservation,
                start_time.elapsed(),
                Instant::now(),
            )
        }) {
            if start_time.elapsed() >= RECALL_TIMEOUT {
                return Err(
                    match self.access_credits(|table, _| table.is_space_exceeded(held_bytes)) {
                        true => FileError::NoSpace.into(),
                        false => Error::QuotaUnconfirmed,
                    },
                );
            }
            sleep(RECALL_POLL_INTERVAL).await;
        }
        Ok(Some(SpaceHold {
            service: self,
            held_bytes,
        }))
    }
}
