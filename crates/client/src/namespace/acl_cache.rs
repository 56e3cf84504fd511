//! A cache whose key is the digest of an inode's ACLs, so that no entry is ever stale.

use parking_lot::Mutex;
use shinglefs_protocol::acl::{AclDigest, AclKind};

use crate::read::byte_cache::ByteCache;

const CACHE_BYTES: usize = 4 << 20;

/// An empty value stands for an absent ACL.
pub(crate) struct AclCache(pub(super) Mutex<ByteCache<(AclDigest, AclKind)>>);

impl Default for AclCache {
    fn default() -> Self {
        Self(Mutex::new(ByteCache::new(CACHE_BYTES)))
    }
}
