//! Splits a tar stream into members, with their pax records, long names and sparse maps.
//!
//! `tar::Archive` ends a pax record at any newline, and ignores global headers and pax sparse
//! maps, so only the library's header types are used.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufRead, Read};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tar::{EntryType, GnuExtSparseHeader, GnuSparseHeader, Header};

const BLOCK_BYTES: u64 = 512;
/// Bounds the memory for one pax header, long name or sparse map.
const MAX_EXTENSION_BYTES: u64 = 256 << 20;

pub(crate) struct Member {
    pub header: Header,
    /// The values of the global and local pax records, by keyword.
    pub records: BTreeMap<Bytes, Bytes>,
    /// The size of the file, including its holes.
    pub size_bytes: u64,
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

/// As a `Read`, it returns the content of the current member, with zeros for its holes.
pub(crate) struct MemberReader<R> {
    reader: R,
    global_records: BTreeMap<Bytes, Bytes>,
    /// The unread parts of the current file that the archive stores.
    stored_ranges: VecDeque<Range<u64>>,
    unread_range: Range<u64>,
    bytes_before_header: u64,
}

impl<R: BufRead> MemberReader<R> {
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            global_records: BTreeMap::new(),
            stored_ranges: VecDeque::new(),
            unread_range: 0..0,
            bytes_before_header: 0,
        }
    }

    /// Returns `None` at the end of a complete archive.
    pub fn read_member(&mut self) -> Result<Option<Member>> {
        let (mut records, mut sparse_map) = (BTreeMap::new(), Vec::new());
        let header = loop {
            let Some(header) = self.read_header()? else {
                ensure!(records.is_empty(), "its last extended header has no member");
                return Ok(None);
            };
            match header.entry_type() {
                EntryType::XGlobalHeader => {
                    let data = self.read_extension(&header)?;
                    self.global_records.extend(parse_records(data)?);
                }
                EntryType::XHeader => {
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
                entry_type @ (EntryType::GNULongName | EntryType::GNULongLink) => {
                    let mut name = self.read_extension(&header)?;
                    name.truncate(name.iter().take_while(|&&byte| byte != 0).count());
                    let keyword = if entry_type.is_gnu_longname() {
                        "path"
                    } else {
                        "linkpath"
                    };
                    records.entry(keyword.into()).or_insert(name);
                }
                // A volume label.
                entry_type if entry_type.as_byte() == b'V' => {}
                _ => break header,
            }
        };
        let mut member = Member {
            header,
            records: self.global_records.clone(),
            size_bytes: 0,
        };
        member.records.extend(records);
        member.size_bytes = self.start_content(&member, sparse_map)?;
        Ok(Some(member))
    }

    fn read_header(&mut self) -> Result<Option<Header>> {
        let skipped_bytes = std::mem::take(&mut self.bytes_before_header);
        io::copy(
            &mut self.reader.by_ref().take(skipped_bytes),
            &mut io::sink(),
        )?;
        let mut header = Header::new_old();
        self.read_stored(header.as_mut_bytes())?;
        if header.as_bytes().iter().all(|&byte| byte == 0) {
            // Two blocks of zeros end an archive.
            ensure!(!self.reader.fill_buf()?.is_empty(), "it is truncated");
            for byte in self.reader.by_ref().bytes() {
                ensure!(byte? == 0, "data follows its end");
            }
            return Ok(None);
        }
        let stored_checksum = header.cksum().ok();
        header.set_cksum();
        ensure!(
            stored_checksum == Some(header.cksum()?),
            "a header has a wrong checksum"
        );
        Ok(Some(header))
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
        let size_bytes = header.entry_size()?;
        ensure!(
            size_bytes <= MAX_EXTENSION_BYTES,
            "an extended header has {size_bytes} bytes, and the limit is {MAX_EXTENSION_BYTES}"
        );
        let mut data = vec![0; size_bytes.next_multiple_of(BLOCK_BYTES) as usize];
        self.read_stored(&mut data)?;
        data.truncate(size_bytes as usize);
        Ok(data.into())
    }

    /// Returns the file's size. `sparse_map` has the offsets and lengths from the pax records.
    fn start_content(&mut self, member: &Member, mut sparse_map: Vec<u64>) -> Result<u64> {
        use EntryType::{Block, Char, Directory, Fifo, GNUSparse, Link, Symlink};
        let header = &member.header;
        let mut stored_bytes = match (member.get_number("size")?, header.entry_type()) {
            (Some(size_bytes), _) => size_bytes,
            (None, Link | Symlink | Char | Block | Directory | Fifo) => 0,
            (None, _) => header.entry_size()?,
        };
        let sparse_size = member.get_number("GNU.sparse.realsize")?;
        let size_bytes = if header.entry_type() == GNUSparse {
            sparse_map = self.read_gnu_sparse_map(header)?;
            header.size()?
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
        self.stored_ranges = list_stored_ranges(&sparse_map, stored_bytes, size_bytes).with_context(|| {
            format!("a sparse map does not describe {stored_bytes} stored bytes in a file of {size_bytes}")
        })?;
        self.unread_range = 0..size_bytes;
        self.bytes_before_header = (stored_bytes.checked_next_multiple_of(BLOCK_BYTES))
            .with_context(|| format!("size={stored_bytes} is too large"))?;
        Ok(size_bytes)
    }

    fn read_gnu_sparse_map(&mut self, header: &Header) -> Result<Vec<u64>> {
        let header = header
            .as_gnu()
            .context("a sparse member has no GNU header")?;
        let mut sparse_map = Vec::new();
        let mut add_ranges = |ranges: &[GnuSparseHeader]| {
            for range in ranges.iter().filter(|range| !range.is_empty()) {
                sparse_map.extend([range.offset()?, range.length()?]);
            }
            ensure!(
                size_of_val(&sparse_map[..]) as u64 <= MAX_EXTENSION_BYTES,
                "a sparse map exceeds {MAX_EXTENSION_BYTES} bytes"
            );
            Ok(())
        };
        add_ranges(&header.sparse)?;
        let mut is_extended = header.is_extended();
        while is_extended {
            let mut extension = GnuExtSparseHeader::new();
            self.read_stored(extension.as_mut_bytes())?;
            add_ranges(extension.sparse())?;
            is_extended = extension.is_extended();
        }
        Ok(sparse_map)
    }

    /// Reads the lines that precede the data, and subtracts their blocks from `stored_bytes`.
    fn read_text_sparse_map(&mut self, stored_bytes: &mut u64) -> Result<Vec<u64>> {
        let limit_bytes = MAX_EXTENSION_BYTES.min(*stored_bytes / BLOCK_BYTES * BLOCK_BYTES);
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
        let offset = self.unread_range.start;
        let (end_offset, is_stored) = match self.stored_ranges.front() {
            Some(range) if range.start <= offset => (range.end, true),
            Some(range) => (range.start, false),
            None => (self.unread_range.end, false),
        };
        let length = (end_offset - offset).min(buffer.len() as u64);
        let buffer = &mut buffer[..length as usize];
        if is_stored {
            self.read_stored(buffer)?;
            self.bytes_before_header -= length;
            self.stored_ranges
                .pop_front_if(|range| range.end == offset + length);
        } else {
            buffer.fill(0);
        }
        self.unread_range.start += length;
        Ok(buffer.len())
    }
}

/// Returns `None` unless the ranges ascend within `size_bytes`, and add up to `stored_bytes`.
fn list_stored_ranges(
    sparse_map: &[u64],
    mut stored_bytes: u64,
    size_bytes: u64,
) -> Option<VecDeque<Range<u64>>> {
    let (pairs, []) = sparse_map.as_chunks() else {
        return None;
    };
    let (mut ranges, mut end_offset) = (VecDeque::new(), 0);
    for &[offset, length] in pairs.iter().filter(|[_, length]| *length > 0) {
        end_offset = offset
            .checked_add(length)
            .filter(|_| offset >= end_offset)?;
        stored_bytes = stored_bytes.checked_sub(length)?;
        ranges.push_back(offset..end_offset);
    }
    (stored_bytes == 0 && end_offset <= size_bytes).then_some(ranges)
}

/// Parses records of the form `LENGTH KEYWORD=VALUE\n`. A value may contain any byte.
fn parse_records(mut data: Bytes) -> Result<Vec<(Bytes, Bytes)>> {
    let split_record = |data: &mut Bytes| {
        let space_index = data.iter().position(|&byte| byte == b' ')?;
        let length = parse_number(&data[..space_index]).ok()? as usize;
        let text = data.get(space_index + 1..length)?.strip_suffix(b"\n")?;
        let (keyword, value) = text.split_at(text.iter().position(|&byte| byte == b'=')?);
        let record = (data.slice_ref(keyword), data.slice_ref(&value[1..]));
        *data = data.slice(length..);
        Some(record)
    };
    let mut records = Vec::new();
    while !data.is_empty() {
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
