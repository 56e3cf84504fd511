//! Narrows a mode so that it grants nobody more than the access ACL that the copy loses.

use crate::entry::EntryAttributes;

/// The tags of Linux's `system.posix_acl_access`, whose entries are a tag, permissions and an id.
const NAMED_USER_TAG: u8 = 2;
const OWNING_GROUP_TAG: u8 = 4;
const NAMED_GROUP_TAG: u8 = 8;
const MASK_TAG: u8 = 16;
const HEADER_BYTES: usize = 4;
const ENTRY_BYTES: usize = 8;

/// Parses an entry such as `user:1002:rw-` into its tag and permissions.
fn parse_entry(text: &str) -> Option<(u8, u16)> {
    let mut fields = text.trim().split(':');
    let tag = match (fields.next()?, fields.next()?.is_empty()) {
        ("user", false) => NAMED_USER_TAG,
        ("group", true) => OWNING_GROUP_TAG,
        ("group", false) => NAMED_GROUP_TAG,
        ("mask", _) => MASK_TAG,
        _ => return None,
    };
    let letters = fields.next()?.bytes().take(3);
    Some((
        tag,
        letters.fold(0, |bits, letter| bits << 1 | u16::from(letter != b'-')),
    ))
}

impl EntryAttributes {
    /// Uses the ACL among the extended attributes, and that in `acl_text` from a pax record.
    pub fn apply_acl(mut self, acl_text: &[u8]) -> Self {
        let acl_text = String::from_utf8_lossy(acl_text);
        let mut entries = Vec::from_iter(acl_text.split([',', '\n']).filter_map(parse_entry));
        for (name, value) in &self.xattrs {
            if name == "system.posix_acl_access" {
                let records = value.get(HEADER_BYTES..).unwrap_or_default();
                entries.extend(
                    records
                        .chunks_exact(ENTRY_BYTES)
                        .map(|entry| (entry[0], u16::from(entry[2]))),
                );
            }
        }
        let mask = entries
            .iter()
            .find(|entry| entry.0 == MASK_TAG)
            .map_or(0o7, |entry| entry.1);
        for (tag, permissions) in entries {
            let denied = !(permissions & mask) & 0o7;
            // Without its entry, a named user falls into either class, and a named group into the last.
            self.mode &= !match tag {
                NAMED_USER_TAG => denied << 3 | denied,
                OWNING_GROUP_TAG => denied << 3,
                NAMED_GROUP_TAG => denied,
                _ => 0,
            };
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mode_grants_no_more_than_the_acl() {
        for (mode, text, expected) in [
            (0o2664, "", 0o2664),
            (
                0o660,
                "user::rw-\nuser:7:rw-\ngroup::---\nmask::rw-\nother::---\n",
                0o600,
            ),
            (
                0o644,
                "user::rw-,user:guest:---:7,group::r--,mask::r--,other::r--",
                0o600,
            ),
            (0o666, "group::rw-,group:7:r--,mask::rw-", 0o664),
        ] {
            let attributes = EntryAttributes {
                mode,
                ..Default::default()
            };
            assert_eq!(
                attributes.apply_acl(text.as_bytes()).mode,
                expected,
                "{text}"
            );
        }
    }
}
