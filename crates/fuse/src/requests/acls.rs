//! Reads and replaces ACLs, which the kernel enforces.
//!
//! The kernel drops its copy of an ACL whenever it refreshes the attributes for a permission check, and
//! ignores a reply that overlaps the drop. So each reply must be as current as one to `GETATTR`.

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use shinglefs_protocol::acl::{AclChange, AclKind};
use shinglefs_protocol::file::SetAttributes;
use shinglefs_protocol::{Error, FileError};

use crate::context::RequestContext;
use crate::convert::RequestResult;
use crate::requests::permissions::PermissionChecker;
use crate::requests::privileges::SETGID;

pub struct Acls<'a>(pub &'a PermissionChecker);

impl Acls<'_> {
    pub async fn get_value(&self, node: INodeNo, kind: AclKind) -> RequestResult<Bytes> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let read_acl = async {
            let mut attributes = client.get_attributes(nodes.resolve_alias(node)).await?;
            client.get_acl(&mut attributes, kind).await
        };
        let acl = match read_acl.await {
            // `GETATTR` answers for a removed directory too. Its mode alone must not open it to a group.
            Err(Error::File(FileError::StaleInode))
                if (nodes.find_attributes(node)).is_some_and(|last| last.acl_digest.is_none()) =>
            {
                None
            }
            result => result?,
        };
        Ok(acl.ok_or(Errno::ENODATA)?.encode())
    }

    /// An empty `value` removes the ACL.
    pub async fn set_value(
        &self, requester: RequestContext, node: INodeNo, kind: AclKind, value: Bytes,
        is_setgid_cleared: bool,
    ) -> RequestResult<()> {
        let PermissionChecker { client, nodes, .. } = self.0;
        let checked = (nodes.access_permissions(node, |state| state.get_applied())).flatten();
        let inode = nodes.resolve_alias(node);
        let acls = AclChange {
            access: (kind == AclKind::Access).then(|| value.clone()),
            default: (kind == AclKind::Default).then(|| value.clone()),
        };
        loop {
            let current = client.get_attributes(inode).await?.permissions();
            // For a call on a descriptor, the kernel has checked the permissions that it last saw.
            let keeps_setgid = if checked == Some(current) {
                !is_setgid_cleared
            } else {
                let credentials = requester.read_credentials();
                if !credentials.may_act_as_owner(current) {
                    return Err(Errno::EPERM.into());
                }
                credentials.may_set_setgid(current)
            };
            let is_mode_set = kind == AclKind::Access && !value.is_empty();
            let changes = SetAttributes {
                inode,
                mode: (is_mode_set && !keeps_setgid).then_some(current.mode & !SETGID),
                expected_permissions: Some(current),
                acls: Some(acls.clone()),
                ..SetAttributes::default()
            };
            match client.set_attributes(changes).await {
                Err(Error::File(FileError::PreconditionFailed)) => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
