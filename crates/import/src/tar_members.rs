//! Splits a tar stream into members, with their pax records, long names and sparse maps.
//!
//! `tar::Archive` ends a pax record at any newline, and ignores global headers and pax sparse
//! maps, so it is not used.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::tar_header::{BLOCK_BYTES, Header, MemberType, SIZE, SPARSE_FILE_SIZE, trim_at_nul};

/// Bounds the memory for one pax header, long name or sparse map, except where `export` has no bound.
const MAX_EXTENSION_BYTES: u64 = 256 << 20;
/// A text sparse map may also take this fraction of its member. `export` needs 34 bytes for a page.
const SPARSE_MAP_DIVISOR: u64 = 64;
/// The records that precede a directory's names, which are its attributes and its path.
const MAX_DUMPDIR_OFFSET: u64 = 16 << 20;
pub(crate) const DUMPDIR_KEYWORD: &str = "GNU.dumpdir";
/// The name of each extended header from `export`. Other writers include the member's name or an `@`.
pub(crate) const EXPORT_EXTENSION_NAME: &str = "PaxHeader";

pub(crate) struct Member {
    pub header: Header,
    /// The values of the global and local pax records, by keyword.
    pub records: BTreeMap<Bytes, Bytes>,
    /// The size of the file, including its holes.
    pub size_bytes: u64,
    /// The parts of the file that the archive stores.
    pub stored_ranges: Vec<Range<u64>>,
}

impl Member {
    /// An empty value cancels a global record.
    pub fn get_record(&self, keyword: &str) -> Option<&Bytes> {
        (self.records.get(keyword.as_bytes())).filter(|value| !value.is_empty())
    }

    pub fn get_number(&self, keyword: &str) -> Result<Option<u64>> {
        let number = self.get_record(keyword).map(|value| parse_number(value));
        number
            .transpose()
            .with_context(|| format!("invalid {keyword}"))
    }
}

/// As a `Read`, it returns the stored ranges of the current member. Read no more than those.
pub(crate) struct MemberReader<R> {
    reader: R,
    global_records: BTreeMap<Bytes, Bytes>,
    bytes_before_header: u64,
    has_read_header: bool,
    /// Whether `export` has written the archive, which then must have end blocks.
    is_export: bool,
}

