//! An emulated host-managed SMR drive, in a file or in memory.
//!
//! Commands execute one at a time, in arrival order. This module adds the queue, the timing model
//! and the faults of the whole drive to the zones of [`medium`]. An in-memory drive uses no
//! thread and no entropy of its own, so a seeded simulation replays exactly.

mod backing;
mod fault;
mod file;
mod medium;
mod timing;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::backing::{MemoryBacking, PersistentCounters, ZonePointer};
pub use self::fault::Fault;
use self::fault::MediumFaults;
use self::file::FileBacking;
pub use self::medium::DriveImage;
use self::medium::Medium;
pub use self::timing::TimingModel;
use self::timing::{Cost, VirtualClock};
use crate::device::{BLOCK_BYTES, Command, ZoneAction};
use crate::dispatch::CommandQueue;
use crate::{DeviceGeometry, DeviceStatistics, ZoneCondition, ZoneError, ZoneId};

/// On tmpfs, a transfer up to this size is short enough to save the hop to a blocking thread.
const MAX_INLINE_TMPFS_BYTES: u64 = 1 << 20;

/// The state outside the medium. Its lock is never held across I/O.
#[derive(Default)]
struct Controller {
    statistics: DeviceStatistics,
    clock: VirtualClock,
    is_timing_disabled: bool,
    slowdown_factor: Option<u16>,
    stalled_until: Option<Instant>,
    error_recovery_duration: Option<Duration>,
    is_next_reset_failing: bool,
    failure_reason: Option<String>,
    io_count_until_crash: Option<u32>,
    is_powered_off: bool,
    crash_count: u64,
}

impl Controller {
    /// Fails if the drive is dead, or has lost power since it had crashed `crash_count` times.
    fn check_alive(&self, crash_count: u64) -> Result<(), ZoneError> {
        let reason = match &self.failure_reason {
            Some(reason) => reason.clone(),
            None if self.is_powered_off || self.crash_count != crash_count => {
                "it has lost power".to_owned()
            }
            None => return Ok(()),
        };
        Err(ZoneError::DriveFailed { reason })
    }

    fn record_counters(&mut self, counters: PersistentCounters) {
        self.statistics.rejected_write_count = counters.rejected_write_count;
        self.statistics.max_open_zone_count = counters.max_open_zone_count;
    }
}

struct Drive {
    geometry: DeviceGeometry,
    timing_model: Option<TimingModel>,
    /// Commands that touch at most this many bytes run on the caller's thread.
    max_inline_bytes: Option<u64>,
    queue: Arc<tokio::sync::Mutex<()>>,
    /// Locked before `controller`.
    medium: Mutex<Medium>,
    controller: Mutex<Controller>,
    controller_changed: Notify,
}

/// A shared handle to an emulated drive.
#[derive(Clone)]
pub struct Emulator(Arc<Drive>);

impl Emulator {
    /// Creates a blank drive in a new sparse file, or on a block device that starts with zeros.
    pub fn create_file(path: impl AsRef<Path>, geometry: DeviceGeometry) -> Result<(), ZoneError> {
        FileBacking::create(path.as_ref(), geometry)
    }

    /// Opens a drive file and locks it until the last handle is dropped.
    pub fn open_file(
        path: impl AsRef<Path>,
        timing_model: Option<TimingModel>,
        environment: Environment,
    ) -> Result<Self, ZoneError> {
        let (backing, pointers, counters) = FileBacking::open(path.as_ref())?;
        let geometry = backing.geometry;
        let max_inline_bytes = backing.is_on_tmpfs.then_some(MAX_INLINE_TMPFS_BYTES);
        let generator = environment.create_generator();
        let medium = Medium::new(geometry, Box::new(backing), pointers, counters, generator);
        Ok(Self::new(geometry, medium, timing_model, max_inline_bytes))
    }

