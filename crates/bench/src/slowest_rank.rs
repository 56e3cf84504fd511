//! Explains a round's time: which rank ended last, when its steps ended, and whether its host ran.

use std::fmt;
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::parallel::StopFlag;

const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowestRank {
    pub job: usize,
    pub rank: usize,
    /// An index among the mounts of all hosts.
    pub mount: usize,
    pub host: usize,
    /// From the barrier to the end of each step of the rank's last file.
    pub step_seconds: Vec<f64>,
    /// From [`measure_longest_stall`], on the rank's host.
    pub host_stall_seconds: f64,
}

impl SlowestRank {
    /// Returns the rank whose last step ended last.
    pub fn select_from(ranks: impl Iterator<Item = Self>) -> Option<Self> {
        let get_end_seconds = |rank: &Self| rank.step_seconds.last().copied().unwrap_or(0.0);
        ranks.max_by(|left, right| get_end_seconds(left).total_cmp(&get_end_seconds(right)))
    }
}

impl fmt::Display for SlowestRank {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "slowest rank {} of job {} on mount {}: steps ended at {:.3?}, host {} stalled {:.3} s",
            self.rank, self.job, self.mount, self.step_seconds, self.host, self.host_stall_seconds
        )
    }
}

/// Returns the longest time for which this thread was runnable and did not run, from `start` until
/// `stop` is set. It makes no filesystem call, so that time is the host's and not the filesystem's.
pub fn measure_longest_stall(start: Instant, stop: &StopFlag) -> Duration {
    let mut longest_stall = start.elapsed();
    let mut previous_time = Instant::now();
    while !stop.is_set() {
        thread::sleep(STALL_PROBE_INTERVAL);
        let elapsed = std::mem::replace(&mut previous_time, Instant::now()).elapsed();
        longest_stall = longest_stall.max(elapsed.saturating_sub(STALL_PROBE_INTERVAL));
    }
    longest_stall
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_compares_only_the_last_step() {
        let ranks = [[0.9, 1.0], [0.1, 2.0], [0.5, 1.5]].into_iter().enumerate();
        let ranks = ranks.map(|(rank, step_seconds)| SlowestRank {
            job: 0,
            rank,
            mount: 0,
            host: 0,
            step_seconds: step_seconds.to_vec(),
            host_stall_seconds: 0.0,
        });
        assert_eq!(SlowestRank::select_from(ranks).unwrap().rank, 1);
    }

    #[test]
    fn stall_includes_a_late_start() {
        let (stall, stop) = (Duration::from_secs(3), StopFlag::default());
        stop.set();
        assert!(measure_longest_stall(Instant::now() - stall, &stop) >= stall);
    }
}
