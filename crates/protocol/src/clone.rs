//! Requests that let files of one shard share stored bytes.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::file::{Attributes, Permissions};
use crate::lease::CacheKey;
use crate::segment::Extent;
use crate::{InodeId, define_mutations};

/// The most extents that one command shares. The shard serves nothing else for about 10 ms.
pub const MAX_CLONED_EXTENT_COUNT: usize = 2048;

/// What a copy of a regular file takes from its source, besides the content, the modification time, the
/// ACL and the attributes of the `user` namespace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopySource {
    /// The copy fails with `PreconditionFailed` unless the source has these.
    pub attributes: Attributes,
    /// Those of the copy.
    pub permissions: Permissions,
    pub has_trusted_xattrs: bool,
}

impl CopySource {
    pub fn is_xattr_copied(&self, name: &[u8]) -> bool {
        self.has_trusted_xattrs || !name.starts_with(b"trusted.")
    }
}

/// Creates a file on the shard of its source, and returns the attributes of `parent`. Fails with
/// `FileTooLarge` above [`MAX_CLONED_EXTENT_COUNT`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloneFile {
    pub parent: InodeId,
    pub name: Bytes,
    pub source: CopySource,
}

/// Maps a range of `inode` to the bytes of `source`, which is on the same shard. Fails with `WriteConflict`
/// if that range has data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloneRange {
    pub source: InodeId,
    pub source_offset: u64,
    pub inode: InodeId,
    pub offset: u64,
    pub length_bytes: u64,
    /// Applies [`crate::file::clear_privilege_bits`] to the current mode.
    pub is_privilege_cleared: bool,
    /// The quota that the leader holds for it. Fails with `WriteConflict` if the source has more data in the
    /// range. Since protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_data_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClonedRange {
    pub attributes: Attributes,
    /// The range ends early at the end of the source, or after [`MAX_CLONED_EXTENT_COUNT`] extents.
    pub length_bytes: u64,
}

define_mutations! {
    470: CloneFile => Attributes, Client, |request| request.parent.shard(),
        CacheKey::list_for_change(request.parent, &request.name);
    471: CloneRange => ClonedRange, Client, |request| request.inode.shard(),
        vec![CacheKey::for_inode(request.inode)];
}

impl Extent {
    /// Returns the addresses of the bytes in their segment. Those of different stripes are disjoint.
    pub fn get_addresses(&self) -> Range<u64> {
        let start = u64::from(self.stripe.first_block) << 32 | u64::from(self.stripe_offset);
        start..start + u64::from(self.length_bytes)
    }

    /// Returns the part of this extent that is stored at `addresses`.
    pub fn clip_to_addresses(&self, addresses: Range<u64>) -> Option<Self> {
        let own = self.get_addresses();
        let [start, end] = [addresses.start, addresses.end]
            .map(|address| self.file_offset + (address.clamp(own.start, own.end) - own.start));
        self.clip_to_range(start..end)
    }
}

/// Sorts `items`, whose extents are in one segment, by address, and clips them so that each stored byte
/// occurs once.
pub fn remove_shared_bytes<T>(items: &mut Vec<T>, get_extent: fn(&mut T) -> &mut Extent) {
    let mut rows = Vec::from_iter(
        (items.drain(..)).map(|mut item| (get_extent(&mut item).get_addresses(), item)),
    );
    rows.sort_by_key(|(addresses, _)| (addresses.start, std::cmp::Reverse(addresses.end)));
    let mut end_address = 0;
    for (addresses, mut item) in rows {
        let extent = get_extent(&mut item);
        if let Some(remainder) = extent.clip_to_addresses(end_address..u64::MAX) {
            (*extent, end_address) = (remainder, addresses.end);
            items.push(item);
        }
    }
}
