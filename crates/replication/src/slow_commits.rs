//! Logs each slow commit of a leader with the time of each of its stages.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replica::Replica;
use crate::store::SLOW_COMMIT_DURATION;
use crate::types::LogId;

/// Covers a second of a leader that commits once a millisecond.
const MAX_SAMPLE_COUNT: usize = 1024;
/// The slow commits within this time after a logged one are only counted, so that delay adds no load.
const MIN_LOG_INTERVAL: Duration = Duration::from_millis(100);

/// The last entry that a majority held, and the last confirmed one.
type Positions = [Option<LogId>; 2];

#[derive(Default)]
struct History {
    /// When the positions advanced, oldest first.
    samples: VecDeque<(Positions, Instant)>,
    log_time: Option<Instant>,
    unlogged_count: u64,
}

#[derive(Default)]
pub(crate) struct CommitHistory(Mutex<History>);

impl CommitHistory {
    pub fn record_positions(&self, committed: LogId, confirmed: Option<LogId>) {
        let (samples, positions) = (&mut self.0.lock().samples, [Some(committed), confirmed]);
        if samples.back().is_none_or(|(last, _)| *last != positions) {
            if samples.len() == MAX_SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back((positions, Instant::now()));
        }
    }
}

impl Replica {
    /// The entry `log_id` has just been applied. It was proposed at `proposal_time`, and given to
    /// Raft at `append_time`.
    pub fn log_slow_commit(&self, log_id: LogId, proposal_time: Instant, append_time: Instant) {
        let now = Instant::now();
        if now - proposal_time < SLOW_COMMIT_DURATION {
            return;
        }
        let mut history = self.commit_history.0.lock();
        if (history.log_time).is_some_and(|time| now < time + MIN_LOG_INTERVAL) {
            history.unlogged_count += 1;
            return;
        }
        history.log_time = Some(now);
        let unlogged_count = std::mem::take(&mut history.unlogged_count);
        let [commit_time, confirmation_time] = [0, 1].map(|stage| {
            let mut samples = history.samples.iter();
            let sample = samples.find(|(positions, _)| positions[stage] >= Some(log_id));
            sample.map_or(now, |(_, time)| *time)
        });
        drop(history);
        let (lock_duration, flush_duration) = self.context.store.find_slowest_batch(append_time);
        tracing::info!(
            group = %self.group,
            index = log_id.index,
            total_ms = (now - proposal_time).as_millis(),
            queue_ms = (append_time - proposal_time).as_millis(),
            quorum_ms = (commit_time - append_time).as_millis(),
            confirmation_ms = (confirmation_time - commit_time).as_millis(),
            apply_ms = (now - confirmation_time.max(commit_time)).as_millis(),
            lock_ms = lock_duration.as_millis(),
            flush_ms = flush_duration.as_millis(),
            unlogged_count,
            "slow commit"
        );
    }
}
