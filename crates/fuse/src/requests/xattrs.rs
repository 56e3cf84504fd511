//! Requests on extended attributes.

use bytes::Bytes;
use fuser::{Errno, XattrFlags};
use rustix::thread::CapabilitySet;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
pub use shinglefs_protocol::file::is_xattr_supported;
use shinglefs_protocol::file::{SetXattr, XattrPrecondition};

use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::inodes::table::Nodes;

/// The extended attributes of one inode.
pub struct Xattrs<'a> {
    client: &'a Client,
    inode: InodeId,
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
    pub fn new(client: &'a Client, nodes: &Nodes, node: fuser::INodeNo) -> Self {
        let inode = nodes.resolve_alias(node);
        Self { client, inode }
    }

    /// A `value` of `None` removes the attribute.
    pub async fn set_value(
        &self, name: Bytes, value: Option<Bytes>, flags: XattrFlags,
    ) -> RequestResult<()> {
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
        Ok(self.client.set_xattr(request).await?)
    }

    pub async fn get_value(&self, name: Bytes) -> RequestResult<Bytes> {
        let xattr = self
            .client
            .get_xattrs(self.inode)
            .await?
            .into_iter()
            .find(|xattr| xattr.0 == name);
        Ok(xattr.ok_or(Errno::ENODATA)?.1)
    }

    pub async fn list_names(&self, requester: RequestContext) -> RequestResult<Bytes> {
        let xattrs = self.client.get_xattrs(self.inode).await?;
        let is_administrator = xattrs.iter().any(|(name, _)| is_trusted(name))
            && requester.has_global_capability(CapabilitySet::SYS_ADMIN);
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
