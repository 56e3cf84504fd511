//! Estimates how late each drive would answer a read. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::MovingMean;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage};
use shinglefs_protocol::{DriveId, NodeId};
use tokio::time::Instant;

/// An avoided drive gives no samples, so its average returns to the mean of all drives.
const AVERAGE_HALF_LIFE: Duration = Duration::from_secs(10);
const MEAN_SAMPLE_COUNT: f64 = 16.0;
/// The map leader publishes a fault within this time, so a process's own finding lasts no longer.
const SUSPICION_DURATION: Duration = Duration::from_secs(2);
/// After this long without a failed read, the next one waits again. It exceeds one attempt.
const TIMEOUT_LIFETIME: Duration = Duration::from_secs(10);
/// Behind a saturated link all healthy drives are equally late, so none is an alternative to another.
const SATURATED_LINK_DELAY: Delay = Delay::Queued(Duration::from_secs(3600));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Delay {
    /// The drive is healthy, and its recent reads missed their deadlines by this much.
    Queued(Duration),
    /// The drive needs several times the normal service time, or its node is silent.
    Slow,
    Unavailable,
}

/// A moving average for each drive, of about `SAMPLE_COUNT` samples.
#[derive(Default)]
struct DriveAverages<const SAMPLE_COUNT: u8> {
    /// With the time of the last sample.
    drives: BTreeMap<DriveId, (MovingMean, Instant)>,
    all_drives: MovingMean,
}

impl<const SAMPLE_COUNT: u8> DriveAverages<SAMPLE_COUNT> {
    fn get_mean(&self, drive: DriveId) -> Duration {
        let mut mean = self.all_drives;
        if let Some((own_mean, time)) = self.drives.get(&drive) {
            let weight = 0.5f64.powf(time.elapsed().div_duration_f64(AVERAGE_HALF_LIFE));
            mean.add_sample(own_mean.get_mean(), weight);
        }
        mean.get_mean()
    }

    fn add_sample(&mut self, drive: DriveId, sample: Duration) {
        let mut mean = MovingMean::new(self.get_mean(drive));
        mean.add_sample(sample, 1.0 / f64::from(SAMPLE_COUNT));
        self.drives.insert(drive, (mean, Instant::now()));
        self.all_drives.add_sample(sample, 1.0 / MEAN_SAMPLE_COUNT);
    }
}

#[derive(Default)]
struct DriveRecord {
    slow_end_time: Option<Instant>,
    timeout_end_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct DriveDelays {
    drives: BTreeMap<DriveId, DriveRecord>,
    lateness: DriveAverages<2>,
    /// A drive serves a prefetch as soon as it is idle, so this shows its load before any read is late.
    latency: DriveAverages<4>,
    /// The bytes that this process has requested of each drive and still awaits.
    pending_bytes: BTreeMap<DriveId, usize>,
    reply_times: BTreeMap<NodeId, Instant>,
    /// When [`Self::start_node_check`] last returned `true` for each node.
    check_times: BTreeMap<NodeId, Instant>,
    /// The delay of all drives of a node, and when it expires.
    suspected_nodes: BTreeMap<NodeId, (Delay, Instant)>,
    /// The drive of each node that a probe has last found slow.
    last_slow_drives: BTreeMap<NodeId, DriveId>,
    /// Until when all drives of a node count as slow, because two of them are.
    slow_nodes: BTreeMap<NodeId, Instant>,
}

impl DriveDelays {
    /// A drive that `map` lacks is newer than the map, and counts as available.
    pub(crate) fn estimate_delay(
        &self,
        map: &ClusterMap,
        usage: &ClusterUsage,
        drive: DriveId,
        is_link_saturated: bool,
    ) -> Delay {
        let now = Instant::now();
        let node_delay = map.drives.get(&drive).and_then(|info| {
            if !map.get_drive_health(drive).is_readable() {
                return Some(Delay::Unavailable);
            }
            let is_current = |(_, end_time): &&(Delay, Instant)| now < *end_time;
            let (delay, _) = *self.suspected_nodes.get(&info.node).filter(is_current)?;
            // If many nodes seem silent, the cause is this host or its link.
            let node_count = self.suspected_nodes.values().filter(is_current).count();
            let is_cause_remote = !is_link_saturated && map.can_avoid_nodes(node_count);
            (delay == Delay::Unavailable || is_cause_remote).then_some(delay)
        });
        let is_node_slow = (map.drives.get(&drive))
            .and_then(|info| self.slow_nodes.get(&info.node))
            .is_some_and(|end_time| now < *end_time)
            && map.can_avoid_nodes(self.slow_nodes.values().filter(|end| now < **end).count());
        let is_slow =
            usage.slow_drives.contains(&drive) || self.is_found_slow(drive, now) || is_node_slow;
        node_delay
            .or(is_slow.then_some(Delay::Slow))
            .or(is_link_saturated.then_some(SATURATED_LINK_DELAY))
            .unwrap_or_else(|| Delay::Queued(self.lateness.get_mean(drive)))
    }

