//! Changes to one inode: attributes, data and extended attributes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shinglefs_protocol::acl::AclKind;
use shinglefs_protocol::file::{
    Attributes, ChangeRange, CommitWrites, FileKind, FileUpdate, LIFETIME_XATTR, MAX_EXTENT_COUNT,
    MAX_FILE_SIZE_BYTES, MAX_NAME_BYTES, MAX_XATTR_BYTES, Precondition, SetAttributes, SetXattr,
    Timestamp, XattrPrecondition, clear_privilege_bits, compute_change_time, is_modified_later,
};
use shinglefs_protocol::maintenance::{ExtentMove, RelocateExtents};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::segment::{count_unmapped_bytes, hash_extents};
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId};

use super::acls::apply_acl_change;
use super::extents::ExtentOrigin;
use super::inode::convert_to_timestamp;
use super::legacy_history::recent_changes::DataChangeKind;
use super::lifetime::parse_lifetime;
use super::{Context, Refusal, RulesVersion, ShardState, check_condition};

pub const MODE_MASK: u16 = 0o7777;
/// The estimated memory of one extended attribute, without its name and value.
const XATTR_OVERHEAD_BYTES: usize = 128;

pub(super) fn get_range_end(offset: u64, length_bytes: u64) -> Result<u64, FileError> {
    offset
        .checked_add(length_bytes)
        .filter(|end| *end <= MAX_FILE_SIZE_BYTES)
        .ok_or(FileError::FileTooLarge)
}

/// A buffered write does not undo the time of a later change. It advances that time if it changes a byte.
fn compute_modification_time(
    old_time: Timestamp,
    update: &FileUpdate,
    now: Timestamp,
    rules_version: RulesVersion,
) -> Timestamp {
    let time = update.modification_time;
    match update.is_time_implicit {
        true if update.extents.is_empty() => old_time,
        true if update.is_time_superseded && rules_version >= RulesVersion::V5 => {
            convert_to_timestamp(old_time.to_nanoseconds().saturating_add(1))
        }
        true if is_modified_later(old_time, time, now) => compute_change_time(old_time, time),
        _ => time,
    }
}

pub(super) fn count_xattr_bytes(xattrs: &[(Bytes, Bytes)]) -> usize {
    xattrs
        .iter()
        .map(|(name, value)| name.len() + value.len())
        .sum()
}

pub fn estimate_xattr_bytes(xattrs: &[(Bytes, Bytes)]) -> u64 {
    (count_xattr_bytes(xattrs) + xattrs.len() * XATTR_OVERHEAD_BYTES) as u64
}

impl ShardState {
    /// Whether `request` changes what a directory lease covers.
    fn is_lease_affected(&self, request: &SetAttributes) -> bool {
        self.get_inode(request.inode).is_ok_and(|inode| {
            inode.kind == FileKind::Directory
                && (request
                    .mode
                    .is_some_and(|mode| mode & MODE_MASK != inode.mode)
                    || request.uid.is_some_and(|uid| uid != inode.uid)
                    || request.gid.is_some_and(|gid| gid != inode.gid))
        })
    }

