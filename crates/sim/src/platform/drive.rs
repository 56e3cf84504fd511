//! An emulated drive that outlives the processes that use it.
//!
//! It adds random service times, stalls and crash points to the emulator, asserts that no command
//! violates a zone rule (P4), and keeps the [`WriteHistory`].

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::drive::{ColumnLocation, DriveHardware};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ZoneId};
use shinglefs_zone::{
    DeviceGeometry, DeviceStatistics, DriveImage, Emulator, Fault, LABEL_ZONE, OpenedDevice,
    TimingModel, ZoneError, ZoneReport, ZonedDevice,
};
use tokio::time::sleep;

use super::executor::ProcessState;
use super::write_history::{WriteHistory, WrittenColumn, decode_zone_header};

const STALL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Faults that take effect at a later command.
#[derive(Default)]
pub struct PendingFaults {
    /// The process halts during the command after this many.
    pub command_count_until_crash: Option<u32>,
    pub next_write_fault: Option<Fault>,
    pub stall_end_ms: u64,
    /// Added to the service time of every command.
    pub extra_latency_ms: u64,
    /// Added to the service time of a flush, as when a write cache hides a slow medium.
    pub extra_flush_latency_ms: u64,
}

#[derive(Clone, Default)]
struct ZoneContents {
    columns: BTreeMap<ZoneId, ColumnLocation>,
    unflushed_columns: BTreeSet<ColumnLocation>,
    /// The end of the last flushed write to each zone.
    written_bytes: BTreeMap<ZoneId, u64>,
    unflushed_bytes: BTreeMap<ZoneId, u64>,
}

/// The contents of a drive at one time.
pub struct DriveSnapshot(DriveImage, ZoneContents);

pub struct SimulatedDrive {
    pub emulator: Emulator,
    pub pending_faults: Mutex<PendingFaults>,
    /// `None` while the drive is off the bus.
    device_number: Mutex<Option<u64>>,
    node_index: usize,
    drive_index: usize,
    max_latency_ms: u64,
    environment: Environment,
    contents: Mutex<ZoneContents>,
    history: Arc<Mutex<WriteHistory>>,
}

