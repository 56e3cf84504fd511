//! Reads the entries of a local directory tree.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, seek};
use rustix::io::Errno;
use shinglefs_protocol::file::FileKind;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::chunks::{Chunk, split_chunks};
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
                // The source can give the number of a deleted inode to a new one.
                let generation = metadata.created().or_else(|_| metadata.modified()).ok();
                let target = link_targets
                    .entry((metadata.dev(), metadata.ino(), generation))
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
        _ => Content::File(read_content(path.to_owned(), metadata.clone())?),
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
            is_separated: false,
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

fn open_file(path: &Path) -> io::Result<fs::File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Seeks only in a file whose blocks lack at least one chunk.
fn list_source_ranges(path: &Path, metadata: &Metadata) -> io::Result<Vec<Range<u64>>> {
    let size_bytes = metadata.len();
    if metadata.blocks() * 512 + CHUNK_BYTES > size_bytes {
        return Ok(Vec::from_iter(std::iter::once(0..size_bytes)));
    }
    let (file, mut ranges, mut end_offset) = (open_file(path)?, Vec::new(), 0);
    while end_offset < size_bytes {
        let start_offset = match seek(&file, SeekFrom::Data(end_offset)) {
            Err(Errno::NXIO) => break,
            result => result?.min(size_bytes),
        };
        end_offset = seek(&file, SeekFrom::Hole(start_offset))?.min(size_bytes);
        ranges.push(start_offset..end_offset);
    }
    check_version(&file, metadata).map(|()| ranges)
}

fn read_content(path: PathBuf, metadata: Metadata) -> io::Result<FileContent> {
    let (size_bytes, ranges) = (metadata.len(), list_source_ranges(&path, &metadata)?);
    let data_bytes = ranges.iter().map(|range| range.end - range.start).sum();
    let reads = stream::iter(split_chunks(ranges)).map(move |position| {
        let (path, metadata) = (path.clone(), metadata.clone());
        spawn_blocking(move || read_chunk(&path, &metadata, position))
    });
    Ok(FileContent {
        size_bytes,
        data_bytes,
        is_compared: false,
        chunks: reads
            .buffered(BUFFERED_CHUNK_COUNT)
            .map(|result| result?)
            .boxed(),
    })
}

/// Opens `path` for each chunk, so that the thousands of files in progress hold no descriptors.
fn read_chunk(path: &Path, expected: &Metadata, position: (u64, usize)) -> io::Result<Chunk> {
    let mut file = open_file(path)?;
    seek(&file, SeekFrom::Start(position.0))?;
    let chunk = Chunk::read_next(&mut file, position);
    check_version(&file, expected).and(chunk)
}

fn check_version(file: &fs::File, expected: &Metadata) -> io::Result<()> {
    let get_version =
        |metadata: &Metadata| (metadata.ino(), metadata.len(), metadata.modified().ok());
    if get_version(&file.metadata()?) != get_version(expected) {
        return Err(io::Error::other("the source has changed during the import"));
    }
    Ok(())
}
