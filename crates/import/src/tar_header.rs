//! The fields of one tar header block, in the v7, ustar, GNU and pax formats.
//!
//! They are decoded as GNU tar does. The `tar` crate refuses blank numbers and signed checksums, loses
//! the sign of a base-256 number, and ignores the prefix unless the version is `00`.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};

pub(crate) const BLOCK_BYTES: u64 = 512;

const NAME: Range<usize> = 0..100;
const CHECKSUM: Range<usize> = 148..156;
const TYPE_FLAG_OFFSET: usize = 156;
const LINK_NAME: Range<usize> = 157..257;
const MAGIC: Range<usize> = 257..263;
const PREFIX: Range<usize> = 345..500;
/// The pairs of an offset and a length in the header of a GNU sparse member, and in an extension block.
const SPARSE_ENTRIES: Range<usize> = 386..482;
const EXTENSION_SPARSE_ENTRIES: Range<usize> = 0..504;
const SPARSE_NUMBER_BYTES: usize = 12;

const POSIX_MAGIC: &[u8] = b"ustar\0";
const GNU_MAGIC: &[u8] = b"ustar ";

/// The name and the position of a numeric field.
pub(crate) struct NumberField(&'static str, Range<usize>);

pub(crate) const MODE: NumberField = NumberField("mode", 100..108);
pub(crate) const UID: NumberField = NumberField("uid", 108..116);
pub(crate) const GID: NumberField = NumberField("gid", 116..124);
pub(crate) const SIZE: NumberField = NumberField("size", 124..136);
pub(crate) const MODIFICATION_TIME: NumberField = NumberField("mtime", 136..148);
const DEVICE_MAJOR: NumberField = NumberField("devmajor", 329..337);
const DEVICE_MINOR: NumberField = NumberField("devminor", 337..345);
pub(crate) const SPARSE_FILE_SIZE: NumberField = NumberField("realsize", 483..495);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberType {
    /// Includes every unknown type, as POSIX requires.
    Regular,
    HardLink,
    Symlink,
    CharacterDevice,
    BlockDevice,
    Directory,
    Fifo,
    /// A directory of an incremental archive, whose content lists its names.
    DumpDirectory,
    Sparse,
    /// The rest of a file from the previous volume.
    Continuation,
    VolumeLabel,
    LongName,
    LongLinkName,
    LocalRecords,
    GlobalRecords,
}

pub(crate) struct Header(pub [u8; BLOCK_BYTES as usize]);

impl Header {
    pub fn is_zero(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    /// Some writers add up the bytes as signed numbers.
    pub fn has_valid_checksum(&self) -> bool {
        let sum_bytes = |convert: fn(u8) -> i128| -> i128 {
            let get_value = |(index, &byte)| match CHECKSUM.contains(&index) {
                true => convert(b' '),
                false => convert(byte),
            };
            self.0.iter().enumerate().map(get_value).sum()
        };
        decode_number(&self.0[CHECKSUM]).is_some_and(|checksum| {
            checksum == sum_bytes(i128::from)
                || checksum == sum_bytes(|byte| byte.cast_signed().into())
        })
    }

    pub fn get_type(&self) -> MemberType {
        match self.0[TYPE_FLAG_OFFSET] {
            b'1' => MemberType::HardLink,
            b'2' => MemberType::Symlink,
            b'3' => MemberType::CharacterDevice,
            b'4' => MemberType::BlockDevice,
            b'5' => MemberType::Directory,
            b'6' => MemberType::Fifo,
            b'D' => MemberType::DumpDirectory,
            b'K' => MemberType::LongLinkName,
            b'L' => MemberType::LongName,
            b'M' => MemberType::Continuation,
            b'S' => MemberType::Sparse,
            b'V' => MemberType::VolumeLabel,
            b'g' => MemberType::GlobalRecords,
            // Solaris writes the capital letter.
            b'x' | b'X' => MemberType::LocalRecords,
            _ => MemberType::Regular,
        }
    }

    /// Only the POSIX formats have a prefix. GNU stores times there.
    pub fn get_name(&self) -> Vec<u8> {
        let (prefix, name) = (trim_at_nul(&self.0[PREFIX]), trim_at_nul(&self.0[NAME]));
        match self.0[MAGIC] == *POSIX_MAGIC && !prefix.is_empty() {
            true => [prefix, b"/", name].concat(),
            false => name.to_vec(),
        }
    }

    pub fn get_link_name(&self) -> &[u8] {
        trim_at_nul(&self.0[LINK_NAME])
    }

    pub fn get_number<T: TryFrom<i128>>(&self, NumberField(name, range): NumberField) -> Result<T> {
        convert_number(name, &self.0[range])
    }

    /// Returns the major and the minor number. The v7 format has neither.
    pub fn get_device_numbers(&self) -> Result<(u32, u32)> {
        match &self.0[MAGIC] {
            POSIX_MAGIC | GNU_MAGIC => Ok((
                self.get_number(DEVICE_MAJOR)?,
                self.get_number(DEVICE_MINOR)?,
            )),
            _ => Ok((0, 0)),
        }
    }

    /// Appends the offsets and lengths in this header to `sparse_map`, and returns whether an extension
    /// block follows.
    pub fn read_sparse_entries(&self, sparse_map: &mut Vec<u64>) -> Result<bool> {
        ensure!(
            self.0[MAGIC] == *GNU_MAGIC,
            "a sparse member has no GNU header"
        );
        self.read_entries(SPARSE_ENTRIES, sparse_map)
    }

    /// Like [`Self::read_sparse_entries`], for an extension block.
    pub fn read_extension_entries(&self, sparse_map: &mut Vec<u64>) -> Result<bool> {
        self.read_entries(EXTENSION_SPARSE_ENTRIES, sparse_map)
    }

    fn read_entries(&self, range: Range<usize>, sparse_map: &mut Vec<u64>) -> Result<bool> {
        let is_extended = self.0[range.end] != 0;
        for entry in self.0[range].chunks(2 * SPARSE_NUMBER_BYTES) {
            let (offset, length) = entry.split_at(SPARSE_NUMBER_BYTES);
            if length[0] == 0 {
                break;
            }
            sparse_map.push(convert_number("offset", offset)?);
            sparse_map.push(convert_number("numbytes", length)?);
        }
        Ok(is_extended)
    }
}

pub(crate) fn trim_at_nul(bytes: &[u8]) -> &[u8] {
    bytes.split(|&byte| byte == 0).next().unwrap_or_default()
}

fn convert_number<T: TryFrom<i128>>(name: &str, field: &[u8]) -> Result<T> {
    let Some(number) = decode_number(field) else {
        bail!("{name}=\"{}\" is not a number", field.escape_ascii());
    };
    (T::try_from(number).ok()).with_context(|| format!("{name}={number} is out of range"))
}

/// Decodes base 256, or octal digits between optional blanks. A field without digits is zero.
fn decode_number(field: &[u8]) -> Option<i128> {
    let decode_base_256 = |sign: i128, bytes: &[u8]| {
        (bytes.iter()).fold(sign, |number, &byte| number << 8 | i128::from(byte))
    };
    // Some old writers put the terminator of the previous field here.
    match field
        .strip_prefix(b"\0")
        .unwrap_or(field)
        .trim_ascii_start()
    {
        [0x80, bytes @ ..] => Some(decode_base_256(0, bytes)),
        [0xff, bytes @ ..] => Some(decode_base_256(-1, bytes)),
        text => (text.iter())
            .take_while(|byte| **byte != 0 && !byte.is_ascii_whitespace())
            .try_fold(0, |number, &byte| {
                Some(number << 3 | i128::from(char::from(byte).to_digit(8)?))
            }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_is_octal_base_256_or_blank() {
        for (field, expected) in [
            (&b"0000644\0"[..], Some(0o644)),
            (b"   644 \0", Some(0o644)),
            (b"\x00000644 ", Some(0o644)),
            (b"644\0junk", Some(0o644)),
            (b"77777777", Some(0o77_777_777)),
            (b"        ", Some(0)),
            (&[0; 8], Some(0)),
            (b"\x80\0\0\x01\0\0\0\x02", Some(1 << 32 | 2)),
            (b"\xff\xff\xff\xff\xff\xff\xff\xfe", Some(-2)),
            (b"0000648\0", None),
            (b"-000644\0", None),
        ] {
            assert_eq!(decode_number(field), expected, "{}", field.escape_ascii());
        }
    }
}
