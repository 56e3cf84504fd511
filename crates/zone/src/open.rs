//! Opens a drive by its path.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::OFlags;
use shinglefs_environment::Environment;
use shinglefs_protocol::drive::DriveHardware;

use crate::linux::{LinuxDevice, is_zoned_block_device, read_hardware};
use crate::{Emulator, TimingModel, ZoneError, ZonedDevice};

/// Filesystems and volume managers keep a superblock within this many leading bytes of a device.
pub const SIGNATURE_AREA_BYTES: u64 = 2 << 20;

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

pub(crate) fn is_block_device(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| metadata.file_type().is_block_device())
}

/// Opens `path` and excludes other openers: of a file by `flock`, and of a block device by `O_EXCL`,
/// which also refuses a mounted one. udev takes `flock` on a block device for each probe.
pub(crate) fn open_exclusively(path: &Path, flags: OFlags) -> io::Result<File> {
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .custom_flags((flags | OFlags::EXCL).bits() as i32)
        .open(path)?;
    if file.metadata()?.is_file() {
        file.try_lock()?;
    }
    Ok(file)
}
