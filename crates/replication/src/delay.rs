//! How much a node delays its commands: by pauses of its process, by its drive, or by its link.
//!
//! Queueing behind the node's own work does not count, because it would follow the leadership.

pub(crate) mod round_trips;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::{DelayEstimator, MovingMean};
use shinglefs_protocol::cluster::DelayCause;
use tokio::time::{Instant, sleep};

use self::round_trips::SLOW_ROUND_TRIP;
use crate::context::HostContext;

/// Ten commits of a hard disk, and more than a transfer of leadership takes.
pub(crate) const SLOW_DELAY: Duration = Duration::from_millis(50);
/// Equal drives and links differ by less than this factor, whatever their load.
const SLOW_FACTOR: u32 = 4;
/// The horizon of a mean that follows the current delay. A single delay of 95 ms raises it to
/// [`SLOW_ROUND_TRIP`], and a constant one of 25 ms does after 0.4 s.
const RECENT_DURATION: Duration = Duration::from_millis(500);
/// How long a node avoids leadership after it was slow. A fault that recurs less often than this
/// costs a group about 1% of its time.
const PENALTY_DURATION: Duration = Duration::from_secs(60);

/// An idle runtime rounds a deadline and its wake-up to milliseconds.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A call and its reply pass through the caller's run queue at most this often.
const QUEUE_PASS_COUNT: u32 = 8;

/// Whether `delay` is worth a change of leader, if the next one has `other_delay`.
/// No delay up to `min_delay` is.
pub(crate) fn is_much_slower(delay: Duration, other_delay: Duration, min_delay: Duration) -> bool {
    delay > min_delay.max(other_delay.saturating_mul(SLOW_FACTOR))
}

/// The delay of a node's process and drive, which all of its replicas share.
pub(crate) struct DelayMonitor {
    start_time: Instant,
    /// The last request or sample, in milliseconds since `start_time`.
    activity_ms: AtomicU64,
    /// The longest time without a request since the last sample.
    max_gap_ms: AtomicU64,
    /// The mean time by which samples were late, and when the next one is.
    queue_delay: Mutex<(MovingMean, Option<Instant>)>,
    estimate: Mutex<DelayEstimator>,
    /// The part of `estimate` that the drive does not cause.
    pause_estimate: Mutex<DelayEstimator>,
    link_estimate: Mutex<DelayEstimator>,
    /// The same samples, at the lower threshold that applies to a leader.
    leader_link_estimate: Mutex<DelayEstimator>,
    fault_time: Mutex<Option<Instant>>,
    /// Whether other processes cannot call this node, although its own calls may work.
    is_unreachable: AtomicBool,
}

