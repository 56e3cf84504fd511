//! Maps a file to the stored bytes of another file of this shard (I5).
//!
//! A clone counts toward its quotas in full. A segment counts a shared byte once.

use shinglefs_protocol::clone::{
    CloneFile, CloneRange, ClonedRange, CopySource, MAX_CLONED_EXTENT_COUNT,
};
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::file::{Attributes, FileKind, clear_privilege_bits};
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::{FileError, InodeId};

use super::ShardState;
use super::command::{Action, Change, NamespaceChange, Operation};
use super::context::{Context, check_condition};
use super::tables::extent_location::get_range_end;
use super::tables::inode::{ANONYMOUS_BIT, MODE_MASK};
use crate::transaction::{NewInode, Step};

/// A range that ends early is a multiple of this, so that its continuation starts at a page.
const ALIGNMENT_BYTES: u64 = 64 << 10;

fn sum_lengths(extents: impl Iterator<Item = Extent>) -> u64 {
    extents.map(|extent| u64::from(extent.length_bytes)).sum()
}

impl ShardState {
    pub(super) fn plan_cloned_inode(&self, change: &NamespaceChange, request: &CloneFile) -> Step {
        let CloneFile { parent, source, .. } = *request;
        let template = NewInode {
            shard: source.attributes.inode.shard(),
            parent,
            kind: FileKind::Regular,
            mode: source.permissions.mode & MODE_MASK | ANONYMOUS_BIT,
            uid: source.permissions.uid,
            gid: source.permissions.gid,
            device_number: 0,
            symlink_target: Default::default(),
            lifetime: self
                .directories
                .infer_lifetime(&self.inodes, parent, change.creation_time),
            lifetime_xattr: None,
            hash_seed: 0,
            time: change.creation_time,
            tree: self.inodes.usage.get_tree(parent),
            writer: None,
            inherited_acl: None,
        };
        Step::CloneInode(template, Box::new(source))
    }

    pub(super) fn check_clone_source(&self, source: &CopySource) -> Result<(), FileError> {
        let inode = source.attributes.inode;
        let extent_count = self.inodes.get_regular_file(inode)?.extent_count as usize;
        let is_unchanged = self.inodes.get_attributes(inode)? == source.attributes;
        check_condition(is_unchanged, FileError::PreconditionFailed)?;
        check_condition(
            extent_count <= MAX_CLONED_EXTENT_COUNT,
            FileError::FileTooLarge,
        )
    }

    /// Creates the clones of checked `steps` as orphans. Their source may then change before the link.
    pub(super) fn create_clones(&mut self, steps: &[Step]) {
        for step in steps {
            let Step::CloneInode(template, source) = step else {
                continue;
            };
            let inode = InodeId::new(self.shard, self.last_sequence);
            let attributes = source.attributes;
            self.create_inode(inode, template);
            let mut xattrs = self.inodes.find_xattrs(attributes.inode).to_vec();
            xattrs.retain(|(name, _)| source.is_xattr_copied(name));
            self.inodes.store_xattrs(inode, xattrs);
            let extents = self
                .extents
                .list_extents(attributes.inode, 0..u64::MAX)
                .collect();
            self.edit_extents()
                .share_extents(inode, extents, attributes.size_bytes);
            let file = self.touch_inode(inode, template.time);
            file.modification_time_ns = attributes.modification_time.to_nanoseconds();
        }
    }

