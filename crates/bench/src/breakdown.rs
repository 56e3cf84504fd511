//! Where a round's time went: when ranks, mounts and hosts ended each step, and what the mounts waited for.
//!
//! The *tail* begins when 90% of the mounts have ended.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::activity::wait_history::{WaitHistory, WaitKind};

use crate::host_load::HostLoad;
use crate::hosts::HostGroup;
use crate::slowest_rank::{SlowestRank, Step, read_wait_history};

const TAIL_QUANTILE: f64 = 0.9;
/// Waits overlap, so each instant counts for the first of these that is in progress.
const WAIT_PRECEDENCE: [WaitKind; 7] = [
    WaitKind::Stall,
    WaitKind::Space,
    WaitKind::Gap,
    WaitKind::Drive,
    WaitKind::Grant,
    WaitKind::Commit,
    WaitKind::RoundTrip,
];
/// The state of a mount that has no wait: it or its ranks compute.
const COMPUTING_STATE: &str = "computing";

/// Seconds by state: a [`WaitKind`] or [`COMPUTING_STATE`].
type StateTimes = BTreeMap<String, f64>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankTimes {
    pub job: usize,
    pub rank: usize,
    /// An index among the mounts of all hosts.
    pub mount: usize,
    pub host: usize,
    /// From the barrier to the end of each step of the rank's last file.
    pub step_seconds: Vec<f64>,
}

