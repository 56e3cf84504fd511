//! Measures the load and the speed of a drive, for placement and for status.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::drive::{DriveReport, IoClass, MAX_HEALTHY_CELL_SECONDS};
use tokio::time::Instant;

/// Time constant of the load averages.
const LOAD_WINDOW_SECONDS: f64 = 2.0;
/// A user with less recent drive time is forgotten.
const MIN_USER_SECONDS: f64 = 1e-6;
/// Weight of the newest sample in the average of the time per byte.
const SPEED_SAMPLE_WEIGHT: f64 = 0.125;
/// The cost of a cell is averaged over about this many cells.
const COST_WINDOW_CELL_COUNT: f64 = 2.0;
/// A seek takes about as long as the transfer of this many cells.
const SEEK_CELL_COUNT: f64 = 0.25;
const FLUSH_CELL_COUNT: f64 = SEEK_CELL_COUNT / 2.0;
/// The largest transfer.
const MAX_COMMAND_CELL_COUNT: f64 = 2.0;
/// Limits the average cost, so that a few samples show a recovery.
const MAX_CELL_SECONDS: f64 = 1.0;
/// A drive without samples counts as fast. A cost of 0 would mean that it has not reported.
const INITIAL_CELL_SECONDS: f64 = 1e-6;

/// Drive time with exponential decay.
#[derive(Clone, Copy)]
struct DecayingTime {
    seconds: f64,
    update_time: Instant,
}

impl DecayingTime {
    fn new(now: Instant) -> Self {
        Self {
            seconds: 0.0,
            update_time: now,
        }
    }

    fn get_seconds(&self, now: Instant) -> f64 {
        self.seconds * (-(now - self.update_time).as_secs_f64() / LOAD_WINDOW_SECONDS).exp()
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
    user_times: BTreeMap<u32, DecayingTime>,
    /// Of large transfers only, and without their flush.
    seconds_per_byte: f64,
    /// The average time per cell of whole batches, which shows slow flushes and slow small
    /// commands. Indexed by [`Direction`], so that cached reads cannot hide slow writes.
    cell_seconds: [f64; 2],
    last_read_time: Instant,
    batch_start_time: Option<Instant>,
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
            recent_times: [DecayingTime::new(now); 2],
            user_times: BTreeMap::new(),
            seconds_per_byte: 0.0,
            cell_seconds: [INITIAL_CELL_SECONDS; 2],
            last_read_time: now,
            batch_start_time: None,
            batch_cell_count: 0.0,
            cell_bytes: cell_bytes as f64,
            repair_bytes: [0; 2],
            repair_time: Duration::ZERO,
        }
    }

    /// Starts a batch or a probe.
    pub fn start_batch(&mut self, now: Instant) {
        self.batch_start_time = Some(now);
    }

    /// Whether the drive may be avoided, and would then show its recovery only to probes.
    pub fn is_slow(&self) -> bool {
        self.cell_seconds
            .iter()
            .any(|&seconds| seconds > MAX_HEALTHY_CELL_SECONDS)
    }

    /// Counts a read of one block and a flush. A lower cost takes effect at once.
    pub fn record_probe(&mut self, drive_time: Duration) {
        self.batch_start_time = None;
        let cell_count = SEEK_CELL_COUNT + FLUSH_CELL_COUNT;
        for seconds in &mut self.cell_seconds {
            *seconds = update_cost(*seconds, drive_time, cell_count)
                .min(drive_time.as_secs_f64() / cell_count);
        }
    }

    /// Includes a lower bound on the cost of the batch in progress.
    pub fn estimate_seconds_per_byte(&self, now: Instant) -> f64 {
        let seconds = self.cell_seconds[0].max(self.cell_seconds[1]);
        let drive_time = now - self.batch_start_time.unwrap_or(now);
        let cell_count = self.batch_cell_count + MAX_COMMAND_CELL_COUNT;
        seconds.max(update_cost(seconds, drive_time, cell_count)) / self.cell_bytes
    }

    /// Returns zero before the first large transfer.
    pub fn estimate_transfer_time(&self, length_bytes: u64) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte * length_bytes as f64)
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
        self.batch_start_time = None;
        if cell_count > 0.0 {
            let flush_cell_count = match direction {
                Direction::Write => FLUSH_CELL_COUNT,
                Direction::Read => 0.0,
            };
            let cost = &mut self.cell_seconds[direction as usize];
            *cost = update_cost(*cost, drive_time, cell_count + flush_cell_count);
            // An avoided drive gets no reads, and no probes while it receives moved columns.
            match direction {
                Direction::Read => self.last_read_time = now,
                Direction::Write
                    if (now - self.last_read_time).as_secs_f64() > LOAD_WINDOW_SECONDS =>
                {
                    self.cell_seconds[1] = self.cell_seconds[1].min(self.cell_seconds[0]);
                }
                Direction::Write => {}
            }
        }
        if is_repair(class) {
            self.repair_time += drive_time;
        }
    }

    pub fn record_user_time(&mut self, uid: u32, drive_time: Duration, now: Instant) {
        if !self.user_times.contains_key(&uid) {
            (self.user_times).retain(|_, time| time.get_seconds(now) >= MIN_USER_SECONDS);
        }
        let time = self.user_times.entry(uid).or_insert(DecayingTime::new(now));
        time.add_seconds(drive_time.as_secs_f64(), now);
    }

    /// Returns the recent fraction of the time that each user has had.
    pub fn list_user_loads(&self, now: Instant) -> BTreeMap<u32, f64> {
        (self.user_times.iter())
            .map(|(&uid, time)| (uid, time.get_seconds(now)))
            .filter(|&(_, seconds)| seconds >= MIN_USER_SECONDS)
            .map(|(uid, seconds)| (uid, seconds / LOAD_WINDOW_SECONDS))
            .collect()
    }

    /// `queued_bytes` is indexed by [`Direction`].
    pub fn fill_report(&self, report: &mut DriveReport, queued_bytes: [u64; 2], now: Instant) {
        [report.write_load, report.read_load] = std::array::from_fn(|index| {
            let queued_seconds = queued_bytes[index] as f64 * self.seconds_per_byte;
            let seconds = self.recent_times[index].get_seconds(now) + queued_seconds;
            (seconds / LOAD_WINDOW_SECONDS) as f32
        });
        report.seconds_per_byte = self.estimate_seconds_per_byte(now);
        report.repair_bytes = self.repair_bytes.iter().sum();
        report.repair_written_bytes = self.repair_bytes[Direction::Write as usize];
        report.repair_busy_seconds = self.repair_time.as_secs_f64();
    }
}

/// Returns the average `cell_seconds` after a batch of `cell_count` cells.
fn update_cost(cell_seconds: f64, drive_time: Duration, cell_count: f64) -> f64 {
    let weight = 1.0 - (-cell_count / COST_WINDOW_CELL_COUNT).exp();
    let sample = drive_time.as_secs_f64() / cell_count;
    MAX_CELL_SECONDS.min(cell_seconds + weight * (sample - cell_seconds))
}

fn is_repair(class: IoClass) -> bool {
    matches!(class, IoClass::Repair | IoClass::UrgentRepair)
}
