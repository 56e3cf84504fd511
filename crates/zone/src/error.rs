//! The errors of a zoned device.

use std::io;
use std::path::{Path, PathBuf};

use shinglefs_protocol::ZoneId;

use crate::{DeviceGeometry, ZoneCondition};

#[derive(Debug, thiserror::Error)]
pub enum ZoneError {
    #[error("{zone} does not exist: zone_count is {zone_count}")]
    UnknownZone { zone: ZoneId, zone_count: u32 },
    #[error(
        "{zone}: offset_bytes={offset_bytes} and length_bytes={length_bytes} \
         do not describe one or more whole blocks"
    )]
    Unaligned {
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: u64,
    },
    #[error(
        "{zone}: offset_bytes={offset_bytes} plus length_bytes={length_bytes} \
         exceeds zone_size_bytes={zone_size_bytes}"
    )]
    ZoneBoundaryCrossed {
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: u64,
        zone_size_bytes: u64,
    },
    #[error(
        "non-sequential write to {zone}: offset_bytes={offset_bytes}, \
         expected {write_pointer_bytes}"
    )]
    NonSequentialWrite {
        zone: ZoneId,
        offset_bytes: u64,
        write_pointer_bytes: u64,
    },
    #[error("cannot open {zone}: {max_open_zone_count} zones are already open or closed")]
    TooManyOpenZones {
        zone: ZoneId,
        max_open_zone_count: u32,
    },

    #[error("{zone} has failed: its condition is {condition:?}")]
    ZoneFailed {
        zone: ZoneId,
        condition: ZoneCondition,
    },
    /// Other blocks of the zone may be readable.
    #[error(
        "{zone}: medium error in the {length_bytes} bytes that start at \
         offset_bytes={offset_bytes}"
    )]
    Unreadable {
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: u64,
    },
    #[error("the drive has failed: {reason}")]
    DriveFailed { reason: String },

    #[error("invalid {geometry:?}: {reason}")]
    InvalidGeometry {
        geometry: DeviceGeometry,
        reason: String,
    },
    #[error("{path}: the drive is in use")]
    InUse { path: PathBuf },
    #[error("{path} has no shinglefs label, but its conventional zones hold data")]
    ConventionalData {
        path: PathBuf,
        geometry: DeviceGeometry,
    },
    #[error("{path} is not a usable drive: {reason}")]
    InvalidDrive { path: PathBuf, reason: String },
    #[error(
        "{path}: the drive needs {size_bytes} bytes, which exceeds the size limit of its \
         filesystem or block device (16 TiB on ext4); use a smaller drive, or XFS"
    )]
    FileTooLarge { path: PathBuf, size_bytes: u64 },
    /// The write pointer has not moved, and the write can be repeated once there is space.
    #[error("{path}: the filesystem that holds this sparse drive file is full")]
    FilesystemFull { path: PathBuf },
    #[error("cannot {operation} {path}: {reason}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        reason: io::Error,
    },
}

impl ZoneError {
    /// Whether the command violated a zone rule, which is a defect of the caller.
    pub fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::UnknownZone { .. }
                | Self::Unaligned { .. }
                | Self::ZoneBoundaryCrossed { .. }
                | Self::NonSequentialWrite { .. }
                | Self::TooManyOpenZones { .. }
        )
    }

    /// Whether the drive's path does not exist.
    pub fn is_absence(&self) -> bool {
        matches!(self, Self::Io { reason, .. } if reason.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn from_fatal(error: impl std::fmt::Display) -> Self {
        Self::DriveFailed {
            reason: error.to_string(),
        }
    }

    pub(crate) fn from_io(
        operation: &'static str,
        path: &Path,
        reason: impl Into<io::Error>,
    ) -> Self {
        let (path, reason) = (path.to_owned(), reason.into());
        match reason.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::FilesystemFull { path }
            }
            io::ErrorKind::ResourceBusy | io::ErrorKind::WouldBlock => Self::InUse { path },
            _ => Self::Io {
                operation,
                path,
                reason,
            },
        }
    }
}
