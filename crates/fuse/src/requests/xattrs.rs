//! Requests on extended attributes.

use bytes::Bytes;
use fuser::{Errno, XattrFlags};
use rustix::thread::CapabilitySet;
use shinglefs_client::Client;
pub use shinglefs_protocol::file::is_xattr_supported;
use shinglefs_protocol::file::{MAX_XATTR_BYTES, SetXattr, XattrPrecondition};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::inodes::table::Nodes;

/// The extended attributes of one inode.
pub struct Xattrs<'a> {
    client: &'a Client,
    nodes: &'a Nodes,
    node_id: InodeId,
    inode: InodeId,
    /// A shard keeps only regular files for their descriptors.
    may_be_deleted: bool,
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

/// Returns the result of `request` on the `xattrs` of a deleted inode.
fn apply_change(
    xattrs: &[(Bytes, Bytes)], request: SetXattr,
) -> RequestResult<Vec<(Bytes, Bytes)>> {
    let mut result = xattrs.to_vec();
    result.retain(|(name, _)| *name != request.name);
    match (request.precondition, result.len() < xattrs.len()) {
        (XattrPrecondition::Absent, true) => return Err(Errno::EEXIST.into()),
        (XattrPrecondition::Present, false) => return Err(Errno::ENODATA.into()),
        _ => result.extend(request.value.map(|value| (request.name, value))),
    }
    let lengths = result.iter().map(|(name, value)| name.len() + value.len());
    match lengths.sum::<usize>() <= MAX_XATTR_BYTES {
        true => Ok(result),
        false => Err(Error::File(FileError::AttributeTooLarge).into()),
    }
}

impl<'a> Xattrs<'a> {
    pub fn new(client: &'a Client, nodes: &'a Nodes, node: fuser::INodeNo) -> Self {
        let inode = nodes.resolve_alias(node);
        let may_be_deleted = nodes.find_attributes(node).is_some();
        Self {
            client,
            nodes,
            node_id: InodeId(node.0),
            inode,
            may_be_deleted,
        }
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
        match self.client.set_xattr(request.clone()).await {
            Err(Error::File(FileError::StaleInode)) if self.may_be_deleted => (self.nodes)
                .access_node(self.node_id, |node| {
                    node.local_xattrs = apply_change(&node.local_xattrs, request)?.into();
                    Ok(())
                })
                .ok_or(Errno::ESTALE)?,
            result => Ok(result?),
        }
    }

    pub async fn get_value(&self, name: Bytes) -> RequestResult<Bytes> {
        let xattr = self
            .fetch_xattrs()
            .await?
            .into_iter()
            .find(|xattr| xattr.0 == name);
        Ok(xattr.ok_or(Errno::ENODATA)?.1)
    }

    pub async fn list_names(&self, requester: RequestContext) -> RequestResult<Bytes> {
        let xattrs = self.fetch_xattrs().await?;
        let is_administrator = xattrs.iter().any(|(name, _)| is_trusted(name))
            && requester.has_global_capability(CapabilitySet::SYS_ADMIN);
        Ok(join_xattr_names(&xattrs, is_administrator).into())
    }

    /// A deleted inode has only those that this mount has set since.
    async fn fetch_xattrs(&self) -> Result<Vec<(Bytes, Bytes)>, Error> {
        match self.client.get_xattrs(self.inode).await {
            Err(Error::File(FileError::StaleInode)) if self.may_be_deleted => Ok((self.nodes)
                .access_node(self.node_id, |node| node.local_xattrs.to_vec())
                .unwrap_or_default()),
            result => result,
        }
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
