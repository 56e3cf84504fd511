//! Reads the entries of a tar stream.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use percent_encoding::percent_decode;
use shinglefs_protocol::file::{FileKind, Timestamp};
use tokio::sync::mpsc::Sender;
use tokio::task::spawn_blocking;

use crate::acl::get_pax_keyword;
use crate::chunks::{Chunk, split_chunks};
use crate::create_channel;
use crate::entry::{
    BUFFERED_CHUNK_COUNT, CHUNK_BYTES, Content, EntryAttributes, FileContent, SourceEntry,
};
use crate::removals::parse_dumpdir;
use crate::tar_header::{GID, MODE, MODIFICATION_TIME, MemberType, UID};
use crate::tar_members::{DUMPDIR_KEYWORD, Member, MemberReader};

/// Linux has no other mode for a symbolic link, although the archives of other systems do.
const SYMLINK_MODE: u16 = 0o777;

/// An invalid entry yields an error and is skipped. An invalid archive also ends the stream.
/// If `is_incremental`, a directory with a list of its names loses all others.
pub fn read_archive(
    reader: impl Read + Send + 'static,
    is_incremental: bool,
) -> impl Stream<Item = Result<SourceEntry>> {
    let (sender, entries) = create_channel(BUFFERED_CHUNK_COUNT);
    spawn_blocking(move || {
        if let Err(error) = send_entries(reader, is_incremental, &sender) {
            // The message may quote bytes of the archive.
            let reason = format!("{error:#}").escape_debug().to_string();
            let _ = sender.blocking_send(Err(anyhow::anyhow!(
                "cannot read the source as an uncompressed tar archive: {reason}"
            )));
        }
    });
    entries
}

fn send_entries(
    reader: impl Read,
    is_incremental: bool,
    sender: &Sender<Result<SourceEntry>>,
) -> Result<()> {
    let mut reader = MemberReader::new(BufReader::with_capacity(CHUNK_BYTES as usize / 8, reader));
    while let Some(member) = reader.read_member()? {
        let (chunk_sender, chunks) = create_channel(BUFFERED_CHUNK_COUNT);
        let ranges = &member.stored_ranges;
        let content = FileContent {
            size_bytes: member.size_bytes,
            data_bytes: ranges.iter().map(|range| range.end - range.start).sum(),
            is_compared: true,
            chunks: chunks.boxed(),
        };
        if sender
            .blocking_send(describe_entry(&member, content, is_incremental))
            .is_err()
        {
            return Ok(());
        }
        for position in split_chunks(member.stored_ranges) {
            let chunk = Chunk::read_next(&mut reader, position)?;
            // The receiver is gone if the entry has failed.
            if chunk_sender.blocking_send(Ok(chunk)).is_err() {
                break;
            }
        }
    }
    Ok(())
}

fn describe_entry(
    member: &Member,
    file_content: FileContent,
    is_incremental: bool,
) -> Result<SourceEntry> {
    let name = match member
        .get_record("GNU.sparse.name")
        .or(member.get_record("path"))
    {
        Some(name) => name.to_vec(),
        None => member.header.get_name(),
    };
    let path =
        normalize_path(OsStr::from_bytes(&name).as_ref()).context("cannot import a member")?;
    let (content, attributes) = describe_content(member, &name, file_content, is_incremental)
        .and_then(|content| Ok((content, describe_attributes(member)?)))
        .unwrap_or_else(|error| (Content::Invalid(error), EntryAttributes::default()));
    Ok(SourceEntry {
        path,
        content,
        attributes,
        is_separated: is_incremental,
    })
}