    pub(super) fn set_attributes(
        &mut self,
        context: Context,
        request: &SetAttributes,
        is_lease_expired: bool,
    ) -> Result<Attributes, Refusal> {
        let attributes = self.get_attributes(request.inode)?;
        self.check_unsealed(request.inode)?;
        let mut actual = attributes.permissions();
        if self.rules_version < RulesVersion::V5 {
            actual.uid = attributes.uid;
        }
        let is_permitted = request.required_owner.is_none_or(|uid| uid == actual.uid);
        check_condition(is_permitted, FileError::NotPermitted)?;
        let is_expected = (request.expected_permissions).is_none_or(|expected| expected == actual);
        check_condition(is_expected, FileError::PreconditionFailed)?;
        if !is_lease_expired && self.is_lease_affected(request) {
            return Err(Refusal::Outdated);
        }
        if let Some(size_bytes) = request.size_bytes {
            self.get_regular_file(request.inode)?;
            get_range_end(0, size_bytes)?;
        }
        let mut mode = request.mode;
        if let Some(change) = &request.acls {
            let old_xattrs = self.find_xattrs(request.inode);
            let old_mode = mode.unwrap_or(attributes.mode);
            let (xattrs, new_mode) =
                apply_acl_change(change, attributes.kind, old_xattrs.to_vec(), old_mode)?;
            let is_growing = estimate_xattr_bytes(&xattrs) > estimate_xattr_bytes(old_xattrs);
            check_condition(
                !(is_growing && context.is_at_memory_cap),
                FileError::NoSpace,
            )?;
            self.store_xattrs(request.inode, xattrs);
            mode = Some(new_mode);
        }
        if let Some(size_bytes) = request.size_bytes {
            if size_bytes == 0 {
                self.record_replacement(request.inode, request.inode);
            }
            if size_bytes <= attributes.size_bytes {
                self.release_reservation(request.inode, size_bytes..u64::MAX);
            }
            self.unmap_range(request.inode, size_bytes..u64::MAX);
        }
        if let Some(uid) = request.uid {
            self.change_owner(request.inode, uid);
        }
        let has_range_leases = self.rules_version >= RulesVersion::V7;
        let inode = self.touch_inode(request.inode, context.time);
        let old_size_bytes = inode.size_bytes;
        if let Some(size_bytes) = request.size_bytes {
            inode.size_bytes = size_bytes;
            inode.data_version += 1;
            if has_range_leases && size_bytes <= old_size_bytes {
                inode.device_number = inode.data_version as u32;
            }
            inode.modification_time_ns = inode.change_time_ns;
        }
        if request.is_privilege_cleared && inode.kind != FileKind::Directory {
            inode.mode = clear_privilege_bits(inode.mode);
        }
        inode.mode = mode.unwrap_or(inode.mode) & MODE_MASK | inode.mode & !MODE_MASK;
        inode.gid = request.gid.unwrap_or(inode.gid);
        if let Some(time) = request.access_time {
            inode.access_time_ns = time.to_nanoseconds();
        }
        if let Some(time) = request.modification_time {
            inode.modification_time_ns = time.to_nanoseconds();
        }
        let attributes = self.get_attributes(request.inode)?;
        if request.modification_time.is_some() {
            self.lease_holders.record_explicit_time(request.inode);
            self.explicit_times.record_change(request.inode);
        }
        if let Some(size_bytes) = request.size_bytes {
            let (kind, end) = match size_bytes <= old_size_bytes {
                true => (DataChangeKind::Truncation, u64::MAX),
                false => (DataChangeKind::Extension, MAX_FILE_SIZE_BYTES),
            };
            self.lease_holders
                .record_removal(request.inode, size_bytes..end);
            self.record_removal(request.inode, size_bytes..end);
            let range = (size_bytes < end).then_some(size_bytes..end);
            self.record_data_change(request.inode, kind, range);
        }
        Ok(attributes)
    }

    pub(super) fn change_range(
        &mut self,
        context: Context,
        request: &ChangeRange,
    ) -> Result<Attributes, FileError> {
        let file = self.get_regular_file(request.inode)?;
        self.check_unsealed(request.inode)?;
        check_condition(request.length_bytes > 0, FileError::InvalidArgument)?;
        let end = get_range_end(request.offset, request.length_bytes)?;
        let is_extended = request.is_size_extended && end > file.size_bytes;
        if request.is_hole_punched {
            if context.is_memory_exhausted {
                let first = self.list_extents(request.inode, request.offset..end).next();
                let is_split = first.is_some_and(|extent| {
                    extent.file_offset < request.offset && extent.end_offset() > end
                });
                check_condition(!is_split, FileError::NoSpace)?;
            }
            self.release_reservation(request.inode, request.offset..end);
            self.unmap_range(request.inode, request.offset..end);
        }
        if request.is_reserved {
            self.reserve_range(request.inode, request.offset..end);
        }
        let file = self.touch_inode(request.inode, context.time);
        if request.is_privilege_cleared {
            file.mode = clear_privilege_bits(file.mode);
        }
        if is_extended {
            file.size_bytes = end;
        }
        if is_extended || request.is_hole_punched {
            file.data_version += 1;
            file.modification_time_ns = file.change_time_ns;
            if request.is_hole_punched {
                self.lease_holders
                    .record_removal(request.inode, request.offset..end);
                self.record_removal(request.inode, request.offset..end);
            }
            let range = request.is_hole_punched.then_some(request.offset..end);
            self.record_data_change(request.inode, DataChangeKind::Hole, range);
        }
        self.get_attributes(request.inode)
    }

