//! Requests on attributes, extended attributes and directory listings.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::{Errno, FileType, INodeNo, ReplyDirectory, ReplyXattr, SetAttr, TimeOrNow};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{DirectoryEntry, SetAttributes};

use crate::convert::{RequestResult, to_file_type};
use crate::dispatch::MountState;
use crate::page_cache::{Caller, PinnedAttributes};

/// ACLs and security labels are not stored, so the kernel's queries for them need no RPC.
pub fn is_xattr_supported(name: &[u8]) -> bool {
    name.starts_with(b"user.") || name.starts_with(b"trusted.")
}

/// A `capacity_bytes` of 0 asks for the size of `value`.
pub fn send_xattr(reply: ReplyXattr, value: &[u8], capacity_bytes: u32) {
    if capacity_bytes == 0 {
        reply.size(value.len() as u32);
    } else if value.len() > capacity_bytes as usize {
        reply.error(Errno::ERANGE);
    } else {
        reply.data(value);
    }
}

/// Returns the NUL-terminated names that the caller may see.
pub fn join_xattr_names(xattrs: &[(Bytes, Bytes)], is_root: bool) -> Vec<u8> {
    let names = xattrs.iter().map(|(name, _)| name);
    names
        .filter(|name| is_root || !name.starts_with(b"trusted."))
        .flat_map(|name| name.iter().copied().chain([0]))
        .collect()
}

/// `.` and `..` have the cookies 1 and 2, which no stored entry has.
pub fn send_entries(
    mut reply: ReplyDirectory, directory: InodeId, after_cookie: u64,
    (parent, entries): (InodeId, Vec<DirectoryEntry>),
) {
    let dot_entries = [(INodeNo(directory.0), 1, "."), (INodeNo(parent.0), 2, "..")]
        .map(|(inode, cookie, name)| (inode, cookie, FileType::Directory, OsStr::new(name)));
    let stored_entries = entries.iter().map(|entry| {
        let (inode, kind) = (
            INodeNo(entry.target.inode.0),
            to_file_type(entry.target.kind),
        );
        (inode, entry.cookie, kind, OsStr::from_bytes(&entry.name))
    });
    for (inode, cookie, kind, name) in dot_entries.into_iter().chain(stored_entries) {
        if cookie > after_cookie && reply.add(inode, cookie, kind, name) {
            break;
        }
    }
    reply.ok();
}

impl MountState {
    pub async fn set_attributes(
        &self, caller: Caller, inode: InodeId, changes: SetAttr, is_privilege_cleared: bool,
    ) -> RequestResult<PinnedAttributes> {
        // A later write-back of mapped pages would replace the modification time. The kernel
        // suspends write-back during a change of size, so waiting for it then would deadlock.
        if changes.mtime.is_some() && changes.size.is_none() && self.client.is_writable(inode) {
            self.invalidate_pages(inode, 0).await?;
        }
        let now = self.client.get_time();
        let to_timestamp = |time| match time {
            TimeOrNow::SpecificTime(time) => time.into(),
            TimeOrNow::Now => now,
        };
        let request = SetAttributes {
            inode,
            mode: changes.mode.map(|mode| mode.bits()),
            is_privilege_cleared,
            uid: changes.uid,
            gid: changes.gid,
            size_bytes: changes.size,
            access_time: changes.atime.map(to_timestamp),
            modification_time: changes.mtime.map(to_timestamp),
        };
        let attributes = self.client.set_attributes(request).await?;
        if changes.size.is_none() {
            return self.pin_size_report(caller, attributes).await;
        }
        // For the same reason a change of size cannot wait for the size lock.
        (self.kernel_files).access_file(inode, |file| file.set_local_size(attributes.size_bytes));
        Ok(attributes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trusted_names_are_listed_only_for_root() {
        let xattrs = ["trusted.a", "user.b"].map(|name| (Bytes::from(name), Bytes::new()));
        assert_eq!(join_xattr_names(&xattrs, true), b"trusted.a\0user.b\0");
        assert_eq!(join_xattr_names(&xattrs, false), b"user.b\0");
    }
}
