//! The handles with locks whose last close may have returned, although their locks are still held.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::file::{AnnounceClose, FindLockConflict};
use shinglefs_protocol::{InodeId, SessionId};
use shinglefs_replication::Group;
use tokio::time::{Instant, sleep};

use crate::state::{ShardState, is_conflicting};

/// Ends an announcement that its mount has not withdrawn.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The expiry of each announcement, by its inode, session and handle.
#[derive(Default)]
pub struct AnnouncedCloses(Mutex<BTreeMap<(InodeId, SessionId, u64), Instant>>);

impl AnnouncedCloses {
    pub fn record_announcement(&self, request: AnnounceClose) {
        let (now, key) = (
            Instant::now(),
            (request.inode, request.session, request.file_id),
        );
        let mut closes = self.0.lock();
        closes.retain(|other_key, expiry| *other_key != key && *expiry > now);
        closes.extend(
            request
                .is_closing
                .then_some((key, now + ANNOUNCEMENT_DURATION)),
        );
    }

    /// Waits while a lock that conflicts with `request` may belong to a close that has preceded it.
    pub async fn wait_for_closes(&self, group: &Group<ShardState>, request: &FindLockConflict) {
        let (inode, max_expiry) = (request.inode, Instant::now() + ANNOUNCEMENT_DURATION);
        let is_closing = |session| {
            let closes = self.0.lock();
            let mut closes = closes.range((inode, session, 0)..=(inode, session, u64::MAX));
            closes.any(|(_, expiry)| (Instant::now()..=max_expiry).contains(expiry))
        };
        let is_awaited = |(_, held)| {
            is_conflicting(&held, &(request.session, request.lock)) && is_closing(held.0)
        };
        while group.read(|state| state.locks.list_held_locks(Some(inode)).any(is_awaited)) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
