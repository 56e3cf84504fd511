//! The sizes of extended attributes.

use bytes::Bytes;

/// The estimated memory of one extended attribute, without its name and value.
const XATTR_OVERHEAD_BYTES: usize = 128;

/// Names and values.
pub type Xattrs = Vec<(Bytes, Bytes)>;

pub fn count_xattr_bytes(xattrs: &[(Bytes, Bytes)]) -> usize {
    xattrs
        .iter()
        .map(|(name, value)| name.len() + value.len())
        .sum()
}

pub fn estimate_xattr_bytes(xattrs: &[(Bytes, Bytes)]) -> u64 {
    (count_xattr_bytes(xattrs) + xattrs.len() * XATTR_OVERHEAD_BYTES) as u64
}