    pub(super) fn clone_range(
        &mut self,
        context: Context,
        request: &CloneRange,
    ) -> Result<ClonedRange, FileError> {
        let (inode, offset, start) = (request.inode, request.offset, request.source_offset);
        self.inodes.get_regular_file(inode)?;
        self.inodes.seals.check_unsealed(inode)?;
        let source_size_bytes = self.inodes.get_regular_file(request.source)?.size_bytes;
        let mut length_bytes = (source_size_bytes.saturating_sub(start)).min(request.length_bytes);
        let mut extents = Vec::from_iter(
            (self
                .extents
                .list_extents(request.source, start..start + length_bytes))
            .take(MAX_CLONED_EXTENT_COUNT + 1),
        );
        if let Some(excess) = extents.get(MAX_CLONED_EXTENT_COUNT) {
            length_bytes = excess.file_offset - start;
            if length_bytes > ALIGNMENT_BYTES {
                length_bytes -= length_bytes % ALIGNMENT_BYTES;
            }
        }
        if length_bytes > 0 {
            let range = offset..get_range_end(offset, length_bytes)?;
            let is_hole = self
                .extents
                .list_extents(inode, range.clone())
                .next()
                .is_none();
            check_condition(is_hole, FileError::WriteConflict)?;
            check_condition(!context.is_at_memory_cap, FileError::NoSpace)?;
            extents = Vec::from_iter(extents.iter().filter_map(|extent| {
                let mut extent = extent.clip_to_range(start..start + length_bytes)?;
                extent.file_offset = extent.file_offset - start + offset;
                Some(extent)
            }));
            let is_held = (request.max_data_bytes)
                .is_none_or(|bytes| sum_lengths(extents.iter().copied()) <= bytes);
            check_condition(is_held, FileError::WriteConflict)?;
            self.inodes.charge_unlinked_file(inode);
            self.edit_extents().share_extents(inode, extents, range.end);
            // The holes of the source also supersede the buffered writes of an expired session.
            self.lease_holders.record_removal(inode, range);
            let file = self.touch_inode(inode, context.time);
            file.modification_time_ns = file.change_time_ns;
            if request.is_privilege_cleared {
                file.mode = clear_privilege_bits(file.mode);
            }
        }
        Ok(ClonedRange {
            attributes: self.inodes.get_attributes(inode)?,
            length_bytes,
        })
    }

    /// Returns the bytes that `request` would share now, without the holes of its source.
    pub fn count_cloned_bytes(&self, request: &CloneRange) -> u64 {
        let start = request.source_offset;
        let range = start..start.saturating_add(request.length_bytes);
        let extents = (self.extents.list_extents(request.source, range.clone()))
            .take(MAX_CLONED_EXTENT_COUNT);
        sum_lengths(extents.filter_map(|extent| extent.clip_to_range(range.clone())))
    }

    /// Returns an upper bound of the bytes that a clone in `action` adds to a quota on this shard.
    pub fn find_clone_charge(&self, action: &Action) -> Option<(Account, u64)> {
        let describe_charge = |source: &CopySource, tree| {
            let account = self.quota_table().get_account(source.permissions.uid, tree);
            let Attributes {
                inode,
                allocated_bytes,
                ..
            } = source.attributes;
            // A clone has no reservation. It fails if its source changes, so none turns into data before it.
            let reserved_bytes = self.extents.reservations().get_inode_bytes(inode);
            (inode.shard() == self.shard)
                .then_some((account, allocated_bytes.saturating_sub(reserved_bytes)))
        };
        match action {
            Action::Mutate(_, Change::CloneRange(request)) => Some((
                self.inodes.get_account(request.inode).ok()?,
                request.max_data_bytes.unwrap_or(request.length_bytes),
            )),
            Action::Mutate(_, Change::Namespace(change)) => match &change.operation {
                Operation::Clone(request) => {
                    describe_charge(&request.source, self.inodes.usage.get_tree(request.parent))
                }
                _ => None,
            },
            Action::Prepare(request) => request.steps.iter().find_map(|step| match step {
                Step::CloneInode(template, source) => describe_charge(source, template.tree),
                _ => None,
            }),
            _ => None,
        }
    }

    /// Whether another extent refers to a byte of `inode`.
    pub fn has_shared_bytes(&self, inode: InodeId) -> bool {
        !self.segments.shared_ranges.is_empty()
            && (self.extents.list_extents(inode, 0..u64::MAX)).any(|extent| self.is_shared(&extent))
    }

    /// Whether several extents refer to a byte of `extent`.
    pub(super) fn is_shared(&self, extent: &Extent) -> bool {
        self.segments.shared_ranges.count_bytes(extent, 2) > 0
    }
}
