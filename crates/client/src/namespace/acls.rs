//! Reads ACLs through their cache.

use bytes::Bytes;
use shinglefs_protocol::Result;
use shinglefs_protocol::acl::{Acl, AclDigest, AclKind};
use shinglefs_protocol::file::Attributes;

use crate::Client;

impl Client {
    /// Returns the ACL that belongs to `attributes`. If the inode's ACLs have changed since, it may
    /// replace `attributes` by later ones.
    pub async fn get_acl(&self, attributes: &mut Attributes, kind: AclKind) -> Result<Option<Acl>> {
        let cache = &self.state.acl_cache.0;
        let value = loop {
            let Some(digest) = attributes.acl_digest else {
                return Ok(None);
            };
            if let Some(value) = cache.lock().find_data((digest, kind)) {
                break value;
            }
            let xattrs = self.get_xattrs(attributes.inode).await?;
            if AclDigest::from_xattrs(&xattrs) == Some(digest) {
                // A slice would keep the whole reply in memory.
                let value = kind.find_value(&xattrs).map_or(&[][..], |value| value);
                let value = Bytes::copy_from_slice(value);
                cache.lock().insert_data((digest, kind), value.clone());
                break value;
            }
            *attributes = self.get_attributes(attributes.inode).await?;
        };
        Ok(match kind {
            _ if value.is_empty() => None,
            AclKind::Access => Some(Acl::decode(&value)?.apply_mode(attributes.mode)),
            AclKind::Default => Some(Acl::decode(&value)?),
        })
    }
}
