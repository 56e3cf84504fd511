//! The rate at which lost drives are rebuilt beside the main job (T7).

use shinglefs_protocol::drive::DriveReport;
use shinglefs_zone::Fault;

use super::MainJob;
use super::options::SCALE;

/// A node of the deployment has 23 drives of 17 TB, and each of 79 other nodes rebuilds as much.
const NODE_BYTES_PER_SURVIVING_DRIVE: f64 = 17e12 / 79.0;

/// The counters of the surviving drives at the start of an interval.
pub(super) struct RebuildMeter {
    time_ms: u64,
    drives: Vec<DriveReport>,
}

impl RebuildMeter {
    pub fn fail_drives(job: &mut MainJob) -> Self {
        let drives = job.get_status().drives;
        let host = &job.cluster.hosts[job.options.node_count - 1];
        for drive in host.drives[1..].iter().take(job.options.lost_drive_count) {
            drive.inject_fault(Fault::DeadDrive);
        }
        let time_ms = job.cluster.observer.get_time_ms();
        Self { time_ms, drives }
    }

    /// Describes the repair since the previous call.
    pub fn finish_interval(&mut self, job: &mut MainJob) -> String {
        let (status, time_ms) = (job.get_status(), job.cluster.observer.get_time_ms());
        let drive_count = status.drives.len() - job.options.lost_drive_count;
        let drive_seconds = drive_count as f64 * (time_ms - self.time_ms) as f64 / 1e3;
        let compute_rate = |get_counter: fn(&DriveReport) -> f64| {
            let sum_counters = |drives: &[DriveReport]| drives.iter().map(get_counter).sum::<f64>();
            (sum_counters(&status.drives) - sum_counters(&self.drives)) / drive_seconds
        };
        let bytes_per_second = compute_rate(|drive| drive.repair_written_bytes as f64);
        let text = format!(
            "rebuild: {:.1} h for a node of the deployment; drives {:.0}% busy, {:.0}% with repair; {} degraded segments",
            NODE_BYTES_PER_SURVIVING_DRIVE / (bytes_per_second * SCALE as f64) / 3600.0,
            100.0 * compute_rate(|drive| drive.busy_seconds),
            100.0 * compute_rate(|drive| drive.repair_busy_seconds),
            status.degraded_segment_count
        );
        (self.time_ms, self.drives) = (time_ms, status.drives);
        text
    }
}
