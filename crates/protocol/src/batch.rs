//! Requests of a local process to its mount, for many entries of one directory.
//!
//! The kernel holds a directory's lock for each `unlink` or `link`, and so for one commit at a time. These
//! requests are calls on extended attributes of the directory, which a read-only mount refuses and which
//! the mount checks against the caller's permissions. After any error, the caller uses the ordinary calls.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::file::FileKind;
use crate::{InodeId, ShardId};

/// With a decimal cookie appended, which is 0 at first, its value is a [`ListedPage`].
pub const LIST_XATTR_PREFIX: &str = "system.shinglefs.list.";
/// Setting it to an [`EntryBatch`] applies that.
pub const BATCH_XATTR: &str = "system.shinglefs.batch";
/// On a regular file, its value is a token like [`ListedEntry::token`], for a descriptor of the file itself.
pub const TOKEN_XATTR: &str = "system.shinglefs.token";
/// The largest file for [`EntryChange::Copy`]. The kernel holds the directory's lock during a batch.
pub const MAX_COPIED_FILE_BYTES: u64 = 256 << 10;
/// The kernel's limit for the value of an extended attribute.
pub const MAX_VALUE_BYTES: usize = 64 * 1024;
/// Above the encoded size of a [`ListedEntry`] or an [`EntryChange`] without its name.
const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedEntry {
    pub name: Bytes,
    pub inode: InodeId,
    pub kind: FileKind,
    pub link_count: u32,
    pub size_bytes: u64,
    pub allocated_bytes: u64,
    /// The number of the caller's descriptor of the directory. It is valid while that is open.
    pub token: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListedPage {
    pub entries: Vec<ListedEntry>,
    /// `None` after the last entry.
    pub next_cookie: Option<u64>,
}

/// The changes are concurrent, and each is atomic. An error leaves any subset of them applied.
#[derive(Debug, Serialize, Deserialize)]
pub struct EntryBatch {
    /// A program that copies attributes therefore cannot apply the batch to another directory.
    pub directory: InodeId,
    pub changes: Vec<(Bytes, EntryChange)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum EntryChange {
    Remove {
        is_directory: bool,
    },
    /// With mode 0700, and preferably on this shard.
    CreateDirectory(Option<ShardId>),
    /// Names an `O_TMPFILE` of this directory that the caller owns and has open.
    Link(InodeId),
    /// Creates a copy of a regular file that the caller may read. With the token of a directory, the source
    /// must be its entry with the name of the copy.
    Copy {
        source: InodeId,
        token: u64,
        is_clone: bool,
    },
}

/// Returns how many of the first `names` fit in one value.
pub fn count_fitting_entries<'a>(names: impl Iterator<Item = &'a Bytes>) -> usize {
    let mut total_bytes = ENTRY_OVERHEAD_BYTES;
    let fitting_names = names.take_while(|name| {
        total_bytes += name.len() + ENTRY_OVERHEAD_BYTES;
        total_bytes <= MAX_VALUE_BYTES
    });
    fitting_names.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_of_largest_entries_fits_in_one_value() {
        for name_bytes in [1, 255] {
            let name = Bytes::from(vec![0xff; name_bytes]);
            let count = count_fitting_entries(std::iter::repeat(&name));
            let entry = ListedEntry {
                name,
                inode: InodeId(u64::MAX),
                kind: FileKind::CharacterDevice,
                link_count: u32::MAX,
                size_bytes: u64::MAX,
                allocated_bytes: u64::MAX,
                token: u64::MAX,
            };
            let page = ListedPage {
                entries: vec![entry; count],
                next_cookie: Some(u64::MAX),
            };
            assert!(count > 200 && crate::codec::encode(&page).len() <= MAX_VALUE_BYTES);
            let change = EntryChange::Copy {
                source: InodeId(u64::MAX),
                token: u64::MAX,
                is_clone: true,
            };
            let batch = EntryBatch {
                directory: InodeId(u64::MAX),
                changes: vec![(page.entries[0].name.clone(), change); count],
            };
            assert!(crate::codec::encode(&batch).len() <= MAX_VALUE_BYTES);
        }
    }
}