    /// Creates a blank drive in memory. Panics if `geometry` is invalid.
    pub fn create_in_memory(
        geometry: DeviceGeometry,
        timing_model: Option<TimingModel>,
        environment: Environment,
    ) -> Self {
        geometry.validate().expect("geometry of in-memory drive");
        let medium = Medium::new(
            geometry,
            Box::new(MemoryBacking::default()),
            vec![ZonePointer::default(); geometry.zone_count as usize],
            PersistentCounters::default(),
            environment.create_generator(),
        );
        Self::new(geometry, medium, timing_model, Some(u64::MAX))
    }

    fn new(
        geometry: DeviceGeometry,
        medium: Medium,
        timing_model: Option<TimingModel>,
        max_inline_bytes: Option<u64>,
    ) -> Self {
        let mut controller = Controller::default();
        controller.record_counters(medium.counters);
        Self(Arc::new(Drive {
            geometry,
            timing_model,
            max_inline_bytes,
            queue: Arc::default(),
            medium: Mutex::new(medium),
            controller: Mutex::new(controller),
            controller_changed: Notify::new(),
        }))
    }

    /// Cycles the power: each zone keeps a random prefix of its unflushed commands, and the
    /// commands in flight fail. Disarms [`Fault::CrashAfter`]; other faults stay.
    pub fn simulate_crash(&self) {
        let mut medium = self.0.medium.lock();
        let result = medium.lose_write_cache();
        let mut controller = self.0.controller.lock();
        controller.crash_count += 1;
        controller.is_powered_off = false;
        controller.io_count_until_crash = None;
        if let Err(error) = result {
            controller.failure_reason = Some(error.to_string());
        }
    }

    /// Fails if the fault names a zone that does not exist.
    pub fn inject_fault(&self, fault: Fault) -> Result<(), ZoneError> {
        let lock_controller = || self.0.controller.lock();
        let lock_medium = |zone| {
            self.0.geometry.check_zone(zone)?;
            Ok::<_, ZoneError>(self.0.medium.lock())
        };
        match fault {
            Fault::DeadDrive => {
                lock_controller().failure_reason = Some("injected fault".to_owned());
            }
            Fault::DeadZone { zone } => {
                let failed_zones = &mut lock_medium(zone)?.faults.failed_zones;
                failed_zones.insert(zone, ZoneCondition::Offline);
            }
            Fault::ReadOnlyZone { zone } => {
                let failed_zones = &mut lock_medium(zone)?.faults.failed_zones;
                failed_zones.insert(zone, ZoneCondition::ReadOnly);
            }
            Fault::UnreadableBlock { zone, block } => {
                let unreadable_blocks = &mut lock_medium(zone)?.faults.unreadable_blocks;
                unreadable_blocks.insert((zone, block.into()));
            }
            Fault::BitFlip { zone, block, bit } => lock_medium(zone)?.flip_bit(zone, block, bit)?,
            Fault::MisdirectedWrite { zone, block } => {
                let offset_bytes = u64::from(block) * BLOCK_BYTES;
                lock_medium(zone)?.faults.misdirection = Some((zone, offset_bytes));
            }
            Fault::Stall { duration_ms } => {
                let duration = Duration::from_millis(duration_ms.into());
                lock_controller().stalled_until = Some(Instant::now() + duration);
            }
            Fault::Slowdown { factor } => lock_controller().slowdown_factor = Some(factor.max(1)),
            Fault::CrashAfter { io_count } => {
                lock_controller().io_count_until_crash = Some(io_count);
            }
            Fault::DeadMedium | Fault::FailedWrites => {
                let faults = &mut self.0.medium.lock().faults;
                faults.are_writes_failing = true;
                faults.are_reads_failing |= fault == Fault::DeadMedium;
            }
            Fault::DeadHead { head, head_count } => {
                let failed_zones = &mut lock_medium(ZoneId(head))?.faults.failed_zones;
                for index in (head..self.0.geometry.zone_count).step_by(head_count.get() as usize) {
                    failed_zones.insert(ZoneId(index), ZoneCondition::Offline);
                }
            }
            Fault::LostFlush => self.0.medium.lock().faults.is_next_flush_lost = true,
            Fault::SlowErrorRecovery { duration_ms } => {
                let duration = Duration::from_millis(duration_ms.into());
                lock_controller().error_recovery_duration = Some(duration);
            }
            Fault::FailedReset => lock_controller().is_next_reset_failing = true,
        }
        self.0.controller_changed.notify_waiters();
        Ok(())
    }

