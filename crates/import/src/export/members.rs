//! Encodes an entry as members of a pax archive, with the records that GNU tar reads.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use shinglefs_client::{Access, Client, File};
use shinglefs_protocol::acl::AclKind;
use shinglefs_protocol::file::{Attributes, FileKind, Timestamp};
use shinglefs_protocol::{Error, FileError};
use tar::{EntryType, Header};

use super::{ExportSummary, PendingEntry};
use crate::acl::{format_text, get_pax_keyword};
use crate::chunks::{list_data_ranges, split_chunks};
use crate::entry::EntryAttributes;
use crate::tar_header::BLOCK_BYTES;
use crate::tar_members::{DUMPDIR_KEYWORD, EXPORT_EXTENSION_NAME};

/// The largest values of the header's octal fields. A pax record replaces a larger one.
const MAX_HEADER_ID: u32 = 0o7777777;
const MAX_HEADER_NUMBER: u64 = 0o77777777777;

pub(super) fn skip_deleted<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::File(FileError::StaleInode)) => Ok(None),
        result => result.map(Some),
    }
}

/// Lists the names that an incremental restore keeps in a directory: `D` marks a subdirectory.
pub(super) fn encode_dumpdir(listing: &[(Bytes, Attributes)]) -> Vec<u8> {
    let mut dumpdir = Vec::new();
    for (name, attributes) in listing {
        dumpdir.push(match attributes.kind {
            FileKind::Socket => continue,
            FileKind::Directory => b'D',
            _ => b'Y',
        });
        dumpdir.extend(name.iter().chain(&[0]));
    }
    dumpdir.push(0);
    dumpdir
}

fn format_time(time: Timestamp) -> String {
    let nanoseconds = time.to_nanoseconds();
    let (sign, magnitude) = (
        if nanoseconds < 0 { "-" } else { "" },
        nanoseconds.unsigned_abs(),
    );
    format!(
        "{sign}{}.{:09}",
        magnitude / 1_000_000_000,
        magnitude % 1_000_000_000
    )
}

fn format_name(path: &Path) -> Vec<u8> {
    [b"./", path.as_os_str().as_bytes()].concat()
}

fn write_padding(output: &mut impl Write, length_bytes: u64) -> io::Result<()> {
    write_zeros(
        output,
        length_bytes.next_multiple_of(BLOCK_BYTES) - length_bytes,
    )
}

fn write_zeros(output: &mut impl Write, length_bytes: u64) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(length_bytes), output).map(drop)
}

/// `tar::Builder` writes only keywords that are UTF-8, which the names of attributes need not be.
#[derive(Default)]
struct PaxRecords(Vec<u8>);

impl PaxRecords {
    fn add_record(&mut self, keyword: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let text = [b" ", keyword.as_ref(), b"=", value.as_ref(), b"\n"].concat();
        let length_bytes = text.len()
            + (text.len() + text.len().to_string().len())
                .to_string()
                .len();
        self.0.extend(length_bytes.to_string().bytes().chain(text));
    }

    /// Stores `text` in `field`, and in a record if it does not fit.
    fn set_text(&mut self, keyword: &str, field: &mut [u8], text: &[u8]) {
        let length_bytes = text.len().min(field.len());
        field[..length_bytes].copy_from_slice(&text[..length_bytes]);
        if length_bytes < text.len() {
            self.add_record(keyword, text);
        }
    }

    fn add_attributes(&mut self, attributes: &EntryAttributes) {
        for (name, value) in &attributes.xattrs {
            let mut keyword = b"SCHILY.xattr.".to_vec();
            for &byte in name {
                match byte {
                    b'%' | b'=' => keyword.extend(format!("%{byte:02X}").bytes()),
                    _ => keyword.push(byte),
                }
            }
            self.add_record(keyword, value);
        }
        for (kind, acl) in AclKind::ALL
            .into_iter()
            .zip([&attributes.access_acl, &attributes.default_acl])
        {
            if let Some(acl) = acl {
                self.add_record(get_pax_keyword(kind), format_text(acl));
            }
        }
    }
}

