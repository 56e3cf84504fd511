//! Measures the load and the speed of a drive, for placement and for status.

use std::time::Duration;

use shinglefs_protocol::drive::{DriveReport, IoClass};
use tokio::time::Instant;

/// Time constant of the load averages.
const LOAD_WINDOW_SECONDS: f64 = 2.0;
/// Weight of the newest sample in the average of the time per byte.
const SPEED_SAMPLE_WEIGHT: f64 = 0.125;

/// Drive time with exponential decay.
struct DecayingTime {
    seconds: f64,
    update_time: Instant,
}

impl DecayingTime {
    fn get_seconds(&self, now: Instant) -> f64 {
        self.seconds * (-(now - self.update_time).as_secs_f64() / LOAD_WINDOW_SECONDS).exp()
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Write,
    Read,
}

pub(crate) struct LoadMeter {
    /// Indexed by [`Direction`].
    recent_times: [DecayingTime; 2],
    seconds_per_byte: f64,
    min_sample_bytes: u64,
    /// Indexed by [`Direction`].
    repair_bytes: [u64; 2],
    repair_time: Duration,
}

impl LoadMeter {
    /// Transfers below `min_sample_bytes` are mostly seek time and do not measure the speed.
    pub fn new(min_sample_bytes: u64, now: Instant) -> Self {
        Self {
            recent_times: std::array::from_fn(|_| DecayingTime {
                seconds: 0.0,
                update_time: now,
            }),
            seconds_per_byte: 0.0,
            min_sample_bytes,
            repair_bytes: [0; 2],
            repair_time: Duration::ZERO,
        }
    }

    pub fn record_transfer(
        &mut self,
        class: IoClass,
        direction: Direction,
        length_bytes: u64,
        drive_time: Duration,
    ) {
        if is_repair(class) {
            self.repair_bytes[direction as usize] += length_bytes;
        }
        if length_bytes >= self.min_sample_bytes {
            let sample = drive_time.as_secs_f64() / length_bytes as f64;
            let is_first_sample = self.seconds_per_byte == 0.0;
            let weight = if is_first_sample {
                1.0
            } else {
                SPEED_SAMPLE_WEIGHT
            };
            self.seconds_per_byte += weight * (sample - self.seconds_per_byte);
        }
    }

    pub fn record_batch(
        &mut self,
        class: IoClass,
        direction: Direction,
        drive_time: Duration,
        now: Instant,
    ) {
        let recent_time = &mut self.recent_times[direction as usize];
        *recent_time = DecayingTime {
            seconds: recent_time.get_seconds(now) + drive_time.as_secs_f64(),
            update_time: now,
        };
        if is_repair(class) {
            self.repair_time += drive_time;
        }
    }

    /// `queued_bytes` is indexed by [`Direction`].
    pub fn fill_report(&self, report: &mut DriveReport, queued_bytes: [u64; 2], now: Instant) {
        [report.write_load, report.read_load] = std::array::from_fn(|index| {
            let queued_seconds = queued_bytes[index] as f64 * self.seconds_per_byte;
            let seconds = self.recent_times[index].get_seconds(now) + queued_seconds;
            (seconds / LOAD_WINDOW_SECONDS) as f32
        });
        report.seconds_per_byte = self.seconds_per_byte;
        report.repair_bytes = self.repair_bytes.iter().sum();
        report.repair_written_bytes = self.repair_bytes[Direction::Write as usize];
        report.repair_busy_seconds = self.repair_time.as_secs_f64();
    }
}

fn is_repair(class: IoClass) -> bool {
    matches!(class, IoClass::Repair | IoClass::UrgentRepair)
}
