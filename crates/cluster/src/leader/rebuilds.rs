//! Follows the running or latest rebuild in the shards' reports. It does no I/O.

use std::time::Duration;

use shinglefs_protocol::cluster::{RebuildProgress, ShardReport};
use tokio::time::Instant;

/// Work after a longer pause is another rebuild. It exceeds an election and a shard's next survey.
const MAX_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct RebuildTracker {
    /// The first and the latest report of pending or completed work.
    times: Option<(Instant, Instant)>,
    rebuilt_bytes: u64,
}

impl RebuildTracker {
    pub fn record_report(
        &mut self,
        previous: Option<&ShardReport>,
        report: &ShardReport,
        now: Instant,
    ) {
        // The summary of an earlier leader has zeros for a shard that had not reported.
        let previous = previous
            .filter(|previous| previous.segment_count > 0)
            .unwrap_or(report);
        let added_bytes = report
            .repair_bytes_written
            .saturating_sub(previous.repair_bytes_written);
        if added_bytes == 0 && report.maintenance.pending_repair_bytes == 0 {
            return;
        }
        if self
            .times
            .is_some_and(|(_, end_time)| now > end_time + MAX_PAUSE)
        {
            *self = Self::default();
        }
        self.times.get_or_insert((now, now)).1 = now;
        self.rebuilt_bytes += added_bytes;
    }

    pub fn get_progress(&self, now: Instant) -> Option<RebuildProgress> {
        self.times.map(|(start_time, end_time)| RebuildProgress {
            rebuilt_bytes: self.rebuilt_bytes,
            duration_seconds: (end_time - start_time).as_secs_f64(),
            age_seconds: (now - end_time).as_secs_f64(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_counts_only_the_latest_rebuild() {
        let create_report = |repair_bytes_written| ShardReport {
            segment_count: 1,
            repair_bytes_written,
            ..Default::default()
        };
        let (mut tracker, now) = (RebuildTracker::default(), Instant::now());
        tracker.record_report(Some(&ShardReport::default()), &create_report(50), now);
        assert_eq!(tracker.get_progress(now), None);
        for (before, after, time, expected) in [
            (50, 60, now, 10),
            (60, 65, now, 15),
            (65, 66, now + 2 * MAX_PAUSE, 1),
        ] {
            tracker.record_report(Some(&create_report(before)), &create_report(after), time);
            assert_eq!(tracker.get_progress(time).unwrap().rebuilt_bytes, expected);
        }
    }
}