impl SimulatedDrive {
    pub fn new(
        geometry: DeviceGeometry,
        timing: Option<TimingModel>,
        (node_index, drive_index): (usize, usize),
        max_latency_ms: u64,
        environment: Environment,
        history: Arc<Mutex<WriteHistory>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            emulator: Emulator::create_in_memory(geometry, timing, environment.clone()),
            pending_faults: Mutex::default(),
            device_number: Mutex::new(Some(0)),
            node_index,
            drive_index,
            max_latency_ms,
            environment,
            contents: Mutex::default(),
            history,
        })
    }

    /// Opens the drive as a physical one, whose serial number is `SIM-` and its node's index and `name`.
    pub fn open_device(
        self: &Arc<Self>,
        name: &str,
        process: Arc<ProcessState>,
    ) -> Result<OpenedDevice, ZoneError> {
        let Some(device_number) = *self.device_number.lock() else {
            return Err(ZoneError::Io {
                operation: "open",
                path: name.into(),
                reason: std::io::ErrorKind::NotFound.into(),
            });
        };
        // Each process has its own clock.
        self.emulator.set_timing_enabled(true);
        Ok(OpenedDevice {
            device: Arc::new(AttachedDrive {
                drive: self.clone(),
                process,
                device_number,
            }),
            emulator: None,
            hardware: DriveHardware {
                serial_number: Some(format!("SIM-{}-{name}", self.node_index)),
                is_write_cache_disabled: false,
            },
        })
    }

    /// Takes the drive off the bus, or returns it. A device that was open before stays dead.
    pub fn set_attached(&self, is_attached: bool) {
        let mut number = self.device_number.lock();
        *number = is_attached.then(|| number.unwrap_or_else(|| self.environment.generate_u64()));
    }

    pub fn clear_faults(&self) {
        self.emulator.clear_faults();
        self.set_attached(true);
    }

    pub fn inject_fault(&self, fault: Fault) {
        if let Fault::DeadZone { zone }
        | Fault::UnreadableBlock { zone, block: 0 | 1 }
        | Fault::BitFlip {
            zone, block: 0 | 1, ..
        }
        | Fault::MisdirectedWrite { zone, block: 0 | 1 } = fault
            && self.drive_index == 0
            && zone.0 + 1 == self.emulator.geometry().zone_count
        {
            (self.history.lock().damaged_label_nodes).insert(self.node_index);
        }
        self.emulator
            .inject_fault(fault)
            .expect("the fault names an existing zone");
    }

    fn is_block_written(&self, zone: ZoneId, block: u32) -> bool {
        let written_bytes = self.contents.lock().written_bytes.get(&zone).copied();
        u64::from(block) * (BLOCK_SIZE_BYTES as u64) < written_bytes.unwrap_or(0)
    }

    /// Flips `bit` of a written block and keeps its outer CRC valid, as a faulty writer would.
    pub fn flip_bit_under_crc(&self, zone: ZoneId, block: u32, bit: u32) {
        let mut difference = [0; BLOCK_SIZE_BYTES - size_of::<u32>()];
        let zero_crc = crc_fast::crc32_iscsi(&difference);
        difference[bit as usize / 8] = 1 << (bit % 8);
        let crc_difference = crc_fast::crc32_iscsi(&difference) ^ zero_crc;
        let crc_bits = (0..u32::BITS).filter(|bit| crc_difference >> bit & 1 == 1);
        for bit in crc_bits
            .map(|bit| difference.len() as u32 * 8 + bit)
            .chain([bit])
        {
            self.damage_written_block(zone, block, Some(bit));
        }
    }

    /// Flips `bit` of a block, or else makes the block unreadable. A block that is not written yet
    /// is skipped, because its damage would appear after repair has finished.
    pub fn damage_written_block(&self, zone: ZoneId, block: u32, bit: Option<u32>) {
        if self.is_block_written(zone, block) {
            self.inject_fault(bit.map_or(Fault::UnreadableBlock { zone, block }, |bit| {
                Fault::BitFlip { zone, block, bit }
            }));
        }
    }

    /// Keeps a random prefix of each zone's unflushed commands.
    pub fn cut_power(&self) {
        self.emulator.simulate_crash();
        let mut contents = self.contents.lock();
        contents.unflushed_columns.clear();
        contents.unflushed_bytes.clear();
    }

    pub fn take_snapshot(&self) -> DriveSnapshot {
        DriveSnapshot(self.emulator.copy_image(), self.contents.lock().clone())
    }

    pub fn restore_snapshot(&self, DriveSnapshot(image, contents): &DriveSnapshot) {
        self.emulator.restore_image(image);
        *self.contents.lock() = contents.clone();
        self.cut_power();
    }

    fn record_write(&self, zone: ZoneId, offset_bytes: u64, mut data: Bytes) {
        let (mut contents, mut history) = (self.contents.lock(), self.history.lock());
        contents
            .unflushed_bytes
            .insert(zone, offset_bytes + data.len() as u64);
        if offset_bytes == 0
            && let Some((location, header)) = decode_zone_header(&data)
        {
            contents.columns.insert(zone, location);
            let column = WrittenColumn {
                header,
                node_index: self.node_index,
                drive_index: self.drive_index,
                emulator: self.emulator.clone(),
                blocks: Vec::new(),
                flushed_block_count: 0,
                reset_id: None,
            };
            let previous = history.columns.insert(location, column);
            assert!(
                previous.is_none(),
                "I7: {location:?} was bound and written twice"
            );
            data = data.slice(BLOCK_SIZE_BYTES..);
        } else if offset_bytes == 0 {
            contents.columns.remove(&zone);
        }
        if let Some(&location) = contents.columns.get(&zone) {
            contents.unflushed_columns.insert(location);
            history.append_blocks(location, &data);
        }
    }

    fn record_flush(&self) {
        let (contents, mut history) = (&mut *self.contents.lock(), self.history.lock());
        contents.written_bytes.append(&mut contents.unflushed_bytes);
        for location in std::mem::take(&mut contents.unflushed_columns) {
            history.columns.entry(location).and_modify(|column| {
                column.flushed_block_count = (column.blocks.len() / BLOCK_SIZE_BYTES) as u32;
            });
        }
    }

    fn record_reset(&self, zone: ZoneId, reset_id: u64) {
        let mut contents = self.contents.lock();
        contents.written_bytes.remove(&zone);
        contents.unflushed_bytes.remove(&zone);
        if let Some(&location) = contents.columns.get(&zone) {
            self.history
                .lock()
                .columns
                .entry(location)
                .and_modify(|column| {
                    column.reset_id.get_or_insert(reset_id);
                    column.blocks = Vec::new();
                });
        }
    }
}