    /// Ends every fault. Corrupted data stays corrupt, and a drive without power stays off.
    pub fn clear_faults(&self) {
        self.0.medium.lock().faults = MediumFaults::default();
        let mut controller = self.0.controller.lock();
        controller.failure_reason = None;
        controller.stalled_until = None;
        controller.error_recovery_duration = None;
        controller.is_next_reset_failing = false;
        controller.slowdown_factor = None;
        controller.io_count_until_crash = None;
        self.0.controller_changed.notify_waiters();
    }

    pub fn has_timing_model(&self) -> bool {
        self.0.timing_model.is_some()
    }

    /// Switches the timing model, if the drive has one. It starts enabled, and restarts idle.
    pub fn set_timing_enabled(&self, is_enabled: bool) {
        let mut controller = self.0.controller.lock();
        (controller.is_timing_disabled, controller.clock) = (!is_enabled, VirtualClock::default());
    }

    /// Copies the contents of an in-memory drive. Panics for a file.
    pub fn copy_image(&self) -> DriveImage {
        self.0.medium.lock().copy_image()
    }

    /// Reverts an in-memory drive to a crash at the time of `image`. Counters and faults stay.
    pub fn restore_image(&self, image: &DriveImage) {
        self.0.medium.lock().restore_image(image);
        self.simulate_crash();
    }
}

impl Drive {
    async fn wait_for_stall_end(&self) {
        loop {
            let changed = self.controller_changed.notified();
            let stalled_until = self.controller.lock().stalled_until;
            let Some(deadline) = stalled_until.filter(|&deadline| deadline > Instant::now()) else {
                return;
            };
            let _ = timeout_at(deadline, changed).await;
        }
    }

    /// Returns the command's service time and completion time, if a model applies.
    fn schedule_command(
        &self,
        command: Command,
        crash_count: u64,
        now: Instant,
    ) -> Result<Option<(Duration, Instant)>, ZoneError> {
        let mut controller = self.controller.lock();
        controller.check_alive(crash_count)?;
        let model = match (self.timing_model, controller.slowdown_factor) {
            (model, Some(_)) => model.unwrap_or(TimingModel::for_hard_disk(1)),
            (Some(model), None) if !controller.is_timing_disabled => model,
            _ => return Ok(None),
        };
        let cost = match command {
            Command::Read(zone, offset_bytes, length_bytes)
            | Command::Write(zone, offset_bytes, length_bytes) => {
                match self.geometry.check_range(zone, offset_bytes, length_bytes) {
                    Ok(()) => Cost::Transfer {
                        position_bytes: u64::from(zone.0) * self.geometry.zone_size_bytes
                            + offset_bytes,
                        length_bytes,
                        zone_fraction: f64::from(zone.0)
                            / f64::from(self.geometry.zone_count.max(2) - 1),
                    },
                    Err(_) => Cost::Free,
                }
            }
            Command::Flush | Command::Change(ZoneAction::Finish | ZoneAction::Reset) => {
                Cost::Command
            }
            Command::Change(_) | Command::Report => Cost::Free,
        };
        let factor = controller.slowdown_factor.map_or(1, u32::from);
        let clock = &mut controller.clock;
        Ok(Some(clock.schedule_command(&model, factor, cost, now)))
    }