struct Content {
    file: File,
    size_bytes: u64,
    data_ranges: Vec<Range<u64>>,
    first_chunk: Option<Vec<Bytes>>,
}

pub(super) struct Member {
    entry: PendingEntry,
    attributes: EntryAttributes,
    symlink_target: Bytes,
    content: Option<Content>,
}

impl Member {
    pub async fn open(client: &Client, mut entry: PendingEntry) -> Result<Self, Error> {
        let (inode, mut symlink_target, mut content) = (entry.attributes.inode, Bytes::new(), None);
        match entry.attributes.kind {
            _ if entry.is_unchanged => {}
            FileKind::Symlink => symlink_target = client.read_symlink(inode).await?,
            FileKind::Regular => {
                let file = client.open_file(inode, Access::ReadOnly).await?;
                entry.attributes = file.get_cached_attributes();
                let size_bytes = entry.attributes.size_bytes;
                let (mut data_ranges, mut first_chunk) = (list_data_ranges(&file).await?, None);
                // The file may have grown since.
                data_ranges.retain_mut(|range| {
                    range.end = range.end.min(size_bytes);
                    !range.is_empty()
                });
                let chunk = split_chunks(data_ranges.iter().cloned()).next();
                if let Some((offset, length_bytes)) = chunk {
                    first_chunk = Some(file.read(offset, length_bytes).await?);
                }
                content = Some(Content {
                    file,
                    size_bytes,
                    data_ranges,
                    first_chunk,
                });
            }
            _ => {}
        }
        let attributes = match EntryAttributes::read_inode(client, entry.attributes).await {
            // Its listed entries may have moved, and are still stored below it. Its ACL is unknown.
            Err(Error::File(FileError::StaleInode))
                if entry.attributes.kind == FileKind::Directory =>
            {
                EntryAttributes {
                    mode: entry.attributes.get_mode_bits() & 0o700,
                    uid: entry.attributes.uid,
                    gid: entry.attributes.gid,
                    modification_time: entry.attributes.modification_time,
                    ..EntryAttributes::default()
                }
            }
            result => result?,
        };
        Ok(Self {
            entry,
            attributes,
            symlink_target,
            content,
        })
    }

    fn write_header(
        &self,
        output: &mut impl Write,
        (entry_type, name, target): (EntryType, &[u8], &[u8]),
        stored_bytes: u64,
        mut records: PaxRecords,
    ) -> io::Result<()> {
        let (mut header, attributes) = (Header::new_ustar(), &self.attributes);
        records.set_text("path", &mut header.as_old_mut().name, name);
        records.set_text("linkpath", &mut header.as_old_mut().linkname, target);
        records.add_record("mtime", format_time(attributes.modification_time));
        let [uid, gid, size_bytes] = [
            ("uid", attributes.uid.into(), MAX_HEADER_ID.into()),
            ("gid", attributes.gid.into(), MAX_HEADER_ID.into()),
            ("size", stored_bytes, MAX_HEADER_NUMBER),
        ]
        .map(|(keyword, value, max_value): (_, u64, u64)| {
            if value > max_value {
                records.add_record(keyword, value.to_string());
            }
            value.min(max_value)
        });
        header.set_entry_type(entry_type);
        header.set_mode(attributes.mode.into());
        header.set_uid(uid);
        header.set_gid(gid);
        header.set_size(size_bytes);
        header.set_mtime(
            attributes
                .modification_time
                .seconds
                .clamp(0, MAX_HEADER_NUMBER as i64) as u64,
        );
        let device = self.entry.attributes.device_number.into();
        header.set_device_major(rustix::fs::major(device))?;
        header.set_device_minor(rustix::fs::minor(device))?;
        header.set_cksum();
        let mut extension = Header::new_ustar();
        extension.set_entry_type(EntryType::XHeader);
        extension.set_path(EXPORT_EXTENSION_NAME)?;
        extension.set_size(records.0.len() as u64);
        extension.set_cksum();
        output.write_all(&[extension.as_bytes(), &records.0[..]].concat())?;
        write_padding(output, records.0.len() as u64)?;
        output.write_all(header.as_bytes())
    }

