//! Mounts a [`Client`] through FUSE.
//!
//! The kernel checks permissions. It caches names and attributes only briefly and under leases, and
//! keeps file data only while it is unchanged at each open. The mount inspects the
//! caller of a request where it can, and waits only for a process that holds the lock of the same inode.

mod cache;
mod context;
mod convert;
mod expiring_map;
mod inodes;
mod kernel;
mod mount;
mod options;
mod requests;
mod takeover;

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use fuser::Session;
use shinglefs_client::Client;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce};

use kernel::barrier::RequestBarrier;
use kernel::loopback::Loopback;
use kernel::notify::{Kernel, MAX_WRITE_BACK_COUNT};
pub use mount::abort::{abort_hung_connection, create_marker};
pub use mount::commit::{COMMIT_TIMEOUT, request_commit};
pub use mount::connection::{Connection, ConnectionInfo};
use mount::point::MountPoint;
pub use mount::point::read_device;
pub use mount::root::MountRoot;
use mount::services::Services;
pub use options::MountOptions;
use requests::filesystem::FuseFilesystem;

pub use takeover::compatibility::{check_cluster, check_mount_flags};
pub use takeover::{Inheritance, read_control_address};

/// One worker's service of a [`Connection`].
pub struct Mount {
    services: Weak<Services>,
    mount_point: PathBuf,
    device: (u32, u32),
    session_result: Arc<SetOnce<io::Result<()>>>,
}

/// A [`Mount`] that has not read a request yet.
pub struct PreparedMount {
    /// A successor needs them from the first request on.
    pub records: File,
    session: Session<FuseFilesystem>,
    services: Arc<Services>,
    connection: ConnectionInfo,
}

impl PreparedMount {
    /// Makes the unused `client` ready to answer the requests of `device`, a clone of the connection's.
    pub async fn new(
        client: Client, connection: &ConnectionInfo, device: OwnedFd, mut options: MountOptions,
        inheritance: Option<Inheritance>,
    ) -> io::Result<Self> {
        let mut loopback_directory = None;
        if let Some(inheritance) = &inheritance {
            loopback_directory = inheritance.records.list_values()?.pop();
            let root = inheritance.records.list_values()?.pop();
            (options.root, _) = root.ok_or_else(|| io::Error::other("the records have no root"))?;
        }
        let cluster = client.cluster().get_map().parameters.cluster;
        let (records, filesystem) = (
            client.records().create_file(cluster)?,
            FuseFilesystem::default(),
        );
        let session = connection.resume_session(filesystem.clone(), &device, &options)?;
        let location = Arc::new(MountPoint::new(
            connection.device,
            connection.mount_point.clone().into(),
            Some(device.try_clone()?),
        ));
        let kernel = Arc::new(Kernel {
            features: *filesystem
                .features
                .get()
                .expect("a new session has answered FUSE_INIT"),
            barrier: RequestBarrier::new(location.clone(), options.thread_count),
            loopback: Loopback::new(location, client.records(), loopback_directory),
            write_back_permits: Semaphore::new(MAX_WRITE_BACK_COUNT),
            direct_reads: Default::default(),
            notifier: session.notifier(),
            device,
        });
        let services = filesystem
            .services
            .get_or_init(|| Arc::new(Services::new(client, kernel, &options, Handle::current())));
        let write_back = cache::write_back::write_back_periodically(Arc::downgrade(services));
        services.dispatcher.runtime.spawn(write_back);
        let fencing = cache::write_back::fence_stores_periodically(Arc::downgrade(services));
        services.dispatcher.runtime.spawn(fencing);
        requests::releases::answer_handle_checks(services);
        if let Some(inheritance) = inheritance {
            takeover::take_over(services, connection.get_queue_settings(), inheritance).await?;
        }
        Ok(Self {
            records,
            session,
            services: services.clone(),
            connection: connection.clone(),
        })
    }

    /// After the mount has ended, call [`Client::close`], which commits the writes that are still buffered.
    pub fn serve_requests(self) -> io::Result<Mount> {
        let mount = Mount {
            mount_point: self.connection.mount_point.into(),
            device: self.connection.device,
            services: Arc::downgrade(&self.services),
            session_result: Arc::new(SetOnce::new()),
        };
        takeover::drop_inherited_pages(&self.services);
        let (session, session_result) = (self.session, mount.session_result.clone());
        std::thread::Builder::new()
            .name("fuse-session".into())
            .spawn(move || drop(session_result.set(session.run())))?;
        // Caches the path now, because a rename in the root would block its lookup.
        let kernel = self.services.kernel.clone();
        std::thread::Builder::new().spawn(move || kernel.loopback.look_up_directory())?;
        Ok(mount)
    }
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
        // A drain may have preceded the end of the mount.
        services.dispatcher.gate.reopen();
        let result = takeover::drain::collect_final_stores(&services).await;
        result.map_err(|error| io::Error::from_raw_os_error(error.0.code()))
    }

    /// Commits all writes and stores, and stops answering requests, so that this process can be killed
    /// without a failed call. After a failure or a cancellation, the mount continues.
    pub async fn drain_requests(&self) -> io::Result<()> {
        let services = self.services.upgrade().ok_or(rustix::io::Errno::NOTCONN)?;
        takeover::drain::drain_requests(&services).await
    }
}