    fn is_inline(&self, command: Command) -> bool {
        let touched_bytes = match command {
            Command::Read(_, _, length_bytes) | Command::Write(_, _, length_bytes) => length_bytes,
            Command::Change(ZoneAction::Reset) => self.geometry.zone_size_bytes,
            Command::Flush | Command::Change(_) | Command::Report => 0,
        };
        self.max_inline_bytes
            .is_some_and(|limit| touched_bytes <= limit)
    }

    fn apply_command<T>(
        &self,
        command: Command,
        crash_count: u64,
        operation: impl FnOnce(&mut Medium) -> Result<T, ZoneError>,
    ) -> Result<T, ZoneError> {
        let mut medium = self.medium.lock();
        let mut controller = self.controller.lock();
        controller.check_alive(crash_count)?;
        if let Some(io_count) = controller.io_count_until_crash {
            controller.io_count_until_crash = io_count.checked_sub(1);
            if io_count == 0 {
                controller.is_powered_off = true;
                self.controller_changed.notify_waiters();
                // An interrupted flush guarantees nothing. Other commands reach the write cache.
                if command == Command::Flush {
                    controller.check_alive(crash_count)?;
                }
            }
        }
        if command == Command::Change(ZoneAction::Reset)
            && std::mem::take(&mut controller.is_next_reset_failing)
        {
            let path = Path::new("the emulated drive");
            return Err(ZoneError::from_io(
                "reset a zone of",
                path,
                std::io::ErrorKind::TimedOut,
            ));
        }
        drop(controller);

        let result = operation(&mut medium);
        if let Err(error) = &result
            && command.is_rejected_write(error)
        {
            medium.count_rejection()?;
        }
        let mut controller = self.controller.lock();
        controller.record_counters(medium.counters);
        match &result {
            Ok(_) => controller.statistics.record_success(command),
            Err(ZoneError::DriveFailed { reason }) => {
                controller.failure_reason = Some(reason.clone());
            }
            Err(_) => {}
        }
        result
    }
}

impl CommandQueue for Emulator {
    type Zones = Medium;

    fn get_geometry(&self) -> DeviceGeometry {
        self.0.geometry
    }

    fn copy_statistics(&self) -> DeviceStatistics {
        self.0.controller.lock().statistics
    }

    /// Queues a command, runs `operation` on the medium and waits out the modelled service time.
    async fn execute<T: Send + 'static>(
        &self,
        command: Command,
        operation: impl FnOnce(&mut Medium) -> Result<T, ZoneError> + Send + 'static,
    ) -> Result<T, ZoneError> {
        let drive = &self.0;
        let crash_count = drive.controller.lock().crash_count;
        let queue_guard = drive.queue.clone().lock_owned().await;
        drive.wait_for_stall_end().await;
        let start = Instant::now();
        let timing = drive.schedule_command(command, crash_count, start)?;
        // A flush takes effect at the end of its service time, any other command at the start:
        // that exposes the most unflushed data to a crash.
        if let (Command::Flush, Some((_, completion))) = (command, timing) {
            sleep_until(completion).await;
        }
        let (result, _queue_guard) = if drive.is_inline(command) {
            (
                drive.apply_command(command, crash_count, operation),
                queue_guard,
            )
        } else {
            let drive = drive.clone();
            let apply = move || {
                (
                    drive.apply_command(command, crash_count, operation),
                    queue_guard,
                )
            };
            tokio::task::spawn_blocking(apply)
                .await
                .map_err(ZoneError::from_fatal)?
        };
        if let Some((_, completion)) = timing.filter(|timing| timing.1 > Instant::now()) {
            sleep_until(completion).await;
        }
        if matches!(result, Err(ZoneError::Unreadable { .. })) {
            let duration = drive.controller.lock().error_recovery_duration;
            if let Some(duration) = duration {
                sleep_until(start + duration).await;
            }
        }
        let now = Instant::now();
        let mut controller = drive.controller.lock();
        controller.clock.record_return(now);
        controller.statistics.busy_time += timing.map_or(now - start, |timing| timing.0);
        controller.check_alive(crash_count)?;
        result
    }
}
