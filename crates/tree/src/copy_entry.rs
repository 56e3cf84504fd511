//! Copies one entry that is not a directory. Every function blocks.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Once;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, SeekFrom, Stat};
use rustix::io::Errno;
use shinglefs_protocol::batch::{EntryChange, TOKEN_XATTR};
use shinglefs_protocol::{InodeId, codec};
use twox_hash::XxHash3_64;

use crate::attributes::{InodeAttributes, has_same_version};
use crate::directory::{Directory, get_descriptor_path};

pub type LinkSources = Mutex<HashMap<u64, (u64, u64)>>;

const CHUNK_BYTES: u64 = 1 << 20;

fn open_entry(directory: &Directory, name: &[u8], flags: OFlags) -> rustix::io::Result<OwnedFd> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    rustix::fs::openat(&directory.descriptor, name, flags, Mode::empty())
}

/// Calls `create_entry` with `name`. If that exists, it replaces it through a temporary name, which a
/// repeated copy finds again.
fn create_or_replace(
    directory: &Directory,
    name: &[u8],
    create_entry: impl Fn(&[u8]) -> rustix::io::Result<()>,
) -> Result<()> {
    match create_entry(name) {
        Err(Errno::EXIST) => {}
        result => return Ok(result?),
    }
    let (parent, temporary_name) = (
        &directory.descriptor,
        format!(".shinglefs-copy-{:016x}", XxHash3_64::oneshot(name)),
    );
    let remove_temporary = || rustix::fs::unlinkat(parent, &temporary_name, AtFlags::empty());
    let _ = remove_temporary();
    create_entry(temporary_name.as_bytes())?;
    let result = rustix::fs::renameat(parent, &temporary_name, parent, name);
    Ok(result.inspect_err(|_| _ = remove_temporary())?)
}

/// Makes `name` a link to the inode of `descriptor`, unless it is one.
pub fn link_inode(descriptor: &OwnedFd, directory: &Directory, name: &[u8]) -> Result<()> {
    let inode = rustix::fs::fstat(descriptor)?.st_ino;
    if directory
        .find_status(name)?
        .is_some_and(|existing| existing.st_ino == inode)
    {
        return Ok(());
    }
    let path = get_descriptor_path(descriptor);
    create_or_replace(directory, name, |name| {
        rustix::fs::linkat(
            CWD,
            &path,
            &directory.descriptor,
            name,
            AtFlags::SYMLINK_FOLLOW,
        )
    })
}

/// Keeps holes.
fn copy_content(input: &File, output: &File, status: &Stat) -> Result<()> {
    let size_bytes = status.st_size as u64;
    let is_sparse = status.st_blocks * 512 < status.st_size;
    let (mut buffer, mut offset) = (vec![0; size_bytes.min(CHUNK_BYTES) as usize], 0);
    while offset < size_bytes {
        let mut end_offset = size_bytes;
        if is_sparse {
            offset = match rustix::fs::seek(input, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => return Ok(output.set_len(size_bytes)?),
                result => result?,
            };
            end_offset = end_offset.min(rustix::fs::seek(input, SeekFrom::Hole(offset))?);
        }
        while offset < end_offset {
            let chunk = &mut buffer[..(end_offset - offset).min(CHUNK_BYTES) as usize];
            input.read_exact_at(chunk, offset)?;
            output.write_all_at(chunk, offset)?;
            offset += chunk.len() as u64;
        }
    }
    Ok(())
}

