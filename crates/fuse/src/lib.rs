//! Mounts a [`Client`] through FUSE.
//!
//! The kernel checks permissions. It caches directory entries and attributes only for the rest of
//! their lease, and file data only while the data version is unchanged.

mod appends;
mod caller;
mod capabilities;
mod convert;
mod descriptor_holders;
mod directory_nodes;
mod dispatch;
mod entries;
mod files;
mod filesystem;
mod fills;
mod kernel_files;
mod lease_expiry;
mod locks;
mod metadata;
mod page_bases;
mod page_cache;
mod range_change;
mod recent_lookups;
mod renames;
mod replies;
mod size_refresh;
mod stale_retries;
mod system_calls;
mod truncation;
mod watchdog;
mod write_back;
mod write_copies;
mod write_history;
mod writes;
mod xattrs;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use shinglefs_client::Client;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

use dispatch::MountState;
use filesystem::FuseFilesystem;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Threads that read requests from the kernel. They copy written data and send cached data.
    pub thread_count: usize,
    /// The kernel's readahead for read-only opens. Only root can raise it above 128 KiB.
    pub readahead_bytes: usize,
    /// Whether setuid bits and device nodes take effect. Off, because whoever controls any mount
    /// can create them; turn it on if all hosts with a mount are trusted.
    pub is_privileged_content_allowed: bool,
    pub is_read_only: bool,
    pub is_execution_denied: bool,
    /// The first field of the mount's line in `/proc/mounts`.
    pub source: String,
}

impl Default for MountOptions {
    fn default() -> Self {
        Self {
            thread_count: std::thread::available_parallelism()
                .map_or(2, |count| count.get().clamp(2, 8)),
            readahead_bytes: 2 << 20,
            is_privileged_content_allowed: false,
            is_read_only: false,
            is_execution_denied: false,
            source: "shinglefs".into(),
        }
    }
}

/// A mounted filesystem. Dropping it unmounts the filesystem, unless it is busy.
pub struct Mount {
    unmounter: Mutex<SessionUnmounter>,
    session_result: Arc<SetOnce<io::Result<()>>>,
}

/// Mounts `client` at `mount_point`. A mount by root is open to all users.
///
/// Requests run on `runtime`. After the mount has ended, call [`Client::close`], which commits
/// the writes that are still buffered.
pub fn mount(
    client: Client, mount_point: &Path, options: MountOptions, runtime: Handle,
) -> io::Result<Mount> {
    let is_root = rustix::process::geteuid().is_root();
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(options.source),
        MountOption::Subtype("shinglefs".into()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
    ];
    config
        .mount_options
        .extend(if options.is_privileged_content_allowed {
            [MountOption::Suid, MountOption::Dev]
        } else {
            [MountOption::NoSuid, MountOption::NoDev]
        });
    config
        .mount_options
        .extend(options.is_read_only.then_some(MountOption::RO));
    config
        .mount_options
        .extend(options.is_execution_denied.then_some(MountOption::NoExec));
    config.acl = if is_root {
        SessionACL::All
    } else {
        SessionACL::Owner
    };
    config.n_threads = Some(options.thread_count);
    config.clone_fd = true;

    let state = Arc::new(MountState::new(client, runtime));
    let mut session = Session::new(FuseFilesystem(state.clone()), mount_point, &config)?;
    state.notifier.get_or_init(|| session.notifier());
    let mount = Mount {
        unmounter: Mutex::new(session.unmount_callable()),
        session_result: Arc::new(SetOnce::new()),
    };
    let session_result = mount.session_result.clone();
    let status = rustix::fs::statx(
        CWD,
        mount_point,
        AtFlags::STATX_DONT_SYNC,
        StatxFlags::empty(),
    )?;
    let (major, minor) = (status.stx_dev_major, status.stx_dev_minor);
    let (path, device) = (std::path::absolute(mount_point)?, (major, minor));
    state
        .mount_point
        .get_or_init(|| size_refresh::MountPoint { path, device });
    let run_session = move || {
        let path = format!("/sys/fs/fuse/connections/{minor}/abort");
        match File::options()
            .write(true)
            .open(&path)
            .and_then(watchdog::start_watchdog)
        {
            // Its standard input stays open for the rest of this process.
            Ok(child) => std::mem::forget(child),
            Err(error) => tracing::warn!(%error, "cannot start the watchdog for {path}"),
        }
        drop(session_result.set(session.run()));
    };
    std::thread::Builder::new()
        .name("fuse-session".into())
        .spawn(run_session)?;
    // `FUSE_INIT` can only lower the readahead, so it is raised through the mount's sysfs entry.
    let path = format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb");
    if is_root
        && let Err(error) = std::fs::write(path, (options.readahead_bytes / 1024).to_string())
    {
        tracing::warn!(%error, "cannot set read_ahead_kb of {}", mount_point.display());
    }
    Ok(mount)
}

impl Mount {
    /// Waits until the filesystem has been unmounted, by this process or by another.
    pub async fn wait(&self) -> io::Result<()> {
        match self.session_result.wait().await {
            Ok(()) => Ok(()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    /// Fails with `EBUSY` while the filesystem is in use. Does not need the cluster.
    pub fn unmount(&self) -> io::Result<()> {
        self.unmounter.lock().unmount()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if !self.session_result.initialized()
            && let Err(error) = self.unmount()
        {
            tracing::warn!(%error, "cannot unmount");
        }
    }
}
