//! Explains a round's time: which rank ended last, what its steps waited for, and whether its host ran.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shinglefs_protocol::activity::wait_history::{WAIT_HISTORY_XATTR, WaitHistory, WaitTimes};
use shinglefs_protocol::codec;

use crate::breakdown::RankTimes;
use crate::host_load::HostLoad;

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
    #[serde(flatten)]
    pub times: RankTimes,
    pub steps: Vec<StepTimes>,
    pub host_load: HostLoad,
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
    /// Explains the slowest of `ranks`, which is not empty and has the ranks of one mount. That mount's
    /// `history` was read `history_seconds` after the barrier.
    pub fn new(
        ranks: &[&RankTimes],
        steps: &[Step],
        host_load: HostLoad,
        history: &WaitHistory,
        history_seconds: f64,
    ) -> Self {
        let times = *(ranks.iter())
            .max_by(|left, right| left.get_end_seconds().total_cmp(&right.get_end_seconds()))
            .expect("a mount has a rank");
        let neighbors = ranks.iter().filter(|rank| rank.job == times.job);
        let lock_ends = Vec::from_iter(neighbors.flat_map(|rank| {
            let ends = steps.iter().zip(&rank.step_seconds);
            ends.filter_map(|(step, &end)| step.locks_directory.then_some(end))
        }));
        let get_age = |seconds: f64| Duration::from_secs_f64((history_seconds - seconds).max(0.0));
        let mut previous_end = 0.0;
        let explain_step = |(step, &end): (&Step, &f64)| {
            let start = std::mem::replace(&mut previous_end, end);
            let earlier_ends =
                (lock_ends.iter().copied()).filter(|other| step.locks_directory && *other < end);
            StepTimes {
                name: step.name.to_owned(),
                seconds: end - start,
                kernel_lock_seconds: earlier_ends.fold(start, f64::max) - start,
                waits: history.sum_waits(get_age(start), get_age(end)),
            }
        };
        Self {
            steps: Vec::from_iter(steps.iter().zip(&times.step_seconds).map(explain_step)),
            times: times.clone(),
            host_load,
        }
    }

    /// Returns the rank whose last step ended last.
    pub fn select_from(ranks: impl IntoIterator<Item = Self>) -> Option<Self> {
        (ranks.into_iter()).max_by(|left, right| {
            (left.times.get_end_seconds()).total_cmp(&right.times.get_end_seconds())
        })
    }
}

impl fmt::Display for SlowestRank {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RankTimes {
            rank,
            job,
            mount,
            host,
            ..
        } = &self.times;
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
            self.host_load.stall_seconds
        )?;
        match 100.0 * self.host_load.steal_fraction {
            percent @ 1.0.. => write!(formatter, ", steal {percent:.0}%"),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::activity::wait_history::WaitKind;

    use super::*;

    /// Rank 0 of one mount has the first of `step_seconds`, and so on.
    fn explain_ranks(step_seconds: &[[f64; 2]], history: &WaitHistory) -> SlowestRank {
        let steps = [("create", true), ("fsync", false)].map(|(name, locks_directory)| Step {
            name,
            locks_directory,
        });
        let ranks = Vec::from_iter(
            step_seconds
                .iter()
                .zip(0..)
                .map(|(seconds, rank)| RankTimes {
                    job: 0,
                    rank,
                    mount: 0,
                    host: 0,
                    step_seconds: seconds.to_vec(),
                }),
        );
        SlowestRank::new(
            &Vec::from_iter(&ranks),
            &steps,
            HostLoad::default(),
            history,
            3.0,
        )
    }

    #[test]
    fn each_step_has_its_lock_time_and_its_part_of_the_waits() {
        let history = WaitHistory([(WaitKind::Drive, vec![(2_500_000, 1_250_000)])].into());
        let mut rank = explain_ranks(&[[0.25, 0.875], [0.75, 1.5], [1.0, 2.0]], &history);
        let expected = "slowest rank 2 of job 0 on mount 0: create 1.000 (kernel lock 0.75, drives 0.50), \
                        fsync 1.000 (drives 0.75), host 0 stalled 0.000 s";
        assert_eq!(rank.to_string(), expected);
        rank.host_load.steal_fraction = 0.42;
        assert_eq!(rank.to_string(), format!("{expected}, steal 42%"));
    }

    #[test]
    fn selection_compares_only_the_last_step() {
        let mounts = [&[[0.9, 1.0], [0.1, 2.0]][..], &[[0.5, 1.5]]];
        let ranks = mounts.map(|seconds| explain_ranks(seconds, &WaitHistory::default()));
        assert_eq!(SlowestRank::select_from(ranks).unwrap().times.rank, 1);
    }
}
