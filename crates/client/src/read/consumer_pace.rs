//! Estimates how fast an application consumes one inode when no read makes it wait.
//!
//! Only the time between a reply and the next read counts. So an application that the drives
//! limit appears as fast as a copy in memory, and its prefetches get little slack. That slack grows with
//! the age of its stream, so a restore overtakes a loader that has long been waiting for the drives.

use std::time::Duration;

use shinglefs_protocol::drive::MAX_READ_SLACK;
use tokio::time::Instant;

use super::readahead::MAX_WINDOW_CELL_COUNT;

/// The estimate covers about this many of the latest cells.
const HISTORY_CELL_COUNT: f64 = 2.0;
/// The time in which a thread copies a cell. It orders the prefetches of fast readers by distance.
const MIN_CELL_SECONDS: f64 = 0.004;
/// An application that spends this time on a cell, about 500 MB/s, is not merely copying it.
const MIN_PACED_CELL_SECONDS: f64 = 0.016;
const MIN_WINDOW_CELL_COUNT: u64 = 2;
/// A longer gap between two reads is a pause, and says nothing about the pace.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// An application opens its next file within this time of a close.
const MAX_REOPEN_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ConsumerPace {
    /// When a read last started or completed.
    activity_time: Option<Instant>,
    idle_seconds: f64,
    read_bytes: f64,
    seconds_per_byte: f64,
    /// When the first read after the last pause started, and the bytes that were read since.
    stream: Option<(Instant, u64)>,
    close_time: Option<Instant>,
}

impl ConsumerPace {
    /// Records the start of a read.
    pub fn record_read(&mut self, length_bytes: u64, cell_bytes: u64) {
        let now = Instant::now();
        let idle_time = self.activity_time.replace(now).map(|time| now - time);
        let idle_time = idle_time.filter(|time| *time <= MAX_IDLE_TIME);
        let stream = self.stream.filter(|_| idle_time.is_some());
        let (start_time, stream_bytes) = stream.unwrap_or((now, 0));
        self.stream = Some((start_time, stream_bytes + length_bytes));
        let decay = (-(length_bytes as f64) / (HISTORY_CELL_COUNT * cell_bytes as f64)).exp();
        self.idle_seconds = self.idle_seconds * decay + idle_time.unwrap_or_default().as_secs_f64();
        self.read_bytes = self.read_bytes * decay + length_bytes as f64;
        self.seconds_per_byte = self.idle_seconds / self.read_bytes.max(cell_bytes as f64);
        self.seconds_per_byte = self
            .seconds_per_byte
            .max(MIN_CELL_SECONDS / cell_bytes as f64);
    }

    /// Whether the application has recently paused between its reads.
    pub fn is_paced(&self, cell_bytes: u64) -> bool {
        self.seconds_per_byte * cell_bytes as f64 >= MIN_PACED_CELL_SECONDS
    }

    /// Returns the bytes that the application consumes in `MAX_READ_SLACK`, within `share_bytes`.
    /// A slow reader leaves a quarter of its share to the files that are opened next.
    pub fn limit_window(&self, share_bytes: u64, cell_bytes: u64) -> u64 {
        let paced_bytes = (MAX_READ_SLACK.as_secs_f64() / self.seconds_per_byte) as u64;
        let window_bytes = match MAX_WINDOW_CELL_COUNT * cell_bytes {
            max_bytes if paced_bytes >= max_bytes => max_bytes,
            _ => paced_bytes.min(share_bytes / 4 * 3),
        };
        window_bytes
            .max(MIN_WINDOW_CELL_COUNT * cell_bytes)
            .min(share_bytes)
    }

    /// Returns the time in which the application consumes `length_bytes`.
    pub fn estimate_time(&self, length_bytes: u64) -> Duration {
        let achieved_time = self
            .stream
            .map_or(Duration::ZERO, |(start_time, stream_bytes)| {
                start_time
                    .elapsed()
                    .mul_f64((length_bytes as f64 / stream_bytes as f64).min(1.0))
            });
        // Half, so that a reader can double its rate.
        Duration::from_secs_f64(length_bytes as f64 * self.seconds_per_byte).max(achieved_time / 2)
    }

    /// Returns the pace for the application's next file.
    pub fn finish_file(&mut self) -> Self {
        Self {
            close_time: Some(Instant::now()),
            ..std::mem::take(self)
        }
    }

    /// Whether a first read of another file now probably comes from the same application.
    pub fn is_continued(&self) -> bool {
        self.close_time
            .is_some_and(|time| time.elapsed() < MAX_REOPEN_TIME)
    }

    pub fn record_completion(&mut self) {
        self.activity_time = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const CELL_BYTES: u64 = 1000;

    /// Reads 20 cells, and returns the estimated milliseconds per cell.
    async fn read_cells(pace: &mut ConsumerPace, idle_ms: u64, wait_ms: u64) -> f64 {
        for _ in 0..20 {
            sleep(Duration::from_millis(idle_ms)).await;
            pace.record_read(CELL_BYTES, CELL_BYTES);
            sleep(Duration::from_millis(wait_ms)).await;
            pace.record_completion();
        }
        (pace.estimate_time(CELL_BYTES).as_secs_f64() * 1e3).round()
    }

    #[tokio::test(start_paused = true)]
    async fn estimate_follows_idle_time_or_half_the_achieved_pace_and_ignores_pauses() {
        let mut pace = ConsumerPace::default();
        assert_eq!(read_cells(&mut pace, 120, 50).await, 120.0);
        assert_eq!(read_cells(&mut pace, 0, 500).await, 166.0);
        assert_eq!(read_cells(&mut pace, 5000, 0).await, 4.0);
    }
}
