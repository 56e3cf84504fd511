//! Holds a caller's question for a group's leader until there is a new one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::GroupId;
use shinglefs_protocol::cluster::LeaderHint;
use tokio::time::{sleep, timeout};

pub const LEADER_HOLD_TIME: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// Only the holder of a group's mutex has a timer, so the cost of a check does not grow with the waiters.
#[derive(Default)]
pub struct LeaderWatch(Mutex<BTreeMap<GroupId, Arc<tokio::sync::Mutex<()>>>>);

impl LeaderWatch {
    /// Returns the result of `find_leader` once it replaces `known_leader`, or after [`LEADER_HOLD_TIME`].
    pub async fn wait_for_new_leader(
        &self,
        group: GroupId,
        known_leader: &LeaderHint,
        find_leader: impl Fn() -> Option<LeaderHint>,
    ) -> Option<LeaderHint> {
        let mutex = self.0.lock().entry(group).or_default().clone();
        let wait = async {
            loop {
                let leader = find_leader();
                if (leader.as_ref()).is_some_and(|leader| is_newer_leader(leader, known_leader)) {
                    return;
                }
                let _guard = mutex.lock().await;
                while find_leader() == leader {
                    sleep(CHECK_INTERVAL).await;
                }
            }
        };
        // An elapsed timeout is the usual case.
        let _ = timeout(LEADER_HOLD_TIME, wait).await;
        find_leader()
    }
}

/// A voter can learn of a term shortly before it forgets the previous leader.
pub fn is_newer_leader(leader: &LeaderHint, known_leader: &LeaderHint) -> bool {
    leader.term >= known_leader.term && leader != known_leader
}
