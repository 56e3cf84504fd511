//! Opens a drive by its path.

use std::path::Path;
use std::sync::Arc;

use shinglefs_environment::Environment;
use shinglefs_protocol::drive::DriveHardware;

use crate::linux::{LinuxDevice, is_zoned_block_device, read_hardware};
use crate::{Emulator, TimingModel, ZoneError, ZonedDevice};

#[derive(Clone)]
pub struct OpenedDevice {
    pub device: Arc<dyn ZonedDevice>,
    /// The same drive, for fault injection and timing control, if it is emulated.
    pub emulator: Option<Emulator>,
    pub hardware: DriveHardware,
}

impl From<Emulator> for OpenedDevice {
    fn from(emulator: Emulator) -> Self {
        Self {
            device: Arc::new(emulator.clone()),
            emulator: Some(emulator),
            hardware: DriveHardware::default(),
        }
    }
}

/// Opens a zoned block device directly, and anything else as an emulated drive.
///
/// `timing_model` applies to an emulated drive only. The drive stays locked until it is dropped.
pub fn open_device(
    path: impl AsRef<Path>,
    timing_model: Option<TimingModel>,
    environment: Environment,
) -> Result<OpenedDevice, ZoneError> {
    let path = path.as_ref();
    let hardware = read_hardware(path);
    if is_zoned_block_device(path) {
        return Ok(OpenedDevice {
            device: Arc::new(LinuxDevice::open(path)?),
            emulator: None,
            hardware,
        });
    }
    Ok(OpenedDevice {
        hardware,
        ..Emulator::open_file(path, timing_model, environment)?.into()
    })
}
