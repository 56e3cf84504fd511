//! Inspects and detaches FUSE mounts without a request to their process, which may be dead or paused.

use std::fs::OpenOptions;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

const FUSE_DEVICE_PATH: &str = "/dev/fuse";

pub fn check_fuse_device() -> Result<()> {
    let result = OpenOptions::new()
        .read(true)
        .write(true)
        .open(FUSE_DEVICE_PATH);
    result.map(drop).with_context(|| {
        format!(
            "mounts need {FUSE_DEVICE_PATH} (run `modprobe fuse`; give it mode 0666; give a \
             container `--device {FUSE_DEVICE_PATH} --cap-add SYS_ADMIN`), but it cannot be opened"
        )
    })
}

/// Whether a filesystem, alive or dead, is mounted at `path`.
pub fn is_mounted(path: &Path) -> bool {
    let get_device = |path: &Path| {
        let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
        status.map(|status| (status.stx_dev_major, status.stx_dev_minor))
    };
    match get_device(path) {
        Ok(device) => path
            .parent()
            .is_some_and(|parent| get_device(parent) != Ok(device)),
        Err(errno) => errno == Errno::NOTCONN,
    }
}

/// Unmounts `path` even if it is busy. Files that are open keep using the old mount.
pub fn detach_mount(path: &Path) -> Result<()> {
    let detach = || {
        if rustix::process::geteuid().is_root() {
            return Ok(unmount(path, UnmountFlags::DETACH)?);
        }
        let output = Command::new("fusermount3")
            .args(["-u", "-z", "--"])
            .arg(path)
            .output();
        let output = output.context("cannot run fusermount3")?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    };
    detach().with_context(|| format!("cannot unmount {}", path.display()))
}
