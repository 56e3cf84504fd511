//! Records what one process waits for, so that a slow call can name its cause.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shinglefs_protocol::ShardId;
use shinglefs_protocol::activity::wait_history::{
    MAX_INTERVAL_COUNT, WaitHistory, WaitKind, WaitTimes,
};
use shinglefs_protocol::activity::{Wait, WaitCause};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const MAX_ENDED_WAIT_COUNT: usize = 64;
/// A timer of this duration that is late by as much again shows a stall.
const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Default)]
pub struct WaitLog {
    state: Arc<Mutex<State>>,
    wait_started: Arc<Notify>,
}

#[derive(Default)]
struct State {
    last_sequence: u64,
    shards: BTreeMap<ShardId, ShardWaits>,
    /// The waits and calls that have not ended.
    pending_count: usize,
    /// The latest periods in which an ended wait of each kind was in progress, in order.
    intervals: BTreeMap<WaitKind, VecDeque<(Instant, Instant)>>,
}

impl State {
    /// Records a wait that ends now.
    fn add_interval(&mut self, kind: WaitKind, mut start_time: Instant) {
        let intervals = self.intervals.entry(kind).or_default();
        while let Some((other_time, _)) = intervals.pop_back_if(|(_, end)| *end >= start_time) {
            start_time = start_time.min(other_time);
        }
        if intervals.len() == MAX_INTERVAL_COUNT {
            intervals.pop_front();
        }
        intervals.push_back((start_time, Instant::now()));
    }
}

#[derive(Default)]
struct ShardWaits {
    /// The start time and cause, by sequence number.
    pending: BTreeMap<u64, (Instant, WaitCause)>,
    /// With their end times. Each is longer than all later ones.
    ended: VecDeque<(Instant, Wait)>,
}

impl ShardWaits {
    fn find_pending_wait(&self) -> Option<Wait> {
        let &(start_time, cause) = self.pending.values().next()?;
        let duration = start_time.elapsed();
        Some(Wait { duration, cause })
    }
}

/// The wait ends when this is dropped.
pub struct WaitGuard {
    log: WaitLog,
    shard: ShardId,
    sequence: u64,
}

impl WaitLog {
    fn add_pending_wait(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.pending_count += 1;
        if state.pending_count == 1 {
            self.wait_started.notify_one();
        }
        state
    }

    /// Begins a request that is no part of making bytes durable. It ends when the result is dropped.
    pub(crate) fn begin_call(&self, kind: WaitKind) -> impl Drop {
        drop(self.add_pending_wait());
        scopeguard::guard(Instant::now(), move |start_time| {
            let mut state = self.state.lock();
            state.pending_count -= 1;
            state.add_interval(kind, start_time);
        })
    }

    /// Records the periods in which this process does not run. It has a timer only during waits.
    pub async fn record_stalls(&self) -> Infallible {
        loop {
            if self.state.lock().pending_count == 0 {
                self.wait_started.notified().await;
            }
            let due_time = Instant::now() + STALL_PROBE_INTERVAL;
            sleep(STALL_PROBE_INTERVAL).await;
            if due_time.elapsed() >= STALL_PROBE_INTERVAL {
                self.state.lock().add_interval(WaitKind::Stall, due_time);
            }
        }
    }

    /// Sums the ended waits, counting only the time after `start_time`.
    pub fn sum_waits(&self, start_time: Instant) -> WaitTimes {
        let mut times = WaitTimes::default();
        for (&kind, intervals) in &self.state.lock().intervals {
            let recent = (intervals.iter().rev()).take_while(|(_, end)| *end > start_time);
            let durations = recent.map(|&(start, end)| end - start.max(start_time));
            times.add_time(kind, durations.sum());
        }
        times
    }

    pub fn get_history(&self) -> WaitHistory {
        let (state, now) = (self.state.lock(), Instant::now());
        let get_age_us = |time: Instant| (now - time).as_micros().try_into().unwrap_or(u32::MAX);
        let convert = |&(start, end): &(Instant, Instant)| (get_age_us(start), get_age_us(end));
        let rows = state.intervals.iter();
        WaitHistory(BTreeMap::from_iter(rows.map(|(&kind, intervals)| {
            (kind, intervals.iter().map(convert).collect())
        })))
    }

    /// Begins one step of a write to `shard`.
    pub fn begin_wait(&self, shard: ShardId, cause: WaitCause) -> WaitGuard {
        let mut state = self.add_pending_wait();
        state.last_sequence += 1;
        let (log, sequence) = (self.clone(), state.last_sequence);
        let waits = state.shards.entry(shard).or_default();
        waits.pending.insert(sequence, (Instant::now(), cause));
        WaitGuard {
            log,
            shard,
            sequence,
        }
    }

