//! Inspects and detaches FUSE mounts without a request to their process, which may be dead or paused.

use std::fs::OpenOptions;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};
use shinglefs_fuse::read_device;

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
    match read_device(path) {
        Ok(device) => path
            .parent()
            .is_some_and(|parent| read_device(parent) != Ok(device)),
        Err(errno) => errno == Errno::NOTCONN,
    }
}

pub const FUSE_SUPER_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// Whether a living FUSE filesystem is mounted at `path`. It receives a request.
pub fn is_fuse_mount(path: &Path) -> bool {
    is_mounted(path) && rustix::fs::statfs(path).is_ok_and(|stats| stats.f_type == FUSE_SUPER_MAGIC)
}

/// Whether the process of the mount at `path` has died. A living one receives a request.
pub fn is_dead_mount(path: &Path) -> bool {
    rustix::fs::statfs(path).is_err_and(|errno| errno == Errno::NOTCONN)
}

/// Moves the mount at `source` to the dead mount at `path`, and never uncovers the directory below that.
/// Before Linux 6.5, the dead mount stays below the new one.
pub fn replace_dead_mount(source: &Path, path: &Path) -> Result<()> {
    const BENEATH: MoveMountFlags = MoveMountFlags::from_bits_retain(0x200);
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let tree = open_tree(CWD, source, flags);
    detach_mount(source)?;
    let (tree, flags) = (tree?, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH);
    match move_mount(&tree, "", CWD, path, flags | BENEATH) {
        Ok(()) => detach_mount(path),
        Err(_) => Ok(move_mount(&tree, "", CWD, path, flags)?),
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
