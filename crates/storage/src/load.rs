//! Measures the load and the speed of a drive, for placement and for status.

use std::time::Duration;

use shinglefs_protocol::drive::{DriveReport, IoClass};
use tokio::time::Instant;

/// Time constant of the load averages.
const LOAD_WINDOW_SECONDS: f64 = 2.0;
/// Weight of the newest sample in the average of the time per byte.
const SPEED_SAMPLE_WEIGHT: f64 = 0.125;
/// Time constant with which the batch costs decay, since a slow drive gets no writes to measure.
const BATCH_COST_WINDOW_SECONDS: f64 = 15.0;
/// A seek takes about as long as the transfer of this many cells.
const SEEK_CELL_COUNT: f64 = 0.25;
/// Limits a batch's time per cell, so that one pause of the process does not make a drive slow.
const MAX_CELL_SECONDS: f64 = 0.6;

/// Drive time with exponential decay.
#[derive(Clone, Copy)]
struct DecayingTime {
    seconds: f64,
    update_time: Instant,
    window_seconds: f64,
}

impl DecayingTime {
    fn new(window_seconds: f64, now: Instant) -> Self {
        Self {
            seconds: 0.0,
            update_time: now,
            window_seconds,
        }
    }

    fn get_seconds(&self, now: Instant) -> f64 {
        self.seconds * (-(now - self.update_time).as_secs_f64() / self.window_seconds).exp()
    }

    fn add_seconds(&mut self, seconds: f64, now: Instant) {
        (self.seconds, self.update_time) = (self.get_seconds(now) + seconds, now);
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
    /// Of large transfers only, and without their flush.
    seconds_per_byte: f64,
    /// The average time per cell of whole batches, which shows slow flushes and slow small
    /// commands. Indexed by [`Direction`], so that cached reads cannot hide slow writes.
    batch_costs: [DecayingTime; 2],
    /// The size of the current batch, in which every command counts as at least `SEEK_CELL_COUNT`.
    batch_cell_count: f64,
    cell_bytes: f64,
    /// Indexed by [`Direction`].
    repair_bytes: [u64; 2],
    repair_time: Duration,
}

impl LoadMeter {
    pub fn new(cell_bytes: usize, now: Instant) -> Self {
        Self {
            recent_times: [DecayingTime::new(LOAD_WINDOW_SECONDS, now); 2],
            seconds_per_byte: 0.0,
            batch_costs: [DecayingTime::new(BATCH_COST_WINDOW_SECONDS, now); 2],
            batch_cell_count: 0.0,
            cell_bytes: cell_bytes as f64,
            repair_bytes: [0; 2],
            repair_time: Duration::ZERO,
        }
    }

    /// Counts a finish or a reset.
    pub fn record_zone_command(&mut self) {
        self.batch_cell_count += SEEK_CELL_COUNT;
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
        let cell_count = length_bytes as f64 / self.cell_bytes;
        self.batch_cell_count += cell_count.max(SEEK_CELL_COUNT);
        // A shorter transfer is mostly seek time.
        if cell_count >= 0.5 {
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
        let seconds = drive_time.as_secs_f64();
        self.recent_times[direction as usize].add_seconds(seconds, now);
        let cell_count = std::mem::take(&mut self.batch_cell_count);
        if cell_count > 0.0 {
            let cost = &mut self.batch_costs[direction as usize];
            let sample = MAX_CELL_SECONDS.min(seconds / cell_count.max(1.0));
            cost.add_seconds(SPEED_SAMPLE_WEIGHT * (sample - cost.get_seconds(now)), now);
        }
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
        report.seconds_per_byte = (self.batch_costs.iter())
            .map(|cost| cost.get_seconds(now) / self.cell_bytes)
            .fold(self.seconds_per_byte, f64::max);
        report.repair_bytes = self.repair_bytes.iter().sum();
        report.repair_written_bytes = self.repair_bytes[Direction::Write as usize];
        report.repair_busy_seconds = self.repair_time.as_secs_f64();
    }
}

fn is_repair(class: IoClass) -> bool {
    matches!(class, IoClass::Repair | IoClass::UrgentRepair)
}