    pub(super) fn commit_writes(
        &mut self,
        context: Context,
        session: SessionId,
        request: &CommitWrites,
    ) -> Result<Vec<Result<Attributes, FileError>>> {
        if request.updates.len() > MAX_EXTENT_COUNT {
            let count = request.updates.len();
            let reason = format!("a commit has {count} updates; the limit is {MAX_EXTENT_COUNT}");
            return Err(Error::InvalidRequest { reason });
        }
        let extents = request.updates.iter().flat_map(|update| &update.extents);
        self.validate_extents(session, &request.leases, extents.clone())?;
        // A later update must not succeed after one that left a gap.
        let mut failures = BTreeMap::new();
        let results = request.updates.iter().map(|update| {
            let is_met = |precondition| self.is_precondition_met(update.inode, precondition);
            if update.is_exclusive && self.is_overwrite(update)
                || !update.preconditions.iter().all(is_met)
            {
                failures
                    .entry(update.inode)
                    .or_insert(FileError::WriteConflict);
            }
            if let Some(error) = failures.get(&update.inode) {
                return Err(*error);
            }
            let result = self.apply_update(context, update);
            if result == Err(FileError::QuotaExceeded) {
                failures.insert(update.inode, FileError::QuotaExceeded);
            }
            result
        });
        let results = results.collect();
        self.commit_stripes(extents);
        Ok(results)
    }

    /// It holds for a missing file, whose update fails with another error.
    fn is_precondition_met(&self, inode: InodeId, precondition: &Precondition) -> bool {
        (self.get_regular_file(inode).ok()).is_none_or(|file| match precondition {
            Precondition::DataVersion(version) => file.data_version == *version,
            Precondition::RangesUnchanged(_) => true,
            Precondition::Extents { range, hash } => {
                range.start < range.end
                    && range.end <= file.size_bytes
                    && hash_extents(self.list_extents(inode, range.clone()), range) == *hash
            }
        })
    }

    fn is_overwrite(&self, update: &FileUpdate) -> bool {
        update.extents.iter().any(|extent| {
            let range = extent.file_offset
                ..extent
                    .file_offset
                    .saturating_add(extent.length_bytes.into());
            self.list_extents(update.inode, range).next().is_some()
        })
    }

    /// Returns the usage that `update` adds and the allowance for it, or `None` if no quota applies.
    fn compute_added_usage(&self, update: &FileUpdate) -> Option<(Amount, Amount)> {
        let file = self.get_regular_file(update.inode).ok()?;
        let allowance = self.find_allowance(file.uid, self.get_tree(update.inode))?;
        let base_offset = if update.is_append { file.size_bytes } else { 0 };
        let mut usage = match self.rules_version >= RulesVersion::V3 {
            true => file.get_uncharged_usage(),
            false => Amount::default(),
        };
        for extent in &update.extents {
            let start = get_range_end(base_offset, extent.file_offset).ok()?;
            let range = start..get_range_end(start, extent.length_bytes.into()).ok()?;
            usage.bytes +=
                count_unmapped_bytes(self.list_extents(update.inode, range.clone()), range);
        }
        Some((usage, allowance))
    }

    /// Exact for one update. Counts several as if they had the same quotas. Since [`RulesVersion::V7`], each
    /// write has had credit.
    pub(super) fn may_exceed_quota(&self, updates: &[FileUpdate]) -> bool {
        if self.rules_version >= RulesVersion::V7 {
            return false;
        }
        let mut total = Amount::default();
        let mut changes = updates
            .iter()
            .filter_map(|update| self.compute_added_usage(update));
        changes.any(|(usage, allowance)| {
            total = total + usage;
            total.exceeds_limit(allowance)
        })
    }

    fn apply_update(
        &mut self,
        context: Context,
        update: &FileUpdate,
    ) -> Result<Attributes, FileError> {
        let file = self.get_regular_file(update.inode)?;
        self.check_unsealed(update.inode)?;
        let mut size_bytes = file.size_bytes;
        let origin = ExtentOrigin {
            data_version: file.data_version + 1,
            is_exact: match update.preconditions[..] {
                [] => self.rules_version >= RulesVersion::V7,
                [Precondition::RangesUnchanged(_)] => true,
                _ => false,
            },
        };
        let has_memory = !context.is_memory_exhausted || self.rules_version >= RulesVersion::V7;
        check_condition(has_memory, FileError::NoSpace)?;
        let base_offset = if update.is_append { size_bytes } else { 0 };
        for extent in &update.extents {
            let start = get_range_end(base_offset, extent.file_offset)?;
            size_bytes = size_bytes.max(get_range_end(start, extent.length_bytes.into())?);
        }
        if self.rules_version >= RulesVersion::V5 {
            size_bytes = size_bytes.max(get_range_end(0, update.min_size_bytes)?);
        }
        let is_exceeded = self.may_exceed_quota(std::slice::from_ref(update));
        check_condition(!is_exceeded, FileError::QuotaExceeded)?;
        if self.rules_version >= RulesVersion::V2 {
            self.charge_unlinked_file(update.inode);
        }
        self.record_repeated_ranges(update, base_offset);
        for mut extent in update.extents.iter().copied() {
            extent.file_offset += base_offset;
            self.map_extent_with_origin(update.inode, extent, origin);
            self.counters.user_bytes_written += u64::from(extent.length_bytes);
        }
        let old_attributes = self.get_attributes(update.inode)?;
        let modification_time = compute_modification_time(
            old_attributes.modification_time,
            update,
            context.time,
            self.rules_version,
        );
        let old_time = old_attributes.change_time;
        let time =
            (update.change_time).map_or(context.time, |time| compute_change_time(old_time, time));
        let file = self.touch_inode(update.inode, time);
        if update.is_privilege_cleared {
            file.mode = clear_privilege_bits(file.mode);
        }
        file.size_bytes = size_bytes;
        file.data_version += 1;
        file.modification_time_ns = modification_time.to_nanoseconds();
        let attributes = self.get_attributes(update.inode)?;
        self.record_update(update, base_offset);
        if !update.is_time_implicit {
            self.lease_holders.record_explicit_time(update.inode);
            self.explicit_times.record_change(update.inode);
        }
        Ok(attributes)
    }

