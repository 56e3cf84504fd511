//! Converts the times of a shard's recent leaders to this process's monotonic clock. It does no I/O.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::session::TermTime;
use tokio::time::Instant;

const MAX_TERM_COUNT: usize = 16;
/// Each commit has a bound for this many terms.
const MAX_SENT_TERM_COUNT: usize = 4;
/// Limits the effect of an undetected stop of this clock.
const MAX_READING_AGE: Duration = Duration::from_secs(10);
/// The rates of two monotonic clocks differ by at most one part in this many.
const DRIFT_DIVISOR: u32 = 1000;

/// For each term, one reading of its leader's clock and the time of its arrival.
#[derive(Default)]
pub(crate) struct TermClocks(BTreeMap<u64, (TermTime, Instant)>);

impl TermClocks {
    /// Keeps the reading that gives the tighter bound, so a delayed reply has no effect.
    pub(crate) fn record_reading(&mut self, time: TermTime, arrival_time: Instant) {
        if (self.find_upper_bound(time)).is_none_or(|bound| arrival_time < bound) {
            self.0.insert(time.term, (time, arrival_time));
        }
        if self.0.len() > MAX_TERM_COUNT {
            self.0.pop_first();
        }
    }

    /// Returns the latest term, and its start on a clock that now shows `wall_time`.
    pub(crate) fn find_term_start(&self, wall_time: SystemTime) -> Option<(u64, Timestamp)> {
        let (reading, arrival_time) = self.0.values().next_back()?;
        let start_time = wall_time.checked_sub(arrival_time.elapsed() + reading.elapsed)?;
        Some((reading.term, start_time.into()))
    }

    /// Returns a time of the latest known leader that is not after `instant`. Without one, it has term 0.
    pub(crate) fn get_lower_bound(&self, instant: Instant) -> TermTime {
        let Some((reading, arrival_time)) = self.0.values().next_back() else {
            return TermTime {
                term: 0,
                elapsed: Duration::ZERO,
            };
        };
        let interval = instant.saturating_duration_since(*arrival_time);
        TermTime {
            term: reading.term,
            elapsed: reading.elapsed + interval - interval / DRIFT_DIVISOR,
        }
    }

    /// Returns an instant that is not before `time`.
    pub(crate) fn find_upper_bound(&self, time: TermTime) -> Option<Instant> {
        let (_, &(reading, arrival_time)) = self.0.range(time.term..).next()?;
        if reading.term > time.term {
            return Some(arrival_time);
        }
        let drift = time.elapsed.abs_diff(reading.elapsed) / DRIFT_DIVISOR;
        (arrival_time + time.elapsed + drift).checked_sub(reading.elapsed)
    }
}

/// For each term, one reading of its leader's clock and the time at which its request was sent.
#[derive(Default)]
pub(crate) struct RequestedReadings(BTreeMap<u64, (Duration, Instant)>);

/// Returns a time of the leader that is not before `now`.
fn extrapolate_reading((elapsed, send_time): (Duration, Instant), now: Instant) -> Duration {
    let interval = now - send_time;
    elapsed + interval + interval / DRIFT_DIVISOR
}

impl RequestedReadings {
    /// Keeps the reading that gives the tighter bound, but only for [`MAX_READING_AGE`].
    pub(crate) fn record_reading(&mut self, time: TermTime, send_time: Instant) {
        let is_tighter = |&old: &(Duration, Instant)| {
            send_time - old.1 < MAX_READING_AGE
                && extrapolate_reading(old, send_time) < time.elapsed
        };
        if !self.0.get(&time.term).is_some_and(is_tighter) {
            self.0.insert(time.term, (time.elapsed, send_time));
        }
        if self.0.len() > MAX_SENT_TERM_COUNT {
            self.0.pop_first();
        }
    }

    /// Returns an instant that is not after `time`. This clock has stopped before `resume_time`.
    pub(crate) fn find_lower_bound(
        &self,
        time: TermTime,
        resume_time: Option<Instant>,
    ) -> Option<Instant> {
        let &(elapsed, send_time) =
            (self.0.get(&time.term)).filter(|(_, send_time)| Some(*send_time) > resume_time)?;
        let drift = time.elapsed.abs_diff(elapsed) / DRIFT_DIVISOR;
        (send_time + time.elapsed).checked_sub(elapsed + drift)
    }

    /// Returns an upper bound of `now` for each term. This clock has stopped before `resume_time`.
    pub(crate) fn list_upper_bounds(
        &self,
        now: Instant,
        resume_time: Option<Instant>,
    ) -> Vec<TermTime> {
        (self.0.iter())
            .filter(|(_, (_, send_time))| Some(*send_time) > resume_time)
            .map(|(&term, &reading)| TermTime {
                term,
                elapsed: extrapolate_reading(reading, now),
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_bound_needs_a_reading_of_its_term_since_the_last_suspend() {
        let create_time = |term, seconds| TermTime {
            term,
            elapsed: Duration::from_secs(seconds),
        };
        let (mut readings, start_time) = (RequestedReadings::default(), Instant::now());
        let send_time = start_time + Duration::from_secs(10);
        readings.record_reading(create_time(2, 10), send_time);
        let actual = [(1, 10), (2, 9), (2, 12), (3, 10)].map(|(term, seconds)| {
            let bound = readings.find_lower_bound(create_time(term, seconds), None)?;
            Some((bound - start_time).as_millis())
        });
        assert_eq!(actual, [None, Some(8_999), Some(11_998), None]);
        assert_eq!(
            readings.find_lower_bound(create_time(2, 12), Some(send_time)),
            None
        );
    }

    #[test]
    fn bound_uses_the_least_delayed_reading_of_its_term() {
        let create_time = |term, seconds| TermTime {
            term,
            elapsed: Duration::from_secs(seconds),
        };
        let (mut clocks, start_time) = (TermClocks::default(), Instant::now());
        clocks.record_reading(create_time(2, 10), start_time + Duration::from_secs(10));
        clocks.record_reading(create_time(2, 11), start_time + Duration::from_secs(19));
        let actual = [(1, 99), (2, 9), (2, 12), (3, 0)].map(|(term, seconds)| {
            Some((clocks.find_upper_bound(create_time(term, seconds))? - start_time).as_millis())
        });
        assert_eq!(actual, [Some(10_000), Some(9_001), Some(12_002), None]);
        let actual = clocks.get_lower_bound(start_time + Duration::from_secs(12));
        assert_eq!((actual.term, actual.elapsed.as_millis()), (2, 11_998));
    }
}
