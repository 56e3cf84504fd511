//! The inode table.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::acl::AclDigest;
use shinglefs_protocol::file::{Attributes, FileKind, Timestamp};
use shinglefs_protocol::seal::SEALED_BIT;
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{FileError, InodeId, ShardId, TreeId};

use super::acls::list_inherited_xattrs;
use super::entries::Directory;
use super::files::MODE_MASK;
use super::lifetime::LifetimeHistory;
use super::trash_tables::InodeDetails;
use super::{ReadScope, RulesVersion, ShardState, check_condition};
use crate::transaction::NewInode;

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

pub(super) fn convert_to_timestamp(nanoseconds: i64) -> Timestamp {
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

impl ShardState {
    pub(super) fn get_inode(&self, inode: InodeId) -> Result<&Inode, FileError> {
        self.inodes.get(&inode).ok_or(FileError::StaleInode)
    }

    pub(super) fn get_regular_file(&self, inode: InodeId) -> Result<&Inode, FileError> {
        let file = self.get_inode(inode)?;
        check_condition(file.kind != FileKind::Directory, FileError::IsDirectory)?;
        check_condition(file.kind == FileKind::Regular, FileError::InvalidArgument)?;
        Ok(file)
    }

    /// Returns a validated inode for modification, after setting its change time.
    pub(super) fn touch_inode(&mut self, inode: InodeId, time: Timestamp) -> &mut Inode {
        let record = self
            .inodes
            .get_mut(&inode)
            .expect("the inode was validated");
        // Mounts order the states of a directory by this, also if the leader's clock steps back.
        let is_ordered =
            record.kind == FileKind::Directory && self.rules_version >= RulesVersion::V3;
        let min_time_ns = if is_ordered {
            record.change_time_ns.saturating_add(1)
        } else {
            i64::MIN
        };
        record.change_time_ns = time.to_nanoseconds().max(min_time_ns);
        record
    }

    pub fn get_attributes(&self, inode: InodeId) -> Result<Attributes, FileError> {
        Ok(self.describe_inode(inode, self.get_inode(inode)?))
    }

    pub(super) fn describe_inode(&self, inode: InodeId, record: &Inode) -> Attributes {
        let mut attributes = record.to_attributes(inode, self.find_xattrs(inode));
        attributes.mode |= SEALED_BIT * u16::from(self.is_sealed(inode));
        attributes
    }

    pub(super) fn create_root_directory(&mut self) {
        let template = NewInode {
            shard: ShardId::ROOT,
            parent: InodeId::ROOT,
            kind: FileKind::Directory,
            mode: 0o755,
            uid: 0,
            gid: 0,
            device_number: 0,
            symlink_target: Default::default(),
            lifetime: Lifetime::Long,
            lifetime_xattr: None,
            hash_seed: 0,
            time: Timestamp::default(),
            tree: TreeId::NONE,
            writer: None,
            inherited_acl: None,
        };
        self.counters.last_sequence = InodeId::ROOT.0;
        self.create_inode(InodeId::ROOT, &template);
    }

    pub(super) fn create_inode(&mut self, inode: InodeId, template: &NewInode) {
        if template.tree != TreeId::NONE {
            self.inode_trees.insert(inode, template.tree);
        }
        let mut record = Inode::new(template);
        if template.mode & ANONYMOUS_BIT != 0 && self.rules_version >= RulesVersion::V7 {
            record.mode |= WRITTEN_UNLINKED_BIT;
        }
        self.update_usage(inode, None, Some(&record));
        self.inodes.insert(inode, record);
        if let Some(session) = template.writer {
            self.add_lease_holder((inode, session));
        }
        if template.mode & ANONYMOUS_BIT != 0 {
            self.orphans.insert(inode);
        }
        if template.kind == FileKind::Directory {
            let directory = Directory {
                parent: template.parent,
                hash_seed: template.hash_seed,
                entry_count: 0,
                purged_time_ns: 0,
                history: LifetimeHistory::new(template.lifetime, template.time.seconds),
            };
            self.insert_directory(inode, Arc::new(directory));
        } else if template.kind == FileKind::Symlink {
            self.insert_symlink(inode, template.symlink_target.clone());
        }
        let xattrs = list_inherited_xattrs(template);
        if !xattrs.is_empty() {
            self.store_xattrs(inode, xattrs);
        }
    }

    pub(super) fn insert_symlink(&mut self, inode: InodeId, target: Bytes) {
        self.variable_bytes += target.len() as u64;
        self.symlinks.insert(inode, target);
    }

    /// Does nothing unless `inode` is an orphan that no intent is about to link.
    pub(super) fn delete_orphan(&mut self, inode: InodeId) -> Option<(Inode, InodeDetails)> {
        if self.is_blocked(ReadScope::Inode(inode), u64::MAX) {
            return None;
        }
        self.orphans.remove(&inode)?;
        let details = InodeDetails {
            directory: self.directories.remove(&inode),
            symlink_target: self.symlinks.remove(&inode),
            xattrs: self.get_xattrs(inode).unwrap_or_default(),
        };
        self.release_reservation(inode, 0..u64::MAX);
        self.unmap_range(inode, 0..u64::MAX);
        self.store_xattrs(inode, Vec::new());
        self.store_locks(inode, Vec::new());
        self.lease_holders.remove_inode(inode);
        self.removed_ranges.remove_inode(inode);
        self.explicit_times.remove_inode(inode);
        if let Some(directory) = &details.directory {
            self.empty_directory_count -= u64::from(directory.entry_count == 0);
        }
        if let Some(target) = &details.symlink_target {
            self.variable_bytes -= target.len() as u64;
        }
        self.set_other_trees(inode, Vec::new());
        let record = self.inodes.remove(&inode)?;
        self.update_usage(inode, Some(&record), None);
        Some((record, details))
    }
}
