//! The wall times of the single writes in recent commits. It does no I/O.
//!
//! They order two writes that were buffered at once. A mount needs that only within seconds, and under the
//! same leader, so they are not logged.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeMap;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::data_changes::{DataChange, DataChangeKind};
use shinglefs_protocol::file::{CommitWrites, Timestamp};
use tokio::time::Instant;

const RETENTION: Duration = Duration::from_secs(10);
/// They take about 8 MiB.
const MAX_WRITE_COUNT: usize = 256 * 1024;

/// The inode and change time of an update.
type UpdateKey = (InodeId, Timestamp);

#[derive(Default)]
pub(super) struct WriteTimes {
    updates: BTreeMap<UpdateKey, Vec<(Range<u64>, Timestamp)>>,
    /// Oldest first.
    arrivals: VecDeque<(Instant, UpdateKey)>,
    write_count: usize,
}

impl WriteTimes {
    /// Moves the times out of `request`.
    pub(super) fn take_times(&mut self, request: &mut CommitWrites) {
        for update in &mut request.updates {
            let times = std::mem::take(&mut update.write_times);
            if let Some(change_time) = update.change_time
                && times.iter().any(|(_, time)| *time != change_time)
            {
                let key = (update.inode, change_time);
                self.write_count += times.len();
                self.updates.entry(key).or_default().extend(times);
                self.arrivals.push_back((Instant::now(), key));
            }
        }
        while let Some(&(time, key)) = self.arrivals.front()
            && (time.elapsed() > RETENTION || self.write_count > MAX_WRITE_COUNT)
        {
            self.arrivals.pop_front();
            self.write_count -= self.updates.remove(&key).map_or(0, |times| times.len());
        }
    }

    /// Splits the committed ranges among the `changes` of `inode` into their writes.
    pub(super) fn split_changes(&self, inode: InodeId, changes: &[DataChange]) -> Vec<DataChange> {
        let mut parts = Vec::new();
        for update_changes in changes.chunk_by(|left, right| left.kind == right.kind) {
            let DataChangeKind::Write(change_time) = update_changes[0].kind else {
                parts.extend_from_slice(update_changes);
                continue;
            };
            let ranges = update_changes
                .iter()
                .map(|change| (change.range.clone(), change_time));
            let writes = self
                .updates
                .get(&(inode, change_time))
                .into_iter()
                .flatten();
            let times = ranges
                .chain(writes.cloned())
                .filter(|(range, _)| !range.is_empty());
            let times = RangeMap::from_iter(times);
            for change in update_changes {
                parts.extend(
                    times
                        .overlapping(&change.range)
                        .map(|(range, time)| DataChange {
                            range: range.start.max(change.range.start)
                                ..range.end.min(change.range.end),
                            kind: DataChangeKind::Write(*time),
                            ..change.clone()
                        }),
                );
            }
        }
        parts
    }
}
