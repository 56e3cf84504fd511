//! [`ZonedDevice`] on a Linux zoned block device. Commands run in arrival order on blocking threads.

mod drive;
mod kernel;

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::ZoneId;
use tokio::time::Instant;

use self::drive::BlockDrive;
pub(crate) use self::kernel::is_zoned_block_device;
use self::kernel::{BLKCLOSEZONE, BLKFINISHZONE, BLKOPENZONE, BLKRESETZONE};
use crate::device::{Command, sum_lengths};
use crate::{DeviceGeometry, DeviceStatistics, ZoneError, ZoneReport, ZonedDevice};

pub(crate) struct LinuxDevice {
    geometry: DeviceGeometry,
    drive: Arc<tokio::sync::Mutex<BlockDrive>>,
    statistics: Arc<Mutex<DeviceStatistics>>,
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
        })
    }

    async fn execute<T: Send + 'static>(
        &self,
        command: Command,
        operation: impl FnOnce(&mut BlockDrive) -> Result<T, ZoneError> + Send + 'static,
    ) -> Result<T, ZoneError> {
        let mut drive = self.drive.clone().lock_owned().await;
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
}

#[async_trait]
impl ZonedDevice for LinuxDevice {
    fn geometry(&self) -> DeviceGeometry {
        self.geometry
    }

    fn get_statistics(&self) -> DeviceStatistics {
        *self.statistics.lock()
    }

    async fn report_zones(&self) -> Result<Vec<ZoneReport>, ZoneError> {
        self.execute(Command::Other, BlockDrive::report_zones).await
    }

    async fn write(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: Vec<Bytes>,
    ) -> Result<(), ZoneError> {
        let command = Command::Write(zone, offset_bytes, sum_lengths(&buffers));
        self.execute(command, move |drive| {
            drive.write(zone, offset_bytes, &buffers)
        })
        .await
    }

    async fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        let command = Command::Read(zone, offset_bytes, length_bytes as u64);
        self.execute(command, move |drive| {
            drive.read(zone, offset_bytes, length_bytes)
        })
        .await
    }

    async fn flush(&self) -> Result<(), ZoneError> {
        self.execute(Command::Flush, BlockDrive::flush).await
    }

    async fn open_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute(Command::Other, move |drive| {
            drive.manage_zone::<BLKOPENZONE>(zone)
        })
        .await
    }

    async fn close_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute(Command::Other, move |drive| {
            drive.manage_zone::<BLKCLOSEZONE>(zone)
        })
        .await
    }

    async fn finish_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute(Command::Finish, move |drive| {
            drive.manage_zone::<BLKFINISHZONE>(zone)
        })
        .await
    }

    async fn reset_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        self.execute(Command::Reset, move |drive| {
            drive.manage_zone::<BLKRESETZONE>(zone)
        })
        .await
    }
}
