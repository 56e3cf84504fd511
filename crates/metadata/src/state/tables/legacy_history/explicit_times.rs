//! When the modification times of inodes were last set explicitly, as by `utimensat`.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::TermTime;

/// They take about 5 MiB.
const MAX_INODE_COUNT: usize = 64 * 1024;

#[derive(Clone, Default)]
pub(crate) struct ExplicitTimes {
    /// That of the command that is being applied.
    pub(crate) proposal_time: Option<TermTime>,
    /// The proposal time of each inode's latest change.
    latest_times: OrdMap<InodeId, TermTime>,
    /// Derived: the terms, elapsed times and keys of `latest_times`.
    time_index: OrdSet<(u64, Duration, InodeId)>,
}

impl ExplicitTimes {
    pub(crate) fn record_change(&mut self, inode: InodeId) {
        if let Some(time) = self.proposal_time {
            self.insert_row(inode, time);
        }
    }

    pub(crate) fn insert_row(&mut self, inode: InodeId, time: TermTime) {
        self.remove_inode(inode);
        self.latest_times.insert(inode, time);
        self.time_index.insert((time.term, time.elapsed, inode));
        if self.latest_times.len() > MAX_INODE_COUNT
            && let Some(&(_, _, oldest_inode)) = self.time_index.get_min()
        {
            self.remove_inode(oldest_inode);
        }
    }

    pub(crate) fn remove_inode(&mut self, inode: InodeId) {
        if let Some(time) = self.latest_times.remove(&inode) {
            self.time_index.remove(&(time.term, time.elapsed, inode));
        }
    }

    pub(crate) fn count_rows(&self) -> usize {
        self.latest_times.len()
    }

    pub(crate) fn into_rows(self) -> impl Iterator<Item = (InodeId, TermTime)> + Send {
        self.latest_times.into_iter()
    }
}