impl<R: BufRead> MemberReader<R> {
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            global_records: BTreeMap::new(),
            bytes_before_header: 0,
            has_read_header: false,
            is_export: false,
        }
    }

    /// Returns `None` at the end of the archive.
    pub fn read_member(&mut self) -> Result<Option<Member>> {
        let (mut records, mut sparse_map) = (BTreeMap::new(), Vec::new());
        let (mut long_names, mut has_export_extension) = (BTreeMap::new(), false);
        let header = loop {
            let Some(header) = self.read_header()? else {
                ensure!(
                    records.is_empty() && long_names.is_empty(),
                    "its last extended header has no member"
                );
                return Ok(None);
            };
            match header.get_type() {
                MemberType::GlobalRecords => {
                    let data = self.read_extension(&header)?;
                    self.global_records.extend(parse_records(data)?);
                }
                MemberType::LocalRecords => {
                    has_export_extension = header.get_name() == EXPORT_EXTENSION_NAME.as_bytes();
                    for (keyword, value) in parse_records(self.read_extension(&header)?)? {
                        if let b"GNU.sparse.offset" | b"GNU.sparse.numbytes" | b"GNU.sparse.map" =
                            &keyword[..]
                        {
                            for number in value.split(|&byte| byte == b',') {
                                sparse_map.push(parse_number(number)?);
                            }
                        }
                        records.insert(keyword, value);
                    }
                }
                member_type @ (MemberType::LongName | MemberType::LongLinkName) => {
                    let data = self.read_extension(&header)?;
                    let keyword = match member_type {
                        MemberType::LongName => "path",
                        _ => "linkpath",
                    };
                    long_names.insert(keyword.into(), data.slice_ref(trim_at_nul(&data)));
                }
                MemberType::VolumeLabel => {
                    self.bytes_before_header = add_padding(header.get_number(SIZE)?)?;
                    records.clear();
                    long_names.clear();
                }
                _ => break header,
            }
        };
        self.is_export |= has_export_extension && header.get_name() == b"./";
        let mut member = Member {
            header,
            records: long_names,
            size_bytes: 0,
            stored_ranges: Vec::new(),
        };
        member.records.extend(self.global_records.clone());
        member.records.extend(records);
        self.start_content(&mut member, sparse_map)?;
        Ok(Some(member))
    }

    /// Returns `None` at a block of zeros, or if the stream ends between two members.
    fn read_header(&mut self) -> Result<Option<Header>> {
        let skipped_bytes = std::mem::take(&mut self.bytes_before_header);
        let mut skipped = self.reader.by_ref().take(skipped_bytes);
        ensure!(
            io::copy(&mut skipped, &mut io::sink())? == skipped_bytes,
            "it is truncated"
        );
        let (header, length_bytes) = self.read_block()?;
        if length_bytes == 0 {
            ensure!(self.has_read_header, "it is empty");
            ensure!(!self.is_export, "it is truncated after a member");
            tracing::warn!("the archive has no end blocks, so it may be truncated after a member");
            return Ok(None);
        }
        if header.is_zero() {
            return self.skip_trailer().map(|()| None);
        }
        ensure!(length_bytes == BLOCK_BYTES, "it is truncated");
        ensure!(header.has_valid_checksum(), "a header has a wrong checksum");
        self.has_read_header = true;
        Ok(Some(header))
    }

    /// Also returns the number of bytes that the stream had. Zeros replace the others.
    fn read_block(&mut self) -> io::Result<(Header, u64)> {
        let mut block = Header([0; _]);
        let mut source = self.reader.by_ref().take(BLOCK_BYTES);
        let length_bytes = io::copy(&mut source, &mut &mut block.0[..])?;
        Ok((block, length_bytes))
    }

    /// Consumes the rest of the stream, so that its writer gets no `SIGPIPE`. Writers pad an archive
    /// with any bytes, but further members must not be dropped silently.
    fn skip_trailer(&mut self) -> Result<()> {
        while let (block, 1..) = self.read_block()? {
            if !block.is_zero() {
                ensure!(
                    !block.has_valid_checksum(),
                    "further members follow its end; import concatenated archives one at a time"
                );
                io::copy(&mut self.reader, &mut io::sink())?;
            }
        }
        Ok(())
    }

    fn read_stored(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.reader
            .read_exact(buffer)
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => io::Error::other("it is truncated"),
                _ => error,
            })
    }

    fn read_extension(&mut self, header: &Header) -> Result<Bytes> {
        let size_bytes = header.get_number::<u64>(SIZE)?;
        let (mut data, padded_bytes) = (Vec::new(), add_padding(size_bytes)?);
        if size_bytes > MAX_EXTENSION_BYTES {
            let mut prefix = self.reader.by_ref().take(MAX_DUMPDIR_OFFSET);
            prefix.read_to_end(&mut data)?;
            let pattern = format!(" {DUMPDIR_KEYWORD}=");
            ensure!(
                (data.windows(pattern.len())).any(|window| window == pattern.as_bytes()),
                "an extended header has {size_bytes} bytes, and the limit is {MAX_EXTENSION_BYTES}"
            );
        }
        let mut rest = self.reader.by_ref().take(padded_bytes - data.len() as u64);
        rest.read_to_end(&mut data)?;
        ensure!(rest.limit() == 0, "it is truncated");
        data.truncate(size_bytes as usize);
        Ok(data.into())
    }

    /// Sets the size and the ranges of `member`. `sparse_map` has the offsets and lengths from the pax records.
    fn start_content(&mut self, member: &mut Member, mut sparse_map: Vec<u64>) -> Result<()> {
        use MemberType::{BlockDevice, CharacterDevice, Directory, Fifo, HardLink, Symlink};
        let header = &member.header;
        let mut stored_bytes = match (member.get_number("size")?, header.get_type()) {
            (_, Symlink | CharacterDevice | BlockDevice | Directory | Fifo) => 0,
            (Some(size_bytes), _) => size_bytes,
            // Only the pax format can store the content with a hard link.
            (None, HardLink) => 0,
            (None, _) => header.get_number(SIZE)?,
        };
        let sparse_size = member.get_number("GNU.sparse.realsize")?;
        let size_bytes = if header.get_type() == MemberType::Sparse {
            sparse_map = self.read_gnu_sparse_map(header)?;
            header.get_number(SPARSE_FILE_SIZE)?
        } else if let Some(size_bytes) = sparse_size.or(member.get_number("GNU.sparse.size")?) {
            match member.get_number("GNU.sparse.major")? {
                None | Some(0) => {}
                Some(1) => sparse_map = self.read_text_sparse_map(&mut stored_bytes)?,
                Some(version) => bail!("GNU.sparse.major={version} is not supported"),
            }
            size_bytes
        } else {
            sparse_map = vec![0, stored_bytes];
            stored_bytes
        };
        member.stored_ranges = list_stored_ranges(&sparse_map, stored_bytes, size_bytes).with_context(|| {
            format!("a sparse map does not describe {stored_bytes} stored bytes in a file of {size_bytes}")
        })?;
        member.size_bytes = size_bytes;
        self.bytes_before_header = add_padding(stored_bytes)?;
        Ok(())
    }

    fn read_gnu_sparse_map(&mut self, header: &Header) -> Result<Vec<u64>> {
        let mut sparse_map = Vec::new();
        let mut is_extended = header.read_sparse_entries(&mut sparse_map)?;
        while is_extended {
            ensure!(
                size_of_val(&sparse_map[..]) as u64 <= MAX_EXTENSION_BYTES,
                "a sparse map exceeds {MAX_EXTENSION_BYTES} bytes"
            );
            let mut extension = Header([0; _]);
            self.read_stored(&mut extension.0)?;
            is_extended = extension.read_extension_entries(&mut sparse_map)?;
        }
        Ok(sparse_map)
    }

    /// Reads the lines that precede the data, and subtracts their blocks from `stored_bytes`.
    fn read_text_sparse_map(&mut self, stored_bytes: &mut u64) -> Result<Vec<u64>> {
        let limit_bytes = (*stored_bytes / SPARSE_MAP_DIVISOR).max(MAX_EXTENSION_BYTES);
        let limit_bytes = limit_bytes.min(*stored_bytes) / BLOCK_BYTES * BLOCK_BYTES;
        let mut reader = self.reader.by_ref().take(limit_bytes);
        let mut lines = reader.by_ref().split(b'\n');
        let mut read_number = || parse_number(&lines.next().context("a sparse map is truncated")??);
        let number_count = read_number()?.saturating_mul(2);
        let sparse_map = Result::from_iter((0..number_count).map(|_| read_number()))?;
        let text_bytes = limit_bytes - reader.limit();
        let map_bytes = text_bytes.next_multiple_of(BLOCK_BYTES);
        self.read_stored(&mut vec![0; (map_bytes - text_bytes) as usize])?;
        *stored_bytes -= map_bytes;
        Ok(sparse_map)
    }
}

