//! Reads the entries of a local directory tree.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rustix::fs::{FileType, Mode, OFlags};
use shinglefs_protocol::file::FileKind;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::entry::{
    BUFFERED_CHUNK_COUNT, CHUNK_BYTES, Content, EntryAttributes, FileContent, SourceEntry,
};
use crate::{SOURCE_QUEUE_LENGTH, create_channel};

/// Lists `root` in the order of names, without following the symbolic links below it.
pub fn read_directory(root: PathBuf) -> impl Stream<Item = Result<SourceEntry>> {
    let (sender, entries) = create_channel(SOURCE_QUEUE_LENGTH);
    let mut walk = WalkDir::new(&root).sort_by_file_name().into_iter();
    spawn_blocking(move || walk.all(|entry| sender.blocking_send(entry).is_ok()));
    let mut link_targets = HashMap::<_, PathBuf>::new();
    let descriptions = entries.map(move |entry| {
        let root = root.clone();
        spawn_blocking(move || {
            let path = entry?.into_path();
            describe_entry(&root, &path).with_context(|| format!("cannot read {path:?}"))
        })
    });
    (descriptions.buffered(SOURCE_QUEUE_LENGTH))
        .map(|result| result?)
        .map_ok(move |(mut entry, metadata)| {
            if !metadata.is_dir() && metadata.nlink() > 1 {
                let target = link_targets
                    .entry((metadata.dev(), metadata.ino()))
                    .or_insert_with(|| entry.path.clone());
                if *target != entry.path {
                    entry.content = Content::HardLink {
                        target: target.clone(),
                    };
                }
            }
            entry
        })
}

/// Ignores the entries that it cannot read.
pub fn sum_file_sizes(root: &Path) -> u64 {
    let entries = WalkDir::new(root).into_iter().flatten();
    entries
        .flat_map(|entry| entry.metadata())
        .filter(Metadata::is_file)
        .map(|metadata| metadata.len())
        .sum()
}

fn describe_entry(root: &Path, path: &Path) -> Result<(SourceEntry, Metadata)> {
    // The trailing slash follows a symbolic link to the root, also for its extended attributes.
    let path = if path == root { &root.join("") } else { path };
    let metadata = path.symlink_metadata()?;
    let create_node = |kind| Content::Node {
        kind,
        device_number: metadata.rdev() as u32,
    };
    let content = match FileType::from_raw_mode(metadata.mode()) {
        FileType::Directory => Content::Directory { kept_names: None },
        FileType::Symlink => Content::Symlink {
            target: path.read_link()?.into_os_string().into_vec().into(),
        },
        FileType::Fifo => create_node(FileKind::Fifo),
        FileType::Socket => create_node(FileKind::Socket),
        FileType::CharacterDevice => create_node(FileKind::CharacterDevice),
        FileType::BlockDevice => create_node(FileKind::BlockDevice),
        _ => Content::File(read_content(path.to_owned(), metadata.clone())),
    };
    let attributes = EntryAttributes {
        mode: metadata.mode() as u16 & 0o7777,
        uid: metadata.uid(),
        gid: metadata.gid(),
        access_time: Some(metadata.accessed()?.into()),
        modification_time: metadata.modified()?.into(),
        xattrs: read_xattrs(path)?,
        ..EntryAttributes::default()
    }
    .extract_acls(|_| None)?;
    let path = path.strip_prefix(root)?.to_owned();
    Ok((
        SourceEntry {
            path,
            content,
            attributes,
        },
        metadata,
    ))
}

fn read_xattrs(path: &Path) -> io::Result<Vec<(Bytes, Bytes)>> {
    let names = match xattr::list(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(Vec::new()),
        result => result?,
    };
    let mut xattrs = Vec::new();
    for name in names {
        xattrs.extend(xattr::get(path, &name)?.map(|value| (name.into_vec().into(), value.into())));
    }
    Ok(xattrs)
}

fn read_content(path: PathBuf, metadata: Metadata) -> FileContent {
    let size_bytes = metadata.len();
    let reads = stream::iter((0..size_bytes).step_by(CHUNK_BYTES as usize)).map(move |offset| {
        let (path, metadata) = (path.clone(), metadata.clone());
        spawn_blocking(move || read_chunk(&path, &metadata, offset))
    });
    FileContent {
        size_bytes,
        is_compared: false,
        chunks: reads
            .buffered(BUFFERED_CHUNK_COUNT)
            .map(|result| result?)
            .boxed(),
    }
}

/// Opens `path` for each chunk, so that the thousands of files in progress hold no descriptors.
fn read_chunk(path: &Path, expected: &Metadata, offset: u64) -> io::Result<Bytes> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut file = fs::File::from(rustix::fs::open(path, flags, Mode::empty())?);
    io::Seek::seek(&mut file, io::SeekFrom::Start(offset))?;
    let chunk = crate::read_next_chunk(&mut file, expected.len() - offset);
    let get_version =
        |metadata: &Metadata| (metadata.ino(), metadata.len(), metadata.modified().ok());
    if get_version(&file.metadata()?) != get_version(expected) {
        return Err(io::Error::other("the source has changed during the import"));
    }
    chunk
}
