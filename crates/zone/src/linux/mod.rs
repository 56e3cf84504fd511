//! The back end for a Linux zoned block device. Commands start in arrival order on blocking threads,
//! and only reads overlap.

mod drive;
mod kernel;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::ZoneId;
use tokio::sync::RwLock;
use tokio::time::Instant;

use self::drive::BlockDrive;
pub use self::drive::erase_conventional_zones;
pub(crate) use self::kernel::is_zoned_block_device;
pub use self::kernel::read_hardware;
use crate::device::Command;
use crate::dispatch::CommandQueue;
use crate::{DeviceGeometry, DeviceStatistics, ZoneError};

pub(crate) struct LinuxDevice {
    geometry: DeviceGeometry,
    drive: Arc<RwLock<BlockDrive>>,
    statistics: Arc<Mutex<DeviceStatistics>>,
    /// When the last read ended. Reads that overlap count as busy time once.
    read_end_time: Mutex<Instant>,
}

impl LinuxDevice {
    pub fn open(path: &Path) -> Result<Self, ZoneError> {
        let drive = BlockDrive::open(path)?;
        let statistics = DeviceStatistics {
            max_open_zone_count: drive.active_zone_count,
            ..DeviceStatistics::default()
        };
        Ok(Self {
            geometry: drive.geometry,
            drive: Arc::new(drive.into()),
            statistics: Arc::new(statistics.into()),
            read_end_time: Instant::now().into(),
        })
    }
}

impl CommandQueue for LinuxDevice {
    type Zones = BlockDrive;
    /// Their seeks take about as long as the largest transfer.
    const READ_QUEUE_DEPTH: usize = 8;

    fn get_geometry(&self) -> DeviceGeometry {
        self.geometry
    }

    fn copy_statistics(&self) -> DeviceStatistics {
        *self.statistics.lock()
    }

    async fn execute<T: Send + 'static>(
        &self,
        command: Command,
        operation: impl FnOnce(&mut BlockDrive) -> Result<T, ZoneError> + Send + 'static,
    ) -> Result<T, ZoneError> {
        let mut drive = self.drive.clone().write_owned().await;
        let statistics = self.statistics.clone();
        let task = tokio::task::spawn_blocking(move || {
            let start = Instant::now();
            let result = operation(&mut drive);
            let mut statistics = statistics.lock();
            statistics.busy_time += start.elapsed();
            statistics.max_open_zone_count =
                statistics.max_open_zone_count.max(drive.active_zone_count);
            match &result {
                Ok(_) => statistics.record_success(command),
                Err(error) => {
                    statistics.rejected_write_count += u64::from(command.is_rejected_write(error));
                }
            }
            result
        });
        task.await.map_err(ZoneError::from_fatal)?
    }

    async fn execute_read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        self.geometry
            .check_range(zone, offset_bytes, length_bytes as u64)?;
        let command = Command::Read(zone, offset_bytes, length_bytes as u64);
        let (drive, start) = (self.drive.clone().read_owned().await, Instant::now());
        let task =
            tokio::task::spawn_blocking(move || drive.read_bytes(zone, offset_bytes, length_bytes));
        let data = task.await.map_err(ZoneError::from_fatal)?;
        let previous_end_time = std::mem::replace(&mut *self.read_end_time.lock(), Instant::now());
        self.statistics.lock().busy_time += start.max(previous_end_time).elapsed();
        let Some(data) = data else {
            return self
                .execute(command, move |drive| {
                    Err(drive.explain_read_failure(zone, offset_bytes, length_bytes))
                })
                .await;
        };
        self.statistics.lock().record_success(command);
        Ok(data)
    }
}
