//! The wall times of the single writes in recent commits. It does no I/O.
//!
//! They order two writes that were buffered at once. A mount needs that only within seconds, so only a lower
//! bound for each update is logged.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use rangemap::RangeMap;
use shinglefs_protocol::data_changes::{DataChange, DataChangeKind, ListDataChanges};
use shinglefs_protocol::file::{Attributes, CommitWrites, Timestamp};
use shinglefs_protocol::session::{MIN_CLOCK_SKEW, TermTime};
use shinglefs_protocol::{FileError, InodeId};
use tokio::time::Instant;

const RETENTION: Duration = Duration::from_secs(10);
/// They take about 8 MiB.
const MAX_WRITE_COUNT: usize = 256 * 1024;
/// Above this count, the clocks of all mounts are forgotten until their next keep-alives.
const MAX_MOUNT_COUNT: usize = 64 * 1024;

/// The inode and change time of an update.
type UpdateKey = (InodeId, Timestamp);

/// The writes of an update that appends. Their offsets start at 0.
pub(super) struct AppendTimes {
    update_index: usize,
    key: UpdateKey,
    times: Vec<(Range<u64>, Timestamp)>,
}

/// The start of this term on the wall clock of a mount.
struct TermStart {
    time: Timestamp,
    /// When the last step of that clock was reported, and `time` before it.
    last_step: Option<(Instant, Timestamp)>,
}

#[derive(Default)]
pub(super) struct WriteTimes {
    updates: BTreeMap<UpdateKey, Vec<(Range<u64>, Timestamp)>>,
    /// Oldest first.
    arrivals: VecDeque<(Instant, UpdateKey)>,
    write_count: usize,
    term_starts: BTreeMap<u64, TermStart>,
}

impl WriteTimes {
    pub(super) fn record_term_start(
        &mut self,
        mount_id: u64,
        time: Timestamp,
        has_clock_stepped: bool,
    ) {
        if self.term_starts.len() > MAX_MOUNT_COUNT {
            self.term_starts.clear();
        }
        let last_step = (self.term_starts.get(&mount_id)).and_then(|old| {
            // A repeated keep-alive has the same time.
            match has_clock_stepped && time != old.time {
                true => Some((Instant::now(), old.time)),
                false => old.last_step,
            }
        });
        self.term_starts
            .insert(mount_id, TermStart { time, last_step });
    }

    /// Converts a `time` in `change` to the clock of another mount, if they are known to differ.
    fn convert_time(
        &self,
        time: Timestamp,
        change: &DataChange,
        target_id: u64,
    ) -> Option<Timestamp> {
        let source = self.term_starts.get(&change.mount_id)?;
        let source_start = (source.last_step)
            .filter(|(report_time, _)| report_time.elapsed() < change.age)
            .map_or(source.time, |(_, time)| time);
        let target_start = self.term_starts.get(&target_id)?.time;
        let skew_ns = (target_start.to_nanoseconds()).checked_sub(source_start.to_nanoseconds())?;
        let time_ns = u64::try_from(time.to_nanoseconds().checked_add(skew_ns)?).ok()?;
        (Duration::from_nanos(skew_ns.unsigned_abs()) >= MIN_CLOCK_SKEW)
            .then(|| (SystemTime::UNIX_EPOCH + Duration::from_nanos(time_ns)).into())
    }

    /// Sets each `min_write_time` of `request`. It is at most `arrival_time`, whatever the wall clock of `mount_id` shows.
    pub(super) fn set_min_write_times(
        &self,
        mount_id: u64,
        request: &mut CommitWrites,
        arrival_time: TermTime,
    ) {
        let term_start = self.term_starts.get(&mount_id).map(|start| &start.time);
        for update in &mut request.updates {
            let first_time = update.write_times.iter().map(|(_, time)| *time).min();
            update.min_write_time = first_time.zip(term_start).and_then(|(time, &start)| {
                let elapsed = SystemTime::from(time).duration_since(start.into()).ok()?;
                Some(TermTime {
                    term: arrival_time.term,
                    elapsed: elapsed.min(arrival_time.elapsed),
                })
            });
        }
    }

    /// Moves the times out of `request`. Returns those of its appends, for [`Self::add_appends`].
    pub(super) fn take_times(&mut self, request: &mut CommitWrites) -> Vec<AppendTimes> {
        let mut appends = Vec::new();
        for (update_index, update) in request.updates.iter_mut().enumerate() {
            let times = std::mem::take(&mut update.write_times);
            // A file's consecutive commits can share a key. The later one must then override the stored times.
            if let Some(change_time) = update.change_time
                && (times.iter().any(|(_, time)| *time != change_time)
                    || self.updates.contains_key(&(update.inode, change_time)))
            {
                let key = (update.inode, change_time);
                match update.is_append {
                    true => appends.push(AppendTimes {
                        update_index,
                        key,
                        times,
                    }),
                    false => self.add_times(key, times),
                }
            }
        }
        appends
    }

    /// Adds the `appends` of a commit whose `results` have determined their offsets.
    pub(super) fn add_appends(
        &mut self,
        appends: Vec<AppendTimes>,
        results: &[Result<Attributes, FileError>],
    ) {
        for AppendTimes {
            update_index,
            key,
            mut times,
        } in appends
        {
            let Some(Ok(attributes)) = results.get(update_index) else {
                continue;
            };
            let length_bytes = times.last().map_or(0, |(range, _)| range.end);
            let offset = attributes.size_bytes.saturating_sub(length_bytes);
            for (range, _) in &mut times {
                *range = range.start.saturating_add(offset)..range.end.saturating_add(offset);
            }
            self.add_times(key, times);
        }
    }

    fn add_times(&mut self, key: UpdateKey, times: Vec<(Range<u64>, Timestamp)>) {
        self.write_count += times.len();
        self.updates.entry(key).or_default().extend(times);
        self.arrivals.push_back((Instant::now(), key));
        while let Some(&(time, key)) = self.arrivals.front()
            && (time.elapsed() > RETENTION || self.write_count > MAX_WRITE_COUNT)
        {
            self.arrivals.pop_front();
            self.write_count -= self.updates.remove(&key).map_or(0, |times| times.len());
        }
    }

    /// Splits the committed ranges among `changes` into their writes, with times on the clock of the requester.
    pub(super) fn split_changes(
        &self,
        request: &ListDataChanges,
        changes: &[DataChange],
    ) -> Vec<DataChange> {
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
                .get(&(request.inode, change_time))
                .into_iter()
                .flatten();
            let times = ranges
                .chain(writes.cloned())
                .filter(|(range, _)| !range.is_empty());
            let times = RangeMap::from_iter(times);
            for change in update_changes {
                let convert_time =
                    |time| (self.convert_time(time, change, request.mount_id)).unwrap_or(time);
                parts.extend(
                    times
                        .overlapping(&change.range)
                        .map(|(range, time)| DataChange {
                            range: range.start.max(change.range.start)
                                ..range.end.min(change.range.end),
                            kind: DataChangeKind::Write(convert_time(*time)),
                            ..change.clone()
                        }),
                );
            }
        }
        parts
    }
}
