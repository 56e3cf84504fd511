//! Remembers how long after their deadlines each drive answered reads, so that the busiest drives
//! can be omitted. It holds one entry for each drive that was read.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::DriveId;
use tokio::time::Instant;

/// An omitted drive gives no samples, so its estimate decays until it is used again.
const HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct SourceLatencies(Mutex<BTreeMap<DriveId, (Duration, Instant)>>);

impl SourceLatencies {
    /// Returns zero for a drive without samples.
    pub(crate) fn estimate_latency(&self, drive: DriveId) -> Duration {
        let entry = self.0.lock().get(&drive).copied();
        entry.map_or(Duration::ZERO, |(latency, time)| {
            latency.mul_f64(0.5f64.powf(time.elapsed().div_duration_f64(HALF_LIFE)))
        })
    }

    /// Returns a timer that records a sample when it is dropped, so a cancelled read counts too.
    pub(crate) fn start_timer(&self, drive: DriveId, slack: Duration) -> SourceTimer<'_> {
        SourceTimer {
            latencies: self,
            drive,
            deadline: Instant::now() + slack,
        }
    }
}

pub(crate) struct SourceTimer<'a> {
    latencies: &'a SourceLatencies,
    drive: DriveId,
    deadline: Instant,
}

impl Drop for SourceTimer<'_> {
    fn drop(&mut self) {
        let latency = (self.latencies.estimate_latency(self.drive) + self.deadline.elapsed()) / 2;
        self.latencies
            .0
            .lock()
            .insert(self.drive, (latency, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn estimate_follows_samples_and_decays_without_them() {
        let latencies = SourceLatencies::default();
        let timer = latencies.start_timer(DriveId(1), Duration::from_secs(1));
        sleep(Duration::from_secs(5)).await;
        drop(timer);
        assert_eq!(
            latencies.estimate_latency(DriveId(1)),
            Duration::from_secs(2)
        );
        assert_eq!(latencies.estimate_latency(DriveId(2)), Duration::ZERO);
        sleep(HALF_LIFE).await;
        assert_eq!(
            latencies.estimate_latency(DriveId(1)),
            Duration::from_secs(1)
        );
    }
}
