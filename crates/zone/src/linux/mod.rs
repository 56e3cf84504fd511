//! The back end for a Linux zoned block device. Commands run in arrival order on blocking threads.

mod drive;
mod kernel;

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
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
}

impl CommandQueue for LinuxDevice {
    type Zones = BlockDrive;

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
