//! Measures the latency of `create`, `stat` and `rename` beside the other load.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::background::Event;
use crate::content::create_directory;
use crate::harness::Harness;
use crate::parallel::{StopFlag, run_threads};
use crate::report::{Report, format_verdict};

const THREAD_COUNT: usize = 8;
/// Of each thread. All threads together add about as many commits as the churn of `model-small`.
const ROUND_INTERVAL: Duration = Duration::from_millis(400);
const MAX_P99_SECONDS: f64 = 0.1;

/// One `create`, `stat` and `rename`.
#[derive(Serialize, Deserialize)]
pub struct ProbeRound {
    /// Since the start of the background load.
    start_seconds: f64,
    latencies_seconds: [f64; 3],
}

#[derive(Debug, PartialEq, Serialize)]
struct ProbeSummary {
    /// The name of the events that the rounds overlap, or `all`.
    phase: &'static str,
    round_count: usize,
    /// Of `create`, `stat` and `rename`.
    p99_seconds: [f64; 3],
}

/// Runs on the hosts of the ranks. Each thread has its own directory. `stat` uses another mount, which has not cached the file.
pub fn run_probe(harness: &Harness, start: Instant, stop: &StopFlag) -> Result<Vec<ProbeRound>> {
    let mounts = &harness.mounts;
    let run_thread = |thread: usize| {
        let name = (harness.settings.hosts).format_private_name(&format!("probe-{thread}"));
        let directory = mounts.ranks[thread % mounts.ranks.len()].join(&name);
        let remote_directory = mounts.readers[(thread + 1) % mounts.readers.len()].join(&name);
        create_directory(&directory)?;
        let mut rounds = Vec::new();
        let mut due_time = start + ROUND_INTERVAL * thread as u32 / THREAD_COUNT as u32;
        while stop.sleep_until(due_time) {
            rounds.push(ProbeRound {
                start_seconds: start.elapsed().as_secs_f64(),
                latencies_seconds: measure_round(&directory, &remote_directory)
                    .with_context(|| format!("the probe failed in {}", directory.display()))?,
            });
            due_time += ROUND_INTERVAL;
        }
        Ok(rounds)
    };
    let thread_count = usize::from(harness.settings.hosts.has_ranks()) * THREAD_COUNT;
    let rounds = run_threads(thread_count, stop, run_thread)?;
    Ok(rounds.into_iter().flatten().collect())
}

fn measure_round(directory: &Path, remote_directory: &Path) -> std::io::Result<[f64; 3]> {
    let name = format!("{:016x}", rand::random::<u64>());
    let start = Instant::now();
    drop(File::create_new(directory.join(&name))?);
    let create_time = Instant::now();
    fs::metadata(remote_directory.join(&name))?;
    let stat_time = Instant::now();
    fs::rename(directory.join(&name), directory.join("latest"))?;
    let latencies = [
        create_time - start,
        stat_time - create_time,
        stat_time.elapsed(),
    ];
    Ok(latencies.map(|latency| latency.as_secs_f64()))
}

/// Summarizes all rounds, and for each event name the rounds that overlap such an event.
fn summarize_rounds(rounds: &[ProbeRound], events: &[Event]) -> Vec<ProbeSummary> {
    let mut phases: Vec<_> = events.iter().map(|event| event.name).collect();
    phases.push("all");
    phases.sort_unstable();
    phases.dedup();
    let summarize_phase = |phase| {
        let is_in_phase = |round: &&ProbeRound| {
            let end_seconds = round.start_seconds + round.latencies_seconds.iter().sum::<f64>();
            phase == "all"
                || events.iter().any(|event| {
                    event.name == phase && event.overlaps(round.start_seconds, end_seconds)
                })
        };
        let mut rounds: Vec<_> = rounds.iter().filter(is_in_phase).collect();
        let index = (rounds.len() * 99).div_ceil(100).checked_sub(1)?;
        let p99_seconds = std::array::from_fn(|operation| {
            let get_latency = |round: &ProbeRound| round.latencies_seconds[operation];
            rounds.sort_by(|left, right| get_latency(left).total_cmp(&get_latency(right)));
            get_latency(rounds[index])
        });
        Some(ProbeSummary {
            phase,
            round_count: rounds.len(),
            p99_seconds,
        })
    };
    phases.into_iter().filter_map(summarize_phase).collect()
}

pub fn add_probe_to_report(rounds: &[ProbeRound], events: &[Event], report: &mut Report) {
    let summaries = summarize_rounds(rounds, events);
    for summary in &summaries {
        let [create, stat, rename] = summary.p99_seconds.map(|seconds| 1e3 * seconds);
        let is_met = summary
            .p99_seconds
            .iter()
            .all(|&seconds| seconds < MAX_P99_SECONDS);
        report.add_row(
            "metadata p99",
            format!(
                "{}: create {create:.0} ms, stat {stat:.0} ms, rename {rename:.0} ms, {} of each; 100 ms {}",
                summary.phase,
                summary.round_count,
                format_verdict(is_met)
            ),
        );
    }
    report.add_field("metadata_latency", summaries);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_event_has_its_own_percentile() {
        let create_round = |second: u32| ProbeRound {
            start_seconds: second.into(),
            latencies_seconds: [if second == 50 { 0.5 } else { 0.1 }, 0.01, 0.02],
        };
        let rounds: Vec<_> = (0..200).map(create_round).collect();
        let event = Event {
            name: "checkpoint",
            start_seconds: 50.2,
            end_seconds: 51.5,
        };
        let expected =
            [("all", 200, 0.1), ("checkpoint", 2, 0.5)].map(|(phase, round_count, create)| {
                ProbeSummary {
                    phase,
                    round_count,
                    p99_seconds: [create, 0.01, 0.02],
                }
            });
        assert_eq!(summarize_rounds(&rounds, &[event]), expected);
    }
}
