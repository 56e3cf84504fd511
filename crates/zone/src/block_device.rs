//! What the emulator and the Linux back end both need of a path that may be a block device.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

/// Filesystems and volume managers keep a superblock within this many leading bytes of a device.
pub const SIGNATURE_AREA_BYTES: u64 = 2 << 20;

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
