//! The ACLs of an entry, and their text form in pax records.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use nix::unistd::{Group, User};
use shinglefs_protocol::acl::{Acl, AclChange, AclKind, AclTag};

use crate::entry::EntryAttributes;

const PERMISSION_LETTERS: [(char, u16); 3] = [('r', 4), ('w', 2), ('x', 1)];
/// The kernel reads an ACL into one page of 4 KiB, and otherwise denies all access.
const MAX_ENTRY_COUNT: usize = 511;

pub(crate) fn get_pax_keyword(kind: AclKind) -> &'static str {
    match kind {
        AclKind::Access => "SCHILY.acl.access",
        AclKind::Default => "SCHILY.acl.default",
    }
}

/// Parses `user:1002:rw-`. GNU tar writes a name wherever its host has one; bsdtar appends the id.
fn parse_entry(text: &str) -> Result<(AclTag, u16)> {
    let fields = Vec::from_iter(text.split(':').map(str::trim));
    let (class, qualifier, letters, id) = match fields[..] {
        [class, letters] => (class, "", letters, ""),
        [class, qualifier, letters] => (class, qualifier, letters, qualifier),
        [class, qualifier, letters, id] => (class, qualifier, letters, id),
        _ => bail!("it does not have 2 to 4 fields"),
    };
    let tag = match (class, qualifier, id.parse()) {
        ("user" | "u", "", _) => AclTag::Owner,
        ("group" | "g", "", _) => AclTag::OwningGroup,
        ("mask" | "m", "", _) => AclTag::Mask,
        ("other" | "o", "", _) => AclTag::Other,
        ("user" | "u", _, Ok(id)) => AclTag::User(id),
        ("group" | "g", _, Ok(id)) => AclTag::Group(id),
        ("user" | "u", name, _) => {
            let user = User::from_name(name)?.context("this host has no such user")?;
            AclTag::User(user.uid.as_raw())
        }
        ("group" | "g", name, _) => {
            let group = Group::from_name(name)?.context("this host has no such group")?;
            AclTag::Group(group.gid.as_raw())
        }
        _ => bail!("its class is unknown"),
    };
    let mut bits = 0;
    for letter in letters.chars().filter(|&letter| letter != '-') {
        let known = PERMISSION_LETTERS.iter().find(|known| known.0 == letter);
        bits |= known.context("its permissions are not of rwx")?.1;
    }
    Ok((tag, bits))
}

/// Returns `None` for a text without entries.
pub(crate) fn parse_text(text: &[u8]) -> Result<Option<Acl>> {
    let text = String::from_utf8_lossy(text);
    let lines = text.lines().flat_map(|line| line.split('#').next());
    let mut entries = BTreeMap::new();
    for entry in lines.flat_map(|line| line.split(',')).map(str::trim) {
        if !entry.is_empty() {
            let parsed = parse_entry(entry).with_context(|| format!("ACL entry {entry:?}"))?;
            entries.extend([parsed]);
        }
    }
    let acl = (!entries.is_empty()).then(|| Acl::new(entries.into_iter().collect()));
    (acl.transpose()).map_err(|_| anyhow!("the ACL {text:?} lacks a required entry"))
}

pub(crate) fn format_text(acl: &Acl) -> String {
    let format_entry = |&(tag, bits): &(AclTag, u16)| {
        let letters =
            PERMISSION_LETTERS.map(|(letter, bit)| if bits & bit == 0 { '-' } else { letter });
        let letters = String::from_iter(letters);
        match tag {
            AclTag::Owner => format!("user::{letters}\n"),
            AclTag::User(uid) => format!("user:{uid}:{letters}\n"),
            AclTag::OwningGroup => format!("group::{letters}\n"),
            AclTag::Group(gid) => format!("group:{gid}:{letters}\n"),
            AclTag::Mask => format!("mask::{letters}\n"),
            AclTag::Other => format!("other::{letters}\n"),
        }
    };
    acl.entries().iter().map(format_entry).collect()
}

impl EntryAttributes {
    /// Moves the ACLs out of `xattrs`, whose ids no name lookup can alter. `read_text` returns those that
    /// it lacks. The access ACL decides the permission bits, as in GNU tar.
    pub fn extract_acls<'a>(
        mut self,
        read_text: impl Fn(AclKind) -> Option<&'a Bytes>,
    ) -> Result<Self> {
        let [access, default] = AclKind::ALL.map(|kind| match kind.find_value(&self.xattrs) {
            Some(value) => (Acl::decode(value).map(Some))
                .map_err(|_| anyhow!("{} is not a valid ACL", kind.get_xattr_name())),
            None => read_text(kind).map_or(Ok(None), |text| parse_text(text)),
        });
        let (access, default) = (access?, default?);
        for entry_count in access.iter().chain(&default).map(|acl| acl.entries().len()) {
            ensure!(
                entry_count <= MAX_ENTRY_COUNT,
                "an ACL has {entry_count} entries, and the limit is {MAX_ENTRY_COUNT}"
            );
        }
        self.mode = (access.as_ref()).map_or(self.mode, |acl| self.mode & !0o777 | acl.get_mode());
        (self.access_acl, self.default_acl) = (access.filter(Acl::is_extended), default);
        (self.xattrs).retain(|(name, _)| AclKind::from_xattr_name(name).is_none());
        Ok(self)
    }

    /// Replaces both ACLs of an inode.
    pub fn create_acl_change(&self) -> AclChange {
        let [access, default] = [&self.access_acl, &self.default_acl]
            .map(|acl| Some(acl.as_ref().map(Acl::encode).unwrap_or_default()));
        AclChange { access, default }
    }
}

#[cfg(test)]
mod tests {
    use super::AclTag::{Group, Mask, Other, Owner, OwningGroup, User};
    use super::*;

    #[test]
    fn texts_of_gnu_tar_and_bsdtar_give_the_same_acl() {
        let expected = [
            (Owner, 6),
            (User(0), 7),
            (OwningGroup, 0),
            (Group(9), 4),
            (Mask, 5),
            (Other, 0),
        ];
        for text in [
            "user::rw-\nuser:root:rwx\t#effective:r-x\ngroup::---\ngroup:9:r--\nmask::r-x\nother::---\n",
            "user::rw-,group::---,other::---,user:renamed:rwx:0,group:unknown:r--:9,mask::r-x",
        ] {
            let acl = parse_text(text.as_bytes()).unwrap().unwrap();
            assert_eq!(acl.entries(), expected, "{text}");
        }
    }

    #[test]
    fn unknown_name_is_an_error() {
        let error = parse_text(b"user::rw-,user:no-such-user:---").unwrap_err();
        let expected = "ACL entry \"user:no-such-user:---\": this host has no such user";
        assert_eq!(format!("{error:#}"), expected);
    }
}