impl RankTimes {
    pub fn get_end_seconds(&self) -> f64 {
        self.step_seconds[self.step_seconds.len() - 1]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StepSummary {
    name: &'static str,
    /// From the barrier until 50%, 90% and all of them have ended the step.
    rank_end_seconds: [f64; 3],
    mount_end_seconds: [f64; 3],
    host_end_seconds: [f64; 3],
    /// The median and the p99 of the time since the rank's previous step, or since the barrier.
    duration_seconds: [f64; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HostSummary {
    end_seconds: f64,
    load: HostLoad,
    /// Summed over the host's mounts, each until its last rank has ended.
    before_tail: StateTimes,
    in_tail: StateTimes,
}

#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    /// The wall time of the barrier on the first host, for comparisons with logs.
    start_time: SystemTime,
    steps: Vec<StepSummary>,
    /// By host index. A host without ranks has `None`.
    hosts: Vec<Option<HostSummary>>,
    pub slowest_rank: SlowestRank,
}

impl Breakdown {
    /// Combines the results of all hosts. `local_ranks` has this host's ranks with their mounts, and
    /// `all_ranks` those of all hosts.
    pub fn gather_from_hosts(
        hosts: &HostGroup,
        steps: &[Step],
        start: Instant,
        load: HostLoad,
        local_ranks: &[(RankTimes, &Path)],
        all_ranks: &[RankTimes],
    ) -> Result<Self> {
        let summaries = Vec::from_iter(
            (steps.iter().enumerate()).map(|(index, step)| summarize_step(step, index, all_ranks)),
        );
        let tail_seconds = summaries[steps.len() - 1].mount_end_seconds[1];
        let mut ranks_by_root = BTreeMap::<_, Vec<_>>::new();
        for (rank, root) in local_ranks {
            ranks_by_root.entry(root).or_default().push(rank);
        }
        let [mut before_tail, mut in_tail] = [StateTimes::new(), StateTimes::new()];
        let mut slowest_ranks = Vec::new();
        for (root, ranks) in ranks_by_root {
            let (history, read_time) = read_wait_history(root);
            let history_seconds = (read_time - start).as_secs_f64();
            let rank = SlowestRank::new(&ranks, steps, load, &history, history_seconds);
            let end_seconds = rank.times.get_end_seconds();
            for (times, period) in [
                (&mut before_tail, 0.0..end_seconds.min(tail_seconds)),
                (&mut in_tail, tail_seconds..end_seconds),
            ] {
                add_state_times(times, &history, history_seconds, period);
            }
            slowest_ranks.push(rank);
        }
        let result = SlowestRank::select_from(slowest_ranks).map(|rank| {
            let summary = HostSummary {
                end_seconds: rank.times.get_end_seconds(),
                load,
                before_tail,
                in_tail,
            };
            (summary, rank)
        });
        let (start_times, results): (Vec<SystemTime>, Vec<_>) = hosts
            .gather_values((SystemTime::now() - start.elapsed(), result))?
            .into_iter()
            .unzip();
        let (hosts, slowest_ranks): (_, Vec<_>) = results.into_iter().map(Option::unzip).unzip();
        Ok(Self {
            start_time: start_times[0],
            steps: summaries,
            hosts,
            slowest_rank: SlowestRank::select_from(slowest_ranks.into_iter().flatten())
                .expect("a round has a rank"),
        })
    }

    pub fn format_lines(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.steps.iter().map(|step| {
            format!(
                "{}: 50%, 90% and all mounts at {:.3?} s; a rank's median and p99 {:.3?} s",
                step.name, step.mount_end_seconds, step.duration_seconds
            )
        }));
        let hosts = Vec::from_iter(self.hosts.iter().flatten());
        let list_loads = |get_fraction: fn(&HostLoad) -> f64| {
            let percents = hosts.iter().map(|host| 100.0 * get_fraction(&host.load));
            compute_quantiles(percents, [0.5, 1.0])
        };
        lines.extend([
            format!(
                "until 90%: {}",
                format_shares(hosts.iter().map(|host| &host.before_tail))
            ),
            format!(
                "tail: {}",
                format_shares(hosts.iter().map(|host| &host.in_tail))
            ),
            format!(
                "median and highest host: {:.0?}% of the CPUs used, {:.0?}% steal",
                list_loads(|load| load.used_fraction),
                list_loads(|load| load.steal_fraction)
            ),
            self.slowest_rank.to_string(),
        ]);
        lines
    }
}

fn format_shares<'a>(hosts: impl Iterator<Item = &'a StateTimes>) -> String {
    let mut times = BTreeMap::<&str, f64>::new();
    for (state, seconds) in hosts.flatten() {
        *times.entry(state).or_default() += seconds;
    }
    let total_seconds: f64 = times.values().sum();
    let texts = (times.iter())
        .map(|(state, seconds)| format!("{state} {:.0}%", 100.0 * seconds / total_seconds));
    match Vec::from_iter(texts).as_slice() {
        [] => "none".to_owned(),
        texts => texts.join(", "),
    }
}

/// Returns, for each of `quantiles`, the smallest of the non-empty `values` that at least that fraction does not exceed.
fn compute_quantiles<const COUNT: usize>(
    values: impl IntoIterator<Item = f64>,
    quantiles: [f64; COUNT],
) -> [f64; COUNT] {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    quantiles.map(|quantile| values[(quantile * values.len() as f64).ceil() as usize - 1])
}

fn summarize_step(step: &Step, index: usize, ranks: &[RankTimes]) -> StepSummary {
    let summarize_groups = |get_group: fn(&RankTimes) -> (usize, usize)| {
        let mut ends = BTreeMap::<_, f64>::new();
        for rank in ranks {
            let end = ends.entry(get_group(rank)).or_default();
            *end = end.max(rank.step_seconds[index]);
        }
        compute_quantiles(ends.into_values(), [0.5, TAIL_QUANTILE, 1.0])
    };
    let durations = ranks
        .iter()
        .map(|rank| rank.step_seconds[index] - rank.step_seconds[..index].last().unwrap_or(&0.0));
    StepSummary {
        name: step.name,
        rank_end_seconds: summarize_groups(|rank| (rank.job, rank.rank)),
        mount_end_seconds: summarize_groups(|rank| (rank.host, rank.mount)),
        host_end_seconds: summarize_groups(|rank| (rank.host, 0)),
        duration_seconds: compute_quantiles(durations, [0.5, 0.99]),
    }
}

/// Adds each instant of `period` to one state. `period` and `history_seconds`, the time at which `history`
/// was read, count from the barrier.
fn add_state_times(
    times: &mut StateTimes,
    history: &WaitHistory,
    history_seconds: f64,
    period: Range<f64>,
) {
    let convert_age = |age_us: u32| history_seconds - f64::from(age_us) / 1e6;
    let waits = Vec::from_iter(WAIT_PRECEDENCE.into_iter().flat_map(|kind| {
        let intervals = history.0.get(&kind).into_iter().flatten();
        let waits =
            intervals.map(move |&(start, end)| (kind, convert_age(start)..convert_age(end)));
        waits.filter(|(_, wait)| wait.start < period.end && period.start < wait.end)
    }));
    let mut time = period.start;
    while time < period.end {
        let next_time = (waits.iter().flat_map(|(_, wait)| [wait.start, wait.end]))
            .filter(|&boundary| boundary > time)
            .fold(period.end, f64::min);
        let state = (waits.iter().find(|(_, wait)| wait.contains(&time)))
            .map_or(COMPUTING_STATE.to_owned(), |(kind, _)| kind.to_string());
        *times.entry(state).or_default() += next_time - time;
        time = next_time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_instant_counts_for_one_state() {
        let history = WaitHistory(BTreeMap::from([
            (WaitKind::Commit, vec![(9_000_000, 7_500_000)]),
            (WaitKind::Grant, vec![(7_000_000, 4_000_000)]),
            (
                WaitKind::Drive,
                vec![(6_000_000, 5_000_000), (3_000_000, 0)],
            ),
        ]));
        let mut times = StateTimes::new();
        add_state_times(&mut times, &history, 8.0, 0.0..5.5);
        let expected = [
            ("commits", 0.5),
            ("computing", 1.5),
            ("drives", 1.5),
            ("grants", 2.0),
        ];
        assert_eq!(
            times,
            expected
                .map(|(state, seconds)| (state.to_owned(), seconds))
                .into()
        );
    }

    #[test]
    fn mount_and_host_end_with_their_last_rank() {
        let ranks = Vec::from_iter((0..40).map(|rank| RankTimes {
            job: 0,
            rank,
            mount: rank % 20,
            host: rank % 2,
            step_seconds: vec![1.0, 1.0 + rank as f64],
        }));
        let step = Step {
            name: "fsync",
            locks_directory: false,
        };
        let expected = StepSummary {
            name: "fsync",
            rank_end_seconds: [20.0, 36.0, 40.0],
            mount_end_seconds: [30.0, 38.0, 40.0],
            host_end_seconds: [39.0, 40.0, 40.0],
            duration_seconds: [19.0, 39.0],
        };
        assert_eq!(summarize_step(&step, 1, &ranks), expected);
    }
}
