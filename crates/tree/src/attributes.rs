//! The attributes that a copy keeps: owner, mode, ACLs, extended attributes and modification time.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, FileType, Gid, Mode, Stat, Timespec, Timestamps, UTIME_OMIT, Uid};
use rustix::io::Errno;
use shinglefs_protocol::acl::AclKind;
use shinglefs_protocol::file::is_xattr_supported;

use crate::directory::get_descriptor_path;

const SETUID_AND_SETGID_BITS: u32 = 0o6000;
const MODE_BITS: u32 = 0o7777;

pub struct InodeAttributes {
    pub status: Stat,
    xattrs: BTreeMap<OsString, Vec<u8>>,
}

/// Whether a copy with the status `copy` has the content of `source`, as far as a status shows.
pub fn has_same_version(source: &Stat, copy: &Stat) -> bool {
    let get_version = |status: &Stat| {
        let kind = FileType::from_raw_mode(status.st_mode);
        (
            kind,
            status.st_size,
            status.st_rdev,
            status.st_mtime,
            status.st_mtime_nsec,
        )
    };
    get_version(source) == get_version(copy)
}

impl InodeAttributes {
    /// `descriptor` may have `O_PATH`.
    pub fn read(descriptor: impl AsFd) -> io::Result<Self> {
        let (status, path) = (
            rustix::fs::fstat(&descriptor)?,
            get_descriptor_path(&descriptor),
        );
        let names = match xattr::list_deref(&path) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => None,
            result => Some(result?),
        };
        let mut xattrs = BTreeMap::new();
        for name in names.into_iter().flatten() {
            if is_xattr_supported(name.as_bytes())
                || AclKind::from_xattr_name(name.as_bytes()).is_some()
            {
                xattrs.extend(xattr::get_deref(&path, &name)?.map(|value| (name, value)));
            }
        }
        Ok(Self { status, xattrs })
    }

    /// Returns a mode for a new copy that usually needs no further change.
    pub fn get_initial_mode(&self) -> Mode {
        let write_bit = if self.xattrs.is_empty() { 0 } else { 0o200 };
        Mode::from_raw_mode(self.status.st_mode & 0o777 | write_bit)
    }

    /// Sets what differs, and the time last. A caller that may not give the inode away keeps it, without
    /// the setuid and setgid bits of a file.
    pub fn apply(&self, descriptor: impl AsFd) -> Result<()> {
        let (expected, path) = (&self.status, get_descriptor_path(&descriptor));
        let actual = Self::read(&descriptor)?;
        let kind = FileType::from_raw_mode(expected.st_mode);
        let (mut mode, mut is_mode_changed) = (expected.st_mode & MODE_BITS, false);
        if (actual.status.st_uid, actual.status.st_gid) != (expected.st_uid, expected.st_gid) {
            let gid = Some(Gid::from_raw(expected.st_gid));
            let change_owner =
                |uid| match rustix::fs::chownat(&descriptor, "", uid, gid, AtFlags::EMPTY_PATH) {
                    Err(Errno::PERM | Errno::INVAL) => Ok(false),
                    result => result.map(|()| true),
                };
            if !change_owner(Some(Uid::from_raw(expected.st_uid)))? {
                if actual.status.st_gid != expected.st_gid {
                    change_owner(None)?;
                }
                mode &= if kind.is_dir() {
                    MODE_BITS
                } else {
                    !SETUID_AND_SETGID_BITS
                };
            }
            is_mode_changed = mode & SETUID_AND_SETGID_BITS != 0;
        }
        // An access ACL can remove the write permission that the `user` namespace needs, and sorts before it.
        for (name, value) in self.xattrs.iter().rev() {
            if actual.xattrs.get(name) != Some(value) {
                xattr::set_deref(&path, name, value)
                    .with_context(|| format!("cannot set {name:?}"))?;
                is_mode_changed = true;
            }
        }
        for name in AclKind::ALL.map(|kind| OsString::from(kind.get_xattr_name())) {
            if actual.xattrs.contains_key(&name) && !self.xattrs.contains_key(&name) {
                xattr::remove_deref(&path, &name)
                    .with_context(|| format!("cannot remove {name:?}"))?;
            }
        }
        if !kind.is_symlink() && (is_mode_changed || actual.status.st_mode & MODE_BITS != mode) {
            rustix::fs::chmod(&path, Mode::from_raw_mode(mode))?;
        }
        let get_time = |status: &Stat| Timespec {
            tv_sec: status.st_mtime,
            tv_nsec: status.st_mtime_nsec as _,
        };
        // The cached time of a directory can lag.
        if kind.is_dir() || get_time(&actual.status) != get_time(expected) {
            let times = Timestamps {
                last_access: Timespec {
                    tv_sec: 0,
                    tv_nsec: UTIME_OMIT,
                },
                last_modification: get_time(expected),
            };
            rustix::fs::utimensat(CWD, &path, &times, AtFlags::empty())?;
        }
        Ok(())
    }
}
