//! Records which directories `CreateVolume` has made, and with which parameters.
//!
//! Invariant: a record exists before its directory, and until that is gone. It is a symbolic link, which is
//! created atomically with its content, in a directory that no pod can reach.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode};
use rustix::io::Errno;
use tonic::Status;

use crate::volumes::{Volumes, describe_error};

/// The parameters of a volume that release 7321e86e has created.
pub const UNKNOWN_PARAMETERS: &str = "unknown";
/// The directory gets this mode once it has the records of those volumes.
const COMPLETE_MODE: Mode = Mode::RWXU.union(Mode::SVTX);

pub struct VolumeRecords {
    directory: OwnedFd,
    path: PathBuf,
}

impl VolumeRecords {
    /// The first call records the volumes of release 7321e86e, which `list_old_volumes` returns.
    pub fn open(
        volumes: &Volumes,
        volume_directory: &Path,
        list_old_volumes: impl FnOnce() -> Result<Vec<OsString>, Status>,
    ) -> Result<Self, Status> {
        let name = volume_directory.file_name().unwrap_or_default();
        let path = volume_directory.with_file_name(format!(".{}-volumes", name.display()));
        let directory = volumes.create_directory(&path)?;
        let status =
            rustix::fs::fstat(&directory).map_err(describe_error(format!("read {path:?}")))?;
        if status.st_uid != rustix::process::geteuid().as_raw() {
            return Err(Status::failed_precondition(format!(
                "{path:?} belongs to user {}, expected the driver's user",
                status.st_uid
            )));
        }
        let records = Self { directory, path };
        if !Mode::from_raw_mode(status.st_mode).contains(COMPLETE_MODE) {
            for name in list_old_volumes()? {
                records.add_record(&name, UNKNOWN_PARAMETERS)?;
            }
            rustix::fs::fchmod(&records.directory, COMPLETE_MODE)
                .map_err(describe_error(format!("complete {:?}", records.path)))?;
        }
        Ok(records)
    }

    fn describe_error(&self, verb: &str, name: &OsStr, error: Errno) -> Status {
        describe_error(format!("{verb} {:?}", self.path.join(name)))(error)
    }

    pub fn find_parameters(&self, name: &OsStr) -> Result<Option<String>, Status> {
        match rustix::fs::readlinkat(&self.directory, name, []) {
            Ok(target) => Ok(Some(target.to_string_lossy().into())),
            Err(Errno::NOENT | Errno::NAMETOOLONG) => Ok(None),
            Err(error) => Err(self.describe_error("read", name, error)),
        }
    }

    /// An existing record stays.
    pub fn add_record(&self, name: &OsStr, parameters: &str) -> Result<(), Status> {
        match rustix::fs::symlinkat(parameters, &self.directory, name) {
            Ok(()) | Err(Errno::EXIST) => Ok(()),
            Err(error) => Err(self.describe_error("create", name, error)),
        }
    }

    pub fn remove_record(&self, name: &OsStr) -> Result<(), Status> {
        match rustix::fs::unlinkat(&self.directory, name, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT | Errno::NAMETOOLONG) => Ok(()),
            Err(error) => Err(self.describe_error("remove", name, error)),
        }
    }
}
