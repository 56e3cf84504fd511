//! Reaches a filesystem that no path leads to, because it is lazily unmounted or covered.
//!
//! Since Linux 5.15, a mount of an initialized `/dev/fuse` descriptor gets that connection's superblock. Such a
//! mount is attached nowhere, and needs `CAP_SYS_ADMIN`.
//!
//! Invariant: it exists only until [`IDLE_TIMEOUT`] after its last use, because it keeps the connection open.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};

/// A request can need several calls, and each mount takes the superblock's lock.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    root: Weak<OwnedFd>,
    /// Whether it has been used since the last check.
    is_used: bool,
}

pub struct PrivateMount {
    /// A descriptor of the connection's `/dev/fuse`.
    device: OwnedFd,
    state: Arc<Mutex<State>>,
}

fn mount_device(device: &OwnedFd) -> io::Result<OwnedFd> {
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&context, "fd", device.as_raw_fd().to_string())?;
    fsconfig_create(&context)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    Ok(fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

impl PrivateMount {
    pub fn new(device: OwnedFd) -> Self {
        Self {
            device,
            state: Arc::default(),
        }
    }

    /// Returns a descriptor of the filesystem's root. Blocks the calling thread.
    pub fn open_root(&self) -> io::Result<Arc<OwnedFd>> {
        let mut state = self.state.lock();
        if let Some(root) = state.root.upgrade() {
            state.is_used = true;
            return Ok(root);
        }
        let root = Arc::new(mount_device(&self.device)?);
        *state = State {
            root: Arc::downgrade(&root),
            is_used: true,
        };
        let (state, held_root) = (self.state.clone(), root.clone());
        std::thread::Builder::new().spawn(move || {
            while std::mem::take(&mut state.lock().is_used) {
                std::thread::sleep(IDLE_TIMEOUT);
            }
            drop(held_root);
        })?;
        Ok(root)
    }
}
