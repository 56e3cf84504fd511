//! Estimates how fast an application consumes one stream of large files.
//!
//! Two rates bound that. Without any wait for the drives, only the time between a reply and the next
//! read would count. The achieved rate includes the waits, and so slows the prefetching of all mounts
//! while the drives are overloaded.
//!
//! A stream that spends a fair part of its time in pauses is *paced*. Its demand is bounded, but its data
//! is spread unevenly, so it needs over half of some drives. Its reads get a higher weight, against other
//! users and against the backlog of its own user's restore. It loses that if it stays behind. The time in
//! which its thread waits for other files is no pause.

use std::num::NonZeroU16;
use std::time::Duration;

use shinglefs_protocol::drive::{MAX_READ_SLACK, URGENT_READ_SLACK};
use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

use super::readahead::MAX_WINDOW_CELL_COUNT;
use super::recent_rate::RecentRate;
use super::thread_activity::ThreadSample;

/// The estimate from idle times covers about this many of the latest cells.
const HISTORY_CELL_COUNT: f64 = 2.0;
/// The time in which a thread copies a cell. It orders the prefetches of fast readers by distance.
const MIN_CELL_SECONDS: f64 = 0.004;
/// An application that spends this time on a cell, about 500 MB/s, is not merely copying it.
const MIN_PACED_CELL_SECONDS: f64 = 0.016;
const MIN_PAUSE_FRACTION: f64 = 0.25;
/// It outlasts the catching up after a checkpoint.
const PAUSE_HISTORY_SECONDS: u64 = 20;
const PACED_WEIGHT_FACTOR: NonZeroU16 = NonZeroU16::new(8).unwrap();
const MIN_WINDOW_CELL_COUNT: u64 = 2;
/// The window of a stream that is not paced holds what it has achieved in this time. So the drives' queues
/// stay about that long, however many mounts read.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// The window of a paced stream starts at this time, and grows to `MAX_READ_SLACK` by `PACED_WINDOW_GROWTH`
/// of the stream's age. A job whose readers all start at once then adds only that fraction to its pace.
const INITIAL_PACED_WINDOW: Duration = Duration::from_secs(1);
const PACED_WINDOW_GROWTH: f64 = 0.2;
/// Exceeds `URGENT_READ_SLACK`, so paced streams leave their user's allowance for bursts to a restore.
const MIN_PACED_SLACK: Duration = Duration::from_millis(300);
const _: () = assert!(MIN_PACED_SLACK.as_millis() > URGENT_READ_SLACK.as_millis());
/// The first replies of a restore understate its rate, and idle drives have served most of it after this time.
const RAMP_SECONDS: f64 = 0.5;
/// A longer gap between two reads interrupts the stream, and says nothing about its pace.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// An application that is not paced opens its next file within this time of a close.
const MAX_REOPEN_TIME: Duration = Duration::from_millis(20);
const MAX_CLOSED_STREAM_COUNT: usize = 64;

/// Idle time and bytes, which both decay with each further byte.
#[derive(Default)]
struct IdleMeter {
    seconds: f64,
    read_bytes: f64,
}

impl IdleMeter {
    /// Returns the recent seconds per byte.
    fn add_sample(&mut self, seconds: f64, length_bytes: f64, cell_bytes: f64) -> f64 {
        let decay = (-length_bytes / (HISTORY_CELL_COUNT * cell_bytes)).exp();
        self.seconds = self.seconds * decay + seconds;
        self.read_bytes = self.read_bytes * decay + length_bytes;
        self.seconds / self.read_bytes.max(cell_bytes)
    }
}

#[derive(Default)]
pub struct ConsumerPace {
    /// When a read last started or completed.
    activity_time: Option<Instant>,
    /// Of the thread of that read, at that time.
    thread_sample: Option<ThreadSample>,
    idle_meter: IdleMeter,
    /// Has the bytes of the thread's other files too, and lacks its waits for them.
    thread_idle_meter: IdleMeter,
    seconds_per_byte: f64,
    /// When the first read after the last interruption started.
    start_time: Option<Instant>,
    /// In bytes per second, since `start_time`.
    achieved_rate: RecentRate<{ MAX_READ_SLACK.as_secs() }>,
    pause_fraction: RecentRate<PAUSE_HISTORY_SECONDS>,
}

