//! The handles with locks whose last close may have returned, although their locks are still held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::file::{AnnounceClose, FindLockConflict};
use shinglefs_protocol::{InodeId, Result, SessionId};
use tokio::time::{Instant, sleep};

use super::ShardLeader;
use crate::state::is_conflicting;

/// Ends an announcement that its mount has not withdrawn.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The expiry of each announcement, by its inode, session and handle.
pub(super) type AnnouncedCloses = BTreeMap<(InodeId, SessionId, u64), Instant>;

impl ShardLeader {
    pub(crate) async fn announce_close(self: Arc<Self>, request: AnnounceClose) -> Result<()> {
        let (now, key) = (
            Instant::now(),
            (request.inode, request.session, request.file_id),
        );
        let mut closes = self.announced_closes.lock();
        closes.retain(|other_key, expiry| *other_key != key && *expiry > now);
        closes.extend(
            request
                .is_closing
                .then_some((key, now + ANNOUNCEMENT_DURATION)),
        );
        Ok(())
    }

    /// Waits while a lock that conflicts with `request` may belong to a close that has preceded it.
    pub(super) async fn wait_for_announced_closes(&self, request: &FindLockConflict) {
        let (inode, max_expiry) = (request.inode, Instant::now() + ANNOUNCEMENT_DURATION);
        let is_closing = |session| {
            let closes = self.announced_closes.lock();
            let mut closes = closes.range((inode, session, 0)..=(inode, session, u64::MAX));
            closes.any(|(_, expiry)| (Instant::now()..=max_expiry).contains(expiry))
        };
        let is_awaited = |(_, held)| {
            is_conflicting(&held, &(request.session, request.lock)) && is_closing(held.0)
        };
        while (self.group).read(|state| state.locks.list_held_locks(Some(inode)).any(is_awaited)) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
