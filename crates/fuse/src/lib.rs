//! Mounts a [`Client`] through FUSE.
//!
//! The kernel checks permissions. It revalidates directory entries and attributes at each use, and
//! keeps file data only while it is unchanged at each open. The mount inspects the
//! caller of a request where it can, and waits only for a process that holds the lock of the same inode.

mod cache;
mod context;
mod convert;
mod expiring_map;
mod inodes;
mod kernel;
mod mount;
mod requests;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::mount::UnmountFlags;
use shinglefs_client::Client;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce};

use kernel::barrier::RequestBarrier;
use kernel::loopback::Loopback;
use kernel::notify::{Kernel, MAX_WRITE_BACK_COUNT};
pub use mount::commit::{COMMIT_TIMEOUT, request_commit};
use mount::point::MountPoint;
pub use mount::root::MountRoot;
use mount::services::Services;
use mount::watchdog;
pub use mount::watchdog::abort_hung_connection;
use requests::filesystem::FuseFilesystem;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Threads that read requests from the kernel. They copy written data and send cached data.
    pub thread_count: usize,
    /// The kernel's readahead for read-only opens. Only root can raise it above 128 KiB.
    /// A page fault in a mapping reads as much, so it should take a fraction of a seek.
    pub readahead_bytes: usize,
    /// Whether `read` bypasses the page cache, which makes large reads about a quarter faster
    /// (`journal/host-cost.md`). Off, because each small read then is a request, and processes share no
    /// pages. Turn it on for a mount whose files are each read once, in calls of 128 KiB or more.
    pub is_page_cache_bypassed: bool,
    /// The memory for the data of writes that wait for the write buffer.
    pub stalled_write_bytes: usize,
    /// Where such data waits above `stalled_write_bytes`, in unnamed files. So do the copies of written pages.
    pub spill_directory: PathBuf,
    /// The memory for the copies of pages that have been read of files that are open for writing. It limits
    /// how many of those the kernel caches.
    pub filled_page_bytes: usize,
    /// The memory for the inodes that the kernel caches.
    pub node_bytes: u64,
    /// Whether setuid bits and device nodes take effect. Off, because whoever controls any mount
    /// can create them; turn it on if all hosts with a mount are trusted.
    pub is_privileged_content_allowed: bool,
    pub root: MountRoot,
    pub is_read_only: bool,
    pub is_execution_denied: bool,
    /// The first field of the mount's line in `/proc/mounts`.
    pub source: String,
    /// If set, the filesystem is mounted here, and the caller moves it to its mount point. It needs root.
    pub staging_directory: Option<PathBuf>,
}

impl Default for MountOptions {
    fn default() -> Self {
        Self {
            thread_count: std::thread::available_parallelism()
                .map_or(2, |count| count.get().clamp(2, 8)),
            readahead_bytes: 512 << 10,
            is_page_cache_bypassed: false,
            stalled_write_bytes: 64 << 20,
            // `/tmp` is often in memory.
            spill_directory: std::env::var_os("TMPDIR")
                .unwrap_or("/var/tmp".into())
                .into(),
            filled_page_bytes: 256 << 20,
            node_bytes: 128 << 20,
            is_privileged_content_allowed: false,
            root: MountRoot::default(),
            is_read_only: false,
            is_execution_denied: false,
            source: "shinglefs".into(),
            staging_directory: None,
        }
    }
}

/// A mounted filesystem. Dropping it unmounts the filesystem.
pub struct Mount {
    services: Weak<Services>,
    mount_point: PathBuf,
    device: (u32, u32),
    /// `None` after a move.
    unmounter: Option<Mutex<SessionUnmounter>>,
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
    if is_root {
        context::host::warn_of_unknown_callers();
    }
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(options.source.clone()),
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