impl ConsumerPace {
    pub fn is_unused(&self) -> bool {
        self.activity_time.is_none()
    }

    /// Records the start of a read. Only a read that `is_prefetched` can end a pause: between its
    /// random reads of one file, a thread may be waiting for others.
    pub fn record_read(&mut self, length_bytes: u64, cell_bytes: u64, is_prefetched: bool) {
        let now = Instant::now();
        let sample = ThreadSample::record_bytes(length_bytes, now);
        let (thread_bytes, thread_wait) = (sample.as_ref().zip(self.thread_sample.as_ref()))
            .and_then(|(sample, earlier)| sample.subtract_sample(earlier))
            .unwrap_or((length_bytes, Duration::ZERO));
        self.thread_sample = sample;
        let (length_bytes, cell_bytes) = (length_bytes as f64, cell_bytes as f64);
        let idle_time = self.activity_time.replace(now).map(|time| now - time);
        let idle_seconds = match idle_time.filter(|time| *time <= MAX_IDLE_TIME) {
            Some(time) => time.as_secs_f64(),
            None => {
                (self.start_time, self.achieved_rate) = (Some(now), RecentRate::default());
                0.0
            }
        };
        self.achieved_rate.add_sample(length_bytes, now);
        self.seconds_per_byte =
            (self
                .idle_meter
                .add_sample(idle_seconds, length_bytes, cell_bytes))
            .max(MIN_CELL_SECONDS / cell_bytes);
        let pause_seconds = (idle_seconds - thread_wait.as_secs_f64()).max(0.0);
        let thread_seconds_per_byte =
            (self.thread_idle_meter).add_sample(pause_seconds, thread_bytes as f64, cell_bytes);
        let is_pause =
            is_prefetched && thread_seconds_per_byte * cell_bytes >= MIN_PACED_CELL_SECONDS;
        (self.pause_fraction).add_sample(if is_pause { pause_seconds } else { 0.0 }, now);
    }

    pub fn record_completion(&mut self) {
        let now = Instant::now();
        (self.activity_time, self.thread_sample) = (Some(now), ThreadSample::record_bytes(0, now));
    }