    /// Returns the longest wait that has not ended.
    pub fn find_pending_wait(&self) -> Option<Wait> {
        (self.state.lock().shards.values())
            .filter_map(ShardWaits::find_pending_wait)
            .max()
    }

    /// Returns the longest wait of the writes to `shard`, counting only the time after `start_time`.
    pub fn find_longest_wait(&self, shard: ShardId, start_time: Instant) -> Option<Wait> {
        let state = self.state.lock();
        let waits = state.shards.get(&shard)?;
        let pending = waits.find_pending_wait().map(|wait| (Instant::now(), wait));
        let clip_wait = |&(end_time, wait): &(Instant, Wait)| {
            let duration = wait
                .duration
                .min(end_time.checked_duration_since(start_time)?);
            Some(Wait { duration, ..wait })
        };
        waits
            .ended
            .iter()
            .chain(&pending)
            .filter_map(clip_wait)
            .max()
    }
}

impl WaitGuard {
    pub fn set_cause(&self, cause: WaitCause) {
        let mut state = self.log.state.lock();
        let pending = &mut state.shards.entry(self.shard).or_default().pending;
        pending
            .entry(self.sequence)
            .and_modify(|wait| wait.1 = cause);
    }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let mut state = self.log.state.lock();
        let ShardWaits { pending, ended } = state.shards.entry(self.shard).or_default();
        let (start_time, cause) = pending.remove(&self.sequence).expect("the wait is pending");
        let duration = start_time.elapsed();
        ended.truncate(ended.partition_point(|(_, wait)| wait.duration > duration));
        if ended.len() == MAX_ENDED_WAIT_COUNT {
            ended.pop_front();
        }
        ended.push_back((Instant::now(), Wait { duration, cause }));
        state.pending_count -= 1;
        state.add_interval(cause.get_kind(), start_time);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overlapping_waits_of_one_kind_count_once() {
        let (log, shard, second) = (WaitLog::default(), ShardId(1), Duration::from_secs(1));
        let (start_time, outer) = (Instant::now(), log.begin_call(WaitKind::Commit));
        advance(second).await;
        let inner = log.begin_wait(shard, WaitCause::Shard(shard));
        let grant = log.begin_wait(shard, WaitCause::Grant(shard));
        advance(second).await;
        drop((inner, grant));
        advance(second).await;
        drop(outer);
        advance(second).await;
        let expected = WaitTimes([(WaitKind::Commit, 2.0), (WaitKind::Grant, 1.0)].into());
        assert_eq!(log.sum_waits(start_time + second), expected);
        assert_eq!(
            log.get_history().sum_waits(4 * second, 2 * second),
            expected
        );
    }

    #[tokio::test(start_paused = true)]
    async fn late_timer_during_a_wait_is_a_stall() {
        let (log, start_time) = (WaitLog::default(), Instant::now());
        let _wait = log.begin_call(WaitKind::RoundTrip);
        let mut monitor = std::pin::pin!(log.record_stalls());
        for duration in [
            Duration::from_secs(1) + STALL_PROBE_INTERVAL,
            STALL_PROBE_INTERVAL,
        ] {
            let _ = tokio::time::timeout(Duration::ZERO, &mut monitor).await;
            advance(duration).await;
        }
        assert_eq!(
            log.sum_waits(start_time),
            WaitTimes([(WaitKind::Stall, 1.0)].into())
        );
    }

    #[tokio::test(start_paused = true)]
    async fn longest_wait_counts_only_its_overlap_with_the_flush() {
        let (log, shard, second) = (WaitLog::default(), ShardId(1), Duration::from_secs(1));
        let early = log.begin_wait(shard, WaitCause::Shard(shard));
        advance(9 * second).await;
        let (start_time, late) = (
            Instant::now(),
            log.begin_wait(shard, WaitCause::Shard(shard)),
        );
        advance(second).await;
        drop(early);
        late.set_cause(WaitCause::Space);
        advance(second).await;
        let expected = Some(Wait {
            duration: 2 * second,
            cause: WaitCause::Space,
        });
        assert_eq!(log.find_pending_wait(), expected);
        drop(late);
        assert_eq!(log.find_pending_wait(), None);
        assert_eq!(log.find_longest_wait(shard, start_time), expected);
        assert_eq!(log.find_longest_wait(ShardId(2), start_time), None);
    }
}
