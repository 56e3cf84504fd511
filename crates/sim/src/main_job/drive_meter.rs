//! Where the data drives' time goes.

use shinglefs_zone::{DeviceStatistics, ZonedDevice};

use crate::Cluster;

/// The counters of all data drives at the start of a measurement.
pub(super) struct DriveMeter {
    time_ms: u64,
    drives: Vec<DeviceStatistics>,
}

impl DriveMeter {
    pub fn start(cluster: &Cluster) -> Self {
        let drives = (cluster.hosts.iter()).flat_map(|host| host.drives.iter().skip(1));
        Self {
            time_ms: cluster.observer.get_time_ms(),
            drives: Vec::from_iter(drives.map(|drive| drive.emulator.get_statistics())),
        }
    }

    /// Describes the drives' work since [`Self::start`].
    pub fn summarize(&self, cluster: &Cluster) -> String {
        let end = Self::start(cluster);
        let seconds = (end.time_ms - self.time_ms) as f64 / 1e3;
        let list_rates = |get_counter: fn(&DeviceStatistics) -> f64| {
            (self.drives.iter().zip(&end.drives))
                .map(move |(start, end)| (get_counter(end) - get_counter(start)).max(0.0) / seconds)
        };
        let busy_percents = list_rates(|drive| 100.0 * drive.busy_time.as_secs_f64());
        format!(
            "drives: {:.0}% busy, from {:.0}% to {:.0}%; {:.1} MB/s read, {:.1} MB/s written",
            busy_percents.clone().sum::<f64>() / self.drives.len() as f64,
            busy_percents.clone().fold(f64::NAN, f64::min),
            busy_percents.fold(f64::NAN, f64::max),
            list_rates(|drive| drive.read_bytes as f64 / 1e6).sum::<f64>(),
            list_rates(|drive| drive.written_bytes as f64 / 1e6).sum::<f64>(),
        )
    }
}
