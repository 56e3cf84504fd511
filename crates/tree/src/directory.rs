//! An open directory. It uses the mount's batches where they apply, and else one call for each entry.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rustix::fs::{
    AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat, StatxAttributes, StatxFlags, XattrFlags,
};
use rustix::io::Errno;
use shinglefs_protocol::batch::{
    BATCH_XATTR, EntryBatch, EntryChange, LIST_XATTR_PREFIX, ListedEntry, ListedPage,
    MAX_VALUE_BYTES, count_fitting_entries,
};
use shinglefs_protocol::file::{CLUSTER_XATTR, FileKind};
use shinglefs_protocol::{InodeId, codec};

const FUSE_SUPER_MAGIC: rustix::fs::FsWord = 0x6573_5546;
/// The token of an entry that no batch has listed.
pub const NO_TOKEN: u64 = u64::MAX;
const STREAM_PAGE_ENTRY_COUNT: usize = 1024;

pub struct Directory {
    pub descriptor: OwnedFd,
    /// For messages.
    pub path: PathBuf,
    pub inode: InodeId,
    pub device: u64,
    is_mount_root: bool,
    /// Whether the descriptor itself is on shinglefs. An overlay forwards attributes to only one of its layers.
    pub is_on_shinglefs: bool,
}

/// The position of a listing.
#[derive(Default)]
pub enum Cursor {
    #[default]
    Start,
    Cookie(u64),
    Stream(Box<Dir>),
    End,
}

/// Resolves to the inode of `descriptor`, also if that is a symbolic link or has no name.
pub fn get_descriptor_path(descriptor: impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_fd().as_raw_fd()).into()
}

pub fn get_file_id(status: &Stat) -> (u64, InodeId) {
    (status.st_dev, InodeId::from_number(status.st_ino))
}

pub fn describe_entry(name: Bytes, status: &Stat) -> ListedEntry {
    ListedEntry {
        name,
        inode: InodeId::from_number(status.st_ino),
        kind: match FileType::from_raw_mode(status.st_mode) {
            FileType::Directory => FileKind::Directory,
            FileType::Symlink => FileKind::Symlink,
            FileType::Fifo => FileKind::Fifo,
            FileType::Socket => FileKind::Socket,
            FileType::CharacterDevice => FileKind::CharacterDevice,
            FileType::BlockDevice => FileKind::BlockDevice,
            FileType::RegularFile | FileType::Unknown => FileKind::Regular,
        },
        link_count: status.st_nlink as u32,
        size_bytes: status.st_size as u64,
        allocated_bytes: status.st_blocks as u64 * 512,
        token: NO_TOKEN,
    }
}

/// A chroot can hide the mount, and with it the subtype of FUSE.
fn is_shinglefs(descriptor: &OwnedFd, device: u64) -> bool {
    let number = format!(
        "{}:{}",
        rustix::fs::major(device),
        rustix::fs::minor(device)
    );
    let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    match (table.lines()).find(|line| line.split(' ').nth(2) == Some(&number)) {
        Some(line) => line.contains(" - fuse.shinglefs "),
        None => {
            rustix::fs::fstatfs(descriptor).is_ok_and(|status| status.f_type == FUSE_SUPER_MAGIC)
                && rustix::fs::getxattr(
                    get_descriptor_path(descriptor),
                    CLUSTER_XATTR,
                    &mut [0_u8; 0],
                )
                .is_ok()
        }
    }
}

impl Directory {
    fn open_top(base: impl AsFd, name: &Path, flags: OFlags, path: PathBuf) -> io::Result<Self> {
        let mut directory = Self::open_at(base, name, flags, path)?;
        directory.is_on_shinglefs = is_shinglefs(&directory.descriptor, directory.device);
        Ok(directory)
    }

