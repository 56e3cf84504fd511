//! Requests on extended attributes.

use bytes::Bytes;
use fuser::{Errno, INodeNo, XattrFlags};
use rustix::fs::Access;
use rustix::thread::CapabilitySet;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::acl::AclKind;
use shinglefs_protocol::batch::{BATCH_XATTR, LIST_XATTR_PREFIX, TOKEN_XATTR};
use shinglefs_protocol::file::{SetXattr, XattrPrecondition, is_xattr_supported};
use shinglefs_protocol::seal::SEAL_XATTR;

use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::requests::acls::Acls;
use crate::requests::batches::Batches;
use crate::requests::permissions::PermissionChecker;

/// The extended attributes of one inode.
pub struct Xattrs<'a> {
    permissions: &'a PermissionChecker,
    requester: RequestContext,
    node: INodeNo,
    inode: InodeId,
}

/// Whether [`Xattrs::get_value`] can return a value for `name`.
pub fn is_xattr_readable(name: &[u8]) -> bool {
    is_xattr_supported(name)
        || AclKind::from_xattr_name(name).is_some()
        || name == TOKEN_XATTR.as_bytes()
        || name.starts_with(LIST_XATTR_PREFIX.as_bytes())
}

fn is_trusted(name: &[u8]) -> bool {
    name.starts_with(b"trusted.")
}

/// Returns the NUL-terminated names that the caller may see.
fn join_xattr_names(xattrs: &[(Bytes, Bytes)], is_administrator: bool) -> Vec<u8> {
    let names = xattrs.iter().map(|(name, _)| name);
    names
        .filter(|name| is_administrator || !is_trusted(name))
        .flat_map(|name| name.iter().copied().chain([0]))
        .collect()
}

impl<'a> Xattrs<'a> {
    pub fn new(
        permissions: &'a PermissionChecker, requester: RequestContext, node: INodeNo,
    ) -> Self {
        let inode = permissions.nodes.resolve_alias(node);
        Self {
            permissions,
            requester,
            node,
            inode,
        }
    }

    /// The mode applies only to the `user` namespace.
    async fn check_access(&self, name: &[u8], access: Access) -> RequestResult<()> {
        match name.starts_with(b"user.") {
            true => {
                self.permissions
                    .check_access(self.requester, self.node, access)
                    .await
            }
            false => Ok(()),
        }
    }

    /// A `value` of `None` removes the attribute. The kernel sets `is_setgid_cleared` only for an ACL.
    pub async fn set_value(
        &self, name: Bytes, value: Option<Bytes>, flags: XattrFlags, is_setgid_cleared: bool,
    ) -> RequestResult<()> {
        if let Some(kind) = AclKind::from_xattr_name(&name) {
            let (acls, value) = (Acls(self.permissions), value.unwrap_or_default());
            return (acls.set_value(self.requester, self.node, kind, value, is_setgid_cleared))
                .await;
        }
        if let Some(value) = value.as_ref().filter(|_| name == BATCH_XATTR) {
            return (Batches(self.permissions).apply_batch(self.requester, self.node, value)).await;
        }
        if let Some(value) = value.as_ref().filter(|_| name == SEAL_XATTR) {
            return (Batches(self.permissions).change_seals(
                self.requester,
                self.node,
                value,
                flags,
            ))
            .await;
        }
        self.check_access(&name, Access::WRITE_OK).await?;
        let precondition = match flags {
            XattrFlags::XATTR_CREATE => XattrPrecondition::Absent,
            XattrFlags::XATTR_REPLACE => XattrPrecondition::Present,
            _ if flags.is_empty() => XattrPrecondition::None,
            _ => return Err(Errno::EINVAL.into()),
        };
        if !is_xattr_supported(&name) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let request = SetXattr {
            inode: self.inode,
            name,
            value,
            precondition,
        };
        Ok(self.permissions.client.set_xattr(request).await?)
    }

    pub async fn get_value(&self, name: Bytes) -> RequestResult<Bytes> {
        if let Some(kind) = AclKind::from_xattr_name(&name) {
            return Acls(self.permissions).get_value(self.node, kind).await;
        }
        if name == TOKEN_XATTR {
            return (Batches(self.permissions).get_token(self.requester, self.node)).await;
        }
        if let Some(cookie) = name.strip_prefix(LIST_XATTR_PREFIX.as_bytes()) {
            return (Batches(self.permissions).list_page(self.requester, self.node, cookie)).await;
        }
        self.check_access(&name, Access::READ_OK).await?;
        let xattr = self
            .permissions
            .client
            .get_xattrs(self.inode)
            .await?
            .into_iter()
            .find(|xattr| xattr.0 == name);
        Ok(xattr.ok_or(Errno::ENODATA)?.1)
    }

    pub async fn list_names(&self) -> RequestResult<Bytes> {
        let xattrs = self.permissions.client.get_xattrs(self.inode).await?;
        let is_administrator = xattrs.iter().any(|(name, _)| is_trusted(name))
            && self
                .requester
                .has_global_capability(CapabilitySet::SYS_ADMIN);
        Ok(join_xattr_names(&xattrs, is_administrator).into())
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