    /// Includes the transfer of the pending reads, because a restore requests most of its cells before any reply.
    pub(crate) fn estimate_latency(&self, usage: &ClusterUsage, drive: DriveId) -> Duration {
        let pending_bytes = self.pending_bytes.get(&drive).copied().unwrap_or(0);
        let seconds = pending_bytes as f64 * usage.median_seconds_per_byte;
        self.latency.get_mean(drive) + Duration::try_from_secs_f64(seconds).unwrap_or_default()
    }

    pub(crate) fn record_read(&mut self, drive: DriveId, latency: Duration, slack: Duration) {
        self.latency.add_sample(drive, latency);
        self.lateness
            .add_sample(drive, latency.saturating_sub(slack));
        if let Some(record) = self.drives.get_mut(&drive) {
            record.timeout_end_time = None;
        }
    }

    pub(crate) fn record_slow_drive(&mut self, drive: DriveId) {
        self.drives.entry(drive).or_default().slow_end_time =
            Some(Instant::now() + SUSPICION_DURATION);
    }

    fn is_found_slow(&self, drive: DriveId, now: Instant) -> bool {
        (self.drives.get(&drive)).is_some_and(|record| record.slow_end_time > Some(now))
    }

    /// Finding a slow drive delays a read by about 0.3 s, which the node's further drives should not repeat.
    pub(crate) fn record_slow_probe(&mut self, node: NodeId, drive: DriveId) {
        let (now, previous) = (Instant::now(), self.last_slow_drives.insert(node, drive));
        if previous.is_some_and(|other| other != drive && self.is_found_slow(other, now)) {
            self.slow_nodes.insert(node, now + SUSPICION_DURATION);
        }
        self.record_slow_drive(drive);
    }

    /// Returns `true` at most once in `period` for each node.
    pub(crate) fn start_node_check(&mut self, node: NodeId, period: Duration) -> bool {
        let is_due = (self.check_times.get(&node)).is_none_or(|time| time.elapsed() >= period);
        if is_due {
            self.check_times.insert(node, Instant::now());
        }
        is_due
    }

    pub(crate) fn record_reply(&mut self, node: NodeId) {
        self.reply_times.insert(node, Instant::now());
        self.suspected_nodes.remove(&node);
    }

    /// Gives `delay` to the drives of `node`, unless it has replied since `request_time`. The
    /// duration grows with the wait, which bounds the fraction of time spent waiting.
    pub(crate) fn record_silence(&mut self, node: NodeId, request_time: Instant, delay: Delay) {
        if self.reply_times.get(&node) <= Some(&request_time) {
            let end_time = Instant::now() + SUSPICION_DURATION + 2 * request_time.elapsed();
            self.suspected_nodes.insert(node, (delay, end_time));
        }
    }

    /// One `read` call makes several attempts in sequence: a prefetch, a direct read, and the
    /// kernel's repetitions of both. Only the first of them should wait for `drives`.
    pub(crate) fn record_timeout(&mut self, drives: &[DriveId]) {
        for &drive in drives {
            self.drives.entry(drive).or_default().timeout_end_time =
                Some(Instant::now() + TIMEOUT_LIFETIME);
        }
    }

    pub(crate) fn has_timed_out(&self, drive: DriveId) -> bool {
        (self.drives.get(&drive))
            .is_some_and(|record| record.timeout_end_time > Some(Instant::now()))
    }
}

/// Counts a read in [`DriveDelays::estimate_latency`] until it is dropped.
pub(crate) struct PendingRead<'a> {
    delays: &'a Mutex<DriveDelays>,
    drive: DriveId,
    length_bytes: usize,
}

impl<'a> PendingRead<'a> {
    pub(crate) fn new(delays: &'a Mutex<DriveDelays>, drive: DriveId, length_bytes: usize) -> Self {
        *delays.lock().pending_bytes.entry(drive).or_default() += length_bytes;
        Self {
            delays,
            drive,
            length_bytes,
        }
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        let pending_bytes = &mut self.delays.lock().pending_bytes;
        *pending_bytes.entry(self.drive).or_default() -= self.length_bytes;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn latency_includes_a_read_only_while_it_is_pending() {
        let delays = Mutex::<DriveDelays>::default();
        let usage = ClusterUsage {
            median_seconds_per_byte: 0.5,
            ..ClusterUsage::default()
        };
        let estimate_seconds = || {
            [1, 2].map(|drive| (delays.lock().estimate_latency(&usage, DriveId(drive))).as_secs())
        };
        let [first, _second] =
            [4, 6].map(|length_bytes| PendingRead::new(&delays, DriveId(1), length_bytes));
        assert_eq!(estimate_seconds(), [5, 0]);
        drop(first);
        assert_eq!(estimate_seconds(), [3, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn estimate_returns_to_the_mean_without_samples() {
        let mut delays = DriveDelays::default();
        delays.record_read(DriveId(1), Duration::from_secs(5), Duration::from_secs(1));
        delays.record_slow_drive(DriveId(2));
        let (map, usage) = Default::default();
        let estimate_delays =
            || [1, 2].map(|drive| delays.estimate_delay(&map, &usage, DriveId(drive), false));
        let create_delay = |lateness_ms| Delay::Queued(Duration::from_millis(lateness_ms));
        assert_eq!(estimate_delays(), [create_delay(2000), Delay::Slow]);
        sleep(AVERAGE_HALF_LIFE).await;
        assert_eq!(estimate_delays(), [1125, 250].map(create_delay));
    }
}
