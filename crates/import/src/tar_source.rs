//! Reads the entries of a tar stream.

use std::io::{self, BufReader, Read};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use shinglefs_protocol::file::{FileKind, Timestamp};
use tar::{Archive, Entry, EntryType};
use tokio::sync::mpsc::Sender;
use tokio::task::spawn_blocking;

use crate::entry::{
    BUFFERED_CHUNK_COUNT, CHUNK_BYTES, Content, EntryAttributes, FileContent, SourceEntry,
};
use crate::{create_channel, read_next_chunk};

/// An invalid entry yields an error and is skipped. An invalid archive also ends the stream.
pub fn read_archive(reader: impl Read + Send + 'static) -> impl Stream<Item = Result<SourceEntry>> {
    let (sender, entries) = create_channel(BUFFERED_CHUNK_COUNT);
    spawn_blocking(move || {
        if let Err(error) = send_entries(reader, &sender) {
            // The message may quote bytes of the archive.
            let reason = format!("{error:#}").escape_debug().to_string();
            let _ = sender.blocking_send(Err(anyhow::anyhow!(
                "cannot read the source as an uncompressed tar archive: {reason}"
            )));
        }
    });
    entries
}

fn send_entries(reader: impl Read, sender: &Sender<Result<SourceEntry>>) -> Result<()> {
    let mut archive = Archive::new(BufReader::with_capacity(CHUNK_BYTES as usize / 8, reader));
    for entry in archive.entries()? {
        let mut entry = entry?;
        if entry.header().entry_type().is_pax_global_extensions() {
            continue;
        }
        let ((chunk_sender, chunks), size_bytes) =
            (create_channel(BUFFERED_CHUNK_COUNT), entry.size());
        let path = entry.path()?.into_owned();
        let result = describe_entry(
            &mut entry,
            FileContent {
                size_bytes,
                chunks: chunks.boxed(),
            },
        );
        if sender
            .blocking_send(result.with_context(|| format!("cannot import {path:?}")))
            .is_err()
        {
            return Ok(());
        }
        for offset in (0..size_bytes).step_by(CHUNK_BYTES as usize) {
            // The receiver is gone if the entry is skipped.
            let _ =
                chunk_sender.blocking_send(Ok(read_next_chunk(&mut entry, size_bytes - offset)?));
        }
    }
    // The iterator has consumed the first of the two blocks of zeros that end an archive.
    let mut reader = archive.into_inner();
    ensure!(
        !io::BufRead::fill_buf(&mut reader)?.is_empty(),
        "it is truncated"
    );
    for byte in reader.bytes() {
        ensure!(byte? == 0, "data follows its end");
    }
    Ok(())
}

fn describe_entry(entry: &mut Entry<impl Read>, file_content: FileContent) -> Result<SourceEntry> {
    let header = entry.header();
    let create_device = |kind| -> Result<_> {
        let (major, minor) = (
            header.device_major()?.unwrap_or(0),
            header.device_minor()?.unwrap_or(0),
        );
        Ok(Content::Node {
            kind,
            device_number: rustix::fs::makedev(major, minor).try_into()?,
        })
    };
    let content = match header.entry_type() {
        EntryType::Directory => Content::Directory,
        EntryType::Regular if entry.path_bytes().ends_with(b"/") => Content::Directory,
        EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
            Content::File(file_content)
        }
        EntryType::Symlink => Content::Symlink {
            target: entry
                .link_name_bytes()
                .context("the link has no target")?
                .into_owned()
                .into(),
        },
        EntryType::Link => Content::HardLink {
            target: normalize_path(&entry.link_name()?.context("the link has no target")?)?,
        },
        EntryType::Fifo => Content::Node {
            kind: FileKind::Fifo,
            device_number: 0,
        },
        EntryType::Char => create_device(FileKind::CharacterDevice)?,
        EntryType::Block => create_device(FileKind::BlockDevice)?,
        other => bail!("the entry type {other:?} is not supported"),
    };
    let mut attributes = EntryAttributes {
        mode: header.mode()? as u16 & 0o7777,
        uid: header
            .uid()?
            .try_into()
            .context("the uid exceeds 32 bits")?,
        gid: header
            .gid()?
            .try_into()
            .context("the gid exceeds 32 bits")?,
        access_time: None,
        modification_time: Timestamp {
            seconds: header.mtime()? as i64,
            nanoseconds: 0,
        },
        xattrs: Vec::new(),
    };
    for extension in entry.pax_extensions()?.into_iter().flatten() {
        let extension = extension?;
        match extension.key_bytes() {
            b"mtime" => attributes.modification_time = parse_time(extension.value()?)?,
            b"atime" => attributes.access_time = Some(parse_time(extension.value()?)?),
            key if key.starts_with(b"GNU.sparse.") => {
                bail!("a sparse file needs `tar --format=gnu`")
            }
            key => attributes
                .xattrs
                .extend(key.strip_prefix(b"SCHILY.xattr.").map(|name| {
                    (
                        Bytes::copy_from_slice(name),
                        Bytes::copy_from_slice(extension.value_bytes()),
                    )
                })),
        }
    }
    Ok(SourceEntry {
        path: normalize_path(&entry.path()?)?,
        content,
        attributes,
    })
}

/// Makes `path` relative, and refuses one that could leave its base directory.
pub fn normalize_path(path: &Path) -> Result<PathBuf> {
    ensure!(
        path.components()
            .all(|component| component != Component::ParentDir),
        "{path:?} contains `..`"
    );
    Ok(path
        .components()
        .filter(|component| matches!(component, Component::Normal(_)))
        .collect())
}

/// Parses decimal seconds since the epoch.
fn parse_time(text: &str) -> Result<Timestamp> {
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let (seconds, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let parts = seconds
        .parse()
        .ok()
        .zip(format!("{fraction:0<9.9}").parse().ok());
    let time = parts.and_then(
        |(seconds, nanoseconds)| match Duration::new(seconds, nanoseconds) {
            duration if text.starts_with('-') => UNIX_EPOCH.checked_sub(duration),
            duration => UNIX_EPOCH.checked_add(duration),
        },
    );
    Ok(time
        .with_context(|| format!("{text:?} is not a time in seconds"))?
        .into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_keeps_its_sign_and_nine_decimals() {
        let actual = ["7", "1.05", "-1.25", "0.1234567899", "1.x"].map(|text| {
            parse_time(text)
                .ok()
                .map(|time| (time.seconds, time.nanoseconds))
        });
        assert_eq!(
            actual,
            [
                Some((7, 0)),
                Some((1, 50_000_000)),
                Some((-2, 750_000_000)),
                Some((0, 123_456_789)),
                None
            ]
        );
    }
}
