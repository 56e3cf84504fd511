//! `umount.fuse.shinglefs`: the name under which umount(8) runs this binary.
//!
//! The kernel sends no request that could delay an unmount. So the helper first has the mount commit
//! its writes and stores, and then leaves the unmount to umount(8).

use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::io::Errno;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};
use shinglefs_fuse::{COMMIT_TIMEOUT, request_commit};

pub const PROGRAM_NAME: &str = "umount.fuse.shinglefs";

/// Commit the writes of a shinglefs mount, and unmount it. umount(8) calls this
#[derive(clap::Parser)]
#[command(name = PROGRAM_NAME, version)]
pub struct UnmountHelperArguments {
    mount_point: PathBuf,
    /// Do not wait for the commit
    #[arg(short = 'f')]
    is_forced: bool,
    /// Detach the mount even if it is busy, or if the commit times out
    #[arg(short = 'l')]
    is_lazy: bool,
    /// Remount it read-only if the unmount fails
    #[arg(short = 'r')]
    is_read_only_on_failure: bool,
    /// The file of the mount namespace
    #[arg(short = 'N')]
    namespace: Option<PathBuf>,
    /// Accepted from umount(8), without effect
    #[arg(short = 't')]
    _filesystem_type: Option<String>,
    /// Accepted from umount(8), without effect
    #[arg(short = 'n', short_aliases = ['v'], action = clap::ArgAction::Count)]
    _ignored_flag_count: u8,
}

/// Runs `function` on a thread in the mount namespace `path`.
fn run_in_namespace<T: Send>(path: &Path, function: impl FnOnce() -> T + Send) -> Result<T> {
    let run = || -> Result<T> {
        let file = std::fs::File::open(path)?;
        // SAFETY: the thread keeps sharing its descriptors.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Mount))?;
        Ok(function())
    };
    std::thread::scope(|scope| {
        scope
            .spawn(run)
            .join()
            .expect("a system call does not panic")
    })
    .with_context(|| format!("cannot enter the mount namespace {}", path.display()))
}

impl UnmountHelperArguments {
    fn commit_writes(&self) -> Result<rustix::io::Result<()>> {
        let commit = || request_commit(&self.mount_point);
        match &self.namespace {
            _ if self.is_forced => Ok(Ok(())),
            Some(path) => run_in_namespace(path, commit),
            None => Ok(commit()),
        }
    }

    fn unmount(&self) -> Result<()> {
        let flags = [
            (self.is_forced, "--force"),
            (self.is_lazy, "--lazy"),
            (self.is_read_only_on_failure, "--read-only"),
        ];
        let mut command = Command::new("umount");
        command.args(["--internal-only", "--no-canonicalize"]);
        command.args(
            flags
                .iter()
                .filter_map(|(is_set, flag)| is_set.then_some(flag)),
        );
        if let Some(path) = &self.namespace {
            command.arg("--namespace").arg(path);
        }
        let status = command.arg("--").arg(&self.mount_point).status();
        let status = status.context("cannot run umount")?;
        ensure!(status.success(), "umount ended with {status}");
        Ok(())
    }
}

pub fn run_unmount_helper(arguments: UnmountHelperArguments) -> Result<()> {
    let path = arguments.mount_point.display();
    let commit_result = match arguments.commit_writes()? {
        // The mount is dead, belongs to another user, or runs an earlier release.
        Ok(()) | Err(Errno::NOTCONN | Errno::ACCESS | Errno::OPNOTSUPP) => Ok(()),
        Err(Errno::TIMEDOUT) => {
            let message =
                format!("the writes to {path} were not committed within {COMMIT_TIMEOUT:?}");
            ensure!(
                arguments.is_lazy,
                "{message}, so it stays mounted; `umount --force` can lose them"
            );
            Err(anyhow!(message))
        }
        Err(errno) => Err(errno).with_context(|| format!("cannot commit all writes to {path}")),
    };
    arguments.unmount().and(commit_result)
}
