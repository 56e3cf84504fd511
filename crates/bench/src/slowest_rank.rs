//! Explains a round's time: which rank ended last, what its steps waited for, and whether its host ran.

use std::fmt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::activity::wait_history::{WAIT_HISTORY_XATTR, WaitHistory, WaitTimes};
use shinglefs_protocol::codec;

use crate::parallel::StopFlag;

const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_XATTR_BYTES: usize = 64 << 10;

/// A series of calls that every rank makes.
pub struct Step {
    pub name: &'static str,
    /// Whether the kernel runs it under the lock of the directory.
    pub locks_directory: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepTimes {
    pub name: String,
    pub seconds: f64,
    /// Until the previous holder of the directory's lock on this mount had ended its call.
    pub kernel_lock_seconds: f64,
    /// Of the whole mount, so they include what that holder waited for.
    pub waits: WaitTimes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowestRank {
    pub job: usize,
    pub rank: usize,
    /// An index among the mounts of all hosts.
    pub mount: usize,
    pub host: usize,
    /// From the barrier to the end of each step of the rank's last file.
    pub step_seconds: Vec<f64>,
    /// Empty until [`Self::explain_steps`].
    pub steps: Vec<StepTimes>,
    /// From [`measure_longest_stall`], on the rank's host.
    pub host_stall_seconds: f64,
    /// The share of that host's CPU demand that its hypervisor withheld during the round.
    pub host_steal_fraction: f64,
}

/// Returns the history of the mount at `root`, and the time to which its ages refer. Another filesystem
/// has an empty one.
pub fn read_wait_history(root: &Path) -> (WaitHistory, Instant) {
    let mut buffer = vec![0; MAX_XATTR_BYTES];
    let result = rustix::fs::getxattr(root, WAIT_HISTORY_XATTR, &mut buffer[..]);
    let reply_time = Instant::now();
    let history = result
        .ok()
        .and_then(|length| codec::decode(&buffer[..length]).ok());
    (history.unwrap_or_default(), reply_time)
}

impl SlowestRank {
    /// `neighbor_seconds` has the `step_seconds` of the job's ranks on the same mount. `history` was read
    /// `history_seconds` after the barrier.
    pub fn explain_steps(
        &mut self,
        steps: &[Step],
        neighbor_seconds: &[&[f64]],
        history: &WaitHistory,
        history_seconds: f64,
    ) {
        let lock_ends = Vec::from_iter(neighbor_seconds.iter().flat_map(|seconds| {
            let ends = steps.iter().zip(*seconds);
            ends.filter_map(|(step, &end)| step.locks_directory.then_some(end))
        }));
        let get_age = |seconds: f64| Duration::from_secs_f64((history_seconds - seconds).max(0.0));
        let mut start = 0.0;
        for (step, &end) in steps.iter().zip(&self.step_seconds) {
            let earlier_ends =
                (lock_ends.iter().copied()).filter(|other| step.locks_directory && *other < end);
            self.steps.push(StepTimes {
                name: step.name.to_owned(),
                seconds: end - start,
                kernel_lock_seconds: earlier_ends.fold(start, f64::max) - start,
                waits: history.sum_waits(get_age(start), get_age(end)),
            });
            start = end;
        }
    }

    /// Returns the rank whose last step ended last.
    pub fn select_from(ranks: impl Iterator<Item = Self>) -> Option<Self> {
        let get_end_seconds = |rank: &Self| rank.step_seconds.last().copied().unwrap_or(0.0);
        ranks.max_by(|left, right| get_end_seconds(left).total_cmp(&get_end_seconds(right)))
    }
}

impl fmt::Display for SlowestRank {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            rank,
            job,
            mount,
            host,
            ..
        } = self;
        write!(
            formatter,
            "slowest rank {rank} of job {job} on mount {mount}:"
        )?;
        for step in &self.steps {
            write!(formatter, " {} {:.3}", step.name, step.seconds)?;
            let lock_part = (step.kernel_lock_seconds >= 0.005)
                .then(|| format!("kernel lock {:.2}", step.kernel_lock_seconds));
            match Vec::from_iter(lock_part.into_iter().chain(step.waits.list_descriptions()))
                .as_slice()
            {
                [] => write!(formatter, ",")?,
                parts => write!(formatter, " ({}),", parts.join(", "))?,
            }
        }
        write!(
            formatter,
            " host {host} stalled {:.3} s",
            self.host_stall_seconds
        )?;
        match 100.0 * self.host_steal_fraction {
            percent @ 1.0.. => write!(formatter, ", steal {percent:.0}%"),
            _ => Ok(()),
        }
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

/// Also returns the share of this host's CPU demand that the hypervisor withheld while `work` ran. It
/// does so in slices that are too short for [`measure_longest_stall`].
pub fn measure_steal<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let read_ticks = || {
        KernelStats::current().map_or([0; 2], |KernelStats { total, .. }| {
            let used_ticks = total.user + total.nice + total.system;
            [total.steal.unwrap_or(0), used_ticks]
        })
    };
    let (before, output, after) = (read_ticks(), work(), read_ticks());
    let [stolen, used] = [0, 1].map(|index| after[index].saturating_sub(before[index]) as f64);
    (output, stolen / (stolen + used).max(1.0))
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::activity::wait_history::WaitKind;

    use super::*;

    fn create_rank((rank, step_seconds): (usize, [f64; 2])) -> SlowestRank {
        SlowestRank {
            job: 0,
            rank,
            mount: 0,
            host: 0,
            step_seconds: step_seconds.to_vec(),
            steps: Vec::new(),
            host_stall_seconds: 0.0,
            host_steal_fraction: 0.0,
        }
    }

    #[test]
    fn each_step_has_its_lock_time_and_its_part_of_the_waits() {
        let steps = [("create", true), ("fsync", false)].map(|(name, locks_directory)| Step {
            name,
            locks_directory,
        });
        let history = WaitHistory([(WaitKind::Drive, vec![(2_500_000, 1_250_000)])].into());
        let mut rank = create_rank((7, [1.0, 2.0]));
        rank.explain_steps(
            &steps,
            &[&[0.25, 0.875], &[0.75, 1.5], &[1.0, 2.0]],
            &history,
            3.0,
        );
        let expected = "slowest rank 7 of job 0 on mount 0: create 1.000 (kernel lock 0.75, drives 0.50), \
                        fsync 1.000 (drives 0.75), host 0 stalled 0.000 s";
        assert_eq!(rank.to_string(), expected);
        rank.host_steal_fraction = 0.42;
        assert_eq!(rank.to_string(), format!("{expected}, steal 42%"));
    }

    #[test]
    fn selection_compares_only_the_last_step() {
        let ranks = [[0.9, 1.0], [0.1, 2.0], [0.5, 1.5]].into_iter().enumerate();
        let ranks = ranks.map(create_rank);
        assert_eq!(SlowestRank::select_from(ranks).unwrap().rank, 1);
    }

    #[test]
    fn stall_includes_a_late_start() {
        let (stall, stop) = (Duration::from_secs(3), StopFlag::default());
        stop.set();
        assert!(measure_longest_stall(Instant::now() - stall, &stop) >= stall);
    }
}
