//! Changes to one inode: attributes, data and extended attributes.

use std::collections::BTreeMap;

use shinglefs_protocol::acl::AclKind;
use shinglefs_protocol::file::{
    Attributes, ChangeRange, CommitWrites, FileKind, FileUpdate, LIFETIME_XATTR, MAX_EXTENT_COUNT,
    MAX_FILE_SIZE_BYTES, MAX_NAME_BYTES, MAX_XATTR_BYTES, Precondition, SetAttributes, SetXattr,
    Timestamp, XattrPrecondition, clear_privilege_bits, compute_change_time, is_modified_later,
};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::segment::{count_unmapped_bytes, hash_extents};
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId};

use super::ShardState;
use super::context::{Context, Refusal, check_condition};
use super::rules::RulesVersion;
use super::tables::acls::apply_acl_change;
use super::tables::extent_location::{ExtentOrigin, get_range_end};
use super::tables::inode::{MODE_MASK, convert_to_timestamp};
use super::tables::legacy_history::recent_changes::DataChangeKind;
use super::tables::lifetime::parse_lifetime;
use super::tables::longevity::record_replacement;
use super::tables::xattrs::{count_xattr_bytes, estimate_xattr_bytes};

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

impl ShardState {
    /// Whether `request` changes what a directory lease covers.
    fn is_lease_affected(&self, request: &SetAttributes) -> bool {
        self.inodes.get_inode(request.inode).is_ok_and(|inode| {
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
        let attributes = self.inodes.get_attributes(request.inode)?;
        self.inodes.seals.check_unsealed(request.inode)?;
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
            self.inodes.get_regular_file(request.inode)?;
            get_range_end(0, size_bytes)?;
        }
        let mut mode = request.mode;
        if let Some(change) = &request.acls {
            let old_xattrs = self.inodes.find_xattrs(request.inode);
            let old_mode = mode.unwrap_or(attributes.mode);
            let (xattrs, new_mode) =
                apply_acl_change(change, attributes.kind, old_xattrs.to_vec(), old_mode)?;
            let is_growing = estimate_xattr_bytes(&xattrs) > estimate_xattr_bytes(old_xattrs);
            check_condition(
                !(is_growing && context.is_at_memory_cap),
                FileError::NoSpace,
            )?;
            self.inodes.store_xattrs(request.inode, xattrs);
            mode = Some(new_mode);
        }
        if let Some(size_bytes) = request.size_bytes {
            if size_bytes == 0 {
                record_replacement(
                    &mut self.inodes,
                    &self.extents,
                    &self.segments,
                    request.inode,
                    request.inode,
                );
            }
            if size_bytes <= attributes.size_bytes {
                self.edit_extents()
                    .release_reservation(request.inode, size_bytes..u64::MAX);
            }
            self.edit_extents()
                .unmap_range(request.inode, size_bytes..u64::MAX);
        }
        if let Some(uid) = request.uid {
            self.inodes.change_owner(request.inode, uid);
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
        let attributes = self.inodes.get_attributes(request.inode)?;
        if request.modification_time.is_some() {
            self.lease_holders.record_explicit_time(request.inode);
            self.legacy_history.record_explicit_time(request.inode);
        }
        if let Some(size_bytes) = request.size_bytes {
            let (kind, end) = match size_bytes <= old_size_bytes {
                true => (DataChangeKind::Truncation, u64::MAX),
                false => (DataChangeKind::Extension, MAX_FILE_SIZE_BYTES),
            };
            self.lease_holders
                .record_removal(request.inode, size_bytes..end);
            self.legacy_history
                .record_removal(&mut self.inodes, request.inode, size_bytes..end);
            let range = (size_bytes < end).then_some(size_bytes..end);
            self.legacy_history
                .record_data_change(&self.inodes, request.inode, kind, range);
        }
        Ok(attributes)
    }

    pub(super) fn change_range(
        &mut self,
        context: Context,
        request: &ChangeRange,
    ) -> Result<Attributes, FileError> {
        let file = self.inodes.get_regular_file(request.inode)?;
        self.inodes.seals.check_unsealed(request.inode)?;
        check_condition(request.length_bytes > 0, FileError::InvalidArgument)?;
        let end = get_range_end(request.offset, request.length_bytes)?;
        let is_extended = request.is_size_extended && end > file.size_bytes;
        if request.is_hole_punched {
            if context.is_memory_exhausted {
                let first = self
                    .extents
                    .list_extents(request.inode, request.offset..end)
                    .next();
                let is_split = first.is_some_and(|extent| {
                    extent.file_offset < request.offset && extent.end_offset() > end
                });
                check_condition(!is_split, FileError::NoSpace)?;
                if self.rules_version >= RulesVersion::V8 && !request.is_reserved {
                    let surrounding = request.offset.saturating_sub(1)..end + 1;
                    let reserved_bytes = self
                        .extents
                        .count_reserved_bytes(request.inode, surrounding);
                    check_condition(
                        reserved_bytes < request.length_bytes + 2,
                        FileError::NoSpace,
                    )?;
                }
            }
            self.edit_extents()
                .release_reservation(request.inode, request.offset..end);
            self.edit_extents()
                .unmap_range(request.inode, request.offset..end);
        }
        if request.is_reserved {
            self.edit_extents()
                .reserve_range(request.inode, request.offset..end);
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
                self.legacy_history.record_removal(
                    &mut self.inodes,
                    request.inode,
                    request.offset..end,
                );
            }
            let range = request.is_hole_punched.then_some(request.offset..end);
            self.legacy_history.record_data_change(
                &self.inodes,
                request.inode,
                DataChangeKind::Hole,
                range,
            );
        }
        self.inodes.get_attributes(request.inode)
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
        self.segments
            .validate_extents(session, &request.leases, extents.clone())?;
        // A later update must not succeed after one that left a gap.
        let mut failures = BTreeMap::new();
        let results = request.updates.iter().map(|update| {
            let is_met = |precondition| self.is_precondition_met(update.inode, precondition);
            if update.is_exclusive && self.extents.is_overwrite(update)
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
        self.segments.commit_stripes(extents);
        Ok(results)
    }

    /// It holds for a missing file, whose update fails with another error.
    fn is_precondition_met(&self, inode: InodeId, precondition: &Precondition) -> bool {
        (self.inodes.get_regular_file(inode).ok()).is_none_or(|file| match precondition {
            Precondition::DataVersion(version) => file.data_version == *version,
            Precondition::RangesUnchanged(_) => true,
            Precondition::Extents { range, hash } => {
                range.start < range.end
                    && range.end <= file.size_bytes
                    && hash_extents(self.extents.list_extents(inode, range.clone()), range) == *hash
            }
        })
    }

    /// Returns the usage that `update` adds and the allowance for it, or `None` if no quota applies.
    fn compute_added_usage(&self, update: &FileUpdate) -> Option<(Amount, Amount)> {
        let file = self.inodes.get_regular_file(update.inode).ok()?;
        let allowance = self.inodes.usage.find_allowance(
            self.rules_version,
            file.uid,
            self.inodes.usage.get_tree(update.inode),
        )?;
        let base_offset = if update.is_append { file.size_bytes } else { 0 };
        let mut usage = match self.rules_version >= RulesVersion::V3 {
            true => file.get_uncharged_usage(),
            false => Amount::default(),
        };
        for extent in &update.extents {
            let start = get_range_end(base_offset, extent.file_offset).ok()?;
            let range = start..get_range_end(start, extent.length_bytes.into()).ok()?;
            usage.bytes += count_unmapped_bytes(
                self.extents.list_extents(update.inode, range.clone()),
                range,
            );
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
        let file = self.inodes.get_regular_file(update.inode)?;
        self.inodes.seals.check_unsealed(update.inode)?;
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
            self.inodes.charge_unlinked_file(update.inode);
        }
        self.lease_holders
            .record_repeated_ranges(&self.extents, update, base_offset);
        for mut extent in update.extents.iter().copied() {
            extent.file_offset += base_offset;
            self.edit_extents()
                .map_extent_with_origin(update.inode, extent, origin);
            self.segments.count_user_write(&extent);
        }
        let old_attributes = self.inodes.get_attributes(update.inode)?;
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
        let attributes = self.inodes.get_attributes(update.inode)?;
        self.legacy_history
            .record_update(&self.inodes, update, base_offset);
        if !update.is_time_implicit {
            self.lease_holders.record_explicit_time(update.inode);
            self.legacy_history.record_explicit_time(update.inode);
        }
        Ok(attributes)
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
        let mut xattrs = self.inodes.get_xattrs(inode)?;
        self.inodes.seals.check_unsealed(inode)?;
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
        self.inodes.store_xattrs(inode, xattrs);
        self.touch_inode(inode, context.time);
        Ok(())
    }
}
