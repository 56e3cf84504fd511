//! Opens a drive by its path.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::OFlags;
use shinglefs_environment::Environment;

use crate::linux::{LinuxDevice, is_zoned_block_device};
use crate::{Emulator, TimingModel, ZoneError, ZonedDevice};

#[derive(Clone)]
pub struct OpenedDevice {
    pub device: Arc<dyn ZonedDevice>,
    /// The same drive, for fault injection and timing control, if it is emulated.
    pub emulator: Option<Emulator>,
}

impl From<Emulator> for OpenedDevice {
    fn from(emulator: Emulator) -> Self {
        Self {
            device: Arc::new(emulator.clone()),
            emulator: Some(emulator),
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
    if is_zoned_block_device(path) {
        return Ok(OpenedDevice {
            device: Arc::new(LinuxDevice::open(path)?),
            emulator: None,
        });
    }
    Ok(Emulator::open_file(path, timing_model, environment)?.into())
}

pub(crate) fn is_block_device(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| metadata.file_type().is_block_device())
}

/// Opens and locks `path`. `O_EXCL` also refuses a block device that is mounted.
pub(crate) fn open_exclusively(path: &Path, flags: OFlags) -> io::Result<File> {
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .custom_flags((flags | OFlags::EXCL).bits() as i32)
        .open(path)?;
    file.try_lock()?;
    Ok(file)
}
