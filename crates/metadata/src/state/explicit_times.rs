//! When the modification times of inodes were last set explicitly, as by `utimensat`.
//!
//! Such a time can have any value, so it does not show whether it follows a buffered write.
//!
//! Invariant: no command's effect depends on this record. The leader logs the decision that it takes from it.

use std::time::Duration;

use imbl::{OrdMap, Vector};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::CommitWrites;
use shinglefs_protocol::session::TermTime;

use super::ShardState;

/// They take about 5 MiB.
const MAX_CHANGE_COUNT: usize = 64 * 1024;
/// A mount's clock may exceed the rate of the leader's by this fraction.
const DRIFT_DIVISOR: u32 = 500;

#[derive(Clone, Default)]
pub(super) struct ExplicitTimes {
    /// That of the command that is being applied.
    pub(super) proposal_time: Option<TermTime>,
    /// The proposal time of each inode's latest change.
    latest_times: OrdMap<InodeId, TermTime>,
    /// Oldest first.
    changes: Vector<(InodeId, TermTime)>,
}

impl ExplicitTimes {
    pub(super) fn record_change(&mut self, inode: InodeId) {
        let Some(time) = self.proposal_time else {
            return;
        };
        self.latest_times.insert(inode, time);
        self.changes.push_back((inode, time));
        if self.changes.len() > MAX_CHANGE_COUNT
            && let Some((inode, time)) = self.changes.pop_front()
            && self.latest_times.get(&inode) == Some(&time)
        {
            self.latest_times.remove(&inode);
        }
    }
}

impl ShardState {
    /// Whether the time of `inode` was set after a write that had `write_age` when its request was sent.
    /// `send_times` and `arrival_time` are upper bounds of that moment, so the write never appears earlier.
    pub fn is_time_superseded(
        &self,
        inode: InodeId,
        write_age: Duration,
        send_times: &[TermTime],
        arrival_time: TermTime,
    ) -> bool {
        let min_age = write_age - write_age / DRIFT_DIVISOR;
        (self.explicit_times.latest_times.get(&inode)).is_some_and(|time| {
            send_times.iter().chain([&arrival_time]).any(|bound| {
                time.term == bound.term && time.elapsed > bound.elapsed.saturating_sub(min_age)
            })
        })
    }

    /// Replaces each `write_age` and `send_times` of `request` with `is_time_superseded`.
    pub fn mark_superseded_times(&self, request: &mut CommitWrites, arrival_time: TermTime) {
        for update in &mut request.updates {
            let send_times = std::mem::take(&mut update.send_times);
            update.is_time_superseded = (update.write_age.take()).is_some_and(|age| {
                self.is_time_superseded(update.inode, age, &send_times, arrival_time)
            });
        }
    }
}
