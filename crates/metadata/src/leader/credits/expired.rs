//! Finds space again for the buffered writes of an expired session. Its credit has ended with it, because a
//! shard cannot tell a silent mount from a dead one.
//!
//! Invariant: those writes get no stripe while it could take promised space. They are never dropped for that.

use std::time::Duration;

use shinglefs_protocol::credit::{Account, Balance};
use shinglefs_protocol::{Error, FileError, Result, SessionId};
use tokio::time::{Instant, sleep};

use super::CreditService;

/// Paces the writer, which repeats a refused request at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);

impl CreditService {
    /// Call it before the mount learns of its new `session`.
    pub fn add_expired_credit(&self, session: SessionId, balances: &[(Account, Balance)]) {
        self.access_credits(|table, _| table.add_expired_credit(session, balances, Instant::now()));
    }

    /// Returns whether all credit of `session` has its space. Fails if that takes a deletion.
    pub(super) fn renew_expired_credit(&self, session: SessionId) -> Result<bool, FileError> {
        if !self.table.lock().has_expired_credit(session) {
            return Ok(true);
        }
        let inodes = (self.context.soft_state.lock().handles).list_reported_inodes(session);
        self.access_credits(|table, state| {
            // A mount also spends its spare credit on reserved ranges.
            let reserved_bytes = (inodes.into_iter())
                .map(|inode| state.extents.count_reserved_bytes(inode, 0..u64::MAX))
                .sum();
            table.renew_expired_credit(session, reserved_bytes, Instant::now())
        })
    }

    /// Fails with `NoWritableSegment` if `session` must not write a stripe yet.
    pub async fn check_backed_session(&self, session: SessionId) -> Result<()> {
        if self.renew_expired_credit(session) == Ok(true) {
            return Ok(());
        }
        sleep(REFUSAL_DELAY).await;
        let reason = format!(
            "the session before {session} has expired, and other writers have the space of its buffered bytes"
        );
        Err(Error::NoWritableSegment { reason })
    }
}
