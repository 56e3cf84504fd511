//! Decides from measurements whether a run had the conditions of the main job.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::admin::{ClusterStatus, DriveStatus};
use crate::background::BackgroundSummary;
use crate::harness::Harness;
use crate::report::{Report, format_bytes};
use crate::settings::{AGED_FILL, DEFAULT_AGE};

/// Retention of unequal checkpoints, and files in transit, move the fill level by up to this much.
const FILL_TOLERANCE: f64 = 0.01;
/// Replacements that are in flight at the end of a short run are missing from its pace.
const MIN_CHURN_PACE: f64 = 0.95;

/// What the cluster's counters show for one round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IntervalSample {
    cleaner_bytes: u64,
    /// At the end of the interval.
    fill: f64,
    /// Drives that transferred their bytes faster than their timing model allows.
    untimed_drive_count: usize,
}

impl IntervalSample {
    fn new(before: &ClusterStatus, after: &ClusterStatus, drive_rate: Option<f64>) -> Self {
        let is_untimed = |(before, after): &(&DriveStatus, &DriveStatus)| {
            let get_bytes = |drive: &DriveStatus| (drive.read_bytes + drive.written_bytes) as f64;
            let busy_seconds = after.busy_seconds - before.busy_seconds;
            // A node that is down has no counters, and a restart resets them.
            before.busy_seconds > 0.0
                && busy_seconds >= 0.0
                && drive_rate.is_some_and(|rate| {
                    get_bytes(after) - get_bytes(before) > rate * busy_seconds + 1.0
                })
        };
        let drives = before.drives.iter().zip(&after.drives);
        Self {
            cleaner_bytes: (after.cleaner_bytes_written)
                .saturating_sub(before.cleaner_bytes_written),
            fill: after.get_fill(),
            untimed_drive_count: drives.filter(is_untimed).count(),
        }
    }
}

/// Reads the cluster's counters on the first host, if it has `--config`.
pub struct IntervalSampler<'a> {
    harness: &'a Harness,
    status: Option<ClusterStatus>,
}

impl<'a> IntervalSampler<'a> {
    pub fn start(harness: &'a Harness) -> Result<Self> {
        let mut sampler = Self {
            harness,
            status: None,
        };
        sampler.finish_interval().map(|_| sampler)
    }

    pub fn finish_interval(&mut self) -> Result<Option<IntervalSample>> {
        let harness = self.harness;
        let before = self.status.take();
        if harness.hosts.is_first_host() {
            self.status = harness.get_status()?;
        }
        let sample = (before.as_ref().zip(self.status.as_ref())).map(|(before, after)| {
            IntervalSample::new(before, after, harness.get_rates().map(|rates| rates.drive))
        });
        Ok(harness.hosts.gather_values(sample)?[0])
    }
}

/// Lists the conditions of the main job that a run has missed.
pub fn list_violations(
    age: f64,
    samples: &[IntervalSample],
    background: BackgroundSummary,
) -> Vec<String> {
    let min_fill = (samples.iter().map(|sample| sample.fill)).fold(f64::MAX, f64::min);
    let untimed_counts = samples.iter().map(|sample| sample.untimed_drive_count);
    let (untimed_count, active_count) = (untimed_counts.max().unwrap_or(0), count_active(samples));
    let conditions = [
        (
            min_fill >= AGED_FILL - FILL_TOLERANCE,
            format!("{:.1}% full", 100.0 * min_fill),
        ),
        (
            age >= DEFAULT_AGE,
            format!("aged by {age} times the free space"),
        ),
        (
            4 * active_count >= 3 * samples.len(),
            format!(
                "cleaner active in {active_count} of {} intervals",
                samples.len()
            ),
        ),
        (
            background.is_reader_guard_met,
            "reader guard not met".to_owned(),
        ),
        (
            background.churn_pace >= MIN_CHURN_PACE,
            format!("churn at {:.0}% of its pace", 100.0 * background.churn_pace),
        ),
        (
            untimed_count == 0,
            format!("timing off on {untimed_count} drives"),
        ),
    ];
    (conditions.into_iter())
        .filter_map(|(is_met, text)| (!is_met).then_some(text))
        .collect()
}

fn count_active(samples: &[IntervalSample]) -> usize {
    (samples.iter().filter(|sample| sample.cleaner_bytes > 0)).count()
}

pub fn add_cleaner_row(report: &mut Report, samples: &[IntervalSample]) {
    let copied_bytes: u64 = samples.iter().map(|sample| sample.cleaner_bytes).sum();
    let active_count = count_active(samples);
    report.add_row(
        "cleaner",
        format!(
            "copied {} in {active_count} of {} intervals",
            format_bytes(copied_bytes as f64),
            samples.len()
        ),
    );
    report.add_field("cleaner_active_interval_count", active_count);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(live_raw_bytes: u64, written_bytes: u64, busy_seconds: f64) -> ClusterStatus {
        ClusterStatus {
            live_raw_bytes,
            raw_capacity_bytes: 100,
            cleaner_bytes_written: written_bytes,
            drives: vec![DriveStatus {
                written_bytes,
                busy_seconds,
                ..DriveStatus::default()
            }],
            ..ClusterStatus::default()
        }
    }

    #[test]
    fn each_missed_condition_is_reported() {
        let before = create_status(85, 1000, 1.0);
        for (after, is_reader_guard_met, churn_pace, expected) in [
            (create_status(85, 2000, 11.0), true, 1.0, ""),
            (create_status(80, 2000, 11.0), true, 1.0, "80.0% full"),
            (
                create_status(85, 2000, 2.0),
                true,
                1.0,
                "timing off on 1 drives",
            ),
            (
                create_status(85, 2000, 11.0),
                false,
                1.0,
                "reader guard not met",
            ),
            (
                create_status(85, 2000, 11.0),
                true,
                0.5,
                "churn at 50% of its pace",
            ),
            (
                create_status(85, 10, 0.1),
                true,
                1.0,
                "cleaner active in 0 of 1 intervals",
            ),
        ] {
            let samples = [IntervalSample::new(&before, &after, Some(100.0))];
            let background = BackgroundSummary {
                is_reader_guard_met,
                churn_pace,
            };
            assert_eq!(
                list_violations(2.0, &samples, background).join(", "),
                expected
            );
        }
    }
}
