//! The record of one inode.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::acl::AclDigest;
use shinglefs_protocol::file::{Attributes, FileKind, Timestamp};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::segment::Lifetime;

use crate::transaction::NewInode;

pub const MODE_MASK: u16 = 0o7777;
pub const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// The extent count from which a file is a candidate for defragmentation.
pub const MANY_EXTENTS_COUNT: u32 = 64;

/// Marks a file that has never had a link. No other orphan can be linked.
pub const ANONYMOUS_BIT: u16 = 1 << 15;
/// Marks a file that has replaced long-lived data.
pub const LONG_LIVED_BIT: u16 = 1 << 14;
/// Marks a file that was written without a link, and so counts toward its quotas.
pub const WRITTEN_UNLINKED_BIT: u16 = 1 << 13;
/// Marks a file whose links are all known to be in its quota tree.
pub const SINGLE_TREE_BIT: u16 = 1 << 12;

pub fn convert_to_timestamp(nanoseconds: i64) -> Timestamp {
    Timestamp {
        seconds: nanoseconds.div_euclid(NANOSECONDS_PER_SECOND),
        nanoseconds: nanoseconds.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
    }
}

/// The fixed-size part of an inode. Its size counts toward T8.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inode {
    pub kind: FileKind,
    /// The lifetime of the parent directory's files when this inode was created.
    pub lifetime: Lifetime,
    /// The permission bits, [`ANONYMOUS_BIT`], [`LONG_LIVED_BIT`], [`WRITTEN_UNLINKED_BIT`] and
    /// [`SINGLE_TREE_BIT`].
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub link_count: u32,
    /// A regular file has none, and keeps the low bits of the data version of its latest truncation here.
    pub device_number: u32,
    pub extent_count: u32,
    pub size_bytes: u64,
    pub allocated_bytes: u64,
    pub data_version: u64,
    pub access_time_ns: i64,
    pub modification_time_ns: i64,
    pub change_time_ns: i64,
}

const _: () = assert!(size_of::<Inode>() == 72);

impl Inode {
    pub fn new(template: &NewInode) -> Self {
        let time_ns = template.time.to_nanoseconds();
        let is_directory = template.kind == FileKind::Directory;
        Self {
            kind: template.kind,
            lifetime: template.lifetime,
            mode: template.mode,
            uid: template.uid,
            gid: template.gid,
            link_count: u32::from(template.mode & ANONYMOUS_BIT == 0) + u32::from(is_directory),
            device_number: template.device_number,
            extent_count: 0,
            size_bytes: if is_directory {
                4096
            } else {
                template.symlink_target.len() as u64
            },
            allocated_bytes: 0,
            data_version: 0,
            access_time_ns: time_ns,
            modification_time_ns: time_ns,
            change_time_ns: time_ns,
        }
    }

    /// Returns the data version of a regular file's latest truncation, or a later one.
    pub fn get_truncation_version(&self) -> u64 {
        let distance = (self.data_version as u32).wrapping_sub(self.device_number);
        self.data_version.saturating_sub(distance.into())
    }

    pub fn to_attributes(&self, inode: InodeId, xattrs: &[(Bytes, Bytes)]) -> Attributes {
        Attributes {
            inode,
            kind: self.kind,
            mode: self.mode & MODE_MASK,
            uid: self.uid,
            gid: self.gid,
            link_count: self.link_count,
            device_number: match self.kind {
                FileKind::Regular => 0,
                _ => self.device_number,
            },
            size_bytes: self.size_bytes,
            allocated_bytes: self.allocated_bytes,
            access_time: convert_to_timestamp(self.access_time_ns),
            modification_time: convert_to_timestamp(self.modification_time_ns),
            change_time: convert_to_timestamp(self.change_time_ns),
            data_version: self.data_version,
            acl_digest: AclDigest::from_xattrs(xattrs),
        }
    }
}

impl Inode {
    /// An unlink returns the quota at once, although the shard learns of the last close only later.
    pub fn get_charge(&self) -> Amount {
        match self.link_count > 0 || self.mode & WRITTEN_UNLINKED_BIT != 0 {
            true => Amount::for_inode(self.allocated_bytes),
            false => Amount::default(),
        }
    }

    /// Returns the usage that starts to count with the next link or write.
    pub fn get_uncharged_usage(&self) -> Amount {
        Amount::for_inode(self.allocated_bytes) - self.get_charge()
    }
}