    pub(super) fn relocate_extents(
        &mut self,
        session: SessionId,
        request: &RelocateExtents,
    ) -> Result<u64> {
        for ExtentMove {
            source,
            destination,
            ..
        } in &request.moves
        {
            if (source.file_offset, source.length_bytes)
                != (destination.file_offset, destination.length_bytes)
                || get_range_end(source.file_offset, source.length_bytes.into()).is_err()
                || source
                    .stripe_offset
                    .checked_add(source.length_bytes)
                    .is_none()
            {
                let reason = format!("{source:?} cannot be relocated to {destination:?}");
                return Err(Error::InvalidRequest { reason });
            }
        }
        let destinations = request
            .moves
            .iter()
            .map(|extent_move| &extent_move.destination);
        self.validate_extents(session, &request.leases, destinations.clone())?;
        let mut remapped_bytes = 0;
        for ExtentMove {
            inode,
            source,
            destination,
        } in &request.moves
        {
            self.counters.cleaner_bytes_written += u64::from(destination.length_bytes)
                - self.shared_ranges.count_bytes(destination, 0);
            remapped_bytes += self.remap_extent(*inode, source, destination);
        }
        self.commit_stripes(destinations);
        Ok(remapped_bytes)
    }

    pub fn get_xattrs(&self, inode: InodeId) -> Result<Vec<(Bytes, Bytes)>, FileError> {
        self.get_inode(inode)?;
        Ok(self.find_xattrs(inode).to_vec())
    }

    pub(super) fn find_xattrs(&self, inode: InodeId) -> &[(Bytes, Bytes)] {
        self.xattrs.get(&inode).map_or(&[], |xattrs| xattrs)
    }

    pub(super) fn store_xattrs(&mut self, inode: InodeId, xattrs: Vec<(Bytes, Bytes)>) {
        self.variable_bytes += estimate_xattr_bytes(&xattrs);
        let previous = if xattrs.is_empty() {
            self.xattrs.remove(&inode)
        } else {
            self.xattrs.insert(inode, Arc::new(xattrs))
        };
        self.variable_bytes -= previous.map_or(0, |xattrs| estimate_xattr_bytes(&xattrs));
    }

    pub(super) fn set_xattr(
        &mut self,
        context: Context,
        request: SetXattr,
    ) -> Result<(), FileError> {
        let SetXattr {
            inode,
            name,
            value,
            precondition,
        } = request;
        let mut xattrs = self.get_xattrs(inode)?;
        self.check_unsealed(inode)?;
        check_condition(
            !name.is_empty() && !name.contains(&0) && AclKind::from_xattr_name(&name).is_none(),
            FileError::InvalidArgument,
        )?;
        check_condition(name.len() <= MAX_NAME_BYTES, FileError::AttributeTooLarge)?;
        if let Some(index) = xattrs.iter().position(|(existing, _)| *existing == name) {
            check_condition(
                precondition != XattrPrecondition::Absent,
                FileError::AlreadyExists,
            )?;
            xattrs.remove(index);
        } else {
            let may_be_absent = value.is_some() && precondition != XattrPrecondition::Present;
            check_condition(may_be_absent, FileError::NoAttribute)?;
        }
        if let Some(value) = value {
            let is_valid = name != LIFETIME_XATTR || parse_lifetime(&value).is_some();
            check_condition(is_valid, FileError::InvalidArgument)?;
            check_condition(!context.is_at_memory_cap, FileError::NoSpace)?;
            xattrs.push((name, value));
            check_condition(
                count_xattr_bytes(&xattrs) <= MAX_XATTR_BYTES,
                FileError::AttributeTooLarge,
            )?;
        }
        self.store_xattrs(inode, xattrs);
        self.touch_inode(inode, context.time);
        Ok(())
    }
}
