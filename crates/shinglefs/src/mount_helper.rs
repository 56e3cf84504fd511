//! `mount.shinglefs`: the name under which mount(8) runs this binary for `mount -t shinglefs`.
//!
//! It starts `shinglefs mount` in the background, and returns when that has mounted or failed.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::config::create_directory;
use crate::local::Daemon;
use crate::mount::{MountFlags, resolve_mount_point};
use crate::mount_point::is_fuse_mount;

pub const PROGRAM_NAME: &str = "mount.shinglefs";
/// What mount(8) returns for a mount failure, and umount(8) for that of an unmount.
pub const FAILURE_EXIT_CODE: i32 = 32;
const PID_DIRECTORY: &str = "/run/shinglefs";
const LOG_DIRECTORY: &str = "/var/log/shinglefs";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Mount shinglefs in the background. mount(8) calls this for `mount -t shinglefs`
#[derive(clap::Parser)]
#[command(name = PROGRAM_NAME, version)]
pub struct MountHelperArguments {
    /// The mount's configuration file
    config: PathBuf,
    /// An existing directory
    mount_point: PathBuf,
    /// Options, as for `shinglefs mount -o`
    #[arg(short = 'o', default_value = "defaults")]
    options: String,
    /// Check the arguments, but do not mount
    #[arg(short = 'f')]
    is_fake: bool,
    /// Accepted from mount(8), without effect
    #[arg(short = 'n', short_aliases = ['s', 'v'], action = clap::ArgAction::Count)]
    _ignored_flag_count: u8,
}

pub async fn run_mount_helper(arguments: MountHelperArguments) -> Result<()> {
    arguments.options.parse::<MountFlags>()?;
    let config_path = arguments.config.canonicalize();
    let config_path =
        config_path.with_context(|| format!("cannot read {}", arguments.config.display()))?;
    let mount_point = resolve_mount_point(&arguments.mount_point)?;
    ensure!(
        !is_fuse_mount(&mount_point),
        "{} is already a FUSE mount; unmount it first",
        mount_point.display()
    );
    if arguments.is_fake {
        return Ok(());
    }
    let name = format!("mount{}", mount_point.to_string_lossy().replace('/', "-"));
    let command_line: Vec<OsString> = vec![
        "mount".into(),
        "--config".into(),
        config_path.clone().into(),
        // `mount -a` recognizes a mounted entry of fstab by its source.
        "--source".into(),
        config_path.into(),
        "-o".into(),
        arguments.options.into(),
        mount_point.clone().into(),
    ];
    let create_path = |directory: &str, extension: &str| {
        create_directory(Path::new(directory))?;
        anyhow::Ok(Path::new(directory).join(format!("{name}.{extension}")))
    };
    let (pid_path, log_path) = (
        create_path(PID_DIRECTORY, "pid")?,
        create_path(LOG_DIRECTORY, "log")?,
    );
    let mut daemon = Daemon::with_paths("the mount".to_owned(), command_line, pid_path, log_path);
    daemon.start(true)?;
    while !is_fuse_mount(&mount_point) {
        daemon.check_child()?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