struct AttachedDrive {
    drive: Arc<SimulatedDrive>,
    process: Arc<ProcessState>,
    device_number: u64,
}

impl AttachedDrive {
    /// Never returns once the process has halted.
    async fn execute_command<T>(
        &self,
        command: impl Future<Output = Result<T, ZoneError>>,
    ) -> Result<T, ZoneError> {
        let (drive, process) = (&self.drive, &self.process);
        // Polling lets the injector end a stall early, also for the commands that are waiting.
        while process.observer.get_time_ms() < drive.pending_faults.lock().stall_end_ms {
            sleep(STALL_POLL_INTERVAL).await;
        }
        let delay_ms = drive.environment.generate_u64() % (drive.max_latency_ms + 1)
            + drive.pending_faults.lock().extra_latency_ms;
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        {
            let countdown = &mut drive.pending_faults.lock().command_count_until_crash;
            if *countdown == Some(0) {
                process.observer.count_event("crash during a drive command");
                process.halt_after(0);
            }
            *countdown = countdown.and_then(|count| count.checked_sub(1));
        }
        if process.is_halted() {
            return pending().await;
        }
        if *drive.device_number.lock() != Some(self.device_number) {
            let reason = "it has left the bus".to_owned();
            return Err(ZoneError::DriveFailed { reason });
        }
        let result = command.await;
        if let Err(error) = &result {
            assert!(
                !error.is_rejection(),
                "P4: a drive of {} rejected a command: {error}",
                process.name
            );
        }
        result
    }
}

#[async_trait]
impl ZonedDevice for AttachedDrive {
    fn geometry(&self) -> DeviceGeometry {
        self.drive.emulator.geometry()
    }

    fn get_statistics(&self) -> DeviceStatistics {
        self.drive.emulator.get_statistics()
    }

    /// Random service times reorder concurrent reads.
    fn get_read_queue_depth(&self) -> usize {
        if self.drive.max_latency_ms > 0 { 4 } else { 1 }
    }

    async fn report_zones(&self) -> Result<Vec<ZoneReport>, ZoneError> {
        self.execute_command(self.drive.emulator.report_zones())
            .await
    }

    async fn refresh_zones(&self, zone_indexes: Range<u32>) -> Result<Vec<ZoneReport>, ZoneError> {
        self.execute_command(self.drive.emulator.refresh_zones(zone_indexes))
            .await
    }

    async fn write(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: Vec<Bytes>,
    ) -> Result<(), ZoneError> {
        let drive = &self.drive;
        self.execute_command(async {
            let data = Bytes::from(buffers.concat());
            self.process
                .observer
                .record_transfer((zone, offset_bytes), &data);
            // A drive without a valid label is refused, and only an operator can replace it.
            if let Some(fault) = drive
                .pending_faults
                .lock()
                .next_write_fault
                .take_if(|_| zone != LABEL_ZONE)
            {
                drive.inject_fault(fault);
            }
            drive
                .emulator
                .write(zone, offset_bytes, vec![data.clone()])
                .await?;
            drive.record_write(zone, offset_bytes, data);
            Ok(())
        })
        .await
    }

    async fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        self.execute_command(self.drive.emulator.read(zone, offset_bytes, length_bytes))
            .await
    }

    async fn flush(&self) -> Result<(), ZoneError> {
        let delay_ms = self.drive.pending_faults.lock().extra_flush_latency_ms;
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        self.execute_command(self.drive.emulator.flush()).await?;
        self.drive.record_flush();
        Ok(())
    }

    async fn open_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute_command(self.drive.emulator.open_zone(zone))
            .await
    }

    async fn close_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute_command(self.drive.emulator.close_zone(zone))
            .await
    }

    async fn finish_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute_command(self.drive.emulator.finish_zone(zone))
            .await
    }

    async fn reset_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute_command(self.drive.emulator.reset_zone(zone))
            .await?;
        self.drive
            .record_reset(zone, self.process.observer.generate_id());
        Ok(())
    }
}
