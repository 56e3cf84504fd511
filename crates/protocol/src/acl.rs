//! POSIX access control lists, in the encoding of Linux's extended attributes.
//!
//! Invariant: an inode's mode is authoritative for the owner, the mask and the others of its access ACL.
//! So `chmod` and inheritance never rewrite a stored ACL, and a reader calls [`Acl::apply_mode`].

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::FileError;

const ENCODING_VERSION: [u8; 4] = 2_u32.to_le_bytes();
const ENTRY_BYTES: usize = 8;
const UNDEFINED_ID: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AclKind {
    Access,
    /// New entries of a directory inherit it.
    Default,
}

impl AclKind {
    pub const ALL: [Self; 2] = [Self::Access, Self::Default];

    pub const fn get_xattr_name(self) -> &'static str {
        match self {
            Self::Access => "system.posix_acl_access",
            Self::Default => "system.posix_acl_default",
        }
    }

    pub fn from_xattr_name(name: &[u8]) -> Option<Self> {
        (Self::ALL.into_iter()).find(|kind| kind.get_xattr_name().as_bytes() == name)
    }

    pub fn find_value(self, xattrs: &[(Bytes, Bytes)]) -> Option<&Bytes> {
        let (_, value) = (xattrs.iter()).find(|(name, _)| name == self.get_xattr_name())?;
        Some(value)
    }
}

/// The entries of an ACL are in the order of these variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AclTag {
    Owner,
    User(u32),
    OwningGroup,
    Group(u32),
    Mask,
    Other,
}

impl AclTag {
    fn encode(self) -> (u16, u32) {
        match self {
            Self::Owner => (1, UNDEFINED_ID),
            Self::User(id) => (2, id),
            Self::OwningGroup => (4, UNDEFINED_ID),
            Self::Group(id) => (8, id),
            Self::Mask => (16, UNDEFINED_ID),
            Self::Other => (32, UNDEFINED_ID),
        }
    }

    fn decode(code: u16, id: u32) -> Option<Self> {
        use AclTag::{Group, Mask, Other, Owner, OwningGroup, User};
        [Owner, User(id), OwningGroup, Group(id), Mask, Other]
            .into_iter()
            .find(|tag| tag.encode().0 == code)
    }
}

/// A valid list of tags and their `rwx` bits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acl(Vec<(AclTag, u16)>);

impl Acl {
    pub fn new(entries: Vec<(AclTag, u16)>) -> Result<Self, FileError> {
        let count_entries = |tag| entries.iter().filter(|entry| entry.0 == tag).count();
        let is_valid = entries.is_sorted_by_key(|(tag, _)| tag.encode().0)
            && [AclTag::Owner, AclTag::OwningGroup, AclTag::Other].map(count_entries) == [1; 3]
            && count_entries(AclTag::Mask) == usize::from(entries.len() > 3)
            && entries.iter().all(|&(tag, bits)| {
                bits <= 0o7
                    && !matches!(
                        tag,
                        AclTag::User(UNDEFINED_ID) | AclTag::Group(UNDEFINED_ID)
                    )
            });
        (is_valid.then_some(Self(entries))).ok_or(FileError::InvalidArgument)
    }

    pub fn decode(value: &[u8]) -> Result<Self, FileError> {
        let decode_entry = |&[code_0, code_1, bits_0, bits_1, id @ ..]: &[u8; ENTRY_BYTES]| {
            let tag = AclTag::decode(u16::from_le_bytes([code_0, code_1]), u32::from_le_bytes(id))?;
            Some((tag, u16::from_le_bytes([bits_0, bits_1])))
        };
        let entries = match value.strip_prefix(&ENCODING_VERSION).map(<[u8]>::as_chunks) {
            Some((records, [])) => records.iter().map(decode_entry).collect(),
            _ => None,
        };
        Self::new(entries.ok_or(FileError::InvalidArgument)?)
    }

    pub fn encode(&self) -> Bytes {
        let mut value = ENCODING_VERSION.to_vec();
        for &(tag, bits) in &self.0 {
            let (code, id) = tag.encode();
            value.put_u16_le(code);
            value.put_u16_le(bits);
            value.put_u32_le(id);
        }
        value.into()
    }

    pub fn entries(&self) -> &[(AclTag, u16)] {
        &self.0
    }

    /// Whether a mode alone cannot express it.
    pub fn is_extended(&self) -> bool {
        self.0.len() > 3
    }

    /// Returns the index of each entry that a mode shows, and its shift there.
    fn list_mode_entries(&self) -> [(usize, u16); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }

    pub fn get_mode(&self) -> u16 {
        let entries = self.list_mode_entries().into_iter();
        entries.map(|(index, shift)| self.0[index].1 << shift).sum()
    }

    pub fn apply_mode(mut self, mode: u16) -> Self {
        for (index, shift) in self.list_mode_entries() {
            self.0[index].1 = mode >> shift & 0o7;
        }
        self
    }
}

/// Identifies both ACLs of an inode, so that a mount fetches those of a whole tree once. Users choose
/// the input, so the hash is cryptographic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AclDigest([u64; 2]);

impl AclDigest {
    /// Returns `None` if `xattrs` has no ACL.
    pub fn from_xattrs(xattrs: &[(Bytes, Bytes)]) -> Option<Self> {
        let values = AclKind::ALL.map(|kind| kind.find_value(xattrs));
        values.iter().flatten().next()?;
        let digest = ring::digest::digest(&ring::digest::SHA256, &crate::codec::encode(&values));
        let (words, _) = digest.as_ref().as_chunks();
        Some(Self([words[0], words[1]].map(u64::from_le_bytes)))
    }
}

/// For each ACL, `None` keeps it and an empty value removes it. An access ACL also sets the mode's
/// permission bits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AclChange {
    pub access: Option<Bytes>,
    pub default: Option<Bytes>,
}

#[cfg(test)]
mod tests {
    use super::AclTag::{Group, Mask, Other, Owner, OwningGroup, User};
    use super::*;

    fn create_acl(tags: &[AclTag]) -> Result<Acl, FileError> {
        Acl::new(tags.iter().map(|&tag| (tag, 0o5)).collect())
    }

    #[test]
    fn mode_replaces_the_mask_or_else_the_owning_group() {
        let acl = create_acl(&[Owner, User(7), OwningGroup, Mask, Other]).unwrap();
        let acl = Acl::decode(&acl.apply_mode(0o2741).encode()).unwrap();
        let expected = [
            (Owner, 7),
            (User(7), 5),
            (OwningGroup, 5),
            (Mask, 4),
            (Other, 1),
        ];
        assert_eq!((acl.entries(), acl.get_mode()), (&expected[..], 0o741));
        let acl = create_acl(&[Owner, OwningGroup, Other]).unwrap();
        assert_eq!(acl.apply_mode(0o741).entries()[1], (OwningGroup, 4));
    }

    #[test]
    fn malformed_lists_are_refused() {
        for tags in [
            &[][..],
            &[Owner, OwningGroup],
            &[Owner, Owner, OwningGroup, Mask, Other],
            &[Owner, OwningGroup, Group(1), Other],
            &[Owner, Group(1), OwningGroup, Mask, Other],
            &[Owner, User(u32::MAX), OwningGroup, Mask, Other],
        ] {
            assert_eq!(
                create_acl(tags),
                Err(FileError::InvalidArgument),
                "{tags:?}"
            );
        }
        let value = create_acl(&[Owner, OwningGroup, Other]).unwrap().encode();
        assert!((0..value.len()).all(|length| Acl::decode(&value[..length]).is_err()));
    }
}