    /// A file with holes uses version 1.0 of GNU's sparse format. Returns the bytes of its data.
    async fn write_file(
        &self,
        output: &mut impl Write,
        content: &mut Content,
        mut records: PaxRecords,
    ) -> Result<u64> {
        let Content {
            file,
            size_bytes,
            data_ranges,
            first_chunk,
        } = content;
        let data_bytes = data_ranges
            .iter()
            .map(|range| range.end - range.start)
            .sum();
        let (mut name, mut map) = (format_name(&self.entry.path), Vec::new());
        if data_bytes < *size_bytes {
            records.add_record("GNU.sparse.major", "1");
            records.add_record("GNU.sparse.minor", "0");
            records.add_record("GNU.sparse.realsize", size_bytes.to_string());
            let stored_name = format!("./GNUSparseFile.0/{}", self.entry.attributes.inode.0);
            records.add_record(
                "GNU.sparse.name",
                std::mem::replace(&mut name, stored_name.into()),
            );
            writeln!(map, "{}", data_ranges.len() + 1)?;
            for range in data_ranges.iter().chain([&(*size_bytes..*size_bytes)]) {
                writeln!(map, "{}\n{}", range.start, range.end - range.start)?;
            }
            map.resize(map.len().next_multiple_of(BLOCK_BYTES as usize), 0);
        }
        self.write_header(
            output,
            (EntryType::Regular, &name, b""),
            map.len() as u64 + data_bytes,
            records,
        )?;
        output.write_all(&map)?;
        for (offset, length_bytes) in split_chunks(data_ranges.iter().cloned()) {
            let buffers = match first_chunk.take() {
                Some(buffers) => buffers,
                None => file.read(offset, length_bytes).await?,
            };
            buffers
                .iter()
                .try_for_each(|buffer| output.write_all(buffer))?;
            // The file may have been truncated.
            write_zeros(
                output,
                (length_bytes - buffers.iter().map(Bytes::len).sum::<usize>()) as u64,
            )?;
        }
        write_padding(output, data_bytes)?;
        Ok(data_bytes)
    }

    pub async fn write(
        mut self,
        client: &Client,
        output: &mut impl Write,
        summary: &mut ExportSummary,
    ) -> Result<()> {
        let (name, mut records) = (format_name(&self.entry.path), PaxRecords::default());
        let inode = self.entry.attributes;
        records.add_attributes(&self.attributes);
        if let Some(dumpdir) = &self.entry.dumpdir {
            records.add_record(DUMPDIR_KEYWORD, dumpdir);
        }
        if let Some(mut content) = self.content.take() {
            // One read has one version. A hole or a short read may stem from a later truncation.
            let read_bytes: usize = content.first_chunk.iter().flatten().map(Bytes::len).sum();
            let is_atomic = read_bytes as u64 == content.size_bytes
                && content.file.get_cached_attributes().data_version == inode.data_version;
            summary.size_bytes += self.write_file(output, &mut content, records).await?;
            if !is_atomic
                && client.get_attributes(inode.inode).await?.data_version != inode.data_version
            {
                tracing::warn!(path = ?self.entry.path, "the file changed while it was read");
                summary.changed_count += 1;
            }
            content.file.close().await?;
        } else if !self.entry.is_unchanged {
            let entry_type = match inode.kind {
                FileKind::Directory => EntryType::Directory,
                FileKind::Symlink => EntryType::Symlink,
                FileKind::CharacterDevice => EntryType::Char,
                FileKind::BlockDevice => EntryType::Block,
                FileKind::Fifo => EntryType::Fifo,
                FileKind::Regular | FileKind::Socket => {
                    unreachable!("a file has content, and a socket no member")
                }
            };
            self.write_header(
                output,
                (entry_type, &name, &self.symlink_target),
                0,
                records,
            )?;
        }
        for link in &self.entry.links {
            self.write_header(
                output,
                (EntryType::Link, &format_name(link), &name),
                0,
                PaxRecords::default(),
            )?;
        }
        summary.member_count += u64::from(!self.entry.is_unchanged) + self.entry.links.len() as u64;
        Ok(())
    }
}
