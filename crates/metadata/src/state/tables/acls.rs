//! The rules by which ACLs are inherited and replaced. They are stored among the extended attributes.

use bytes::Bytes;
use shinglefs_protocol::FileError;
use shinglefs_protocol::acl::{Acl, AclChange, AclKind};
use shinglefs_protocol::file::{FileKind, LIFETIME_XATTR, MAX_XATTR_BYTES};

use super::xattrs::{Xattrs, count_xattr_bytes};
use crate::state::context::check_condition;
use crate::transaction::NewInode;

const PERMISSION_BITS: u16 = 0o777;

fn create_xattr(kind: AclKind, value: &Bytes) -> (Bytes, Bytes) {
    (kind.get_xattr_name().into(), value.clone())
}

/// The default ACL among `parent_xattrs` takes the role of `umask`.
pub fn inherit_permissions(
    template: &mut NewInode,
    parent_xattrs: &[(Bytes, Bytes)],
    umask: u16,
) -> Result<(), FileError> {
    if template.kind != FileKind::Symlink {
        template.inherited_acl = AclKind::Default.find_value(parent_xattrs).cloned();
        template.mode &= match &template.inherited_acl {
            Some(value) => Acl::decode(value)?.get_mode() | !PERMISSION_BITS,
            None => !(umask & PERMISSION_BITS),
        };
    }
    Ok(())
}

pub fn list_inherited_xattrs(template: &NewInode) -> Xattrs {
    let lifetime = template.lifetime_xattr.clone();
    let mut xattrs = Vec::from_iter(lifetime.map(|value| (LIFETIME_XATTR.into(), value)));
    if let Some(value) = &template.inherited_acl {
        if Acl::decode(value).is_ok_and(|acl| acl.is_extended()) {
            xattrs.push(create_xattr(AclKind::Access, value));
        }
        if template.kind == FileKind::Directory {
            xattrs.push(create_xattr(AclKind::Default, value));
        }
    }
    xattrs
}

/// Returns the extended attributes and the mode of an inode after `change`.
pub fn apply_acl_change(
    change: &AclChange,
    file_kind: FileKind,
    mut xattrs: Xattrs,
    mut mode: u16,
) -> Result<(Xattrs, u16), FileError> {
    for (kind, value) in AclKind::ALL
        .into_iter()
        .zip([&change.access, &change.default])
    {
        let Some(value) = value else { continue };
        xattrs.retain(|(name, _)| name != kind.get_xattr_name());
        if value.is_empty() {
            continue;
        }
        let acl = Acl::decode(value)?;
        let is_applicable = match kind {
            AclKind::Access => file_kind != FileKind::Symlink,
            AclKind::Default => file_kind == FileKind::Directory,
        };
        check_condition(is_applicable, FileError::InvalidArgument)?;
        if kind == AclKind::Access {
            mode = mode & !PERMISSION_BITS | acl.get_mode();
        }
        if kind == AclKind::Default || acl.is_extended() {
            xattrs.push(create_xattr(kind, &acl.encode()));
        }
    }
    let is_within_limit = count_xattr_bytes(&xattrs) <= MAX_XATTR_BYTES;
    check_condition(is_within_limit, FileError::AttributeTooLarge)?;
    Ok((xattrs, mode))
}
