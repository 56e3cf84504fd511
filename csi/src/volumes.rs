//! Finds volumes in the mount. A volume's id is its path from the filesystem's root.

use std::collections::HashSet;
use std::fmt::Display;
use std::os::fd::OwnedFd;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use tonic::{Code, Status};

use crate::Reply;

/// Only a shinglefs mount has this attribute.
const CLUSTER_XATTR: &str = "system.shinglefs.cluster";
const ROOT_INODE_NUMBER: u64 = 1;
const DIRECTORY_FLAGS: OFlags = OFlags::RDONLY
    .union(OFlags::DIRECTORY)
    .union(OFlags::CLOEXEC);

pub struct Volumes {
    pub mount_point: PathBuf,
    /// The subjects of the calls in progress.
    busy_keys: Mutex<HashSet<String>>,
}

/// Returns a function that converts the error of `action`.
pub fn describe_error<E: Display>(action: impl Display) -> impl FnOnce(E) -> Status {
    move |error| Status::internal(format!("cannot {action}: {error}"))
}

pub fn require_field(is_present: bool, name: &str) -> Result<(), Status> {
    (is_present.then_some(())).ok_or_else(|| Status::invalid_argument(format!("{name} is missing")))
}

/// Returns the path relative to the root.
pub fn parse_volume_id(volume_id: &str) -> Result<PathBuf, Status> {
    require_field(!volume_id.is_empty(), "volume_id")?;
    let components = Path::new(volume_id).components();
    let names =
        components.filter(|component| !matches!(component, Component::RootDir | Component::CurDir));
    let path = PathBuf::from_iter(names);
    if volume_id.contains('\0')
        || path
            .components()
            .any(|component| component == Component::ParentDir)
    {
        return Err(Status::invalid_argument(format!(
            "volume_id={volume_id:?} contains `..` or a NUL"
        )));
    }
    Ok(path)
}

impl Volumes {
    pub fn new(mount_point: PathBuf) -> Self {
        Self {
            mount_point,
            busy_keys: Mutex::default(),
        }
    }

    /// Runs `call` to its end, also after its client has timed out. Meanwhile it refuses others with `key`, so
    /// retries during an outage do not accumulate.
    pub async fn run_call<T: Send + 'static>(
        self: &Arc<Self>,
        key: String,
        call: impl FnOnce(&Self) -> Result<T, Status> + Send + 'static,
    ) -> Reply<T> {
        if !self.busy_keys.lock().insert(key.clone()) {
            return Err(Status::aborted(format!(
                "another call for {key} is in progress"
            )));
        }
        let volumes = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            scopeguard::defer!(volumes.busy_keys.lock().remove(&key););
            call(&volumes).inspect_err(
                |status| tracing::warn!(key, code = ?status.code(), "{}", status.message()),
            )
        });
        task.await
            .map_err(describe_error("complete the call"))?
            .map(Into::into)
    }

    /// Fails while nothing is mounted, because volumes would then be on the host's disk.
    pub fn open_root(&self) -> Result<OwnedFd, Status> {
        let open_root = || {
            let root = rustix::fs::open(&self.mount_point, DIRECTORY_FLAGS, Mode::empty())?;
            rustix::fs::fgetxattr(&root, CLUSTER_XATTR, &mut [0_u8; 0])?;
            match rustix::fs::fstat(&root)?.st_ino {
                ROOT_INODE_NUMBER => Ok(root),
                _ => Err(Errno::XDEV),
            }
        };
        open_root().map_err(|error| {
            Status::failed_precondition(format!(
                "{:?} is not a mount of a shinglefs root: {error}",
                self.mount_point
            ))
        })
    }

    /// Opens the directory `path`, after creating it with mode 700 unless it exists.
    pub fn create_directory(&self, path: &Path) -> Result<OwnedFd, Status> {
        let parent = self.open_volume(path.parent().unwrap_or(path))?;
        match rustix::fs::mkdirat(parent, path.file_name().unwrap_or_default(), Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => self.open_volume(path),
            Err(error) => Err(describe_error(format!("create {path:?}"))(error)),
        }
    }

    pub fn has_directory(&self, path: &Path) -> Result<bool, Status> {
        match self.open_volume(path) {
            Err(status) if status.code() == Code::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Follows no symbolic link, which a pod could have created in an enclosing volume.
    pub fn open_volume(&self, path: &Path) -> Result<OwnedFd, Status> {
        let resolution = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        match rustix::fs::openat2(
            self.open_root()?,
            Path::new(".").join(path),
            DIRECTORY_FLAGS,
            Mode::empty(),
            resolution,
        ) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::NAMETOOLONG) => {
                Err(Status::not_found(format!("there is no directory {path:?}")))
            }
            result => result.map_err(describe_error(format!(
                "open {path:?} without a symbolic link"
            ))),
        }
    }
}
