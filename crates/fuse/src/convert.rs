//! Conversions between the client's types and the kernel's. The only source of errno values for
//! client errors.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileType, Generation, INodeNo, LockType, Mode, OpenFlags, Owner};
use rustix::fs::OFlags;
use shinglefs_client::NewInode;
use shinglefs_protocol::file::{Attributes, FileKind, LockMode};
use shinglefs_protocol::{Error, FileError, InodeId};

/// The largest read or write request. Also `st_blksize` of an empty file, by which writers size their buffers.
pub const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// `st_blksize` of other files. A buffered reader fetches this much after each seek.
pub const READ_BLOCK_BYTES: u32 = 128 << 10;

/// An errno value that `?` can produce from a client error.
#[derive(Clone, Copy, Debug)]
pub struct RequestError(pub Errno);

pub type RequestResult<T> = Result<T, RequestError>;

impl From<Errno> for RequestError {
    fn from(errno: Errno) -> Self {
        Self(errno)
    }
}

impl From<io::Error> for RequestError {
    fn from(error: io::Error) -> Self {
        Self(error.into())
    }
}

impl From<Error> for RequestError {
    fn from(error: Error) -> Self {
        let Error::File(error) = error else {
            tracing::warn!(%error, "request failed with EIO");
            return Self(Errno::EIO);
        };
        Self(match error {
            FileError::NotFound => Errno::ENOENT,
            FileError::StaleInode | FileError::PreconditionFailed => Errno::ESTALE,
            FileError::WriteConflict => {
                tracing::warn!(%error, "request failed with ESTALE");
                Errno::ESTALE
            }
            FileError::AlreadyExists => Errno::EEXIST,
            FileError::NotDirectory => Errno::ENOTDIR,
            FileError::IsDirectory => Errno::EISDIR,
            FileError::NotEmpty => Errno::ENOTEMPTY,
            FileError::InvalidArgument => Errno::EINVAL,
            FileError::NotPermitted => Errno::EPERM,
            FileError::Sealed => Errno::EROFS,
            FileError::NotSupported => Errno::EOPNOTSUPP,
            FileError::NameTooLong => Errno::ENAMETOOLONG,
            FileError::FileTooLarge => Errno::EFBIG,
            FileError::TooManyLinks => Errno::EMLINK,
            FileError::NoSpace => Errno::ENOSPC,
            FileError::QuotaExceeded => Errno::EDQUOT,
            FileError::CrossesQuotaTrees => Errno::EXDEV,
            FileError::NoAttribute => Errno::ENODATA,
            FileError::AttributeTooLarge => Errno::E2BIG,
            FileError::LockConflict => Errno::EAGAIN,
            FileError::OffsetBeyondEnd => Errno::ENXIO,
        })
    }
}

/// Converts the error of a request on a directory's entries. A removed directory has none.
pub fn to_entry_error(error: Error) -> RequestError {
    match error {
        Error::File(FileError::StaleInode) => Errno::ENOENT.into(),
        error => error.into(),
    }
}

/// Runs a blocking system call on its own thread.
pub async fn run_blocking<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> RequestResult<T> {
    Ok(tokio::task::spawn_blocking(call)
        .await
        .map_err(|_| Errno::EIO)??)
}

pub fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
}

pub fn to_bytes(name: &OsStr) -> Bytes {
    Bytes::copy_from_slice(name.as_bytes())
}

pub fn to_new_inode(
    parent: InodeId, name: &OsStr, (mode, umask): (Mode, Mode), owner: Owner,
) -> NewInode {
    NewInode {
        parent,
        name: to_bytes(name),
        mode: mode.bits(),
        umask: Some(umask.bits()),
        uid: owner.uid,
        gid: owner.gid,
    }
}

pub fn to_file_attr(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: INodeNo(attributes.inode.0),
        size: attributes.size_bytes,
        blocks: attributes.allocated_bytes.div_ceil(512),
        atime: attributes.access_time.into(),
        mtime: attributes.modification_time.into(),
        ctime: attributes.change_time.into(),
        crtime: std::time::UNIX_EPOCH,
        kind: to_file_type(attributes.kind),
        perm: attributes.get_mode_bits(),
        nlink: attributes.link_count,
        uid: attributes.permissions().uid,
        gid: attributes.gid,
        rdev: attributes.device_number,
        blksize: if attributes.size_bytes == 0 {
            MAX_REQUEST_BYTES
        } else {
            READ_BLOCK_BYTES
        },
        flags: 0,
    }
}

pub fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Fifo => FileType::NamedPipe,
        FileKind::Socket => FileType::Socket,
        FileKind::CharacterDevice => FileType::CharDevice,
        FileKind::BlockDevice => FileType::BlockDevice,
    }
}

pub fn to_file_kind(file_type: FileType) -> FileKind {
    match file_type {
        FileType::RegularFile => FileKind::Regular,
        FileType::Directory => FileKind::Directory,
        FileType::Symlink => FileKind::Symlink,
        FileType::NamedPipe => FileKind::Fifo,
        FileType::Socket => FileKind::Socket,
        FileType::CharDevice => FileKind::CharacterDevice,
        FileType::BlockDevice => FileKind::BlockDevice,
    }
}

pub fn to_lock_mode(lock_type: LockType) -> LockMode {
    match lock_type {
        LockType::Read => LockMode::Shared,
        LockType::Write => LockMode::Exclusive,
        LockType::Unlock => LockMode::Unlocked,
    }
}

pub fn to_lock_type(mode: LockMode) -> LockType {
    match mode {
        LockMode::Shared => LockType::Read,
        LockMode::Exclusive => LockType::Write,
        LockMode::Unlocked => LockType::Unlock,
    }
}

/// Inode ids are never reused.
pub const GENERATION: Generation = Generation(0);