impl<R: BufRead> Read for MemberReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_stored(buffer)?;
        self.bytes_before_header -= buffer.len() as u64;
        Ok(buffer.len())
    }
}

fn add_padding(size_bytes: u64) -> Result<u64> {
    (size_bytes.checked_next_multiple_of(BLOCK_BYTES))
        .with_context(|| format!("size={size_bytes} is too large"))
}

/// Returns `None` unless the ranges ascend within `size_bytes`, and add up to `stored_bytes`.
fn list_stored_ranges(
    sparse_map: &[u64],
    mut stored_bytes: u64,
    size_bytes: u64,
) -> Option<Vec<Range<u64>>> {
    let (pairs, []) = sparse_map.as_chunks() else {
        return None;
    };
    let (mut ranges, mut end_offset) = (Vec::new(), 0);
    for &[offset, length] in pairs.iter().filter(|[_, length]| *length > 0) {
        end_offset = offset
            .checked_add(length)
            .filter(|_| offset >= end_offset)?;
        stored_bytes = stored_bytes.checked_sub(length)?;
        ranges.push(offset..end_offset);
    }
    (stored_bytes == 0 && end_offset <= size_bytes).then_some(ranges)
}

/// Parses records of the form `LENGTH KEYWORD=VALUE\n`. A value may contain any byte, and zeros
/// may follow the last record.
fn parse_records(mut data: Bytes) -> Result<Vec<(Bytes, Bytes)>> {
    let split_record = |data: &mut Bytes| {
        let mut fields = data.trim_ascii_start().split(u8::is_ascii_whitespace);
        let digits = fields.next()?;
        let length = parse_number(digits).ok()? as usize;
        let text = data
            .get(..length)?
            .trim_ascii_start()
            .strip_prefix(digits)?;
        let text = text.strip_suffix(b"\n")?.trim_ascii_start();
        let (keyword, value) = text.split_at(text.iter().position(|&byte| byte == b'=')?);
        let record = (data.slice_ref(keyword), data.slice_ref(&value[1..]));
        *data = data.slice(length..);
        Some(record)
    };
    let mut records = Vec::new();
    while data.first().is_some_and(|&byte| byte != 0) {
        records.push(split_record(&mut data).context("a pax record is malformed")?);
    }
    Ok(records)
}

fn parse_number(text: &[u8]) -> Result<u64> {
    let text = String::from_utf8_lossy(&text[..text.len().min(64)]);
    text.parse()
        .ok()
        .with_context(|| format!("{text:?} is not an unsigned decimal number"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_map_must_ascend_and_match_both_sizes() {
        assert_eq!(
            list_stored_ranges(&[2, 3, 7, 1, 9, 0], 4, 9).unwrap(),
            [2..5, 7..8]
        );
        for sparse_map in [
            &[2, 3, 4, 1][..],
            &[2, 3],
            &[2, 5],
            &[6, 4],
            &[2, 4, 7],
            &[u64::MAX, 4],
        ] {
            assert_eq!(list_stored_ranges(sparse_map, 4, 9), None, "{sparse_map:?}");
        }
    }

    #[test]
    fn record_ends_at_its_length() {
        let expected =
            [("a", "\n=\n"), ("b", "")].map(|(keyword, value)| (keyword.into(), value.into()));
        assert_eq!(parse_records("8 a=\n=\n\n5 b=\n".into()).unwrap(), expected);
        for data in [
            "7 a=b\n",
            "5 a=b\n",
            "0 a=b\n",
            "5 ab\n",
            "x a=b\n",
            "6 a=b\nrest",
        ] {
            assert!(parse_records(data.into()).is_err(), "{data:?}");
        }
    }
}