fn describe_content(
    member: &Member,
    name: &[u8],
    file_content: FileContent,
    is_incremental: bool,
) -> Result<Content> {
    let header = &member.header;
    let create_device = |kind| -> Result<_> {
        let (major, minor) = header.get_device_numbers()?;
        Ok(Content::Node {
            kind,
            device_number: rustix::fs::makedev(major, minor).try_into()?,
        })
    };
    let get_target = || {
        (member.get_record("linkpath").cloned())
            .or_else(|| Some(Bytes::copy_from_slice(header.get_link_name())))
            .filter(|target| !target.is_empty())
            .context("the link has no target")
    };
    Ok(match header.get_type() {
        MemberType::DumpDirectory if is_incremental => {
            bail!("an incremental archive must have the pax format")
        }
        MemberType::Directory | MemberType::DumpDirectory => {
            let dumpdir = member
                .get_record(DUMPDIR_KEYWORD)
                .filter(|_| is_incremental);
            Content::Directory {
                kept_names: dumpdir.map(parse_dumpdir).transpose()?,
            }
        }
        // The v7 format has no type for a directory.
        MemberType::Regular if name.ends_with(b"/") => Content::Directory { kept_names: None },
        MemberType::Regular | MemberType::Sparse => Content::File(file_content),
        MemberType::Symlink => Content::Symlink {
            target: get_target()?,
        },
        MemberType::HardLink => Content::HardLink {
            target: normalize_path(OsStr::from_bytes(&get_target()?).as_ref())?,
        },
        MemberType::Fifo => Content::Node {
            kind: FileKind::Fifo,
            device_number: 0,
        },
        MemberType::CharacterDevice => create_device(FileKind::CharacterDevice)?,
        MemberType::BlockDevice => create_device(FileKind::BlockDevice)?,
        other => bail!("the entry type {other:?} is not supported"),
    })
}

fn describe_attributes(member: &Member) -> Result<EntryAttributes> {
    let header = &member.header;
    let get_id = |keyword, field| {
        let id = (member.get_number(keyword)?).map_or_else(|| header.get_number(field), Ok)?;
        // The kernel treats `u32::MAX` as no id, and refuses changes to an inode that has it.
        ensure!(
            id < u32::MAX.into(),
            "{keyword}={id} is not below {}",
            u32::MAX
        );
        Ok(id as u32)
    };
    let get_time = |keyword| {
        let value = member.get_record(keyword);
        value
            .map(|value| parse_time(&String::from_utf8_lossy(value)))
            .transpose()
    };
    let mut xattrs = BTreeMap::new();
    for (keyword, value) in &member.records {
        let (name, value) = if let Some(name) = keyword.strip_prefix(b"SCHILY.xattr.") {
            // bsdtar writes each attribute under both prefixes.
            if member
                .records
                .contains_key(&[b"LIBARCHIVE.xattr.", name].concat()[..])
            {
                continue;
            }
            (decode_gnu_name(name), value.clone())
        } else if let Some(name) = keyword.strip_prefix(b"LIBARCHIVE.xattr.") {
            let name = percent_decode(name).collect();
            let value = STANDARD_PAD_INDIFFERENT.decode(value);
            (
                name,
                value
                    .context("a LIBARCHIVE.xattr value is not base64")?
                    .into(),
            )
        } else {
            continue;
        };
        xattrs.insert(name, value);
    }
    let mut attributes = EntryAttributes {
        mode: header.get_number::<i64>(MODE)? as u16 & 0o7777,
        uid: get_id("uid", UID)?,
        gid: get_id("gid", GID)?,
        access_time: get_time("atime")?,
        modification_time: match get_time("mtime")? {
            Some(time) => time,
            None => Timestamp {
                seconds: header.get_number(MODIFICATION_TIME)?,
                nanoseconds: 0,
            },
        },
        xattrs: xattrs.into_iter().collect(),
        ..EntryAttributes::default()
    }
    .extract_acls(|kind| member.get_record(get_pax_keyword(kind)))?;
    if !matches!(
        header.get_type(),
        MemberType::Directory | MemberType::DumpDirectory
    ) {
        attributes.default_acl = None;
    }
    if header.get_type() == MemberType::Symlink {
        (attributes.mode, attributes.access_acl) = (SYMLINK_MODE, None);
    }
    Ok(attributes)
}

/// GNU tar encodes only `%` and `=` in an attribute's name, and Python's `tarfile` nothing.
fn decode_gnu_name(mut name: &[u8]) -> Bytes {
    Bytes::from_iter(std::iter::from_fn(|| {
        let byte;
        (byte, name) = match name {
            [b'%', b'2', b'5', rest @ ..] => (b'%', rest),
            [b'%', b'3', b'D', rest @ ..] => (b'=', rest),
            [byte, rest @ ..] => (*byte, rest),
            [] => return None,
        };
        Some(byte)
    }))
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
    // Python's `tarfile` writes small times with an exponent.
    if text.contains('e')
        && let Ok(seconds) = text.parse::<f64>()
    {
        return parse_time(&format!("{seconds:.9}"));
    }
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
        let actual = ["7", "1.05", "-1.25", "0.1234567899", "5e-05", "1.x"].map(|text| {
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
                Some((0, 50_000)),
                None
            ]
        );
    }
}
