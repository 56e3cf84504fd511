//! Finds the path at which the filesystem is mounted, which a move or a rename can change.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::mount::private_mount::PrivateMount;

pub struct MountPoint {
    pub device: (u32, u32),
    latest_path: Mutex<PathBuf>,
    private_mount: Option<PrivateMount>,
}

/// A path that leads all threads of this process to the filesystem's root while it exists.
pub struct RootPath {
    pub path: PathBuf,
    _descriptor: Option<Arc<OwnedFd>>,
}

/// Decodes a path of `mountinfo`, in which each backslash precedes three octal digits.
pub fn decode_path(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}

impl MountPoint {
    /// `connection` is a descriptor of the filesystem's `/dev/fuse`, for [`Self::open_root`].
    pub fn new(device: (u32, u32), path: PathBuf, connection: Option<OwnedFd>) -> Self {
        Self {
            device,
            latest_path: path.into(),
            private_mount: connection.map(PrivateMount::new),
        }
    }

    /// Blocks the calling thread. Fails if the filesystem has no mount point and cannot be mounted again.
    pub fn open_root(&self) -> io::Result<RootPath> {
        let (path, _descriptor) = match (self.find_path(), &self.private_mount) {
            (Err(error), Some(mount)) => {
                let root = mount.open_root().map_err(|_| error)?;
                // Unlike `thread-self`, it also works for a thread that has closed its descriptors.
                let path = format!("/proc/self/fd/{}/", root.as_raw_fd());
                (path.into(), Some(root))
            }
            (path, _) => (path?, None),
        };
        Ok(RootPath { path, _descriptor })
    }

    /// Blocks the calling thread. Fails if no path of this mount namespace leads to the root.
    pub fn find_path(&self) -> io::Result<PathBuf> {
        let is_current = |path: &PathBuf| read_device(path) == Ok(self.device);
        let latest_path = self.latest_path.lock().clone();
        if is_current(&latest_path) {
            return Ok(latest_path);
        }
        let device = format!("{}:{}", self.device.0, self.device.1);
        let parse_line = |line: &[u8]| match Vec::from_iter(line.split(|byte| *byte == b' '))[..] {
            [_, _, number, b"/", path, ..] if number == device.as_bytes() => decode_path(path),
            _ => None,
        };
        let table = std::fs::read("/proc/self/mountinfo")?;
        let mut paths = table.split(|byte| *byte == b'\n').filter_map(parse_line);
        let path = paths.find(is_current).ok_or(rustix::io::Errno::IO)?;
        *self.latest_path.lock() = path.clone();
        Ok(path)
    }
}

/// Returns the major and minor number of the filesystem at `path`, without a request to it.
pub fn read_device(path: &Path) -> rustix::io::Result<(u32, u32)> {
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}
