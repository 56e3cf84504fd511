//! `upgrade mount`: asks the supervisor of a mount to replace its worker by this binary.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use nix::sys::socket::MsgFlags;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fstatfs, memfd_create};
use shinglefs_fuse::read_control_address;

use super::messages::{Channel, ControlRequest, UpgradeReply};
use super::supervisor::open_own_executable;
use super::upgrade_relay::request_guarded_upgrade;
use crate::mount_point::FUSE_SUPER_MAGIC;

/// Returns a copy in memory of an executable on FUSE, whose pages the worker itself might have to serve.
fn open_worker_executable() -> Result<File> {
    let executable = open_own_executable()?;
    if fstatfs(&executable)?.f_type != FUSE_SUPER_MAGIC {
        return Ok(executable);
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::EXEC;
    let mut copy = File::from(memfd_create("shinglefs", flags)?);
    io::copy(&mut File::open("/proc/self/exe")?, &mut copy)?;
    fcntl_add_seals(
        &copy,
        SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK,
    )?;
    Ok(copy)
}

fn request_upgrade(mount_point: &Path) -> Result<u32> {
    let executable = open_worker_executable()
        .context("cannot prepare this binary; run it from a local filesystem")?;
    let address = read_control_address(mount_point)
        .context("it is no running mount of a release with `upgrade mount`")?;
    let channel = Channel::connect(&address)
        .context("cannot reach its supervisor, which needs the same network namespace")?;
    match send_upgrade_request(&channel, executable.as_fd()) {
        // A worker has guarded this supervisor, and has died before it could publish its relays.
        Err(error) if error.downcast_ref().is_some_and(is_passing_disabled) => {
            request_guarded_upgrade(&channel, str::from_utf8(&address)?, &executable.into())
        }
        result => result,
    }
}

fn is_passing_disabled(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EPERM)
}

/// Returns the process id of the new worker.
pub fn send_upgrade_request(channel: &Channel, executable: BorrowedFd) -> Result<u32> {
    // A supervisor that refuses this process closes the connection after its reply.
    let send_result = channel.send_message(&ControlRequest::Upgrade, &[executable]);
    let send_result = match send_result {
        Err(error) if is_passing_disabled(&error) => return Err(error.into()),
        result => result,
    };
    match channel.receive_message::<UpgradeReply>(MsgFlags::empty())? {
        Some((reply, _)) => reply.map_err(|reason| anyhow!(reason)),
        None => Err(send_result.map_or_else(Into::into, |()| anyhow!("the mount has ended"))),
    }
}

/// Returns the process id of the new worker.
pub async fn upgrade_mount(mount_point: &Path) -> Result<u32> {
    let path = mount_point.to_owned();
    (tokio::task::spawn_blocking(move || request_upgrade(&path)).await?)
        .with_context(|| format!("cannot upgrade {}", mount_point.display()))
}
