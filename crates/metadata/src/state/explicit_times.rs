//! When the modification times of inodes were last set explicitly, as by `utimensat`.
//!
//! Such a time can have any value, so it does not show whether it follows a buffered write.
//!
//! Invariant: no command's result depends on this record, which is part of a snapshot.
//! The leader logs the decision that it takes from it.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::CommitWrites;
use shinglefs_protocol::session::TermTime;

use super::ShardState;

/// They take about 5 MiB.
const MAX_INODE_COUNT: usize = 64 * 1024;
/// A mount's clock may exceed the rate of the leader's by this fraction.
const DRIFT_DIVISOR: u32 = 500;

#[derive(Clone, Default)]
pub(super) struct ExplicitTimes {
    /// That of the command that is being applied.
    pub(super) proposal_time: Option<TermTime>,
    /// The proposal time of each inode's latest change.
    latest_times: OrdMap<InodeId, TermTime>,
    /// Derived: the terms, elapsed times and keys of `latest_times`.
    time_index: OrdSet<(u64, Duration, InodeId)>,
}

impl ExplicitTimes {
    pub(super) fn record_change(&mut self, inode: InodeId) {
        if let Some(time) = self.proposal_time {
            self.insert_row(inode, time);
        }
    }

    pub(super) fn insert_row(&mut self, inode: InodeId, time: TermTime) {
        self.remove_inode(inode);
        self.latest_times.insert(inode, time);
        self.time_index.insert((time.term, time.elapsed, inode));
        if self.latest_times.len() > MAX_INODE_COUNT
            && let Some(&(_, _, oldest_inode)) = self.time_index.get_min()
        {
            self.remove_inode(oldest_inode);
        }
    }

    pub(super) fn remove_inode(&mut self, inode: InodeId) {
        if let Some(time) = self.latest_times.remove(&inode) {
            self.time_index.remove(&(time.term, time.elapsed, inode));
        }
    }

    pub(super) fn count_rows(&self) -> usize {
        self.latest_times.len()
    }

    pub(super) fn into_rows(self) -> impl Iterator<Item = (InodeId, TermTime)> + Send {
        self.latest_times.into_iter()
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