    let absolute_path = mount_point.canonicalize()?;
    let filesystem = FuseFilesystem::default();
    let first_path = options.staging_directory.as_deref().unwrap_or(mount_point);
    let mut session = Session::new(filesystem.clone(), first_path, &config)?;
    let device @ (major, minor) = read_device(first_path)?;
    let location = Arc::new(MountPoint::new(device, absolute_path.clone()));
    let kernel = Arc::new(Kernel {
        features: *filesystem
            .features
            .get()
            .expect("a new session has answered FUSE_INIT"),
        barrier: RequestBarrier::new(location.clone(), options.thread_count),
        loopback: Loopback::new(location),
        write_back_permits: Semaphore::new(MAX_WRITE_BACK_COUNT),
        direct_reads: Default::default(),
        notifier: session.notifier(),
        device: session.as_fd().try_clone_to_owned()?,
    });
    let services = filesystem
        .services
        .get_or_init(|| Arc::new(Services::new(client, kernel.clone(), &options, runtime)));
    let write_back = cache::write_back::write_back_periodically(Arc::downgrade(services));
    services.dispatcher.runtime.spawn(write_back);
    requests::releases::answer_handle_checks(services);
    let mount = Mount {
        mount_point: absolute_path,
        device,
        services: Arc::downgrade(services),
        unmounter: (options.staging_directory.is_none())
            .then(|| Mutex::new(session.unmount_callable())),
        session_result: Arc::new(SetOnce::new()),
    };
    let session_result = mount.session_result.clone();
    let run_session = move || {
        let _marker = watchdog::create_marker(device)
            .inspect_err(|error| tracing::warn!(%error, "cannot create the connection's marker"));
        match watchdog::open_abort_file(device).and_then(watchdog::start_watchdog) {
            // Its standard input stays open for the rest of this process.
            Ok(child) => std::mem::forget(child),
            Err(error) => {
                tracing::warn!(%error, "cannot start the watchdog for connection {minor}")
            }
        }
        drop(session_result.set(session.run()));
    };
    std::thread::Builder::new()
        .name("fuse-session".into())
        .spawn(run_session)?;
    // Caches the path now, because a rename in the root would block its lookup.
    std::thread::Builder::new().spawn(move || kernel.loopback.look_up_directory())?;
    // `FUSE_INIT` can only lower the readahead, so it is raised through the mount's sysfs entry.
    let path = format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb");
    if is_root
        && let Err(error) = std::fs::write(path, (options.readahead_bytes / 1024).to_string())
    {
        tracing::warn!(%error, "cannot set read_ahead_kb of {}", mount_point.display());
    }
    Ok(mount)
}

/// Returns the major and minor number of the filesystem at `path`, without a request to it.
pub fn read_device(path: &Path) -> rustix::io::Result<(u32, u32)> {
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

impl Mount {
    /// Whether the mount point still leads to this filesystem, and not to a later one.
    pub fn is_attached(&self) -> bool {
        // The device number of an ended session is reused.
        !self.session_result.initialized()
            && read_device(&self.mount_point).is_ok_and(|device| device == self.device)
    }

    /// Waits until the filesystem has been unmounted, by this process or by another.
    pub async fn wait(&self) -> io::Result<()> {
        match self.session_result.wait().await {
            Ok(()) => Ok(()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    /// Moves the stores to all shared mappings into the client's write buffer.
    pub async fn collect_stores(&self) -> io::Result<()> {
        let Some(services) = self.services.upgrade() else {
            return Ok(());
        };
        let publisher = &services.publisher;
        let result = publisher
            .collect_stores(publisher.list_mapped_files())
            .await;
        result.map_err(|error| io::Error::from_raw_os_error(error.0.code()))
    }

    /// Open files keep using the filesystem. It does not need the cluster.
    pub fn unmount(&self) -> io::Result<()> {
        match &self.unmounter {
            _ if !self.is_attached() => Ok(()),
            Some(unmounter) => unmounter.lock().unmount(),
            None => Ok(rustix::mount::unmount(
                &self.mount_point,
                UnmountFlags::DETACH,
            )?),
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            tracing::warn!(%error, "cannot unmount");
        }
    }
}
