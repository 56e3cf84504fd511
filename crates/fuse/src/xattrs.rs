//! Requests on extended attributes.

use std::ffi::OsStr;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, INodeNo, ReplyEmpty, ReplyXattr, Request, XattrFlags};
use shinglefs_protocol::file::{SetXattr, XattrPrecondition};

use crate::convert::to_bytes;
use crate::dispatch::MountState;
use crate::replies::send_empty;

/// ACLs and security labels are not stored, so the kernel's queries for them need no RPC.
fn is_xattr_supported(name: &[u8]) -> bool {
    name.starts_with(b"user.") || name.starts_with(b"trusted.")
}

/// A `capacity_bytes` of 0 asks for the size of `value`.
fn send_xattr(reply: ReplyXattr, value: &[u8], capacity_bytes: u32) {
    if capacity_bytes == 0 {
        reply.size(value.len() as u32);
    } else if value.len() > capacity_bytes as usize {
        reply.error(Errno::ERANGE);
    } else {
        reply.data(value);
    }
}

/// Returns the NUL-terminated names that the caller may see.
fn join_xattr_names(xattrs: &[(Bytes, Bytes)], is_root: bool) -> Vec<u8> {
    let names = xattrs.iter().map(|(name, _)| name);
    names
        .filter(|name| is_root || !name.starts_with(b"trusted."))
        .flat_map(|name| name.iter().copied().chain([0]))
        .collect()
}

impl MountState {
    /// A `value` of `None` removes the attribute.
    pub fn change_xattr(
        self: &Arc<Self>, request: &Request, node: INodeNo, name: &OsStr, value: Option<&[u8]>,
        flags: XattrFlags, reply: ReplyEmpty,
    ) {
        let precondition = match flags {
            XattrFlags::XATTR_CREATE => XattrPrecondition::Absent,
            XattrFlags::XATTR_REPLACE => XattrPrecondition::Present,
            _ if flags.is_empty() => XattrPrecondition::None,
            _ => return reply.error(Errno::EINVAL),
        };
        let change = SetXattr {
            inode: self.get_inode(node),
            name: to_bytes(name),
            value: value.map(Bytes::copy_from_slice),
            precondition,
        };
        if !is_xattr_supported(&change.name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let operation = |state: Arc<Self>| async move { Ok(state.client.set_xattr(change).await?) };
        self.dispatch(request.pid(), reply, operation, send_empty);
    }

    pub fn get_xattr(
        self: &Arc<Self>, request: &Request, node: INodeNo, name: &OsStr, capacity_bytes: u32,
        reply: ReplyXattr,
    ) {
        let name = to_bytes(name);
        if !is_xattr_supported(&name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let operation = move |state: Arc<Self>| async move {
            let xattrs = state.client.get_xattrs(state.get_inode(node)).await?;
            let xattr = xattrs.into_iter().find(|xattr| xattr.0 == name);
            Ok(xattr.ok_or(Errno::ENODATA)?.1)
        };
        self.dispatch(request.pid(), reply, operation, move |reply, value| {
            send_xattr(reply, &value, capacity_bytes)
        });
    }

    pub fn list_xattrs(
        self: &Arc<Self>, request: &Request, node: INodeNo, capacity_bytes: u32, reply: ReplyXattr,
    ) {
        let is_root = request.uid() == Some(0);
        let operation = move |state: Arc<Self>| async move {
            let xattrs = state.client.get_xattrs(state.get_inode(node)).await?;
            Ok(join_xattr_names(&xattrs, is_root))
        };
        self.dispatch(request.pid(), reply, operation, move |reply, names| {
            send_xattr(reply, &names, capacity_bytes)
        });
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