impl DelayMonitor {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            activity_ms: AtomicU64::new(0),
            max_gap_ms: AtomicU64::new(0),
            queue_delay: Mutex::default(),
            estimate: Mutex::new(DelayEstimator::new(SLOW_DELAY)),
            pause_estimate: Mutex::new(DelayEstimator::new(SLOW_DELAY)),
            link_estimate: Mutex::new(DelayEstimator::new(SLOW_DELAY)),
            leader_link_estimate: Mutex::new(DelayEstimator::new(SLOW_ROUND_TRIP)),
            fault_time: Mutex::default(),
            is_unreachable: AtomicBool::new(false),
        }
    }

    /// Shows that the process is not paused. It writes shared memory once a millisecond at most.
    pub fn record_activity(&self) {
        let now_ms = self.start_time.elapsed().as_millis() as u64;
        if now_ms > self.activity_ms.load(Ordering::Relaxed) {
            let previous_ms = self.activity_ms.fetch_max(now_ms, Ordering::Relaxed);
            (self.max_gap_ms).fetch_max(now_ms.saturating_sub(previous_ms), Ordering::Relaxed);
        }
    }

    /// Never returns.
    pub async fn take_samples(&self, context: &HostContext) {
        loop {
            // A sample misses up to one interval of a pause, so they are frequent after late ones.
            // A fixed interval could be in phase with periodic pauses.
            let mut queue_delay = self.queue_delay.lock().0;
            let divisor = if queue_delay.get_mean() > TIMER_SLACK * 4 {
                5
            } else {
                1
            };
            let interval = context.environment.add_jitter(SLOW_DELAY / divisor);
            let start_time = Instant::now();
            self.queue_delay.lock().1 = Some(start_time + interval + TIMER_SLACK);
            sleep(interval).await;
            let elapsed = start_time.elapsed();
            let lateness = elapsed.saturating_sub(interval + TIMER_SLACK);
            queue_delay.add_timed_sample(lateness, elapsed, RECENT_DURATION);
            *self.queue_delay.lock() = (queue_delay, None);
            self.record_activity();
            let max_gap = Duration::from_millis(self.max_gap_ms.swap(0, Ordering::Relaxed));
            let pause = lateness.min(max_gap);
            self.pause_estimate.lock().add_sample(pause, elapsed);
            let delay = pause.max(self.subtract_queueing(context.store.get_write_delay()));
            let mut estimate = self.estimate.lock();
            estimate.add_sample(delay, elapsed);
            if delay > context.config.leader_lease || !estimate.get_sustained_delay().is_zero() {
                self.record_fault();
            }
        }
    }

    /// Returns how much the load and the pauses of this process may have delayed a call.
    pub fn estimate_queueing(&self) -> Duration {
        let (queue_delay, deadline) = *self.queue_delay.lock();
        // After a pause, a reply can be read before the late sample is taken.
        let lateness = deadline.map_or(Duration::ZERO, |deadline| deadline.elapsed());
        queue_delay.get_mean().max(lateness) * QUEUE_PASS_COUNT
    }

    /// Returns the part of an I/O's `duration` that the load of this process does not explain.
    pub fn subtract_queueing(&self, duration: Duration) -> Duration {
        duration.saturating_sub(self.estimate_queueing())
    }

    /// Returns the delay that this node would add as a leader. A node between two bursts of delay is
    /// no better than a leader in one, so recurrent delays count too.
    ///
    /// A recent delay of the link does not. The map leader may have caused it, and a leader measures it.
    pub fn get_expected_delay(&self) -> Duration {
        let estimate = *self.estimate.lock();
        (estimate.get_recent_delay())
            .max(estimate.get_recurrent_delay())
            .max(self.leader_link_estimate.lock().get_recurrent_delay())
    }

    pub fn get_sustained_delay(&self) -> Duration {
        self.estimate.lock().get_sustained_delay()
    }

    pub fn record_round_trip(&self, round_trip: Duration, elapsed: Duration) {
        let round_trip = self.subtract_queueing(round_trip);
        self.link_estimate.lock().add_sample(round_trip, elapsed);
        (self.leader_link_estimate.lock()).add_sample(round_trip, elapsed);
    }

    pub fn find_cause(&self) -> Option<DelayCause> {
        let estimates = [
            (&self.pause_estimate, DelayCause::Pauses),
            (&self.link_estimate, DelayCause::Link),
            (&self.estimate, DelayCause::MetadataDrive),
        ];
        (estimates.into_iter())
            .find(|(estimate, _)| !estimate.lock().get_sustained_delay().is_zero())
            .map(|(_, cause)| cause)
    }

    /// Starts the penalty.
    pub fn record_fault(&self) {
        *self.fault_time.lock() = Some(Instant::now());
    }

    pub fn set_unreachable(&self, is_unreachable: bool) {
        if self.is_unreachable.swap(is_unreachable, Ordering::Relaxed) {
            self.record_fault();
        }
    }

    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }

    pub fn has_penalty(&self) -> bool {
        (self.fault_time.lock()).is_some_and(|time| time.elapsed() < PENALTY_DURATION)
    }
}