    fn open_at(base: impl AsFd, name: &Path, flags: OFlags, path: PathBuf) -> io::Result<Self> {
        let flags = flags | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let descriptor = rustix::fs::openat(base, name, flags, Mode::empty())?;
        // The number that the kernel has cached from a lookup differs from `st_ino`.
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        let status = rustix::fs::statx(&descriptor, "", flags, StatxFlags::BASIC_STATS)?;
        Ok(Self {
            descriptor,
            path,
            inode: InodeId::from_number(status.stx_ino),
            device: rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor),
            is_mount_root: status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
            is_on_shinglefs: false,
        })
    }

    /// Follows symbolic links. The result needs no read permission, and cannot be listed.
    pub fn locate(path: &Path) -> Result<Self> {
        let name = if path == Path::new("") {
            Path::new(".")
        } else {
            path
        };
        Self::open_top(CWD, name, OFlags::PATH, path.into())
            .with_context(|| format!("cannot open {name:?}"))
    }

    /// Returns the located parent of `path`, and its last component.
    pub fn locate_parent(path: &Path) -> Result<(Self, Bytes)> {
        let text = path.as_os_str().as_bytes();
        let last_component = text
            .rsplit(|&byte| byte == b'/')
            .find(|name| !name.is_empty());
        let name = path
            .file_name()
            .map(OsStr::as_bytes)
            .filter(|&name| Some(name) == last_component);
        let name = name.with_context(|| format!("{path:?} does not end in a name"))?;
        Ok((
            Self::locate(path.parent().unwrap_or(path))?,
            Bytes::copy_from_slice(name),
        ))
    }

    pub fn locate_ancestor(&self) -> io::Result<Self> {
        Self::open_top(
            &self.descriptor,
            "..".as_ref(),
            OFlags::PATH,
            self.path.join(".."),
        )
    }

    /// Follows symbolic links.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_top(CWD, path, OFlags::RDONLY, path.into())
            .with_context(|| format!("cannot open {path:?}"))
    }

    pub fn open_child(&self, name: &[u8]) -> Result<Self> {
        let (relative_path, path) = (OsStr::from_bytes(name).as_ref(), self.get_path(name));
        let child = Self::open_at(&self.descriptor, relative_path, OFlags::NOFOLLOW, path)?;
        ensure!(!child.is_mount_root, "it is a mount point");
        Ok(Self {
            is_on_shinglefs: self.is_on_shinglefs,
            ..child
        })
    }

    pub fn get_id(&self) -> (u64, InodeId) {
        (self.device, self.inode)
    }

    /// Returns the device and inode of `entry` if it is one of several links. It blocks. The files of an overlay
    /// can have other devices than their directory, and equal inode numbers.
    pub fn find_link_id(&self, entry: &ListedEntry) -> Option<(u64, InodeId)> {
        if entry.kind == FileKind::Directory || entry.link_count <= 1 {
            return None;
        } else if entry.token != NO_TOKEN {
            return Some((self.device, entry.inode));
        }
        (self.find_status(&entry.name).ok()?).map(|status| get_file_id(&status))
    }

    pub fn get_path(&self, name: &[u8]) -> PathBuf {
        self.path.join(OsStr::from_bytes(name))
    }

    pub fn find_status(&self, name: &[u8]) -> io::Result<Option<Stat>> {
        match rustix::fs::statat(&self.descriptor, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Fails with `EOPNOTSUPP` unless this directory is on shinglefs.
    pub fn check_batch_support(&self) -> rustix::io::Result<()> {
        self.is_on_shinglefs.then_some(()).ok_or(Errno::OPNOTSUPP)
    }

    fn request_page(&self, cookie: u64) -> io::Result<ListedPage> {
        self.check_batch_support()?;
        let (name, mut value) = (
            format!("{LIST_XATTR_PREFIX}{cookie}"),
            vec![0; MAX_VALUE_BYTES],
        );
        let length_bytes = rustix::fs::fgetxattr(&self.descriptor, name, &mut value[..])?;
        codec::decode(&value[..length_bytes]).map_err(io::Error::other)
    }

    /// Returns at least `min_count` further entries, or all, and advances `cursor`.
    pub fn list_entries(
        &self,
        cursor: &mut Cursor,
        min_count: usize,
    ) -> io::Result<Vec<ListedEntry>> {
        let mut entries = Vec::new();
        while entries.len() < min_count && !matches!(cursor, Cursor::End) {
            entries.extend(self.list_page(cursor)?);
        }
        Ok(entries)
    }

    fn list_page(&self, cursor: &mut Cursor) -> io::Result<Vec<ListedEntry>> {
        let page = match std::mem::replace(cursor, Cursor::End) {
            Cursor::Start => match self.request_page(0) {
                Ok(page) => page,
                Err(_) => {
                    return self
                        .read_stream(Dir::new(self.descriptor.try_clone()?)?.into(), cursor);
                }
            },
            Cursor::Cookie(cookie) => self.request_page(cookie)?,
            Cursor::Stream(stream) => return self.read_stream(stream, cursor),
            Cursor::End => return Ok(Vec::new()),
        };
        *cursor = page.next_cookie.map_or(Cursor::End, Cursor::Cookie);
        Ok(page.entries)
    }

    fn read_stream(
        &self,
        mut stream: Box<Dir>,
        cursor: &mut Cursor,
    ) -> io::Result<Vec<ListedEntry>> {
        let mut entries = Vec::new();
        while let Some(entry) = stream.read().transpose()? {
            let name = entry.file_name().to_bytes();
            if !matches!(name, b"." | b"..")
                && let Some(status) = self.find_status(name)?
            {
                entries.push(describe_entry(Bytes::copy_from_slice(name), &status));
            }
            if entries.len() == STREAM_PAGE_ENTRY_COUNT {
                *cursor = Cursor::Stream(stream);
                break;
            }
        }
        Ok(entries)
    }

    /// Returns whether all `changes` are applied. If not, any of them may be.
    pub fn try_batch(&self, changes: &[(Bytes, EntryChange)]) -> bool {
        self.apply_batch(changes).is_ok()
    }

    /// Does the same, and returns the error of one change.
    pub fn apply_batch(&self, mut changes: &[(Bytes, EntryChange)]) -> rustix::io::Result<()> {
        self.check_batch_support()?;
        while !changes.is_empty() {
            let count = count_fitting_entries(changes.iter().map(|change| &change.0));
            let batch = EntryBatch {
                directory: self.inode,
                changes: changes[..count].to_vec(),
            };
            let value = codec::encode(&batch);
            rustix::fs::fsetxattr(&self.descriptor, BATCH_XATTR, &value, XattrFlags::empty())?;
            changes = &changes[count..];
        }
        Ok(())
    }
}
