//! Converts the times of a shard's recent leaders to this process's monotonic clock. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::session::TermTime;
use tokio::time::Instant;

const MAX_TERM_COUNT: usize = 16;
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
    fn find_upper_bound(&self, time: TermTime) -> Option<Instant> {
        let (_, &(reading, arrival_time)) = self.0.range(time.term..).next()?;
        if reading.term > time.term {
            return Some(arrival_time);
        }
        let drift = time.elapsed.abs_diff(reading.elapsed) / DRIFT_DIVISOR;
        (arrival_time + time.elapsed + drift).checked_sub(reading.elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