/// Returns whether the entry of `destination`, if any, is equal, and then updates its attributes. Its other
/// links must be those of the source, or they would change too. `link_sources` has the device and inode of the
/// source that each existing inode with several links stands for.
pub fn update_existing(
    link_sources: &LinkSources,
    source: &Directory,
    destination: &Directory,
    name: &[u8],
) -> Result<Option<bool>> {
    let existing = match open_entry(destination, name, OFlags::PATH) {
        Err(Errno::NOENT) => return Ok(None),
        result => result?,
    };
    let (input, status) = (
        open_entry(source, name, OFlags::PATH)?,
        rustix::fs::fstat(&existing)?,
    );
    let attributes = InodeAttributes::read(&input)?;
    let read_target = |link: &OwnedFd| rustix::fs::readlinkat(link, "", []).ok();
    let is_equal = has_same_version(&attributes.status, &status)
        && status.st_nlink <= attributes.status.st_nlink
        && read_target(&input) == read_target(&existing)
        && (status.st_nlink == 1 || {
            let source_id = (attributes.status.st_dev, attributes.status.st_ino);
            *link_sources
                .lock()
                .entry(status.st_ino)
                .or_insert(source_id)
                == source_id
        });
    if is_equal {
        attributes.apply(&existing)?;
    }
    Ok(Some(is_equal))
}

/// Clones one regular file. If the mount serves no batch for this process, it returns [`copy_file`].
pub fn clone_file(
    source: &Directory,
    destination: &Directory,
    name: &[u8],
) -> Result<Option<OwnedFd>> {
    static WARNING: Once = Once::new();
    match request_clone(source, destination, name) {
        Err(error) if error.downcast_ref() == Some(&Errno::OPNOTSUPP) => {
            WARNING.call_once(|| {
                let path = source.get_path(name);
                tracing::warn!(
                    "{path:?} and perhaps further files are copied and share no bytes, because the mount \
                     refuses the batch; see \"Special attributes\" in docs/reference/security.md"
                );
            });
            copy_file(source, destination, name).map(Some)
        }
        result => result.map(|()| None),
    }
}

fn request_clone(source: &Directory, destination: &Directory, name: &[u8]) -> Result<()> {
    let input = open_entry(source, name, OFlags::RDONLY | OFlags::NONBLOCK)?;
    let mut value = [0; 16];
    let length_bytes = rustix::fs::fgetxattr(&input, TOKEN_XATTR, &mut value)?;
    let change = EntryChange::Copy {
        source: InodeId::from_number(rustix::fs::fstat(&input)?.st_ino),
        token: codec::decode(&value[..length_bytes])?,
        is_clone: true,
    };
    create_or_replace(destination, name, |name| {
        destination.apply_batch(&[(Bytes::copy_from_slice(name), change)])
    })
}

/// Returns a complete and durable copy without a name.
pub fn copy_file(source: &Directory, destination: &Directory, name: &[u8]) -> Result<OwnedFd> {
    let input = File::from(open_entry(source, name, OFlags::RDONLY | OFlags::NONBLOCK)?);
    let attributes = InodeAttributes::read(&input)?;
    let is_regular = FileType::from_raw_mode(attributes.status.st_mode).is_file();
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    ensure!(is_regular, "the source has changed during the copy");
    let output = File::from(rustix::fs::openat(
        &destination.descriptor,
        ".",
        flags,
        attributes.get_initial_mode(),
    )?);
    copy_content(&input, &output, &attributes.status)?;
    let is_unchanged = has_same_version(&attributes.status, &rustix::fs::fstat(&input)?);
    ensure!(is_unchanged, "the source has changed during the copy");
    attributes.apply(&output)?;
    output.sync_all()?;
    Ok(output.into())
}

/// Copies a symbolic link or a special file. It gets its time last, so a repeated copy completes it.
pub fn copy_node(source: &Directory, destination: &Directory, name: &[u8]) -> Result<()> {
    let input = open_entry(source, name, OFlags::PATH)?;
    let attributes = InodeAttributes::read(&input)?;
    let (parent, status) = (&destination.descriptor, &attributes.status);
    create_or_replace(destination, name, |name| {
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Symlink => {
                rustix::fs::symlinkat(rustix::fs::readlinkat(&input, "", [])?, parent, name)
            }
            FileType::RegularFile | FileType::Directory => Err(Errno::STALE),
            kind => rustix::fs::mknodat(parent, name, kind, Mode::empty(), status.st_rdev),
        }
    })?;
    attributes.apply(open_entry(destination, name, OFlags::PATH)?)
}