    fn get_age(&self) -> Duration {
        (self.start_time).map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn is_paced(&self) -> bool {
        self.pause_fraction.get_rate() > Some(MIN_PAUSE_FRACTION)
    }

    /// Returns `requester` with the weight of the stream's reads.
    pub fn adjust_weight(&self, mut requester: Requester) -> Requester {
        if self.is_paced() {
            requester.weight = requester.weight.saturating_mul(PACED_WEIGHT_FACTOR);
        }
        requester
    }

    /// Returns the bytes that the application consumes in `MAX_READ_SLACK`, within `share_bytes`.
    /// A slow reader leaves a quarter of its share to the files that are opened next.
    pub fn limit_window(&self, share_bytes: u64, cell_bytes: u64) -> u64 {
        let paced_bytes = (MAX_READ_SLACK.as_secs_f64() / self.seconds_per_byte) as u64;
        let window_bytes = match MAX_WINDOW_CELL_COUNT * cell_bytes {
            max_bytes if paced_bytes >= max_bytes => max_bytes,
            _ => paced_bytes.min(share_bytes / 4 * 3),
        };
        let achieved_rate = self.achieved_rate.get_rate().unwrap_or(f64::INFINITY);
        let duration = match self.is_paced() {
            true => MAX_READ_SLACK
                .min(INITIAL_PACED_WINDOW + self.get_age().mul_f64(PACED_WINDOW_GROWTH)),
            false => MAX_QUEUE_TIME,
        };
        window_bytes
            .min((achieved_rate * duration.as_secs_f64()) as u64)
            .max(MIN_WINDOW_CELL_COUNT * cell_bytes)
            .min(share_bytes)
    }

    /// Returns the slack of a prefetch that starts `distance_bytes` after the application's last read.
    pub fn estimate_slack(&self, distance_bytes: u64) -> Duration {
        let time = self.estimate_time(distance_bytes);
        match self.is_paced() {
            true => time.max(MIN_PACED_SLACK),
            false => time,
        }
    }

    /// Returns the time in which the application consumes `length_bytes`.
    fn estimate_time(&self, length_bytes: u64) -> Duration {
        let age = self.get_age().as_secs_f64();
        let max_seconds = age * (age / RAMP_SECONDS).max(1.0);
        let achieved_seconds = (self.achieved_rate.get_rate())
            .map_or(0.0, |rate| (length_bytes as f64 / rate).min(max_seconds));
        // Half, so that a reader can double its rate.
        Duration::from_secs_f64(
            (length_bytes as f64 * self.seconds_per_byte).max(achieved_seconds / 2.0),
        )
    }
}

/// The streams whose file was closed just now, each with its user and that time.
#[derive(Default)]
pub struct ClosedStreams(Vec<(ConsumerPace, Option<u32>, Instant)>);

impl ClosedStreams {
    fn remove_ended_streams(&mut self) {
        self.0
            .retain(|(pace, _, close_time)| match pace.is_paced() {
                true => close_time.elapsed() < MAX_IDLE_TIME,
                false => close_time.elapsed() < MAX_REOPEN_TIME,
            });
    }

    pub fn add_stream(&mut self, pace: ConsumerPace, uid: Option<u32>) {
        self.remove_ended_streams();
        if self.0.len() < MAX_CLOSED_STREAM_COUNT {
            self.0.push((pace, uid, Instant::now()));
        }
    }

    /// Returns the stream that a first read of another file by `uid` probably continues.
    pub fn take_stream(&mut self, uid: Option<u32>) -> Option<ConsumerPace> {
        self.remove_ended_streams();
        let index = self.0.iter().rposition(|(_, other, _)| *other == uid)?;
        Some(self.0.remove(index).0)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::ReadingThreads;

    const CELL_BYTES: u64 = 1000;

    const USER: Requester = Requester::with_default_weight(1);

    /// Reads 20 cells, and returns the estimated milliseconds per cell.
    async fn read_cells(pace: &mut ConsumerPace, idle_ms: u64, wait_ms: u64) -> f64 {
        for _ in 0..20 {
            sleep(Duration::from_millis(idle_ms)).await;
            pace.record_read(CELL_BYTES, CELL_BYTES, true);
            sleep(Duration::from_millis(wait_ms)).await;
            pace.record_completion();
        }
        (pace.estimate_time(CELL_BYTES).as_secs_f64() * 1e3).round()
    }

    #[tokio::test(start_paused = true)]
    async fn estimate_follows_idle_time_or_half_the_achieved_pace_and_ignores_pauses() {
        let mut pace = ConsumerPace::default();
        assert_eq!(read_cells(&mut pace, 120, 50).await, 120.0);
        assert!((230.0..=260.0).contains(&read_cells(&mut pace, 0, 500).await));
        assert_eq!(read_cells(&mut pace, 5000, 0).await, 4.0);
    }

    #[tokio::test(start_paused = true)]
    async fn window_shrinks_with_the_achieved_rate_and_recovers() {
        let mut pace = ConsumerPace::default();
        let mut cell_counts = Vec::new();
        for (wait_ms, repeat_count) in [(10, 1), (500, 2), (10, 20)] {
            for _ in 0..repeat_count {
                read_cells(&mut pace, 0, wait_ms).await;
            }
            cell_counts.push(pace.limit_window(u64::MAX, CELL_BYTES) / CELL_BYTES);
        }
        assert_eq!(cell_counts, [64, 3, 64]);
    }

    /// K421.
    #[tokio::test(start_paused = true)]
    async fn window_of_a_paced_stream_grows_with_its_age() {
        let (mut pace, mut cell_counts) = (ConsumerPace::default(), Vec::new());
        for repeat_count in [1, 2, 4, 8] {
            for _ in 0..repeat_count {
                read_cells(&mut pace, 125, 0).await;
            }
            let window_bytes = pace.limit_window(u64::MAX, CELL_BYTES);
            cell_counts.push((window_bytes + CELL_BYTES / 2) / CELL_BYTES);
        }
        assert_eq!(cell_counts, [12, 20, 32, 32]);
    }

    #[tokio::test(start_paused = true)]
    async fn stream_keeps_its_weight_through_a_short_backlog_only() {
        let (mut pace, mut weights) = (ConsumerPace::default(), Vec::new());
        for (idle_ms, wait_ms) in [(4, 100), (900, 0), (0, 500), (0, 1500)] {
            read_cells(&mut pace, idle_ms, wait_ms).await;
            weights.push(pace.adjust_weight(USER).weight.get());
        }
        assert_eq!(weights, [100, 800, 800, 100]);
    }

    /// K500.
    #[tokio::test(start_paused = true)]
    async fn only_an_unpaced_stream_has_urgent_prefetches() {
        for (idle_ms, is_urgent) in [(0, true), (120, false)] {
            let mut pace = ConsumerPace::default();
            read_cells(&mut pace, idle_ms, 10).await;
            assert_eq!(pace.estimate_slack(0) < URGENT_READ_SLACK, is_urgent);
        }
    }

    /// K551.
    #[tokio::test(start_paused = true)]
    async fn streams_that_a_thread_reads_in_turn_are_paced_only_if_it_pauses() {
        check_interleaved_streams(7).await;
    }

    /// Expected failure, see journal/bugs/K551-interleaved-files-count-as-paced.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "file_count=2, idle_ms=0")]
    async fn streams_that_an_unknown_thread_reads_in_turn_are_paced_only_if_it_pauses() {
        check_interleaved_streams(0).await;
    }

    async fn check_interleaved_streams(thread_id: u32) {
        let threads = ReadingThreads::default();
        for file_count in 1..=16 {
            for (idle_ms, wait_ms, expected) in [(0, 40, false), (4, 0, false), (40, 10, true)] {
                let mut paces = Vec::from_iter((0..file_count).map(|_| ConsumerPace::default()));
                for index in 0..20 * file_count {
                    let pace = &mut paces[index % file_count];
                    sleep(Duration::from_millis(idle_ms)).await;
                    let read = async {
                        pace.record_read(CELL_BYTES, CELL_BYTES, true);
                        sleep(Duration::from_millis(wait_ms)).await;
                        pace.record_completion();
                    };
                    threads.run_read(thread_id, read).await;
                }
                assert!(
                    paces.iter().all(|pace| pace.is_paced() == expected),
                    "file_count={file_count}, idle_ms={idle_ms}, wait_ms={wait_ms}"
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn gaps_between_random_reads_give_no_weight() {
        let mut pace = ConsumerPace::default();
        for _ in 0..100 {
            sleep(Duration::from_millis(500)).await;
            pace.record_read(1, CELL_BYTES, false);
        }
        assert_eq!(pace.adjust_weight(USER), USER);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_paced_stream_continues_after_a_pause_and_only_for_its_user() {
        let mut streams = ClosedStreams::default();
        let [mut paced, mut unpaced] = [0; 2].map(|_| ConsumerPace::default());
        read_cells(&mut paced, 120, 0).await;
        read_cells(&mut unpaced, 0, 1).await;
        streams.add_stream(paced, Some(1));
        streams.add_stream(unpaced, Some(1));
        sleep(Duration::from_millis(120)).await;
        let actual = [2, 1, 1].map(|uid| Some(streams.take_stream(Some(uid))?.is_paced()));
        assert_eq!(actual, [None, Some(true), None]);
    }
}
